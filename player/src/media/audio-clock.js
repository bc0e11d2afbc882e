// The timestamps of a sender's audio packets and pictures. They follow the sample count, and skip the time in which the
// audio device delivered nothing, so that the clock never steps back behind the pictures of that time.

export const PACKET_DURATION_US = 20_000;
/** The packets' lag is evaluated over periods of this length. */
const WINDOW_DURATION_US = 150_000;
/** A lag that stays above this is a gap. A smaller one is jitter, or the drift of the device's clock. */
const MIN_GAP_US = 100_000;

export class AudioClock {
  /** The timestamp of the next packet. It leaves room for pictures that precede the first. */
  #timestampUs = 1_000_000;
  /** The local time minus the timestamp of what is captured at that time. */
  #offsetUs;
  /** @type {{ endUs: number, firstLagUs: number, minLagUs: number } | undefined} */
  #window;

  /** @param {number} nowMs */
  constructor(nowMs) {
    this.#offsetUs = nowMs * 1000 - this.#timestampUs;
  }

  /**
   * Returns the timestamp of what is captured at `nowMs`.
   * @param {number} nowMs
   */
  getTimestampUs(nowMs) {
    return Math.round(nowMs * 1000 - this.#offsetUs);
  }

  /**
   * Returns the timestamp of the packet that has arrived at `nowMs`.
   * @param {number} nowMs
   */
  addPacket(nowMs) {
    const timestampUs = this.#timestampUs;
    this.#timestampUs += PACKET_DURATION_US;
    const [nowUs, lagUs] = [nowMs * 1000, this.getTimestampUs(nowMs) - this.#timestampUs];
    this.#offsetUs += Math.min(lagUs, 0);
    const window = (this.#window ??= { endUs: nowUs + WINDOW_DURATION_US, firstLagUs: lagUs, minLagUs: Infinity });
    window.minLagUs = Math.min(window.minLagUs, Math.max(lagUs, 0));
    if (nowUs >= window.endUs) {
      this.#window = undefined;
      // After a stall of this thread the queued packets arrive in a burst, and their lag falls.
      if (lagUs === window.minLagUs && lagUs < window.firstLagUs - MIN_GAP_US) {
        return timestampUs;
      }
      if (window.minLagUs <= MIN_GAP_US) {
        this.#offsetUs += window.minLagUs;
      } else {
        this.#timestampUs += window.minLagUs - (window.minLagUs % PACKET_DURATION_US);
      }
    }
    return timestampUs;
  }
}
