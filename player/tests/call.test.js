// Calls between the built pages and the command, against real processes. Only the test of P5's bound asserts a duration.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { randomBytes } from "node:crypto";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";

import {
  CallPage,
  LAPTOP,
  PHONE,
  REPORTER,
  SOURCE,
  formatInputs,
  launchChromium,
  startCallCluster,
} from "./call-page.js";
import { BINARY, Cluster, PLAYER_DIRECTORY, Process, waitUntil } from "./cluster.js";
import { ImpairedPath } from "./path.js";
import { installProbes, listIntervals, readRecords } from "./probes.js";

/** The bound of P5. */
const MAX_RESUME_DURATION_MS = 3000;

const [sourceBrowser, reporterBrowser] = await Promise.all([launchChromium(SOURCE), launchChromium(REPORTER)]);
after(() => Promise.all([sourceBrowser.close(), reporterBrowser.close()]));

/**
 * Returns what ffmpeg decodes of `path` with the output options `args`.
 * @param {string} path
 * @param {string} args
 */
async function decodeFile(path, args) {
  const options = { encoding: /** @type {const} */ ("buffer"), maxBuffer: 1 << 28 };
  return (await promisify(execFile)("ffmpeg", `-loglevel error -i ${path} ${args} -`.split(" "), options)).stdout;
}

test("a link calls the command, and each side gets the other's sound and picture", async (context) => {
  const cluster = await startCallCluster(context, 1);
  const link = (await cluster.runCommand(`invite create ada --link ${cluster.callUrl}`)).trim();
  const source = (await CallPage.open(sourceBrowser, link, PHONE)).closeAfter(context);
  await source.waitForState("ready", "Call the reporter");
  assert.equal(source.page.url(), cluster.callUrl);
  await source.pressButton("Check microphone");
  await source.page.waitForFunction(() => Number(document.querySelector("meter")?.value) > 0.3);
  await source.pressButton("Turn on camera");
  await source.pressButton("Call");
  await source.waitForState("absent", "The reporter is offline");

  const { audio, video } = formatInputs(REPORTER);
  const encoder = `ffmpeg -loglevel error -re ${audio} -re ${video} -c:v libx264 -preset ultrafast -tune zerolatency -g 30 \
    -pix_fmt yuv420p -c:a libopus -b:a 32k -pes_payload_size 0 -muxdelay 0 -f mpegts -`;
  const path = join(cluster.directory, "received.ts");
  const script = `exec "$0" call listen --input-command "$1" --output - > ${path}`;
  const listener = new Process("sh", ["-c", script, BINARY, encoder], cluster.directory);
  context.after(() => listener.stopProcess());
  await source.waitForState("connected", "Connected");
  await listener.waitForOutput(await source.page.innerText("#safety-code"));
  await source.waitForTone(REPORTER.toneHz);
  await source.waitForColors(REPORTER.colors);
  await waitUntil(
    () => source.getCallStatistics(),
    ({ playout }) => playout.playedMs > 3000,
  );
  await source.pressButton("Hang up");
  await source.waitForState("hung-up", "The call has ended");
  await listener.waitForOutput("hung up");
  await listener.stopProcess("SIGINT");

  const [leftRed = 0, , leftBlue = 0, rightRed = 0, , rightBlue = 0] = await decodeFile(
    path,
    "-frames 1 -vf format=rgb24,scale=2:1 -f rawvideo",
  );
  assert.ok(leftRed > leftBlue + 100 && rightBlue > rightRed + 100, `${[leftRed, leftBlue, rightRed, rightBlue]}`);
  const measurePower = async (/** @type {number} */ frequency) => {
    const bytes = await decodeFile(path, `-af bandpass=${frequency}:t=h:w=50 -f f32le`);
    return new Float32Array(new Uint8Array(bytes).buffer).reduce((sum, sample) => sum + sample * sample, 0);
  };
  assert.ok((await measurePower(SOURCE.toneHz)) > 1 + 10 * (await measurePower(REPORTER.toneHz)));

  const getStoredCount = async () => localStorage.length + sessionStorage.length + (await indexedDB.databases()).length;
  assert.equal(await source.page.evaluate(getStoredCount), 0);
  assert.ok(source.requestedUrls.every((url) => url.startsWith(cluster.callUrl)));
  assert.ok(cluster.siteRequests.every((request) => !request.includes("blindrelay-invite")));
});

test("two pages talk, mute, share, write and send a file, through the loss of their relay", async (context) => {
  const cluster = await startCallCluster(context, 2);
  const desk = (await CallPage.openDesk(reporterBrowser, cluster)).closeAfter(context);
  const source = (await CallPage.open(sourceBrowser, await desk.createLink("<b>Ada</b>"), LAPTOP)).closeAfter(context);
  await source.waitForState("ready", "Call the reporter");
  await source.pressButton("Turn on camera");
  await desk.setHidden(true);
  await source.pressButton("Call");
  await source.waitForState("ringing", "Ringing");
  await desk.waitForTone(784);
  await desk.setHidden(false);
  await desk.waitForState("ringing", "<b>Ada</b> is calling");
  const { receivedPictureCount, playout } = await desk.getCallStatistics();
  assert.deepEqual([receivedPictureCount, playout.playedMs], [0, 0]);
  await desk.pressButton("Accept");
  await Promise.all([
    source.waitForTone(REPORTER.toneHz),
    desk.waitForTone(SOURCE.toneHz),
    desk.waitForColors(SOURCE.colors),
  ]);
  assert.match(await source.page.innerText("#safety-code"), /^(\d{5} ){3}\d{5}$/);
  assert.equal(await source.page.innerText("#safety-code"), await desk.page.innerText("#safety-code"));
  assert.equal((await source.getCallStatistics()).receivedPictureCount, 0);
  await desk.pressButton("Turn on camera");
  await source.waitForColors(REPORTER.colors);

  await source.page.fill("#chat-text", "<img src=x> héllo");
  await source.page.keyboard.press("Enter");
  await desk.waitForText("#messages", "<img src=x> héllo");
  await source.waitForText("#messages", "Delivered");
  const buffer = randomBytes(3000);
  await source.page.setInputFiles("#attachment", { name: "memo.html", mimeType: "text/html", buffer });
  await desk.pressButton("Receive");

  const { relay } = await source.getCallStatistics();
  await cluster.relays.find(({ port }) => relay.endsWith(`:${port}`))?.process?.stopProcess();
  await waitUntil(
    () => source.getCallStatistics(),
    (statistics) => statistics.relay !== relay,
  );
  assert.ok(buffer.equals(await desk.saveFile("memo.html")));
  await source.waitForText("#messages .file", "Delivered");
  await Promise.all([source.waitForState("connected", "Connected"), desk.waitForState("connected", "<b>Ada</b>")]);

  await source.pressButton("Mute");
  await desk.waitForSilence();
  await source.pressButton("Unmute");
  await desk.waitForTone(SOURCE.toneHz);
  await source.pressButton("Turn off camera");
  await desk.page.waitForSelector("#picture", { state: "hidden" });
  await source.pressButton("Share screen");
  await desk.page.waitForSelector("#picture");
  assert.notEqual((await desk.getPicture()).colors, SOURCE.colors);
  await source.setHidden(true);
  const { decodedPictureCount } = await desk.getCallStatistics();
  await waitUntil(
    () => desk.getCallStatistics(),
    (statistics) => statistics.decodedPictureCount > decodedPictureCount + 5,
  );
  await source.setHidden(false);

  await desk.page.setInputFiles("#attachment", { name: "unwanted.txt", mimeType: "text/plain", buffer });
  await source.waitForText("#messages", "unwanted.txt");
  await desk.pressButton("Hang up");
  await source.waitForState("hung-up", "The call has ended");
  await source.waitForText("#messages", "Failed: the call ended");
  assert.equal(await source.page.isVisible("#preview"), false);
  await desk.waitForState("waiting", "Ready for calls");
  await desk.waitForText("#call-list", "Talked for");
  assert.equal(await desk.page.isVisible("#chat"), false);
});

test("sound and picture resume in both directions within 3 s of their relay's death", async (context) => {
  const cluster = await startCallCluster(context, 2);
  cluster.workerSuffix = `(${installProbes})();`;
  const desk = (await CallPage.openDesk(reporterBrowser, cluster)).closeAfter(context);
  const source = (await CallPage.open(sourceBrowser, await desk.createLink("Ada"))).closeAfter(context);
  await Promise.all([source, desk].map(({ page }) => page.evaluate(installProbes)));
  await source.connectCall(desk, "Ada");
  await Promise.all([source.pressButton("Turn on camera"), desk.pressButton("Turn on camera")]);
  await Promise.all([source.waitForColors(REPORTER.colors), desk.waitForColors(SOURCE.colors)]);

  const { relay: address } = await source.getCallStatistics();
  const relay = cluster.relays.find(({ port }) => address.endsWith(`:${port}`));
  assert.ok(relay, address);
  await Promise.all([relay.process?.stopProcess(), relay.gateway?.stopProcess()]);
  const killTime = Date.now();
  for (const [name, party] of Object.entries({ source, desk })) {
    for (const expectedKind of ["arrived", "shown"]) {
      const listTimes = async () =>
        (await readRecords(party)).flatMap(([kind, time]) => (kind === expectedKind && time > killTime ? [time] : []));
      const times = await waitUntil(listTimes, (times) => Number(times.at(-1)) > killTime + 2 * MAX_RESUME_DURATION_MS);
      const maxGapMs = Math.max(...listIntervals([killTime, ...times]));
      context.diagnostic(`${name}, ${expectedKind}: maxGapMs is ${maxGapMs}`);
      assert.ok(maxGapMs <= MAX_RESUME_DURATION_MS, `${name}, ${expectedKind}: maxGapMs is ${maxGapMs}`);
    }
  }
  await Promise.all([source.waitForTone(REPORTER.toneHz), desk.waitForTone(SOURCE.toneHz)]);
  await Promise.all([source.waitForColors(REPORTER.colors), desk.waitForColors(SOURCE.colors)]);
});

test("the two links of `dev` make a call", async (context) => {
  const dev = new Process(BINARY, ["dev", "--json", "--relays", "2", "--player", PLAYER_DIRECTORY], ".");
  context.after(() => dev.stopProcess("SIGINT"));
  await dev.waitForOutput("desk_link");
  const result = JSON.parse(String(dev.output.split("\n").find((line) => line.includes("desk_link"))));
  const desk = (await CallPage.open(reporterBrowser, result.desk_link, PHONE)).closeAfter(context);
  await desk.waitForState("demo", "A desk for a trial");
  await desk.pressButton("Open the desk");
  await desk.pressAndConfirm("Lock");
  await desk.waitForState("set-up", "Set up your desk");
  await desk.page.goto(result.desk_link);
  await desk.waitForState("demo", "A desk for a trial");
  assert.equal(new URL(desk.page.url()).hash, "");
  await desk.pressButton("Open the desk");
  const source = (await CallPage.open(sourceBrowser, result.call_link, PHONE)).closeAfter(context);
  await source.connectCall(desk, "source");
  await Promise.all([source.pressButton("Turn on camera"), desk.pressButton("Turn on camera")]);
  await Promise.all([source.waitForTone(REPORTER.toneHz), desk.waitForTone(SOURCE.toneHz)]);
  await Promise.all([source.waitForColors(REPORTER.colors), desk.waitForColors(SOURCE.colors)]);
  await source.waitForText("#connection", "over TCP");
  await desk.pressButton("Revoke source");
  await desk.waitForText("dialog", "until the trial is opened again");
});

test("a page and the command exchange text and files", async (context) => {
  const cluster = await startCallCluster(context, 1);
  const desk = (await CallPage.openDesk(reporterBrowser, cluster)).closeAfter(context);
  const buffer = randomBytes(5_000_000);
  await writeFile(join(cluster.directory, "link"), await desk.createLink("Ada"));
  await writeFile(join(cluster.directory, "memo.pdf"), buffer);
  const caller = cluster.startCommand(
    ..."call dial link --send-text héllo --send-file memo.pdf --save-files .".split(" "),
  );
  await desk.pressButton("Accept");
  await desk.waitForText("#messages", "héllo");
  await desk.page.setInputFiles("#attachment", {
    name: "reply.txt",
    mimeType: "text/plain",
    buffer: Buffer.from("reply"),
  });
  await desk.waitForText("#messages .outgoing", "Delivered");
  assert.equal(await readFile(join(cluster.directory, "reply.txt"), "utf8"), "reply");
  await desk.pressButton("Receive");
  assert.deepEqual(await caller.exit, [0, null], caller.output);
  await desk.page.click("summary");
  assert.ok(buffer.equals(await desk.saveFile("memo.pdf")));
});

for (const lossPercent of [15, 100]) {
  test(`two pages talk on a network that drops ${lossPercent}% of UDP`, async (context) => {
    const [cluster, path] = [new Cluster(), Object.assign(new ImpairedPath(), { lossPercent })];
    context.after(() => cluster.stop());
    await (lossPercent < 100
      ? path.startCluster(cluster, 1)
      : cluster.start(1, (port, scheme) => (scheme === "https" ? cluster.reservePort() : port)));
    await cluster.startCallSites();
    const desk = (await CallPage.openDesk(reporterBrowser, cluster)).closeAfter(context);
    const source = (await CallPage.open(sourceBrowser, await desk.createLink("Ada"))).closeAfter(context);
    await source.connectCall(desk, "Ada");
    await Promise.all([source.pressButton("Turn on camera"), desk.pressButton("Turn on camera")]);
    await Promise.all([source.waitForTone(REPORTER.toneHz), desk.waitForTone(SOURCE.toneHz)]);
    await Promise.all([source.waitForColors(REPORTER.colors), desk.waitForColors(SOURCE.colors)]);
    await source.waitForText("#connection", lossPercent < 100 ? "over UDP" : "over TCP");
  });
}

test("expected failure: at 20% loss, a distant call's video resumes within 3 s of a restart of all relays", async (context) => {
  const [cluster, path] = [new Cluster(), Object.assign(new ImpairedPath(), { oneWayDelayMs: 200 })];
  context.after(() => cluster.stop());
  await path.startCluster(cluster, 2);
  await cluster.startCallSites();
  const desk = (await CallPage.openDesk(reporterBrowser, cluster)).closeAfter(context);
  const source = (await CallPage.open(sourceBrowser, await desk.createLink("Ada"))).closeAfter(context);
  await source.pressButton("Turn on camera");
  await source.connectCall(desk, "Ada");
  await desk.waitForColors(SOURCE.colors);
  path.lossPercent = 20;
  const getPictureCount = async () => (await desk.getCallStatistics()).receivedPictureCount;
  let isLate = false;
  for (let index = 0; index < 10 && !isLate; index++) {
    await Promise.all(cluster.relays.map((relay) => relay.process?.stopProcess()));
    await sleep(1000);
    const previousCount = await getPictureCount();
    await Promise.all(cluster.relays.map((relay) => cluster.startRelay(Object.assign(relay, { process: undefined }))));
    await sleep(MAX_RESUME_DURATION_MS);
    isLate = (await getPictureCount()) === previousCount;
  }
  assert.ok(isLate, "the bug no longer shows");
});
