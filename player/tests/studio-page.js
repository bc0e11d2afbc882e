// An editor's page, in a browser with fake devices.

import { join } from "node:path";

import { CallPage, LAPTOP, PASSPHRASE } from "./call-page.js";

/** @import { Browser } from "playwright-core" */
/** @import { Cluster } from "./cluster.js" */

export class StudioPage extends CallPage {
  /**
   * Sets up a studio with the publisher's credential of `cluster`, and waits for its preview.
   * @param {Browser} browser
   * @param {Cluster} cluster
   * @param {() => void} [initScript]
   */
  static async openStudio(browser, cluster, initScript) {
    const studio = await StudioPage.open(browser, cluster.studioUrl, { ...LAPTOP, initScript });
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

  /** Reloads the page during a broadcast. */
  async reloadPage() {
    await this.page.reload();
    await this.waitForState("unlocked", "Your broadcast was interrupted");
  }

  /** @param {string} name Saves a screenshot under this name if SCREENSHOT_DIRECTORY is set. */
  async saveScreenshot(name) {
    if (process.env.SCREENSHOT_DIRECTORY) {
      await this.page.screenshot({ path: join(process.env.SCREENSHOT_DIRECTORY, `${name}.png`), fullPage: true });
    }
  }
}
