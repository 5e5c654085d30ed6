// Forms that create, join and leave a group.

import { createButton, createElement } from "../common/dom.js";
import { fetchJson } from "../common/http.js";
import { createField, loadDialog, openForm } from "./dialog.js";
import { parseAmount } from "./payments.js";
import { createCodeFields } from "./scanner.js";

/** @import { Schemas } from "../common/http.js" */
/** @import { Group } from "./group.js" */
/** @typedef {(status: Schemas["Status"], submission?: Schemas["SubmissionView"]) => void} SelectGroup */

/**
 * @param {SelectGroup} selectGroup
 * @returns {void}
 */
export function openCreateForm(selectGroup) {
  const groupName = createElement("input", { required: true, placeholder: "Camp kitty" });
  const founderName = createElement("input", { required: true });
  const currency = createElement("input", { required: true, value: "EUR", pattern: "[A-Za-z]{3}" });
  const creditLimit = createElement("input", { required: true, value: "0", inputmode: "decimal" });
  const fields = [
    createField("Group name", groupName),
    createField("Your name", founderName),
    createField("Currency", currency, "A three-letter code."),
    createField(
      "Credit limit",
      creditLimit,
      "How far below zero a balance may go. With 0, members spend only deposits.",
    ),
  ];
  const submit = async () => {
    const format = new Intl.NumberFormat("en", { style: "currency", currency: currency.value }).resolvedOptions();
    /** @type {Schemas["GroupSettings"]} */
    const settings = {
      name: groupName.value,
      founder_name: founderName.value,
      currency: currency.value,
      decimal_places: format.maximumFractionDigits,
    };
    settings.credit_limit = await parseAmount(creditLimit.value, settings);
    selectGroup(await fetchJson("POST", "/v1/groups", settings));
  };
  openForm({ title: "Create a group", fields, submitLabel: "Create", submit });
}

/**
 * @param {SelectGroup} selectGroup
 * @returns {void}
 */
export function openJoinForm(selectGroup) {
  const name = createElement("input", { required: true });
  const { fields, input: invite } = createCodeFields("Invite text");
  openForm({
    title: "Join a group",
    fields: [createField("Your name", name), ...fields],
    submitLabel: "Join",
    submit: async () => selectGroup(await fetchJson("POST", "/v1/join", { invite: invite.value, name: name.value })),
  });
}

/**
 * @param {Group} group
 * @returns {Promise<void>}
 */
export function openInviteDialog(group) {
  return loadDialog("Invite a member", async () => {
    /** @type {Schemas["InviteView"]} */
    const { invite } = await fetchJson("POST", `${group.path}/invites`);
    /** @type {Schemas["QrCodeImage"]} */
    const { svg } = await fetchJson("POST", "/v1/qr-code", { text: invite });
    const copyButton = createButton("Copy the text", async () => {
      await navigator.clipboard.writeText(invite);
      copyButton.textContent = "Copied";
    });
    return [
      createElement("img", {
        class: "qr-code",
        alt: "QR code of the invite",
        src: `data:image/svg+xml,${encodeURIComponent(svg)}`,
      }),
      createField(
        "Invite text",
        createElement("textarea", { readonly: true, rows: 3 }, invite),
        "It admits one person. Whoever sees it can read the group’s payments.",
      ),
      copyButton,
    ];
  });
}

/**
 * @param {Group} group
 * @returns {void}
 */
export function openSleepForm(group) {
  const text = "This device stops voting and saves power. You keep your money and can still be paid.";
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
  openForm({
    title: "Leave the group",
    fields: [createElement("p", {}, text)],
    submitLabel: "Leave",
    submit: () => group.sendCommand("leave"),
  });
}
