// Modal dialogs and their form fields.

import { createButton, createElement } from "../common/dom.js";
import { formatError } from "../common/format.js";

/** @import { Child } from "../common/dom.js" */

/**
 * @param {string} title
 * @param {Child[]} children
 * @returns {HTMLDialogElement}
 */
export function openDialog(title, ...children) {
  document.querySelector("dialog")?.close();
  const dialog = createElement("dialog", { "aria-label": title });
  const closeButton = createButton("Close", () => dialog.close(), "compact");
  const header = createElement("header", {}, createElement("h2", {}, title), closeButton);
  dialog.append(createElement("div", { class: "stack" }, header, ...children));
  dialog.addEventListener("close", () => dialog.remove());
  document.body.append(dialog);
  dialog.showModal();
  return dialog;
}

/**
 * Opens a dialog with the content that `loadContent` resolves to, or with its error.
 * @param {string} title
 * @param {() => Promise<Child[]>} loadContent
 * @returns {Promise<void>}
 */
export async function loadDialog(title, loadContent) {
  openDialog(title, ...(await loadContent().catch((error) => [createAlert(formatError(error))])));
}

/**
 * Opens a dialog that closes when `submit` succeeds, and otherwise shows the error and keeps the input.
 * @param {{title: string, fields: Child[], submitLabel: string, submit: () => Promise<unknown>}} options
 * @returns {HTMLDialogElement}
 */
export function openForm({ title, fields, submitLabel, submit }) {
  const alert = createAlert();
  const button = createElement("button", { class: "primary" }, submitLabel);
  const form = createElement("form", { class: "stack", autocomplete: "off" }, ...fields, alert, button);
  const dialog = openDialog(title, form);
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    if (button.disabled) return;
    button.disabled = true;
    submit().then(
      () => dialog.close(),
      (error) => {
        alert.textContent = formatError(error);
        button.disabled = false;
        button.scrollIntoView({ block: "nearest" });
      },
    );
  });
  return dialog;
}

/**
 * Runs `action`, and shows its error in a dialog.
 * @param {string} title
 * @param {() => Promise<unknown>} action
 * @returns {void}
 */
export function runAction(title, action) {
  action().catch((error) => openDialog(title, createAlert(formatError(error))));
}

/**
 * @param {string} [text]
 * @returns {HTMLElement}
 */
export function createAlert(text) {
  return createElement("p", { class: "notice rejected", role: "alert" }, text);
}

/**
 * @param {string} label
 * @param {HTMLElement} control
 * @param {string} [hint]
 * @returns {HTMLElement}
 */
export function createField(label, control, hint) {
  return createElement("label", { class: "field" }, label, control, hint && createElement("small", {}, hint));
}
