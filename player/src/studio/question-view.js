// The subscribers' questions. They are only ever text.

/** @import { StudioWorker } from "./main.js" */
/** @import { Question } from "./messages.js" */
/** @import { Notes } from "./notes.js" */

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
  /** @type {Map<Question, { row: HTMLElement, showButton: HTMLElement }>} */
  #rows = new Map();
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
    getElement("clear-questions", HTMLElement).onclick = () => this.#changeNotes({ questions: [] });
    getElement("unmute-all", HTMLElement).onclick = () => {
      notes.mutedAskers.forEach((asker) => worker.callMethod("setMuted", asker, false));
      this.#changeNotes({ mutedAskers: [] });
    };
  }

  /** Tells a new publisher who is muted. */
  applyMutes() {
    this.#notes.mutedAskers.forEach((asker) => this.#worker.callMethod("setMuted", asker, true));
  }

  /** @param {number} queuedCount The questions that wait at distributors. */
  showQueue(queuedCount) {
    const isFull = this.#notes.questions.length >= MAX_LISTED_COUNT;
    const queueText = queuedCount > 0 ? `${queuedCount.toLocaleString("en")} more are queued.` : "";
    setText("question-state", `${isFull ? "The list is full. Remove some to get the next." : ""} ${queueText}`.trim());
  }

  /** Lists as many of the publisher's questions as there is room for. An asker gets the receipt once they are stored. */
  async takeQuestions() {
    const [unread, { questions, mutedAskers }] = [await this.#worker.callMethod("listQuestions"), this.#notes];
    // A question is still unread after a reload that came before its receipt.
    const isListed = (/** @type {Question} */ { asker, text }) =>
      questions.some((other) => other.text === text && String(other.asker) === String(asker));
    for (const question of unread) {
      const isMuted = mutedAskers.some((asker) => String(asker) === String(question.asker));
      if (questions.length < MAX_LISTED_COUNT && !isListed(question) && !isMuted) {
        questions.push(question);
      }
    }
    const listed = unread.filter(isListed);
    if (listed.length > 0) {
      await this.#changeNotes({});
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
      const { row, showButton } = this.#rows.get(question) ?? this.#appendRow(question);
      row.className = question.isShown ? "shown" : "";
      showButton.textContent = question.isShown ? "Hide" : "Show to all";
    }
    this.#checkbox.checked = acceptsQuestions;
    setText("unmute-all", `Unmute all (${mutedAskers.length})`);
    setShown("unmute-all", mutedAskers.length > 0);
    setShown("clear-questions", questions.length > 0);
    if (focused && (!focused.isConnected || focused.closest("#questions [hidden]"))) {
      getElement("questions-heading", HTMLElement).focus();
    }
  }

  /** @param {Partial<Notes>} changes */
  #changeNotes(changes) {
    const saving = Object.assign(this.#notes, changes).applyNotes();
    this.showNotes();
    return saving;
  }

  /** @param {Notes["questions"][number]} question */
  #appendRow(question) {
    const notes = this.#notes;
    const createButton = (/** @type {string} */ label, /** @type {() => void} */ action) =>
      // The second click of a double click would hit the next question.
      createElement("button", { onclick: ({ detail }) => detail < 2 && action() }, label);
    const showButton = createButton("", () => {
      notes.questions.forEach((other) => (other.isShown = other === question && !other.isShown));
      this.#changeNotes({});
    });
    const muteAsker = () => {
      this.#worker.callMethod("setMuted", question.asker, true);
      const questions = notes.questions.filter(({ asker }) => String(asker) !== String(question.asker));
      this.#changeNotes({ questions, mutedAskers: [...notes.mutedAskers, question.asker] });
    };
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
      createElement(
        "div",
        { className: "buttons" },
        showButton,
        createButton("Remove", removeQuestion),
        createButton("Mute asker", muteAsker),
      ),
    );
    this.#list.append(row);
    this.#rows.set(question, { row, showButton });
    return { row, showButton };
  }
}
