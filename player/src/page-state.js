// Chooses the state that the page shows, from the viewer's state and from what the page receives and decodes.

/** @import { Playback } from "./playback.js" */

import { MAX_PICTURE_INTERVAL_MS } from "./playback.js";

/** Sound without a picture is explained after this long. A joiner may wait for a keyframe. */
const FIRST_PICTURE_TIMEOUT_MS = 3000;
/** When video resumes, the relay waits for a keyframe. Only a longer wait is the connection's fault. */
const VIDEO_START_TIMEOUT_MS = 10_000;
/** After an outage, a relay answers up to this long before its frames arrive. */
const RESUME_TIMEOUT_MS = 3000;
/** The viewer reports a pause after this long without a frame. */
const VIEWER_PAUSE_TIMEOUT_MS = 1000;
/** The site is reported if the worker has not started after this long. */
const LOAD_TIMEOUT_MS = 8000;

export class PageState {
  /** The viewer's state. */
  #name = "loading";
  #since = 0;
  isFinal = false;
  /** The formats that no browser decodes, by track. An entry goes when a playable frame arrives. */
  unsupportedFormats = { audio: "", video: "", stream: "" };
  tracks = { hasAudio: true, hasVideo: true };
  /** Whether the publisher states a title or a start time. */
  isAnnounced = false;
  /** Whether the current publisher has sent media. */
  hasStarted = false;
  /** Whether the page has shown the current publisher's announcement. */
  #wasWaiting = false;
  #isVideoOff = false;
  /** When the user last turned the video on. */
  #videoOnTime = -Infinity;
  /** When a relay last answered again after an outage. */
  #reconnectionTime = -Infinity;
  /** The picture is out of date if it was presented before this time. */
  #stalePictureTime = -Infinity;
  #playback;

  /** @param {Playback} playback */
  constructor(playback) {
    this.#playback = playback;
  }

  /**
   * @param {string} name
   * @param {boolean} isFinal
   */
  setViewerState(name, isFinal) {
    const now = performance.now();
    if (this.#name === "reconnecting") {
      this.#reconnectionTime = now;
      if (now > this.#playback.video.presentationTime + this.#playback.pictureTimeoutMs) {
        this.#stalePictureTime = now;
      }
    }
    this.hasStarted ||= name === "playing";
    [this.#name, this.#since, this.isFinal] = [name, now, isFinal];
  }

  /** Forgets what the previous publisher has sent. */
  handleIncarnation() {
    [this.hasStarted, this.#wasWaiting] = [false, false];
  }

  get hasBroadcastEnded() {
    return this.#name === "broadcast-ended";
  }

  /** @param {boolean} isOff */
  setVideoOff(isOff) {
    if (this.#isVideoOff && !isOff) {
      this.#videoOnTime = performance.now();
    }
    this.#isVideoOff = isOff;
  }

  /** Whether frames arrive as often as the stream has them. */
  get isPlaying() {
    const { hasBufferedMedia, isVideoOnly, pictureAgeMs, pictureTimeoutMs } = this.#playback;
    const isBetweenFrames = hasBufferedMedia || (isVideoOnly && pictureAgeMs < pictureTimeoutMs);
    return this.#name === "playing" || this.#name === "audio-only" || (this.#isIdle && isBetweenFrames);
  }

  /** Returns a key of `STATE_TEXTS`. */
  getShownName() {
    const now = performance.now();
    if (this.#name === "loading" && now >= LOAD_TIMEOUT_MS) {
      return "site-unavailable";
    }
    if (this.hasBroadcastEnded && this.#wasWaiting && !this.hasStarted) {
      return "broadcast-cancelled";
    }
    if (this.isPlaying) {
      return this.#getPlayingName(now);
    }
    return this.#isIdle ? this.#getIdleName(now) : this.#name;
  }

  /** Whether a relay may answer, but no frame arrives. */
  get #isIdle() {
    return this.#name === "paused" || this.#name === "connecting";
  }

  /** @param {number} now */
  #getIdleName(now) {
    const { isVideoOnly, pictureAgeMs, pictureIntervalMs, video } = this.#playback;
    if (now < this.#reconnectionTime + RESUME_TIMEOUT_MS) {
      return "reconnecting";
    }
    if (this.isAnnounced && !this.hasStarted) {
      this.#wasWaiting = true;
      return "waiting";
    }
    // Without audio, no frame arrives while the video is off. The viewer is "connecting" if the publisher keeps sending.
    if (!this.tracks.hasAudio && this.#isVideoOff) {
      return "video-off";
    }
    // Slides are too rare for that, so they leave the viewer paused.
    const mayBeSending = this.#name === "connecting" || pictureIntervalMs >= VIEWER_PAUSE_TIMEOUT_MS;
    if (
      !this.tracks.hasAudio &&
      !video.hasPicture &&
      mayBeSending &&
      now < this.#videoOnTime + VIDEO_START_TIMEOUT_MS
    ) {
      return "video-starting";
    }
    // A shared screen sends nothing while it does not change.
    return isVideoOnly && video.hasPicture && pictureAgeMs < MAX_PICTURE_INTERVAL_MS ? "still-video" : this.#name;
  }

  /** @param {number} now */
  #getPlayingName(now) {
    const { hasVideoStopped, video } = this.#playback;
    const isAudioOnly = this.#name === "audio-only";
    if (this.unsupportedFormats.stream) {
      return "unsupported-stream";
    }
    if (this.#isVideoOff) {
      return "video-off";
    }
    if (this.unsupportedFormats.video || video.unsupportedCodec) {
      return "unsupported-video";
    }
    if (!this.tracks.hasVideo) {
      return "no-video";
    }
    if (video.presentationTime < this.#stalePictureTime && now < this.#stalePictureTime + VIDEO_START_TIMEOUT_MS) {
      return "video-starting";
    }
    if (video.hasPicture) {
      return isAudioOnly ? "audio-only" : hasVideoStopped ? "still-picture" : "playing";
    }
    const deadline = Math.max(this.#videoOnTime + VIDEO_START_TIMEOUT_MS, this.#since + FIRST_PICTURE_TIMEOUT_MS);
    if (!this.tracks.hasAudio || now < deadline) {
      return "video-starting";
    }
    return isAudioOnly ? "audio-only" : "no-video";
  }
}
