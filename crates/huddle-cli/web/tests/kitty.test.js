// Four friends go from the first invite to knowing who pays whom. Each test continues from the previous one.

import assert from "node:assert/strict";
import { test } from "node:test";
import {
  clickButton,
  downloadFile,
  joinGroup,
  openNewWallet,
  pasteCode,
  runCommand,
  saveScreenshot,
  selectTab,
  startRadio,
  submitForm,
  waitForItem,
} from "./harness.js";

const transport = await startRadio();
const [ann, ben, cleo, dev] = [
  await openNewWallet("ann", transport),
  await openNewWallet("ben", transport),
  await openNewWallet("cleo", transport),
  await openNewWallet("dev", transport),
];

test("friends join, and one that is out of range cancels its join", async () => {
  await clickButton(ann, "Create a group");
  await submitForm(ann, { "Group name": "Camp", "Your name": "Ann", "Credit limit": "200" });
  for (const [name, page] of Object.entries({ Ben: ben, Cleo: cleo, Dev: dev })) await joinGroup(page, name, ann);
  await selectTab(ann, "Members");
  await ann.getByText("3 of 4 voting members").waitFor();

  const eve = await openNewWallet("eve", await startRadio());
  await clickButton(ann, "Invite");
  const invite = await ann.getByRole("textbox", { name: "Invite text" }).inputValue();
  await clickButton(ann, "Close");
  await pasteCode(eve, "Join with an invite", `Hi Eve, join us: ${invite} See you!`);
  await submitForm(eve, { "Your name": "Eve" });
  await eve.getByRole("heading", { name: "Joining" }).waitFor();
  await saveScreenshot(eve, "joining");
  await clickButton(eve, "Cancel the join");
  await submitForm(eve);
  await eve.getByText("Pay the people around you").waitFor();
  assert.equal(await eve.getByText("Camp").count(), 0);
});

test("a split shows its total, memo and each share's state, also afterwards", async () => {
  await clickButton(ann, "Deposit");
  await submitForm(ann, { "Credit to": "Ben", Amount: "150" });
  await clickButton(cleo, "Split");
  await submitForm(cleo, { Amount: "100", Memo: "Groceries" });
  for (const [page, answer] of /** @type {const} */ ([
    [ann, "Pay"],
    [ben, "Pay"],
    [dev, "Decline"],
  ])) {
    await selectTab(page, "Debts");
    await clickButton(await waitForItem(page, "Expenses", "Groceries", "25.00 EUR"), answer);
    await submitForm(page);
  }
  for (const name of ["Ann", "Ben"]) await waitForItem(cleo, "Activity", `From ${name}`, "Share of “Groceries”");
  await waitForItem(cleo, "Activity", "Dev declined", "25.00 EUR");
  await (await waitForItem(cleo, "Activity", "You split 100.00 EUR")).click();
  await cleo
    .getByRole("dialog")
    .getByText(/Total100\.00 EUROwn part25\.00 EURMemo“Groceries”/)
    .waitFor();
  for (const texts of [
    ["Ann", "Paid"],
    ["Ben", "Paid"],
    ["Dev", "Declined"],
  ])
    await waitForItem(cleo, "Shares", "25.00 EUR", ...texts);
  await saveScreenshot(cleo, "split-details");
  await clickButton(cleo, "Close");
});

test("a split needs another member, can leave members out, and can be withdrawn", async () => {
  await clickButton(ben, "Split");
  await clickButton(ben, "Clear the selection");
  await ben.getByRole("checkbox", { name: "Ben" }).check();
  await submitForm(ben, { Amount: "٣٠", Memo: "Taxi" });
  await ben.getByRole("alert").getByText("Choose at least one other member").waitFor();
  await saveScreenshot(ben, "split-refused");
  await ben.getByRole("checkbox", { name: "Dev" }).check();
  await submitForm(ben);
  await waitForItem(dev, "Expenses", "Taxi", "Dev 15.00 EUR");
  await clickButton(await waitForItem(ben, "Expenses", "Taxi"), "Withdraw");
  await submitForm(ben);
  for (const page of [ben, dev]) await selectTab(page, "Activity");
  await waitForItem(dev, "Activity", "Ben withdrew an expense");
  await (await waitForItem(dev, "Activity", "paid by Ben")).click();
  await waitForItem(dev, "Shares", "Dev", "15.00 EUR", "Withdrawn");
  await clickButton(dev, "Close");
});

test("every member sees a vote to dissolve", async () => {
  await selectTab(dev, "More");
  await clickButton(dev, "Dissolve the group");
  await submitForm(dev);
  await ben.getByText("1 of 3 votes to dissolve the groupVoted so far: Dev.").waitFor();
  await selectTab(ann, "Members");
  await waitForItem(ann, "Members", "Dev", "Voted to dissolve");
  await saveScreenshot(ann, "dissolve-vote");
});

test("the last host must hand over to leave, and the new host appoints another", async () => {
  await selectTab(ann, "More");
  await clickButton(ann, "Leave the group");
  await submitForm(ann);
  assert.ok(await ann.getByLabel("New host").evaluate((select) => select.matches(":user-invalid")));
  await saveScreenshot(ann, "hand-over");
  await submitForm(ann, { "New host": "Cleo" });
  await ann.getByText("You left this group").waitFor();
  await selectTab(cleo, "Members");
  await clickButton(await waitForItem(cleo, "Members", "Ben"), "Make a host");
  await submitForm(cleo);
  await waitForItem(ben, "Activity", "You are now a host");
  await clickButton(ben, "Invite");
  await ben.getByRole("textbox", { name: "Invite text" }).waitFor();
  await clickButton(ben, "Close");
});

test("the closing statement says who pays whom as `huddle settle` does, with the founder's cash", async () => {
  await clickButton(cleo.getByRole("navigation"), "Request");
  await submitForm(cleo, { "Request from": "Dev", Amount: "8", Memo: "Ice" });
  await waitForItem(dev, "Payment requests", "Ice");
  await selectTab(ben, "More");
  await clickButton(ben, "Dissolve the group");
  await submitForm(ben);
  await clickButton(ben, "Closing statement");
  await waitForItem(ben, "Who pays whom", "Ann pays you", "125.00 EUR");
  await waitForItem(ben, "Who pays whom", "Ann pays Cleo", "50.00 EUR");
  await waitForItem(ben, "Balances", "Ann", "Holds 150.00 EUR", "Owes 175.00 EUR");
  await waitForItem(ben, "Unpaid requests", "Cleo asked Dev", "Ice", "8.00 EUR");
  await waitForItem(ben, "Balances", "Dev", "Has not paid requests of 8.00 EUR", "Open requests");
  await saveScreenshot(ben, "who-pays-whom");
  const settlement = await runCommand("settle", await downloadFile(ben, "Save the statement"));
  assert.match(settlement, /Ann @0 +Ben @\d +125\.00 EUR\n.*Ann @0 +Cleo @\d +50\.00 EUR/);
});

test("the founder that left learns whom it pays", async () => {
  await ann.reload();
  await clickButton(ann, "Closing statement");
  await waitForItem(ann, "Who pays whom", "You pay Ben", "125.00 EUR");
});

test("a member deletes the finished group", async () => {
  await clickButton(ben, "Close");
  await clickButton(ben, "Delete from this device");
  await submitForm(ben);
  await ben.getByText("Pay the people around you").waitFor();
  assert.equal(await ben.getByText("Camp").count(), 0);
});

test("a refunded share reads as refunded, and an unpaid one counts after the dissolution", async () => {
  const radio = await startRadio();
  const [fay, gus, hal] = [
    await openNewWallet("fay", radio),
    await openNewWallet("gus", radio),
    await openNewWallet("hal", radio),
  ];
  await clickButton(fay, "Create a group");
  await submitForm(fay, { "Group name": "Trip", "Your name": "Fay", Currency: "JPY", "Credit limit": "9000" });
  for (const [name, page] of Object.entries({ Gus: gus, Hal: hal })) await joinGroup(page, name, fay);
  await selectTab(hal, "Members");
  for (const name of ["Fay", "Gus"]) await waitForItem(hal, "Members", name, "Voting");
  await selectTab(hal, "Activity");
  await clickButton(hal, "Split");
  await submitForm(hal, { Amount: "9000", Memo: "Fuel" });
  await selectTab(fay, "Debts");
  await clickButton(await waitForItem(fay, "Expenses", "Fuel"), "Pay");
  await submitForm(fay);
  await selectTab(fay, "Activity");
  await (await waitForItem(hal, "Activity", "From Fay")).click();
  await clickButton(hal, "Refund");
  await submitForm(hal);
  await waitForItem(fay, "Activity", "Refund from Hal");
  await (await waitForItem(fay, "Activity", "paid by Hal")).click();
  await waitForItem(fay, "Shares", "Fay", "Refunded");
  await clickButton(fay, "Close");

  await selectTab(fay, "More");
  await clickButton(fay, "Dissolve the group");
  await fay.getByText("Open shares of expenses count toward who pays whom.").waitFor();
  await submitForm(fay);
  await clickButton(fay, "Closing statement");
  await waitForItem(fay, "Who pays whom", "Gus pays Hal", "3000 JPY");
  await waitForItem(fay, "Balances", "Gus", "Owes 3000 JPY");
  await waitForItem(fay, "Balances", "Hal", "Is owed 3000 JPY");
  await waitForItem(fay, "Balances", "Fay", "Even");
});
