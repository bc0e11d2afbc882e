// A page's playback on a simulated clock, with fake decoders.

import { Playback } from "../src/playback.js";

/** @import { AudioEvent, Statistics, VideoEvent } from "../src/messages.js" */

export const PACKET_DURATION_MS = 20;
const TICK_INTERVAL_MS = 5;
/** @type {{ createMs: number, run(): unknown }[]} */
const pendingTasks = [];

export class FakeVideoDecoder {
  /** @type {number[]} */
  static decodedTimestamps = [];
  decodeQueueSize = 0;
  /** @param {{ output(frame: object): void }} callbacks */
  constructor({ output }) {
    /** @param {{ timestamp: number }} chunk */
    this.decode = (chunk) => {
      FakeVideoDecoder.decodedTimestamps.push(chunk.timestamp);
      output({ ...chunk, clone: () => ({ ...chunk, close() {} }), close() {} });
    };
  }
  configure() {}
  close() {}
}

class FakeAudioDecoder {
  state = "configured";
  /** @type {AudioDecoderConfig | undefined} */
  #config;
  /** @param {{ output(data: object): void }} callbacks */
  constructor({ output }) {
    // As in a browser, the output comes in a later task, and `close` discards it.
    this.decode = () => {
      const data = { numberOfChannels: 0, sampleRate: this.#config?.sampleRate, close() {} };
      pendingTasks.push({ createMs: performance.now(), run: () => this.state === "closed" || output(data) });
    };
  }
  /** @param {AudioDecoderConfig} config */
  configure(config) {
    this.#config = config;
  }
  close() {
    this.state = "closed";
  }
}

export class FakeAudioContext {
  state = "running";
  /** @param {{ sampleRate: number }} options */
  constructor({ sampleRate }) {
    this.sampleRate = sampleRate;
  }
  close() {
    this.state = "closed";
    [...FakeAudioNode.startTimes.keys()].forEach((source) => source.context === this && source.stop());
  }
  getOutputTimestamp() {
    return { contextTime: this.currentTime, performanceTime: performance.now() };
  }
  get currentTime() {
    return performance.now() / 1000;
  }
}

/** Stands in for buffers too. */
class FakeAudioNode {
  /**
   * The start of each source that was not stopped before it.
   * @type {Map<FakeAudioNode, number>}
   */
  static startTimes = new Map();
  /** @param {{ sampleRate: number }} context For a buffer, its options. */
  constructor(context) {
    this.context = context;
    this.length = (context.sampleRate / 1000) * PACKET_DURATION_MS;
  }
  connect() {}
  /** @param {number} seconds */
  start(seconds) {
    FakeAudioNode.startTimes.set(this, seconds * 1000);
  }
  stop() {
    if (Number(FakeAudioNode.startTimes.get(this)) > performance.now()) {
      FakeAudioNode.startTimes.delete(this);
    }
  }
}

Object.assign(globalThis, {
  document: {},
  VideoDecoder: FakeVideoDecoder,
  EncodedVideoChunk: Object,
  AudioDecoder: FakeAudioDecoder,
  EncodedAudioChunk: Object,
  AudioContext: FakeAudioContext,
  AudioBuffer: FakeAudioNode,
  AudioBufferSourceNode: FakeAudioNode,
  GainNode: FakeAudioNode,
});

/**
 * @param {number} presentationMs
 * @param {number} decodeMs
 * @param {boolean} isKeyframe
 * @returns {VideoEvent}
 */
export function createPicture(presentationMs, decodeMs, isKeyframe) {
  const timestamps = { timestamp: presentationMs * 1000, decodeTimestamp: decodeMs * 1000 };
  return { type: "video", ...timestamps, rendition: 1, ...(isKeyframe && { codec: "vp8" }), data: new Uint8Array() };
}

/**
 * @param {number} presentationMs
 * @returns {AudioEvent}
 */
export function createPacket(presentationMs, numberOfChannels = 1, sampleRate = 48_000) {
  const config = { codec: "opus", sampleRate, numberOfChannels };
  return { type: "audio", timestamp: presentationMs * 1000, config, data: new Uint8Array() };
}

/** Replaces `performance.now` of the process. */
export class Simulation {
  now = 0;
  /** How long the audio decoder holds each packet. */
  audioDecodingMs = 0;
  /** The least time between two of its outputs. */
  audioOutputIntervalMs = 0;
  #nextOutputMs = 0;
  /** @type {{ drawMs: number, presentationMs: number }[]} */
  pictures = [];

  constructor() {
    performance.now = () => this.now;
    FakeAudioNode.startTimes.clear();
    pendingTasks.length = FakeVideoDecoder.decodedTimestamps.length = 0;
    /** @param {VideoFrame} frame */
    const drawImage = ({ timestamp }) => this.pictures.push({ drawMs: this.now, presentationMs: timestamp / 1000 });
    const canvas = /** @type {unknown} */ ({ getContext: () => ({ drawImage, clearRect() {} }) });
    this.playback = new Playback(/** @type {HTMLCanvasElement} */ (canvas), /** @type {Statistics} */ ({}));
  }

  /** @param {number} endMs */
  advanceUntil(endMs) {
    for (; this.now < endMs; this.now += TICK_INTERVAL_MS) {
      this.runTasks();
      this.playback.advance();
    }
  }

  /** Lets the audio decoder output its packets. */
  runTasks() {
    while (Math.max((pendingTasks[0]?.createMs ?? Infinity) + this.audioDecodingMs, this.#nextOutputMs) <= this.now) {
      const isDiscarded = pendingTasks.shift()?.run();
      this.#nextOutputMs = this.now + (isDiscarded ? 0 : this.audioOutputIntervalMs);
    }
  }

  listAudioStarts() {
    return [...FakeAudioNode.startTimes.values()];
  }
}
