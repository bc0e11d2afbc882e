// The page: starts the worker with the ticket in the URL's fragment, and shows what it reports.

/** @import { Command, PageEvent, Statistics } from "./messages.js" */

import { Controls, exitFullScreen, getElement, setText } from "./controls.js";
import { Playback } from "./playback.js";
import { STATE_TEXTS, TICKET_STATES } from "./states.js";

const PAGE_UPDATE_INTERVAL_MS = 250;
/** Sound without a picture is explained after this long. A joiner may wait for a keyframe. */
const FIRST_PICTURE_TIMEOUT_MS = 3000;
/** After the user turns the video on, the relay waits for a keyframe. Only a longer wait is the connection's fault. */
const VIDEO_START_TIMEOUT_MS = 10_000;
/** The site is reported if the worker has not started after this long. */
const LOAD_TIMEOUT_MS = 8000;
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
const controls = new Controls(playback.audio, (rendition) => {
  playback.video.setEnabled(rendition !== 0);
  sendCommand({ type: "setMaxRendition", rendition });
});
/** @type {Worker | undefined} */
let worker;
let state = { name: "loading", isFinal: false, since: 0 };
/** The formats that no browser decodes, by track. An entry goes when a playable frame arrives. */
const unsupportedFormats = { audio: "", video: "", stream: "" };
let tracks = { hasAudio: true, hasVideo: true };
/** When the video was last off by the user's choice. It is reset once a later picture is shown. */
let videoOffTime = -Infinity;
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
    exitFullScreen();
  }
  updatePage();
}

/** Returns the viewer's state, refined by what the page can decode. */
function getShownState() {
  const now = performance.now();
  if (state.name === "loading" && now >= LOAD_TIMEOUT_MS) {
    return "site-unavailable";
  }
  const isVideoStarting = now < videoOffTime + VIDEO_START_TIMEOUT_MS;
  // Without audio, no frame arrives while the video is off.
  if (["paused", "connecting"].includes(state.name) && !tracks.hasAudio && isVideoStarting) {
    return controls.maxRendition === 0 ? "video-off" : "video-starting";
  }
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
  if (!tracks.hasVideo) {
    return "no-video";
  }
  if (playback.video.hasPicture) {
    return state.name === "playing" && playback.hasVideoStopped ? "still-picture" : state.name;
  }
  if (isVideoStarting || !tracks.hasAudio || now < state.since + FIRST_PICTURE_TIMEOUT_MS) {
    return "video-starting";
  }
  return state.name === "playing" ? "no-video" : state.name;
}

function updatePage() {
  lastPageUpdate = performance.now();
  if (controls.maxRendition === 0) {
    videoOffTime = lastPageUpdate;
  } else if (playback.video.hasPicture) {
    videoOffTime = -Infinity;
  }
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
      break;
    case "tracks":
      tracks = event;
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

/**
 * Decodes the percent escapes that mail software adds to a link. Unlike `decodeURIComponent`, it accepts any `text`.
 * @param {string} text
 */
function decodeEscapes(text) {
  return new URLSearchParams(`text=${text.replaceAll("&", "%26")}`).get("text") ?? "";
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
  sendCommand({ type: "start", ticket: decodeEscapes(location.hash.slice(1)) });
  handleAnimationFrame();
}

getElement("ticket-form", HTMLFormElement).onsubmit = (event) => {
  event.preventDefault();
  const text = decodeEscapes(getElement("ticket", HTMLTextAreaElement).value);
  location.hash = encodeURIComponent(text.trim().replace(/^\S*#/, "") || text);
};
addEventListener("hashchange", () => location.reload());
addEventListener("pagehide", () => sendCommand({ type: "leave" }));
// A page that returns from the back-forward cache has left the broadcast.
addEventListener("pageshow", ({ persisted }) => persisted && location.reload());
startPlayer();
