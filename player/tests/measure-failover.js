// Measures how long pages in real browsers lack video when their relay is killed. The relays serve them directly.
// Usage: node tests/measure-failover.js [CHROMIUM_PAGE_COUNT] [FIREFOX_PAGE_COUNT] [LOSS_PERCENT] [KILL_COUNT] [LOAD_COUNT]
//
// LOAD_COUNT emulated browsers watch through the same relays. They need `cargo build -p blindrelay-testbed --examples`.

import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, readFile, writeFile } from "node:fs/promises";
import { dirname, join } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";

import { findProgram, launchBrowser } from "./browser.js";
import { BINARY, Cluster, waitUntil } from "./cluster.js";
import { ImpairedPath } from "./path.js";

const [chromiumCount = 10, firefoxCount = 10, lossPercent = 15, killCount = 3, loadCount = 0] = process.argv
  .slice(2)
  .map(Number);
const VIEWERS_PER_LOAD_THREAD = 300;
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

/** Starts the emulated browsers. Returns their process, and a function like `takeReports` for them. */
async function startLoad() {
  const emails = Array.from({ length: loadCount }, (_, index) => `load${index}@example.org\n`);
  await writeFile(join(cluster.directory, "load.csv"), `email\n${emails.join("")}`);
  await cluster.runCommand(`subscriber import load.csv --channel news --link ${cluster.siteUrl} --output links.csv`);
  const readText = (/** @type {string} */ name) => readFile(join(cluster.directory, name), "utf8");
  await writeFile(
    join(cluster.directory, "links.txt"),
    ((await readText("links.csv")).match(/http[^\s,"]+/g) ?? []).join("\n"),
  );
  const proxyPorts = [...(await readText("hosts.txt")).matchAll(/https:\/\/[\d.]+:(\d+)/g)].map(([, port]) => port);
  const args = [
    join(cluster.directory, "links.txt"),
    String(Math.ceil(loadCount / VIEWERS_PER_LOAD_THREAD)),
    ...cluster.relays.map(({ gatewayPort }, index) => `${proxyPorts[index]}=${gatewayPort}`),
  ];
  const child = spawn(join(dirname(BINARY), "examples/browser_audience"), args, { stdio: ["pipe", "pipe", "inherit"] });
  const lines = createInterface(child.stdout);
  const takeLoadReports = async () => {
    child.stdin.write("\n");
    /** @type {Report[]} */
    const reports = JSON.parse((await once(lines, "line"))[0]);
    return reports.map((report, id) => ({ ...report, id, browser: "emulated" }));
  };
  return { child, takeLoadReports };
}

/** @param {number[]} gaps */
function formatGaps(gaps) {
  gaps.sort((a, b) => a - b);
  const getPercentile = (/** @type {number} */ share) => gaps[Math.ceil(share * gaps.length) - 1];
  return gaps.length > 20
    ? `${gaps.length} pages, p50 ${getPercentile(0.5)}, p99 ${getPercentile(0.99)}, max ${getPercentile(1)}`
    : gaps.join(" ");
}

const [cluster, path] = [new Cluster(), new ImpairedPath()];
const chromium = await launchBrowser();
/** @type {import("node:child_process").ChildProcess | undefined} */
let firefox;
/** @type {Awaited<ReturnType<typeof startLoad>> | undefined} */
let load;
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
  load = loadCount > 0 ? await startLoad() : undefined;
  const collectReports = async (durationMs = 3000) => {
    await sleep(durationMs);
    return [...takeReports().values(), ...((await load?.takeLoadReports()) ?? [])];
  };
  await waitUntil(
    async () => (await collectReports()).filter(({ pictureCount }) => pictureCount > 0).length,
    (count) => count === chromiumCount + firefoxCount + loadCount,
  );
  for (let index = 0; index < killCount; index++) {
    const before = await collectReports();
    const listPages = (/** @type {number} */ port) => before.filter(({ relay }) => relay.endsWith(`:${port}`));
    const countRealPages = (/** @type {number} */ port) =>
      listPages(port).filter(({ browser }) => browser !== "emulated").length;
    const relay = cluster.relays.reduce((a, b) => (countRealPages(a.port) >= countRealPages(b.port) ? a : b));
    await relay.process?.stopProcess();
    relay.process = undefined;
    const after = new Map((await collectReports(RECOVERY_MS)).map((report) => [report.id, report]));
    for (const name of new Set(before.map(({ browser }) => browser))) {
      const pages = listPages(relay.port).filter(({ browser }) => browser === name);
      const gaps = pages.map(({ id, relay }) => {
        const report = after.get(id);
        return report && report.relay !== relay ? report.gapMs : Infinity;
      });
      console.log(`kill ${index + 1}, ${name}: ms without video: ${formatGaps(gaps)}`);
    }
    await cluster.startRelay(relay);
  }
} finally {
  load?.child.kill();
  await Promise.all([chromium.close(), firefox?.kill() && once(firefox, "exit")]);
  await cluster.stop();
}
