// A user who tries again pays once, and sees the true outcome.

import assert from "node:assert/strict";
import { rm } from "node:fs/promises";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import {
  formGroup,
  openStall,
  openStallWithLedger,
  payCode,
  showPriceCode,
  startUnansweredPurchase,
  waitForDialogText,
  waitForText,
} from "./devices.js";
import {
  clickButton,
  pasteCode,
  readOrder,
  saveScreenshot,
  sendPayment,
  submitForm,
  TIMEOUT_MS,
  waitForItem,
} from "./harness.js";

/** @import { Page } from "playwright-core" */
/** @import { Device } from "./devices.js" */

const DAY_MS = 86_400_000;

/**
 * @param {Page} page
 * @param {string} pattern The node gets the next request to it, and `page` gets no response.
 * @returns {Promise<void>}
 */
async function dropNextResponse(page, pattern) {
  await page.route(pattern, (route) => route.fetch().then(() => route.abort()), { times: 1 });
}

/**
 * Waits for the end of a running submission first, because that would accept the confirmation and close the form.
 * @param {Page} page
 * @returns {Promise<void>}
 */
async function confirmRepeat(page) {
  await page.locator("dialog form button.primary:enabled").waitFor();
  await page.getByLabel("I want a second one").check();
}

for (const hasPrice of [true, false]) {
  test(`a ${hasPrice ? "price" : "stall"} code that becomes paid while its form is open is not paid again`, async (context) => {
    const { till, customer, code: stallCode } = await openStall(context);
    const page = await customer.openWallet();
    const code = hasPrice ? await showPriceCode(await till.openWallet(), "8") : stallCode;
    const openForm = () => pasteCode(page, "Pay a stall", code).then(() => waitForDialogText(page, "left to spend"));
    /** @type {Record<string, string>} */
    const values = hasPrice ? {} : { Amount: "8" };
    customer.isIsolated = true;
    await openForm();
    await submitForm(page, values);
    await waitForText(page, "Not paid yet");
    await openForm();
    customer.isIsolated = false;
    await readOrder(page, "8.00 EUR");
    for (let index = 0; index < 2; index++) await submitForm(page, values);
    await waitForDialogText(page, "You already paid this as order");
    await waitForText(page, "Left on your ticket42.00 EUR");
    // A price code is paid only once, so only the stall's code can be repeated.
    if (hasPrice) return;
    await confirmRepeat(page);
    await submitForm(page);
    await waitForText(page, "Left on your ticket34.00 EUR");
  });
}

test("after a lost response, a changed form and a new form both name the first attempt", async (context) => {
  const { Ann, Ben } = await formGroup(context, ["Ann", "Ben"]);
  let page = await Ann.openWallet();
  const payment = { payee: "Ben", amount: "190", memo: "Tnet" };
  Ben.isIsolated = true;
  await dropNextResponse(page, "**/submissions/*");
  await sendPayment(page, payment);
  await waitForDialogText(page, "may still complete");
  await submitForm(page, { Memo: "Tent" });
  await waitForDialogText(page, "The first attempt is pending");
  await page.reload();
  await sendPayment(page, { ...payment, memo: "Tent" });
  await waitForDialogText(page, "The first attempt is pending");

  Ben.isIsolated = false;
  await waitForText(page, "Final balance−190.00 EUR");
  await Ann.killNode();
  await Ann.startNode();
  page = await Ann.openWallet();
  await sendPayment(page, payment);
  await waitForDialogText(page, "The first attempt went through");
  await saveScreenshot(page, "repeated-payment");
});

test("a payment that the wallet has confirmed can be repeated with no question", async (context) => {
  const page = await (await formGroup(context, ["Ann", "Ben"])).Ann.openWallet();
  for (const balance of ["−3.00", "−6.00"]) {
    await sendPayment(page, { payee: "Ben", amount: "3", memo: "" });
    await waitForText(page, `Final balance${balance}`);
  }
});

test("a purchase whose response was lost is named by the next form", async (context) => {
  const { customer, code } = await openStall(context);
  const page = await customer.openWallet();
  await dropNextResponse(page, "**/stall-payments");
  await payCode(page, code, "9");
  await waitForDialogText(page, "may still complete");
  await customer.waitForStatus((status) => status.pending_count === 0);
  await page.reload();
  await payCode(page, code, "9");
  await waitForDialogText(page, "You already paid this as order");
});

for (const secondAmount of ["5", "6"]) {
  test(`a retry of ${secondAmount}.00 ends in the card of the order that was paid`, async (context) => {
    const { till, customer, code } = await openStallWithLedger(context);
    const page = await customer.openWallet();
    await startUnansweredPurchase(till, customer, code, "5");
    await payCode(page, code, secondAmount);
    await waitForText(page, "Not paid yet");
    till.isIsolated = false;
    await readOrder(page, "5.00 EUR");
    await page.reload();
    await readOrder(page, "5.00 EUR");
    await waitForText(page, "Left on your ticket44.00 EUR");
  });
}

test("with a code whose customers join, the card says that two orders of one amount count as one", async (context) => {
  const { till, customer, code } = await openStallWithLedger(context);
  const page = await customer.openWallet();
  await startUnansweredPurchase(till, customer, code, "5");
  await payCode(page, code, "5");
  await page.locator(".order.pending").getByText("Both count as one payment").waitFor();
  till.isIsolated = false;
  await page.locator(".order.final").getByText("Both count as one payment").waitFor();
  await waitForText(page, "Left on your ticket44.00 EUR");
});

test("a price code that a lost store paid is named after the restore", async (context) => {
  const { till, customer, code } = await openStall(context);
  await customer.runLine(`buy ${code} 1`);
  await customer.createBackup();
  const priceCode = await showPriceCode(await till.openWallet(), "8");
  await customer.runLine(`buy ${priceCode} 8`);
  await customer.restoreBackup();
  await customer.waitForStatus((status) => status.is_current);
  // A new purchase is signed only once the account's earlier entries are fetched.
  await customer.runLine(`buy ${code} 2`);
  const page = await customer.openWallet();
  await pasteCode(page, "Pay a stall", priceCode);
  await waitForDialogText(page, "You already paid this code");
});

test("a price code that was not paid does not show an earlier order's card", async (context) => {
  const { till, customer, code } = await openStall(context);
  const [page, priceCode] = [await customer.openWallet(), await showPriceCode(await till.openWallet(), "6")];
  await startUnansweredPurchase(till, customer, code, "5");
  await pasteCode(page, "Pay a stall", priceCode);
  await waitForDialogText(page, "left to spend");
  await submitForm(page);
  await customer.waitForStatus((status) => status.pending_count === 2);
  till.isIsolated = false;
  await page.locator(".order.rejected").getByText("6.00 EUR").waitFor();
});

test("repeating a pending purchase wakes the node", async (context) => {
  const { till, customer, code } = await openStallWithLedger(context);
  const page = await customer.openWallet();
  await startUnansweredPurchase(till, customer, code, "5");
  await customer.runLine("sleep");
  await payCode(page, code, "5");
  await customer.waitForStatus((status) => status.phase !== "asleep");
  till.isIsolated = false;
  await readOrder(page, "5.00 EUR");
});

test("the purchase form counts the balance of an account that it reopens", async (context) => {
  const { customer, code, issueCode } = await openStall(context, ["10"]);
  await customer.runLine(`buy ${code} 5`);
  const { group_id: groupId, key } = await customer.runJson("status");
  await customer.runLine(`top-up ${await issueCode("top-up", "30", "--group", groupId, "--account", key)}`);
  await customer.runLine("leave");
  const page = await customer.openWallet();
  await pasteCode(page, "Pay a stall", code);
  const hint = await page.getByRole("dialog").getByText("left to spend").innerText();
  assert.match(hint, /^35\.00/);
  await submitForm(page, { Amount: "35" });
  await readOrder(page, "35.00 EUR");
});

test("after a restore each form names the attempt of the lost store", async (context) => {
  const { Ann, Ben } = await formGroup(context, ["Ann", "Ben", "Cy", "Di"]);
  const { position } = await Ben.runJson("pay Ann 9");
  await Ann.createBackup();
  for (const line of ["pay Ben 60", "deposit 20 --to Ben", "request Ben 30", "split 40", `refund ${position} 2`])
    await Ann.runLine(line);
  await Ann.restoreBackup();
  await Ann.waitForStatus((status) => status.phase === "voting");
  const page = await Ann.openWallet();
  /** @type {[string, string, string?][]} */
  const forms = [
    ["Pay", "60", "Pay to"],
    ["Deposit", "20", "Credit to"],
    ["Request", "30", "Request from"],
    ["Split", "40"],
  ];
  for (const [action, amount, partyLabel] of forms) {
    await clickButton(page, action);
    if (partyLabel) await page.getByLabel(partyLabel).selectOption({ label: "Ben" });
    await submitForm(page, { Amount: amount });
    await waitForDialogText(page, "The first attempt went through");
    await page.reload();
  }
  await (await waitForItem(page, "Activity", "From Ben")).click();
  await clickButton(page, "Refund");
  await submitForm(page, { Amount: "2" });
  await waitForDialogText(page, "The first attempt went through");
  await page.reload();
  await sendPayment(page, { payee: "Cy", amount: "60", memo: "" });
  await waitForText(page, "Final balance−113.00");
});

test("a restored device that has not caught up asks before it pays", async (context) => {
  const { Ann, Ben, Cy, Di } = await formGroup(context, ["Ann", "Ben", "Cy", "Di"]);
  const others = [Ben, Cy, Di];
  await Ann.createBackup();
  await Ann.runLine("pay Ben 60");
  others.forEach((device) => (device.isIsolated = true));
  await Ann.restoreBackup();
  const page = await Ann.openWallet();
  await sendPayment(page, { payee: "Ben", amount: "60", memo: "" });
  await waitForDialogText(page, "cannot tell whether you already sent this");
  assert.equal((await Ann.runJson("status")).pending_count, 0);
  await page.getByLabel("I have not sent this before").check();
  await submitForm(page, { Amount: "7" });
  await Ann.waitForStatus((status) => status.pending_count === 1);
  others.forEach((device) => (device.isIsolated = false));
  await waitForText(page, "Final balance−67.00");
});

/**
 * Pays a price code of 8.00 and then 2.00, deletes the customer's store, and opens the form of that price code.
 * @param {import("node:test").TestContext} context
 * @returns {Promise<{till: Device, customer: Device, priceCode: string, page: Page}>}
 */
async function openPaidCodeAfterDeletion(context) {
  const { till, customer, code } = await openStallWithLedger(context);
  const priceCode = await till.runLine("stall price 8 --with-ledger");
  for (const line of [`buy ${priceCode} 8`, `buy ${code} 2`, "leave", "delete --discard-records"])
    await customer.runLine(line);
  const page = await customer.openWallet();
  await pasteCode(page, "Pay a stall", priceCode);
  await waitForDialogText(page, "left to spend");
  return { till, customer, priceCode, page };
}

test("in range, the form names the order of a price code that a deleted store paid", async (context) => {
  const { till, customer, page } = await openPaidCodeAfterDeletion(context);
  await submitForm(page);
  // The history can arrive after the form's timeout, and the first message then names no order.
  await waitForDialogText(page, /You already paid this as order|cannot tell whether you already sent this/);
  await customer.waitForStatus((status) => status.is_current);
  await submitForm(page);
  await waitForDialogText(page, "You already paid this as order");
  assert.equal((await customer.runJson("status")).pending_count, 0);
  assert.equal((await till.runJson("balance")).final, 1000);
});

test("a price code that a deleted store paid is not paid again, and its order is shown", async (context) => {
  const { till, customer, priceCode, page } = await openPaidCodeAfterDeletion(context);
  till.isIsolated = true;
  await submitForm(page);
  await page.getByLabel("I have not sent this before").check();
  await submitForm(page);
  await waitForText(page, "Not paid yet");
  till.isIsolated = false;
  await readOrder(page, "8.00 EUR");
  await waitForText(page, "Left on your ticket40.00 EUR");
  assert.equal((await till.runJson("balance")).final, 1000);
  await assert.rejects(customer.runLine(`buy ${priceCode} 8`), { code: 3 });
  assert.equal((await till.runJson("balance")).final, 1000);
});

for (const offsetMs of [120_000, -120_000]) {
  test(`the card shows the latest purchase if the customer's clock is off by ${offsetMs} ms`, async (context) => {
    const { customer, code } = await openStall(context);
    await customer.setClockOffset(offsetMs);
    await customer.runLine(`buy ${code} 5`);
    customer.isIsolated = true;
    // The stall's last answer must have expired, or the node would sign the purchase.
    await setTimeout(5000);
    await assert.rejects(customer.runLine(`buy ${code} 6 --lapse-after=5`), { code: 3 });
    const openStallScreen = async () => {
      const page = await customer.openWallet();
      await (await waitForItem(page, "Your groups", "Tacos")).click();
      return page;
    };
    await (await openStallScreen()).locator(".order.rejected").getByText("6.00 EUR").waitFor();
    customer.isIsolated = false;
    await customer.runLine(`buy ${code} 7`);
    await readOrder(await openStallScreen(), "7.00 EUR");
  });
}

/**
 * Pays 9.00 from a page that gets no response, and waits until the purchase is final.
 * @param {Device} customer
 * @param {string} code
 * @returns {Promise<void>}
 */
async function payWithLostResponse(customer, code) {
  const page = await customer.openWallet();
  await dropNextResponse(page, "**/stall-payments");
  await payCode(page, code, "9");
  await waitForDialogText(page, "may still complete");
  await customer.waitForStatus((status) => status.pending_count === 0);
}

for (const hasPrice of [true, false]) {
  test(`after a restore from before the first visit, a ${hasPrice ? "price" : "stall"} code's form names the lost purchase`, async (context) => {
    const { till, customer, code } = await openStall(context);
    await customer.createBackup();
    await payWithLostResponse(customer, code);
    await customer.restoreBackup();
    const page = await customer.openWallet();
    await pasteCode(page, "Pay a stall", hasPrice ? await till.runLine("stall price 9") : code);
    await waitForDialogText(page, "left to spend");
    await submitForm(page, hasPrice ? {} : { Amount: "9" });
    await page.getByRole("dialog").getByRole("checkbox").waitFor();
    await customer.waitForStatus((status) => status.is_current);
    await submitForm(page);
    await waitForDialogText(page, "You already paid this as order");
    assert.equal((await till.runJson("balance")).final, 900);
    await confirmRepeat(page);
    await submitForm(page);
    await waitForText(page, "Left on your ticket32.00 EUR");
  });
}

test("a wiped store asks while the stall is out of range, before and after it starts joining", async (context) => {
  const { till, customer, code } = await openStallWithLedger(context);
  await payWithLostResponse(customer, code);
  await customer.killNode();
  await rm(`${customer.dataDirectory}/groups`, { recursive: true });
  till.isIsolated = true;
  await customer.startNode();
  for (let formIndex = 0; formIndex < 2; formIndex++) {
    const page = await customer.openWallet();
    await payCode(page, code, "9");
    await waitForDialogText(page, "cannot tell whether you already sent this");
    const { phase, pending_count: pendingCount } = await customer.runJson("status");
    assert.deepEqual([phase, pendingCount], ["joining", 0]);
  }
});

test("a restored device's first purchase at a stall gets no question, in or out of range", async (context) => {
  const { customer, code, addDevice, issueCode } = await openStall(context);
  await customer.createBackup();
  await customer.runLine(`buy ${code} 9`);
  await customer.restoreBackup();
  for (const isIsolated of [false, true]) {
    const till = await addDevice();
    await till.runLine(`stall open ${await issueCode("vendor", isIsolated ? "Wine" : "Beer")}`);
    const [page, otherCode] = [await customer.openWallet(), await till.runLine("invite --stall")];
    till.isIsolated = isIsolated;
    await payCode(page, otherCode, "9");
    if (isIsolated) await waitForText(page, "Not paid yet");
    till.isIsolated = false;
    await readOrder(page, "9.00 EUR");
  }
});

for (const clockOwner of ["till", "browser"]) {
  test(`a lost purchase is named if the ${clockOwner}'s clock is off by a day`, async (context) => {
    const { customer, addDevice, issueCode } = await openStall(context);
    const till = await addDevice();
    if (clockOwner === "till") await till.setClockOffset(-DAY_MS);
    await till.runLine(`stall open ${await issueCode("vendor", "Beer")}`);
    const code = await till.runLine("invite --stall");
    await payWithLostResponse(customer, code);
    const page = await customer.openWallet();
    if (clockOwner === "browser") await page.clock.setSystemTime(Date.now() + DAY_MS);
    await payCode(page, code, "9");
    await waitForDialogText(page, "You already paid this as order");
    assert.equal((await till.runJson("balance")).final, 900);
  });
}

test("only the newest like payment is asked about", async (context) => {
  const { Ann } = await formGroup(context, ["Ann", "Ben"]);
  for (const id of ["first", "second"]) await Ann.runLine(`pay Ben 3 --id=${id}`);
  const [page, payment] = [await Ann.openWallet(), { payee: "Ben", amount: "3", memo: "" }];
  await sendPayment(page, payment);
  await confirmRepeat(page);
  await submitForm(page);
  await waitForText(page, "Final balance−9.00");
  await sendPayment(page, payment);
  await waitForText(page, "Final balance−12.00");
});

test("a payment is named behind a gap in the history, and behind more than a page of later entries", async (context) => {
  const { Ann, Di } = await formGroup(context, ["Ann", "Ben", "Cy", "Di", "Ed"]);
  const { group_id: groupId, key } = await Di.runJson("status");
  const groupPath = `/v1/groups/${groupId}`;
  await Di.runLine("pay Ann 60");
  await Di.suspendVoter();
  const creditCount = 1100;
  for (let index = 0; index < creditCount; index++) {
    await Ann.callApi("PUT", `${groupPath}/submissions/credit-${index}`, { transfer: { payee: key, amount: 1 } });
    if (index % 100 === 99) await Ann.waitForStatus((status) => status.pending_count === 0);
  }
  await Di.runLine("wake --no-wait");
  const signal = AbortSignal.timeout(TIMEOUT_MS);
  const hasReportedGap = async () => {
    const status = await (await Di.callApi("GET", groupPath)).json();
    return status.missing_entry_count > 0 && status.log_head.length > creditCount;
  };
  while (!(await hasReportedGap())) signal.throwIfAborted();
  Di.isIsolated = true;
  const [page, payment] = [await Di.openWallet(), { payee: "Ann", amount: "60", memo: "" }];
  await sendPayment(page, payment);
  await waitForDialogText(page, "The first attempt went through");
  assert.notEqual((await Di.runJson("status")).missing_entry_count, 0);
  Di.isIsolated = false;
  await Di.waitForStatus((status) => status.missing_entry_count === 0);
  await page.reload();
  await sendPayment(page, payment);
  await waitForDialogText(page, "The first attempt went through");
});
