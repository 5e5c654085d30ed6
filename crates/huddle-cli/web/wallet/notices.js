// Notices that say why payments wait, and who was caught cheating.

import { createButton, createElement } from "../common/dom.js";
import { capitalizeText, formatCount, formatError } from "../common/format.js";
import { sendRequest } from "../common/http.js";
import { createNotice, saveFile } from "./components.js";
import { createAlert, loadDialog, openDialog } from "./dialog.js";
import { openStatementDialog } from "./statement.js";

/** @import { Schemas } from "../common/http.js" */
/** @import { Group } from "./group.js" */
/** @typedef {Parameters<typeof createNotice>[0]} Notice */

const MAX_LISTED_NAMES = 8;

/** @type {Partial<Record<Schemas["Phase"], Notice>>} */
const PHASE_NOTICES = {
  joining: {
    tone: "active",
    icon: "sync",
    title: "Joining",
    text: "Stay in range of the group until it has admitted you.",
  },
  catching_up: {
    tone: "active",
    icon: "sync",
    title: "Catching up",
    text: "This device is verifying what it missed. What you see may be out of date.",
  },
  suspending: {
    tone: "neutral",
    icon: "moon",
    title: "Going to sleep",
    text: "This device is telling the group not to wait for it.",
  },
  asleep: {
    tone: "neutral",
    icon: "moon",
    title: "Asleep",
    text: "You can still be paid. Your own payments wait until you wake up.",
  },
  leaving: {
    tone: "pending",
    icon: "clock",
    title: "Leaving",
    text: "Stay in range until the group has recorded your departure.",
  },
  left: { tone: "neutral", icon: "lock", title: "You left this group", text: "Your closing balance stays on record." },
  expelled: {
    tone: "rejected",
    icon: "warning",
    title: "Expelled",
    text: "This device’s key signed two conflicting events. Your balance stays on record.",
  },
  dissolved: {
    tone: "neutral",
    icon: "lock",
    title: "This group is dissolved",
    text: "No further payment is possible.",
  },
};

/**
 * Describes the condition that keeps this node's submissions from becoming final, if there is one.
 * @param {Group} group
 * @returns {Notice | undefined}
 */
export function describeCondition(group) {
  const { phase, fault, needed_voter_count: neededCount, missing_voters: missingVoters } = group.status;
  if (fault) {
    const title = fault.code === "join_rejected" ? "The group did not admit you" : "This group has stopped here";
    return { tone: "rejected", icon: "warning", title, text: capitalizeText(fault.message) };
  }
  if (neededCount === 0 || !["voting", "resuming", "leaving"].includes(phase)) return PHASE_NOTICES[phase];
  const names = missingVoters.slice(0, MAX_LISTED_NAMES).map((voter) => group.formatAccount(voter));
  if (missingVoters.length > names.length) names.push(formatCount(missingVoters.length - names.length, "other"));
  return {
    tone: "pending",
    icon: "clock",
    title: `${formatCount(neededCount, "more member")} needed`,
    text: `Out of range: ${names.join(", ")}. No payment becomes final until enough of them are back.`,
  };
}

/**
 * @param {Group} group
 * @returns {(Element | undefined)[]}
 */
export function createNotices(group) {
  const condition = describeCondition(group);
  const wakeNode = () =>
    group.sendCommand("wake").catch((error) => openDialog("Wake up", createAlert(formatError(error))));
  const action =
    group.status.phase === "asleep"
      ? createButton("Wake up", wakeNode, "primary")
      : group.status.phase === "dissolved" &&
        createButton("Closing statement", () => openStatementDialog(group), "primary");
  return [
    condition && createNotice({ ...condition, action }),
    ...group.forkProofs.map((view) => createForkNotice(group, view)),
  ];
}

/**
 * @param {Group} group
 * @param {Schemas["ForkProofView"]} view
 * @returns {Element}
 */
function createForkNotice(group, view) {
  const consequence = view.is_expelled ? "was expelled" : "will be expelled";
  return createNotice({
    tone: "rejected",
    icon: "warning",
    title: `${group.formatKey(view.accused)} was caught cheating`,
    text: `Key ${view.accused.slice(0, 8)} signed two conflicting events and ${consequence}.`,
    action: createButton("Show the proof", () => openProofDialog(group, view.accused), "compact"),
  });
}

/**
 * @param {Group} group
 * @param {string} accusedKey
 * @returns {Promise<void>}
 */
function openProofDialog(group, accusedKey) {
  return loadDialog("Proof of cheating", async () => {
    const text = await (await sendRequest(`${group.path}/fork-proofs/${accusedKey}`)).text();
    return [
      createElement("p", {}, "Anyone can check this proof offline with “huddle verify FILE”."),
      createElement("pre", { tabindex: 0 }, text),
      createButton("Save the proof", () => saveFile(`fork-${accusedKey}.json`, text), "primary"),
    ];
  });
}
