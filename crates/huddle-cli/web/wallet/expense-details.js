// What who-owes-whom does not hold of an expense: its paid shares, and how it ended.

import { fetchJson } from "../common/http.js";

/** @import { Schemas } from "../common/http.js" */
/** @import { Group } from "./group.js" */
/** @typedef {{reference: string, amount: number}} CancelledExpense */

/** Each costs one request when a screen opens. */
const MAX_DETAILED_EXPENSES = 100;
const CANCELLATION_PREFIX = "huddle-cancelled-expense:";

export class ExpenseDetails {
  /** @type {Schemas["PaymentRequestView"][]} This account's expenses and shares that are wholly paid or withdrawn, newest first. */
  endedExpenses = [];
  /** @type {Map<string, Schemas["Request"]>} By submission id, the requests of the final carried entries that cancel. */
  cancellations = new Map();
  /** @type {Map<string, Schemas["PaymentRequestView"]>} The open expenses by id, as first fetched. */
  #openExpenses = new Map();
  /** @type {Map<number, Schemas["PaymentRequestView"]>} By position. */
  #endedExpenses = new Map();

  /**
   * A failed read only leaves a row without its details.
   * @param {Group} group
   * @returns {Promise<void>}
   */
  async loadDetails(group) {
    const expenses = group.debts?.expenses ?? [];
    for (const { id, group_id: groupId, position } of expenses.slice(-MAX_DETAILED_EXPENSES)) {
      if (typeof position === "number")
        await loadOnce(this.#openExpenses, id, `/v1/groups/${groupId}/requests/${position}`);
    }
    const openIds = new Set(expenses.map(({ id }) => id));
    const ended = [...group.answeredRequests.values()].flatMap((request) =>
      request?.expense_id && !openIds.has(request.expense_id) ? request.position : [],
    );
    for (const position of ended) {
      // A pending answer has ended it, so the states of its shares are not final.
      if (this.#endedExpenses.get(position)?.shares.some(({ state }) => state === "unpaid"))
        this.#endedExpenses.delete(position);
      await loadOnce(this.#endedExpenses, position, `${group.path}/requests/${position}`);
    }
    this.endedExpenses = ended
      .sort((left, right) => right - left)
      .flatMap((position) => this.#endedExpenses.get(position) ?? []);
    for (const { kind, amount, submission_id: id } of group.history.entries) {
      if (kind !== "carried" || amount || !id || this.cancellations.has(id)) continue;
      const submission = await fetchJson("GET", `${group.path}/submissions/${id}`).catch(() => undefined);
      if (submission) this.cancellations.set(id, submission.request);
    }
  }

  /**
   * @param {Schemas["ExpenseView"]} expense
   * @returns {Schemas["ExpenseShareView"][]} The shares that are neither open nor declined.
   */
  listPaidShares({ id, open_shares: openShares, declined_shares: declinedShares }) {
    const unpaidKeys = [...openShares, ...declinedShares].map(({ debtor }) => debtor.key);
    return this.#openExpenses.get(id)?.shares.filter(({ debtor }) => !unpaidKeys.includes(debtor.key)) ?? [];
  }
}

/**
 * @template Key
 * @param {Map<Key, Schemas["PaymentRequestView"]>} cache
 * @param {Key} key
 * @param {string} path
 * @returns {Promise<void>}
 */
async function loadOnce(cache, key, path) {
  const request = cache.get(key) ?? (await fetchJson("GET", path).catch(() => undefined));
  if (request) cache.set(key, request);
}

/**
 * @param {Schemas["Request"] | undefined} request
 * @returns {{author: string, tag: string} | undefined} The expense that `request` cancels, if that has no position here.
 */
export function getCancelledOrigin(request) {
  const entry = /** @type {{action: unknown, origin: {author: string, tag: string}} | undefined} */ (
    request && "carry" in request ? request.carry.entry : undefined
  );
  return entry?.action === "cancel" ? entry.origin : undefined;
}

/**
 * Such a request holds neither the memo nor the amount, and a withdrawal removes the expense from every view.
 * @param {Schemas["Request"]} request
 * @param {CancelledExpense} expense
 * @returns {void}
 */
export function saveCancelledExpense(request, expense) {
  const origin = getCancelledOrigin(request);
  try {
    if (origin) localStorage.setItem(CANCELLATION_PREFIX + origin.tag, JSON.stringify(expense));
  } catch {
    // Its row then has no details.
  }
}

/**
 * @param {{tag: string}} origin
 * @returns {CancelledExpense | undefined}
 */
export function findCancelledExpense({ tag }) {
  try {
    return JSON.parse(localStorage.getItem(CANCELLATION_PREFIX + tag) ?? "null") ?? undefined;
  } catch {
    return undefined;
  }
}
