// Line charts with one point per second.

import { createSvgElement, getElement } from "../common/dom.js";

const PLOT = { left: 68, right: 552, top: 14, bottom: 118 };
const MIN_SPAN_S = 30;

/**
 * @param {string} id The SVG element to fill.
 * @param {(number | undefined)[][]} series Oldest value first; `undefined` leaves a gap.
 * @param {number} maximum The top of the vertical axis.
 * @param {string} unit
 * @returns {void}
 */
export function drawChart(id, series, maximum, unit) {
  const spanS = Math.max(MIN_SPAN_S, ...series.map((values) => values.length));
  /** @type {(ageS: number) => number} */
  const getX = (ageS) => PLOT.right - (ageS / spanS) * (PLOT.right - PLOT.left);
  /** @type {(value: number) => number} */
  const getY = (value) => PLOT.bottom - (Math.min(value, maximum) / maximum) * (PLOT.bottom - PLOT.top);
  const grid = [0, maximum / 2, maximum].flatMap((value) => [
    createSvgElement("line", { x1: PLOT.left, x2: PLOT.right, y1: getY(value), y2: getY(value) }),
    createSvgElement("text", { x: PLOT.left - 6, y: getY(value) + 4, "text-anchor": "end" }, `${value}${unit}`),
  ]);
  const paths = series.map((values) => {
    const commands = values.map((value, index) => {
      if (value === undefined) return "";
      return `${values[index - 1] === undefined ? "M" : "L"}${getX(values.length - 1 - index)} ${getY(value)}h0`;
    });
    return createSvgElement("path", { d: commands.join("") });
  });
  getElement(id).replaceChildren(
    ...grid,
    createSvgElement("text", { x: PLOT.left, y: PLOT.bottom + 17 }, `${spanS} s ago`),
    createSvgElement("text", { x: PLOT.right, y: PLOT.bottom + 17, "text-anchor": "end" }, "now"),
    ...paths,
  );
}
