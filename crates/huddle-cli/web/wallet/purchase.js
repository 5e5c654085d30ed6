// A customer's purchase: the form that confirms it, and the order that both sides then show.

import { createButton, createElement } from "../common/dom.js";
import { formatMoney, formatTime } from "../common/format.js";
import { ApiError, fetchJson, fetchOptionalJson, waitForDelay } from "../common/http.js";
import {
  acknowledgeSubmissions,
  findAppliedAttempt,
  FormAttempts,
  getAttemptId,
  isIncompleteHistoryError,
  listAcknowledgedIds,
} from "./attempts.js";
import { createBadge, createNotice } from "./components.js";
import { createAlert, openDialog, openForm } from "./dialog.js";
import { showGroup } from "./navigation.js";
import { createAmountField, getPayment } from "./payments.js";
import { createStateBadge, describeReason } from "./states.js";
import { checkFunds, createTicketNotices, fetchTickets, sumRemainders, waitForCurrentBalance } from "./tickets.js";
import { fetchPurchases, findEarlierPurchase, findPaidPrice } from "./visit.js";

/** @import { Schemas } from "../common/http.js" */
/** @import { Group } from "./group.js" */
/** @import { State, Submission } from "./states.js" */

const FUNDS_POLL_INTERVAL_MS = 500;
/** The node gave the purchase up because another one of this account was paid. */
const REPEAT_REASONS = ["already_paid", "earlier_purchase_applied"];
const MERGED_ORDER_TEXT =
  "You sent this amount again while it was pending. Both count as one payment, so for a second order pay again once it is paid.";

/** @type {Set<string>} The pending purchases without a price code that a later form has repeated. */
const repeatedIds = new Set();

export const HELD_VALUE_TEXT =
  "What it took from your ticket is held until the stall answers. If its till is lost, the operator returns that at settlement, unless the staff’s records show the sale.";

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
  const { settings, price, price_reference: reference, is_verified: isVerified } = preview;
  const groupPath = `/v1/groups/${preview.group_id}`;
  /** @type {(amount: number) => Schemas["Request"]} The stall is the only payee, so a comparison ignores its key. */
  const buildRequest = (amount) => ({ purchase: { payee: "", amount } });
  /** @type {Schemas["Status"] | undefined} */
  const status = await fetchOptionalJson(groupPath);
  // Former staff and members pay as customers beside their store.
  const isVisit =
    preview.is_customer_code && (!status || status.is_visit || ["leaving", "left"].includes(status.phase));
  if (status?.key === preview.stall?.till && preview.stall?.vendor) {
    openDialog("Pay a stall", createAlert("This is the code of your own stall. Show it to your customers."));
    return;
  }
  // A stall that was removed from the list may still hold a top-up or a refund.
  if (isVisit && !status && (preview.spendable_balance > 0 || (await fetchPurchases(preview.group_id)).length > 0))
    await fetchJson("POST", "/v1/join", { invite: code });
  const findPaidCode = async () => {
    if (!price) return undefined;
    if (isVisit) return findPaidPrice(preview);
    return findAppliedAttempt(groupPath, buildRequest(price), (entry) => entry.reference === reference).then(
      (attempt) => attempt?.entry,
      (error) => {
        // `findEarlierAttempt` asks about an incomplete history.
        if (isIncompleteHistoryError(error)) return undefined;
        throw error;
      },
    );
  };
  const joinStall = async () => {
    await fetchJson("POST", "/v1/join", { invite: code });
    await fetchJson("POST", `${groupPath}/wake`);
  };
  const fetchFunds = async () => {
    /** @type {Schemas["Balance"] | undefined} */
    const account = await fetchOptionalJson(`${groupPath}/balance`);
    /** @type {Schemas["CodePreview"]} */
    const { spendable_balance: spendable } = await fetchJson("POST", "/v1/code-preview", { code });
    const balance = account && { ...account, spendable };
    const { tickets, error } = await fetchTickets(settings);
    return { balance, list: { tickets: tickets.filter(({ key }) => !ticket || key === ticket), error } };
  };
  const [{ balance, list }, knownSale] = [await fetchFunds(), await findPaidCode()];
  // An account at the stall may have been credited since this node last heard it.
  const mayHaveCredits = Boolean(balance) && list.tickets.length > 0;
  const notices = createTicketNotices(list);
  const title = "Pay a stall";
  if (knownSale) {
    openDialog(title, createPaidCodeNotice(knownSale));
    return;
  }
  const name = createElement("strong", {}, settings.name);
  if (!mayHaveCredits && sumFunds({ balance, list }) === 0 && notices.length === 0) {
    const text = `This device has no ticket with money left that “${settings.name}” accepts. Add a ticket first.`;
    openDialog(title, createAlert(text));
    return;
  }
  const hint = createElement("small");
  /** @type {(spendable: number) => void} */
  const updateHint = (spendable) => {
    const { draw_limit: limit = 0 } = settings;
    const limitHint =
      !price && spendable > limit ? `. Tickets pay at most ${formatMoney(limit, settings)} at once here.` : "";
    const cap = preview.stall?.ticket_cap;
    const capHint =
      cap && spendable > cap
        ? `${limitHint ? "" : "."} One ticket pays at most ${formatMoney(cap, settings)} in all here.`
        : "";
    hint.textContent = `${formatMoney(spendable, settings)} left to spend${ticket ? " with this ticket" : ""}${limitHint}${capHint}`;
  };
  updateHint(sumFunds({ balance, list }));
  const { field, readAmount } = createAmountField(settings);
  if (!price) field.append(hint);
  const priceText = price ? formatMoney(price, settings) : "";
  const warning = "Anyone can give a stall this name. Pay only if the code is on the vendor’s own screen.";
  const attempts = new FormAttempts(groupPath, { otherStallPaths: isVisit ? [] : await listOtherStallPaths(preview) });
  const fields = [
    createElement("div", { class: "order" }, name, createVerificationBadge(isVerified)),
    !isVerified && createNotice({ tone: "pending", icon: "warning", title: "Check who you pay", text: warning }),
    ...notices,
    price ? createElement("div", { class: "order" }, createElement("b", {}, priceText), hint) : field,
    attempts.element,
  ];
  /** @type {(amount: number) => Promise<void>} */
  const checkCurrentFunds = async (amount) => {
    const funds = await fetchFunds();
    checkFunds(amount, funds.balance, funds.list, settings);
  };
  /** @type {(amount: number) => Promise<Schemas["SubmissionView"]>} */
  const submitPurchase = async (amount) => {
    let isFurtherOrder = false;
    if (!(await attempts.resolveLastAttempt())) {
      await leavePendingStall(preview, attempts);
      const earlier = await (isVisit
        ? findEarlierPurchase(preview, amount)
        : attempts.findEarlierAttempt(buildRequest(amount), joinStall));
      const sale = await findPaidCode();
      if (sale)
        throw new Error(`You already paid this as order ${sale.order_number}. For another, ask for a new code.`);
      if (earlier && !earlier.entry) {
        await fetchJson("POST", `${groupPath}/wake`);
        // A new submission would also be paid if the pending one became final just before the node got it. Without a price
        // code only the user knows whether it is a second order, which the node pays beside the first only at a visited stall.
        const isSameCode = getPayment(earlier.submission.request)?.reference === (reference ?? "");
        if (isSameCode && !price && !isVisit) repeatedIds.add(earlier.submission.id);
        if (isSameCode && (price || !isVisit)) return earlier.submission;
      }
      if (isVisit && earlier && !earlier.entry) {
        const outcome = earlier.isSigned ? "may still complete" : "has not been sent";
        const question = `The first attempt is pending, and ${outcome}. Is this the same order?`;
        isFurtherOrder = attempts.askForFurtherOrder(earlier.submission.id, question);
        if (!isFurtherOrder) {
          // From the leave on, the node takes a purchase of this amount for the retry, whenever the first one's result arrives.
          await fetchJson("POST", `${groupPath}/leave`);
          /** @type {Schemas["SubmissionView"]} */
          const first = await fetchJson("GET", `${groupPath}/submissions/${earlier.submission.id}`);
          if (first.state === "applied") return first;
        }
      } else {
        attempts.checkRepeat(earlier);
        isFurtherOrder = Boolean(isVisit && earlier);
      }
      await checkCurrentFunds(amount).catch(async (error) => {
        if (!mayHaveCredits) throw error;
        // Without a current balance the node keeps the purchase, and judges it once the stall answers.
        if (await waitForCurrentBalance(groupPath)) await checkCurrentFunds(amount);
      });
    }
    /** @type {Schemas["GroupSubmission"]} */
    const result = await attempts.sendAttempt((id) =>
      fetchJson("POST", "/v1/stall-payments", {
        id,
        code,
        amount,
        ticket,
        is_new_id: true,
        is_further_order: isFurtherOrder,
      }),
    );
    return result.submission;
  };
  const submit = async () => {
    const submission = await submitPurchase(price ?? (await readAmount())).catch((error) => {
      const isClosed = error instanceof ApiError && error.code === "dissolved";
      throw isClosed ? new Error("This stall is closed. Ask the vendor for its new code.") : error;
    });
    showGroup(await fetchJson("GET", groupPath), submission);
  };
  const dialog = openForm({ title, fields, submitLabel: `Pay ${priceText}`.trim(), submit });
  const followFunds = async () => {
    await fetchJson("POST", `${groupPath}/wake`);
    while (dialog.open) {
      updateHint(sumFunds(await fetchFunds()));
      await waitForDelay(FUNDS_POLL_INTERVAL_MS);
    }
  };
  // After an error the hint keeps its last value, and a submission reports the cause.
  if (mayHaveCredits) followFunds().catch(() => {});
}

/**
 * Throws if a purchase is pending at another stall of the vendor, unless the user has agreed to leave that stall.
 * @param {Schemas["CodePreview"]} preview
 * @param {FormAttempts} attempts
 * @returns {Promise<void>}
 */
async function leavePendingStall({ group_id: groupId, stall }, attempts) {
  /** @type {Schemas["CustomerSummary"]} */
  const { purchase } = await fetchJson("GET", "/v1/customer");
  if (!purchase || purchase.group_id === groupId || !stall?.vendor || purchase.vendor !== stall.vendor) return;
  const subject = `Your payment of ${formatMoney(purchase.amount, purchase)} at another till of “${purchase.stall_name}”`;
  const outcome = purchase.state === "waiting" ? "is waiting, and is not paid" : "may be paid. Ask the vendor first";
  attempts.checkWarning(`${subject} ${outcome}.`, "Leave that till and pay here");
  await fetchJson("POST", `/v1/groups/${purchase.group_id}/leave`);
  /** @type {Schemas["SubmissionView"]} */
  const submission = await fetchJson("GET", `/v1/groups/${purchase.group_id}/submissions/${purchase.id}`);
  if (purchase.state === "waiting" && !submission.is_withdrawn)
    throw new Error(`${subject} was sent just now. Check it before you pay again.`);
}

/**
 * @param {Schemas["CodePreview"]} preview
 * @returns {Promise<string[]>} The paths of the stall that it replaces, and of its vendor's other stalls on this device.
 */
async function listOtherStallPaths({ group_id: groupId, stall }) {
  if (!stall?.vendor) return [];
  /** @type {Schemas["GroupList"]} */
  const { groups } = await fetchJson("GET", "/v1/groups");
  const ids = groups.filter((status) => status.stall?.vendor === stall.vendor).map((status) => status.group_id);
  return [...new Set([stall.previous_group, ...ids])]
    .filter((id) => id && id !== groupId)
    .map((id) => `/v1/groups/${id}`);
}

/**
 * @param {{balance?: Schemas["Balance"], list: import("./tickets.js").TicketList}} funds
 * @returns {number} The spendable value of `balance` and `list` together.
 */
function sumFunds({ balance, list }) {
  return (balance?.spendable ?? 0) + sumRemainders(list.tickets);
}

/**
 * @param {Schemas["EntryView"]} sale This device's payment of the scanned price code.
 * @returns {HTMLElement}
 */
function createPaidCodeNotice(sale) {
  const text = `It is order ${sale.order_number} of ${formatTime(sale.unix_time_ms)}. For another, ask the vendor for a new code.`;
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
 * @param {Submission} submission
 * @param {Schemas["EntryView"]} [entry]
 * @returns {boolean} Whether `submission` failed after `entry` was final. Earlier releases stored only the time.
 */
function hasFailedAfter({ failed_at_log_length: logLength, failed_at_ms: timeMs }, entry) {
  if (typeof logLength === "number") return logLength > (entry?.position ?? -1);
  return (timeMs ?? 0) > (entry?.unix_time_ms ?? 0);
}

/**
 * Acknowledges a paid order and the failures before it, unless a dialog covers the card.
 * @param {Group} group A stall in which this device is a customer.
 * @returns {HTMLElement | undefined} The state of the latest purchase.
 */
export function createPurchaseCard(group) {
  const purchases = [...group.submissions.values()].filter(({ request }) => getPayment(request));
  const entries = group.history.entries.filter(
    ({ kind, account }) => kind === "transfer" && account?.key === group.status.key,
  );
  /** @type {(request: Schemas["Request"]) => boolean} */
  const isUnpaidPriceCode = (request) => {
    const reference = getPayment(request)?.reference;
    return Boolean(reference) && !entries.some((entry) => entry.order_number && entry.reference === reference);
  };
  // The result of such an attempt is that of the other one, unless that paid another code.
  const duplicateIds = purchases
    .filter(
      ({ reason, request }) =>
        (REPEAT_REASONS.includes(reason ?? "") && !isUnpaidPriceCode(request)) || reason === "superseded",
    )
    .map(({ id }) => id);
  const submissions = purchases.filter(({ id }) => !duplicateIds.includes(id));
  const { initialSubmission } = group;
  const ignoredIds = [...duplicateIds, ...listAcknowledgedIds()];
  const initial =
    initialSubmission &&
    getPayment(initialSubmission.request) &&
    !ignoredIds.includes(initialSubmission.id) &&
    initialSubmission;
  const repeat = purchases.findLast((each) => duplicateIds.includes(each.id) && hasFailedAfter(each, entries[0]));
  const repeatedCode = repeat?.reason === "already_paid" && getPayment(repeat.request)?.reference;
  // An earlier order must not pass for the new one, whose entry the node may not have fetched yet.
  const entry = entries.find((each) =>
    initial
      ? each.submission_id === initial.id
      : !repeatedCode || (each.order_number && each.reference === repeatedCode),
  );
  const submission =
    submissions.findLast(({ state }) => state === "pending") ??
    submissions.findLast((each) =>
      initial ? each.id === initial.id : !ignoredIds.includes(each.id) && hasFailedAfter(each, entries[0]),
    ) ??
    (initial && !entry ? { ...initial, state: /** @type {const} */ ("pending") } : undefined);
  /** @type {(card: HTMLElement | undefined, isMerged: boolean) => HTMLElement | undefined} */
  const markMergedOrder = (card, isMerged) => {
    if (isMerged) card?.append(createElement("p", {}, MERGED_ORDER_TEXT));
    return card;
  };
  if (submission) {
    const card = createUnpaidCard(group, submission.state, getPayment(submission.request)?.amount, submission.reason);
    return markMergedOrder(card, submission.state === "pending" && repeatedIds.has(submission.id));
  }
  if (!entry) return undefined;
  if (entry.order_number && !document.hidden && !document.querySelector("dialog[open]"))
    acknowledgeSubmissions([...submissions.map(({ id }) => id), getAttemptId(entry)]);
  const isMerged = repeatedIds.has(entry.submission_id ?? "") || (repeat?.reason === "already_paid" && !repeatedCode);
  return entry.order_number
    ? markMergedOrder(createOrderCard(group, entry), isMerged)
    : createUnpaidCard(group, entry.result, entry.amount, entry.reason);
}

/**
 * @param {Group} group
 * @param {State} state
 * @param {number | null} [amount]
 * @param {string | null} [reason]
 * @param {Schemas["PurchaseView"]} [purchase] Present at a visited stall.
 * @returns {HTMLElement | undefined}
 */
export function createUnpaidCard(group, state, amount, reason, purchase) {
  if (state === "applied") return undefined;
  const isPending = state === "pending";
  const isOutOfRange = group.status.needed_voter_count > 0 || group.status.phase === "leaving";
  const heldText = purchase?.state === "waiting" ? "" : HELD_VALUE_TEXT;
  const isUnsentPrice = purchase?.state === "waiting" && purchase.reference.startsWith("price:");
  const priceHint = isUnsentPrice ? "If its till is lost, ask the staff for a new price code." : "";
  const pendingText = purchase?.is_left
    ? `You left this payment, so this device no longer sends it. ${heldText}`
    : isOutOfRange
      ? `The stall is not answering, and the payment may still complete. ${heldText}${priceHint}`
      : "Stay near the stall. The payment is not final, but it may still complete.";
  const text = isPending ? pendingText : describeReason(reason);
  return createElement(
    "div",
    { class: `order notice ${isPending ? "pending" : "rejected"}` },
    createElement("b", {}, isPending ? "Not paid yet" : "Not paid"),
    createElement("strong", {}, group.formatMoney(amount ?? 0)),
    createStateBadge(state),
    createElement("p", {}, text),
    isPending &&
      Boolean(purchase?.customer_key) &&
      createElement("small", {}, `Staff see it as customer ${purchase?.customer_key?.slice(0, 6)}.`),
    isPending &&
      !purchase?.is_left &&
      !["leaving", "left"].includes(group.status.phase) &&
      createButton("Leave this stall", () => openLeaveStallForm(purchase?.group_id ?? group.status.group_id)),
  );
}

/**
 * @param {string} groupId A stall with a pending purchase.
 * @returns {void}
 */
function openLeaveStallForm(groupId) {
  const text =
    "Leaving lets you pay at this vendor’s other stalls. This payment may still complete, so ask the vendor first.";
  const fields = [createElement("p", {}, text)];
  const submit = () => fetchJson("POST", `/v1/groups/${groupId}/leave`);
  openForm({ title: "Leave this stall", fields, submitLabel: "Leave", submit });
}
