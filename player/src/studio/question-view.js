// The subscribers' questions. They are only ever text.

/** @import { StudioWorker } from "./main.js" */
/** @import { Question } from "./messages.js" */
/** @import { Notes } from "./notes.js" */

import { guardButton } from "../call/click-guard.js";
import { createElement, getElement, setShown, setText } from "../dom.js";

/** Further questions wait until the editor has removed some. */
const MAX_LISTED_COUNT = 50;

/**
 * Returns the start of the pseudonym, as `publish` prints it.
 * @param {Question["asker"]} asker
 */
function formatAsker(asker) {
  return asker
    .slice(0, 4)
    .map((byte) => byte.toString(16).padStart(2, "0"))
    .join("");
}

export class QuestionView {
  #list = getElement("question-list", HTMLElement);
  #checkbox = getElement("accepts-questions", HTMLInputElement);
  /** @type {Map<Question, { row: HTMLElement, showButton: HTMLElement, muteButton: HTMLButtonElement }>} */
  #rows = new Map();
  /** The number of rows that were ever listed. */
  #rowCount = 0;
  #worker;
  #notes;

  /**
   * @param {StudioWorker} worker
   * @param {Notes} notes
   */
  constructor(worker, notes) {
    this.#worker = worker;
    this.#notes = notes;
    this.#checkbox.onchange = () => this.#changeNotes({ acceptsQuestions: this.#checkbox.checked });
    guardButton(getElement("clear-questions", HTMLElement), () => this.#changeNotes({ questions: [] }));
    getElement("hide-question", HTMLElement).onclick = () => (notes.hideQuestion(), this.#changeNotes({}));
    guardButton(getElement("unmute-all", HTMLElement), () => {
      notes.mutedAskers.forEach((asker) => worker.callMethod("setMuted", asker, false));
      this.#changeNotes({ mutedAskers: [] });
    });
  }

  /** Tells a new publisher who is muted. */
  applyMutes() {
    this.#notes.mutedAskers.forEach((asker) => this.#worker.callMethod("setMuted", asker, true));
  }

  /** @param {number} queuedCount The questions that wait at distributors. */
  showQueue(queuedCount) {
    const isFull = this.#notes.questions.length >= MAX_LISTED_COUNT;
    const queueText =
      queuedCount > 0 ? `${queuedCount.toLocaleString("en")} more ${queuedCount === 1 ? "is" : "are"} queued.` : "";
    setText("question-state", `${isFull ? "The list is full. Remove some to get the next." : ""} ${queueText}`.trim());
  }

  /** Lists as many of the publisher's questions as there is room for. An asker gets the receipt once they are stored. */
  async takeQuestions() {
    const [unread, { questions }] = [await this.#worker.callMethod("listQuestions"), this.#notes];
    // A question is still unread after a reload that came before its receipt.
    const isListed = (/** @type {Question} */ { asker, text }) =>
      questions.some((other) => other.text === text && String(other.asker) === String(asker));
    for (const question of unread) {
      if (questions.length < MAX_LISTED_COUNT && !isListed(question) && !this.#isMuted(question)) {
        questions.push(question);
      }
    }
    const listed = unread.filter(isListed);
    if (listed.length > 0 && (await this.#changeNotes({}))) {
      listed.forEach((question) => this.#worker.callMethod("confirmQuestion", question));
    }
  }

  /** Changes only the rows that differ, so that a new question moves neither the focus nor another row. */
  showNotes() {
    const [{ questions, mutedAskers, acceptsQuestions }, focused] = [this.#notes, document.activeElement];
    for (const [question, { row }] of this.#rows) {
      if (!questions.includes(question)) {
        row.remove();
        this.#rows.delete(question);
      }
    }
    for (const question of questions) {
      const { row, showButton, muteButton } = this.#rows.get(question) ?? this.#appendRow(question);
      row.className = question.isShown ? "shown" : "";
      showButton.textContent = question.isShown ? "Hide" : "Show to all";
      showButton.dataset.meaning = `${showButton.textContent} ${row.dataset.index}`;
      muteButton.disabled = this.#isMuted(question);
      muteButton.textContent = muteButton.disabled ? "Muted" : "Mute asker";
    }
    const shownText = questions.find(({ isShown }) => isShown)?.text ?? "";
    setText("shown-text", shownText);
    setShown("shown-question", shownText !== "");
    this.#checkbox.checked = acceptsQuestions;
    setText("unmute-all", `Unmute all (${mutedAskers.length})`);
    setShown("unmute-all", mutedAskers.length > 0);
    setShown("clear-questions", questions.length > 0);
    if (focused && (!focused.isConnected || focused.closest("#questions :is([hidden], :disabled)"))) {
      getElement("questions-heading", HTMLElement).focus();
    }
  }

  /** @param {Question} question */
  #isMuted({ asker }) {
    return this.#notes.mutedAskers.some((other) => String(other) === String(asker));
  }

  /**
   * Returns whether the notes are on disk.
   * @param {Partial<Notes>} changes
   */
  #changeNotes(changes) {
    const saving = Object.assign(this.#notes, changes).applyNotes();
    this.showNotes();
    return saving;
  }

  /** @param {Notes["questions"][number]} question */
  #appendRow(question) {
    const notes = this.#notes;
    const index = ++this.#rowCount;
    // A click that was aimed before this row existed must not remove it.
    getElement("clear-questions", HTMLElement).dataset.meaning = String(index);
    const createButton = (/** @type {string} */ name, /** @type {() => void} */ action, isExempt = () => false) => {
      const button = guardButton(createElement("button", {}, name), action, isExempt);
      button.dataset.meaning = `${name} ${index}`;
      return button;
    };
    const toggleQuestion = () => {
      notes.questions.forEach((other) => (other.isShown = other === question && !other.isShown));
      this.#changeNotes({});
    };
    const showButton = createButton("Show to all", toggleQuestion, () => question.isShown ?? false);
    const muteButton = createButton("Mute asker", () => {
      this.#worker.callMethod("setMuted", question.asker, true);
      question.isShown = false;
      this.#changeNotes({ mutedAskers: [...notes.mutedAskers, question.asker] });
    });
    const removeQuestion = () =>
      this.#changeNotes({ questions: notes.questions.filter((other) => other !== question) });
    const row = createElement(
      "li",
      {},
      createElement(
        "div",
        {},
        createElement("p", { dir: "auto" }, question.text),
        createElement("small", {}, `Subscriber ${formatAsker(question.asker)}`),
      ),
      createElement("div", { className: "buttons" }, showButton, createButton("Remove", removeQuestion), muteButton),
    );
    row.dataset.index = String(index);
    this.#list.append(row);
    this.#rows.set(question, { row, showButton, muteButton });
    return { row, showButton, muteButton };
  }
}
