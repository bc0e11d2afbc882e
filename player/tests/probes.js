// What the measurements of calls and broadcasts observe in a page.

/** @import { PlayerPage } from "./browser.js" */

/** A picture that stays this long is frozen. WebRTC's statistics have about this bound at 20 to 30 pictures a second. */
const FREEZE_MS = 200;

/** @typedef {[kind: string, time: number, timestampMs: number, length: number]} ProbeRecord */

/** Runs in a page and in its worker: reports when media passes the codecs, the jitter buffer and the canvas. */
export function installProbes() {
  const channel = new BroadcastChannel("probes");
  const report = (/** @type {string} */ kind, timestampMs = 0, length = 0) =>
    channel.postMessage([kind, Date.now(), timestampMs, length]);
  /** @type {(type: any, name: string, handleCall: (value: any) => unknown) => void} */
  const observeMethod = ({ prototype }, name, handleCall) => {
    const method = prototype[name];
    prototype[name] = function (/** @type {unknown[]} */ ...args) {
      handleCall(args[0]);
      return method.apply(this, args);
    };
  };
  observeMethod(AudioEncoder, "encode", (audio) => report("captured", audio.timestamp / 1000));
  observeMethod(
    AudioDecoder,
    "decode",
    (chunk) => chunk.byteLength > 1 && report("arrived", chunk.timestamp / 1000, chunk.byteLength),
  );
  observeMethod(VideoDecoder, "decode", (chunk) => report("picture", 0, chunk.byteLength));
  observeMethod(VideoDecoder, "decode", (chunk) => chunk.type === "key" && report("keyframe", 0, chunk.byteLength));
  if (globalThis.document) {
    observeMethod(CanvasRenderingContext2D, "drawImage", () => report("shown"));
    /** @type {unknown[]} */
    const records = [];
    Object.assign(window, {
      records,
      probes: Object.assign(new BroadcastChannel("probes"), {
        onmessage: (/** @type {MessageEvent} */ { data }) => records.push(data),
      }),
    });
  } else {
    const post = postMessage;
    globalThis.postMessage = (/** @type {any} */ message, /** @type {any} */ options) => {
      const [event] = message.events ?? [];
      if (event?.type === "playout") {
        report("played", event.positionMs);
      }
      post(message, options);
    };
  }
}

/** Runs in a page. Firefox's fake camera has one color, so this replaces it by a picture that fills a bitrate. */
export function installMovingCamera() {
  const canvas = Object.assign(document.createElement("canvas"), { width: 640, height: 360 });
  const context = /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d"));
  setInterval(() => {
    for (let index = 0; index < 12; index++) {
      context.fillStyle = `hsl(${360 * Math.random()} 70% 50%)`;
      context.fillRect(640 * Math.random(), 360 * Math.random(), 40, 40);
    }
  }, 1000 / 30);
  const getUserMedia = navigator.mediaDevices.getUserMedia.bind(navigator.mediaDevices);
  navigator.mediaDevices.getUserMedia = async (constraints) =>
    constraints?.video ? canvas.captureStream(30) : getUserMedia(constraints);
}

/**
 * @param {number[]} values
 * @param {number} share
 */
export function getQuantile(values, share) {
  return Math.round(values.toSorted((a, b) => a - b)[Math.floor((values.length - 1) * share)] ?? NaN);
}

/** @param {number[]} times */
export function listIntervals(times) {
  return times.slice(1).map((time, index) => time - Number(times[index]));
}

/**
 * Returns what `installProbes` has reported.
 * @param {PlayerPage} probed
 */
export function readRecords({ page }) {
  return page.evaluate(() => /** @type {ProbeRecord[]} */ (Reflect.get(window, "records")));
}

/**
 * Returns the figures of the video that a page has decoded and shown between the times `start` and `end`.
 * @param {ProbeRecord[]} records
 * @param {number} start
 * @param {number} end
 */
export function summarizeVideo(records, start, end) {
  const selectRecords = (/** @type {string} */ expected) =>
    records.filter(([kind, time]) => kind === expected && time >= start && time < end);
  const listLengths = (/** @type {string} */ kind) => selectRecords(kind).map(([, , , length]) => length);
  const sum = (/** @type {number[]} */ values) => values.reduce((total, value) => total + value, 0);
  const intervals = listIntervals([start, ...selectRecords("shown").map(([, time]) => time), end]);
  return {
    videoKbps: Math.round((8 * sum(listLengths("picture"))) / (end - start)),
    keyframeCount: listLengths("keyframe").length,
    medianKeyframeLength: getQuantile(listLengths("keyframe"), 0.5),
    picturesPerSecond: Math.round((1000 * intervals.length) / (end - start)),
    frozenPercent: Number(
      ((100 * sum(intervals.filter((interval) => interval >= FREEZE_MS))) / (end - start)).toFixed(2),
    ),
  };
}
