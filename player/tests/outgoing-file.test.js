// A file that changes after the user has chosen it, as Firefox reads it.

import assert from "node:assert/strict";
import { test } from "node:test";

import { OutgoingFile } from "../src/call/outgoing-file.js";

/**
 * Returns a file with the size of `disk.text` at this time, which reads the later values too.
 * @param {{ text: string }} disk
 */
function createChangingFile(disk) {
  const size = disk.text.length;
  return /** @type {File} */ ({
    size,
    stream: () => new Blob([disk.text]).stream(),
    slice: (start, end = size) => new Blob([disk.text]).slice(start, Math.min(end, size)),
  });
}

test("a file whose length changes before it is hashed is not read", async () => {
  for (const text of ["a longer version", "short"]) {
    const disk = { text: "first version" };
    const file = new OutgoingFile(createChangingFile(disk));
    disk.text = text;
    await assert.rejects(file.readRange(0, 5), /has changed/);
  }
});

test("an unchanged file is read whole at every length around a block's", async () => {
  for (const length of [1, (1 << 20) - 1, 1 << 20, (2 << 20) + 1]) {
    const text = "abcdefg".repeat(length).slice(0, length);
    const file = new OutgoingFile(createChangingFile({ text }));
    let result = "";
    while (result.length < length) {
      result += Buffer.from(await file.readRange(result.length, length)).toString();
    }
    assert.ok(result === text, `length ${length}`);
  }
});

test("a small file is hashed while a large one is, so that a change at the same length is found", async () => {
  const stalled = { size: 1 << 30, stream: () => new ReadableStream(), slice: () => stalledSlice };
  const stalledSlice = { arrayBuffer: () => new Promise(() => {}) };
  new OutgoingFile(/** @type {any} */ (stalled));
  const disk = { text: "first version" };
  const file = new OutgoingFile(createChangingFile(disk));
  await new OutgoingFile(createChangingFile({ text: "later" })).readRange(0, 5);
  disk.text = "other version";
  await assert.rejects(file.readRange(0, 5), /has changed/);
});

test("expected failure: a change at the same length is found while the file waits to be hashed", async () => {
  const disk = { text: "first version" };
  const file = new OutgoingFile(createChangingFile(disk));
  disk.text = "other version";
  assert.equal(Buffer.from(await file.readRange(0, 13)).toString(), "other version", "the bug no longer shows");
});
