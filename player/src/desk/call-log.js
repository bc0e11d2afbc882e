// The calls since the desk was opened. They are not stored.

import { createElement, getElement, setText } from "../dom.js";

const MAX_ENTRY_COUNT = 200;
/** A source that waits on the line is reported every few seconds. */
const WAITING_TIMEOUT_MS = 8000;

export class CallLog {
  /** The missed calls since the reporter last looked at the page. */
  unseenCount = 0;
  /** Is called when `unseenCount` may have changed. */
  onChange = () => {};
  /**
   * The sources that have found the line busy, and may still be waiting. By invite.
   * @type {Map<string, { name: string, timer?: ReturnType<typeof setTimeout> }>}
   */
  #busyCallers = new Map();
  #isOnline = true;
  #list = getElement("call-list", HTMLElement);

  /**
   * @param {string} name
   * @param {string} outcome
   * @param {boolean} isMissed
   * @param {Element[]} messages
   */
  addEntry(name, outcome, isMissed, messages = []) {
    const time = new Date().toLocaleString(undefined, { weekday: "short", hour: "2-digit", minute: "2-digit" });
    const status = createElement("small", { className: isMissed ? "failure" : "" }, `${outcome} · ${time}`);
    const entry = createElement("li", {}, createElement("div", {}, createElement("bdi", {}, name), status));
    if (messages.length > 0) {
      const list = createElement("ol", { className: "messages" }, ...messages);
      const marker = createElement("strong", { className: "unsaved-marker" }, " · Files to save");
      entry.append(createElement("details", {}, createElement("summary", {}, "Messages and files", marker), list));
    }
    this.#list.prepend(entry);
    this.unseenCount += Number(isMissed && !document.hasFocus());
    this.onChange();
    if (this.#list.childElementCount > MAX_ENTRY_COUNT) {
      // Repeated dialing must not displace a file that is not saved yet.
      [...this.#list.querySelectorAll(":scope > li:not(:has(details))")].at(-1)?.remove();
    }
  }

  /**
   * Lists a caller as waiting, and as missed once they stop dialing. Returns whether they were not listed before.
   * @param {string} invite
   * @param {string} name
   */
  recordBusyCaller(invite, name) {
    const previous = this.#busyCallers.get(invite);
    clearTimeout(previous?.timer);
    const recordMiss = () => {
      this.removeBusyCaller(invite);
      this.addEntry(name, "Missed while you were in a call", true);
    };
    const timer = this.#isOnline ? setTimeout(recordMiss, WAITING_TIMEOUT_MS) : undefined;
    this.#busyCallers.set(invite, { name, timer });
    this.#showBusyCallers();
    return !previous;
  }

  /** @param {boolean} isOnline Whether a waiting source's silence means that they have stopped dialing. */
  setOnline(isOnline) {
    if (isOnline !== this.#isOnline) {
      this.#isOnline = isOnline;
      this.#busyCallers.forEach(({ name }, invite) => this.recordBusyCaller(invite, name));
    }
  }

  /** @param {string} invite */
  removeBusyCaller(invite) {
    clearTimeout(this.#busyCallers.get(invite)?.timer);
    this.#busyCallers.delete(invite);
    this.#showBusyCallers();
  }

  #showBusyCallers() {
    const names = [...this.#busyCallers.values()].map(({ name }) => name);
    setText("second-caller", names.length > 0 ? `Also calling: ${names.join(", ")}` : "");
  }
}
