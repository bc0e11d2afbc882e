// Measures the player over WebTransport on a lossy path: node tests/measure.js [LOSS_PERCENT] [DURATION_S] [JOIN_COUNT]
//
// The stream flashes and beeps at the start of each second. The page's probes time both, which gives the skew between
// the canvas and the audio output. The middle fifth of the run is in a background tab.

import { readFile } from "node:fs/promises";
import { setTimeout as sleep } from "node:timers/promises";

import { PlayerPage, launchBrowser } from "./browser.js";
import { Cluster, waitUntil } from "./cluster.js";
import { ImpairedPath } from "./path.js";

const [lossPercent = 15, durationS = 600, joinCount = 20] = process.argv.slice(2).map(Number);
const PROGRAM = `-re -f lavfi -i testsrc2=s=1280x720:r=30,drawbox=0:0:64:64:black:fill,drawbox=0:0:64:64:white:fill:enable='lt(mod(t,1),0.1)'
  -re -f lavfi -i aevalsrc='sin(2*PI*1000*t)*lt(mod(t,1),0.1)':s=48000
  -c:v libx264 -preset ultrafast -tune zerolatency -g 60 -b:v 1200k -maxrate 1200k -bufsize 600k -c:a libopus -b:a 32k`;

/** Runs in the page: records when the canvas turns white and when the output turns loud, on the performance clock. */
function installProbes() {
  const probe = {
    firstPicture: 0,
    flashes: /** @type {number[]} */ ([]),
    beeps: /** @type {number[]} */ ([]),
  };
  Object.assign(window, { probe });
  const sampler = new OffscreenCanvas(1, 1).getContext("2d", { willReadFrequently: true });
  const drawImage = CanvasRenderingContext2D.prototype.drawImage;
  let wasWhite = true;
  /** @this {CanvasRenderingContext2D} @param {any[]} args */
  CanvasRenderingContext2D.prototype.drawImage = function (...args) {
    Reflect.apply(drawImage, this, args);
    const time = performance.now();
    probe.firstPicture ||= time;
    sampler?.drawImage(this.canvas, 8, 8, 1, 1, 0, 0, 1, 1);
    const isWhite = (sampler?.getImageData(0, 0, 1, 1).data[0] ?? 0) > 128;
    if (isWhite && !wasWhite) {
      probe.flashes.push(time);
    }
    wasWhite = isWhite;
  };
  const samples = new Float32Array(4096);
  setInterval(() => {
    /** @type {AnalyserNode | undefined} */
    const analyser = Reflect.get(window, "analyser");
    if (!(analyser?.context instanceof AudioContext)) {
      return;
    }
    const { currentTime, sampleRate } = analyser.context;
    analyser.getFloatTimeDomainData(samples);
    const { contextTime = 0, performanceTime = 0 } = analyser.context.getOutputTimestamp();
    const index = samples.findIndex((sample) => Math.abs(sample) > 0.2);
    const time = performanceTime + (currentTime - (samples.length - index) / sampleRate - contextTime) * 1000;
    if (index > 100 && time > (probe.beeps.at(-1) ?? 0) + 500) {
      probe.beeps.push(time);
    }
  }, 20);
}

/** @param {number[]} values */
function summarizeValues(values) {
  const sorted = values.map(Math.round).sort((a, b) => a - b);
  const getPercentile = (/** @type {number} */ share) => sorted[Math.ceil(share * sorted.length) - 1];
  return {
    count: sorted.length,
    min: sorted[0],
    p50: getPercentile(0.5),
    p90: getPercentile(0.9),
    p99: getPercentile(0.99),
    max: sorted.at(-1),
  };
}

/** Returns the resident memory of the browser's largest renderer in MiB. It needs Linux. */
async function getRendererMemory() {
  const { processInfo } = await session.send("SystemInfo.getProcessInfo");
  const renderers = processInfo.filter(({ type }) => type === "renderer");
  const statuses = await Promise.all(renderers.map(({ id }) => readFile(`/proc/${id}/status`, "utf8")));
  return Math.round(Math.max(...statuses.map((status) => Number(/VmRSS:\s*(\d+)/.exec(status)?.[1]))) / 1024);
}

const browser = await launchBrowser();
const session = await browser.newBrowserCDPSession();
const cluster = new Cluster();
try {
  await Object.assign(new ImpairedPath(), { lossPercent }).startCluster(cluster, 3);
  await cluster.startPublisher();
  cluster.startEncoder(PROGRAM);
  const link = await cluster.createLink("ada");
  const openPlayer = async () => {
    const player = await PlayerPage.open(browser, link, { initScript: installProbes });
    const getFirstPictureTime = () => player.page.evaluate(() => Number(Reflect.get(window, "probe").firstPicture));
    return { player, firstPictureMs: await waitUntil(getFirstPictureTime, (time) => time > 0) };
  };
  await sleep(3000);

  const firstPictureTimes = [];
  for (let index = 0; index < joinCount; index++) {
    const { player, firstPictureMs } = await openPlayer();
    firstPictureTimes.push(firstPictureMs);
    await player.page.close();
    await sleep(Math.random() * 1000);
  }
  console.log(
    "first picture after navigation, ms:",
    summarizeValues(firstPictureTimes),
    firstPictureTimes.map(Math.round),
  );

  const { player } = await openPlayer();
  await player.page.keyboard.press("ArrowUp");
  const memory = [];
  for (let tenth = 0; tenth < 10; tenth++) {
    if (tenth === 4 || tenth === 6) {
      await player.setHidden(tenth === 4);
    }
    await sleep(durationS * 100);
    memory.push(await getRendererMemory());
  }
  /** @type {{ flashes: number[], beeps: number[] }} */
  const { flashes, beeps } = await player.page.evaluate(() => Reflect.get(window, "probe"));
  const skews = flashes.flatMap((flash) => beeps.map((beep) => flash - beep).filter((skew) => Math.abs(skew) < 500));
  console.log(
    `picture minus sound, ms, of ${flashes.length} flashes and ${beeps.length} beeps:`,
    summarizeValues(skews),
  );
  console.log("beyond 80 ms:", skews.filter((skew) => Math.abs(skew) > 80).map(Math.round));
  console.log("renderer memory, MiB:", memory.join(" "));
  console.log(await player.getStatistics(), player.errors);
} finally {
  await browser.close();
  await cluster.stop();
}
