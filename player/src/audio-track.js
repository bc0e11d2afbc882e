// Decodes and plays audio. While it plays, its position is the clock of the video.

/** @import { AudioEvent, Statistics } from "./messages.js" */

import { AudioOutput } from "./audio-output.js";

/** The most packets that wait: 10 s of Opus's shortest. */
const MAX_QUEUED_COUNT = 4000;
/** Bounds the contexts of a stream whose sample rate changes with every packet. */
const MAX_OUTPUT_COUNT = 4;
/** Playback waits this long for the decoder. A slower one is replaced, and so continues with the newest packet. */
const MAX_DECODING_MS = 2000;

/** Web Audio mixes only these numbers of channels down. Of any other it plays the first two, and so drops the speech. */
const MIXED_CHANNEL_COUNTS = [1, 2, 4, 6];
const EXTRA_CHANNEL_GAIN = 0.5;

/**
 * Returns the samples of `data` in channels that Web Audio plays whole.
 * @param {AudioData} data
 */
function createBuffer(data) {
  const { numberOfChannels: planeCount, numberOfFrames: length, sampleRate } = data;
  const numberOfChannels = MIXED_CHANNEL_COUNTS.includes(planeCount) ? planeCount : 2;
  const buffer = new AudioBuffer({ numberOfChannels, length, sampleRate });
  for (let planeIndex = 0; planeIndex < planeCount; planeIndex++) {
    const isExtra = planeIndex >= numberOfChannels;
    const plane = isExtra ? new Float32Array(length) : buffer.getChannelData(planeIndex);
    data.copyTo(plane, { planeIndex, format: "f32-planar" });
    for (const samples of isExtra ? [buffer.getChannelData(0), buffer.getChannelData(1)] : []) {
      plane.forEach((sample, index) => (samples[index] = Number(samples[index]) + EXTRA_CHANNEL_GAIN * sample));
    }
  }
  return buffer;
}

export class AudioTrack {
  /** @type {AudioDecoder | undefined} */
  #decoder;
  #configText = "";
  /** The codec that the browser has refused, if it is the stream's. */
  unsupportedCodec = "";
  /**
   * The presentation and arrival times of the packets in the decoder, whose own timestamps ignore gaps.
   * @type {{ time: number, arrival: number }[]}
   */
  #decodingTimes = [];
  /**
   * Oldest first. After a change of the sample rate, the previous output stays until it has played its packets.
   * @type {AudioOutput[]}
   */
  #outputs = [];
  #gain = 1;
  #statistics;
  #handleDecoded;

  /**
   * @param {Statistics} statistics
   * @param {(time: number) => void} handleDecoded Gets the presentation time of each packet that is worth waiting for.
   */
  constructor(statistics, handleDecoded) {
    this.#statistics = statistics;
    this.#handleDecoded = handleDecoded;
  }

  /** Whether the browser withholds sound until the user acts. */
  get isBlocked() {
    return this.#outputs.length > 0 && this.#outputs.every(({ context }) => context.state !== "running");
  }

  get isQueueFull() {
    return (
      this.#outputs.reduce((count, { queue }) => count + queue.length, this.#decodingTimes.length) >= MAX_QUEUED_COUNT
    );
  }

  /** Must be called from a user's action. */
  unblockOutput() {
    this.#outputs.forEach(({ context }) => context.resume());
  }

  /** @param {number} gain */
  setGain(gain) {
    this.#gain = gain;
    this.#outputs.forEach((output) => output.setGain(gain));
  }

  /** @param {AudioEvent} packet */
  addPacket({ timestamp, config, data }) {
    this.#statistics.receivedAudioCount += 1;
    const configText = JSON.stringify(config);
    if (configText !== this.#configText) {
      // Unlike `close`, it first outputs the packets that the decoder has.
      if (this.#decoder && this.#decoder.state !== "closed") {
        this.#decoder.configure(config);
      }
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
    if (this.#isDecoderBehind()) {
      this.#closeDecoder();
    }
    this.#decoder ??= this.#createDecoder(config);
    this.#decodingTimes.push({ time: timestamp / 1000, arrival: performance.now() });
    this.#decoder.decode(new EncodedAudioChunk({ type: "key", timestamp, data }));
  }

  discardMedia() {
    this.#closeDecoder();
    this.#outputs.forEach((output) => output.discardMedia());
  }

  /**
   * Schedules the packets that are due soon, and returns the presentation time that is audible now, if any is.
   * @param {number} position The timeline's position at `now`.
   * @param {number} now
   */
  advance(position, now) {
    const audibleTimes = this.#outputs.map((output) => output.advance(position, now));
    const [oldest, next] = this.#outputs;
    if (next && oldest?.queue.length === 0 && audibleTimes[0] === undefined) {
      this.#outputs.shift();
      oldest.context.close();
    }
    return audibleTimes.findLast((time) => time !== undefined);
  }

  /** @param {AudioDecoderConfig} config */
  #createDecoder(config) {
    const decoder = new AudioDecoder({
      output: (data) => this.#handleOutput(data),
      error: async () => {
        this.#statistics.decoderErrorCount += 1;
        this.#closeDecoder();
        // Browsers differ in the error that they report for a codec which they lack.
        const configText = this.#configText;
        const newestConfig = JSON.parse(configText);
        const { supported } = await AudioDecoder.isConfigSupported(newestConfig);
        if (!supported && configText === this.#configText) {
          this.unsupportedCodec = newestConfig.codec;
        }
      },
    });
    decoder.configure(config);
    return decoder;
  }

  #isDecoderBehind() {
    return performance.now() > (this.#decodingTimes[0]?.arrival ?? Infinity) + MAX_DECODING_MS;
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
    const [{ sampleRate }, buffer] = [data, createBuffer(data)];
    if (this.#outputs.at(-1)?.context.sampleRate !== sampleRate) {
      this.#outputs.push(new AudioOutput(sampleRate, this.#gain, this.#statistics));
      this.#outputs.splice(0, this.#outputs.length - MAX_OUTPUT_COUNT).forEach(({ context }) => context.close());
    }
    const isBehind = this.#isDecoderBehind();
    const time = this.#decodingTimes.shift()?.time ?? data.timestamp / 1000;
    this.#outputs.at(-1)?.queue.push({ time, buffer });
    if (!isBehind) {
      this.#handleDecoded(time);
    }
    data.close();
    this.#statistics.decodedAudioCount += 1;
  }
}
