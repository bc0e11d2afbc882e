// Measures what the testbed's emulated browsers must match: Chromium's handshake times and acknowledgement rate.
// Usage: node tests/measure-handshakes.js [HANDSHAKE_COUNT]

import { readFile } from "node:fs/promises";
import { setTimeout as sleep } from "node:timers/promises";

import { PlayerPage, launchBrowser } from "./browser.js";
import { Cluster } from "./cluster.js";
import { ImpairedPath } from "./path.js";

const HANDSHAKE_COUNT = Number(process.argv[2] ?? 1000);
const PAGE_COUNT = 10;
const WINDOW_S = 10;
const ENCODER_ARGUMENTS = `-re -f lavfi -i testsrc2=s=640x360:r=30,noise=alls=20:allf=t -re -f lavfi -i sine=r=48000
  -c:v libx264 -preset ultrafast -tune zerolatency -g 60 -b:v 1200k -minrate 1200k -maxrate 1200k -bufsize 600k
  -c:a libopus -vbr off -b:a 32k`;

/**
 * Runs in the page. Returns the milliseconds until a session is open, or `Infinity` if the handshake fails.
 * @param {string} pinnedUrl
 */
async function measureHandshake(pinnedUrl) {
  const [url = "", hash = ""] = pinnedUrl.split("#sha256=");
  const value = Uint8Array.from(hash.split(":"), (byte) => parseInt(byte, 16));
  const startTime = performance.now();
  const transport = new WebTransport(url, { serverCertificateHashes: [{ algorithm: "sha-256", value }] });
  try {
    await Promise.race([transport.ready, transport.closed]);
    transport.close();
    return Math.round(performance.now() - startTime);
  } catch {
    return Infinity;
  }
}

const [browser, cluster, path] = [await launchBrowser(), new Cluster(), new ImpairedPath()];
try {
  await path.startCluster(cluster, 1);
  Object.assign(path, { lossPercent: 20, oneWayDelayMs: 40 });
  const hosts = await readFile(`${cluster.directory}/hosts.txt`, "utf8");
  /** @type {number[]} */
  const durations = [];
  const runPage = async () => {
    while (durations.length < HANDSHAKE_COUNT) {
      // A failure makes Chromium delay the page's later handshakes, so a new page follows it.
      const page = await browser.newPage();
      await page.goto(`${cluster.siteUrl}manifest`);
      for (let duration = 0; duration < Infinity && durations.length < HANDSHAKE_COUNT; durations.push(duration)) {
        duration = await page.evaluate(measureHandshake, hosts.match(/https:\S+/)?.[0] ?? "");
      }
      await page.close();
    }
  };
  await Promise.all(Array.from({ length: PAGE_COUNT }, runPage));
  durations.sort((a, b) => a - b);
  for (const percentile of [25, 50, 75, 90, 95, 99, 99.9]) {
    console.log(`handshake p${percentile}: ${durations[Math.floor((durations.length * percentile) / 100)]} ms`);
  }
  for (const limitMs of [1000, 2000, 3000]) {
    console.log(
      `over ${limitMs} ms: ${durations.filter((duration) => duration > limitMs).length} of ${durations.length}`,
    );
  }

  Object.assign(path, { lossPercent: 0, oneWayDelayMs: 25 });
  await cluster.startPublisher();
  cluster.startEncoder(ENCODER_ARGUMENTS);
  await (await PlayerPage.open(browser, await cluster.createLink("ada"))).waitForProgress();
  for (const lossPercent of [0, 15]) {
    path.lossPercent = lossPercent;
    await sleep(3000);
    path.packetCounts = { uplink: 0, downlink: 0 };
    await sleep(WINDOW_S * 1000);
    const { uplink, downlink } = path.packetCounts;
    console.log(`${lossPercent}% loss: ${uplink / WINDOW_S} packets/s up, ${downlink / WINDOW_S} down`);
  }
} finally {
  await Promise.all([browser.close(), cluster.stop()]);
}
