// What the desk says in each state, and about each error.

import { COMMON_TEXTS, TELL_OPERATOR } from "../call/states.js";

const ASK_OPERATOR = "Ask your organization for a new one.";

/** @type {typeof COMMON_TEXTS} */
export const STATE_TEXTS = {
  ...COMMON_TEXTS,
  "set-up": [
    "Set up your desk",
    "Choose your credential, and a passphrase under which this browser keeps it. If the file has a passphrase already, enter that one. If you had a desk here before, the browser has deleted it, and nobody can call until you import and confirm your invites.",
  ],
  locked: ["Your desk is locked", "Nobody can reach you until you open it."],
  demo: ["A desk for a trial", "It uses the credential in its link, and stores nothing."],
  "other-tab": ["The desk is open in another tab", "Use that tab, or close it and reload this one."],
  "no-settings": [
    "This site is not set up",
    `The file “settings.json” must have a callUrl on another origin. ${TELL_OPERATOR}`,
  ],
  "storage-failed": ["This browser does not let the desk store its data", "Allow site data, or free some disk space."],
  waiting: ["Ready for calls", "Keep this tab open. It also rings in the background."],
  "access-expired": ["Your credential has expired", `${ASK_OPERATOR} If it is new, check this device’s date and time.`],
  "credential-revoked": ["Your credential was revoked", ASK_OPERATOR],
  foreign: ["This credential is from another organization", "This site serves only its own reporters."],
};

/** @type {Record<string, string>} */
const ERROR_TEXTS = {
  "wrong-passphrase": "The passphrase is incorrect.",
  "short-passphrase": "Choose a passphrase of at least 10 characters.",
  "different-passphrases": "The two passphrases differ.",
  "not-a-credential": "This file is not a credential. It is usually named “reporter.key”.",
  "damaged-credential": "The credential is incomplete or damaged, or from a later release.",
  "wrong-role": "This credential is not a reporter’s.",
  "damaged-list": "This file is not a list of invites, or it is damaged.",
  "foreign-list": "This list of invites belongs to another credential.",
  "lost-list": "The stored invites are unreadable, so nobody can call. Import a backup, or create new invites.",
  "invalid-name": "A name has 1 to 64 characters, on one line.",
  "duplicate-name": "An invite has this name already.",
  "too-many-invites": "A desk holds at most 4,096 invites. Revoke some first.",
  "storage-failed":
    "The browser did not store this change, so it is undone when you close this tab. Free some disk space.",
  "file-too-large": "This file is too large to be a credential or a list of invites.",
};

/** @param {unknown} error The name of an error or of a state. */
export function describeError(error) {
  const name = typeof error === "string" ? error : "failed";
  return ERROR_TEXTS[name] ?? STATE_TEXTS[name]?.join(". ") ?? name;
}
