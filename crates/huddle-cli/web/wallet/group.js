// One group's live state, and the requests that change it.

import { formatMoney } from "../common/format.js";
import { fetchJson, sendRequest, waitForDelay } from "../common/http.js";

/** @import { Schemas } from "../common/http.js" */

const PAGE_SIZE = 30;
/** Other members' balances and the list of missing voters change with no line on the stream. */
const POLL_INTERVAL_MS = 2000;
const MIN_REFRESH_INTERVAL_MS = 100;

export class Group {
  /** @type {Schemas["Balance"]} */
  balance = { final: 0, pending_outgoing: 0, spendable: 0, is_current: false };
  /** @type {Schemas["MemberView"][]} */
  members = [];
  /** @type {Schemas["EntryView"][]} Newest first. */
  entries = [];
  hasOlderEntries = false;
  /** @type {Map<string, Schemas["SubmissionView"]>} The pending and the failed submissions, oldest first. */
  submissions = new Map();
  /** @type {Schemas["ForkProofView"][]} */
  forkProofs = [];
  /** @type {Schemas["PaymentRequestView"][]} */
  requests = [];

  #pageCount = 1;
  #abortController = new AbortController();
  #requestRefresh = () => {};

  /** @param {Schemas["Status"]} status */
  constructor(status) {
    this.status = status;
    this.path = `/v1/groups/${status.group_id}`;
  }

  /**
   * Keeps the state current until `stopUpdates`.
   * @param {() => void} onChange
   * @param {(error: unknown) => void} onError
   * @returns {Promise<void>}
   */
  async followUpdates(onChange, onError) {
    const { signal } = this.#abortController;
    void this.#followStream();
    while (!signal.aborted) {
      const refreshRequest = new Promise((resolve) => (this.#requestRefresh = () => resolve(undefined)));
      await this.#loadState().then(
        () => signal.aborted || onChange(),
        (error) => signal.aborted || onError(error),
      );
      await waitForDelay(MIN_REFRESH_INTERVAL_MS);
      await Promise.race([refreshRequest, waitForDelay(POLL_INTERVAL_MS)]);
    }
  }

  /** @returns {void} */
  stopUpdates() {
    this.#abortController.abort();
  }

  /** @returns {Promise<void>} */
  async #followStream() {
    const { signal } = this.#abortController;
    while (!signal.aborted) {
      try {
        const { body } = await sendRequest(`${this.path}/stream?cursor=${this.status.log_head.length}`, { signal });
        await body?.pipeTo(new WritableStream({ write: () => this.#requestRefresh() }));
      } catch {
        // The refresh reports the cause if it persists.
        this.#requestRefresh();
      }
      await waitForDelay(POLL_INTERVAL_MS);
    }
  }

  /** @returns {Promise<void>} */
  async #loadState() {
    // Submissions are read before entries, so one that becomes final in between is in both lists, not in neither.
    await this.#loadSubmissions();
    await this.#loadEntries();
    for (const entry of this.entries) this.submissions.delete(entry.submission_id ?? "");
    this.status = await fetchJson("GET", this.path);
    this.balance = await fetchJson("GET", `${this.path}/balance`);
    this.members = await fetchJson("GET", `${this.path}/members`);
    this.requests = await fetchJson("GET", `${this.path}/requests`);
    this.forkProofs = await fetchJson("GET", `${this.path}/fork-proofs`);
  }

  /** @returns {Promise<void>} */
  async #loadSubmissions() {
    /** @type {Schemas["SubmissionView"][]} */
    const pending = await fetchJson("GET", `${this.path}/submissions`);
    for (const submission of pending) this.submissions.set(submission.id, submission);
    for (const submission of [...this.submissions.values()]) {
      if (submission.state === "failed" || pending.includes(submission)) continue;
      /** @type {Schemas["SubmissionView"]} */
      const outcome = await fetchJson("GET", `${this.path}/submissions/${submission.id}`);
      if (outcome.state === "applied" || outcome.state === "rejected") this.submissions.delete(outcome.id);
      else this.submissions.set(outcome.id, outcome);
    }
  }

  /** @returns {Promise<void>} */
  async #loadEntries() {
    const entries = [];
    let cursorParameter = "";
    for (let pageIndex = 0; pageIndex < this.#pageCount; pageIndex++) {
      /** @type {Schemas["EntryPage"]} */
      const page = await fetchJson("GET", `${this.path}/entries?order=descending&limit=${PAGE_SIZE}${cursorParameter}`);
      entries.push(...page.entries);
      cursorParameter = `&cursor=${page.next_cursor}`;
      this.hasOlderEntries = page.entries.length === PAGE_SIZE;
    }
    this.entries = entries;
  }

  /** @returns {void} */
  loadOlderEntries() {
    this.#pageCount += 1;
    this.#requestRefresh();
  }

  /**
   * @param {string} id
   * @param {Schemas["Request"]} request
   * @returns {Promise<void>}
   */
  async submitRequest(id, request) {
    this.submissions.set(id, await fetchJson("PUT", `${this.path}/submissions/${id}`, request));
    this.#requestRefresh();
  }

  /**
   * @param {"sleep" | "wake" | "leave"} command
   * @returns {Promise<void>}
   */
  async sendCommand(command) {
    await fetchJson("POST", `${this.path}/${command}`);
    this.#requestRefresh();
  }

  /** @returns {Schemas["MemberView"] | undefined} */
  findOwnMember() {
    return this.members.find((member) => member.key === this.status.key);
  }

  /** @returns {Schemas["MemberView"][]} The members that can pay and be paid. */
  listOpenMembers() {
    return this.members.filter((member) => member.state === "voter" || member.state === "suspended");
  }

  /** @returns {boolean} Whether this account has joined and can still submit. */
  isOpen() {
    return ["voting", "resuming", "catching_up", "suspending", "asleep"].includes(this.status.phase);
  }

  /**
   * Returns the display name, with the account id unless the name is unique and cannot be mistaken for such a label.
   * @param {{id: number, name: string} | null | undefined} account
   * @returns {string}
   */
  formatAccount(account) {
    if (!account) return "a former member";
    /** @type {(name: string) => string} */
    const normalizeName = (name) =>
      name
        .normalize("NFKD")
        .toLowerCase()
        .replace(/[^\p{L}\p{N}]/gu, "");
    const name = normalizeName(account.name);
    const isShared = this.members.some((member) => member.id !== account.id && normalizeName(member.name) === name);
    return isShared || !name || account.name.includes("@") ? `${account.name} @${account.id}`.trim() : account.name;
  }

  /**
   * @param {string} key
   * @returns {string}
   */
  formatKey(key) {
    return this.formatAccount(this.members.find((member) => member.key === key));
  }

  /**
   * @param {number} amount
   * @returns {string}
   */
  formatMoney(amount) {
    return formatMoney(amount, this.status.settings);
  }
}
