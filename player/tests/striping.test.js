// How a tunnel spreads its datagrams over WebTransport sessions, in simulated time.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";

import { connector, openTunnel } from "../src/tunnels.js";

test("only a busy tunnel has further sessions, and it passes over one that is held back", async (context) => {
  let now = 0;
  context.mock.method(performance, "now", () => now);
  /** @type {FakeTransport[]} */
  const sessions = [];
  class FakeTransport {
    sentCount = 0;
    isHeldBack = false;
    isClosed = false;
    ready = Promise.resolve();
    closed = new Promise(() => {});
    datagrams = {
      readable: new ReadableStream({ start: (controller) => controller.enqueue(Uint8Array.of(sessions.length)) }),
      writable: { getWriter: () => ({ write: () => (this.sentCount++, this.isHeldBack ? this.closed : this.ready) }) },
    };
    constructor() {
      sessions.push(this);
    }
    close() {
      this.isClosed = true;
    }
  }
  Object.assign(globalThis, { WebTransport: FakeTransport });
  /** @type {number[]} */
  const received = [];
  const tunnel = openTunnel("https://relay.example.net/", [], {
    handleOpened() {},
    handleMessage: (message) => void received.push(...message),
    handleClosed: () => assert.fail("the tunnel has closed"),
  });
  /**
   * Sends a datagram of `length` bytes every 10 ms, and returns how many each session got.
   * @param {number} length
   * @param {number} durationMs
   */
  const sendDatagrams = async (length, durationMs) => {
    sessions.forEach((session) => (session.sentCount = 0));
    for (const end = now + durationMs; now < end; now += 10) {
      connector.advance();
      await setImmediate();
      tunnel.send(new Uint8Array(length));
    }
    return sessions.map(({ sentCount }) => sentCount);
  };

  assert.deepEqual(await sendDatagrams(80, 5000), [500]);
  await sendDatagrams(1000, 2000);
  assert.deepEqual(await sendDatagrams(1000, 1000), [25, 25, 25, 25]);
  Object.assign(sessions[0] ?? {}, { isHeldBack: true });
  assert.deepEqual(await sendDatagrams(1000, 1000), [1, 33, 33, 33]);
  // An answer to the relay's challenge on a further session would move the link there.
  assert.deepEqual(received, [0]);
  await sendDatagrams(80, 22_000);
  assert.deepEqual(
    sessions.map(({ isClosed }) => isClosed),
    [false, true, true, true],
  );
  tunnel.close();
});
