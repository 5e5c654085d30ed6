// Modal dialogs and their form fields.

import { createButton, createElement, updateChildren } from "../common/dom.js";
import { formatError } from "../common/format.js";

/** @import { Child } from "../common/dom.js" */
/** @typedef {Parameters<typeof updateChildren>[1]} Content */

const DOUBLE_TAP_INTERVAL_MS = 500;

/**
 * Keeps the second tap of a double tap from reaching whatever the first one put under the finger.
 * @returns {void}
 */
function suspendPointerEvents() {
  document.body.animate({ pointerEvents: ["none", "none"] }, DOUBLE_TAP_INTERVAL_MS);
}

/**
 * @param {string} title
 * @param {Child[]} children
 * @returns {HTMLDialogElement}
 */
export function openDialog(title, ...children) {
  document.querySelectorAll("dialog").forEach(closeDialog);
  const dialog = createElement("dialog", { "aria-label": title });
  const closeButton = createButton("Close", () => closeDialog(dialog), "compact");
  const header = createElement("header", {}, createElement("h2", {}, title), closeButton);
  dialog.append(createElement("div", { class: "stack" }, header, ...children));
  dialog.addEventListener("close", () => dialog.remove());
  document.body.append(dialog);
  dialog.showModal();
  suspendPointerEvents();
  return dialog;
}

/**
 * @param {HTMLDialogElement} dialog
 * @returns {void}
 */
function closeDialog(dialog) {
  suspendPointerEvents();
  dialog.close();
  // The `close` event waits for the next rendered frame.
  dialog.remove();
}

/**
 * Like `loadDialog`, and loads the content again at each `change` event of `source`.
 * @param {string} title
 * @param {EventTarget} source
 * @param {() => Promise<Content>} loadContent
 * @returns {Promise<void>}
 */
export async function openLiveDialog(title, source, loadContent) {
  const content = createElement("div", { class: "stack", "aria-live": "polite" });
  const updateContent = async () =>
    updateChildren(content, await loadContent().catch((error) => [createAlert(formatError(error))]));
  let lastUpdate = updateContent();
  await lastUpdate;
  const queueUpdate = () => (lastUpdate = lastUpdate.then(updateContent));
  source.addEventListener("change", queueUpdate);
  openDialog(title, content).addEventListener("close", () => source.removeEventListener("change", queueUpdate));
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
      () => closeDialog(dialog),
      (error) => {
        suspendPointerEvents();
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
