// A Chromium whose profile is on disk, and which can be killed as in a crash.

import assert from "node:assert/strict";
import { mkdtemp, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";

import { chromium } from "playwright-core";

import { findProgram } from "./browser.js";
import { LAPTOP, launchWithDevices } from "./call-page.js";
import { TIMEOUT_MS } from "./cluster.js";

/** @import { TestContext } from "node:test" */
/** @import { Browser } from "playwright-core" */
/** @import { SOURCE } from "./call-page.js" */

export class PersistentBrowser {
  /** @type {Browser | undefined} */
  #browser;
  #processId = 0;
  #party;
  #profileDirectory;

  /**
   * @param {typeof SOURCE} party
   * @param {string} profileDirectory
   */
  constructor(party, profileDirectory) {
    this.#party = party;
    this.#profileDirectory = profileDirectory;
  }

  /**
   * Creates an empty profile with the devices of `party`, which is deleted after the test.
   * @param {TestContext} context
   * @param {typeof SOURCE} party
   */
  static async createProfile(context, party) {
    const profile = new PersistentBrowser(party, await mkdtemp(join(tmpdir(), "blindrelay-profile-")));
    context.after(async () => {
      await profile.#browser?.close();
      await rm(profile.#profileDirectory, { recursive: true, maxRetries: 10 });
    });
    return profile;
  }

  /** Starts the browser, and returns it. Its `newPage` opens a page in the profile, and ignores the options. */
  async startBrowser() {
    const browser = await launchWithDevices(this.#party, async (deviceArgs) => {
      const context = await chromium.launchPersistentContext(this.#profileDirectory, {
        ...LAPTOP,
        executablePath: findProgram("chromium", "CHROMIUM"),
        args: ["--disable-gpu", "--ignore-certificate-errors", "--use-fake-ui-for-media-stream", ...deviceArgs],
        timeout: TIMEOUT_MS,
      });
      return context.browser() ?? assert.fail("the persistent context has no browser");
    });
    const { processInfo } = await (await browser.newBrowserCDPSession()).send("SystemInfo.getProcessInfo");
    this.#processId = processInfo.find(({ type }) => type === "browser")?.id ?? assert.fail("no browser process");
    this.#browser = browser;
    return Object.assign(browser, { newPage: () => browser.contexts()[0]?.newPage() });
  }

  /** Kills all processes of the browser, so that only what they have written to files remains. */
  async killBrowser() {
    const browser = this.#browser ?? assert.fail("the browser is not running");
    const disconnection = new Promise((resolve) => browser.once("disconnected", resolve));
    // Playwright makes the browser the leader of a process group.
    process.kill(-this.#processId, "SIGKILL");
    await disconnection;
    this.#browser = undefined;
  }
}
