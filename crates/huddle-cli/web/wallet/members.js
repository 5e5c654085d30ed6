// The list of members, and the appointment of hosts.

import { createButton, createElement } from "../common/dom.js";
import { formatCount } from "../common/format.js";
import { createBadge, createRow } from "./components.js";
import { isOpenMember } from "./group.js";
import { openSubmissionForm } from "./payments.js";

/** @import { Schemas } from "../common/http.js" */
/** @import { Group } from "./group.js" */

/** @type {Record<Schemas["MemberState"], Parameters<typeof createBadge>[0]>} */
const MEMBER_BADGES = {
  voter: { text: "Voting", tone: "active" },
  suspended: { text: "Asleep or away", tone: "neutral", icon: "moon" },
  customer: { text: "Customer", tone: "neutral" },
  left: { text: "Left", tone: "neutral" },
  expelled: { text: "Expelled", tone: "rejected", icon: "warning" },
};

/**
 * @param {Group} group
 * @returns {(Element | false)[]}
 */
export function createMemberRows(group) {
  const { status } = group;
  const members = group.members.filter((member) => !group.isVendorStaff() || member.is_host);
  const summary =
    `A payment needs ${status.quorum} of ${formatCount(status.voter_count, "voting member")}. ` +
    `This roster tolerates ${formatCount(status.tolerated_fault_count, "cheat")}.`;
  const rows = members.map((member) => createMemberRow(group, member));
  return [group.isOpen() && createElement("li", { class: "note" }, summary), ...rows];
}

/**
 * @param {Group} group
 * @param {Schemas["MemberView"]} member
 * @returns {Element}
 */
function createMemberRow(group, member) {
  const { status } = group;
  const isVendorStaff = group.isVendorStaff();
  const roles = [
    member.key === status.key && "You",
    member.key === status.stall?.till && "Till",
    member.is_host && !isVendorStaff && "Host",
    member.has_dissolve_vote && "Voted to dissolve",
    `Key ${member.key.slice(0, 8)}`,
  ];
  const isMissing = !member.is_asleep && status.missing_voters.some((voter) => voter.id === member.id);
  // Staff devices beyond the till do not vote until there are enough of them.
  const isFollower = isVendorStaff && member.state === "suspended";
  const stateBadge = isFollower
    ? { text: "Not voting", tone: /** @type {const} */ ("neutral") }
    : MEMBER_BADGES[member.is_asleep ? "suspended" : member.state];
  const badge = createBadge(isMissing ? { text: "Out of range", tone: "pending" } : stateBadge);
  const canAppoint = group.isOpen() && group.isHost() && !member.is_host && isOpenMember(member);
  const button = createButton("Make a host", () => openAppointForm(group, member), "compact");
  return createRow({
    key: member.key,
    title: group.formatAccount(member),
    details: [roles.filter(Boolean).join(" · ")],
    aside: [!isVendorStaff && group.formatMoney(member.balance), group.isOpen() && badge],
    footer: canAppoint && createElement("div", { class: "buttons" }, button),
  });
}

/**
 * @param {Group} group
 * @param {Schemas["MemberView"]} member
 * @returns {void}
 */
function openAppointForm(group, member) {
  const powers = group.status.stall ? "invite, refund any sale and close the stall" : "invite and dissolve the group";
  const text = `${group.formatAccount(member)} will be able to ${powers}. This cannot be undone.`;
  const form = { title: "Make a host", fields: [createElement("p", {}, text)], submitLabel: "Make a host" };
  openSubmissionForm(group, form, () => ({ appoint_host: { account: member.key } }));
}
