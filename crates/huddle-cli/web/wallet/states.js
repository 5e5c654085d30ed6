// How the wallet names the state of a payment, and the reason for it.

import { formatCode } from "../common/format.js";
import { createBadge } from "./components.js";

/** @import { Schemas } from "../common/http.js" */

/** @typedef {Schemas["SubmissionState"] | "withdrawn"} State Here `pending` excludes a withdrawn submission. */
/** @typedef {Omit<Schemas["SubmissionView"], "state"> & {state: State}} Submission */

/** @type {Record<State, Parameters<typeof createBadge>[0]>} */
const STATE_BADGES = {
  pending: { text: "Pending", tone: "pending", icon: "clock" },
  applied: { text: "Final", tone: "final" },
  rejected: { text: "Rejected", tone: "rejected", icon: "cross" },
  withdrawn: { text: "Not sent", tone: "rejected", icon: "cross" },
  failed: { text: "Not executed", tone: "rejected", icon: "cross" },
};

/** @type {Record<string, string>} The reasons whose code does not say what to do. */
const REASON_TEXTS = {
  dissolved: "The group was closed first. Nothing was paid.",
  never_ordered: "The stall was closed first. Nothing was paid.",
  ticket_visit_limit: "This stall takes no more payments from this ticket. Pay with another one.",
  draw_limit_exceeded: "This is above the stall’s limit for one payment. Pay in parts.",
  ticket_cap_exceeded: "This stall takes no more from this ticket. Pay less, or add another ticket.",
  already_paid: "The earlier attempt was paid, so this one was not.",
  earlier_purchase_applied: "An earlier purchase was paid in the meantime. If you want this one too, pay again.",
  superseded: "A later attempt replaced this one.",
  lapsed: "The stall did not answer in time: it is closed or out of range.",
  price_code_paid: "This code was already paid. Ask the vendor for a new one.",
  price_code_expired: "This code is too old. Ask the vendor for a new one.",
  ticket_restricted: "A ticket pays only the stall, not its members.",
  ticket_blocked: "The ticket is blocked. Ask the operator.",
  ticket_unconfirmed:
    "The ticket is from release 0.1, and may be a backup’s. If it is not, run “huddle confirm-upgrade” to spend it.",
  ambiguous_id: "Your other phone may have paid this. Check there before you pay again.",
  store_restored: "This phone's records were restored, so it did not send this again.",
  displaced: "Its author’s phone was restored without it. They must enter it again.",
  awaits_author: "It counts once its author is back in range.",
  ambiguous_account: "Another member has this name, or one like it. Nothing was paid. Choose the member again.",
  ambiguous_participants: "A member joined or left around that time. No share counts. Split it again.",
  ticket_exhausted: "The ticket has too little left. Add another ticket.",
  ticket_used: "This ticket was used here with another code or device. Pay that way, or add another ticket.",
  deposit_used: "This top-up was already credited.",
  refund_too_large: "More than the rest of the payment. Refund less.",
  stale_refund: "The refund waited too long. Send it again.",
  insufficient_funds: "Insufficient funds. Pay less, or add money first.",
  invalid_ticket: "This stall does not accept the ticket. Use one from its operator.",
  invalid_deposit: "The top-up is not for this account. Ask the operator for a new one.",
  draw_overlap: "Another device already spent this part of the ticket. Ask the operator.",
  unknown_request: "The request is no longer open. Nothing was paid.",
  recipient_closed: "That member has left. Settle with them directly.",
  account_archived: "That member has been away for long. Try again once they have opened the group.",
  not_host: "Only a host can do this. Ask one.",
  limit_reached: "Too many open requests, expenses, top-ups or tickets. Withdraw one, or ask the operator.",
};

/**
 * @param {Schemas["SubmissionView"]} submission
 * @returns {State}
 */
export function getState({ state, is_withdrawn: isWithdrawn }) {
  return isWithdrawn ? "withdrawn" : state;
}

/**
 * @param {State} state
 * @param {boolean} hasTick Only money that moved between members gets one.
 * @returns {HTMLElement}
 */
export function createStateBadge(state, hasTick = false) {
  return createBadge(hasTick ? { ...STATE_BADGES[state], icon: "tick" } : STATE_BADGES[state]);
}

/**
 * @param {string | null | undefined} code
 * @returns {string | undefined}
 */
export function describeReason(code) {
  return code ? (REASON_TEXTS[code] ?? formatCode(code)) : undefined;
}
