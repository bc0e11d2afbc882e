// Runs a reporter's line, and keeps the credential and the invites.

import { PartyHost } from "../call/party-host.js";
import { CredentialStore } from "../credential/store.js";
import { exposeMethods } from "../rpc.js";
import { fetchFile } from "../site.js";
import loadModule, { Desk } from "./module.js";

const host = Object.assign(new PartyHost(), { playsRing: true });
const loading = fetchFile("desk/module_bg.wasm").then((bytes) => loadModule({ module_or_path: bytes }));
const store = new CredentialStore(
  host,
  loading,
  (credential, secret, manifest) => new Desk(credential, String(secret), manifest),
);

/** Each throws the name of a state. */
export const methods = {
  ...host.methods,
  ...store.methods,
  exportInvites: () => store.desk.encodeBackup(),
  importInvites: (/** @type {string} */ text) => store.changeInvites((desk) => desk.importList(text)),
  renameInvite: (/** @type {string} */ name, /** @type {string} */ newName) =>
    store.changeInvites((desk) => desk.renameInvite(name, newName)),
  confirmInvite: (/** @type {string} */ name) => store.changeInvites((desk) => desk.confirmInvite(name)),
};
exposeMethods(methods);
