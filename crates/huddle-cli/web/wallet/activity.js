// The lists of pending submissions and final entries: this account's, and a stall's sales.

import { createButton, createElement } from "../common/dom.js";
import { formatCode, formatList, formatTime, quoteMemo } from "../common/format.js";
import { createBadge, createDescriptionList, createRow } from "./components.js";
import { openLiveDialog, runAction } from "./dialog.js";
import { REPAYMENT_MEMO } from "./debts.js";
import { findCancelledExpense, getCancelledOrigin } from "./expense-details.js";
import { getAnsweredPosition, isOriginalPayment } from "./group.js";
import { describeCondition } from "./notices.js";
import { getPayment } from "./payments.js";
import { openRefundForm, openRequestDialog } from "./requests.js";
import { isOpenLateSale } from "./stall.js";
import { openReceiptForm } from "./statement.js";
import { createStateBadge, describeReason } from "./states.js";

/** @import { Schemas } from "../common/http.js" */
/** @import { EntryFeed } from "./entry-feed.js" */
/** @import { Group } from "./group.js" */
/** @import { State, Submission } from "./states.js" */
/** @typedef {{title: string, amount?: string, memo?: string, customer?: string}} Summary */

/** The memo that a price code sets, which means nothing to people. */
const PRICE_REFERENCE = /^price:[0-9a-f]{8}(-[0-9]+)?$/;
const MAX_LISTED_NAMES = 3;

/** @type {Partial<Record<Schemas["WaitReason"], string>>} */
const WAIT_TEXTS = {
  own_history: "your missed entries",
  archived_account: "the account of a member who has been away for long",
  refunded_payment: "the proof of the refunded payment",
  earlier_request: "your earlier payment or request",
};

/** @type {Partial<Record<Schemas["EntryKind"], string>>} */
const ENTRY_TITLES = {
  join: "Joined the group",
  voter_added: "Started voting",
  voter_removed: "Stopped voting",
  left: "Left the group",
  expel: "Expelled",
  host_appointed: "You are now a host",
  dissolve: "Asked to dissolve the group",
};

/**
 * @param {Group} group
 * @returns {(Element | false)[]}
 */
export function createActivityRows(group) {
  const entries = group.history.entries.filter((entry) => isListed(group, entry));
  const isElsewhere = (/** @type {Schemas["PurchaseView"]} */ purchase) =>
    purchase.group_id !== group.status.group_id && purchase.state === "paid";
  const otherRows = group.purchases.filter(isElsewhere).map((purchase) =>
    createRow({
      key: `${purchase.group_id}-${purchase.id}`,
      title: `Order ${purchase.order_number} at another till`,
      details: [describeRefunds(group, purchase), formatTime(purchase.unix_time_ms)],
      aside: [createAmount(group.formatMoney(-purchase.amount), "applied"), createStateBadge("applied", true)],
    }),
  );
  return [...otherRows, ...createFeedRows(group, group.history, entries, otherRows.length === 0 && "No activity yet.")];
}

/**
 * @param {Group} group
 * @returns {(Element | false)[]}
 */
export function createSalesRows(group) {
  const stalls = group.listVendorStalls();
  if (stalls.length === 1) return createFeedRows(group, group.sales, group.sales.entries, "No sales yet.");
  const sales = stalls.flatMap((counter) => counter.sales.entries.map((entry) => ({ counter, entry })));
  sales.sort((left, right) => right.entry.unix_time_ms - left.entry.unix_time_ms);
  // Without entries, a feed has only its pending refunds and its last row.
  const feeds = stalls.map((counter) => createFeedRows(counter, counter.sales, [], false));
  return [
    ...feeds.flatMap((rows) => rows.slice(0, -1)),
    ...sales.map(({ counter, entry }) => createEntryRow(counter, entry)),
    ...feeds.flatMap((rows) => rows.slice(-1)),
  ];
}

/**
 * @param {Group} group
 * @param {EntryFeed} feed
 * @param {Schemas["EntryView"][]} entries The part of `feed` to list. The submissions go between them by time.
 * @param {string | false} emptyText
 * @returns {(Element | false)[]}
 */
function createFeedRows(group, feed, entries, emptyText) {
  /** @type {(submission: Submission) => number} */
  const getTimeMs = ({ state, failed_at_ms: timeMs }) => (state === "pending" ? Number.MAX_VALUE : (timeMs ?? 0));
  const submissions = [...group.submissions.values()]
    .reverse()
    .sort((left, right) => getTimeMs(right) - getTimeMs(left));
  /** @type {(timeMs: number) => Element[]} Removes the submissions from `timeMs` on, and returns their rows. */
  const takeSubmissionRows = (timeMs) =>
    submissions
      .splice(0, submissions.filter((submission) => getTimeMs(submission) >= timeMs).length)
      .map((submission) => createSubmissionRow(group, submission));
  const rows = entries.flatMap((entry) => [...takeSubmissionRows(entry.unix_time_ms), createEntryRow(group, entry)]);
  rows.push(...takeSubmissionRows(feed.hasOlderEntries ? Number.MAX_VALUE : 0));
  const note = feed.hasOlderEntries
    ? createButton("Show older", () => feed.loadOlderEntries(), "compact")
    : feed.gapError
      ? `This device ${feed.gapError.isRetryable ? "is still fetching" : "has discarded its"} older entries.`
      : rows.length === 0 && emptyText;
  return [...rows, note !== false && createElement("li", { class: "note" }, note)];
}

/**
 * @param {Group} group
 * @param {Schemas["EntryView"]} entry
 * @returns {boolean} False if another entry shows the same effect, or the entry means nothing to this user.
 */
function isListed(group, { kind, result, counterparty, reason }) {
  // A restart replaces the voter id, which is no change for the member.
  if (kind === "void" || (kind === "voter_removed" && reason === "replaced")) return false;
  // A rejected refund is the staff's mistake, and changes nothing for the customer.
  if (group.status.is_customer) return kind === "deposit" || (kind === "transfer" && reason !== "refund_too_large");
  const isOwnDeposit = kind === "deposit" && counterparty?.key === group.status.key;
  return result !== "applied" || !(isOwnDeposit || ["resume", "barrier", "suspend", "leave"].includes(kind));
}

/**
 * @param {Group} group
 * @param {string | null | undefined} submissionId
 * @param {string | null | undefined} reason Why it has no effect in this group.
 * @returns {string | undefined}
 */
function describeOutcome({ debts, status }, submissionId, reason) {
  const isCopyCounted = debts?.carried_entries.some(
    (copy) =>
      copy.counted === "copy" &&
      copy.group_id === status.group_id &&
      submissionId &&
      copy.submission_id === submissionId,
  );
  return reason && isCopyCounted
    ? "It counts through its copy in the new group. Do not enter it again."
    : describeReason(reason);
}

/**
 * @param {Group} group
 * @param {Submission} submission
 * @returns {Element}
 */
function createSubmissionRow(group, { id, request, state, reason, failed_at_ms: failedAtMs, waiting_for: waitReason }) {
  const { title, amount, memo } = summarizeRequest(group, request);
  const { is_customer: isCustomer } = group.status;
  const cause =
    (!isCustomer && describeCondition(group)?.title) ||
    `Waiting for ${(waitReason && WAIT_TEXTS[waitReason]) ?? (isCustomer ? "the stall" : "the group")}`;
  return createRow({
    key: id,
    title,
    details: [
      memo,
      state === "pending" && `${cause}. Not final, but it may still complete.`,
      describeOutcome(group, id, reason),
      typeof failedAtMs === "number" && formatTime(failedAtMs),
    ],
    aside: [createAmount(amount, state), createStateBadge(state)],
  });
}

/**
 * @param {Group} group
 * @param {Schemas["EntryView"]} entry
 * @returns {Element}
 */
function createEntryRow(group, entry) {
  const { title, amount, memo, customer } = summarizeEntry(group, entry);
  return createRow({
    key: group.getRowKey(entry.position),
    title,
    details: [
      customer,
      memo,
      describeOutcome(group, entry.submission_id, entry.reason),
      describeRefunds(group, entry),
      formatTime(entry.unix_time_ms),
    ],
    aside: [createAmount(amount, entry.result), createEntryBadge(entry)],
    click: () =>
      entry.kind === "request" && entry.result === "applied"
        ? openRequestDialog(group, entry.position)
        : openEntryDialog(group, entry),
  });
}

/**
 * @param {Group} group
 * @param {{refunded_amount?: number | null}} entry
 * @returns {string | undefined}
 */
function describeRefunds(group, { refunded_amount: amount }) {
  return amount ? `${group.formatMoney(amount)} refunded` : undefined;
}

/**
 * Only an applied final transfer gets a tick, so that a tick always means that money has moved between members.
 * @param {Schemas["EntryView"]} entry
 * @returns {Element}
 */
function createEntryBadge(entry) {
  const { kind, result } = entry;
  if (isOpenLateSale(entry))
    return createBadge({
      text: entry.late_sale?.is_duplicate ? "Paid twice" : "Late",
      tone: "rejected",
      icon: "warning",
    });
  // A request shown as "Final" would read as paid.
  if (result === "applied" && !["transfer", "deposit", "funded"].includes(kind))
    return createBadge({ text: "Recorded", tone: "neutral" });
  return createStateBadge(result, kind === "transfer" && result === "applied");
}

/**
 * @param {string | undefined} amount
 * @param {State} state
 * @returns {Element}
 */
function createAmount(amount, state) {
  return createElement(state === "pending" || state === "applied" ? "span" : "s", {}, amount);
}

/**
 * @param {Group} group
 * @param {Schemas["Request"]} request
 * @returns {Summary}
 */
function summarizeRequest(group, request) {
  const payment = getPayment(request);
  if (payment) {
    const { payee, amount, reference } = payment;
    return {
      title: `To ${group.formatKey(payee)}`,
      amount: group.formatMoney(-amount),
      memo: formatMemo(group, reference),
    };
  }
  if ("deposit" in request) {
    const { account, amount } = request.deposit;
    return { title: `Deposit for ${group.formatKey(account)}`, amount: group.formatMoney(amount) };
  }
  if ("refund" in request) {
    const { position, amount, reference } = request.refund;
    const payment = group.refundedPayments.get(position);
    const subject = payment?.order_number
      ? `of order ${payment.order_number}`
      : `to ${group.formatAccount(payment?.account)}`;
    return {
      title: payment ? `Refund ${subject}` : "Refund",
      amount: amount ? group.formatMoney(-amount) : "The rest",
      memo: quoteMemo(reference),
    };
  }
  if ("request_payment" in request) {
    const { payer, amount, reference } = request.request_payment;
    return {
      title: `Request to ${group.formatKey(payer)}`,
      amount: group.formatMoney(amount),
      memo: quoteMemo(reference),
    };
  }
  if ("carry" in request) return summarizeCancellation(group, request) ?? { title: "Entered again" };
  if ("split" in request || "split_with_guests" in request) {
    const { participants, total, reference, guests } =
      "split" in request ? { ...request.split, guests: [] } : request.split_with_guests;
    const names = participants
      .filter(({ account }) => account !== group.status.key)
      .map(({ account }) => group.formatKey(account))
      .concat(guests.map(({ name }) => name));
    const isRepayment = participants.length === 1 && guests.length === 0 && reference?.startsWith(REPAYMENT_MEMO);
    return {
      title: `${isRepayment ? "Cash repayment to" : "Split with"} ${formatList(names, MAX_LISTED_NAMES)}`,
      amount: group.formatMoney(total),
      memo: quoteMemo(reference),
    };
  }
  if ("split_among_all" in request) {
    const { total, reference } = request.split_among_all;
    return { title: "Split with everyone", amount: group.formatMoney(total), memo: quoteMemo(reference) };
  }
  if ("appoint_host" in request) return { title: `Make ${group.formatKey(request.appoint_host.account)} a host` };
  const position = getAnsweredPosition(request);
  if (position !== undefined) return summarizeAnswer(group, position, "pay_request" in request);
  return { title: formatCode(Object.keys(request).join()) };
}

/**
 * @param {Group} group
 * @param {Schemas["Request"] | undefined} request
 * @returns {Summary | undefined} Nothing unless `request` cancels an expense that is pending or in an earlier group.
 */
function summarizeCancellation(group, request) {
  const origin = getCancelledOrigin(request);
  if (!origin) return undefined;
  const expense = findCancelledExpense(origin);
  return {
    title: origin.author === group.status.key ? "You withdrew an expense" : "You declined your share of an expense",
    amount: expense && group.formatMoney(expense.amount),
    memo: quoteMemo(expense?.reference),
  };
}

/**
 * @param {Schemas["PaymentRequestView"] | undefined} request
 * @returns {string}
 */
function getRequestNoun(request) {
  return request?.is_expense ? "an expense" : "a request";
}

/**
 * @param {Group} group
 * @param {number} position Of the payment request that this account answers.
 * @param {boolean} isPayment False if it declines its share or withdraws the request.
 * @returns {Summary}
 */
function summarizeAnswer(group, position, isPayment) {
  const request = group.answeredRequests.get(position);
  const memo = quoteMemo(request?.reference);
  if (!isPayment && request?.payee.key === group.status.key)
    return { title: `You withdrew ${getRequestNoun(request)}`, memo };
  const share = request?.shares.find(({ debtor }) => debtor.key === group.status.key);
  if (!share) return { title: isPayment ? "Share of a request" : "Request withdrawn or declined", memo };
  const payee = group.formatAccount(request?.payee);
  return isPayment
    ? { title: `To ${payee}`, amount: group.formatMoney(-share.amount), memo }
    : { title: `You declined ${getRequestNoun(request)} by ${payee}`, amount: group.formatMoney(share.amount), memo };
}

/**
 * @param {Group} group
 * @param {Schemas["EntryView"]} entry
 * @returns {Summary}
 */
function summarizeEntry(group, entry) {
  const { kind, account, counterparty, amount, reference, order_number: orderNumber } = entry;
  const money = typeof amount === "number" ? group.formatMoney(amount) : "";
  const memo = formatMemo(group, reference);
  const isOwn = account?.key === group.status.key;
  if (kind === "deposit") {
    const noun = group.status.is_customer ? "Top-up" : "Deposit";
    const isOwnTopUp = group.status.is_customer && counterparty?.key === group.status.key;
    return { title: isOwnTopUp ? noun : `${noun} for ${group.formatAccount(counterparty)}`, amount: money };
  }
  if (kind === "cancel_request") return summarizeAnswer(group, entry.request_position ?? 0, false);
  if (kind === "request") return { ...summarizeRequestEntry(group, entry), memo };
  if (kind === "link") return { title: "You told the members that the kitty has another group" };
  if (kind === "carried") {
    const cancellation = summarizeCancellation(
      group,
      group.expenseDetails.cancellations.get(entry.submission_id ?? ""),
    );
    return cancellation ?? { title: money ? "Entered again" : "You cancelled an expense", amount: money, memo };
  }
  const request = group.answeredRequests.get(entry.request_position ?? -1);
  const requestMemo = quoteMemo(request?.reference);
  if (kind === "funded") return { title: "Money added", amount: `+${money}` };
  if (kind === "returned") return { title: "Back on your ticket", amount: `−${money}` };
  if (kind === "share_declined" || kind === "share_withdrawn") {
    const subject = isOwn ? "You" : group.formatAccount(account);
    return {
      title: `${subject} ${kind === "share_declined" ? "declined a share" : `withdrew ${getRequestNoun(request)}`}`,
      amount: money,
      memo: requestMemo,
    };
  }
  if (kind === "refund_funded") return { title: "Refund taken from the takings", amount: money };
  if (kind === "appoint_host")
    return { title: isOwn ? `You made ${group.formatAccount(counterparty)} a host` : "You are now a host" };
  if (kind !== "transfer") return { title: ENTRY_TITLES[kind] ?? formatCode(kind), amount: money, memo };
  const isRefund = typeof entry.refunded_position === "number";
  // Staff see the stall's side of a sale, whichever device signed or received it.
  const isOutgoing = orderNumber && group.isStaff() ? isRefund : isOwn;
  const party = group.formatAccount(isOutgoing ? counterparty : account);
  const signedMoney = `${isOutgoing ? "−" : "+"}${money}`;
  if (orderNumber) {
    const title = `${isRefund ? "Refund of order" : "Order"} ${orderNumber}`;
    return { title, amount: signedMoney, memo, customer: group.isStaff() ? party : undefined };
  }
  const [outgoing, incoming] = isRefund ? ["Refund to", "Refund from"] : ["To", "From"];
  const purpose = typeof entry.request_position === "number" ? `Share of ${requestMemo || "a request"}` : undefined;
  return { title: `${isOutgoing ? outgoing : incoming} ${party}`, amount: signedMoney, memo: memo || purpose };
}

/**
 * @param {Group} group
 * @param {Schemas["EntryView"]} entry Its amount is the sum of the others' shares, not what this account owes.
 * @returns {Summary}
 */
function summarizeRequestEntry(group, { position, account, counterparty, amount, reference }) {
  const request = group.answeredRequests.get(position);
  const total = group.formatMoney(request?.total ?? amount ?? 0);
  if (counterparty && reference.startsWith(REPAYMENT_MEMO)) {
    const isOwn = account?.key === group.status.key;
    const title = isOwn
      ? `You repaid ${group.formatAccount(counterparty)}`
      : `${group.formatAccount(account)} repaid you`;
    return { title, amount: total };
  }
  if (account?.key === group.status.key)
    return { title: `You ${request?.is_expense ? "split" : "requested"} ${total}` };
  const share = request?.shares.find(({ debtor }) => debtor.key === group.status.key);
  const name = group.formatAccount(account);
  return {
    title: request?.is_expense ? `Your share of ${total} paid by ${name}` : `Request by ${name}`,
    amount: share && group.formatMoney(share.amount),
  };
}

/**
 * @param {Group} group
 * @param {string | undefined} reference
 * @returns {string | undefined}
 */
function formatMemo(group, reference) {
  return group.status.stall && PRICE_REFERENCE.test(reference ?? "") ? undefined : quoteMemo(reference);
}

/**
 * @param {Group} group
 * @param {Schemas["EntryView"]} entry
 * @returns {Promise<void>}
 */
function openEntryDialog(group, entry) {
  return openLiveDialog(summarizeEntry(group, entry).title, group, async () =>
    createEntryDetails(group, (await group.fetchEntry(entry.position)) ?? entry),
  );
}

/**
 * @param {Group} group
 * @param {Schemas["EntryView"]} entry
 * @returns {(Element | false)[]}
 */
function createEntryDetails(group, entry) {
  const { title, amount, memo, customer } = summarizeEntry(group, entry);
  const { refunded_position: refundedPosition, request_position: requestPosition } = entry;
  const values = {
    State: createEntryBadge(entry),
    Reason: describeOutcome(group, entry.submission_id, entry.reason),
    Amount: amount && createAmount(amount, entry.result),
    Refunded: Boolean(entry.refunded_amount) && group.formatMoney(entry.refunded_amount ?? 0),
    Customer: customer,
    Memo: memo,
    Time: formatTime(entry.unix_time_ms, "medium"),
    "Log position": String(entry.position),
  };
  const isPayment = entry.kind === "transfer" && entry.result === "applied";
  const isReceived = entry.counterparty?.key === group.status.key || (Boolean(entry.order_number) && group.isHost());
  const isRefundable = isOriginalPayment(entry) && isReceived && entry.refunded_amount !== entry.amount;
  const refundButton = createButton("Refund", () => openRefundForm(group, entry));
  refundButton.dataset.key = String(entry.refunded_amount);
  return [
    createDescriptionList(values),
    typeof refundedPosition === "number" &&
      createButton("Show the refunded payment", () =>
        runAction(title, () => openPositionDialog(group, refundedPosition)),
      ),
    typeof requestPosition === "number" &&
      createButton("Show the request", () => openRequestDialog(group, requestPosition)),
    isRefundable && group.isOpen() && refundButton,
    isPayment && createButton("Receipt", () => openReceiptForm(group, entry.position)),
  ];
}

/**
 * @param {Group} group
 * @param {number} position Of an entry of this account, or of a sale if this device is of the staff.
 * @returns {Promise<void>}
 */
async function openPositionDialog(group, position) {
  const entry = await group.fetchEntry(position);
  if (!entry) throw new Error("This device has not fetched that payment yet. Try again later.");
  openEntryDialog(group, entry);
}
