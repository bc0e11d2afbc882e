// The parts of the player that need no browser.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";

import { Timeline } from "../src/timeline.js";
import { openTunnel } from "../src/tunnels.js";
import { VideoTrack } from "../src/video-track.js";

/**
 * Feeds a frame every 20 ms, and returns the playout delay after each.
 * @param {number} durationMs
 * @param {(time: number) => number} getArrival
 */
function listDelays(durationMs, getArrival) {
  const timeline = new Timeline();
  return Array.from({ length: durationMs / 20 }, (_, index) => {
    const arrival = getArrival(index * 20);
    timeline.recordFrame(arrival, index * 20);
    return arrival - timeline.getPosition(arrival);
  });
}

test("a joiner skips the media since the last keyframe", () => {
  for (const backlogSpeed of [Infinity, 1.35]) {
    const delays = listDelays(10_000, (time) => Math.max(time, 1800 + time / backlogSpeed));
    assert.ok(Number(delays[0]) > 1800 && Number(delays.at(-1)) < 500, `${delays}`);
  }
});

test("batches stall playback only at first, and an outage adds delay only for a while", () => {
  const delays = listDelays(60_000, (time) => (time > 10_000 && time < 12_000 ? 12_000 : Math.ceil(time / 200) * 200));
  assert.equal(new Set(delays.slice(50, 500)).size, 1);
  assert.ok(Number(delays[700]) > 2000 && Number(delays.at(-1)) < 700);
});

test("a WebTransport tunnel sends a whole burst, and drops what exceeds its queue", async () => {
  let writtenCount = 0;
  const writable = new WritableStream({ write: () => void (writtenCount += 1) }, { highWaterMark: 1 });
  class FakeWebTransport {
    closed = new Promise(() => {});
    datagrams = { writable, readable: new ReadableStream() };
  }
  Object.assign(globalThis, { WebTransport: FakeWebTransport });
  const listener = { handleOpened() {}, handleMessage() {}, handleClosed: () => assert.fail("the tunnel closed") };
  const tunnel = openTunnel("https://gateway.invalid/", [], listener);
  for (const [burstCount, expectedCount] of /** @type {const} */ ([
    [10, 10],
    [1000, 74],
    [10, 84],
  ])) {
    await setImmediate();
    Array.from({ length: burstCount }).forEach(() => tunnel.send(new Uint8Array(1)));
    await setImmediate();
    assert.equal(writtenCount, expectedCount);
  }
});

test("a slide that arrives while the page is hidden is drawn when the page is shown", () => {
  const page = { hidden: false };
  class FakeDecoder {
    decodeQueueSize = 0;
    /** @param {{ output(frame: object): void }} callbacks */
    constructor({ output }) {
      /** @param {object} chunk */
      this.decode = (chunk) => output({ ...chunk, clone: () => ({ ...chunk, close() {} }), close() {} });
    }
    configure() {}
  }
  Object.assign(globalThis, { document: page, VideoDecoder: FakeDecoder, EncodedVideoChunk: Object });
  /** @type {number[]} */
  const drawnTimestamps = [];
  const context = { drawImage: (/** @type {VideoFrame} */ frame) => drawnTimestamps.push(frame.timestamp) };
  const canvas = /** @type {HTMLCanvasElement} */ (/** @type {unknown} */ ({ getContext: () => context }));
  const track = new VideoTrack(canvas, /** @type {import("../src/messages.js").Statistics} */ ({}));
  for (const timestamp of [0, 1000, 2000]) {
    track.addPicture({
      type: "video",
      timestamp,
      decodeTimestamp: timestamp,
      rendition: 1,
      codec: "vp8",
      data: new Uint8Array(),
    });
    track.advance(timestamp);
    page.hidden = true;
  }
  page.hidden = false;
  track.advance(3000);
  track.advance(4000);
  assert.deepEqual(drawnTimestamps, [0, 2000]);
});
