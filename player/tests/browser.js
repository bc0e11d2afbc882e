// Headless Chromium, with probes of what the player draws and plays.

import assert from "node:assert/strict";
import { existsSync } from "node:fs";
import { delimiter, join } from "node:path";

import { chromium } from "playwright-core";

import { TIMEOUT_MS, waitUntil } from "./cluster.js";

/** @import { Browser, BrowserContextOptions, Page } from "playwright-core" */
/** @import { Statistics } from "../src/messages.js" */

/**
 * Returns the path in the environment variable `variable`, or else that of `name` on the PATH.
 * @param {string} name
 * @param {string} variable
 */
export function findProgram(name, variable) {
  const paths = (process.env.PATH ?? "").split(delimiter).map((directory) => join(directory, name));
  const executablePath = process.env[variable] ?? paths.find((path) => existsSync(path));
  if (!executablePath) {
    throw new Error(`${name} is not on the PATH; install it or set ${variable}`);
  }
  return executablePath;
}

/**
 * Starts Chromium.
 * @param {string[]} extraArgs
 */
export function launchBrowser(...extraArgs) {
  const executablePath = findProgram("chromium", "CHROMIUM");
  // The gateways' certificate is self-signed. WebTransport ignores this flag, and checks the manifest's hash.
  const args = ["--disable-gpu", "--ignore-certificate-errors", "--autoplay-policy=document-user-activation-required"];
  // These defaults of Playwright would turn off what a user's browser does to a background tab.
  const ignoreDefaultArgs = [
    "--disable-background-timer-throttling",
    "--disable-backgrounding-occluded-windows",
    "--disable-renderer-backgrounding",
  ];
  return chromium.launch({ executablePath, args: [...args, ...extraArgs], ignoreDefaultArgs, timeout: TIMEOUT_MS });
}

/** Runs in the page: connects an analyser beside the audio output. */
function installAudioProbe() {
  const connect = AudioNode.prototype.connect;
  Object.assign(AudioNode.prototype, {
    /** @this {AudioNode} */
    connect(/** @type {AudioNode} */ destination) {
      if (destination instanceof AudioDestinationNode) {
        /** @type {AnalyserNode | undefined} */
        const previous = Reflect.get(window, "analyser");
        const options = { fftSize: 4096, smoothingTimeConstant: 0 };
        const analyser = previous?.context === this.context ? previous : new AnalyserNode(this.context, options);
        Reflect.apply(connect, this, [analyser]);
        Object.assign(window, { analyser });
      }
      return Reflect.apply(connect, this, [destination]);
    },
  });
}

export class PlayerPage {
  headingSelector = "h1";
  /** @type {string[]} */
  errors = [];
  /** @type {string[]} */
  requestedUrls = [];

  /** @param {Page} page */
  constructor(page) {
    this.page = page;
    page.setDefaultTimeout(TIMEOUT_MS);
    page.on("pageerror", (error) => this.errors.push(String(error.stack)));
    page.on("request", (request) => this.requestedUrls.push(request.url()));
  }

  /**
   * @template {PlayerPage} T
   * @this {new (page: Page) => T}
   * @param {Browser} browser
   * @param {string} url
   * @param {BrowserContextOptions & { initScript?: () => void }} [options]
   */
  static async open(browser, url, { initScript, ...options } = {}) {
    const player = new this(await browser.newPage({ viewport: { width: 800, height: 610 }, ...options }));
    await player.page.addInitScript(installAudioProbe);
    await player.page.addInitScript(initScript ?? "");
    await player.page.goto(url);
    return player;
  }

  /** Suspends the page's next audio output, as the autoplay policy does. Playwright's calls count as a user's action. */
  blockAutoplay() {
    return this.page.evaluate(() => {
      window.AudioContext = class extends AudioContext {
        /** @param {AudioContextOptions} [options] */
        constructor(options) {
          super(options);
          this.suspend();
        }
      };
    });
  }

  /**
   * Moves this tab behind a new one, or to the front.
   * @param {boolean} isHidden
   */
  async setHidden(isHidden) {
    // Playwright keeps every page visible by emulating focus. Only its own session can end that, and has no public API.
    const session = Reflect.get(this.page, "_connection").toImpl(this.page).delegate._mainFrameSession._client;
    await session.send("Emulation.setFocusEmulationEnabled", { enabled: false });
    await (isHidden ? this.page.evaluate(() => void open("", "_blank", "noopener")) : this.page.bringToFront());
    await waitUntil(
      () => this.page.evaluate(() => document.hidden),
      (value) => value === isHidden,
    );
  }

  /**
   * Waits until the page shows the state `name`, which must fit its width. Saves a screenshot if
   * SCREENSHOT_DIRECTORY is set.
   * @param {string} name
   * @param {string} expectedHeading
   */
  async waitForState(name, expectedHeading) {
    const getState = async () => [
      await this.page.getAttribute("body", "data-state"),
      await this.page.innerText(this.headingSelector),
    ];
    await waitUntil(getState, ([state, heading]) => state === name && heading === expectedHeading);
    assert.ok(await this.page.evaluate(() => document.documentElement.scrollWidth <= innerWidth), name);
    if (process.env.SCREENSHOT_DIRECTORY) {
      const path = join(process.env.SCREENSHOT_DIRECTORY, `${name}-${this.page.viewportSize()?.width}.png`);
      await this.page.screenshot({ path });
    }
  }

  /**
   * @param {string} selector
   * @param {string} expected A part of the element's text.
   */
  async waitForText(selector, expected) {
    await waitUntil(
      () => this.page.innerText(selector),
      (text) => text.includes(expected),
    );
  }

  /** @returns {Promise<Statistics>} */
  getStatistics() {
    return this.page.evaluate(async (url) => (await import(url)).statistics, "./main.js");
  }

  /** Waits until another 20 pictures have been drawn and another 30 audio packets decoded. */
  async waitForProgress() {
    const { shownPictureCount, decodedAudioCount } = await this.getStatistics();
    return waitUntil(
      () => this.getStatistics(),
      (now) => now.shownPictureCount >= shownPictureCount + 20 && now.decodedAudioCount >= decodedAudioCount + 30,
    );
  }

  /** Returns the canvas's height, and the dominant color channel of its left and right half: "r", "g", "b" or "-". */
  getPicture() {
    return this.page.evaluate(() => {
      const canvas = /** @type {HTMLCanvasElement} */ (document.querySelector("canvas"));
      const getColor = (/** @type {number} */ share) => {
        const pixel = canvas.getContext("2d")?.getImageData(canvas.width * share, canvas.height / 2, 1, 1).data ?? [];
        return [..."rgb"].filter((_, index) => (pixel[index] ?? 0) > 160).join("") || "-";
      };
      return { height: canvas.height, colors: getColor(0.25) + getColor(0.75) };
    });
  }

  /** Returns the loudest frequency at the audio output in Hz, or 0 during silence. */
  getTone() {
    return this.page.evaluate(() => {
      /** @type {AnalyserNode | undefined} */
      const analyser = Reflect.get(window, "analyser");
      if (!analyser) {
        return 0;
      }
      const levels = new Float32Array(analyser.frequencyBinCount);
      analyser.getFloatFrequencyData(levels);
      const maxLevel = Math.max(...levels);
      return maxLevel < -70 ? 0 : (levels.indexOf(maxLevel) * analyser.context.sampleRate) / analyser.fftSize;
    });
  }

  /**
   * @param {number} expectedHz
   */
  async waitForTone(expectedHz) {
    await waitUntil(
      () => this.getTone(),
      (frequency) => Math.abs(frequency - expectedHz) < 15,
    );
  }

  /**
   * @param {number} expectedHeight
   * @param {string} expectedColors
   */
  async waitForPicture(expectedHeight, expectedColors) {
    await waitUntil(
      () => this.getPicture(),
      ({ height, colors }) => height === expectedHeight && colors === expectedColors,
    );
  }
}
