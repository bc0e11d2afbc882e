// The pages of a source and of a reporter, in browsers with fake devices.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { promisify } from "node:util";

import { PlayerPage, launchBrowser } from "./browser.js";
import { Cluster, waitUntil } from "./cluster.js";

/** @import { TestContext } from "node:test" */
/** @import { Browser, BrowserContextOptions } from "playwright-core" */
/** @import { statistics } from "../src/call/peer-playback.js" */

export const PASSPHRASE = "correct horse";
export const PHONE = { viewport: { width: 360, height: 720 } };
export const LAPTOP = { viewport: { width: 1200, height: 800 } };
/** What each party's devices give. No signal tone of the pages is near these frequencies. */
export const SOURCE = { toneHz: 1200, left: "red", right: "blue", colors: "rb" };
export const REPORTER = { toneHz: 1700, left: "lime", right: "red", colors: "gr" };

/**
 * Returns ffmpeg's inputs for the sound and the picture of `party`. The tone pulses, or it would be suppressed as noise.
 * @param {typeof SOURCE} party
 */
export function formatInputs({ toneHz, left, right }) {
  return {
    audio: `-f lavfi -i sine=${toneHz}:r=48000,tremolo=f=3:d=1,volume=4`,
    video: `-f lavfi -i color=${left}:320x360:r=30,pad=640:360:color=${right}`,
  };
}

/**
 * Starts a Chromium whose microphone and camera are those of `party`, and which grants every permission.
 * @param {typeof SOURCE} party
 * @param {string} [motionSize] Replaces the picture by one of this size that fills any bitrate.
 */
export function launchChromium(party, motionSize) {
  return launchWithDevices(party, (args) => launchBrowser("--use-fake-ui-for-media-stream", ...args), motionSize);
}

/**
 * Calls `launch` with Chromium's arguments for the microphone and the camera of `party`.
 * @param {typeof SOURCE} party
 * @param {(args: string[]) => Promise<Browser>} launch
 * @param {string} [motionSize]
 */
export async function launchWithDevices(party, launch, motionSize) {
  const directory = await mkdtemp(join(tmpdir(), "blindrelay-devices-"));
  const { audio, video } = {
    ...formatInputs(party),
    ...(motionSize && { video: `-f lavfi -i testsrc2=${motionSize}:r=30` }),
  };
  const args = `-loglevel error ${audio} ${video} -map 0 -t 1 microphone.wav -map 1 -t 1 -pix_fmt yuv420p camera.y4m`;
  await promisify(execFile)("ffmpeg", args.split(" "), { cwd: directory });
  const browser = await launch([
    "--use-fake-device-for-media-stream",
    `--use-file-for-fake-audio-capture=${directory}/microphone.wav`,
    `--use-file-for-fake-video-capture=${directory}/camera.y4m`,
  ]);
  return browser.on("disconnected", () => rm(directory, { recursive: true }));
}

/** Runs in a page: each request for the microphone waits until `allowMicrophone` is called, as at a browser's prompt. */
export function installMicrophonePrompt() {
  const { mediaDevices } = navigator;
  const getUserMedia = mediaDevices.getUserMedia.bind(mediaDevices);
  const answer = new Promise((allowMicrophone) => Object.assign(window, { allowMicrophone }));
  mediaDevices.getUserMedia = async (constraints) => (await (constraints?.audio && answer), getUserMedia(constraints));
}

/**
 * Returns a cluster with the two sites, which stops after the test.
 * @param {TestContext} context
 * @param {Parameters<Cluster["start"]>} args
 */
export async function startCallCluster(context, ...args) {
  const cluster = new Cluster();
  context.after(() => cluster.stop());
  await cluster.start(...args);
  await cluster.startCallSites();
  return cluster;
}

export class CallPage extends PlayerPage {
  headingSelector = "#gate:not([hidden]) h2, #call:not([hidden]) #heading";

  /**
   * Sets up a desk with the reporter's credential of `cluster`, and waits until it listens.
   * @param {Browser} browser
   * @param {Cluster} cluster
   * @param {BrowserContextOptions} options
   */
  static async openDesk(browser, cluster, options = LAPTOP) {
    const desk = await CallPage.open(browser, cluster.deskUrl, options);
    desk.page.on("dialog", (dialog) => dialog.accept());
    await desk.setUpDesk(join(cluster.directory, "reporter.key"), PASSPHRASE);
    await desk.waitForState("waiting", "Ready for calls");
    return desk;
  }

  /**
   * Closes the page after the test, which fails if a script has thrown.
   * @param {TestContext} context
   */
  closeAfter(context) {
    context.after(async () => {
      await this.page.close();
      assert.deepEqual(this.errors, []);
    });
    return this;
  }

  /**
   * Saves the received file, and returns its contents.
   * @param {string} expectedName
   */
  async saveFile(expectedName) {
    const [download] = await Promise.all([
      this.page.waitForEvent("download"),
      this.page.getByRole("link", { name: "Save" }).click(),
    ]);
    assert.equal(download.suggestedFilename(), expectedName);
    return readFile(await download.path());
  }

  /**
   * @param {string} credentialPath
   * @param {string} passphrase
   */
  async setUpDesk(credentialPath, passphrase) {
    await this.waitForState("set-up", "Set up your desk");
    await this.enterCredential(credentialPath, passphrase);
    await this.pressButton("Open the desk");
  }

  /**
   * @param {string} credentialPath
   * @param {string} passphrase
   */
  async enterCredential(credentialPath, passphrase) {
    await this.page.setInputFiles("#credential", credentialPath);
    await this.page.fill("#passphrase", passphrase);
    await this.page.fill("#repetition", passphrase);
  }

  /**
   * Presses the button that a screen reader announces as `name`.
   * @param {string} name
   */
  pressButton(name) {
    return this.page.getByRole("button", { name, exact: true }).click();
  }

  /**
   * Presses the button `name`, and confirms the page's dialog if that opens one.
   * @param {string} name
   */
  async pressAndConfirm(name) {
    await this.pressButton(name);
    if (await this.page.isVisible("dialog[open]")) {
      await this.page.click("dialog[open] .primary");
    }
  }

  /** @param {string} text */
  async sendMessage(text) {
    await this.page.fill("#chat-text", text);
    await this.page.press("#chat-text", "Enter");
  }

  /**
   * Returns a function that clicks whatever is by then at the present center of the button `name`.
   * @param {string} name
   */
  async aimAtButton(name) {
    const button = this.page.getByRole("button", { name, exact: true });
    // Unlike a trial click, this never scrolls a visible button.
    await waitUntil(() => button.isEnabled(), Boolean);
    await button.scrollIntoViewIfNeeded();
    const { x = 0, y = 0, width = 0, height = 0 } = (await button.boundingBox()) ?? {};
    return async (clickCount = 1) => {
      await this.page.mouse.move(x + width / 2, y + height / 2);
      await this.page.mouse.down({ clickCount });
      await this.page.mouse.up({ clickCount });
    };
  }

  /**
   * Returns the link of a new invite of this desk.
   * @param {string} name
   */
  async createLink(name) {
    await this.page.fill("#invite-name", name);
    await this.pressButton("Create link");
    await this.waitForText("#link-name", name);
    return this.page.inputValue("#link");
  }

  /**
   * Calls from this source's page, and accepts at `desk`, which knows the source as `name`.
   * @param {CallPage} desk
   * @param {string} name
   */
  async connectCall(desk, name, label = "Call") {
    await this.pressButton(label);
    await desk.waitForState("ringing", `${name} is calling`);
    await desk.pressButton("Accept");
    await Promise.all([this.waitForState("connected", "Connected"), desk.waitForState("connected", name)]);
  }

  /** @param {string} expected As in `getPicture`. */
  async waitForColors(expected) {
    await this.page.waitForSelector("#picture");
    await waitUntil(
      () => this.getPicture(),
      ({ colors }) => colors === expected,
    );
  }

  /** Waits until the output has been silent for 1 s. */
  async waitForSilence() {
    let soundTime = performance.now();
    await waitUntil(
      async () => (soundTime = (await this.getTone()) ? performance.now() : soundTime),
      () => performance.now() > soundTime + 1000,
    );
  }

  /** Advances the worker's wall clock by `stepMs`. With unanswered sessions, that is a suspension of the device. */
  async stepWallClock(stepMs = 60_000) {
    await this.page.workers()[0]?.evaluate((stepMs) => {
      const { now } = Date;
      Date.now = () => now() + stepMs;
    }, stepMs);
  }

  /** @param {string} name Saves a screenshot under this name if SCREENSHOT_DIRECTORY is set. */
  async saveScreenshot(name) {
    if (process.env.SCREENSHOT_DIRECTORY) {
      await this.page.screenshot({ path: join(process.env.SCREENSHOT_DIRECTORY, `${name}.png`), fullPage: true });
    }
  }

  /** @returns {Promise<typeof statistics>} */
  getCallStatistics() {
    return this.page.evaluate(
      async (path) => (await import(location.origin + path)).statistics,
      "/call/peer-playback.js",
    );
  }
}
