// Encodes pictures as H.264, which every receiver of MPEG-TS plays, at a size and a rate that fit the bitrate.

import { copyChunk } from "./audio-encoder.js";

/** Constrained Baseline at level 4, which allows 1080p. */
const CODEC = "avc1.42e028";
/** The level's limit of a picture, in blocks of 16 × 16 pixels. Chromium closes an encoder that is configured beyond it. */
const MAX_MACROBLOCK_COUNT = 8192;
const MIN_BITRATE = 40_000;
const KEYFRAME_INTERVAL_MS = 10_000;
/** A keyframe costs as much as many other pictures, so a request for the next waits this long. */
const MIN_KEYFRAME_INTERVAL_MS = 500;
/** Some encoders restart with each configuration, so a higher bitrate applies only from this factor on. */
const MIN_INCREASE_RATIO = 1.2;
const MAX_QUEUED_COUNT = 2;
/** An encoder that has taken this many pictures without an output looks ahead, as Firefox's on Linux does by 40. */
const MIN_LOOKAHEAD_COUNT = 8;
/** Such an encoder delays by a number of pictures, so a screen gets this many a second. Unchanged ones cost few bits. */
const LOOKAHEAD_FRAMERATE = 30;
/**
 * Firefox starts each VP8 configuration with a keyframe, so the bitrate has few steps. Under loss its sessions carry
 * little more than the last.
 */
const VP8_BITRATES = [MIN_BITRATE, 100_000, 200_000, 500_000];
const MAX_HALVING_COUNT = 4;

/** @typedef {"camera" | "screen"} Content */

/**
 * @typedef {object} Profile
 * @property {Record<Content, { minBitrate: number, maxPixelCount: number, framerate: number }[]>} ladders A screen keeps
 *   its text readable, and gives up its frame rate instead.
 * @property {number} maxBitrate
 * @property {number} maxExcessMs An encoder exceeds its bitrate for pictures that it cannot compress further. This much
 *   excess, as of a keyframe, is allowed.
 * @property {number} maxKeyframeDurationS The audio waits behind a keyframe, so a camera's picture is halved until one
 *   takes at most this long at the bitrate.
 */

/** @type {Profile} */
export const CALL_PROFILE = {
  ladders: {
    camera: [
      { minBitrate: 0, maxPixelCount: 320 * 180, framerate: 15 },
      { minBitrate: 160_000, maxPixelCount: 480 * 270, framerate: 30 },
      { minBitrate: 400_000, maxPixelCount: 640 * 360, framerate: 30 },
      { minBitrate: 1_000_000, maxPixelCount: 960 * 540, framerate: 30 },
    ],
    screen: [
      { minBitrate: 0, maxPixelCount: 1280 * 720, framerate: 3 },
      { minBitrate: 300_000, maxPixelCount: 1920 * 1080, framerate: 5 },
      { minBitrate: 1_000_000, maxPixelCount: 1920 * 1080, framerate: 10 },
    ],
  },
  maxBitrate: 1_500_000,
  maxExcessMs: 250,
  maxKeyframeDurationS: 0.4,
};

/**
 * Returns `width` × `height` times `scale` in even lengths, or a slightly lower multiple if the level requires that.
 * @param {number} width
 * @param {number} height
 * @param {number} scale
 * @returns {{ width: number, height: number }}
 */
function scaleSize(width, height, scale) {
  const scaleLength = (/** @type {number} */ length) => Math.max(16, 2 * Math.round((length * scale) / 2));
  const size = { width: scaleLength(width), height: scaleLength(height) };
  const macroblockCount = Math.ceil(size.width / 16) * Math.ceil(size.height / 16);
  return macroblockCount > MAX_MACROBLOCK_COUNT ? scaleSize(width, height, scale * 0.998) : size;
}

/**
 * Returns a new frame with the picture of `frame` as it is displayed. An encoder applies no rotation or flip to the
 * pixels, and throws if they change.
 * @param {VideoFrame & { rotation?: number, flip?: boolean }} frame
 * @param {VideoFrameInit} timing
 */
function createOrientedFrame(frame, timing) {
  if (!frame.rotation && !frame.flip) {
    return new VideoFrame(frame, timing);
  }
  const canvas = new OffscreenCanvas(frame.displayWidth, frame.displayHeight);
  canvas.getContext("2d", { alpha: false })?.drawImage(frame, 0, 0);
  return new VideoFrame(canvas, timing);
}

/**
 * Returns the configuration for pictures of `width` × `height`.
 * @param {Content} content
 * @param {Profile} profile
 * @param {number} bitrate
 * @param {number} width
 * @param {number} height
 * @param {number} keyframeBitsPerPixel
 * @returns {VideoEncoderConfig}
 */
function createVideoConfig(content, { ladders, maxKeyframeDurationS }, bitrate, width, height, keyframeBitsPerPixel) {
  const { maxPixelCount = 0, framerate } = ladders[content].findLast(({ minBitrate }) => bitrate >= minBitrate) ?? {};
  const excess = content === "camera" ? (keyframeBitsPerPixel * maxPixelCount) / (bitrate * maxKeyframeDurationS) : 1;
  const halvingCount = Math.min(Math.ceil(Math.log2(Math.max(excess, 1))), MAX_HALVING_COUNT);
  const scale = Math.min(1, Math.sqrt(maxPixelCount / 2 ** halvingCount / (width * height)));
  const size = scaleSize(width, height, scale);
  return { codec: CODEC, ...size, bitrate, framerate, latencyMode: "realtime", avc: { format: "annexb" } };
}

export class PictureEncoder {
  /** @type {VideoEncoderConfig | undefined} */
  config;
  /** Returns whether the receiver takes VP8. It is called only if the H.264 encoder looks ahead. */
  requestVp8 = () => false;
  /** The pictures since the last output. */
  #pendingCount = 0;
  #hasLookahead = false;
  /**
   * Firefox's VP8 encoder spends the bits of skipped pictures on the next one, which makes further ones skip. So it gets
   * timestamps without gaps, and this maps them to the true ones.
   * @type {Map<number, number>}
   */
  #trueTimestamps = new Map();
  #gaplessTimestampUs = 0;
  #bitrate = MIN_BITRATE;
  #lastKeyframeMs = -Infinity;
  #isKeyframeRequested = false;
  /** When the output so far would have left at the bitrate. */
  #drainTime = 0;
  #keyframeBitsPerPixel = 0;
  #content;
  #profile;
  #encoder;

  /**
   * @param {Content} content
   * @param {Profile} profile
   * @param {(timestampUs: number, isKeyframe: boolean, picture: Uint8Array, isVp8: boolean) => void} handlePicture
   * @param {() => void} handleFailure
   */
  constructor(content, profile, handlePicture, handleFailure) {
    this.#content = content;
    this.#profile = profile;
    this.#encoder = new VideoEncoder({
      output: (chunk) => {
        this.#pendingCount = 0;
        this.#drainTime = Math.max(this.#drainTime, performance.now()) + (8000 * chunk.byteLength) / this.#bitrate;
        // A small picture does not fill the bitrate, which then grows slowly. So only a great excess counts.
        if (
          chunk.type === "key" &&
          this.config &&
          8 * chunk.byteLength > 2 * profile.maxKeyframeDurationS * this.#bitrate
        ) {
          // The maximum keeps the size from alternating, since a smaller picture has more bits for each pixel.
          const bitsPerPixel = (8 * chunk.byteLength) / (this.config.width * this.config.height);
          this.#keyframeBitsPerPixel = Math.max(this.#keyframeBitsPerPixel, bitsPerPixel);
        }
        const timestampUs = this.#trueTimestamps.get(chunk.timestamp) ?? chunk.timestamp;
        // An encoder keeps the order, so it has dropped the earlier pictures.
        this.#trueTimestamps.forEach((_, key, map) => key <= chunk.timestamp && map.delete(key));
        handlePicture(timestampUs, chunk.type === "key", copyChunk(chunk), this.config?.codec === "vp8");
      },
      error: handleFailure,
    });
  }

  get pictureIntervalMs() {
    return 1000 / (this.config?.framerate ?? 30);
  }

  get isBusy() {
    return (
      this.#encoder.encodeQueueSize >= MAX_QUEUED_COUNT ||
      this.#drainTime > performance.now() + this.#profile.maxExcessMs
    );
  }

  /** @param {number} bitrate */
  setBitrate(bitrate) {
    const limited = Math.round(Math.max(MIN_BITRATE, Math.min(bitrate, this.#profile.maxBitrate)));
    if (limited < this.#bitrate || limited >= Math.min(this.#bitrate * MIN_INCREASE_RATIO, this.#profile.maxBitrate)) {
      this.#bitrate = limited;
    }
  }

  requestKeyframe() {
    this.#isKeyframeRequested = true;
  }

  /**
   * @param {VideoFrame} frame It stays open.
   * @param {number} timestampUs
   */
  encodePicture(frame, timestampUs) {
    if (this.#encoder.state === "closed") {
      return;
    }
    this.#hasLookahead ||= this.#pendingCount++ - this.#encoder.encodeQueueSize >= MIN_LOOKAHEAD_COUNT;
    const isVp8 = this.#hasLookahead && this.requestVp8();
    const config = createVideoConfig(
      this.#content,
      this.#profile,
      isVp8 ? Number(VP8_BITRATES.findLast((bitrate) => bitrate <= this.#bitrate)) : this.#bitrate,
      frame.displayWidth,
      frame.displayHeight,
      this.#keyframeBitsPerPixel,
    );
    if (this.#hasLookahead && !isVp8 && this.#content === "screen") {
      config.framerate = LOOKAHEAD_FRAMERATE;
    }
    config.codec = isVp8 ? "vp8" : CODEC;
    if (this.config && config.codec !== this.config.codec) {
      // This discards the pictures that the previous encoder holds.
      this.#encoder.reset();
      this.config = undefined;
      this.#trueTimestamps.clear();
    }
    const isResized = config.width !== this.config?.width || config.height !== this.config.height;
    if (JSON.stringify(config) !== JSON.stringify(this.config)) {
      this.#encoder.configure((this.config = config));
    }
    const intervalMs = this.#isKeyframeRequested ? MIN_KEYFRAME_INTERVAL_MS : KEYFRAME_INTERVAL_MS;
    const keyFrame = isResized || performance.now() >= this.#lastKeyframeMs + intervalMs;
    if (keyFrame) {
      [this.#lastKeyframeMs, this.#isKeyframeRequested] = [performance.now(), false];
    }
    if (isVp8) {
      this.#gaplessTimestampUs += Math.round(this.pictureIntervalMs * 1000);
      this.#trueTimestamps.set(this.#gaplessTimestampUs, timestampUs);
    }
    const timestamp = isVp8 ? this.#gaplessTimestampUs : timestampUs;
    const stamped = createOrientedFrame(frame, { timestamp, duration: this.pictureIntervalMs * 1000 });
    this.#encoder.encode(stamped, { keyFrame });
    stamped.close();
  }

  close() {
    if (this.#encoder.state !== "closed") {
      this.#encoder.close();
    }
  }
}
