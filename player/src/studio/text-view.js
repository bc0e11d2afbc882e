// The broadcast's title and start time, and its captions.

/** @import { StudioWorker } from "./main.js" */
/** @import { Notes } from "./notes.js" */

import { getElement, setShown, setText } from "../dom.js";

/** A caption stays for this long plus its reading time, unless the next one replaces it. */
const MIN_CAPTION_DURATION_MS = 2500;
const CHARACTER_DURATION_MS = 60;

export class TextView {
  #title = getElement("title", HTMLInputElement);
  #startTime = getElement("start-time", HTMLInputElement);
  #notes;

  /**
   * @param {StudioWorker} worker
   * @param {Notes} notes
   */
  constructor(worker, notes) {
    this.#notes = notes;
    // The audience gets a field when it is left, and not each keystroke.
    this.#title.onchange = this.#startTime.onchange = () => {
      Object.assign(notes, { title: this.#title.value, startTime: this.#startTime.value }).applyNotes();
    };
    const caption = getElement("caption", HTMLInputElement);
    getElement("caption-form", HTMLFormElement).onsubmit = (event) => {
      event.preventDefault();
      const text = caption.value;
      caption.value = "";
      worker.callMethod("sendCaption", text, MIN_CAPTION_DURATION_MS + text.length * CHARACTER_DURATION_MS).then(
        () => setText("caption-state", `Sent: ${text}`),
        (error) => setText("caption-state", `Not sent, since ${error}: ${text}`),
      );
    };
  }

  showNotes() {
    this.#title.value = this.#notes.title;
    this.#startTime.value = this.#notes.startTime;
  }

  /** @param {boolean} isOnAir */
  setOnAir(isOnAir) {
    setShown("caption-form", isOnAir);
    setShown("start-time-field", !isOnAir);
    if (!isOnAir) {
      setText("caption-state", "");
    }
  }
}
