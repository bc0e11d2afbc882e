// An impaired network path between browsers and gateways.

import { createSocket } from "node:dgram";
import { once } from "node:events";

/** @import { Socket } from "node:dgram" */
/** @import { Cluster } from "./cluster.js" */

const MAX_QUEUE_DELAY_MS = 200;
const IP_AND_UDP_HEADER_LENGTH = 28;

/** UDP proxies with delay. The fields may change at any time. */
export class ImpairedPath {
  /** Random loss in both directions. */
  lossPercent = 0;
  /** The rate of one drop-tail queue towards the browsers. */
  downlinkKbps = Infinity;
  oneWayDelayMs = 25;
  /** The packets that have entered the path. */
  packetCounts = { uplink: 0, downlink: 0 };
  #queueEnd = 0;

  /**
   * Starts `cluster` behind this path. WebSocket would bypass it, so nothing listens on its advertised port.
   * @param {Cluster} cluster
   * @param {number} relayCount
   */
  startCluster(cluster, relayCount) {
    return cluster.start(relayCount, (port, scheme) =>
      scheme === "https" ? this.#startProxy(port) : cluster.reservePort(),
    );
  }

  /**
   * Returns the port of a new proxy to `gatewayPort`.
   * @param {number} gatewayPort
   */
  async #startProxy(gatewayPort) {
    const outside = createProxySocket();
    /** @type {Map<number, Socket>} */
    const insides = new Map();
    outside.on("message", (datagram, { port }) => {
      const inside =
        insides.get(port) ?? createProxySocket().on("message", (reply) => this.#queueDatagram(outside, reply, port));
      insides.set(port, inside);
      this.packetCounts.uplink += 1;
      this.#sendDatagram(inside, datagram, gatewayPort, 0);
    });
    await once(outside, "listening");
    return outside.address().port;
  }

  /**
   * @param {Socket} socket
   * @param {Buffer} datagram
   * @param {number} port
   */
  #queueDatagram(socket, datagram, port) {
    const now = performance.now();
    this.packetCounts.downlink += 1;
    if (this.#queueEnd < now + MAX_QUEUE_DELAY_MS) {
      const bitCount = 8 * (datagram.length + IP_AND_UDP_HEADER_LENGTH);
      this.#queueEnd = Math.max(this.#queueEnd, now) + bitCount / this.downlinkKbps;
      this.#sendDatagram(socket, datagram, port, this.#queueEnd - now);
    }
  }

  /**
   * @param {Socket} socket
   * @param {Buffer} datagram
   * @param {number} port
   * @param {number} queueDelayMs
   */
  #sendDatagram(socket, datagram, port, queueDelayMs) {
    if (Math.random() * 100 >= this.lossPercent) {
      setTimeout(() => socket.send(datagram, port, "127.0.0.1"), queueDelayMs + this.oneWayDelayMs);
    }
  }
}

function createProxySocket() {
  return createSocket({ type: "udp4", recvBufferSize: 4 << 20 })
    .bind(0, "127.0.0.1")
    .unref();
}
