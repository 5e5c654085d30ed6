// Who owes whom, with expenses, phones that are killed without notice, and a kitty that continues in a new group.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Device, formGroup, waitForDialogText, waitForText, waitUntil } from "./devices.js";
import {
  clickButton,
  pasteCode,
  saveScreenshot,
  selectTab,
  sendPayment,
  startRadio,
  submitForm,
  waitForItem,
} from "./harness.js";

test("open shares of members and guests count, also in the closing statement, and a decline is listed", async (context) => {
  const { Ann: ann, Ben: ben, Cleo: cleo, Dev: dev } = await formGroup(context, ["Ann", "Ben", "Cleo", "Dev"]);
  const [annPage, benPage] = [await ann.openWallet(), await ben.openWallet()];
  await dev.killNode();
  await clickButton(annPage, "Split");
  await submitForm(annPage, { Amount: "1500", Memo: "Cabin", Guests: "Eve" });
  await waitForText(benPage, "With expenses, you owe 300.00 EUR");
  await waitForItem(benPage, "Activity", "Your share of 1500.00 EUR paid by Ann", "Cabin", "300.00 EUR");

  await selectTab(benPage, "Debts");
  await waitForItem(benPage, "Who owes whom", "Eve (guest) pays Ann", "300.00 EUR");
  await clickButton(await waitForItem(benPage, "Expenses", "Cabin"), "Pay");
  await submitForm(benPage);
  await waitForDialogText(benPage, "You need not pay this share: it already counts");
  await clickButton(benPage, "Close");
  await sendPayment(benPage, { payee: "Ann", amount: "10", memo: "Cabin" });
  await waitForDialogText(benPage, "this payment would add to it");
  await clickButton(benPage, "Close");
  await clickButton(benPage, "Record a cash repayment");
  await submitForm(benPage, { "You gave cash to": "Ann", Amount: "100" });
  await waitForItem(benPage, "Who owes whom", "You pay Ann", "200.00 EUR");

  const cleoPage = await cleo.openWallet();
  await selectTab(cleoPage, "Debts");
  await clickButton(await waitForItem(cleoPage, "Expenses", "Cabin"), "Decline");
  await submitForm(cleoPage);
  await waitForItem(benPage, "Expenses", "Declined: Cleo 300.00 EUR");
  await saveScreenshot(benPage, "debts");
  await ann.runLine("dissolve");
  await clickButton(annPage, "Closing statement");
  await waitForItem(annPage, "Who pays whom", "Dev pays you", "300.00 EUR");
  await waitForItem(annPage, "Expenses", "Cabin", "Declined: Cleo 300.00 EUR");
  await waitForItem(annPage, "Balances", "Ann", "Is owed 800.00 EUR in unconfirmed shares");
  await saveScreenshot(annPage, "statement-with-expenses");
});

test("three of five see each other's pending entries, continue, and count them once after a revival", async (context) => {
  const devices = await formGroup(context, ["Ann", "Ben", "Cleo", "Dev", "Eve"]);
  const { Ann: ann, Ben: ben, Dev: dev, Eve: eve } = devices;
  await dev.runLine("split 20 @1 @3 --memo=Tent");
  const [annPage, benPage] = [await ann.openWallet(), await ben.openWallet()];
  await Promise.all([dev.killNode(), eve.killNode()]);
  await sendPayment(benPage, { payee: "Ann", amount: "7", memo: "Lunch" });
  await selectTab(annPage, "Debts");
  await waitForItem(annPage, "Entries that are not final", "Payment by Ben", "Lunch", "7.00 EUR", "Not final");
  await waitForText(annPage, "With expenses, you are owed 7.00 EUR (not final)");
  await waitForText(annPage, "200.00 EUR spendable");
  await saveScreenshot(annPage, "provisional-debts");
  await clickButton(benPage, "Home");
  await waitForText(benPage, "An entry in “Camp” is pending");
  await waitForItem(benPage, "Your groups", "Camp", "Too few members in range");

  await clickButton(annPage.getByRole("status").first(), "Continue in a new group");
  await submitForm(annPage);
  await waitUntil(async () => (await ann.runJson("status")).continuation !== undefined);
  await pasteCode(benPage, "Join with an invite", await ann.runLine("invite"));
  await submitForm(benPage, { "Your name": "Ben" });
  await benPage.getByRole("button", { name: "Enter again" }).waitFor();
  await sendPayment(benPage, { payee: "Ann", amount: "7", memo: "Lunch" });
  await waitForDialogText(benPage, "pending in the other group, and already counts");
  await clickButton(benPage, "Close");
  await clickButton(benPage, "Enter again");
  await selectTab(benPage, "Debts");
  await waitForItem(benPage, "Entered again", "Payment to Ann by Ben", "Counts once", "7.00 EUR");
  await waitForItem(benPage, "Who owes whom", "You pay Dev", "10.00 EUR");
  await saveScreenshot(benPage, "continued-debts");

  await dev.startNode();
  await waitUntil(async () => (await ben.runJson("debts")).provisional_entries.length === 0);
  await benPage.getByRole("list", { name: "Entries that are not final" }).waitFor({ state: "hidden" });
  await waitForItem(benPage, "Who owes whom", "You pay Ann", "7.00 EUR");
  await waitForText(benPage, "With expenses, you owe 17.00 EUR (not final)");
  await clickButton(benPage, "Home");
  await waitForItem(benPage, "Your groups", "Camp", "Continued");
});

test("what is declined or withdrawn while it is pending does not count in the closing statement (bug 1691)", async (context) => {
  // A larger roster could suspend the isolated voter.
  const { Ann: ann, Ben: ben, Cleo: cleo } = await formGroup(context, ["Ann", "Ben", "Cleo"]);
  const [annPage, benPage] = [await ann.openWallet(), await ben.openWallet()];
  cleo.isIsolated = true;
  for (const [memo, page, answer] of /** @type {const} */ ([
    ["Taxi", benPage, "Withdraw"],
    ["Tent", annPage, "Decline"],
  ])) {
    await clickButton(benPage, "Split");
    await submitForm(benPage, { Amount: memo === "Taxi" ? "30" : "60", Memo: memo });
    await selectTab(page, "Debts");
    await clickButton(await waitForItem(page, "Expenses", memo, "Not final"), answer);
    await submitForm(page);
  }
  await waitForItem(benPage, "Expenses", "Tent", "Declined: Ann 20.00 EUR");
  cleo.isIsolated = false;
  await selectTab(annPage, "Activity");
  await waitForItem(annPage, "Activity", "Ben withdrew an expense", "Taxi");
  await ben.waitForStatus((status) => status.pending_count === 0);
  await ann.runLine("dissolve");
  await clickButton(benPage, "Closing statement");
  assert.match(await (await waitForItem(benPage, "Who pays whom", "pay")).innerText(), /^Cleo pays you\s+20\.00 EUR/);
});

test("a member sees who is away, and learns what to do while the only host is", async (context) => {
  const { Ann: ann, Ben: ben } = await formGroup(context, ["Ann", "Ben", "Cleo", "Dev", "Eve"]);
  await ann.suspendVoter();
  const page = await ben.openWallet();
  await selectTab(page, "Members");
  await waitForItem(page, "Members", "Ann", "Asleep or away");
  await clickButton(page, "Split");
  assert.ok(await page.getByRole("checkbox", { name: "Ann (away)" }).isChecked());
  await clickButton(page, "Close");
  await clickButton(page, "Invite");
  await waitForDialogText(page, "Only a host can invite: Ann (away).");
  await clickButton(page.getByRole("dialog"), "Continue in a new group");
  await submitForm(page);
  await waitUntil(async () => (await ben.runJson("status")).continuation !== undefined);
  assert.match(await ben.runLine("invite"), /^huddle/);
});

test("a repeated Create after a lost reply founds one group", async (context) => {
  const device = await Device.createDevice(context, await startRadio());
  const page = await device.openWallet();
  let hasLostReply = false;
  await page.route("**/v1/groups", async (route) => {
    if (route.request().method() !== "POST" || hasLostReply) return route.continue();
    hasLostReply = true;
    await route.fetch();
    return route.abort();
  });
  await clickButton(page, "Create a group");
  await submitForm(page, { "Group name": "Camp", "Your name": "Ann", "Credit limit": "200" });
  await page.getByRole("dialog").getByRole("alert").getByText(/./).waitFor();
  await submitForm(page);
  await waitForText(page, "200.00 EUR spendable");
  assert.equal((await (await device.callApi("GET", "/v1/groups")).json()).groups.length, 1);
});

test("the open page of a member that has left shows the dissolution, and a new voter id reads as no removal", async (context) => {
  // A larger roster could remove the restored voter as silent, before it asks for a new id.
  const { Ann: ann, Ben: ben } = await formGroup(context, ["Ann", "Ben", "Cleo", "Dev"]);
  await ben.createBackup();
  // A backup that lacks at most one event rightly keeps its voter id. Becoming current takes one, and the payment another.
  await ben.waitForStatus((status) => status.phase === "voting" && status.is_current);
  await ben.runLine("pay Ann 1");
  await ben.restoreBackup();
  await ben.waitForStatus((status) => status.phase === "voting" && status.is_current);
  const page = await ben.openWallet();
  await waitForItem(page, "Activity", "Joined the group");
  await waitUntil(async () => (await ben.runLine("history --json")).includes("replaced"));
  await page.reload();
  await waitForItem(page, "Activity", "To Ann");
  assert.equal(await page.getByText("Replaced").count(), 0);
  await ben.runLine("leave");
  await waitForText(page, "You left this group");
  await waitUntil(async () => !(await ben.runJson("balance")).is_refreshing);
  await ann.runLine("dissolve");
  await page.getByRole("button", { name: "Closing statement" }).waitFor();
});

test("a fullwidth comma separates two guests (bug 1463)", async (context) => {
  const page = await (await formGroup(context, ["Ann", "Ben"])).Ann.openWallet();
  await clickButton(page, "Split");
  await submitForm(page, { Amount: "12", Guests: "李，王" });
  await selectTab(page, "Debts");
  await waitForItem(page, "Who owes whom", "王 (guest) pays", "3.00 EUR");
});
