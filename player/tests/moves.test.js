// The built player in Chromium, after a manifest has moved the relays.

import assert from "node:assert/strict";
import { appendFile, copyFile, readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";

import { PlayerPage, launchBrowser } from "./browser.js";
import { Cluster } from "./cluster.js";

/**
 * Gives the site a manifest in which the only relay has other ports.
 * @param {Cluster} cluster
 */
async function signMovedRelay(cluster) {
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
  return { relay, moved };
}

/** @param {Cluster} cluster */
async function startBroadcast(cluster) {
  await cluster.startPublisher();
  cluster.startEncoder(
    "-re -f lavfi -i color=red:160x180:r=15,pad=320:180:color=blue -c:v libx264 -preset ultrafast -g 15",
  );
}

test("an older manifest from a relay does not displace the relays of the site's", async (context) => {
  const [browser, cluster] = [await launchBrowser(), new Cluster()];
  context.after(() => Promise.all([browser.close(), cluster.stop()]));
  await cluster.start(1);
  const link = await cluster.createLink("ada");

  // The site serves version 2, which no running node has.
  const { relay, moved } = await signMovedRelay(cluster);
  const player = await PlayerPage.open(browser, link);
  await player.waitForState("paused", "Paused");

  await relay.process?.stopProcess();
  await copyFile(join(cluster.directory, "manifest"), join(cluster.directory, moved.directory, "manifest"));
  await cluster.startRelay(moved);
  await startBroadcast(cluster);
  await player.waitForPicture(180, "rb");
});

test("a page without a usable relay reads the site's manifest again", async (context) => {
  const [browser, cluster] = [await launchBrowser(), new Cluster()];
  context.after(() => Promise.all([browser.close(), cluster.stop()]));
  await cluster.start(1);
  const link = await cluster.createLink("ada");
  const connectedPlayer = await PlayerPage.open(browser, link);
  await connectedPlayer.waitForState("paused", "Paused");
  await cluster.relays[0]?.process?.stopProcess();
  const newPlayer = await PlayerPage.open(browser, link);
  await newPlayer.waitForState("unreachable", "No server answers");

  const { moved } = await signMovedRelay(cluster);
  await copyFile(join(cluster.directory, "manifest"), join(cluster.directory, moved.directory, "manifest"));
  await cluster.startRelay(moved);
  await startBroadcast(cluster);
  await connectedPlayer.waitForPicture(180, "rb");
  await newPlayer.waitForPicture(180, "rb");
});

test("relays without a gateway do not displace a working gateway of the site's manifest", async (context) => {
  const [browser, cluster] = [await launchBrowser(), new Cluster()];
  context.after(() => Promise.all([browser.close(), cluster.stop()]));
  await cluster.start(1);
  const link = await cluster.createLink("ada");
  await cluster.relays[0]?.process?.stopProcess();
  // Nothing runs on these relays. The first 5 have a gateway.
  for (let index = 0; index < 60; index++) {
    const address = `127.0.0.1:${await cluster.reservePort()}`;
    const key = await cluster.runCommand(`key create ${index}.key`);
    await appendFile(
      join(cluster.directory, "hosts.txt"),
      `relay ${address} ${index < 5 ? `wss://${address}/` : ""} ${key}`,
    );
  }
  const { moved } = await signMovedRelay(cluster);
  await copyFile(join(cluster.directory, "manifest"), join(cluster.directory, moved.directory, "manifest"));
  await cluster.startRelay(moved);
  await startBroadcast(cluster);
  for (let index = 0; index < 4; index++) {
    const player = await PlayerPage.open(browser, link);
    await player.waitForPicture(180, "rb");
    await player.page.goto("about:blank");
  }
});
