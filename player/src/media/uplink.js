// A worker's outgoing media: it takes samples from the capture worklet and pictures from the page, and encodes both at
// the rate that the link carries.

/** @import { Content } from "./video-encoder.js" */

import { MicrophoneEncoder } from "./audio-encoder.js";
import { PictureEncoder } from "./video-encoder.js";

/** The rate of all media until the link has stated one. */
const INITIAL_BITRATE = 250_000;
/** No picture is captured while the link is this far behind. Skipping one before the encoder costs no keyframe. */
const MAX_BACKLOG_MS = 120;

/**
 * @typedef {object} MediaSink
 * @property {(timestampUs: number, packet: Uint8Array, nominalLength: number) => void} sendAudio
 * @property {(timestampUs: number, isKeyframe: boolean, picture: Uint8Array) => boolean} sendPicture Returns whether it is sent.
 * @property {() => number} getBacklogMs
 * @property {() => void} requestPicture Makes the page call `addPicture` once.
 * @property {() => void} handleVideoFailure
 */

/** It captures from its construction until `close`. */
export class Uplink {
  #bitrate = INITIAL_BITRATE;
  /** @type {PictureEncoder | undefined} */
  #video;
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #timer;
  #isPictureRequested = false;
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
    this.#video?.setBitrate(bitrate - this.#audio.bitrate);
  }

  /** @param {number} bitrate */
  setAudioBitrate(bitrate) {
    this.#audio.bitrate = bitrate;
  }

  /** @param {Content | undefined} content */
  setVideo(content) {
    this.#video?.close();
    clearTimeout(this.#timer);
    this.#video =
      content &&
      new PictureEncoder(
        content,
        (...picture) => this.#sink.sendPicture(...picture) || this.requestKeyframe(),
        this.#sink.handleVideoFailure,
      );
    this.setBitrate(this.#bitrate);
    this.#runTimer(performance.now());
  }

  requestKeyframe() {
    this.#video?.requestKeyframe();
  }

  /** @param {VideoFrame | undefined} frame It stays open. */
  addPicture(frame) {
    this.#isPictureRequested = false;
    if (frame) {
      this.#video?.encodePicture(frame, this.#audio.getTimestampUs());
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
    if (!this.#isPictureRequested && !this.#video.isBusy && this.#sink.getBacklogMs() <= MAX_BACKLOG_MS) {
      this.#isPictureRequested = true;
      this.#sink.requestPicture();
    }
    const nextTime = Math.max(dueTime + this.#video.pictureIntervalMs, performance.now());
    this.#timer = setTimeout(() => this.#runTimer(nextTime), nextTime - performance.now());
  }
}
