// A group's screen, which differs for a customer, a vendor's staff and any other member.

import { createButton, createElement, getElement, updateChildren } from "../common/dom.js";
import { formatCode } from "../common/format.js";
import { createActivityRows, createSalesRows } from "./activity.js";
import { scanCode } from "./codes.js";
import { createAction, createDescriptionList } from "./components.js";
import { createContinuationNotices, createContinueButton } from "./continuation.js";
import { createDebtSections, createNetPosition, hasSeveralGroups } from "./debts.js";
import { runAction } from "./dialog.js";
import { createMemberRows } from "./members.js";
import { openDeleteForm, openHostDialog, openInviteDialog, openLeaveForm, openSleepForm } from "./membership.js";
import { createNotices } from "./notices.js";
import { openDepositForm, openPayForm } from "./payments.js";
import { createPurchaseCard, createVerificationBadge } from "./purchase.js";
import { createRequestRow, openRequestForm, openSplitForm } from "./requests.js";
import {
  createLateSaleNotices,
  createStallCode,
  openChargeForm,
  openReopenForm,
  openStallCodeDialog,
} from "./stall.js";
import { openDissolveForm, openStatementDialog } from "./statement.js";
import { openTopUpDialog } from "./top-up.js";
import { createVisitCards, removeVisit } from "./visit.js";

/** @import { Group } from "./group.js" */

/**
 * @param {Group} group
 * @returns {void}
 */
export function renderGroup(group) {
  const { is_customer: isCustomer, settings, stall } = group.status;
  const ownMember = group.findOwnMember();
  const ownName = !isCustomer && !group.isVendorStaff() && ownMember?.name && group.formatAccount(ownMember);
  document.title = ownName ? `${ownName} · ${settings.name}` : (settings.name ?? "");
  // Anyone can be an issuer, so only the signature of the issuer of an own ticket verifies a name.
  const isVerified = Boolean(stall?.vendor) && group.ticketList.tickets.length > 0;
  const hasBadge = stall && (isCustomer || isVerified);
  updateChildren("title", [
    createElement("h1", {}, settings.name),
    hasBadge ? createVerificationBadge(isVerified) : createElement("small", {}, ownName && `${ownName}’s wallet`),
  ]);
  updateChildren("notices", [
    ...createLateSaleNotices(group),
    ...createContinuationNotices(group),
    ...createNotices(group),
  ]);
  updateChildren("stall-code", createStallCode(group));
  updateChildren("balance", isCustomer ? createRemainder(group) : createBalance(group));
  updateChildren(
    "purchase",
    group.status.is_visit || group.purchases.length > 0
      ? createVisitCards(group)
      : [isCustomer && createPurchaseCard(group)],
  );
  updateChildren("actions", createActions(group));
  const requests = group.requests.filter((request) => group.isOpen() && !(request.is_expense && group.debts));
  updateChildren(
    "requests",
    requests.map((request) => createRequestRow(group, request)),
  );
  updateChildren("debts", createDebtSections(group));
  updateChildren("sales", group.isStaff() ? createSalesRows(group) : []);
  updateChildren("activity", group.isVendorStaff() ? [] : createActivityRows(group));
  updateChildren("members", isCustomer ? [] : createMemberRows(group));
  updateChildren("details", createDetails(group));
  showTabs({
    sales: group.isStaff(),
    activity: !group.isVendorStaff(),
    debts: Boolean(group.debts),
    members: !isCustomer,
    details: true,
  });
}

/**
 * Shows the tabs whose value is true, and selects the first of them unless one is selected.
 * @param {Record<string, boolean>} visibility
 * @returns {void}
 */
function showTabs(visibility) {
  for (const [name, isVisible] of Object.entries(visibility)) getElement(`${name}-tab`).hidden = !isVisible;
  const inputs = [...getElement("group").querySelectorAll("input")].filter((input) => !input.hidden);
  if (inputs[0] && !inputs.some((input) => input.checked)) inputs[0].checked = true;
}

/**
 * @param {Group} group
 * @returns {(Element | false | undefined)[]}
 */
function createBalance(group) {
  // A vendor shows this screen to customers, so the takings are in the last tab.
  if (!group.findOwnMember() || group.isVendorStaff()) return [];
  const { final, pending_outgoing: pendingAmount, is_current: isCurrent } = group.balance;
  const openLabel = isCurrent ? "Final balance" : "Last known balance";
  const label = ["expelled", "dissolved"].includes(group.status.phase) ? "Closing balance" : openLabel;
  const pendingText = pendingAmount > 0 ? ` · ${group.formatMoney(pendingAmount)} pending` : "";
  return [
    createElement("small", {}, label),
    createElement("strong", {}, group.formatMoney(final)),
    group.isOpen() && createElement("small", {}, `${group.formatMoney(group.getSpendable())} spendable${pendingText}`),
    createNetPosition(group),
  ];
}

/**
 * @param {Group} group
 * @returns {(Element | false)[]}
 */
function createRemainder(group) {
  const final = group.balance.final + group.otherTopUps;
  const { tickets, error } = group.ticketList;
  return [
    createElement("small", {}, tickets.length > 1 ? "Left on your tickets" : "Left on your ticket"),
    createElement("strong", {}, error ? "Unknown" : group.formatMoney(group.getTicketRemainder())),
    final > 0 && createElement("small", {}, `And ${group.formatMoney(final)} at this stall`),
  ];
}

/**
 * @param {Group} group
 * @returns {(Element | false | undefined)[]}
 */
function createActions(group) {
  const { status, stallCode } = group;
  if (status.is_customer) {
    const topUp = group.isOpen() && createAction("Top up", "deposit", () => openTopUpDialog(group));
    return [createAction("Pay a stall", "scan", () => scanCode("stall")), topUp];
  }
  if (!group.isOpen() || group.replacement || (group.isVendorStaff() && group.isClosing())) return [];
  const stallActions = [
    stallCode && createAction("Charge", "request", () => openChargeForm(group)),
    stallCode && createAction("Stall code", "scan", () => openStallCodeDialog(group.stallCode?.text ?? "")),
  ];
  if (group.isVendorStaff())
    return [...stallActions, createAction("Add staff", "invite", () => openInviteDialog(group))];
  return [
    ...stallActions,
    createAction("Pay", "pay", () => openPayForm(group)),
    createAction("Request", "request", () => openRequestForm(group)),
    createAction("Split", "split", () => openSplitForm(group)),
    status.settings.issuer === status.key && createAction("Deposit", "deposit", () => openDepositForm(group)),
    createAction("Invite", "invite", () => (group.isHost() ? openInviteDialog(group) : openHostDialog(group))),
  ];
}

/**
 * @param {Group} group
 * @returns {(Element | false | undefined)[]}
 */
function createDetails(group) {
  const { status } = group;
  const isMember = !status.is_customer;
  const tills = group.counters.flatMap((each) => each.members.filter(({ key }) => key === each.status.stall?.till));
  const takings = tills.reduce((sum, till) => sum + till.balance, 0);
  const isCatchingUp = group.counters.some(({ status }) => !status.is_current && !status.needed_voter_count);
  const takingsNote = isCatchingUp ? ", and this device is still fetching sales" : "";
  const values = {
    Takings: group.isStaff() && tills.length > 0 && `${group.formatMoney(takings)}${takingsNote}`,
    "This device": !status.is_visit && formatCode(status.phase),
    "Credit limit": !status.stall && group.formatMoney(status.settings.credit_limit ?? 0),
    "Final entries": isMember && String(status.log_head.length),
    "Log root": isMember && status.log_head.root.slice(0, 16),
    "Group id": status.group_id,
    "Your key": status.key,
  };
  const createStatementButton = () => createButton("Statement", () => openStatementDialog(group));
  const canAct = isMember && group.isOpen();
  const isTill = status.stall?.till === status.key;
  const dissolveLabel = status.stall ? "Close the stall" : "Dissolve the group";
  return [
    createDescriptionList(values, "card"),
    isMember && createStatementButton(),
    canAct && status.phase !== "asleep" && createButton("Go to sleep", () => openSleepForm(group)),
    group.isVendorStaff() && !group.replacement && createButton("Reopen on this device", () => openReopenForm(group)),
    createContinueButton(group),
    canAct && group.isStaff() && createButton("Block a lost ticket", () => scanCode("block")),
    group.isOpen() &&
      !isTill &&
      !status.is_visit &&
      createButton("Leave the group", () => openLeaveForm(group), "danger"),
    isMember &&
      group.counters.some((each) => each.isOpen()) &&
      createButton(dissolveLabel, () => runAction(dissolveLabel, () => openDissolveForm(group)), "danger"),
    status.is_visit &&
      createButton("Remove from the list", () => runAction("Remove the stall", () => removeVisit(group))),
    group.hasEnded() &&
      !status.is_visit &&
      createButton(
        "Delete from this device",
        () => openDeleteForm(status.group_id, isMember && createStatementButton(), hasSeveralGroups(group.debts)),
        "danger",
      ),
  ];
}
