// The state that the page shows, on a simulated clock.

import assert from "node:assert/strict";
import { test } from "node:test";

import { PageState } from "../src/page-state.js";
import { PACKET_DURATION_MS, Simulation, createPacket, createPicture } from "./simulation.js";

/** The viewer reports a pause after this long without a frame. */
const PLAYING_TIMEOUT_MS = 1000;

class PageSimulation extends Simulation {
  state = new PageState(this.playback);
  /**
   * The shown states, without repetitions.
   * @type {string[]}
   */
  names = [];

  /**
   * @param {string} name The viewer's state.
   * @param {number} durationMs
   */
  runInState(name, durationMs) {
    this.state.setViewerState(name, false);
    for (const endMs = this.now + durationMs; this.now < endMs;) {
      this.advanceUntil(this.now + PACKET_DURATION_MS);
      if (this.names.at(-1) !== this.state.getShownName()) {
        this.names.push(this.state.getShownName());
      }
    }
  }

  /**
   * Plays `count` pictures. With `hasAudio`, the audio of each interval arrives in one burst, as ffmpeg writes it.
   * @param {number} count
   * @param {number} intervalMs
   */
  playPictures(count, intervalMs, hasAudio = false) {
    this.state.tracks = { hasAudio, hasVideo: true };
    for (let index = 0; index < count; index++) {
      for (let time = this.now - intervalMs; hasAudio && time < this.now; time += PACKET_DURATION_MS) {
        this.playback.addFrame(createPacket(time));
      }
      this.playback.addFrame(createPicture(this.now, this.now, true));
      this.runInState("playing", Math.min(intervalMs, PLAYING_TIMEOUT_MS));
      if (intervalMs > PLAYING_TIMEOUT_MS) {
        this.runInState("paused", intervalMs - PLAYING_TIMEOUT_MS);
      }
    }
  }

  /** @param {boolean} isOff */
  setVideoOff(isOff) {
    this.playback.video.setEnabled(!isOff);
    this.state.setVideoOff(isOff);
  }
}

test("slides are not covered by the pause message until they stop", () => {
  for (const intervalMs of [2000, 9000]) {
    const page = new PageSimulation();
    page.playPictures(10, intervalMs);
    // The interval is unknown until the second slide.
    assert.deepEqual(page.names, ["playing", "still-video", "playing"]);
    page.runInState("paused", 11_000);
    assert.equal(page.names.at(-1), "paused");
  }
});

test("a shared screen that stops changing stays readable for 10 s", () => {
  const page = new PageSimulation();
  page.playPictures(50, 40);
  page.runInState("paused", 9000);
  assert.deepEqual(page.names, ["playing", "still-video"]);
  page.runInState("paused", 2000);
  assert.equal(page.names.at(-1), "paused");
});

test("audio that arrives in bursts is not shown as paused while it plays", () => {
  const page = new PageSimulation();
  page.playPictures(20, 2000, true);
  assert.deepEqual(page.names, ["playing"]);
  page.runInState("paused", 1000);
  assert.deepEqual(page.names, ["playing", "paused"]);
});

test("turning the video on waits for a picture only if the publisher sends", () => {
  for (const [viewerState, expectedName] of Object.entries({ paused: "paused", connecting: "video-starting" })) {
    const page = new PageSimulation();
    page.playPictures(50, 40);
    page.setVideoOff(true);
    page.runInState(viewerState, 6000);
    page.setVideoOff(false);
    page.runInState(viewerState, 5000);
    assert.deepEqual(page.names, ["playing", "video-off", expectedName]);
  }
});

test("the end of an outage blames no pause on the publisher, and waits for a new picture", () => {
  const page = new PageSimulation();
  page.playPictures(50, 40, true);
  page.runInState("reconnecting", 8000);
  page.runInState("paused", 1000);
  page.runInState("playing", 1500);
  page.playPictures(50, 40, true);
  assert.deepEqual(page.names, ["playing", "reconnecting", "video-starting", "playing"]);
});
