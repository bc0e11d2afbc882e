// The figures of a running broadcast.

/** @import { StatusEvent } from "./messages.js" */

import { CARRIER_TEXTS } from "../call/panel.js";
import { createElement, getElement, setShown, setText } from "../dom.js";

/** Below this, the highest rendition of a camera has at most 360 lines. */
const MIN_GOOD_BITRATE = 750_000;
/** @type {Record<string, string>} */
const HEALTH_TEXTS = {
  good: "Your connection is good",
  limited: "Your connection limits the quality",
  poor: "Your connection is too slow: the audience misses video or sound",
  paused: "Some servers do not answer",
  none: "No connection to a server",
};

/** @param {number} bitrate */
function formatBitrate(bitrate) {
  return bitrate >= 1e6 ? `${(bitrate / 1e6).toFixed(1)} Mbit/s` : `${Math.round(bitrate / 1000)} kbit/s`;
}

/** @param {number} share */
function formatPercent(share) {
  return `${Math.round(100 * share)}%`;
}

export class StatusView {
  /** The newest report, and when it came. */
  #previous = { byteCount: 0, time: 0 };

  /** @param {StatusEvent | undefined} status It is `undefined` without a broadcast. */
  showStatus(status) {
    setShown("figures", status !== undefined);
    setShown("no-figures", status === undefined);
    if (!status) {
      return;
    }
    // A silent link keeps its last figures until it times out.
    const [uplink, { byteCount }] = [status.stateName === "unreachable" ? undefined : status.uplink, status];
    const [previous, time] = [this.#previous, performance.now()];
    this.#previous = { byteCount, time };
    setText(
      "sent-bitrate",
      formatBitrate(Math.max(0, (8000 * (byteCount - previous.byteCount)) / (time - previous.time))),
    );
    setText("loss", uplink ? formatPercent(uplink.loss) : "–");
    setText("round-trip", uplink ? `${Math.round(uplink.roundTripMs)} ms` : "–");
    setText("connection", uplink ? `Through the relay ${uplink.relay}, over ${CARRIER_TEXTS[status.carrier]}.` : "");
    // The link carries all that it gets once the encoders have followed it down.
    const isReduced = uplink?.health === "good" && Number(status.renditions[0]?.bitrate) < MIN_GOOD_BITRATE;
    const health = status.stateName === "paused" ? "paused" : isReduced ? "limited" : (uplink?.health ?? "none");
    getElement("health", HTMLElement).className = health;
    setText("health", HEALTH_TEXTS[health] ?? health);
    const advice =
      "Viewers may wait long to join, since this page admits them itself. Ask your organization for key distributors.";
    setText("audience-notice", status.needsDistributors ? advice : "");
    this.#showAudience(status);
  }

  /** @param {StatusEvent} status */
  #showAudience({ audience, renditions }) {
    const { viewerCount = 0, stalledCount = 0, renditionCounts = [] } = audience ?? {};
    setText("viewer-count", audience ? viewerCount.toLocaleString("en") : "–");
    setText("viewer-label", renditions.length > 0 ? "watching" : "connected");
    const createRow = (/** @type {string} */ label, /** @type {string} */ detail, /** @type {number} */ count) =>
      createElement(
        "tr",
        {},
        createElement("th", { scope: "row" }, label),
        createElement("td", {}, detail),
        createElement("td", {}, createElement("meter", { value: count / (viewerCount || 1), ariaHidden: "true" })),
        createElement("td", {}, formatPercent(count / (viewerCount || 1))),
      );
    getElement("shares", HTMLElement).replaceChildren(
      ...renditions.map(({ number, height, bitrate }) =>
        createRow(`${height}p`, formatBitrate(bitrate), renditionCounts[number] ?? 0),
      ),
      createRow("No video", "", renditionCounts[0] ?? 0),
      createRow("Stalled", "", stalledCount),
    );
  }
}
