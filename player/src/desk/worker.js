// Runs a reporter's line, and keeps the credential and the invites.

/** @import { InviteRow, StoredLists } from "./messages.js" */

import { PartyHost } from "../call/party-host.js";
import { HAS_WEB_TRANSPORT } from "../driver.js";
import { exposeMethods } from "../rpc.js";
import { fetchFile, fetchManifest } from "../site.js";
import { loadRecord, saveRecord } from "../storage.js";
import loadModule, { Desk } from "./module.js";

const host = new PartyHost();
const loading = fetchFile("desk/module_bg.wasm").then((bytes) => loadModule({ module_or_path: bytes }));
/** @type {Desk} */
let desk;
let isStored = true;

/**
 * @param {string} credential
 * @param {string} passphrase
 */
async function openDesk(credential, passphrase) {
  const [manifest] = await Promise.all([fetchManifest(), loading]);
  desk = new Desk(credential, passphrase, manifest);
}

async function saveDesk() {
  if (isStored) {
    await saveRecord({ version: 1, credential: desk.getEncryptedCredential(), lists: desk.encodeLists() });
  }
}

/**
 * Applies `change` to the line at once, and returns its result once it is stored.
 * @template T
 * @param {() => T} change
 */
async function changeInvites(change) {
  const applyInvites = () => host.runCommand((party) => desk.applyInvites(party));
  // The first call gives a new invite the newest manifest.
  applyInvites();
  const result = change();
  applyInvites();
  await saveDesk();
  return result;
}

/** Each throws the name of a state. */
export const methods = {
  ...host.methods,
  /**
   * Stores `credential` under `passphrase`, without invites.
   * @param {string} credential
   * @param {string} passphrase
   */
  async setUpDesk(credential, passphrase) {
    await openDesk(credential, passphrase);
    await saveDesk();
  },
  /**
   * Opens the stored desk, and returns whether its invites were readable. It has none otherwise.
   * @param {string} passphrase
   */
  async unlockDesk(passphrase) {
    const record = await loadRecord();
    await openDesk(record?.credential ?? "", passphrase);
    try {
      desk.loadLists(record.lists);
      return true;
    } catch {
      return false;
    }
  },
  /**
   * Opens a desk that stores nothing, and accepts all `invites`.
   * @param {string} credential
   * @param {string} invites
   */
  async openDemoDesk(credential, invites) {
    isStored = false;
    await openDesk(credential, crypto.randomUUID());
    desk.importList(invites);
    methods.listInvites().forEach(({ name }) => desk.confirmInvite(name));
  },
  startListener: () => host.setParty(desk.startListener(HAS_WEB_TRANSPORT)),
  listInvites: () => /** @type {InviteRow[]} */ (desk.listInvites()),
  exportInvites: () => /** @type {StoredLists} */ (desk.encodeLists()).confirmed,
  importInvites: (/** @type {string} */ text) => changeInvites(() => desk.importList(text)),
  createInvite: (/** @type {string} */ name, /** @type {number} */ dayCount) =>
    changeInvites(() => desk.createInvite(name, dayCount)),
  renameInvite: (/** @type {string} */ name, /** @type {string} */ newName) =>
    changeInvites(() => desk.renameInvite(name, newName)),
  confirmInvite: (/** @type {string} */ name) => changeInvites(() => desk.confirmInvite(name)),
  revokeInvite: (/** @type {string} */ name) => changeInvites(() => desk.revokeInvite(name)),
};
exposeMethods(methods);
