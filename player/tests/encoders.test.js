// The pages' encoders on Chromium's WebCodecs, without a cluster.

import assert from "node:assert/strict";
import { join } from "node:path";
import { after, test } from "node:test";

import { launchBrowser } from "./browser.js";

const browser = await launchBrowser();
after(() => browser.close());

/** Returns an empty page of a secure context, which can import the files of `src`. */
async function openPage() {
  const page = await browser.newPage();
  await page.route("**/*", (route) => {
    const { pathname } = new URL(route.request().url());
    return route.fulfill(pathname === "/" ? { body: "" } : { path: join(import.meta.dirname, "../src", pathname) });
  });
  await page.goto("http://localhost/");
  return page;
}

/**
 * Runs in the page. Passes one picture for each of `inputs`, whose top left quarter is white, through one encoder.
 * Returns the size of each decoded picture and its white quarters, or the encoder's failure.
 * @param {{ url: string, inputs: { width: number, height: number, rotation?: number, flip?: boolean }[] }} argument
 */
async function encodePictures({ url, inputs }) {
  /** @type {typeof import("../src/media/video-encoder.js")} */
  const { CALL_PROFILE, PictureEncoder } = await import(url);
  /** @type {(result: string) => void} */
  let resolveResult = () => {};
  const decoder = new VideoDecoder({
    output(frame) {
      const context = new OffscreenCanvas(20, 20).getContext("2d");
      context?.drawImage(frame, 0, 0, 20, 20);
      const corners = ["top left", "top right", "bottom left", "bottom right"].filter(
        (_, index) => Number(context?.getImageData(index % 2 ? 15 : 5, index > 1 ? 15 : 5, 1, 1).data[0]) > 128,
      );
      resolveResult(`${frame.displayWidth}x${frame.displayHeight} ${corners}`);
      frame.close();
    },
    error: (error) => resolveResult(String(error)),
  });
  decoder.configure({ codec: "avc1.42e028", optimizeForLatency: true });
  const encoder = new PictureEncoder(
    "screen",
    CALL_PROFILE,
    (timestamp, isKeyframe, data) =>
      decoder.decode(new EncodedVideoChunk({ type: isKeyframe ? "key" : "delta", timestamp, data })),
    () => resolveResult("failure"),
  );
  encoder.setBitrate(CALL_PROFILE.maxBitrate);
  const results = [];
  for (const [index, { width, height, ...orientation }] of inputs.entries()) {
    const canvas = new OffscreenCanvas(width, height);
    const context = canvas.getContext("2d", { alpha: false });
    Object.assign(context ?? {}, { fillStyle: "white" });
    context?.fillRect(0, 0, width / 2, height / 2);
    const frame = new VideoFrame(canvas, { timestamp: 0, ...orientation });
    const result = new Promise((resolve) => (resolveResult = resolve));
    encoder.encodePicture(frame, index * 100_000);
    frame.close();
    results.push(await result);
    if (results.includes("failure")) {
      break;
    }
  }
  return results;
}

test("screens of every common shape fit the level of H.264 that the encoder states", async () => {
  const sizes = [
    "1920x1080",
    "1920x1200",
    "2560x1600",
    "3024x1964",
    "2256x1504",
    "3440x1440",
    "1080x1920",
    "1920x1087",
  ];
  const inputs = sizes.map((size) => ({ width: parseInt(size), height: Number(size.split("x")[1]) }));
  const results = await (await openPage()).evaluate(encodePictures, { url: "/media/video-encoder.js", inputs });
  assert.equal(results[0], "1920x1080 top left");
  for (const [index, input] of inputs.entries()) {
    const [width = 0, height = 0] = String(results[index]).split("x").map(parseFloat);
    assert.ok(width * height > 2_000_000, `${sizes[index]} became ${results[index]}`);
    assert.ok(Math.abs(width / height - input.width / input.height) < 0.01, `${sizes[index]} became ${results[index]}`);
  }
});

test("a picture with a rotation or a flip, as from a phone's camera, arrives as it is displayed", async () => {
  const orientations = [{ rotation: 90 }, { rotation: 270 }, {}, { rotation: 180 }, { flip: true }];
  const inputs = orientations.map((orientation) => ({ width: 640, height: 360, ...orientation }));
  assert.deepEqual(await (await openPage()).evaluate(encodePictures, { url: "/media/video-encoder.js", inputs }), [
    "360x640 top right",
    "360x640 bottom left",
    "640x360 top left",
    "640x360 bottom right",
    "640x360 top right",
  ]);
});

test("the sound continues on its timeline after the browser has closed the encoder", async () => {
  const listTimestamps = async (/** @type {string} */ url) => {
    /** @type {AudioEncoder[]} */
    const encoders = [];
    window.AudioEncoder = class extends AudioEncoder {
      /** @param {AudioEncoderInit} callbacks */
      constructor(callbacks) {
        super(callbacks);
        encoders.push(this);
      }
    };
    /** @type {typeof import("../src/media/audio-encoder.js")} */
    const { MicrophoneEncoder } = await import(url);
    const { port1, port2 } = new MessageChannel();
    /** @type {(result: number | string) => void} */
    let resolveResult = () => {};
    new MicrophoneEncoder(port1, (timestampUs) => resolveResult(timestampUs));
    addEventListener("error", ({ message }) => resolveResult(message));
    const encodePacket = () => {
      port2.postMessage(new Float32Array(960));
      return new Promise((resolve) => (resolveResult = resolve));
    };
    const first = await encodePacket();
    encoders[0]?.close();
    return [first, await encodePacket(), await encodePacket()];
  };
  const timestamps = await (await openPage()).evaluate(listTimestamps, "/media/audio-encoder.js");
  assert.deepEqual(timestamps, [1_000_000, 1_020_000, 1_040_000]);
});

/**
 * Runs in the page. Passes `packetCount` packets to an encoder that gets no time between them, and returns how many it outputs.
 * @param {{ url: string, packetCount: number }} argument
 * @returns {Promise<number>}
 */
async function encodeBacklog({ url, packetCount }) {
  /** @type {typeof import("../src/media/audio-encoder.js")} */
  const { MicrophoneEncoder } = await import(url);
  const { encode } = AudioEncoder.prototype;
  let [lastTimestampUs, outputCount] = [NaN, 0];
  AudioEncoder.prototype.encode = function (/** @type {AudioData} */ audio) {
    lastTimestampUs = audio.timestamp;
    encode.call(this, audio);
  };
  const port = new MessageChannel().port1;
  const addPacket = () => port.dispatchEvent(new MessageEvent("message", { data: new Float32Array(960) }));
  return new Promise((resolve) => {
    new MicrophoneEncoder(port, (timestampUs) => {
      outputCount += 1;
      if (timestampUs === lastTimestampUs) {
        resolve(outputCount);
      }
    });
    Array.from({ length: packetCount }, addPacket);
  });
}

test("an audio encoder that falls over 1 s behind drops its queue, and continues with the newest packets", async () => {
  const url = "/media/audio-encoder.js";
  assert.equal(await (await openPage()).evaluate(encodeBacklog, { url, packetCount: 50 }), 50);
  assert.equal(await (await openPage()).evaluate(encodeBacklog, { url, packetCount: 510 }), 10);
});
