// The form for a question, and what has become of the last one.

import { getElement, setShown, setText } from "../dom.js";
import { getText } from "./texts.js";

const PENDING_STATES = ["sending", "queued"];

export class QuestionView {
  #toggle = getElement("ask", HTMLButtonElement);
  #input = getElement("question", HTMLTextAreaElement);
  #isOpen = false;
  #canAsk = false;
  /** The state of the last question, or "hint" without one. */
  #state = "hint";

  /** @param {(text: string) => void} sendQuestion */
  constructor(sendQuestion) {
    const form = getElement("question-form", HTMLFormElement);
    this.#toggle.onclick = () => {
      this.#isOpen = !this.#isOpen;
      this.update(this.#canAsk);
      this.#input.focus();
    };
    form.onsubmit = (event) => {
      event.preventDefault();
      if (!PENDING_STATES.includes(this.#state)) {
        this.setState("sending");
        sendQuestion(this.#input.value);
      }
    };
    // The result of the last question does not apply to a new text.
    this.#input.oninput = () => this.setState("hint");
    this.#input.onkeydown = (event) => {
      if (event.key === "Enter" && !event.shiftKey && !event.isComposing) {
        event.preventDefault();
        form.requestSubmit();
      }
    };
  }

  /**
   * The text stays in its field until the editor has it, so a refusal loses nothing.
   * @param {string} state
   */
  setState(state) {
    this.#state = state;
    if (state === "received") {
      this.#input.value = "";
    }
    this.#input.readOnly = getElement("send-question", HTMLButtonElement).disabled = PENDING_STATES.includes(state);
  }

  /** Removes the form of a viewer that has ended, and so learns nothing more of its question. */
  close() {
    this.#isOpen = false;
  }

  /** @param {boolean} canAsk */
  update(canAsk) {
    if (canAsk && !this.#canAsk && this.#state === "closed") {
      this.setState("hint");
    }
    this.#canAsk = canAsk;
    // A form in use stays when questions close.
    const isShown = this.#isOpen && (canAsk || this.#input.value !== "");
    this.#toggle.hidden = !canAsk && !isShown;
    this.#toggle.ariaExpanded = String(isShown);
    this.#input.placeholder = getText("question-label");
    setShown("question-form", isShown);
    setText("question-state", getText(`question.${this.#state}`));
  }
}
