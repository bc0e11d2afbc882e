// Asks the user a question. `confirm` and `prompt` would block the page, and with it the capture of video.

import { createElement } from "../dom.js";
import { guardButton } from "./click-guard.js";

/** @type {HTMLDialogElement | undefined} */
let latestDialog;

/** Answers the open question, if there is one, with no. */
export function closeDialog() {
  latestDialog?.close();
}

/**
 * Returns whether the user has confirmed `question`. It replaces an open one.
 * @param {string} question
 * @param {string} actionLabel
 * @param {{ field?: HTMLInputElement, isShareable?: boolean }} options `isShareable` is as in media/exposure.js.
 * @returns {Promise<boolean>}
 */
export function askQuestion(question, actionLabel, { field, isShareable } = {}) {
  closeDialog();
  const actionButton = createElement("button", { type: "button", className: "primary" }, actionLabel);
  const cancelButton = createElement("button", { type: "button", autofocus: !field }, "Cancel");
  const text = field ? createElement("label", {}, question, field) : createElement("p", {}, question);
  const buttons = createElement("div", { className: "buttons" }, actionButton, cancelButton);
  const form = createElement("form", { method: "dialog" }, text, buttons);
  const dialog = (latestDialog = createElement("dialog", { ariaLabel: question }, form));
  if (isShareable) {
    dialog.dataset.shareable = "tree";
  }
  let isConfirmed = false;
  form.onsubmit = () => (isConfirmed = true);
  guardButton(actionButton, () => form.requestSubmit());
  cancelButton.onclick = () => dialog.close();
  document.body.appendChild(dialog).showModal();
  field?.select();
  return new Promise((resolve) => (dialog.onclose = () => (dialog.remove(), resolve(isConfirmed))));
}
