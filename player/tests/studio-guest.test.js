// What a studio keeps from its audience and from its next guest, with a real screen capture and real pointer events.

import assert from "node:assert/strict";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, test } from "node:test";

import { CallPage, LAPTOP, PASSPHRASE, PHONE, REPORTER as EDITOR, launchChromium } from "./call-page.js";
import { waitUntil } from "./cluster.js";
import { DISPLAY, MAGENTA_PARTY as GUEST, PictureProbe, launchOnDisplay, markText } from "./display.js";
import { StudioPage, askQuestion, openPlayer, startStudioCluster } from "./studio-page.js";

/** @import { TestContext } from "node:test" */

const [editorBrowser, browser] = await Promise.all([launchOnDisplay(EDITOR), launchChromium(GUEST)]);
after(() => Promise.all([editorBrowser.close(), browser.close()]));

/**
 * @param {TestContext} context
 * @param {StudioPage} studio
 * @param {string} name
 */
async function admitGuest(context, studio, name) {
  const guest = (await CallPage.open(browser, await studio.createLink(name), LAPTOP)).closeAfter(context);
  await guest.pressButton("Turn on camera");
  await guest.pressButton("Call");
  await studio.pressButton("Let in");
  await guest.waitForState("connected", "In the studio");
  await studio.page.waitForSelector("#picture");
  return guest;
}

/**
 * @param {CallPage} party
 * @param {string} text
 */
async function sendMessage({ page }, text) {
  await page.locator("#chat-text").pressSequentially(text);
  await page.keyboard.press("Enter");
}

test("a shared screen shows nothing that is off air, to the audience or to the guest", async (context) => {
  const cluster = await startStudioCluster(context);
  const studio = (await StudioPage.openStudio(editorBrowser, cluster, undefined, DISPLAY)).closeAfter(context);
  const player = await openPlayer(context, browser, await cluster.createLink("ada"));
  const guest = await admitGuest(context, studio, "Secret Grace");
  await studio.pressButton("Announce");
  await askQuestion(player, "Secret question", "has received");
  await sendMessage(guest, "Secret message");
  await studio.waitForText("#messages", "Secret message");
  await markText(studio, "Secret");
  await studio.page.evaluate(() => scrollTo(0, 0));
  const [guestProbe, playerProbe] = await Promise.all([PictureProbe.install(guest), PictureProbe.install(player)]);

  await studio.pressButton("Share screen");
  assert.equal(await guestProbe.waitForScreen(), 0);
  await studio.goLive();
  assert.equal(await playerProbe.waitForScreen(), 0);
  await studio.pressButton("Stop sharing");
  await studio.waitForText("#question-list", "Secret question");
  await studio.pressButton("Share screen");
  await studio.waitForText("#screen", "Stop sharing");
  assert.equal(await playerProbe.waitForScreen(), 0);
  // The probe cannot tell masked text from text.
  await studio.page.fill("#title", "A draft");
  for (const field of await studio.page.locator("#title, #caption").all()) {
    assert.equal(
      await field.evaluate((field) => getComputedStyle(field).getPropertyValue("-webkit-text-security")),
      "disc",
    );
  }
  assert.equal(await studio.page.getByRole("button", { name: "Remove all listed" }).count(), 0);

  // A shown question is public, and can be hidden again. So the probe must find it.
  await studio.pressButton("Stop sharing");
  await studio.pressButton("Show to all");
  await player.page.waitForSelector("#shown-question");
  await studio.pressButton("Share screen");
  await waitUntil(
    () => playerProbe.getCounts(),
    ({ magentaCount }) => magentaCount > 0,
  );
  await studio.saveScreenshot("exposed");
  await studio.pressButton("Hide");
  await player.page.waitForSelector("#shown-question", { state: "hidden" });
});

test("a second click takes the guest off air, and none puts them back", async (context) => {
  const cluster = await startStudioCluster(context);
  const studio = (await StudioPage.openStudio(browser, cluster)).closeAfter(context);
  await studio.goLive();
  const guest = await admitGuest(context, studio, "Grace");
  const getButtonText = () => studio.page.innerText("#put-on-air");
  for (const { viewport } of [LAPTOP, PHONE]) {
    await studio.page.setViewportSize(viewport);
    for (const clickCount of [1, 2]) {
      await studio.page.waitForSelector("#put-on-air:not([aria-disabled])");
      const click = await studio.aimAtButton("Put on air");
      await studio.page.waitForSelector("#put-on-air:not([aria-disabled])");
      await click();
      await studio.waitForText("#guest-state", "On air.");
      await click(clickCount);
      assert.equal(await getButtonText(), "Put on air");
      await click(clickCount + 1);
      assert.equal(await getButtonText(), "Put on air");
      await guest.waitForText("#air", "You are off air");
    }
    await studio.saveScreenshot(`guest-${viewport.width}`);
  }

  await guest.page.setViewportSize(PHONE.viewport);
  await sendMessage(guest, "Tell me before I am on");
  await studio.pressButton("Put on air");
  await guest.waitForText("#air", "You are on air");
  await guest.waitForState("connected", "In the studio");
  assert.ok(Number((await guest.page.locator("#air").boundingBox())?.y) >= 0, "the banner is above the viewport");
  const getButtonTop = () =>
    studio.page.locator("#put-on-air").evaluate((button) => button.getBoundingClientRect().top + scrollY);
  const expectedTop = await getButtonTop();
  await askQuestion(
    await openPlayer(context, browser, await cluster.createLink("ada")),
    "Who signed it?",
    "has received",
  );
  assert.equal(await getButtonTop(), expectedTop);
  await studio.page.close();
  await guest.waitForText("#air", "is interrupted");
  assert.doesNotMatch(await guest.page.title(), /On air/);
});

test("the next guest gets no draft of the previous one, whose unsaved file stays under their name", async (context) => {
  const cluster = await startStudioCluster(context);
  const studio = (await StudioPage.openStudio(browser, cluster)).closeAfter(context);
  await studio.pressButton("Announce");
  const grace = await admitGuest(context, studio, "Grace");
  // An announced broadcast resumes with its guest.
  await studio.reloadPage();
  await studio.pressButton("Announce again");
  await studio.pressButton("Let in");
  await grace.waitForState("connected", "In the studio");
  await sendMessage(grace, "Do not name my employer");
  await studio.waitForText("#messages", "my employer");
  const path = join(cluster.directory, "memo.txt");
  await writeFile(path, "The memo");
  await grace.page.setInputFiles("#attachment", path);
  await studio.pressButton("Receive");
  await studio.waitForText("#messages", "Received and verified");
  await studio.page.fill("#chat-text", "I will not. ");
  await studio.pressButton("Hang up");
  await studio.pressButton("Revoke the link");

  const henry = await admitGuest(context, studio, "Henry");
  await sendMessage(studio, "Welcome");
  await henry.waitForText("#messages", "Welcome");
  assert.doesNotMatch(await henry.page.innerText("#messages"), /I will not/);
  assert.doesNotMatch(await studio.page.innerText("#messages"), /employer|memo/);
  assert.match(await studio.page.innerText("#unsaved-files"), /Grace[^]*memo\.txt/);
  await studio.saveScreenshot("next-guest");
  // A failure of the worker leaves what was delivered within reach.
  await studio.page.workers()[0]?.evaluate(() => reportError(new Error("injected failure")));
  await studio.waitForState("failed", "This page has failed");
  studio.errors = studio.errors.filter((text) => !text.includes("injected failure"));
  await studio.saveScreenshot("failed-studio");
  await studio.page.getByText("Welcome").waitFor();
  assert.equal(String(await studio.saveFile("memo.txt")), "The memo");
  await studio.pressButton("Remove");
  await studio.waitForText("#unsaved-files", "removed from this page");
});

test("a reloaded studio tells the holder of a revoked link so", async (context) => {
  const cluster = await startStudioCluster(context);
  const studio = (await StudioPage.openStudio(browser, cluster)).closeAfter(context);
  const guest = (await CallPage.open(browser, await studio.createLink("Grace"))).closeAfter(context);
  await studio.pressButton("Revoke the link");
  await studio.page.waitForSelector("#invite-name");
  await studio.page.reload();
  await studio.page.fill("#passphrase", PASSPHRASE);
  await studio.page.keyboard.press("Enter");
  await guest.pressButton("Call");
  await guest.waitForState("revoked", "The editor has withdrawn this link");
});

test("an open studio says that its guest's link has expired, and creates another", async (context) => {
  const cluster = await startStudioCluster(context);
  const studio = (await StudioPage.openStudio(browser, cluster)).closeAfter(context);
  await studio.page.setViewportSize(PHONE.viewport);
  const link = await studio.createLink("Grace");
  await studio.waitForText("#guest-state", "Not here yet");
  await studio.page.evaluate("window.realNow = Date.now; Date.now = () => realNow() + 8 * 86_400_000; undefined");
  await studio.waitForText("#guest-state", "Their link has expired");
  assert.equal(await studio.page.isVisible("#link"), false);
  await studio.saveScreenshot("expired-guest-link");
  await studio.page.evaluate("Date.now = realNow; undefined");
  await studio.pressButton("Revoke the link");
  assert.notEqual(await studio.createLink("Henry"), link);
  await studio.waitForText("#guest-state", "Not here yet");
});
