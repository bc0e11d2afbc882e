// Decides which captions are due. Times are in ms.

/** @import { CaptionEvent } from "../messages.js" */

/** A caption that waits for longer has the time of an encoder that has restarted. */
const MAX_WAIT_MS = 15_000;
const MAX_SHOWN_COUNT = 3;
/** Older captions are removed while all together have more characters, which would cover the picture. */
const MAX_SHOWN_LENGTH = 200;
const MAX_WAITING_COUNT = 256;

export class CaptionTrack {
  /** @type {(CaptionEvent & { arrival: number })[]} */
  #waiting = [];
  /** @type {{ text: string, end: number }[]} */
  #shown = [];

  /**
   * @param {CaptionEvent} caption
   * @param {number} now
   */
  addCaption(caption, now) {
    this.#waiting = [...this.#waiting.slice(1 - MAX_WAITING_COUNT), { ...caption, arrival: now }];
  }

  /**
   * Returns the texts to show, oldest first.
   * @param {number} now
   * @param {number} position The presentation time that is playing, which is -Infinity before the first frame.
   */
  listTexts(now, position) {
    this.#waiting = this.#waiting.filter(({ text, timestamp, durationMs, arrival }) => {
      const delayMs = timestamp === undefined ? 0 : position - timestamp / 1000;
      if (delayMs < 0 && now < arrival + MAX_WAIT_MS && (delayMs > -MAX_WAIT_MS || position === -Infinity)) {
        return true;
      }
      this.#shown.push({ text, end: now + durationMs - Math.max(delayMs, 0) });
      return false;
    });
    this.#shown = this.#shown.filter(({ end }) => now < end).slice(-MAX_SHOWN_COUNT);
    while (this.#shown.length > 1 && this.#shown.reduce((sum, { text }) => sum + text.length, 0) > MAX_SHOWN_LENGTH) {
      this.#shown.shift();
    }
    return this.#shown.map(({ text }) => text);
  }
}
