// The site's settings, the translations and the timing of captions, without a browser.

import assert from "node:assert/strict";
import { test } from "node:test";

import { CaptionTrack } from "../src/viewer/caption-track.js";
import { findZone, parseSettings } from "../src/viewer/settings.js";
import { ENGLISH_TEXTS, TRANSLATED_LANGUAGES } from "../src/viewer/texts.js";

const CONTEXT = {
  siteUrl: "https://watch.example.org/player/",
  textIds: Object.keys(ENGLISH_TEXTS),
  isColor: (/** @type {string} */ color) => color.startsWith("#"),
};

test("an invalid setting is named and keeps its default, and the others apply", () => {
  const { settings: defaults } = parseSettings("", CONTEXT);
  for (const [key, value] of Object.entries({
    logo: "https://tracker.example.com/logo.png",
    renewUrl: "javascript:alert(1)",
    embedOrigins: ["*", "https://*.example.org", "members.example.org"],
    colors: { accent: "url(x)", border: "#fff" },
    texts: { missing: "Text", paused: 5 },
    language: "Deutsch (Österreich)",
    constructor: 1,
  })) {
    const { settings, errors } = parseSettings(JSON.stringify({ [key]: value, name: "Bote" }), CONTEXT);
    assert.deepEqual(settings, { ...defaults, name: "Bote" });
    assert.ok(errors.length > 0 && errors.every((error) => error.startsWith(key)), `${key}: ${errors}`);
  }
  assert.match(parseSettings("<!doctype html>", CONTEXT).errors.join(), /^the file: .*JSON/);
});

test("settings may be written as people type them", () => {
  const text = `{"logo": " logo.svg", "language": "DE_at", "embedOrigins": "HTTPS://Members.example.org:443/account"}\r\n`;
  const { settings, errors } = parseSettings(text, CONTEXT);
  assert.deepEqual(
    [errors, settings.logo, settings.language, settings.embedOrigins],
    [[], "https://watch.example.org/player/logo.svg", "de-AT", ["https://members.example.org"]],
  );
});

test("the longest entry that covers the device's time zone gives its zone", () => {
  const { settings } = parseSettings(`{"zones": {"america": "north", "America/Argentina": "south"}}`, CONTEXT);
  assert.deepEqual(
    ["America/Chicago", "America/Argentina/Salta", "Europe/Vienna"].map((timeZone) => findZone(settings, timeZone)),
    ["north", "south", undefined],
  );
});

test("each translated text has an English one with the same placeholders", async () => {
  const listPlaceholders = (/** @type {string} */ text) => text.match(/\{\w+\}/g)?.sort() ?? [];
  for (const language of TRANSLATED_LANGUAGES) {
    for (const [id, text] of Object.entries((await import(`../src/viewer/languages/${language}.js`)).default)) {
      assert.deepEqual(listPlaceholders(text), listPlaceholders(ENGLISH_TEXTS[id] ?? "{missing}"), `${language} ${id}`);
    }
  }
});

test("a caption is shown from its presentation time, or at once if that is of another clock", () => {
  const track = new CaptionTrack();
  const addCaption = (/** @type {string} */ text, /** @type {number | undefined} */ startMs) =>
    track.addCaption({ type: "caption", text, timestamp: startMs && startMs * 1000, durationMs: 2000 }, 0);
  Object.entries({ next: 51_000, begun: 48_500, ended: 40_000, untimed: undefined, restarted: 900_000 }).forEach(
    ([text, startMs]) => addCaption(text, startMs),
  );
  assert.deepEqual(track.listTexts(0, -Infinity), ["untimed"]);
  const listTexts = (/** @type {number} */ now) => track.listTexts(now, 50_000 + now);
  assert.deepEqual([0, 999, 1000, 2000, 3000].map(listTexts), [
    ["untimed", "begun", "restarted"],
    ["untimed", "restarted"],
    ["untimed", "restarted", "next"],
    ["next"],
    [],
  ]);
});

test("a long caption replaces earlier ones, which together would cover the picture", () => {
  const track = new CaptionTrack();
  const texts = ["a", "b", "c"].map((letter) => letter.repeat(300));
  texts.forEach((text) => track.addCaption({ type: "caption", text, durationMs: 2000 }, 0));
  assert.deepEqual(track.listTexts(0, 0), texts.slice(-1));
});
