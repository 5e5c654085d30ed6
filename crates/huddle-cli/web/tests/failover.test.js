// A stall whose till is lost, and what its staff and customers then see.

import assert from "node:assert/strict";
import { test } from "node:test";
import {
  MAX_QUERY_BYTES,
  openStall,
  payCode,
  showPriceCode,
  waitForDialogText,
  waitForText,
  waitUntil,
} from "./devices.js";
import { clickButton, pasteCode, readOrder, selectTab, submitForm, waitForItem } from "./harness.js";

/** @import { TestContext } from "node:test" */
/** @import { Page } from "playwright-core" */
/** @import { Device } from "./devices.js" */

/**
 * @param {TestContext} context
 * @returns {Promise<Awaited<ReturnType<typeof openStall>> & {staff: Device}>} Its code is from before `staff` joined.
 */
async function openStallWithStaff(context) {
  const stall = await openStall(context);
  const staff = await stall.addDevice();
  await staff.runLine(`join ${await stall.till.runLine("invite")} --name=Sam`);
  return { ...stall, staff };
}

/**
 * @param {Page} page
 * @returns {Promise<void>}
 */
async function closeStall(page) {
  await selectTab(page, "More");
  await clickButton(page, "Close the stall");
  await submitForm(page);
}

test("the printed code sells on without the till, and one screen lists, refunds and closes both stalls", async (context) => {
  const { till, staff, customer, code } = await openStallWithStaff(context);
  await customer.runLine(`buy ${code} 1`);
  await till.killNode();
  const [page, staffPage] = [await customer.openWallet(), await staff.openWallet()];
  // A customer signs for a till that it has heard in the last 2 s.
  await page.waitForTimeout(2000);
  await payCode(page, code, "7");
  await readOrder(page, "7.00 EUR");
  await waitForItem(staffPage, "Sales", "1.00 EUR");
  await (await waitForItem(staffPage, "Sales", "7.00 EUR")).click();
  await clickButton(staffPage, "Refund");
  await submitForm(staffPage, { Amount: "2" });
  await waitForItem(staffPage, "Sales", "2.00 EUR refunded");

  await pasteCode(page, "Pay a stall", await showPriceCode(staffPage, "3"));
  await clickButton(page, "Pay 3.00 EUR");
  assert.equal((await readOrder(staffPage, "3.00 EUR"))[0], (await readOrder(page, "3.00 EUR"))[0]);
  await clickButton(staffPage, "Close");

  await closeStall(staffPage);
  await waitForText(staffPage, "The stall is not closed yet");
  assert.equal(await staffPage.getByRole("button", { name: "Charge" }).count(), 0);
  await till.startNode();
  await waitForText(staffPage, "This stall is closed");
  await clickButton(staffPage, "Closing statement");
  await waitForDialogText(staffPage, "Takings of the 2 stalls on this device: 9.00 EUR");
});

test("a lost till that returns after the vendor has closed sells nothing, and asks for its statement", async (context) => {
  const { till, staff, customer, code } = await openStallWithStaff(context);
  await till.killNode();
  const staffPage = await staff.openWallet();
  await selectTab(staffPage, "More");
  await clickButton(staffPage, "Reopen on this device");
  await submitForm(staffPage);
  await waitForText(staffPage, "Only this device has the sales");
  assert.equal((await customer.runJson(`buy ${code} 4`)).state, "applied");
  await closeStall(staffPage);
  await waitForText(staffPage, "This stall is closed");
  await till.startNode();
  await waitForText(await till.openWallet(), "Give the closing statement to the operator");
  await assert.rejects(customer.runLine(`buy ${code} 3`));
});

test("a payment that waits for a lost till is named at the vendor's new stall, with a way to go on", async (context) => {
  const { till, staff, customer } = await openStallWithStaff(context);
  const priceCode = await till.runLine("stall price 6");
  await till.killNode();
  await staff.runLine("stall reopen");
  await customer.runLine(`buy ${priceCode} 6 --no-wait --lapse-after=600`);
  const page = await customer.openWallet();
  await payCode(page, await staff.runLine("invite --stall"), "6");
  await waitForDialogText(page, "6.00 EUR at another till of “Tacos” is waiting");
  await page.getByLabel("Leave that till and pay here").check();
  await submitForm(page);
  await readOrder(page, "6.00 EUR");
  await clickButton(page, "Home");
  await waitForText(page, "Expecting a refund?");
});

test("a signed payment to a lost till is not shown as paid, and paying again needs consent", async (context) => {
  const { till, staff, customer, code } = await openStallWithStaff(context);
  customer.maxSentBytes = MAX_QUERY_BYTES;
  await customer.runLine(`buy ${code} 6 --no-wait --lapse-after=600`);
  await waitUntil(async () => (await customer.runJson("purchases")).purchases[0].state === "unanswered");
  await till.killNode();
  customer.maxSentBytes = Infinity;
  await staff.runLine("stall reopen");
  const page = await customer.openWallet();
  await payCode(page, await staff.runLine("invite --stall"), "4");
  await waitForDialogText(page, "6.00 EUR at another till of “Tacos” may be paid. Ask the vendor first");
  await page.getByLabel("Leave that till and pay here").check();
  await submitForm(page);
  await readOrder(page, "4.00 EUR");
  await waitForText(page, "Left on your ticket40.00 EUR");
});

test("a price code's dialog names a sale of its amount by the printed code, and the till cannot pay itself", async (context) => {
  const { till, customer, code } = await openStall(context);
  const page = await till.openWallet();
  await showPriceCode(page, "3");
  await customer.runLine(`buy ${code} 3`);
  await waitForDialogText(page, "has the same amount");
  await clickButton(page, "Close");
  await clickButton(page, "Home");
  await pasteCode(page, "Join with an invite", code);
  await waitForDialogText(page, "This is the code of your own stall");
  await waitUntil(async () => (await till.runJson("balance")).final === 300);
});

test("after a failover, order numbers differ, new staff can join, and leaving hands the failover stall over", async (context) => {
  const { till, staff, customer, code, addDevice } = await openStallWithStaff(context);
  await customer.runLine(`buy ${code} 1`);
  await till.killNode();
  const page = await staff.openWallet();
  // A customer signs for a till that it has heard in the last 2 s.
  await page.waitForTimeout(2000);
  const { failover_group_id: failoverId } = await customer.runJson(`buy ${code} 7`);
  const orderNumber = (await customer.runJson("purchases")).purchases[0].order_number;
  assert.match(orderNumber, /^[A-Z]{2}\d{3}$/);
  assert.match(await (await waitForItem(page, "Sales", "7.00 EUR")).innerText(), new RegExp(`Order ${orderNumber}`));

  await clickButton(page, "Add staff");
  const invite = await page.getByRole("textbox", { name: "Invite text" }).inputValue();
  assert.equal((await (await addDevice()).runJson(`join ${invite} --name=Nia`)).group_id, failoverId);
  await clickButton(page, "Close");

  await till.startNode();
  await waitUntil(async () => (await till.runJson("groups")).groups.length === 2);
  await selectTab(page, "More");
  await clickButton(page, "Leave the group");
  await submitForm(page);
  await waitUntil(async () => (await staff.runJson(`status --group=${failoverId}`)).phase === "left");
});

test("a stall with sales is deleted only once its statement is saved, not when it is merely shown", async (context) => {
  const { till, customer, code } = await openStall(context);
  await customer.runLine(`buy ${code} 1`);
  const page = await till.openWallet();
  await closeStall(page);
  await clickButton(page, "Closing statement");
  await waitForDialogText(page, "Save the statement");
  await assert.rejects(till.runLine("delete --discard-records"), /no statement that was saved/);
  const responses = [page.waitForEvent("download"), page.waitForResponse(/saved-statement/)];
  await Promise.all([...responses, clickButton(page, "Save the statement")]);
  await till.runLine("delete --discard-records");
});
