// What a studio needs to continue after a reload or a crash. It is readable before the passphrase, except for the notes.

/** @import { DeviceChoices } from "../call/device-controls.js" */

const STORAGE_KEY = "session";
/** An older broadcast is not offered for continuation. */
const MAX_INTERRUPTION_MS = 3_600_000;

/**
 * @typedef {object} Session
 * @property {1} version
 * @property {DeviceChoices} devices
 * @property {"idle" | "announced" | "live"} mode
 * @property {number} saveTime
 * @property {number} [liveTime] When the editor went live.
 * @property {number} [incarnationNumber]
 * @property {string} [sealedNotes]
 */

/** @returns {Session} */
function loadSession() {
  /** @type {Session} */
  const defaults = {
    version: 1,
    devices: { microphoneId: "", cameraId: "", isMuted: false, videoKind: "camera" },
    mode: "idle",
    saveTime: 0,
  };
  try {
    const session = { ...defaults, ...JSON.parse(localStorage.getItem(STORAGE_KEY) ?? "{}") };
    return Date.now() < session.saveTime + MAX_INTERRUPTION_MS ? session : { ...session, mode: "idle" };
  } catch {
    return defaults;
  }
}

export const session = loadSession();

/** @param {Partial<Session>} changes */
export function updateSession(changes) {
  Object.assign(session, changes, { saveTime: Date.now() });
  try {
    localStorage.setItem(STORAGE_KEY, JSON.stringify(session));
  } catch {
    // A full disk must not end the broadcast.
  }
}
