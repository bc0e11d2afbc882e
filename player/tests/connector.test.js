// The pacing of WebTransport handshakes, on a simulated clock.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";

import { Connector } from "../src/connector.js";
import { connector as pageConnector, openTunnel } from "../src/tunnels.js";

const WORKING_URL = "https://working.invalid/";

/** @param {number} failureCount */
function getThrottleMs(failureCount) {
  return Math.min(10 * 2 ** (failureCount - 2), 60_000);
}

/**
 * Retries 4 gateways on one host, or one on each of `hostCount`, which fail for `outageMs`. Returns the delay that Chromium then imposes, and the time
 * from the end of the outage to a session.
 * @param {import("node:test").TestContext} context
 * @param {{ outageMs: number, isSiteReachable?: boolean, hasTunnel?: boolean, hostCount?: number, isReturn?: boolean,
 *   isRequired?: boolean, hasExtraSessions?: boolean,
 *   hasFrames?: (timeMs: number) => boolean, acceptsWebSocket?: (timeMs: number) => boolean }} options
 */
async function simulateOutage(context, options) {
  const { outageMs, isSiteReachable = true, hasTunnel = false, hostCount, hasFrames, acceptsWebSocket } = options;
  let [now, failureCount, resumeTime] = [0, 0, Infinity];
  const clock = context.mock.method(performance, "now", () => now);
  class FakeWebTransport {
    closed = new Promise(() => {});
    /** @param {string} url */
    constructor(url) {
      const hasFailed = now < outageMs && url !== WORKING_URL;
      this.ready = hasFailed ? Promise.reject(new Error(`failure ${++failureCount}`)) : Promise.resolve();
    }
  }
  class FakeWebSocket extends EventTarget {
    /** @param {string} url */
    constructor(url) {
      super();
      const isOpen = acceptsWebSocket?.(url.includes("working") ? Infinity : now);
      queueMicrotask(() => this.dispatchEvent(new Event(isOpen ? "open" : "close")));
    }
    close() {}
  }
  Object.assign(globalThis, { WebTransport: FakeWebTransport, WebSocket: FakeWebSocket });
  const connector = new Connector(async () => isSiteReachable || now >= outageMs);
  const idleUrls = hostCount
    ? Array.from({ length: hostCount }, (_, index) => `https://gateway-${index}.invalid/`)
    : [1, 2, 3, 4].map((port) => `https://gateway.invalid:${port}/`);
  if (options.isRequired) {
    connector.setRequiredUrls([...idleUrls]);
  }
  for (; resumeTime === Infinity && now < outageMs + 100_000; now += 50) {
    if (options.hasExtraSessions && now % 15_000 === 0) {
      connector.addRequest({ url: WORKING_URL, certificateHashes: [], isExtra: true, handleResult() {} });
    }
    if (hasTunnel) {
      connector.recordMessage("webtransport");
    }
    if (hasFrames?.(now)) {
      connector.recordFrame();
    }
    for (const url of idleUrls.splice(0, 1)) {
      connector.addRequest({
        url,
        certificateHashes: [],
        isReturn: options.isReturn,
        handleResult: (transport) => (transport ? (resumeTime = now) : idleUrls.push(url)),
      });
    }
    connector.advance();
    await setImmediate();
  }
  clock.mock.restore();
  const throttleMs = getThrottleMs(failureCount);
  return { throttleMs, resumeMs: resumeTime - outageMs + throttleMs };
}

test("a page connects within 3 s of a network outage of any length", async (context) => {
  for (const outageMs of [1000, 8000, 40_000, 290_000]) {
    const { resumeMs } = await simulateOutage(context, { outageMs, isSiteReachable: false });
    assert.ok(resumeMs < 3000, `${resumeMs} ms after ${outageMs} ms`);
  }
});

test("a page connects within 3 s of a network outage in a cluster of 30 hosts", async (context) => {
  for (const outageMs of [15_000, 60_000]) {
    const { resumeMs } = await simulateOutage(context, { outageMs, isSiteReachable: false, hostCount: 30 });
    assert.ok(resumeMs < 3000, `${resumeMs} ms after ${outageMs} ms`);
  }
});

test("five network outages in a cluster of 30 hosts delay a handshake by less than 200 ms", async (context) => {
  let [now, failureCount, hostIndex] = [0, 0, 0];
  context.mock.method(performance, "now", () => now);
  const isOffline = () => now % 20_000 >= 10_000;
  class FakeWebTransport {
    ready = isOffline() ? Promise.reject(new Error(`failure ${++failureCount}`)) : Promise.resolve();
    closed = new Promise(() => {});
  }
  Object.assign(globalThis, { WebTransport: FakeWebTransport });
  const connector = new Connector(async () => !isOffline());
  for (; now < 100_000; now += 50) {
    if (!isOffline()) {
      connector.recordMessage("webtransport");
      connector.recordFrame();
    } else if (now % 500 === 250) {
      const url = `https://gateway-${hostIndex++ % 30}.invalid/`;
      connector.addRequest({ url, certificateHashes: [], handleResult() {} });
    }
    connector.advance();
    await setImmediate();
  }
  assert.ok(getThrottleMs(failureCount) < 200, `${failureCount} failed handshakes`);
});

test("dead gateways beside a working one do not delay a later failover", async (context) => {
  const { throttleMs } = await simulateOutage(context, { outageMs: 290_000, hasTunnel: true });
  assert.ok(throttleMs < 500, `${throttleMs} ms`);
});

test("a playing page returns to a gateway that has restarted after 15 s", async (context) => {
  const options = { outageMs: 15_000, hasTunnel: true, hostCount: 2, hasFrames: () => true };
  const { resumeMs } = await simulateOutage(context, options);
  assert.ok(resumeMs < 10_000, `${resumeMs} ms`);
});

test("a page that plays from another zone returns to its own within half of the outage", async (context) => {
  for (const outageMs of [8000, 15_000, 25_000]) {
    const options = { outageMs, hasTunnel: true, hostCount: 3, isReturn: true, hasFrames: () => true };
    const { resumeMs } = await simulateOutage(context, options);
    assert.ok(resumeMs < outageMs / 2, `${resumeMs} ms after ${outageMs} ms`);
  }
});

test("a paused publisher returns to the roster within about half of the outage", async (context) => {
  for (const outageMs of [8000, 12_000, 35_000, 50_000]) {
    const { resumeMs } = await simulateOutage(context, { outageMs, hasTunnel: true, hostCount: 2, isRequired: true });
    assert.ok(resumeMs < outageMs / 2 + 3000, `${resumeMs} ms after ${outageMs} ms`);
  }
});

test("a paused publisher whose probes work spends few handshakes on the roster", async (context) => {
  const acceptsWebSocket = (/** @type {number} */ timeMs) => timeMs >= 90_000;
  const options = { outageMs: 90_000, hasTunnel: true, hostCount: 2, isRequired: true, hasExtraSessions: true };
  const { throttleMs, resumeMs } = await simulateOutage(context, { ...options, acceptsWebSocket });
  assert.ok(throttleMs < 200 && resumeMs < 3000, `a delay of ${throttleMs} ms, and ${resumeMs} ms to resume`);
});

test("expected failure: a paused publisher returns within 3 s to a roster without TCP", async (context) => {
  const options = { outageMs: 45_000, hasTunnel: true, hostCount: 2, isRequired: true };
  assert.ok((await simulateOutage(context, options)).resumeMs > 3000, "the bug no longer shows");
});

test("the further sessions of a working tunnel postpone no retry of a failed gateway", async (context) => {
  const options = { outageMs: 15_000, hasTunnel: true, hostCount: 1, hasExtraSessions: true };
  const { resumeMs } = await simulateOutage(context, options);
  assert.ok(resumeMs < 10_000, `${resumeMs} ms`);
});

test("a zone that stays dead delays a later failover by less than 3 s", async (context) => {
  const options = { outageMs: 290_000, hasTunnel: true, hostCount: 3, isReturn: true, hasFrames: () => true };
  const { throttleMs } = await simulateOutage(context, options);
  assert.ok(throttleMs < 3000, `${throttleMs} ms`);
});

test("a page whose relay loses the stream retries a gateway that has failed before", async (context) => {
  const hasFrames = (/** @type {number} */ timeMs) => timeMs < 20_000;
  const { resumeMs } = await simulateOutage(context, { outageMs: 20_000, hasTunnel: true, hasFrames });
  assert.ok(resumeMs < 3000, `${resumeMs} ms`);
});

test("frequent pauses beside dead gateways delay a later failover by less than 1 s", async (context) => {
  const hasFrames = (/** @type {number} */ timeMs) => timeMs % 15_000 < 5000;
  const { throttleMs } = await simulateOutage(context, { outageMs: 290_000, hasTunnel: true, hasFrames });
  assert.ok(throttleMs < 1000, `${throttleMs} ms`);
});

test("a page that waits for a broadcast connects within 3 s to a gateway that has restarted", async (context) => {
  for (const outageMs of [4000, 25_000, 250_000]) {
    for (const hasFrames of [() => false, (/** @type {number} */ timeMs) => timeMs < 1000]) {
      const acceptsWebSocket = (/** @type {number} */ timeMs) => timeMs >= outageMs;
      const { resumeMs } = await simulateOutage(context, { outageMs, hasTunnel: true, hasFrames, acceptsWebSocket });
      assert.ok(resumeMs < 3000, `${resumeMs} ms after ${outageMs} ms`);
    }
  }
});

test("gateways that answer only over TCP delay a later failover by less than 1 s", async (context) => {
  const { throttleMs } = await simulateOutage(context, {
    outageMs: 90_000,
    hasTunnel: true,
    acceptsWebSocket: () => true,
  });
  assert.ok(throttleMs < 1000, `${throttleMs} ms`);
});

test("gateways that end their sessions in turn delay a later failover by less than 1 s", async (context) => {
  let [now, failureCount, isGatewayDown] = [0, 0, false];
  context.mock.method(performance, "now", () => now);
  let endSession = () => {};
  class FakeWebTransport {
    ready = isGatewayDown ? Promise.reject(new Error(`failure ${++failureCount}`)) : Promise.resolve();
    closed = new Promise((_, reject) => (endSession = reject));
    datagrams = { writable: new WritableStream(), readable: new ReadableStream() };
    close() {}
  }
  Object.assign(globalThis, { WebTransport: FakeWebTransport });
  const listener = { handleOpened() {}, handleMessage() {}, handleClosed() {} };
  for (let index = 0; index < 12; index++) {
    for (isGatewayDown of [false, true]) {
      now += 5000;
      pageConnector.recordMessage("webtransport");
      pageConnector.recordFrame();
      const tunnel = openTunnel(`https://gateway-${index}.invalid/`, [], listener);
      await setImmediate();
      endSession();
      await setImmediate();
      tunnel.close();
    }
  }
  assert.ok(getThrottleMs(failureCount) < 1000, `${failureCount} failed handshakes`);
});

test("a session's close is too long for a busy relay's packet filter", async (context) => {
  context.mock.method(performance, "now", () => 1e7);
  let reason = "";
  class FakeWebTransport {
    ready = Promise.resolve();
    closed = new Promise(() => {});
    datagrams = { writable: new WritableStream(), readable: new ReadableStream() };
    close(/** @type {WebTransportCloseInfo | undefined} */ info) {
      reason = info?.reason ?? "";
    }
  }
  Object.assign(globalThis, { WebTransport: FakeWebTransport });
  const listener = { handleOpened() {}, handleMessage() {}, handleClosed() {} };
  const tunnel = openTunnel("https://closing.invalid/", [], listener);
  await setImmediate();
  tunnel.close();
  assert.ok(reason.length >= 64, `the reason has ${reason.length} bytes`);
});

test("a slow handshake is raced at most twice, and the first to complete serves the request", async (context) => {
  let now = 0;
  context.mock.method(performance, "now", () => now);
  /** @type {FakeWebTransport[]} */
  const transports = [];
  class FakeWebTransport {
    startTime = now;
    isClosed = false;
    completeHandshake = () => {};
    failHandshake = () => {};
    ready = new Promise((resolve, reject) => {
      this.completeHandshake = () => resolve(undefined);
      this.failHandshake = reject;
    });
    closed = new Promise(() => {});
    constructor() {
      transports.push(this);
    }
    close() {
      this.isClosed = true;
    }
  }
  Object.assign(globalThis, { WebTransport: FakeWebTransport });
  const connector = new Connector(async () => true);
  /** @type {unknown[]} */
  const results = [];
  connector.addRequest({
    url: "https://gateway.invalid/",
    certificateHashes: [],
    handleResult: (result) => results.push(result),
  });
  for (; now < 3000; now += 50) {
    connector.advance();
  }
  assert.deepEqual(
    transports.map(({ startTime }) => startTime),
    [0, 700, 1400],
  );
  for (const settle of [
    transports[0]?.failHandshake,
    transports[2]?.completeHandshake,
    transports[1]?.completeHandshake,
  ]) {
    settle?.();
    await setImmediate();
  }
  assert.deepEqual(results, [transports[2]]);
  assert.deepEqual(
    transports.map(({ isClosed }) => isClosed),
    [false, true, false],
  );
});

test("probes of a dead gateway delay a later WebSocket by less than 100 ms", async (context) => {
  let [now, failureCount, successCount] = [0, 0, 0];
  context.mock.method(performance, "now", () => now);
  class FakeWebTransport {
    closed = new Promise(() => {});
    /** @param {string} url */
    constructor(url) {
      this.ready = url.includes("dead") ? Promise.reject(new Error("refused")) : Promise.resolve();
    }
  }
  class FakeWebSocket extends EventTarget {
    /** @param {string} url */
    constructor(url) {
      super();
      const isDead = url.includes("dead");
      failureCount += Number(isDead);
      successCount += Number(!isDead);
      queueMicrotask(() => this.dispatchEvent(new Event(isDead ? "close" : "open")));
    }
    close() {}
  }
  Object.assign(globalThis, { WebTransport: FakeWebTransport, WebSocket: FakeWebSocket });
  const connector = new Connector(async () => true);
  const idleUrls = ["https://working.invalid/", "https://dead.invalid/"];
  for (; now < 100_000; now += 50) {
    connector.recordMessage("webtransport");
    for (const url of idleUrls.splice(0)) {
      connector.addRequest({ url, certificateHashes: [], handleResult: (result) => result ?? idleUrls.push(url) });
    }
    connector.advance();
    await setImmediate();
  }
  assert.ok(failureCount > 16, `${failureCount} probes`);
  const delayMs = 5000 * 2 ** (Math.min(failureCount / (successCount + 1), 16) - 16);
  assert.ok(delayMs < 100, `${delayMs} ms`);
});

test("expected failure: a waiting page connects within 3 s to a restarted gateway without TCP", async (context) => {
  const { resumeMs } = await simulateOutage(context, { outageMs: 25_000, hasTunnel: true });
  assert.ok(resumeMs > 3000, "the bug no longer shows");
});

test("expected failure: a waiting page connects within 3 s to a gateway that had lost only UDP", async (context) => {
  const options = { outageMs: 40_000, hasTunnel: true, acceptsWebSocket: () => true };
  const { resumeMs } = await simulateOutage(context, options);
  assert.ok(resumeMs > 3000, "the bug no longer shows");
});

test("a failover tries a gateway that has worked before one that never has", async (context) => {
  let now = 0;
  context.mock.method(performance, "now", () => now);
  const [deadUrl, restartedUrl] = ["https://gateway.invalid:1/", "https://gateway.invalid:2/"];
  /** @type {string[]} */
  const attemptedUrls = [];
  class FakeWebTransport {
    closed = new Promise(() => {});
    /** @param {string} url */
    constructor(url) {
      attemptedUrls.push(url);
      this.ready = url === deadUrl || now === 3000 ? Promise.reject(new Error("refused")) : Promise.resolve();
    }
  }
  Object.assign(globalThis, { WebTransport: FakeWebTransport });
  const connector = new Connector(async () => true);
  for (const urls of [[deadUrl], [restartedUrl], [restartedUrl], [deadUrl, restartedUrl]]) {
    now += 1000;
    urls.forEach((url) => connector.addRequest({ url, certificateHashes: [], handleResult() {} }));
    await setImmediate();
  }
  connector.advance();
  assert.deepEqual(attemptedUrls, [deadUrl, restartedUrl, restartedUrl, restartedUrl]);
});

test("expected failure: a page connects within 3 s of a long outage of only its gateways", async (context) => {
  const { resumeMs } = await simulateOutage(context, { outageMs: 40_000 });
  assert.ok(resumeMs > 3000, "the bug no longer shows");
});
