// A stall that this device pays without holding its ledger: its purchases, each under its own id.

import { createButton, createElement } from "../common/dom.js";
import { formatMoney } from "../common/format.js";
import { fetchJson, sendRequest } from "../common/http.js";
import { acknowledgeSubmissions, listAcknowledgedIds } from "./attempts.js";
import { createNotice } from "./components.js";
import { runAction } from "./dialog.js";
import { showHome } from "./navigation.js";
import { createOrderCard, createUnpaidCard } from "./purchase.js";

/** @import { Schemas } from "../common/http.js" */
/** @import { Attempt } from "./attempts.js" */
/** @import { Group } from "./group.js" */
/** @typedef {Schemas["PurchaseView"]} Purchase */

const PAGE_SIZE = 1000;
/** The purchase was refused because another one of this device was paid. */
const REPEAT_REASONS = ["already_paid", "earlier_purchase_applied", "price_code_paid"];

/** @type {WeakMap<Group, Set<string>>} The purchases that each screen has shown without a result. */
const followedIds = new WeakMap();
/** @type {WeakMap<Group, string>} The progress or the result of the last question to the stall from each screen. */
const inquiryTexts = new WeakMap();

/**
 * @param {Purchase} purchase
 * @returns {boolean} Whether it has no result and is not withdrawn.
 */
function isOpenPurchase({ state }) {
  return state === "waiting" || state === "unanswered";
}

/**
 * @param {string} groupId
 * @returns {Promise<Purchase[]>} The latest 100, and the recent ones at the other stalls of its vendor, newest first.
 */
export async function fetchPurchases(groupId) {
  /** @type {Schemas["PurchasePage"]} */
  const { purchases } = await fetchJson("GET", `/v1/purchases?group_id=${groupId}`);
  const vendor = purchases[0]?.vendor;
  if (!vendor) return purchases;
  /** @type {Schemas["PurchasePage"]} */
  const page = await fetchJson("GET", "/v1/purchases");
  const recent = page.purchases.filter((each) => each.vendor === vendor);
  const isRecent = (/** @type {Purchase} */ { id, group_id: stallId }) =>
    recent.some((each) => each.id === id && each.group_id === stallId);
  return [...recent, ...purchases.filter((each) => !isRecent(each))];
}

/**
 * @param {Purchase} purchase One with `duplicate_of`.
 * @returns {HTMLElement}
 */
export function createDoubleChargeNotice(purchase) {
  const order = `Order ${purchase.order_number} for ${formatMoney(purchase.amount, purchase)}`;
  const text = `${order} repeats a payment that another till of “${purchase.stall_name}” took too. If it was one order, ask the staff for a refund.`;
  return createNotice({ tone: "rejected", icon: "warning", title: "You were charged twice", text });
}

/**
 * @param {(purchase: Purchase) => boolean} isMatch
 * @returns {Promise<Purchase | undefined>} The newest match at any stall, including those removed from the list.
 */
async function findPurchase(isMatch) {
  for (let cursor = Number.MAX_SAFE_INTEGER; ;) {
    /** @type {Schemas["PurchasePage"]} */
    const page = await fetchJson("GET", `/v1/purchases?limit=${PAGE_SIZE}&cursor=${cursor}`);
    const purchase = page.purchases.find(isMatch);
    if (purchase || page.purchases.length === 0) return purchase;
    cursor = page.next_cursor;
  }
}

/**
 * @param {Purchase} purchase A paid one.
 * @returns {Schemas["EntryView"]}
 */
function convertToSale({ id, position, amount, reference, order_number, refunded_amount, unix_time_ms }) {
  const sale = { amount, reference, order_number, refunded_amount, unix_time_ms };
  return { ...sale, kind: "transfer", result: "applied", position: position ?? 0, submission_id: id };
}

/**
 * @param {Schemas["CodePreview"]} preview
 * @returns {Promise<Schemas["EntryView"] | undefined>} This device's payment of the price code.
 */
export async function findPaidPrice({ group_id: groupId, price_reference: reference }) {
  const purchase = await findPurchase(
    (each) => each.group_id === groupId && each.state === "paid" && each.reference === reference,
  );
  return purchase && convertToSale(purchase);
}

/**
 * Finds the newest purchase of `amount` at the stall of `preview` or another of its vendor, if it is pending here, or paid
 * and not acknowledged. The node itself refuses a purchase while one is pending at another stall.
 * @param {Schemas["CodePreview"]} preview
 * @param {number} amount
 * @returns {Promise<Attempt | undefined>}
 */
export async function findEarlierPurchase({ group_id: groupId, stall }, amount) {
  const isCandidate = (/** @type {Purchase} */ each) =>
    each.group_id === groupId
      ? (isOpenPurchase(each) && !each.is_left) || each.state === "paid"
      : Boolean(stall?.vendor) && each.vendor === stall?.vendor && each.state === "paid";
  const purchase = await findPurchase((each) => each.amount === amount && isCandidate(each));
  if (!purchase || listAcknowledgedIds().includes(purchase.id)) return undefined;
  const request = { purchase: { payee: "", amount, reference: purchase.reference } };
  if (isOpenPurchase(purchase))
    return { submission: { id: purchase.id, request, state: "pending" }, isSigned: purchase.state === "unanswered" };
  const isAtOtherStall = purchase.group_id !== groupId;
  return { submission: { id: purchase.id, request, state: "applied" }, entry: convertToSale(purchase), isAtOtherStall };
}

/**
 * Acknowledges the paid orders, unless a dialog covers their cards.
 * @param {Group} group A visited stall.
 * @returns {(HTMLElement | false | undefined)[]} One card for the latest purchase, for the order that it repeated, and for
 *   each purchase that this screen has shown as pending.
 */
export function createVisitCards(group) {
  const [{ purchases }, ids] = [group, followedIds.get(group) ?? new Set()];
  followedIds.set(group, ids);
  for (const { id } of purchases.filter(isOpenPurchase)) ids.add(id);
  const latest = purchases.find(({ id }) => id === group.initialSubmission?.id) ?? purchases[0];
  const isRepeated = (/** @type {Purchase} */ { state, reference }) =>
    state === "paid" && (latest?.reason !== "price_code_paid" || reference === latest.reference);
  const repeated = REPEAT_REASONS.includes(latest?.reason ?? "") && purchases.find(isRepeated);
  const shown = purchases.filter(
    (each) => each === latest || each === repeated || (ids.has(each.id) && each.reason !== "superseded"),
  );
  if (!document.hidden && !document.querySelector("dialog[open]"))
    acknowledgeSubmissions(shown.filter(({ state }) => state === "paid").map(({ id }) => id));
  const createCard = (/** @type {Purchase} */ purchase) => {
    if (purchase.state === "paid") return createOrderCard(group, convertToSale(purchase));
    const endState = purchase.state === "withdrawn" ? "withdrawn" : "rejected";
    const state = isOpenPurchase(purchase) ? "pending" : endState;
    return createUnpaidCard(group, state, purchase.amount, purchase.reason, purchase);
  };
  const label = purchases.some(isOpenPurchase) ? "Ask the stall again" : "Check for refunds";
  return [
    ...purchases.filter((each) => each.duplicate_of).map(createDoubleChargeNotice),
    ...shown.map(createCard),
    shown.length > 0 && createButton(label, () => runAction(label, () => askStall(group, latest?.group_id ?? ""))),
    inquiryTexts.has(group) && createElement("small", { role: "status" }, inquiryTexts.get(group)),
  ];
}

/**
 * @param {Group} group The screen.
 * @param {string} groupId Of a visited stall.
 * @returns {Promise<void>} Rejects unless the stall tells its refunds and results within 3 s.
 */
async function askStall(group, groupId) {
  const showText = (/** @type {string} */ text) => {
    inquiryTexts.set(group, text);
    group.dispatchEvent(new Event("change"));
  };
  const sumRefunds = (/** @type {Purchase[]} */ purchases) =>
    purchases.reduce((sum, purchase) => sum + purchase.refunded_amount, 0);
  const earlierSum = sumRefunds(group.purchases);
  showText("Asking the stall…");
  await fetchJson("GET", `/v1/groups/${groupId}/balance?barrier=true`).catch((cause) => {
    showText("");
    const text = "The stall did not answer. Go closer to it.";
    throw cause?.code === "not_caught_up" ? new Error(text, { cause }) : cause;
  });
  const amount = sumRefunds(await fetchPurchases(group.status.group_id)) - earlierSum;
  showText(
    amount > 0 ? `The stall has refunded ${group.formatMoney(amount)}.` : "The stall has no new refund for you.",
  );
}

/**
 * @param {Group} group A visited stall. The device keeps its receipts.
 * @returns {Promise<void>}
 */
export async function removeVisit(group) {
  if (group.isOpen() && group.status.pending_count > 0)
    throw new Error("A payment is pending here. Leave the stall first.");
  await sendRequest(group.path, { method: "DELETE" });
  showHome();
}
