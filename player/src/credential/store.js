// Keeps a credential and its invites in a worker, and applies them to the line.

/** @import { PartyHost } from "../call/party-host.js" */
/** @import { Desk } from "../desk/module.js" */
/** @import { InviteRow } from "./messages.js" */

import { HAS_WEB_TRANSPORT } from "../driver.js";
import { fetchManifest } from "../site.js";
import { loadRecord, saveRecord } from "../storage.js";

const SAVE_RETRY_INTERVAL_MS = 2000;

/** @typedef {string | Uint8Array} Secret A passphrase, or the key that a studio has held. */

/** @template {Desk} [PageDesk=Desk] The class of the page's own module. */
export class CredentialStore {
  /** @type {PageDesk | undefined} */
  #desk;
  #isStored = true;
  /** Whether the newest write of a change has failed. It is repeated until it succeeds. */
  #hasUnsavedChange = false;
  #reportSaveState = () => {};
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #retryTimer;
  #host;
  #loading;
  #createDesk;

  /** What a `CredentialGate` and a list of invites call. Each throws the name of a state. */
  methods = {
    /** Stores `credential` under `passphrase`, without invites. */
    setUpCredential: async (/** @type {string} */ credential, /** @type {string} */ passphrase) => {
      await this.#openCredential(credential, passphrase);
      await this.#saveDesk();
    },
    /** Opens the stored credential, and returns whether its invites were readable. It has none otherwise. */
    unlockCredential: async (/** @type {Secret} */ secret) => {
      const record = await loadRecord();
      await this.#openCredential(record?.credential ?? "", secret);
      try {
        this.desk.loadLists(record.lists);
        return true;
      } catch {
        return false;
      }
    },
    /** Opens `credential` without storing it, and accepts all `invites`. */
    openDemoCredential: async (/** @type {string} */ credential, /** @type {string | undefined} */ invites) => {
      this.#isStored = false;
      await this.#openCredential(credential, crypto.randomUUID());
      if (invites) {
        this.desk.importList(invites);
        this.methods.listInvites().forEach(({ name }) => this.desk.confirmInvite(name));
      }
    },
    /** Returns whether a change is unsaved, as soon as that differs from `knownState`. It serves one caller. */
    waitForSaveState: async (/** @type {boolean} */ knownState) => {
      while (this.#hasUnsavedChange === knownState) {
        await new Promise((resolve) => (this.#reportSaveState = () => resolve(undefined)));
      }
      return this.#hasUnsavedChange;
    },
    getCredentialExpiryMs: () => this.desk.getCredentialExpiryMs(),
    startListener: () => this.#host.setParty(this.desk.startListener(HAS_WEB_TRANSPORT)),
    hasRevokedInvite: () => this.desk.hasRevokedInvite(),
    listInvites: () => /** @type {InviteRow[]} */ (this.desk.listInvites()),
    createInvite: (/** @type {string} */ name, /** @type {number} */ dayCount) =>
      this.changeInvites((desk) => desk.createInvite(name, dayCount)),
    revokeInvite: (/** @type {string} */ name) => this.changeInvites((desk) => desk.revokeInvite(name)),
  };

  /**
   * @param {PartyHost} host
   * @param {Promise<unknown>} loading Of the WebAssembly module.
   * @param {(credential: string, secret: Secret, manifest: string) => PageDesk} createDesk
   */
  constructor(host, loading, createDesk) {
    this.#host = host;
    this.#loading = loading;
    this.#createDesk = createDesk;
  }

  get desk() {
    if (!this.#desk) {
      throw "locked";
    }
    return this.#desk;
  }

  /**
   * Applies `change` to the line at once, and returns its result once it is stored.
   * @template T
   * @param {(desk: Desk) => T} change
   */
  async changeInvites(change) {
    const applyInvites = () => this.#host.runCommand((party) => this.desk.applyInvites(party));
    // The first call gives a new invite the newest manifest.
    applyInvites();
    const result = change(this.desk);
    applyInvites();
    await this.#saveChange();
    return result;
  }

  async #saveChange() {
    try {
      await this.#saveDesk();
      this.#hasUnsavedChange = false;
    } catch (error) {
      this.#hasUnsavedChange = true;
      clearTimeout(this.#retryTimer);
      this.#retryTimer = setTimeout(() => this.#saveChange().catch(() => {}), SAVE_RETRY_INTERVAL_MS);
      throw error;
    } finally {
      this.#reportSaveState();
    }
  }

  /**
   * @param {string} credential
   * @param {Secret} secret
   */
  async #openCredential(credential, secret) {
    const [manifest] = await Promise.all([fetchManifest(), this.#loading]);
    this.#desk = this.#createDesk(credential, secret, manifest);
  }

  async #saveDesk() {
    if (this.#isStored) {
      await saveRecord({ version: 1, credential: this.desk.getEncryptedCredential(), lists: this.desk.encodeLists() });
    }
  }
}
