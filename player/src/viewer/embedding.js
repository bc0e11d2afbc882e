// Reports the player's state to the page that embeds it, if the site lists that page's origin.

/** @import { InfoEvent } from "../messages.js" */

export const IS_EMBEDDED = parent !== window;
/** The states in which another link would help. */
export const DENIED_STATES = ["removed", "expired", "refused"];

/** @type {Record<string, string[]>} The page's states by what is reported for them. Any other is "failed" if it is final. */
const REPORTED_STATES = {
  loading: ["loading", "site-unavailable"],
  waiting: ["connecting", "waiting", "paused"],
  ended: ["broadcast-ended", "broadcast-cancelled", "left"],
  denied: DENIED_STATES,
  failed: ["unknown-issuer"],
};

export class EmbedReporter {
  /** @type {string[]} */
  origins = [];
  #lastReport = "";

  /**
   * @param {string} name A key of `STATE_TEXTS`.
   * @param {{ isPlaying: boolean, isFinal: boolean }} pageState
   * @param {InfoEvent} info
   */
  reportState(name, { isPlaying, isFinal }, { title, startTime }) {
    const listedState = Object.keys(REPORTED_STATES).find((state) => REPORTED_STATES[state]?.includes(name));
    const state = listedState ?? (isFinal ? "failed" : isPlaying ? "playing" : "reconnecting");
    const message = { type: "blindrelay:state", state, reason: name, title, startTime: startTime ?? null };
    const report = JSON.stringify([message, this.origins]);
    if (IS_EMBEDDED && report !== this.#lastReport) {
      this.#lastReport = report;
      // The browser delivers a message only if the parent has the stated origin.
      new Set(this.origins).forEach((origin) => parent.postMessage(message, origin));
    }
  }
}
