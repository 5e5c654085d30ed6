// Payment requests, split expenses and refunds.

import { createButton, createElement } from "../common/dom.js";
import { formatList, formatTime, quoteMemo } from "../common/format.js";
import { fetchJson } from "../common/http.js";
import { createBadge, createDescriptionList, createRow } from "./components.js";
import { createField, openLiveDialog } from "./dialog.js";
import { getAnsweredPosition } from "./group.js";
import { createAmountField, createMemberSelect, describeChoice, isAway, openSubmissionForm } from "./payments.js";

/** @import { Schemas } from "../common/http.js" */
/** @import { Group } from "./group.js" */

const MAX_LISTED_DEBTS = 3;

/** @type {Record<Schemas["ShareState"], Parameters<typeof createBadge>[0]>} */
const SHARE_BADGES = {
  unpaid: { text: "Unpaid", tone: "pending", icon: "clock" },
  paid: { text: "Paid", tone: "final", icon: "tick" },
  refunded: { text: "Refunded", tone: "neutral" },
  declined: { text: "Declined", tone: "rejected", icon: "cross" },
  withdrawn: { text: "Withdrawn", tone: "neutral" },
  closed: { text: "No longer open", tone: "neutral" },
};

/**
 * @param {Group} group
 * @returns {void}
 */
export function openRequestForm(group) {
  const payer = createMemberSelect(group, group.listOtherMembers());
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
    "What you paid in all. The others owe their shares unless they decline.",
  );
  const memo = createElement("input");
  const choices = createElement("fieldset", { class: "field" }, createElement("legend", {}, "Split equally between"));
  const formerMembers = group.members.filter(({ state }) => state === "left");
  for (const member of [...group.listOpenMembers(), ...formerMembers]) {
    const hasLeft = member.state === "left";
    const { label, attributes } = describeChoice(group, member);
    const checkbox = createElement("input", { type: "checkbox", checked: !hasLeft, ...attributes });
    const note = hasLeft ? " (left)" : isAway(group, member) ? " (away)" : "";
    choices.append(createElement("label", { class: "choice" }, checkbox, `${label}${note}`));
  }
  const checkboxes = [...choices.querySelectorAll("input")];
  const guestNames = createElement("input");
  const clearButton = createButton("Clear the selection", () => checkboxes.forEach((each) => (each.checked = false)));
  const fields = [
    field,
    createField("Memo", memo),
    checkboxes.length > 2 && clearButton,
    choices,
    createField("Guests without the app", guestNames, "Optional. Names, separated by commas."),
    !group.hasAllMembers && createElement("small", {}, "This device has not caught up, so this list may lack members."),
  ];
  openSubmissionForm(group, { title: "Split an expense", fields, submitLabel: "Record the expense" }, async () => {
    const participants = checkboxes.filter(({ checked }) => checked).map(({ value }) => ({ account: value }));
    const guests = guestNames.value
      .split(/[,，、،;；]/u)
      .flatMap((name) => (name.trim() ? [{ name: name.trim() }] : []));
    if (guests.length === 0 && participants.every(({ account }) => account === group.status.key))
      throw new Error("Choose at least one other member, or add a guest.");
    const split = { total: await readAmount(), participants, reference: memo.value };
    return guests.length > 0 ? { split_with_guests: { ...split, guests } } : { split };
  });
}

/**
 * @param {Group} group
 * @param {Schemas["EntryView"]} entry A transfer that this account or its stall received.
 * @returns {void}
 */
export function openRefundForm(
  group,
  { position, account, amount, refunded_amount: refundedAmount, order_number: orderNumber },
) {
  const remainder = (amount ?? 0) - (refundedAmount ?? 0);
  const hint = `At most ${group.formatMoney(remainder)}.`;
  const { field, readAmount } = createAmountField(group.status.settings, hint, remainder);
  const title = `Refund ${orderNumber ? `order ${orderNumber}` : group.formatAccount(account)}`;
  openSubmissionForm(
    group,
    {
      title,
      fields: [field],
      submitLabel: "Send the refund",
      checkRequest: async () => checkRefund(group, position, await readAmount()),
    },
    async () => ({ refund: { position, amount: await readAmount() } }),
    // A stall's takings fund the refund of a sale.
    (request) => (!orderNumber && "refund" in request ? (request.refund.amount ?? 0) : 0),
  );
}

/**
 * Throws if `amount` exceeds what the final and the pending refunds leave of the payment at `position`.
 * @param {Group} group
 * @param {number} position
 * @param {number} amount
 * @returns {Promise<void>}
 */
async function checkRefund(group, position, amount) {
  const payment = await group.fetchEntry(position);
  if (!payment) return;
  /** @type {Schemas["SubmissionView"][]} */
  const submissions = await fetchJson("GET", `${group.path}/submissions`);
  const finalRemainder = (payment.amount ?? 0) - (payment.refunded_amount ?? 0);
  const pendingAmount = submissions
    .flatMap(({ request }) => ("refund" in request && request.refund.position === position ? request.refund : []))
    .reduce((sum, refund) => sum + (refund.amount ?? finalRemainder), 0);
  const remainder = Math.max(0, finalRemainder - pendingAmount);
  if (amount <= remainder) return;
  const pendingText = pendingAmount > 0 ? `A refund of ${group.formatMoney(pendingAmount)} is already pending. ` : "";
  throw new Error(`${pendingText}At most ${group.formatMoney(remainder)} is left to refund.`);
}

/**
 * Shows a request or split, open or not, with the state of each share.
 * @param {Group} group
 * @param {number} position
 * @returns {Promise<void>}
 */
export function openRequestDialog(group, position) {
  return openLiveDialog("Request", group, async () => {
    /** @type {Schemas["PaymentRequestView"]} */
    const request = await fetchJson("GET", `${group.path}/requests/${position}`);
    const guestShares = request.guest_shares ?? [];
    const ownPart = [...request.shares, ...guestShares].reduce(
      (rest, share) => rest - share.amount,
      request.total ?? 0,
    );
    const values = {
      [request.is_expense ? "Paid by" : "Asked by"]: group.formatAccount(request.payee),
      Total: typeof request.total === "number" && group.formatMoney(request.total),
      "Own part": ownPart > 0 && group.formatMoney(ownPart),
      Memo: quoteMemo(request.reference),
      Time: typeof request.unix_time_ms === "number" && formatTime(request.unix_time_ms),
    };
    const rows = request.shares.map(({ debtor, amount, state }) =>
      createRow({
        key: debtor.id,
        title: group.formatAccount(debtor),
        aside: [group.formatMoney(amount), createBadge(SHARE_BADGES[state])],
      }),
    );
    for (const { debtor, amount } of guestShares)
      rows.push(createRow({ key: debtor.name, title: `${debtor.name} (guest)`, aside: [group.formatMoney(amount)] }));
    return [createDescriptionList(values), createElement("ul", { class: "rows", "aria-label": "Shares" }, ...rows)];
  });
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
    const getDebit = () => ("pay_request" in request ? ownShare?.amount : 0);
    const form = { title: `${label} the request`, fields, submitLabel: label };
    return createButton(label, () => openSubmissionForm(group, form, () => request, getDebit), `compact ${className}`);
  };
  const answers = [
    ownShare && createAnswer("Pay", { pay_request: { position } }, "primary"),
    createAnswer(ownShare ? "Decline" : "Withdraw", { cancel_request: { position } }),
  ];
  return createRow({
    key: position,
    title,
    details: [quoteMemo(reference), !ownShare && formatList(debts, MAX_LISTED_DEBTS)],
    aside: [amount],
    click: () => openRequestDialog(group, position),
    footer: !isAnswerPending(group, position) && createElement("div", { class: "buttons" }, ...answers),
  });
}

/**
 * @param {Group} group
 * @param {number} position
 * @returns {boolean}
 */
export function isAnswerPending(group, position) {
  return [...group.submissions.values()].some(
    ({ state, request }) => state === "pending" && getAnsweredPosition(request) === position,
  );
}
