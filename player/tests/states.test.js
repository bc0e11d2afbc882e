// What the page says and does when the stream, the site or the user's choices change.

import assert from "node:assert/strict";
import { after, test } from "node:test";

import { PlayerPage, launchBrowser } from "./browser.js";
import { Cluster, waitUntil } from "./cluster.js";

const VIDEO_INPUT = "-re -f lavfi -i color=red:160x90:r=15";
const AUDIO_INPUT = "-re -f lavfi -i sine=440";
const CODECS = "-c:v libx264 -preset ultrafast -tune zerolatency -pix_fmt yuv420p -g 15 -c:a libopus";

const browser = await launchBrowser();
after(() => browser.close());

/**
 * @param {string} name
 * @param {(cluster: Cluster, player: PlayerPage) => Promise<void>} checkBehavior Gets a cluster with a publisher and no
 *   encoder.
 */
function testPage(name, checkBehavior) {
  test(name, async (context) => {
    const cluster = new Cluster();
    context.after(() => cluster.stop());
    await cluster.start(1);
    await cluster.startPublisher();
    const player = await PlayerPage.open(browser, await cluster.createLink("ada"));
    context.after(() => player.page.close());
    await player.waitForState("paused", "Paused");
    await checkBehavior(cluster, player);
    assert.deepEqual(player.errors, []);
  });
}

/**
 * @param {Cluster} cluster
 * @param {PlayerPage} player
 */
async function startPlayback(cluster, player, inputs = `${VIDEO_INPUT} ${AUDIO_INPUT}`) {
  const encoder = cluster.startEncoder(`${inputs} ${CODECS}`);
  await player.waitForState("playing", "Live");
  return encoder;
}

testPage("the page reports that the video has ended while the audio continues", async (cluster, player) => {
  await (await startPlayback(cluster, player)).stopProcess();
  cluster.startEncoder(`${AUDIO_INPUT} ${CODECS}`);
  await player.waitForState("no-video", "Live");
  assert.equal((await player.getPicture()).colors, "--");
});

testPage("the last picture of a stalled video track is not shown as live", async (cluster, player) => {
  cluster.startEncoder(`${VIDEO_INPUT}:d=3 ${AUDIO_INPUT} ${CODECS} -max_interleave_delta 100000`);
  await player.waitForState("still-picture", "Live sound, no new picture");
});

testPage("a stalled video track is reported beside audio that cannot be played", async (cluster, player) => {
  cluster.startEncoder(`${VIDEO_INPUT}:d=1 ${AUDIO_INPUT} ${CODECS} -c:a mp2 -max_interleave_delta 100000`);
  await player.waitForState("still-picture", "Live sound, no new picture");
});

testPage("the message about an unsupported track goes with that track", async (cluster, player) => {
  const encoder = cluster.startEncoder(`${VIDEO_INPUT} ${AUDIO_INPUT} -c:v mpeg2video -c:a libopus`);
  await player.waitForState("unsupported-video", "This browser cannot show the video");
  await encoder.stopProcess();
  const audioEncoder = cluster.startEncoder(`${AUDIO_INPUT} -c:a mp2`);
  await player.waitForState("no-video", "Live");
  await player.page.getByText("cannot play the sound").waitFor();
  await audioEncoder.stopProcess();
  await startPlayback(cluster, player, VIDEO_INPUT);
  assert.equal(await player.page.textContent("#notice"), "");
});

testPage("Audio only on a broadcast without audio does not blame the publisher", async (cluster, player) => {
  const encoder = await startPlayback(cluster, player, VIDEO_INPUT);
  await player.page.selectOption("#quality", "0");
  // The viewer reports a pause after 1 s without a frame.
  await player.page.waitForTimeout(4000);
  await player.waitForState("video-off", "Audio only");
  await encoder.stopProcess();
  // With its clock stopped, the page cannot reach the state through a timeout.
  await player.page.evaluate(() => {
    const now = performance.now();
    performance.now = () => now;
  });
  await player.page.selectOption("#quality", "");
  await player.waitForState("paused", "Paused");
});

testPage("a joiner of a broadcast without video is not told that it is paused", async (cluster, player) => {
  cluster.startEncoder(`${AUDIO_INPUT} ${CODECS}`);
  await player.waitForState("no-video", "Live");
  await player.page.reload();
  await waitUntil(
    () => player.getStatistics(),
    ({ receivedAudioCount }) => receivedAudioCount > 25,
  );
  assert.equal(await player.page.getAttribute("body", "data-state"), "no-video");
});

testPage("the pictures that Audio only declines do not count as missing", async (cluster, player) => {
  await startPlayback(cluster, player);
  const { missingFrameCount } = await player.waitForProgress();
  await player.page.selectOption("#quality", "0");
  await player.page.waitForTimeout(8000);
  await player.page.selectOption("#quality", "");
  // Of 120 pictures, only those before the next keyframe are missing.
  const newCount = (await player.waitForProgress()).missingFrameCount - missingFrameCount;
  assert.ok(newCount <= 45, `${newCount} frames are missing`);
});

testPage("turning the video on shows neither a slow connection nor the old picture", async (cluster, player) => {
  cluster.startEncoder(`${VIDEO_INPUT} ${AUDIO_INPUT} ${CODECS} -g 9000`);
  await player.waitForState("playing", "Live");
  await player.page.selectOption("#quality", "0");
  await player.page.waitForTimeout(3000);
  await player.page.selectOption("#quality", "");
  await player.page.waitForSelector("[data-state=video-starting], [data-state=no-video]");
  assert.equal((await player.getPicture()).colors, "--");
});

testPage("a joiner plays H.264 with intra refresh", async (cluster, player) => {
  await startPlayback(cluster, player, `${VIDEO_INPUT} ${AUDIO_INPUT} -intra-refresh 1`);
  await player.waitForProgress();
  await player.page.reload();
  await player.waitForPicture(90, "rr");
  await player.waitForProgress();
});

for (const [format, options] of [
  ["intra refresh with B-frames", "-intra-refresh 1"],
  ["open GOPs", "-x264-params open-gop=1"],
]) {
  testPage(`every joiner plays ${format} from its first keyframe`, async (cluster, player) => {
    cluster.startEncoder(`-re -f lavfi -i testsrc2=s=160x90:r=30 ${AUDIO_INPUT}
      -c:v libx264 -pix_fmt yuv420p -g 30 ${options} -c:a libopus`);
    for (let index = 0; index < 4; index++) {
      await player.waitForProgress();
      assert.equal((await player.waitForProgress()).decoderErrorCount, 0);
      await player.page.reload();
    }
  });
}

testPage("open GOPs continue without an error after a stall of the page", async (cluster, player) => {
  cluster.startEncoder(`-re -f lavfi -i testsrc2=s=160x90:r=30 ${AUDIO_INPUT}
    -c:v libx264 -pix_fmt yuv420p -g 30 -x264-params open-gop=1 -c:a libopus`);
  await player.waitForProgress();
  for (let index = 0; index < 3; index++) {
    await player.page.evaluate(() => {
      const end = performance.now() + 2500;
      while (performance.now() < end);
    });
    await player.waitForProgress();
    assert.equal((await player.waitForProgress()).decoderErrorCount, 0);
  }
});

testPage("open GOPs resume after one failure of the decoder", async (cluster, player) => {
  cluster.startEncoder(`-re -f lavfi -i testsrc2=s=160x90:r=30 ${AUDIO_INPUT}
    -c:v libx264 -pix_fmt yuv420p -g 60 -x264-params open-gop=1:b-adapt=0 -c:a libopus`);
  await player.waitForProgress();
  await player.page.evaluate(() => {
    const decode = VideoDecoder.prototype.decode;
    VideoDecoder.prototype.decode = () => {
      VideoDecoder.prototype.decode = decode;
      throw new Error("injected failure");
    };
  });
  await player.waitForProgress();
  await player.waitForProgress();
});

for (const [format, options] of [
  ["intra refresh", "-intra-refresh 1"],
  ["open GOPs", "-x264-params open-gop=1"],
]) {
  testPage(`the player skips a backlog of ${format} without a decoder error`, async (cluster, player) => {
    const encoder = cluster.startEncoder(`-re -f lavfi -i testsrc2=s=160x90:r=120 ${AUDIO_INPUT}
      -c:v libx264 -pix_fmt yuv420p -g 120 -b:v 100k ${options} -c:a libopus`);
    await player.waitForProgress();
    for (let index = 0; index < 2; index++) {
      const expectedCount = (await player.getStatistics()).receivedPictureCount + 1000;
      encoder.child.kill("SIGSTOP");
      await player.page.waitForTimeout(8000);
      encoder.child.kill("SIGCONT");
      await waitUntil(
        () => player.getStatistics(),
        ({ receivedPictureCount }) => receivedPictureCount > expectedCount,
      );
      assert.equal((await player.waitForProgress()).decoderErrorCount, 0);
    }
  });
}

testPage("a joiner hears the center channel of every AAC layout", async (cluster, player) => {
  for (const [index, layout] of ["5.1(side)", "5.0", "6.1", "7.1"].entries()) {
    const toneHz = 500 + 200 * index;
    const encoder = cluster.startEncoder(`${VIDEO_INPUT} -re -f lavfi -i sine=${toneHz} ${CODECS}
      -c:a aac -af aformat=channel_layouts=${layout}`);
    await player.waitForProgress();
    await player.page.reload();
    await player.page.mouse.click(1, 1);
    await player.waitForTone(toneHz);
    await encoder.stopProcess();
  }
});

testPage("the pictures after a long pause within a GOP are decoded", async (cluster, player) => {
  cluster.startEncoder(`${VIDEO_INPUT} -vsync vfr -vf select='not(between(t,2,8))' ${CODECS} -g 9000`);
  await waitUntil(
    () => player.getStatistics(),
    ({ decodedPictureCount }) => decodedPictureCount > 45,
  );
});

testPage("a pasted link may contain the escapes that mail software adds", async (cluster, player) => {
  const link = player.page.url();
  for (const [text, state, heading] of /** @type {const} */ ([
    [link.replace(/.{70}/g, "$&%20"), "paused", "Paused"],
    [link.replace(/.{70}/g, "$&%0D%0A").replace("#", "%23"), "paused", "Paused"],
    ["no link", "damaged-ticket", "This link is incomplete or damaged"],
  ])) {
    await player.page.goto(cluster.siteUrl);
    await player.page.fill("#ticket", text);
    await player.page.click("#ticket-form button");
    await player.waitForState(state, heading);
  }
});

testPage("a request to the site that fails or hangs is reported and repeated", async (_, player) => {
  const context = player.page.context();
  await context.route("**/manifest", (route) => route.fulfill({ status: 503 }));
  await context.route("**/*.wasm", () => {}, { times: 1 });
  await player.page.reload();
  await player.waitForState("site-unavailable", "This site does not answer");
  await context.route("**/manifest", (route) => route.continue());
  await player.waitForState("paused", "Paused");
});

testPage("a script that the site fails to deliver is reported and requested again", async (_, player) => {
  const context = player.page.context();
  for (const name of ["controls.js", "tunnels.js"]) {
    await context.route(`**/${name}`, (route) => route.fulfill({ status: 503 }), { times: 1 });
  }
  await player.page.reload();
  await player.page.getByText("A file of the player has not arrived").waitFor();
  await player.page.waitForSelector("[data-state=paused]");
});

testPage("Enter submits a pasted link", async (cluster, player) => {
  const link = player.page.url();
  await player.page.goto(cluster.siteUrl);
  await player.page.fill("#ticket", link);
  await player.page.keyboard.press("Enter");
  await player.waitForState("paused", "Paused");
});

testPage("holding M toggles the sound once", async (_, { page }) => {
  await page.keyboard.down("m");
  await page.keyboard.down("m");
  await page.waitForTimeout(500);
  await page.getByRole("button", { name: "Unmute" }).waitFor();
});

testPage("a double tap on Turn on sound only turns the sound on", async (cluster, player) => {
  const { page } = player;
  await player.blockAutoplay();
  await page.setViewportSize({ width: 360, height: 640 });
  await startPlayback(cluster, player);
  await page.locator("#unblock").waitFor();
  const expectedBox = await page.locator("#controls").boundingBox();
  await page.dblclick("#unblock", { position: { x: 40, y: 22 }, delay: 150 });
  await player.waitForTone(440);
  await page.locator("#unblock").waitFor({ state: "hidden" });
  assert.deepEqual(await page.locator("#controls").boundingBox(), expectedBox);
});

testPage("all controls are visible in a low window", async (cluster, player) => {
  await player.blockAutoplay();
  await startPlayback(cluster, player);
  await player.page.locator("#unblock").waitFor();
  for (const [width, height] of /** @type {const} */ ([
    [844, 340],
    [720, 405],
    [480, 270],
    [320, 240],
  ])) {
    await player.page.setViewportSize({ width, height });
    await player.waitForState("playing", "Live");
    for (const id of ["unblock", "mute", "volume", "quality", "full-screen"]) {
      const box = await player.page.locator(`#${id}`).boundingBox();
      assert.ok(box && box.x + box.width <= width && box.y + box.height <= height, `${id} in ${width} × ${height}`);
    }
  }
});

testPage("the chosen quality keeps its label when the other renditions end", async (cluster, player) => {
  const encoder = await startPlayback(cluster, player, `${VIDEO_INPUT} -map 0 -map 0 -map 0`);
  await player.page.selectOption("#quality", "Low");
  await encoder.stopProcess();
  await startPlayback(cluster, player, VIDEO_INPUT);
  const labels = await waitUntil(
    () => player.page.locator("option").allTextContents(),
    ({ length }) => length === 3,
  );
  assert.deepEqual(labels, ["Automatic", "Low", "Audio only"]);
});

testPage("the keys set the sound, also after a choice in the quality menu", async (cluster, player) => {
  const { page } = player;
  const waitForButton = (/** @type {string} */ name) => page.getByRole("button", { name, exact: true }).waitFor();
  await startPlayback(cluster, player);
  await page.press("#full-screen", "ArrowDown");
  await page.press("#quality", "ArrowDown");
  assert.deepEqual([await page.inputValue("#quality"), await page.inputValue("#volume")], ["0", "90"]);
  await waitForButton("Mute");
  await page.press("#quality", "m");
  await page.keyboard.press("ArrowDown");
  await waitForButton("Unmute");
  await player.waitForTone(0);
  await page.fill("#volume", "0");
  await page.keyboard.press("m");
  await player.waitForTone(440);
});

testPage("a viewer who is removed in full screen leaves it", async (cluster, player) => {
  await player.page.click("#full-screen");
  await player.page.getByText("Exit full screen").waitFor();
  await cluster.runCommand("subscriber remove ada@example.org --channel news --timeout 60s");
  await player.waitForState("removed", "This link no longer works");
  await waitUntil(() => player.page.evaluate(() => !document.fullscreenElement), Boolean);
});

testPage("C does nothing before the first caption", async (_, { page }) => {
  await page.keyboard.press("c");
  assert.equal(await page.getAttribute("#caption-toggle", "aria-pressed"), "true");
});

testPage("a pasted link may have a second fragment", async (cluster, player) => {
  await player.page.goto(cluster.siteUrl);
  await player.page.fill("#ticket", `${await cluster.createLink("bob")}#top`);
  await player.page.keyboard.press("Enter");
  await player.waitForState("paused", "Paused");
});
