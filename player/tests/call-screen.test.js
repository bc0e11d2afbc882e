// What the other party gets of a call's page through a real screen capture.

import assert from "node:assert/strict";
import { after, test } from "node:test";

import { CallPage, REPORTER, SOURCE, launchChromium, startCallCluster } from "./call-page.js";
import { waitUntil } from "./cluster.js";
import { DISPLAY, PictureProbe, launchOnDisplay, markText } from "./display.js";

const [sourceBrowser, deskBrowser] = await Promise.all([launchChromium(SOURCE), launchOnDisplay(REPORTER)]);
after(() => Promise.all([sourceBrowser.close(), deskBrowser.close()]));

test("a shared screen shows no name of the desk, from its first picture on", async (context) => {
  const cluster = await startCallCluster(context, 1);
  const desk = (await CallPage.openDesk(deskBrowser, cluster, DISPLAY)).closeAfter(context);
  const cleo = (await CallPage.open(sourceBrowser, await desk.createLink("Secret Cleo"))).closeAfter(context);
  const ben = (await CallPage.open(sourceBrowser, await desk.createLink("Secret Ben"))).closeAfter(context);
  await ben.connectCall(desk, "Secret Ben");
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
