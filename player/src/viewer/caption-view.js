// The captions over the picture, and their button, which appears with the first.

/** @import { CaptionEvent } from "../messages.js" */

import { createElement, getElement } from "../dom.js";
import { CaptionTrack } from "./caption-track.js";

export class CaptionView {
  #track = new CaptionTrack();
  #button = getElement("caption-toggle", HTMLButtonElement);
  #element = getElement("captions", HTMLElement);
  #shownText = "";

  constructor() {
    this.#button.onclick = () => {
      this.#element.hidden = !this.#element.hidden;
      this.#button.ariaPressed = String(!this.#element.hidden);
    };
  }

  /** @param {CaptionEvent} caption */
  addCaption(caption) {
    this.#button.hidden = false;
    this.#track.addCaption(caption, performance.now());
  }

  /** @param {number} position The presentation time that is playing, in ms. */
  advance(position) {
    this.#showText(this.#track.listTexts(performance.now(), position).join("\n"));
  }

  clear() {
    this.#track = new CaptionTrack();
    this.#showText("");
  }

  /** @param {string} text */
  #showText(text) {
    if (text !== this.#shownText) {
      this.#shownText = text;
      const lines = text.split("\n").filter(Boolean);
      this.#element.replaceChildren(...lines.map((line) => createElement("span", { dir: "auto" }, line)));
    }
  }
}
