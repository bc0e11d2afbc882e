// The form for a question, and what has become of the last one.

import { getElement, setShown, setText } from "../dom.js";
import { getText } from "./texts.js";

const PENDING_STATES = ["sending", "queued"];

export class QuestionView {
  #toggle = getElement("ask", HTMLButtonElement);
  #input = getElement("question", HTMLTextAreaElement);
  #isOpen = false;
  /** The state of the last question, or "hint" without one. */
  #state = "hint";

  /** @param {(text: string) => void} sendQuestion */
  constructor(sendQuestion) {
    const form = getElement("question-form", HTMLFormElement);
    this.#toggle.onclick = () => {
      this.#isOpen = !this.#isOpen;
      this.update(!this.#toggle.hidden);
      this.#input.focus();
    };
    form.onsubmit = (event) => {
      event.preventDefault();
      if (!PENDING_STATES.includes(this.#state)) {
        this.setState("sending");
        sendQuestion(this.#input.value);
      }
    };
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

  /** @param {boolean} canAsk */
  update(canAsk) {
    // A form in use stays when questions close.
    const isShown = this.#isOpen && (canAsk || this.#input.value !== "");
    this.#toggle.hidden = !canAsk && !isShown;
    this.#toggle.ariaExpanded = String(isShown);
    this.#input.placeholder = getText("question-label");
    setShown("question-form", isShown);
    setText("question-state", getText(`question.${this.#state}`));
  }
}
