// The microphone, and one of camera and screen.

import { beginExposure, endExposure } from "./exposure.js";

/** @typedef {"microphone" | "camera" | "screen"} DeviceKind */

const AUDIO_CONSTRAINTS = { echoCancellation: true, noiseSuppression: true, autoGainControl: true, channelCount: 1 };
const CAMERA_CONSTRAINTS = { width: 1280, height: 720, frameRate: 30 };
/** The page's own tab shows what is not meant for the other side. */
const SCREEN_OPTIONS = { video: { frameRate: 10 }, selfBrowserSurface: "exclude" };
/** No picture of a screen is used for this long after the page's repaint, which the display may show late. */
const DISPLAY_DELAY_MS = 500;
/** A cancelled picker needs no action, so its notice is removed after this time. */
const SCREEN_PROBLEM_DURATION_MS = 6000;

/** @param {unknown} error */
function getErrorName(error) {
  return Object(error).name;
}

/** @param {unknown} error */
function isMissingDevice(error) {
  return ["NotFoundError", "OverconstrainedError"].includes(getErrorName(error));
}

/**
 * Returns why a device did not open, and what to do about it.
 * @param {DeviceKind} kind
 * @param {unknown} error
 */
function describeError(kind, error) {
  const name = getErrorName(error);
  if (kind === "screen") {
    return "The screen is not being shared. The request was cancelled, or the browser or the system refused it.";
  }
  if (name === "NotAllowedError" || name === "SecurityError") {
    return `This page may not use the ${kind}. Allow it beside the address bar, and turn it on again.`;
  }
  if (isMissingDevice(error)) {
    return `No ${kind} was found. Connect one or choose another, and turn it on again.`;
  }
  return `The ${kind} does not start. Close other programs that use it, and turn it on again.`;
}

/**
 * Returns why the track of `kind` has ended by itself.
 * @param {DeviceKind} kind
 */
async function describeTrackEnd(kind) {
  // The browser's own button ends the sharing of a screen, which is no fault.
  if (kind === "screen") {
    return "";
  }
  const permission = await navigator.permissions?.query({ name: kind }).catch(() => undefined);
  return permission?.state === "denied"
    ? describeError(kind, new DOMException("", "NotAllowedError"))
    : `The ${kind} was disconnected. Connect one, and turn it on again.`;
}

/** @typedef {{ track: MediaStreamTrack | undefined, stopCapture: () => void }} Capture */

/**
 * @param {MediaStreamConstraints} constraints
 * @returns {Promise<Capture>}
 */
async function captureDevice(constraints) {
  const [track] = (await navigator.mediaDevices.getUserMedia(constraints)).getTracks();
  return { track, stopCapture: () => track?.stop() };
}

/**
 * Hides the page from before the picker opens until the capture stops, or until the user has chosen another tab.
 * @returns {Promise<Capture>}
 */
async function captureScreen() {
  try {
    await beginExposure();
    const displayDelay = new Promise((resolve) => setTimeout(resolve, DISPLAY_DELAY_MS));
    const [track] = (await navigator.mediaDevices.getDisplayMedia(SCREEN_OPTIONS)).getTracks();
    if (track?.getSettings().displaySurface === "browser") {
      endExposure();
      return { track, stopCapture: () => track.stop() };
    }
    await displayDelay;
    return { track, stopCapture: () => (track?.stop(), endExposure()) };
  } catch (error) {
    endExposure();
    throw error;
  }
}

/** One open track at most. Only the newest request counts, so a device never opens after it was turned off. */
export class DeviceSlot {
  /** @type {MediaStreamTrack | undefined} */
  track;
  /** @type {DeviceKind | undefined} */
  kind;
  /** Why the last request has failed, or the track has ended. */
  problem = "";
  #requestCount = 0;
  /** @type {Capture | undefined} */
  #capture;
  #handleChange;

  /** @param {() => void} handleChange */
  constructor(handleChange) {
    this.#handleChange = handleChange;
  }

  /**
   * Replaces the track, and returns whether the new one is open. After a failure, only one of another kind stays.
   * @param {DeviceKind} kind
   * @param {DeviceMenu} menu The default device replaces its missing one only if `problem` has announced that.
   * @returns {Promise<boolean>}
   */
  async openDevice(kind, menu) {
    const [requestCount, { deviceId }] = [++this.#requestCount, menu];
    const lostText = `The chosen ${kind} is not connected. Connect it, or turn the ${kind} on again to use the default one.`;
    const isLossShown = this.problem === lostText;
    const choice = deviceId ? { deviceId: { exact: deviceId } } : {};
    // The previous device must not stand in for one that fails or waits for permission.
    if (this.kind === kind) {
      this.#setCapture(undefined, undefined, "");
    }
    try {
      const capture = await (kind === "screen"
        ? captureScreen()
        : captureDevice(
            kind === "camera"
              ? { video: { ...CAMERA_CONSTRAINTS, ...choice } }
              : { audio: { ...AUDIO_CONSTRAINTS, ...choice } },
          ));
      if (capture.track?.readyState !== "live" || requestCount !== this.#requestCount) {
        capture.stopCapture();
        return false;
      }
      if (kind !== "screen" && deviceId !== menu.deviceId) {
        // The user has chosen another device meanwhile.
        capture.stopCapture();
        return this.openDevice(kind, menu);
      }
      capture.track.onended = () => this.handleTrackEnd(kind);
      this.#setCapture(capture, kind, "");
      return true;
    } catch (error) {
      const isLost = kind !== "screen" && deviceId !== "" && isMissingDevice(error);
      if (isLost && isLossShown && requestCount === this.#requestCount) {
        menu.deviceId = "";
        return this.openDevice(kind, menu);
      }
      this.#setProblem(requestCount, isLost ? lostText : describeError(kind, error));
      if (kind === "screen") {
        setTimeout(() => this.#setProblem(requestCount, ""), SCREEN_PROBLEM_DURATION_MS);
      }
      return false;
    }
  }

  /** @param {DeviceKind} kind */
  async handleTrackEnd(kind) {
    const requestCount = this.#requestCount;
    this.#setCapture(undefined, undefined, "");
    this.#setProblem(requestCount, await describeTrackEnd(kind));
  }

  /** Must follow a new choice while no track is open, since `problem` was about the previous one. */
  clearProblem() {
    this.#setProblem(this.#requestCount, "");
  }

  closeDevice(problem = "") {
    this.#requestCount += 1;
    this.#setCapture(undefined, undefined, problem);
  }

  /**
   * @param {number} requestCount Nothing changes if there was a later request.
   * @param {string} problem
   */
  #setProblem(requestCount, problem) {
    if (requestCount === this.#requestCount) {
      this.problem = problem;
      this.#handleChange();
    }
  }

  /**
   * @param {Capture | undefined} capture
   * @param {DeviceKind | undefined} kind
   * @param {string} problem
   */
  #setCapture(capture, kind, problem) {
    const previousCapture = this.#capture;
    this.#capture = capture;
    Object.assign(this, { track: capture?.track, kind, problem });
    previousCapture?.stopCapture();
    this.#handleChange();
  }
}

/** The menu of one kind of device. */
export class DeviceMenu {
  /** The chosen device, or an empty string for the default one. */
  deviceId = "";
  #select;
  #kind;

  /**
   * @param {HTMLSelectElement} select
   * @param {MediaDeviceKind} kind
   * @param {() => void} handleChoice
   */
  constructor(select, kind, handleChoice) {
    this.#select = select;
    this.#kind = kind;
    select.onchange = () => ((this.deviceId = select.value), handleChoice());
  }

  /**
   * Fills the menu, and returns whether the default speaker has replaced one that is gone. A microphone or a camera stays
   * chosen, since another one could disclose what it hides.
   * @param {MediaDeviceInfo[]} allDevices
   */
  showDevices(allDevices) {
    const devices = allDevices.filter(({ kind, label }) => kind === this.#kind && label);
    // A browser lists no device of a kind until the page may use it.
    const isUnlisted = this.deviceId !== "" && devices.every(({ deviceId }) => deviceId !== this.deviceId);
    const isLost = isUnlisted && devices.length > 0 && this.#kind === "audiooutput";
    this.deviceId = isLost ? "" : this.deviceId;
    const options = devices
      .filter(({ deviceId }) => deviceId !== "default")
      .map(({ label, deviceId }) => new Option(label, deviceId, false, deviceId === this.deviceId));
    if (isUnlisted && !isLost) {
      options.push(new Option("Your earlier choice", this.deviceId, false, true));
    }
    this.#select.replaceChildren(new Option("Default", ""), ...options);
    return isLost;
  }
}
