// What a continued kitty shows to members who hold only some of its groups, and how the wallet words expenses.

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { test } from "node:test";
import { Device, formGroup, waitForDialogText, waitForText, waitUntil } from "./devices.js";
import { clickButton, downloadFile, runCommand, selectTab, startRadio, submitForm, waitForItem } from "./harness.js";

/** @import { Page } from "playwright-core" */

/**
 * @param {Device} device
 * @param {Device} host
 * @param {string} name
 * @returns {Promise<void>}
 */
async function joinContinuation(device, host, name) {
  await device.runLine(`join ${await host.runLine("invite")} --name=${name}`);
  await device.waitForStatus((status) => status.phase === "voting" && status.continuation !== undefined);
}

/**
 * @param {Device} device
 * @param {string} groupId
 * @returns {Promise<Page>}
 */
async function openGroup(device, groupId) {
  const page = await device.openWallet();
  await page
    .getByRole("list", { name: "Your groups" })
    .or(page.getByRole("tab", { name: "Debts" }))
    .filter({ visible: true })
    .first()
    .waitFor();
  if (await page.getByRole("tab", { name: "Debts" }).isVisible()) await clickButton(page, "Home");
  await (await waitForItem(page, "Your groups", groupId.slice(0, 8))).click();
  return page;
}

test("a closed kitty's statement shows and saves the sum of its groups, or says that it lacks one", async (context) => {
  // A larger roster could suspend the isolated voter.
  const { Ann: ann, Ben: ben, Cleo: cleo } = await formGroup(context, ["Ann", "Ben", "Cleo"]);
  const oldId = (await ann.runJson("status")).group_id;
  await ann.runLine("split 90 --memo=Dinner");
  await waitUntil(async () => (await ben.runJson("debts")).expenses.length === 1);
  ann.isIsolated = true;
  const newId = (await ben.runJson("continue")).group_id;
  await joinContinuation(cleo, ben, "Cleo");
  await cleo.runLine("split 100 --memo=Fuel");
  await ben.runLine("dissolve");

  const benPage = await openGroup(ben, oldId);
  await waitForText(benPage, "This group continues in a new one");
  await clickButton(benPage, "Home");
  await waitForItem(benPage, "Your groups", oldId.slice(0, 8), "Continued");

  ann.isIsolated = false;
  const annPage = await ann.openWallet();
  await waitForText(annPage, "This kitty continues in a group that this device lacks");
  await ann.runLine("dissolve");
  await clickButton(annPage, "Closing statement");
  await waitForDialogText(annPage, "Do not settle up from this list");
  assert.equal(await annPage.getByText("The group has certified these amounts").count(), 0);

  await waitUntil(async () => !(await ben.runJson("debts")).is_provisional);
  await (await waitForItem(benPage, "Your groups", newId.slice(0, 8))).click();
  await clickButton(benPage, "Closing statement");
  await waitForItem(benPage, "Who pays whom", "You pay Ann", "60.00 EUR");
  assert.match(await readFile(await downloadFile(benPage, "Save who pays whom"), "utf8"), /Ben pays Cleo 20\.00 EUR/);
  const paths = [];
  for (const id of [oldId, newId]) paths.push(await downloadFile(benPage, `Save the statement of ${id.slice(0, 8)}`));
  const sum = JSON.parse(await runCommand("debts", ...paths, "--json"));
  assert.deepEqual([sum.is_provisional, sum.payments], [false, (await ben.runJson("debts")).payments]);

  await clickButton(benPage, "Close");
  await selectTab(benPage, "More");
  await clickButton(benPage, "Delete from this device");
  await waitForDialogText(benPage, "who owes whom sums them all");
});

test("a second continuation needs a confirmation, and its expenses follow its founder into the shared one", async (context) => {
  const { Ann: ann, Ben: ben, Cleo: cleo } = await formGroup(context, ["Ann", "Ben", "Cleo"]);
  const oldId = (await ann.runJson("status")).group_id;
  await cleo.runLine("split 30 --memo=Tent");
  await waitUntil(async () => (await ben.runJson("debts")).expenses.length === 1);
  await cleo.killNode();
  const page = await ben.openWallet();
  const sharedId = (await ann.runJson("continue")).group_id;
  await waitForText(page, "Ask Ann for an invite");
  await selectTab(page, "More");
  await page.getByRole("button", { name: "Continue separately" }).last().click();
  await waitForDialogText(page, "Another member has already continued this kitty");
  await submitForm(page);
  await waitUntil(async () => (await ben.runJson("status")).continuation !== undefined);
  await ben.runLine("split 12 Ben --guest=Gus --memo=Taxi");
  await joinContinuation(ben, ann, "Ben");
  assert.equal((await ben.runJson("status")).group_id, sharedId);

  const sharedPage = await openGroup(ben, oldId);
  await clickButton(sharedPage, "Go to the new group");
  await clickButton(sharedPage, "Enter again");
  await waitUntil(async () => (await ann.runJson("debts")).carried_entries.length === 1);
  await selectTab(sharedPage, "Debts");
  await clickButton(await waitForItem(sharedPage, "Expenses", "Tent"), "Decline");
  await submitForm(sharedPage);
  await selectTab(sharedPage, "Activity");
  await waitForItem(sharedPage, "Activity", "You declined your share of an expense", "Tent", "10.00 EUR", "Recorded");
});

test("paid shares stay listed, and a withdrawal names them to both sides", async (context) => {
  const { Ann: ann, Ben: ben } = await formGroup(context, ["Ann", "Ben", "Cleo"]);
  const [annPage, benPage] = [await ann.openWallet(), await ben.openWallet()];
  for (const line of ["split 90 --memo=Dinner", "split 8 Ann Ben --memo=Coffee"])
    await ben.runLine(`pay-request ${(await ann.runJson(line)).position}`);
  await Promise.all([annPage, benPage].map((page) => selectTab(page, "Debts")));
  await waitForItem(annPage, "Paid or withdrawn", "Coffee", "Paid: Ben 4.00 EUR");
  await clickButton(await waitForItem(annPage, "Expenses", "Owed: Cleo 30.00 EUR", "Paid: Ben 30.00 EUR"), "Withdraw");
  await waitForDialogText(annPage, "These paid shares stay: Ben 30.00 EUR");
  await submitForm(annPage);
  await waitForItem(benPage, "Paid or withdrawn", "Ann withdrew an expense", "Paid: Ben 30.00 EUR", "stays paid");
  await selectTab(annPage, "Activity");
  await waitForItem(annPage, "Activity", "You withdrew an expense", "Dinner");
});

test("a cash repayment reads as one, and a guest's name is checked", async (context) => {
  const { Ann: ann, Ben: ben } = await formGroup(context, ["Ann", "Ben"]);
  const [annPage, benPage] = [await ann.openWallet(), await ben.openWallet()];
  await selectTab(benPage, "Debts");
  await clickButton(benPage, "Record a cash repayment");
  await submitForm(benPage, { "You gave cash to": "Ann", Amount: "37.50" });
  await waitForItem(annPage, "Activity", "Ben repaid you", "37.50 EUR");
  await selectTab(annPage, "Debts");
  const row = await waitForItem(annPage, "Expenses", "Ben repaid you", "Not received");
  assert.doesNotMatch(await row.innerText(), /Owed|Pay/);
  await selectTab(benPage, "Activity");
  await waitForItem(benPage, "Activity", "You repaid Ann", "37.50 EUR");

  await clickButton(annPage, "Split");
  await submitForm(annPage, { Amount: "12", Guests: "Gus, gus" });
  await waitForDialogText(annPage, "is listed twice");
  await submitForm(annPage, { Guests: "ben" });
  await waitForDialogText(annPage, "ben is also a member");
});

test("the dissolve form names a sleeping member, whose dropped expense stays listed", async (context) => {
  const { Ann: ann, Cleo: cleo } = await formGroup(context, ["Ann", "Ben", "Cleo", "Dev", "Eve"]);
  await cleo.suspendVoter();
  await cleo.runLine("split 40 @0 @2 --memo=Firewood --no-wait");
  const annPage = await ann.openWallet();
  await selectTab(annPage, "Members");
  await waitForItem(annPage, "Members", "Cleo", "Asleep or away");
  await selectTab(annPage, "More");
  await clickButton(annPage, "Dissolve the group");
  await waitForDialogText(annPage, /Asleep or away: .*Cleo/);
  await submitForm(annPage);
  await ann.waitForStatus((status) => status.phase === "dissolved");
  await cleo.runLine("wake --no-wait");
  const cleoPage = await cleo.openWallet();
  await waitForText(cleoPage, "The group closed without 1 record of yours");
  await selectTab(cleoPage, "Debts");
  await waitForItem(cleoPage, "Entries that are not included", "Firewood", "40.00 EUR", "closed first");
});

test("the holder of an expense that the group closed without lists it, also in the statement", async (context) => {
  const devices = await formGroup(context, ["Ann", "Ben", "Cleo", "Dev", "Eve", "Fay", "Gus"]);
  const { Ben: ben, Cleo: cleo, ...others } = devices;
  await Promise.all(Object.values(others).map((device) => device.killNode()));
  await ben.runLine("split 40 @0 @1 --memo=Firewood --no-wait");
  await waitUntil(async () => (await cleo.runJson("debts")).provisional_entries.length === 1);
  await Promise.all([ben, cleo].map((device) => device.killNode()));
  await Promise.all(Object.values(others).map((device) => device.startNode()));
  await others.Ann.runLine("dissolve --timeout=60");
  await cleo.startNode();
  const page = await cleo.openWallet();
  await waitForText(page, /^The group closed without 1 record$/);
  await selectTab(page, "Debts");
  await waitForItem(page, "Entries that are not included", "Expense by Ben", "Firewood", "closed first");
  await clickButton(page, "Closing statement");
  await waitForDialogText(page, "Firewood");
});

test("the credit limit is described as a limit on payments only", async (context) => {
  const page = await (await Device.createDevice(context, await startRadio())).openWallet();
  await clickButton(page, "Create a group");
  await waitForDialogText(page, "Shares of expenses have no limit");
});
