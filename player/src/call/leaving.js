// Holds actions back while the page may be about to close. No event tells a page that its user has chosen to stay.

/** A page that still runs this long after the browser's question, or that gets an input, has stayed. */
const STAY_TIMEOUT_MS = 5000;

/** @type {(() => unknown)[] | undefined} */
let heldActions;
/** @type {ReturnType<typeof setTimeout> | undefined} */
let timer;
let isLeaveConfirmed = false;

/** @param {() => unknown} action */
export function runUnlessLeaving(action) {
  if (heldActions) {
    heldActions.push(action);
  } else {
    action();
  }
}

/** Reloads the page without the browser's question, which the user has answered already. */
export function reloadWithoutWarning() {
  isLeaveConfirmed = true;
  location.reload();
}

function runHeldActions() {
  const actions = heldActions ?? [];
  heldActions = undefined;
  actions.forEach((action) => action());
}

// It is added when the module loads, and so precedes the views' listeners. Chromium ignores `capture` on the window.
addEventListener("beforeunload", (event) => {
  if (isLeaveConfirmed) {
    isLeaveConfirmed = false;
    event.stopImmediatePropagation();
  }
  heldActions ??= [];
  clearTimeout(timer);
  // No timer runs while the question is open.
  timer = setTimeout(() => (timer = setTimeout(runHeldActions, STAY_TIMEOUT_MS)));
});
addEventListener("pointerdown", runHeldActions);
addEventListener("keydown", runHeldActions);
