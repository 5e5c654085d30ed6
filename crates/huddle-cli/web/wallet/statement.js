// Dissolution, statements and receipts.

import { createButton, createElement } from "../common/dom.js";
import { formatCount } from "../common/format.js";
import { fetchJson, sendRequest } from "../common/http.js";
import { createNotice, createRow, saveFile } from "./components.js";
import { loadDialog, openForm } from "./dialog.js";
import { openSubmissionForm } from "./payments.js";

/** @import { Schemas } from "../common/http.js" */
/** @import { Group } from "./group.js" */

/** A new payment has no receipt until the group has certified a later checkpoint. */
const RECEIPT_RETRY_COUNT = 20;

/**
 * @param {Group} group
 * @returns {void}
 */
export function openDissolveForm(group) {
  const text = group.findOwnMember()?.is_host
    ? "This ends the group for every member and cannot be undone. Everyone gets the same closing statement."
    : `You are not a host, so this is one vote. The group ends for good once ${group.status.quorum} voters agree.`;
  const form = { title: "Dissolve the group", fields: [createElement("p", {}, text)], submitLabel: "Dissolve" };
  openSubmissionForm(group, form, () => ({ dissolve: {} }));
}

/**
 * @param {Group} group
 * @returns {Promise<void>}
 */
export function openStatementDialog(group) {
  return loadDialog("Statement", async () => {
    /** @type {Schemas["StatementView"]} */
    const statement = await fetchJson("GET", `${group.path}/statement`);
    const rows = statement.balances.map(({ account, balance }) =>
      createRow({ key: account.id, title: group.formatAccount(account), aside: [group.formatMoney(balance)] }),
    );
    const missingCount = statement.missing_account_count;
    const fileName = `statement-${group.status.group_id.slice(0, 8)}.json`;
    return [
      statement.is_closed
        ? createNotice({
            tone: "final",
            icon: "lock",
            title: "Closing statement",
            text: "The group has certified these balances.",
          })
        : createNotice({
            tone: "pending",
            icon: "clock",
            title: "Not closed",
            text: `These are the last certified balances. Later entries not counted: ${statement.uncertified_entry_count}.`,
          }),
      createElement("ul", { class: "rows", "aria-label": "Balances" }, ...rows),
      missingCount > 0 &&
        createElement("small", {}, `This device lacks ${formatCount(missingCount, "archived account")}.`),
      createButton("Save the statement", () => saveFile(fileName, statement.file), "primary"),
    ];
  });
}

/**
 * @param {Group} group
 * @param {number} position
 * @returns {void}
 */
export function openReceiptForm(group, position) {
  const text = "A receipt proves that this payment is final. Anyone can check it offline with “huddle verify FILE”.";
  const submit = async () => {
    saveFile(
      `receipt-${position}.json`,
      await (await sendRequest(`${group.path}/receipts/${position}`, {}, RECEIPT_RETRY_COUNT)).blob(),
    );
  };
  openForm({ title: "Receipt", fields: [createElement("p", {}, text)], submitLabel: "Save the receipt", submit });
}
