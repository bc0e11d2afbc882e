// Turns the publisher's estimates into the bitrate of a broadcast's encoders.
//
// An estimate is at most twice what was sent. A still picture would so lower the budget, and with it the picture's size.

/** A link assumes more than this, so it can carry the first keyframe. */
const INITIAL_BITRATE = 1_000_000;
/** An estimate limits the encoders only if they use this share of it. */
const MIN_LIMITING_SHARE = 0.7;
/** The first estimate is the throughput itself, and the next follows within this time. */
const WARM_UP_MS = 3000;
/**
 * From this loss on, repair doubles the rate and the browser throttles each session. The link's estimate knows neither,
 * so the encoders stay at two renditions. The limit ends at half of that loss.
 */
const MIN_THROTTLED_LOSS = 0.1;
const MAX_THROTTLED_BITRATE = 1_400_000;

export class BitrateBudget {
  /** Of all tracks together. */
  bitrate = INITIAL_BITRATE;
  #estimate = NaN;
  #firstEstimateTime = NaN;
  #isThrottled = false;
  /** The encoders' output since `#periodStart`. */
  #byteCount = 0;
  #periodStart;

  /** @param {number} now */
  constructor(now) {
    this.#periodStart = now;
  }

  /**
   * @param {number} now
   * @param {number} bitsPerSecond
   */
  recordEstimate(now, bitsPerSecond) {
    this.#estimate = bitsPerSecond;
    this.#firstEstimateTime ||= now;
  }

  /** @param {number} byteCount */
  recordOutput(byteCount) {
    this.#byteCount += byteCount;
  }

  /**
   * Ends a period of about a second, and returns the new bitrate.
   * @param {number} now
   * @param {boolean} isBacklogged Whether the link is behind.
   * @param {number} [loss] The share of packets that the uplink loses.
   */
  updateBitrate(now, isBacklogged, loss = 0) {
    const outputBitrate = (8000 * this.#byteCount) / (now - this.#periodStart);
    [this.#byteCount, this.#periodStart] = [0, now];
    const isFilled =
      now >= this.#firstEstimateTime + WARM_UP_MS && outputBitrate >= MIN_LIMITING_SHARE * this.#estimate;
    if (this.#estimate > this.bitrate || (this.#estimate < this.bitrate && (isFilled || isBacklogged))) {
      this.bitrate = this.#estimate;
    }
    this.#isThrottled = loss >= MIN_THROTTLED_LOSS / (this.#isThrottled ? 2 : 1);
    return Math.min(this.bitrate, this.#isThrottled ? MAX_THROTTLED_BITRATE : Infinity);
  }
}
