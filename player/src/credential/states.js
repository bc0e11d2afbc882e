// What the pages that hold a credential say about it, and about their storage.

/** @import { StateTexts } from "../call/states.js" */

import { COMMON_TEXTS, TELL_OPERATOR } from "../call/states.js";

const ASK_OPERATOR = "Ask your organization for a new one.";

/** @type {StateTexts} */
export const CREDENTIAL_STATE_TEXTS = {
  ...COMMON_TEXTS,
  "no-settings": [
    "This site is not set up",
    `The file “settings.json” must have a callUrl on another origin. ${TELL_OPERATOR}`,
  ],
  "other-tab-locked": [
    "This page is locked in another tab",
    "Nobody can reach you until you open it there. You can also close that tab, and reload this one.",
  ],
  "storage-failed": ["This browser does not let the page store its data", "Allow site data, or free some disk space."],
  "access-expired": ["Your credential has expired", `${ASK_OPERATOR} If it is new, check this device’s date and time.`],
  "credential-revoked": ["Your credential was revoked", ASK_OPERATOR],
  foreign: ["This credential is from another organization", "This site serves only its own staff."],
};

/** @type {Record<string, string>} */
const ERROR_TEXTS = {
  "wrong-passphrase": "The passphrase is incorrect.",
  "short-passphrase": "Choose a passphrase of at least 10 characters.",
  "different-passphrases": "The two passphrases differ.",
  "damaged-credential": "The credential is incomplete or damaged, or from a later release.",
  "invalid-name": "A name has 1 to 64 characters, on one line.",
  "storage-failed": "The browser has not stored this change. Free some disk space.",
  "file-too-large": "This file is too large to be a credential or a list of invites.",
};

/**
 * Returns a function that explains the name of an error or of a state.
 * @param {Record<string, string>} errorTexts
 * @param {StateTexts} stateTexts
 */
export function createErrorDescriber(errorTexts, stateTexts) {
  return (/** @type {unknown} */ error) => {
    const name = typeof error === "string" ? error : "failed";
    return errorTexts[name] ?? ERROR_TEXTS[name] ?? stateTexts[name]?.join(". ") ?? name;
  };
}
