// What both parties see of a call: its state, the other party's video, the controls and the chat.

/** @import { WorkerClient } from "../rpc.js" */
/** @import { CallStateEvent, PartyEvent } from "./messages.js" */
/** @import { PartyHost } from "./party-host.js" */

import { getElement, setShown, setText } from "../dom.js";
import { ChatView } from "./chat-view.js";
import { guardButton } from "./click-guard.js";
import { DeviceControls } from "./device-controls.js";
import { PANEL_MARKUP } from "./markup.js";
import { PeerPlayback, statistics } from "./peer-playback.js";

/** @typedef {Pick<WorkerClient<PartyHost["methods"], PartyEvent>, "callMethod">} PartyWorker */

const PAGE_UPDATE_INTERVAL_MS = 250;
/** @type {Record<string, string>} */
export const CARRIER_TEXTS = { webtransport: "UDP", websocket: "TCP, which suffers more from a bad connection" };

export class CallPanel {
  /** Is called by the green and by the red button. */
  onConnect = () => {};
  onHangUp = () => {};
  /** Is called when a device has opened, closed or failed. */
  onDeviceChange = () => {};
  /** When the current call was first connected, on the page's clock. It stays through interruptions. */
  connectionTime = NaN;
  #isDecline = false;
  #lastPageUpdate = 0;
  #playback;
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
    this.#playback = new PeerPlayback(getElement("picture", HTMLCanvasElement), () =>
      worker.callMethod("requireKeyframe"),
    );
    guardButton(getElement("connect", HTMLElement), () => this.onConnect());
    guardButton(
      getElement("hang-up", HTMLElement),
      () => this.onHangUp(),
      () => !this.#isDecline,
    );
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

  /** Whether the green button first opens the microphone. */
  get needsMicrophone() {
    return !this.devices.microphone.track && !this.skipsMicrophone;
  }

  /** Opens the microphone unless it is open or has failed before, and returns whether the call may go ahead. */
  async prepareDevices() {
    return this.needsMicrophone ? this.devices.openMicrophone() : this.devices.tryStartAudio();
  }

  /**
   * @param {string} name
   * @param {[string, string]} texts
   * @param {{ connect?: string, hangUp?: string, hasDevices?: boolean, subject?: number }} buttons The labels of those
   *   to show, and the index of the call or the invite that they act on.
   */
  showState(name, [heading, explanation], { connect = "", hangUp = "", hasDevices = true, subject = 0 }) {
    this.#isDecline = hangUp === "Decline";
    getElement("connect", HTMLElement).dataset.meaning = String(subject);
    getElement("hang-up", HTMLElement).dataset.meaning = `${hangUp} ${subject}`;
    getElement("connect", HTMLElement).classList.toggle("long", this.skipsMicrophone);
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
      getElement("heading", HTMLElement).focus({ preventScroll: true });
    }
  }

  /** @param {boolean} isShareable Whether only the other party gets a shared screen, and so may see the chat in it. */
  setConversationShareable(isShareable) {
    for (const id of ["chat", "safety"]) {
      const { dataset } = getElement(id, HTMLElement);
      if (isShareable) {
        dataset.shareable = "tree";
      } else {
        delete dataset.shareable;
      }
    }
  }

  /** Closes the devices, and forgets the other party's media. */
  endCall() {
    this.devices.audio?.playTone(this.isConnected ? "ended" : undefined);
    this.forgetPeer();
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
      case "callState":
        return this.#handleState(event);
      default:
        return "id" in event ? this.chat.handleEvent(event) : this.#playback.handleEvent(event);
    }
  }

  /** Shows the picture that is due. Call it after each batch of events. */
  advancePlayback() {
    this.#playback.advancePlayback();
    if (performance.now() >= this.#lastPageUpdate + PAGE_UPDATE_INTERVAL_MS) {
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
      this.forgetPeer();
    }
  }

  /** Forgets the other party's media and safety code, and leaves the devices open. */
  forgetPeer() {
    this.connectionTime = NaN;
    this.#playback.discardMedia();
    this.chat.setConnected(false);
    setShown("safety", false);
    this.#updatePage();
  }

  #updatePage() {
    const now = (this.#lastPageUpdate = performance.now());
    setShown("picture", this.#playback.hasPicture);
    setText("duration", this.isConnected ? formatDuration(now - this.connectionTime) : "");
    setText(
      "connection",
      statistics.relay && `Through the relay ${statistics.relay}, over ${CARRIER_TEXTS[statistics.carrier]}.`,
    );
    const mediaProblem = this.#playback.describeProblem(document.body.dataset.state === "connected");
    const consequence = this.isConnected ? "The sound has stopped in both directions" : "This page cannot ring or play";
    const audioProblem = this.devices.isAudioStopped && `${consequence}. Connect a speaker, and click on this page.`;
    setText("notice", [this.devices.problem, audioProblem, mediaProblem].filter(Boolean).join(" "));
  }
}

/** @param {number} durationMs */
export function formatDuration(durationMs) {
  const seconds = Math.floor(durationMs / 1000);
  return `${Math.floor(seconds / 60)}:${String(seconds % 60).padStart(2, "0")}`;
}
