// The figures of a running broadcast.

/** @import { StatusEvent } from "./messages.js" */

import { CARRIER_TEXTS } from "../call/panel.js";
import { createElement, getElement, setShown, setText } from "../dom.js";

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
    const { uplink, byteCount, renditions } = status;
    const [previous, time] = [this.#previous, performance.now()];
    this.#previous = { byteCount, time };
    setText(
      "sent-bitrate",
      formatBitrate(Math.max(0, (8000 * (byteCount - previous.byteCount)) / (time - previous.time))),
    );
    setText("loss", uplink ? formatPercent(uplink.loss) : "–");
    setText("round-trip", uplink ? `${Math.round(uplink.roundTripMs)} ms` : "–");
    setText("connection", uplink ? `Through the relay ${uplink.relay}, over ${CARRIER_TEXTS[status.carrier]}.` : "");
    const rows = renditions.map(({ height, bitrate }) =>
      createElement(
        "tr",
        {},
        createElement("th", { scope: "row" }, `${height}p`),
        createElement("td", {}, formatBitrate(bitrate)),
      ),
    );
    getElement("shares", HTMLElement).replaceChildren(...rows);
  }
}
