// Shows the link of a new invite once, in the element #new-link.

import { getElement, setShown, setText } from "../dom.js";

/** Without `autocomplete="off"`, a browser writes a field to its profile, to restore the tab. */
const MARKUP = /* HTML */ `
  <p>
    Send this link to <bdi id="link-name"></bdi>. It is shown only once, and whoever has it can call under that name.
  </p>
  <div class="row">
    <input id="link" aria-label="The new link" autocomplete="off" readonly />
    <button id="copy-link">Copy</button>
    <button id="dismiss-link">Done</button>
  </div>
`;

export class LinkView {
  #link;

  /** @param {() => void} handleDismissal */
  constructor(handleDismissal) {
    getElement("new-link", HTMLElement).innerHTML = MARKUP;
    this.#link = getElement("link", HTMLInputElement);
    getElement("copy-link", HTMLElement).onclick = () => {
      this.#link.select();
      navigator.clipboard.writeText(this.#link.value).then(
        () => setText("copy-link", "Copied"),
        () =>
          setText("invite-notice", "The browser refused to copy. The link is selected, so copy it with the keyboard."),
      );
    };
    getElement("dismiss-link", HTMLElement).onclick = () => (this.showLink("", ""), handleDismissal());
  }

  /**
   * @param {string} name
   * @param {string} link An empty one hides the view.
   */
  showLink(name, link) {
    this.#link.value = link;
    setText("link-name", name);
    setText("copy-link", "Copy");
    setShown("new-link", link !== "");
    getElement("copy-link", HTMLElement).focus();
  }
}
