// What all pages need of the DOM and of links.

/**
 * @template {HTMLElement} T
 * @param {string} id
 * @param {new () => T} type
 */
export function getElement(id, type) {
  const element = document.getElementById(id);
  if (!(element instanceof type)) {
    throw new Error(`the element #${id} is missing`);
  }
  return element;
}

/**
 * Changes the text only if it differs, so that a screen reader announces it once.
 * @param {string} id
 * @param {string} text
 */
export function setText(id, text) {
  const element = getElement(id, HTMLElement);
  if (element.textContent !== text) {
    element.textContent = text;
  }
}

/**
 * @param {string} id
 * @param {boolean} isShown
 */
export function setShown(id, isShown) {
  getElement(id, HTMLElement).toggleAttribute("hidden", !isShown);
}

/**
 * Returns a new element. A string among `children` is only ever text.
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Partial<HTMLElementTagNameMap[Tag]>} properties
 * @param {(Node | string)[]} children
 */
export function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

/**
 * Decodes the percent escapes that mail software adds to a link. Unlike `decodeURIComponent`, it accepts any `text`.
 * @param {string} text
 */
export function decodeEscapes(text) {
  return new URLSearchParams(`text=${text.replaceAll("&", "%26")}`).get("text") ?? "";
}

/** Returns the URL's fragment, and removes it from the address bar and from the tab's history. */
export function takeFragment() {
  const text = decodeEscapes(location.hash.slice(1));
  history.replaceState(null, "", location.pathname);
  return text;
}
