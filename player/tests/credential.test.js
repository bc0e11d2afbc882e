// What the desk and the studio do about their credential and its stored links.

import assert from "node:assert/strict";
import { copyFile } from "node:fs/promises";
import { join } from "node:path";
import { after, test } from "node:test";

import { CallPage, PASSPHRASE, REPORTER, launchChromium } from "./call-page.js";
import { StudioPage, startStudioCluster } from "./studio-page.js";

const browser = await launchChromium(REPORTER);
after(() => browser.close());

test("no field lets the browser write its contents to the profile, and no page is sent to a translator or a spell checker", async (context) => {
  const cluster = await startStudioCluster(context);
  const desk = (await CallPage.openDesk(browser, cluster)).closeAfter(context);
  const studio = (await StudioPage.openStudio(browser, cluster)).closeAfter(context);
  const source = (await CallPage.open(browser, await desk.createLink("Ada"))).closeAfter(context);
  await source.page.waitForSelector("#connect");
  for (const { page } of [desk, studio, source]) {
    const fields = page.locator(":is(input, textarea):not([autocomplete=off])");
    assert.deepEqual(await fields.evaluateAll((fields) => fields.map(({ id }) => id)), []);
  }
  const player = (await CallPage.open(browser, await cluster.createLink("ada"))).closeAfter(context);
  for (const { page } of [desk, studio, source, player]) {
    const isSent = (/** @type {HTMLElement[]} */ elements) => elements.some((it) => it.translate || it.spellcheck);
    assert.equal(await page.locator("body, body :is(input, textarea, p, ol, ul)").evaluateAll(isSent), false);
  }
});

test("a revocation that cannot be stored is repeated until it is", async (context) => {
  const cluster = await startStudioCluster(context);
  // A browser aborts the transaction that exceeds its quota.
  cluster.workerSuffix = `{
    const { put } = IDBObjectStore.prototype;
    IDBObjectStore.prototype.put = function (...args) {
      const request = put.apply(this, args);
      return globalThis.isDiskFull ? (this.transaction.abort(), request) : request;
    };
  }`;
  const studio = (await StudioPage.openStudio(browser, cluster)).closeAfter(context);
  const setDiskFull = (/** @type {boolean} */ isDiskFull) =>
    studio.page.workers()[0]?.evaluate((isDiskFull) => void Object.assign(globalThis, { isDiskFull }), isDiskFull);
  await studio.createLink("Grace");
  await setDiskFull(true);
  await studio.pressButton("Revoke the link");
  await studio.waitForText("#save-notice", "Keep this tab open");
  await studio.saveScreenshot("unsaved-revocation");
  await setDiskFull(false);
  await studio.page.waitForSelector("#save-notice", { state: "hidden" });
  await studio.pressAndConfirm("Lock");
  await studio.waitForState("locked", "The studio is locked");
  await studio.page.fill("#passphrase", PASSPHRASE);
  await studio.pressButton("Open the studio");
  await studio.waitForState("ready", "Off air");
  assert.equal(await studio.page.textContent("#guest-name"), "");
});

test("a desk warns of its credential's expiry, and creates no link once that is revoked", async (context) => {
  const cluster = await startStudioCluster(context);
  await cluster.runCommand("credential create reporter --name brief --valid-for 2h");
  await copyFile(join(cluster.directory, "brief.key"), join(cluster.directory, "reporter.key"));
  const desk = (await CallPage.openDesk(browser, cluster)).closeAfter(context);
  await desk.waitForText("#expiry-notice", "Your credential expires on");
  await cluster.runCommand("credential revoke brief");
  await cluster.runCommand("manifest push");
  await desk.waitForState("credential-revoked", "Your credential was revoked");
  await desk.page.fill("#invite-name", "Ada");
  await desk.pressButton("Create link");
  await desk.waitForText("#invite-notice", "Your credential was revoked");
});
