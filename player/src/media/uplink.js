// A worker's outgoing media: it takes samples from the capture worklet and pictures from the page, and encodes both at
// the rate that the link carries.

/** @import { Content, PictureEncoder } from "./video-encoder.js" */

import { MicrophoneEncoder } from "./audio-encoder.js";

/** The rate of all media until the link has stated one. */
const INITIAL_BITRATE = 250_000;
/** After an interruption, a tunnel has one session at first, which carries little under loss. It opens the others in this time. */
const RESUMPTION_DURATION_MS = 4000;
const MAX_RESUMPTION_BITRATE = 150_000;

/**
 * @typedef {Pick<PictureEncoder, "pictureIntervalMs" | "isBusy" | "setBitrate" | "requestKeyframe" | "close">
 *   & { encodePicture(frame: VideoFrame, timestampUs: number): unknown }} VideoOutput
 */

/**
 * @typedef {object} MediaSink
 * @property {(timestampUs: number, packet: Uint8Array, nominalLength: number) => void} sendAudio
 * @property {(content: Content) => VideoOutput} createVideoEncoder
 * @property {() => boolean} isBacklogged No picture is captured while it returns true.
 * @property {() => void} requestPicture Makes the page call `addPicture` once.
 */

/** It captures from its construction until `close`. */
export class Uplink {
  #bitrate = INITIAL_BITRATE;
  /** @type {VideoOutput | undefined} */
  #video;
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #timer;
  #maxBitrate = Infinity;
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #resumptionTimer;
  #isPictureRequested = false;
  #pictureTimestampUs = -Infinity;
  #audio;
  #sink;

  /**
   * @param {MessagePort} capturePort
   * @param {MediaSink} sink
   */
  constructor(capturePort, sink) {
    this.#audio = new MicrophoneEncoder(capturePort, sink.sendAudio);
    this.#sink = sink;
  }

  /** @param {number} bitrate Of all tracks together. */
  setBitrate(bitrate) {
    this.#bitrate = bitrate;
    this.#video?.setBitrate(Math.min(bitrate, this.#maxBitrate) - this.#audio.bitrate);
  }

  /** @param {boolean} isInterrupted The video resumes at a low rate, because the link's last one was that of other sessions. */
  setInterrupted(isInterrupted) {
    const limitBitrate = (/** @type {number} */ maxBitrate) => {
      this.#maxBitrate = maxBitrate;
      this.setBitrate(this.#bitrate);
    };
    clearTimeout(this.#resumptionTimer);
    if (isInterrupted) {
      limitBitrate(MAX_RESUMPTION_BITRATE);
    } else {
      this.#resumptionTimer = setTimeout(limitBitrate, RESUMPTION_DURATION_MS, Infinity);
    }
  }

  /** @param {number} bitrate */
  setAudioBitrate(bitrate) {
    this.#audio.bitrate = bitrate;
  }

  /** @param {Content | undefined} content */
  setVideo(content) {
    this.#video?.close();
    clearTimeout(this.#timer);
    this.#video = content && this.#sink.createVideoEncoder(content);
    this.setBitrate(this.#bitrate);
    this.#runTimer(performance.now());
  }

  /** Returns the timestamp of what is captured now. */
  getTimestampUs() {
    return Math.max(this.#audio.getTimestampUs(), this.#pictureTimestampUs);
  }

  requestKeyframe() {
    this.#video?.requestKeyframe();
  }

  /** @param {VideoFrame | undefined} frame It stays open. */
  addPicture(frame) {
    this.#isPictureRequested = false;
    if (frame) {
      // The audio clock can step back by its jitter.
      this.#pictureTimestampUs = Math.max(this.getTimestampUs(), this.#pictureTimestampUs + 1000);
      this.#video?.encodePicture(frame, this.#pictureTimestampUs);
    }
  }

  close() {
    this.setVideo(undefined);
    this.#audio.close();
  }

  /**
   * The worker sets the pace, because a page is hidden while it shares another window, and then has no timers.
   * @param {number} dueTime
   */
  #runTimer(dueTime) {
    if (!this.#video) {
      return;
    }
    if (!this.#isPictureRequested && !this.#video.isBusy && !this.#sink.isBacklogged()) {
      this.#isPictureRequested = true;
      this.#sink.requestPicture();
    }
    const nextTime = Math.max(dueTime + this.#video.pictureIntervalMs, performance.now());
    this.#timer = setTimeout(() => this.#runTimer(nextTime), nextTime - performance.now());
  }
}
