// The page: starts the worker with the ticket in the URL's fragment, and shows what it reports.

/** @import { Command, InfoEvent, PageEvent, Statistics } from "./messages.js" */

import { Controls, exitFullScreen } from "./controls.js";
import { decodeEscapes, getElement, setShown, setText } from "./dom.js";
import { PageState } from "./page-state.js";
import { Playback } from "./playback.js";
import { RETRY_INTERVAL_MS, isClockAhead, sleepWithJitter } from "./site.js";
import { isStartTimeShown } from "./start-time.js";
import { TICKET_STATES } from "./states.js";
import { applyBranding, loadSettings } from "./viewer/branding.js";
import { CaptionView } from "./viewer/caption-view.js";
import { DENIED_STATES, EmbedReporter, IS_EMBEDDED } from "./viewer/embedding.js";
import { QuestionView } from "./viewer/question-view.js";
import { findZone } from "./viewer/settings.js";
import { getText, translatePage } from "./viewer/texts.js";

const PAGE_UPDATE_INTERVAL_MS = 250;
/** The time that the worker of a closing page gets to tell its relay, which otherwise counts the viewer until a timeout. */
const LEAVE_DURATION_MS = 50;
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
playback.video.requireKeyframe = () => sendCommand({ type: "requireKeyframe" });
const state = new PageState(playback);
const { unsupportedFormats } = state;
const controls = new Controls(playback.audio, (rendition) => {
  playback.video.setEnabled(rendition !== 0);
  state.setVideoOff(rendition === 0);
  sendCommand({ type: "setMaxRendition", rendition });
  updatePage();
});
const captions = new CaptionView();
const questions = new QuestionView((text) => sendCommand({ type: "ask", text }));
const embedReporter = new EmbedReporter();
/** @type {InfoEvent} */
const EMPTY_INFO = { type: "info", title: "", acceptsQuestions: false };
let info = EMPTY_INFO;
let canRenew = false;
const settingsResult = loadSettings();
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
  if (state.hasBroadcastEnded) {
    // The next broadcast must not start with it.
    playback.video.clearPicture();
  }
  state.setViewerState(name, isFinal);
  if (isFinal || state.hasBroadcastEnded) {
    captions.clear();
  }
  if (isFinal) {
    info = EMPTY_INFO;
    questions.close();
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

/** @param {number} startTime */
function describeStartTime(startTime) {
  if (!isStartTimeShown(startTime)) {
    return "";
  }
  const isToday = new Date(startTime).toDateString() === new Date().toDateString();
  const date = isToday ? {} : /** @type {const} */ ({ weekday: "long", day: "numeric", month: "long" });
  const format = /** @type {const} */ ({ ...date, hour: "numeric", minute: "2-digit", timeZoneName: "short" });
  return getText("start-time", { time: new Date(startTime).toLocaleString(document.documentElement.lang, format) });
}

/**
 * Shows what the publisher states besides its media.
 * @param {string} name The shown state.
 */
function updateInfo(name) {
  const isRunning = !state.hasBroadcastEnded && !state.isFinal;
  setText("title", info.title);
  setText("shown-text", info.shownQuestion ?? "");
  setShown("shown-question", isRunning && info.shownQuestion !== undefined);
  questions.update(isRunning && info.acceptsQuestions);
  embedReporter.reportState(name, state, info);
}

function updatePage() {
  lastPageUpdate = performance.now();
  const name = state.getShownName();
  const { isPlaying, tracks } = state;
  const videoFormat = unsupportedFormats.video || playback.video.unsupportedCodec;
  const audioFormat = unsupportedFormats.stream ? "" : unsupportedFormats.audio || playback.audio.unsupportedCodec;
  if (["waiting", "paused"].includes(name) && !state.hasStarted && playback.video.hasPicture) {
    playback.video.clearPicture();
  }
  document.body.dataset.state = name;
  setText("heading", (name === "waiting" && info.title) || getText(name) || name);
  const sentences = [
    name === "unsupported-video" && getText("video-format", { format: videoFormat }),
    name === "waiting" && describeStartTime(info.startTime ?? 0),
    getText(`${name}.detail`),
  ];
  setText("explanation", sentences.filter(Boolean).join(" "));
  setText(
    "notice",
    isPlaying && tracks.hasAudio && audioFormat ? getText("audio-format", { format: audioFormat }) : "",
  );
  setShown("renew", canRenew && DENIED_STATES.includes(name));
  updateInfo(name);
  getElement("ticket-form", HTMLFormElement).hidden = !TICKET_STATES.includes(name);
  getElement("controls", HTMLElement).hidden = state.isFinal;
  getElement("details", HTMLElement).hidden = state.isFinal;
  controls.updateSoundButtons(isPlaying);
  const { relay, carrier } = statistics;
  setText("carrier", relay && getText("details.relay", { carrier: CARRIER_TEXTS[carrier] ?? carrier, relay }));
  setText("size", playback.video.hasPicture ? `${canvas.width} × ${canvas.height}` : getText("details.no-picture"));
  const { receivedPictureCount, receivedAudioCount, missingFrameCount, decoderErrorCount } = statistics;
  const received = receivedPictureCount + receivedAudioCount;
  setText("frames", getText("details.counts", { received, missing: missingFrameCount, errors: decoderErrorCount }));
}

/** @param {PageEvent} event */
function handleEvent(event) {
  switch (event.type) {
    case "audio":
    case "video":
      unsupportedFormats[event.type] = "";
      unsupportedFormats.stream = "";
      state.hasStarted = true;
      return playback.addFrame(event);
    case "incarnation":
      state.handleIncarnation();
      return captions.clear();
    case "state":
      return setState(event.name === "no-ticket" && location.hash ? "damaged-ticket" : event.name, event.isFinal);
    case "info":
      info = event;
      state.isAnnounced = event.title !== "" || event.startTime !== undefined;
      break;
    case "caption":
      return captions.addCaption(event);
    case "question":
      return questions.setState(event.state);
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
  captions.advance(playback.position);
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
  settingsResult.then(({ settings }) => {
    const { timeZone } = new Intl.DateTimeFormat().resolvedOptions();
    const zone = new URLSearchParams(location.search).get("zone") || findZone(settings, timeZone);
    sendCommand({ type: "setZone", zone });
  });
}

getElement("ticket-form", HTMLFormElement).onsubmit = (event) => {
  event.preventDefault();
  const text = decodeEscapes(getElement("ticket", HTMLTextAreaElement).value);
  // As in the address bar, the fragment starts at the URL's first "#".
  location.hash = encodeURIComponent(text.trim().replace(/^([^\s#]*[./][^\s#]*)?#/, "") || text);
};
getElement("ticket", HTMLTextAreaElement).onkeydown = (event) => {
  if (event.key === "Enter" && !event.isComposing) {
    event.preventDefault();
    getElement("ticket-form", HTMLFormElement).requestSubmit();
  }
};
addEventListener("hashchange", () => location.reload());
addEventListener("pagehide", () => {
  sendCommand({ type: "leave" });
  // The browser ends the worker when this handler returns.
  const deadline = performance.now() + (state.isFinal ? 0 : LEAVE_DURATION_MS);
  while (performance.now() < deadline);
});
// A page that returns from the back-forward cache has left the broadcast.
addEventListener("pageshow", ({ persisted }) => persisted && location.reload());
document.documentElement.classList.toggle("embedded", IS_EMBEDDED);
translatePage();
startPlayer();
settingsResult.then(async ({ settings, errors }) => {
  await applyBranding(settings, errors);
  canRenew = settings.renewUrl !== "";
  embedReporter.origins = settings.embedOrigins;
  controls.updateTexts();
  updatePage();
});
