// The messages and files of a call. What the other party sends is only ever text, or a file to save.

/** @import { ChatEvent } from "./messages.js" */
/** @import { PartyWorker } from "./panel.js" */

import { createElement, getElement, setShown, setText } from "../dom.js";

/** Beyond this, the oldest texts go, so that a flood cannot exhaust the page. */
const MAX_TEXT_COUNT = 2000;
const FAILURE_TEXTS = {
  cancelled: "Cancelled",
  "peer-cancelled": "Declined or cancelled by the other side",
  damaged: "Failed: it arrived damaged, and was discarded",
  "call-ended": "Failed: the call ended before it was confirmed",
};

/** @param {number} length */
function formatLength(length) {
  const index = Math.min(3, Math.floor(Math.log10(Math.max(length, 1)) / 3));
  const unit = ["byte", "kilobyte", "megabyte", "gigabyte"][index];
  const unitDisplay = index === 0 ? "long" : "short";
  return (length / 1000 ** index).toLocaleString("en", { style: "unit", unit, unitDisplay, maximumFractionDigits: 1 });
}

/**
 * @typedef {object} PendingItem
 * @property {HTMLElement} status
 * @property {{ name: string, progress: HTMLProgressElement, buttons: HTMLElement }} [file]
 */

export class ChatView {
  /** @type {Map<number, PendingItem>} */
  #items = new Map();
  #list = getElement("messages", HTMLOListElement);
  #text = getElement("chat-text", HTMLTextAreaElement);
  #worker;

  /** @param {PartyWorker} worker */
  constructor(worker) {
    this.#worker = worker;
    const [form, attachment] = [getElement("chat-form", HTMLFormElement), getElement("attachment", HTMLInputElement)];
    form.onsubmit = (event) => {
      event.preventDefault();
      this.#sendText(this.#text.value);
    };
    this.#text.onkeydown = (event) => {
      if (event.key === "Enter" && !event.shiftKey && !event.isComposing) {
        event.preventDefault();
        form.requestSubmit();
      }
    };
    addEventListener("beforeunload", (event) => document.querySelector("a.unsaved") && event.preventDefault());
    getElement("attach", HTMLElement).onclick = () => attachment.click();
    attachment.onchange = () => {
      [...(attachment.files ?? [])].forEach((file) => this.#offerFile(file));
      attachment.value = "";
    };
  }

  /** @param {boolean} isConnected After a call, its messages stay. */
  setConnected(isConnected) {
    setShown("chat", isConnected || this.#list.childElementCount > 0);
    setShown("chat-form", isConnected);
  }

  /** Removes the messages and the draft, and returns the messages. */
  takeMessages() {
    const messages = [...this.#list.children];
    this.#list.replaceChildren();
    this.#text.value = "";
    setText("chat-notice", "");
    this.setConnected(false);
    return messages;
  }

  /** @param {ChatEvent} event */
  handleEvent(event) {
    const { status, file } = this.#items.get(event.id) ?? {};
    if (event.type === "text") {
      this.#appendItem(event.id, "text", createElement("p", { dir: "auto" }, event.text));
    } else if (event.type === "fileOffer") {
      this.#appendFile(event.id, event.name, event.length);
    } else if (event.type === "progress" && file) {
      Object.assign(file.progress, { hidden: false, value: event.length });
      if (event.length === 0) {
        status?.replaceChildren(event.id % 2 ? "Receiving" : "Sending");
        this.#replaceButtons(file.buttons, this.#createCancelButton(event.id, "Cancel"));
      }
    } else if (event.type === "completed" || event.type === "failed") {
      this.#items.delete(event.id);
      const blob = event.type === "completed" ? event.file : undefined;
      const success = blob ? "Received and verified. It is gone with this page unless you save it." : "Delivered";
      status?.replaceChildren(event.type === "failed" ? FAILURE_TEXTS[event.failure] : success);
      status?.classList.toggle("failure", event.type === "failed");
      if (file) {
        file.progress.remove();
        const link =
          blob &&
          createElement(
            "a",
            { className: "button unsaved", href: URL.createObjectURL(blob), download: file.name },
            "Save",
          );
        link?.addEventListener("click", () => link.classList.remove("unsaved"));
        this.#replaceButtons(file.buttons, link);
      }
    }
  }

  /** @param {string} text */
  async #sendText(text) {
    if (!text.trim()) {
      return;
    }
    this.#text.value = "";
    const id = await this.#reportRefusal("The message", this.#worker.callMethod("sendText", text));
    if (id === undefined) {
      this.#text.value ||= text;
      return;
    }
    const status = createElement("small", {}, "Sending");
    this.#items.set(id, { status });
    this.#appendItem(id, "text", createElement("p", { dir: "auto" }, text), status);
  }

  /** @param {File} file */
  async #offerFile(file) {
    const id = await this.#reportRefusal(`“${file.name}”`, this.#worker.callMethod("offerFile", file));
    if (id !== undefined) {
      this.#appendFile(id, file.name, file.size);
    }
  }

  /**
   * @param {string} subject
   * @param {Promise<number | undefined>} result
   */
  #reportRefusal(subject, result) {
    setText("chat-notice", "");
    return result.catch((reason) => void setText("chat-notice", `${subject} was not sent: ${reason}.`));
  }

  /**
   * @param {number} id
   * @param {string} name
   * @param {number} length
   */
  #appendFile(id, name, length) {
    const status = createElement("small", {}, id % 2 ? "Offered to you" : "Waiting to be accepted");
    const progress = createElement("progress", { max: Math.max(length, 1), hidden: true, ariaLabel: name });
    const acceptButton = createElement(
      "button",
      { onclick: () => this.#worker.callMethod("acceptFile", id) },
      "Receive",
    );
    const choices =
      id % 2 ? [acceptButton, this.#createCancelButton(id, "Decline")] : [this.#createCancelButton(id, "Cancel")];
    const buttons = createElement("div", { className: "buttons" }, ...choices);
    const title = createElement("p", {}, createElement("bdi", {}, name), ` (${formatLength(length)})`);
    this.#items.set(id, { status, file: { name, progress, buttons } });
    this.#appendItem(id, "file", title, progress, status, buttons);
  }

  /**
   * @param {number} id
   * @param {string} label
   */
  #createCancelButton(id, label) {
    return createElement("button", { onclick: () => this.#worker.callMethod("cancelFile", id) }, label);
  }

  /**
   * Keeps the keyboard's focus in the list.
   * @param {HTMLElement} buttons
   * @param {HTMLElement | undefined} button
   */
  #replaceButtons(buttons, button) {
    if (buttons.contains(document.activeElement)) {
      this.#list.focus();
    }
    buttons.replaceChildren(...(button ? [button] : []));
  }

  /**
   * @param {number} id
   * @param {"text" | "file"} kind
   * @param {HTMLElement[]} children
   */
  #appendItem(id, kind, ...children) {
    const author = createElement("span", { className: "offscreen" }, id % 2 ? "The other side: " : "You: ");
    this.#list.append(
      createElement("li", { className: `${kind} ${id % 2 ? "incoming" : "outgoing"}` }, author, ...children),
    );
    if (this.#list.childElementCount > MAX_TEXT_COUNT) {
      this.#list.querySelector(".text, .file:has(.failure)")?.remove();
    }
    requestAnimationFrame(() => (this.#list.scrollTop = this.#list.scrollHeight));
  }
}
