// The newest pages of a list of final entries.

import { ApiError, fetchJson } from "../common/http.js";

/** @import { Schemas } from "../common/http.js" */

const PAGE_SIZE = 30;

export class EntryFeed {
  /** @type {Schemas["EntryView"][]} Newest first. */
  entries = [];
  hasOlderEntries = false;
  /** Whether the node has yet to fetch the entries that precede `entries`. */
  isIncomplete = false;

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
    let [cursor, isIncomplete] = [Number.MAX_SAFE_INTEGER, false];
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
      isIncomplete = error instanceof ApiError && error.code === "log_unavailable";
      if (!isIncomplete) throw error;
    }
    Object.assign(this, { entries, isIncomplete, hasOlderEntries: cursor > 0 && !isIncomplete });
  }

  /** @returns {void} */
  loadOlderEntries() {
    this.#pageCount += 1;
    this.#requestRefresh();
  }
}
