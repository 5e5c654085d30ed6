// A group's screen: balance, actions, members and details.

import { createButton, createElement, updateChildren } from "../common/dom.js";
import { formatCode, formatCount } from "../common/format.js";
import { createActivityRows } from "./activity.js";
import { createBadge, createDescriptionList, createIcon, createRow } from "./components.js";
import { openInviteDialog, openLeaveForm, openSleepForm } from "./membership.js";
import { createNotices } from "./notices.js";
import { openDepositForm, openPayForm } from "./payments.js";
import { createRequestRow, openRequestForm, openSplitForm } from "./requests.js";
import { openDissolveForm, openStatementDialog } from "./statement.js";

/** @import { Schemas } from "../common/http.js" */
/** @import { IconName, Tone } from "./components.js" */
/** @import { Group } from "./group.js" */

/** @type {Record<Schemas["MemberState"], {text: string, tone: Tone, icon?: IconName}>} */
const MEMBER_BADGES = {
  voter: { text: "Voting", tone: "active" },
  suspended: { text: "Asleep or away", tone: "neutral", icon: "moon" },
  left: { text: "Left", tone: "neutral" },
  expelled: { text: "Expelled", tone: "rejected", icon: "warning" },
};

/**
 * @param {Group} group
 * @returns {void}
 */
export function renderGroup(group) {
  const groupName = group.status.settings.name ?? "";
  const ownMember = group.findOwnMember();
  const ownName = ownMember?.name && group.formatAccount(ownMember);
  document.title = ownName ? `${ownName} · ${groupName}` : groupName;
  updateChildren("title", [
    createElement("h1", {}, groupName),
    createElement("small", {}, ownName && `${ownName}’s wallet`),
  ]);
  updateChildren("notices", createNotices(group));
  updateChildren("balance", ownMember ? createBalance(group) : []);
  updateChildren("actions", group.isOpen() ? createActions(group) : []);
  updateChildren("requests", group.isOpen() ? group.requests.map((request) => createRequestRow(group, request)) : []);
  updateChildren("activity", createActivityRows(group));
  updateChildren("members", createMemberRows(group));
  updateChildren("details", createDetails(group));
}

/**
 * @param {Group} group
 * @returns {(Element | false)[]}
 */
function createBalance(group) {
  const { final, spendable, pending_outgoing: pendingAmount, is_current: isCurrent } = group.balance;
  const isClosed = ["left", "expelled", "dissolved"].includes(group.status.phase);
  const openLabel = isCurrent ? "Final balance" : "Last known balance";
  const pendingText = pendingAmount > 0 ? ` · ${group.formatMoney(pendingAmount)} pending` : "";
  return [
    createElement("small", {}, isClosed ? "Closing balance" : openLabel),
    createElement("strong", {}, group.formatMoney(final)),
    group.isOpen() && createElement("small", {}, `${group.formatMoney(spendable)} spendable${pendingText}`),
  ];
}

/**
 * @param {Group} group
 * @returns {(Element | false | undefined)[]}
 */
function createActions(group) {
  /** @type {(name: IconName, open: (group: Group) => unknown) => Element} */
  const createAction = (name, open) =>
    createElement("button", { type: "button", click: () => open(group) }, createIcon(name), formatCode(name));
  return [
    createAction("pay", openPayForm),
    createAction("request", openRequestForm),
    createAction("split", openSplitForm),
    group.status.settings.issuer === group.status.key && createAction("deposit", openDepositForm),
    group.findOwnMember()?.is_host && createAction("invite", openInviteDialog),
  ];
}

/**
 * @param {Group} group
 * @returns {(Element | false)[]}
 */
function createMemberRows(group) {
  const { status } = group;
  const rows = group.members.map((member) => {
    const isMissing = status.missing_voters.some((voter) => voter.id === member.id);
    const badge = createBadge(isMissing ? { text: "Out of range", tone: "pending" } : MEMBER_BADGES[member.state]);
    const roles = [member.key === status.key && "You", member.is_host && "Host", `Key ${member.key.slice(0, 8)}`];
    return createRow({
      key: member.key,
      title: group.formatAccount(member),
      details: [roles.filter(Boolean).join(" · ")],
      aside: [group.formatMoney(member.balance), group.isOpen() && badge],
    });
  });
  const summary =
    `A payment needs ${status.quorum} of ${formatCount(status.voter_count, "voting member")}. ` +
    `This roster tolerates ${formatCount(status.tolerated_fault_count, "cheat")}.`;
  return [group.isOpen() && createElement("li", { class: "note" }, summary), ...rows];
}

/**
 * @param {Group} group
 * @returns {(Element | false)[]}
 */
function createDetails(group) {
  const { status } = group;
  const values = {
    "This device": formatCode(status.phase),
    "Credit limit": group.formatMoney(status.settings.credit_limit ?? 0),
    "Final entries": String(status.log_head.length),
    "Log root": status.log_head.root.slice(0, 16),
    "Group id": status.group_id,
    "Your key": status.key,
  };
  return [
    createDescriptionList(values, "card"),
    createButton("Statement", () => openStatementDialog(group)),
    group.isOpen() && status.phase !== "asleep" && createButton("Go to sleep", () => openSleepForm(group)),
    group.isOpen() && createButton("Leave the group", () => openLeaveForm(group), "danger"),
    group.isOpen() && createButton("Dissolve the group", () => openDissolveForm(group), "danger"),
  ];
}
