// Encodes each picture in as many renditions as the uplink has room for.

/** @import { Content, Profile } from "../media/video-encoder.js" */
/** @import { RenditionRow } from "./messages.js" */

import { PictureEncoder } from "../media/video-encoder.js";

const [LOW, MIDDLE, HIGH] = [1, 2, 3];
const [LOW_BITRATE, MIDDLE_BITRATE, MAX_HIGH_BITRATE] = [120_000, 450_000, 1_200_000];
/** The second and the third rendition start at the first total bitrate, and stop below the second. */
const THRESHOLDS = [
  [500_000, 400_000],
  [1_750_000, 1_500_000],
];
/** A joiner finds a keyframe in its relay's cache, and a viewer changes rendition only at one. */
const KEYFRAME_INTERVAL_MS = 2000;
/** A picture waits this long for an encoder that may have dropped it. */
const ENCODER_TIMEOUT_MS = 200;

/** @type {Profile} */
const BROADCAST_PROFILE = {
  ladders: {
    camera: [
      { minBitrate: 0, maxPixelCount: 320 * 180, framerate: 15 },
      { minBitrate: 200_000, maxPixelCount: 480 * 270, framerate: 30 },
      { minBitrate: 400_000, maxPixelCount: 640 * 360, framerate: 30 },
      { minBitrate: 750_000, maxPixelCount: 960 * 540, framerate: 30 },
      { minBitrate: 1_100_000, maxPixelCount: 1280 * 720, framerate: 30 },
    ],
    screen: [
      { minBitrate: 0, maxPixelCount: 640 * 360, framerate: 3 },
      { minBitrate: 300_000, maxPixelCount: 1280 * 720, framerate: 5 },
      { minBitrate: 800_000, maxPixelCount: 1920 * 1080, framerate: 10 },
    ],
  },
  maxBitrate: MAX_HIGH_BITRATE,
  // A viewer's buffer absorbs a keyframe's delay, and a skipped picture would show.
  maxExcessMs: 1000,
  maxKeyframeDurationS: Infinity,
};

/**
 * Returns the bitrate of each rendition by its number. The highest keeps its number, and so its viewers.
 * @param {number} totalBitrate
 * @param {number} currentCount The renditions so far.
 */
export function planRenditions(totalBitrate, currentCount) {
  const fitting = THRESHOLDS.filter(
    ([start = 0, stop = 0], index) => totalBitrate >= (currentCount > index + 1 ? stop : start),
  );
  if (fitting.length === 0) {
    return new Map([[LOW, totalBitrate]]);
  }
  const plan = new Map([[LOW, LOW_BITRATE]]);
  if (fitting.length > 1) {
    plan.set(MIDDLE, MIDDLE_BITRATE);
  }
  const remainder = [...plan.values()].reduce((rest, bitrate) => rest - bitrate, totalBitrate);
  return plan.set(HIGH, Math.min(remainder, MAX_HIGH_BITRATE));
}

/**
 * @typedef {{ rendition: number, isKeyframe: boolean, data: Uint8Array }} Encoding
 * @typedef {{ timestampUs: number, deadline: number, awaited: Set<number>, encodings: Encoding[] }} PendingPicture
 */

/**
 * @typedef {object} RenditionSink
 * @property {(timestampUs: number, encodings: Encoding[]) => void} sendPicture
 * @property {(rendition: number) => void} stopRendition
 * @property {() => void} handleFailure
 */

export class RenditionEncoder {
  /** @type {Map<number, { encoder: PictureEncoder, dueTime: number }>} */
  #renditions = new Map();
  /**
   * The renditions of a picture leave together, so that a viewer who changes rendition gets it once.
   * @type {PendingPicture[]}
   */
  #pendingPictures = [];
  #keyframeTime = -Infinity;
  #content;
  #sink;

  /**
   * @param {Content} content
   * @param {RenditionSink} sink
   */
  constructor(content, sink) {
    this.#content = content;
    this.#sink = sink;
  }

  get pictureIntervalMs() {
    return Math.min(1000, ...this.#listEncoders().map((encoder) => encoder.pictureIntervalMs));
  }

  get isBusy() {
    return this.#listEncoders().every((encoder) => encoder.isBusy);
  }

  /** @returns {RenditionRow[]} */
  listRenditions() {
    const rows = [...this.#renditions].flatMap(([number, { encoder }]) => {
      const { width = 0, height = 0, bitrate } = encoder.config ?? {};
      return bitrate ? [{ number, width, height, bitrate }] : [];
    });
    return rows.sort((first, second) => second.number - first.number);
  }

  /** @param {number} totalBitrate */
  setBitrate(totalBitrate) {
    const plan = planRenditions(totalBitrate, this.#renditions.size);
    [...this.#renditions.keys()]
      .filter((number) => !plan.has(number))
      .forEach((number) => this.#removeRendition(number));
    for (const [number, bitrate] of plan) {
      (this.#renditions.get(number) ?? this.#addRendition(number)).encoder.setBitrate(bitrate);
    }
  }

  requestKeyframe() {
    this.#keyframeTime = performance.now();
    this.#listEncoders().forEach((encoder) => encoder.requestKeyframe());
  }

  /**
   * @param {VideoFrame} frame It stays open.
   * @param {number} timestampUs
   */
  encodePicture(frame, timestampUs) {
    const now = performance.now();
    if (now >= this.#keyframeTime + KEYFRAME_INTERVAL_MS) {
      this.requestKeyframe();
    }
    /** @type {Set<number>} */
    const awaited = new Set();
    for (const [number, rendition] of this.#renditions) {
      const { encoder, dueTime } = rendition;
      // A rendition with a lower frame rate takes the picture that is nearest to its due time.
      const isDue = encoder.pictureIntervalMs === this.pictureIntervalMs || now + this.pictureIntervalMs / 2 >= dueTime;
      if (isDue && !encoder.isBusy) {
        encoder.encodePicture(frame, timestampUs);
        rendition.dueTime = now + encoder.pictureIntervalMs;
        awaited.add(number);
      }
    }
    this.#pendingPictures.push({ timestampUs, deadline: now + ENCODER_TIMEOUT_MS, awaited, encodings: [] });
    this.#sendCompletePictures();
  }

  close() {
    [...this.#renditions.keys()].forEach((number) => this.#removeRendition(number));
  }

  #listEncoders() {
    return [...this.#renditions.values()].map(({ encoder }) => encoder);
  }

  /** @param {number} number */
  #addRendition(number) {
    const encoder = new PictureEncoder(
      this.#content,
      BROADCAST_PROFILE,
      (timestampUs, isKeyframe, data) => this.#addEncoding(timestampUs, { rendition: number, isKeyframe, data }),
      this.#sink.handleFailure,
    );
    const rendition = { encoder, dueTime: 0 };
    this.#renditions.set(number, rendition);
    return rendition;
  }

  /** @param {number} number */
  #removeRendition(number) {
    this.#renditions.get(number)?.encoder.close();
    this.#renditions.delete(number);
    for (const picture of this.#pendingPictures) {
      picture.awaited.delete(number);
      picture.encodings = picture.encodings.filter(({ rendition }) => rendition !== number);
    }
    this.#sink.stopRendition(number);
  }

  /**
   * @param {number} timestampUs
   * @param {Encoding} encoding
   */
  #addEncoding(timestampUs, encoding) {
    // An encoder keeps the order, so it has dropped the earlier pictures that it has not returned.
    const pictures = this.#pendingPictures.filter((picture) => picture.timestampUs <= timestampUs);
    pictures.forEach(({ awaited }) => awaited.delete(encoding.rendition));
    const picture = pictures.at(-1);
    if (picture) {
      picture.encodings.push(encoding);
    } else {
      // It has timed out, but the following pictures refer to it.
      this.#sink.sendPicture(timestampUs, [encoding]);
    }
    this.#sendCompletePictures();
  }

  #sendCompletePictures() {
    const isComplete = (/** @type {PendingPicture} */ { awaited, deadline }) =>
      awaited.size === 0 || performance.now() >= deadline;
    for (let picture; (picture = this.#pendingPictures[0]) && isComplete(picture);) {
      this.#pendingPictures.shift();
      if (picture.encodings.length > 0) {
        this.#sink.sendPicture(picture.timestampUs, picture.encodings);
      }
    }
  }
}
