// What a studio needs to continue after a reload or a crash. It is readable before the passphrase, except for the notes.

/** @import { DeviceChoices } from "../call/device-controls.js" */

import { loadRecord, saveRecord } from "../storage.js";
import { getHeldKey } from "./held-key.js";
import { hasSessionMarker, setSessionMarker } from "./session-marker.js";

const SESSION_KEY = "session";
const NOTES_KEY = "notes";
/** The devices at a page's exit, in `localStorage`, whose writes are synchronous. A crash leaves none for its `runId`. */
const EXIT_KEY = "exit";
/** An older broadcast is not offered for continuation. */
const MAX_INTERRUPTION_MS = 3_600_000;
/** An unchanged session is stored again after this long, which renews its `saveTime`. */
const SAVE_INTERVAL_MS = 60_000;

/**
 * @typedef {object} Session
 * @property {2} version
 * @property {DeviceChoices} devices
 * @property {"idle" | "announced" | "live"} mode
 * @property {number} saveTime
 * @property {string} [runId] It changes whenever the studio is opened.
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

/**
 * Returns whether the broadcast of a stored session may still be continued.
 * @param {Session} stored
 */
export function isRecent({ saveTime }) {
  return Date.now() < saveTime + MAX_INTERRUPTION_MS;
}

/** @param {string} key */
function loadLocalValue(key) {
  try {
    return JSON.parse(localStorage.getItem(key) ?? "null");
  } catch {
    return undefined;
  }
}

function recordExit() {
  try {
    localStorage.setItem(EXIT_KEY, JSON.stringify({ runId: session.runId, devices: session.devices }));
  } catch {
    // The next page treats this exit as a crash.
  }
}

/** Fills `session` and `loadedNotes`. Throws the name of a state. */
export async function loadSession() {
  const [credential, stored, notes] = await Promise.all([loadRecord(), loadRecord(SESSION_KEY), loadRecord(NOTES_KEY)]);
  // Version 1 is in `localStorage`, together with the notes.
  const { sealedNotes, ...version1 } = loadLocalValue(SESSION_KEY) ?? {};
  Object.assign(session, stored ?? version1, { version: 2 });
  loadedNotes = notes?.sealedNotes ?? sealedNotes ?? "";
  // A crash loses the last changes of version 1, and a held key proves that there was none. An idle one resumed nothing.
  const isCurrent = stored
    ? await hasSessionMarker()
    : version1.mode === "idle" || (version1.mode && (await getHeldKey()));
  if (!isRecent(session)) {
    session.mode = "idle";
  }
  const closedDevices = { ...session.devices, isMuted: true, videoKind: undefined };
  const exit = loadLocalValue(EXIT_KEY);
  if (!isCurrent && (credential || stored || version1.mode)) {
    Object.assign(session, { mode: "idle", devices: closedDevices });
  } else if (stored?.runId && stored.runId === exit?.runId) {
    session.devices = exit.devices;
  } else if (stored && session.mode !== "idle") {
    // The crash may have come before the write of a mute, and a resumed broadcast shows no preview first.
    session.devices = closedDevices;
  }
}

/** Makes earlier exits obsolete, and records this page's. No device may be opened before it returns. */
export async function startRun() {
  await updateSession({ runId: crypto.randomUUID() });
  if (loadLocalValue(EXIT_KEY)) {
    localStorage.removeItem(EXIT_KEY);
  }
  addEventListener("pagehide", recordExit);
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
    await setSessionMarker(await storeRecord(SESSION_KEY, session));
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
