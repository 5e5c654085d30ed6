// An operator, a vendor's two phones and a queue of customers go from issued tickets to the payout. Each test continues
// from the previous one.

import assert from "node:assert/strict";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import {
  clickButton,
  createIssuer,
  directory,
  downloadFile,
  joinGroup,
  openNewWallet,
  pasteCode,
  payStall,
  pointCameraAt,
  readOrder,
  retryBarrierTimeouts,
  runCommand,
  saveScreenshot,
  selectTab,
  startRadio,
  submitForm,
  verifyDownload,
  waitForItem,
} from "./harness.js";

const { issuer, issueCode } = await createIssuer();
const vendor = JSON.parse(await issueCode("vendor", "Tia’s Tacos", "--json"));
const transport = await startRadio();
const [till, sam, bo] = [
  await openNewWallet("till", transport),
  await openNewWallet("sam", transport),
  await openNewWallet("bo", transport, { colorScheme: "dark" }),
];
const ada = await openNewWallet("ada", transport, { permissions: ["camera"] });
const cy = await openNewWallet("cy", transport);
const topUpsPath = join(directory, "top-ups.csv");
let firstOrder = "";

test("a vendor's code opens a stall with its code on screen, and a staff phone joins", async () => {
  await pasteCode(till, "Open a stall", vendor.vendor);
  await till.getByRole("heading", { name: "Tia’s Tacos" }).waitFor();
  await till.getByRole("img", { name: "Stall code" }).waitFor();
  await saveScreenshot(till, "stall-open");
  await joinGroup(sam, "Sam", till, "Add staff");
  await sam.getByRole("img", { name: "Stall code" }).waitFor();
});

test("a customer scans a price with the camera, and both screens show the same order", async () => {
  await pasteCode(ada, "Add a prepaid ticket", await issueCode("ticket", "50"));
  await clickButton(sam, "Charge");
  await submitForm(sam, { Amount: "12,50" });
  await sam.getByText("Waiting for the payment").waitFor();
  await saveScreenshot(sam, "price-code");
  await pointCameraAt(sam);
  await clickButton(ada, "Pay a stall");
  await ada.getByRole("dialog").getByText("Tia’s TacosVerified by the operator").waitFor();
  await saveScreenshot(ada, "confirm-price");
  await clickButton(ada, "Pay 12.50 EUR");
  const order = await readOrder(ada, "12.50 EUR");
  assert.match(order.join("|"), /^Order \d{3}\|12\.50 EUR\|.*\d:\d\d:\d\d.*\|Paid$/);
  // Each device shows the time by its own clock.
  assert.deepEqual((await readOrder(sam, "12.50 EUR")).toSpliced(2, 1), order.toSpliced(2, 1));
  firstOrder = order[0] ?? "";
  await saveScreenshot(sam, "order-vendor");
  await saveScreenshot(ada, "order-customer");
});

test("a second scan of the price code says that it is paid", async () => {
  await clickButton(ada, "Pay a stall");
  await ada.getByText(`You already paid this codeIt is ${firstOrder.toLowerCase()}`).waitFor();
  await clickButton(ada, "Close");
});

test("another customer's payment of the same amount does not complete a price code", async () => {
  await clickButton(sam, "Next customer");
  await submitForm(sam, { Amount: "3" });
  await sam.getByText("Waiting for the payment").waitFor();
  await pasteCode(bo, "Add a prepaid ticket", await issueCode("ticket", "10"));
  await payStall(bo, till, "3");
  const [order = ""] = await readOrder(bo, "3.00 EUR");
  await sam.locator("#sales").getByText(order).waitFor();
  assert.ok(await sam.getByText("Waiting for the payment").isVisible());
  await clickButton(sam, "Close");
});

test("a customer sees its remainder and its purchases, and nothing of the group", async () => {
  await bo.getByText("Left on your ticket7.00 EUR").waitFor();
  assert.deepEqual(await bo.getByRole("navigation").getByRole("button").allInnerTexts(), ["Pay a stall", "Top up"]);
  await selectTab(bo, "More");
  await saveScreenshot(bo, "customer-details");
  assert.doesNotMatch((await bo.locator("#group").textContent()) ?? "", /15\.50|Money added|Dissolve|Close the stall/);
  await waitForItem(till, "Sales", firstOrder, "Customer ", "+12.50 EUR");
});

test("the form refuses more than the tickets hold, and one payment uses two tickets", async () => {
  await retryBarrierTimeouts(bo);
  await payStall(bo, till, "9");
  await bo.getByRole("alert").getByText("You can spend at most 7.00 EUR").waitFor();
  await clickButton(bo, "Close");
  await clickButton(bo, "Top up");
  await pasteCode(bo, "Add a prepaid ticket", await issueCode("ticket", "5"));
  await waitForItem(bo, "Your tickets", "5.00 EUR left of 5.00 EUR");
  await saveScreenshot(bo, "tickets");
  await payStall(bo, till, "9");
  await readOrder(bo, "9.00 EUR");
  await bo.getByText("Left on your tickets3.00 EUR").filter({ visible: true }).waitFor();
});

test("the operator tops up the account that a customer's screen shows", async () => {
  await clickButton(bo, "Top up");
  const account = await bo.getByRole("textbox", { name: "Your account" }).inputValue();
  await saveScreenshot(bo, "top-up");
  const topUp = await issueCode("top-up", "20", ...account.split(" "));
  await writeFile(topUpsPath, `top_up\n${topUp}\n`);
  await pasteCode(bo, "Scan the top-up", topUp);
  await bo.getByText("And 20.00 EUR at this stall").waitFor();
});

test("a staff phone refunds a sale, and both sides tie the refund to the order", async () => {
  await (await waitForItem(sam, "Sales", firstOrder)).click();
  await clickButton(sam, "Refund");
  await submitForm(sam, { Amount: "2.50" });
  await waitForItem(till, "Sales", `Refund of ${firstOrder.toLowerCase()}`, "−2.50 EUR", "Final");
  await waitForItem(till, "Sales", firstOrder, "2.50 EUR refunded");
  await clickButton(ada, "Check for refunds");
  await waitForItem(ada, "Activity", firstOrder, "2.50 EUR refunded");
  await ada.getByText("Left on your ticket40.00 EUR").waitFor();
  await saveScreenshot(till, "sales");
  for (const name of ["Home", "Proofs of refunds"]) await clickButton(ada, name);
  const saveButtonName = await ada.getByRole("button", { name: "Save for stall" }).innerText();
  assert.match(await verifyDownload(ada, saveButtonName), /2\.50 EUR REFUNDED/);
});

test("staff block a lost ticket, which then pays nothing", async () => {
  const lost = JSON.parse(await issueCode("ticket", "25", "--json"));
  await selectTab(sam, "More");
  await pasteCode(sam, "Block a lost ticket", await issueCode("block", lost.ticket_key));
  await sam.getByRole("heading", { name: "Ticket blocked" }).waitFor();
  await clickButton(sam, "Close");
  const finder = await openNewWallet("finder", transport);
  await pasteCode(finder, "Add a prepaid ticket", lost.ticket);
  await payStall(finder, sam, "5");
  await finder.locator(".order.rejected").getByText("The ticket is blocked").waitFor();
  await saveScreenshot(finder, "blocked-ticket");
});

test("a staff phone takes a payment for the lost till, and then reopens the stall", async () => {
  till.node.kill("SIGKILL");
  await pasteCode(cy, "Add a prepaid ticket", await issueCode("ticket", "30"));
  await payStall(cy, sam, "6");
  await cy.getByText("Not paid yet").waitFor();
  await saveScreenshot(cy, "order-pending");
  await selectTab(sam, "Sales");
  await waitForItem(sam, "Sales", (await readOrder(cy, "6.00 EUR"))[0] ?? "", "+6.00 EUR");

  await selectTab(sam, "More");
  await sam.getByText("Takings28.00 EUR").waitFor();
  await saveScreenshot(sam, "stall-details");
  await clickButton(sam, "Reopen on this device");
  const [response] = await Promise.all([sam.waitForResponse("**/reopen"), submitForm(sam)]);
  const { group_id: stallId, stall } = await response.json();
  assert.ok(stall.previous_group);
  await sam.getByRole("dialog").waitFor({ state: "detached" });
  await waitForItem(sam, "Sales", "+6.00 EUR");
  await payStall(cy, sam, "4");
  const [order = ""] = await readOrder(cy, "4.00 EUR");
  const row = await waitForItem(sam, "Sales", order, "+4.00 EUR");
  assert.match((await row.getAttribute("data-key")) ?? "", new RegExp(`^${stallId}-`));
});

test("the operator pays the vendor for all three stalls from the statements that the wallet saves", async () => {
  await selectTab(sam, "More");
  await clickButton(sam, "Close the stall");
  await submitForm(sam);
  await clickButton(sam, "Closing statement");
  await waitForItem(sam, "Balances", "Tia’s Tacos", "The operator pays 4.00 EUR");
  await saveScreenshot(sam, "stall-statement");
  const paths = [await downloadFile(sam, "Save the statement")];
  for (const index of [0, 1]) {
    const button = sam.getByRole("button", { name: "Save the earlier statement" });
    await button.nth(1).waitFor();
    const [download] = await Promise.all([sam.waitForEvent("download"), button.nth(index).click()]);
    paths.push(await download.path());
  }
  // The stall of the lost till is not closed.
  const failure = await runCommand("settle", ...paths, "--issuer", issuer, "--top-ups", topUpsPath, "--json").catch(
    (error) => error,
  );
  assert.equal(failure.code, 3);
  const settlement = JSON.parse(failure.stdout);
  /** @type {{key: string, name: string, amount: number, is_vendor: boolean}[]} */
  const payouts = settlement.currencies[0].payouts;
  assert.deepEqual(
    payouts.map(({ key, name, amount, is_vendor: isVendor }) => (isVendor ? [name, key, amount] : [amount])).sort(),
    [[2000], ["Tia’s Tacos", vendor.vendor_key, 3200]],
  );
});
