// An order that the loss of the till interrupts, and the screens of a vendor that has several stalls.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import {
  MAX_QUERY_BYTES,
  openStall,
  payCode,
  showTillPriceCode,
  waitForDialogText,
  waitForText,
  waitUntil,
} from "./devices.js";
import { clickButton, readOrder, saveScreenshot, selectTab, submitForm, waitForItem } from "./harness.js";

/** @import { TestContext } from "node:test" */
/** @import { Page } from "playwright-core" */
/** @import { Schemas } from "../common/http.js" */
/** @import { Device } from "./devices.js" */

/**
 * @param {TestContext} context
 * @param {string[]} [ticketValues]
 * @returns {Promise<Awaited<ReturnType<typeof openStall>> & {staff: Device, stallId: string}>}
 */
async function openStallWithStandby(context, ticketValues) {
  const stall = await openStall(context, ticketValues);
  const staff = await stall.addDevice();
  await staff.runLine(`join ${await stall.till.runLine("invite")} --name=Sam`);
  return { ...stall, staff, stallId: (await staff.runJson("status")).group_id };
}

/**
 * @param {Device} customer
 * @returns {Promise<Schemas["PurchaseView"][]>} Newest first.
 */
async function listPurchases(customer) {
  return (await customer.runJson("purchases")).purchases;
}

/**
 * Pays `amount`, and answers that it is the same order as the pending one.
 * @param {Page} page
 * @param {string} code
 * @param {string} amount
 * @returns {Promise<void>}
 */
async function retryOrder(page, code, amount) {
  await payCode(page, code, amount);
  await waitForDialogText(page, "Is this the same order?");
  await page.locator("dialog form button.primary:enabled").waitFor();
  await page.getByLabel("It is the same order").check();
  await saveScreenshot(page, "retry-question");
  await submitForm(page);
  await readOrder(page, `${amount}.00 EUR`);
}

test("the retry of an unsigned payment replaces it, and a price code of a lost till says so on both screens", async (context) => {
  const { till, customer, code, page: staffPage, priceCode } = await showTillPriceCode(context, "8");
  const page = await customer.openWallet();
  await till.killNode();
  await customer.runLine(`buy ${priceCode} 8 --no-wait --lapse-after=600`);
  await waitForText(page, "has taken nothing yet");
  await page.getByRole("listitem").filter({ hasText: "Tacos" }).click();
  await waitForText(page, "ask the staff for a new price code");
  await waitForDialogText(staffPage, "This code pays only that till");
  await retryOrder(page, code, "8");
  const [, first] = await listPurchases(customer);
  assert.deepEqual([first?.state, first?.reason], ["withdrawn", "lapsed"]);

  await clickButton(staffPage, "Show a new code");
  await waitUntil(
    async () => (await staffPage.getByRole("textbox", { name: "Price code" }).inputValue()) !== priceCode,
  );
});

test("the retry of a signed payment leaves it, and the returned till does not get it", async (context) => {
  const { till, customer, code, stallId } = await openStallWithStandby(context);
  customer.maxSentBytes = MAX_QUERY_BYTES;
  await customer.runLine(`buy ${code} 6 --id=first --no-wait --lapse-after=600`);
  await waitUntil(async () => (await listPurchases(customer))[0]?.state === "unanswered");
  await till.killNode();
  customer.maxSentBytes = Infinity;
  const page = await customer.openWallet();
  await retryOrder(page, code, "6");
  await waitForText(page, "this device no longer sends it");
  await till.startNode();
  await waitUntil(async () => {
    await customer.runLine(`buy ${code} 0.01 --further-order`);
    return (await listPurchases(customer))[0]?.group_id === stallId;
  });
  assert.equal((await listPurchases(customer)).find(({ id }) => id === "first")?.state, "unanswered");
  assert.doesNotMatch(await till.runLine(`stall sales --group=${stallId}`), /6\.00/);
});

for (const route of ["**/leave", "**/stall-payments"]) {
  test(`a retry is one charge if the first attempt's answer arrives just before the request to ${route}`, async (context) => {
    const { till, customer, code } = await openStall(context);
    customer.maxSentBytes = MAX_QUERY_BYTES;
    await customer.runLine(`buy ${code} 6 --no-wait --lapse-after=600`);
    await waitUntil(async () => (await listPurchases(customer))[0]?.state === "unanswered");
    [customer.isDeaf, customer.maxSentBytes] = [true, Infinity];
    await waitUntil(async () => (await till.runJson("balance")).final === 600);
    const page = await customer.openWallet();
    await page.route(route, async (request) => {
      customer.isDeaf = false;
      await waitUntil(async () => (await listPurchases(customer))[0]?.state === "paid");
      await request.continue();
    });
    await retryOrder(page, code, "6");
    await waitUntil(async () => (await customer.runJson("status")).pending_count === 0);
    assert.equal((await till.runJson("balance")).final, 600);
  });
}

test("an order that both tills have charged is shown to staff and to the customer until it is refunded", async (context) => {
  const { till, staff, customer, code, stallId } = await openStallWithStandby(context);
  customer.maxSentBytes = MAX_QUERY_BYTES;
  await customer.runLine(`buy ${code} 6 --id=first --no-wait --lapse-after=600`);
  await waitUntil(async () => (await listPurchases(customer))[0]?.state === "unanswered");
  // The till gets the request, and its answer is lost.
  [customer.isDeaf, customer.maxSentBytes] = [true, Infinity];
  await waitUntil(async () => (await staff.runLine(`stall sales --group=${stallId}`)).includes("6.00"));
  await till.killNode();
  // This waits for the failover, by when the radio has delivered the till's last answer.
  await staff.runLine("stall price 1");
  customer.isDeaf = false;
  const [page, staffPage] = [await customer.openWallet(), await staff.openWallet()];
  await retryOrder(page, code, "6");
  await waitForText(page, "Staff see it as customer");
  await waitForText(staffPage, "Paid twice, serve once");
  await waitForText(staffPage, "Only this device has the sales");
  await saveScreenshot(staffPage, "paid-twice");
  assert.match(await staff.runLine("stall late"), /PAID TWICE, serve once.*6\.00 EUR\s+refund it/s);

  await till.startNode();
  await waitForText(page, "You were charged twice");
  assert.match(await customer.runLine("purchases"), /PAID TWICE with first/);
  await clickButton(staffPage, "Refund now");
  await submitForm(staffPage);
  await staffPage.getByText("Paid twice, serve once").waitFor({ state: "detached" });
  await waitUntil(async () => {
    await customer.runLine(`wake --group=${stallId}`);
    return (await customer.runJson("ticket list"))[0].remaining === 4400;
  });
  await page.getByText("You were charged twice").waitFor({ state: "detached" });
});

test("a customer has one row for a stall and its failover, with their purchases, refunds and top-ups", async (context) => {
  const { till, staff, customer, code, stallId, issueCode } = await openStallWithStandby(context, ["6"]);
  await till.killNode();
  const { failover_group_id: failoverId, position } = await customer.runJson(`buy ${code} 5`);
  const { key } = await customer.runJson(`status --group=${stallId}`);
  await customer.runLine(`top-up ${await issueCode("top-up", "20", `--group=${failoverId}`, `--account=${key}`)}`);
  await staff.runLine(`refund ${position} 2 --group=${failoverId}`);
  await till.startNode();
  const page = await customer.openWallet();
  await waitForText(page, "And 20.00 EUR of top-ups");
  await page.getByRole("listitem").filter({ hasText: "Tacos" }).click();
  await waitForItem(page, "Activity", "at another till", "2.00 EUR refunded");
  await waitForText(page, "And 20.00 EUR at this stall");
  await payCode(page, code, "14");
  await readOrder(page, "14.00 EUR");
  await clickButton(page, "Check for refunds");
  await waitForText(page, /no new refund|did not answer/);
});

test("a reopened stall lists the earlier stall's sales, and its forms name a pending refund", async (context) => {
  const { till, staff, customer, code } = await openStallWithStandby(context);
  const { position } = await customer.runJson(`buy ${code} 4`);
  await waitUntil(async () => (await staff.runLine("stall sales")).includes("4.00"));
  await till.killNode();
  await staff.runLine(`refund ${position} 1 --no-wait`);
  const page = await staff.openWallet();
  await selectTab(page, "More");
  await clickButton(page, "Reopen on this device");
  await waitForDialogText(page, "1 refund pending");
  await submitForm(page);
  await waitForText(page, "Only this device has the sales");
  await waitForItem(page, "Sales", "1.00 EUR", "Pending");
  assert.match(await staff.runLine("stall sales"), /4\.00/);
  await selectTab(page, "More");
  await clickButton(page, "Close the stall");
  await waitForDialogText(page, "1 refund pending");
});

test("former staff see the order that they pay at their stall", async (context) => {
  const { staff, code, issueCode } = await openStallWithStandby(context);
  await staff.runLine("leave");
  await staff.runLine(`ticket add ${await issueCode("ticket", "20")}`);
  const page = await staff.openWallet();
  await clickButton(page, "Home");
  await payCode(page, code, "6.66");
  await readOrder(page, "6.66 EUR");
});

test("a visit's export has a refund that no command has fetched, and its barrier waits for `wait_ms`", async (context) => {
  const { till, customer, code } = await openStall(context);
  await till.runLine(`refund ${(await customer.runJson(`buy ${code} 10`)).position} 4`);
  // On a loaded machine the stall can take longer than the 3 s for which one export waits.
  await waitUntil(async () => (await customer.runJson("export"))[0].refunded_amount === 400);
  const { group_id: groupId } = await customer.runJson("status");
  till.isIsolated = true;
  const response = customer.callApi("GET", `/v1/groups/${groupId}/balance?barrier=true&wait_ms=20000`);
  const outcome = response.then(() => "passed", String);
  assert.equal(await Promise.race([outcome, setTimeout(4500, "waiting")]), "waiting");
  till.isIsolated = false;
  await waitUntil(async () => (await customer.runJson("balance")).is_current);
});

test("`balance` fetches the refund of a purchase from before the device joined the stall", async (context) => {
  const { till, customer, code } = await openStall(context, ["10", "20"]);
  const { position } = await customer.runJson(`buy ${code} 10`);
  await customer.runLine(`buy ${await till.runLine("invite --stall --with-ledger")} 1`);
  await till.runLine(`refund ${position}`);
  await waitUntil(async () => {
    const { is_current: isCurrent } = await customer.runJson("balance");
    return isCurrent && (await customer.runJson("ticket list"))[0].remaining === 1000;
  });
});
