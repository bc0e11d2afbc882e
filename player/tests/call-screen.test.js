// What the other party gets of a call's page through a real screen capture.

import assert from "node:assert/strict";
import { after, test } from "node:test";

import { CallPage, REPORTER, launchChromium, startCallCluster } from "./call-page.js";
import { waitUntil } from "./cluster.js";
import { DISPLAY, PictureProbe, launchOnDisplay, markText } from "./display.js";
import { StudioPage, startStudioCluster } from "./studio-page.js";

// A camera with red beside blue has a magenta edge once it is scaled.
const [sourceBrowser, deskBrowser] = await Promise.all([launchChromium(REPORTER), launchOnDisplay(REPORTER)]);
after(() => Promise.all([sourceBrowser.close(), deskBrowser.close()]));

test("a shared screen shows no name of the desk, from its first picture on", async (context) => {
  const cluster = await startCallCluster(context, 1);
  const desk = (await CallPage.openDesk(deskBrowser, cluster, DISPLAY)).closeAfter(context);
  const cleo = (await CallPage.open(sourceBrowser, await desk.createLink("Secret Cleo"))).closeAfter(context);
  const ben = (await CallPage.open(sourceBrowser, await desk.createLink("Secret Ben"))).closeAfter(context);
  await ben.connectCall(desk, "Secret Ben");
  await desk.page.fill("#chat-text", "Secret draft");
  await markText(desk, "Secret");
  await desk.page.evaluate(() => {
    // An element that no style names.
    document.querySelector("#panel")?.append(Object.assign(document.createElement("p"), { textContent: "Secret" }));
    scrollTo(0, 0);
  });
  const probe = await PictureProbe.install(ben);

  await desk.pressButton("Share screen");
  assert.equal(await probe.waitForScreen(), 0);
  await desk.waitForState("connected", "A source");
  await cleo.pressButton("Call");
  await cleo.waitForState("busy", "The reporter is in another call");
  await ben.page.fill("#chat-text", "Can you read this?");
  await ben.page.keyboard.press("Enter");
  await desk.waitForText("#messages", "Can you read this?");
  assert.equal(await probe.waitForScreen(), 0);
  assert.equal(await desk.page.title(), "Desk");

  await desk.pressButton("Stop sharing");
  await desk.waitForText("#invite-list", "Secret Cleo");
  assert.equal(await desk.page.inputValue("#chat-text"), "Secret draft");
  await desk.waitForState("connected", "Secret Ben");
  await desk.pressButton("Share screen");
  assert.equal(await probe.waitForScreen(), 0);

  // The probe finds a name that is shown.
  await desk.page.evaluate(() => document.querySelector("#invites")?.setAttribute("data-shareable", "tree"));
  await waitUntil(
    () => probe.getCounts(),
    ({ magentaCount }) => magentaCount > 0,
  );
});

test("the picker opens only after a slow repaint has reached the display", async (context) => {
  const desk = (await CallPage.openDesk(deskBrowser, await startCallCluster(context, 1), DISPLAY)).closeAfter(context);
  await desk.page.evaluate(() => {
    const note = /** @type {HTMLElement} */ (document.querySelector("#exposure"));
    note.style.textShadow = Array.from({ length: 100 }, (_, index) => `0 0 ${20 + index / 20}px #0001`).join();
    note.setAttribute("elementtiming", "");
    const times = {};
    new PerformanceObserver((list) => Object.assign(times, { displayTime: list.getEntries()[0]?.startTime })).observe({
      type: "element",
    });
    navigator.mediaDevices.getDisplayMedia = () =>
      new Promise(() => Object.assign(times, { pickerTime: performance.now() }));
    Object.assign(window, { times });
  });
  await desk.pressButton("Share screen");
  const { displayTime, pickerTime } = await waitUntil(
    () => desk.page.evaluate(() => Reflect.get(window, "times")),
    ({ displayTime, pickerTime }) => displayTime && pickerTime,
  );
  assert.ok(displayTime <= pickerTime, `displayTime is ${displayTime}, and pickerTime ${pickerTime}`);
});

test("a guest's shared screen, which the audience may get, shows no message", async (context) => {
  const studio = (await StudioPage.openStudio(sourceBrowser, await startStudioCluster(context))).closeAfter(context);
  const guest = (await CallPage.open(deskBrowser, await studio.createLink("Grace"), DISPLAY)).closeAfter(context);
  await guest.pressButton("Call");
  await studio.pressButton("Let in");
  await guest.waitForState("connected", "In the studio");
  await studio.sendMessage("Secret advice");
  await guest.waitForText("#messages", "Secret advice");
  await markText(guest, "Secret");
  const probe = await PictureProbe.install(studio, "#picture");
  await guest.pressButton("Share screen");
  assert.equal(await probe.waitForScreen(), 0);
  assert.equal(await guest.page.isVisible("#safety-code"), false);
  await guest.pressButton("Stop sharing");
  await guest.waitForText("#messages", "Secret advice");
});
