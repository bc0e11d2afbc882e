// The studio's decisions, in simulated time: which of a guest's media is aired, and which renditions are encoded.

import assert from "node:assert/strict";
import { test } from "node:test";

import { AirGate } from "../src/studio/air-gate.js";
import { BitrateBudget } from "../src/studio/bitrate-budget.js";
import { RenditionEncoder, planRenditions } from "../src/studio/renditions.js";

/** @import { AudioEvent } from "../src/messages.js" */

test("a guest's sound passes only from the timestamp that confirms the current request", () => {
  let [request, discardCount] = [0, 0];
  const gate = new AirGate({
    tellGuest: (number) => (request = number),
    discardAudio: () => discardCount++,
    tellPage() {},
  });
  const listPassed = () =>
    [1, 2, 3].filter((timestamp) => gate.filterEvent(/** @type {AudioEvent} */ ({ type: "audio", timestamp }), 1000));
  const confirmRequest = (/** @type {number} */ request) =>
    gate.filterEvent({ type: "airConfirmation", request, startTimestampUs: 2 }, 1000);
  assert.deepEqual(listPassed(), [1, 2, 3]);
  gate.setHasProgram(true);
  assert.deepEqual([listPassed(), discardCount, gate.silenceTime], [[], 1, 1500]);
  // A guest cannot put themselves on air.
  confirmRequest(request);
  assert.deepEqual(listPassed(), []);

  gate.setOnAir(true);
  const firstRequest = request;
  assert.deepEqual(listPassed(), []);
  confirmRequest(firstRequest);
  assert.deepEqual(listPassed(), [2, 3]);
  discardCount = 0;
  gate.setOnAir(false);
  confirmRequest(request);
  assert.deepEqual([listPassed(), discardCount], [[], 1]);
  gate.setOnAir(true);
  confirmRequest(firstRequest);
  assert.deepEqual(listPassed(), []);
  confirmRequest(request);
  gate.filterEvent({ type: "incoming", invite: "", callIndex: 2 }, 1000);
  assert.deepEqual(listPassed(), []);
});

test("the renditions fit the bitrate, and do not alternate at a threshold", () => {
  let count = 0;
  const plans = [300, 480, 520, 420, 1600, 1800, 1600, 5000, 390].map((kbps) => {
    const plan = planRenditions(kbps * 1000, count);
    count = plan.size;
    return [...plan].map(([number, bitrate]) => `${number}:${bitrate / 1000}`).join(" ");
  });
  assert.deepEqual(plans, [
    "1:300",
    "1:480",
    "1:120 3:400",
    "1:120 3:300",
    "1:120 3:1200",
    "1:120 2:450 3:1200",
    "1:120 2:450 3:1030",
    "1:120 2:450 3:1200",
    "1:390",
  ]);
});

test("an estimate lowers the budget only if the encoders fill it, or the link is behind", () => {
  /** @type {(outputKbps: number, isBacklogged: boolean) => number[]} */
  const listBudgets = (outputKbps, isBacklogged) => {
    const budget = new BitrateBudget(1000);
    budget.recordEstimate(1500, 200_000);
    return [2, 3, 4, 5].map((second) => {
      budget.recordOutput(outputKbps * 125);
      return budget.updateBitrate(second * 1000, isBacklogged) / 1000;
    });
  };
  assert.deepEqual(listBudgets(100, false), [1000, 1000, 1000, 1000]);
  assert.deepEqual(listBudgets(900, false), [1000, 1000, 1000, 200]);
  assert.deepEqual(listBudgets(100, true), [200, 200, 200, 200]);
});

test("renditions leave together, answer a keyframe request, and survive an encoder that drops or delays", (context) => {
  let now = 1000;
  context.mock.method(performance, "now", () => now);
  /** @type {FakeEncoder[]} */
  const encoders = [];
  class FakeEncoder {
    encodeQueueSize = 0;
    /** @type {object[]} */
    chunks = [];
    /** @param {{ output(chunk: object): void }} callbacks */
    constructor({ output }) {
      this.flushChunks = () => this.chunks.splice(0).forEach((chunk) => output(chunk));
      encoders.push(this);
    }
    configure() {}
    close() {}
    /** @type {(frame: VideoFrame, options: VideoEncoderEncodeOptions) => void} */
    encode = ({ timestamp }, { keyFrame }) =>
      void this.chunks.push({ timestamp, type: keyFrame ? "key" : "delta", byteLength: 1, copyTo() {} });
  }
  class FakeFrame {
    /** @param {[unknown, object]} args */
    constructor(...[, options]) {
      Object.assign(this, options);
    }
    close() {}
  }
  Object.assign(globalThis, { VideoEncoder: FakeEncoder, VideoFrame: FakeFrame });
  /** @type {string[]} */
  const sent = [];
  const video = new RenditionEncoder("camera", {
    sendPicture: (_, encodings) =>
      sent.push(encodings.map(({ rendition, isKeyframe }) => `${rendition}${isKeyframe ? "K" : ""}`).join(" ")),
    stopRendition: (rendition) => sent.push(`stop ${rendition}`),
    handleFailure: assert.fail,
  });
  /**
   * Encodes `count` pictures, and returns what was sent.
   * @param {number} count
   * @param {FakeEncoder[]} workingEncoders
   */
  const encodePictures = (count, workingEncoders = encoders) => {
    for (let index = 0; index < count; index++, now += 34) {
      video.encodePicture(/** @type {VideoFrame} */ ({ displayWidth: 1280, displayHeight: 720 }), now * 1000);
      workingEncoders.forEach((encoder) => encoder.flushChunks());
    }
    return sent.splice(0);
  };
  video.setBitrate(2_000_000);
  assert.deepEqual(encodePictures(4), ["1K 2K 3K", "2 3", "1 2 3", "2 3"]);
  encodePictures(16);
  video.requestKeyframe();
  assert.deepEqual(encodePictures(2), ["1K 2K 3K", "2 3"]);

  assert.deepEqual(encodePictures(1, encoders.slice(0, 2)), []);
  encoders[2]?.chunks.pop();
  assert.deepEqual(encodePictures(1), ["1 2", "2 3"]);
  assert.deepEqual(encodePictures(7, encoders.slice(0, 2)), ["1 2"]);
  // No late picture is lost, since the following ones refer to it.
  assert.deepEqual(encodePictures(1).join(" ").match(/3/g)?.length, 8);
  video.setBitrate(300_000);
  assert.deepEqual(sent, ["stop 2", "stop 3"]);
});

test("heavy loss limits the budget until it has clearly ended", () => {
  const budget = new BitrateBudget(0);
  budget.recordEstimate(0, 3e6);
  const bitrates = [0.07, 0.15, 0.07, 0.02].map((loss, index) => budget.updateBitrate(1000 * (index + 1), false, loss));
  assert.deepEqual(bitrates, [3e6, 1.4e6, 1.4e6, 3e6]);
});
