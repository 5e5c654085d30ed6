// Notices that say why payments wait, and who was caught cheating.

import { createButton, createElement } from "../common/dom.js";
import { capitalizeText, formatCount, formatList } from "../common/format.js";
import { sendRequest } from "../common/http.js";
import { createNotice, saveFile } from "./components.js";
import { createContinueButton } from "./continuation.js";
import { loadDialog, runAction } from "./dialog.js";
import { openCancelJoinForm } from "./membership.js";
import { showGroup } from "./navigation.js";
import { openReopenForm } from "./stall.js";
import { openStatementDialog } from "./statement.js";
import { createTicketNotices } from "./tickets.js";

/** @import { Schemas } from "../common/http.js" */
/** @import { Group } from "./group.js" */
/** @typedef {Parameters<typeof createNotice>[0]} Notice */

const MAX_LISTED_NAMES = 8;

/** @type {Record<string, string>} */
const STORE_NOTICE_TITLES = {
  device_unconfirmed: "Is this your latest device?",
  store_replaced: "Another device votes for you",
};

/** @type {Notice} */
const ONLY_COPY_NOTICE = {
  tone: "neutral",
  icon: "warning",
  title: "Only this device has the sales",
  text: "If it is lost, you are paid only for saved statements and customers’ receipts. Add a second staff device.",
};

/** Four fifths of the length of the sales index at which the ledger dissolves a stall. */
const LONG_LOG_LENGTH = 400_000;

/** @type {Notice} */
const SALES_LIMIT_NOTICE = {
  tone: "pending",
  icon: "warning",
  title: "This stall is nearly full",
  text: "It closes by itself after 500,000 payments and refunds. Close it before that, open a new one and print its code.",
};

/** @type {Notice} */
const CLOSING_NOTICE = {
  tone: "pending",
  icon: "clock",
  title: "The stall is not closed yet",
  text: "It closes once its till is in range. If the till is lost, hand in the statements that this device has.",
};

/** @type {Notice} */
const LEAVING_FAILOVER_NOTICE = {
  tone: "pending",
  icon: "clock",
  title: "Still handing over the failover stall",
  text: "Keep this device on and in range of the other staff until this notice goes.",
};

/** @type {Notice} */
const OPEN_FAILOVER_NOTICE = {
  tone: "pending",
  icon: "warning",
  title: "Another staff device’s stall is still open",
  text: "It took over while the till was away. Choose “Close the stall” under More to close it too.",
};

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
    text: "You can be paid while enough other members are in range. Your own payments wait until you wake up.",
  },
  leaving: {
    tone: "pending",
    icon: "clock",
    title: "Leaving",
    text: "Stay in range until the group has recorded your departure and no longer needs your vote or your records.",
  },
  left: {
    tone: "neutral",
    icon: "lock",
    title: "You left this group",
    text: "Your balance stays on record. Ask a member for the closing statement.",
  },
  join_withdrawn: {
    tone: "neutral",
    icon: "lock",
    title: "The join is cancelled",
    text: "If you joined this group on another device, that account is still open.",
  },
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
  archived: {
    tone: "neutral",
    icon: "lock",
    title: "This group is archived",
    text: "An earlier release created it, so it takes no more payments. Its statement still settles. To go on, create a new group or open a new stall.",
  },
};

/**
 * Describes the condition that keeps this node's submissions from becoming final, if there is one.
 * @param {Group} group
 * @returns {Notice | undefined}
 */
export function describeCondition(group) {
  const { phase, fault, needed_voter_count: neededCount, missing_voters: missingVoters } = group.status;
  const { store_notice: storeNotice } = group.status;
  if (fault) {
    const title = fault.code === "join_rejected" ? "The group did not admit you" : "This group has stopped here";
    return { tone: "rejected", icon: "warning", title, text: capitalizeText(fault.message) };
  }
  if (group.status.is_offline && !group.hasEnded()) {
    const text = "Connect to the same Wi-Fi or hotspot as the others. It needs no internet.";
    return { tone: "pending", icon: "warning", title: "No network", text };
  }
  if (storeNotice && !group.hasEnded())
    return {
      tone: "pending",
      icon: "warning",
      title: STORE_NOTICE_TITLES[storeNotice.code] ?? "Lost or restored data",
      text: capitalizeText(storeNotice.message),
    };
  if (phase === "dissolved" && group.status.stall) {
    const text = group.isStaff()
      ? "Give the closing statement to the operator to be paid."
      : "It takes no more payments.";
    return { tone: "neutral", icon: "lock", title: "This stall is closed", text };
  }
  if (phase === "left" && group.status.is_visit)
    return { tone: "neutral", icon: "lock", title: "You left this stall", text: "Scan its code to pay here again." };
  if (phase === "asleep" && group.isNeededForQuorum()) {
    const text = "The group is too small to go on without this device. Every payment waits until you wake up.";
    return { tone: "pending", icon: "moon", title: "Asleep", text };
  }
  if (neededCount === 0 || !["voting", "following", "resuming", "leaving", "catching_up"].includes(phase))
    return PHASE_NOTICES[phase];
  const names = formatList(
    missingVoters.map((voter) => group.formatAccount(voter)),
    MAX_LISTED_NAMES,
  );
  const title = `${formatCount(neededCount, "more member")} needed`;
  const text = `Out of range: ${names}. No payment becomes final until enough of them are back.`;
  if (group.isVendorStaff() && group.status.voter_count === 1) {
    const salesText = group.stallCode ? "Customers can still pay with the same code. " : "";
    const text = `${salesText}Refunds of the till’s own sales wait until it is back.`;
    return { tone: "pending", icon: "clock", title: "The till is out of range", text };
  }
  const phaseNotice = PHASE_NOTICES[phase];
  if (phaseNotice) return { ...phaseNotice, tone: "pending", text: `${title}. ${text} ${phaseNotice.text}` };
  return { tone: "pending", icon: "clock", title, text };
}

/**
 * @param {Group} group
 * @returns {(Element | undefined)[]}
 */
export function createNotices(group) {
  const { replacement, status } = group;
  // A customer is out of range most of the time, and its purchase says whether it waits.
  const isRoutine =
    status.is_customer && !group.hasEnded() && !status.is_offline && !status.store_notice && status.phase !== "asleep";
  const condition = isRoutine ? undefined : describeCondition(group);
  return [
    replacement &&
      createNotice({
        tone: "neutral",
        icon: "lock",
        title: "This stall was reopened",
        text: "The operator needs this statement as well as the new stall’s.",
        action: createButton("Go to the new stall", () => showGroup(replacement), "primary"),
      }),
    condition && createNotice({ ...condition, action: createConditionAction(group) }),
    createClosingNotice(group),
    ...(status.is_customer ? createTicketNotices(group.ticketList) : []),
    group.counters.some((each) => each.status.holds_only_copy && each.isOpen())
      ? createNotice(ONLY_COPY_NOTICE)
      : undefined,
    status.stall &&
    !status.is_customer &&
    group.counters.some((each) => each.status.log_head.length >= LONG_LOG_LENGTH && each.isOpen())
      ? createNotice(SALES_LIMIT_NOTICE)
      : undefined,
    createWithdrawalNotice(group),
    createJoinRefusalNotice(group),
    createVoteNotice(group),
    ...group.forkProofs.map((view) => createForkNotice(group, view)),
  ];
}

/**
 * @param {Group} group
 * @returns {Element | undefined}
 */
function createClosingNotice(group) {
  if (!group.isVendorStaff()) return undefined;
  const action = createButton("Statement", () => openStatementDialog(group));
  if (group.counters.some((each) => each.isClosing())) return createNotice({ ...CLOSING_NOTICE, action });
  if (group.status.phase === "left" && group.counters.some((each) => each.status.phase === "leaving"))
    return createNotice(LEAVING_FAILOVER_NOTICE);
  const hasOpenCounter = group.status.phase === "dissolved" && group.counters.some((each) => each.isOpen());
  return hasOpenCounter ? createNotice(OPEN_FAILOVER_NOTICE) : undefined;
}

/**
 * @param {Group} group
 * @returns {Element | false}
 */
function createConditionAction(group) {
  const { phase, is_customer: isCustomer } = group.status;
  if (phase === "asleep")
    return createButton("Wake up", () => runAction("Wake up", () => group.sendCommand("wake")), "primary");
  if (phase === "joining") return createButton("Cancel the join", () => openCancelJoinForm(group));
  if (group.debts && group.isOpen() && group.status.needed_voter_count > 0) return createContinueButton(group);
  if (phase === "archived")
    return !isCustomer && createButton("Statement", () => openStatementDialog(group), "primary");
  if (phase === "dissolved")
    return !isCustomer && createButton("Closing statement", () => openStatementDialog(group), "primary");
  return (
    group.isVendorStaff() && !group.replacement && createButton("Till lost? Reopen here", () => openReopenForm(group))
  );
}

/**
 * @param {Group} group
 * @returns {Element | undefined}
 */
function createJoinRefusalNotice({ status: { join_refusal: reason } }) {
  if (!reason) return undefined;
  const text = `${reason === "invite_used" ? "Someone else has used that invite." : "That invite is not valid here."} Ask a host for a new one.`;
  return createNotice({ tone: "pending", icon: "warning", title: "The group did not admit you", text });
}

/**
 * @param {Group} group
 * @returns {Element | undefined}
 */
function createWithdrawalNotice({ status: { withdrawn_request: request } }) {
  if (!request) return undefined;
  const text = `It was pending when this phone’s data was restored from a backup, or when another device took over your account. If you still want to ${request}, do that again.`;
  return createNotice({ tone: "pending", icon: "warning", title: `Your request to ${request} was not sent`, text });
}

/**
 * @param {Group} group
 * @returns {Element | undefined}
 */
function createVoteNotice(group) {
  const names = group.members.filter((member) => member.has_dissolve_vote).map((member) => group.formatAccount(member));
  if (names.length === 0 || !group.isOpen() || group.status.is_customer) return undefined;
  return createNotice({
    tone: "pending",
    icon: "warning",
    title: `${names.length} of ${group.status.quorum} votes to dissolve the group`,
    text: `Voted so far: ${formatList(names, MAX_LISTED_NAMES)}.`,
  });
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
