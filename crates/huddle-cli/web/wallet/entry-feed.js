// The newest pages of a list of final entries.

import { ApiError, fetchJson } from "../common/http.js";

/** @import { Schemas } from "../common/http.js" */

const PAGE_SIZE = 30;

/**
 * Sets the `refunded_amount` that the node omits once the payer has had many later payments refunded.
 * @param {Schemas["EntryView"]} entry
 * @param {Schemas["EntryView"][]} entries They include every refund of `entry`.
 * @returns {void}
 */
export function completeRefundedAmount(entry, entries) {
  entry.refunded_amount ??= entries
    .filter((each) => each.refunded_position === entry.position && each.result === "applied")
    .reduce((sum, refund) => sum + (refund.amount ?? 0), 0);
}

export class EntryFeed {
  /** @type {Schemas["EntryView"][]} Newest first. */
  entries = [];
  hasOlderEntries = false;
  /** @type {ApiError | undefined} Why the node lacks the entries that precede `entries`. */
  gapError;

  #pageCount = 1;
  #path;
  #isSparse;
  #requestRefresh;

  /**
   * @param {string} path A route that returns an `EntryPage`.
   * @param {() => void} requestRefresh Leads to a call of `loadEntries`.
   * @param {{isSparse: boolean}} options Whether a page that is not the last can be short.
   */
  constructor(path, requestRefresh, { isSparse }) {
    this.#isSparse = isSparse;
    this.#path = path;
    this.#requestRefresh = requestRefresh;
  }

  /** @returns {Promise<void>} */
  async loadEntries() {
    const entries = [];
    let cursor = Number.MAX_SAFE_INTEGER;
    let gapError;
    try {
      for (let pageIndex = 0; pageIndex < this.#pageCount && cursor > 0; pageIndex++) {
        /** @type {Schemas["EntryPage"]} */
        const page = await fetchJson("GET", `${this.#path}?order=descending&limit=${PAGE_SIZE}&cursor=${cursor}`);
        entries.push(...page.entries);
        // A page is also short if it stops at a gap, and then the next one fails.
        if (!this.#isSparse && page.entries.length < PAGE_SIZE) pageIndex -= 1;
        cursor = page.next_cursor === cursor ? 0 : page.next_cursor;
      }
    } catch (error) {
      if (!(error instanceof ApiError && error.code === "log_unavailable")) throw error;
      gapError = error;
    }
    for (const entry of entries) completeRefundedAmount(entry, entries);
    Object.assign(this, { entries, gapError, hasOlderEntries: cursor > 0 && !gapError });
  }

  /** @returns {void} */
  loadOlderEntries() {
    this.#pageCount += 1;
    this.#requestRefresh();
  }
}
