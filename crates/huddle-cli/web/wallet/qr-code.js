// Shows a code for another device to scan.

import { createButton, createElement } from "../common/dom.js";
import { fetchJson } from "../common/http.js";
import { createField } from "./dialog.js";

/** @import { Schemas } from "../common/http.js" */

/**
 * @param {string} text
 * @returns {Promise<string>} The URL of an image of `text` as a QR code.
 */
export async function renderQrCode(text) {
  /** @type {Schemas["QrCodeImage"]} */
  const { svg } = await fetchJson("POST", "/v1/qr-code", { text });
  return `data:image/svg+xml,${encodeURIComponent(svg)}`;
}

/**
 * @param {string} label
 * @param {string} imageUrl From `renderQrCode`.
 * @returns {HTMLElement}
 */
export function createQrImage(label, imageUrl) {
  return createElement("img", { class: "qr-code", alt: `QR code: ${label}`, src: imageUrl });
}

/**
 * @param {string} label
 * @param {string} text
 * @param {string} [hint]
 * @returns {Promise<HTMLElement[]>} The QR code of `text`, the text itself, and a button that copies it.
 */
export async function createCodeDisplay(label, text, hint) {
  const copyButton = createButton("Copy the text", async () => {
    await navigator.clipboard.writeText(text);
    copyButton.textContent = "Copied";
  });
  return [
    createQrImage(label, await renderQrCode(text)),
    createField(label, createElement("textarea", { readonly: true, rows: 2 }, text), hint),
    copyButton,
  ];
}
