// Prepaid tickets, and payments at stalls.

import { createButton } from "../common/dom.js";
import { formatMoney } from "../common/format.js";
import { fetchJson } from "../common/http.js";
import { createRow } from "./components.js";
import { openForm } from "./dialog.js";
import { createAmountField } from "./payments.js";
import { createCodeFields } from "./scanner.js";

/** @import { Schemas } from "../common/http.js" */
/** @import { SelectGroup } from "./membership.js" */

/**
 * @param {() => Promise<void>} onAdded
 * @returns {void}
 */
export function openTicketForm(onAdded) {
  const { fields, input } = createCodeFields("Ticket text");
  const submit = () => fetchJson("POST", "/v1/tickets", { ticket: input.value }).then(onAdded);
  openForm({ title: "Add a prepaid ticket", fields, submitLabel: "Add", submit });
}

/**
 * @param {Schemas["TicketView"]} ticket
 * @param {SelectGroup} selectGroup
 * @returns {Element}
 */
export function createTicketRow(ticket, selectGroup) {
  const payButton = createButton("Pay a stall", () => openStallForm(ticket, selectGroup), "compact primary");
  return createRow({
    key: ticket.key,
    title: `Ticket ${ticket.key.slice(0, 8)}`,
    details: [`${formatMoney(ticket.remaining, ticket)} left of ${formatMoney(ticket.value, ticket)}`],
    aside: [ticket.remaining > 0 && payButton],
  });
}

/**
 * @param {Schemas["TicketView"]} ticket
 * @param {SelectGroup} selectGroup
 * @returns {void}
 */
function openStallForm(ticket, selectGroup) {
  const id = crypto.randomUUID();
  const { fields, input } = createCodeFields("Stall code");
  const { field, readAmount } = createAmountField(ticket);
  const submit = async () => {
    /** @type {Schemas["GroupSubmission"]} */
    const result = await fetchJson("POST", "/v1/stall-payments", { id, code: input.value, amount: await readAmount() });
    selectGroup(await fetchJson("GET", `/v1/groups/${result.group_id}`), result.submission);
  };
  openForm({ title: "Pay a stall", fields: [...fields, field], submitLabel: "Send the payment", submit });
}
