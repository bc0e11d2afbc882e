// A sender's audio clock, and a desk whose speaker is disconnected.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { chromium } from "playwright-core";

import { AudioClock } from "../src/media/audio-clock.js";
import { findProgram } from "./browser.js";
import { CallPage, REPORTER, installMicrophonePrompt, launchChromium, startCallCluster } from "./call-page.js";
import { waitUntil } from "./cluster.js";
import { SoundServer } from "./sound-server.js";
import { StudioPage, startStudioCluster } from "./studio-page.js";

const RING_HZ = 659;

/**
 * Passes packets that arrive at `arrivalsMs` to a clock. Returns their timestamps, and the largest step back of the clock.
 * @param {number[]} arrivalsMs
 */
function runClock(arrivalsMs) {
  const clock = new AudioClock(0);
  let maxStepBackMs = 0;
  const timestampsMs = arrivalsMs.map((nowMs) => {
    const previousUs = clock.getTimestampUs(nowMs);
    const timestampUs = clock.addPacket(nowMs);
    maxStepBackMs = Math.max(maxStepBackMs, (previousUs - clock.getTimestampUs(nowMs)) / 1000);
    return timestampUs / 1000;
  });
  const skewMs = clock.getTimestampUs(Number(arrivalsMs.at(-1))) / 1000 - Number(timestampsMs.at(-1));
  return { durationMs: Number(timestampsMs.at(-1)) - Number(timestampsMs[0]), maxStepBackMs, skewMs };
}

/** The times at which 500 packets are complete. */
const CAPTURE_TIMES_MS = Array.from({ length: 500 }, (_, index) => 20 * (index + 1));

test("the audio clock skips a gap of the device, and does not step back", () => {
  for (const gapMs of [200, 1000, 20_000]) {
    const result = runClock(CAPTURE_TIMES_MS.map((timeMs) => (timeMs > 2000 ? timeMs + gapMs : timeMs)));
    assert.deepEqual(result, { durationMs: 9980 + gapMs, maxStepBackMs: 0, skewMs: 20 });
  }
});

test("a stalled worker, a device's long buffer and a drifting device add no gap", () => {
  for (const [name, getArrivalMs] of Object.entries({
    stall: (/** @type {number} */ timeMs) => (timeMs > 2000 ? Math.max(timeMs, 6000 + timeMs / 10) : timeMs),
    buffer: (/** @type {number} */ timeMs) => Math.ceil(timeMs / 200) * 200,
    slow: (/** @type {number} */ timeMs) => timeMs * 1.05,
    fast: (/** @type {number} */ timeMs) => timeMs * 0.95,
  })) {
    const { durationMs, maxStepBackMs, skewMs } = runClock(CAPTURE_TIMES_MS.map(getArrivalMs));
    assert.equal(durationMs, 9980, name);
    assert.ok(maxStepBackMs <= 20 && skewMs <= 40, `${name}: ${[maxStepBackMs, skewMs]}`);
  }
});

/**
 * Starts a Chromium that uses the devices of `sound`. Both stop after the test.
 * @param {import("node:test").TestContext} context
 * @param {SoundServer} sound
 */
async function launchWithSound(context, sound) {
  const browser = await chromium.launch({
    executablePath: findProgram("chromium", "CHROMIUM"),
    args: ["--disable-gpu", "--ignore-certificate-errors", "--use-fake-ui-for-media-stream"],
    ignoreDefaultArgs: ["--mute-audio"],
    env: sound.environment,
  });
  context.after(() => browser.close().then(() => sound.stop()));
  return browser;
}

/**
 * Returns a desk that has opened the microphone "Changer" of a sound server. It is the default, and "Laptop" is another.
 * @param {import("node:test").TestContext} context
 */
async function openChosenMicrophone(context) {
  const [cluster, sound] = await Promise.all([startCallCluster(context, 1), SoundServer.start(["Speaker"], true)]);
  await sound.connectMicrophone("Laptop");
  await sound.connectMicrophone("Changer");
  await sound.runCommand("set-default-source Changer");
  const desk = await CallPage.openDesk(await launchWithSound(context, sound), cluster);
  await desk.pressButton("Devices");
  await desk.page.selectOption("#microphone-choice", { label: "Changer" });
  await desk.pressButton("Check microphone");
  await desk.waitForText("#microphone", "Mute");
  await desk.page.waitForSelector("#microphone-warning");
  // Only the page's polling lists the devices that often.
  await desk.page.evaluate(`new Promise((resolve) => {
    const enumerateDevices = navigator.mediaDevices.enumerateDevices.bind(navigator.mediaDevices);
    let callCount = 0;
    navigator.mediaDevices.enumerateDevices = () => (++callCount === 5 && resolve(), enumerateDevices());
  })`);
  return { desk, sound };
}

test("expected failure: a chosen microphone stays in use when another becomes the default", async (context) => {
  const { desk, sound } = await openChosenMicrophone(context);
  await sound.runCommand("set-default-source Laptop");
  await sleep(2000);
  assert.deepEqual(await sound.listActiveDevices("source"), ["Laptop"], "the bug no longer shows");
  assert.equal(await desk.page.innerText("#microphone-label"), "Mute", "the bug no longer shows");
});

test("a chosen microphone is in use again after a new one has become the default", async (context) => {
  const { sound } = await openChosenMicrophone(context);
  await sound.runCommand("load-module module-switch-on-connect only_from_unavailable=no ignore_virtual=no");
  await sound.connectMicrophone("Webcam");
  assert.equal(await sound.runCommand("get-default-source"), "Webcam");
  await waitUntil(
    () => sound.listActiveDevices("source"),
    (names) => String(names) === "Changer",
  );
});

test("a chosen microphone closes when PulseAudio moves its stream to the default one, also in a background tab", async (context) => {
  const { desk, sound } = await openChosenMicrophone(context);
  await desk.setHidden(true);
  await sound.disconnectDevice("Changer");
  await desk.waitForText("#notice", "The microphone was disconnected");
  await waitUntil(
    () => sound.runCommand("list short source-outputs"),
    (text) => text === "",
  );
  assert.deepEqual(desk.errors, []);
});

test("a desk whose chosen speaker is disconnected says so, and rings on the default one, also behind a dialog", async (context) => {
  const [cluster, sound] = await Promise.all([startCallCluster(context, 1), SoundServer.start(["Laptop", "Headset"])]);
  const browser = await launchWithSound(context, sound);
  const desk = await CallPage.openDesk(browser, cluster);
  const link = await desk.createLink("Ada");
  await desk.pressButton("Devices");
  await desk.page.selectOption("#speaker-choice", { label: "Headset" });
  await waitUntil(
    () => sound.listActiveDevices("sink"),
    (names) => names.includes("Headset"),
  );
  await sound.disconnectDevice("Headset");
  await desk.waitForText("#notice", "the default speaker");

  const source = await CallPage.open(browser, link);
  await source.pressButton("Call");
  desk.page.removeAllListeners("dialog");
  // It blocks the page as the browser's question before a reload does.
  const blocking = desk.page.evaluate(() => confirm());
  const dialog = await desk.page.waitForEvent("dialog");
  // This browser has no microphone.
  await source.pressButton("Call without microphone");
  await sound.waitForSound("Laptop", RING_HZ);
  await Promise.all([dialog.dismiss(), blocking]);
  await desk.waitForState("ringing", "Ada is calling");
  await desk.pressButton("Decline");
  await desk.waitForSilence();
  assert.deepEqual([...desk.errors, ...source.errors], []);
});

test("a reloaded studio keeps its speaker", async (context) => {
  const [cluster, browser] = await Promise.all([startStudioCluster(context), launchChromium(REPORTER)]);
  context.after(() => browser.close());
  const studio = await StudioPage.openStudio(browser, cluster);
  const getSinkId = () => studio.page.evaluate(() => Reflect.get(window, "analyser").context.sinkId);
  await studio.pressButton("Devices");
  const [speakerId] = await studio.page.selectOption("#speaker-choice", { index: 2 });
  await waitUntil(getSinkId, (sinkId) => sinkId === speakerId);
  await studio.goLive();
  await studio.reloadPage();
  await studio.pressButton("Go live again");
  await studio.waitForState("live", "On air");
  // A browser may give a device another ID in each page.
  await waitUntil(getSinkId, (sinkId) => sinkId !== "");
});

test("a studio whose stored devices are missing opens the default ones at the next press", async (context) => {
  const [cluster, browser] = await Promise.all([startStudioCluster(context), launchChromium(REPORTER)]);
  context.after(() => browser.close());
  const studio = await StudioPage.openStudio(browser, cluster);
  await studio.pressButton("Devices");
  await studio.page.selectOption("#microphone-choice", { index: 1 });
  await studio.page.selectOption("#camera-choice", { index: 1 });
  await studio.goLive();
  // Like Firefox without an open device, it lists none.
  await studio.page.addInitScript(() => {
    const { mediaDevices } = navigator;
    const getUserMedia = mediaDevices.getUserMedia.bind(mediaDevices);
    mediaDevices.enumerateDevices = async () => [];
    mediaDevices.getUserMedia = (constraints) =>
      JSON.stringify(constraints).includes("deviceId")
        ? Promise.reject(new DOMException("", "OverconstrainedError"))
        : getUserMedia(constraints);
  });
  await studio.reloadPage();
  await studio.pressButton("Go live again");
  await studio.waitForText("#explanation", "does not hear or see you");
  await studio.pressButton("Turn on microphone");
  await studio.pressButton("Turn on camera");
  await studio.waitForText("#explanation", "gets this picture and your sound");
});

test("a chosen microphone that disappears and returns is the one that opens again", async (context) => {
  const [cluster, browser] = await Promise.all([startCallCluster(context, 1), launchChromium(REPORTER)]);
  context.after(() => browser.close());
  const desk = await CallPage.openDesk(browser, cluster);
  await desk.page.evaluate(() => {
    const { mediaDevices } = navigator;
    const getUserMedia = mediaDevices.getUserMedia.bind(mediaDevices);
    const enumerateDevices = mediaDevices.enumerateDevices.bind(mediaDevices);
    const isPresent = (/** @type {unknown} */ value) =>
      !JSON.stringify(value).includes(Reflect.get(window, "absentId"));
    mediaDevices.enumerateDevices = async () => (await enumerateDevices()).filter(isPresent);
    mediaDevices.getUserMedia = async (constraints) =>
      isPresent(constraints)
        ? Object.assign(window, { stream: await getUserMedia(constraints) }).stream
        : Promise.reject(new DOMException("", "OverconstrainedError"));
  });
  await desk.pressButton("Devices");
  const [deviceId] = await desk.page.selectOption("#microphone-choice", { index: 2 });
  await desk.pressButton("Check microphone");
  await desk.waitForText("#microphone", "Mute");
  await desk.page.evaluate(`absentId = "${deviceId}"; stream.getTracks()[0].dispatchEvent(new Event("ended"))`);
  await desk.pressButton("Check microphone");
  await desk.waitForText("#notice", "The chosen microphone is not connected");
  await desk.page.evaluate("absentId = undefined");
  await desk.pressButton("Check microphone");
  await desk.waitForText("#microphone", "Mute");
  assert.equal(await desk.page.evaluate("stream.getTracks()[0].getSettings().deviceId"), deviceId);
});

test("a microphone that is chosen while another one opens is the one in use", async (context) => {
  const [cluster, browser] = await Promise.all([startCallCluster(context, 1), launchChromium(REPORTER)]);
  context.after(() => browser.close());
  const desk = await CallPage.openDesk(browser, cluster);
  await desk.page.evaluate(`{
    const getUserMedia = navigator.mediaDevices.getUserMedia.bind(navigator.mediaDevices);
    navigator.mediaDevices.getUserMedia = async (constraints) => (window.stream = await getUserMedia(constraints));
    undefined;
  }`);
  await desk.page.evaluate(installMicrophonePrompt);
  await desk.pressButton("Check microphone");
  await desk.pressButton("Devices");
  const [deviceId] = await desk.page.selectOption("#microphone-choice", { index: 2 });
  await desk.page.evaluate("allowMicrophone()");
  await desk.waitForText("#microphone", "Mute");
  assert.equal(await desk.page.evaluate("stream.getTracks()[0].getSettings().deviceId"), deviceId);
});

test("the previous microphone closes while the chosen one waits for permission, and stays closed if that fails", async (context) => {
  const [cluster, browser] = await Promise.all([startCallCluster(context, 1), launchChromium(REPORTER)]);
  context.after(() => browser.close());
  const desk = await CallPage.openDesk(browser, cluster);
  await desk.page.evaluate(`{
    const getUserMedia = navigator.mediaDevices.getUserMedia.bind(navigator.mediaDevices);
    navigator.mediaDevices.getUserMedia = async (constraints) =>
      constraints.audio.deviceId
        ? new Promise((_, reject) => (window.refuseDevice = reject))
        : (window.stream = await getUserMedia(constraints));
    undefined;
  }`);
  await desk.pressButton("Check microphone");
  await desk.waitForText("#microphone", "Mute");
  await desk.pressButton("Devices");
  await desk.page.selectOption("#microphone-choice", { index: 2 });
  assert.equal(await desk.page.evaluate("stream.active"), false);
  await desk.page.evaluate(`refuseDevice(new DOMException("", "NotFoundError"))`);
  await desk.waitForText("#notice", "The chosen microphone is not connected");
  await desk.waitForText("#microphone", "Check microphone");
  assert.equal(await desk.page.evaluate("stream.active"), false);
  await desk.page.selectOption("#microphone-choice", { index: 1 });
  assert.doesNotMatch(await desk.page.innerText("#notice"), /not connected/);
});
