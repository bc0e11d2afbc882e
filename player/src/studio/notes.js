// The editor's texts and the subscribers' questions. They outlast a reload and a crash, sealed under the credential.

/** @import { StudioWorker } from "./main.js" */
/** @import { Question } from "./messages.js" */

import { loadedNotes, storeNotes } from "./session.js";

export class Notes {
  title = "";
  /**
   * The title's field, until it is left. The audience does not get it.
   * @type {string | undefined}
   */
  titleDraft;
  /** The value of a `datetime-local` field. */
  startTime = "";
  acceptsQuestions = true;
  /** @type {(Question & { isShown?: boolean })[]} */
  questions = [];
  /** @type {Question["asker"][]} */
  mutedAskers = [];
  /** Without a broadcast, a publisher exists only to state an end, and must not send the next one's texts. */
  #hasBroadcast = false;
  #worker;

  /** @param {StudioWorker} worker */
  constructor(worker) {
    this.#worker = worker;
  }

  /** Keeps the defaults if the stored notes are missing, or belong to another credential. */
  async loadNotes() {
    const text = await this.#worker.callMethod("openNotes", loadedNotes);
    Object.assign(this, JSON.parse(text ?? "{}"));
  }

  /** Makes the draft the title, and returns whether the notes are on disk. */
  applyTitleDraft() {
    [this.title, this.titleDraft] = [this.titleDraft ?? this.title, undefined];
    return this.applyNotes();
  }

  /**
   * Returns whether the notes are on disk.
   * @param {boolean} hasBroadcast
   */
  setHasBroadcast(hasBroadcast) {
    this.#hasBroadcast = hasBroadcast;
    return this.applyNotes();
  }

  hideQuestion() {
    this.questions.forEach((question) => (question.isShown = false));
  }

  /** Tells the audience what concerns it, and returns whether the notes are on disk. */
  applyNotes() {
    const shownText = this.questions.find(({ isShown }) => isShown)?.text;
    const startTimeMs = Date.parse(this.startTime) || undefined;
    if (this.#hasBroadcast) {
      this.#worker.callMethod("setInfo", this.title, startTimeMs, this.acceptsQuestions, shownText);
    }
    return this.saveNotes();
  }

  /** Returns whether the notes are on disk. */
  async saveNotes() {
    return storeNotes(await this.#worker.callMethod("sealNotes", JSON.stringify(this)));
  }
}
