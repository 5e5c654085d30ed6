// A form field for a code that the user pastes or photographs.

import { createElement } from "../common/dom.js";
import { formatError } from "../common/format.js";
import { sendRequest } from "../common/http.js";
import { createAlert, createField } from "./dialog.js";

/** The node's limit on the width and height of an image to scan. */
const MAX_IMAGE_SIDE = 1280;

/**
 * @param {string} label
 * @returns {{fields: HTMLElement[], input: HTMLTextAreaElement}}
 */
export function createCodeFields(label) {
  const input = createElement("textarea", { required: true, rows: 3, spellcheck: "false" });
  const photo = createElement("input", { type: "file", accept: "image/*" });
  const alert = createAlert();
  photo.addEventListener("change", () => {
    const file = photo.files?.[0];
    alert.textContent = "";
    if (!file) return;
    scanQrCode(file).then(
      (text) => (input.value = text),
      (error) => (alert.textContent = formatError(error)),
    );
  });

  return {
    input,
    fields: [
      createField("Photo of the QR code", photo),
      alert,
      createField(label, input, "Paste it, or let the photo fill it in."),
    ],
  };
}

/**
 * @param {File} file
 * @returns {Promise<string>} The text of the QR code in the image `file`.
 */
async function scanQrCode(file) {
  const bitmap = await createImageBitmap(file);
  const scale = MAX_IMAGE_SIDE / Math.max(bitmap.width, bitmap.height);
  const [width, height] = [Math.round(bitmap.width * scale), Math.round(bitmap.height * scale)];
  const context = new OffscreenCanvas(width, height).getContext("2d");
  if (!context) throw new Error("this browser has no 2D canvas");
  context.drawImage(bitmap, 0, 0, width, height);
  const greenChannel = context.getImageData(0, 0, width, height).data.filter((_, index) => index % 4 === 1);
  const response = await sendRequest(`/v1/qr-code/scan?width=${width}`, { method: "POST", body: greenChannel });
  return (await response.json()).text;
}
