// Runs the viewer.

/** @import { Command, PageEvent } from "./messages.js" */

import { Driver, HAS_WEB_TRANSPORT, MANIFEST_REFRESH_INTERVAL_MS, STATES_WITHOUT_RELAY } from "./driver.js";
import { fetchFile, fetchManifest, sleepWithJitter } from "./site.js";
import loadModule, { Viewer } from "./viewer.js";

/** The viewer starts without a zone if the page has not stated one this long after the module has loaded. */
const MAX_ZONE_DELAY_MS = 2000;

/** @type {string | undefined} */
let zone;
/** @type {(value?: unknown) => void} */
let resolveZone = () => {};
const zoneArrival = new Promise((resolve) => (resolveZone = resolve));
/** @type {Viewer | undefined} */
let viewer;
/** @type {number | undefined} */
let maxRendition;
let hasEnded = false;
/** The state that the page has been told. */
let stateName = "";
const driver = new Driver(handleEvents);

/** @param {PageEvent[]} events */
function handleEvents(events) {
  for (const event of events.filter((event) => event.type === "state")) {
    hasEnded ||= event.isFinal;
    // After the end of a broadcast there is no playback to resume.
    if (event.name === "reconnecting" && stateName === "broadcast-ended") {
      event.name = "unreachable";
    }
    stateName = event.name;
  }
  driver.hasTicks = !hasEnded;
  postMessage(events, { transfer: events.flatMap((event) => ("data" in event ? [event.data.buffer] : [])) });
}

/** @param {string} ticket */
async function startViewer(ticket) {
  const loading = fetchFile("viewer_bg.wasm").then((bytes) => loadModule({ module_or_path: bytes }));
  let [manifest] = await Promise.all([fetchManifest(), loading]);
  await Promise.race([zoneArrival, sleepWithJitter(MAX_ZONE_DELAY_MS)]);
  while (!tryCreateViewer(ticket, manifest)) {
    handleEvents([{ type: "state", name: "unknown-issuer", isFinal: false }]);
    await sleepWithJitter(MANIFEST_REFRESH_INTERVAL_MS);
    manifest = await fetchManifest();
  }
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
 * Returns false if `manifest` lacks the issuer of a short link, which a newer one may have.
 * @param {string} ticket
 * @param {string} manifest
 */
function tryCreateViewer(ticket, manifest) {
  try {
    createViewer(ticket, manifest);
    return true;
  } catch (error) {
    if (error !== "unknown-issuer") {
      throw error;
    }
    return false;
  }
}

/**
 * @param {string} ticket
 * @param {string} manifest
 */
function createViewer(ticket, manifest) {
  viewer = new Viewer(ticket, manifest, HAS_WEB_TRANSPORT, zone);
  viewer.setMaxRendition(maxRendition);
  driver.setClient(viewer);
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
  } else if (command.type === "setZone") {
    zone = command.zone;
    resolveZone();
  } else if (command.type === "ask") {
    const refusal = viewer ? viewer.askQuestion(command.text) : "closed";
    postMessage(refusal ? [{ type: "question", state: refusal }] : []);
    driver.runTurn();
  } else {
    viewer?.leave();
    driver.runTurn();
  }
});
