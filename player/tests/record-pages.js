// Usage, in a cluster's directory: node record-pages.js NAME
// Runs pages for the promise check, and records their frames. tests/promises/README.md has the events. A NAME that starts
// with "firefox" selects that browser. Standard input takes `open RECEIVER TICKET_FILE`, `close RECEIVER` and `call`.

import { appendFileSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";

import { launchBrowser } from "./browser.js";
import { CallPage, REPORTER, SOURCE, launchChromium } from "./call-page.js";
import { Cluster } from "./cluster.js";
import { launchFirefox } from "./firefox.js";
import { installMovingCamera } from "./probes.js";

const POLL_INTERVAL_MS = 500;

/** Runs in a page and in its worker: marks each encoded frame, and reports it and each frame that the client accepts. */
function installFrameProbes() {
  const channel = new BroadcastChannel("frames");
  let reports = Promise.resolve();
  const reportFrame = (/** @type {Uint8Array} */ payload, /** @type {object} */ fields) => {
    const [time, hashing] = [Date.now() / 1000, crypto.subtle.digest("SHA-256", payload.slice())];
    reports = reports.then(async () => {
      const digest = new DataView(await hashing).getBigUint64(0).toString(16).padStart(16, "0");
      channel.postMessage({ ...fields, time, digest });
    });
  };
  const createMark = () => new TextEncoder().encode(`=plaintext-mark=${crypto.randomUUID().slice(-12)}`);
  const indices = [0, 0];
  /** @type {(name: string, Chunk: any, track: number, markPayload: (payload: Uint8Array) => Uint8Array) => void} */
  const markOutput = (name, Chunk, track, markPayload) => {
    const MarkingEncoder = class extends Reflect.get(globalThis, name) {
      constructor(/** @type {{ output: (chunk: unknown) => void }} */ callbacks) {
        const output = (/** @type {EncodedVideoChunk} */ chunk) => {
          const payload = new Uint8Array(chunk.byteLength);
          chunk.copyTo(payload);
          const [data, index] = [markPayload(payload), (indices[track] = Number(indices[track]) + 1)];
          reportFrame(data, { kind: "sent", track, index, is_keyframe: track === 0 || chunk.type === "key" });
          callbacks.output(new Chunk({ type: chunk.type, timestamp: chunk.timestamp, data }));
        };
        super({ ...callbacks, output });
      }
    };
    Reflect.set(globalThis, name, MarkingEncoder);
  };
  // Any bytes decode as a CELT frame, which the first byte announces. The length stays, and with it the bitrate.
  markOutput("AudioEncoder", EncodedAudioChunk, 0, ({ length }) =>
    Uint8Array.of(0xf8, ...createMark().slice(1 - length), ...new Uint8Array(length)).slice(0, length),
  );
  // H.264 ignores a filler NAL unit, and VP8 any trailing bytes.
  markOutput("VideoEncoder", EncodedVideoChunk, 1, (payload) =>
    Uint8Array.from([...payload, 0, 0, 0, 1, 12, ...createMark(), 0x80]),
  );
  if (globalThis.document) {
    /** @type {unknown[]} */
    const frameEvents = [];
    const onmessage = (/** @type {MessageEvent} */ { data }) => frameEvents.push(data);
    Object.assign(window, { frameEvents, frameChannel: Object.assign(new BroadcastChannel("frames"), { onmessage }) });
    return;
  }
  channel.postMessage({ kind: "page_start", time: Date.now() / 1000 });
  const post = postMessage;
  globalThis.postMessage = (/** @type {any} */ message, /** @type {any} */ options) => {
    for (const event of Array.isArray(message) ? message : (message.events ?? [])) {
      if (event.type === "audio" || event.type === "video") {
        reportFrame(event.data, { kind: "received" });
      }
    }
    post(message, options);
  };
  // A call's worker decodes the audio itself. It conceals a loss with a packet of one byte.
  const decode = AudioDecoder.prototype.decode;
  AudioDecoder.prototype.decode = function (/** @type {EncodedAudioChunk} */ chunk) {
    const payload = new Uint8Array(chunk.byteLength);
    chunk.copyTo(payload);
    if (payload.length > 1) {
      reportFrame(payload, { kind: "received" });
    }
    decode.call(this, chunk);
  };
}

const recorderName = String(process.argv[2]);
const recordPath = join(String(process.env.RECORD_DIRECTORY), `pages-${recorderName}.jsonl`);
/** @type {Map<string, CallPage>} */
const pages = new Map();

/**
 * Records the events of `page` until `name` leaves `pages`, and then closes it.
 * @param {string} name
 * @param {CallPage} page
 * @param {() => Promise<{ decoderErrorCount: number, carrier: string }>} getStatistics
 */
async function recordPage(name, page, getStatistics) {
  pages.set(name, page);
  for (let errorCount = 0, lastCarrier = ""; pages.has(name); await sleep(POLL_INTERVAL_MS)) {
    /** @type {object[]} */
    const events = await page.page.evaluate(() => Reflect.get(window, "frameEvents").splice(0));
    const { decoderErrorCount, carrier } = await getStatistics();
    if (carrier !== lastCarrier) {
      events.push({ kind: "carrier", time: Date.now() / 1000, name: (lastCarrier = carrier) });
    }
    // Firefox reports each failed WebSocket as an error without a stack.
    const messages = page.errors.splice(0).filter((message) => !/connection to|^(undefined)?$/.test(message));
    messages.push(...Array(decoderErrorCount - errorCount).fill("a decoder failed"));
    errorCount = decoderErrorCount;
    events.push(
      ...messages.map((text) => ({ kind: "page_error", time: Date.now() / 1000, message: `${name}: ${text}` })),
    );
    const lines = events.map((event) => `${JSON.stringify({ ...event, sender: name, receiver: name })}\n`);
    appendFileSync(recordPath, lines.join(""));
  }
  await page.page.close();
}

/** Connects a source in Firefox with a desk in Chromium, with video in both directions. */
async function startCall() {
  await cluster.startCallSites();
  const desk = await CallPage.openDesk(browser, cluster);
  const source = await CallPage.open(await launchFirefox(SOURCE.toneHz), await desk.createLink("Ada"));
  await source.page.evaluate(installMovingCamera);
  for (const [name, page] of Object.entries({ "desk-page": desk, "source-page": source })) {
    await page.page.evaluate(installFrameProbes);
    recordPage(name, page, () => page.getCallStatistics());
  }
  await source.connectCall(desk, "Ada");
  await Promise.all([source.pressButton("Turn on camera"), desk.pressButton("Turn on camera")]);
  await Promise.all([source.page.waitForSelector("#picture"), desk.page.waitForSelector("#picture")]);
  console.error("connected");
}

const cluster = new Cluster();
cluster.directory = process.cwd();
cluster.workerSuffix = `(${installFrameProbes})();`;
await cluster.startSite();
const browser = await (recorderName.startsWith("firefox")
  ? launchFirefox(SOURCE.toneHz)
  : recorderName.startsWith("call")
    ? launchChromium(REPORTER)
    : launchBrowser());
console.error("ready");
for await (const line of createInterface(process.stdin)) {
  const [command, name = "", ticketPath = ""] = line.split(" ");
  if (command === "open") {
    const url = `${cluster.siteUrl}#${encodeURIComponent(readFileSync(ticketPath, "utf8").trim())}`;
    const page = await CallPage.open(browser, url, { initScript: installFrameProbes });
    recordPage(name, page, () => page.getStatistics());
  } else if (command === "close") {
    pages.delete(name);
  } else {
    await startCall();
  }
}
