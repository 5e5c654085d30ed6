// Payment requests, split expenses and refunds.

import { createButton, createElement } from "../common/dom.js";
import { quoteMemo } from "../common/format.js";
import { createRow } from "./components.js";
import { createField } from "./dialog.js";
import { createAmountField, createMemberSelect, openSubmissionForm } from "./payments.js";

/** @import { Schemas } from "../common/http.js" */
/** @import { Group } from "./group.js" */

/**
 * @param {Group} group
 * @returns {void}
 */
export function openRequestForm(group) {
  const payer = createMemberSelect(group, { includeSelf: false });
  const { field, readAmount } = createAmountField(group.status.settings);
  const memo = createElement("input");
  const fields = [createField("Request from", payer), field, createField("Memo", memo)];
  openSubmissionForm(group, { title: "Request a payment", fields, submitLabel: "Send the request" }, async () => ({
    request_payment: { payer: payer.value, amount: await readAmount(), reference: memo.value },
  }));
}

/**
 * @param {Group} group
 * @returns {void}
 */
export function openSplitForm(group) {
  const { field, readAmount } = createAmountField(
    group.status.settings,
    "What you paid in all. Each member approves its own share.",
  );
  const memo = createElement("input");
  const choices = createElement("fieldset", { class: "field" }, createElement("legend", {}, "Split equally between"));
  for (const member of group.listOpenMembers()) {
    const checkbox = createElement("input", { type: "checkbox", checked: true, value: member.key });
    choices.append(createElement("label", { class: "choice" }, checkbox, group.formatAccount(member)));
  }
  const fields = [field, createField("Memo", memo), choices];
  openSubmissionForm(group, { title: "Split an expense", fields, submitLabel: "Request the shares" }, async () => {
    const checkboxes = [...choices.querySelectorAll("input")].filter((checkbox) => checkbox.checked);
    const participants = checkboxes.map((checkbox) => ({ account: checkbox.value }));
    return { split: { total: await readAmount(), participants, reference: memo.value } };
  });
}

/**
 * @param {Group} group
 * @param {Schemas["EntryView"]} entry A transfer that this account received.
 * @returns {void}
 */
export function openRefundForm(group, { position, account, amount }) {
  const { field, readAmount } = createAmountField(group.status.settings, "All or part of the payment.", amount ?? 0);
  const form = { title: `Refund ${group.formatAccount(account)}`, fields: [field], submitLabel: "Send the refund" };
  openSubmissionForm(group, form, async () => ({ refund: { position, amount: await readAmount() } }));
}

/**
 * @param {Group} group
 * @param {Group["requests"][number]} request An open request from or to this account.
 * @returns {Element}
 */
export function createRequestRow(group, { position, payee, reference, shares }) {
  const ownShare = shares.find((share) => share.debtor.key === group.status.key);
  const amount = group.formatMoney(ownShare?.amount ?? shares.reduce((sum, share) => sum + share.amount, 0));
  const debts = shares.map((share) => `${group.formatAccount(share.debtor)}: ${group.formatMoney(share.amount)}`);
  const title = ownShare ? `${group.formatAccount(payee)} asks you for` : "You are waiting for";
  /** @type {(label: string, request: Schemas["Request"], className?: string) => Element} */
  const createAnswer = (label, request, className = "") => {
    const fields = [createElement("p", {}, `${title} ${amount}. `, quoteMemo(reference))];
    const form = { title: `${label} the request`, fields, submitLabel: label };
    return createButton(label, () => openSubmissionForm(group, form, () => request), `compact ${className}`);
  };
  const answers = [
    ownShare && createAnswer("Pay", { pay_request: { position } }, "primary"),
    createAnswer(ownShare ? "Decline" : "Withdraw", { cancel_request: { position } }),
  ];
  return createRow({
    key: position,
    title,
    details: [quoteMemo(reference), !ownShare && debts.join(", ")],
    aside: [amount],
    footer: !isAnswerPending(group, position) && createElement("div", { class: "buttons" }, ...answers),
  });
}

/**
 * @param {Group} group
 * @param {number} position
 * @returns {boolean}
 */
function isAnswerPending(group, position) {
  return [...group.submissions.values()].some(({ state, request }) => {
    const answer =
      "pay_request" in request ? request.pay_request : "cancel_request" in request && request.cancel_request;
    return state === "pending" && answer && answer.position === position;
  });
}
