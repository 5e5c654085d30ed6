// Sales that reach the device which showed their price code after their deadline.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { waitForDialogText, waitForText, waitUntil } from "./devices.js";
import { clickButton, readOrder, saveScreenshot, submitForm, waitForItem } from "./harness.js";
import { createLateSale, createLateSaleOfRunningSeller, isRefundedInFull, REFUND_DELAY_MS } from "./late-sales.js";

const MIN_RESUMED_DELAY_MS = 60_000;

test("the seller refunds a late sale when its delay ends, which a step of its clock does not bring forward", async (context) => {
  const { till, seller, customer, page } = await createLateSaleOfRunningSeller(context);
  await waitForDialogText(page, "This device refunds it at");
  await saveScreenshot(page, "late-sale");
  assert.match(await seller.runLine("stall late"), /LATE, do not serve.*9\.00 EUR\s+refund at/s);
  assert.match(await seller.runLine("stall sales"), /LATE sale/);
  assert.equal(await till.runLine("stall late"), "No late sales.");

  await seller.setClockOffset(REFUND_DELAY_MS + 5000);
  const getLateSale = async () => (await seller.runJson("stall late"))[0];
  await waitUntil(async () => (await getLateSale()).late_sale.refund_at_ms > Date.now() + REFUND_DELAY_MS + 5000);
  const { position } = await getLateSale();
  // A restart resumes the delay from the wall clock, with at least a minute left.
  await seller.setClockOffset(-REFUND_DELAY_MS);
  await waitUntil(async () => (await getLateSale()).late_sale.refund_at_ms < Date.now());
  await seller.killNode();
  await seller.startNode();
  const restartedPage = await seller.openWallet();
  await setTimeout(MIN_RESUMED_DELAY_MS);
  await waitForItem(restartedPage, "Sales", "9.00 EUR refunded");
  await waitUntil(() => isRefundedInFull(customer));
  await assert.rejects(seller.runLine(`stall accept ${position}`), /is refunded/);
});

test("a late sale that staff accept is served and never refunded", async (context) => {
  const { seller, customer, page } = await createLateSale(context);
  await clickButton(page.getByRole("dialog"), "Accept and serve");
  await readOrder(page.getByRole("dialog"), "9.00 EUR");

  await seller.killNode();
  await seller.startNode();
  await seller.setClockOffset(2 * REFUND_DELAY_MS);
  await seller.waitForStatus((status) => status.is_current);
  await setTimeout(3000);
  assert.equal((await seller.runJson("status")).pending_count, 0);
  assert.deepEqual(await seller.runJson("stall late"), []);
  await customer.runLine("wake");
  assert.equal((await customer.runJson("ticket list"))[0].remaining, 4100);
});

test("the stall's screen shows a late sale until staff refund it", async (context) => {
  const { customer, page } = await createLateSale(context);
  await clickButton(page, "Close");
  await waitForText(page, "Late, do not serve");
  await waitForItem(page, "Sales", "9.00", "Late");
  await clickButton(page, "Refund now");
  await submitForm(page);
  await page.getByText("Late, do not serve").waitFor({ state: "detached" });
  await waitUntil(() => isRefundedInFull(customer));
});
