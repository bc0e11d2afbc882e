// Measures a call between two pages, each behind an impaired path to the relays. It prints one line of JSON.
//
//   node tests/measure-call.js [--loss PERCENT] [--round-trip MS] [--uplink KBPS] [--seconds COUNT] [--firefox]
//     [--video] [--file MEGABYTES] [--kill-relay]
//
// The figures are for the direction from the source, which alone sends video and the file.

/** @import { ProbeRecord } from "./probes.js" */

import { randomBytes } from "node:crypto";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";

import { CallPage, REPORTER, SOURCE, launchChromium } from "./call-page.js";
import { Cluster } from "./cluster.js";
import { launchFirefox } from "./firefox.js";
import { ImpairedPath } from "./path.js";
import {
  getQuantile,
  installMovingCamera,
  installProbes,
  listIntervals,
  readRecords,
  summarizeVideo,
} from "./probes.js";

/** The encoder and the jitter buffer adapt in this time. */
const WARM_UP_MS = 12_000;
const AUDIO_DEADLINE_MS = 400;
const PACKET_DURATION_MS = 20;

const { values: options } = parseArgs({
  options: {
    loss: { type: "string", default: "0" },
    "round-trip": { type: "string", default: "40" },
    uplink: { type: "string", default: "Infinity" },
    seconds: { type: "string", default: "30" },
    file: { type: "string" },
    firefox: { type: "boolean" },
    video: { type: "boolean" },
    "kill-relay": { type: "boolean" },
  },
});

const fileBytes = randomBytes(Number(options.file ?? 0) * 1e6);
const [cluster, path] = [new Cluster(), new ImpairedPath()];
const browsers = await Promise.all([
  options.firefox ? launchFirefox(SOURCE.toneHz) : launchChromium(SOURCE, "640x360"),
  launchChromium(REPORTER),
]);
try {
  path.oneWayDelayMs = Number(options["round-trip"]) / 2;
  await path.startCluster(cluster, 2);
  await cluster.startCallSites();
  await writeFile(join(cluster.directory, "file"), fileBytes);
  cluster.workerSuffix = `(${installProbes})();`;
  const desk = await CallPage.openDesk(browsers[1], cluster);
  Object.assign(path, { lossPercent: Number(options.loss), uplinkKbps: Number(options.uplink) });
  const source = await CallPage.open(browsers[0], await desk.createLink("Ada"));
  await Promise.all([source, desk].map(({ page }) => page.evaluate(installProbes)));
  await source.waitForState("ready", "Call the reporter");
  await Promise.all([source.pressButton("Check microphone"), desk.pressButton("Check microphone")]);
  if (options.video) {
    await source.waitForText("#microphone", "Mute");
    await source.page.evaluate(options.firefox ? installMovingCamera : () => {});
    await source.pressButton("Turn on camera");
  }
  const dialTime = Date.now();
  await source.pressButton("Call");
  await desk.waitForState("ringing", "Ada is calling");
  const answerTime = Date.now();
  await desk.pressButton("Accept");
  await sleep(WARM_UP_MS);

  const [start, startByteCount, { playout: startPlayout }] = [
    Date.now(),
    path.byteCounts.uplink,
    await desk.getCallStatistics(),
  ];
  if (options.file) {
    await source.page.setInputFiles("#attachment", join(cluster.directory, "file"));
    await desk.pressButton("Receive");
  }
  if (options["kill-relay"]) {
    const { relay: address } = await source.getCallStatistics();
    const relay = cluster.relays.find(({ port }) => address.endsWith(`:${port}`));
    await Promise.all([relay?.process?.stopProcess(), relay?.gateway?.stopProcess()]);
  }
  const isSaved = await desk.page
    .waitForSelector("a[download]", { timeout: Number(options.seconds) * 1000 })
    .then(Boolean, () => false);
  const [end, byteCount, { playout }] = [Date.now(), path.byteCounts.uplink, await desk.getCallStatistics()];
  const fileLength = isSaved
    ? fileBytes.length
    : await desk.page.evaluate(() => document.querySelector("progress")?.value);
  await sleep(AUDIO_DEADLINE_MS);

  const [sent = [], received = []] = await Promise.all([source, desk].map(readRecords));
  const selectRecords = (/** @type {ProbeRecord[]} */ records, /** @type {string} */ expected, until = end) =>
    records.filter(([kind, time]) => kind === expected && time >= start && time < until);
  // A packet's first sample precedes its capture by the packet's duration.
  const captureTimes = new Map(
    selectRecords(sent, "captured").map(([, time, timestamp]) => [timestamp, time - PACKET_DURATION_MS]),
  );
  const arrivals = selectRecords(received, "arrived", Infinity);
  const timelyCount = arrivals.filter(
    ([, time, timestamp]) => time - Number(captureTimes.get(timestamp)) <= AUDIO_DEADLINE_MS,
  ).length;
  const playoutDelays = selectRecords(received, "played")
    .map(
      ([, time, position]) =>
        time - Number(captureTimes.get(position - (position % PACKET_DURATION_MS))) - (position % PACKET_DURATION_MS),
    )
    .filter(Number.isFinite);
  const formatPercent = (/** @type {number} */ share) => Number((100 * share).toFixed(2));
  const getKbps = (/** @type {number} */ length) => Math.round((8 * length) / (end - start));
  const findFirstArrival = (/** @type {ProbeRecord[]} */ records) =>
    Number(records.find(([kind]) => kind === "arrived")?.[1]);
  const result = {
    ringAfterMs: answerTime - dialTime,
    soundAfterAnswerMs: Math.max(findFirstArrival(sent), findFirstArrival(received)) - answerTime,
    meanUplinkKbps: getKbps((byteCount - startByteCount) / 2),
    missingAudioPercent: formatPercent(1 - timelyCount / captureTimes.size),
    concealedPercent: formatPercent(
      (playout.concealedMs - startPlayout.concealedMs) / (playout.playedMs - startPlayout.playedMs),
    ),
    playoutDelayMs: [0.5, 0.95].map((share) => getQuantile(playoutDelays, share)),
    audioPacketLengths: [...new Set(arrivals.map(([, , , length]) => length))],
    maxAudioGapMs: Math.max(...listIntervals([start, ...arrivals.map(([, time]) => time)])),
    ...(options.video && {
      estimateKbps: Math.round((await source.getCallStatistics()).bitsPerSecond / 1000),
      ...summarizeVideo(received, start, end),
    }),
    ...(options.file && { fileKbps: getKbps(Number(fileLength)) }),
    ...(isSaved && { isFileIntact: fileBytes.equals(await desk.saveFile("file")) }),
    errors: [...source.errors, ...desk.errors],
  };
  console.log(JSON.stringify(result));
} finally {
  await Promise.all([...browsers.map((browser) => browser.close()), cluster.stop()]);
}
