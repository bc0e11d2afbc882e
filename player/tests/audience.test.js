// Branding, the title, questions, captions and embedding in Chromium, against real processes.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { writeFile } from "node:fs/promises";
import { createServer } from "node:http";
import { join } from "node:path";
import { test } from "node:test";

import { PlayerPage, launchBrowser } from "./browser.js";
import { Cluster, waitUntil } from "./cluster.js";
import { askQuestion } from "./studio-page.js";

/** @import { AddressInfo } from "node:net" */
/** @import { TestContext } from "node:test" */
/** @import { Page } from "playwright-core" */

/** It starts once the file `go` exists. */
const ENCODER = `while [ ! -e go ]; do sleep 0.1; done; exec ffmpeg -nostdin -loglevel error -re -f lavfi
  -i color=red:160x180:r=15,pad=320:180:color=blue -re -f lavfi -i sine=440 -c:v libx264 -preset ultrafast -tune zerolatency
  -pix_fmt yuv420p -g 15 -c:a libopus -pes_payload_size 0 -muxdelay 0 -f mpegts -`.replaceAll("\n", " ");
const LOGO = `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 2 2"><circle cx="1" cy="1" r="1" fill="#b31b1b"/></svg>`;
const QUESTION = `<img src=x onerror=alert(1)> Wer hat das unterschrieben?`;

/**
 * Serves a members' page that records the messages of the player in its frame, and returns its origin.
 * @param {TestContext} context
 * @param {string} link
 */
async function startMembersSite(context, link) {
  const html = `<script>messages = []; onmessage = (event) => messages.push(event.data)</script>
    <iframe src="${link}" width="480" height="300" allow="autoplay; fullscreen" style="border: 0"></iframe>`;
  const server = createServer((_, response) => response.writeHead(200, { "Content-Type": "text/html" }).end(html));
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close());
  return `http://127.0.0.1:${/** @type {AddressInfo} */ (server.address()).port}`;
}

/**
 * @param {Page} page
 * @returns {Promise<{ state: string, reason: string, title: string }[]>}
 */
function listMessages(page) {
  return page.evaluate(() => Reflect.get(window, "messages"));
}

/**
 * @param {Page} page
 * @param {string} name
 */
async function saveScreenshot(page, name) {
  if (process.env.SCREENSHOT_DIRECTORY) {
    await page.screenshot({ path: join(process.env.SCREENSHOT_DIRECTORY, `${name}.png`) });
  }
}

test("a subscriber waits, asks and reads captions on a branded page, and in a members' site", async (context) => {
  const [cluster, browser] = [new Cluster(), await launchBrowser()];
  context.after(() => Promise.all([browser.close(), cluster.stop()]));
  cluster.zones = ["west", "east", "europe"];
  await cluster.start(3);
  const getPath = (/** @type {string} */ name) => join(cluster.directory, name);
  const embeddedLink = (await cluster.createLink("bob")).replace("#", "?zone=east#");
  const listedOrigin = await startMembersSite(context, embeddedLink);
  const settings = {
    name: "Der <b>Bote</b>",
    logo: `data:image/svg+xml,${encodeURIComponent(LOGO)}`,
    language: "de-AT",
    colors: { background: "#fbf8f1", text: "#1d1b16", accent: "#b31b1b" },
    texts: { renew: "Abo verlängern" },
    renewUrl: "https://members.example.org/renew",
    embedOrigins: [listedOrigin],
    zones: { Europe: "europe", America: "west" },
  };
  await writeFile(getPath("settings.json"), `\ufeff${JSON.stringify(settings)}`);
  await writeFile(getPath("captions.vtt"), "WEBVTT\n\n00:01.000 --> 59:00.000\n<v Ada>Guten Abend &lt;alle&gt;\n");
  execFileSync("mkfifo", [getPath("commands")]);
  const flags = "--questions --moderation-input commands --captions captions.vtt --start-time 2100-03-01T18:00:00Z";
  const title = "Haushalt <2100>";
  const publisher = cluster.startCommand("publish", ...flags.split(" "), "--title", title, "--input-command", ENCODER);

  const player = await PlayerPage.open(browser, await cluster.createLink("ada"), { timezoneId: "Europe/Vienna" });
  const { page } = player;
  await page.getByText(/^Beginn: Montag, 1. März.*19:00/).waitFor();
  await page.locator("#logo").waitFor();
  await player.waitForState("waiting", title);
  assert.deepEqual([await page.title(), await page.getAttribute("html", "lang")], [settings.name, "de-AT"]);
  assert.equal(await page.evaluate(() => getComputedStyle(document.body).color), "rgb(29, 27, 22)");

  await page.getByRole("button", { name: "Fragen" }).click();
  await page.getByLabel("Ihre Frage").fill(QUESTION);
  await page.keyboard.press("Enter");
  await page.getByText("Die Redaktion hat Ihre Frage erhalten.").waitFor();
  await publisher.waitForOutput(QUESTION);
  await writeFile(getPath("commands"), "show 1\n");
  await writeFile(getPath("go"), "");
  await player.waitForPicture(180, "rb");
  await page.getByText(QUESTION).waitFor();
  const caption = page.getByText("Guten Abend <alle>");
  await caption.waitFor();
  await waitUntil(
    () => player.getStatistics(),
    ({ relay }) => relay.endsWith(`:${cluster.relays[2]?.port}`),
  );
  await saveScreenshot(page, "audience-800");
  await page.setViewportSize({ width: 360, height: 740 });
  await player.waitForState("playing", "Live");
  await page.getByRole("button", { name: "Untertitel" }).click();
  await caption.waitFor({ state: "hidden" });
  await cluster.runCommand("subscriber remove ada@example.org --channel news --timeout 60s");
  await player.waitForState("removed", "Dieser Link gilt nicht mehr");
  assert.equal(await page.getByRole("link", { name: "Abo verlängern" }).getAttribute("href"), settings.renewUrl);
  assert.ok(!(await page.innerText("body")).includes(title));
  assert.deepEqual([player.errors, await page.textContent("#settings-errors")], [[], ""]);
  await page.close();

  const { page: listed } = await PlayerPage.open(browser, listedOrigin);
  const { page: unlisted } = await PlayerPage.open(browser, await startMembersSite(context, embeddedLink));
  const frame = listed.frameLocator("iframe");
  await waitUntil(
    () => listMessages(listed),
    (messages) => messages.some((message) => message.state === "playing" && message.title === title),
  );
  await frame.getByText("Guten Abend <alle>").waitFor();
  const bounds = await frame
    .locator("#player")
    .evaluate(({ clientWidth, scrollHeight }) => [clientWidth, scrollHeight]);
  assert.deepEqual(bounds, [480, 300]);
  await frame.locator("#carrier", { hasText: `:${cluster.relays[1]?.port}` }).waitFor({ state: "attached" });
  await saveScreenshot(listed, "embedded");
  await unlisted.frameLocator("iframe").getByText("Frage aus dem Publikum").waitFor();
  await cluster.runCommand("subscriber remove bob@example.org --channel news --timeout 60s");
  await waitUntil(
    () => listMessages(listed),
    (messages) => messages.at(-1)?.state === "denied" && messages.at(-1)?.reason === "removed",
  );
  await unlisted.frameLocator("iframe").getByText("Abo verlängern").waitFor();
  assert.deepEqual(await listMessages(unlisted), []);
});

test("a question leaves the picture its size on a phone, and its form goes with the subscriber", async (context) => {
  const [cluster, browser] = [new Cluster(), await launchBrowser()];
  context.after(() => Promise.all([browser.close(), cluster.stop()]));
  await cluster.start(1);
  const commandPath = join(cluster.directory, "commands");
  execFileSync("mkfifo", [commandPath]);
  await writeFile(join(cluster.directory, "go"), "");
  const flags = "--title Budget --questions --moderation-input commands".split(" ");
  const publisher = cluster.startCommand("publish", ...flags, "--input-command", ENCODER);
  const player = await PlayerPage.open(browser, await cluster.createLink("ada"));
  const { page } = player;
  await askQuestion(player, "Who signed it? ".repeat(20), "has received");
  await writeFile(commandPath, "show 1\n");
  await player.waitForText("#shown-text", "Who signed it?");
  for (const viewport of [
    { width: 720, height: 390 },
    { width: 568, height: 320 },
    { width: 320, height: 568 },
  ]) {
    await page.setViewportSize(viewport);
    await player.waitForState("playing", "Live");
    await saveScreenshot(page, `question-${viewport.width}`);
    const height = (await page.locator("#stage").boundingBox())?.height;
    assert.ok(Number(height) >= 175, `the picture has ${height} px at ${JSON.stringify(viewport)}`);
  }

  await page.fill("#question", "And when?");
  await player.waitForText("#question-state", "The editor gets it");

  const removed = await PlayerPage.open(browser, await cluster.createLink("bob"));
  await removed.waitForProgress();
  await publisher.stopProcess();
  await askQuestion(removed, "And when?", "Sending");
  await cluster.runCommand("subscriber remove bob@example.org --channel news --timeout 60s");
  await cluster.startPublisher();
  await removed.waitForState("removed", "This link no longer works");
  assert.equal(await removed.page.isVisible("#question-form"), false);
});
