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
  #requestRefresh;

  /**
   * @param {string} path A route that returns an `EntryPage`.
   * @param {() => void} requestRefresh Leads to a call of `loadEntries`.
   */
  constructor(path, requestRefresh) {
    this.#path = path;
    this.#requestRefresh = requestRefresh;
  }

  /** @returns {Promise<void>} */
  async loadEntries() {
    const entries = [];
    let [cursorParameter, isIncomplete] = ["", false];
    try {
      while (entries.length < this.#pageCount * PAGE_SIZE) {
        /** @type {Schemas["EntryPage"]} */
        const page = await fetchJson("GET", `${this.#path}?order=descending&limit=${PAGE_SIZE}${cursorParameter}`);
        if (page.entries.length === 0) break;
        entries.push(...page.entries);
        cursorParameter = `&cursor=${page.next_cursor}`;
      }
    } catch (error) {
      isIncomplete = error instanceof ApiError && error.code === "log_unavailable";
      if (!isIncomplete) throw error;
    }
    Object.assign(this, { entries, isIncomplete, hasOlderEntries: entries.length >= this.#pageCount * PAGE_SIZE });
  }

  /** @returns {void} */
  loadOlderEntries() {
    this.#pageCount += 1;
    this.#requestRefresh();
  }
}
