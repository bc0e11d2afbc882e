// What a studio needs to continue after a reload or a crash. It is readable before the passphrase, except for the notes.

/** @import { DeviceChoices } from "../call/device-controls.js" */

import { deleteRecord, loadRecord, saveRecord } from "../storage.js";
import { getHeldKey } from "./held-key.js";

const SESSION_KEY = "session";
const NOTES_KEY = "notes";
/** An older broadcast is not offered for continuation. */
const MAX_INTERRUPTION_MS = 3_600_000;
/** An unchanged session is stored again after this long, which renews its `saveTime`. */
const SAVE_INTERVAL_MS = 60_000;
/** The devices of a session that is lost, or that may be out of date. */
const CLOSED_DEVICES = { isMuted: true, videoKind: undefined };

/**
 * @typedef {object} Session
 * @property {2} version
 * @property {DeviceChoices} devices
 * @property {"idle" | "announced" | "live"} mode
 * @property {number} saveTime
 * @property {number} [liveTime] When the editor went live.
 * @property {number} [incarnationNumber] Of this studio's newest publisher, which the next one may replace.
 */

/** @type {Session} */
export const session = {
  version: 2,
  devices: { microphoneId: "", cameraId: "", isMuted: false, videoKind: "camera" },
  mode: "idle",
  saveTime: 0,
};
/** The notes as they were when the page was loaded. */
export let loadedNotes = "";
/** The session of the newest write, without its time. */
let writtenText = "";
/** The keys whose newest write has failed. */
const failedKeys = new Set();

/** Whether the session or the notes differ from what is stored, because a write has failed. */
export function hasStorageFailure() {
  return failedKeys.size > 0;
}

/** Returns version 1, which is in `localStorage` together with the notes. */
async function loadVersion1() {
  let stored;
  try {
    stored = JSON.parse(localStorage.getItem(SESSION_KEY) ?? "null");
  } catch {
    return undefined;
  }
  // A crash loses the last changes of `localStorage`. A held key proves that there was none.
  if (stored && stored.mode !== "idle" && !(await getHeldKey())) {
    Object.assign(stored, { mode: "idle", devices: { ...stored.devices, ...CLOSED_DEVICES } });
  }
  return stored;
}

/** Fills `session` and `loadedNotes`. Throws the name of a state. */
export async function loadSession() {
  const [credential, stored, notes] = await Promise.all([loadRecord(), loadRecord(SESSION_KEY), loadRecord(NOTES_KEY)]);
  const { sealedNotes, ...version1 } = (stored && notes ? undefined : await loadVersion1()) ?? {};
  Object.assign(session.devices, credential && CLOSED_DEVICES);
  Object.assign(session, stored ?? version1, { version: 2 });
  if (Date.now() >= session.saveTime + MAX_INTERRUPTION_MS) {
    session.mode = "idle";
  }
  loadedNotes = notes?.sealedNotes ?? sealedNotes ?? "";
}

/**
 * Returns whether `record` is on disk.
 * @param {string} key
 * @param {object} record
 */
async function storeRecord(key, record) {
  try {
    await saveRecord(record, key);
  } catch {
    // A full disk must not end the broadcast.
    failedKeys.add(key);
    return false;
  }
  failedKeys.delete(key);
  return true;
}

/**
 * Applies `changes` at once, and returns when they are on disk or the write has failed.
 * @param {Partial<Session>} changes
 */
export async function updateSession(changes) {
  const text = JSON.stringify({ ...Object.assign(session, changes), saveTime: 0 });
  if (text !== writtenText || failedKeys.has(SESSION_KEY) || Date.now() >= session.saveTime + SAVE_INTERVAL_MS) {
    [writtenText, session.saveTime] = [text, Date.now()];
    if (!(await storeRecord(SESSION_KEY, session))) {
      // The previous record may lack a mute or an end. A deletion needs no free space.
      await deleteRecord(SESSION_KEY).catch(() => {});
    }
  }
}

/**
 * Returns whether `sealedNotes` are on disk.
 * @param {string} sealedNotes
 */
export async function storeNotes(sealedNotes) {
  const isStored = await storeRecord(NOTES_KEY, { version: 2, sealedNotes });
  if (isStored) {
    // Nothing else of version 1 is needed once the studio is open.
    localStorage.removeItem(SESSION_KEY);
  }
  return isStored;
}
