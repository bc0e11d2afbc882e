// The built player in Chromium, which penalizes each failed WebTransport handshake.

import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";

import { PlayerPage, launchBrowser } from "./browser.js";
import { Cluster } from "./cluster.js";

test("a network outage costs at most 2 failed handshakes, and the page then connects", async (context) => {
  const [browser, cluster] = [await launchBrowser(), new Cluster()];
  context.after(() => Promise.all([browser.close(), cluster.stop()]));
  await cluster.start(1);
  // The worker has no WebSocket, is offline for 8 s from its first handshake, and ends at the third failure.
  cluster.workerSuffix = `{
    let [outageEndTime, failureCount] = [0, 0];
    const isOffline = () => performance.now() < outageEndTime;
    const fetchOnline = fetch;
    globalThis.fetch = (...args) => (isOffline() ? Promise.reject(new TypeError("offline")) : fetchOnline(...args));
    globalThis.WebSocket = undefined;
    globalThis.WebTransport = class extends WebTransport {
      constructor(url, options) {
        outageEndTime ||= performance.now() + 8000;
        // Without options, the self-signed certificate fails the handshake.
        super(url, isOffline() ? undefined : options);
        this.ready.catch(() => ++failureCount > 2 && self.close());
      }
    };
  }`;
  const player = await PlayerPage.open(browser, await cluster.createLink("ada"));
  await player.waitForState("paused", "Paused");
});

test("a gateway's second pin costs no failed handshake", async (context) => {
  const [browser, cluster] = [await launchBrowser(), new Cluster()];
  context.after(() => Promise.all([browser.close(), cluster.stop()]));
  await cluster.start(1);
  const link = await cluster.createLink("ada");
  const hostsPath = join(cluster.directory, "hosts.txt");
  const hosts = await readFile(hostsPath, "utf8");
  await writeFile(
    hostsPath,
    hosts.replace(/https:\S+#sha256=/, (prefix) => `${prefix}${"11".repeat(32)} ${prefix}`),
  );
  await cluster.runCommand("manifest sign hosts.txt");
  // The worker has no WebSocket, and ends at the first failed handshake.
  cluster.workerSuffix = `
    globalThis.WebSocket = undefined;
    globalThis.WebTransport = class extends WebTransport {
      constructor(url, options) {
        super(url, options);
        this.ready.catch(() => self.close());
      }
    };`;
  const player = await PlayerPage.open(browser, link);
  await player.waitForState("paused", "Paused");
});
