// The state of the broadcast, and the buttons that start and end it.

/** @import { DeviceControls } from "../call/device-controls.js" */
/** @import { StudioWorker } from "./main.js" */
/** @import { PublisherStateEvent } from "./messages.js" */
/** @import { Session } from "./session.js" */

import { guardButton } from "../call/click-guard.js";
import { formatDuration } from "../call/panel.js";
import { getElement, setShown, setText } from "../dom.js";
import { setTitle } from "../media/exposure.js";
import { session, updateSession } from "./session.js";
import { STATE_TEXTS, describeProgram } from "./states.js";

/** No new publisher helps in these states. */
const FINAL_STATES = ["access-expired", "credential-revoked", "foreign"];

const UNRECORDED_END_TEXT =
  "Some servers have not recorded the end. Keep this tab open, so that another studio can start.";
const LIVE_REQUEST_TEXT = "You go on air as soon as you allow the microphone, unless you press Cancel.";

export class BroadcastView {
  /** Is called when `mode` or `isOnAir` may have changed. */
  onChange = () => {};
  /** Is called when a publisher has been created. */
  onStart = () => {};
  /**
   * Is called when the broadcast is over. `isCompleted` means that it was on air, and that the editor has ended it.
   * @type {(isCompleted: boolean) => Promise<boolean>} Returns when the notes are stored.
   */
  onEnd = async () => true;
  /** Returns what a waiting player shows. */
  describeAnnouncement = () => "";
  /**
   * What the editor has asked for.
   * @type {Session["mode"]}
   */
  mode = "idle";
  #stateName = "ready";
  /** Whether this publisher has had the channel. */
  hasChannel = false;
  /**
   * An end that a relay or the roster has not confirmed yet. If the stopped publisher gets no confirmation, another one is started, only
   * to be stopped as soon as it has the channel.
   * @type {{ stateName: string, saving: Promise<unknown>, isRestarted: boolean } | undefined}
   */
  #pendingEnd;
  /**
   * A press of "Go live" that waits for the microphone. Any other choice of the editor discards it.
   * @type {Promise<boolean> | undefined}
   */
  #liveRequest;
  /** When the editor went live. Only the wall clock outlasts a reload, and only the monotonic one is never set. */
  #start = { wall: NaN, monotonic: NaN };
  #endDialog = getElement("end-dialog", HTMLDialogElement);
  #worker;
  #devices;

  /**
   * @param {StudioWorker} worker
   * @param {DeviceControls} devices
   */
  constructor(worker, devices) {
    this.#worker = worker;
    this.#devices = devices;
    const actions = {
      "go-live": () => this.#goLive(),
      announce: () => this.startBroadcast("announced", undefined),
      "take-over": () => {
        worker.callMethod("takeOver");
        this.showState("starting");
      },
      "confirm-end": () => this.#endBroadcast(),
    };
    for (const [id, action] of Object.entries(actions)) {
      guardButton(getElement(id, HTMLElement), action);
    }
    guardButton(
      getElement("end", HTMLElement),
      // `confirm` would stop the page, and with it the pictures.
      () => (this.isOnAir ? this.#endDialog.showModal() : this.#cancelBroadcast()),
      () => this.isOnAir || this.#liveRequest !== undefined,
    );
    getElement("cancel-end", HTMLElement).onclick = () => this.#endDialog.close();
    addEventListener("beforeunload", (event) => (this.mode !== "idle" || this.#pendingEnd) && event.preventDefault());
  }

  /** Whether the audience gets the program, or does as soon as an interruption is over. */
  get isOnAir() {
    return this.mode === "live" && this.hasChannel;
  }

  /**
   * @param {"announced" | "live"} mode
   * @param {Session | undefined} interrupted The broadcast to continue.
   */
  startBroadcast(mode, interrupted) {
    this.#liveRequest = undefined;
    if (this.mode === "idle") {
      this.#pendingEnd = undefined;
      this.#worker.callMethod("startPublisher", session.incarnationNumber);
      this.#stateName = "starting";
      this.onStart();
    }
    if (mode === "live") {
      this.#worker.callMethod("startProgram");
    }
    this.mode = mode;
    updateSession({ mode, liveTime: interrupted?.liveTime });
    this.showState();
  }

  /** @param {PublisherStateEvent} state */
  handleState({ name, isEnded, incarnationNumber }) {
    if (incarnationNumber !== undefined) {
      updateSession({ incarnationNumber });
    }
    if (name === "ended") {
      return;
    }
    if (this.mode === "idle") {
      const isDecided = name === "live" || name === "occupied" || isEnded;
      return void (this.#pendingEnd?.isRestarted && isDecided && this.#stopPublisher());
    }
    if (isEnded) {
      return void this.#setIdle(name, false);
    }
    this.hasChannel ||= incarnationNumber !== undefined;
    this.showState(name === "standby" ? "starting" : name);
  }

  /** Keeps a device that wakes from going on air by itself. */
  handleSuspension() {
    if (this.mode === "live") {
      this.#endBroadcast("suspended");
    }
  }

  /** Call it once a second during a broadcast. */
  updateDuration() {
    if (this.mode !== "idle") {
      updateSession({ liveTime: this.isOnAir ? (session.liveTime ?? Date.now()) : session.liveTime });
    }
    const { liveTime = Date.now() } = session;
    if (liveTime !== this.#start.wall) {
      this.#start = { wall: liveTime, monotonic: performance.now() - Math.max(Date.now() - liveTime, 0) };
    }
    setText("duration", this.isOnAir ? formatDuration(performance.now() - this.#start.monotonic) : "");
  }

  showState(stateName = this.#stateName) {
    this.#stateName = stateName;
    const name = stateName === "live" ? this.mode : stateName;
    const heading = STATE_TEXTS[name]?.[0] ?? name;
    const [focused, { microphone }] = [document.activeElement, this.#devices];
    document.body.dataset.state = name;
    const title = this.isOnAir ? `● ${heading} – Studio` : "Studio";
    setTitle(title, title);
    setText("heading", heading);
    this.updateExplanation();
    setText("go-live", !microphone.track && microphone.problem ? "Go live without microphone" : "Go live");
    setText("end", this.isOnAir ? "End" : "Cancel");
    const isLiveRequested = this.mode === "live" || this.#liveRequest !== undefined;
    setShown("go-live", !isLiveRequested && name !== "occupied" && !FINAL_STATES.includes(name));
    setShown("announce", this.mode === "idle" && !FINAL_STATES.includes(name));
    setShown("take-over", name === "occupied");
    setShown("end", this.mode !== "idle" || this.#liveRequest !== undefined);
    if (focused?.closest("#call [hidden]")) {
      getElement("heading", HTMLElement).focus();
    }
    this.updateDuration();
    this.onChange();
  }

  updateExplanation() {
    const name = document.body.dataset.state ?? "";
    let text = STATE_TEXTS[name]?.[1] ?? "";
    if (this.#liveRequest) {
      text = LIVE_REQUEST_TEXT;
    } else if (name === "announced") {
      text = `The audience sees ${this.describeAnnouncement()}. ${text}`;
    } else if (name === "live") {
      const { isMuted, videoKind } = this.#devices.getChoices();
      text = describeProgram(!isMuted && this.#devices.microphone.track !== undefined, videoKind !== undefined);
    }
    const isRecording = this.#pendingEnd && name !== "ending" && this.#pendingEnd.isRestarted;
    setText("explanation", isRecording ? `${text} ${UNRECORDED_END_TEXT}` : text);
  }

  async #goLive() {
    const { track, problem } = this.#devices.microphone;
    if (track || problem) {
      return this.startBroadcast("live", undefined);
    }
    const request = (this.#liveRequest = this.#devices.openMicrophone());
    this.showState();
    const isOpen = await request;
    if (request === this.#liveRequest) {
      this.#liveRequest = undefined;
      return isOpen ? this.startBroadcast("live", undefined) : this.showState();
    }
  }

  /** Withdraws the editor's last step towards going on air. */
  #cancelBroadcast() {
    if (!this.#liveRequest) {
      return this.#endBroadcast();
    }
    this.#liveRequest = undefined;
    this.showState();
  }

  /** @param {string} stateName The state once the audience has been told. */
  #endBroadcast(stateName = this.isOnAir ? "ended" : "ready") {
    this.#pendingEnd = {
      stateName,
      saving: this.#setIdle(this.hasChannel ? "ending" : stateName, stateName === "ended"),
      isRestarted: false,
    };
    this.#stopPublisher();
  }

  async #stopPublisher() {
    const end = this.#pendingEnd;
    if (!end) {
      return;
    }
    end.isRestarted = false;
    const [{ isConfirmed, isRecorded }] = await Promise.all([this.#worker.callMethod("endBroadcast"), end.saving]);
    if (end !== this.#pendingEnd) {
      return;
    }
    if (isConfirmed && isRecorded) {
      this.#pendingEnd = undefined;
    } else {
      end.isRestarted = true;
      this.#worker.callMethod("startPublisher", session.incarnationNumber);
    }
    if (isConfirmed) {
      this.showState(end.stateName);
    }
  }

  /**
   * Returns when that is stored.
   * @param {string} stateName
   * @param {boolean} isCompleted As in `onEnd`.
   */
  #setIdle(stateName, isCompleted) {
    [this.mode, this.hasChannel, this.#liveRequest] = ["idle", false, undefined];
    this.#endDialog.close();
    const saving = Promise.all([updateSession({ mode: "idle", liveTime: undefined }), this.onEnd(isCompleted)]);
    this.showState(stateName);
    return saving;
  }
}
