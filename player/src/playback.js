// Plays the audio and the video of a stream on one clock.

/** @import { AudioEvent, Statistics, VideoEvent } from "./messages.js" */

import { AudioTrack } from "./audio-track.js";
import { Timeline } from "./timeline.js";
import { VideoTrack } from "./video-track.js";

/** Steps of a track's presentation time beyond these mean a restarted encoder or a long pause. B-frames step back. */
const MAX_BACKWARD_STEP_MS = 1000;
const MAX_FORWARD_STEP_MS = 5000;

export class Playback {
  #timeline = new Timeline();
  /** @type {{ audio?: number, video?: number }} */
  #lastTimes = {};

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
    const time = frame.timestamp / 1000;
    const { audio = -Infinity, video = -Infinity } = this.#lastTimes;
    // Video that resumes after a period of audio only is no step.
    const newestTime = Math.max(audio, video);
    if (
      time < (this.#lastTimes[frame.type] ?? time) - MAX_BACKWARD_STEP_MS ||
      time > newestTime + MAX_FORWARD_STEP_MS
    ) {
      this.discardMedia();
    }
    this.#lastTimes[frame.type] = time;
    this.#timeline.recordFrame(performance.now(), time);
    if (frame.type === "audio") {
      this.audio.addPacket(frame);
    } else {
      this.video.addPicture(frame);
    }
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
    this.audio.discardMedia();
    this.video.discardMedia();
  }
}
