// Real pointer events on buttons that change while the pointer is on them.

import assert from "node:assert/strict";
import { after, test } from "node:test";

import { CallPage, LAPTOP, PHONE, SOURCE, launchChromium, startCallCluster } from "./call-page.js";

const browser = await launchChromium(SOURCE);
after(() => browser.close());

/**
 * Stops the page's `performance.now`, so that a slow host cannot let a guard expire. Returns a function that resumes it.
 * @param {CallPage} party
 */
async function freezeClock({ page }) {
  await page.evaluate(() => {
    const now = performance.now();
    performance.now = () => now;
  });
  return () => page.evaluate(() => Reflect.deleteProperty(performance, "now"));
}

test("a late Hang up declines nobody, and no double click undoes its first click", async (context) => {
  const cluster = await startCallCluster(context, 1);
  const desk = (await CallPage.openDesk(browser, cluster)).closeAfter(context);
  const ada = (await CallPage.open(browser, await desk.createLink("Ada"), PHONE)).closeAfter(context);
  const ben = (await CallPage.open(browser, await desk.createLink("Ben"), LAPTOP)).closeAfter(context);
  const clickCall = await ada.aimAtButton("Call");
  await clickCall();
  await ada.waitForState("ringing", "Ringing");
  await clickCall();
  await desk.pressButton("Accept");
  await ada.waitForState("connected", "Connected");

  const clickMute = await ada.aimAtButton("Mute");
  await clickMute(1);
  await clickMute(2);
  assert.equal(await ada.page.innerText("#microphone-label"), "Unmute");
  await clickMute(1);
  await clickMute(2);
  assert.equal(await ada.page.innerText("#microphone-label"), "Unmute");

  await ada.page.setInputFiles("#attachment", { name: "memo", mimeType: "text/plain", buffer: Buffer.alloc(3 << 20) });
  const clickReceive = await desk.aimAtButton("Receive");
  await clickReceive(1);
  await desk.page.locator("#messages").getByRole("button", { name: "Receive" }).waitFor({ state: "detached" });
  await clickReceive(2);
  await ada.waitForText("#messages", "Delivered");

  await ben.pressButton("Call");
  await ben.pressButton("Wait on the line");
  const clickHangUp = await desk.aimAtButton("Hang up");
  const resumeClock = await freezeClock(desk);
  await ada.pressButton("Hang up");
  await desk.waitForState("ringing", "Ben is calling");
  await clickHangUp();
  await resumeClock();
  // At the end of the page, any element that shrinks moves those above it.
  await desk.page.evaluate(() => scrollTo(0, document.documentElement.scrollHeight));
  const [clickAccept, clickDecline] = [await desk.aimAtButton("Accept"), await desk.aimAtButton("Decline")];
  const declineBox = await desk.page.locator("#hang-up").boundingBox();
  await clickAccept();
  await desk.waitForState("connected", "Ben");
  assert.deepEqual(await desk.page.locator("#hang-up").boundingBox(), declineBox);

  // "Hang up" has just replaced "Decline", and acts at once.
  await clickDecline(2);
  await desk.waitForState("waiting", "Ready for calls");
  await ben.waitForState("hung-up", "The call has ended");
});

test("on a phone, a second caller moves no control, and Lock asks once", async (context) => {
  const cluster = await startCallCluster(context, 1);
  const desk = (await CallPage.openDesk(browser, cluster)).closeAfter(context);
  const [adaName, benName] = ["Ada ".repeat(15).trim(), "Ben ".repeat(15).trim()];
  const ada = (await CallPage.open(browser, await desk.createLink(adaName))).closeAfter(context);
  const ben = (await CallPage.open(browser, await desk.createLink(benName))).closeAfter(context);
  await desk.page.setViewportSize(PHONE.viewport);
  await ada.connectCall(desk, adaName);
  const clickHangUp = await desk.aimAtButton("Hang up");
  const hangUpBox = await desk.page.locator("#hang-up").boundingBox();
  await ben.pressButton("Call");
  await desk.waitForText("#second-caller", "Ben");
  assert.deepEqual(await desk.page.locator("#hang-up").boundingBox(), hangUpBox);

  // If something does move the controls, the click turns no device on.
  const resumeClock = await freezeClock(desk);
  await desk.page.evaluate(() => {
    const [camera, hangUp] = ["#camera", "#hang-up"].map((id) => document.querySelector(id)?.getBoundingClientRect());
    const [x, y] = [Number(hangUp?.x) + 40 - Number(camera?.x), Number(hangUp?.y) - Number(camera?.y)];
    Object.assign(document.querySelector(/** @type {"div"} */ ("#controls"))?.style ?? {}, {
      translate: `${x}px ${y}px`,
    });
  });
  await clickHangUp();
  assert.equal(await desk.page.getAttribute("#camera", "aria-disabled"), "true");
  await resumeClock();
  await desk.page.evaluate(() => document.querySelector("#controls")?.removeAttribute("style"));

  /** @type {string[]} */
  const dialogTypes = [];
  desk.page.on("dialog", (dialog) => dialogTypes.push(dialog.type()));
  assert.equal(await desk.page.innerText("#camera-label"), "Turn on camera");
  await desk.pressButton("Lock");
  await desk.pressButton("Lock the page");
  await desk.waitForState("locked", "Your desk is locked");
  assert.deepEqual(dialogTypes, []);
});

test("a backup has the unconfirmed invites, and a double click confirms only one", async (context) => {
  const cluster = await startCallCluster(context, 1);
  let desk = (await CallPage.openDesk(browser, cluster)).closeAfter(context);
  await desk.pressButton("Save a backup");
  await desk.waitForText("#invite-notice", "no backup was saved");
  await desk.createLink("Ada");
  await desk.createLink("Ben");
  await desk.page.fill("#invite-name", "Cleo");
  await desk.page.getByRole("button", { name: "Create link" }).dblclick();
  await desk.waitForText("#link-name", "Cleo");
  assert.equal(await desk.page.innerText("#invite-notice"), "");
  await desk.createLink("Dan");
  await desk.pressAndConfirm("Revoke Dan");
  await desk.page.waitForSelector("#new-link", { state: "hidden" });

  for (let index = 0; index < 2; index++) {
    const [download] = await Promise.all([desk.page.waitForEvent("download"), desk.pressButton("Save a backup")]);
    desk = (await CallPage.openDesk(browser, cluster)).closeAfter(context);
    await desk.page.setInputFiles("#import-file", await download.path());
    await desk.waitForText("#invite-notice", "New invites: 3");
  }
  const clickConfirm = await desk.aimAtButton("Confirm Ada");
  const resumeClock = await freezeClock(desk);
  await clickConfirm(1);
  await desk.waitForText("#invite-list", "Valid until");
  await clickConfirm(2);
  await clickConfirm(1);
  await resumeClock();
  await desk.pressAndConfirm("Revoke Cleo");
  await desk.page.getByRole("button", { name: "Revoke Cleo" }).waitFor({ state: "detached" });
  assert.match(await desk.page.innerText("#invite-list"), /^Ada\nValid until[^]*Ben\nCannot call/);
  await desk.waitForText("#invite-notice", "older than a revocation");

  await desk.page.evaluate(() => {
    const laterTime = Date.now() + 100 * 24 * 3600 * 1000;
    Date.now = () => laterTime;
  });
  await desk.waitForText("#invite-list", "Expired on");
});

test("no control covers the label of another", async (context) => {
  const cluster = await startCallCluster(context, 1);
  const desk = (await CallPage.openDesk(browser, cluster)).closeAfter(context);
  const source = (await CallPage.open(browser, await desk.createLink("Ada"))).closeAfter(context);
  await desk.page.evaluate(() => {
    navigator.mediaDevices.getUserMedia = () => Promise.reject(new DOMException("", "NotAllowedError"));
  });
  await source.pressButton("Call");
  await desk.pressButton("Accept");
  await desk.waitForText("#connect", "Accept without microphone");
  for (const width of [360, 700, 980, 1200, 1920]) {
    await desk.page.setViewportSize({ width, height: 800 });
    await desk.waitForState("ringing", "Ada is calling");
    const problems = await desk.page.evaluate(() =>
      [...document.querySelectorAll("#controls button")].flatMap((button) => {
        button.scrollIntoView({ block: "center" });
        const { left, right, top, height } = button.getBoundingClientRect();
        const isCovered = [left + 6, right - 6].some(
          (x) => !button.contains(document.elementFromPoint(x, top + height / 2)),
        );
        return isCovered || button.scrollWidth > button.clientWidth ? [button.id] : [];
      }),
    );
    assert.deepEqual(problems, [], `at a width of ${width}`);
  }
});

test("a click on Mute or Turn off camera just after the source has hung up turns nothing on", async (context) => {
  const cluster = await startCallCluster(context, 1);
  const desk = (await CallPage.openDesk(browser, cluster)).closeAfter(context);
  const ada = (await CallPage.open(browser, await desk.createLink("Ada"))).closeAfter(context);
  await ada.connectCall(desk, "Ada");
  await desk.pressButton("Turn on camera");
  const clicks = [await desk.aimAtButton("Turn off camera"), await desk.aimAtButton("Mute")];
  const resumeClock = await freezeClock(desk);
  await ada.pressButton("Hang up");
  await desk.waitForState("waiting", "Ready for calls");
  for (const click of clicks) {
    await click();
  }
  await resumeClock();
  await ada.connectCall(desk, "Ada", "Call again");
  const labels = await desk.page.locator("#microphone-label, #camera-label").allInnerTexts();
  assert.deepEqual(labels, ["Unmute", "Turn on camera"]);
});

test("a click on a file's Cancel does not save the file that has just arrived", async (context) => {
  const cluster = await startCallCluster(context, 1);
  const desk = (await CallPage.openDesk(browser, cluster)).closeAfter(context);
  const ada = (await CallPage.open(browser, await desk.createLink("Ada"))).closeAfter(context);
  await ada.connectCall(desk, "Ada");
  await ada.page.setInputFiles("#attachment", { name: "memo", mimeType: "text/plain", buffer: Buffer.alloc(1 << 20) });
  await desk.page.getByRole("button", { name: "Receive" }).waitFor();
  const resumeClock = await freezeClock(desk);
  await desk.pressButton("Receive");
  const { x = 0, y = 0 } = (await desk.page.getByRole("link", { name: "Save" }).boundingBox()) ?? {};
  await desk.page.evaluate(() => addEventListener("click", (event) => Object.assign(window, { lastClick: event })));
  await desk.page.mouse.click(x + 10, y + 10);
  assert.deepEqual(await desk.page.evaluate("[lastClick.target.text, lastClick.defaultPrevented]"), ["Save", true]);
  await resumeClock();
  await desk.saveFile("memo");
});
