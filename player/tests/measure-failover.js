// Measures how long pages in real browsers lack video when their relay is killed. The relays serve them directly.
// Usage: node tests/measure-failover.js [CHROMIUM_PAGE_COUNT] [FIREFOX_PAGE_COUNT] [LOSS_PERCENT] [KILL_COUNT]

import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp } from "node:fs/promises";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";

import { findProgram, launchBrowser } from "./browser.js";
import { Cluster, waitUntil } from "./cluster.js";
import { ImpairedPath } from "./path.js";

const [chromiumCount = 10, firefoxCount = 10, lossPercent = 15, killCount = 3] = process.argv.slice(2).map(Number);
const RECOVERY_MS = 8000;
const ENCODER_ARGUMENTS = `-re -f lavfi -i testsrc2=s=160x90:r=30,noise=alls=40:allf=t -re -f lavfi -i sine=r=48000
  -c:v libx264 -preset ultrafast -tune zerolatency -g 60 -b:v 1200k -maxrate 1200k -bufsize 600k -c:a libopus -b:a 32k`;

/** @typedef {{ id: number, browser: string, relay: string, pictureCount: number, gapMs: number }} Report */

/** Runs in the player's worker: reports to the site once a second, with the longest time between two pictures. */
function installProbe() {
  const browser = navigator.userAgent.includes("Firefox") ? "Firefox" : "Chromium";
  const report = { id: Math.random(), browser, relay: "", pictureCount: 0, gapMs: 0 };
  let [pictureTime, reportTime] = [Infinity, 0];
  const post = globalThis.postMessage;
  /** @param {import("../src/messages.js").PageEvent[]} events @param {any} options */
  globalThis.postMessage = (events, options) => {
    const now = performance.now();
    for (const event of events) {
      if (event.type === "relay") {
        report.relay = event.address;
      } else if (event.type === "video") {
        report.gapMs = Math.max(report.gapMs, Math.round(now - pictureTime));
        report.pictureCount += 1;
        pictureTime = now;
      }
    }
    if (report.pictureCount > 0 && now >= reportTime + 1000) {
      fetch(`probe?${encodeURIComponent(JSON.stringify(report))}`);
      [reportTime, report.gapMs] = [now, 0];
    }
    post(events, options);
  };
}

/** Returns the last report of each page since the previous call, with the longest gap of those reports. */
function takeReports() {
  /** @type {Map<number, Report>} */
  const reports = new Map();
  for (const [, query = ""] of cluster.siteRequests.splice(0).map((line) => /^\/probe\?(\S+)/.exec(line) ?? [])) {
    /** @type {Report | null} */
    const report = JSON.parse(decodeURIComponent(query) || "null");
    if (report) {
      reports.set(report.id, { ...report, gapMs: Math.max(report.gapMs, reports.get(report.id)?.gapMs ?? 0) });
    }
  }
  return reports;
}

const [cluster, path] = [new Cluster(), new ImpairedPath()];
const chromium = await launchBrowser();
/** @type {import("node:child_process").ChildProcess | undefined} */
let firefox;
try {
  cluster.workerSuffix = `;(${installProbe})();`;
  await path.startCluster(cluster, 3);
  await cluster.startPublisher();
  cluster.startEncoder(ENCODER_ARGUMENTS);
  path.lossPercent = lossPercent;
  const links = [];
  for (let index = 0; index < chromiumCount + firefoxCount; index++) {
    links.push(await cluster.createLink(`page${index}`));
  }
  for (const link of links.splice(0, chromiumCount)) {
    await (await chromium.newPage()).goto(link);
  }
  const profileDirectory = await mkdtemp(join(cluster.directory, "firefox-"));
  const firefoxArguments = ["--headless", "--no-remote", "--profile", profileDirectory, ...links];
  firefox = spawn(findProgram("firefox-esr", "FIREFOX"), firefoxArguments, { stdio: "ignore" });
  const collectReports = () => sleep(3000).then(takeReports);
  await waitUntil(collectReports, ({ size }) => size === chromiumCount + firefoxCount);
  for (let index = 0; index < killCount; index++) {
    const before = [...(await collectReports()).values()];
    const listPages = (/** @type {number} */ port) => before.filter(({ relay }) => relay.endsWith(`:${port}`));
    const relay = cluster.relays.reduce((a, b) => (listPages(a.port).length >= listPages(b.port).length ? a : b));
    await relay.process?.stopProcess();
    relay.process = undefined;
    await sleep(RECOVERY_MS);
    const after = takeReports();
    for (const name of ["Chromium", "Firefox"]) {
      const pages = listPages(relay.port).filter(({ browser }) => browser === name);
      const gaps = pages.map(({ id, relay }) =>
        (after.get(id)?.relay ?? relay) === relay ? Infinity : after.get(id)?.gapMs,
      );
      console.log(`kill ${index + 1}, ${name}: ms without video: ${gaps.join(" ")}`);
    }
    await cluster.startRelay(relay);
  }
} finally {
  await Promise.all([chromium.close(), firefox?.kill() && once(firefox, "exit")]);
  await cluster.stop();
}
