// Decodes pictures shortly before they are due, and draws them.

/** @import { PictureStatistics, VideoEvent } from "./messages.js" */

/** A hardware decoder stalls when the page holds many of its pictures. */
const MAX_DECODED_COUNT = 5;
/** The most coded pictures that wait: 10 s at 60 a second. */
const MAX_QUEUED_COUNT = 600;
/** A decoder that is this far behind the position skips to a keyframe. */
const MAX_LAG_MS = 1000;
/** If no queued keyframe is an entry point, only one that is this far behind a due keyframe skips, to the next that the viewer prepares. */
const MAX_RECOVERY_POINT_LAG_MS = 5000;
/** A black H.264 IDR picture of 16 × 16 pixels, with its parameter sets. */
const PRIMING_PICTURE = Uint8Array.from(
  "000000016742c00ad91ec044000003000400000300c83c4899200000000168cb83cb200000016588840af2628000a7be".match(/../g) ?? [],
  (digits) => parseInt(digits, 16),
);
/** No picture of a stream has a negative timestamp. */
const PRIMING_TIMESTAMP = -1;
/** The format is reported as unsupported after this many decoders have failed without a picture. */
const MAX_FAILED_START_COUNT = 2;

/**
 * Returns whether the first slice of the H.264 picture `data` belongs to an IDR picture.
 * @param {Uint8Array} data
 */
function isIdrPicture(data) {
  for (let index = data.indexOf(1); index >= 0; index = data.indexOf(1, index + 1)) {
    const type = (data[index + 1] ?? 0) & 0x1f;
    if (data[index - 1] === 0 && data[index - 2] === 0 && type >= 1 && type <= 5) {
      return type === 5;
    }
  }
  return false;
}

/**
 * Returns whether decoding can continue at `picture` without the earlier ones. Any other H.264 keyframe may fail the decoder.
 * @param {VideoEvent} picture
 */
function isEntryPoint({ codec, isResumption, data }) {
  return codec !== undefined && (isResumption || !codec.startsWith("avc1") || isIdrPicture(data));
}

export class VideoTrack {
  /** @type {VideoDecoder | undefined} */
  #decoder;
  #codec = "";
  /** The codec that the browser has refused, if it is the stream's. */
  #refusedCodec = "";
  #streamCodec = "";
  #failedStartCount = 0;
  #hasDecoderOutput = false;
  #isEnabled = true;
  /** The rendition that is being decoded. */
  rendition = 0;
  hasPicture = false;
  /** When the current picture became due, on the page's clock. */
  presentationTime = -Infinity;
  /** The timestamp of the picture on the canvas, in microseconds. */
  drawnTimestamp = -Infinity;
  /** A canvas that is part of a broadcast needs its pictures in a hidden page too. */
  drawsWhenHidden = false;
  /** Makes the viewer prepare the next keyframe as an entry point, which an open GOP and intra refresh need. */
  requireKeyframe = () => {};
  #needsEntryPoint = false;
  /** Whether the track has given up its queue, and no entry point has arrived since. */
  #isSkipping = false;
  /** @type {VideoEvent[]} */
  #queue = [];
  /** @type {VideoFrame[]} */
  #decoded = [];
  /**
   * The current picture, if it became due while the page was hidden.
   * @type {VideoFrame | undefined}
   */
  #undrawnFrame;
  #position = -Infinity;
  #canvas;
  #context;
  #statistics;

  /**
   * @param {HTMLCanvasElement} canvas
   * @param {PictureStatistics} statistics
   */
  constructor(canvas, statistics) {
    this.#canvas = canvas;
    this.#context = canvas.getContext("2d", { alpha: false });
    this.#statistics = statistics;
  }

  /** The stream's format if the browser cannot decode it, or else empty. */
  get unsupportedCodec() {
    if (this.#refusedCodec || this.#failedStartCount < MAX_FAILED_START_COUNT) {
      return this.#refusedCodec;
    }
    return this.#streamCodec.startsWith("avc1") ? "H.264 whose keyframes the decoder rejects" : this.#streamCodec;
  }

  /**
   * Returns whether `picture` belongs to a backlog that the track cannot keep, so that playback must skip to it.
   * @param {VideoEvent} picture
   */
  isExcessive(picture) {
    return this.#queue.length >= MAX_QUEUED_COUNT || (this.#isSkipping && !isEntryPoint(picture));
  }

  /**
   * A disabled track draws nothing, so that no old picture is shown when it is enabled again.
   * @param {boolean} isEnabled
   */
  setEnabled(isEnabled) {
    this.#isEnabled = isEnabled;
    if (!isEnabled) {
      this.clearPicture();
    }
  }

  /** Forgets the video of a stream that no longer has any. */
  removeTrack() {
    this.discardMedia();
    this.clearPicture();
    this.#refusedCodec = "";
    this.#failedStartCount = 0;
  }

  /** @param {VideoEvent} picture */
  addPicture(picture) {
    this.#statistics.receivedPictureCount += 1;
    if (this.#queue.length >= MAX_QUEUED_COUNT) {
      const entryIndex = this.#queue.findLastIndex(isEntryPoint);
      const lastGop = entryIndex > 0 ? this.#queue.slice(entryIndex) : [];
      this.discardMedia();
      this.#queue = lastGop;
      if (lastGop.length === 0 && !isEntryPoint(picture)) {
        this.#isSkipping = true;
        this.#awaitEntryPoint();
      }
    }
    this.#isSkipping &&= !isEntryPoint(picture);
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
    this.drawnTimestamp = -Infinity;
    this.#undrawnFrame?.close();
    this.#undrawnFrame = undefined;
  }

  /** @param {number} position The presentation time that is due, in ms. */
  advance(position) {
    this.#position = position;
    const dueCount = this.#decoded.findLastIndex((frame) => frame.timestamp / 1000 <= position) + 1;
    const dueFrames = this.#decoded.splice(0, dueCount);
    const frame = dueFrames.at(-1) ?? (this.hasPicture ? undefined : this.#decoded[0]);
    if (frame && this.#isEnabled) {
      this.hasPicture = true;
      this.presentationTime = performance.now();
      this.#undrawnFrame?.close();
      this.#undrawnFrame = frame.clone();
    }
    if (this.#undrawnFrame && (this.drawsWhenHidden || !document.hidden)) {
      this.#drawFrame(this.#undrawnFrame);
      this.#undrawnFrame.close();
      this.#undrawnFrame = undefined;
    }
    dueFrames.forEach((frame) => frame.close());
    this.#feedDecoder();
  }

  #feedDecoder() {
    const lagMs = this.#position - (this.#queue[0]?.timestamp ?? Infinity) / 1000;
    if (lagMs > MAX_LAG_MS) {
      const dueKeyframes = this.#queue.filter(({ codec, timestamp }) => codec && timestamp / 1000 <= this.#position);
      const entryPoint = dueKeyframes.findLast(isEntryPoint);
      if (entryPoint) {
        this.#queue.splice(0, this.#queue.indexOf(entryPoint));
      } else if (this.#getQueueOffsetMs(dueKeyframes.at(-1)) > MAX_RECOVERY_POINT_LAG_MS) {
        // After a stall of the page, the position is ahead only until the late pictures have arrived.
        this.#isSkipping = !this.#queue.some(isEntryPoint);
        this.#awaitEntryPoint();
      }
    }
    while (this.#decoded.length + (this.#decoder?.decodeQueueSize ?? 0) < MAX_DECODED_COUNT) {
      const picture = this.#queue.shift();
      if (!picture) {
        return;
      }
      this.#needsEntryPoint &&= !isEntryPoint(picture);
      if (!this.#needsEntryPoint) {
        this.#decodePicture(picture);
      } else if (picture.codec !== undefined) {
        // The keyframe that answered the request may have been discarded.
        this.requireKeyframe();
      }
    }
  }

  /** @param {VideoEvent | undefined} picture */
  #getQueueOffsetMs(picture) {
    return (Number(picture?.timestamp) - Number(this.#queue[0]?.timestamp)) / 1000;
  }

  /** Skips the pictures before the next entry point, including those that the viewer has passed on already. */
  #awaitEntryPoint() {
    if (!this.#needsEntryPoint) {
      this.#needsEntryPoint = true;
      this.requireKeyframe();
    }
  }

  /** @param {VideoEvent} picture */
  #decodePicture({ timestamp, rendition, codec, data }) {
    // A decoder closes itself before it reports an error.
    if (this.#decoder?.state === "closed") {
      return;
    }
    if (codec !== undefined && codec !== this.#refusedCodec) {
      this.#refusedCodec = "";
      this.#streamCodec = codec;
      this.#decoder ??= this.#createDecoder();
      if (codec !== this.#codec || rendition !== this.rendition) {
        this.#decoder.configure({ codec, optimizeForLatency: true });
        this.#codec = codec;
        this.rendition = rendition;
      }
    }
    try {
      if (codec === undefined) {
        this.#decoder?.decode(new EncodedVideoChunk({ type: "delta", timestamp, data }));
      } else {
        this.#decodeKeyframe(codec, { timestamp, data });
      }
    } catch {
      this.#handleError();
    }
  }

  /**
   * WebCodecs starts H.264 only at an IDR picture, but the keyframes of intra refresh are recovery points.
   * Those follow `PRIMING_PICTURE`, in a software decoder, which tolerates their missing references.
   * @param {string} codec
   * @param {Pick<VideoEvent, "timestamp" | "data">} keyframe
   */
  #decodeKeyframe(codec, keyframe) {
    try {
      this.#decoder?.decode(new EncodedVideoChunk({ type: "key", ...keyframe }));
    } catch (error) {
      if (!codec.startsWith("avc1")) {
        throw error;
      }
      this.#decoder?.configure({ codec, optimizeForLatency: true, hardwareAcceleration: "prefer-software" });
      this.#decoder?.decode(
        new EncodedVideoChunk({ type: "key", timestamp: PRIMING_TIMESTAMP, data: PRIMING_PICTURE }),
      );
      this.#decoder?.decode(new EncodedVideoChunk({ type: "delta", ...keyframe }));
    }
  }

  #createDecoder() {
    const decoder = new VideoDecoder({
      output: (frame) => {
        if (frame.timestamp === PRIMING_TIMESTAMP) {
          return frame.close();
        }
        this.#failedStartCount = 0;
        this.#hasDecoderOutput = true;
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
          this.#refusedCodec = codec;
        }
      },
    });
    return decoder;
  }

  /** Video resumes at the next entry point, with a new decoder. */
  #handleError() {
    this.#statistics.decoderErrorCount += 1;
    this.#failedStartCount += this.#hasDecoderOutput ? 0 : 1;
    this.#awaitEntryPoint();
    this.#closeDecoder();
  }

  #closeDecoder() {
    if (this.#decoder && this.#decoder.state !== "closed") {
      this.#decoder.close();
    }
    this.#decoder = undefined;
    this.#hasDecoderOutput = false;
    this.#codec = "";
  }

  /** @param {VideoFrame} frame */
  #drawFrame(frame) {
    if (this.#canvas.width !== frame.displayWidth || this.#canvas.height !== frame.displayHeight) {
      this.#canvas.width = frame.displayWidth;
      this.#canvas.height = frame.displayHeight;
    }
    this.#context?.drawImage(frame, 0, 0);
    this.drawnTimestamp = frame.timestamp;
    this.#statistics.shownPictureCount += 1;
  }
}
