// The bitrate of a call's video around an interruption.

import assert from "node:assert/strict";
import { test } from "node:test";

import { Uplink } from "../src/media/uplink.js";

test("video resumes from an interruption at a low bitrate, and then follows the link again", (context) => {
  context.mock.timers.enable({ apis: ["setTimeout"] });
  Object.assign(globalThis, { AudioEncoder: Object, reportError: assert.ifError });
  let bitrate = 0;
  const video = {
    pictureIntervalMs: 1000,
    isBusy: true,
    setBitrate: (/** @type {number} */ value) => (bitrate = value),
  };
  const uplink = new Uplink(
    /** @type {any} */ ({ postMessage() {} }),
    /** @type {any} */ ({ createVideoEncoder: () => video }),
  );
  uplink.setVideo("camera");
  uplink.setInterrupted(false);
  uplink.setBitrate(1_200_000);
  const fullBitrate = bitrate;
  uplink.setInterrupted(true);
  context.mock.timers.tick(10_000);
  uplink.setInterrupted(false);
  context.mock.timers.tick(3000);
  uplink.setBitrate(1_200_000);
  assert.ok(bitrate <= 150_000 && fullBitrate > 1_100_000, `${bitrate} after ${fullBitrate}`);
  context.mock.timers.tick(1000);
  assert.equal(bitrate, fullBitrate);
});
