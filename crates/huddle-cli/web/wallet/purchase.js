// A customer's purchase: the form that confirms it, and the order that both sides then show.

import { createButton, createElement } from "../common/dom.js";
import { formatMoney, formatTime } from "../common/format.js";
import { ApiError, fetchJson } from "../common/http.js";
import { createBadge, createNotice } from "./components.js";
import { createAlert, openDialog, openForm } from "./dialog.js";
import { showGroup } from "./navigation.js";
import { checkSpendable, createAmountField, getPayment } from "./payments.js";
import { createStateBadge, describeReason } from "./states.js";

/** @import { Schemas } from "../common/http.js" */
/** @import { Group } from "./group.js" */

/**
 * @param {boolean} isVerified
 * @returns {HTMLElement}
 */
export function createVerificationBadge(isVerified) {
  return isVerified
    ? createBadge({ text: "Verified by the operator", tone: "active", icon: "verified" })
    : createBadge({ text: "Name not verified", tone: "pending", icon: "warning" });
}

/**
 * @param {string} code A stall's code or a price code.
 * @param {Schemas["CodePreview"]} preview
 * @param {string} [ticket] The key of the only ticket to draw on.
 * @returns {Promise<void>}
 */
export async function openPurchaseForm(code, preview, ticket) {
  const { settings, price, spendable, is_verified: isVerified } = preview;
  const title = "Pay a stall";
  const name = createElement("strong", {}, settings.name);
  if (spendable === 0) {
    const text = `This device has no ticket with money left that “${settings.name}” accepts. Add a ticket first.`;
    openDialog(title, createAlert(text));
    return;
  }
  const hint = `${formatMoney(spendable, settings)} left to spend`;
  const { draw_limit: limit = 0 } = settings;
  const limitHint = spendable > limit ? `. Tickets pay at most ${formatMoney(limit, settings)} at once here.` : "";
  const { field, readAmount } = createAmountField(settings, hint + limitHint);
  const priceText = price ? formatMoney(price, settings) : "";
  const warning = "Anyone can give a stall this name. Pay only if the code is on the vendor’s own screen.";
  const fields = [
    createElement("div", { class: "order" }, name, createVerificationBadge(isVerified)),
    !isVerified && createNotice({ tone: "pending", icon: "warning", title: "Check who you pay", text: warning }),
    await createRepeatNotice(preview),
    price
      ? createElement("div", { class: "order" }, createElement("b", {}, priceText), createElement("small", {}, hint))
      : field,
  ];
  const id = crypto.randomUUID();
  const submit = async () => {
    const amount = price ?? (await readAmount());
    checkSpendable(amount, spendable, settings);
    /** @type {Schemas["GroupSubmission"]} */
    const result = await fetchJson("POST", "/v1/stall-payments", { id, code, amount, ticket }).catch((error) => {
      const isClosed = error instanceof ApiError && error.code === "dissolved";
      throw isClosed ? new Error("This stall is closed. Ask the vendor for its new code.") : error;
    });
    showGroup(await fetchJson("GET", `/v1/groups/${result.group_id}`), result.submission);
  };
  openForm({ title, fields, submitLabel: `Pay ${priceText}`.trim(), submit });
}

/**
 * @param {Schemas["CodePreview"]} preview
 * @returns {Promise<HTMLElement | undefined>} A warning if this device has recently paid this price code.
 */
async function createRepeatNotice({ group_id: groupId, price_reference: reference }) {
  if (!reference) return undefined;
  /** @type {Schemas["EntryPage"] | undefined} Absent at a first visit. */
  const page = await fetchJson("GET", `/v1/groups/${groupId}/entries?order=descending`).catch(() => undefined);
  const sale = page?.entries.find((entry) => entry.reference === reference && entry.order_number);
  if (!sale) return undefined;
  const text = `It is order ${sale.order_number} of ${formatTime(sale.unix_time_ms)}. Pay only if you want a second one.`;
  return createNotice({ tone: "pending", icon: "warning", title: "You already paid this code", text });
}

/**
 * The same on the customer's and the vendor's screen, so that they can compare it.
 * @param {Group} group
 * @param {Schemas["EntryView"]} sale
 * @returns {HTMLElement}
 */
export function createOrderCard(group, sale) {
  const isRefunded = sale.refunded_amount === sale.amount;
  return createElement(
    "div",
    { class: `order notice ${isRefunded ? "neutral" : "final"}` },
    createElement("b", {}, `Order ${sale.order_number}`),
    createElement("strong", {}, group.formatMoney(sale.amount ?? 0)),
    createElement("span", {}, formatTime(sale.unix_time_ms, "medium")),
    !isRefunded && createBadge({ text: "Paid", tone: "final", icon: "tick" }),
    Boolean(sale.refunded_amount) &&
      createElement("span", {}, `${group.formatMoney(sale.refunded_amount ?? 0)} refunded`),
  );
}

/**
 * @param {Group} group A stall in which this device is a customer.
 * @returns {HTMLElement | undefined} The state of the latest purchase.
 */
export function createPurchaseCard(group) {
  const submissions = [...group.submissions.values()].filter(({ request }) => getPayment(request));
  const entries = group.history.entries.filter(
    ({ kind, account }) => kind === "transfer" && account?.key === group.status.key,
  );
  const initial = group.initialSubmission && getPayment(group.initialSubmission.request) && group.initialSubmission;
  // An earlier order must not pass for the new one, whose entry the node may not have fetched yet.
  const entry = entries.find((each) => !initial || each.submission_id === initial.id);
  const submission =
    submissions.findLast(({ state }) => state === "pending") ??
    submissions.findLast(({ id, failed_at_ms: timeMs }) =>
      initial ? id === initial.id : (timeMs ?? 0) > (entry?.unix_time_ms ?? 0),
    ) ??
    (initial && !entry ? { ...initial, state: /** @type {const} */ ("pending") } : undefined);
  if (submission)
    return createUnpaidCard(group, submission.state, getPayment(submission.request)?.amount, submission.reason);
  if (!entry) return undefined;
  return entry.order_number
    ? createOrderCard(group, entry)
    : createUnpaidCard(group, entry.result, entry.amount, entry.reason);
}

/**
 * @param {Group} group
 * @param {Schemas["SubmissionState"]} state
 * @param {number | null} [amount]
 * @param {string | null} [reason]
 * @returns {HTMLElement | undefined}
 */
function createUnpaidCard(group, state, amount, reason) {
  if (state === "applied") return undefined;
  const isPending = state === "pending";
  const text = isPending
    ? "Stay near the stall. The payment is not final, but it may still complete."
    : describeReason(reason);
  return createElement(
    "div",
    { class: `order notice ${isPending ? "pending" : "rejected"}` },
    createElement("b", {}, isPending ? "Not paid yet" : "Not paid"),
    createElement("strong", {}, group.formatMoney(amount ?? 0)),
    createStateBadge(state),
    createElement("p", {}, text),
    isPending && group.status.phase !== "leaving" && createButton("Leave this stall", () => openLeaveStallForm(group)),
  );
}

/**
 * @param {Group} group A stall with a pending purchase.
 * @returns {void}
 */
function openLeaveStallForm(group) {
  const text =
    "Leaving lets you pay at this vendor’s other stalls. This payment may still complete, so ask the vendor first.";
  const fields = [createElement("p", {}, text)];
  openForm({ title: "Leave this stall", fields, submitLabel: "Leave", submit: () => group.sendCommand("leave") });
}
