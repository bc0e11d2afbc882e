// The page: starts the worker with the ticket in the URL's fragment, and shows what it reports.

/** @import { Command, PageEvent, Statistics } from "./messages.js" */

import { Controls, getElement, setText } from "./controls.js";
import { Playback } from "./playback.js";
import { STATE_TEXTS, TICKET_STATES } from "./states.js";

const PAGE_UPDATE_INTERVAL_MS = 250;
/** Sound without a picture is explained after this long. A joiner may wait for a keyframe. */
const FIRST_PICTURE_TIMEOUT_MS = 3000;
/** @type {Record<string, string>} */
const CARRIER_TEXTS = { webtransport: "WebTransport (UDP)", websocket: "WebSocket (TCP)" };

/** @type {Statistics} */
export const statistics = {
  relay: "",
  carrier: "",
  missingFrameCount: 0,
  receivedPictureCount: 0,
  decodedPictureCount: 0,
  shownPictureCount: 0,
  receivedAudioCount: 0,
  decodedAudioCount: 0,
  playedAudioCount: 0,
  decoderErrorCount: 0,
};

const canvas = getElement("picture", HTMLCanvasElement);
const playback = new Playback(canvas, statistics);
const controls = new Controls(playback.audio, (rendition) => sendCommand({ type: "setMaxRendition", rendition }));
/** @type {Worker | undefined} */
let worker;
let state = { name: "connecting", isFinal: false, since: 0 };
/** The formats that no browser decodes, by track. An entry goes when a playable frame arrives. */
const unsupportedFormats = { audio: "", video: "", stream: "" };
let lastPageUpdate = 0;

/** @param {Command} command */
function sendCommand(command) {
  worker?.postMessage(command);
}

/**
 * @param {string} name
 * @param {boolean} isFinal
 */
function setState(name, isFinal) {
  if (state.isFinal) {
    return;
  }
  state = { name, isFinal, since: performance.now() };
  if (isFinal) {
    playback.discardMedia();
    playback.video.clearPicture();
  }
  updatePage();
}

/** Returns the viewer's state, refined by what the page can decode. */
function getShownState() {
  if (state.name !== "playing" && state.name !== "audio-only") {
    return state.name;
  }
  if (unsupportedFormats.stream) {
    return "unsupported-stream";
  }
  if (controls.maxRendition === 0) {
    return "video-off";
  }
  if (unsupportedFormats.video || playback.video.unsupportedCodec) {
    return "unsupported-video";
  }
  if (playback.video.hasPicture) {
    return state.name;
  }
  if (performance.now() < state.since + FIRST_PICTURE_TIMEOUT_MS) {
    return "connecting";
  }
  return state.name === "playing" ? "no-video" : state.name;
}

function updatePage() {
  lastPageUpdate = performance.now();
  const name = getShownState();
  const [heading, explanation] = STATE_TEXTS[name] ?? [name, ""];
  const isPlaying = state.name === "playing" || state.name === "audio-only";
  const videoFormat = unsupportedFormats.video || playback.video.unsupportedCodec;
  const audioFormat = unsupportedFormats.stream ? "" : unsupportedFormats.audio || playback.audio.unsupportedCodec;
  document.body.dataset.state = name;
  setText("heading", heading);
  setText("explanation", name === "unsupported-video" ? `Its format is ${videoFormat}. ${explanation}` : explanation);
  setText(
    "notice",
    isPlaying && audioFormat ? `This browser cannot play the sound. Its format is ${audioFormat}.` : "",
  );
  getElement("ticket-form", HTMLFormElement).hidden = !TICKET_STATES.includes(name);
  getElement("controls", HTMLElement).hidden = state.isFinal;
  getElement("details", HTMLElement).hidden = state.isFinal;
  controls.updateSoundButtons(isPlaying);
  setText("carrier", statistics.relay && `${CARRIER_TEXTS[statistics.carrier]} to relay ${statistics.relay}`);
  setText("size", playback.video.hasPicture ? `${canvas.width} × ${canvas.height}` : "None");
  const { receivedPictureCount, receivedAudioCount, missingFrameCount, decoderErrorCount } = statistics;
  const receivedCount = receivedPictureCount + receivedAudioCount;
  setText("frames", `${receivedCount} received, ${missingFrameCount} missing, ${decoderErrorCount} decoder errors`);
}

/** @param {PageEvent} event */
function handleEvent(event) {
  switch (event.type) {
    case "audio":
    case "video":
      unsupportedFormats[event.type] = "";
      unsupportedFormats.stream = "";
      return playback.addFrame(event);
    case "state":
      return setState(event.name, event.isFinal);
    case "renditions":
      return controls.setRenditions(event.numbers);
    case "unsupported":
      unsupportedFormats[event.track] = event.format;
      break;
    case "carrier":
      statistics.carrier = event.name;
      break;
    case "relay":
      statistics.relay = event.address;
      break;
    case "gap":
      statistics.missingFrameCount += event.frameCount;
  }
}

function advancePlayback() {
  playback.advance();
  if (performance.now() >= lastPageUpdate + PAGE_UPDATE_INTERVAL_MS) {
    updatePage();
  }
}

function handleAnimationFrame() {
  if (!state.isFinal) {
    advancePlayback();
    requestAnimationFrame(handleAnimationFrame);
  }
}

/** Returns the fragment without the percent escapes that mail software adds for line breaks and spaces. */
function readTicket() {
  return new URLSearchParams(`ticket=${location.hash.slice(1)}`).get("ticket") ?? "";
}

function startPlayer() {
  if (!isSecureContext) {
    return setState("insecure-page", true);
  }
  if (typeof WebAssembly !== "object" || typeof VideoDecoder !== "function") {
    return setState("unsupported-browser", true);
  }
  worker = new Worker("worker.js", { type: "module" });
  worker.onerror = () => setState("load-failed", true);
  worker.onmessage = (/** @type {MessageEvent<PageEvent[]>} */ { data: events }) => {
    events.forEach(handleEvent);
    advancePlayback();
  };
  sendCommand({ type: "start", ticket: readTicket() });
  handleAnimationFrame();
}

getElement("ticket-form", HTMLFormElement).onsubmit = (event) => {
  event.preventDefault();
  const text = getElement("ticket", HTMLTextAreaElement).value;
  location.hash = encodeURIComponent(text.trim().replace(/^\S*#/, ""));
};
addEventListener("hashchange", () => location.reload());
addEventListener("pagehide", () => sendCommand({ type: "leave" }));
// A page that returns from the back-forward cache has left the broadcast.
addEventListener("pageshow", ({ persisted }) => persisted && location.reload());
startPlayer();
