// A dialog that reads a code from the live camera, a photo or pasted text.

import { createElement } from "../common/dom.js";
import { formatError } from "../common/format.js";
import { ApiError, sendRequest, waitForDelay } from "../common/http.js";
import { createAlert, createField, openForm } from "./dialog.js";

/** The node's limit on the width and height of an image to scan. */
const MAX_IMAGE_SIDE = 1280;
const FRAME_INTERVAL_MS = 150;

/**
 * Opens a form that passes the code to `submit` as soon as the camera or a photo shows one.
 * @param {{title: string, hint: string}} text
 * @param {(code: string) => Promise<unknown>} submit
 * @returns {void}
 */
export function openScanner({ title, hint }, submit) {
  const video = createElement("video", { playsinline: true, hidden: true, "aria-label": "Camera" });
  const photo = createElement("input", { type: "file", accept: "image/*" });
  const input = createElement("textarea", { required: true, rows: 2, spellcheck: "false" });
  const alert = createAlert();
  const fields = [
    createElement("p", {}, hint),
    video,
    createField("Photo of the QR code", photo),
    alert,
    createField("Or paste its text", input),
  ];
  const dialog = openForm({ title, fields, submitLabel: "Continue", submit: () => submit(input.value) });
  /** @type {(code: string) => void} */
  const submitCode = (code) => {
    input.value = code;
    input.form?.requestSubmit();
  };
  /** @type {(error: unknown) => void} */
  const showError = (error) => void (alert.textContent = formatError(error));
  photo.addEventListener("change", () => {
    const file = photo.files?.[0];
    alert.textContent = "";
    if (file) scanImage(file).then(submitCode, showError);
  });
  scanCamera(video, dialog, submitCode).catch(showError);
}

/**
 * Shows the rear camera in `video` until `dialog` closes, and passes each new code to `onCode`. Without a camera or
 * the permission to use it, `video` stays hidden.
 * @param {HTMLVideoElement} video
 * @param {HTMLDialogElement} dialog
 * @param {(code: string) => void} onCode
 * @returns {Promise<void>}
 */
async function scanCamera(video, dialog, onCode) {
  const constraints = { video: { facingMode: "environment", width: { ideal: MAX_IMAGE_SIDE } } };
  const stream = await navigator.mediaDevices.getUserMedia(constraints).catch(() => undefined);
  if (!stream) return;
  try {
    Object.assign(video, { srcObject: stream, muted: true, hidden: false });
    if (dialog.open) await video.play();
    for (let previousCode = ""; dialog.open; await waitForDelay(FRAME_INTERVAL_MS)) {
      const code = await scanImage(video).catch((error) => {
        if (error instanceof ApiError) return previousCode;
        throw error;
      });
      if (code !== previousCode && dialog.open) onCode(code);
      previousCode = code;
    }
  } finally {
    for (const track of stream.getTracks()) track.stop();
    video.hidden = true;
  }
}

/**
 * @param {File | HTMLVideoElement} source
 * @returns {Promise<string>} The text of the QR code that `source` shows.
 */
async function scanImage(source) {
  const bitmap = await createImageBitmap(source).catch((cause) => {
    throw new Error("This browser cannot open the image. Choose a JPEG or PNG photo.", { cause });
  });
  const scale = Math.min(1, MAX_IMAGE_SIDE / Math.max(bitmap.width, bitmap.height));
  const [width, height] = [Math.round(bitmap.width * scale), Math.round(bitmap.height * scale)];
  const context = new OffscreenCanvas(width, height).getContext("2d");
  if (!context) throw new Error("this browser has no 2D canvas");
  // A transparent background would read as black.
  context.fillStyle = "white";
  context.fillRect(0, 0, width, height);
  context.imageSmoothingQuality = "high";
  context.drawImage(bitmap, 0, 0, width, height);
  bitmap.close();
  const { data } = context.getImageData(0, 0, width, height);
  const greenChannel = new Uint8Array(width * height).map((_, index) => data[index * 4 + 1] ?? 0);
  const response = await sendRequest(`/v1/qr-code/scan?width=${width}`, { method: "POST", body: greenChannel });
  return (await response.json()).text;
}
