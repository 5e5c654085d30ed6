// Continues a kitty that has lost its quorum in a new group.

import { createButton, createElement } from "../common/dom.js";
import { formatCount } from "../common/format.js";
import { fetchJson } from "../common/http.js";
import { createNotice } from "./components.js";
import { formatParty } from "./debts.js";
import { openForm, runAction } from "./dialog.js";
import { isOpenPhase } from "./group.js";
import { showGroup } from "./navigation.js";

/** @import { Schemas } from "../common/http.js" */
/** @import { Group } from "./group.js" */

/**
 * @param {Group} group
 * @returns {Element | false}
 */
export function createContinueButton(group) {
  const { debts, successor, status } = group;
  const hasOpenGroup = Boolean(debts?.groups.some((each) => !each.is_closed));
  const canContinue = hasOpenGroup && !successor && !["joining", "join_withdrawn"].includes(status.phase);
  if (!canContinue) return false;
  const label = findUnjoinedSuccessor(group) ? "Continue separately" : "Continue in a new group";
  return createButton(label, () => openContinueForm(group));
}

/**
 * @param {Group} group
 * @returns {Schemas["MissingGroupView"] | undefined} A later group of this kitty that this device lacks.
 */
function findUnjoinedSuccessor({ debts, status }) {
  return debts?.missing_groups.find(({ generation }) => (generation ?? 0) > (status.continuation?.generation ?? 0));
}

/**
 * @param {Group} group
 * @returns {void}
 */
function openContinueForm(group) {
  const isSeparate = Boolean(findUnjoinedSuccessor(group));
  const texts = [
    isSeparate
      ? "Another member has already continued this kitty. Do this only if you cannot join that group: no list is complete without both."
      : "Use this if the others will not come back. Only one member does it, and invites those who are here.",
    group.status.needed_voter_count === 0 &&
      "This group does not seem to have stopped. Its members who do not join the new one will have no complete list of who owes whom.",
    "Who owes whom sums both groups, absent members included. Your pending payments and expenses are entered again, and count once even if this group recovers. Balances and deposits stay in this group.",
  ];
  openForm({
    title: "Continue in a new group",
    fields: texts.map((text) => text && createElement("p", {}, text)),
    submitLabel: "Continue",
    submit: async () => showGroup(await fetchJson("POST", `${group.path}/continue?separate=${isSeparate}`)),
  });
}

/**
 * @param {Group} group
 * @returns {(Element | false | undefined)[]}
 */
export function createContinuationNotices(group) {
  const { successor, predecessor } = group;
  const [unjoined, unenteredCount] = [findUnjoinedSuccessor(group), group.debts?.unentered_count ?? 0];
  const inviter = unjoined?.named_by ? formatParty(group, unjoined.named_by) : "one of its members";
  const enterAgain = () => fetchJson("POST", `/v1/groups/${predecessor?.group_id}/continue`);
  const dropped = group.debts?.omitted_entries.filter((each) => each.expected_rejection === "dissolved") ?? [];
  const areOwn = dropped.every(({ author }) => author.key === group.status.key);
  return [
    successor &&
      createNotice({
        tone: "neutral",
        icon: "sync",
        title: "This group continues in a new one",
        text: isOpenPhase(successor.phase)
          ? "Enter new payments and expenses there. Who owes whom sums both."
          : "Who owes whom sums both.",
        action: createButton("Go to the new group", () => showGroup(successor), "primary"),
      }),
    !successor &&
      unjoined &&
      createNotice({
        tone: "pending",
        icon: "warning",
        title: "This kitty continues in a group that this device lacks",
        text: `Who owes whom is incomplete here. Ask ${inviter} for an invite, or for the whole list if that group has ended.`,
      }),
    !successor &&
      group.isOpen() &&
      unenteredCount > 0 &&
      createNotice({
        tone: "pending",
        icon: "clock",
        title: `${formatCount(unenteredCount, "record")} of yours only in the earlier group`,
        text: "Do not type them in again. This button records them in the new group, and each counts once.",
        action: createButton("Enter again", () => runAction("Enter again", enterAgain), "primary"),
      }),
    dropped.length > 0 &&
      createNotice({
        tone: "pending",
        icon: "warning",
        title: `The group closed without ${formatCount(dropped.length, "record")}${areOwn ? " of yours" : ""}`,
        text: "The Debts tab lists what is not included. Settle that with the others directly.",
      }),
  ];
}
