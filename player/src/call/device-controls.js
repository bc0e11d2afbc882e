// The buttons and menus for a party's own microphone, camera, screen and speaker.

/** @import { DeviceKind } from "../media/devices.js" */
/** @import { PartyWorker } from "./panel.js" */

import { getElement, setShown, setText } from "../dom.js";
import { AudioGraph } from "../media/audio-graph.js";
import { DeviceSlot, listDevices } from "../media/devices.js";

const LEVEL_INTERVAL_MS = 80;

/** @typedef {{ microphoneId: string, cameraId: string, isMuted: boolean, videoKind?: DeviceKind }} DeviceChoices */

export class DeviceControls {
  /** @type {AudioGraph | undefined} */
  audio;
  microphone = new DeviceSlot(() => this.#handleChange());
  video = new DeviceSlot(() => this.#handleChange());
  #isMuted = false;
  #isInCall = false;
  /** @type {Promise<void> | undefined} */
  #audioStart;
  /** @type {MediaStreamTrack | undefined} */
  #videoTrack;
  #preview = getElement("preview", HTMLVideoElement);
  #choices = {
    microphone: getElement("microphone-choice", HTMLSelectElement),
    camera: getElement("camera-choice", HTMLSelectElement),
    speaker: getElement("speaker-choice", HTMLSelectElement),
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
    const { microphone, camera, speaker } = this.#choices;
    getElement("microphone", HTMLElement).onclick = () => {
      this.#isMuted = this.microphone.track !== undefined && !this.#isMuted;
      return this.microphone.track ? this.#handleChange() : this.openMicrophone();
    };
    for (const kind of /** @type {const} */ (["camera", "screen"])) {
      getElement(kind, HTMLElement).onclick = () =>
        this.video.kind === kind ? this.video.closeDevice() : this.video.openDevice(kind, camera.value);
    }
    const [menuButton, menu] = [getElement("show-devices", HTMLElement), getElement("devices", HTMLElement)];
    menuButton.onclick = () => {
      menu.hidden = !menu.hidden;
      menuButton.ariaExpanded = String(!menu.hidden);
      this.#listDevices();
    };
    microphone.onchange = () => this.microphone.track && this.openMicrophone();
    camera.onchange = () => this.video.kind === "camera" && this.video.openDevice("camera", camera.value);
    speaker.onchange = async () => {
      await this.startAudio();
      this.audio?.context.setSinkId?.(speaker.value).catch(() => (speaker.value = ""));
    };
    navigator.mediaDevices?.addEventListener("devicechange", () => this.#listDevices());
    setShown("screen", "getDisplayMedia" in (navigator.mediaDevices ?? {}));
    setShown("speaker-field", "setSinkId" in AudioContext.prototype);
    const level = getElement("level", HTMLMeterElement);
    setInterval(() => this.microphone.track && (level.value = this.audio?.getLevel() ?? 0), LEVEL_INTERVAL_MS);
    this.#updateButtons();
  }

  get problem() {
    return `${this.microphone.problem} ${this.video.problem}`.trim();
  }

  /** Must first be called from a user's action, without which a browser plays no sound. */
  startAudio() {
    const audio = (this.audio ??= new AudioGraph());
    audio.context.resume();
    return (this.#audioStart ??= audio
      .startWorklets()
      .then(({ capturePort, playoutPort }) => this.#worker.callMethod("setAudioPorts", capturePort, playoutPort)));
  }

  /** Returns whether it is open. */
  async openMicrophone() {
    const [isOpen] = await Promise.all([
      this.microphone.openDevice("microphone", this.#choices.microphone.value),
      this.startAudio(),
    ]);
    return isOpen;
  }

  /** @returns {DeviceChoices} */
  getChoices() {
    const { microphone, camera } = this.#choices;
    return {
      microphoneId: microphone.value,
      cameraId: camera.value,
      isMuted: this.#isMuted,
      videoKind: this.video.kind,
    };
  }

  /**
   * Opens exactly the devices of `choices`, and returns once the microphone is open or has failed.
   * @param {DeviceChoices} choices
   */
  openChoices({ microphoneId, cameraId, isMuted, videoKind }) {
    this.#choices.microphone.replaceChildren(new Option("", microphoneId));
    this.#choices.camera.replaceChildren(new Option("", cameraId));
    this.#isMuted = isMuted;
    if (videoKind) {
      this.video.openDevice(videoKind, cameraId);
    }
    return this.openMicrophone();
  }

  /** @param {boolean} isInCall At the end of a call, every device closes. */
  setInCall(isInCall) {
    this.#isInCall = isInCall;
    if (!isInCall) {
      this.#isMuted = false;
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
    const [hasMicrophone, { kind }] = [this.microphone.track !== undefined, this.video];
    const openLabel = this.#isInCall ? "Turn on microphone" : "Check microphone";
    setText("microphone-label", hasMicrophone ? (this.#isMuted ? "Unmute" : "Mute") : openLabel);
    setText("camera-label", kind === "camera" ? "Turn off camera" : "Turn on camera");
    setText("screen-label", kind === "screen" ? "Stop sharing" : "Share screen");
    setShown("level", hasMicrophone && !this.#isMuted);
    const isSilent = hasMicrophone ? this.#isMuted : this.#isInCall;
    getElement("microphone", HTMLElement).className = isSilent ? "off warning" : "";
    getElement("camera", HTMLElement).className = kind === "camera" ? "on" : "off";
    getElement("screen", HTMLElement).className = kind === "screen" ? "on" : "";
  }

  #listDevices() {
    listDevices(this.#choices.microphone, "audioinput");
    listDevices(this.#choices.camera, "videoinput");
    listDevices(this.#choices.speaker, "audiooutput");
  }
}
