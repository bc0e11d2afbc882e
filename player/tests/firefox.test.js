// Calls between Firefox and Chromium.

import assert from "node:assert/strict";
import { truncate, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";

import { CallPage, REPORTER, SOURCE, launchChromium, startCallCluster } from "./call-page.js";
import { waitUntil } from "./cluster.js";
import { launchFirefox } from "./firefox.js";

test("Firefox and Chromium talk in either role", async (context) => {
  const cluster = await startCallCluster(context, 1);
  const [firefox, chromium] = await Promise.all([launchFirefox(SOURCE.toneHz), launchChromium(REPORTER)]);
  context.after(() => Promise.all([firefox.close(), chromium.close()]));
  for (const isFirefoxSource of [true, false]) {
    const desk = await CallPage.openDesk(isFirefoxSource ? chromium : firefox, cluster);
    const source = await CallPage.open(isFirefoxSource ? firefox : chromium, await desk.createLink("Ada"));
    await source.connectCall(desk, "Ada");
    const [firefoxPage, chromiumPage] = isFirefoxSource ? [source, desk] : [desk, source];
    await Promise.all([firefoxPage.waitForTone(REPORTER.toneHz), chromiumPage.waitForTone(SOURCE.toneHz)]);
    await Promise.all([source.pressButton("Turn on camera"), desk.pressButton("Turn on camera")]);
    await firefoxPage.waitForColors(REPORTER.colors);
    // Firefox's camera has one saturated color, which passes through every hue.
    const seenColors = new Set();
    await waitUntil(
      () => chromiumPage.getPicture(),
      ({ colors }) => /^([rgb]{1,2})\1$/.test(colors) && seenColors.add(colors).size > 1,
    );
    const path = join(cluster.directory, "memo.pdf");
    await writeFile(path, "first version");
    await source.page.setInputFiles("#attachment", path);
    await desk.waitForText("#messages", "Offered to you");
    if (isFirefoxSource) {
      // The file after it is read later, so the first has been hashed once this one has arrived.
      await source.page.setInputFiles("#attachment", join(cluster.directory, "manifest"));
      await desk.page.locator("li", { hasText: "manifest" }).getByRole("button", { name: "Receive" }).click();
      await source.waitForText("#messages", "Delivered");
      await writeFile(path, "a second, longer version");
    }
    await desk.pressButton("Receive");
    await source.waitForText("#messages", isFirefoxSource ? "the file has changed" : "Delivered");
    if (!isFirefoxSource) {
      await desk.waitForText("#messages", "Received and verified");
      assert.equal(await desk.page.getAttribute("#messages a", "download"), "memo.pdf.untrusted");
    }
    await source.pressButton("Hang up");
    await desk.waitForState("waiting", "Ready for calls");
    assert.deepEqual([...source.errors, ...desk.errors], []);
    await Promise.all([source.page.close(), desk.page.close()]);
  }
});

test("Firefox sends no part of a file that grows while an earlier one is hashed", async (context) => {
  const cluster = await startCallCluster(context, 1);
  const [firefox, chromium] = await Promise.all([launchFirefox(SOURCE.toneHz), launchChromium(REPORTER)]);
  context.after(() => Promise.all([firefox.close(), chromium.close()]));
  const desk = await CallPage.openDesk(chromium, cluster);
  const source = await CallPage.open(firefox, await desk.createLink("Ada"));
  await source.connectCall(desk, "Ada");
  const laterPath = join(cluster.directory, "later");
  for (const [name, length] of /** @type {const} */ ([
    ["earlier", 1 << 30],
    ["later", 9 << 20],
  ])) {
    await writeFile(join(cluster.directory, name), "");
    await truncate(join(cluster.directory, name), length);
    await source.page.setInputFiles("#attachment", join(cluster.directory, name));
    await desk.waitForText("#messages", name);
  }
  await writeFile(laterPath, Buffer.alloc(10 << 20, "a"));
  await desk.page.locator("li", { hasText: "later" }).getByRole("button", { name: "Receive" }).click();
  await waitUntil(
    () => source.page.innerText("#messages"),
    (text) => text.includes("the file has changed") || text.includes("Delivered"),
  );
  assert.doesNotMatch(await source.page.innerText("#messages"), /Delivered/);
});
