// The built player in Chromium, against real processes. No test asserts a duration.

import assert from "node:assert/strict";
import { readFile, rm, stat, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { PlayerPage, launchBrowser } from "./browser.js";
import { BINARY, Cluster, PLAYER_DIRECTORY, Process, waitUntil } from "./cluster.js";
import { ImpairedPath } from "./path.js";

/** @import { TestContext } from "node:test" */

const H264 = "-c:v libx264 -preset ultrafast -pix_fmt yuv420p -g 15 -sc_threshold 0";
/** Red beside blue in two renditions, with 440 Hz in Opus. */
const FIRST_PROGRAM = `-re -f lavfi -i color=red:160x180:r=15,pad=320:180:color=blue -re -f lavfi -i sine=440
  -map 0 -map 0 -map 1 -s:v:0 160x90 ${H264} -tune zerolatency -c:a libopus`;
/** Green beside red with B-frames, and 1,000 Hz in AAC at 44.1 kHz. */
const SECOND_PROGRAM = `-re -f lavfi -i color=lime:120x120:r=15,pad=240:120:color=red -re -f lavfi -i sine=1000
  ${H264} -bf 2 -c:a aac`;
/** Red beside blue with noise, so that the two renditions take their 150 and 1,200 kbit/s. */
const NOISY_PROGRAM = `-re -f lavfi -i color=red:160x180:r=15,pad=320:180:color=blue,noise=alls=20:allf=t
  -re -f lavfi -i sine=440 -map 0 -map 0 -map 1 -s:v:0 160x90 ${H264} -tune zerolatency -c:a libopus -b:a 32k
  -b:v:0 150k -maxrate:v:0 150k -bufsize:v:0 75k -b:v:1 1200k -maxrate:v:1 1200k -bufsize:v:1 600k`;
const PHONE = { viewport: { width: 360, height: 640 } };

const browser = await launchBrowser();
after(() => browser.close());

/**
 * @param {TestContext} context
 * @param {Parameters<Cluster["start"]>} args
 */
async function startCluster(context, ...args) {
  const cluster = new Cluster();
  context.after(() => cluster.stop());
  await cluster.start(...args);
  return cluster;
}

/**
 * @param {TestContext} context
 * @param {string} url
 * @param {Parameters<typeof PlayerPage.open>[2]} [options]
 */
async function openPlayer(context, url, options) {
  const player = await PlayerPage.open(browser, url, options);
  context.after(() => player.page.close());
  return player;
}

test("a link plays through the loss of a relay and a gateway, until a removal", async (context) => {
  const cluster = await startCluster(context, 2);
  const link = await cluster.createLink("ada");
  const player = await openPlayer(context, link);
  await player.waitForState("paused", "Paused");
  await cluster.startPublisher();
  cluster.startEncoder(FIRST_PROGRAM);
  await player.waitForPicture(180, "rb");
  await player.page.keyboard.press("ArrowDown");
  await player.waitForTone(440);
  await player.waitForState("playing", "Live");
  await waitUntil(
    () => player.getStatistics(),
    ({ carrier }) => carrier === "webtransport",
  );

  for (const kind of /** @type {const} */ (["process", "gateway"])) {
    const { relay: address } = await player.getStatistics();
    const relay = cluster.relays.find(({ port }) => address === `127.0.0.1:${port}`);
    assert.ok(relay, address);
    await relay[kind]?.stopProcess();
    relay[kind] = undefined;
    await waitUntil(
      () => player.getStatistics(),
      ({ relay }) => relay !== address,
    );
    await player.waitForProgress();
    await player.waitForTone(440);
    await cluster.startRelay(relay);
  }

  for (const relay of cluster.relays) {
    await relay.gateway?.stopProcess();
    relay.gateway = undefined;
  }
  await player.waitForState("reconnecting", "Reconnecting");
  await Promise.all(cluster.relays.map((relay) => cluster.startRelay(relay)));
  assert.equal((await player.waitForProgress()).decoderErrorCount, 0);

  await cluster.runCommand("subscriber remove ada@example.org --channel news --timeout 60s");
  await player.waitForState("removed", "This link no longer works");
  assert.equal((await player.getPicture()).colors, "--");
  await player.waitForTone(0);

  assert.deepEqual(player.errors, []);
  assert.deepEqual(
    player.requestedUrls.filter((url) => !url.startsWith(cluster.siteUrl)),
    [],
  );
  assert.ok(link.includes("#blindrelay-ticket") && cluster.siteRequests.length > 0);
  assert.deepEqual(
    cluster.siteRequests.filter((request) => request.includes("blindrelay-ticket")),
    [],
  );
});

test("a phone whose network drops UDP plays over WebSocket, by keyboard, across encoders", async (context) => {
  const cluster = new Cluster();
  context.after(() => cluster.stop());
  // Nothing listens on the advertised WebTransport port.
  await cluster.start(1, (port, scheme) => (scheme === "https" ? cluster.reservePort() : port));
  const publisher = await cluster.startPublisher();
  let encoder = cluster.startEncoder(FIRST_PROGRAM);
  const player = await openPlayer(context, await cluster.createLink("ada"), PHONE);
  const { page } = player;
  await player.waitForPicture(180, "rb");
  await player.waitForState("playing", "Live");
  assert.equal((await player.getStatistics()).carrier, "websocket");

  await page.keyboard.press("ArrowUp");
  await player.waitForTone(440);
  await page.keyboard.press("m");
  await player.waitForTone(0);
  await page.getByRole("button", { name: "Unmute" }).press("Enter");
  await player.waitForTone(440);
  await page.keyboard.press("f");
  await page.getByRole("button", { name: "Exit full screen" }).press("Enter");

  const quality = page.getByRole("combobox", { name: "Quality" });
  await quality.selectOption("Low");
  await player.waitForPicture(90, "rb");
  await quality.selectOption("Audio only");
  await player.waitForState("video-off", "Audio only");
  await quality.selectOption("Automatic");
  await player.waitForPicture(180, "rb");

  await encoder.stopProcess();
  await player.waitForState("paused", "Paused");
  encoder = cluster.startEncoder(SECOND_PROGRAM);
  await player.waitForPicture(120, "gr");
  await player.waitForTone(1000);

  // Chromium decodes H.265 only with a GPU.
  await encoder.stopProcess();
  encoder = cluster.startEncoder("-re -f lavfi -i color=red:r=15 -c:v libx265 -tune zerolatency -g 15");
  await page.getByText("Its format is hev1.").waitFor();

  // These are ffmpeg's default codecs for MPEG-TS.
  await encoder.stopProcess();
  cluster.startEncoder("-re -f lavfi -i color=red:r=15 -re -f lavfi -i sine=440");
  await page.getByText("This browser cannot play the sound. Its format is MP2 or MP3.").waitFor();
  await player.waitForState("unsupported-video", "This browser cannot show the video");
  await publisher.stopProcess("SIGTERM");
  await player.waitForState("broadcast-ended", "The broadcast has ended");
  const [relay] = cluster.relays;
  relay?.process?.child.kill("SIGSTOP");
  await player.waitForState("unreachable", "No server answers");
  relay?.process?.child.kill("SIGCONT");
  await player.waitForState("broadcast-ended", "The broadcast has ended");
  await cluster.startPublisher("synthetic");
  await player.waitForState("unsupported-stream", "This broadcast cannot be played here");
  assert.deepEqual(player.errors, []);
});

test("the quality follows the rate of the path, and the sound continues", async (context) => {
  const [cluster, path] = [new Cluster(), new ImpairedPath()];
  context.after(() => cluster.stop());
  await path.startCluster(cluster, 1);
  await cluster.startPublisher();
  cluster.startEncoder(NOISY_PROGRAM);
  const player = await openPlayer(context, await cluster.createLink("ada"), PHONE);
  await player.waitForPicture(180, "rb");
  await player.page.keyboard.press("ArrowUp");
  path.downlinkKbps = 600;
  await player.waitForPicture(90, "rb");
  path.downlinkKbps = 150;
  await player.waitForState("audio-only", "Audio only");
  await player.waitForTone(440);
  path.downlinkKbps = Infinity;
  await player.waitForPicture(180, "rb");
  await player.waitForState("playing", "Live");
  assert.equal((await player.waitForProgress()).decoderErrorCount, 0);
});

test("the end of an outage shows neither a pause nor the old picture as live", async (context) => {
  const [cluster, path] = [new Cluster(), new ImpairedPath()];
  context.after(() => cluster.stop());
  await path.startCluster(cluster, 1);
  await cluster.startPublisher();
  cluster.startEncoder(FIRST_PROGRAM.replace("-g 15", "-g 9000"));
  const player = await openPlayer(context, await cluster.createLink("ada"));
  await player.waitForState("playing", "Live");
  path.lossPercent = 100;
  await player.waitForState("reconnecting", "Reconnecting");
  await sleep(11_000);
  const states = await player.page.evaluateHandle(() => {
    const states = new Set([document.body.dataset.state]);
    new MutationObserver(() => states.add(document.body.dataset.state)).observe(document.body, { attributes: true });
    return states;
  });
  path.lossPercent = 0;
  await player.page.waitForFunction((states) => states.size > 1, states);
  assert.deepEqual(await states.evaluate((states) => [...states]), ["reconnecting", "video-starting"]);
});

test("a background tab keeps playing the sound, and returns with the current picture", async (context) => {
  const cluster = await startCluster(context, 1);
  await cluster.startPublisher();
  const encoder = cluster.startEncoder(FIRST_PROGRAM);
  const player = await openPlayer(context, await cluster.createLink("ada"));
  await player.waitForPicture(180, "rb");
  await player.page.keyboard.press("ArrowUp");
  await player.setHidden(true);
  await encoder.stopProcess();
  cluster.startEncoder(SECOND_PROGRAM);
  await player.waitForTone(1000);
  await player.setHidden(false);
  await player.waitForPicture(120, "gr");
  assert.deepEqual(player.errors, []);
});

test("a reloaded or reopened link decodes no picture again", async (context) => {
  const cluster = await startCluster(context, 1);
  await cluster.startPublisher();
  // With 6 s between keyframes, the relay starts the next page at the keyframe that the previous one has shown.
  cluster.startEncoder(FIRST_PROGRAM.replace("-g 15", "-g 90"));
  const initScript = () => {
    const decode = VideoDecoder.prototype.decode;
    VideoDecoder.prototype.decode = function (/** @type {EncodedVideoChunk} */ chunk) {
      Reflect.get(window, "timestamps").push(chunk.timestamp);
      decode.call(this, chunk);
    };
    Object.assign(window, { timestamps: [] });
  };
  let lastTimestamp = -Infinity;
  const checkPictures = async (/** @type {PlayerPage} */ player) => {
    await player.page.waitForFunction(() => Reflect.get(window, "timestamps").length > 0);
    /** @type {number[]} */
    const timestamps = await player.page.evaluate(() => Reflect.get(window, "timestamps"));
    assert.ok(Math.min(...timestamps) > lastTimestamp, `${timestamps} follow ${lastTimestamp}`);
    lastTimestamp = Math.max(...timestamps);
  };
  const link = await cluster.createLink("ada");
  const player = await openPlayer(context, link, { initScript });
  await checkPictures(player);
  for (let index = 0; index < 2; index++) {
    await player.page.reload();
    await checkPictures(player);
  }
  await player.page.close();
  await checkPictures(await openPlayer(context, link, { initScript }));
});

test("relays that are full or refuse a ticket are explained, and so is a fourth device", async (context) => {
  const cluster = await startCluster(context, 1);
  const [relay] = cluster.relays;
  assert.ok(relay);
  await relay.process?.stopProcess();
  relay.process = undefined;
  await cluster.startRelay(relay, "--max-viewers 4");
  await cluster.startPublisher();
  cluster.startEncoder(FIRST_PROGRAM);

  // By this device's clock the ticket is still valid, so the player does not take the relay's word for its expiry.
  const expiredLink = await cluster.createLink("bob", "--valid-for 1s");
  await sleep(2000);
  cluster.workerSuffix = "Date.now = () => new Date().getTime() - 120_000;";
  const slowDevice = await openPlayer(context, expiredLink, PHONE);
  await slowDevice.waitForState("relays-refuse", "The servers refuse this link");
  cluster.workerSuffix = "";

  const joinBroadcast = async (/** @type {string} */ link) => {
    const player = await openPlayer(context, link, PHONE);
    await player.waitForPicture(180, "rb");
    return player;
  };
  const link = await cluster.createLink("ada");
  const firstDevice = await joinBroadcast(link);
  for (let index = 0; index < 3; index++) {
    await joinBroadcast(link);
  }
  await firstDevice.waitForState("replaced", "This link is in use on too many devices");

  const lastAdmitted = await joinBroadcast(await cluster.createLink("eve"));
  const refused = await openPlayer(context, await cluster.createLink("joe"), PHONE);
  await refused.waitForState("relays-full", "The servers are full");
  await lastAdmitted.page.goto("about:blank");
  await refused.waitForPicture(180, "rb");
});

test("an unusable link, site or browser is explained", async (context) => {
  const [cluster, otherCluster] = await Promise.all([startCluster(context, 1), startCluster(context, 1)]);
  const link = await cluster.createLink("ada");
  const player = await openPlayer(context, cluster.siteUrl, PHONE);
  await player.waitForState("no-ticket", "Open your personal link");
  await player.page.getByRole("textbox").fill(`> ${link.replace(/.{70}/g, "$&\r\n> ")}`);
  await player.page.getByRole("button", { name: "Watch" }).click();
  await player.waitForState("paused", "Paused");

  const foreignTicket = new URL(await otherCluster.createLink("eve")).hash;
  const publicKey = (await cluster.runCommand("key create subscriber.key")).trim();
  const keylessTicket = await cluster.runCommand(
    `subscriber add ben@example.org --channel news --public-key ${publicKey}`,
  );
  for (const [url, state, heading] of /** @type {const} */ ([
    [link.slice(0, -30), "damaged-ticket", "This link is incomplete or damaged"],
    [cluster.siteUrl + foreignTicket, "foreign-ticket", "This link is from another organization"],
    [`${cluster.siteUrl}#${keylessTicket.trim()}`, "needs-key", "This ticket needs your own key"],
    [link.replace(/ticket-\d+/, "ticket-99"), "damaged-ticket", "This link is incomplete or damaged"],
  ])) {
    await player.page.goto(url);
    await player.waitForState(state, heading);
  }

  const expiredLink = await cluster.createLink("bob", "--valid-for 1s");
  await sleep(1000);
  const expiredPlayer = await openPlayer(context, expiredLink, PHONE);
  await expiredPlayer.waitForState("expired", "This link has expired");

  const advanceClock = () => void (Date.now = () => new Date().getTime() + 2 * 365 * 86_400_000);
  cluster.workerSuffix = `(${advanceClock})();`;
  const fastDevice = await openPlayer(context, link, { ...PHONE, initScript: advanceClock });
  await fastDevice.waitForState("clock-ahead", "This device’s clock is ahead");
  cluster.workerSuffix = "";

  const initScript = () => Reflect.deleteProperty(window, "VideoDecoder");
  const oldBrowser = await openPlayer(context, link, { initScript });
  await oldBrowser.waitForState("unsupported-browser", "This browser cannot play the broadcast");

  const manifestPath = join(cluster.directory, "manifest");
  const manifest = await readFile(manifestPath);
  await rm(manifestPath);
  await player.page.goto(link);
  await player.waitForState("no-manifest", "This player is not set up");
  await writeFile(manifestPath, manifest);
  await cluster.relays[0]?.gateway?.stopProcess();
  await player.page.reload();
  await player.waitForState("unreachable", "No server answers");

  const hostsPath = join(cluster.directory, "hosts.txt");
  await writeFile(hostsPath, (await readFile(hostsPath, "utf8")).replace(/ \w+:\/\/\S+/g, ""));
  await cluster.runCommand("manifest sign hosts.txt");
  await cluster.runCommand("manifest push");
  await player.page.goto(await cluster.createLink("joe"));
  await player.waitForState("no-gateway", "This broadcast is not available in browsers");
  assert.deepEqual(player.errors, []);
});

test("a short link plays, and one whose issuer the site's manifest lacks is explained", async (context) => {
  const cluster = await startCluster(context, 2);
  const manifestPath = join(cluster.directory, "manifest");
  const earlierManifest = await readFile(manifestPath);
  await cluster.runCommand("manifest sign hosts.txt");
  await cluster.runCommand("manifest push");
  const link = await cluster.createLink("ada");
  assert.equal(new URL(link).hash.length, 203);
  await cluster.startPublisher();
  cluster.startEncoder(FIRST_PROGRAM);
  const player = await openPlayer(context, link);
  await player.waitForPicture(180, "rb");

  await player.page.goto(link.slice(0, -1));
  await player.waitForState("damaged-ticket", "This link is incomplete or damaged");
  const [manifest, expiredLink] = [await readFile(manifestPath), await cluster.createLink("bob", "--valid-for 5s")];
  await writeFile(manifestPath, earlierManifest);
  await player.page.goto(link);
  await player.waitForState("unknown-issuer", "This site does not know this link");
  // The manifest also lacks an issuer whose credential has expired.
  const expiredPlayer = await openPlayer(context, expiredLink);
  await expiredPlayer.waitForState("expired", "This link has expired");
  await writeFile(manifestPath, manifest);
  await player.waitForPicture(180, "rb");
});

test("a web server that runs as another user can read a copy of the signed manifest", async (context) => {
  const cluster = await startCluster(context, 1);
  assert.equal((await stat(join(cluster.directory, "manifest"))).mode & 0o777, 0o644);
});

test("the link and the ffmpeg command that dev prints work together", async (context) => {
  const dev = new Process(BINARY, ["dev", "--relays", "1", "--player", PLAYER_DIRECTORY, "--json"], ".");
  context.after(() => dev.stopProcess("SIGTERM"));
  await dev.waitForOutput("}\n");
  const result = JSON.parse(dev.output.trim().split("\n").at(-1) ?? "");
  const firstManifest = await readFile(join(result.directory, "manifest"), "utf8");
  // The shell's children would outlive it, so they get a process group that the test can signal.
  const encoder = new Process("setsid", ["bash", "-c", result.encoder_command], ".");
  context.after(() => process.kill(-Number(encoder.child.pid), "SIGKILL"));
  const player = await openPlayer(context, result.link);
  await player.waitForProgress();
  await player.waitForState("playing", "Live");

  // The link carries the channel secret, so an external distributor has the player's session.
  const listNodes = async () => {
    const status = new Process(BINARY, ["status", "--channel", "demo", "--json"], result.directory);
    await status.waitForOutput("}\n");
    return /** @type {{ role: string, viewer_count: number }[]} */ (JSON.parse(status.output).nodes);
  };
  await waitUntil(listNodes, (nodes) => nodes.some((node) => node.role === "distributor" && node.viewer_count === 1));

  // Short links need the newest manifest.
  await new Process("sh", ["-c", `"$0" manifest show | "$0" manifest sign -`, BINARY], result.directory).exit;
  const servedManifest = await (await fetch(new URL("manifest", result.link))).text();
  assert.notEqual(servedManifest, firstManifest);
  assert.equal(servedManifest, await readFile(join(result.directory, "manifest"), "utf8"));
});
