// The microphone, and one of camera and screen.

/** @typedef {"microphone" | "camera" | "screen"} DeviceKind */

const AUDIO_CONSTRAINTS = { echoCancellation: true, noiseSuppression: true, autoGainControl: true, channelCount: 1 };
const CAMERA_CONSTRAINTS = { width: 1280, height: 720, frameRate: 30 };
/** The page's own tab shows what is not meant for the other side. */
const SCREEN_OPTIONS = { video: { frameRate: 10 }, selfBrowserSurface: "exclude" };

/**
 * Returns why a device did not open, and what to do about it.
 * @param {DeviceKind} kind
 * @param {unknown} error
 */
function describeError(kind, error) {
  const name = error instanceof Error || error instanceof DOMException ? error.name : "";
  if (kind === "screen") {
    return "The screen is not being shared. The request was cancelled, or the browser or the system refused it.";
  }
  if (name === "NotAllowedError" || name === "SecurityError") {
    return `This page may not use the ${kind}. Allow it beside the address bar, and turn it on again.`;
  }
  if (name === "NotFoundError" || name === "OverconstrainedError") {
    return `No ${kind} was found. Connect one or choose another, and turn it on again.`;
  }
  return `The ${kind} does not start. Close other programs that use it, and turn it on again.`;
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
  #handleChange;

  /** @param {() => void} handleChange */
  constructor(handleChange) {
    this.#handleChange = handleChange;
  }

  /**
   * Replaces the track, and returns whether the new one is open. After a failure the previous one stays.
   * @param {DeviceKind} kind
   * @param {string} deviceId Empty for the default device.
   */
  async openDevice(kind, deviceId) {
    const requestCount = ++this.#requestCount;
    const choice = deviceId ? { deviceId: { exact: deviceId } } : {};
    // A phone opens only one camera at a time.
    if (kind === "camera" && this.kind === kind) {
      this.#setTrack(undefined, undefined, "");
    }
    try {
      const stream = await (kind === "screen"
        ? navigator.mediaDevices.getDisplayMedia(SCREEN_OPTIONS)
        : navigator.mediaDevices.getUserMedia(
            kind === "camera"
              ? { video: { ...CAMERA_CONSTRAINTS, ...choice } }
              : { audio: { ...AUDIO_CONSTRAINTS, ...choice } },
          ));
      const [track] = stream.getTracks();
      if (!track || requestCount !== this.#requestCount) {
        track?.stop();
        return false;
      }
      // The browser's own button ends the sharing of a screen, which is no fault.
      const problem = kind === "screen" ? "" : `The ${kind} was disconnected. Connect one, and turn it on again.`;
      track.onended = () => this.#setTrack(undefined, undefined, problem);
      this.#setTrack(track, kind, "");
      return true;
    } catch (error) {
      if (requestCount === this.#requestCount) {
        this.problem = describeError(kind, error);
        this.#handleChange();
      }
      return false;
    }
  }

  closeDevice(problem = "") {
    this.#requestCount += 1;
    this.#setTrack(undefined, undefined, problem);
  }

  /**
   * @param {MediaStreamTrack | undefined} track
   * @param {DeviceKind | undefined} kind
   * @param {string} problem
   */
  #setTrack(track, kind, problem) {
    this.track?.stop();
    Object.assign(this, { track, kind, problem });
    this.#handleChange();
  }
}

/**
 * Fills `select` with the devices of `kind`, and keeps its choice if that is still there.
 * @param {HTMLSelectElement} select
 * @param {MediaDeviceKind} kind
 */
export async function listDevices(select, kind) {
  const devices = (await navigator.mediaDevices.enumerateDevices()).filter(
    (device) => device.kind === kind && device.label && device.deviceId !== "default",
  );
  const { value } = select;
  const options = devices.map(({ label, deviceId }) => new Option(label, deviceId, false, deviceId === value));
  select.replaceChildren(new Option("Default", ""), ...options);
}
