// The messages and files of a call. What the other party sends is only ever text, or a file to save.

/** @import { ChatEvent } from "./messages.js" */
/** @import { PartyWorker } from "./panel.js" */

import { createElement, getElement, setShown, setText } from "../dom.js";
import { addExposureListener, isExposed } from "../media/exposure.js";
import { guardButton } from "./click-guard.js";
import { runUnlessLeaving } from "./leaving.js";

/** Beyond this, the oldest texts go, so that a flood cannot exhaust the page. */
const MAX_TEXT_COUNT = 2000;
/** Firefox opens a download with such a name in a tab, whatever its type. */
const FIREFOX_OPENED_NAME = /\.(pdf|webp|avif|jxl)[\s.\p{Cf}]*$/iu;
const FAILURE_TEXTS = {
  cancelled: "Cancelled",
  "peer-cancelled": "Declined or cancelled by the other side",
  "peer-failed": "Failed: the other side’s device could not read or store it",
  unreadable: "Failed: the file has changed or cannot be read. Choose it again",
  "no-room": "Failed: this browser has no room for it. Save and remove earlier files, and ask for it again",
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
 * @param {string} name
 * @param {number} length
 */
function createFileTitle(name, length) {
  return createElement("p", {}, createElement("bdi", {}, name), ` (${formatLength(length)})`);
}

/**
 * @typedef {object} PendingItem
 * @property {HTMLElement} status
 * @property {{ name: string, progress: HTMLProgressElement, buttons: HTMLElement }} [file]
 */

export class ChatView {
  /** @type {Map<number, PendingItem>} */
  #items = new Map();
  /** It counts the calls of `takeMessages`, so that nothing that was begun for one party reaches the next. */
  #conversationIndex = 0;
  /** The unsent text from before a screen was shared. */
  #hiddenDraft = "";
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
    addExposureListener(() => {
      const draft = this.#hiddenDraft + this.#text.value;
      [this.#hiddenDraft, this.#text.value] = isExposed() ? [draft, ""] : ["", draft];
    });
    addEventListener("beforeunload", (event) => this.hasReceivedFile && event.preventDefault());
    /** @type {number | undefined} */
    let pickerConversationIndex;
    getElement("attach", HTMLElement).onclick = () => {
      pickerConversationIndex = this.#conversationIndex;
      attachment.click();
    };
    attachment.onchange = () => {
      if ((pickerConversationIndex ?? this.#conversationIndex) === this.#conversationIndex) {
        [...(attachment.files ?? [])].forEach((file) => this.#offerFile(file));
      } else {
        setText("chat-notice", "No file was sent, since the call that you chose them for has ended.");
      }
      [attachment.value, pickerConversationIndex] = ["", undefined];
    };
  }

  /** Whether the page holds a received file. A page cannot learn whether a download has succeeded. */
  get hasReceivedFile() {
    return document.querySelector("a.unsaved") !== null;
  }

  /** @param {boolean} isConnected After a call, its messages stay. */
  setConnected(isConnected) {
    setShown("chat", isConnected || this.#list.childElementCount > 0);
    setShown("chat-form", isConnected);
  }

  /** Fails every item whose party was replaced before it could report the outcome. */
  failPendingItems() {
    [...this.#items.keys()].forEach((id) => this.handleEvent({ type: "failed", id, failure: "call-ended" }));
  }

  /** Ends the conversation: removes the messages and the draft, and returns the messages. */
  takeMessages() {
    this.failPendingItems();
    this.#conversationIndex += 1;
    const messages = [...this.#list.children];
    this.#list.replaceChildren();
    this.#hiddenDraft = this.#text.value = "";
    setText("chat-notice", "");
    this.setConnected(false);
    return messages;
  }

  /** Ends the conversation, and frees its received files. */
  discardMessages() {
    this.takeMessages().forEach((message) => URL.revokeObjectURL(message.querySelector("a")?.href ?? ""));
  }

  /** @param {ChatEvent} event */
  handleEvent(event) {
    const { id } = event;
    const { status, file } = this.#items.get(id) ?? {};
    if (event.type === "text") {
      this.#appendItem(id % 2 === 1, "text", createElement("p", { dir: "auto" }, event.text));
      this.#confirmItem("confirmText", id);
    } else if (event.type === "fileOffer") {
      this.#appendFile(id, event.name, event.length);
    } else if (event.type === "fileVerified") {
      this.#confirmItem("confirmFile", id);
    } else if (event.type === "progress" && file) {
      Object.assign(file.progress, { hidden: false, value: event.length });
      if (event.length === 0) {
        status?.replaceChildren(id % 2 ? "Receiving" : "Sending");
        this.#replaceButtons(file.buttons, this.#createCancelButton(id, "Cancel"));
      }
    } else if ((event.type === "completed" || event.type === "failed") && status) {
      this.#items.delete(id);
      status.replaceChildren(event.type === "failed" ? FAILURE_TEXTS[event.failure] : "Delivered");
      status.classList.toggle("failure", event.type === "failed");
      file?.progress.remove();
      if (file && event.type === "completed" && event.file) {
        this.#showReceivedFile(event.file, file.name, status, file.buttons);
      } else if (file) {
        this.#replaceButtons(file.buttons);
      }
    }
  }

  /**
   * Makes the sender's page say "Delivered".
   * @param {"confirmText" | "confirmFile"} method
   * @param {number} id
   */
  #confirmItem(method, id) {
    const conversationIndex = this.#conversationIndex;
    runUnlessLeaving(() => conversationIndex === this.#conversationIndex && this.#worker.callMethod(method, id));
  }

  /**
   * @param {Blob} blob
   * @param {string} name
   * @param {HTMLElement} status
   * @param {HTMLElement} buttons
   */
  #showReceivedFile(blob, name, status, buttons) {
    const href = URL.createObjectURL(blob);
    const suffix = navigator.userAgent.includes("Firefox/") && FIREFOX_OPENED_NAME.test(name) ? ".untrusted" : "";
    const link = createElement("a", { className: "button unsaved", href, download: name + suffix }, "Save");
    const removeButton = guardButton(createElement("button", { hidden: true }, "Remove"), () => {
      URL.revokeObjectURL(href);
      status.replaceChildren("Received, and removed from this page");
      this.#replaceButtons(buttons);
    });
    removeButton.dataset.meaning = href;
    link.dataset.meaning = `Save ${href}`;
    guardButton(link, () => {
      removeButton.hidden = false;
      status.replaceChildren("Received and verified. Once it is in your downloads, remove it here.");
      status.append(suffix && ` Its name ends in “${suffix}”, so that Firefox does not open it.`);
    });
    status.replaceChildren("Received and verified. It is gone with this page unless you save it.");
    this.#replaceButtons(buttons, link, removeButton);
  }

  /** @param {string} text */
  async #sendText(text) {
    if (!text.trim()) {
      return;
    }
    const conversationIndex = this.#conversationIndex;
    this.#text.value = "";
    setText("chat-notice", "");
    const id = await this.#worker.callMethod("sendText", text).catch(String);
    if (conversationIndex !== this.#conversationIndex) {
      return;
    }
    if (typeof id !== "number") {
      this.#text.value = text + this.#text.value;
      return setText("chat-notice", `The message was not sent: ${id}.`);
    }
    const status = createElement("small", {}, "Sending");
    this.#items.set(id, { status });
    this.#appendItem(false, "text", createElement("p", { dir: "auto" }, text), status);
  }

  /** @param {File} file */
  async #offerFile(file) {
    const conversationIndex = this.#conversationIndex;
    const id = await this.#worker.callMethod("offerFile", file).catch(String);
    if (conversationIndex !== this.#conversationIndex) {
      return;
    }
    if (typeof id === "number") {
      return this.#appendFile(id, file.name, file.size);
    }
    const status = createElement("small", { className: "failure" }, `Not sent: ${id}`);
    this.#appendItem(false, "file", createFileTitle(file.name, file.size), status);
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
    this.#items.set(id, { status, file: { name, progress, buttons } });
    this.#appendItem(id % 2 === 1, "file", createFileTitle(name, length), progress, status, buttons);
  }

  /**
   * @param {number} id
   * @param {string} label
   */
  #createCancelButton(id, label) {
    const button = createElement("button", {}, label);
    button.dataset.meaning = `${label} ${id}`;
    return guardButton(button, () => {
      // The other party may have the whole file already, so its answer decides.
      const { status, file } = this.#items.get(id) ?? {};
      status?.replaceChildren("Cancelling");
      if (file) {
        this.#replaceButtons(file.buttons);
      }
      this.#worker.callMethod("cancelFile", id);
    });
  }

  /**
   * Keeps the keyboard's focus in the list.
   * @param {HTMLElement} container
   * @param {HTMLElement[]} buttons
   */
  #replaceButtons(container, ...buttons) {
    if (container.contains(document.activeElement)) {
      this.#list.focus({ preventScroll: true });
    }
    container.replaceChildren(...buttons);
  }

  /**
   * @param {boolean} isIncoming
   * @param {"text" | "file"} kind
   * @param {HTMLElement[]} children
   */
  #appendItem(isIncoming, kind, ...children) {
    const author = createElement("span", { className: "offscreen" }, isIncoming ? "The other side: " : "You: ");
    this.#list.append(
      createElement("li", { className: `${kind} ${isIncoming ? "incoming" : "outgoing"}` }, author, ...children),
    );
    if (isIncoming && this.#list.childElementCount > MAX_TEXT_COUNT) {
      this.#list.querySelector(".text, .file:has(.failure)")?.remove();
    }
    setShown("chat", true);
    // In a later task, the click guard would take it for the user's scrolling.
    this.#list.scrollTop = this.#list.scrollHeight;
  }
}
