// Keeps a retry from paying twice, in the same form, in a new one, or after a reload.

import { createElement } from "../common/dom.js";
import { formatTime } from "../common/format.js";
import { ApiError, fetchOptionalJson } from "../common/http.js";

/** @import { Schemas } from "../common/http.js" */
/** @typedef {{submission: Schemas["SubmissionView"], entry?: Schemas["EntryView"]}} Attempt Pending if it has no entry. */

const ACKNOWLEDGED_KEY = "huddle-acknowledged";
const MAX_ACKNOWLEDGED_COUNT = 200;
const RETRY_WINDOW_MS = 3_600_000;
const RECENT_ENTRY_COUNT = 100;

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
      // A restored store knows the purchases of the lost one only by their entries.
      const isSale = entry.order_number && typeof entry.refunded_position !== "number";
      if (isSale && "purchase" in request && entry.amount === request.purchase.amount)
        return { submission: { id: getAttemptId(entry), request, state: "applied" }, entry };
      continue;
    }
    /** @type {Schemas["SubmissionView"] | undefined} */
    const submission = await fetchOptionalJson(`${groupPath}/submissions/${entry.submission_id}`);
    if (submission && getRepeatKey(submission.request) === getRepeatKey(request)) return { submission, entry };
  }
  return undefined;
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
   * Throws unless the user has confirmed a repeat of `attempt`.
   * @param {Attempt | undefined} attempt
   * @returns {void}
   */
  checkRepeat(attempt) {
    if (!attempt) return;
    const { submission, entry } = attempt;
    const confirmation = this.element.querySelector("input");
    if (confirmation?.checked && confirmation.value === submission.id)
      return acknowledgeSubmissions(entry ? [submission.id] : []);
    const checkbox = createElement("input", { type: "checkbox", value: submission.id });
    this.element.replaceChildren(createElement("label", { class: "choice" }, checkbox, "I want a second one"));
    this.element.hidden = false;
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
