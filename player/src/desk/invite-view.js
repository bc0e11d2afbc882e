// The desk's invites.

/** @import { PartyEvent } from "../call/messages.js" */
/** @import { WorkerClient } from "../rpc.js" */
/** @import { InviteRow } from "../credential/messages.js" */
/** @import { methods } from "./worker.js" */

import { guardButton, isRepeatedClick } from "../call/click-guard.js";
import { askQuestion } from "../call/dialog.js";
import { LinkView } from "../credential/link-view.js";
import { readRecordFile } from "../credential/record-file.js";
import { createElement, getElement, setText } from "../dom.js";
import { describeError } from "./states.js";

/** A timer does not count the time that the device sleeps, so expiries are checked at least this often. */
const MAX_EXPIRY_CHECK_INTERVAL_MS = 10_000;
const IMPORT_ADVICE = "The file may be older than a revocation, so confirm only those that you never revoked.";

/** @param {InviteRow} row */
function describeValidity({ expiryMs, isConfirmed }) {
  const date = new Date(expiryMs).toLocaleDateString(undefined, { dateStyle: "medium" });
  if (expiryMs <= Date.now()) {
    return `Expired on ${date}`;
  }
  return isConfirmed ? `Valid until ${date}` : "Cannot call until you confirm it";
}

export class InviteView {
  /** The URL of the sources' page. */
  callUrl = "";
  /** A trial stores nothing, so its link brings its invite back. */
  isTrial = false;
  /** Returns whether the line has a call, whose video the browser's own dialog would stop. */
  hasCall = () => false;
  /**
   * By identifier. A revoked invite keeps its name here, for the list of calls.
   * @type {Map<string, string>}
   */
  #names = new Map();
  /** @type {InviteRow[]} */
  #rows = [];
  /** The invite whose link is shown, if there is one. */
  #shownLink = { id: "", url: "" };
  #isCreating = false;
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #expiryTimer;
  #link = new LinkView(() => ((this.#shownLink = { id: "", url: "" }), this.#nameField.focus()));
  #list = getElement("invite-list", HTMLElement);
  #nameField = getElement("invite-name", HTMLInputElement);
  #worker;

  /** @param {WorkerClient<typeof methods, PartyEvent>} worker */
  constructor(worker) {
    this.#worker = worker;
    const form = getElement("invite-form", HTMLFormElement);
    form.onsubmit = async (event) => {
      event.preventDefault();
      if (!this.#isCreating) {
        this.#isCreating = true;
        await this.#applyChange(() => this.#createInvite(this.#nameField.value.trim()));
        this.#isCreating = false;
      }
    };
    form
      .querySelector("button")
      ?.addEventListener("click", (event) => isRepeatedClick(event) && event.preventDefault());
    getElement("export", HTMLElement).onclick = () =>
      this.#applyChange(async () => {
        const href = URL.createObjectURL(new Blob([await worker.callMethod("exportInvites"), "\n"]));
        createElement("a", { href, download: "reporter.invites" }).click();
      });
    const input = getElement("import-file", HTMLInputElement);
    getElement("import", HTMLElement).onclick = () => input.click();
    input.onchange = () =>
      this.#applyChange(async () => {
        const text = await readRecordFile(input).finally(() => (input.value = ""));
        return (await worker.callMethod("importInvites", text)) > 0 ? "" : "The file has no new invite.";
      });
  }

  /** @param {string} id */
  getName(id) {
    return this.#names.get(id) ?? "An unknown source";
  }

  /** @param {string} notice The outcome of the last action. */
  async showInvites(notice) {
    // The order does not depend on an invite's state, so that confirming one moves no row.
    const rows = (await this.#worker.callMethod("listInvites")).sort((first, second) =>
      first.name.localeCompare(second.name),
    );
    const [linkedRow, previousName] = [
      rows.find(({ id }) => id === this.#shownLink.id),
      this.#names.get(this.#shownLink.id),
    ];
    if (linkedRow?.name !== previousName) {
      this.#shownLink = linkedRow ? this.#shownLink : { id: "", url: "" };
      this.#link.showLink(linkedRow?.name ?? "", this.#shownLink.url);
    }
    rows.forEach(({ id, name }) => this.#names.set(id, name));
    const unconfirmedCount = rows.filter(({ isConfirmed }) => !isConfirmed).length;
    const advice = unconfirmedCount > 0 ? `New invites: ${unconfirmedCount}. ${IMPORT_ADVICE}` : "";
    setText("invite-notice", `${notice} ${advice}`.trim());
    if (this.#list.contains(document.activeElement)) {
      this.#list.focus({ preventScroll: true });
    }
    this.#rows = rows;
    this.#list.replaceChildren(...rows.map((row) => this.#createRow(row)));
    this.#showValidity();
  }

  #showValidity() {
    const now = Date.now();
    this.#list.querySelectorAll("small").forEach((status, index) => {
      const row = /** @type {InviteRow} */ (this.#rows[index]);
      const text = describeValidity(row);
      if (status.textContent !== text) {
        Object.assign(status, { textContent: text, className: row.isConfirmed && row.expiryMs > now ? "" : "failure" });
      }
    });
    const delaysMs = this.#rows.map(({ expiryMs }) => expiryMs - now).filter((delayMs) => delayMs > 0);
    clearTimeout(this.#expiryTimer);
    this.#expiryTimer = setTimeout(() => this.#showValidity(), Math.min(MAX_EXPIRY_CHECK_INTERVAL_MS, ...delaysMs));
  }

  /** @param {() => Promise<unknown>} change A string that it returns is shown as a notice. */
  async #applyChange(change) {
    const result = await change().catch(describeError);
    await this.showInvites(typeof result === "string" ? result : "");
  }

  /** @param {string} name */
  async #createInvite(name) {
    const dayCount = Number(getElement("invite-days", HTMLSelectElement).value);
    const url = `${this.callUrl}#${await this.#worker.callMethod("createInvite", name, dayCount)}`;
    const rows = await this.#worker.callMethod("listInvites");
    this.#shownLink = { id: rows.find((row) => row.name === name)?.id ?? "", url };
    this.#nameField.value = "";
  }

  /** @param {InviteRow} row */
  #createRow({ name, isConfirmed }) {
    const createButton = (/** @type {string} */ label, /** @type {() => Promise<unknown>} */ change) =>
      guardButton(createElement("button", { ariaLabel: `${label} ${name}` }, label), () => this.#applyChange(change));
    const renameInvite = async () => {
      const field = /** @type {HTMLInputElement} */ (this.#nameField.cloneNode());
      Object.assign(field, { id: "", value: name });
      const newName = (await askQuestion("The invite’s new name", "Rename", { field })) && field.value.trim();
      await (newName && newName !== name && this.#worker.callMethod("renameInvite", name, newName));
    };
    const period = this.isTrial ? "until the trial is opened again" : "for good";
    const question = `Revoke the invite “${name}”? Its link stops working ${period}, and a call under it ends.`;
    const revokeInvite = async () =>
      (this.hasCall() ? await askQuestion(question, "Revoke") : confirm(question)) &&
      this.#worker.callMethod("revokeInvite", name);
    const buttons = createElement(
      "div",
      { className: "buttons" },
      isConfirmed
        ? createButton("Rename", renameInvite)
        : createButton("Confirm", () => this.#worker.callMethod("confirmInvite", name)),
      createButton("Revoke", revokeInvite),
    );
    const title = createElement("div", {}, createElement("bdi", {}, name), createElement("small", {}));
    return createElement("li", {}, title, buttons);
  }
}
