// The buttons and menus for a party's own microphone, camera, screen and speaker.

/** @import { DeviceKind } from "../media/devices.js" */
/** @import { PartyWorker } from "./panel.js" */

import { getElement, setShown, setText } from "../dom.js";
import { AudioGraph } from "../media/audio-graph.js";
import { DeviceMenu, DeviceSlot } from "../media/devices.js";
import { addExposureListener, isExposed } from "../media/exposure.js";
import { guardButton } from "./click-guard.js";

const DEVICE_KINDS = /** @type {const} */ (["microphone", "camera", "screen"]);
const LEVEL_INTERVAL_MS = 80;
const MICROPHONE_POLL_INTERVAL_MS = 50;
/** The system may make a new microphone its default up to this long after listing it. */
const DEFAULT_CHANGE_DELAY_MS = 1000;
/** Only Chromium states a platform. */
const IS_CHROMIUM_ON_LINUX = Object(navigator).userAgentData?.platform === "Linux";
const LOST_SPEAKER_TEXT = "The chosen speaker is not connected, so the default speaker plays the sound.";
const AUDIO_FAILURE_TEXT = "A part of this page did not load. Check your internet connection, and try again.";

/**
 * @typedef {object} DeviceChoices
 * @property {string} microphoneId
 * @property {string} cameraId
 * @property {string} [speakerId]
 * @property {boolean} isMuted
 * @property {DeviceKind} [videoKind]
 */

export class DeviceControls {
  /** @type {AudioGraph | undefined} */
  audio;
  microphone = new DeviceSlot(() => this.#handleChange());
  video = new DeviceSlot(() => this.#handleChange());
  /** Only the user changes it, so it outlasts a call. */
  #isMuted = false;
  #isInCall = false;
  /**
   * The devices that the buttons show as on.
   * @type {Set<DeviceKind>}
   */
  #shownKinds = new Set();
  /** Whether the microphone has closed by itself while its button said "Mute". */
  #isMicrophoneLost = false;
  /** When the chosen microphone is opened again. */
  #reopeningTime = Infinity;
  #audioProblem = "";
  /** @type {Promise<void> | undefined} */
  #audioStart;
  /** @type {MediaStreamTrack | undefined} */
  #videoTrack;
  #preview = getElement("preview", HTMLVideoElement);
  #menus = {
    microphone: new DeviceMenu(getElement("microphone-choice", HTMLSelectElement), "audioinput", () =>
      this.microphone.track ? this.openMicrophone() : this.microphone.clearProblem(),
    ),
    camera: new DeviceMenu(getElement("camera-choice", HTMLSelectElement), "videoinput", () =>
      this.video.kind === "camera" ? this.video.openDevice("camera", this.#menus.camera) : this.video.clearProblem(),
    ),
    speaker: new DeviceMenu(getElement("speaker-choice", HTMLSelectElement), "audiooutput", async () => {
      this.#setAudioProblem("");
      await this.tryStartAudio();
      await this.#applySpeaker();
    }),
  };
  #worker;
  #onChange;

  /**
   * @param {PartyWorker} worker
   * @param {() => void} onChange
   */
  constructor(worker, onChange) {
    this.#worker = worker;
    this.#onChange = onChange;
    for (const kind of DEVICE_KINDS) {
      // Every click turns a device off, but only an aimed one turns it on.
      guardButton(
        getElement(kind, HTMLElement),
        () => this.#toggleDevice(kind),
        () => this.#isOn(kind),
      );
    }
    const microphoneButton = getElement("microphone", HTMLElement);
    microphoneButton.addEventListener("click", () => {
      // The click was aimed at "Mute", and holds for the next call.
      if (microphoneButton.ariaDisabled && this.#isMicrophoneLost) {
        this.#isMuted = true;
        this.#handleChange();
      }
    });
    const [menuButton, menu] = [getElement("show-devices", HTMLElement), getElement("devices", HTMLElement)];
    const setMenuShown = (/** @type {boolean} */ isShown) => {
      menu.hidden = !isShown;
      menuButton.ariaExpanded = String(isShown);
    };
    menuButton.onclick = () => {
      setMenuShown(menu.hidden);
      this.#setAudioProblem("");
      this.#listDevices();
    };
    // A device's label may contain its owner's name.
    addExposureListener(() => isExposed() && setMenuShown(false));
    navigator.mediaDevices?.addEventListener("devicechange", async () => {
      await this.#listDevices();
      await this.#applySpeaker();
    });
    setShown("screen", "getDisplayMedia" in (navigator.mediaDevices ?? {}));
    setShown("speaker-field", "setSinkId" in AudioContext.prototype);
    const level = getElement("level", HTMLMeterElement);
    setInterval(() => this.microphone.track && (level.value = this.audio?.getLevel() ?? 0), LEVEL_INTERVAL_MS);
    this.#updateButtons();
  }

  get problem() {
    return [this.microphone.problem, this.video.problem, this.#audioProblem].filter(Boolean).join(" ");
  }

  /** Whether the audio has been started, and does not run. */
  get isAudioStopped() {
    return this.audio?.isStopped ?? false;
  }

  get hasOpenDevice() {
    return this.microphone.track !== undefined || this.video.track !== undefined;
  }

  /** Must first be called from a user's action, without which a browser plays no sound. It can follow a failure. */
  startAudio() {
    this.#audioStart ??= this.#createAudio();
    this.audio?.context.resume();
    return this.#audioStart;
  }

  /** Returns whether `startAudio` has succeeded. A failure is shown in `problem`. */
  async tryStartAudio() {
    try {
      await this.startAudio();
      return true;
    } catch {
      this.#setAudioProblem(AUDIO_FAILURE_TEXT);
      return false;
    }
  }

  /** Returns whether it is open. */
  async openMicrophone() {
    const [isOpen, hasAudio] = await Promise.all([
      this.microphone.openDevice("microphone", this.#menus.microphone),
      this.tryStartAudio(),
    ]);
    if (isOpen && !hasAudio) {
      this.microphone.closeDevice();
    } else if (isOpen) {
      this.#pollChosenMicrophone();
    }
    return isOpen && hasAudio;
  }

  /** @returns {DeviceChoices} */
  getChoices() {
    const { microphone, camera, speaker } = this.#menus;
    return {
      microphoneId: microphone.deviceId,
      cameraId: camera.deviceId,
      speakerId: speaker.deviceId,
      isMuted: this.#isMuted,
      videoKind: this.video.kind,
    };
  }

  /**
   * Opens exactly the devices of `choices`, and returns whether the microphone is open. The default speaker replaces a
   * missing one.
   * @param {DeviceChoices} choices
   */
  async openChoices({ microphoneId, cameraId, speakerId = "", isMuted, videoKind }) {
    const { microphone, camera, speaker } = this.#menus;
    [microphone.deviceId, camera.deviceId, speaker.deviceId] = [microphoneId, cameraId, speakerId];
    this.#isMuted = isMuted;
    this.#updateButtons();
    if (videoKind) {
      this.video.openDevice(videoKind, camera);
    }
    const isOpen = await this.openMicrophone();
    // A browser accepts a speaker's ID only once the page may use a microphone.
    await this.#applySpeaker();
    return isOpen;
  }

  /** @param {boolean} isInCall At the end of a call, every device closes. */
  setInCall(isInCall) {
    this.#isInCall = isInCall;
    if (!isInCall) {
      this.microphone.closeDevice();
      this.video.closeDevice();
    }
    this.#updateButtons();
  }

  /** Returns the camera's or the screen's current picture, which the caller must close. */
  capturePicture() {
    const hasPicture = this.video.track && this.#preview.readyState >= HTMLMediaElement.HAVE_CURRENT_DATA;
    try {
      return hasPicture ? new VideoFrame(this.#preview, { timestamp: 0 }) : undefined;
    } catch {
      // The element has no picture while its size changes.
      return undefined;
    }
  }

  /** @param {DeviceKind} kind */
  #isOn(kind) {
    return kind === "microphone" ? this.microphone.track !== undefined && !this.#isMuted : this.video.kind === kind;
  }

  /** @param {DeviceKind} kind */
  #toggleDevice(kind) {
    this.#shownKinds.delete(kind);
    if (kind !== "microphone") {
      return this.#isOn(kind) ? this.video.closeDevice() : this.video.openDevice(kind, this.#menus.camera);
    }
    [this.#isMuted, this.#isMicrophoneLost] = [this.#isOn(kind), false];
    this.#handleChange();
    return this.microphone.track || this.openMicrophone();
  }

  /**
   * PulseAudio moves a stream when its device disappears or stops being the default, and Chromium then neither ends the
   * track nor fires `devicechange`. So this closes a chosen microphone that is missing, and reopens it when another appears.
   */
  async #pollChosenMicrophone() {
    const { track } = this.microphone;
    const chosenId = track?.getConstraints().deviceId && track.getSettings().deviceId;
    /** @type {string[] | undefined} */
    let previousIds;
    while (chosenId && this.audio && track === this.microphone.track) {
      const devices = await navigator.mediaDevices.enumerateDevices();
      const ids = devices.filter(({ kind }) => kind === "audioinput").map(({ deviceId }) => deviceId);
      if (track !== this.microphone.track) {
        return;
      }
      if (!ids.includes(chosenId)) {
        return this.microphone.handleTrackEnd("microphone");
      }
      const hasNewDevice = IS_CHROMIUM_ON_LINUX && ids.some((id) => previousIds?.includes(id) === false);
      if (hasNewDevice || performance.now() >= this.#reopeningTime) {
        this.#reopeningTime = hasNewDevice ? performance.now() + DEFAULT_CHANGE_DELAY_MS : Infinity;
        return void this.openMicrophone();
      }
      previousIds = ids;
      await this.audio.waitForRendering(MICROPHONE_POLL_INTERVAL_MS);
    }
  }

  /** Makes the click guard hold a button whose device has gone off without a click on it. */
  #updateMeanings() {
    for (const kind of DEVICE_KINDS) {
      if (this.#isOn(kind)) {
        this.#shownKinds.add(kind);
        this.#isMicrophoneLost &&= kind !== "microphone";
      } else if (this.#shownKinds.delete(kind)) {
        getElement(kind, HTMLElement).dataset.meaning = crypto.randomUUID();
        this.#isMicrophoneLost ||= kind === "microphone";
      }
    }
  }

  async #createAudio() {
    const audio = (this.audio = new AudioGraph());
    // The context stops with this event when its speaker is disconnected.
    audio.context.addEventListener("error", () => this.#useDefaultSpeaker());
    audio.context.addEventListener("statechange", () => this.#onChange());
    try {
      const { capturePort, playoutPort } = await audio.startWorklets();
      await this.#worker.callMethod("setAudioPorts", capturePort, playoutPort);
    } catch (error) {
      // A context never fetches a failed module again.
      [this.audio, this.#audioStart] = [undefined, undefined];
      audio.context.close();
      throw error;
    }
    if (this.#audioProblem === AUDIO_FAILURE_TEXT) {
      this.#setAudioProblem("");
    }
  }

  async #applySpeaker() {
    const { deviceId } = this.#menus.speaker;
    try {
      await this.audio?.setSpeaker(deviceId);
    } catch {
      await (deviceId === this.#menus.speaker.deviceId && this.#useDefaultSpeaker());
    }
  }

  async #useDefaultSpeaker() {
    if (this.#menus.speaker.deviceId) {
      this.#menus.speaker.deviceId = "";
      await this.#handleLostSpeaker();
      await this.#listDevices();
    }
  }

  #handleLostSpeaker() {
    this.#setAudioProblem(LOST_SPEAKER_TEXT);
    return this.#applySpeaker();
  }

  /** @param {string} problem */
  #setAudioProblem(problem) {
    this.#audioProblem = problem;
    this.#onChange();
  }

  #handleChange() {
    if (this.microphone.track) {
      // A disabled track gives silence, whose packets look like those of speech.
      this.microphone.track.enabled = !this.#isMuted;
    }
    this.audio?.setMicrophone(this.microphone.track);
    const { track, kind } = this.video;
    if (track !== this.#videoTrack) {
      this.#videoTrack = track;
      Object.assign(this.#preview, {
        srcObject: track ? new MediaStream([track]) : null,
        hidden: !track,
        className: kind,
      });
      // It fails only if the track has been replaced meanwhile.
      this.#preview.play().catch(() => {});
      this.#worker.callMethod("setVideo", kind === "microphone" ? undefined : kind);
    }
    this.#updateButtons();
    this.#listDevices();
    this.#onChange();
  }

  #updateButtons() {
    this.#updateMeanings();
    const [hasMicrophone, { kind }] = [this.microphone.track !== undefined, this.video];
    const openLabel = this.#isInCall ? "Turn on microphone" : "Check microphone";
    setText("microphone-label", this.#isMuted ? "Unmute" : hasMicrophone ? "Mute" : openLabel);
    setText("camera-label", kind === "camera" ? "Turn off camera" : "Turn on camera");
    setText("screen-label", kind === "screen" ? "Stop sharing" : "Share screen");
    setShown("microphone-warning", IS_CHROMIUM_ON_LINUX && this.#menus.microphone.deviceId !== "");
    setShown("level", hasMicrophone && !this.#isMuted);
    const isSilent = this.#isMuted || (!hasMicrophone && this.#isInCall);
    getElement("microphone", HTMLElement).className = isSilent ? "off warning" : "";
    getElement("camera", HTMLElement).className = kind === "camera" ? "on" : "off";
    getElement("screen", HTMLElement).className = kind === "screen" ? "on" : "";
  }

  async #listDevices() {
    const devices = (await navigator.mediaDevices?.enumerateDevices()) ?? [];
    this.#menus.microphone.showDevices(devices);
    this.#menus.camera.showDevices(devices);
    if (this.#menus.speaker.showDevices(devices)) {
      await this.#handleLostSpeaker();
    }
  }
}
