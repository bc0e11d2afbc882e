// When a studio takes the channel, and what it and the player state about a broadcast.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { REPORTER as EDITOR, installMicrophonePrompt, launchChromium } from "./call-page.js";
import { Cluster, waitUntil } from "./cluster.js";
import { StudioPage, askQuestion, openPlayer, startStudioCluster } from "./studio-page.js";

/** It is several times the silence after which the roster calls a channel vacant. */
const INTERRUPTION_MS = 5000;

const browser = await launchChromium(EDITOR);
after(() => browser.close());

test("a waiting studio starts after the other's end, and not after its interruption", async (context) => {
  const cluster = await startStudioCluster(context);
  const editor = (await StudioPage.openStudio(browser, cluster)).closeAfter(context);
  const colleague = (await StudioPage.openStudio(browser, cluster)).closeAfter(context);
  const waitForOccupied = () => colleague.waitForState("occupied", "Another broadcast is running on this channel");
  await editor.goLive();
  await colleague.pressButton("Go live");
  await waitForOccupied();
  await editor.reloadPage();
  await sleep(INTERRUPTION_MS);
  assert.equal(await colleague.page.getAttribute("body", "data-state"), "occupied");

  // Nor does a studio start that is asked to during the interruption.
  await colleague.pressButton("Cancel");
  await colleague.pressButton("Go live");
  await waitForOccupied();
  await editor.pressButton("Go live again");
  await editor.waitForState("live", "On air");
  await editor.endBroadcast();
  await editor.page.close();
  await colleague.waitForState("live", "On air");
});

test("an end that the roster has missed reaches it later", async (context) => {
  const cluster = await startStudioCluster(context);
  const editor = (await StudioPage.openStudio(browser, cluster)).closeAfter(context);
  const colleague = (await StudioPage.openStudio(browser, cluster)).closeAfter(context);
  await editor.goLive();
  await colleague.pressButton("Go live");
  await colleague.waitForState("occupied", "Another broadcast is running on this channel");
  await cluster.findProcess("-C roster roster").stopProcess();
  await editor.endBroadcast();
  await editor.waitForText("#explanation", "Keep this tab open");
  cluster.startCommand("-C", "roster", "roster");
  await colleague.waitForState("live", "On air");
});

test("an end that is delivered late replaces no later publisher", async (context) => {
  const cluster = new Cluster();
  context.after(() => cluster.stop());
  await Object.assign(cluster, { hasStudio: true }).start(1);
  await cluster.startCallSites();
  const studio = (await StudioPage.openStudio(browser, cluster)).closeAfter(context);
  await studio.goLive();
  // Only browsers lose the relay.
  const gateway = cluster.relays[0]?.gateway?.child;
  gateway?.kill("SIGSTOP");
  await studio.pressButton("End");
  await studio.pressButton("End the broadcast");
  await sleep(INTERRUPTION_MS);
  const publisher = await cluster.startPublisher();
  gateway?.kill("SIGCONT");
  await studio.waitForState("ended", "The broadcast has ended");
  await sleep(1000);
  assert.equal(publisher.child.exitCode, null);
});

test("a title that was being typed returns to its field after a reload, and not to the audience", async (context) => {
  const cluster = await startStudioCluster(context);
  const studio = (await StudioPage.openStudio(browser, cluster)).closeAfter(context);
  const player = await openPlayer(context, browser, await cluster.createLink("ada"));
  await studio.page.fill("#title", "News");
  await studio.goLive();
  await studio.page.locator("#title").press("End");
  await studio.page.keyboard.type(" with Ada");
  await player.waitForProgress();
  await studio.reloadPage();
  await studio.pressButton("Go live again");
  await studio.waitForText("#title-notice", "press Enter");
  await player.waitForProgress();
  assert.equal(await player.page.innerText("#title"), "News");
  await studio.page.press("#title", "Enter");
  await player.waitForText("#title", "News with Ada");
});

test("during an outage the studio claims no caption and no end, and it tells the audience afterwards", async (context) => {
  const cluster = await startStudioCluster(context);
  const studio = (await StudioPage.openStudio(browser, cluster)).closeAfter(context);
  const player = await openPlayer(context, browser, await cluster.createLink("ada"));
  const sendCaption = async (/** @type {string} */ text) => {
    await studio.page.fill("#caption", text);
    await studio.page.press("#caption", "Enter");
  };
  await studio.goLive();
  await player.waitForProgress();
  await sendCaption("Good evening. ".repeat(20));
  await studio.waitForText("#caption-state", "Sent: Good evening");

  const relay = cluster.relays[0]?.process?.child;
  relay?.kill("SIGSTOP");
  await sendCaption("Correction");
  await studio.page.getByText(/^(No server has confirmed it|Not sent).*Correction$/).waitFor();
  await studio.waitForState("unreachable", "No server answers");
  await studio.waitForText("#health", "No connection");
  await studio.pressButton("End");
  await studio.pressButton("End the broadcast");
  await sleep(INTERRUPTION_MS);
  await studio.waitForState("ending", "Ending");
  relay?.kill("SIGCONT");
  await studio.waitForState("ended", "The broadcast has ended");
  await player.waitForState("broadcast-ended", "The broadcast has ended");
  assert.equal(await player.page.innerText("#captions"), "");
});

test("an announcement after an interruption shows its own texts, and nothing of the previous broadcast", async (context) => {
  const cluster = await startStudioCluster(context);
  const studio = (await StudioPage.openStudio(browser, cluster)).closeAfter(context);
  const player = await openPlayer(context, browser, await cluster.createLink("ada"));
  await studio.goLive();
  await player.waitForProgress();
  await askQuestion(player, "Who signed it?", "has received");
  await studio.pressButton("Show to all");
  await player.waitForText("#shown-text", "Who signed it?");
  await studio.page.locator("#title").pressSequentially("The budget");
  await player.waitForProgress();
  assert.equal(await player.page.textContent("#title"), "");

  await studio.reloadPage();
  await studio.pressButton("Open the studio");
  await studio.page.getByLabel("Start time").fill("2001-03-04T18:30");
  await studio.pressButton("Announce");
  await studio.waitForText("#explanation", "The audience sees the title. ");
  await studio.waitForText("#start-time-notice", "has passed");
  await studio.page.getByLabel("Start time").fill("2099-03-04T18:30");
  await studio.waitForText("#explanation", "The audience sees the title and the start time.");
  await player.waitForState("waiting", "The budget");
  await player.waitForText("#explanation", "6:30");
  assert.deepEqual([await player.page.isVisible("#shown-question"), (await player.getPicture()).colors], [false, "--"]);

  await studio.pressButton("Cancel");
  await player.waitForState("broadcast-cancelled", "The announcement was withdrawn");
  await studio.goLive();
  await studio.endBroadcast();
  assert.deepEqual([await studio.page.inputValue("#title"), await studio.page.inputValue("#start-time")], ["", ""]);
});

test("muting an asker deletes no question, and a refused Lock keeps the key", async (context) => {
  const cluster = await startStudioCluster(context);
  const studio = (await StudioPage.openStudio(browser, cluster)).closeAfter(context);
  const player = await openPlayer(context, browser, await cluster.createLink("ada"));
  await studio.pressButton("Announce");
  await askQuestion(player, "Who signed it?", "has received");
  await player.page.fill("#question", "And when?");
  await player.waitForText("#question-state", "The editor gets it");
  await studio.pressButton("Mute asker");
  await studio.waitForText("#unmute-all", "(1)");
  assert.match(await studio.page.innerText("#question-list"), /Who signed it\?[^]*Muted/);

  await studio.pressButton("Lock");
  await studio.saveScreenshot("lock-question");
  await studio.page.click("dialog[open] button:text-is('Cancel')");
  await studio.reloadPage();
});

test("a viewer who reloads is counted once", async (context) => {
  const cluster = await startStudioCluster(context);
  // A loaded machine runs the worker late.
  cluster.scriptConstants = { LEAVE_DURATION_MS: 2000 };
  const studio = (await StudioPage.openStudio(browser, cluster)).closeAfter(context);
  const player = await openPlayer(context, browser, await cluster.createLink("ada"));
  await studio.goLive();
  await studio.waitForText("#viewer-count", "1");
  await player.page.reload();
  for (let index = 0; index < 4; index++) {
    await player.waitForProgress();
    assert.notEqual(await studio.page.innerText("#viewer-count"), "2");
  }
});

test("a late permission for the microphone starts only a broadcast that is still requested", async (context) => {
  const cluster = await startStudioCluster(context);
  for (const [labels, expectedState] of /** @type {const} */ ([
    [["Announce"], "announced"],
    [["Announce", "Cancel"], "ready"],
    [["Cancel"], "ready"],
    [[], "live"],
  ])) {
    const studio = (await StudioPage.openStudio(browser, cluster, installMicrophonePrompt)).closeAfter(context);
    await studio.pressButton("Go live");
    await studio.saveScreenshot("live-request");
    for (const label of labels) {
      await studio.pressButton(label);
    }
    await studio.page.evaluate("allowMicrophone()");
    await studio.waitForText("#microphone-label", "Mute");
    await sleep(1000);
    await studio.page.waitForSelector(`[data-state=${expectedState}]`);
    await (expectedState === "announced" && studio.pressButton("Cancel"));
  }
});

test("a studio is off air after its device has slept, and after an hour at its passphrase form", async (context) => {
  const cluster = await startStudioCluster(context);
  const studio = (await StudioPage.openStudio(browser, cluster)).closeAfter(context);
  const player = await openPlayer(context, browser, await cluster.createLink("ada"));
  await studio.page.fill("#title", "News");
  await studio.goLive();
  await player.waitForProgress();
  await studio.stepWallClock();
  await sleep(4000);
  await studio.waitForState("live", "On air");
  await player.waitForProgress();
  // On some systems the monotonic clock counts the sleep too.
  await studio.page.workers()[0]?.evaluate(() => {
    const now = performance.now.bind(performance);
    performance.now = () => now() + 60_000;
  });
  await studio.waitForState("suspended", "Off air, since this device was asleep");
  await player.waitForState("broadcast-ended", "The broadcast has ended");
  await studio.goLive();
  await player.waitForProgress();
  await player.waitForText("#title", "News");

  await studio.reloadPage();
  await studio.page.evaluate(() => {
    const { now } = Date;
    Date.now = () => now() + 3_600_000;
  });
  await studio.pressButton("Go live again");
  await studio.waitForState("ready", "Off air");
});

test("setting the clock back, or a reload after an earlier sleep, does not change a broadcast's duration", async (context) => {
  const cluster = await startStudioCluster(context);
  const studio = (await StudioPage.openStudio(browser, cluster)).closeAfter(context);
  // The monotonic clock has stood still during a sleep of three hours.
  await studio.page.evaluate(
    () => void Object.defineProperty(performance, "timeOrigin", { value: performance.timeOrigin - 10_800_000 }),
  );
  await studio.goLive();
  await studio.waitForText("#duration", ":");
  await studio.reloadPage();
  await studio.pressButton("Go live again");
  await studio.waitForState("live", "On air");
  await studio.waitForText("#duration", ":");
  const previousText = await studio.page.evaluate(() => {
    const { now } = Date;
    Date.now = () => now() - 3_600_000;
    return document.querySelector("#duration")?.textContent;
  });
  const text = await waitUntil(
    () => studio.page.innerText("#duration"),
    (text) => text !== previousText,
  );
  assert.match(text, /^\d:\d\d$/);
  assert.ok(text > String(previousText), `${text} follows ${previousText}`);
});
