// The ways to add money for a customer.

import { createButton, createElement } from "../common/dom.js";
import { scanCode } from "./codes.js";
import { loadDialog } from "./dialog.js";
import { createCodeDisplay } from "./qr-code.js";

/** @import { Group } from "./group.js" */

/**
 * @param {Group} group
 * @returns {Promise<void>}
 */
export function openTopUpDialog(group) {
  const { key, settings } = group.status;
  // After a failover, the stall that was paid last is the one that answers.
  const lastPaid = group.status.is_visit ? group.purchases.find(({ state }) => state === "paid") : undefined;
  const groupId = lastPaid?.group_id ?? group.status.group_id;
  const currencyOptions = `--currency ${settings.currency} --decimal-places ${settings.decimal_places}`;
  return loadDialog("Top up", async () => [
    createElement("p", {}, "For money that every stall accepts, buy another ticket."),
    createButton("Add a prepaid ticket", () => scanCode("ticket"), "primary"),
    createElement("p", {}, `For money at “${settings.name}” only, show the operator this code, then scan the top-up.`),
    createButton("Scan the top-up", () => scanCode("topup")),
    ...(await createCodeDisplay("Your account", `--group ${groupId} --account ${key} ${currencyOptions}`)),
  ]);
}
