// The broadcast's title and start time, and its captions.

/** @import { StudioWorker } from "./main.js" */
/** @import { Notes } from "./notes.js" */

import { createElement, getElement, setShown, setText } from "../dom.js";
import { isStartTimeShown } from "../start-time.js";

/** A caption stays for this long plus its reading time, unless the next one replaces it. */
const MIN_CAPTION_DURATION_MS = 2500;
const CHARACTER_DURATION_MS = 60;

/**
 * @param {string} state
 * @param {string} text
 */
function showCaptionState(state, text) {
  const caption = createElement("span", { className: state === "Sent" ? "" : "draft" }, text);
  getElement("caption-state", HTMLElement).replaceChildren(`${state}: `, caption);
}

export class TextView {
  #title = getElement("title", HTMLInputElement);
  #startTime = getElement("start-time", HTMLInputElement);
  #caption = getElement("caption", HTMLInputElement);
  /** Only the newest caption of the current broadcast reports its delivery. */
  #captionIndex = 0;
  #worker;
  #notes;

  /**
   * @param {StudioWorker} worker
   * @param {Notes} notes
   */
  constructor(worker, notes) {
    this.#worker = worker;
    this.#notes = notes;
    // The audience gets a field when it is left, and not each keystroke.
    this.#title.oninput = () => {
      this.#title.classList.add("draft");
      Object.assign(notes, { titleDraft: this.#title.value }).saveNotes();
    };
    // A draft from before a reload causes no `change` event.
    this.#title.onkeydown = ({ key, isComposing }) => key !== "Enter" || isComposing || void notes.applyTitleDraft();
    this.#title.onchange = () => notes.applyTitleDraft();
    this.#startTime.onchange = () => Object.assign(notes, { startTime: this.#startTime.value }).applyNotes();
    getElement("caption-form", HTMLFormElement).onsubmit = (event) => {
      event.preventDefault();
      this.#sendCaption(this.#caption.value);
    };
  }

  showNotes() {
    this.#title.value = this.#notes.titleDraft ?? this.#notes.title;
    this.#startTime.value = this.#notes.startTime;
  }

  /** Returns what a waiting player shows. */
  describeAnnouncement() {
    const { title, startTime } = this.#notes;
    const items = [title.trim() && "the title", isStartTimeShown(Date.parse(startTime)) && "the start time"];
    return items.filter(Boolean).join(" and ") || "no title and no start time";
  }

  /**
   * @param {boolean} isOnAir
   * @param {boolean} isPublic Whether the audience gets the texts, which a shared screen may then show.
   */
  updateView(isOnAir, isPublic) {
    const card = getElement("texts", HTMLElement);
    if (isPublic) {
      card.dataset.shareable = "tree";
    } else {
      delete card.dataset.shareable;
    }
    const { title, titleDraft = title } = this.#notes;
    this.#title.classList.toggle("draft", titleDraft !== title);
    const hasLeftDraft = titleDraft !== title && document.activeElement !== this.#title;
    setText("title-notice", hasLeftDraft ? "The audience gets this title when you press Enter in its field." : "");
    setShown("caption-form", isOnAir);
    setShown("start-time-field", !isOnAir);
    const { value, validity } = this.#startTime;
    const hasPassed = value !== "" && !isStartTimeShown(Date.parse(value));
    const problem = !validity.valid ? "lacks a valid date or time" : hasPassed ? "has passed" : "";
    const isReported = problem && !isOnAir && document.activeElement !== this.#startTime;
    setText("start-time-notice", isReported ? `The start time ${problem}, so the audience does not see it.` : "");
    if (!isOnAir) {
      this.#captionIndex += 1;
      setText("caption-state", "");
    }
  }

  /** Discards the texts of a broadcast that has ended. */
  clearTexts() {
    Object.assign(this.#notes, { title: "", titleDraft: undefined, startTime: "" });
    this.#caption.value = "";
  }

  /** @param {string} text */
  async #sendCaption(text) {
    const index = ++this.#captionIndex;
    const durationMs = MIN_CAPTION_DURATION_MS + text.length * CHARACTER_DURATION_MS;
    this.#caption.value = "";
    showCaptionState("Sending", text);
    const failure = await this.#worker.callMethod("sendCaption", text, durationMs).then(
      (isDelivered) => (isDelivered ? "" : "No server has confirmed it, so the audience may have missed it"),
      (error) => `Not sent, since ${error}`,
    );
    if (index === this.#captionIndex) {
      showCaptionState(failure || "Sent", text);
    }
  }
}
