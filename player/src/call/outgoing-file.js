// Reads a file as it was when the user chose it. Chromium refuses to read a changed file, but Firefox reads its new bytes.

const BLOCK_LENGTH = 1 << 20;

/** Files are hashed one after the other, which bounds the memory and the open files. */
let lastHashing = Promise.resolve();

/** @param {ArrayBuffer} bytes */
async function hashBytes(bytes) {
  return new Uint8Array(await crypto.subtle.digest("SHA-256", bytes)).join();
}

export class OutgoingFile {
  #isClosed = false;
  /** @type {string[]} It lacks the blocks from the first unreadable one on. */
  #digests = [];
  #block = { index: -1, bytes: new ArrayBuffer(0) };
  #hashing;
  #file;

  /** @param {File} file */
  constructor(file) {
    this.#file = file;
    this.#hashing = lastHashing = lastHashing.then(() => this.#hashBlocks()).catch(() => {});
  }

  /**
   * Returns at least one of the bytes from `start` to `end`. Throws if the file has changed or cannot be read.
   * @param {number} start
   * @param {number} end
   */
  async readRange(start, end) {
    const index = Math.floor(start / BLOCK_LENGTH);
    if (index !== this.#block.index) {
      await this.#hashing;
      const bytes = await this.#readBlock(index);
      if ((await hashBytes(bytes)) !== this.#digests[index]) {
        throw new Error(`block ${index} of the file has changed`);
      }
      this.#block = { index, bytes };
    }
    return new Uint8Array(this.#block.bytes).subarray(start - index * BLOCK_LENGTH, end - index * BLOCK_LENGTH);
  }

  close() {
    this.#isClosed = true;
  }

  async #hashBlocks() {
    while (!this.#isClosed && this.#digests.length * BLOCK_LENGTH < this.#file.size) {
      this.#digests.push(await hashBytes(await this.#readBlock(this.#digests.length)));
    }
  }

  /** @param {number} index */
  async #readBlock(index) {
    const slice = this.#file.slice(index * BLOCK_LENGTH, (index + 1) * BLOCK_LENGTH);
    const bytes = await slice.arrayBuffer();
    if (bytes.byteLength !== slice.size) {
      throw new Error(`block ${index} of the file has ${bytes.byteLength} bytes instead of ${slice.size}`);
    }
    return bytes;
  }
}
