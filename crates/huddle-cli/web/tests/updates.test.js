// Open screens follow what other devices do.

import assert from "node:assert/strict";
import { test } from "node:test";
import {
  findLastPayment,
  formGroup,
  openStall,
  openStallWithLedger,
  payCode,
  showPriceCode,
  startUnansweredPurchase,
  waitForDialogText,
  waitForText,
} from "./devices.js";
import { clickButton, joinGroup, pasteCode, readOrder, submitForm, waitForItem } from "./harness.js";

test("the Charge card shows the one payment of its code, its refund, and the stall's closing", async (context) => {
  const { till, customer } = await openStall(context);
  const page = await till.openWallet();
  const code = await showPriceCode(page, "8");
  await customer.runLine(`buy ${code} 8`);
  const position = await findLastPayment(customer);
  await assert.rejects(customer.runLine(`buy ${code} 8`), { code: 3 });
  await readOrder(page, "8.00 EUR");
  await till.runLine(`refund ${position}`);
  await waitForDialogText(page, "8.00 EUR refunded");
  assert.equal(await page.locator("dialog .order.final").count(), 0);
  await clickButton(page, "Close");
  await showPriceCode(page, "3");
  await till.runLine("dissolve");
  await waitForDialogText(page, "This stall is closed");
});

test("a second customer's payment of a price code is rejected, and its value returns", async (context) => {
  const { till, customer, addDevice, issueCode } = await openStall(context);
  const [tillPage, other] = [await till.openWallet(), await addDevice()];
  await other.runLine(`ticket add ${await issueCode("ticket", "10")}`);
  const [code, page] = [await showPriceCode(tillPage, "8"), await other.openWallet()];
  await pasteCode(page, "Pay a stall", code);
  await waitForDialogText(page, "left to spend");
  await customer.runLine(`buy ${code} 8`);
  await submitForm(page);
  await page.locator(".order.rejected").getByText("This code was already paid").waitFor();
  await waitForText(page, "Left on your ticket10.00 EUR");
  await readOrder(tillPage, "8.00 EUR");
  assert.equal(await tillPage.locator("dialog .order.final").count(), 1);
  assert.equal((await till.runJson("balance")).final, 800);
});

test("the sheets of a request and of a payment follow a withdrawal and a refund", async (context) => {
  const { Ann, Ben } = await formGroup(context, ["Ann", "Ben"]);
  const [request, payment] = [await Ann.runJson("request Ben 5"), await Ben.runJson("pay Ann 7")];
  const page = await Ben.openWallet();
  await (await waitForItem(page, "Activity", "Request by Ann")).click();
  await waitForItem(page, "Shares", "Unpaid");
  await Ann.runLine(`cancel-request ${request.position}`);
  await waitForItem(page, "Shares", "Withdrawn");
  await clickButton(page, "Close");
  await (await waitForItem(page, "Activity", "To Ann")).click();
  await waitForDialogText(page, "Log position");
  await Ann.runLine(`refund ${payment.position} 2`);
  await waitForDialogText(page, "Refunded2.00 EUR");
});

test("Home says that an unanswered purchase holds its value, until the till answers", async (context) => {
  const { till, customer, code } = await openStall(context);
  const page = await customer.openWallet();
  await startUnansweredPurchase(till, customer, code, "15");
  await waitForText(page, "Left on your ticket34.00 EUR");
  await waitForText(page, "is held until the stall answers");
  await (await waitForItem(page, "Your groups", "Tacos")).click();
  await waitForText(page, "The stall is not answering");
  await clickButton(page, "Home");
  await waitForText(page, "A payment at “Tacos” is pending");
  till.isIsolated = false;
  await page.getByText("A payment at “Tacos” is pending").waitFor({ state: "detached" });
});

test("a customer that was away during a refund gets it from the staff of the reopened stall", async (context) => {
  const { till, customer, code, addDevice } = await openStallWithLedger(context);
  const [staff, page] = [await addDevice(), await customer.openWallet()];
  await staff.runLine(`join ${await till.runLine("invite")} --name=Sam`);
  await payCode(page, code, "10");
  await readOrder(page, "10.00 EUR");
  customer.isIsolated = true;
  await staff.runLine(`refund ${await findLastPayment(till)} 4`);
  await till.killNode();
  await staff.runLine("stall reopen");
  const { groups } = await staff.runJson("groups");
  const reopened = groups.find((/** @type {{stall: {previous_group?: string}}} */ { stall }) => stall.previous_group);
  customer.isIsolated = false;
  await payCode(page, await staff.runLine(`invite --stall --with-ledger --group=${reopened.group_id}`), "1");
  await waitForText(page, "Left on your ticket43.00 EUR");
});

test("a customer that was away at the closing is told that the stall is closed", async (context) => {
  const { till, customer, code } = await openStall(context);
  await customer.runLine(`buy ${code} 1`);
  customer.isIsolated = true;
  await till.runLine("dissolve");
  await till.waitForStatus((status) => status.phase === "dissolved");
  const page = await customer.openWallet();
  await payCode(page, code, "2");
  customer.isIsolated = false;
  await waitForText(page, "This stall is closed");
  await waitForText(page, "Left on your ticket49.00 EUR");
});

test("a staff invite turns a customer's screen into the staff's", async (context) => {
  const { till, customer, code } = await openStall(context);
  await customer.runLine(`buy ${code} 1`);
  const page = await customer.openWallet();
  await joinGroup(page, "Sam", await till.openWallet(), "Add staff");
  await waitForItem(page, "Sales", "Order", "+1.00 EUR");
  await page.getByRole("img", { name: "Stall code" }).waitFor();
});
