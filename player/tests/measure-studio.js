// Measures a broadcast from a studio behind an impaired path, at a player on a clean one. It prints one line of JSON.
//
//   node tests/measure-studio.js [--loss PERCENT] [--round-trip MS] [--uplink KBPS] [--seconds COUNT] [--firefox]
//     [--viewers COUNT] [--threads COUNT] [--relays COUNT]
//
// With --viewers, the example `audience` of blindrelay-testbed emulates that many in --threads threads, and the studio is
// reloaded at the end. BLINDRELAY_PROFILE=release selects the release builds.

import { writeFile } from "node:fs/promises";
import { dirname, join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";

import { PlayerPage } from "./browser.js";
import { REPORTER, SOURCE, launchChromium } from "./call-page.js";
import { BINARY, Cluster, Process } from "./cluster.js";
import { launchFirefox } from "./firefox.js";
import { ImpairedPath } from "./path.js";
import { getQuantile, installMovingCamera, installProbes, readRecords, summarizeVideo } from "./probes.js";
import { StudioPage } from "./studio-page.js";

/** The encoders adapt, and the emulated viewers join, in this time. */
const WARM_UP_MS = 15_000;
const RESUME_TIMEOUT_MS = 8000;

const { values: options } = parseArgs({
  options: {
    loss: { type: "string", default: "0" },
    "round-trip": { type: "string", default: "60" },
    uplink: { type: "string", default: "5000" },
    seconds: { type: "string", default: "30" },
    firefox: { type: "boolean" },
    viewers: { type: "string" },
    threads: { type: "string", default: "2" },
    relays: { type: "string", default: "2" },
    verbose: { type: "boolean" },
  },
});

/**
 * Runs in a worker: takes the player's sessions past the impaired path.
 * @param {Record<string, number>} gatewayPorts By the port of their proxy.
 */
function bypassPath(gatewayPorts) {
  if (location.pathname === "/worker.js") {
    globalThis.WebTransport = class extends WebTransport {
      /** @param {ConstructorParameters<typeof WebTransport>} args */
      constructor(...[url, options]) {
        super(Object.assign(new URL(url), { port: gatewayPorts[new URL(url).port] }), options);
      }
    };
  }
}

/** @param {number} viewerCount */
async function startAudience(viewerCount) {
  const rows = Array.from({ length: viewerCount }, (_, index) => `viewer${index}@example.org`);
  await writeFile(join(cluster.directory, "members.csv"), ["email", ...rows, ""].join("\n"));
  await cluster.runCommand("subscriber import members.csv --channel news --output tickets.csv --timeout 60s");
  return new Process(join(dirname(BINARY), "examples/audience"), ["tickets.csv", options.threads], cluster.directory);
}

/**
 * Reloads `studio`, and returns how long after the click the emulated viewers had a picture.
 * @param {StudioPage} studio
 * @param {Process} audience
 */
async function measureReload(studio, audience) {
  const countLines = () => audience.output.split("\n").length - 1;
  const playingCount = countLines();
  const shownAudience = await studio.page.innerText("#figures");
  await studio.reloadPage();
  // An editor needs this long to notice the reload.
  await sleep(3000);
  const clickTime = Date.now();
  await studio.pressButton("Go live again");
  await studio.page.waitForSelector("body[data-state=live]");
  const liveAfterMs = Date.now() - clickTime;
  await sleep(RESUME_TIMEOUT_MS);
  const lines = audience.output.trim().split("\n").slice(playingCount);
  const delays = Array.from(
    { length: Number(options.viewers) },
    (_, index) => Number(lines[index]?.split(" ")[1] ?? Infinity) - clickTime,
  );
  const pictureAfterMs = [0, 0.5, 0.99, 1].map((share) => getQuantile(delays, share));
  return { playingCount, shownAudience, liveAfterMs, resumedCount: lines.length, pictureAfterMs };
}

const [cluster, path] = [new Cluster(), new ImpairedPath()];
const browsers = await Promise.all([
  options.firefox ? launchFirefox(REPORTER.toneHz) : launchChromium(REPORTER, "1280x720"),
  launchChromium(SOURCE),
]);
/** @type {Process | undefined} */
let audience;
try {
  Object.assign(cluster, { hasStudio: true, distributorCount: options.viewers ? 3 : 0 });
  path.oneWayDelayMs = Number(options["round-trip"]) / 2;
  await path.startCluster(cluster, Number(options.relays));
  await cluster.startCallSites();
  cluster.workerSuffix = `(${bypassPath})(${JSON.stringify(path.gatewayPorts)});`;
  Object.assign(path, { lossPercent: Number(options.loss), uplinkKbps: Number(options.uplink) });
  const player = await PlayerPage.open(browsers[1], await cluster.createLink("ada"));
  await player.page.evaluate(installProbes);
  const studio = await StudioPage.openStudio(browsers[0], cluster, options.firefox ? installMovingCamera : undefined);
  await studio.goLive();
  audience = options.viewers ? await startAudience(Number(options.viewers)) : undefined;
  const printFigures = async () => console.error((await studio.page.innerText("#figures")).replace(/\s+/g, " "));
  const timer = options.verbose ? setInterval(printFigures, 1000) : undefined;
  await sleep(WARM_UP_MS);

  const [start, startByteCount, startStatistics] = [Date.now(), path.byteCounts.uplink, await player.getStatistics()];
  await sleep(Number(options.seconds) * 1000);
  const [end, byteCount, statistics] = [Date.now(), path.byteCounts.uplink, await player.getStatistics()];
  clearInterval(timer);
  const result = {
    uplinkKbps: Math.round((8 * (byteCount - startByteCount)) / (end - start)),
    ...summarizeVideo(await readRecords(player), start, end),
    missingFrameCount: statistics.missingFrameCount - startStatistics.missingFrameCount,
    height: (await player.getPicture()).height,
    ...(audience && (await measureReload(studio, audience))),
    errors: [...studio.errors, ...player.errors],
  };
  console.log(JSON.stringify(result));
} finally {
  await Promise.all([...browsers.map((browser) => browser.close()), audience?.stopProcess(), cluster.stop()]);
}
