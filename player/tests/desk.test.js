// The desk's invites and storage, and what both pages say when a call cannot take place.

import assert from "node:assert/strict";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { CallPage, PASSPHRASE, PHONE, SOURCE, launchChromium, startCallCluster } from "./call-page.js";
import { waitUntil } from "./cluster.js";

/** @import { TestContext } from "node:test" */

const browser = await launchChromium(SOURCE);
after(() => browser.close());

/**
 * @param {TestContext} context
 * @param {string} url
 * @param {() => void} [initScript]
 */
async function openPage(context, url, initScript) {
  return (await CallPage.open(browser, url, { ...PHONE, initScript })).closeAfter(context);
}

/**
 * @param {CallPage} desk
 * @param {string} passphrase
 */
async function unlockDesk(desk, passphrase) {
  await desk.waitForState("locked", "Your desk is locked");
  await desk.page.fill("#passphrase", passphrase);
  await desk.page.keyboard.press("Enter");
}

test("a second caller waits on the line, and missed, declined and revoked calls are told apart", async (context) => {
  const cluster = await startCallCluster(context, 1);
  const desk = (await CallPage.openDesk(browser, cluster)).closeAfter(context);
  const [ada, ben] = [
    await openPage(context, await desk.createLink("Ada")),
    await openPage(context, await desk.createLink("Ben")),
  ];
  await ada.connectCall(desk, "Ada");
  await ada.page.fill("#chat-text", "for the reporter only");
  await ada.pressButton("Send");
  await desk.waitForText("#messages", "for the reporter only");
  await desk.page.fill("#chat-text", "a draft for Ada");
  await ben.pressButton("Call");
  await ben.waitForState("busy", "The reporter is in another call");
  await ben.pressButton("Wait on the line");
  await ben.waitForState("queued", "Waiting on the line");
  await desk.waitForText("#second-caller", "Also calling: Ben");

  await desk.pressAndConfirm("Revoke Ada");
  await ada.waitForState("revoked", "The reporter has withdrawn this link");
  await desk.waitForState("ringing", "Ben is calling");
  assert.deepEqual([await desk.page.innerHTML("#messages"), await desk.page.inputValue("#chat-text")], ["", ""]);
  await desk.pressButton("Decline");
  await ben.waitForState("declined", "The reporter cannot take your call");
  await desk.pressButton("Rename Ben");
  await desk.page.keyboard.type("Renamed\n");
  await ben.pressButton("Call again");
  await desk.waitForState("ringing", "Renamed is calling");
  await ben.pressButton("Hang up");
  await desk.waitForState("waiting", "Ready for calls");
  const outcomes = await desk.page.locator("#call-list > li > div").allInnerTexts();
  assert.deepEqual(
    outcomes.map((text) => text.replace(/( \d.*| ·.*)/, "").replace("\n", ": ")),
    ["Renamed: Missed", "Ben: Declined", "Ada: Talked for"],
  );

  const cleo = await openPage(context, await desk.createLink("Cleo"));
  await ben.connectCall(desk, "Renamed", "Call again");
  await cleo.pressButton("Call");
  await desk.waitForText("#call-list > :first-child", "Cleo\nMissed while you were in a call");
});

test("the desk stores only ciphertext, and lost or imported state accepts nobody until it is confirmed", async (context) => {
  const cluster = await startCallCluster(context, 1);
  const desk = (await CallPage.openDesk(browser, cluster)).closeAfter(context);
  const [keptLink, revokedLink] = [await desk.createLink("Kept"), await desk.createLink("Revoked")];
  const [download] = await Promise.all([desk.page.waitForEvent("download"), desk.pressButton("Save a backup")]);
  await desk.pressAndConfirm("Revoke Revoked");
  await desk.page.getByRole("button", { name: "Revoke Revoked" }).waitFor({ state: "detached" });
  const record = await desk.page.evaluate(async (path) => (await import(path)).loadRecord(), "./storage.js");
  assert.match(record.credential, /^blindrelay-credential-\d-encrypted-/);
  Object.values(record.lists).forEach((text) => assert.match(text, /^blindrelay-invite-list-\d-sealed-/));

  await desk.pressAndConfirm("Lock");
  await desk.waitForState("locked", "Your desk is locked");
  const [otherTab] = await Promise.all([desk.page.waitForEvent("popup"), desk.page.evaluate(() => void open("/"))]);
  await new CallPage(otherTab).waitForState("other-tab-locked", "This page is locked in another tab");
  await otherTab.close();
  await unlockDesk(desk, "incorrect horse");
  await desk.waitForText("#gate-notice", "The passphrase is incorrect");
  await unlockDesk(desk, PASSPHRASE);
  await desk.waitForState("waiting", "Ready for calls");
  await desk.page.setInputFiles("#import-file", await download.path());
  await desk.waitForText("#invite-notice", "no new invite");
  const source = await openPage(context, revokedLink);
  await source.pressButton("Call");
  await source.waitForState("revoked", "The reporter has withdrawn this link");
  const [secondTab] = await Promise.all([desk.page.waitForEvent("popup"), desk.page.evaluate(() => void open("/"))]);
  await new CallPage(secondTab).waitForState("other-tab", "The desk is open in another tab");
  await secondTab.close();

  await desk.page.evaluate(() => void indexedDB.deleteDatabase("blindrelay"));
  await desk.page.reload();
  await desk.setUpDesk(join(cluster.directory, "reporter.key"), PASSPHRASE);
  await desk.waitForState("waiting", "Ready for calls");
  await desk.page.setInputFiles("#import-file", await download.path());
  await desk.waitForText("#invite-notice", "New invites: 2");
  await source.page.goto(keptLink);
  await source.pressButton("Call");
  await source.waitForState("unknown-invite", "The reporter’s device does not accept this link");
  await desk.pressButton("Confirm Kept");
  await source.connectCall(desk, "Kept", "Call again");
});

test("a source talks to one of two desks that have its invite", async (context) => {
  const cluster = await startCallCluster(context, 2);
  const link = (await cluster.runCommand(`invite create ada --link ${cluster.callUrl}`)).trim();
  const desks = await Promise.all(
    [0, 1].map(async () => (await CallPage.openDesk(browser, cluster)).closeAfter(context)),
  );
  for (const desk of desks) {
    await desk.page.setInputFiles("#import-file", join(cluster.directory, "reporter.invites"));
    await desk.pressButton("Confirm ada");
    await desk.waitForText("#invite-list", "Valid until");
    await desk.page.evaluate(
      () =>
        void setInterval(
          () => document.querySelector(/** @type {"button"} */ ("#connect:not([hidden])"))?.click(),
          100,
        ),
    );
  }
  const source = await openPage(context, link);
  await source.pressButton("Call");
  await waitUntil(
    () => source.getCallStatistics(),
    ({ playout }) => playout.playedMs > 3000,
  );
  const playedTimes = await Promise.all(desks.map(async (desk) => (await desk.getCallStatistics()).playout.playedMs));
  assert.equal(playedTimes.filter((playedMs) => playedMs > 0).length, 1, `${playedTimes}`);
});

test("an unusable link, browser, credential or site is explained", async (context) => {
  const cluster = await startCallCluster(context, 1);
  const expiredLink = (await cluster.runCommand(`invite create old --valid-for 1s --link ${cluster.callUrl}`)).trim();
  // The page checks the expiry once, and it has whole seconds.
  await sleep(2000);
  const link = (await cluster.runCommand(`invite create ada --link ${cluster.callUrl}`)).trim();
  const source = await openPage(context, link.slice(0, -20));
  await source.waitForState("damaged-invite", "This link is incomplete or damaged");
  const foreignInvite = await readFile(
    join(import.meta.dirname, "../../crates/client/tests/samples/version-2/invite"),
    "utf8",
  );
  for (const [text = "", state = "", heading = ""] of [
    [await readFile(join(cluster.directory, "manifest"), "utf8"), "not-an-invite", "This is not a link to a call"],
    [foreignInvite, "foreign", "This link is from another organization"],
    [expiredLink, "access-expired", "This link has expired"],
    [link.replace("#", "%23"), "ready", "Call the reporter"],
  ]) {
    await source.page.fill("#invite", text);
    await source.page.keyboard.press("Enter");
    await source.waitForState(state, heading);
  }
  await source.page.reload();
  await source.waitForState("no-invite", "Open the link that you were sent");
  const oldBrowser = await openPage(context, link, () => Reflect.deleteProperty(window, "AudioEncoder"));
  await oldBrowser.waitForState("unsupported-browser", "This browser cannot make calls");

  const desk = await openPage(context, cluster.deskUrl);
  for (const [name = "", passphrase = "", expected = ""] of [
    ["manifest", PASSPHRASE, "not a credential"],
    ["administrator.key", PASSPHRASE, "not a reporter’s"],
    ["reporter.key", "short", "at least 10 characters"],
  ]) {
    await desk.setUpDesk(join(cluster.directory, name), passphrase);
    await desk.waitForText("#gate-notice", expected);
  }
  await writeFile(join(cluster.directory, "settings.json"), JSON.stringify({ callUrl: `${cluster.deskUrl}call/` }));
  await desk.page.reload();
  await desk.waitForState("no-settings", "This site is not set up");
  await desk.page.goto(`${cluster.siteUrl}manifest`);
  await desk.page.setContent(`<iframe src="${cluster.deskUrl}"></iframe>`);
  await desk.page.frameLocator("iframe").getByText("This page is inside another one").waitFor();
});

test("a denied, missing or unplugged device has a way on, by keyboard", async (context) => {
  const cluster = await startCallCluster(context, 1);
  const link = (await cluster.runCommand(`invite create ada --link ${cluster.callUrl}`)).trim();
  cluster.startCommand("call", "listen", "--video-kbps", "0");
  const source = await openPage(context, link, () => {
    const { mediaDevices } = navigator;
    const [getUserMedia, errorNames] = [
      mediaDevices.getUserMedia.bind(mediaDevices),
      ["NotAllowedError", "NotFoundError"],
    ];
    mediaDevices.getUserMedia = async (constraints) => {
      const stream =
        errorNames.length > 0
          ? await Promise.reject(new DOMException("", errorNames.shift()))
          : await getUserMedia(constraints);
      return Object.assign(window, { stream }).stream;
    };
  });
  /** @param {string} label */
  const pressByKeyboard = async (label) => {
    const moveFocus = () =>
      source.page.keyboard.press("Tab").then(() => source.page.locator(":focus:not([aria-disabled])").allInnerTexts());
    await waitUntil(moveFocus, ([text]) => text?.trim() === label);
    await source.page.keyboard.press("Enter");
  };
  await pressByKeyboard("Call");
  await source.waitForText("#notice", "This page may not use the microphone");
  await source.waitForState("ready", "Call the reporter");
  await pressByKeyboard("Call without microphone");
  await source.waitForState("connected", "Connected");
  await pressByKeyboard("Turn on camera");
  await source.waitForText("#notice", "No camera was found");
  await pressByKeyboard("Turn on microphone");
  await source.waitForText("#microphone", "Mute");
  await source.page.evaluate(() => Reflect.get(window, "stream").getTracks()[0].dispatchEvent(new Event("ended")));
  await source.waitForText("#notice", "The microphone was disconnected");
  await pressByKeyboard("Turn on microphone");
  await source.waitForText("#microphone", "Mute");
  await source.page.evaluate(() => {
    navigator.permissions.query = async () => /** @type {PermissionStatus} */ ({ state: "denied" });
    Reflect.get(window, "stream").getTracks()[0].dispatchEvent(new Event("ended"));
    navigator.mediaDevices.getDisplayMedia = () => Promise.reject(new DOMException("", "NotAllowedError"));
  });
  await source.waitForText("#notice", "This page may not use the microphone");
  await pressByKeyboard("Turn on microphone");
  await pressByKeyboard("Share screen");
  await source.waitForText("#notice", "The screen is not being shared");
  await source.page.getByText("The screen is not being shared").waitFor({ state: "detached" });
  await pressByKeyboard("Devices");
  await source.page.getByLabel("Microphone").selectOption({ index: 2 });
  const deviceId = await source.page.inputValue("#microphone-choice");
  const getTrack = () =>
    source.page.evaluate(() => {
      const [track] = Reflect.get(window, "stream").getTracks();
      return { ...track.getSettings(), state: track.readyState };
    });
  assert.ok((await waitUntil(getTrack, (track) => track.deviceId === deviceId)).echoCancellation);
  await pressByKeyboard("Hang up");
  await source.waitForState("hung-up", "The call has ended");
  assert.equal((await getTrack()).state, "ended");
});
