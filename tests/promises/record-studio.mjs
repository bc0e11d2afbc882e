// Usage, in a cluster's directory: node record-studio.mjs
// Runs a studio in Chromium, and records its frames and captions. It reads the commands of `publish --moderation-input`,
// `caption TEXT`, `reload` and `go-live`. It reports states, questions and moderation like `publish --json`.

import { appendFileSync } from "node:fs";
import { join } from "node:path";
import { createInterface } from "node:readline";

import { LAPTOP, REPORTER, launchChromium } from "../../player/tests/call-page.js";
import { Cluster } from "../../player/tests/cluster.js";
import { StudioPage } from "../../player/tests/studio-page.js";

const POLL_INTERVAL_MS = 200;
/** The studio takes no further question while it lists 50. */
const MAX_LISTED_COUNT = 20;

/** Runs in the page and in its worker: makes each encoded frame unique, and posts it to the channel "frames". */
function installEncoderProbes() {
  const channel = new BroadcastChannel("frames");
  const createMark = () => new TextEncoder().encode(`=plaintext-mark=${crypto.randomUUID().slice(-12)}`);
  const markOutput = (name, Chunk, createTrack, markPayload) => {
    globalThis[name] = class extends globalThis[name] {
      constructor(callbacks) {
        const track = createTrack();
        let frameCount = 0;
        const output = (chunk) => {
          const payload = new Uint8Array(chunk.byteLength);
          chunk.copyTo(payload);
          const data = markPayload(payload);
          const fields = { time: Date.now() / 1000, track, index: frameCount++, is_keyframe: chunk.type === "key" };
          channel.postMessage({ fields, data });
          callbacks.output(new Chunk({ type: chunk.type, timestamp: chunk.timestamp, data }));
        };
        super({ ...callbacks, output });
      }
    };
  };
  const markAudio = (payload) => Uint8Array.from([0xf8, ...createMark(), ...payload.subarray(29)]);
  const markPicture = (payload) => Uint8Array.from([...payload, 0, 0, 0, 1, 12, ...createMark(), 0x80]);
  markOutput("AudioEncoder", EncodedAudioChunk, () => 0, markAudio);
  // Renditions come and go, so each encoder is a track. None is track 1, whose pictures all viewers must get.
  markOutput("VideoEncoder", EncodedVideoChunk, () => 2 + Math.floor(Math.random() * 1e9), markPicture);
}

/** Runs in a second page of the studio's origin, which outlasts a reload: records the frames of the channel "frames". */
function collectFrames() {
  window.frameChannel = new BroadcastChannel("frames");
  window.frameChannel.onmessage = async ({ data: { fields, data } }) => {
    const hash = new DataView(await crypto.subtle.digest("SHA-256", data));
    window.recordFrame({ ...fields, digest: hash.getBigUint64(0).toString(16).padStart(16, "0") });
  };
}

const recordPath = join(process.env.RECORD_DIRECTORY, "pages-studio.jsonl");
const addEvent = (kind, fields) =>
  appendFileSync(recordPath, `${JSON.stringify({ kind, time: Date.now() / 1000, ...fields })}\n`);
const printReport = (event, fields) => console.error(JSON.stringify({ event, ...fields }));

const cluster = Object.assign(new Cluster(), {
  directory: process.cwd(),
  workerSuffix: `(${installEncoderProbes})();`,
});
await cluster.startCallSites();
const context = await (await launchChromium(REPORTER)).newContext({ viewport: LAPTOP.viewport });
const collector = await context.newPage();
await collector.exposeFunction("recordFrame", (fields) => addEvent("sent", { ...fields, sender: "publisher" }));
await collector.goto(`${cluster.studioUrl}settings.json`);
await collector.evaluate(collectFrames);
const studio = await StudioPage.openStudio(context, cluster, installEncoderProbes);
const { page } = studio;

/** The text of each reported question, by its number minus 1. */
const questions = [];
/** The commands that have not run yet. */
const lines = [];
let [listedTexts, state] = [[], ""];

const findRow = (text) => page.locator("#question-list li").filter({ has: page.getByText(text, { exact: true }) });

/** Reports the changes of the state and of the list of questions. */
async function pollPage() {
  const newState = await page.getAttribute("body", "data-state");
  if (newState !== state) {
    printReport("state", { state: (state = newState) });
  }
  studio.errors.splice(0).forEach((message) => addEvent("page_error", { message: `studio: ${message}` }));
  if (state !== "live") {
    return;
  }
  const texts = await page.locator("#question-list li p").allTextContents();
  for (const text of texts.filter((text) => !listedTexts.includes(text))) {
    printReport("question", { text, number: questions.push(text) });
  }
  for (const text of listedTexts.filter((text) => !texts.includes(text))) {
    addEvent("page_error", { message: `studio: the list has lost the question ${text}` });
  }
  listedTexts = texts;
  // A removal can be slow, and must delay no command.
  if (lines.length === 0 && texts.length > MAX_LISTED_COUNT && !(await findRow(texts[0]).getAttribute("class"))) {
    await findRow(texts[0]).getByRole("button", { name: "Remove" }).click();
    await findRow(texts[0])
      .waitFor({ state: "detached", timeout: 500 })
      .then(() => listedTexts.shift(), Boolean);
  }
}

/** Runs a command of the moderator, and returns whether the page had the control for it. */
async function moderate(command, argument) {
  if (command === "title") {
    await page.fill("#title", argument);
    await page.press("#title", "Enter");
  } else if (command === "open" || command === "close") {
    await page.setChecked("#accepts-questions", command === "open");
  } else {
    const text = command === "show" ? questions[argument - 1] : "";
    const button = text ? findRow(text).getByRole("button", { name: "Show to all" }) : page.locator("#hide-question");
    if (await button.isVisible()) {
      await button.click();
    }
    // The page ignores a click on a button that has just moved.
    return (await page.textContent("#shown-text")) === text;
  }
  return true;
}

async function runCommand(line) {
  const [command, ...words] = line.split(" ");
  if (command === "reload") {
    printReport("state", { state: (state = "reloading") });
    await studio.reloadPage();
  } else if (command === "go-live") {
    await studio.pressButton("Go live again");
    printReport("resumed", {});
  } else if (command === "caption" && state === "live") {
    addEvent("caption", { pid: process.pid, text: words.join(" ") });
    await page.fill("#caption", words.join(" "));
    await page.press("#caption", "Enter");
  } else if (command !== "caption" && (await page.isVisible("#title")) && (await moderate(command, words.join(" ")))) {
    printReport("moderated", { command: line });
  }
}

await studio.goLive();
await page.setChecked("#accepts-questions", true);
createInterface(process.stdin).on("line", (line) => lines.push(line));
for (;;) {
  await pollPage();
  await (lines.length > 0 ? runCommand(lines.shift()) : page.waitForTimeout(POLL_INTERVAL_MS));
}
