// Creates a sale that reaches the device which showed its price code after its deadline.

import assert from "node:assert/strict";
import { setTimeout } from "node:timers/promises";
import { showTillPriceCode, waitForDialogText, waitUntil } from "./devices.js";
import { TIMEOUT_MS } from "./harness.js";

/** @import { TestContext } from "node:test" */
/** @import { Device } from "./devices.js" */

const LAPSE_AFTER_S = 5;
/** The group's clock is truncated to seconds, and so is the time by which the seller extrapolates it. */
const CLOCK_ROUNDING_S = 3;
export const REFUND_DELAY_MS = 300_000;

/**
 * Pays 9.00. On a loaded machine the purchase can lapse, and is then repeated with a new id. A pending one keeps its id.
 * @param {Device} customer
 * @param {string} priceCode
 * @returns {Promise<void>}
 */
function payBeforeDeadline(customer, priceCode) {
  let lapseCount = 0;
  return waitUntil(async () => {
    const line = `buy ${priceCode} 9 --id=order-${lapseCount} --lapse-after=${LAPSE_AFTER_S}`;
    /** @type {import("../common/http.js").Schemas["SubmissionView"]} */
    const { state, reason } = await customer.runJson(line).catch((error) => JSON.parse(error.stdout));
    if (reason === "lapsed") lapseCount++;
    else assert.match(state, /^(applied|pending)$/, `reason: ${reason}`);
    return state === "applied";
  });
}

/**
 * A second staff device shows a price code of 9.00, and is out of range from before its payment until after its deadline.
 * @param {TestContext} context
 */
export async function createLateSale(context) {
  const { till, customer, staff: seller, page, priceCode, joinDurationMs } = await showTillPriceCode(context, "9");
  seller.isIsolated = true;
  await payBeforeDeadline(customer, priceCode);
  // The seller reads the group's clock from a block of its join, which can be this old when it executes.
  await setTimeout((LAPSE_AFTER_S + CLOCK_ROUNDING_S) * 1000 + joinDurationMs);
  seller.isIsolated = false;
  await waitForDialogText(page, "Late, do not serve");
  assert.equal(await page.locator(".order.final").count(), 0);
  return { till, seller, customer, page };
}

/**
 * Like `createLateSale`. A seller whose process was stopped only warns, so a stall is replaced if its seller has recorded
 * such a pause and refunds nothing.
 * @param {TestContext} context
 * @returns {ReturnType<typeof createLateSale>}
 */
export async function createLateSaleOfRunningSeller(context) {
  for (const signal = AbortSignal.timeout(5 * TIMEOUT_MS); ; signal.throwIfAborted()) {
    const stall = await createLateSale(context);
    const groupPath = `/v1/groups/${(await stall.seller.runJson("status")).group_id}`;
    const [sale] = await (await stall.seller.callApi("GET", `${groupPath}/late-sales`)).json();
    const { counters } = await (await stall.seller.callApi("GET", `${groupPath}/metrics`)).json();
    if (sale.late_sale.is_refund_automatic || !counters.engine_long_pauses) return stall;
    context.diagnostic("the seller was paused, so the stall is replaced");
  }
}

/**
 * @param {Device} customer
 * @returns {Promise<boolean>} Whether its ticket has its whole value after it has asked the stall for refunds.
 */
export async function isRefundedInFull(customer) {
  await customer.runLine("wake");
  return (await customer.runJson("ticket list"))[0].remaining === 5000;
}
