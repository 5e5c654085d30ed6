// No step of a clock shortens the delay of a refund, so this test has a file of its own, which runs beside the others.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { waitForDialogText, waitUntil } from "./devices.js";
import { createLateSaleOfRunningSeller, isRefundedInFull, REFUND_DELAY_MS } from "./late-sales.js";

test("the open dialog shows the seller's refund five minutes after it has displayed the warning", async (context) => {
  const { seller, customer, page } = await createLateSaleOfRunningSeller(context);
  await waitForDialogText(page, "This device refunds it at");
  await setTimeout(REFUND_DELAY_MS);
  await waitForDialogText(page, "9.00 EUR refunded");
  await waitUntil(() => isRefundedInFull(customer));
  const { entries } = await seller.runJson("stall sales");
  await assert.rejects(seller.runLine(`stall accept ${entries.at(-1).position}`), /is refunded/);
});
