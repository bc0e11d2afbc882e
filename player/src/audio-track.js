// Decodes audio and schedules it without gaps. While it plays, its position is the clock of the video.

/** @import { AudioEvent, Statistics } from "./messages.js" */

/** Audio is scheduled this far ahead, beyond the output's latency. */
const LOOKAHEAD_MS = 150;
/** Packets stay contiguous, despite jitter of their timestamps, until the output has drifted this far from the timeline. */
const MAX_DRIFT_MS = 80;
/** The most packets that wait: 10 s of Opus's shortest. */
const MAX_QUEUED_COUNT = 4000;

export class AudioTrack {
  /** @type {AudioDecoder | undefined} */
  #decoder;
  #configText = "";
  /** The codec that the browser has refused, if it is the stream's. */
  unsupportedCodec = "";
  /**
   * The presentation times of the packets in the decoder, whose own timestamps ignore gaps.
   * @type {number[]}
   */
  #decodingTimes = [];
  /** @type {{ time: number, buffer: AudioBuffer }[]} */
  #queue = [];
  /** @type {{ context: AudioContext, gain: GainNode } | undefined} */
  #output;
  /**
   * The scheduled packets. `start` and `end` are on the context's clock, in ms.
   * @type {{ time: number, start: number, end: number, source: AudioBufferSourceNode }[]}
   */
  #scheduled = [];
  #gain = 1;
  #statistics;

  /** @param {Statistics} statistics */
  constructor(statistics) {
    this.#statistics = statistics;
  }

  /** Whether the browser withholds sound until the user acts. */
  get isBlocked() {
    return this.#output !== undefined && this.#output.context.state !== "running";
  }

  get isQueueFull() {
    return this.#decodingTimes.length + this.#queue.length >= MAX_QUEUED_COUNT;
  }

  /** Must be called from a user's action. */
  unblockOutput() {
    this.#output?.context.resume();
  }

  /** @param {number} gain */
  setGain(gain) {
    this.#gain = gain;
    this.#output?.gain.gain.setTargetAtTime(gain, this.#output.context.currentTime, 0.01);
  }

  /** @param {AudioEvent} packet */
  addPacket({ timestamp, config, data }) {
    this.#statistics.receivedAudioCount += 1;
    const configText = JSON.stringify(config);
    if (configText !== this.#configText) {
      this.#closeDecoder();
      this.#configText = configText;
      this.unsupportedCodec = typeof AudioDecoder === "function" ? "" : config.codec;
    }
    if (this.unsupportedCodec || this.isQueueFull) {
      return;
    }
    // A decoder closes itself before it reports an error.
    if (this.#decoder?.state === "closed") {
      return;
    }
    this.#decoder ??= this.#createDecoder(config);
    this.#decodingTimes.push(timestamp / 1000);
    this.#decoder.decode(new EncodedAudioChunk({ type: "key", timestamp, data }));
  }

  discardMedia() {
    this.#closeDecoder();
    this.#queue = [];
    this.#scheduled.splice(0).forEach(({ source }) => source.stop());
  }

  /**
   * Schedules the packets that are due soon, and returns the presentation time that is audible now, if any is.
   * @param {number} position The timeline's position at `now`.
   * @param {number} now
   */
  advance(position, now) {
    const context = this.#output?.context;
    const { contextTime = 0, performanceTime = 0 } = context?.getOutputTimestamp() ?? {};
    if (!this.#output || context?.state !== "running" || performanceTime === 0) {
      this.#queue = this.#queue.filter(({ time }) => time > position);
      return undefined;
    }
    const renderedTime = context.currentTime * 1000;
    // WebKitGTK states a `performanceTime` that runs ahead at twice the speed, which would stop the picture.
    const audibleTime = Math.min(contextTime * 1000 + Math.max(now - performanceTime, 0), renderedTime);
    for (let packet = this.#queue[0]; packet; packet = this.#queue[0]) {
      const dueTime = audibleTime + packet.time - position;
      if (dueTime > renderedTime + LOOKAHEAD_MS) {
        break;
      }
      this.#queue.shift();
      // A slow output, such as Bluetooth, plays later than the timeline, and the video waits for it.
      this.#schedulePacket(this.#output, packet, dueTime + (renderedTime - audibleTime), renderedTime);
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
   * @param {{ context: AudioContext, gain: GainNode }} output
   * @param {{ time: number, buffer: AudioBuffer }} packet
   * @param {number} dueTime
   * @param {number} renderedTime
   */
  #schedulePacket({ context, gain }, { time, buffer }, dueTime, renderedTime) {
    const previous = this.#scheduled.at(-1);
    const isContiguous =
      previous !== undefined && previous.end > renderedTime && Math.abs(previous.end - dueTime) < MAX_DRIFT_MS;
    // A start between two samples would be interpolated, which clicks.
    const samplesPerMs = context.sampleRate / 1000;
    const start = isContiguous ? previous.end : Math.round(dueTime * samplesPerMs) / samplesPerMs;
    if (start < Math.max(renderedTime, previous?.end ?? 0)) {
      return;
    }
    const source = new AudioBufferSourceNode(context, { buffer });
    source.connect(gain);
    source.start(start / 1000);
    this.#scheduled.push({ time, start, end: start + buffer.length / samplesPerMs, source });
    this.#statistics.playedAudioCount += 1;
  }

  /** @param {AudioDecoderConfig} config */
  #createDecoder(config) {
    const decoder = new AudioDecoder({
      output: (data) => this.#handleOutput(data),
      error: async () => {
        this.#statistics.decoderErrorCount += 1;
        this.#closeDecoder();
        // Browsers differ in the error that they report for a codec which they lack.
        const { supported } = await AudioDecoder.isConfigSupported(config);
        if (!supported && JSON.stringify(config) === this.#configText) {
          this.unsupportedCodec = config.codec;
        }
      },
    });
    decoder.configure(config);
    return decoder;
  }

  #closeDecoder() {
    if (this.#decoder?.state === "configured") {
      this.#decoder.close();
    }
    this.#decoder = undefined;
    this.#decodingTimes = [];
  }

  /** @param {AudioData} data */
  #handleOutput(data) {
    const { numberOfChannels, numberOfFrames: length, sampleRate } = data;
    const buffer = new AudioBuffer({ numberOfChannels, length, sampleRate });
    for (let planeIndex = 0; planeIndex < numberOfChannels; planeIndex++) {
      data.copyTo(buffer.getChannelData(planeIndex), { planeIndex, format: "f32-planar" });
    }
    this.#queue.push({ time: this.#decodingTimes.shift() ?? data.timestamp / 1000, buffer });
    data.close();
    this.#statistics.decodedAudioCount += 1;
    // Resampling each packet alone would click, so the context runs at the stream's rate.
    if (this.#output?.context.sampleRate !== sampleRate) {
      this.#output?.context.close();
      this.#scheduled = [];
      const context = new AudioContext({ sampleRate, latencyHint: "balanced" });
      this.#output = { context, gain: new GainNode(context, { gain: this.#gain }) };
      this.#output.gain.connect(context.destination);
    }
  }
}
