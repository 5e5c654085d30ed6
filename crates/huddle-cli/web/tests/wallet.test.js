// Two new nodes go from an empty wallet to a dissolved group. Each test continues from the previous one.

import assert from "node:assert/strict";
import { test } from "node:test";
import {
  clickButton,
  createIssuer,
  getDataOption,
  getIconName,
  openNewWallet,
  openPage,
  pasteCode,
  runCommand,
  saveScreenshot,
  scanScreen,
  selectTab,
  sendPayment,
  startRadio,
  submitForm,
  verifyDownload,
  waitForItem,
} from "./harness.js";

const transport = await startRadio();

const ann = await openNewWallet("ann", transport, { colorScheme: "light" });
const ben = await openNewWallet("ben", transport, { colorScheme: "dark" });

test("a link without the token shows no data", async () => {
  const page = await openPage(new URL(ann.url()).origin);
  await page.getByText("This link is not valid").waitFor();
  assert.equal(await page.getByRole("main").count(), 0);
});

test("one wallet creates a group, and another joins from a photo of the QR code", async () => {
  await ann.getByText("Pay the people around you").waitFor();
  await saveScreenshot(ann, "welcome");
  await clickButton(ann, "Create a group");
  await submitForm(ann, { "Group name": "Camp kitty", "Your name": " ", "Credit limit": "0" });
  await ann.getByRole("alert").getByText("Invalid name: the name is blank").waitFor();
  await saveScreenshot(ann, "create");
  await submitForm(ann, { "Your name": "Ann" });
  await clickButton(ann, "Invite");
  await ann.getByRole("img", { name: "QR code" }).waitFor();
  await saveScreenshot(ann, "invite");

  await pasteCode(ben, "Join with an invite", "https://example.com");
  await ben.getByText("This is not a Huddle code").waitFor();
  await saveScreenshot(ben, "join");
  await scanScreen(ben, ben);
  await ben.getByRole("alert").getByText("QR code").waitFor();
  await scanScreen(ben, ann);
  await ben.getByRole("heading", { name: "Join “Camp kitty”" }).waitFor();
  await submitForm(ben, { "Your name": "Ben" });
  await waitForItem(ben, "Activity", "Joined the group", "Recorded");
  await clickButton(ann, "Close");
  await ann.getByRole("radio", { name: "Members" }).check();
  await waitForItem(ann, "Members", "Ben", "Voting");
  await ann.getByRole("radio", { name: "Activity" }).check();
});

test("a payment becomes final on both pages, and only it gets a tick", async () => {
  await clickButton(ann, "Deposit");
  await submitForm(ann, { "Credit to": "Ann", Amount: "100" });
  await waitForItem(ann, "Activity", "Money added", "+100.00 EUR", "Final");
  await sendPayment(ann, { payee: "Ben", amount: "86,40", memo: "Tent" });
  assert.equal(await getIconName(await waitForItem(ann, "Activity", "To Ben", "−86.40 EUR", "Final")), "tick");
  assert.equal(await getIconName(await waitForItem(ben, "Activity", "From Ann", "+86.40 EUR", "Final")), "tick");

  assert.equal(await ann.locator("[data-icon=tick]").count(), 1);
  await ann.getByText("13.60 EUR spendable").waitFor();
});

test("the form refuses more than is spendable, and the group rejects it from any other client", async () => {
  await sendPayment(ann, { payee: "Ben", amount: "13.61", memo: "Caravan" });
  await ann.getByRole("dialog").getByRole("alert").getByText("You can spend at most 13.60 EUR").waitFor();
  await clickButton(ann, "Close");
  await assert.rejects(runCommand("pay", "Ben", "500", getDataOption("ann")), { code: 3 });
  assert.equal(await getIconName(await waitForItem(ann, "Activity", "Rejected", "Insufficient funds")), "cross");
  assert.equal(await ann.getByText("Caravan").count(), 0);
  await saveScreenshot(ann, "activity");
});

test("each row has the date and time of its entry", async () => {
  const { entries } = JSON.parse(await runCommand("history", "--json", getDataOption("ben")));
  const { unix_time_ms: timeMs } = entries.find((/** @type {{reference: string}} */ each) => each.reference === "Tent");
  const formatTime = (/** @type {number} */ ms) =>
    new Date(ms).toLocaleString([], { dateStyle: "medium", timeStyle: "short" });
  await waitForItem(ben, "Activity", "Tent", await ben.evaluate(formatTime, timeMs));
});

test("an ambiguous amount is refused with the reason, and a memo stays text", async () => {
  const memo = `<img src=x onerror=alert(1)>${"w".repeat(90)}`;
  await sendPayment(ben, { payee: "Ann", amount: "1,250", memo });
  await ben.getByRole("dialog").getByRole("alert").getByText("ambiguous").waitFor();
  await saveScreenshot(ben, "ambiguous-amount");
  await submitForm(ben, { Amount: "1,25" });
  const item = await waitForItem(ann, "Activity", memo, "+1.25 EUR");
  assert.equal(await item.locator("img").count(), 0);
  await saveScreenshot(ann, "long-memo");
});

test("a retry after a lost response pays once", async () => {
  await ben.route("**/submissions/*", (route) => route.fetch().then(() => route.abort()), { times: 1 });
  await sendPayment(ben, { payee: "Ann", amount: "5.15", memo: "Coffee" });
  await ben.getByRole("dialog").getByText("not reachable").waitFor();
  await waitForItem(ann, "Activity", "Coffee", "Final");
  await submitForm(ben);
  await sendPayment(ben, { payee: "Ann", amount: "10", memo: "Firewood" });
  await waitForItem(ben, "Activity", "Firewood", "Final");
  await ben.getByText("70.00 EUR spendable").waitFor();
});

test("a debtor declines a request and pays its share of a split", async () => {
  await clickButton(ann, "Request");
  await submitForm(ann, { "Request from": "Ben", Amount: "4", Memo: "Ice" });
  const request = await waitForItem(ben, "Payment requests", "Ann asks you for", "Ice", "4.00 EUR");
  await clickButton(ann, "Split");
  await saveScreenshot(ann, "split");
  await submitForm(ann, { Amount: "30", Memo: "Dinner" });
  await selectTab(ben, "Debts");
  const share = await waitForItem(ben, "Expenses", "Dinner", "15.00 EUR");
  await saveScreenshot(ben, "requests");
  await clickButton(request, "Decline");
  await submitForm(ben);
  await clickButton(share, "Pay");
  await submitForm(ben);
  await waitForItem(ann, "Activity", "From Ben", "+15.00 EUR", "Final");
  await ben.getByRole("list", { name: "Payment requests" }).waitFor({ state: "hidden" });
  await ben.getByText("55.00 EUR spendable").waitFor();
  await selectTab(ben, "Activity");
});

test("a payee refunds part of a payment, and the payer saves a receipt that verifies", async () => {
  await (await waitForItem(ben, "Activity", "Tent")).click();
  await saveScreenshot(ben, "payment");
  await clickButton(ben, "Refund");
  await submitForm(ben, { Amount: "6.40" });
  await (await waitForItem(ann, "Activity", "Refund from Ben", "+6.40 EUR", "Final")).click();
  await clickButton(ann, "Show the refunded payment");
  await ann.getByRole("dialog", { name: "To Ben" }).getByText("Refunded6.40 EUR").waitFor();
  await clickButton(ann, "Close");
  await waitForItem(ann, "Activity", "Tent", "6.40 EUR refunded");
  await (await waitForItem(ann, "Activity", "Refund from Ben")).click();
  await clickButton(ann, "Receipt");
  assert.match(await verifyDownload(ann, "Save the receipt"), /receipt.*6\.40 EUR/);
});

test("after dissolution both wallets save the same closing statement", async () => {
  await selectTab(ann, "More");
  await clickButton(ann, "Dissolve the group");
  await submitForm(ann);
  const findings = [];
  for (const page of [ann, ben]) {
    await clickButton(page, "Closing statement");
    await waitForItem(page, "Balances", "Ben", "48.60 EUR");
    findings.push(await verifyDownload(page, "Save the statement"));
  }
  assert.match(findings[0] ?? "", /, closed/);
  assert.equal(findings[0], findings[1]);
  await saveScreenshot(ann, "statement");
});

test("a stall with no vendor identity still takes tickets, under a warning", async () => {
  const { issuer, issueCode } = await createIssuer();
  await runCommand("create", "Taco stall", "--name=Tacos", "--issuer", issuer, getDataOption("ann"));
  for (const page of [ann, ben]) for (const name of ["Close", "Home"]) await clickButton(page, name);
  await (await waitForItem(ann, "Your groups", "Taco stall")).click();
  await ann.getByRole("img", { name: "Stall code" }).waitFor();
  await pasteCode(ben, "Add a prepaid ticket", await issueCode("ticket", "50"));
  await clickButton(ben, "Pay a stall");
  await scanScreen(ben, ann);
  await ben.getByText("Name not verified").waitFor();
  await saveScreenshot(ben, "unverified-stall");
  await submitForm(ben, { Amount: "4.50" });
  await waitForItem(ben, "Activity", "Order", "−4.50 EUR", "Final");
  await waitForItem(ann, "Sales", "Order", "+4.50 EUR");
  await saveScreenshot(ann, "stall-without-vendor");
  await clickButton(ben, "Home");
  await ben.locator("#welcome").getByText("45.50 EUR").waitFor();
  await saveScreenshot(ben, "home");
});

test("the page says when its node is gone", async () => {
  await (await waitForItem(ben, "Your groups", "Camp kitty")).click();
  await ben.getByText("This group is dissolved").waitFor();
  ben.node.kill("SIGKILL");
  await ben.getByText("This page is not up to date").waitFor();
});
