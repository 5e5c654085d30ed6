// Sales that reach the device which showed their price code after their deadline.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { openStall, showPriceCode, waitForDialogText, waitForText, waitUntil } from "./devices.js";
import { clickButton, readOrder, saveScreenshot, submitForm, TIMEOUT_MS, waitForItem } from "./harness.js";

/** @import { TestContext } from "node:test" */
/** @import { Device } from "./devices.js" */

const LAPSE_AFTER_S = 5;
/** The group's clock is truncated to seconds, and so is the time by which the seller extrapolates it. */
const CLOCK_ROUNDING_S = 3;
const REFUND_DELAY_MS = 300_000;
const MIN_RESUMED_DELAY_MS = 60_000;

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
async function createLateSale(context) {
  const { till, customer, addDevice } = await openStall(context);
  const seller = await addDevice();
  const joinStartMs = performance.now();
  await seller.runLine(`join ${await till.runLine("invite")} --name=Sam`);
  // The seller reads the group's clock from a block of its join, which can be this old when it executes.
  const maxClockLagMs = performance.now() - joinStartMs;
  const page = await seller.openWallet();
  // If the till took 1.5 s to answer, the code would be of a failover stall on the seller, which is isolated below.
  const status = await seller.runJson("status");
  await page.route("**/serving-stall", (route) => route.fulfill({ json: status }));
  const priceCode = await showPriceCode(page, "9");
  seller.isIsolated = true;
  await payBeforeDeadline(customer, priceCode);
  await setTimeout((LAPSE_AFTER_S + CLOCK_ROUNDING_S) * 1000 + maxClockLagMs);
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
async function createLateSaleOfRunningSeller(context) {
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
async function isRefundedInFull(customer) {
  await customer.runLine("wake");
  return (await customer.runJson("ticket list"))[0].remaining === 5000;
}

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
