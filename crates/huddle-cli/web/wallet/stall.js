// What a stall's staff see and do: its code, price codes, and reopening.

import { createButton, createElement } from "../common/dom.js";
import { formatCount, formatTime } from "../common/format.js";
import { ApiError, fetchJson, waitForDelay } from "../common/http.js";
import { createNotice } from "./components.js";
import { createAlert, loadDialog, openDialog, openForm, openLiveDialog, runAction } from "./dialog.js";
import { findReplacement, isOpenPhase, isOriginalPayment, MAX_PAGE_SIZE } from "./group.js";
import { showGroup } from "./navigation.js";
import { createAmountField } from "./payments.js";
import { createOrderCard } from "./purchase.js";
import { createCodeDisplay, createQrImage } from "./qr-code.js";
import { openRefundForm } from "./requests.js";

/** @import { Schemas } from "../common/http.js" */
/** @import { Group } from "./group.js" */

const MAX_BLOCK_ATTEMPTS = 60;
const BLOCK_RETRY_DELAY_MS = 500;

/**
 * @param {Group} group
 * @returns {HTMLElement[]}
 */
export function createStallCode(group) {
  if (!group.stallCode) return [];
  const caption = createElement("small", {}, "Customers scan this code and enter the amount.");
  return [createQrImage("Stall code", group.stallCode.imageUrl), caption];
}

/**
 * @param {Schemas["EntryView"]} sale
 * @returns {boolean} Whether `sale` is late, and neither accepted nor refunded.
 */
export function isOpenLateSale(sale) {
  return sale.late_sale?.is_accepted === false && (!sale.refunded_amount || Boolean(sale.late_sale.is_duplicate));
}

/**
 * @param {Group} group
 * @returns {HTMLElement[]}
 */
export function createLateSaleNotices(group) {
  const isCovered = document.querySelector("dialog[open]") !== null;
  return group
    .listVendorStalls()
    .flatMap((each) => each.lateSales.map((sale) => createLateSaleNotice(each, sale, isCovered)));
}

/**
 * Starts the delay of the automatic refund, if staff can see the notice.
 * @param {Group} group
 * @param {Schemas["EntryView"]} sale
 * @param {boolean} isCovered
 * @returns {HTMLElement}
 */
function createLateSaleNotice(group, sale, isCovered = false) {
  const { late_sale: late, position } = sale;
  const path = `${group.path}/late-sales/${position}`;
  // The next refresh repeats a request that fails.
  if (late?.is_refund_automatic && !late.refund_at_ms && !isCovered && !document.hidden)
    fetchJson("POST", `${path}/display`).catch(() => {});
  const refundTime = late?.refund_at_ms ? `at ${formatTime(late.refund_at_ms)}` : "in five minutes";
  const nextStep = late?.is_refund_submitted
    ? "Its refund is pending."
    : late?.is_refund_automatic
      ? `This device refunds it ${refundTime}, unless you accept it.`
      : "Ask the other staff whether they have served it.";
  const order = `Order ${sale.order_number} for ${group.formatMoney(sale.amount ?? 0)}`;
  const acceptSale = () => runAction("Accept the sale", () => group.sendCommand(`late-sales/${position}/accept`));
  const buttons = createElement(
    "div",
    { class: "stack", "data-key": group.getRowKey(position) },
    createButton(late?.is_duplicate ? "It is a second order" : "Accept and serve", acceptSale),
    group.isOpen() && group.isHost() && createButton("Refund now", () => openRefundForm(group, sale)),
  );
  const cause = late?.is_interrupted
    ? "was paid in time, just before this device stopped. Check whether it was served."
    : `arrived after its deadline, so the customer may have left or paid in another way. ${nextStep}`;
  const otherCharge = late?.other_attempt?.is_refunded
    ? " The customer paid it again at another till, which has refunded that. Accept this one if the order was served."
    : " The customer paid the same order at another till too, so do not refund both if it was served.";
  const [title, text] = late?.is_duplicate
    ? ["Paid twice, serve once", `${order}.${otherCharge} Refund this one, unless two were served.`]
    : [
        late?.is_interrupted ? "Check before serving" : "Late, do not serve",
        `${order} ${cause}${late?.other_attempt ? otherCharge : ""}`,
      ];
  return createNotice({
    tone: "rejected",
    icon: "warning",
    title,
    text,
    action: !late?.is_refund_submitted && buttons,
  });
}

/**
 * @param {string} code
 * @returns {Promise<void>}
 */
export function openStallCodeDialog(code) {
  const warning = code.startsWith("huddle-stall:")
    ? "It holds no secret."
    : "Whoever has it can read this stall’s record.";
  const hint = `You can print it. ${warning}`;
  return loadDialog("Stall code", () => createCodeDisplay("Stall code", code, hint));
}

/**
 * @param {Group} group
 * @returns {void}
 */
export function openChargeForm(group) {
  const { field, readAmount } = createAmountField(group.status.settings);
  const submit = async () => {
    const [amount, limit = 0] = [await readAmount(), group.status.settings.draw_limit];
    if (amount > limit)
      throw new Error(`A ticket pays at most ${group.formatMoney(limit)} at once. Charge it in parts.`);
    await chargeCustomer(group, amount);
  };
  openForm({ title: "Charge a customer", fields: [field], submitLabel: "Show the price code", submit });
}

/**
 * @param {Group} group
 * @param {number} amount
 * @returns {Promise<void>}
 */
async function chargeCustomer(group, amount) {
  const counter = await group.loadCounter(await fetchJson("POST", `${group.path}/serving-stall`));
  await openPriceDialog(group, counter, amount);
}

/**
 * @param {Group} group
 * @returns {HTMLElement | false} A warning, if a refund waits for the till of one of the vendor's stalls.
 */
export function createPendingRefundNotice(group) {
  const submissions = group.listVendorStalls().flatMap((each) => [...each.submissions.values()]);
  const count = submissions.filter(({ state, request }) => state === "pending" && "refund" in request).length;
  const text = "It is paid only if the till of its sale returns. Otherwise repay the customer in another way.";
  return (
    count > 0 &&
    createNotice({ tone: "pending", icon: "clock", title: `${formatCount(count, "refund")} pending`, text })
  );
}

/**
 * Shows a price code, and in its place the order of the sale that has its reference and its amount.
 * @param {Group} screen
 * @param {Group} group The one of its counters that takes the payment.
 * @param {number} amount
 * @returns {Promise<void>}
 */
async function openPriceDialog(screen, group, amount) {
  const startPositions = new Map(screen.counters.map((each) => [each, each.status.log_head.length]));
  /** @type {(counter: Group) => HTMLElement[]} The customer may have scanned the printed code instead. */
  const createOtherSaleNotices = (counter) =>
    counter.sales.entries
      .filter((sale) => sale.position >= (startPositions.get(counter) ?? 0) && isOriginalPayment(sale))
      .filter((sale) => sale.amount === amount && !sale.reference.startsWith("price:") && !isOpenLateSale(sale))
      .map((sale) =>
        createNotice({
          tone: "pending",
          icon: "warning",
          title: `Order ${sale.order_number} has the same amount`,
          text: "It was paid with the stall code. Check whether this customer’s screen shows it.",
        }),
      );
  // No entry below `cursor` pays the code, except those in `positions`.
  let cursor = group.status.log_head.length;
  /** @type {Schemas["PriceCodeView"]} */
  const { code, reference } = await fetchJson("POST", `${group.path}/price-codes`, { amount });
  const [image, ...textControls] = await createCodeDisplay("Price code", code);
  const price = createElement("b", {}, group.formatMoney(amount));
  const summary = createElement("div", { class: "order" }, price, createElement("span", {}, "Waiting for the payment"));
  /** @type {Set<number>} */
  const positions = new Set();
  /** @type {(entries: Schemas["EntryView"][]) => void} */
  const collectPayments = (entries) => {
    for (const entry of entries) {
      if (entry.reference === reference && entry.amount === amount && isOriginalPayment(entry))
        positions.add(entry.position);
    }
  };
  /** @type {() => Promise<boolean>} Reads the sales from `cursor` on, and returns false if it stops at a gap. */
  const scanNewSales = async () => {
    for (;;) {
      /** @type {Schemas["EntryPage"] | undefined} */
      const page = await fetchJson(
        "GET",
        `${group.path}/sales?order=ascending&limit=${MAX_PAGE_SIZE}&cursor=${cursor}`,
      ).catch((error) => {
        if (!(error instanceof ApiError && error.code === "log_unavailable")) throw error;
      });
      if (!page || page.next_cursor === cursor) return Boolean(page);
      collectPayments(page.entries);
      cursor = page.next_cursor;
    }
  };
  await openLiveDialog("Charge a customer", group, async () => {
    const hasGap = !(await scanNewSales());
    // The newest sales can lie beyond a gap.
    collectPayments(group.sales.entries);
    if (positions.size === 0) {
      const [title, text] = ["This device lacks some sales", "The code may be paid already."];
      const gapNotice = hasGap && createNotice({ tone: "pending", icon: "clock", title, text });
      const tillNotice =
        group.status.voter_count === 1 &&
        group.status.needed_voter_count > 0 &&
        createNotice({
          tone: "pending",
          icon: "warning",
          title: "The till is out of range",
          text: "This code pays only that till. A new one is paid to a device in range.",
          action: createButton("Show a new code", () => runAction("Charge", () => chargeCustomer(screen, amount))),
        });
      return screen.stallCode
        ? [summary, tillNotice, gapNotice, ...screen.counters.flatMap(createOtherSaleNotices), image, ...textControls]
        : [gapNotice || createAlert("This stall is closed or was reopened. This device has no payment for the code.")];
    }
    const sales = (await Promise.all([...positions].map((position) => group.fetchEntry(position)))).flatMap(
      (sale) => sale ?? [],
    );
    return [
      ...sales.map((sale) => (isOpenLateSale(sale) ? createLateSaleNotice : createOrderCard)(group, sale)),
      screen.stallCode && createButton("Next customer", () => openChargeForm(screen), "primary"),
    ];
  });
}

/**
 * @param {Group} group
 * @returns {void}
 */
export function openReopenForm(group) {
  const text =
    "This device becomes the till of a new stall with the same name. Add the other staff again. " +
    "The operator pays you for both stalls, so keep this one and hand in both statements.";
  const submit = async () => showGroup(await fetchJson("POST", `${group.path}/reopen`));
  openForm({
    title: "Reopen the stall",
    fields: [createElement("p", {}, text), createPendingRefundNotice(group)],
    submitLabel: "Reopen",
    submit,
  });
}

/**
 * @param {Schemas["Status"]} stall
 * @param {string} block The order's text.
 * @returns {Promise<void>} Resolves once `stall` refuses the ticket.
 */
async function submitBlockOrder({ group_id: id, settings }, block) {
  for (let attemptCount = 0; attemptCount < MAX_BLOCK_ATTEMPTS; attemptCount++) {
    try {
      /** @type {Schemas["TicketBlock"]} */
      const result = await fetchJson("POST", `/v1/groups/${id}/revoked-tickets`, { block });
      if (result.is_blocked) return;
    } catch (error) {
      if (!(error instanceof ApiError && error.code === "not_caught_up")) throw error;
    }
    await waitForDelay(BLOCK_RETRY_DELAY_MS);
  }
  throw new Error(`“${settings.name}” has not confirmed it yet. Try again.`);
}

/**
 * Has each open stall of whose staff this device is refuse the ticket of the operator's order.
 * @param {string} block The order's text.
 * @returns {Promise<void>}
 */
export async function blockTicket(block) {
  /** @type {Schemas["GroupList"]} */
  const { groups } = await fetchJson("GET", "/v1/groups");
  const stalls = groups.filter(
    ({ group_id: id, stall, is_customer: isCustomer, phase }) =>
      stall && !isCustomer && isOpenPhase(phase) && !findReplacement(groups, id),
  );
  if (stalls.length === 0) throw new Error("This device runs no open stall. Show the order to a stall’s staff.");
  // In parallel, so that a stall without a quorum does not keep the order from the others.
  await Promise.all(stalls.map((stall) => submitBlockOrder(stall, block)));
  openDialog("Ticket blocked", createElement("p", {}, "The stall refuses this ticket from now on."));
}
