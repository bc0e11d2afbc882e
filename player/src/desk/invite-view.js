// The desk's invites.

/** @import { PartyEvent } from "../call/messages.js" */
/** @import { WorkerClient } from "../rpc.js" */
/** @import { InviteRow } from "../credential/messages.js" */
/** @import { methods } from "./worker.js" */

import { LinkView } from "../credential/link-view.js";
import { readRecordFile } from "../credential/record-file.js";
import { createElement, getElement, setText } from "../dom.js";
import { describeError } from "./states.js";

export class InviteView {
  /** The URL of the sources' page. */
  callUrl = "";
  /**
   * By identifier. A revoked invite keeps its name here, for the list of calls.
   * @type {Map<string, string>}
   */
  #names = new Map();
  #link = new LinkView(() => this.#nameField.focus());
  #nameField = getElement("invite-name", HTMLInputElement);
  #worker;

  /** @param {WorkerClient<typeof methods, PartyEvent>} worker */
  constructor(worker) {
    this.#worker = worker;
    getElement("invite-form", HTMLFormElement).onsubmit = (event) => {
      event.preventDefault();
      this.#applyChange(() => this.#createInvite(this.#nameField.value.trim()));
    };
    getElement("export", HTMLElement).onclick = async () => {
      const href = URL.createObjectURL(new Blob([await worker.callMethod("exportInvites"), "\n"]));
      createElement("a", { href, download: "reporter.invites" }).click();
    };
    const input = getElement("import-file", HTMLInputElement);
    getElement("import", HTMLElement).onclick = () => input.click();
    input.onchange = () =>
      this.#applyChange(async () => {
        const text = await readRecordFile(input).finally(() => (input.value = ""));
        const count = await worker.callMethod("importInvites", text);
        const advice = "The file may be older than a revocation, so confirm only those that you never revoked.";
        setText("invite-notice", count > 0 ? `New invites: ${count}. ${advice}` : "The file has no new invite.");
      });
  }

  /** @param {string} id */
  getName(id) {
    return this.#names.get(id) ?? "An unknown source";
  }

  async showInvites() {
    const rows = await this.#worker.callMethod("listInvites");
    rows.forEach(({ id, name }) => this.#names.set(id, name));
    const list = getElement("invite-list", HTMLElement);
    if (list.contains(document.activeElement)) {
      this.#nameField.focus();
    }
    list.replaceChildren(...rows.map((row) => this.#createRow(row)));
  }

  /** @param {() => Promise<unknown>} change */
  async #applyChange(change) {
    setText("invite-notice", "");
    await change().catch((error) => setText("invite-notice", describeError(error)));
    await this.showInvites();
  }

  /** @param {string} name */
  async #createInvite(name) {
    const dayCount = Number(getElement("invite-days", HTMLSelectElement).value);
    this.#link.showLink(name, `${this.callUrl}#${await this.#worker.callMethod("createInvite", name, dayCount)}`);
    this.#nameField.value = "";
  }

  /** @param {InviteRow} row */
  #createRow({ name, expiryMs, isConfirmed }) {
    const createButton = (/** @type {string} */ label, /** @type {() => Promise<unknown>} */ change) =>
      createElement("button", { ariaLabel: `${label} ${name}`, onclick: () => this.#applyChange(change) }, label);
    const renameInvite = async () => {
      const newName = prompt("The invite’s new name", name)?.trim();
      return newName && newName !== name && this.#worker.callMethod("renameInvite", name, newName);
    };
    const revokeInvite = async () =>
      confirm(`Revoke the invite “${name}”? Its link stops working for good, and a call under it ends.`) &&
      this.#worker.callMethod("revokeInvite", name);
    const buttons = createElement(
      "div",
      { className: "buttons" },
      isConfirmed
        ? createButton("Rename", renameInvite)
        : createButton("Confirm", () => this.#worker.callMethod("confirmInvite", name)),
      createButton("Revoke", revokeInvite),
    );
    const date = new Date(expiryMs).toLocaleDateString(undefined, { dateStyle: "medium" });
    const validity = expiryMs <= Date.now() ? `Expired on ${date}` : `Valid until ${date}`;
    const status = createElement(
      "small",
      { className: isConfirmed ? "" : "failure" },
      isConfirmed ? validity : "Cannot call until you confirm it",
    );
    return createElement("li", {}, createElement("div", {}, createElement("bdi", {}, name), status), buttons);
  }
}
