// Screens whose answer depends on another stall, or on entries that the page has not shown.

import assert from "node:assert/strict";
import { rm } from "node:fs/promises";
import { test } from "node:test";
import {
  Device,
  formGroup,
  openStall,
  openStallWithLedger,
  payCode,
  showPriceCode,
  waitForDialogText,
  waitForText,
  waitUntil,
} from "./devices.js";
import {
  clickButton,
  createIssuer,
  readOrder,
  runCommand,
  sendPayment,
  startRadio,
  submitForm,
  verifyDownload,
  waitForItem,
} from "./harness.js";

/** @import { Page } from "playwright-core" */

/**
 * Delays the requests of `page` to `pattern`.
 * @param {Page} page
 * @param {string} pattern
 * @param {() => Promise<unknown>} [triggerRequest]
 * @returns {Promise<() => void>} Resolves at the first such request, to a function that lets them all continue.
 */
async function suspendRequests(page, pattern, triggerRequest) {
  let [resumeRequests, reportRequest] = [() => {}, () => {}];
  const resumption = new Promise((resolve) => (resumeRequests = () => resolve(undefined)));
  const firstRequest = new Promise((resolve) => (reportRequest = () => resolve(undefined)));
  await page.route(pattern, (route) => {
    reportRequest();
    return resumption.then(() => route.continue());
  });
  await triggerRequest?.();
  await firstRequest;
  return resumeRequests;
}

for (const variant of ["unconfirmed", "confirmed", "lost"]) {
  test(`a reopened stall's form checks a purchase at the old stall that is ${variant}`, async (context) => {
    // Only a customer that joins the stall has a store to lose.
    const { till, customer, code, addDevice } = await (variant === "lost" ? openStallWithLedger : openStall)(context);
    const staff = await addDevice();
    await staff.runLine(`join ${await till.runLine("invite")} --name=Sam`);
    if (variant !== "confirmed") await customer.runLine(`buy ${code} 9`);
    if (variant === "lost") {
      await customer.killNode();
      await rm(`${customer.dataDirectory}/groups`, { recursive: true });
      await customer.startNode();
    }
    const page = await customer.openWallet();
    if (variant === "confirmed") await payCode(page, code, "9").then(() => readOrder(page, "9.00 EUR"));
    await till.killNode();
    await staff.runLine("stall reopen");
    const newCode = await staff.runLine(`invite --stall${variant === "lost" ? " --with-ledger" : ""}`);
    await payCode(page, newCode, "9");
    if (variant !== "confirmed") {
      await waitForDialogText(page, variant === "lost" ? "cannot tell whether" : "at this vendor’s other stall");
      assert.equal((await customer.runJson("ticket list"))[0].remaining, 4100);
      await page.getByRole("dialog").getByRole("checkbox").check();
      await submitForm(page);
    }
    await waitForText(page, "Left on your ticket32.00 EUR");
    await readOrder(page, "9.00 EUR");
    await payCode(page, newCode, "2");
    await readOrder(page, "2.00 EUR");
  });
}

test("a payment that becomes final behind a new form is not repeated without a question", async (context) => {
  const { Ann, Ben } = await formGroup(context, ["Ann", "Ben"]);
  const page = await Ben.openWallet();
  Ann.isIsolated = true;
  await sendPayment(page, { payee: "Ann", amount: "60", memo: "" });
  await waitForItem(page, "Activity", "Pending");
  await clickButton(page.getByRole("navigation"), "Pay");
  Ann.isIsolated = false;
  await waitForText(page, "Final balance−60.00");
  await submitForm(page, { "Pay to": "Ann", Amount: "60" });
  await waitForDialogText(page, "The first attempt went through");
  await page.getByLabel("I want a second one").check();
  await submitForm(page);
  await waitForText(page, "Final balance−120.00");
});

test("checking the confirmation during a form's checks does not send the payment", async (context) => {
  const { Ann } = await formGroup(context, ["Ann", "Ben"]);
  await Ann.runLine("pay Ben 3");
  const page = await Ann.openWallet();
  await sendPayment(page, { payee: "Ben", amount: "3", memo: "" });
  await waitForDialogText(page, "The first attempt went through");
  const resumeRequests = await suspendRequests(page, "**/submitted-entries*", () => submitForm(page));
  await page.getByLabel("I want a second one").check();
  resumeRequests();
  // The form would have closed if it had sent the payment.
  await submitForm(page);
  await waitForText(page, "Final balance−6.00");
});

test("a form that is closed during its checks sends nothing", async (context) => {
  const { Ann } = await formGroup(context, ["Ann", "Ben"]);
  const page = await Ann.openWallet();
  const resumeRequests = await suspendRequests(page, "**/submitted-entries*", () =>
    sendPayment(page, { payee: "Ben", amount: "60", memo: "" }),
  );
  await clickButton(page, "Close");
  resumeRequests();
  await sendPayment(page, { payee: "Ben", amount: "7", memo: "" });
  await waitForItem(page, "Activity", "7.00", "Final");
  const { final, pending_outgoing: pendingAmount } = await Ann.runJson("balance");
  assert.deepEqual([final, pendingAmount], [-700, 0]);
});

test("the price dialog finds a payment that precedes the newest page of sales", async (context) => {
  const { till, customer, code } = await openStall(context);
  const page = await till.openWallet();
  const priceCode = await showPriceCode(page, "9");
  const resumeRequests = await suspendRequests(page, "**/sales?order=descending*");
  await customer.runLine(`buy ${priceCode} 9`);
  for (let index = 0; index < 30; index++) await customer.runLine(`buy ${code} 0.10`);
  resumeRequests();
  await readOrder(page.getByRole("dialog"), "9.00 EUR");
});

test("the statement dialog offers deleted stalls and the stalls before them", async (context) => {
  const { addDevice, issueCode } = await openStall(context);
  const [till, vendor] = [await addDevice(), await issueCode("vendor", "Beer")];
  /** @type {string[]} Latest first. */
  const groupIds = [];
  for (const isDeleted of [false, true, true, false]) {
    const { group_id: id } = await till.runJson(`stall open ${vendor}`);
    groupIds.unshift(id);
    await till.runLine(`dissolve --group=${id}`);
    await waitUntil(async () => (await till.runJson(`status --group=${id}`)).phase === "dissolved");
    if (isDeleted) await till.runLine(`delete --group=${id} --discard-records`);
  }
  const [latestId = "", ...previousIds] = groupIds;
  const page = await till.openWallet();
  await (await waitForItem(page, "Your groups", latestId.slice(0, 8))).click();
  await clickButton(page, "Closing statement");
  for (const [index, id] of previousIds.entries()) {
    const button = page.getByRole("button", { name: "Save the earlier statement" }).nth(index);
    const [download] = await Promise.all([page.waitForEvent("download"), button.click()]);
    assert.match(await runCommand("verify", await download.path(), `--group=${id}`), /^Verified/);
  }
});

for (const variant of ["in range", "out of range", "with only a proof of a refund"]) {
  test(`staff that left the earlier stall get no stale statement without a notice, ${variant}`, async (context) => {
    const { till, customer: staff, code, addDevice, issueCode } = await openStallWithLedger(context);
    const { position } = await staff.runJson(`buy ${code} 3`);
    await till.runLine(`refund ${position} 1`);
    await waitUntil(async () => (await staff.runJson("ticket list"))[0].remaining === 4800);
    await staff.runLine(`join ${await till.runLine("invite")} --name=Sam`);
    await staff.runLine("leave");
    const { group_id: earlierId } = await staff.runJson("status");
    const balancePath = `/v1/groups/${earlierId}/balance`;
    await waitUntil(async () => !(await (await staff.callApi("GET", balancePath)).json()).is_refreshing);
    if (!variant.endsWith("range")) {
      await staff.runLine(`statement --output=${staff.dataDirectory}/statement.json`);
      await staff.runLine("delete --discard-records");
    }
    const customer = await addDevice();
    await customer.runLine(`ticket add ${await issueCode("ticket", "50")}`);
    await customer.runLine(`buy ${code} 40`);
    await till.runLine("dissolve");
    await till.waitForStatus((status) => status.phase === "dissolved");
    const { group_id: laterId } = await till.runJson("stall reopen");
    await staff.runLine(`join ${await till.runLine("invite")} --name=Sam`);
    await till.runLine("dissolve");
    await waitUntil(async () => (await staff.runJson(`status --group=${laterId}`)).phase === "dissolved");

    staff.isIsolated = variant === "out of range";
    const page = await staff.openWallet();
    if (variant.endsWith("range")) await (await waitForItem(page, "Your groups", laterId.slice(0, 8))).click();
    await clickButton(page, "Closing statement");
    if (!variant.endsWith("range")) return waitForDialogText(page, "Save it on a device that was of its staff");
    const finding = await verifyDownload(page, "Save the earlier statement");
    assert.equal(finding.includes("NOT CLOSED"), staff.isIsolated, finding);
    assert.equal(await page.getByText("The earlier statement is not closed").isVisible(), staff.isIsolated);
  });
}

for (const isOwnIssuer of [true, false]) {
  test(`a joined stall of ${isOwnIssuer ? "the ticket's issuer is" : "another issuer is not"} shown as verified`, async (context) => {
    const stall = await openStall(context);
    const [till, { issueCode }] = [await stall.addDevice(), isOwnIssuer ? stall : await createIssuer()];
    await till.runLine(`stall open ${await issueCode("vendor", "Beer")}`);
    await stall.customer.runLine(`join ${await till.runLine("invite")} --name=Ada`);
    const page = await stall.customer.openWallet();
    await page.getByRole("heading", { name: "Beer" }).waitFor();
    assert.equal((await page.locator("#title").innerText()).includes("Verified by the operator"), isOwnIssuer);
  });
}

test("a payment to a name is rejected if a namesake joined unseen, and the form then shows account ids", async (context) => {
  const transport = await startRadio("--loss=0");
  const { Ann, Cy } = await formGroup(context, ["Ann", "Ben", "Cy", "Di", "Ed"], transport);
  await Cy.suspendVoter();
  await (await Device.createDevice(context, transport)).runLine(`join ${await Ann.runLine("invite")} --name=Ben`);
  const page = await Cy.openWallet();
  await sendPayment(page, { payee: "Ben", amount: "5", memo: "" });
  await waitForItem(page, "Activity", "Pending");
  await Cy.runLine("wake");
  await waitForItem(page, "Activity", "Another member has this name");
  assert.equal((await Cy.runJson("balance")).final, 0);
  await sendPayment(page, { payee: "Ann @0", amount: "6", memo: "" });
  await waitForText(page, "Final balance−6.00");
});
