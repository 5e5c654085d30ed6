// A customer that holds no ledger tries again, orders twice and loses its data, and each purchase shows its own outcome.

import assert from "node:assert/strict";
import { test } from "node:test";
import { MAX_QUERY_BYTES, openStall, payCode, waitForDialogText, waitForText, waitUntil } from "./devices.js";
import { clickButton, pasteCode, readOrder, selectTab, submitForm, waitForItem } from "./harness.js";

/** @import { Device } from "./devices.js" */

/**
 * Has `customer` sign a purchase of 5.00, and isolates `till` before it gets that.
 * @param {{till: Device, customer: Device, code: string}} stall
 * @returns {Promise<void>}
 */
async function startUnansweredPurchase({ till, customer, code }) {
  customer.maxSentBytes = MAX_QUERY_BYTES;
  await customer.runLine(`buy ${code} 5 --no-wait --lapse-after=600`);
  await waitUntil(async () => (await customer.runJson("purchases")).purchases[0].state === "unanswered");
  [till.isIsolated, customer.maxSentBytes] = [true, Infinity];
}

test("two orders of one amount get a question, two cards and two sales (bug 241)", async (context) => {
  const stall = await openStall(context);
  const page = await stall.customer.openWallet();
  await startUnansweredPurchase(stall);
  await payCode(page, stall.code, "5");
  await waitForDialogText(page, "The first attempt is pending");
  await page.locator("dialog form button.primary:enabled").waitFor();
  await page.getByLabel("I want a second one").check();
  await submitForm(page);
  await page.locator("#purchase .order.pending").nth(1).waitFor();
  stall.till.isIsolated = false;
  await page.locator("#purchase .order.final").nth(1).waitFor();
  assert.equal(new Set(await page.locator("#purchase .order.final b").allInnerTexts()).size, 2);
  assert.equal((await stall.till.runJson("balance")).final, 1000);
});

for (const hasPrice of [true, false]) {
  test(`a second attempt ${hasPrice ? "by price code" : "of another amount"} is not paid, beside the order that is`, async (context) => {
    const stall = await openStall(context);
    const [page, priceCode] = [await stall.customer.openWallet(), await stall.till.runLine("stall price 6")];
    await startUnansweredPurchase(stall);
    await pasteCode(page, "Pay a stall", hasPrice ? priceCode : stall.code);
    await waitForDialogText(page, "left to spend");
    await submitForm(page, hasPrice ? {} : { Amount: "6" });
    await stall.customer.waitForStatus((status) => status.pending_count === 2);
    await waitForText(page, "is held until the stall answers");
    stall.till.isIsolated = false;
    for (let index = 0; index < 2; index++) {
      await page.locator(".order.rejected").getByText("6.00 EUR").waitFor();
      await readOrder(page, "5.00 EUR");
      await waitForText(page, "Left on your ticket45.00 EUR");
      await page.reload();
    }
  });
}

test("after a lost response and a restore, the next form names the purchase", async (context) => {
  const { till, customer, code } = await openStall(context);
  await customer.createBackup();
  let page = await customer.openWallet();
  await page.route("**/stall-payments", (route) => route.fetch().then(() => route.abort()), { times: 1 });
  await payCode(page, code, "9");
  await waitForDialogText(page, "may still complete");
  await customer.waitForStatus((status) => status.pending_count === 0);
  await customer.restoreBackup();
  page = await customer.openWallet();
  await payCode(page, code, "9");
  await waitForDialogText(page, "You already paid this as order");
  assert.equal((await till.runJson("balance")).final, 900);
});

test("a paid price code is named at its next scan, also after the stall was removed and paid again", async (context) => {
  const { till, customer, code } = await openStall(context);
  const [page, priceCode] = [await customer.openWallet(), await till.runLine("stall price 8")];
  await pasteCode(page, "Pay a stall", priceCode);
  await clickButton(page, "Pay 8.00 EUR");
  await readOrder(page, "8.00 EUR");
  await selectTab(page, "More");
  await clickButton(page, "Remove from the list");
  await page.locator("#home").waitFor();
  assert.deepEqual((await customer.runJson("groups")).groups, []);
  await payCode(page, code, "2");
  await readOrder(page, "2.00 EUR");
  await pasteCode(page, "Pay a stall", priceCode);
  await waitForDialogText(page, "You already paid this code");
});

test("a refund appears once the customer asks in range", async (context) => {
  const { till, customer, code } = await openStall(context);
  const [page, tillPage] = [await customer.openWallet(), await till.openWallet()];
  await waitForText(tillPage, "Only this device has the sales");
  await payCode(page, code, "9");
  const [order = ""] = await readOrder(page, "9.00 EUR");
  assert.match(await (await waitForItem(tillPage, "Sales", order)).innerText(), /Customer [0-9a-f]{6}\b/);
  await till.runLine(`refund ${(await customer.runJson("purchases")).purchases[0].position} 4`);
  till.isIsolated = true;
  await clickButton(page, "Check for refunds");
  await waitForDialogText(page, "The stall did not answer");
  await clickButton(page, "Close");
  till.isIsolated = false;
  await clickButton(page, "Check for refunds");
  await waitForText(page, "4.00 EUR refunded");
  await waitForText(page, "Left on your ticket45.00 EUR");
});

test("a payment at a removed stall stays on Home, and the next form names it (bug 1460)", async (context) => {
  const stall = await openStall(context);
  await startUnansweredPurchase(stall);
  // The device no longer sends a request that it has left, so the till gets it first.
  [stall.customer.isDeaf, stall.till.isIsolated] = [true, false];
  await waitUntil(async () => (await stall.till.runJson("balance")).final === 500);
  await stall.customer.runLine("leave");
  await stall.customer.runLine("delete");
  const page = await stall.customer.openWallet();
  await waitForText(page, "A payment of 5.00 EUR is pending");
  stall.customer.isDeaf = false;
  await waitUntil(async () => (await stall.customer.runJson("purchases")).purchases[0].state === "paid");
  await payCode(page, stall.code, "5");
  await waitForDialogText(page, "You already paid this as order");
});

test("a refund at a removed stall pays the next order (bug 1461)", async (context) => {
  const { till, customer, code } = await openStall(context, ["5"]);
  await till.runLine(`refund ${(await customer.runJson(`buy ${code} 5`)).position}`);
  await customer.runLine("delete");
  const page = await customer.openWallet();
  await payCode(page, code, "3");
  await readOrder(page, "3.00 EUR");
});

test("the next form names a payment that is more than a page old (bug 1462)", async (context) => {
  const { customer, code } = await openStall(context);
  await customer.runLine(`buy ${code} 9`);
  for (let index = 0; index < 3; index++) await customer.runLine(`buy ${code} 0.01`);
  const page = await customer.openWallet();
  await page.route("**/purchases*", (route) => {
    const url = new URL(route.request().url());
    url.searchParams.set("limit", "2");
    return route.continue({ url: url.href });
  });
  await payCode(page, code, "9");
  await waitForDialogText(page, "You already paid this as order");
});
