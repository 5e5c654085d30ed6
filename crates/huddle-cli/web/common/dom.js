// DOM construction. Strings always become text nodes, so no user's text is ever parsed as HTML.

/** @typedef {Node | string | false | null | undefined} Child */
/** @typedef {Record<string, string | number | boolean | (() => unknown)>} Attributes */

/**
 * @template {Element} T
 * @param {T} element
 * @param {Attributes} attributes A function becomes the listener of the event that its key names.
 * @param {Child[]} children
 * @returns {T}
 */
function populateElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === "function") element.addEventListener(name, () => value());
    else if (typeof value === "boolean") element.toggleAttribute(name, value);
    else element.setAttribute(name, String(value));
  }
  for (const child of children) {
    if (child) element.append(child);
  }
  return element;
}

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Attributes} attributes
 * @param {Child[]} children
 * @returns {HTMLElementTagNameMap[Tag]}
 */
export function createElement(tag, attributes = {}, ...children) {
  return populateElement(document.createElement(tag), attributes, children);
}

/**
 * @param {keyof SVGElementTagNameMap} tag
 * @param {Attributes} attributes
 * @param {Child[]} children
 * @returns {SVGElement}
 */
export function createSvgElement(tag, attributes, ...children) {
  return populateElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

/**
 * @param {string} label
 * @param {() => unknown} click
 * @param {string} className
 * @returns {HTMLButtonElement}
 */
export function createButton(label, click, className = "") {
  return createElement("button", { type: "button", class: className, click }, label);
}

/**
 * @param {string} id
 * @returns {HTMLElement}
 */
export function getElement(id) {
  const element = document.getElementById(id);
  if (!element) throw new Error(`no element has the id ${id}`);
  return element;
}

/**
 * Replaces the children of `target`. Unchanged children stay, and so keep their focus and their listeners:
 * whatever a listener captures must show in the child's text or attributes.
 * @param {string | Element} target An element or its id.
 * @param {(Element | false | null | undefined)[]} elements
 * @returns {void}
 */
export function updateChildren(target, elements) {
  const parent = typeof target === "string" ? getElement(target) : target;
  const obsolete = new Set(parent.children);
  const children = elements.flatMap((element) => {
    if (!element) return [];
    const child = [...obsolete].find((candidate) => candidate.isEqualNode(element)) ?? element;
    obsolete.delete(child);
    return [child];
  });
  for (const child of obsolete) child.remove();
  for (const [index, child] of children.entries()) {
    if (parent.children[index] !== child) parent.insertBefore(child, parent.children[index] ?? null);
  }
}
