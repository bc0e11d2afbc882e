// The choice of VP8 for an H.264 encoder that delays its pictures.

import assert from "node:assert/strict";
import { test } from "node:test";

import { CALL_PROFILE, PictureEncoder } from "../src/media/video-encoder.js";

/**
 * Encodes 50 pictures with an H.264 encoder that holds `lookaheadCount`. Returns each output's timestamp and codec.
 * @param {number} lookaheadCount
 * @param {boolean} isVp8Permitted
 */
function listOutputs(lookaheadCount, isVp8Permitted) {
  class FakeEncoder {
    encodeQueueSize = 0;
    codec = "";
    /** @type {number[]} */
    heldTimestamps = [];
    constructor(/** @type {{ output(chunk: object): void }} */ { output }) {
      this.output = output;
    }
    configure = (/** @type {VideoEncoderConfig} */ { codec }) => (this.codec = codec);
    reset = () => (this.heldTimestamps = []);
    encode(/** @type {VideoFrame} */ frame) {
      if (this.heldTimestamps.push(frame.timestamp) > (this.codec === "vp8" ? 0 : lookaheadCount)) {
        this.output({ timestamp: this.heldTimestamps.shift(), type: "delta", byteLength: 1, copyTo() {} });
      }
    }
  }
  const FakeFrame = function (/** @type {unknown} */ _source, /** @type {object} */ timing) {
    return { ...timing, close() {} };
  };
  Object.assign(globalThis, { VideoEncoder: FakeEncoder, VideoFrame: FakeFrame });
  /** @type {[number, boolean][]} */
  const outputs = [];
  const encoder = new PictureEncoder(
    "camera",
    CALL_PROFILE,
    (timestampUs, _isKeyframe, _picture, isVp8) => outputs.push([timestampUs, isVp8]),
    assert.fail,
  );
  encoder.requestVp8 = () => isVp8Permitted;
  for (let index = 0; index < 50; index++) {
    encoder.encodePicture(/** @type {VideoFrame} */ ({ displayWidth: 640, displayHeight: 360 }), 1000 * index);
  }
  return outputs;
}

test("only an encoder that looks ahead changes to VP8, and only with the receiver's permission", () => {
  assert.deepEqual(listOutputs(40, true).at(-1), [49_000, true]);
  assert.deepEqual(listOutputs(40, false).at(-1), [9000, false]);
  assert.deepEqual(listOutputs(2, true).at(-1), [47_000, false]);
});
