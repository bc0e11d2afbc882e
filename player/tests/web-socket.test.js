// WebSockets under Firefox's backoff, on a simulated clock.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";

import { openTunnel } from "../src/tunnels.js";

const RETRY_INTERVAL_MS = 2000;

Object.defineProperty(globalThis, "navigator", { value: { userAgent: "Gecko/20100101 Firefox/153.0" } });

/**
 * Retries a gateway that refuses connections for `outageMs`, and returns the time from the end of the outage to a tunnel.
 * @param {import("node:test").TestContext} context
 * @param {number} outageMs
 * @param {boolean} allowsRequests Whether the network passes HTTP requests that open no WebSocket.
 */
async function simulateOutage(context, outageMs, allowsRequests) {
  let [now, delayMs, permitTime, retryTime, openTime] = [0, 200, 0, 0, Infinity];
  const clock = context.mock.method(performance, "now", () => now);
  /** @type {FakeWebSocket[]} */
  const sockets = [];
  class FakeWebSocket extends EventTarget {
    constructor() {
      super();
      sockets.push(this);
    }
    /** @param {string} type */
    emitEvent(type) {
      this.dispatchEvent(new Event(type));
      Object(this)[`on${type}`]?.();
    }
  }
  const fetch = async () => (allowsRequests && now >= outageMs) || Promise.reject(new TypeError("NetworkError"));
  Object.assign(globalThis, { WebSocket: FakeWebSocket, fetch });
  const listener = {
    handleOpened: () => (openTime = now),
    handleMessage() {},
    handleClosed: () => (retryTime = now + RETRY_INTERVAL_MS),
  };
  for (; openTime === Infinity && now < outageMs + 200_000; now += 100) {
    if (now >= retryTime) {
      retryTime = Infinity;
      openTunnel(`wss://gateway-${outageMs}.invalid/`, [], listener);
    }
    await setImmediate();
    const socket = now >= permitTime ? sockets.shift() : undefined;
    if (socket) {
      // Firefox forgets a failure a minute after its delay has ended.
      delayMs = now > permitTime + 60_000 ? 300 : Math.min(1.5 * delayMs, 60_000);
      permitTime = now + delayMs;
      socket.emitEvent(now >= outageMs ? "open" : "close");
    }
    await setImmediate();
  }
  clock.mock.restore();
  return openTime - outageMs;
}

test("Firefox opens a WebSocket within 3 s of an outage", async (context) => {
  for (const outageMs of [3000, 15_000, 30_000, 90_000, 150_000, 600_000]) {
    const resumeMs = await simulateOutage(context, outageMs, true);
    assert.ok(resumeMs < 3000, `${resumeMs} ms after ${outageMs} ms`);
  }
});

test("Firefox opens a WebSocket in a network that refuses other requests", async (context) => {
  for (const outageMs of [15_000, 90_000, 600_000]) {
    const resumeMs = await simulateOutage(context, outageMs, false);
    assert.ok(resumeMs <= Math.min(outageMs, 120_000) + RETRY_INTERVAL_MS, `${resumeMs} ms after ${outageMs} ms`);
  }
});
