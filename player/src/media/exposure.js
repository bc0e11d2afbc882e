// Hides the page while a captured screen or window could show it. call/style.css then hides every element that lacks the
// attribute `data-shareable`. With the value "tree", that attribute also covers the element's descendants.

/** It exceeds the number of changed frames that a browser keeps between its main thread and the display. */
const REPAINT_FRAME_COUNT = 8;

const staticTitle = document.title;
let titles = { title: staticTitle, shareableTitle: staticTitle };
/** The number of open pickers and captures that could show the page. */
let exposureCount = 0;
/** @type {(() => void)[]} */
const listeners = [];

/** Returns whether the page may show only what is shareable. */
export function isExposed() {
  return exposureCount > 0;
}

/** @param {() => void} listener Is called when `isExposed` has changed, before the repaint. */
export function addExposureListener(listener) {
  listeners.push(listener);
}

/**
 * Sets the tab's title.
 * @param {string} title
 * @param {string} shareableTitle Replaces `title` while the page is exposed.
 */
export function setTitle(title, shareableTitle = staticTitle) {
  titles = { title, shareableTitle };
  document.title = isExposed() ? shareableTitle : title;
}

/** Hides the page until `endExposure`, and returns after the repaint. */
export async function beginExposure() {
  changeExposureCount(1);
  // Only an animation frame that changes a pixel waits for the earlier ones.
  const pixel = document.body.appendChild(document.createElement("div"));
  pixel.dataset.shareable = "";
  pixel.style.cssText = "position: fixed; inset: 0 auto auto 0; width: 1px; height: 1px";
  for (let index = 0; index < REPAINT_FRAME_COUNT; index++) {
    pixel.style.background = `rgb(${index} 0 0)`;
    await new Promise(requestAnimationFrame);
  }
  pixel.remove();
}

export function endExposure() {
  changeExposureCount(-1);
}

/** @param {number} difference */
function changeExposureCount(difference) {
  const wasExposed = isExposed();
  exposureCount += difference;
  if (isExposed() !== wasExposed) {
    document.body.classList.toggle("exposed", isExposed());
    setTitle(titles.title, titles.shareableTitle);
    listeners.forEach((listener) => listener());
  }
}
