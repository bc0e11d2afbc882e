// Playback on a simulated clock, with decoders that output at once.

import assert from "node:assert/strict";
import { test } from "node:test";

import { Playback } from "../src/playback.js";

/** @import { Statistics, VideoEvent } from "../src/messages.js" */

const TICK_INTERVAL_MS = 5;

class FakeVideoDecoder {
  decodeQueueSize = 0;
  /** @param {{ output(frame: object): void }} callbacks */
  constructor({ output }) {
    /** @param {object} chunk */
    this.decode = (chunk) => output({ ...chunk, clone: () => ({ ...chunk, close() {} }), close() {} });
  }
  configure() {}
  close() {}
}
Object.assign(globalThis, { document: {}, VideoDecoder: FakeVideoDecoder, EncodedVideoChunk: Object });

/**
 * @param {number} presentationMs
 * @param {number} decodeMs
 * @param {boolean} isKeyframe
 * @returns {VideoEvent}
 */
function createPicture(presentationMs, decodeMs, isKeyframe) {
  const timestamps = { timestamp: presentationMs * 1000, decodeTimestamp: decodeMs * 1000 };
  return { type: "video", ...timestamps, rendition: 1, ...(isKeyframe && { codec: "vp8" }), data: new Uint8Array() };
}

/**
 * Plays `arrivals` until 5 s after the last. Returns the clock and the presentation time of each drawn picture.
 * @param {import("node:test").TestContext} context
 * @param {{ arrivalMs: number, frame: VideoEvent }[]} arrivals
 */
function listDrawnPictures(context, arrivals) {
  let now = 0;
  const clock = context.mock.method(performance, "now", () => now);
  /** @type {{ drawMs: number, presentationMs: number }[]} */
  const pictures = [];
  /** @param {VideoFrame} frame */
  const drawImage = ({ timestamp }) => pictures.push({ drawMs: now, presentationMs: timestamp / 1000 });
  const canvas = /** @type {HTMLCanvasElement} */ (/** @type {unknown} */ ({ getContext: () => ({ drawImage }) }));
  const playback = new Playback(canvas, /** @type {Statistics} */ ({}));
  const advanceUntil = (/** @type {number} */ endMs) => {
    for (; now < endMs; now += TICK_INTERVAL_MS) {
      playback.advance();
    }
  };
  for (const { arrivalMs, frame } of arrivals) {
    advanceUntil(arrivalMs);
    playback.addFrame(frame);
  }
  advanceUntil(now + 5000);
  clock.mock.restore();
  return pictures;
}

test("B-frames that are reordered by seconds are all drawn, also after a restart of the encoder", (context) => {
  const presentationIndices = [0, 4, 2, 1, 3, 7, 5, 6];
  for (const intervalMs of [1000, 2000]) {
    const arrivals = [...presentationIndices, ...presentationIndices].map((presentationIndex, index) => ({
      arrivalMs: index * intervalMs,
      frame: createPicture((presentationIndex + 2) * intervalMs, (index % 8) * intervalMs, presentationIndex === 0),
    }));
    arrivals.slice(8).forEach((arrival) => (arrival.arrivalMs += 5000));
    const drawnIndices = listDrawnPictures(context, arrivals).map((picture) => picture.presentationMs / intervalMs - 2);
    const expectedIndices = [...presentationIndices.keys()];
    // The first picture is also drawn before it is due.
    assert.deepEqual(drawnIndices, [0, ...expectedIndices, ...expectedIndices]);
  }
});

test("the picture continues when an encoder catches up by more than the queue holds", (context) => {
  for (const { intervalMs, stallMs, gopLength } of [
    { intervalMs: 16, stallMs: 12_000, gopLength: 120 },
    { intervalMs: 16, stallMs: 10_000, gopLength: 500 },
    { intervalMs: 40, stallMs: 60_000, gopLength: 50 },
  ]) {
    const resumeMs = 60_000 + stallMs;
    const arrivals = Array.from({ length: (resumeMs + 25_000) / intervalMs }, (_, index) => {
      const timeMs = index * intervalMs;
      const frame = createPicture(timeMs, timeMs, index % gopLength === 0);
      return { arrivalMs: timeMs < 60_000 ? timeMs : Math.max(timeMs, resumeMs), frame };
    });
    const pictures = listDrawnPictures(context, arrivals).filter(({ drawMs }) => drawMs >= resumeMs);
    const gapsMs = pictures.map(({ drawMs }, index) => drawMs - (pictures[index - 1]?.drawMs ?? resumeMs));
    const maxGapMs = Math.max(...gapsMs);
    assert.ok(pictures.length > 0 && maxGapMs < 500, `no picture for ${maxGapMs} ms after a stall of ${stallMs} ms`);
  }
});

test("expected failure: skipping a backlog keeps the decoder, which an open GOP needs", (context) => {
  const close = context.mock.method(FakeVideoDecoder.prototype, "close");
  const frames = Array.from({ length: 700 }, (_, index) => createPicture(index * 16, index * 16, index % 120 === 0));
  const pictures = listDrawnPictures(
    context,
    frames.map((frame, index) => ({ arrivalMs: index && 100, frame })),
  );
  assert.ok(pictures.length < 600);
  assert.equal(close.mock.callCount(), 1, "the bug no longer shows");
});
