// Shows the other party's video in step with its sound, and knows why it cannot.

/** @import { PartyEvent } from "./messages.js" */

import { VideoTrack } from "../video-track.js";

/** A picture waits for its sound, but no longer than this behind the newest picture. */
const MAX_VIDEO_DELAY_MS = 500;
/** The jitter buffer reports several times within this. */
const PLAYOUT_TIMEOUT_MS = 500;
/** Video without a new picture for this long is hidden, so that it does not pass for live. */
const VIDEO_TIMEOUT_MS = 3000;

/** Totals since the page was loaded, and the current call's estimates. */
export const statistics = {
  relay: "",
  carrier: "",
  missingFrameCount: 0,
  receivedPictureCount: 0,
  decodedPictureCount: 0,
  shownPictureCount: 0,
  decoderErrorCount: 0,
  bitsPerSecond: 0,
  playout: { positionMs: NaN, delayMs: 0, playedMs: 0, concealedMs: 0 },
};

export class PeerPlayback {
  #playoutTime = -Infinity;
  #newestPictureMs = -Infinity;
  #hasPeerVideo = false;
  #unsupportedFormats = { audio: "", video: "", stream: "" };

  /**
   * @param {HTMLCanvasElement} canvas
   * @param {() => void} requireKeyframe
   */
  constructor(canvas, requireKeyframe) {
    this.video = new VideoTrack(canvas, statistics);
    this.video.requireKeyframe = requireKeyframe;
  }

  /** Whether the canvas has a recent picture. */
  get hasPicture() {
    return this.video.hasPicture && performance.now() < this.video.presentationTime + VIDEO_TIMEOUT_MS;
  }

  /**
   * Returns why the other party's media does not play, or an empty string.
   * @param {boolean} isConnected
   */
  describeProblem(isConnected) {
    const { audio, video, stream } = this.#unsupportedFormats;
    const format = audio || video || stream || this.video.unsupportedCodec;
    if (format) {
      return `This browser cannot play what the other side sends. Its format is ${format}.`;
    }
    const isStalled = isConnected && this.#hasPeerVideo && this.video.hasPicture && !this.hasPicture;
    return isStalled ? "The other side’s video does not get through at present." : "";
  }

  /** @param {PartyEvent} event */
  handleEvent(event) {
    switch (event.type) {
      case "video":
        this.#newestPictureMs = event.timestamp / 1000;
        this.#unsupportedFormats.video = "";
        return this.video.addPicture(event);
      case "tracks":
        this.#hasPeerVideo = event.hasVideo;
        return event.hasVideo || this.video.removeTrack();
      case "playout":
        this.#playoutTime = performance.now();
        return (statistics.playout = event);
      case "unsupported":
        return (this.#unsupportedFormats[event.track] = event.format);
      case "carrier":
        return (statistics.carrier = event.name);
      case "relay":
        return (statistics.relay = event.address);
      case "gap":
        return (statistics.missingFrameCount += event.frameCount);
      case "bitrate":
        return (statistics.bitsPerSecond = event.bitsPerSecond);
    }
  }

  /** Shows the picture that is due. Call it after each batch of events. */
  advancePlayback() {
    const now = performance.now();
    // It ignores the context's `outputLatency`: Firefox 153 deadlocked in pages that read it.
    const audioPositionMs = statistics.playout.positionMs + now - this.#playoutTime;
    const hasAudio = now < this.#playoutTime + PLAYOUT_TIMEOUT_MS && !Number.isNaN(audioPositionMs);
    this.video.advance(
      hasAudio ? Math.max(audioPositionMs, this.#newestPictureMs - MAX_VIDEO_DELAY_MS) : this.#newestPictureMs,
    );
  }

  /** Forgets the media of a call that has ended. */
  discardMedia() {
    this.#hasPeerVideo = false;
    this.#unsupportedFormats = { audio: "", video: "", stream: "" };
    this.video.removeTrack();
  }
}
