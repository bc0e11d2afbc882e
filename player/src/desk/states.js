// What the desk says in each state, and about each error.

import { CREDENTIAL_STATE_TEXTS, createErrorDescriber } from "../credential/states.js";

/** @type {typeof CREDENTIAL_STATE_TEXTS} */
export const STATE_TEXTS = {
  ...CREDENTIAL_STATE_TEXTS,
  "set-up": [
    "Set up your desk",
    "Choose your credential, and a passphrase under which this browser keeps it. If the file has a passphrase already, enter that one. If you had a desk here before, the browser has deleted it, and nobody can call until you import and confirm your invites.",
  ],
  locked: ["Your desk is locked", "Nobody can reach you until you open it."],
  demo: ["A desk for a trial", "It uses the credential in its link, and stores nothing."],
  "other-tab": ["The desk is open in another tab", "Use that tab, or close it and reload this one."],
  waiting: ["Ready for calls", "Keep this tab open. It also rings in the background."],
};

const ERROR_TEXTS = {
  "not-a-credential": "This file is not a credential. It is usually named “reporter.key”.",
  "wrong-role": "This credential is not a reporter’s.",
  "damaged-list": "This file is not a list of invites, or it is damaged.",
  "foreign-list": "This list of invites belongs to another credential.",
  "lost-list": "The stored invites are unreadable, so nobody can call. Import a backup, or create new invites.",
  "empty-backup": "There is no invite, so no backup was saved.",
  "duplicate-name": "An invite has this name already.",
  "too-many-invites": "A desk holds at most 4,096 invites. Revoke some first.",
};

export const describeError = createErrorDescriber(ERROR_TEXTS, STATE_TEXTS);
