// Forms that create, join and leave a group.

import { createElement } from "../common/dom.js";
import { ApiError, fetchJson, sendRequest } from "../common/http.js";
import { formatList } from "../common/format.js";
import { createContinueButton } from "./continuation.js";
import { createField, loadDialog, openDialog, openForm } from "./dialog.js";
import { showGroup, showHome } from "./navigation.js";
import { createMemberSelect, isAway, parseAmount } from "./payments.js";
import { createCodeDisplay } from "./qr-code.js";

/** @import { Child } from "../common/dom.js" */
/** @import { Schemas } from "../common/http.js" */
/** @import { Group } from "./group.js" */

const CONTINUED_KITTY_WARNING =
  "This kitty has several groups, and who owes whom sums them all. Without this one, the others cannot show the right amounts.";

/** @returns {void} */
export function openCreateForm() {
  const groupName = createElement("input", { required: true, placeholder: "Camp kitty" });
  const founderName = createElement("input", { required: true });
  const currency = createElement("input", { required: true, value: "EUR", pattern: "[A-Za-z]{3}" });
  const creditLimit = createElement("input", { required: true, placeholder: "200", inputmode: "decimal" });
  const fields = [
    createField("Group name", groupName),
    createField("Your name", founderName),
    createField("Currency", currency, "A three-letter code."),
    createField(
      "Credit limit",
      creditLimit,
      "How far payments can take a member below zero. Shares of expenses have no limit. With 0, members pay only with cash that they gave you. It cannot be changed later.",
    ),
  ];
  /** @type {string[] | undefined} The groups that the device had before the first attempt. */
  let earlierIds;
  const submit = async () => {
    /** @type {Schemas["GroupList"]} */
    const { groups } = await fetchJson("GET", "/v1/groups");
    earlierIds ??= groups.map((status) => status.group_id);
    /** @type {Schemas["GroupSettings"]} */
    const settings = { name: groupName.value, founder_name: founderName.value, currency: currency.value };
    settings.credit_limit = await parseAmount(creditLimit.value, settings);
    // An attempt whose reply was lost may have created the group.
    const created = groups.find(
      ({ group_id: id, settings: other }) =>
        !earlierIds?.includes(id) &&
        other.name === settings.name?.trim() &&
        other.currency === settings.currency?.toUpperCase() &&
        other.credit_limit === settings.credit_limit,
    );
    showGroup(created ?? (await fetchJson("POST", "/v1/groups", settings)));
  };
  openForm({ title: "Create a group", fields, submitLabel: "Create", submit });
}

/**
 * @param {string} invite
 * @param {Schemas["CodePreview"]} preview
 * @returns {void}
 */
export function openJoinForm(invite, preview) {
  const name = createElement("input", { required: true });
  openForm({
    title: `Join “${preview.settings.name}”`,
    fields: [createField("Your name", name, "Every member can read it.")],
    submitLabel: "Join",
    submit: async () => showGroup(await fetchJson("POST", "/v1/join", { invite, name: name.value })),
  });
}

/**
 * @param {Group} group
 * @returns {Promise<void>}
 */
export function openInviteDialog(group) {
  const [title, warning] = group.isVendorStaff()
    ? ["Add a staff device", "Show it to staff only: whoever sees it can open a stall under your name."]
    : ["Invite a member", "Whoever sees it can read the group’s payments."];
  return loadDialog(title, async () => {
    // After a failover, only the stall whose till runs can admit new staff.
    /** @type {Schemas["Status"]} */
    const stall = group.counters.length > 1 ? await fetchJson("POST", `${group.path}/serving-stall`) : group.status;
    /** @type {Schemas["InviteView"]} */
    const { invite } = await fetchJson("POST", `/v1/groups/${stall.group_id}/invites`);
    return [
      createElement("p", {}, "On the other device, choose “Join with an invite”."),
      ...(await createCodeDisplay("Invite text", invite, `It admits one person. ${warning}`)),
    ];
  });
}

/**
 * Tells a member that is no host how a newcomer gets in.
 * @param {Group} group
 * @returns {void}
 */
export function openHostDialog(group) {
  const hosts = group.members.filter((member) => member.is_host);
  const names = hosts.map((host) => `${group.formatAccount(host)}${isAway(group, host) ? " (away)" : ""}`);
  const isEveryHostAway = hosts.every((host) => isAway(group, host));
  const advice = isEveryHostAway
    ? "Until one is back, add the newcomer to expenses as a guest, or continue in a new group, where you are the host."
    : "Ask for an invite, or to be made a host.";
  const text = `Only a host can invite: ${formatList(names, hosts.length)}. ${advice}`;
  openDialog("Invite a member", createElement("p", {}, text), isEveryHostAway && createContinueButton(group));
}

/**
 * @param {Group} group
 * @returns {void}
 */
export function openSleepForm(group) {
  const hasStandby =
    group.isVendorStaff() &&
    group.status.voter_count === 1 &&
    group.listOtherMembers().some((member) => member.is_host);
  const text =
    hasStandby && group.isNeededForQuorum()
      ? "Another staff device in range takes over the printed code. Refunds of this device’s sales wait until you wake up."
      : group.isNeededForQuorum()
        ? "The group is too small to go on without this device. Every payment waits until you wake up."
        : "This device stops voting and saves power. You keep your money and can still be paid.";
  openForm({
    title: "Go to sleep",
    fields: [createElement("p", {}, text)],
    submitLabel: "Sleep",
    submit: () => group.sendCommand("sleep"),
  });
}

/**
 * @param {Group} group
 * @returns {void}
 */
export function openLeaveForm(group) {
  const balance = group.formatMoney(group.balance.final);
  const text = `Your account closes after your pending payments. Its balance, now ${balance}, stays on record for settlement.`;
  const others = group.listOtherMembers().filter((member) => member.state !== "customer");
  const mustHandOver = group.isHost() && others.length > 0 && !others.some((member) => member.is_host);
  const successor = createMemberSelect(group, others);
  const hint = "You are the last host. Choose who invites members from now on.";
  const warning =
    group.requests.length > 0 &&
    createElement("p", {}, "Unpaid requests can no longer be paid here. Shares of expenses keep counting.");
  const id = crypto.randomUUID();
  openForm({
    title: "Leave the group",
    fields: [createElement("p", {}, text), warning, mustHandOver && createField("New host", successor, hint)],
    submitLabel: "Leave",
    submit: async () => {
      if (mustHandOver) await group.submitRequest(id, { appoint_host: { account: successor.value } });
      await group.sendCommand("leave");
    },
  });
}

/**
 * @param {Group} group
 * @returns {void}
 */
export function openCancelJoinForm(group) {
  const fields = [createElement("p", {}, "This device stops trying to join, and forgets the group.")];
  const submit = async () => {
    /** @type {Schemas["Status"]} */
    const status = await fetchJson("POST", `${group.path}/leave`);
    // The group may have admitted this device meanwhile, which then leaves as any member does.
    if (status.phase === "join_withdrawn") await sendRequest(group.path, { method: "DELETE" }).then(showHome);
  };
  openForm({ title: "Cancel the join", fields, submitLabel: "Cancel the join", submit });
}

/**
 * @param {string} groupId Of a group that has ended or cannot be opened.
 * @param {Child} [statementButton]
 * @param {boolean} isContinued Whether the group is one of several of a kitty.
 * @returns {void}
 */
export function openDeleteForm(groupId, statementButton, isContinued = false) {
  const text =
    "This erases the group’s record from this device for good. Its statement and receipts prove what you are owed, so save them first.";
  const checkbox = createElement("input", { type: "checkbox" });
  const label = createElement("label", { class: "choice" }, checkbox, "Delete it even if this is the last copy");
  const confirmation = createElement("div", { class: "field", hidden: true }, label);
  const submit = async () => {
    const query = `discard_records=true&discard_last_copy=${checkbox.checked}`;
    await sendRequest(`/v1/groups/${groupId}?${query}`, { method: "DELETE" }).catch((error) => {
      if (error instanceof ApiError && error.code === "unconfirmed_copy") confirmation.hidden = false;
      throw error;
    });
    showHome();
  };
  openForm({
    title: "Delete the group",
    fields: [
      createElement("p", {}, text),
      isContinued && createElement("p", {}, CONTINUED_KITTY_WARNING),
      statementButton,
      confirmation,
    ],
    submitLabel: "Delete",
    submit,
  });
}
