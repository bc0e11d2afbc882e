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
  /** The same from the browsers. */
  uplinkKbps = Infinity;
  oneWayDelayMs = 25;
  /** The packets that have entered the path. */
  packetCounts = { uplink: 0, downlink: 0 };
  /** Their IP bytes. */
  byteCounts = { uplink: 0, downlink: 0 };
  /** @type {Record<number, number>} By the port of their proxy. */
  gatewayPorts = {};
  #queueEnds = { uplink: 0, downlink: 0 };

  /**
   * Starts `cluster` behind this path, with relays that serve browsers themselves. WebSocket would bypass the path, so
   * nothing listens on its advertised port.
   * @param {Cluster} cluster
   * @param {number} relayCount
   */
  startCluster(cluster, relayCount) {
    cluster.hasGateways = false;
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
        insides.get(port) ??
        createProxySocket().on("message", (reply) => this.#queueDatagram("downlink", outside, reply, port));
      insides.set(port, inside);
      this.#queueDatagram("uplink", inside, datagram, gatewayPort);
    });
    await once(outside, "listening");
    this.gatewayPorts[outside.address().port] = gatewayPort;
    return outside.address().port;
  }

  /**
   * @param {"uplink" | "downlink"} direction
   * @param {Socket} socket
   * @param {Buffer} datagram
   * @param {number} port
   */
  #queueDatagram(direction, socket, datagram, port) {
    const [now, length] = [performance.now(), datagram.length + IP_AND_UDP_HEADER_LENGTH];
    this.packetCounts[direction] += 1;
    this.byteCounts[direction] += length;
    if (this.#queueEnds[direction] < now + MAX_QUEUE_DELAY_MS) {
      this.#queueEnds[direction] = Math.max(this.#queueEnds[direction], now) + (8 * length) / this[`${direction}Kbps`];
      this.#sendDatagram(socket, datagram, port, this.#queueEnds[direction] - now);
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
