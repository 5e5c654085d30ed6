// The wallet counts only money that can be spent, and its forms refuse the rest with the true reason.

import assert from "node:assert/strict";
import { cp, readFile, rm, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { findLastPayment, formGroup, openStall, payCode, waitForDialogText, waitForText } from "./devices.js";
import {
  clickButton,
  pasteCode,
  readOrder,
  retryBarrierTimeouts,
  sendPayment,
  submitForm,
  waitForItem,
} from "./harness.js";

test("a sleeping member's form refuses more than it can spend", async (context) => {
  const { Ann } = await formGroup(context, ["Ann", "Ben"]);
  await assert.rejects(Ann.runLine("sleep"), { stdout: /asleep but still a voter/ });
  const page = await Ann.openWallet();
  await sendPayment(page, { payee: "Ben", amount: "900", memo: "" });
  await waitForDialogText(page, "You can spend at most 200.00 EUR");
});

test("a purchase is limited to four tickets, the chosen ticket and the draw limit", async (context) => {
  const { customer, code, issueCode } = await openStall(context, Array(5).fill("5"));
  const page = await customer.openWallet();
  await page.getByRole("button", { name: "Pay with it" }).first().click();
  await submitForm(page, { "Or paste its text": code });
  await submitForm(page, { Amount: "6" });
  await waitForDialogText(page, /^5\.00 EUR left to spend/);
  await waitForDialogText(page, "You can spend at most 5.00 EUR");
  await clickButton(page, "Close");
  await payCode(page, code, "22");
  await waitForDialogText(page, "up to 4 tickets, so you can pay at most 20.00 EUR");
  await customer.runLine(`ticket add ${await issueCode("ticket", "150")}`);
  await submitForm(page, { Amount: "120" });
  await waitForDialogText(page, "limit for one payment, so you can pay at most 100.00 EUR");
});

test("a ticket that its replacement blocks counts for nothing", async (context) => {
  const { till, customer, code, issueCode } = await openStall(context, []);
  const [inputPath, ticketsPath] = [join(till.dataDirectory, "input.csv"), join(till.dataDirectory, "tickets.csv")];
  await writeFile(inputPath, "amount\n40");
  await issueCode("ticket", "--csv", inputPath, "--output", ticketsPath);
  const [ticket = ""] = /huddle-ticket:[\w-]+/.exec(await readFile(ticketsPath, "utf8")) ?? [];
  await customer.runLine(`ticket add ${ticket}`);
  await customer.runLine(`buy ${code} 15`);
  const path = join(till.dataDirectory, "statement.json");
  await till.runLine(`statement --output=${path}`);
  const output = await issueCode("reissue", ticket, "--tickets", ticketsPath, "--accept-stale", "--statements", path);
  const page = await customer.openWallet();
  await pasteCode(page, "Add a prepaid ticket", /huddle-replacement:\S+/.exec(output)?.[0] ?? "");
  const row = await waitForItem(page, "Your tickets", "blocked or was replaced");
  assert.equal(await row.getByRole("button").count(), 0);
  await waitForText(page, "Left on your tickets25.00 EUR");
  await payCode(page, code, "20");
  await readOrder(page, "20.00 EUR");
  await retryBarrierTimeouts(page);
  await payCode(page, code, "25");
  await waitForDialogText(page, "You can spend at most 5.00 EUR");
});

test("a refund beyond the ticket's limit is shown as due at settlement", async (context) => {
  const { till, customer, code } = await openStall(context, ["30"]);
  const page = await customer.openWallet();
  for (let index = 0; index < 4; index++) {
    await waitForText(page, "Left on your ticket30.00 EUR");
    await customer.runLine(`buy ${code} 30`);
    await waitForText(page, "Left on your ticket0.00 EUR");
    await till.runLine(`refund ${await findLastPayment(customer)}`);
    await customer.runLine("wake");
  }
  await waitForText(page, "The operator pays 30.00 EUR of them at settlement");
});

for (const command of ["sleep", "leave"]) {
  test(`the purchase form counts a refund that became final after the customer's ${command}`, async (context) => {
    const { till, customer, code } = await openStall(context, ["10"]);
    await customer.runLine(`buy ${code} 10`);
    const position = await findLastPayment(customer);
    await customer.runLine(command);
    await till.runLine(`refund ${position} 6`);
    const page = await customer.openWallet();
    await pasteCode(page, "Pay a stall", code);
    await waitForDialogText(page, /^6\.00 EUR left to spend/);
    await submitForm(page, { Amount: "6" });
    await readOrder(page, "6.00 EUR");
  });
}

test("a purchase from a refund that has not arrived yet is pending, and then paid", async (context) => {
  const { till, customer, code } = await openStall(context, ["10"]);
  await customer.runLine(`buy ${code} 10`);
  const page = await customer.openWallet();
  customer.isIsolated = true;
  await till.runLine(`refund ${await findLastPayment(customer)}`);
  await payCode(page, code, "7");
  await waitForText(page, "Not paid yet");
  customer.isIsolated = false;
  await readOrder(page, "7.00 EUR");
});

test("the pay form counts a payment that is final and has not arrived yet", async (context) => {
  const { Ann, Ben } = await formGroup(context, ["Ann", "Ben", "Cy", "Di"]);
  const page = await Ann.openWallet();
  Ann.isIsolated = true;
  await Ben.runLine("pay Ann 50");
  await retryBarrierTimeouts(page);
  await page.route("**/balance?barrier=true", (route) => {
    Ann.isIsolated = false;
    return Ann.runLine("request Ben 1").then(() => route.fallback());
  });
  await sendPayment(page, { payee: "Ben", amount: "230", memo: "" });
  await waitForItem(page, "Activity", "−230.00 EUR", "Final");
});

test("a damaged ticket file is named, and the groups still open", async (context) => {
  const { customer, code } = await openStall(context);
  await customer.runLine(`buy ${code} 2`);
  await customer.killNode();
  await writeFile(join(customer.dataDirectory, "tickets"), "damaged");
  await customer.startNode();
  const page = await customer.openWallet();
  await waitForText(page, "Your tickets cannot be read");
  await (await waitForItem(page, "Your groups", "Tacos")).click();
  await readOrder(page, "2.00 EUR");
  await waitForText(page, "Left on your ticketUnknown");
});

test("the Top up screen's options give a top-up in the stall's currency", async (context) => {
  const { customer, code, issueCode } = await openStall(context, ["50"], ["--currency=TOK", "--decimal-places=1"]);
  const page = await customer.openWallet();
  await payCode(page, code, "2");
  await readOrder(page, "2.0 TOK");
  await clickButton(page, "Top up");
  const options = await page.getByRole("textbox", { name: "Your account" }).inputValue();
  await pasteCode(page, "Scan the top-up", await issueCode("top-up", "20", ...options.split(" ")));
  await waitForText(page, "And 20.0 TOK at this stall");
});

test("two holders' proofs of refunds from one stall have different file names", async (context) => {
  const { till, customer, code, addDevice, issueCode } = await openStall(context, []);
  const fileNames = new Set();
  for (const holder of [customer, await addDevice()]) {
    await holder.runLine(`ticket add ${await issueCode("ticket", "10")}`);
    await holder.runLine(`buy ${code} 4`);
    await till.runLine(`refund ${await findLastPayment(holder)}`);
    await holder.runLine("wake");
    const page = await holder.openWallet();
    await clickButton(page, "Proofs of refunds");
    const [download] = await Promise.all([page.waitForEvent("download"), page.getByText("Save for stall").click()]);
    fileNames.add(download.suggestedFilename());
  }
  assert.equal(fileNames.size, 2);
});

test("a ticket of release 0.1 counts only once the upgrade is confirmed", async (context) => {
  const { customer } = await openStall(context, []);
  await customer.killNode();
  await rm(customer.dataDirectory, { recursive: true });
  await cp(new URL("fixtures/release-0.1-tickets", import.meta.url), join(customer.dataDirectory, "tickets"));
  await customer.startNode();
  const page = await customer.openWallet();
  await waitForItem(page, "Your tickets", "50.00 EUR left", "huddle confirm-upgrade");
  await waitForText(page, "Left on your ticket0.00 EUR");
  await customer.runLine("confirm-upgrade");
  await waitForText(page, "Left on your ticket50.00 EUR");
});
