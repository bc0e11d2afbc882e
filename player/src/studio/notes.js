// The editor's texts and the subscribers' questions. They outlast a reload, sealed under the credential.

/** @import { StudioWorker } from "./main.js" */
/** @import { Question } from "./messages.js" */

import { session, updateSession } from "./session.js";

export class Notes {
  title = "";
  /** The value of a `datetime-local` field. */
  startTime = "";
  acceptsQuestions = true;
  /** @type {(Question & { isShown?: boolean })[]} */
  questions = [];
  /** @type {Question["asker"][]} */
  mutedAskers = [];
  #worker;

  /** @param {StudioWorker} worker */
  constructor(worker) {
    this.#worker = worker;
  }

  /** Keeps the defaults if the stored notes are missing, or belong to another credential. */
  async loadNotes() {
    const text = await this.#worker.callMethod("openNotes", session.sealedNotes ?? "");
    Object.assign(this, JSON.parse(text ?? "{}"));
  }

  /** Stores the notes, and tells the audience what concerns it. */
  async applyNotes() {
    const startTimeMs = this.startTime ? Date.parse(this.startTime) : undefined;
    const shownText = this.questions.find(({ isShown }) => isShown)?.text;
    this.#worker.callMethod("setInfo", this.title, startTimeMs, this.acceptsQuestions, shownText);
    updateSession({ sealedNotes: await this.#worker.callMethod("sealNotes", JSON.stringify(this)) });
  }
}
