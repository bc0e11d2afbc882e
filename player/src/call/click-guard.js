// Keeps a button that grants access, or that cannot be undone, from accepting a click that was aimed at another control.
// The button is disabled for `GUARD_DURATION_MS` after any other control has left its area. A control becomes another one
// when its `data-meaning`, or else its label, changes. The rule needs no pointer position, so it also covers touch and keyboard.

/** It exceeds the time from a user's decision to their click. */
const GUARD_DURATION_MS = 1500;
const CONTROL_SELECTOR = "button, a, input, select, textarea, summary";
const OBSERVED_ATTRIBUTES = ["hidden", "class", "open", "aria-label", "data-meaning", "data-state"];

/** @typedef {{ meaning: string, rect: DOMRect }} ControlArea */

/** @type {WeakMap<Element, { isExempt: () => boolean, enableTime: number }>} */
const guards = new WeakMap();
/** @type {ControlArea[]} */
let currentAreas = [];
/** @type {(ControlArea & { expiryTime: number })[]} */
let vacatedAreas = [];
/** @type {Map<Element, { top: number, height: number }>} */
let scrollStates = new Map();
/** @type {ReturnType<typeof setTimeout> | undefined} */
let timer;

/**
 * Returns whether `event` is not the first click of a double click.
 * @param {MouseEvent} event
 */
export function isRepeatedClick(event) {
  return event.detail > 1;
}

/**
 * Makes `action` the click handler of `button`, and returns `button`.
 * @template {HTMLElement} T
 * @param {T} button Set its `data-meaning` if one label can refer to different calls, invites or files.
 * @param {() => unknown} action
 * @param {() => boolean} isExempt While it returns true, every click acts at once, as "Hang up" must.
 */
export function guardButton(button, action, isExempt = () => false) {
  guards.set(button, { isExempt, enableTime: 0 });
  button.onclick = (event) => {
    updateGuards();
    if (isExempt() || !(isRepeatedClick(event) || button.ariaDisabled)) {
      action();
    } else {
      // A link would still be followed.
      event.preventDefault();
    }
  };
  return button;
}

/** @param {HTMLElement} control */
function getMeaning(control) {
  return `${control.id} ${control.dataset.meaning ?? control.ariaLabel ?? control.textContent}`;
}

/**
 * @param {DOMRect} first
 * @param {DOMRect} second
 */
function hasOverlap(first, second) {
  return (
    Math.min(first.right, second.right) > Math.max(first.left, second.left) &&
    Math.min(first.bottom, second.bottom) > Math.max(first.top, second.top)
  );
}

/**
 * Returns whether an ancestor of `controls` has scrolled since the last call, other than by a change of its content.
 * @param {Element[]} controls
 */
function detectUserScroll(controls) {
  const previousStates = scrollStates;
  scrollStates = new Map();
  for (const control of controls) {
    for (let parent = control.parentElement; parent && !scrollStates.has(parent); parent = parent.parentElement) {
      scrollStates.set(parent, { top: parent.scrollTop, height: parent.scrollHeight });
    }
  }
  return [...previousStates].some(([parent, { top, height }]) => {
    return parent.scrollTop !== top && parent.scrollHeight === height;
  });
}

function updateGuards() {
  const now = performance.now();
  const controls = [.../** @type {NodeListOf<HTMLElement>} */ (document.querySelectorAll(CONTROL_SELECTOR))];
  const areas = controls
    .map((control) => ({ control, rect: control.getBoundingClientRect() }))
    .filter(({ rect }) => rect.width > 0 && rect.bottom > 0 && rect.top < innerHeight)
    .filter(({ control }) => getComputedStyle(control).visibility === "visible")
    .map((area) => ({ ...area, meaning: getMeaning(area.control) }));
  const formatKey = (/** @type {ControlArea} */ { meaning, rect }) => `${meaning} ${rect.x} ${rect.y}`;
  const keys = new Set(areas.map(formatKey));
  // A user who scrolls aims anew.
  vacatedAreas = detectUserScroll(areas.map(({ control }) => control))
    ? []
    : [
        ...vacatedAreas.filter(({ expiryTime }) => expiryTime > now),
        ...currentAreas
          .filter((area) => !keys.has(formatKey(area)))
          .map((area) => ({ ...area, expiryTime: now + GUARD_DURATION_MS })),
      ];
  currentAreas = areas;

  for (const { control, rect, meaning } of areas) {
    const guard = guards.get(control);
    if (guard) {
      const conflicts = vacatedAreas.filter((area) => area.meaning !== meaning && hasOverlap(area.rect, rect));
      guard.enableTime = Math.max(guard.enableTime, conflicts.at(-1)?.expiryTime ?? 0);
    }
  }
  let nextTime = Infinity;
  for (const control of controls) {
    const guard = guards.get(control);
    if (guard) {
      const isDisabled = guard.enableTime > now && !guard.isExempt();
      // Unlike `disabled`, it keeps the keyboard's focus.
      control.ariaDisabled = isDisabled ? "true" : null;
      nextTime = isDisabled ? Math.min(nextTime, guard.enableTime) : nextTime;
    }
  }
  clearTimeout(timer);
  timer = nextTime < Infinity ? setTimeout(updateGuards, nextTime - now) : undefined;
}

new MutationObserver(updateGuards).observe(document.documentElement, {
  subtree: true,
  childList: true,
  characterData: true,
  attributeFilter: OBSERVED_ATTRIBUTES,
});
addEventListener("scroll", updateGuards, { capture: true });
addEventListener("resize", updateGuards);
