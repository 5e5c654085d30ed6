// Continues a kitty that has lost its quorum in a new group.

import { createButton, createElement } from "../common/dom.js";
import { formatCount } from "../common/format.js";
import { fetchJson } from "../common/http.js";
import { createNotice } from "./components.js";
import { openForm, runAction } from "./dialog.js";
import { showGroup } from "./navigation.js";

/** @import { Schemas } from "../common/http.js" */
/** @import { Group } from "./group.js" */

/**
 * @param {Group} group
 * @returns {Element | false}
 */
export function createContinueButton(group) {
  const { debts, successor, status } = group;
  const canContinue = Boolean(debts) && !successor && !["joining", "join_withdrawn"].includes(status.phase);
  return canContinue && createButton("Continue in a new group", () => openContinueForm(group));
}

/**
 * @param {Group} group
 * @returns {void}
 */
function openContinueForm(group) {
  const texts = [
    "Use this if the others will not come back. Only one member does it, and invites those who are here.",
    "Who owes whom sums both groups, absent members included. Your pending payments and expenses are entered again, and count once even if this group recovers. Balances and deposits stay in this group.",
  ];
  openForm({
    title: "Continue in a new group",
    fields: texts.map((text) => createElement("p", {}, text)),
    submitLabel: "Continue",
    submit: async () => showGroup(await fetchJson("POST", `${group.path}/continue`)),
  });
}

/**
 * @param {Group} group
 * @returns {(Element | undefined)[]}
 */
export function createContinuationNotices(group) {
  const { successor } = group;
  const entries = group.debts?.provisional_entries.filter((entry) => entry.can_enter_again) ?? [];
  const enterAgain = async () => {
    for (const groupId of new Set(entries.map((entry) => entry.group_id)))
      await fetchJson("POST", `/v1/groups/${groupId}/continue`);
  };
  return [
    successor &&
      createNotice({
        tone: "neutral",
        icon: "sync",
        title: "This group continues in a new one",
        text: "Enter new payments and expenses there. Who owes whom sums both.",
        action: createButton("Go to the new group", () => showGroup(successor), "primary"),
      }),
    entries.length === 0
      ? undefined
      : createNotice({
          tone: "pending",
          icon: "clock",
          title: `${formatCount(entries.length, "record")} of yours pending in the earlier group`,
          text: "Do not type them in again. This button records them in the new group, and each counts once.",
          action: createButton("Enter again", () => runAction("Enter again", enterAgain), "primary"),
        }),
  ];
}
