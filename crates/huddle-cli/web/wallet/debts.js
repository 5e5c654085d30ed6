// Who owes whom, with the open shares of expenses and the entries that are not final.

import { createButton, createElement } from "../common/dom.js";
import { formatCount, formatList, quoteMemo } from "../common/format.js";
import { createBadge, createNotice, createRow, createSection } from "./components.js";
import { createField } from "./dialog.js";
import { saveCancelledExpense } from "./expense-details.js";
import { createAmountField, createMemberSelect, openSubmissionForm } from "./payments.js";
import { isAnswerPending, openRequestDialog } from "./requests.js";
import { describeReason } from "./states.js";

/** @import { Schemas } from "../common/http.js" */
/** @import { Group } from "./group.js" */
/** @typedef {Schemas["DebtsView"]} Debts */

/** If its memo starts with this, the node lists an expense that one member bears wholly as a repayment. */
export const REPAYMENT_MEMO = "Cash repayment";
const MAX_LISTED_SHARES = 8;
/** @type {Parameters<typeof createBadge>[0]} */
const PROVISIONAL_BADGE = { text: "Not final", tone: "pending", icon: "clock" };
/** @type {Partial<Record<Schemas["EntryKind"], string>>} */
const ENTRY_NOUNS = {
  transfer: "Payment",
  deposit: "Deposit",
  request: "Expense",
  cancel_request: "Cancellation",
  carried: "Cancellation or copy",
};

/**
 * @param {Group} group
 * @param {Schemas["PartyLabel"]} party
 * @returns {string} A member of an earlier group only has no account id here, so a namesake gets the start of its key.
 */
export function formatParty(group, { key, name }) {
  if (!key) return `${name} (guest)`;
  if (group.members.some((member) => member.key === key)) return group.formatKey(key);
  const hasNamesake = group.debts?.positions.some(({ party }) => party.key !== key && party.name === name);
  return hasNamesake || !name ? `${name} (${key.slice(0, 8)})`.trim() : name;
}

/**
 * @param {Debts | null | undefined} debts
 * @returns {boolean} Whether the kitty has another group, even if the sum lacks it.
 */
export function hasSeveralGroups(debts) {
  return Boolean(debts && (debts.groups.length + debts.missing_groups.length > 1 || debts.lacks_earlier_group));
}

/**
 * @param {Group} group
 * @returns {Element | undefined} This account's net position, if the balance does not show it.
 */
export function createNetPosition(group) {
  const { debts } = group;
  if (!debts || (debts.expenses.length + debts.provisional_entries.length === 0 && !hasSeveralGroups(debts)))
    return undefined;
  const net = debts.positions.find(({ party }) => party.key === group.status.key)?.net ?? 0;
  const text =
    net === 0 ? "you are even" : `${net < 0 ? "you owe" : "you are owed"} ${group.formatMoney(Math.abs(net))}`;
  return createElement("small", {}, `With expenses, ${text}${debts.is_provisional ? " (not final)" : ""}`);
}

/**
 * @param {Group} group
 * @returns {(Element | false)[]}
 */
export function createDebtSections(group) {
  const { debts } = group;
  if (!debts) return [];
  return [
    debts.is_provisional &&
      createNotice({ tone: "pending", icon: "clock", title: "Not final", text: describeScope(group, debts) }),
    !debts.is_provisional && debts.groups.length > 1 && createElement("p", {}, describeScope(group, debts)),
    ...createSection("Who owes whom", createPaymentRows(group, debts, debts.payments)),
    group.isOpen() && createButton("Record a cash repayment", () => openRepaymentForm(group)),
    ...createSection(
      "Entries that are not final",
      debts.provisional_entries.map((entry, index) => createProvisionalRow(group, entry, index)),
    ),
    ...createOmissionSection(group, debts),
    ...createSection(
      "Unpaid requests and splits, not included",
      debts.unpaid_requests.map((request) => createExpenseRow(group, request, false)),
    ),
    ...createSection(
      "Expenses",
      debts.expenses.toReversed().map((expense) => createExpenseRow(group, expense, group.isOpen())),
    ),
    ...createSection(
      "Paid or withdrawn",
      group.expenseDetails.endedExpenses.map((request) => createEndedRow(group, request)),
    ),
    ...createSection(
      "Entered again",
      debts.carried_entries.map((entry, index) => createCarriedRow(group, entry, index)),
    ),
  ];
}

/**
 * @param {Group} group
 * @param {Debts | null | undefined} debts
 * @returns {ReturnType<typeof createSection>}
 */
export function createOmissionSection(group, debts) {
  const rows = debts?.omitted_entries.map((entry, index) => createProvisionalRow(group, entry, index, false));
  return createSection("Entries that are not included", rows ?? []);
}

/**
 * @param {Group} group
 * @param {Debts} debts
 * @returns {string} What the amounts cover.
 */
export function describeScope(group, debts) {
  const { groups, provisional_entries: entries, lacks_earlier_group: lacksEarlierGroup } = debts;
  const names = groups.map(
    (each) => `“${each.name}” ${each.group_id.slice(0, 8)}${each.is_closed ? "" : " (not closed)"}`,
  );
  const sentences = [
    entries.length > 0 && `This includes ${formatCount(entries.length, "record")} that the group has not confirmed.`,
    debts.is_provisional && debts.omitted_entries.length > 0 && "The records listed below are not included.",
    groups.length > 1 && `It sums ${names.join(" and ")}.`,
    lacksEarlierGroup && "This device lacks an earlier group, so its debts are not included.",
    ...debts.missing_groups.map(({ group_id: groupId, named_by: member }) => {
      const source = member ? `, according to ${formatParty(group, member)}` : "";
      return `The kitty has another group, ${groupId.slice(0, 8)}${source}. Its debts are not included.`;
    }),
    (lacksEarlierGroup || debts.missing_groups.length > 0) &&
      "Do not settle up from this list: ask a member of every group for the whole one.",
    debts.unpaid_requests.length > 0 && "The unpaid requests and splits of this archive are not included.",
  ];
  return sentences.filter(Boolean).join(" ") || "The group may have entries that this device has not seen.";
}

/**
 * @param {Group} group
 * @param {{missing_account_count: number}} source
 * @param {{payer: Schemas["PartyLabel"], payee: Schemas["PartyLabel"], amount: number}[]} payments
 * @param {string} evenText
 * @returns {Element[]} This account's own payments come first.
 */
export function createPaymentRows(group, source, payments, evenText = "Nobody owes anything.") {
  const emptyText = source.missing_account_count > 0 ? "Not known until this device has every account." : evenText;
  if (payments.length === 0) return [createElement("li", { class: "note" }, emptyText)];
  /** @type {(party: Schemas["PartyLabel"]) => boolean} */
  const isOwn = (party) => party.key === group.status.key;
  /** @type {(payment: (typeof payments)[number]) => number} */
  const getRank = ({ payer, payee }) => (isOwn(payer) || isOwn(payee) ? 0 : 1);
  return payments
    .toSorted((left, right) => getRank(left) - getRank(right))
    .map(({ payer, payee, amount }) => {
      const subject = isOwn(payer) ? "You pay" : `${formatParty(group, payer)} pays`;
      const title = `${subject} ${isOwn(payee) ? "you" : formatParty(group, payee)}`;
      return createRow({ key: title, title, aside: [group.formatMoney(amount)] });
    });
}

/**
 * @param {Group} group
 * @param {string} label
 * @param {Schemas["ExpenseShareView"][]} shares
 * @returns {string | false}
 */
function describeShares(group, label, shares) {
  const texts = shares.map(({ debtor, amount }) => `${formatParty(group, debtor)} ${group.formatMoney(amount)}`);
  return texts.length > 0 && `${label}: ${formatList(texts, MAX_LISTED_SHARES)}`;
}

/**
 * @param {Group} group
 * @param {Schemas["PaymentRequestView"]} request An expense that is wholly paid or withdrawn.
 * @returns {Element}
 */
function createEndedRow(group, { position, payee, reference, total, shares, guest_shares: guestShares }) {
  const paidShares = shares.filter(({ state }) => state === "paid");
  const isWithdrawn = Boolean(guestShares?.length) || shares.some(({ state }) => !["paid", "refunded"].includes(state));
  const subject = payee.key === group.status.key ? "You" : group.formatAccount(payee);
  return createRow({
    key: position,
    title: isWithdrawn ? `${subject} withdrew an expense` : `${subject} paid`,
    details: [
      quoteMemo(reference),
      describeShares(group, "Paid", paidShares),
      isWithdrawn && paidShares.length > 0 && "What was paid stays paid until it is refunded.",
    ],
    aside: [group.formatMoney(total ?? 0)],
    click: () => openRequestDialog(group, position),
  });
}

/**
 * @param {Group} group
 * @param {Schemas["ExpenseView"]} expense
 * @param {boolean} hasButtons
 * @returns {Element}
 */
export function createExpenseRow(group, expense, hasButtons) {
  const { author, reference, total } = expense;
  const subject = author.key === group.status.key ? "You" : formatParty(group, author);
  const recipient = (expense.open_shares[0] ?? expense.declined_shares[0])?.debtor;
  const position = expense.group_id === group.status.group_id ? (expense.position ?? undefined) : undefined;
  const canAnswer = hasButtons && (position === undefined || !isAnswerPending(group, position));
  return createRow({
    key: `${expense.id}-${position}`,
    title: expense.is_repayment
      ? `${subject} repaid ${recipient?.key === group.status.key ? "you" : recipient && formatParty(group, recipient)}`
      : `${subject} paid`,
    details: [
      quoteMemo(reference),
      !expense.is_repayment && describeShares(group, "Owed", expense.open_shares),
      describeShares(group, "Paid", group.expenseDetails.listPaidShares(expense)),
      describeShares(group, "Declined", expense.declined_shares),
    ],
    aside: [group.formatMoney(total), typeof expense.position !== "number" && createBadge(PROVISIONAL_BADGE)],
    click: position === undefined ? undefined : () => openRequestDialog(group, position),
    footer: canAnswer && createElement("div", { class: "buttons" }, ...createAnswers(group, expense, position)),
  });
}

/**
 * @param {Group} group
 * @param {Schemas["ExpenseView"]} expense
 * @param {number | undefined} position Present if the expense is final in this group.
 * @returns {(Element | false | undefined)[]}
 */
function createAnswers(group, expense, position) {
  const { open_shares: shares, cancel_request: cancellation, reference, is_repayment: isRepayment } = expense;
  if (!cancellation) return [];
  const amount = shares.find(({ debtor }) => debtor.key === group.status.key)?.amount;
  /** @type {(label: string, title: string, text: string, request: Schemas["Request"]) => Element} */
  const createAnswer = (label, title, text, request) => {
    const checkRequest = async () => ("pay_request" in request ? checkShareFunds(group, amount ?? 0) : undefined);
    const form = {
      title,
      fields: [createElement("p", {}, `${text} `, quoteMemo(reference))],
      submitLabel: label,
      checkRequest,
    };
    const buildRequest = () => {
      saveCancelledExpense(request, { reference, amount: amount ?? expense.total });
      return request;
    };
    return createButton(label, () => openSubmissionForm(group, form, buildRequest), "compact");
  };
  if (amount === undefined) {
    const paidText = describeShares(group, "These paid shares stay", group.expenseDetails.listPaidShares(expense));
    const advice = paidText ? ` ${paidText}. Refund them under Activity if you enter the expense again.` : "";
    return isRepayment
      ? [createAnswer("Withdraw", "Withdraw the repayment", "It stops counting.", cancellation)]
      : [createAnswer("Withdraw", "Withdraw the expense", `Its unpaid shares stop counting.${advice}`, cancellation)];
  }
  const money = group.formatMoney(amount);
  if (isRepayment) {
    const text = `You did not get these ${money}, so they stop counting. This cannot be undone.`;
    return [createAnswer("Not received", "Decline the repayment", text, cancellation)];
  }
  const payText = `Your share of ${money} counts already. Paying it here confirms it, and does not change what you owe.`;
  return [
    position !== undefined && createAnswer("Pay", "Pay your share", payText, { pay_request: { position } }),
    createAnswer(
      "Decline",
      "Decline your share",
      `You will not owe these ${money}. This cannot be undone.`,
      cancellation,
    ),
  ];
}

/**
 * Throws if this account cannot pay a share of `amount`, which cannot be paid in part.
 * @param {Group} group
 * @param {number} amount
 * @returns {void}
 */
function checkShareFunds(group, amount) {
  if (amount <= group.getSpendable()) return;
  throw new Error(
    `You can spend at most ${group.formatMoney(group.getSpendable())} here. You need not pay this share: it already counts toward who owes whom.`,
  );
}

/**
 * @param {Group} group
 * @param {Schemas["ProvisionalEntryView"]} entry
 * @param {number} key
 * @param {boolean} hasBadge
 * @returns {Element}
 */
function createProvisionalRow(group, entry, key, hasBadge = true) {
  const { author, kind, amount, reference, expected_rejection: rejection } = entry;
  const isDisplaced = rejection === "store_restored" && author.key !== group.status.key;
  const explanation =
    rejection === "log_unavailable"
      ? "Counts if the group confirmed it. This device has yet to fetch that record."
      : rejection === "not_caught_up"
        ? "May still count once this device has caught up. Do not enter it again."
        : rejection && `Not counted. ${describeReason(isDisplaced ? "displaced" : rejection)}`;
  return createRow({
    key,
    title: `${ENTRY_NOUNS[kind]} by ${formatParty(group, author)}`,
    details: [quoteMemo(reference), explanation],
    aside: [typeof amount === "number" && group.formatMoney(amount), hasBadge && createBadge(PROVISIONAL_BADGE)],
  });
}

/**
 * @param {Group} group
 * @param {Schemas["CarriedEntryView"]} entry
 * @param {number} key
 * @returns {Element}
 */
function createCarriedRow(group, { author, payee, amount, reference, counted }, key) {
  const title = payee ? `Payment to ${formatParty(group, payee)}` : "Expense";
  const state = counted === "undetermined" ? "Counts only if the earlier group applied it." : "Counts once.";
  return createRow({
    key,
    title: `${title} by ${formatParty(group, author)}`,
    details: [quoteMemo(reference), state],
    aside: [group.formatMoney(amount)],
  });
}

/**
 * @param {Group} group
 * @returns {void}
 */
function openRepaymentForm(group) {
  const recipient = createMemberSelect(
    group,
    group.members.filter(({ key, state }) => key !== group.status.key && state !== "customer"),
  );
  const { field, readAmount } = createAmountField(
    group.status.settings,
    "It lowers what you owe, unless they decline.",
  );
  const form = {
    title: "Cash repayment",
    fields: [createField("You gave cash to", recipient), field],
    submitLabel: "Record it",
  };
  openSubmissionForm(group, form, async () => ({
    split: { total: await readAmount(), participants: [{ account: recipient.value }], reference: REPAYMENT_MEMO },
  }));
}
