// Schedules decoded audio of one sample rate without gaps. Resampling each packet alone would click, so it has a context at that rate.

/** @import { Statistics } from "./messages.js" */

/** Audio is scheduled this far ahead, beyond the output's latency. */
const LOOKAHEAD_MS = 150;
/** Packets stay contiguous, despite jitter of their timestamps, until the output has drifted this far from the timeline. */
const MAX_DRIFT_MS = 80;

export class AudioOutput {
  /**
   * The packets that are not scheduled yet.
   * @type {{ time: number, buffer: AudioBuffer }[]}
   */
  queue = [];
  /**
   * The scheduled packets. `start` and `end` are on the context's clock, in ms.
   * @type {{ time: number, start: number, end: number, source: AudioBufferSourceNode }[]}
   */
  #scheduled = [];
  #gain;
  #statistics;

  /**
   * @param {number} sampleRate
   * @param {number} gain
   * @param {Statistics} statistics
   */
  constructor(sampleRate, gain, statistics) {
    this.context = new AudioContext({ sampleRate, latencyHint: "balanced" });
    this.#gain = new GainNode(this.context, { gain });
    this.#gain.connect(this.context.destination);
    this.#statistics = statistics;
  }

  /** @param {number} gain */
  setGain(gain) {
    this.#gain.gain.setTargetAtTime(gain, this.context.currentTime, 0.01);
  }

  discardMedia() {
    this.queue = [];
    this.#scheduled.splice(0).forEach(({ source }) => source.stop());
  }

  /**
   * Schedules the packets that are due soon, and returns the presentation time that is audible now, if any is.
   * @param {number} position The timeline's position at `now`.
   * @param {number} now
   */
  advance(position, now) {
    const { context } = this;
    const { contextTime = 0, performanceTime = 0 } = context.getOutputTimestamp();
    if (context.state !== "running" || performanceTime === 0) {
      this.queue = this.queue.filter(({ time }) => time > position);
      return undefined;
    }
    const renderedTime = context.currentTime * 1000;
    // WebKitGTK states a `performanceTime` that runs ahead at twice the speed, which would stop the picture.
    const audibleTime = Math.min(contextTime * 1000 + Math.max(now - performanceTime, 0), renderedTime);
    for (let packet = this.queue[0]; packet; packet = this.queue[0]) {
      const dueTime = audibleTime + packet.time - position;
      if (dueTime > renderedTime + LOOKAHEAD_MS) {
        break;
      }
      this.queue.shift();
      // A slow output, such as Bluetooth, plays later than the timeline, and the video waits for it.
      this.#schedulePacket(packet, dueTime + (renderedTime - audibleTime), renderedTime);
    }
    // The last packet stays, so that the next can continue it.
    while (this.#scheduled.length > 1 && (this.#scheduled[0]?.end ?? Infinity) <= audibleTime) {
      this.#scheduled.shift();
    }
    const audible = this.#scheduled[0];
    if (!audible || audibleTime >= audible.end) {
      return undefined;
    }
    return audible.time + audibleTime - audible.start;
  }

  /**
   * @param {{ time: number, buffer: AudioBuffer }} packet
   * @param {number} dueTime
   * @param {number} renderedTime
   */
  #schedulePacket({ time, buffer }, dueTime, renderedTime) {
    const [previous, { context }] = [this.#scheduled.at(-1), this];
    const isContiguous =
      previous !== undefined && previous.end > renderedTime && Math.abs(previous.end - dueTime) < MAX_DRIFT_MS;
    // A start between two samples would be interpolated, which clicks.
    const samplesPerMs = context.sampleRate / 1000;
    const start = isContiguous ? previous.end : Math.round(dueTime * samplesPerMs) / samplesPerMs;
    if (start < Math.max(renderedTime, previous?.end ?? 0)) {
      return;
    }
    const source = new AudioBufferSourceNode(context, { buffer });
    source.connect(this.#gain);
    source.start(start / 1000);
    this.#scheduled.push({ time, start, end: start + buffer.length / samplesPerMs, source });
    this.#statistics.playedAudioCount += 1;
  }
}
