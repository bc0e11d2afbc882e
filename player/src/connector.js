// Paces WebTransport handshakes, because Chromium throttles a page whose handshakes fail.
//
// Chromium counts each failure for 5 minutes; only some builds forgive the first at an address. It delays every handshake by
// 10 ms × 2^(count − 1), up to 60 s. So a page can afford about 9 failures, and saves them for when it has no connection.

/** @import { Bytes } from "./messages.js" */

import { connectWebSocket } from "./web-socket.js";

const PENALTY_DURATION_MS = 300_000;
/** With fewer penalties than this, no handshake waits. */
const FREE_PENALTY_COUNT = 2;
/** The same for a host that has not failed, since a failover may have to pass several dead ones. */
const NEW_HOST_PENALTY_COUNT = 6;
/** From this count on, such a host also needs a sign that the device has a network. */
const OFFLINE_PENALTY_COUNT = 4;
/** From this count on, the browser's delay exceeds `URGENT_INTERVAL_MS`, and handshakes do not overlap. */
const MAX_PENALTY_COUNT = 9;
/** Chromium doubles its timeout with each lost packet, so a page without a connection starts another handshake after this long. */
const RACE_DELAY_MS = 700;
/** It does so only while the failure of all its handshakes would leave at most this many penalties. */
const MAX_RACE_PENALTY_COUNT = 3;
/** The interval without a working tunnel. It leaves a handshake and a join of P5's 3 s. */
const URGENT_INTERVAL_MS = 2400;
/** The interval while only a WebSocket works. */
const PROBE_INTERVAL_MS = 15_000;
/** The interval while the site is unreachable too. */
const OFFLINE_INTERVAL_MS = 60_000;
/** The interval for failed gateways while another works. It keeps at most 3 penalties by itself. */
const BACKGROUND_INTERVAL_MS = PENALTY_DURATION_MS / 3;
/** It is this short below a count of penalties, so that a viewer returns to its zone soon after a relay has restarted. */
const RESTART_INTERVAL_MS = 20_000;
const MAX_RESTART_PENALTY_COUNT = 4;
/** A viewer outside its zone retries that zone after half of the time so far, and at least after a handshake's timeout. */
const MIN_RETURN_INTERVAL_MS = 4000;
/** It does so below this count, at which the browser delays a handshake by about 1 s. */
const MAX_RETURN_PENALTY_COUNT = 8;
/**
 * A publisher without the roster sends nothing, so it retries the roster's gateways like that up to a delay of about 4 s.
 * If probes work, it leaves that to them from `MAX_RESTART_PENALTY_COUNT` on, since such a delay would move it to TCP.
 */
const MAX_REQUIRED_PENALTY_COUNT = 11;
/** A carrier no longer works after this long without a message. */
const SILENCE_TIMEOUT_MS = 1000;
/** A working tunnel may lead to a relay that has lost the stream, so it does not count in this period after a frame. */
const STALL_START_MS = 500;
const STALL_END_MS = 10_000;
/** It counts all the same from this many penalties on, since most stalls are pauses of the broadcast. */
const MAX_STALL_PENALTY_COUNT = 6;
const SITE_PROBE_INTERVAL_MS = 500;
/** A session that no request takes is closed after this long. */
const UNCLAIMED_TIMEOUT_MS = 5000;
const GATEWAY_PROBE_INTERVAL_MS = 2000;
/** Chromium delays a WebSocket by up to 5 s after many failures. */
const GATEWAY_PROBE_TIMEOUT_MS = 10_000;
/** That delay doubles with each failure per success, so a working gateway is probed once in this many failures. */
const MAX_PROBE_FAILURE_COUNT = 6;

/**
 * Returns whether the gateway at the WebTransport `url` accepts a WebSocket, which it serves on the same port.
 * @param {string} url
 * @returns {Promise<boolean>}
 */
async function probeGateway(url) {
  const controller = new AbortController();
  const timer = setTimeout(() => controller.abort(), GATEWAY_PROBE_TIMEOUT_MS);
  const socket = await connectWebSocket(url.replace("https:", "wss:"), controller.signal);
  clearTimeout(timer);
  socket?.close();
  return socket !== undefined;
}

/**
 * @typedef {object} ConnectRequest
 * @property {string} url
 * @property {Bytes[]} certificateHashes The accepted certificates. If it is empty, a certificate authority decides.
 * @property {boolean} [isReturn] Whether the gateway is in the zone of a viewer that reaches no relay there.
 * @property {boolean} [isExtra] Whether it is a further session of an open tunnel.
 * @property {(transport: WebTransport | undefined) => void} handleResult Gets `undefined` if the handshake has failed.
 */

/**
 * @typedef {object} Handshake
 * @property {string} url
 * @property {WebTransport} transport
 * @property {number} readyTime `Infinity` while it is in progress.
 * @property {boolean} isRedundant Whether another handshake with `url` has completed a request meanwhile.
 */

export class Connector {
  /**
   * With the time at which each was made.
   * @type {Map<ConnectRequest, number>}
   */
  #requests = new Map();
  /**
   * A handshake outlives its request: the browser may delay it for longer, and counts abandoning it as a failure.
   * @type {Set<Handshake>}
   */
  #handshakes = new Set();
  /**
   * The time of the last failure and the number of failed handshakes, by URL. A success removes the entry.
   * @type {Map<string, { time: number, count: number }>}
   */
  #urlFailures = new Map();
  /** @type {Map<string, number>} */
  #hostFailures = new Map();
  /**
   * By failed URL. An answer permits one handshake, and ends the probes until a handshake has succeeded.
   * @type {Map<string, { nextTime: number, hasPermit: boolean }>}
   */
  #gatewayProbes = new Map();
  #probeFailureCount = 0;
  /** Whether a working gateway has answered a probe. Nodes are set up alike. */
  #hasWorkingProbes = false;
  /**
   * The URLs at which a handshake has succeeded.
   * @type {Set<string>}
   */
  #connectedUrls = new Set();
  /** @type {number[]} */
  #penaltyTimes = [];
  #lastMessageTimes = { webtransport: -Infinity, websocket: -Infinity };
  #lastFrameTime = -Infinity;
  #lastStartTime = -Infinity;
  #lastUrgentStartTime = -Infinity;
  #siteProbe = { startTime: -Infinity, answerTime: -Infinity };
  /**
   * When the first handshake for a return started, and when the next may, until one succeeds.
   * @type {{ startTime: number, nextTime: number } | undefined}
   */
  #returnSchedule;
  /** @type {string[]} */
  #requiredUrls = [];
  #probeSite;

  /** @param {() => Promise<boolean>} probeSite */
  constructor(probeSite) {
    this.#probeSite = probeSite;
  }

  /** @param {ConnectRequest} request */
  addRequest(request) {
    this.#requests.set(request, performance.now());
    queueMicrotask(() => this.advance());
  }

  /** @param {ConnectRequest} request */
  removeRequest(request) {
    this.#requests.delete(request);
  }

  /** @param {string[]} urls The gateways without which the page can do nothing at present. They are retried like a return. */
  setRequiredUrls(urls) {
    if (this.#requiredUrls.length === 0) {
      // A short pause needs no handshake.
      const now = performance.now();
      this.#returnSchedule = { startTime: now, nextTime: now + SILENCE_TIMEOUT_MS };
    }
    this.#requiredUrls = urls;
  }

  /** @param {"webtransport" | "websocket"} carrier */
  recordMessage(carrier) {
    this.#lastMessageTimes[carrier] = performance.now();
  }

  /**
   * Counts the gateway at `url` as failed, which saves the penalty of the handshake that would show it.
   * @param {string} url
   */
  recordLostSession(url) {
    this.#urlFailures.set(url, { time: performance.now(), count: this.#urlFailures.get(url)?.count ?? 0 });
  }

  recordFrame() {
    this.#lastFrameTime = performance.now();
  }

  /** Starts the handshakes that are due, the most promising first. Must be called every few tens of milliseconds. */
  advance() {
    const now = performance.now();
    this.#penaltyTimes = this.#penaltyTimes.filter((time) => now < time + PENALTY_DURATION_MS);
    for (const handshake of this.#handshakes) {
      const { url, transport, readyTime, isRedundant } = handshake;
      if (now >= readyTime && now < readyTime + UNCLAIMED_TIMEOUT_MS && this.#completeRequest(url, transport)) {
        this.#handshakes.delete(handshake);
        this.#listHandshakes(url).forEach((other) => (other.isRedundant = true));
      } else if (now >= readyTime + (isRedundant ? 0 : UNCLAIMED_TIMEOUT_MS)) {
        closeTransport(transport);
        this.#handshakes.delete(handshake);
      }
    }
    const requests = [...this.#requests].sort(
      ([a], [b]) =>
        Number(this.#isReturnDue(b, now)) - Number(this.#isReturnDue(a, now)) || this.#compareUrls(a.url, b.url),
    );
    for (const [request, requestTime] of requests) {
      try {
        if (
          this.#listHandshakes(request.url).length > 0
            ? this.#isRaceDue(now)
            : this.#takePermit(request, requestTime, now)
        ) {
          this.#startHandshake(request, now);
        }
      } catch {
        // The URL is invalid, or the page may not use it.
        this.#completeRequest(request.url, undefined);
      }
    }
  }

  /**
   * Orders by failed handshakes, then a gateway that has worked before one that never has, and then by the last failure.
   * @param {string} first
   * @param {string} second
   */
  #compareUrls(first, second) {
    const [a, b] = [this.#urlFailures.get(first), this.#urlFailures.get(second)];
    if (!a || !b) {
      return Number(Boolean(a)) - Number(Boolean(b));
    }
    const connectionOrder = Number(this.#connectedUrls.has(second)) - Number(this.#connectedUrls.has(first));
    return a.count - b.count || connectionOrder || a.time - b.time;
  }

  /** @param {string} url */
  #listHandshakes(url) {
    return [...this.#handshakes].filter((handshake) => handshake.url === url);
  }

  /** @param {number} now */
  #isRaceDue(now) {
    return (
      now >= this.#lastStartTime + RACE_DELAY_MS &&
      now >= Math.max(...Object.values(this.#lastMessageTimes)) + SILENCE_TIMEOUT_MS &&
      this.#penaltyTimes.length + this.#handshakes.size < MAX_RACE_PENALTY_COUNT
    );
  }

  /**
   * @param {ConnectRequest} request
   * @param {number} now
   */
  #isReturnDue(request, now) {
    return this.#isReturn(request) && now >= (this.#returnSchedule?.nextTime ?? now);
  }

  /** @param {ConnectRequest} request */
  #isReturn({ url, isReturn }) {
    return isReturn || this.#requiredUrls.includes(url);
  }

  /**
   * @param {ConnectRequest} request
   * @param {number} requestTime
   * @param {number} now
   */
  #takePermit(request, requestTime, now) {
    const { url } = request;
    const { webtransport, websocket } = this.#lastMessageTimes;
    // A message from before the request may be the last before an outage.
    const hasNetwork = () =>
      (webtransport >= requestTime && now < webtransport + SILENCE_TIMEOUT_MS) || this.#checkSite(now);
    const pendingCount = this.#penaltyTimes.length + this.#handshakes.size;
    const freeCount = this.#hasHostFailed(url, now) ? FREE_PENALTY_COUNT : NEW_HOST_PENALTY_COUNT;
    if (pendingCount < freeCount && (pendingCount < OFFLINE_PENALTY_COUNT || hasNetwork())) {
      return true;
    }
    if (this.#penaltyTimes.length >= MAX_PENALTY_COUNT && this.#handshakes.size > 0) {
      return false;
    }
    const elapsedMs = now - this.#lastStartTime;
    const hasWebTransport = now < webtransport + SILENCE_TIMEOUT_MS;
    const stallMs = now - this.#lastFrameTime;
    const isStalled =
      stallMs >= STALL_START_MS && stallMs < STALL_END_MS && this.#penaltyTimes.length < MAX_STALL_PENALTY_COUNT;
    if (hasWebTransport && !isStalled && this.#urlFailures.has(url)) {
      const intervalMs = pendingCount < MAX_RESTART_PENALTY_COUNT ? RESTART_INTERVAL_MS : BACKGROUND_INTERVAL_MS;
      const maxRequiredCount = this.#hasWorkingProbes ? MAX_RESTART_PENALTY_COUNT : MAX_REQUIRED_PENALTY_COUNT;
      const maxCount = request.isReturn ? MAX_RETURN_PENALTY_COUNT : maxRequiredCount;
      const mayReturn = this.#isReturnDue(request, now) && pendingCount < maxCount;
      return elapsedMs >= intervalMs || mayReturn || (stallMs >= STALL_START_MS && this.#takeProbePermit(url, now));
    }
    if (elapsedMs >= OFFLINE_INTERVAL_MS) {
      return true;
    }
    if (!hasWebTransport && !isStalled && now < websocket + SILENCE_TIMEOUT_MS) {
      return elapsedMs >= PROBE_INTERVAL_MS;
    }
    if (now < this.#lastUrgentStartTime + URGENT_INTERVAL_MS || !hasNetwork()) {
      return false;
    }
    this.#lastUrgentStartTime = now;
    return true;
  }

  /**
   * Returns true once after the gateway at `url` has answered a probe, and until then probes it. That costs no penalty.
   * @param {string} url
   * @param {number} now
   */
  #takeProbePermit(url, now) {
    if (this.#penaltyTimes.length + this.#handshakes.size >= MAX_PENALTY_COUNT) {
      return false;
    }
    const probe = this.#gatewayProbes.get(url) ?? { nextTime: now + GATEWAY_PROBE_INTERVAL_MS, hasPermit: false };
    this.#gatewayProbes.set(url, probe);
    if (now >= probe.nextTime) {
      probe.nextTime = Infinity;
      probeGateway(url).then((isReachable) => {
        if (!isReachable) {
          this.#recordProbeFailure();
        }
        probe.hasPermit = isReachable;
        probe.nextTime = isReachable ? Infinity : performance.now() + GATEWAY_PROBE_INTERVAL_MS;
      });
    }
    const { hasPermit } = probe;
    probe.hasPermit = false;
    return hasPermit;
  }

  #recordProbeFailure() {
    const roundCount = this.#probeFailureCount++ / MAX_PROBE_FAILURE_COUNT;
    const workingUrls = [...this.#connectedUrls].filter((url) => !this.#urlFailures.has(url));
    const url = Number.isInteger(roundCount) && workingUrls[roundCount % workingUrls.length];
    if (url) {
      probeGateway(url).then((isReachable) => (this.#hasWorkingProbes ||= isReachable));
    }
  }

  /**
   * Returns whether the site has just answered, and otherwise probes it. That costs no penalty.
   * @param {number} now
   */
  #checkSite(now) {
    const probe = this.#siteProbe;
    const hasAnswered = now < probe.answerTime + SITE_PROBE_INTERVAL_MS;
    if (!hasAnswered && now >= probe.startTime + SITE_PROBE_INTERVAL_MS) {
      probe.startTime = now;
      this.#probeSite().then((isReachable) => isReachable && (probe.answerTime = performance.now()));
    }
    return hasAnswered;
  }

  /**
   * @param {string} url
   * @param {number} now
   */
  #hasHostFailed(url, now) {
    return now < (this.#hostFailures.get(new URL(url).hostname) ?? -Infinity) + PENALTY_DURATION_MS;
  }

  /**
   * @param {ConnectRequest} request
   * @param {number} now
   */
  #startHandshake(request, now) {
    const { url, certificateHashes, isExtra } = request;
    const serverCertificateHashes = certificateHashes.map((value) => ({ algorithm: "sha-256", value }));
    const options = certificateHashes.length > 0 ? { serverCertificateHashes } : undefined;
    const transport = new WebTransport(url, options);
    const handshake = { url, transport, readyTime: Infinity, isRedundant: false };
    this.#handshakes.add(handshake);
    // A working tunnel replaces its idle sessions, which would postpone the retries of failed gateways for good.
    if (!isExtra || this.#urlFailures.has(url)) {
      this.#lastStartTime = now;
    }
    if (this.#isReturn(request)) {
      const startTime = this.#returnSchedule?.startTime ?? now;
      this.#returnSchedule = { startTime, nextTime: now + Math.max((now - startTime) / 2, MIN_RETURN_INTERVAL_MS) };
    }
    Promise.race([transport.ready, transport.closed]).then(
      () => {
        handshake.readyTime = performance.now();
        this.#urlFailures.delete(url);
        this.#gatewayProbes.delete(url);
        this.#connectedUrls.add(url);
        this.#lastUrgentStartTime = -Infinity;
        this.advance();
      },
      () => this.#handleFailure(handshake),
    );
  }

  /** @param {Handshake} handshake */
  #handleFailure(handshake) {
    const [now, { url }] = [performance.now(), handshake];
    this.#penaltyTimes.push(now);
    this.#handshakes.delete(handshake);
    if (!handshake.isRedundant && this.#listHandshakes(url).length === 0) {
      this.#hostFailures.set(new URL(url).hostname, now);
      this.#urlFailures.set(url, { time: now, count: (this.#urlFailures.get(url)?.count ?? 0) + 1 });
      this.#completeRequest(url, undefined);
    }
  }

  /**
   * Returns whether a request for `url` was waiting.
   * @param {string} url
   * @param {WebTransport | undefined} transport
   */
  #completeRequest(url, transport) {
    const request = [...this.#requests.keys()].find((request) => request.url === url);
    if (request) {
      this.#requests.delete(request);
      if (this.#isReturn(request) && transport) {
        this.#returnSchedule = undefined;
      }
      request.handleResult(transport);
    }
    return request !== undefined;
  }
}

/**
 * Closes `transport` in a packet as long as a link's datagram. A busy relay drops shorter ones as acknowledgements, and
 * would count the session until its idle timeout.
 * @param {WebTransport} transport
 */
export function closeTransport(transport) {
  transport.close({ reason: " ".repeat(64) });
}
