// The wallet's recurring elements.

import { createElement, createSvgElement } from "../common/dom.js";

/** @import { Child } from "../common/dom.js" */
/** @typedef {keyof typeof ICON_PATHS} IconName */
/** @typedef {"final" | "pending" | "rejected" | "neutral" | "active"} Tone */

const CIRCLE = "M12 3a9 9 0 1 0 0 18 9 9 0 0 0 0-18";
const ICON_PATHS = {
  tick: "m5 13 4.5 4.5L19 7",
  clock: `${CIRCLE}M12 7v5l3 2`,
  cross: "M6 6l12 12M18 6 6 18",
  warning: "M12 3 2 20h20zM12 10v4M12 17v.1",
  sync: "M20 10A8 8 0 0 0 5 8M5 3v5h5M4 14a8 8 0 0 0 15 2M19 21v-5h-5",
  moon: "M20 14A8.5 8.5 0 1 1 10 4a7 7 0 0 0 10 10",
  lock: "M5 11h14v10H5zM8 11V7a4 4 0 0 1 8 0v4",
  pay: "M6 18 18 6M8 6h10v10",
  request: "M18 6 6 18M16 18H6V8",
  split: `${CIRCLE}M12 3v9l7.5 5M12 12l-7.5 5`,
  deposit: "M12 5v14M5 12h14",
  scan: "M4 9V4h5M15 4h5v5M20 15v5h-5M9 20H4v-5M7 12h10",
  verified: "M12 3 4 6v6c0 4.5 3.4 7.7 8 9 4.6-1.3 8-4.5 8-9V6zM9 12l2 2 4-4",
  invite: "M4 4h6v6H4zM14 4h6v6h-6zM4 14h6v6H4zM14 14h2v2h-2zM20 16v4h-4",
};

/**
 * @param {IconName} name
 * @returns {SVGElement}
 */
export function createIcon(name) {
  const attributes = { class: "icon", viewBox: "0 0 24 24", "aria-hidden": "true", "data-icon": name };
  return createSvgElement("svg", attributes, createSvgElement("path", { d: ICON_PATHS[name] }));
}

/**
 * @param {{text: string, tone: Tone, icon?: IconName}} badge
 * @returns {HTMLElement}
 */
export function createBadge({ text, tone, icon }) {
  return createElement("span", { class: `badge ${tone}` }, icon && createIcon(icon), text);
}

/**
 * @param {{tone: Tone, icon: IconName, title: string, text: string, action?: Child}} notice
 * @returns {HTMLElement}
 */
export function createNotice({ tone, icon, title, text, action }) {
  const heading = createElement("h2", {}, createIcon(icon), title);
  return createElement("div", { class: `notice ${tone}` }, heading, createElement("p", {}, text), action);
}

/**
 * @param {object} row
 * @param {string | number} row.key Identifies what `click` acts on.
 * @param {string} row.title
 * @param {(string | false | null | undefined)[]} [row.details]
 * @param {Child[]} row.aside
 * @param {() => unknown} [row.click]
 * @param {Child} [row.footer]
 * @returns {HTMLElement}
 */
export function createRow({ key, title, details = [], aside, click, footer }) {
  const columns = [
    createElement("span", {}, title, ...details.map((text) => text && createElement("small", {}, text))),
    createElement("span", {}, ...aside),
  ];
  const row = click
    ? createElement("button", { class: "row", type: "button", click }, ...columns)
    : createElement("div", { class: "row" }, ...columns);
  return createElement("li", { "data-key": key }, row, footer);
}

/**
 * @param {string} title
 * @param {Element[]} rows
 * @returns {Element[]} Nothing if there are no rows.
 */
export function createSection(title, rows) {
  const list = createElement("ul", { class: "card rows", "aria-label": title }, ...rows);
  return rows.length > 0 ? [createElement("h3", {}, title), list] : [];
}

/**
 * @param {Record<string, Child>} values Terms with an empty value are omitted.
 * @param {string} className
 * @returns {HTMLElement}
 */
export function createDescriptionList(values, className = "") {
  const children = Object.entries(values).flatMap(([term, value]) =>
    value ? [createElement("dt", {}, term), createElement("dd", {}, value)] : [],
  );
  return createElement("dl", { class: className }, ...children);
}

/**
 * @param {string} label
 * @param {IconName} icon
 * @param {() => unknown} click
 * @returns {HTMLElement} A button of the action bar.
 */
export function createAction(label, icon, click) {
  return createElement("button", { type: "button", click }, createIcon(icon), label);
}

/**
 * Offers `content` as a download.
 * @param {string} fileName
 * @param {BlobPart} content
 * @returns {void}
 */
export function saveFile(fileName, content) {
  const href = URL.createObjectURL(new Blob([content]));
  createElement("a", { href, download: fileName }).click();
  URL.revokeObjectURL(href);
}
