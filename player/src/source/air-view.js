// Tells a studio's guest whether they are on air.

/** @import { CallPanel, PartyWorker } from "../call/panel.js" */

import { getElement, setText } from "../dom.js";
import { setTitle } from "../media/exposure.js";

export class AirView {
  /** Whether the invite leads to a studio. Nobody else can put a caller on air. */
  isGuest = false;
  #isOnAir = false;
  #title = document.title;
  #worker;
  #panel;

  /**
   * @param {PartyWorker} worker
   * @param {CallPanel} panel
   */
  constructor(worker, panel) {
    this.#worker = worker;
    this.#panel = panel;
    for (const type of ["resize", "scroll"]) {
      visualViewport?.addEventListener(type, () =>
        getElement("air", HTMLElement).style.setProperty("--top", `${visualViewport?.offsetTop}px`),
      );
    }
  }

  /** @param {{ request: number, isOnAir: boolean }} state */
  handleAirState({ request, isOnAir }) {
    if (!this.isGuest) {
      return;
    }
    if (isOnAir !== this.#isOnAir) {
      this.#panel.devices.audio?.playTone(isOnAir ? "connected" : "ended");
    }
    this.#isOnAir = isOnAir;
    this.updateView();
    if (isOnAir) {
      this.#worker.callMethod("confirmOnAir", request);
    }
  }

  /** Call it whenever the call's state has changed. */
  updateView() {
    this.#isOnAir &&= this.#panel.isConnected;
    // The studio may be gone, or may still get the guest's media.
    const isUncertain = this.#isOnAir && document.body.dataset.state !== "connected";
    const text = isUncertain
      ? "The connection to the studio is interrupted. If it returns, the broadcast can continue with you at once."
      : this.#isOnAir
        ? "You are on air. The audience hears you, and sees your video if it is on."
        : "You are off air. The audience does not hear or see you.";
    setText("air", this.isGuest && this.#panel.isConnected ? text : "");
    getElement("air", HTMLElement).className = this.#isOnAir ? "on" : "";
    getElement("privacy", HTMLElement).classList.toggle("guest", this.isGuest);
    const title = this.#isOnAir && !isUncertain ? "● On air" : this.#title;
    setTitle(title, title);
  }
}
