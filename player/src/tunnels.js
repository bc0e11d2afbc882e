// The connections to gateways. The WebAssembly module decides when to open them and what to send.

/** @import { Bytes } from "./messages.js" */

import { Connector } from "./connector.js";
import { probeSite } from "./site.js";

/** A congested tunnel drops further messages, which the link repairs or gives up. */
const MAX_BUFFERED_LENGTH = 64 * 1024;
/** Holds the burst of a keyframe while the worker is busy. A browser's default may be as low as one datagram. */
const MAX_INCOMING_DATAGRAM_COUNT = 1024;
const MAX_OUTGOING_DATAGRAM_COUNT = 64;
/** A browser throttles its uplink under loss. Its queue would then only delay what the link has already repeated. */
const MAX_OUTGOING_AGE_MS = 100;

export const connector = new Connector(probeSite);

/**
 * @typedef {{ send(message: Bytes): void, close(): void }} Tunnel
 * @typedef {{ handleOpened(): void, handleMessage(message: Uint8Array): void, handleClosed(): void }} TunnelListener
 */

/**
 * Starts to connect. The listener is never called before this function returns.
 * @param {string} url
 * @param {Bytes[]} certificateHashes
 * @param {TunnelListener} listener
 * @returns {Tunnel}
 */
export function openTunnel(url, certificateHashes, listener) {
  try {
    return url.startsWith("https:") ? openWebTransport(url, certificateHashes, listener) : openWebSocket(url, listener);
  } catch {
    // The constructor throws for a URL that the page may not use, such as ws: from https:.
    queueMicrotask(listener.handleClosed);
    return { send() {}, close() {} };
  }
}

/** @type {typeof openTunnel} */
function openWebTransport(url, certificateHashes, listener) {
  /** @type {WebTransport | undefined} */
  let transport;
  /** @type {WritableStreamDefaultWriter | undefined} */
  let writer;
  // The writer's `desiredSize` is no measure of congestion: in Chromium it is 0 after every write.
  let pendingCount = 0;
  let isClosed = false;
  const handleSessionEnd = () => {
    if (!isClosed) {
      connector.recordLostSession(url);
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
  const request = { url, certificateHashes, handleResult };
  connector.addRequest(request);
  return {
    send(message) {
      if (writer && pendingCount < MAX_OUTGOING_DATAGRAM_COUNT) {
        pendingCount += 1;
        writer.write(message).then(() => (pendingCount -= 1), handleSessionEnd);
      }
    },
    close() {
      isClosed = true;
      connector.removeRequest(request);
      transport?.close();
    },
  };
}

/**
 * @param {string} url
 * @param {TunnelListener} listener
 * @returns {Tunnel}
 */
function openWebSocket(url, listener) {
  const socket = new WebSocket(url);
  socket.binaryType = "arraybuffer";
  socket.onopen = listener.handleOpened;
  socket.onclose = listener.handleClosed;
  socket.onmessage = ({ data }) => {
    if (data instanceof ArrayBuffer) {
      connector.recordMessage("websocket");
      listener.handleMessage(new Uint8Array(data));
    }
  };
  return {
    send(message) {
      if (socket.readyState === WebSocket.OPEN && socket.bufferedAmount < MAX_BUFFERED_LENGTH) {
        socket.send(message);
      }
    },
    close: () => socket.close(),
  };
}
