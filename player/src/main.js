// The page: starts the worker with the ticket in the URL's fragment, and shows what it reports.

/** @import { Command, PageEvent, Statistics } from "./messages.js" */

import { Controls, exitFullScreen } from "./controls.js";
import { decodeEscapes, getElement, setText } from "./dom.js";
import { PageState } from "./page-state.js";
import { Playback } from "./playback.js";
import { RETRY_INTERVAL_MS, isClockAhead, sleepWithJitter } from "./site.js";
import { STATE_TEXTS, TICKET_STATES } from "./states.js";

const PAGE_UPDATE_INTERVAL_MS = 250;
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
playback.video.onDecoderError = () => sendCommand({ type: "requireKeyframe" });
const state = new PageState(playback);
const { unsupportedFormats } = state;
const controls = new Controls(playback.audio, (rendition) => {
  playback.video.setEnabled(rendition !== 0);
  state.setVideoOff(rendition === 0);
  sendCommand({ type: "setMaxRendition", rendition });
  updatePage();
});
/** @type {Worker | undefined} */
let worker;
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
  state.setViewerState(name, isFinal);
  if (isFinal) {
    playback.discardMedia();
    playback.video.clearPicture();
    exitFullScreen();
  }
  updatePage();
  if (name === "expired") {
    checkClock();
  }
}

/** The viewer compares a ticket's expiry with the device's clock. */
async function checkClock() {
  if (await isClockAhead()) {
    state.setViewerState("clock-ahead", true);
    updatePage();
  }
}

function updatePage() {
  lastPageUpdate = performance.now();
  const name = state.getShownName();
  const [heading, explanation] = STATE_TEXTS[name] ?? [name, ""];
  const { isPlaying, tracks } = state;
  const videoFormat = unsupportedFormats.video || playback.video.unsupportedCodec;
  const audioFormat = unsupportedFormats.stream ? "" : unsupportedFormats.audio || playback.audio.unsupportedCodec;
  document.body.dataset.state = name;
  setText("heading", heading);
  setText("explanation", name === "unsupported-video" ? `Its format is ${videoFormat}. ${explanation}` : explanation);
  setText(
    "notice",
    isPlaying && tracks.hasAudio && audioFormat
      ? `This browser cannot play the sound. Its format is ${audioFormat}.`
      : "",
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
      return setState(event.name === "no-ticket" && location.hash ? "damaged-ticket" : event.name, event.isFinal);
    case "renditions":
      return controls.setRenditions(event.numbers);
    case "unsupported":
      unsupportedFormats[event.track] = event.format;
      if (event.track === "audio") {
        playback.recordAudioArrival();
      }
      break;
    case "tracks":
      state.tracks = event;
      if (!event.hasVideo) {
        unsupportedFormats.video = "";
        playback.video.removeTrack();
      }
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

function startPlayer() {
  if (!isSecureContext) {
    return setState("insecure-page", true);
  }
  if (typeof WebAssembly !== "object" || typeof VideoDecoder !== "function") {
    return setState("unsupported-browser", true);
  }
  startWorker();
  handleAnimationFrame();
}

function startWorker() {
  worker = new Worker("worker.js", { type: "module" });
  // A script that throws gives an `ErrorEvent`, and one that the site did not deliver gives a plain event.
  worker.onerror = (event) =>
    event instanceof ErrorEvent ? setState("load-failed", true) : sleepWithJitter(RETRY_INTERVAL_MS).then(startWorker);
  worker.onmessage = (/** @type {MessageEvent<PageEvent[]>} */ { data: events }) => {
    events.forEach(handleEvent);
    advancePlayback();
  };
  sendCommand({ type: "start", ticket: decodeEscapes(location.hash.slice(1)) });
  sendCommand({ type: "setMaxRendition", rendition: controls.maxRendition });
}

getElement("ticket-form", HTMLFormElement).onsubmit = (event) => {
  event.preventDefault();
  const text = decodeEscapes(getElement("ticket", HTMLTextAreaElement).value);
  location.hash = encodeURIComponent(text.trim().replace(/^\S*#/, "") || text);
};
getElement("ticket", HTMLTextAreaElement).onkeydown = (event) => {
  if (event.key === "Enter" && !event.isComposing) {
    event.preventDefault();
    getElement("ticket-form", HTMLFormElement).requestSubmit();
  }
};
addEventListener("hashchange", () => location.reload());
addEventListener("pagehide", () => sendCommand({ type: "leave" }));
// A page that returns from the back-forward cache has left the broadcast.
addEventListener("pageshow", ({ persisted }) => persisted && location.reload());
startPlayer();
