// How the wallet names the state of a payment, and the reason for it.

import { formatCode } from "../common/format.js";
import { createBadge } from "./components.js";

/** @import { Schemas } from "../common/http.js" */

/** @type {Record<Schemas["SubmissionState"], Parameters<typeof createBadge>[0]>} */
const STATE_BADGES = {
  pending: { text: "Pending", tone: "pending", icon: "clock" },
  applied: { text: "Final", tone: "final" },
  rejected: { text: "Rejected", tone: "rejected", icon: "cross" },
  failed: { text: "Not executed", tone: "rejected", icon: "cross" },
};

/** @type {Record<string, string>} The reasons whose code does not say what to do. */
const REASON_TEXTS = {
  dissolved: "The group was closed first. Nothing was paid.",
  draw_limit_exceeded: "This is above the stall’s limit for one payment. Pay in parts.",
  already_paid: "The earlier attempt was paid, so this one was not.",
  superseded: "A later attempt replaced this one. Nothing was paid.",
  lapsed: "The stall did not answer in time: it is closed or out of range. Nothing was paid.",
  price_code_paid: "Another customer has already paid this code. Nothing was paid. Ask the vendor for a new one.",
  ticket_blocked: "The ticket is blocked. Ask the operator.",
  ticket_unconfirmed:
    "The ticket is from release 0.1, and may be a backup’s. If it is not, run “huddle confirm-upgrade” to spend it.",
  store_restored: "It was waiting or had failed before this phone's records were restored. Nothing was paid.",
  ambiguous_participants: "A member joined or left around that time. Nobody was asked to pay. Split it again.",
  ticket_exhausted: "The ticket has too little left. Add another ticket.",
  ticket_used: "Another device used this ticket here. Pay from that device.",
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
  limit_reached: "Too many open requests, top-ups or tickets. Withdraw a request, or ask the operator.",
};

/**
 * @param {Schemas["SubmissionState"]} state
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
