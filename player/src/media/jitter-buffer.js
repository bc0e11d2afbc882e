// Plays live audio with the least delay that its arrival times allow, and conceals what is late or lost.
//
// All times are in samples. A packet's lateness is the playout clock at its arrival minus its timestamp, and the offset is
// the same difference at its playout. The offset follows a high quantile of the recent latenesses. It changes by whole
// pitch periods, which keeps the pitch, and so also absorbs the drift between the two parties' clocks.

export const SAMPLE_RATE = 48_000;
const MS = SAMPLE_RATE / 1000;
/** The quantile covers 10 s of 20 ms packets. */
const WINDOW_PACKET_COUNT = 500;
const QUANTILE = 0.99;
const MARGIN = 5 * MS;
/** The offset may exceed its target by this much. It is more than a period, so that the two corrections do not alternate. */
const TOLERANCE = 12 * MS;
/** A packet that is later than the earliest of the last second by this much shows an outage, which no delay should cover. */
const MAX_JITTER = 400 * MS;
const RECENT_PACKET_COUNT = 50;
/** Beyond this excess, periods are removed even where that is audible, and beyond the next, whole packets. */
const MAX_QUIET_EXCESS = 80 * MS;
const MAX_EXCESS = 400 * MS;
/** A timestamp that is this far from the expected one starts a new stream. */
const MAX_JUMP = 3000 * MS;
const MAX_QUEUED_COUNT = 1000;
const MIN_PERIOD = 2.5 * MS;
const MAX_PERIOD = 15 * MS;
const MIN_CORRELATION = 0.85;
/** The mean square below which a change is inaudible: -50 dBFS. */
const SILENCE_POWER = 1e-5;
/** A concealment repeats the last period at full level, and then fades out. */
const HOLD_LENGTH = 20 * MS;
const FADE_LENGTH = 80 * MS;
const CONCEALMENT_BLOCK_LENGTH = 5 * MS;
const CROSSFADE_LENGTH = 2.5 * MS;

/**
 * Returns the period for which the two stretches that `getStart` and the period delimit are most alike.
 * @param {Float32Array} samples
 * @param {number} maxPeriod
 * @param {(period: number) => number} getStart
 */
function findPeriod(samples, maxPeriod, getStart) {
  let best = { period: maxPeriod, correlation: -Infinity };
  for (let period = maxPeriod; period >= MIN_PERIOD; period--) {
    let [product, power, count] = [0, 0, 0];
    for (let index = getStart(period), end = index + period; index < end; index += 4, count++) {
      const first = samples[index] ?? 0;
      const second = samples[index + period] ?? 0;
      product += first * second;
      power += (first * first + second * second) / 2;
    }
    const correlation = power < SILENCE_POWER * count ? 1 : product / power;
    if (correlation > best.correlation) {
      best = { period, correlation };
    }
  }
  return best;
}

/**
 * Fades `target` in from `previous`, over the length of that.
 * @param {Float32Array} previous
 * @param {Float32Array} target
 */
function crossfadeSamples(previous, target) {
  previous.forEach((sample, index) => {
    const share = (index + 1) / (previous.length + 1);
    target[index] = sample * (1 - share) + (target[index] ?? 0) * share;
  });
}

/**
 * Returns `samples` with one period more or less, if that is inaudible or `isForced`.
 * @param {Float32Array} samples
 * @param {boolean} isLonger
 * @param {boolean} isForced
 */
function changeLength(samples, isLonger, isForced) {
  const { period, correlation } = findPeriod(samples, Math.min(samples.length >> 1, TOLERANCE - MS), () => 0);
  if (correlation < (isForced ? -1 : MIN_CORRELATION)) {
    return samples;
  }
  if (!isLonger) {
    const result = samples.slice(period);
    crossfadeSamples(samples.subarray(0, period), result);
    return result;
  }
  const result = new Float32Array(samples.length + period);
  result.set(samples.subarray(0, period));
  result.set(samples, period);
  crossfadeSamples(samples.subarray(period, 2 * period), result.subarray(period));
  return result;
}

/**
 * @typedef {object} Packet
 * @property {number} time
 * @property {Float32Array} samples
 * @property {boolean} isConcealed Whether the decoder has made it up for a lost one.
 */

export class JitterBuffer {
  /** The samples that were played since the first packet, and those of them that were concealment. */
  playedLength = 0;
  concealedLength = 0;
  /** @type {Packet[]} */
  #queue = [];
  /** @type {{ lateness: number, isBacklog: boolean }[]} */
  #arrivals = [];
  #packetCount = 0;
  #minLateness = 0;
  #targetOffset = 0;
  #clock = 0;
  /** The timestamp at the end of `#block`, once a packet has been played. */
  #position = NaN;
  /** @type {Float32Array} */
  #block = new Float32Array(0);
  #history = new Float32Array(2 * MAX_PERIOD);
  /** @type {{ cycle: Float32Array, length: number } | undefined} */
  #concealment;

  /** The timestamp that is being played, or NaN. */
  get position() {
    return this.#position - this.#block.length;
  }

  /** How long the earliest packets wait. */
  get delay() {
    return this.#clock - this.position - this.#minLateness;
  }

  /** @param {Packet} packet */
  addPacket(packet) {
    const lateness = this.#clock - packet.time;
    const previous = this.#arrivals.at(-1);
    if (!previous || Math.abs(lateness - previous.lateness) > MAX_JUMP) {
      [this.#arrivals, this.#queue, this.#packetCount, this.#minLateness] = [[], [], 0, lateness];
    }
    if (this.#queue.push(packet) > MAX_QUEUED_COUNT) {
      this.#queue.shift();
    }
    if (packet.isConcealed) {
      return;
    }
    // The packets that follow an outage, and the first ones, have waited for the path. That says nothing about its jitter.
    const isDraining = previous !== undefined && previous.isBacklog && lateness < previous.lateness - MARGIN;
    const isBacklog = isDraining || lateness > this.#minLateness + MAX_JITTER;
    const keptCount = ++this.#packetCount === RECENT_PACKET_COUNT ? RECENT_PACKET_COUNT / 2 : WINDOW_PACKET_COUNT;
    this.#arrivals = [...this.#arrivals.slice(1 - keptCount), { lateness, isBacklog }];
    this.#minLateness = Math.min(...this.#arrivals.slice(-RECENT_PACKET_COUNT).map(({ lateness }) => lateness));
    const counted = this.#arrivals.filter(
      ({ lateness, isBacklog }) => !isBacklog && lateness <= this.#minLateness + MAX_JITTER,
    );
    const sorted = Float64Array.from(counted, ({ lateness }) => lateness).sort();
    this.#targetOffset =
      Math.max(sorted[Math.floor(sorted.length * QUANTILE)] ?? -Infinity, this.#minLateness) + MARGIN;
  }

  /** @param {Float32Array} output */
  renderSamples(output) {
    for (let index = 0; index < output.length;) {
      if (this.#block.length === 0) {
        this.#block = this.#createBlock();
        const tail = this.#block.subarray(-this.#history.length);
        this.#history.copyWithin(0, tail.length).set(tail, this.#history.length - tail.length);
        this.playedLength += Number.isNaN(this.#position) ? 0 : this.#block.length;
      }
      const part = this.#block.subarray(0, output.length - index);
      output.set(part, index);
      this.#block = this.#block.subarray(part.length);
      this.#clock += part.length;
      index += part.length;
    }
  }

  #createBlock() {
    for (let packet = this.#queue[0]; packet; packet = this.#queue[0]) {
      const excess = this.#clock - packet.time - this.#targetOffset;
      // A concealment that has begun lasts until the packet is due, which saves a second one.
      if (excess < 0 && this.#concealment) {
        break;
      }
      this.#queue.shift();
      // The time of a lost packet may have been concealed already.
      if (this.#queue.length > 0 && excess >= (packet.isConcealed ? packet.samples.length : MAX_EXCESS)) {
        this.#concealSamples(0);
        continue;
      }
      let { samples } = packet;
      this.#position = packet.time + samples.length;
      this.concealedLength += packet.isConcealed ? samples.length : 0;
      if (this.#concealment) {
        crossfadeSamples(this.#concealSamples(Math.min(CROSSFADE_LENGTH, samples.length)), samples);
        this.#concealment = undefined;
      } else if (excess < 0 || excess > TOLERANCE) {
        samples = changeLength(samples, excess < 0, excess > MAX_QUIET_EXCESS);
      }
      return samples;
    }
    this.concealedLength += Number.isNaN(this.#position) ? 0 : CONCEALMENT_BLOCK_LENGTH;
    return this.#concealSamples(CONCEALMENT_BLOCK_LENGTH);
  }

  /**
   * Returns the next `length` samples of the concealment, which it starts if there is none.
   * @param {number} length
   */
  #concealSamples(length) {
    const history = this.#history;
    const concealment = (this.#concealment ??= {
      cycle: history.slice(-findPeriod(history, MAX_PERIOD, (period) => history.length - 2 * period).period),
      length: 0,
    });
    return new Float32Array(length).map(() => {
      const index = concealment.length++;
      const gain = Math.max(0, Math.min(1, 1 - (index - HOLD_LENGTH) / FADE_LENGTH));
      return gain * (concealment.cycle[index % concealment.cycle.length] ?? 0);
    });
  }
}
