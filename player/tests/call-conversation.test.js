// What belongs to one invite stays with it, and what the pages say about messages and files is true.

import assert from "node:assert/strict";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, test } from "node:test";
import { setTimeout } from "node:timers/promises";

import {
  CallPage,
  LAPTOP,
  PASSPHRASE,
  SOURCE,
  installMicrophonePrompt,
  launchChromium,
  startCallCluster,
} from "./call-page.js";
import { BINARY, Process, waitUntil } from "./cluster.js";

/** @import { TestContext } from "node:test" */

const browser = await launchChromium(SOURCE);
after(() => browser.close());

/**
 * Returns a desk, and the page of its source Ada.
 * @param {TestContext} context
 */
async function openParties(context, scriptConstants = {}) {
  const cluster = Object.assign(await startCallCluster(context, 1), { scriptConstants });
  const desk = (await CallPage.openDesk(browser, cluster)).closeAfter(context);
  const source = (await CallPage.open(browser, await desk.createLink("Ada"), LAPTOP)).closeAfter(context);
  source.page.on("dialog", (dialog) => dialog.accept());
  return { cluster, desk, source };
}

/** @param {string} name */
function createFile(name) {
  return { name, mimeType: "text/plain", buffer: Buffer.from(name) };
}

test("a new link ends the call, drops its conversation, and is the one that is dialed", async (context) => {
  const { desk, source } = await openParties(context);
  const secondLink = await desk.createLink("Ben");
  await source.connectCall(desk, "Ada");
  await desk.sendMessage("for Ada only");
  await source.waitForText("#messages", "for Ada only");
  await source.page.fill("#chat-text", "a draft of Ada");
  await source.page.goto(secondLink);
  await source.pressButton("Open the new link");
  await source.waitForState("ready", "Call the reporter");
  await desk.waitForState("waiting", "Ready for calls");
  await source.connectCall(desk, "Ben");
  assert.deepEqual([await source.page.innerHTML("#messages"), await source.page.inputValue("#chat-text")], ["", ""]);
});

test("sources that wait for a closed desk ring in turn, and keep their mute and their camera", async (context) => {
  const { desk, source: ada } = await openParties(context);
  const ben = (await CallPage.open(browser, await desk.createLink("Ben"))).closeAfter(context);
  await desk.pressAndConfirm("Lock");
  await desk.waitForState("locked", "Your desk is locked");
  for (const source of [ada, ben]) {
    for (const label of ["Check microphone", "Mute", "Turn on camera", "Call"]) {
      await source.pressButton(label);
    }
  }
  await Promise.all([ada, ben].map((source) => source.waitForState("absent", "The reporter is offline")));
  await desk.page.fill("#passphrase", PASSPHRASE);
  await desk.page.keyboard.press("Enter");
  await desk.waitForText("#heading", "is calling");
  const isAdaFirst = (await desk.page.innerText("#heading")).includes("Ada");
  const [first, second, secondName] = isAdaFirst ? [ada, ben, "Ben"] : [ben, ada, "Ada"];
  await second.waitForState("queued", "Waiting on the line");
  await desk.pressButton("Accept");
  await first.waitForState("connected", "Connected");
  await first.pressButton("Hang up");
  await desk.waitForState("ringing", `${secondName} is calling`);
  await desk.pressButton("Accept");
  await desk.waitForColors(SOURCE.colors);
  assert.doesNotMatch(await desk.page.innerText("#calls"), /Missed/);
  for (const source of [first, second]) {
    assert.equal(await source.page.innerText("#microphone-label"), "Unmute");
  }
  await desk.waitForSilence();
  await second.pressButton("Unmute");
  await desk.waitForTone(SOURCE.toneHz);

  await first.pressButton("Turn on camera");
  await first.waitForText("#explanation", "Nobody hears or sees you");
});

test("a waiting source is not missed because of the desk's own outage", async (context) => {
  const { cluster, desk, source: ada } = await openParties(context);
  const ben = (await CallPage.open(browser, await desk.createLink("Ben"))).closeAfter(context);
  await ada.connectCall(desk, "Ada");
  await ben.pressButton("Call");
  await ben.pressButton("Wait on the line");
  const relay = cluster.relays[0]?.process?.child;
  relay?.kill("SIGSTOP");
  await setTimeout(9000);
  const callsText = await desk.page.innerText("#calls");
  relay?.kill("SIGCONT");
  assert.doesNotMatch(callsText, /Missed/);
});

test("every selected file arrives or says why not, and a received one is kept until it is removed", async (context) => {
  const { cluster, desk, source } = await openParties(context);
  await source.connectCall(desk, "Ada");
  const names = Array.from({ length: 18 }, (_, index) => `page-${index}.txt`);
  await source.page.setInputFiles("#attachment", names.map(createFile));
  for (const name of names) {
    await desk.page.locator("li", { hasText: name }).getByRole("button", { name: "Receive" }).click();
  }
  await waitUntil(
    () => source.page.locator("#messages li", { hasText: "Delivered" }).count(),
    (count) => count === names.length,
  );

  const path = join(cluster.directory, "edited.txt");
  await writeFile(path, "first version");
  await source.page.setInputFiles("#attachment", path);
  await desk.waitForText("#messages", "edited.txt");
  await writeFile(path, "a second, longer version");
  await desk.pressButton("Receive");
  await source.waitForText("#messages .failure", "the file has changed");
  await desk.waitForText("#messages .failure", "device could not read");

  await desk.page.setInputFiles("#attachment", createFile("reply.txt"));
  await source.pressButton("Receive");
  await source.saveFile("reply.txt");
  await source.pressButton("Hang up");
  await desk.waitForText("#call-list summary", "Files to save");
  const checkWarning = () =>
    source.page.evaluate(() => !dispatchEvent(new Event("beforeunload", { cancelable: true })));
  await source.waitForState("hung-up", "The call has ended");
  assert.equal(await checkWarning(), true);
  await source.pressButton("Remove");
  assert.equal(await checkWarning(), false);
});

test("a message is not delivered while the desk asks whether to leave", async (context) => {
  const { desk, source } = await openParties(context, { RECONNECTING_TIMEOUT_MS: 4000 });
  await source.connectCall(desk, "Ada");
  desk.page.removeAllListeners("dialog");
  const [dialog] = await Promise.all([
    desk.page.waitForEvent("dialog"),
    desk.page.evaluate(() => void window.setTimeout(() => location.reload())),
  ]);
  await source.sendMessage("one more thing");
  await setTimeout(1000);
  await dialog.accept();
  await desk.waitForState("locked", "Your desk is locked");
  // If the desk's hang-up is lost, the source's page gives the call up later.
  await source.waitForText("#messages", "Failed: the call ended");
});

test("a source whose desk has crashed fails its messages, and is told that the reporter is offline", async (context) => {
  const { desk, source } = await openParties(context, { RECONNECTING_TIMEOUT_MS: 4000 });
  await source.connectCall(desk, "Ada");
  await desk.page.workers()[0]?.evaluate(() => void self.setTimeout(close));
  await source.waitForState("reconnecting", "Reconnecting");
  await source.sendMessage("still there?");
  await source.waitForText("#messages", "Failed: the call ended");
  await source.waitForState("absent", "The reporter is offline");
});

test("a command whose input a desk cannot keep fails, and the next call is confirmed", async (context) => {
  const cluster = await startCallCluster(context, 1);
  const desk = (await CallPage.openDesk(browser, cluster)).closeAfter(context);
  await writeFile(join(cluster.directory, "link"), await desk.createLink("Ada"));
  await writeFile(join(cluster.directory, "frames"), Buffer.from("\0\0\0\x04memo"));
  for (const durationS of [2, 20]) {
    const args = `-loglevel error -f lavfi -i sine=r=48000:d=${durationS} -c:a libopus -b:a 32k -f mpegts ${durationS}s`;
    await new Process("ffmpeg", args.split(" "), cluster.directory).exit;
  }
  for (const [flags, exitCode, outcome] of /** @type {const} */ ([
    ["--input - < frames", 3, "--send-file"],
    ["--input - < 20s", 3, "--send-file"],
    ["--input - < 2s", 3, "--send-file"],
    ["--send-text hello", 0, "Talked for"],
  ])) {
    const caller = new Process("sh", ["-c", `exec "$0" call dial link ${flags}`, BINARY], cluster.directory);
    context.after(() => caller.stopProcess());
    await desk.pressButton("Accept");
    assert.deepEqual(await caller.exit, [exitCode, null], caller.output);
    await desk.waitForState("waiting", "Ready for calls");
    await desk.waitForText("#call-list > :first-child", outcome);
  }
});

test("the reporter's video continues while the desk asks a question", async (context) => {
  const { desk, source } = await openParties(context);
  await source.connectCall(desk, "Ada");
  await desk.pressButton("Turn on camera");
  desk.page.removeAllListeners("dialog");
  desk.page.on("dialog", (dialog) => desk.errors.push(`a native dialog blocks the page: ${dialog.message()}`));
  for (const name of ["Rename Ada", "Revoke Ada", "Lock"]) {
    await desk.pressButton(name);
    await desk.page.waitForSelector("dialog");
    const { receivedPictureCount: previousCount } = await source.getCallStatistics();
    await waitUntil(
      () => source.getCallStatistics(),
      ({ receivedPictureCount }) => receivedPictureCount > previousCount + 20,
    );
    await desk.saveScreenshot(`dialog-${name.split(" ")[0]}`);
    await (name === "Lock" ? desk.page.keyboard.press("Escape") : desk.pressButton("Cancel"));
  }
  await desk.waitForState("connected", "Ada");
});

test("Call works again after the site was unreachable", async (context) => {
  const { cluster, desk, source } = await openParties(context);
  await source.waitForState("ready", "Call the reporter");
  cluster.missingPaths = ["/media/worklet.js"];
  await source.pressButton("Call");
  await source.waitForText("#notice", "did not load");
  cluster.missingPaths = [];
  await source.connectCall(desk, "Ada");
  await desk.waitForTone(SOURCE.toneHz);
  assert.equal(await source.page.innerText("#notice"), "");
});

test("a source can hang up while the browser asks for the microphone", async (context) => {
  const { desk, source } = await openParties(context);
  await source.page.evaluate(installMicrophonePrompt);
  await source.pressButton("Call");
  await source.waitForState("opening-microphone", "Waiting for the microphone");
  await source.pressButton("Hang up");
  await source.page.evaluate("allowMicrophone()");
  await setTimeout(1000);
  await source.waitForState("hung-up", "The call has ended");
  await source.connectCall(desk, "Ada", "Call again");
  assert.doesNotMatch(await desk.page.innerText("#calls"), /Missed/);
});

test("a desk that is reloaded while it rings declines nobody", async (context) => {
  const { desk, source } = await openParties(context, { RECONNECTING_TIMEOUT_MS: 4000 });
  await source.pressButton("Call");
  await desk.waitForState("ringing", "Ada is calling");
  // A closing page may not get the time to send anything.
  await desk.page.evaluate(() => dispatchEvent(new Event("pagehide")));
  await source.waitForState("absent", "The reporter is offline");
  await desk.page.reload();
  await desk.page.fill("#passphrase", PASSPHRASE);
  await desk.page.keyboard.press("Enter");
  await desk.waitForState("ringing", "Ada is calling");
});

test("a desk outlasts invalid timestamps, and keeps the received files if its worker fails", async (context) => {
  const { desk, source } = await openParties(context);
  await source.connectCall(desk, "Ada");
  await source.page.setInputFiles("#attachment", createFile("memo.txt"));
  await desk.pressButton("Receive");
  await source.waitForText("#messages", "Delivered");
  await source.page.workers()[0]?.evaluate(async (path) => {
    const { prototype } = (await import(path)).CallParty;
    const { sendAudio } = prototype;
    prototype.sendAudio = function (/** @type {number} */ timestampUs, /** @type {Uint8Array} */ packet) {
      sendAudio.call(this, timestampUs + 2 ** 60, packet);
    };
  }, "/source/module.js");
  await desk.waitForText("#notice", "invalid timestamps");

  await desk.page.workers()[0]?.evaluate(() => reportError(new Error("injected failure")));
  await desk.waitForState("failed", "This page has failed");
  await desk.page.click("summary");
  await desk.saveScreenshot("failed-desk");
  assert.equal(String(await desk.saveFile("memo.txt")), "memo.txt");
  desk.errors = desk.errors.filter((text) => !text.includes("injected failure"));
});

test("a source whose device wakes has hung up, and closed its devices, unlike one whose clock is set", async (context) => {
  const { cluster, desk, source } = await openParties(context);
  await source.pressButton("Turn on camera");
  await source.connectCall(desk, "Ada");
  await source.stepWallClock();
  await setTimeout(4000);
  await source.sendMessage("still here");
  await source.waitForText("#messages", "Delivered");

  const relay = cluster.relays[0]?.process?.child;
  // A datagram from before the sleep reaches the page 1.5 s after it.
  const worker = source.page.workers()[0];
  await worker?.evaluate(() => {
    const { prototype } = ReadableStreamDefaultReader;
    const { read } = prototype;
    const release = new Promise((releaseDatagram) => Object.assign(globalThis, { releaseDatagram }));
    return new Promise((resolve) => {
      prototype.read = async function () {
        const result = await read.call(this);
        resolve(undefined);
        await release;
        return result;
      };
    });
  });
  relay?.kill("SIGSTOP");
  await source.stepWallClock();
  await worker?.evaluate("setTimeout(releaseDatagram, 1500)");
  await source.waitForState("suspended", "The call has ended");
  relay?.kill("SIGCONT");
  assert.equal(await source.page.isVisible("#preview"), false);
  // The page has sent nothing since, not even a hang-up.
  await desk.waitForText("#call-list", "Cut off");
  await source.connectCall(desk, "Ada", "Call again");
  assert.doesNotMatch(await desk.page.innerText("#call-list"), /Missed/);
});

test("expected failure: a call continues when the desk's clock is set forward by 40 s", async (context) => {
  const { desk, source } = await openParties(context);
  await source.connectCall(desk, "Ada");
  await desk.stepWallClock(40_000);
  await assert.doesNotReject(desk.waitForText("#call-list", "Cut off"), "the bug no longer shows");
  await desk.waitForState("ringing", "Ada is calling");
});
