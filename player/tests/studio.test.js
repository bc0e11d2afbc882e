// Broadcasts from the studio page to the player, with a guest on the call page.

import assert from "node:assert/strict";
import { after, test } from "node:test";

import { CallPage, LAPTOP, PASSPHRASE, PHONE, REPORTER, SOURCE, launchChromium } from "./call-page.js";
import { BINARY, PLAYER_DIRECTORY, Process, waitUntil } from "./cluster.js";
import { StudioPage, askQuestion, openPlayer, startStudioCluster } from "./studio-page.js";

/** @import { PlayerPage } from "./browser.js" */

const [EDITOR, GUEST] = [REPORTER, SOURCE];
const browser = await launchChromium(EDITOR);
after(() => browser.close());

/**
 * @param {PlayerPage} player
 * @param {string} expected As in `getPicture`.
 */
function waitForColors(player, expected) {
  return waitUntil(
    () => player.getPicture(),
    ({ colors }) => colors === expected,
  );
}

/** Runs in a page: replaces the screen by one that `window.showColor` paints, which needs no timer of the page. */
function installFakeScreen() {
  navigator.mediaDevices.getDisplayMedia = async () => {
    const generator = new (Reflect.get(window, "MediaStreamTrackGenerator"))({ kind: "video" });
    const [writer, canvas] = [generator.writable.getWriter(), new OffscreenCanvas(640, 360)];
    const context = /** @type {OffscreenCanvasRenderingContext2D} */ (canvas.getContext("2d"));
    const showColor = (/** @type {string} */ color) => {
      Object.assign(context, { fillStyle: color }).fillRect(0, 0, 640, 360);
      writer.write(new VideoFrame(canvas, { timestamp: performance.now() * 1000 }));
    };
    Object.assign(window, { showColor });
    return new MediaStream([generator]);
  };
}

test("the studio of `dev` announces, takes questions, and sends its media and captions to the player", async (context) => {
  const dev = new Process(BINARY, ["dev", "--json", "--relays", "1", "--player", PLAYER_DIRECTORY], ".");
  context.after(() => dev.stopProcess("SIGINT"));
  await dev.waitForOutput("studio_link");
  const result = JSON.parse(String(dev.output.split("\n").find((line) => line.includes("studio_link"))));
  const studio = (await StudioPage.open(browser, result.studio_link, LAPTOP)).closeAfter(context);
  studio.page.on("dialog", (dialog) => dialog.accept());
  const player = await openPlayer(context, browser, result.link);
  await studio.pressButton("Open the studio");
  await studio.page.getByLabel("Title", { exact: true }).fill("The budget");
  await studio.page.getByLabel("Start time").fill("2099-03-04T18:30");
  await studio.pressButton("Announce");
  await studio.waitForState("announced", "Announced");
  await player.waitForText("#title", "The budget");
  await player.waitForText("#explanation", "6:30");
  await studio.waitForText("#viewer-count", "1");

  const question = "<b>Who</b> signed it?";
  await player.page.click("#ask");
  await player.page.fill("#question", question);
  await player.page.click("#send-question");
  await studio.waitForText("#question-list", question);
  const { receivedPictureCount, receivedAudioCount } = await player.getStatistics();
  assert.equal(receivedPictureCount + receivedAudioCount, 0);
  await studio.goLive();
  await Promise.all([waitForColors(player, EDITOR.colors), player.waitForTone(EDITOR.toneHz)]);
  await studio.pressButton("Show to all");
  await player.waitForText("#shown-text", question);
  // A caption can expire before a busy host has shown it.
  const sendCaption = async () => {
    await studio.page.fill("#caption", "Good evening");
    await studio.page.press("#caption", "Enter");
    await player.waitForProgress();
    return player.page.innerText("#captions");
  };
  await waitUntil(sendCaption, (text) => text.includes("Good evening"));
  await waitUntil(
    () => studio.page.innerText("#shares"),
    (text) => /\dp\s.*100%/.test(text),
  );
  await studio.saveScreenshot("question");

  // The texts outlast a reload, and are stored only as ciphertext.
  const storedText = await studio.page.evaluate(async (url) => {
    const records = await Promise.all(["session", "notes"].map((await import(url)).loadRecord));
    return JSON.stringify([records, localStorage]);
  }, "/storage.js");
  assert.match(storedText, /sealedNotes/);
  assert.doesNotMatch(storedText, /budget|signed/);
  await studio.page.reload();
  await studio.pressButton("Go live again");
  await studio.waitForText("#question-list .shown", question);
  await studio.pressButton("Mute asker");
  await player.page.waitForSelector("#shown-question", { state: "hidden" });
  await player.waitForText("#title", "The budget");
});

test("an editor replaces a broadcast, stays on air when hidden or reloaded, and ends", async (context) => {
  const cluster = await startStudioCluster(context);
  const command = await cluster.startPublisher();
  const player = await openPlayer(context, browser, await cluster.createLink("ada"));
  const studio = (await StudioPage.openStudio(browser, cluster, installFakeScreen)).closeAfter(context);
  await studio.pressButton("Go live");
  await studio.page.setViewportSize(PHONE.viewport);
  await studio.waitForState("occupied", "Another broadcast is running on this channel");
  assert.equal(command.child.exitCode, null);
  await studio.page.setViewportSize(LAPTOP.viewport);
  await studio.pressButton("Replace it");
  await studio.waitForState("live", "On air");
  await command.exit;
  await Promise.all([player.waitForPicture(360, EDITOR.colors), player.waitForTone(EDITOR.toneHz)]);

  await studio.pressButton("Mute");
  await studio.reloadPage();
  await studio.pressButton("Go live again");
  await studio.waitForState("live", "On air");
  await player.waitForProgress();
  await player.waitForTone(0);
  await studio.pressButton("Unmute");

  const showColor = (/** @type {string} */ color) =>
    studio.page.evaluate((color) => Reflect.get(window, "showColor")(color), color);
  await studio.pressButton("Share screen");
  await studio.waitForText("#screen", "Stop sharing");
  // The shared screen could show this page.
  await studio.page.waitForSelector("#question-list", { state: "hidden" });
  await studio.waitForText("#exposure", "stays hidden");
  await studio.setHidden(true);
  for (const [color, expected] of Object.entries({ blue: "bb", red: "rr" })) {
    await waitUntil(
      () => showColor(color).then(() => player.getPicture()),
      ({ colors }) => colors === expected,
    );
  }
  await player.waitForTone(EDITOR.toneHz);
  await studio.setHidden(false);

  await studio.pressButton("End");
  await studio.pressButton("End the broadcast");
  await player.waitForState("broadcast-ended", "The broadcast has ended");
  await studio.goLive();
  await cluster.startPublisher();
  await studio.waitForState("superseded", "Another broadcast has replaced yours");
});

test("the studio encodes three renditions, and answers keyframe requests", async (context) => {
  const cluster = await startStudioCluster(context);
  // A still picture keeps the first bitrate and its size, so every later keyframe is a requested one.
  cluster.scriptConstants = { INITIAL_BITRATE: 2e6, KEYFRAME_INTERVAL_MS: 1e9 };
  const player = await openPlayer(context, browser, await cluster.createLink("ada"));
  const studio = (await StudioPage.openStudio(browser, cluster)).closeAfter(context);
  await studio.goLive();
  await waitForColors(player, EDITOR.colors);
  await waitUntil(
    () => studio.page.locator("#shares th").allInnerTexts(),
    (labels) => String(labels) === "360p,360p,180p,No video,Stalled",
  );
  await studio.waitForText("#health", "Your connection");
  await player.page.selectOption("#quality", "Audio only");
  await waitUntil(
    () => studio.page.innerText("#shares"),
    (text) => /No video\s+100%/.test(text),
  );
  await player.page.selectOption("#quality", "Automatic");
  await player.waitForProgress();
});

test("a question behind a full list outlasts a reload, and a crash or a lock needs the passphrase", async (context) => {
  const cluster = await startStudioCluster(context);
  cluster.scriptConstants = { MAX_LISTED_COUNT: 1 };
  const studio = (await StudioPage.openStudio(browser, cluster)).closeAfter(context);
  await studio.pressButton("Announce");
  const openAsker = async (/** @type {string} */ name, /** @type {string} */ expectedState) => {
    const player = await openPlayer(context, browser, await cluster.createLink(name));
    await askQuestion(player, `From ${name}`, expectedState);
    return player;
  };
  await openAsker("ada", "has received");
  const waiting = await openAsker("bob", "in the queue");
  await studio.waitForText("#question-state", "The list is full. Remove some to get the next. 1 more is queued.");
  await studio.reloadPage();
  await studio.pressButton("Announce again");
  await studio.waitForState("announced", "Announced");
  await studio.waitForText("#question-list", "From ada");
  await waiting.waitForText("#question-state", "in the queue");
  await studio.pressButton("Remove");
  await studio.waitForText("#question-list", "From bob");
  await waiting.waitForText("#question-state", "has received");

  const resumeWithPassphrase = async () => {
    await studio.waitForState("locked", "Your broadcast was interrupted");
    await studio.page.fill("#passphrase", PASSPHRASE);
    await studio.pressButton("Announce again");
    await studio.waitForState("announced", "Announced");
  };
  await studio.pressAndConfirm("Lock");
  await resumeWithPassphrase();
  // The end of the service worker, as in a crash of the browser, leaves only what is stored.
  await studio.reloadPage();
  const session = await studio.page.context().newCDPSession(studio.page);
  await session.send("ServiceWorker.enable");
  await session.send("ServiceWorker.stopAllWorkers");
  await studio.page.reload();
  await resumeWithPassphrase();
  await studio.pressButton("Cancel");
  await waitUntil(
    () => studio.page.evaluate(async (url) => (await import(url)).getHeldKey(), "/studio/held-key.js"),
    (key) => key === undefined,
  );
});

/** Runs in a page: records whether `toneHz` has been at the output, and the guest's blue at the right edge of the canvas. */
function installRecorder(/** @type {number} */ toneHz) {
  const record = { hasTone: false, hasColor: false };
  Object.assign(window, { record });
  setInterval(() => {
    /** @type {AnalyserNode | undefined} */
    const analyser = Reflect.get(window, "analyser");
    if (analyser) {
      const levels = new Float32Array(analyser.frequencyBinCount);
      analyser.getFloatFrequencyData(levels);
      record.hasTone ||= Number(levels[Math.round((toneHz * analyser.fftSize) / analyser.context.sampleRate)]) > -50;
    }
    const canvas = /** @type {HTMLCanvasElement} */ (document.querySelector("canvas"));
    const [red = 0, , blue = 0] =
      canvas.getContext("2d")?.getImageData(canvas.width * 0.9, canvas.height / 2, 1, 1).data ?? [];
    record.hasColor ||= blue > 160 && red < 100;
  }, 20);
}

/**
 * Returns whether the guest's tone and color have been seen since the last call.
 * @param {PlayerPage} player
 * @returns {Promise<{ hasTone: boolean, hasColor: boolean }>}
 */
function takeRecord({ page }) {
  return page.evaluate(() => {
    const record = { ...Reflect.get(window, "record") };
    Object.assign(Reflect.get(window, "record"), { hasTone: false, hasColor: false });
    return record;
  });
}

test("the audience gets a guest only on air, and the guest never hears their own voice", async (context) => {
  const [cluster, guestBrowser] = await Promise.all([startStudioCluster(context), launchChromium(GUEST)]);
  context.after(() => guestBrowser.close());
  const player = await openPlayer(context, browser, await cluster.createLink("ada"));
  const studio = (await StudioPage.openStudio(browser, cluster)).closeAfter(context);
  const guest = await CallPage.open(guestBrowser, await studio.createLink("Grace"), LAPTOP);
  await Promise.all([player, guest].map(({ page }) => page.evaluate(installRecorder, GUEST.toneHz)));
  await guest.waitForState("ready", "Join a broadcast as a guest");
  await guest.pressButton("Turn on camera");
  await guest.pressButton("Call");
  await studio.pressButton("Let in");
  await guest.waitForText("#air", "You are off air");
  await Promise.all([
    studio.waitForTone(GUEST.toneHz),
    guest.waitForTone(EDITOR.toneHz),
    studio.page.waitForSelector("#picture"),
  ]);

  await studio.goLive();
  await Promise.all([waitForColors(player, EDITOR.colors), player.waitForTone(EDITOR.toneHz), studio.waitForSilence()]);
  assert.deepEqual(await takeRecord(player), { hasTone: false, hasColor: false });

  await takeRecord(guest);
  await studio.pressButton("Put on air");
  await guest.waitForText("#air", "You are on air");
  const waitForRecord = (/** @type {boolean} */ expected) =>
    waitUntil(
      () => player.waitForProgress().then(() => takeRecord(player)),
      ({ hasTone, hasColor }) => hasTone === expected && hasColor === expected,
    );
  await waitForRecord(true);
  await Promise.all([studio.saveScreenshot("guest-on-air"), guest.waitForState("connected", "In the studio")]);
  await studio.pressButton("Take off air");
  await guest.waitForText("#air", "You are off air");
  await waitForRecord(false);
  assert.equal((await takeRecord(guest)).hasTone, false);

  // The guest's link outlasts a reload, and their call starts off air again.
  await studio.pressButton("Put on air");
  await waitForRecord(true);
  await studio.reloadPage();
  await studio.pressButton("Go live again");
  await studio.pressButton("Let in");
  await guest.waitForText("#air", "You are off air");
  await waitForRecord(false);
  assert.deepEqual(guest.errors, []);
});
