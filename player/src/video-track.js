// Decodes pictures shortly before they are due, and draws them.

/** @import { Statistics, VideoEvent } from "./messages.js" */

/** A hardware decoder stalls when the page holds many of its pictures. */
const MAX_DECODED_COUNT = 5;
/** The most coded pictures that wait: 10 s at 60 a second. */
const MAX_QUEUED_COUNT = 600;
/** A decoder that is this far behind the position skips to a keyframe. */
const MAX_LAG_MS = 1000;

export class VideoTrack {
  /** @type {VideoDecoder | undefined} */
  #decoder;
  #codec = "";
  /** The codec that the browser has refused, if it is the stream's. */
  unsupportedCodec = "";
  /** The rendition that is being decoded. */
  rendition = 0;
  hasPicture = false;
  /** @type {VideoEvent[]} */
  #queue = [];
  /** @type {VideoFrame[]} */
  #decoded = [];
  #position = -Infinity;
  #canvas;
  #context;
  #statistics;

  /**
   * @param {HTMLCanvasElement} canvas
   * @param {Statistics} statistics
   */
  constructor(canvas, statistics) {
    this.#canvas = canvas;
    this.#context = canvas.getContext("2d", { alpha: false });
    this.#statistics = statistics;
  }

  /** @param {VideoEvent} picture */
  addPicture(picture) {
    this.#statistics.receivedPictureCount += 1;
    if (this.#queue.length >= MAX_QUEUED_COUNT) {
      this.discardMedia();
    }
    this.#queue.push(picture);
  }

  discardMedia() {
    this.#closeDecoder();
    this.#queue = [];
    this.#decoded.splice(0).forEach((frame) => frame.close());
  }

  clearPicture() {
    this.#context?.clearRect(0, 0, this.#canvas.width, this.#canvas.height);
    this.hasPicture = false;
  }

  /** @param {number} position The presentation time that is due, in ms. */
  advance(position) {
    this.#position = position;
    const dueCount = this.#decoded.findLastIndex((frame) => frame.timestamp / 1000 <= position) + 1;
    const dueFrames = this.#decoded.splice(0, dueCount);
    const frame = dueFrames.at(-1) ?? (this.hasPicture ? undefined : this.#decoded[0]);
    if (frame) {
      this.#drawFrame(frame);
    }
    dueFrames.forEach((frame) => frame.close());
    this.#feedDecoder();
  }

  #feedDecoder() {
    if ((this.#queue[0]?.timestamp ?? Infinity) / 1000 < this.#position - MAX_LAG_MS) {
      const keyframeIndex = this.#queue.findLastIndex(
        ({ codec, timestamp }) => codec !== undefined && timestamp / 1000 <= this.#position,
      );
      this.#queue.splice(0, Math.max(keyframeIndex, 0));
    }
    while (this.#decoded.length + (this.#decoder?.decodeQueueSize ?? 0) < MAX_DECODED_COUNT) {
      const picture = this.#queue.shift();
      if (!picture) {
        return;
      }
      this.#decodePicture(picture);
    }
  }

  /** @param {VideoEvent} picture */
  #decodePicture({ timestamp, rendition, codec, data }) {
    // A decoder closes itself before it reports an error.
    if (this.#decoder?.state === "closed") {
      return;
    }
    if (codec !== undefined && codec !== this.unsupportedCodec) {
      this.unsupportedCodec = "";
      this.#decoder ??= this.#createDecoder();
      if (codec !== this.#codec || rendition !== this.rendition) {
        this.#decoder.configure({ codec, optimizeForLatency: true });
        this.#codec = codec;
        this.rendition = rendition;
      }
    }
    try {
      this.#decoder?.decode(new EncodedVideoChunk({ type: codec === undefined ? "delta" : "key", timestamp, data }));
    } catch {
      // A browser may refuse a recovery point as a keyframe.
      this.#handleError();
    }
  }

  #createDecoder() {
    const decoder = new VideoDecoder({
      output: (frame) => {
        this.#statistics.decodedPictureCount += 1;
        this.#decoded.push(frame);
        // Some decoders return B-frames in decoding order.
        this.#decoded.sort((first, second) => first.timestamp - second.timestamp);
        if (!this.hasPicture || frame.timestamp / 1000 <= this.#position) {
          this.advance(this.#position);
        }
      },
      error: async () => {
        const codec = this.#codec;
        this.#handleError();
        // Browsers differ in the error that they report for a codec which they lack.
        if (!(await VideoDecoder.isConfigSupported({ codec })).supported) {
          this.unsupportedCodec = codec;
        }
      },
    });
    return decoder;
  }

  /** Video resumes at the next keyframe, with a new decoder. */
  #handleError() {
    this.#statistics.decoderErrorCount += 1;
    this.#closeDecoder();
  }

  #closeDecoder() {
    if (this.#decoder && this.#decoder.state !== "closed") {
      this.#decoder.close();
    }
    this.#decoder = undefined;
    this.#codec = "";
  }

  /** @param {VideoFrame} frame */
  #drawFrame(frame) {
    this.hasPicture = true;
    if (document.hidden) {
      return;
    }
    if (this.#canvas.width !== frame.displayWidth || this.#canvas.height !== frame.displayHeight) {
      this.#canvas.width = frame.displayWidth;
      this.#canvas.height = frame.displayHeight;
    }
    this.#context?.drawImage(frame, 0, 0);
    this.#statistics.shownPictureCount += 1;
  }
}
