// Chooses the playout delay: the offset from the sender's presentation times to the page's clock. Times are in ms.

/** Covers decoding, the audio output's buffer and a frame that is a little later than any before. */
const MARGIN_MS = 160;
/** A frame with less slack than this raises the offset, which stalls playback once. */
const MIN_SLACK_MS = 60;
/** The offset falls only by at least this, because that skips media. */
const MIN_SKIP_MS = 300;
/**
 * The offset follows the latest arrival in a window, which is a share of the time since the join, within these limits.
 * A join starts with the media since the last keyframe, which is old and not late.
 */
const WINDOW_SHARE = 0.25;
const MIN_WINDOW_MS = 250;
const MAX_WINDOW_MS = 20_000;

export class Timeline {
  /** @type {number | undefined} */
  #offset;
  #start = 0;
  /**
   * The maximum of a sliding window: arrival minus presentation time, strictly falling from the oldest sample.
   * @type {{ arrival: number, transit: number }[]}
   */
  #samples = [];

  /**
   * @param {number} arrival
   * @param {number} presentationTime
   */
  recordFrame(arrival, presentationTime) {
    const transit = arrival - presentationTime;
    if (this.#offset === undefined) {
      this.#start = arrival;
    }
    const windowMs = Math.min(Math.max((arrival - this.#start) * WINDOW_SHARE, MIN_WINDOW_MS), MAX_WINDOW_MS);
    this.#samples = this.#samples.filter((sample) => sample.transit > transit && sample.arrival > arrival - windowMs);
    this.#samples.push({ arrival, transit });
    const target = (this.#samples[0]?.transit ?? transit) + MARGIN_MS;
    if (this.#offset === undefined || transit + MIN_SLACK_MS > this.#offset || target + MIN_SKIP_MS <= this.#offset) {
      this.#offset = target;
    }
  }

  /**
   * Returns the presentation time that is due at `now`.
   * @param {number} now
   */
  getPosition(now) {
    return now - (this.#offset ?? Infinity);
  }
}
