// What a source's page says in each state.

import { COMMON_TEXTS } from "../call/states.js";

const ASK_FOR_LINK = "Ask the reporter for a new link.";
const OPEN_DEVICE_TEXT = "Nobody hears or sees you until you call again.";

/** @type {typeof COMMON_TEXTS} */
const STATE_TEXTS = {
  ...COMMON_TEXTS,
  ready: [
    "Call the reporter",
    "Nobody hears or sees you until the reporter answers. Your camera is off unless you turn it on.",
  ],
  "opening-microphone": ["Waiting for the microphone", "If the browser asks, allow it. The call then starts."],
  waiting: ["Calling", "Looking for the reporter."],
  absent: ["The reporter is offline", "You can stay on the line. It rings as soon as they are back."],
  ringing: ["Ringing", "The reporter does not hear or see you yet."],
  connected: ["Connected", "The call is end-to-end encrypted."],
  busy: ["The reporter is in another call", "They can see that you called."],
  queued: ["Waiting on the line", "It rings as soon as the reporter’s other call is over."],
  "hung-up": ["The call has ended", "Your microphone and camera are off."],
  declined: ["The reporter cannot take your call", "They have declined it. You can try again later."],
  unanswered: ["The reporter did not answer", "They can see that you called."],
  lost: ["The call was cut off", "Check your internet connection."],
  suspended: ["The call has ended", "This device was asleep, so the page did not call again by itself."],
  revoked: ["The reporter has withdrawn this link", ASK_FOR_LINK],
  "unknown-invite": [
    "The reporter’s device does not accept this link",
    `Try again later. If it stays so: ${ASK_FOR_LINK}`,
  ],
  expired: ["This link has expired", ASK_FOR_LINK],
  "access-expired": ["This link has expired", `${ASK_FOR_LINK} If it is new, check this device’s date and time.`],
  "credential-revoked": [
    "This link is no longer valid",
    "The organization has revoked the reporter’s access. Do not use it.",
  ],
  foreign: ["This link is from another organization", "This site connects calls only to its own reporters."],
  "no-invite": [
    "Open the link that you were sent",
    "This page keeps nothing, so after a reload it needs the link again. You can also paste it below.",
  ],
  "damaged-invite": ["This link is incomplete or damaged", "Paste the whole link below."],
  "not-an-invite": ["This is not a link to a call", "Paste the link that the reporter sent you below."],
};

/** @type {typeof COMMON_TEXTS} */
const GUEST_TEXTS = {
  ready: [
    "Join a broadcast as a guest",
    "You wait off air, and this page tells you when the editor puts you on air. Headphones give the best sound.",
  ],
  connected: ["In the studio", "You hear the editor, but not yourself."],
  busy: ["The studio has another guest", "You can wait on the line."],
  unanswered: ["The editor did not let you in", "You can try again."],
};

/**
 * @param {string} name
 * @param {boolean} isGuest Whether the invite leads to a studio.
 * @param {boolean} hasOpenDevice
 * @returns {[string, string]}
 */
export function describeState(name, isGuest, hasOpenDevice) {
  const [heading, explanation] = (isGuest && GUEST_TEXTS[name]) || STATE_TEXTS[name] || [name, ""];
  const adaptText = (/** @type {string} */ text) => (isGuest ? text.replaceAll("reporter", "editor") : text);
  return [adaptText(heading), name === "hung-up" && hasOpenDevice ? OPEN_DEVICE_TEXT : adaptText(explanation)];
}

/** The label of the green button, in the states that have it. */
export const CONNECT_LABELS = new Map([
  ["ready", "Call"],
  ["busy", "Wait on the line"],
  ...["hung-up", "declined", "unanswered", "lost", "suspended", "refused-input", "unknown-invite"].map(
    (name) => /** @type {const} */ ([name, "Call again"]),
  ),
]);
