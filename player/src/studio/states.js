// What the studio says in each state, and about each error.

/** @import { DeviceChoices } from "../call/device-controls.js" */

import { TELL_OPERATOR } from "../call/states.js";
import { CREDENTIAL_STATE_TEXTS, createErrorDescriber } from "../credential/states.js";

/** @type {typeof CREDENTIAL_STATE_TEXTS} */
export const STATE_TEXTS = {
  ...CREDENTIAL_STATE_TEXTS,
  "set-up": [
    "Set up the studio",
    "Choose the channel’s credential, and a passphrase under which this browser keeps it. If the file has a passphrase already, enter that one.",
  ],
  locked: ["The studio is locked", "Nothing is broadcast from here until you open it and go live."],
  demo: ["A studio for a trial", "It uses the credential in its link, and does not store it."],
  "other-tab": ["The studio is open in another tab", "Use that tab, or close it and reload this one."],
  "no-gateway": ["Broadcasts from a browser are not available", `No relay accepts browsers. ${TELL_OPERATOR}`],
  "no-roster-gateway": [
    "Broadcasts from a browser are not available",
    `A majority of the roster nodes needs a gateway. ${TELL_OPERATOR}`,
  ],
  "unsupported-browser": [
    "This browser cannot broadcast",
    "It lacks WebCodecs or WebAssembly. Use a current Chrome, Edge or Firefox on a computer.",
  ],
  failed: ["This page has failed", "Nothing is broadcast. Reload the page to go live again."],
  ready: ["Off air", "The audience does not see this preview."],
  starting: ["Connecting", "The audience gets nothing yet."],
  occupied: [
    "Another broadcast is running on this channel",
    "It has not ended, even if it is interrupted. Replacing it ends it for its sender. If you wait, yours starts when it ends.",
  ],
  announced: ["Announced", "It gets no sound or picture."],
  live: ["On air", ""],
  paused: ["Paused", "The servers that know who may watch do not answer. It continues by itself when they do."],
  unreachable: ["No server answers", "The audience gets nothing. Check your internet connection. Still trying."],
  ending: ["Ending", "Nothing more is sent. The audience has not been told yet. Still trying."],
  ended: ["The broadcast has ended", "The audience gets nothing from here."],
  suspended: ["Off air, since this device was asleep", "The audience gets nothing until you go live again."],
  superseded: ["Another broadcast has replaced yours", "The audience gets nothing from here."],
  "not-registered": ["The servers refuse this broadcast", TELL_OPERATOR],
};

/**
 * Returns what the audience gets of the editor.
 * @param {boolean} hasSound
 * @param {boolean} hasPicture
 */
export function describeProgram(hasSound, hasPicture) {
  if (hasSound) {
    return hasPicture
      ? "The audience gets this picture and your sound."
      : "The audience hears you, but does not see you.";
  }
  return hasPicture ? "The audience gets this picture, but cannot hear you." : "The audience does not hear or see you.";
}

/**
 * Returns the gate's heading and explanation for a broadcast that can continue.
 * @param {DeviceChoices} devices
 * @returns {[string, string]}
 */
export function describeInterruption({ isMuted, videoKind }) {
  const video = videoKind === "screen" ? "asks for a screen to share" : `the camera ${videoKind ? "on" : "off"}`;
  return [
    "Your broadcast was interrupted",
    `The audience is waiting. It continues with the microphone ${isMuted ? "muted" : "on"} and ${video}.`,
  ];
}

const ERROR_TEXTS = {
  "not-a-credential": "This file is not a credential. It is usually named “publisher.key”.",
  "wrong-role": "This credential is not a publisher’s.",
};

export const describeError = createErrorDescriber(ERROR_TEXTS, STATE_TEXTS);
