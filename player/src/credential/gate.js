// The form that sets up or unlocks a page's credential, and that explains why the page cannot start.

/** @import { StateTexts } from "../call/states.js" */
/** @import { WorkerClient } from "../rpc.js" */
/** @import { CredentialStore } from "./store.js" */

import { askQuestion } from "../call/dialog.js";
import { reloadWithoutWarning } from "../call/leaving.js";
import { findObstacle } from "../call/states.js";
import { createElement, getElement, setShown, setText, takeFragment } from "../dom.js";
import { fetchFile } from "../site.js";
import { deleteAllRecords, loadRecord, lockRecord } from "../storage.js";
import { showCredentialNotices } from "./notices.js";
import { readRecordFile } from "./record-file.js";

/** A tab holds this Web Lock while its stored credential is open. */
const OPEN_LOCK_NAME = "open-credential";
const LOCK_QUESTION =
  "Lock this page? That interrupts any call or broadcast, and discards messages and whatever is unsaved.";
const FIELDS_MARKUP = /* HTML */ `
  <div role="status">
    <h2 id="gate-heading"></h2>
    <p id="gate-explanation"></p>
  </div>
  <label id="credential-field">Credential file <input id="credential" type="file" autocomplete="off" required /></label>
  <label id="passphrase-field">Passphrase <input id="passphrase" type="password" autocomplete="off" required /></label>
  <label id="repetition-field"
    >Passphrase again <input id="repetition" type="password" autocomplete="off" required
  /></label>
  <p id="gate-notice" class="notice" role="alert"></p>
`;

/**
 * @typedef {object} GatePage
 * @property {StateTexts} stateTexts
 * @property {(error: unknown) => string} describeError
 * @property {string} removalQuestion
 * @property {() => Promise<unknown>} startAudio Is called within the user's action.
 * @property {(hasReadableInvites: boolean, buttonId: string | undefined) => Promise<void>} handleOpened
 * @property {() => Promise<Uint8Array | undefined>} [getHeldKey] Returns what opens the credential without its passphrase.
 * @property {() => Promise<unknown>} [discardHeldKey]
 */

export class CredentialGate {
  /** The URL of the sources' page. */
  callUrl = "";
  /** The secrets in the link of `dev`. */
  fragment = takeFragment();
  #form = getElement("gate", HTMLFormElement);
  /** @type {Uint8Array | undefined} */
  #heldKey;
  #worker;
  #page;

  /**
   * Adds the fields to the form #gate, which has the buttons.
   * @param {Pick<WorkerClient<CredentialStore["methods"], never>, "callMethod">} worker
   * @param {GatePage} page
   */
  constructor(worker, page) {
    this.#worker = worker;
    this.#page = page;
    this.#form.insertAdjacentHTML("afterbegin", FIELDS_MARKUP);
    this.#form.onsubmit = (/** @type {SubmitEvent} */ event) => {
      event.preventDefault();
      this.#submitForm(event.submitter?.id);
    };
    // A trial's link that is opened in this tab changes only the fragment, which the page reads when it loads.
    addEventListener("hashchange", () => (this.#form.hidden ? takeFragment() : location.reload()));
    getElement("forget", HTMLElement).onclick = async () => {
      if (confirm(page.removalQuestion)) {
        localStorage.clear();
        await page.discardHeldKey?.();
        // The reload discards what the page has read of the records.
        await deleteAllRecords().then(
          () => location.reload(),
          (error) => this.showState(error),
        );
      }
    };
    getElement("lock", HTMLElement).onclick = async () => {
      // The browser's own question would come after the key is discarded, and the page never learns its answer.
      const losesNothing = dispatchEvent(new Event("beforeunload", { cancelable: true }));
      if (losesNothing || (await askQuestion(LOCK_QUESTION, "Lock the page", { isShareable: true }))) {
        await page.discardHeldKey?.();
        reloadWithoutWarning();
      }
    };
  }

  /** Shows the state in which the page starts. */
  async showFirstState() {
    this.showState("loading");
    const name = await this.#findFirstState();
    if (document.body.dataset.state === "loading") {
      this.showState(name);
    }
  }

  /** @param {string} name */
  showState(name) {
    const [heading, explanation] = this.#page.stateTexts[name] ?? [name, ""];
    document.body.dataset.state = name;
    setText("gate-heading", heading);
    setText("gate-explanation", explanation);
    const fields = {
      credential: name === "set-up",
      passphrase: ["set-up", "locked"].includes(name),
      repetition: name === "set-up",
    };
    for (const [id, isShown] of Object.entries(fields)) {
      setShown(`${id}-field`, isShown);
      getElement(id, HTMLInputElement).disabled = !isShown;
    }
    setShown("gate-buttons", fields.passphrase || name === "demo" || name === "unlocked");
    setShown("forget", name === "locked");
    setShown("lock", name === "unlocked");
    setShown("gate", true);
    setShown("call", false);
    this.#form.querySelector(/** @type {"input"} */ (name === "unlocked" ? "button" : "input:enabled"))?.focus();
  }

  /**
   * Reports that the worker has failed. What the page has confirmed to others stays within reach.
   * @param {string[]} keptIds The elements with received messages and files.
   */
  showFailure(...keptIds) {
    const kept = keptIds.map((id) => getElement(id, HTMLElement)).filter((element) => element.querySelector("li"));
    kept.forEach((element) => element.classList.remove("card"));
    this.#form.after(...kept.map((element) => createElement("div", { className: "card narrow" }, element)));
    this.showState("failed");
  }

  async #findFirstState() {
    const obstacle = await findObstacle();
    if (obstacle) {
      return obstacle;
    }
    const settings = await new Response(await fetchFile("settings.json")).json().catch(() => undefined);
    const callUrl = URL.parse(settings?.callUrl);
    // A page that strangers open must not share the origin that holds the credential.
    if (!callUrl || callUrl.origin === location.origin || callUrl.href.includes("#")) {
      return "no-settings";
    }
    this.callUrl = callUrl.href;
    if (settings.isDemo && this.fragment) {
      return "demo";
    }
    if (!(await lockRecord())) {
      const { held = [] } = await navigator.locks.query();
      return held.some(({ name }) => name === OPEN_LOCK_NAME) ? "other-tab" : "other-tab-locked";
    }
    this.#heldKey = await this.#page.getHeldKey?.();
    return loadRecord().then((record) => (!record ? "set-up" : this.#heldKey ? "unlocked" : "locked"), String);
  }

  /** @param {string | undefined} buttonId */
  async #submitForm(buttonId) {
    const buttons = this.#form.querySelectorAll("button");
    buttons.forEach((button) => (button.disabled = true));
    setText("gate-notice", "");
    let hasReadableInvites;
    try {
      [hasReadableInvites] = await Promise.all([this.#openCredential(), this.#page.startAudio()]);
    } catch (error) {
      if (document.body.dataset.state === "unlocked") {
        this.showState("locked");
      }
      return setText("gate-notice", this.#page.describeError(error));
    } finally {
      this.#heldKey?.fill(0);
      buttons.forEach((button) => (button.disabled = false));
    }
    this.#form.reset();
    // A trial's credential is short-lived, and is not stored.
    if (document.body.dataset.state !== "demo") {
      showCredentialNotices(this.#worker);
      await new Promise((resolve) =>
        navigator.locks.request(OPEN_LOCK_NAME, () => new Promise(() => resolve(undefined))),
      );
    }
    await this.#page.handleOpened(hasReadableInvites, buttonId);
    setShown("gate", false);
    setShown("call", true);
    setShown("lock", true);
    getElement("heading", HTMLElement).focus();
  }

  /** Returns whether the stored invites were readable. Throws the name of an error. */
  async #openCredential() {
    const getValue = (/** @type {string} */ id) => getElement(id, HTMLInputElement).value;
    if (document.body.dataset.state === "unlocked" && this.#heldKey) {
      return this.#worker.callMethod("unlockCredential", this.#heldKey);
    }
    if (document.body.dataset.state === "locked") {
      return this.#worker.callMethod("unlockCredential", getValue("passphrase"));
    }
    if (document.body.dataset.state === "demo") {
      const [credential = "", invites] = this.fragment.split("&");
      await this.#worker.callMethod("openDemoCredential", credential, invites);
    } else if (getValue("passphrase") === getValue("repetition")) {
      const credential = await readRecordFile(getElement("credential", HTMLInputElement));
      await this.#worker.callMethod("setUpCredential", credential, getValue("passphrase"));
      navigator.storage.persist();
    } else {
      throw "different-passphrases";
    }
    return true;
  }
}
