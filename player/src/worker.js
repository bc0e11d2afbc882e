// Runs the viewer. A worker's timers keep their rate in a background tab, and a busy page cannot delay them.

/** @import { Command, PageEvent, TunnelEvent } from "./messages.js" */
/** @import { Tunnel } from "./tunnels.js" */

import { openTunnel } from "./tunnels.js";
import loadModule, { Viewer } from "./viewer.js";

/** The page gets a message at least this often, which drives playback while its own timers are throttled. */
const TICK_INTERVAL_MS = 25;
/** The datagrams of one burst are processed before the viewer answers. */
const BURST_DELAY_MS = 1;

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
    const tunnel = openTunnel(event.url, event.certificateHash, {
      handleOpened() {
        viewer.handleOpened(id);
        scheduleTurn(0);
      },
      handleMessage(message) {
        viewer.handleMessage(id, message);
        scheduleTurn(BURST_DELAY_MS);
      },
      handleClosed() {
        closeTunnel(id);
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
  const [response] = await Promise.all([fetch("manifest", { cache: "no-cache" }), loadModule()]);
  const manifest = response.ok ? await response.text() : "";
  viewer = new Viewer(ticket, manifest, typeof WebTransport === "function");
  viewer.setMaxRendition(maxRendition);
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
  } else {
    viewer?.leave();
    runTurn();
  }
});
