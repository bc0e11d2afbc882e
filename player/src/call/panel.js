// What both parties see of a call: its state, the other party's video, the controls and the chat.

/** @import { WorkerClient } from "../rpc.js" */
/** @import { CallStateEvent, PartyEvent } from "./messages.js" */
/** @import { PartyHost } from "./party-host.js" */

import { getElement, setShown, setText } from "../dom.js";
import { VideoTrack } from "../video-track.js";
import { ChatView } from "./chat-view.js";
import { DeviceControls } from "./device-controls.js";
import { PANEL_MARKUP } from "./markup.js";

/** @typedef {Pick<WorkerClient<PartyHost["methods"], PartyEvent>, "callMethod">} PartyWorker */

/** A picture waits for its sound, but no longer than this behind the newest picture. */
const MAX_VIDEO_DELAY_MS = 500;
/** The jitter buffer reports several times within this. */
const PLAYOUT_TIMEOUT_MS = 500;
/** Video without a new picture for this long is hidden, so that it does not pass for live. */
const VIDEO_TIMEOUT_MS = 3000;
const PAGE_UPDATE_INTERVAL_MS = 250;
/** @type {Record<string, string>} */
const CARRIER_TEXTS = { webtransport: "UDP", websocket: "TCP, which suffers more from a bad connection" };

/** Totals since the page was loaded, and the current call's estimates. */
export const statistics = {
  relay: "",
  carrier: "",
  missingFrameCount: 0,
  receivedPictureCount: 0,
  decodedPictureCount: 0,
  shownPictureCount: 0,
  decoderErrorCount: 0,
  bitsPerSecond: 0,
  playout: { positionMs: NaN, delayMs: 0, playedMs: 0, concealedMs: 0 },
};

export class CallPanel {
  /** Is called by the green and by the red button. */
  onConnect = () => {};
  onHangUp = () => {};
  /** Is called when a device has opened, closed or failed. */
  onDeviceChange = () => {};
  /** When the current call was first connected, on the page's clock. It stays through interruptions. */
  connectionTime = NaN;
  #playoutTime = -Infinity;
  #newestPictureMs = -Infinity;
  #hasPeerVideo = false;
  #unsupportedFormats = { audio: "", video: "", stream: "" };
  #lastPageUpdate = 0;
  #video;
  #worker;

  /**
   * Fills the element #call.
   * @param {PartyWorker} worker
   */
  constructor(worker) {
    getElement("call", HTMLElement).insertAdjacentHTML("afterbegin", PANEL_MARKUP);
    this.#worker = worker;
    this.devices = new DeviceControls(worker, () => (this.#updatePage(), this.onDeviceChange()));
    this.chat = new ChatView(worker);
    this.#video = new VideoTrack(getElement("picture", HTMLCanvasElement), statistics);
    this.#video.onDecoderError = () => worker.callMethod("requireKeyframe");
    // The second click of a double click would hit the button that has taken the first one's position.
    getElement("connect", HTMLElement).onclick = ({ detail }) => detail < 2 && this.onConnect();
    getElement("hang-up", HTMLElement).onclick = ({ detail }) => detail < 2 && this.onHangUp();
    addEventListener("click", () => this.devices.audio?.context.resume());
    addEventListener("beforeunload", (event) => this.isConnected && event.preventDefault());
    addEventListener("pagehide", () => worker.callMethod("stop"));
    // A page that returns from the back-forward cache has hung up.
    addEventListener("pageshow", ({ persisted }) => persisted && location.reload());
  }

  get isConnected() {
    return !Number.isNaN(this.connectionTime);
  }

  /** Whether the green button goes ahead without a microphone, since that has failed. */
  get skipsMicrophone() {
    return !this.devices.microphone.track && this.devices.microphone.problem !== "";
  }

  /** Opens the microphone unless it is open or has failed before, and returns whether the call may go ahead. */
  async prepareDevices() {
    const needsMicrophone = !this.devices.microphone.track && !this.skipsMicrophone;
    return needsMicrophone ? this.devices.openMicrophone() : this.devices.startAudio().then(() => true);
  }

  /**
   * @param {string} name
   * @param {[string, string]} texts
   * @param {{ connect?: string, hangUp?: string, hasDevices?: boolean }} buttons The labels of those to show.
   */
  showState(name, [heading, explanation], { connect = "", hangUp = "", hasDevices = true }) {
    const focused = document.activeElement;
    document.body.dataset.state = name;
    setText("heading", heading);
    setText("explanation", explanation);
    setText("connect-label", connect && this.skipsMicrophone ? `${connect} without microphone` : connect);
    setText("hang-up-label", hangUp);
    setShown("connect", connect !== "");
    setShown("hang-up", hangUp !== "");
    setShown("controls", hasDevices);
    if (focused?.closest("#call [hidden]")) {
      getElement("heading", HTMLElement).focus();
    }
  }

  /** Closes the devices, and forgets the other party's media. */
  endCall() {
    this.devices.audio?.playTone(this.isConnected ? "ended" : undefined);
    this.#setDisconnected();
    this.devices.setInCall(false);
  }

  /** @param {PartyEvent} event */
  handleEvent(event) {
    switch (event.type) {
      case "pictureRequest":
        return this.#worker.callMethod("addPicture", this.devices.capturePicture());
      case "videoFailure":
        return this.devices.video.closeDevice(
          "This browser cannot encode the video as H.264. The call goes on without it.",
        );
      case "video":
        this.#newestPictureMs = event.timestamp / 1000;
        this.#unsupportedFormats.video = "";
        return this.#video.addPicture(event);
      case "tracks":
        this.#hasPeerVideo = event.hasVideo;
        return event.hasVideo || this.#video.removeTrack();
      case "playout":
        this.#playoutTime = performance.now();
        return (statistics.playout = event);
      case "callState":
        return this.#handleState(event);
      case "unsupported":
        return (this.#unsupportedFormats[event.track] = event.format);
      case "carrier":
        return (statistics.carrier = event.name);
      case "relay":
        return (statistics.relay = event.address);
      case "gap":
        return (statistics.missingFrameCount += event.frameCount);
      case "bitrate":
        return (statistics.bitsPerSecond = event.bitsPerSecond);
      default:
        return "id" in event && this.chat.handleEvent(event);
    }
  }

  /** Shows the picture that is due. Call it after each batch of events. */
  advancePlayback() {
    const now = performance.now();
    // It ignores the context's `outputLatency`: Firefox 153 deadlocked in pages that read it.
    const audioPositionMs = statistics.playout.positionMs + now - this.#playoutTime;
    const hasAudio = now < this.#playoutTime + PLAYOUT_TIMEOUT_MS && !Number.isNaN(audioPositionMs);
    this.#video.advance(
      hasAudio ? Math.max(audioPositionMs, this.#newestPictureMs - MAX_VIDEO_DELAY_MS) : this.#newestPictureMs,
    );
    if (now >= this.#lastPageUpdate + PAGE_UPDATE_INTERVAL_MS) {
      this.#updatePage();
    }
  }

  /** @param {CallStateEvent} state */
  #handleState({ name, isEnded, safetyCode }) {
    if (safetyCode) {
      if (!this.isConnected) {
        this.connectionTime = performance.now();
        this.devices.audio?.playTone("connected");
        this.devices.setInCall(true);
        this.chat.setConnected(true);
      }
      setText("safety-code", safetyCode);
      setShown("safety", true);
    } else if (name === "ringing" && !isEnded) {
      this.#setDisconnected();
    }
  }

  #setDisconnected() {
    this.connectionTime = NaN;
    this.#hasPeerVideo = false;
    this.#unsupportedFormats = { audio: "", video: "", stream: "" };
    this.#video.removeTrack();
    this.chat.setConnected(false);
    setShown("safety", false);
    this.#updatePage();
  }

  #updatePage() {
    const now = (this.#lastPageUpdate = performance.now());
    const hasPicture = this.#video.hasPicture && now < this.#video.presentationTime + VIDEO_TIMEOUT_MS;
    setShown("picture", hasPicture);
    setText("duration", this.isConnected ? formatDuration(now - this.connectionTime) : "");
    setText(
      "connection",
      statistics.relay && `Through the relay ${statistics.relay}, over ${CARRIER_TEXTS[statistics.carrier]}.`,
    );
    const { audio, video, stream } = this.#unsupportedFormats;
    const format = audio || video || stream || this.#video.unsupportedCodec;
    const isStalled = this.#hasPeerVideo && this.#video.hasPicture && !hasPicture;
    const mediaProblem = format
      ? `This browser cannot play what the other side sends. Its format is ${format}.`
      : isStalled &&
        document.body.dataset.state === "connected" &&
        "The other side’s video does not get through at present.";
    const isSuspended = this.isConnected && this.devices.audio?.context.state !== "running";
    const audioProblem =
      isSuspended && "The sound has stopped in both directions. Connect a speaker, and click on this page.";
    setText("notice", this.devices.problem || audioProblem || mediaProblem || "");
  }
}

/** @param {number} durationMs */
export function formatDuration(durationMs) {
  const seconds = Math.floor(durationMs / 1000);
  return `${Math.floor(seconds / 60)}:${String(seconds % 60).padStart(2, "0")}`;
}
