// Each row has the true amount, party and memo.

import { test } from "node:test";
import { formGroup, openStallWithLedger, waitForDialogText, waitForText } from "./devices.js";
import { clickButton, pasteCode, sendPayment, submitForm, waitForItem } from "./harness.js";

test("pending rows are complete, and a pending refund counts against the payment", async (context) => {
  const { Ann, Ben } = await formGroup(context, ["Ann", "Ben"]);
  for (const line of ["pay Ann 7", "request Ann 4 --memo=Ice"]) await Ben.runLine(line);
  const page = await Ann.openWallet();
  const request = await waitForItem(page, "Payment requests", "Ice");
  Ben.isIsolated = true;
  await clickButton(request, "Pay");
  await submitForm(page);
  await waitForItem(page, "Activity", "To Ben", "Ice", "−4.00 EUR", "Pending");
  await clickButton(page, "Split");
  await submitForm(page, { Amount: "30", Memo: "Dinner" });
  await waitForItem(page, "Activity", "Split with Ben", "Dinner", "30.00 EUR", "Pending");
  for (let index = 0; index < 2; index++) {
    await (await waitForItem(page, "Activity", "From Ben")).click();
    await clickButton(page, "Refund");
    await submitForm(page);
    await waitForText(page, "Refund to Ben");
  }
  await waitForDialogText(page, "A refund of 7.00 EUR is already pending");
});

test("an own decline has a row, and a memo that resembles a price code is shown", async (context) => {
  const { Ann, Ben } = await formGroup(context, ["Ann", "Ben"]);
  await Ben.runLine("request Ann 4 --memo=Ice");
  const page = await Ann.openWallet();
  await clickButton(page, "Decline");
  await submitForm(page);
  await waitForItem(page, "Activity", "You declined a request by Ben", "Ice", "4.00 EUR", "Recorded");
  await sendPayment(page, { payee: "Ben", amount: "1", memo: "price:deadbeef" });
  await waitForItem(page, "Activity", "price:deadbeef", "Final");
});

test("another customer's top-up is listed as theirs", async (context) => {
  const { customer, code, addDevice, issueCode } = await openStallWithLedger(context);
  const [page, other] = [await customer.openWallet(), await addDevice()];
  await other.runLine(`ticket add ${await issueCode("ticket", "10")}`);
  for (const device of [other, customer]) await device.runLine(`buy ${code} 1`);
  const { group_id: groupId, key } = await other.runJson("status");
  await pasteCode(
    page,
    "Pay a stall",
    await issueCode("top-up", "11", "--group", groupId, "--account", key, "--currency=EUR"),
  );
  await waitForItem(page, "Activity", "Top-up for Customer 1", "11.00 EUR", "Final");
});

test("the first of 33 refunded payments is shown as refunded", async (context) => {
  const { Ann, Ben } = await formGroup(context, ["Ann", "Ben"]);
  const first = await Ben.runJson("pay Ann 2");
  const others = await Promise.all(Array.from({ length: 32 }, () => Ben.runJson("pay Ann 1")));
  await Ann.runLine(`refund ${first.position}`);
  await Promise.all(others.map(({ position }) => Ann.runLine(`refund ${position}`)));
  const page = await Ann.openWallet();
  await clickButton(page, "Show older");
  await (await waitForItem(page, "Activity", "Refund to Ben", "−2.00 EUR")).click();
  await clickButton(page, "Show the refunded payment");
  await waitForDialogText(page, "Refunded2.00 EUR");
  for (const name of ["Close", "Show older"]) await clickButton(page, name);
  await waitForItem(page, "Activity", "From Ben", "2.00 EUR refunded");
});
