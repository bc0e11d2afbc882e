// The connections to gateways. The WebAssembly module decides when to open them and what to send.

/** @import { ConnectRequest } from "./connector.js" */
/** @import { Bytes } from "./messages.js" */

import { Connector, closeTransport } from "./connector.js";
import { probeSite } from "./site.js";
import { connectWebSocket, isFirefox } from "./web-socket.js";

/** A congested tunnel drops further messages, which the link repairs or gives up. */
const MAX_BUFFERED_LENGTH = 64 * 1024;
/** Holds the burst of a keyframe while the worker is busy. A browser's default may be as low as one datagram. */
const MAX_INCOMING_DATAGRAM_COUNT = 1024;
const MAX_OUTGOING_DATAGRAM_COUNT = 64;
/** A browser throttles its uplink under loss. Its queue would then only delay what the link has already repeated. */
const MAX_OUTGOING_AGE_MS = 100;
/** A gateway that is nearly full still allows an address this many. */
const MAX_SESSION_COUNT = 8;
/** A session of Firefox carries under a third of Chromium's. */
const MAX_FIREFOX_SESSION_COUNT = 24;
/** While the page has video, a tunnel that sends this many bytes in a period may be about to carry its first keyframe. */
const MIN_CALL_LENGTH = 1500;
/** Firefox's count applies from this many bytes in a period on, 320 kbit/s, which audio alone does not reach. */
const MIN_VIDEO_LENGTH = 20_000;
/** A tunnel gets its further sessions once it sends this many bytes in each of two periods, 96 kbit/s, which no viewer does. */
const MIN_STRIPED_LENGTH = 6000;
const STRIPING_PERIOD_MS = 500;
/** No datagram of a link's handshake, whose answer must come on the main session, is as short as this. */
const MAX_KEEPALIVE_LENGTH = 100;
/** It closes them after this long at a lower rate. */
const STRIPING_TIMEOUT_MS = 20_000;

export const connector = new Connector(probeSite);
/** What a call's page is going to send. */
export const uplinkPlan = { hasVideo: false };

/**
 * @typedef {{ send(message: Bytes): void, close(): void }} Tunnel
 * @typedef {Tunnel & { getPendingCount(): number, setQueueShort(isShort: boolean): void }} Session
 * @typedef {{ handleOpened(): void, handleMessage(message: Uint8Array): void, handleClosed(): void }} TunnelListener
 */

/**
 * Starts to connect. The listener is never called before this function returns.
 * @param {string} url
 * @param {Bytes[]} certificateHashes
 * @param {TunnelListener} listener
 * @param {boolean} [isUplink] Whether the tunnel may have to send at a high rate from one moment to the next.
 *   If it is undefined, `uplinkPlan` decides.
 * @param {boolean} [isReturn] Whether it leads back into a viewer's zone.
 * @returns {Tunnel}
 */
export function openTunnel(url, certificateHashes, listener, isUplink, isReturn = false) {
  return url.startsWith("https:")
    ? openStripedTunnel(url, certificateHashes, listener, isUplink, isReturn)
    : openWebSocket(url, listener);
}

/**
 * A browser limits each WebTransport session by its loss, to 600 kbit/s in Chromium and 180 in Firefox at 15%. So a
 * tunnel that sends much spreads its datagrams over several sessions. The link's own congestion control still covers their sum.
 * An uplink has them from its start, since the link would take a first second on one session for a bottleneck.
 * @type {typeof openTunnel}
 */
function openStripedTunnel(url, certificateHashes, listener, isUplink, isReturn) {
  const handleOpened = () => (isUplink && addSessions(MAX_SESSION_COUNT), listener.handleOpened());
  const main = openWebTransport({ url, certificateHashes, isReturn }, { ...listener, handleOpened });
  /** @type {Set<Session>} */
  const extraSessions = new Set();
  /** @type {Session[]} */
  let openSessions = [main];
  let [periodLength, periodEnd, busyPeriodCount, lastBusyTime] = [0, 0, 0, -Infinity];
  const closeExtraSessions = () => {
    extraSessions.forEach((session) => session.close());
    extraSessions.clear();
    openSessions = [main];
  };
  const addSession = () => {
    const extraListener = {
      handleOpened: () => void openSessions.push(session),
      // The relay asks whether the link has moved to this session. Without an answer, it keeps sending on the main one.
      handleMessage() {},
      handleClosed() {
        // One that never opened is not replaced, since failed handshakes delay later ones.
        if (openSessions.includes(session)) {
          extraSessions.delete(session);
          openSessions = openSessions.filter((other) => other !== session);
        }
      },
    };
    const session = openWebTransport({ url, certificateHashes, isExtra: true }, extraListener);
    extraSessions.add(session);
  };
  const addSessions = (/** @type {number} */ totalCount) =>
    Array.from({ length: totalCount - 1 - extraSessions.size }, addSession);
  return {
    send(message) {
      const now = performance.now();
      const hasVideo = uplinkPlan.hasVideo && isUplink !== false;
      periodLength += message.length;
      if (now >= periodEnd) {
        // A handshake fills at most one period.
        busyPeriodCount = periodLength >= MIN_STRIPED_LENGTH ? busyPeriodCount + 1 : 0;
        if (busyPeriodCount >= 2 || (hasVideo && periodLength >= MIN_CALL_LENGTH)) {
          lastBusyTime = now;
          const isFirefoxVideo = (hasVideo || periodLength >= MIN_VIDEO_LENGTH) && isFirefox();
          addSessions(isFirefoxVideo ? MAX_FIREFOX_SESSION_COUNT : MAX_SESSION_COUNT);
        } else if (!isUplink && now >= lastBusyTime + STRIPING_TIMEOUT_MS) {
          closeExtraSessions();
        }
        [periodLength, periodEnd] = [0, now + STRIPING_PERIOD_MS];
      }
      if (
        busyPeriodCount === 0 &&
        periodLength < (hasVideo ? MIN_CALL_LENGTH : MIN_STRIPED_LENGTH) &&
        message.length > MAX_KEEPALIVE_LENGTH
      ) {
        main.setQueueShort(false);
        return main.send(message);
      }
      // Sessions take turns, except that one which the browser holds back is passed over.
      const session = openSessions.reduce((best, other) =>
        other.getPendingCount() < best.getPendingCount() ? other : best,
      );
      openSessions = [...openSessions.filter((other) => other !== session), session];
      session.setQueueShort(openSessions.length > 1);
      session.send(message);
    },
    close() {
      closeExtraSessions();
      main.close();
    },
  };
}

/**
 * @param {Omit<ConnectRequest, "handleResult">} target
 * @param {TunnelListener} listener
 * @returns {Session}
 */
function openWebTransport(target, listener) {
  /** @type {WebTransport | undefined} */
  let transport;
  /** @type {WritableStreamDefaultWriter | undefined} */
  let writer;
  // The writer's `desiredSize` is no measure of congestion: in Chromium it is 0 after every write.
  let pendingCount = 0;
  let queueLimit = MAX_OUTGOING_DATAGRAM_COUNT;
  let isClosed = false;
  const handleSessionEnd = () => {
    // A further session may end by its idle timeout, which says nothing about the gateway.
    if (!isClosed && !target.isExtra) {
      connector.recordLostSession(target.url);
    }
    listener.handleClosed();
  };
  const receiveDatagrams = async (/** @type {WebTransport} */ transport) => {
    /** @type {WebTransportDatagramDuplexStream & { createWritable?(): WritableStream }} */
    const datagrams = transport.datagrams;
    // The specification has renamed both limits.
    Object.assign(datagrams, {
      incomingHighWaterMark: MAX_INCOMING_DATAGRAM_COUNT,
      incomingMaxBufferedDatagrams: MAX_INCOMING_DATAGRAM_COUNT,
      outgoingHighWaterMark: MAX_OUTGOING_DATAGRAM_COUNT,
      outgoingMaxAge: MAX_OUTGOING_AGE_MS,
      outgoingMaxBufferedDatagrams: MAX_OUTGOING_DATAGRAM_COUNT,
    });
    writer = (datagrams.createWritable?.() ?? datagrams.writable).getWriter();
    listener.handleOpened();
    const reader = datagrams.readable.getReader();
    for (let result = await reader.read(); !result.done; result = await reader.read()) {
      connector.recordMessage("webtransport");
      listener.handleMessage(result.value);
    }
  };
  const handleResult = (/** @type {WebTransport | undefined} */ result) => {
    transport = result;
    if (!transport) {
      return listener.handleClosed();
    }
    Promise.race([receiveDatagrams(transport), transport.closed]).then(handleSessionEnd, handleSessionEnd);
  };
  const request = { ...target, handleResult };
  connector.addRequest(request);
  return {
    getPendingCount: () => pendingCount,
    // A write completes once the browser's queue has room, so only a short queue shows that the session is behind.
    // But each write then waits for the browser's network process, and no age limit applies to the later ones.
    setQueueShort(isShort) {
      const count = isShort ? 1 : MAX_OUTGOING_DATAGRAM_COUNT;
      if (transport && count !== queueLimit) {
        queueLimit = count;
        Object.assign(transport.datagrams, { outgoingHighWaterMark: count, outgoingMaxBufferedDatagrams: count });
      }
    },
    send(message) {
      if (writer && pendingCount < MAX_OUTGOING_DATAGRAM_COUNT) {
        pendingCount += 1;
        writer.write(message).then(() => (pendingCount -= 1), handleSessionEnd);
      }
    },
    close() {
      isClosed = true;
      connector.removeRequest(request);
      if (transport) {
        closeTransport(transport);
      }
    },
  };
}

/**
 * @param {string} url
 * @param {TunnelListener} listener
 * @returns {Tunnel}
 */
function openWebSocket(url, listener) {
  const controller = new AbortController();
  /** @type {WebSocket | undefined} */
  let socket;
  connectWebSocket(url, controller.signal).then((result) => {
    socket = result;
    if (!socket) {
      return listener.handleClosed();
    }
    socket.binaryType = "arraybuffer";
    socket.onclose = listener.handleClosed;
    socket.onmessage = ({ data }) => {
      if (data instanceof ArrayBuffer) {
        connector.recordMessage("websocket");
        listener.handleMessage(new Uint8Array(data));
      }
    };
    listener.handleOpened();
  });
  return {
    send(message) {
      if (socket && socket.readyState === WebSocket.OPEN && socket.bufferedAmount < MAX_BUFFERED_LENGTH) {
        socket.send(message);
      }
    },
    close: () => controller.abort(),
  };
}
