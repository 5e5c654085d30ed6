// The home screen: this device's tickets and groups.

import { createButton, createElement, updateChildren } from "../common/dom.js";
import { formatCode, formatMoney } from "../common/format.js";
import { fetchJson } from "../common/http.js";
import { scanCode } from "./codes.js";
import { createBadge, createNotice, createRow, saveFile } from "./components.js";
import { loadDialog } from "./dialog.js";
import { findReplacement, findSuccessor, getOriginId, isOpenPhase } from "./group.js";
import { openDeleteForm } from "./membership.js";
import { showGroup } from "./navigation.js";
import { HELD_VALUE_TEXT } from "./purchase.js";
import { createTicketNotices, describeRestriction, sumRemainders } from "./tickets.js";

/** @import { Schemas } from "../common/http.js" */
/** @import { TicketList } from "./tickets.js" */

const REFUND_HINT = "Expecting a refund? Open its stall below while you are near it.";

/**
 * @param {Schemas["GroupList"]} list
 * @param {TicketList} ticketList
 * @param {boolean} hasEvidence Whether a stall has given value back to a ticket.
 * @param {Schemas["CustomerSummary"]} [summary]
 * @returns {void}
 */
export function renderHome({ groups, unavailable }, { tickets, error }, hasEvidence, summary) {
  const visits = groups.filter((status) => status.is_visit);
  // A stall that was removed from the list can still hold value.
  const heldBalances = visits.some((status) => status.pending_count > 0) ? [] : (summary?.balances ?? []);
  const isValueHeld = summary?.balances.some(({ held }) => held > 0) ?? true;
  const topUps = (summary?.balances ?? []).filter((balance) => balance.top_ups);
  // The screen of a visited stall covers its failover stalls.
  const isListed = (/** @type {Schemas["Status"]} */ status) =>
    !status.is_visit || !visits.some((other) => other !== status && other.group_id === getOriginId(status));
  document.title = "Huddle wallet";
  updateChildren("title", [createElement("h1", {}, "Huddle")]);
  updateChildren(
    "welcome",
    tickets.length > 0
      ? [
          ...createRemainders(tickets),
          ...topUps.map(createTopUpRemainder),
          visits.length > 0 && createElement("small", {}, REFUND_HINT),
        ]
      : [...createWelcome(), ...topUps.map(createTopUpRemainder)],
  );
  updateChildren("home-notices", [
    ...createTicketNotices({ tickets: [], error }),
    ...groups
      .filter((status) => isPendingShown(status, groups))
      .map((status) => createPendingNotice(status, isValueHeld)),
    ...heldBalances.filter(({ held }) => held > 0).map(createHeldValueNotice),
  ]);
  updateChildren(
    "ticket-list",
    tickets.filter((ticket) => tickets.length > 1 || describeRestriction(ticket)).map(createTicketRow),
  );
  updateChildren("ticket-evidence", [hasEvidence && createButton("Proofs of refunds", openEvidenceDialog)]);
  updateChildren("group-list", [
    ...groups.filter(isListed).map((status) =>
      createRow({
        key: status.group_id,
        title: status.settings.name ?? "",
        details: [status.group_id.slice(0, 8)],
        aside: [createBadge({ text: describeRole(status, groups), tone: "neutral" })],
        click: () => showGroup(status),
      }),
    ),
    ...unavailable.map(({ group_id: key, message }) =>
      createRow({
        key,
        title: key.slice(0, 8),
        details: [message],
        aside: [createBadge({ text: "Unavailable", tone: "rejected" })],
        click: () => openDeleteForm(key),
      }),
    ),
  ]);
}

/**
 * @param {Schemas["Status"]} status
 * @param {Schemas["Status"][]} groups
 * @returns {boolean} False for a continued kitty, whose entries may stay pending for good, and for a stall's staff.
 */
function isPendingShown(status, groups) {
  return status.pending_count > 0 && (status.is_customer || (!status.stall && !findSuccessor(groups, status)));
}

/**
 * @param {Schemas["Status"]} status Of a group in which this account has a pending submission.
 * @param {boolean} isValueHeld Whether any purchase without an account is signed and unanswered.
 * @returns {Element}
 */
function createPendingNotice({ settings, is_customer: isCustomer, is_visit: isVisit }, isValueHeld) {
  const [title, text] = isCustomer
    ? [
        `A payment at “${settings.name}” is pending`,
        isVisit && !isValueHeld ? "It waits for the stall, and has taken nothing yet." : HELD_VALUE_TEXT,
      ]
    : [`An entry in “${settings.name}” is pending`, "It may still complete, so do not type it in again."];
  return createNotice({ tone: "pending", icon: "clock", title, text });
}

/**
 * @param {Schemas["CustomerBalance"]} balance
 * @returns {Element}
 */
function createHeldValueNotice(balance) {
  const title = `A payment of ${formatMoney(balance.held, balance)} is pending`;
  return createNotice({ tone: "pending", icon: "clock", title, text: HELD_VALUE_TEXT });
}

/**
 * @param {Schemas["CustomerBalance"]} balance
 * @returns {Element}
 */
function createTopUpRemainder(balance) {
  return createElement("small", {}, `And ${formatMoney(balance.top_ups ?? 0, balance)} of top-ups`);
}

/** @returns {Element[]} */
function createWelcome() {
  return [
    createElement("h2", {}, "Pay the people around you"),
    createElement("p", {}, "No server and no internet. The phones in your group agree on every payment."),
  ];
}

/**
 * @param {Schemas["TicketView"][]} tickets
 * @returns {Element[]} The sum for each operator and currency, because a stall accepts only one of them.
 */
function createRemainders(tickets) {
  const hasSeveralIssuers = new Set(tickets.map((ticket) => ticket.issuer)).size > 1;
  const sums = [...Map.groupBy(tickets, (ticket) => `${ticket.issuer} ${ticket.currency}`).values()].flatMap((each) => [
    createElement("strong", {}, formatMoney(sumRemainders(each), each[0] ?? {})),
    ...(hasSeveralIssuers ? [createElement("small", {}, `from operator ${each[0]?.issuer.slice(0, 8)}`)] : []),
  ]);
  const label = createElement("small", {}, tickets.length > 1 ? "Left on your tickets" : "Left on your ticket");
  return [label, ...sums, createButton("Pay a stall", () => scanCode("stall"))];
}

/**
 * @param {Schemas["TicketView"]} ticket
 * @returns {Element}
 */
function createTicketRow(ticket) {
  return createRow({
    key: ticket.key,
    title: `Ticket ${ticket.key.slice(0, 8)}`,
    details: [
      !ticket.is_unverified &&
        !ticket.is_blocked &&
        `${formatMoney(ticket.remaining, ticket)} left of ${formatMoney(ticket.value, ticket)}`,
      describeRestriction(ticket),
    ],
    aside: [sumRemainders([ticket]) > 0 && createButton("Pay with it", () => scanCode("stall", ticket.key), "compact")],
  });
}

/**
 * @param {Schemas["Status"]} status
 * @param {Schemas["Status"][]} groups
 * @returns {string}
 */
function describeRole(status, groups) {
  if (findReplacement(groups, status.group_id)) return "Replaced";
  if (findSuccessor(groups, status)) return "Continued";
  if (status.fault?.code === "join_rejected" && !status.is_visit) return "Not admitted";
  if (!status.stall && isOpenPhase(status.phase) && status.needed_voter_count > 0) return "Too few members in range";
  if (status.stall && status.phase === "dissolved") return "Closed";
  if (!status.stall || !["voting", "following", "resuming"].includes(status.phase)) return formatCode(status.phase);
  if (status.is_customer) return "Customer";
  return status.stall.failover_for ? "Failover" : "Your stall";
}

/**
 * The name has a hash of `file`, because the operator collects many holders' files for one stall in one directory.
 * @param {string} groupId
 * @param {string} file
 * @returns {Promise<void>}
 */
async function saveEvidence(groupId, file) {
  const digest = await crypto.subtle.digest("SHA-256", new TextEncoder().encode(file));
  saveFile(`refunds-${groupId.slice(0, 8)}-${new DataView(digest).getBigUint64(0).toString(16)}.json`, file);
}

/** @returns {Promise<void>} */
function openEvidenceDialog() {
  const text =
    "These files prove that stalls gave money back to your tickets, or that a stall that you deleted had no sale. " +
    "Give them to the operator if it doubts that.";
  return loadDialog("Proofs of refunds", async () => {
    /** @type {Schemas["TicketEvidence"][]} */
    const evidence = await fetchJson("GET", "/v1/ticket-evidence");
    const buttons = evidence.map(({ group_id: id, file }) =>
      createButton(`Save for stall ${id.slice(0, 8)}`, () => saveEvidence(id, file)),
    );
    return [createElement("p", {}, text), ...buttons];
  });
}
