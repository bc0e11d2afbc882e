// Reads a file as it was when the user chose it. Chromium refuses to read a changed file, but Firefox reads its new bytes.

const BLOCK_LENGTH = 1 << 20;
const MAX_SMALL_FILE_LENGTH = 8 << 20;

/** Files are hashed in turn, which bounds the memory and the open files. A small one does not wait for a large one. */
const lastHashings = { small: Promise.resolve(), large: Promise.resolve() };

/** @param {BufferSource} bytes */
async function hashBytes(bytes) {
  return new Uint8Array(await crypto.subtle.digest("SHA-256", bytes)).join();
}

export class OutgoingFile {
  #isClosed = false;
  /** @type {string[]} It stays empty unless the whole file was read, at the length that it had when it was chosen. */
  #digests = [];
  #block = { index: -1, bytes: new ArrayBuffer(0) };
  #hashing;
  #file;

  /** @param {File} file */
  constructor(file) {
    this.#file = file;
    const queue = file.size > MAX_SMALL_FILE_LENGTH ? "large" : "small";
    this.#hashing = lastHashings[queue] = lastHashings[queue].then(() => this.#hashBlocks()).catch(() => {});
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
      const bytes = await this.#file.slice(index * BLOCK_LENGTH, (index + 1) * BLOCK_LENGTH).arrayBuffer();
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

  /** Reads the file as a stream, because a slice ends at the original size and so hides that the file has grown. */
  async #hashBlocks() {
    const { size } = this.#file;
    const [reader, block] = [this.#file.stream().getReader(), new Uint8Array(Math.min(size, BLOCK_LENGTH))];
    const digests = [];
    for (let length = 0; ;) {
      const { value: chunk } = await reader.read();
      if (!chunk) {
        this.#digests = length === size ? digests : [];
        return;
      }
      if (this.#isClosed || length + chunk.length > size) {
        return reader.cancel();
      }
      for (let offset = 0; offset < chunk.length;) {
        const start = length % BLOCK_LENGTH;
        const part = chunk.subarray(offset, offset + BLOCK_LENGTH - start);
        block.set(part, start);
        [offset, length] = [offset + part.length, length + part.length];
        if (length % BLOCK_LENGTH === 0 || length === size) {
          digests.push(await hashBytes(block.subarray(0, start + part.length)));
        }
      }
    }
  }
}
