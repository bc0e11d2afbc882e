// What a studio keeps through a killed browser, a full disk and an upgrade.

import assert from "node:assert/strict";
import { after, test } from "node:test";

import { launchBrowser } from "./browser.js";
import { LAPTOP, PASSPHRASE, REPORTER as EDITOR, launchChromium } from "./call-page.js";
import { waitUntil } from "./cluster.js";
import { PersistentBrowser } from "./persistent-browser.js";
import { StudioPage, askQuestion, openPlayer, startStudioCluster } from "./studio-page.js";

/** @import { Cluster } from "./cluster.js" */

const playerBrowser = await launchBrowser();
after(() => playerBrowser.close());

/**
 * Kills the browser, and returns the studio's page in a new one.
 * @param {PersistentBrowser} profile
 * @param {Cluster} cluster
 */
async function restartBrowser(profile, cluster) {
  await profile.killBrowser();
  return StudioPage.open(await profile.startBrowser(), cluster.studioUrl, LAPTOP);
}

/**
 * @param {StudioPage} studio
 * @param {string} expectedHeading
 */
async function enterPassphrase(studio, expectedHeading) {
  await studio.waitForState("locked", expectedHeading);
  await studio.page.fill("#passphrase", PASSPHRASE);
  await studio.page.press("#passphrase", "Enter");
}

/** @param {StudioPage} studio */
function listDeviceLabels({ page }) {
  return page.locator("#microphone-label, #camera-label").allInnerTexts();
}

test("a killed browser keeps the mute, the closed camera, a received question and the end", async (context) => {
  const cluster = await startStudioCluster(context);
  const profile = await PersistentBrowser.createProfile(context, EDITOR);
  const player = await openPlayer(context, playerBrowser, await cluster.createLink("ada"));
  let studio = await StudioPage.openStudio(await profile.startBrowser(), cluster);
  await studio.goLive();
  await player.waitForTone(EDITOR.toneHz);
  await studio.pressButton("Mute");
  await studio.pressButton("Turn off camera");
  await studio.waitForText("#explanation", "does not hear or see you");
  await askQuestion(player, "Who signed it?", "has received");

  studio = await restartBrowser(profile, cluster);
  await studio.waitForText("#gate-explanation", "the microphone muted and the camera off");
  await enterPassphrase(studio, "Your broadcast was interrupted");
  await studio.waitForState("live", "On air");
  await studio.waitForText("#question-list", "Who signed it?");
  await player.waitForState("no-video", "Live");
  assert.deepEqual([await player.getTone(), await listDeviceLabels(studio)], [0, ["Unmute", "Turn on camera"]]);
  await studio.pressButton("Unmute");
  await player.waitForTone(EDITOR.toneHz);
  await studio.endBroadcast();

  studio = await restartBrowser(profile, cluster);
  await enterPassphrase(studio, "The studio is locked");
  await studio.waitForState("ready", "Off air");
  await studio.waitForText("#question-list", "Who signed it?");
});

test("a crash before a mute is stored resumes muted and without a camera, and a reload keeps both", async (context) => {
  const cluster = await startStudioCluster(context);
  const profile = await PersistentBrowser.createProfile(context, EDITOR);
  let studio = await StudioPage.openStudio(await profile.startBrowser(), cluster);
  // The write neither completes nor fails.
  const stallWrites = () =>
    studio.page.evaluate(() => {
      IDBObjectStore.prototype.put = () => /** @type {IDBRequest} */ ({});
      IDBTransaction.prototype.commit = function () {
        this.oncomplete = null;
      };
    });
  await studio.goLive();
  await stallWrites();
  await studio.pressButton("Mute");
  await studio.page.reload();
  await studio.waitForText("#gate-explanation", "the microphone muted and the camera on");
  await studio.pressButton("Go live again");
  await studio.waitForState("live", "On air");
  await studio.pressButton("Unmute");
  await studio.pressAndConfirm("Lock");
  await studio.waitForText("#gate-explanation", "the microphone on and the camera on");
  await enterPassphrase(studio, "Your broadcast was interrupted");
  await studio.waitForState("live", "On air");

  await stallWrites();
  await studio.pressButton("Mute");
  studio = await restartBrowser(profile, cluster);
  await studio.waitForText("#gate-explanation", "the microphone muted and the camera off");
  await enterPassphrase(studio, "Your broadcast was interrupted");
  await studio.waitForState("live", "On air");
  assert.deepEqual(await listDeviceLabels(studio), ["Unmute", "Turn on camera"]);
});

test("without free storage a question gets no receipt, and a reload does not undo a mute", async (context) => {
  const cluster = await startStudioCluster(context);
  const profile = await PersistentBrowser.createProfile(context, EDITOR);
  const studio = await StudioPage.openStudio(await profile.startBrowser(), cluster);
  const player = await openPlayer(context, playerBrowser, await cluster.createLink("ada"));
  await studio.goLive();
  // On a full disk a browser aborts every transaction that writes, even a deletion.
  await studio.page.evaluate(() => (IDBTransaction.prototype.commit = IDBTransaction.prototype.abort) && undefined);
  await studio.pressButton("Mute");
  await studio.waitForText("#storage-notice", "does not store");
  await askQuestion(player, "Who signed it?", "in the queue");
  await studio.waitForText("#question-list", "Who signed it?");
  await player.waitForProgress();
  await player.waitForText("#question-state", "in the queue");
  await studio.saveScreenshot("storage-failure");

  await studio.page.reload();
  await enterPassphrase(studio, "The studio is locked");
  await studio.waitForState("ready", "Off air");
  assert.deepEqual(await listDeviceLabels(studio), ["Unmute", "Turn on camera"]);
  await studio.pressButton("Announce");
  await player.waitForText("#question-state", "has received");
});

test("the session of 0.4.0 is migrated, and opens off air, muted and without a camera after a crash", async (context) => {
  const [cluster, browser] = await Promise.all([startStudioCluster(context), launchChromium(EDITOR)]);
  context.after(() => browser.close());
  const studio = await StudioPage.openStudio(browser, cluster);
  const player = await openPlayer(context, playerBrowser, await cluster.createLink("ada"));
  await studio.page.fill("#title", "The budget");
  await studio.goLive();
  await askQuestion(player, "Who signed it?", "has received");
  await studio.pressAndConfirm("Lock");
  await studio.waitForState("locked", "Your broadcast was interrupted");
  // The sealed notes depend on the cluster's credential, and their format is that of 0.4.0.
  await studio.page.evaluate(async (url) => {
    const { deleteAllRecords, loadRecord, saveRecord } = await import(url);
    const [{ incarnationNumber }, { sealedNotes }] = await Promise.all(["session", "notes"].map(loadRecord));
    const credential = await loadRecord();
    await Promise.all([deleteAllRecords(), saveRecord(credential), caches.delete("blindrelay")]);
    const devices = { microphoneId: "", cameraId: "", isMuted: false, videoKind: "camera" };
    const times = { saveTime: Date.now(), liveTime: Date.now() };
    localStorage.session = JSON.stringify({
      version: 1,
      devices,
      mode: "live",
      ...times,
      incarnationNumber,
      sealedNotes,
    });
  }, "/storage.js");

  // The second round has only what the first has stored.
  for (let round = 0; round < 2; round++) {
    await studio.page.reload();
    await enterPassphrase(studio, "The studio is locked");
    await studio.waitForState("ready", "Off air");
    await studio.waitForText("#question-list", "Who signed it?");
    assert.equal(await studio.page.inputValue("#title"), "The budget");
    assert.deepEqual(await listDeviceLabels(studio), ["Unmute", "Turn on camera"]);
    await waitUntil(
      () => studio.page.evaluate(() => localStorage.length),
      (length) => length === 0,
    );
  }
  await studio.goLive();
});

test("removing the credential also removes the interrupted broadcast and its texts", async (context) => {
  const [cluster, browser] = await Promise.all([startStudioCluster(context), launchChromium(EDITOR)]);
  context.after(() => browser.close());
  const studio = await StudioPage.openStudio(browser, cluster);
  await studio.page.fill("#title", "The budget");
  await studio.goLive();
  await studio.pressAndConfirm("Lock");
  await studio.pressButton("Remove from this browser");
  await studio.waitForState("set-up", "Set up the studio");
  await studio.enterCredential(`${cluster.directory}/publisher.key`, PASSPHRASE);
  await studio.page.press("#repetition", "Enter");
  await studio.waitForState("ready", "Off air");
  assert.equal(await studio.page.inputValue("#title"), "");
});
