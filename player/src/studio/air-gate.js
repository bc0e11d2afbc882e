// Decides which of a guest's media may be played, and so reach the audience.
//
// The playout is a part of the program, and the speaker could leak into the microphone. So while a program runs, the
// editor does not hear a guest who is off air either.

/** @import { PartyEvent } from "../call/messages.js" */
/** @import { AirEvent } from "./messages.js" */

/** The speaker and the room are silent this long after the last sound was passed to the playout. */
const DECAY_MS = 500;

/**
 * @typedef {object} AirSink
 * @property {(request: number, isOnAir: boolean) => void} tellGuest
 * @property {() => void} discardAudio
 * @property {(event: AirEvent) => void} tellPage
 */

export class AirGate {
  /** From this time on, the microphone has nothing of what the guest said before the program. */
  silenceTime = -Infinity;
  #hasProgram = false;
  #request = 0;
  #isRequested = false;
  /** The guest's timestamp from which its media is on air. */
  #startTimestampUs = Infinity;
  #sink;

  /** @param {AirSink} sink */
  constructor(sink) {
    this.#sink = sink;
  }

  /** @param {boolean} hasProgram Whether the studio broadcasts, or is about to. */
  setHasProgram(hasProgram) {
    if (hasProgram !== this.#hasProgram) {
      this.#hasProgram = hasProgram;
      this.#sink.discardAudio();
      this.setOnAir(false);
    }
  }

  /** @param {boolean} isOnAir It takes effect once the guest has confirmed it, and its end at once. */
  setOnAir(isOnAir) {
    const isRequested = isOnAir && this.#hasProgram;
    if (isRequested !== this.#isRequested) {
      this.#resetRequest(isRequested);
      this.#sink.tellGuest(this.#request, isRequested);
    }
  }

  /**
   * Returns whether the call may process `event`.
   * @param {PartyEvent} event
   * @param {number} now
   */
  filterEvent(event, now) {
    if (event.type === "audio") {
      this.silenceTime = this.#hasProgram ? this.silenceTime : now + DECAY_MS;
      return !this.#hasProgram || event.timestamp >= this.#startTimestampUs;
    }
    if (event.type === "airConfirmation" && this.#isRequested && event.request === this.#request) {
      this.#startTimestampUs = event.startTimestampUs;
      this.#tellPage();
    } else if (event.type === "incoming" || (event.type === "callState" && event.isEnded)) {
      // Each call starts off air.
      this.#resetRequest(false);
    }
    return true;
  }

  /** @param {boolean} isRequested */
  #resetRequest(isRequested) {
    [this.#request, this.#isRequested, this.#startTimestampUs] = [this.#request + 1, isRequested, Infinity];
    this.#sink.discardAudio();
    this.#tellPage();
  }

  #tellPage() {
    this.#sink.tellPage({ type: "air", isRequested: this.#isRequested, startTimestampUs: this.#startTimestampUs });
  }
}
