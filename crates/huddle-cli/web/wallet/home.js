// The home screen: this device's tickets and groups.

import { createButton, createElement, updateChildren } from "../common/dom.js";
import { formatCode, formatMoney } from "../common/format.js";
import { fetchJson } from "../common/http.js";
import { scanCode } from "./codes.js";
import { createBadge, createRow, saveFile } from "./components.js";
import { loadDialog } from "./dialog.js";
import { findReplacement } from "./group.js";
import { openDeleteForm } from "./membership.js";
import { showGroup } from "./navigation.js";

/** @import { Schemas } from "../common/http.js" */

/**
 * @param {Schemas["GroupList"]} list
 * @param {Schemas["TicketView"][]} tickets
 * @param {boolean} hasEvidence Whether a stall has given value back to a ticket.
 * @returns {void}
 */
export function renderHome({ groups, unavailable }, tickets, hasEvidence) {
  document.title = "Huddle wallet";
  updateChildren("title", [createElement("h1", {}, "Huddle")]);
  updateChildren("welcome", tickets.length > 0 ? createRemainders(tickets) : createWelcome());
  updateChildren(
    "ticket-list",
    tickets.filter((ticket) => tickets.length > 1 || ticket.is_unverified).map(createTicketRow),
  );
  updateChildren("ticket-evidence", [hasEvidence && createButton("Proofs of refunds", openEvidenceDialog)]);
  updateChildren("group-list", [
    ...groups.map((status) =>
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

/** @returns {Element[]} */
function createWelcome() {
  return [
    createElement("h2", {}, "Pay the people around you"),
    createElement("p", {}, "No server and no internet. The phones in your group agree on every payment."),
  ];
}

/**
 * @param {Schemas["TicketView"][]} tickets
 * @returns {Element[]} The sum in each currency.
 */
function createRemainders(tickets) {
  const sums = [...Map.groupBy(tickets, (ticket) => ticket.currency).values()].map((each) => {
    const sum = each.reduce((total, ticket) => total + ticket.remaining, 0);
    return createElement("strong", {}, formatMoney(sum, each[0] ?? {}));
  });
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
      ticket.is_unverified
        ? "It came from a backup, so this device cannot know what is left. Ask the operator to replace it."
        : `${formatMoney(ticket.remaining, ticket)} left of ${formatMoney(ticket.value, ticket)}`,
    ],
    aside: [ticket.remaining > 0 && createButton("Pay with it", () => scanCode("stall", ticket.key), "compact")],
  });
}

/**
 * @param {Schemas["Status"]} status
 * @param {Schemas["Status"][]} groups
 * @returns {string}
 */
function describeRole(status, groups) {
  if (findReplacement(groups, status.group_id)) return "Replaced";
  if (status.stall && status.phase === "dissolved") return "Closed";
  if (!status.stall || !["voting", "following", "resuming"].includes(status.phase)) return formatCode(status.phase);
  return status.is_customer ? "Customer" : "Your stall";
}

/** @returns {Promise<void>} */
function openEvidenceDialog() {
  const text =
    "These files prove that stalls gave money back to your tickets. Give them to the operator if it doubts that.";
  return loadDialog("Proofs of refunds", async () => {
    /** @type {Schemas["TicketEvidence"][]} */
    const evidence = await fetchJson("GET", "/v1/ticket-evidence");
    const buttons = evidence.map(({ group_id: id, file }) =>
      createButton(`Save for stall ${id.slice(0, 8)}`, () => saveFile(`refunds-${id.slice(0, 8)}.json`, file)),
    );
    return [createElement("p", {}, text), ...buttons];
  });
}
