// An editor's page, in a browser with fake devices.

import { join } from "node:path";

import { PlayerPage } from "./browser.js";
import { CallPage, LAPTOP, PASSPHRASE } from "./call-page.js";
import { Cluster } from "./cluster.js";

/** @import { TestContext } from "node:test" */
/** @import { Browser, BrowserContextOptions } from "playwright-core" */

/** @param {TestContext} context */
export async function startStudioCluster(context) {
  const cluster = new Cluster();
  context.after(() => cluster.stop());
  Object.assign(cluster, { hasStudio: true, hasGateways: false, distributorCount: 1 });
  await cluster.start(1);
  await cluster.startCallSites();
  return cluster;
}

/**
 * @param {TestContext} context
 * @param {Browser} browser
 * @param {string} link
 */
export async function openPlayer(context, browser, link) {
  const player = await PlayerPage.open(browser, link);
  context.after(() => player.page.close());
  // A browser plays sound only after a user's action.
  await player.page.mouse.click(1, 1);
  return player;
}

/**
 * @param {PlayerPage} player
 * @param {string} text
 * @param {string} expectedState A part of what the player then says about the question.
 */
export async function askQuestion(player, text, expectedState) {
  await player.page.click("#ask");
  await player.page.fill("#question", text);
  await player.page.click("#send-question");
  await player.waitForText("#question-state", expectedState);
}

export class StudioPage extends CallPage {
  /**
   * Sets up a studio with the publisher's credential of `cluster`, and waits for its preview.
   * @param {Browser} browser
   * @param {Cluster} cluster
   * @param {() => void} [initScript]
   * @param {BrowserContextOptions} options
   */
  static async openStudio(browser, cluster, initScript, options = LAPTOP) {
    const studio = await StudioPage.open(browser, cluster.studioUrl, { ...options, initScript });
    studio.page.on("dialog", (dialog) => dialog.accept());
    await studio.waitForState("set-up", "Set up the studio");
    await studio.enterCredential(join(cluster.directory, "publisher.key"), PASSPHRASE);
    await studio.pressButton("Open the studio");
    await studio.waitForState("ready", "Off air");
    await studio.page.waitForSelector("#preview");
    return studio;
  }

  async goLive() {
    await this.pressButton("Go live");
    await this.waitForState("live", "On air");
  }

  async endBroadcast() {
    await this.pressButton("End");
    await this.pressButton("End the broadcast");
    await this.waitForState("ended", "The broadcast has ended");
  }

  /** Reloads the page during a broadcast. */
  async reloadPage() {
    await this.page.reload();
    await this.waitForState("unlocked", "Your broadcast was interrupted");
  }
}
