// Stock Firefox. Playwright drives only its own build, so Puppeteer supplies the part of its interface that `CallPage` uses.

import puppeteer from "puppeteer-core";

import { findProgram } from "./browser.js";
import { TIMEOUT_MS } from "./cluster.js";
import { SoundServer } from "./sound-server.js";

/** @import { Browser } from "playwright-core" */
/** @import { ElementHandle, Page } from "puppeteer-core" */

/** @param {Page} page */
function adaptPage(page) {
  const findElement = async (/** @type {string} */ selector) =>
    /** @type {ElementHandle<HTMLInputElement>} */ (await page.waitForSelector(selector));
  const clickButton = async (/** @type {string} */ name) => {
    const findButton = (/** @type {string} */ name) =>
      [...document.querySelectorAll("button")].find(
        (button) => button.innerText.trim() === name && button.checkVisibility() && !button.ariaDisabled,
      );
    await /** @type {ElementHandle} */ (await page.waitForFunction(findButton, {}, name)).click();
  };
  /** @type {Record<string, (...args: any[]) => unknown>} */
  const methods = {
    addInitScript: (script) => page.evaluateOnNewDocument(script),
    getAttribute: (selector, name) =>
      page.evaluate((selector, name) => document.querySelector(selector)?.getAttribute(name), selector, name),
    innerText: (selector) => page.evaluate((selector) => document.querySelector(selector)?.innerText ?? "", selector),
    inputValue: (selector) => page.evaluate((selector) => document.querySelector(selector)?.value, selector),
    fill: async (selector, text) => (await findElement(selector)).type(text),
    setInputFiles: async (selector, path) => (await findElement(selector)).uploadFile(path),
    getByRole: (_role, { name }) => ({ click: () => clickButton(name) }),
    waitForSelector: (selector) => page.waitForSelector(selector, { visible: true }),
    viewportSize: () => page.viewport(),
  };
  return Object.assign(
    {},
    methods,
    ...["close", "evaluate", "goto", "on", "screenshot", "setDefaultTimeout"].map((name) => ({
      [name]: Reflect.get(page, name).bind(page),
    })),
  );
}

/**
 * Starts the program in the variable FIREFOX, or else `firefox-esr` on the PATH. Its microphone gives a steady tone of
 * `toneHz`, and its camera one changing color.
 * @param {number} toneHz
 */
export async function launchFirefox(toneHz) {
  // Without an audio device, Firefox runs no audio graph.
  return launchFirefoxWithSound(await SoundServer.start(["Speaker"]), {
    "media.navigator.streams.fake": true,
    "media.navigator.audio.fake_frequency": toneHz,
  });
}

/**
 * Starts a Firefox that uses the devices of `soundServer`, and stops that server when it closes.
 * @param {SoundServer} soundServer
 * @param {Record<string, unknown>} preferences
 */
export async function launchFirefoxWithSound(soundServer, preferences = {}) {
  const browser = await puppeteer.launch({
    env: soundServer.environment,
    browser: "firefox",
    executablePath: findProgram("firefox-esr", "FIREFOX"),
    acceptInsecureCerts: true,
    timeout: TIMEOUT_MS,
    extraPrefsFirefox: { "media.navigator.permission.disabled": true, ...preferences },
  });
  const close = () => Promise.all([browser.close(), soundServer.stop()]).then(() => {});
  const adapter = { newPage: async () => adaptPage(await browser.newPage()), close };
  return /** @type {Browser} */ (adapter);
}
