// Open bugs of the player. Each test passes while its bug exists; after a fix, move it to player.test.js.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { PlayerPage, launchBrowser } from "./browser.js";
import { Cluster, waitUntil } from "./cluster.js";

const VIDEO_INPUT = "-re -f lavfi -i color=red:160x90:r=15";
const AUDIO_INPUT = "-re -f lavfi -i sine=440";
const CODECS = "-c:v libx264 -preset ultrafast -tune zerolatency -pix_fmt yuv420p -g 15 -c:a libopus";
/** The time that the page gets to correct its state. */
const CORRECTION_TIMEOUT_MS = 8000;

const browser = await launchBrowser();
after(() => browser.close());

/**
 * @param {string} name The correct behavior.
 * @param {(cluster: Cluster, player: PlayerPage) => Promise<boolean>} checkBehavior Gets a cluster with a publisher
 *   and no encoder, and returns whether the behavior is correct. An exception fails the test.
 */
function testExpectedFailure(name, checkBehavior) {
  test(`expected failure: ${name}`, async (context) => {
    const cluster = new Cluster();
    context.after(() => cluster.stop());
    await cluster.start(1);
    await cluster.startPublisher();
    const player = await PlayerPage.open(browser, await cluster.createLink("ada"));
    context.after(() => player.page.close());
    assert.equal(await checkBehavior(cluster, player), false, "the bug no longer shows");
  });
}

/**
 * @param {Cluster} cluster
 * @param {PlayerPage} player
 */
async function startPlayback(cluster, player, inputs = `${VIDEO_INPUT} ${AUDIO_INPUT}`) {
  const encoder = cluster.startEncoder(`${inputs} ${CODECS}`);
  await player.waitForState("playing", "Live");
  return encoder;
}

/** @param {PlayerPage} player */
async function getStateAfterTimeout(player) {
  await sleep(CORRECTION_TIMEOUT_MS);
  return player.page.getAttribute("body", "data-state");
}

testExpectedFailure("the page reports that the video has ended while the audio continues", async (cluster, player) => {
  await (await startPlayback(cluster, player)).stopProcess();
  cluster.startEncoder(`${AUDIO_INPUT} ${CODECS}`);
  return (await getStateAfterTimeout(player)) === "no-video";
});

testExpectedFailure("the message about an unsupported track goes with that track", async (cluster, player) => {
  const encoder = cluster.startEncoder(`${VIDEO_INPUT} ${AUDIO_INPUT} -c:v mpeg2video -c:a libopus`);
  await waitUntil(
    () => player.page.getAttribute("body", "data-state"),
    (state) => state === "unsupported-video",
  );
  await encoder.stopProcess();
  cluster.startEncoder(`${AUDIO_INPUT} ${CODECS}`);
  return (await getStateAfterTimeout(player)) === "no-video";
});

testExpectedFailure("Audio only on a broadcast without audio does not blame the publisher", async (cluster, player) => {
  await startPlayback(cluster, player, VIDEO_INPUT);
  await player.page.selectOption("#quality", "0");
  return (await getStateAfterTimeout(player)) === "video-off";
});

testExpectedFailure("a pasted link may contain the escapes that mail software adds", async (cluster, player) => {
  const link = player.page.url();
  await player.page.goto(cluster.siteUrl);
  await player.page.fill("#ticket", link.replace(/.{70}/g, "$&%20"));
  await player.page.click("#ticket-form button");
  const finalStates = ["damaged-ticket", "paused"].map((state) => `body[data-state=${state}]`);
  await player.page.waitForSelector(finalStates.join());
  return (await player.page.getAttribute("body", "data-state")) === "paused";
});

testExpectedFailure("a manifest request that fails once is repeated", async (_, player) => {
  await player.waitForState("paused", "Paused");
  await player.page.context().route("**/manifest", (route) => route.fulfill({ status: 503 }), { times: 1 });
  await player.page.reload();
  return (await getStateAfterTimeout(player)) === "paused";
});

testExpectedFailure("M mutes after a choice in the quality menu", async (cluster, player) => {
  await startPlayback(cluster, player);
  await player.page.keyboard.press("ArrowDown");
  await player.page.getByText("Mute", { exact: true }).waitFor();
  await player.page.press("#quality", "m");
  await sleep(1000);
  return (await player.page.innerText("#mute")) === "Unmute";
});

testExpectedFailure("a viewer who is removed in full screen keeps a button to leave it", async (cluster, player) => {
  await player.waitForState("paused", "Paused");
  await player.page.click("#full-screen");
  await player.page.getByText("Exit full screen").waitFor();
  await cluster.runCommand("subscriber remove ada@example.org --channel news --timeout 60s");
  await player.waitForState("removed", "You were removed");
  return (await player.page.isVisible("#full-screen")) || player.page.evaluate(() => !document.fullscreenElement);
});
