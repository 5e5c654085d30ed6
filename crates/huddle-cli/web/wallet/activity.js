// The list of this account's pending submissions and final entries.

import { createButton, createElement } from "../common/dom.js";
import { formatCode, quoteMemo } from "../common/format.js";
import { createBadge, createDescriptionList, createRow } from "./components.js";
import { openDialog } from "./dialog.js";
import { describeCondition } from "./notices.js";
import { openRefundForm } from "./requests.js";
import { openReceiptForm } from "./statement.js";

/** @import { Schemas } from "../common/http.js" */
/** @import { Group } from "./group.js" */
/** @typedef {{title: string, amount?: string, memo?: string}} Summary */

/** @type {Record<Schemas["SubmissionState"], Parameters<typeof createBadge>[0]>} */
const STATE_BADGES = {
  pending: { text: "Pending", tone: "pending", icon: "clock" },
  applied: { text: "Final", tone: "final" },
  rejected: { text: "Rejected", tone: "rejected", icon: "cross" },
  failed: { text: "Not executed", tone: "rejected", icon: "cross" },
};

/** @type {Partial<Record<Schemas["EntryKind"], string>>} */
const ENTRY_TITLES = {
  join: "Joined the group",
  voter_added: "Started voting",
  voter_removed: "Stopped voting",
  left: "Left the group",
  expel: "Expelled",
  appoint_host: "Host appointment",
  cancel_request: "Request withdrawn or declined",
  dissolve: "Asked to dissolve the group",
};

/**
 * @param {Group} group
 * @returns {(Element | false)[]}
 */
export function createActivityRows(group) {
  const rows = [
    ...[...group.submissions.values()].reverse().map((submission) => createSubmissionRow(group, submission)),
    ...group.entries
      .filter((entry) => !isRepeatedByLaterEntry(group, entry))
      .map((entry) => createEntryRow(group, entry)),
  ];
  const note = group.hasOlderEntries
    ? createButton("Show older", () => group.loadOlderEntries(), "compact")
    : rows.length === 0 && "No activity yet.";
  return [...rows, note !== false && createElement("li", { class: "note" }, note)];
}

/**
 * @param {Group} group
 * @param {Schemas["EntryView"]} entry
 * @returns {boolean} Whether the entry only asks for an effect on this account that has an entry of its own.
 */
function isRepeatedByLaterEntry(group, { kind, result, counterparty }) {
  const isOwnDeposit = kind === "deposit" && counterparty?.key === group.status.key;
  return result === "applied" && (isOwnDeposit || ["resume", "suspend", "leave"].includes(kind));
}

/**
 * @param {Group} group
 * @param {Schemas["SubmissionView"]} submission
 * @returns {Element}
 */
function createSubmissionRow(group, { id, request, state, reason }) {
  const { title, amount, memo } = summarizeRequest(group, request);
  const cause = describeCondition(group)?.title ?? "Waiting for the group";
  return createRow({
    key: id,
    title,
    details: [
      memo,
      state === "pending" && `${cause}. Not final, but it may still complete.`,
      reason && formatCode(reason),
    ],
    aside: [createAmount(amount, state), createBadge(STATE_BADGES[state])],
  });
}

/**
 * @param {Group} group
 * @param {Schemas["EntryView"]} entry
 * @returns {Element}
 */
function createEntryRow(group, entry) {
  const { title, amount, memo } = summarizeEntry(group, entry);
  return createRow({
    key: entry.position,
    title,
    details: [memo, entry.reason && formatCode(entry.reason)],
    aside: [createAmount(amount, entry.result), createEntryBadge(entry)],
    click: () => openEntryDialog(group, entry),
  });
}

/**
 * Only an applied final transfer gets a tick, so that a tick always means that money has moved between members.
 * @param {Schemas["EntryView"]} entry
 * @returns {Element}
 */
function createEntryBadge({ kind, result }) {
  // A request shown as "Final" would read as paid.
  if (result === "applied" && !["transfer", "deposit", "funded"].includes(kind))
    return createBadge({ text: "Recorded", tone: "neutral" });
  const badge = STATE_BADGES[result];
  return createBadge(kind === "transfer" && result === "applied" ? { ...badge, icon: "tick" } : badge);
}

/**
 * @param {string | undefined} amount
 * @param {Schemas["SubmissionState"]} state
 * @returns {Element}
 */
function createAmount(amount, state) {
  return createElement(state === "rejected" || state === "failed" ? "s" : "span", {}, amount);
}

/**
 * @param {Group} group
 * @param {Schemas["Request"]} request
 * @returns {Summary}
 */
function summarizeRequest(group, request) {
  if ("transfer" in request) {
    const { payee, amount, reference } = request.transfer;
    return { title: `To ${group.formatKey(payee)}`, amount: group.formatMoney(-amount), memo: quoteMemo(reference) };
  }
  if ("deposit" in request) {
    const { account, amount } = request.deposit;
    return { title: `Deposit for ${group.formatKey(account)}`, amount: group.formatMoney(amount) };
  }
  if ("pay_request" in request) {
    const { payee, shares, reference } =
      group.requests.find(({ position }) => position === request.pay_request.position) ?? {};
    const share = shares?.find(({ debtor }) => debtor.key === group.status.key);
    if (share)
      return {
        title: `To ${group.formatAccount(payee)}`,
        amount: group.formatMoney(-share.amount),
        memo: quoteMemo(reference),
      };
  }
  if ("refund" in request && request.refund.amount)
    return { title: "Refund", amount: group.formatMoney(-request.refund.amount) };
  return { title: formatCode(Object.keys(request).join()) };
}

/**
 * @param {Group} group
 * @param {Schemas["EntryView"]} entry
 * @returns {Summary}
 */
function summarizeEntry(group, { kind, account, counterparty, amount, reference, refunded_position }) {
  const money = typeof amount === "number" ? group.formatMoney(amount) : "";
  const memo = quoteMemo(reference);
  if (kind === "deposit") return { title: `Deposit for ${group.formatAccount(counterparty)}`, amount: money };
  if (kind === "request") {
    // The entry's amount is the sum of all shares, not what this account owes.
    const isOwn = account?.key === group.status.key;
    return { title: isOwn ? `You requested ${money}` : `Request by ${group.formatAccount(account)}`, memo };
  }
  if (kind === "funded") return { title: "Money added", amount: `+${money}` };
  if (kind !== "transfer") return { title: ENTRY_TITLES[kind] ?? formatCode(kind), amount: money, memo };
  const [outgoing, incoming] = typeof refunded_position === "number" ? ["Refund to", "Refund from"] : ["To", "From"];
  return account?.key === group.status.key
    ? { title: `${outgoing} ${group.formatAccount(counterparty)}`, amount: `−${money}`, memo }
    : { title: `${incoming} ${group.formatAccount(account)}`, amount: `+${money}`, memo };
}

/**
 * @param {Group} group
 * @param {Schemas["EntryView"]} entry
 * @returns {void}
 */
function openEntryDialog(group, entry) {
  const { title, amount, memo } = summarizeEntry(group, entry);
  const values = {
    State: createEntryBadge(entry),
    Reason: entry.reason && formatCode(entry.reason),
    Amount: amount && createAmount(amount, entry.result),
    Memo: memo,
    Time: new Date(entry.unix_time_ms).toLocaleString(),
    "Log position": String(entry.position),
  };
  const isPayment = entry.kind === "transfer" && entry.result === "applied";
  const isRefundable =
    isPayment && entry.counterparty?.key === group.status.key && typeof entry.refunded_position !== "number";
  openDialog(
    title,
    createDescriptionList(values),
    isRefundable && group.isOpen() && createButton("Refund", () => openRefundForm(group, entry)),
    isPayment && createButton("Receipt", () => openReceiptForm(group, entry.position)),
  );
}
