// The bytes of a call's files, in the worker.

/** @import { CallParty } from "../source/module.js" */
/** @import { Bytes } from "../messages.js" */
/** @import { PartyEvent } from "./messages.js" */

import { postEvents } from "../rpc.js";
import { OutgoingFile } from "./outgoing-file.js";

/** Received bytes become a blob in parts of this size, which the browser may keep outside the worker's memory. */
const PART_LENGTH = 4 << 20;
/** No browser shows a blob of this type, so a received file can only be saved. */
const FILE_TYPE = "application/octet-stream";

/**
 * A browser reports that it had no room for a blob only when that is read.
 * @param {Blob} blob
 */
function checkReadable(blob) {
  return blob
    .slice(-1)
    .arrayBuffer()
    .then(
      () => true,
      () => false,
    );
}

export class FileTransfers {
  /** @type {Map<number, OutgoingFile>} */
  #outgoing = new Map();
  /** @type {Map<number, { parts: Blob[], chunks: Bytes[], chunkLength: number }>} */
  #incoming = new Map();
  /** @type {Map<number, "unreadable" | "no-room">} Why this party has aborted a file. */
  #failures = new Map();
  #isReading = false;
  #party;
  #scheduleTurn;

  /**
   * @param {CallParty} party
   * @param {() => void} scheduleTurn
   */
  constructor(party, scheduleTurn) {
    this.#party = party;
    this.#scheduleTurn = scheduleTurn;
  }

  /** @param {File} file */
  offerFile(file) {
    const id = this.#party.offerFile(file.name, file.size);
    this.#outgoing.set(id, new OutgoingFile(file));
    return id;
  }

  /**
   * Returns whether the page needs `event` too.
   * @param {PartyEvent} event
   */
  handleEvent(event) {
    if (!("id" in event)) {
      return true;
    }
    const file = this.#incoming.get(event.id);
    if (event.type === "fileOffer") {
      this.#incoming.set(event.id, { parts: [], chunks: [], chunkLength: 0 });
    } else if (event.type === "fileData" && file) {
      file.chunks.push(event.data);
      file.chunkLength += event.data.length;
      if (file.chunkLength >= PART_LENGTH) {
        const part = new Blob(file.chunks.splice(0));
        file.parts.push(part);
        file.chunkLength = 0;
        this.#checkRoom(event.id, part);
      }
    } else if (event.type === "fileVerified" && file) {
      file.parts = [new Blob([...file.parts, ...file.chunks.splice(0)])];
      // The page confirms the file, since only it can keep it.
      this.#checkRoom(event.id, new Blob(file.parts)).then((hasRoom) => hasRoom && postEvents([event]));
    } else if (event.type === "completed" || event.type === "failed") {
      if (event.type === "completed" && file) {
        event.file = new Blob(file.parts, { type: FILE_TYPE });
      } else if (event.type === "failed") {
        event.failure = this.#failures.get(event.id) ?? event.failure;
      }
      this.#failures.delete(event.id);
      this.#incoming.delete(event.id);
      this.#outgoing.get(event.id)?.close();
      this.#outgoing.delete(event.id);
    }
    this.#scheduleTurn();
    return event.type !== "fileData" && event.type !== "fileVerified";
  }

  /** Reads the next bytes that the call has room for. */
  async readRequest() {
    const [id = -1, start = 0, end = 0] = this.#isReading ? [] : this.#party.getFileRequest();
    const file = this.#outgoing.get(id);
    if (!file) {
      return;
    }
    this.#isReading = true;
    const bytes = await file.readRange(start, end).catch(() => undefined);
    this.#isReading = false;
    if (!this.#outgoing.has(id)) {
      return;
    }
    if (bytes) {
      this.#party.writeFile(id, bytes);
      this.#scheduleTurn();
    } else {
      this.#abortFile(id, "unreadable");
    }
  }

  /** Makes the reads that are under way leave the party alone, which is about to be freed. */
  close() {
    this.#incoming.clear();
    this.#outgoing.forEach((file) => file.close());
    this.#outgoing.clear();
  }

  /**
   * Returns whether the file `id` is still being received, and aborts it if the browser could not store its `blob`.
   * @param {number} id
   * @param {Blob} blob
   */
  async #checkRoom(id, blob) {
    const file = this.#incoming.get(id);
    const isReadable = await checkReadable(blob);
    const isCurrent = this.#incoming.get(id) === file;
    if (isCurrent && !isReadable) {
      this.#abortFile(id, "no-room");
    }
    return isCurrent && isReadable;
  }

  /**
   * @param {number} id
   * @param {"unreadable" | "no-room"} failure
   */
  #abortFile(id, failure) {
    this.#failures.set(id, failure);
    this.#party.abortFile(id);
    this.#scheduleTurn();
  }
}
