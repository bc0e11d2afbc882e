// Plays the audio and the video of a stream: on one timeline if their timestamps agree, and otherwise each as it arrives.

/** @import { AudioEvent, Statistics, VideoEvent } from "./messages.js" */

import { AudioTrack } from "./audio-track.js";
import { Timeline } from "./timeline.js";
import { VideoTrack } from "./video-track.js";

/** A track's time has jumped if it steps back by more than this, or exceeds the expected step by more. */
const MAX_STEP_ERROR_MS = 1000;
/** After a longer step, the earlier frames say nothing about the delay. */
const MAX_FORWARD_STEP_MS = 5000;
/** The tracks have unrelated clocks if the video is further ahead of the audio than its queue can hold, */
const MAX_VIDEO_LEAD_MS = 4000;
/** or further behind than an encoder's lookahead explains. ffmpeg interleaves its tracks within 10 s. */
const MAX_VIDEO_LAG_MS = 12_000;
/** A track has stopped once the other has arrived without it for this long. */
const MAX_ABSENCE_MS = 5000;
/** Fewer late packets in a row may be those that a decoder has held through a gap of the stream. */
const MIN_LATE_OUTPUT_COUNT = 10;
/** A longer step between two pictures is a pause, and no frame rate. */
export const MAX_PICTURE_INTERVAL_MS = 10_000;

/** Relates the timestamps of one track to the page's clock. Times are in ms. */
class TrackClock {
  timeline = new Timeline();
  /** The decoding time of the newest frame, and the step to it. */
  time = NaN;
  step = 0;
  arrival = -Infinity;

  /**
   * Records a frame, and returns the direction in which the track's time has jumped, if it has.
   * @param {number} arrival
   * @param {number} time
   */
  recordFrame(arrival, time) {
    const step = time - this.time || 0;
    const maxStep = Math.min(Math.max(arrival - this.arrival, this.step) + MAX_STEP_ERROR_MS, MAX_FORWARD_STEP_MS);
    const jump = step < -MAX_STEP_ERROR_MS ? "backward" : step > maxStep ? "forward" : undefined;
    if (jump) {
      this.timeline = new Timeline();
    }
    Object.assign(this, { time, step, arrival });
    this.timeline.recordFrame(arrival, time);
    return jump;
  }

  /** Makes the newest frame the only one that determines the delay. */
  skipBacklog() {
    this.timeline = new Timeline();
    this.timeline.recordFrame(this.arrival, this.time);
  }
}

export class Playback {
  #audioClock = new TrackClock();
  #videoClock = new TrackClock();
  /** Whether the video follows the audio's timeline, which then also waits for the pictures. */
  #isSynchronized = false;
  /** What is added to the video's times, so that they keep rising for a decoder that continues. */
  #videoShiftMs = 0;
  /** When audio last arrived, whether or not the browser can play it. */
  #audioArrival = -Infinity;
  /** When the first audio since the last picture arrived. */
  #audioOnlySince = Infinity;
  #lateOutputCount = 0;
  /** The presentation time that is playing, in ms. */
  position = -Infinity;

  /**
   * @param {HTMLCanvasElement} canvas
   * @param {Statistics} statistics
   */
  constructor(canvas, statistics) {
    this.audio = new AudioTrack(statistics, (time) => this.#waitForDecoder(time));
    this.video = new VideoTrack(canvas, statistics);
  }

  /** @param {AudioEvent | VideoEvent} frame */
  addFrame(frame) {
    if (frame.type === "audio") {
      this.#addPacket(frame);
    } else {
      this.#addPicture(frame);
    }
  }

  recordAudioArrival() {
    const now = performance.now();
    // After a pause of both tracks, the audio may be the first to resume.
    this.#audioOnlySince = now > this.#audioArrival + MAX_ABSENCE_MS ? now : Math.min(this.#audioOnlySince, now);
    this.#audioArrival = now;
  }

  /** Whether audio has continued for some time without a picture. */
  get hasVideoStopped() {
    return this.#audioArrival > this.#audioOnlySince + MAX_ABSENCE_MS;
  }

  /** Whether pictures have continued for some time without audio. */
  get isVideoOnly() {
    return this.#videoClock.arrival > this.#audioArrival + MAX_ABSENCE_MS;
  }

  /** The time since the last picture arrived. */
  get pictureAgeMs() {
    return performance.now() - this.#videoClock.arrival;
  }

  /** The step between the last two pictures, or 0 if it shows no frame rate. */
  get pictureIntervalMs() {
    const { step } = this.#videoClock;
    return step > 0 && step <= MAX_PICTURE_INTERVAL_MS ? step : 0;
  }

  /** How long the next picture may take at the stream's frame rate. */
  get pictureTimeoutMs() {
    return 2 * this.pictureIntervalMs + MAX_STEP_ERROR_MS;
  }

  /** Whether frames have arrived that are not yet due. */
  get hasBufferedMedia() {
    const now = performance.now();
    return [this.#audioClock, this.#videoClock].some(({ timeline, time }) => timeline.getPosition(now) < time);
  }

  /** Plays what is due. Must be called every few tens of milliseconds. */
  advance() {
    const now = performance.now();
    const duePosition = this.#audioClock.timeline.getPosition(now);
    const audioPosition = this.audio.advance(duePosition, now) ?? duePosition;
    const videoPosition = this.#isSynchronized ? audioPosition : this.#videoClock.timeline.getPosition(now);
    this.position = now <= this.#audioClock.arrival + MAX_VIDEO_LAG_MS ? audioPosition : videoPosition;
    this.video.advance(videoPosition + this.#videoShiftMs);
  }

  discardMedia() {
    this.audio.discardMedia();
    this.video.discardMedia();
  }

  /** @param {AudioEvent} packet */
  #addPacket(packet) {
    this.recordAudioArrival();
    if (this.#audioClock.recordFrame(performance.now(), packet.timestamp / 1000) || this.audio.isQueueFull) {
      this.#isSynchronized = false;
      this.#skipAudioBacklog();
    }
    this.audio.addPacket(packet);
  }

  /** @param {VideoEvent} picture */
  #addPicture(picture) {
    // The presentation times of B-frames step back and forth by several picture intervals.
    const [now, time] = [performance.now(), picture.decodeTimestamp / 1000];
    if (this.#videoClock.recordFrame(now, time) === "backward") {
      if (picture.codec === undefined) {
        this.#videoShiftMs += 1 - this.#videoClock.step;
      } else {
        this.#videoShiftMs = 0;
        this.video.discardMedia();
      }
    }
    const leadMs = time - (this.#audioClock.time + now - this.#audioClock.arrival);
    const hasAudio = now <= this.#audioClock.arrival + MAX_VIDEO_LAG_MS;
    this.#isSynchronized = hasAudio && leadMs <= MAX_VIDEO_LEAD_MS && leadMs >= -MAX_VIDEO_LAG_MS;
    // A full queue cannot hold the timeline's delay, so playback skips ahead.
    const isExcessive = this.video.isExcessive(picture);
    if (isExcessive) {
      this.#videoClock.skipBacklog();
    }
    if (this.#isSynchronized) {
      if (isExcessive) {
        this.#skipAudioBacklog();
      }
      this.#audioClock.timeline.recordFrame(now, time);
    }
    this.#audioOnlySince = Infinity;
    this.video.addPicture({ ...picture, timestamp: picture.timestamp + Math.round(this.#videoShiftMs * 1000) });
  }

  /**
   * Raises the delay once packets keep being due before they are decoded, as on an overloaded device.
   * @param {number} time
   */
  #waitForDecoder(time) {
    const [now, { timeline }] = [performance.now(), this.#audioClock];
    this.#lateOutputCount = time < timeline.getPosition(now) ? this.#lateOutputCount + 1 : 0;
    if (this.#lateOutputCount >= MIN_LATE_OUTPUT_COUNT) {
      timeline.recordFrame(now, time);
    }
  }

  #skipAudioBacklog() {
    this.#audioClock.skipBacklog();
    this.audio.discardMedia();
  }
}
