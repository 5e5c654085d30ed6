// An operator runs two stalls from CSV files, with a queue, a refund that is spent elsewhere, and a lost phone. Each
// test continues from the previous one.

import assert from "node:assert/strict";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import {
  clickButton,
  createIssuer,
  directory,
  downloadFile,
  joinGroup,
  makePurchases,
  openNewWallet,
  pasteCode,
  payStall,
  readOrder,
  runCommand,
  saveScreenshot,
  selectTab,
  startRadio,
  submitForm,
  verifyDownload,
  waitForItem,
} from "./harness.js";

/** Their sales fill more than one page. */
const [QUEUE_LENGTH, PURCHASES_PER_CUSTOMER] = [8, 4];

const { issuer, issueCode } = await createIssuer();

/**
 * @param {"ticket" | "vendor"} kind
 * @param {string[]} lines The input file.
 * @param {string[]} options
 * @returns {Promise<{path: string, codes: string[]}>} The output file.
 */
async function issueFromFile(kind, lines, ...options) {
  const [inputPath, path] = [join(directory, `${kind}-input.csv`), join(directory, `${kind}s.csv`)];
  await writeFile(inputPath, lines.join("\n"));
  await issueCode(kind, "--csv", inputPath, "--output", path, ...options);
  return { path, codes: (await readFile(path, "utf8")).match(/huddle-\w+:[\w-]+/g) ?? [] };
}

const tickets = await issueFromFile(
  "ticket",
  ["Amount (EUR)", "50", "30", ...Array(QUEUE_LENGTH).fill("1")],
  `--expected-count=${QUEUE_LENGTH + 2}`,
  `--expected-total=${QUEUE_LENGTH + 80}`,
);
const [adaTicket = "", boTicket = "", ...queueTickets] = tickets.codes;
const vendors = await issueFromFile("vendor", ["name", "Tacos", "Coffee"], "--draw-limit=30");
const fileOptions = ["--tickets", tickets.path, "--vendors", vendors.path];
const transport = await startRadio();
const [tacos, coffee, sam, ada] = [
  await openNewWallet("tacos", transport),
  await openNewWallet("coffee", transport),
  await openNewWallet("sam", transport),
  await openNewWallet("ada", transport),
];
let firstOrder = "";

test("the draw limit bounds one charge, and not what a customer spends at a stall in all", async () => {
  for (const [index, till] of [tacos, coffee].entries())
    await pasteCode(till, "Open a stall", vendors.codes[index] ?? "");
  await clickButton(tacos, "Charge");
  await submitForm(tacos, { Amount: "30.01" });
  await tacos.getByRole("alert").getByText("at most 30.00 EUR at once").waitFor();
  await clickButton(tacos, "Close");
  await pasteCode(ada, "Add a prepaid ticket", adaTicket);
  await payStall(ada, tacos, "30");
  [firstOrder = ""] = await readOrder(ada, "30.00 EUR");
  await payStall(ada, tacos, "20");
  await readOrder(ada, "20.00 EUR");
  await (await waitForItem(ada, "Activity", firstOrder)).click();
  await clickButton(ada, "Receipt");
  assert.match(await verifyDownload(ada, "Save the receipt"), /receipt.*30\.00 EUR/);
  await clickButton(ada, "Home");
  await ada.locator("#welcome").getByText("Left on your ticket0.00 EUR").waitFor();
});

test("a queue pays the printed code at once, and a staff phone that joins later lists every sale", async () => {
  await clickButton(tacos, "Stall code");
  const code = await tacos.getByRole("textbox", { name: "Stall code" }).inputValue();
  await clickButton(tacos, "Close");
  await Promise.all(
    queueTickets.map((ticket) => makePurchases({ transport, ticket, code, count: PURCHASES_PER_CUSTOMER })),
  );
  await joinGroup(sam, "Sam", tacos, "Add staff");
  await clickButton(sam, "Show older");
  await waitForItem(sam, "Sales", firstOrder, "+30.00 EUR");
  assert.equal(await sam.locator("#sales").getByText("+0.10 EUR").count(), QUEUE_LENGTH * PURCHASES_PER_CUSTOMER);
});

test("staff refund an old order, and the customer spends that at another stall", async () => {
  await (await waitForItem(sam, "Sales", firstOrder, "+30.00 EUR")).click();
  await clickButton(sam, "Refund");
  await submitForm(sam, { Amount: "9" });
  await waitForItem(tacos, "Sales", "Refund of", "9.00 EUR", "Final");
  await (await waitForItem(ada, "Your groups", "Tacos")).click();
  await ada.locator("#balance").getByText("Left on your ticket9.00 EUR").waitFor();
  await payStall(ada, coffee, "9");
  await readOrder(ada, "9.00 EUR");
});

test("the operator reissues a lost phone's remainder, and the replacement blocks the lost ticket", async () => {
  const [lostPhone, newPhone] = [await openNewWallet("lost", transport), await openNewWallet("new", transport)];
  await pasteCode(lostPhone, "Add a prepaid ticket", boTicket);
  await payStall(lostPhone, coffee, "4");
  await readOrder(lostPhone, "4.00 EUR");
  await waitForItem(coffee, "Sales", "+4.00 EUR");
  const paths = [];
  for (const till of [tacos, coffee]) {
    await selectTab(till, "More");
    await clickButton(till, "Statement");
    paths.push(await downloadFile(till, "Save the statement"));
    await clickButton(till, "Close");
  }
  const output = await issueCode("reissue", boTicket, ...fileOptions, "--accept-stale", "--statements", ...paths);
  assert.match(output, /can spend at most 26\.00 EUR more/);
  await pasteCode(newPhone, "Add a prepaid ticket", /huddle-replacement:\S+/.exec(output)?.[0] ?? "");
  await newPhone.getByText("Left on your ticket26.00 EUR").waitFor();
  await payStall(newPhone, coffee, "6");
  await readOrder(newPhone, "6.00 EUR");
  await payStall(lostPhone, coffee, "5");
  await lostPhone.getByText("ticket is blocked").first().waitFor();
  await saveScreenshot(lostPhone, "lost-phone");
});

test("settlement pays each vendor its sales, and accuses nobody", async () => {
  const paths = [];
  for (const staff of [sam, coffee]) {
    await selectTab(staff, "More");
    await clickButton(staff, "Close the stall");
    await submitForm(staff);
    await clickButton(staff, "Closing statement");
    paths.push(await downloadFile(staff, "Save the statement"));
  }
  const challenge = (await runCommand("issuer", "challenge")).trim();
  await selectTab(tacos, "More");
  await clickButton(tacos, "Closing statement");
  for (const till of [tacos, coffee, sam]) {
    await clickButton(till, "Answer the operator’s challenge");
    await till.getByRole("textbox", { name: "Challenge" }).fill(challenge);
    paths.push(await downloadFile(till, "Save the statement"));
  }
  const output = await runCommand("settle", ...paths, "--issuer", issuer, ...fileOptions, "--challenge", challenge);
  for (const line of [
    "Tacos 44.20",
    "Coffee 19.00",
    "replacement tickets 26.00",
    "Leftover on tickets 24.80",
    "Overdrawn 0.00",
  ])
    assert.ok(output.replace(/ +/g, " ").includes(`${line} EUR`), output);
});
