// Draws the gossip DAG: one row per voter, and each event to the right of its parents.

/** @import { Schemas } from "../common/http.js" */
/** @typedef {{event: Schemas["EventView"], depth: number}} Vertex */
/** @typedef {(vertex: Vertex) => [x: number, y: number]} LocateVertex */

const LABEL_WIDTH = 64;
const RIGHT_MARGIN = 16;
const VISIBLE_DEPTH = 60;
const MIN_LABELED_ROW_HEIGHT = 11;
/** Large groups have dozens of parents per event; only the nearest are drawn. */
const MAX_DRAWN_PARENTS = 3;

export class DagView {
  /** @type {Map<string, Vertex & {parentKeys: string[]}>} Keyed by "voter,sequence". */
  #vertices = new Map();
  #maxDepth = 0;
  /** The depth at the right edge, which follows `#maxDepth` smoothly. */
  #scrollDepth = 0;
  #frameId = 0;
  #canvas;

  /** @param {HTMLCanvasElement} canvas */
  constructor(canvas) {
    this.#canvas = canvas;
  }

  /**
   * @param {Schemas["EventView"][]} events Oldest first.
   * @returns {void}
   */
  showEvents(events) {
    const previous = this.#vertices;
    const baseDepth = this.#maxDepth;
    this.#vertices = new Map();
    /** @type {(key: string) => number} */
    const getDepth = (key) => (this.#vertices.get(key) ?? previous.get(key))?.depth ?? 0;
    for (const event of events) {
      const key = [event.voter, event.sequence].join();
      const parentKeys = event.parents
        .map((parent) => parent.join())
        .sort((left, right) => getDepth(right) - getDepth(left));
      const depth = getDepth(key) || (getDepth(parentKeys[0] ?? "") || baseDepth) + 1;
      this.#vertices.set(key, { event, depth, parentKeys: parentKeys.slice(0, MAX_DRAWN_PARENTS) });
    }
    this.#maxDepth = Math.max(0, ...[...this.#vertices.values()].map((vertex) => vertex.depth));
    if (previous.size === 0 || matchMedia("(prefers-reduced-motion)").matches) this.#scrollDepth = this.#maxDepth;
    cancelAnimationFrame(this.#frameId);
    this.#drawFrame();
  }

  /** @returns {void} */
  #drawFrame() {
    const { clientWidth: width, clientHeight: height } = this.#canvas;
    this.#canvas.width = width * devicePixelRatio;
    this.#canvas.height = height * devicePixelRatio;
    const context = this.#canvas.getContext("2d");
    if (!context) return;
    context.scale(devicePixelRatio, devicePixelRatio);
    this.#scrollDepth += (this.#maxDepth - this.#scrollDepth) * 0.12;

    const vertices = [...this.#vertices.values()];
    const names = [...new Set(vertices.map(({ event }) => event.name))].sort();
    const rowHeight = height / names.length;
    const heldDepth = this.#maxDepth - Math.min(...vertices.map((vertex) => vertex.depth));
    const columnWidth = (width - LABEL_WIDTH - RIGHT_MARGIN) / Math.min(VISIBLE_DEPTH, heldDepth + 1);
    /** @type {LocateVertex} */
    const locateVertex = ({ event, depth }) => [
      width - RIGHT_MARGIN - (this.#scrollDepth - depth) * columnWidth,
      (names.indexOf(event.name) + 0.5) * rowHeight,
    ];
    this.#drawEdges(context, locateVertex);
    this.#drawVertices(context, locateVertex, Math.min(6, Math.max(2, rowHeight / 2)));
    context.clearRect(0, 0, LABEL_WIDTH, height);
    this.#drawLabels(context, names, rowHeight);
    if (Math.abs(this.#maxDepth - this.#scrollDepth) > 0.01)
      this.#frameId = requestAnimationFrame(() => this.#drawFrame());
  }

  /**
   * @param {CanvasRenderingContext2D} context
   * @param {LocateVertex} locateVertex
   * @returns {void}
   */
  #drawEdges(context, locateVertex) {
    context.beginPath();
    for (const vertex of this.#vertices.values()) {
      for (const parent of vertex.parentKeys.flatMap((key) => this.#vertices.get(key) ?? [])) {
        context.moveTo(...locateVertex(vertex));
        context.lineTo(...locateVertex(parent));
      }
    }
    context.strokeStyle = this.#getColor("border");
    context.stroke();
  }

  /**
   * @param {CanvasRenderingContext2D} context
   * @param {LocateVertex} locateVertex
   * @param {number} maxRadius
   * @returns {void}
   */
  #drawVertices(context, locateVertex, maxRadius) {
    const colors = {
      ordered: this.#getColor("final"),
      live: this.#getColor("pending"),
      empty: this.#getColor("surface"),
    };
    context.lineWidth = maxRadius / 4;
    for (const vertex of this.#vertices.values()) {
      const { is_ordered: isOrdered, entry_count: entryCount } = vertex.event;
      context.beginPath();
      context.arc(...locateVertex(vertex), entryCount > 0 ? maxRadius : maxRadius / 2, 0, 2 * Math.PI);
      context.fillStyle = isOrdered ? colors.ordered : colors.empty;
      context.strokeStyle = isOrdered ? colors.ordered : colors.live;
      context.fill();
      context.stroke();
    }
  }

  /**
   * @param {CanvasRenderingContext2D} context
   * @param {string[]} names
   * @param {number} rowHeight
   * @returns {void}
   */
  #drawLabels(context, names, rowHeight) {
    const stride = Math.ceil(MIN_LABELED_ROW_HEIGHT / rowHeight);
    context.font = "12px system-ui, sans-serif";
    context.textBaseline = "middle";
    context.fillStyle = this.#getColor("muted");
    for (const [index, name] of names.entries()) {
      if (index % stride === Math.floor(stride / 2)) context.fillText(name, 0, (index + 0.5) * rowHeight, LABEL_WIDTH);
    }
  }

  /**
   * @param {string} name
   * @returns {string}
   */
  #getColor(name) {
    return getComputedStyle(this.#canvas).getPropertyValue(`--${name}`);
  }
}
