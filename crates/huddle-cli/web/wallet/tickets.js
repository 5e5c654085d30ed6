// This device's tickets, and what one payment can draw from them.

import { formatError, formatMoney } from "../common/format.js";
import { ApiError, fetchJson } from "../common/http.js";
import { createNotice } from "./components.js";
import { describeReason } from "./states.js";

/** @import { Schemas } from "../common/http.js" */
/** @typedef {{tickets: Schemas["TicketView"][], error?: ApiError}} TicketList It is empty if it has an `error`. */

/** `PurchaseTerms::MAX_DRAWS` of the protocol. */
const MAX_TICKETS_PER_PAYMENT = 4;

/**
 * @param {Schemas["GroupSettings"]} [settings] Selects the tickets that this group accepts.
 * @returns {Promise<TicketList>}
 */
export async function fetchTickets(settings) {
  try {
    /** @type {Schemas["TicketView"][]} */
    const tickets = await fetchJson("GET", "/v1/tickets");
    const fields = /** @type {const} */ (["issuer", "currency", "decimal_places"]);
    return {
      tickets: tickets.filter((ticket) => !settings || fields.every((field) => ticket[field] === settings[field])),
    };
  } catch (error) {
    if (error instanceof ApiError && error.code === "tickets_unavailable") return { tickets: [], error };
    throw error;
  }
}

/**
 * @param {Schemas["TicketView"][]} tickets
 * @returns {number} The value that can be spent now.
 */
export function sumRemainders(tickets) {
  return tickets.reduce((sum, ticket) => sum + (ticket.is_unconfirmed ? 0 : ticket.remaining), 0);
}

/**
 * @param {Schemas["TicketView"]} ticket
 * @returns {string | undefined} Why some of its value cannot be spent.
 */
export function describeRestriction(ticket) {
  if (ticket.is_blocked) return "The ticket is blocked or was replaced, so it pays nothing.";
  if (ticket.is_unverified)
    return "It came from a backup, so this device cannot know what is left. Ask the operator to replace it.";
  if (ticket.is_unconfirmed) return describeReason("ticket_unconfirmed");
  if (!ticket.unspendable) return undefined;
  return `The ticket has reached its limit of refunds. The operator pays ${formatMoney(ticket.unspendable, ticket)} of them at settlement.`;
}

/**
 * @param {TicketList} list
 * @returns {HTMLElement[]} Why the tickets have less to spend than their holder expects.
 */
export function createTicketNotices({ tickets, error }) {
  /** @type {(title: string, text: string | undefined) => HTMLElement[]} */
  const createWarning = (title, text) =>
    text ? [createNotice({ tone: "pending", icon: "warning", title, text })] : [];
  if (error) return createWarning("Your tickets cannot be read", formatError(error));
  return tickets
    .filter((ticket) => !ticket.is_blocked || sumRemainders(tickets) === 0)
    .flatMap((ticket) => createWarning(`Ticket ${ticket.key.slice(0, 8)}`, describeRestriction(ticket)));
}

/**
 * Waits up to 3 s until the balance and the tickets include every entry that is final at any member.
 * @param {string} groupPath
 * @returns {Promise<boolean>} Whether they do.
 */
export async function waitForCurrentBalance(groupPath) {
  try {
    /** @type {Schemas["Balance"]} */
    const balance = await fetchJson("GET", `${groupPath}/balance?barrier=true`);
    return balance.is_current;
  } catch (error) {
    if (error instanceof ApiError && error.code === "not_caught_up") return false;
    throw error;
  }
}

/**
 * Throws the reason why one payment of `amount` cannot be made from `balance` and `tickets`, if there is one.
 * @param {number} amount
 * @param {Schemas["Balance"] | undefined} balance Absent before the first purchase at a stall.
 * @param {TicketList} list
 * @param {Schemas["GroupSettings"]} settings
 * @returns {void}
 */
export function checkFunds(amount, balance, { tickets, error }, settings) {
  const spendable = balance?.spendable ?? 0;
  const shortfall = amount - spendable;
  if (shortfall <= 0) return;
  if (error) throw error;
  if (shortfall > sumRemainders(tickets)) {
    const advice =
      tickets.length === 0 && balance && !balance.is_current
        ? "If you were paid since, wait until this device is awake and has caught up."
        : "Pay less, or add money first.";
    throw new Error(`You can spend at most ${formatMoney(spendable + sumRemainders(tickets), settings)}. ${advice}`);
  }
  const { draw_limit: limit = 0 } = settings;
  const largest = tickets.toSorted((left, right) => sumRemainders([right]) - sumRemainders([left]));
  const maxDraw = Math.min(limit, sumRemainders(largest.slice(0, MAX_TICKETS_PER_PAYMENT)));
  if (shortfall <= maxDraw) return;
  const reason =
    maxDraw === limit
      ? "This stall has a limit for one payment"
      : `One payment uses up to ${MAX_TICKETS_PER_PAYMENT} tickets`;
  throw new Error(
    `${reason}, so you can pay at most ${formatMoney(spendable + maxDraw, settings)} at once. Pay in parts.`,
  );
}
