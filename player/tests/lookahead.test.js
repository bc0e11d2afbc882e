// The choice of VP8 for an H.264 encoder that delays its pictures.

import assert from "node:assert/strict";
import { test } from "node:test";

import { CALL_PROFILE, PictureEncoder } from "../src/media/video-encoder.js";

/**
 * Encodes 50 pictures with an H.264 encoder that holds `lookaheadCount`. Returns each output's timestamp, codec and frame rate.
 * @param {number} lookaheadCount
 * @param {boolean} isVp8Permitted
 * @param {"camera" | "screen"} content
 */
function listOutputs(lookaheadCount, isVp8Permitted, content = "camera") {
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
  /** @type {[number, boolean, number][]} */
  const outputs = [];
  /** @type {PictureEncoder} */
  const encoder = new PictureEncoder(
    content,
    CALL_PROFILE,
    (timestampUs, _isKeyframe, _picture, isVp8) =>
      void outputs.push([timestampUs, isVp8, Number(encoder.config?.framerate)]),
    assert.fail,
  );
  encoder.requestVp8 = () => isVp8Permitted;
  for (let index = 0; index < 50; index++) {
    encoder.encodePicture(/** @type {VideoFrame} */ ({ displayWidth: 640, displayHeight: 360 }), 1000 * index);
  }
  return outputs;
}

test("only an encoder that looks ahead changes to VP8, and only with the receiver's permission", () => {
  assert.deepEqual(listOutputs(40, true).at(-1), [49_000, true, 15]);
  assert.deepEqual(listOutputs(40, false).at(-1), [9000, false, 15]);
  assert.deepEqual(listOutputs(2, true).at(-1), [47_000, false, 15]);
});

test("a screen gets 30 pictures a second only from an H.264 encoder that looks ahead", () => {
  const outputs = [listOutputs(40, false, "screen"), listOutputs(40, true, "screen"), listOutputs(2, false, "screen")];
  assert.deepEqual(
    outputs.map((list) => list.at(-1)?.[2]),
    [30, 3, 3],
  );
});
