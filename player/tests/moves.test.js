// The built player in Chromium, after a manifest has moved the relays.

import assert from "node:assert/strict";
import { copyFile, readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";

import { PlayerPage, launchBrowser } from "./browser.js";
import { Cluster } from "./cluster.js";

test("an older manifest from a relay does not displace the relays of the site's", async (context) => {
  const [browser, cluster] = [await launchBrowser(), new Cluster()];
  context.after(() => Promise.all([browser.close(), cluster.stop()]));
  await cluster.start(1);
  const link = await cluster.createLink("ada");

  // The site serves version 2, which no running node has.
  const [relay] = cluster.relays;
  assert.ok(relay);
  const moved = {
    directory: relay.directory,
    port: await cluster.reservePort(),
    gatewayPort: await cluster.reservePort(),
  };
  const hostsPath = join(cluster.directory, "hosts.txt");
  const hosts = (await readFile(hostsPath, "utf8"))
    .replace(`:${relay.port}`, `:${moved.port}`)
    .replaceAll(`:${relay.gatewayPort}`, `:${moved.gatewayPort}`);
  await writeFile(hostsPath, hosts);
  await cluster.runCommand("manifest sign hosts.txt");
  const player = await PlayerPage.open(browser, link);
  await player.waitForState("paused", "Paused");

  await relay.process?.stopProcess();
  await copyFile(join(cluster.directory, "manifest"), join(cluster.directory, moved.directory, "manifest"));
  await cluster.startRelay(moved);
  await cluster.startPublisher();
  cluster.startEncoder(
    "-re -f lavfi -i color=red:160x180:r=15,pad=320:180:color=blue -c:v libx264 -preset ultrafast -g 15",
  );
  await player.waitForPicture(180, "rb");
});
