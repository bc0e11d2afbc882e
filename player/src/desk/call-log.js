// The calls since the desk was opened. They are not stored.

import { createElement, getElement, setText } from "../dom.js";

const MAX_ENTRY_COUNT = 200;
/** A source that waits on the line is reported every few seconds. */
const WAITING_TIMEOUT_MS = 8000;

export class CallLog {
  /** The missed calls since the reporter last looked at the page. */
  unseenCount = 0;
  /**
   * The names of the sources that have found the current call in their way, and when each last did.
   * @type {Map<string, number>}
   */
  #busyCallers = new Map();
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
      entry.append(createElement("details", {}, createElement("summary", {}, "Messages and files"), list));
    }
    this.#list.prepend(entry);
    this.unseenCount += Number(isMissed && !document.hasFocus());
    if (this.#list.childElementCount > MAX_ENTRY_COUNT) {
      // Repeated dialing must not displace a file that is not saved yet.
      [...this.#list.querySelectorAll(":scope > li:not(:has(details))")].at(-1)?.remove();
    }
  }

  /** @param {string} name */
  recordBusyCaller(name) {
    if (!this.#busyCallers.has(name)) {
      this.addEntry(name, "Missed while you were in a call", true);
    }
    this.#busyCallers.set(name, performance.now());
    this.#showBusyCallers();
    setTimeout(() => this.#showBusyCallers(), WAITING_TIMEOUT_MS + 100);
  }

  clearBusyCallers() {
    this.#busyCallers.clear();
    this.#showBusyCallers();
  }

  #showBusyCallers() {
    const callers = [...this.#busyCallers].filter(([, time]) => performance.now() < time + WAITING_TIMEOUT_MS);
    setText("second-caller", callers.length > 0 ? `Also calling: ${callers.map(([name]) => name).join(", ")}` : "");
  }
}
