// A Chromium on a real X display, whose screen capture shows its own pages, and a probe of what a receiver gets of them.

import { spawn } from "node:child_process";
import { once } from "node:events";

import { chromium } from "playwright-core";

import { findProgram } from "./browser.js";
import { launchWithDevices } from "./call-page.js";
import { TIMEOUT_MS, waitUntil } from "./cluster.js";

/** @import { PlayerPage } from "./browser.js" */
/** @import { SOURCE } from "./call-page.js" */

const [DISPLAY_WIDTH, DISPLAY_HEIGHT] = [960, 1100];
/** At this scale the display holds a whole page. */
const SCALE_FACTOR = 0.75;

/** The options of a page in a browser of `launchOnDisplay`. */
export const DISPLAY = { viewport: null, permissions: ["camera", "microphone"] };
/** No page and no other party shows this party's color. */
export const MAGENTA_PARTY = { toneHz: 1200, left: "magenta", right: "magenta", colors: "rbrb" };

/**
 * Starts Xvfb, and on it a Chromium with the devices of `party`. Its picker chooses the whole screen at once, which leaves
 * a page less time to repaint than any user does.
 * @param {typeof SOURCE} party
 */
export async function launchOnDisplay(party) {
  const serverArgs = `-displayfd 1 -nolisten tcp -screen 0 ${DISPLAY_WIDTH}x${DISPLAY_HEIGHT}x24`.split(" ");
  const server = spawn(findProgram("Xvfb", "XVFB"), serverArgs, { stdio: ["ignore", "pipe", "ignore"] });
  process.once("exit", () => server.kill());
  const [displayNumber] = await once(server.stdout, "data", { signal: AbortSignal.timeout(TIMEOUT_MS) });
  const browser = await launchWithDevices(party, (deviceArgs) =>
    chromium.launch({
      executablePath: findProgram("chromium", "CHROMIUM"),
      headless: false,
      env: {
        ...process.env,
        DISPLAY: `:${String(displayNumber).trim()}`,
        XDG_SESSION_TYPE: "x11",
        WAYLAND_DISPLAY: "",
      },
      args: [
        "--disable-gpu",
        "--ignore-certificate-errors",
        "--ozone-platform=x11",
        "--window-position=0,0",
        `--window-size=${Math.floor(DISPLAY_WIDTH / SCALE_FACTOR)},${Math.floor(DISPLAY_HEIGHT / SCALE_FACTOR)}`,
        `--force-device-scale-factor=${SCALE_FACTOR}`,
        "--auto-select-screen-capture-source",
        ...deviceArgs,
      ],
      timeout: TIMEOUT_MS,
    }),
  );
  return browser.on("disconnected", () => server.kill());
}

/**
 * Gives a magenta background to every element of `party`, now or later, whose own text or value contains `text`.
 * @param {PlayerPage} party
 * @param {string} text
 */
export function markText({ page }, text) {
  return page.evaluate((text) => {
    const markElements = () => {
      for (const element of /** @type {NodeListOf<HTMLElement>} */ (document.querySelectorAll("body *"))) {
        const ownTexts = [...element.childNodes].map((node) => (node instanceof Text ? node.data : ""));
        const hasText = [...ownTexts, Reflect.get(element, "value")].join("").includes(text);
        if (hasText !== (element.dataset.markedText === text)) {
          element.style.background = hasText ? "magenta" : "";
          element.dataset.markedText = hasText ? text : "";
        }
      }
    };
    new MutationObserver(markElements).observe(document.body, { subtree: true, childList: true, characterData: true });
    addEventListener("input", markElements);
    // A script's change of a field's value raises no event.
    addEventListener("click", markElements);
    markElements();
  }, text);
}

/** Counts what the pictures that a page draws on a canvas contain. It examines every picture. */
export class PictureProbe {
  #page;

  /** @param {PlayerPage} receiver */
  constructor({ page }) {
    this.#page = page;
  }

  /** @param {PlayerPage} receiver */
  static async install(receiver, selector = "canvas") {
    await receiver.page.evaluate((selector) => {
      const [width, height] = [320, 300];
      const counts = { screenCount: 0, magentaCount: 0 };
      const context = new OffscreenCanvas(width, height).getContext("2d", { willReadFrequently: true });
      const { drawImage } = CanvasRenderingContext2D.prototype;
      Object.assign(window, { pictureCounts: counts });
      /** @this {CanvasRenderingContext2D} */
      function examinePicture(/** @type {unknown[]} */ ...args) {
        Reflect.apply(drawImage, this, args);
        if (!context || this.canvas !== document.querySelector(selector)) {
          return;
        }
        context.drawImage(this.canvas, 0, 0, width, height);
        const { data } = context.getImageData(0, 0, width, height);
        let pixelCount = 0;
        for (let index = 0; index < data.length; index += 4) {
          const [red, green, blue] = [Number(data[index]), Number(data[index + 1]), Number(data[index + 2])];
          pixelCount += Number(red > 120 && blue > 120 && green < 70);
        }
        counts.magentaCount += Number(pixelCount >= 8);
        // No camera has the browser's light tab strip at its top.
        const offset = 4 * (2 * width + width / 2);
        counts.screenCount += Number(data.subarray(offset, offset + 3).every((level) => level > 160));
      }
      CanvasRenderingContext2D.prototype.drawImage = examinePicture;
    }, selector);
    return new PictureProbe(receiver);
  }

  /** @returns {Promise<{ screenCount: number, magentaCount: number }>} The numbers of pictures since `install`. */
  getCounts() {
    return this.#page.evaluate(() => Reflect.get(window, "pictureCounts"));
  }

  /**
   * Waits for another `pictureCount` pictures of a screen, and returns the number of all pictures with magenta.
   * @param {number} pictureCount
   */
  async waitForScreen(pictureCount = 10) {
    const expectedCount = (await this.getCounts()).screenCount + pictureCount;
    const counts = await waitUntil(
      () => this.getCounts(),
      ({ screenCount }) => screenCount >= expectedCount,
    );
    return counts.magentaCount;
  }
}
