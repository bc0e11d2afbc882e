// The state of the broadcast, and the buttons that start and end it.

/** @import { DeviceControls } from "../call/device-controls.js" */
/** @import { StudioWorker } from "./main.js" */
/** @import { PublisherStateEvent } from "./messages.js" */
/** @import { Session } from "./session.js" */

import { formatDuration } from "../call/panel.js";
import { getElement, setShown, setText } from "../dom.js";
import { session, updateSession } from "./session.js";
import { STATE_TEXTS } from "./states.js";

/** No new publisher helps in these states. */
const FINAL_STATES = ["access-expired", "credential-revoked", "foreign"];

export class BroadcastView {
  /** Is called when `mode` or `isOnAir` may have changed. */
  onChange = () => {};
  /** Are called when a publisher has been created, and when the editor has ended a broadcast that was on air. */
  onStart = () => {};
  onEnd = () => {};
  /**
   * What the editor has asked for.
   * @type {Session["mode"]}
   */
  mode = "idle";
  #stateName = "ready";
  /** Whether this publisher has had the channel. */
  #hasChannel = false;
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
      "go-live": async () => {
        const { track, problem } = devices.microphone;
        if (track || problem || (await devices.openMicrophone())) {
          this.startBroadcast("live", undefined);
        }
      },
      announce: () => this.startBroadcast("announced", undefined),
      "take-over": () => {
        worker.callMethod("takeOver");
        this.showState("starting");
      },
      // `confirm` would stop the page, and with it the pictures.
      end: () => (this.mode === "live" && this.#hasChannel ? this.#endDialog.showModal() : this.#endBroadcast()),
    };
    for (const [id, action] of Object.entries(actions)) {
      // The second click of a double click would hit the button that has taken the first one's position.
      getElement(id, HTMLElement).onclick = ({ detail }) => detail < 2 && action();
    }
    getElement("confirm-end", HTMLElement).onclick = () => (this.#endDialog.close(), this.#endBroadcast());
    getElement("cancel-end", HTMLElement).onclick = () => this.#endDialog.close();
    addEventListener("beforeunload", (event) => this.mode !== "idle" && event.preventDefault());
  }

  /** Whether the audience gets the program, or does as soon as an interruption is over. */
  get isOnAir() {
    return this.mode === "live" && this.#hasChannel;
  }

  /**
   * @param {"announced" | "live"} mode
   * @param {Session | undefined} interrupted The broadcast to continue.
   */
  startBroadcast(mode, interrupted) {
    if (this.mode === "idle") {
      this.#worker.callMethod("startPublisher", interrupted?.incarnationNumber);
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
    if (this.mode === "idle" || name === "ended") {
      return;
    }
    if (isEnded) {
      return this.#setIdle(name);
    }
    if (incarnationNumber !== undefined) {
      this.#hasChannel = true;
      updateSession({ incarnationNumber });
    }
    this.showState(name === "standby" ? "starting" : name);
  }

  /** Call it once a second during a broadcast. */
  updateDuration() {
    if (this.mode !== "idle") {
      updateSession({ liveTime: this.isOnAir ? (session.liveTime ?? Date.now()) : session.liveTime });
    }
    setText("duration", this.isOnAir ? formatDuration(Date.now() - (session.liveTime ?? Date.now())) : "");
  }

  showState(stateName = this.#stateName) {
    this.#stateName = stateName;
    const name = stateName === "live" ? this.mode : stateName;
    const [heading, explanation] = STATE_TEXTS[name] ?? [name, ""];
    const [focused, { microphone }] = [document.activeElement, this.#devices];
    document.body.dataset.state = name;
    document.title = this.isOnAir ? `● ${heading} – Studio` : "Studio";
    setText("heading", heading);
    setText("explanation", explanation);
    setText("go-live", !microphone.track && microphone.problem ? "Go live without microphone" : "Go live");
    setText("end", this.isOnAir ? "End" : "Cancel");
    setShown("go-live", this.mode !== "live" && name !== "occupied" && !FINAL_STATES.includes(name));
    setShown("announce", this.mode === "idle" && !FINAL_STATES.includes(name));
    setShown("take-over", name === "occupied");
    setShown("end", this.mode !== "idle");
    if (focused?.closest("#call [hidden]")) {
      getElement("heading", HTMLElement).focus();
    }
    this.updateDuration();
    this.onChange();
  }

  #endBroadcast() {
    this.#worker.callMethod("endBroadcast");
    if (this.isOnAir) {
      this.onEnd();
    }
    this.#setIdle(this.isOnAir ? "ended" : "ready");
  }

  /** @param {string} stateName */
  #setIdle(stateName) {
    [this.mode, this.#hasChannel] = ["idle", false];
    this.#endDialog.close();
    updateSession({ mode: "idle", liveTime: undefined, incarnationNumber: undefined });
    this.showState(stateName);
  }
}
