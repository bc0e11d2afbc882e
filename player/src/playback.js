// Plays the audio and the video of a stream on one clock.

/** @import { AudioEvent, Statistics, VideoEvent } from "./messages.js" */

import { AudioTrack } from "./audio-track.js";
import { Timeline } from "./timeline.js";
import { VideoTrack } from "./video-track.js";

/** Steps of a track's decoding time beyond these mean a restarted encoder or a long pause. */
const MAX_BACKWARD_STEP_MS = 1000;
const MAX_FORWARD_STEP_MS = 5000;
/** The video has stopped after this much audio without a picture. */
const MAX_PICTURE_INTERVAL_MS = 5000;

export class Playback {
  #timeline = new Timeline();
  /** @type {{ audio?: number, video?: number }} */
  #lastTimes = {};
  /**
   * The presentation time of the first audio packet since the last picture.
   * @type {number | undefined}
   */
  #audioOnlySince;

  /**
   * @param {HTMLCanvasElement} canvas
   * @param {Statistics} statistics
   */
  constructor(canvas, statistics) {
    this.audio = new AudioTrack(statistics);
    this.video = new VideoTrack(canvas, statistics);
  }

  /** @param {AudioEvent | VideoEvent} frame */
  addFrame(frame) {
    // The presentation times of B-frames step back and forth by several picture intervals.
    const time = (frame.type === "video" ? frame.decodeTimestamp : frame.timestamp) / 1000;
    const { audio = -Infinity, video = -Infinity } = this.#lastTimes;
    // Video that resumes after a period of audio only is no step.
    const newestTime = Math.max(audio, video);
    if (time < (this.#lastTimes[frame.type] ?? time) - MAX_BACKWARD_STEP_MS) {
      this.discardMedia();
    } else if (time > newestTime + MAX_FORWARD_STEP_MS || this[frame.type].isQueueFull) {
      // A full queue cannot hold the timeline's delay, so playback skips ahead.
      // The video decoder stays, because the pictures after a pause may refer to those before it.
      this.#timeline = new Timeline();
      this.#audioOnlySince = undefined;
      this.audio.discardMedia();
    }
    this.#lastTimes[frame.type] = time;
    this.#timeline.recordFrame(performance.now(), time);
    if (frame.type === "audio") {
      this.#audioOnlySince ??= time;
      this.audio.addPacket(frame);
    } else {
      this.#audioOnlySince = undefined;
      this.video.addPicture(frame);
    }
  }

  get hasVideoStopped() {
    return (this.#lastTimes.audio ?? -Infinity) > (this.#audioOnlySince ?? Infinity) + MAX_PICTURE_INTERVAL_MS;
  }

  /** Plays what is due. Must be called every few tens of milliseconds. */
  advance() {
    const now = performance.now();
    const position = this.#timeline.getPosition(now);
    this.video.advance(this.audio.advance(position, now) ?? position);
  }

  discardMedia() {
    this.#timeline = new Timeline();
    this.#lastTimes = {};
    this.#audioOnlySince = undefined;
    this.audio.discardMedia();
    this.video.discardMedia();
  }
}
