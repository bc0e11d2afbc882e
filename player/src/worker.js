// Runs the viewer. A worker's timers keep their rate in a background tab, and a busy page cannot delay them.

/** @import { Command, PageEvent, TunnelEvent } from "./messages.js" */
/** @import { Tunnel } from "./tunnels.js" */

import { fetchFile, fetchManifest, sleepWithJitter } from "./site.js";
import { connector, openTunnel } from "./tunnels.js";
import loadModule, { Viewer } from "./viewer.js";

/** The page gets a message at least this often, which drives playback while its own timers are throttled. */
const TICK_INTERVAL_MS = 25;
/** The datagrams of one burst are processed before the viewer answers. */
const BURST_DELAY_MS = 1;
/** In these states no known relay is usable, so the site may list other relays or certificates. */
const STATES_WITHOUT_RELAY = ["reconnecting", "unreachable", "relays-full", "relays-refuse", "incompatible"];
const MANIFEST_REFRESH_INTERVAL_MS = 8000;

/** @type {Viewer | undefined} */
let viewer;
/** @type {number | undefined} */
let maxRendition;
/** @type {Map<number, Tunnel>} */
const tunnels = new Map();
/** @type {ReturnType<typeof setTimeout> | undefined} */
let timer;
let timerDeadline = Infinity;
let hasEnded = false;
/** The state that the page has been told. */
let stateName = "";

/** @param {number} delayMs */
function scheduleTurn(delayMs) {
  const deadline = performance.now() + delayMs;
  if (deadline < timerDeadline) {
    clearTimeout(timer);
    timerDeadline = deadline;
    timer = setTimeout(runTurn, Math.ceil(delayMs));
  }
}

function runTurn() {
  timerDeadline = Infinity;
  if (!viewer) {
    return;
  }
  connector.advance();
  const timeoutMs = viewer.advance() ?? Infinity;
  /** @type {PageEvent[]} */
  const pageEvents = [];
  /** @type {TunnelEvent | PageEvent | undefined} */
  let event;
  while ((event = viewer.pollEvent())) {
    if (event.type === "open" || event.type === "send" || event.type === "close") {
      handleTunnelEvent(viewer, event);
    } else {
      hasEnded ||= event.type === "state" && event.isFinal;
      if (event.type === "state") {
        // After the end of a broadcast there is no playback to resume.
        if (event.name === "reconnecting" && stateName === "broadcast-ended") {
          event.name = "unreachable";
        }
        stateName = event.name;
      } else if ("data" in event) {
        connector.recordFrame();
      }
      pageEvents.push(event);
    }
  }
  const buffers = pageEvents.flatMap((event) => ("data" in event ? [event.data.buffer] : []));
  postMessage(pageEvents, { transfer: buffers });
  scheduleTurn(hasEnded ? timeoutMs : Math.min(timeoutMs, TICK_INTERVAL_MS));
}

/**
 * @param {Viewer} viewer
 * @param {TunnelEvent} event
 */
function handleTunnelEvent(viewer, event) {
  const id = event.tunnel;
  if (event.type === "send") {
    tunnels.get(id)?.send(event.message);
  } else if (event.type === "close") {
    closeTunnel(id);
  } else {
    const tunnel = openTunnel(event.url, event.certificateHashes, {
      handleOpened() {
        viewer.handleOpened(id);
        scheduleTurn(0);
      },
      handleMessage(message) {
        viewer.handleMessage(id, message);
        scheduleTurn(BURST_DELAY_MS);
      },
      handleClosed() {
        // A later viewer may have reused `id`.
        if (tunnels.get(id) === tunnel) {
          closeTunnel(id);
        }
        viewer.handleClosed(id);
      },
    });
    tunnels.set(id, tunnel);
  }
}

/** @param {number} id */
function closeTunnel(id) {
  const tunnel = tunnels.get(id);
  tunnels.delete(id);
  tunnel?.close();
}

/** @param {string} ticket */
async function startViewer(ticket) {
  const loading = fetchFile("viewer_bg.wasm").then((bytes) => loadModule({ module_or_path: bytes }));
  let [manifest] = await Promise.all([fetchManifest(), loading]);
  createViewer(ticket, manifest);
  while (!hasEnded) {
    await sleepWithJitter(MANIFEST_REFRESH_INTERVAL_MS);
    const newManifest = STATES_WITHOUT_RELAY.includes(stateName) ? await fetchManifest() : manifest;
    if (newManifest !== manifest && !hasEnded) {
      manifest = newManifest;
      updateManifest(ticket, manifest);
    }
  }
}

/**
 * @param {string} ticket
 * @param {string} manifest
 */
function updateManifest(ticket, manifest) {
  if (viewer?.hasManifest()) {
    return viewer.mergeManifest(manifest);
  }
  try {
    createViewer(ticket, manifest);
  } catch {
    // The new file is unusable, so the previous viewer keeps trying.
  }
}

/**
 * @param {string} ticket
 * @param {string} manifest
 */
function createViewer(ticket, manifest) {
  viewer = new Viewer(ticket, manifest, typeof WebTransport === "function");
  [...tunnels.keys()].forEach(closeTunnel);
  viewer.setMaxRendition(maxRendition);
  clearTimeout(timer);
  runTurn();
}

addEventListener("message", (/** @type {MessageEvent<Command>} */ { data: command }) => {
  if (command.type === "start") {
    startViewer(command.ticket).catch((error) => {
      // The viewer throws the name of a state.
      postMessage([{ type: "state", name: typeof error === "string" ? error : "load-failed", isFinal: true }]);
    });
  } else if (command.type === "setMaxRendition") {
    maxRendition = command.rendition;
    viewer?.setMaxRendition(maxRendition);
  } else if (command.type === "requireKeyframe") {
    viewer?.requireKeyframe();
  } else {
    viewer?.leave();
    runTurn();
  }
});
