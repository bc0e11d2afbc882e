// Measures how long Chromium delays a WebTransport handshake after failed ones, in a page without the player's code.
// Usage: node tests/measure-throttle.js [FAILURE_COUNT]

import { readFile } from "node:fs/promises";
import { join } from "node:path";

import { launchBrowser } from "./browser.js";
import { Cluster } from "./cluster.js";

const [failureCount = 11] = process.argv.slice(2).map(Number);
const [browser, cluster] = [await launchBrowser(), new Cluster()];
try {
  await cluster.start(1);
  const hosts = await readFile(join(cluster.directory, "hosts.txt"), "utf8");
  const [, url = "", pin = ""] = /(https:\S+)#sha256=(\S+)/.exec(hosts) ?? [];
  const page = await browser.newPage();
  await page.goto(new URL("style.css", cluster.siteUrl).href);
  /** Returns the duration of a handshake that accepts the certificate with `hash`. */
  const timeHandshake = (/** @type {number[]} */ hash) =>
    page.evaluate(
      async ({ url, hash }) => {
        const start = performance.now();
        const serverCertificateHashes = [{ algorithm: "sha-256", value: new Uint8Array(hash) }];
        const transport = new WebTransport(url, { serverCertificateHashes });
        const result = await transport.ready.then(
          () => "succeeded",
          () => "failed",
        );
        transport.close();
        return `${result} after ${Math.round(performance.now() - start)} ms`;
      },
      { url, hash },
    );
  const hash = pin.split(":").map((byte) => parseInt(byte, 16));
  for (let index = 1; index <= failureCount; index++) {
    await timeHandshake(hash.map(() => 0));
    console.log(`after ${index} failures, a handshake ${await timeHandshake(hash)}`);
  }
} finally {
  await browser.close();
  await cluster.stop();
}
