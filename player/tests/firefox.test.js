// Calls between Firefox and Chromium.

import assert from "node:assert/strict";
import { X509Certificate } from "node:crypto";
import { readFile, truncate, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { CallPage, REPORTER, SOURCE, launchChromium, startCallCluster } from "./call-page.js";
import { Cluster, waitUntil } from "./cluster.js";
import { launchFirefox, launchFirefoxWithSound } from "./firefox.js";
import { SoundServer } from "./sound-server.js";

/** @import { Relay } from "./cluster.js" */

/** @param {import("node:test").TestContext} context */
async function connectFirefoxSource(context) {
  const cluster = await startCallCluster(context, 1);
  const [firefox, chromium] = await Promise.all([launchFirefox(SOURCE.toneHz), launchChromium(REPORTER)]);
  context.after(() => Promise.all([firefox.close(), chromium.close()]));
  const desk = await CallPage.openDesk(chromium, cluster);
  const source = await CallPage.open(firefox, await desk.createLink("Ada"));
  await source.connectCall(desk, "Ada");
  return { cluster, desk, source };
}

test("Firefox and Chromium talk in either role", async (context) => {
  const cluster = await startCallCluster(context, 1);
  const [firefox, chromium] = await Promise.all([launchFirefox(SOURCE.toneHz), launchChromium(REPORTER)]);
  context.after(() => Promise.all([firefox.close(), chromium.close()]));
  for (const isFirefoxSource of [true, false]) {
    const desk = await CallPage.openDesk(isFirefoxSource ? chromium : firefox, cluster);
    const source = await CallPage.open(isFirefoxSource ? firefox : chromium, await desk.createLink("Ada"));
    await source.connectCall(desk, "Ada");
    const [firefoxPage, chromiumPage] = isFirefoxSource ? [source, desk] : [desk, source];
    await Promise.all([firefoxPage.waitForTone(REPORTER.toneHz), chromiumPage.waitForTone(SOURCE.toneHz)]);
    await Promise.all([source.pressButton("Turn on camera"), desk.pressButton("Turn on camera")]);
    await firefoxPage.waitForColors(REPORTER.colors);
    // Firefox's camera has one saturated color, which passes through every hue.
    const seenColors = new Set();
    await waitUntil(
      () => chromiumPage.getPicture(),
      ({ colors }) => /^([rgb]{1,2})\1$/.test(colors) && seenColors.add(colors).size > 1,
    );
    const path = join(cluster.directory, "memo.pdf");
    await writeFile(path, "first version");
    await source.page.setInputFiles("#attachment", path);
    await desk.waitForText("#messages", "Offered to you");
    if (isFirefoxSource) {
      // The file after it is read later, so the first has been hashed once this one has arrived.
      await source.page.setInputFiles("#attachment", join(cluster.directory, "manifest"));
      await desk.page.locator("li", { hasText: "manifest" }).getByRole("button", { name: "Receive" }).click();
      await source.waitForText("#messages", "Delivered");
      await writeFile(path, "a second, longer version");
    }
    await desk.pressButton("Receive");
    await source.waitForText("#messages", isFirefoxSource ? "the file has changed" : "Delivered");
    if (!isFirefoxSource) {
      await desk.waitForText("#messages", "Received and verified");
      assert.equal(await desk.page.getAttribute("#messages a", "download"), "memo.pdf.untrusted");
    }
    await source.pressButton("Hang up");
    await desk.waitForState("waiting", "Ready for calls");
    assert.deepEqual([...source.errors, ...desk.errors], []);
    await Promise.all([source.page.close(), desk.page.close()]);
  }
});

test("Firefox sends no part of a file that grows while an earlier one is hashed", async (context) => {
  const { cluster, desk, source } = await connectFirefoxSource(context);
  const laterPath = join(cluster.directory, "later");
  for (const [name, length] of /** @type {const} */ ([
    ["earlier", 1 << 30],
    ["later", 9 << 20],
  ])) {
    await writeFile(join(cluster.directory, name), "");
    await truncate(join(cluster.directory, name), length);
    await source.page.setInputFiles("#attachment", join(cluster.directory, name));
    await desk.waitForText("#messages", name);
  }
  await writeFile(laterPath, Buffer.alloc(10 << 20, "a"));
  await desk.page.locator("li", { hasText: "later" }).getByRole("button", { name: "Receive" }).click();
  await waitUntil(
    () => source.page.innerText("#messages"),
    (text) => text.includes("the file has changed") || text.includes("Delivered"),
  );
  assert.doesNotMatch(await source.page.innerText("#messages"), /Delivered/);
});

test("Firefox fails a file that is rewritten at the same length while it is sent", async (context) => {
  const { cluster, desk, source } = await connectFirefoxSource(context);
  const [path, length] = [join(cluster.directory, "recording"), 64 << 20];
  await writeFile(path, Buffer.alloc(length, "a"));
  await source.page.setInputFiles("#attachment", path);
  await desk.pressButton("Receive");
  await desk.page.waitForFunction(() => document.querySelector("progress")?.value);
  await writeFile(path, Buffer.alloc(length, "b"), { flag: "r+" });
  await source.waitForText("#messages", "the file has changed");
  await desk.waitForText("#messages", "could not read");
});

test("expected failure: Firefox's H.264 encoder returns its first picture within 30", async (context) => {
  const [cluster, firefox] = await Promise.all([startCallCluster(context, 1), launchFirefox(SOURCE.toneHz)]);
  context.after(() => firefox.close());
  const { page } = await CallPage.open(firefox, cluster.callUrl);
  const outputCounts = await page.evaluate(async (path) => {
    const { CALL_PROFILE, PictureEncoder } = await import(location.origin + path);
    let outputCount = 0;
    const encoder = new PictureEncoder("camera", CALL_PROFILE, () => outputCount++, console.error);
    const canvas = new OffscreenCanvas(320, 180);
    canvas.getContext("2d");
    const frame = new VideoFrame(canvas, { timestamp: 0 });
    const counts = [];
    while (outputCount === 0 && counts.length < 300) {
      encoder.encodePicture(frame, 33_333 * counts.length);
      await new Promise((resolve) => setTimeout(resolve, 33));
      counts.push(outputCount);
    }
    return counts;
  }, "/media/video-encoder.js");
  assert.notEqual(outputCounts.at(-1), 0);
  assert.ok(outputCounts.length > 30, "the bug no longer shows");
});

test("expected failure: Firefox reports a chosen microphone that a restarted sound server lacks", async (context) => {
  const [cluster, sound] = await Promise.all([startCallCluster(context, 1), SoundServer.start(["Speaker"])]);
  await sound.connectMicrophone("Laptop");
  await sound.connectMicrophone("Changer");
  await sound.runCommand("set-default-source Laptop");
  const firefox = await launchFirefoxWithSound(sound, { "media.navigator.streams.fake": false });
  context.after(() => firefox.close());
  const desk = await CallPage.openDesk(firefox, cluster);
  await desk.pressButton("Check microphone");
  await desk.waitForText("#microphone", "Mute");
  await desk.pressButton("Devices");
  await waitUntil(
    () => desk.page.evaluate(() => document.querySelector("#microphone-choice")?.textContent),
    (text) => String(text).includes("Changer"),
  );
  await desk.page.evaluate(() => {
    const menu = /** @type {HTMLSelectElement} */ (document.querySelector("#microphone-choice"));
    menu.selectedIndex = [...menu.options].findIndex(({ text }) => text === "Changer");
    menu.dispatchEvent(new Event("change"));
  });
  await waitUntil(
    () => sound.listActiveDevices("source"),
    (names) => String(names) === "Changer",
  );
  await desk.waitForText("#microphone", "Mute");
  await sleep(1000);

  await sound.restartServer(["Speaker"]);
  await sound.connectMicrophone("Laptop");
  await sleep(5000);
  assert.deepEqual(await sound.listActiveDevices("source"), []);
  assert.equal(await desk.page.innerText("#microphone-label"), "Mute", "the bug no longer shows");
  assert.doesNotMatch(await desk.page.innerText("#notice"), /microphone/, "the bug no longer shows");
});

for (const [name, field] of /** @type {const} */ ([
  ["relay", "process"],
  ["gateway", "gateway"],
])) {
  test(`both browsers learn from a restarted ${name} that their session has ended`, async (context) => {
    const cluster = Object.assign(new Cluster(), { hasGateways: field === "gateway" });
    const browsers = await Promise.all([launchFirefox(SOURCE.toneHz), launchChromium(REPORTER)]);
    context.after(() => Promise.all([...browsers.map((browser) => browser.close()), cluster.stop()]));
    await cluster.start(1);
    const relay = /** @type {Relay} */ (cluster.relays[0]);
    const { fingerprint256 } = new X509Certificate(await readFile(join(cluster.directory, "fullchain.pem")));
    const target = {
      url: `https://127.0.0.1:${relay.gatewayPort}/`,
      hash: fingerprint256.split(":").map((digits) => parseInt(digits, 16)),
    };
    for (const browser of browsers) {
      const { page } = await CallPage.open(browser, cluster.siteUrl);
      await page.evaluate(async ({ url, hash }) => {
        const serverCertificateHashes = [{ algorithm: "sha-256", value: new Uint8Array(hash) }];
        const transport = new WebTransport(url, { serverCertificateHashes });
        await transport.ready;
        const writer = transport.datagrams.writable.getWriter();
        setInterval(() => writer.write(new Uint8Array(100)).catch(() => {}), 100);
        Object.assign(window, { ending: transport.closed.then(Date.now, Date.now) });
      }, target);
      await relay[field]?.stopProcess();
      const killTime = Date.now();
      relay[field] = undefined;
      await cluster.startRelay(relay);
      const delayMs = (await page.evaluate(() => Reflect.get(window, "ending"))) - killTime;
      context.diagnostic(`delayMs is ${delayMs}`);
      // Without a reset, the session lasts until its idle timeout of 15 s.
      assert.ok(delayMs < 10_000, `the session ended after ${delayMs} ms`);
    }
  });
}
