// Keeps a retry from paying twice, in the same form, in a new one, or after a reload.

import { createElement } from "../common/dom.js";
import { formatTime } from "../common/format.js";
import { ApiError, fetchJson, fetchOptionalJson } from "../common/http.js";
import { waitForCurrentBalance } from "./tickets.js";

/** @import { Schemas } from "../common/http.js" */
/** @typedef {{submission: Schemas["SubmissionView"], entry?: Schemas["EntryView"]}} Attempt Pending if it has no entry. */

const ACKNOWLEDGED_KEY = "huddle-acknowledged";
const MAX_ACKNOWLEDGED_COUNT = 200;
const RETRY_WINDOW_MS = 3_600_000;
const RECENT_ENTRY_COUNT = 100;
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
 * @returns {string | undefined} What a retry has in common with `request`. Nothing if a repeat is harmless.
 */
function getRepeatKey(request) {
  if ("transfer" in request) return `transfer ${request.transfer.payee} ${request.transfer.amount}`;
  if ("purchase" in request) return `purchase ${request.purchase.amount}`;
  if ("deposit" in request) return `deposit ${request.deposit.account} ${request.deposit.amount}`;
  if ("refund" in request) return `refund ${request.refund.position} ${request.refund.amount}`;
  if ("request_payment" in request) return `request ${request.request_payment.payer} ${request.request_payment.amount}`;
  return "split" in request ? `split ${request.split.total}` : undefined;
}

/**
 * @param {Schemas["EntryView"]} entry
 * @returns {string}
 */
export function getAttemptId(entry) {
  return entry.submission_id ?? `entry:${entry.position}:${entry.unix_time_ms}`;
}

/**
 * Finds a submission like `request` that is pending, or was recently applied and is not acknowledged. It asks the node,
 * because a restart moves the wallet to an origin with empty storage.
 * @param {string} groupPath
 * @param {Schemas["Request"]} request
 * @returns {Promise<Attempt | undefined>}
 */
export async function findEarlierAttempt(groupPath, request) {
  const key = getRepeatKey(request);
  if (!key) return undefined;
  // The pending list is read first, so that a submission which becomes final in between is among the entries.
  /** @type {Schemas["SubmissionView"][] | undefined} */
  const submissions = await fetchOptionalJson(`${groupPath}/submissions`);
  const pending = submissions?.findLast((each) => getRepeatKey(each.request) === key);
  if (pending) return { submission: pending };
  const acknowledgedIds = listAcknowledgedIds();
  return findAppliedAttempt(
    groupPath,
    request,
    (entry) => Date.now() - entry.unix_time_ms < RETRY_WINDOW_MS && !acknowledgedIds.includes(getAttemptId(entry)),
  );
}

/**
 * @param {string} groupPath
 * @param {Schemas["Request"]} request
 * @param {(entry: Schemas["EntryView"]) => boolean} isCandidate
 * @returns {Promise<Attempt | undefined>} The newest applied submission like `request` whose entry is a candidate.
 */
export async function findAppliedAttempt(groupPath, request, isCandidate) {
  /** @type {Schemas["EntryPage"] | undefined} */
  const page = await fetchOptionalJson(`${groupPath}/entries?order=descending&limit=${RECENT_ENTRY_COUNT}`);
  for (const entry of page?.entries ?? []) {
    if (entry.result !== "applied" || !isCandidate(entry)) continue;
    if (!entry.submission_id) {
      // A restored store knows the submissions of the lost one only by their entries.
      if (await isEntryOfRequest(groupPath, entry, request))
        return { submission: { id: getAttemptId(entry), request, state: "applied" }, entry };
      continue;
    }
    /** @type {Schemas["SubmissionView"] | undefined} */
    const submission = await fetchOptionalJson(`${groupPath}/submissions/${entry.submission_id}`);
    if (submission && getRepeatKey(submission.request) === getRepeatKey(request)) return { submission, entry };
  }
  return undefined;
}

/**
 * @param {string} groupPath
 * @param {Schemas["EntryView"]} entry An applied entry with no submission.
 * @param {Schemas["Request"]} request
 * @returns {Promise<boolean>} Whether this account submitted `entry` with the repeat key of `request`.
 */
async function isEntryOfRequest(groupPath, entry, request) {
  const key = getRepeatKey(request);
  if (!(await listPossibleRequests(groupPath, entry)).some((each) => getRepeatKey(each) === key)) return false;
  /** @type {Schemas["Status"]} */
  const status = await fetchJson("GET", groupPath);
  return entry.account?.key === status.key;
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

/**
 * @param {string} groupPath
 * @returns {Promise<boolean>} Whether the store was lost or restored, and the node has yet to fetch the log.
 */
async function isHistoryIncomplete(groupPath) {
  /** @type {Schemas["Status"] | undefined} */
  const status = await fetchOptionalJson(groupPath);
  return status?.is_current ? status.phase === "catching_up" : Boolean(status?.store_notice);
}

/** The attempts of one form, of which at most one takes effect. */
export class FormAttempts {
  /** Part of the form. It asks whether a repeat is intended. */
  element = createElement("div", { class: "field", hidden: true });

  #id = crypto.randomUUID();
  #wasSent = false;
  #groupPath;

  /** @param {string} groupPath */
  constructor(groupPath) {
    this.#groupPath = groupPath;
  }

  /**
   * Replaces the id if its submission has ended with no effect.
   * @returns {Promise<boolean>} Whether an earlier attempt of this form is pending or applied.
   */
  async resolveLastAttempt() {
    if (!this.#wasSent) return false;
    /** @type {Schemas["SubmissionView"] | undefined} */
    const submission = await fetchOptionalJson(`${this.#groupPath}/submissions/${this.#id}`);
    if (submission?.state === "pending" || submission?.state === "applied") return true;
    if (submission) this.#id = crypto.randomUUID();
    return false;
  }

  /**
   * Shows a checkbox for `id`, unless the user has checked it.
   * @param {string} id
   * @param {string} label
   * @returns {boolean} Whether it is checked.
   */
  #requestConfirmation(id, label) {
    const confirmation = this.element.querySelector("input");
    // The question about a known attempt follows that about the history, so its answer covers both.
    if (confirmation?.checked && [confirmation.value, INCOMPLETE_HISTORY_ID].includes(id)) return true;
    const checkbox = createElement("input", { type: "checkbox", value: id });
    this.element.replaceChildren(createElement("label", { class: "choice" }, checkbox, label));
    this.element.hidden = false;
    return false;
  }

  /**
   * Throws if the node may lack an earlier attempt like `request`, unless the user has accepted that.
   * @param {Schemas["Request"]} request
   * @returns {Promise<void>}
   */
  async checkHistory(request) {
    if (!getRepeatKey(request) || !(await isHistoryIncomplete(this.#groupPath))) return;
    await waitForCurrentBalance(this.#groupPath);
    if (!(await isHistoryIncomplete(this.#groupPath))) return;
    if (this.#requestConfirmation(INCOMPLETE_HISTORY_ID, "I have not sent this before")) return;
    throw new Error("This device was restored and has not caught up, so it cannot tell whether you already sent this.");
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
    throw new Error(`${outcome} on ${formatTime(entry.unix_time_ms)}. This would be a second one.`);
  }

  /**
   * @template T
   * @param {(id: string) => Promise<T>} submit
   * @returns {Promise<T>}
   */
  sendAttempt(submit) {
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
