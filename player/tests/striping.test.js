// How a tunnel spreads its datagrams over WebTransport sessions, in simulated time.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";

import { connector, openTunnel, uplinkPlan } from "../src/tunnels.js";

test("only a busy tunnel or an uplink has further sessions, and it passes over one that is held back", async (context) => {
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
  const listener = {
    handleOpened() {},
    handleMessage: (/** @type {Uint8Array} */ message) => void received.push(...message),
    handleClosed: () => assert.fail("the tunnel has closed"),
  };
  let tunnel = openTunnel("https://relay.example.net/", [], listener);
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
  assert.deepEqual(await sendDatagrams(1000, 800), Array(8).fill(10));
  Object.assign(sessions[0] ?? {}, { isHeldBack: true });
  assert.deepEqual(await sendDatagrams(1000, 710), [1, ...Array(7).fill(10)]);
  // An answer to the relay's challenge on a further session would move the link there.
  assert.deepEqual(received, [0]);
  await sendDatagrams(80, 22_000);
  assert.deepEqual(
    sessions.map(({ isClosed }) => isClosed),
    [false, ...Array(7).fill(true)],
  );
  tunnel.close();

  // A studio's camera adds no session to the tunnel of a roster node.
  [sessions.length, uplinkPlan.hasVideo] = [0, true];
  tunnel = openTunnel("https://roster.example.net/", [], listener, false);
  assert.equal((await sendDatagrams(80, 2000)).length, 1);
  tunnel.close();
  uplinkPlan.hasVideo = false;

  // An uplink has its sessions at once. Short datagrams keep them open, and what may be a handshake takes the main one.
  sessions.length = 0;
  tunnel = openTunnel("https://relay.example.net/", [], listener, true);
  await sendDatagrams(40, 500);
  assert.deepEqual(await sendDatagrams(40, 800), Array(8).fill(10));
  const listQueueLimits = () => sessions.map(({ datagrams }) => Reflect.get(datagrams, "outgoingHighWaterMark"));
  assert.deepEqual(listQueueLimits(), Array(8).fill(1));
  assert.deepEqual(await sendDatagrams(101, 400), [40, ...Array(7).fill(0)]);
  // A session that carries the audio alone must not wait for the browser after each datagram.
  assert.deepEqual(listQueueLimits(), [64, ...Array(7).fill(1)]);

  Object.defineProperty(globalThis, "navigator", { value: { userAgent: "Gecko/20100101 Firefox/153.0" } });
  assert.equal((await sendDatagrams(300, 2000)).length, 8);
  assert.equal((await sendDatagrams(1000, 2000)).length, 24);
  tunnel.close();
});
