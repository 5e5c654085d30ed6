// Keeps a retry from paying twice, in the same form, in a new one, or after a reload.

import { createElement } from "../common/dom.js";
import { formatTime } from "../common/format.js";
import { ApiError, fetchJson, fetchOptionalJson, waitForDelay } from "../common/http.js";
import { getState } from "./states.js";

/** @import { Schemas } from "../common/http.js" */
/**
 * Pending if it has no entry.
 * @typedef {{submission: Schemas["SubmissionView"], entry?: Schemas["EntryView"], isAtOtherStall?: boolean,
 *   isSigned?: boolean}} Attempt
 */

const ACKNOWLEDGED_KEY = "huddle-acknowledged";
const MAX_ACKNOWLEDGED_COUNT = 200;
const PAGE_SIZE = 1000;
const HISTORY_TIMEOUT_MS = 5000;
const HISTORY_POLL_INTERVAL_MS = 200;
const INCOMPLETE_HISTORY_ID = "incomplete-history";

/** @returns {string[]} The ids of the latest submissions whose outcome this browser has shown. */
export function listAcknowledgedIds() {
  return JSON.parse(localStorage.getItem(ACKNOWLEDGED_KEY) ?? "[]");
}

/**
 * @param {string[]} ids
 * @returns {void}
 */
export function acknowledgeSubmissions(ids) {
  const allIds = [...listAcknowledgedIds().filter((id) => !ids.includes(id)), ...ids];
  localStorage.setItem(ACKNOWLEDGED_KEY, JSON.stringify(allIds.slice(-MAX_ACKNOWLEDGED_COUNT)));
}

/**
 * @param {Schemas["Request"]} request
 * @returns {string | undefined} What a retry has in common with `request`, ending in the amount. Nothing if a repeat is harmless.
 */
function getRepeatKey(request) {
  if ("transfer" in request) return `transfer ${request.transfer.payee} ${request.transfer.amount}`;
  if ("purchase" in request) return `purchase ${request.purchase.amount}`;
  if ("deposit" in request) return `deposit ${request.deposit.account} ${request.deposit.amount}`;
  if ("refund" in request) return `refund ${request.refund.position} ${request.refund.amount}`;
  if ("request_payment" in request) return `request ${request.request_payment.payer} ${request.request_payment.amount}`;
  const total = getExpenseTotal(request);
  return total === undefined ? undefined : `split ${total}`;
}

/**
 * @param {Schemas["Request"]} request
 * @returns {number | undefined} The total, if `request` is a split among listed participants.
 */
export function getExpenseTotal(request) {
  if ("split" in request) return request.split.total;
  return "split_with_guests" in request ? request.split_with_guests.total : undefined;
}

/**
 * @param {Schemas["EntryView"]} entry
 * @returns {string}
 */
export function getAttemptId(entry) {
  return entry.submission_id ?? `entry:${entry.position}:${entry.unix_time_ms}`;
}

/**
 * @param {unknown} error
 * @returns {boolean} Whether `error` says that the node may lack an entry that this account submitted.
 */
export function isIncompleteHistoryError(error) {
  return error instanceof ApiError && error.code === "log_unavailable";
}

/**
 * Finds the newest submission like `request`, if it is pending, or applied and not acknowledged. Its age is ignored,
 * because an entry's time comes from other devices' clocks. It asks the node, because a restart moves the wallet to an
 * origin with empty storage.
 * @param {string} groupPath
 * @param {Schemas["Request"]} request
 * @param {string[]} unconfirmedIds These count as not acknowledged.
 * @returns {Promise<Attempt | undefined>}
 */
async function fetchEarlierAttempt(groupPath, request, unconfirmedIds = []) {
  const key = getRepeatKey(request);
  if (!key) return undefined;
  // The pending list is read first, so that a submission which becomes final in between is among the entries.
  /** @type {Schemas["SubmissionView"][] | undefined} */
  const submissions = await fetchOptionalJson(`${groupPath}/submissions`);
  const pending = submissions?.findLast((each) => getRepeatKey(each.request) === key);
  if (pending) return { submission: pending };
  const applied = await findAppliedAttempt(groupPath, request);
  const confirmedIds = listAcknowledgedIds().filter((id) => !unconfirmedIds.includes(id));
  return applied && !confirmedIds.includes(applied.submission.id) ? applied : undefined;
}

/**
 * Like `fetchEarlierAttempt`, for an applied purchase at one of `otherStallPaths`. The node itself refuses a purchase
 * while one is pending there. A replaced stall may never serve its history again, so an incomplete one is an error only
 * until the first order at `groupPath`.
 * @param {string} groupPath
 * @param {string[]} otherStallPaths
 * @param {Schemas["Request"]} request
 * @returns {Promise<Attempt | undefined>}
 */
async function fetchOtherStallAttempt(groupPath, otherStallPaths, request) {
  let historyError;
  for (const path of otherStallPaths) {
    try {
      const attempt = await fetchEarlierAttempt(path, request);
      if (attempt?.entry) return { ...attempt, isAtOtherStall: true };
    } catch (error) {
      if (!(error instanceof ApiError)) throw error;
      historyError = new ApiError({ code: "log_unavailable", message: error.message, retryable: true });
    }
  }
  if (!historyError) return undefined;
  for await (const entry of iterateSubmittedEntries(groupPath)) if (entry.order_number) return undefined;
  throw historyError;
}

/**
 * Throws `log_unavailable` if the node may lack an entry of a lost store.
 * @param {string} groupPath
 * @returns {AsyncGenerator<Schemas["EntryView"]>} The entries that this account submitted, newest first.
 */
async function* iterateSubmittedEntries(groupPath) {
  for (let cursor = Number.MAX_SAFE_INTEGER; cursor > 0;) {
    const path = `${groupPath}/submitted-entries?order=descending&limit=${PAGE_SIZE}&cursor=${cursor}`;
    /** @type {Schemas["EntryPage"] | undefined} */
    const page = await fetchJson("GET", path).catch((error) => {
      if (!(error instanceof ApiError && error.code === "unknown_group")) throw error;
    });
    if (!page || page.next_cursor === cursor) return;
    yield* page.entries;
    cursor = page.next_cursor;
  }
}

/**
 * Throws like `iterateSubmittedEntries`.
 * @param {string} groupPath
 * @param {Schemas["Request"]} request
 * @param {(entry: Schemas["EntryView"]) => boolean} isCandidate
 * @returns {Promise<Attempt | undefined>} The newest applied submission like `request` whose entry is a candidate.
 */
export async function findAppliedAttempt(groupPath, request, isCandidate = () => true) {
  const key = getRepeatKey(request);
  const isPaymentRequest = getExpenseTotal(request) !== undefined || "request_payment" in request;
  for await (const entry of iterateSubmittedEntries(groupPath)) {
    const isComparable = isPaymentRequest ? entry.kind === "request" : key?.endsWith(` ${entry.amount}`);
    if (entry.result !== "applied" || !isComparable || !isCandidate(entry)) continue;
    /** @type {Schemas["SubmissionView"] | undefined} */
    const submission = entry.submission_id
      ? await fetchOptionalJson(`${groupPath}/submissions/${entry.submission_id}`)
      : undefined;
    // A restored store knows the submissions of the lost one only by their entries.
    const requests = submission ? [submission.request] : await listPossibleRequests(groupPath, entry);
    if (requests.some((each) => getRepeatKey(each) === key))
      return { submission: submission ?? { id: getAttemptId(entry), request, state: "applied" }, entry };
  }
  return undefined;
}

/**
 * @param {string} groupPath
 * @param {Schemas["EntryView"]} entry
 * @returns {Promise<Schemas["Request"][]>} The requests that yield `entry`, with only the fields of their repeat keys.
 */
async function listPossibleRequests(groupPath, entry) {
  const [amount, party] = [entry.amount ?? 0, entry.counterparty?.key ?? ""];
  if (typeof entry.refunded_position === "number") return [{ refund: { position: entry.refunded_position, amount } }];
  if (entry.kind === "deposit") return [{ deposit: { account: party, amount } }];
  if (entry.kind === "transfer") {
    const payment = { payee: party, amount };
    return entry.order_number ? [{ transfer: payment }, { purchase: payment }] : [{ transfer: payment }];
  }
  if (entry.kind !== "request") return [];
  /** @type {Schemas["PaymentRequestView"]} */
  const { total, shares } = await fetchJson("GET", `${groupPath}/requests/${entry.position}`);
  const payer = shares.length === 1 ? shares[0]?.debtor.key : undefined;
  const split = { split: { total: total ?? amount, participants: [] } };
  return payer ? [split, { request_payment: { payer, amount } }] : [split];
}

/** The attempts of one form, of which at most one takes effect. */
export class FormAttempts {
  /** Part of the form. It asks whether a repeat is intended. */
  element = createElement("div", { class: "field", hidden: true });

  /** @type {string} */
  #id = crypto.randomUUID();
  #wasSent = false;
  /** @type {string | undefined} The value of the checkbox, if it was checked when the form was last submitted. */
  #confirmedId;
  #groupPath;
  #unconfirmedIds;
  #otherStallPaths;

  /**
   * @param {string} groupPath
   * @param {object} options
   * @param {string[]} [options.unconfirmedIds] The submissions that the user had not seen as final when the form opened.
   * @param {string[]} [options.otherStallPaths] The other stalls at which the same order may have been paid.
   */
  constructor(groupPath, { unconfirmedIds = [], otherStallPaths = [] }) {
    this.#unconfirmedIds = unconfirmedIds;
    this.#otherStallPaths = otherStallPaths;
    this.#groupPath = groupPath;
  }

  /**
   * Replaces the id if its submission has no effect. That includes a withdrawn one, because no other store has this id.
   * @returns {Promise<boolean>} Whether an earlier attempt of this form is pending or applied.
   */
  async resolveLastAttempt() {
    if (!this.#wasSent) return false;
    /** @type {Schemas["SubmissionView"] | undefined} */
    const submission = await fetchOptionalJson(`${this.#groupPath}/submissions/${this.#id}`);
    if (submission && ["pending", "applied"].includes(getState(submission))) return true;
    if (submission) [this.#id, this.#wasSent] = [crypto.randomUUID(), false];
    return false;
  }

  /**
   * Shows a checkbox for `id`, unless the user checked it before submitting the form.
   * @param {string} id
   * @param {string} label
   * @returns {boolean} Whether it is checked.
   */
  #requestConfirmation(id, label) {
    // The question about a known attempt follows that about the history, so its answer covers both.
    if (this.#confirmedId && [this.#confirmedId, INCOMPLETE_HISTORY_ID].includes(id)) return true;
    if (this.element.querySelector("input")?.value === id) return false;
    this.#showChoices("checkbox", { [id]: label });
    return false;
  }

  /**
   * @param {"checkbox" | "radio"} type
   * @param {Record<string, string>} labels By the value that each choice confirms.
   * @returns {void}
   */
  #showChoices(type, labels) {
    const inputs = Object.keys(labels).map((value) => createElement("input", { type, value, name: "confirmation" }));
    this.element.replaceChildren(
      ...inputs.map((input) => createElement("label", { class: "choice" }, input, labels[input.value])),
    );
    this.element.hidden = false;
    const form = inputs[0]?.form;
    if (form) form.onsubmit = () => void (this.#confirmedId = inputs.find((input) => input.checked)?.value);
  }

  /**
   * Finds an earlier attempt like `request`. If the node may lack one, this waits up to `HISTORY_TIMEOUT_MS` for its
   * history, and then throws, unless the user has accepted that.
   * @param {Schemas["Request"]} request
   * @param {() => Promise<void>} [startCatchUp] Makes the node fetch the history.
   * @returns {Promise<Attempt | undefined>}
   */
  async findEarlierAttempt(request, startCatchUp) {
    for (let elapsedMs = 0; elapsedMs < HISTORY_TIMEOUT_MS; elapsedMs += HISTORY_POLL_INTERVAL_MS) {
      try {
        const attempt = await fetchEarlierAttempt(this.#groupPath, request, this.#unconfirmedIds);
        return attempt ?? (await fetchOtherStallAttempt(this.#groupPath, this.#otherStallPaths, request));
      } catch (error) {
        if (!isIncompleteHistoryError(error)) throw error;
      }
      if (elapsedMs === 0) await startCatchUp?.();
      await waitForDelay(HISTORY_POLL_INTERVAL_MS);
    }
    if (this.#requestConfirmation(INCOMPLETE_HISTORY_ID, "I have not sent this before")) {
      /** @type {Schemas["Status"] | undefined} */
      const status = await fetchOptionalJson(this.#groupPath);
      // Without the prefix, the node would wait for the history. An id that was sent may still execute, so it stays.
      if (status?.new_id_prefix && !this.#wasSent) this.#id = status.new_id_prefix + crypto.randomUUID();
      return undefined;
    }
    throw new Error(
      "This device has yet to fetch its earlier payments, so it cannot tell whether you already sent this.",
    );
  }

  /**
   * Throws unless the user has confirmed a repeat of `attempt`.
   * @param {Attempt | undefined} attempt
   * @returns {void}
   */
  checkRepeat(attempt) {
    if (!attempt) return;
    const { submission, entry } = attempt;
    if (this.#requestConfirmation(submission.id, "I want a second one"))
      return acknowledgeSubmissions(entry ? [submission.id] : []);
    if (!entry) throw new Error("The first attempt is pending, and may still complete. This would be a second one.");
    const outcome =
      entry.order_number && typeof entry.refunded_position !== "number"
        ? `You already paid this as order ${entry.order_number}`
        : "The first attempt went through";
    const location = attempt.isAtOtherStall ? " at this vendor’s other stall" : "";
    throw new Error(`${outcome}${location} on ${formatTime(entry.unix_time_ms)}. This would be a second one.`);
  }

  /**
   * Throws until the user has said whether a purchase repeats the pending one `id`.
   * @param {string} id
   * @param {string} question
   * @returns {boolean} Whether it is a further order.
   */
  askForFurtherOrder(id, question) {
    const retryId = `retry:${id}`;
    if (this.#confirmedId === id || this.#confirmedId === retryId) return this.#confirmedId === id;
    if (this.element.querySelector("input")?.value !== retryId)
      this.#showChoices("radio", { [retryId]: "It is the same order", [id]: "I want a second one" });
    throw new Error(question);
  }

  /**
   * Throws `warning`, unless there is none or the user has confirmed it.
   * @param {string | undefined} warning
   * @param {string} label The text of the checkbox.
   * @returns {void}
   */
  checkWarning(warning, label = "Add it anyway") {
    if (warning && !this.#requestConfirmation(warning, label)) throw new Error(warning);
  }

  /**
   * Calls `submit`, unless the user has closed the form during its checks.
   * @template T
   * @param {(id: string) => Promise<T>} submit
   * @returns {Promise<T>}
   */
  sendAttempt(submit) {
    if (!this.element.closest("dialog")?.open) return Promise.reject(new Error("The form is closed."));
    this.#wasSent = true;
    return submit(this.#id).catch((cause) => {
      if (!(cause instanceof ApiError) || cause.code === "not_synced") {
        const reason = cause instanceof ApiError ? "The disk failed" : "The node is not reachable";
        throw new Error(`${reason}, and this attempt may still complete. Sending this form again is safe.`, { cause });
      }
      if (cause.code !== "submission_id_conflict") throw cause;
      const text = "The first attempt is pending or went through, so it cannot be changed. Close this form to see it.";
      throw new Error(text, { cause });
    });
  }
}
