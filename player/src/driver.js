// Runs a client of a WebAssembly module in a worker: its timers and its tunnels. A worker's timers keep their rate in a
// background tab, and a busy page cannot delay them.

/** @import { TunnelEvent } from "./messages.js" */
/** @import { Tunnel, TunnelListener } from "./tunnels.js" */

import { connector, openTunnel } from "./tunnels.js";

/** A turn runs at least this often, which drives playback while the page's own timers are throttled. */
const TICK_INTERVAL_MS = 25;
/** The datagrams of one burst are processed before the client answers. */
const BURST_DELAY_MS = 1;
/** A longer gap between two ticks is a suspension of the device, whose user may have left meanwhile. */
const MAX_TICK_GAP_MS = 30_000;
/**
 * A step of the wall clock looks the same, but leaves the gateways' sessions open. So the answer to a probe on one of them,
 * within this time after the gap, disproves a suspension.
 */
const SESSION_CHECK_END_MS = 3000;
const NO_TICK_TIMES = { wall: Infinity, monotonic: Infinity };
/** In these states no known relay is usable, so the site may list other relays or certificates. */
export const STATES_WITHOUT_RELAY = ["reconnecting", "unreachable", "relays-full", "relays-refuse", "incompatible"];
export const MANIFEST_REFRESH_INTERVAL_MS = 8000;
export const HAS_WEB_TRANSPORT = typeof WebTransport === "function";

/**
 * @typedef {object} Client
 * @property {(tunnel: number) => void} handleOpened
 * @property {(tunnel: number) => void} handleClosed
 * @property {(tunnel: number, message: Uint8Array) => void} handleMessage
 * @property {() => number | undefined} advance
 * @property {() => any} pollEvent
 * @property {() => void} startSessionCheck
 * @property {() => boolean} isSessionCheckPending
 * @property {() => void} probeTunnels
 * @property {(url: string) => boolean} [isUplink] Whether a tunnel to `url` may carry a broadcast.
 * @property {(url: string) => boolean} [isReturnTarget] Whether it would lead back into a viewer's zone.
 * @property {() => void} free
 */

/** @template {{ type: string }} Event */
export class Driver {
  /** Without ticks, only the client's own timers run. */
  hasTicks = true;
  /**
   * Is called after a suspension, before the client sends anything.
   * @type {(() => void) | undefined}
   */
  onSuspension;
  /** Both clocks at the last turn, if that had ticks. The monotonic one may stop during a suspension. */
  #tickTimes = NO_TICK_TIMES;
  /** When the sessions' check started, while it lasts. */
  #checkTime = Infinity;
  #probeTime = -Infinity;
  /** @type {Client | undefined} */
  #client;
  /** @type {Map<number, Tunnel>} */
  #tunnels = new Map();
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #timer;
  #timerDeadline = Infinity;
  #handleEvents;

  /** @param {(events: Event[]) => void} handleEvents Gets the events of each turn that concern no tunnel. */
  constructor(handleEvents) {
    this.#handleEvents = handleEvents;
  }

  /**
   * Frees the previous client, and closes its tunnels.
   * @param {Client | undefined} client
   */
  setClient(client) {
    [...this.#tunnels.keys()].forEach((id) => this.#closeTunnel(id));
    this.#client?.free();
    this.#client = client;
    this.hasTicks = true;
    this.runTurn();
  }

  /** @param {number} delayMs */
  scheduleTurn(delayMs) {
    const deadline = performance.now() + delayMs;
    if (deadline < this.#timerDeadline) {
      clearTimeout(this.#timer);
      this.#timerDeadline = deadline;
      this.#timer = setTimeout(() => this.runTurn(), Math.ceil(delayMs));
    }
  }

  runTurn() {
    clearTimeout(this.#timer);
    this.#timerDeadline = Infinity;
    this.#detectSuspension();
    const client = this.#client;
    if (!client) {
      this.#tickTimes = NO_TICK_TIMES;
      return;
    }
    let timeoutMs = TICK_INTERVAL_MS;
    if (this.#checkTime < Infinity) {
      if (performance.now() >= this.#probeTime + TICK_INTERVAL_MS) {
        this.#probeTime = performance.now();
        client.probeTunnels();
      }
    } else {
      connector.advance();
      timeoutMs = client.advance() ?? Infinity;
    }
    /** @type {Event[]} */
    const events = [];
    for (let event = client.pollEvent(); event; event = client.pollEvent()) {
      if (event.type === "open" || event.type === "send" || event.type === "close") {
        this.#handleTunnelEvent(client, event);
      } else {
        events.push(event);
      }
    }
    if (events.some((event) => "data" in event)) {
      connector.recordFrame();
    }
    this.#handleEvents(events);
    if (!this.hasTicks) {
      this.#tickTimes = NO_TICK_TIMES;
    }
    this.scheduleTurn(this.hasTicks ? Math.min(timeoutMs, TICK_INTERVAL_MS) : timeoutMs);
  }

  #detectSuspension() {
    const [previous, wall, monotonic] = [this.#tickTimes, Date.now(), performance.now()];
    this.#tickTimes = { wall, monotonic };
    if (!this.onSuspension) {
      return;
    }
    if (monotonic > Math.min(previous.monotonic + MAX_TICK_GAP_MS, this.#checkTime + SESSION_CHECK_END_MS)) {
      this.#checkTime = Infinity;
      this.onSuspension();
    } else if (wall > previous.wall + MAX_TICK_GAP_MS) {
      this.#checkTime = monotonic;
      this.#client?.startSessionCheck();
    }
  }

  /**
   * @param {Client} client
   * @param {TunnelEvent} event
   */
  #handleTunnelEvent(client, event) {
    const id = event.tunnel;
    if (event.type === "send") {
      return this.#tunnels.get(id)?.send(event.message);
    }
    if (event.type === "close") {
      return this.#closeTunnel(id);
    }
    // A closed tunnel may still report, after a later client has reused `id`.
    const isCurrent = () => this.#tunnels.get(id) === tunnel;
    /** @type {TunnelListener} */
    const listener = {
      handleOpened: () => {
        if (this.#checkTime < Infinity) {
          // Its answers would pass for those of an old session.
          listener.handleClosed();
        } else if (isCurrent()) {
          client.handleOpened(id);
          this.scheduleTurn(0);
        }
      },
      handleMessage: (message) => {
        if (isCurrent()) {
          client.handleMessage(id, message);
          if (this.#checkTime < Infinity && !client.isSessionCheckPending()) {
            this.#checkTime = Infinity;
          }
          this.scheduleTurn(BURST_DELAY_MS);
        }
      },
      handleClosed: () => {
        if (isCurrent()) {
          this.#closeTunnel(id);
          client.handleClosed(id);
        }
      },
    };
    const { url, certificateHashes } = event;
    const tunnel = openTunnel(url, certificateHashes, listener, client.isUplink?.(url), client.isReturnTarget?.(url));
    this.#tunnels.set(id, tunnel);
  }

  /** @param {number} id */
  #closeTunnel(id) {
    const tunnel = this.#tunnels.get(id);
    this.#tunnels.delete(id);
    tunnel?.close();
  }
}
