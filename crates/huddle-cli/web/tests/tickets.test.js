// What the wallet shows of a chosen ticket, a lapsed purchase and a refund after leaving.

import assert from "node:assert/strict";
import { test } from "node:test";
import { openStall } from "./devices.js";
import {
  clickButton,
  createIssuer,
  getDataOption,
  openNewWallet,
  pasteCode,
  runCommand,
  selectTab,
  startRadio,
  submitForm,
  waitForItem,
} from "./harness.js";

const { issuer, issueCode } = await createIssuer();
const transport = await startRadio();
const [till, ada, ben] = [
  await openNewWallet("till", transport),
  await openNewWallet("ada", transport),
  await openNewWallet("ben", transport),
];
await runCommand("create", "Tacos", "--name=Tia", "--issuer", issuer, getDataOption("till"));
const stallCode = await runCommand("invite", "--stall", getDataOption("till"));

test("a ticket's button pays from that ticket, although an older one could", async () => {
  for (const value of ["20", "30"]) {
    const ticket = await issueCode("ticket", value);
    await runCommand("ticket", "add", ticket, getDataOption("ada"));
  }
  await ada.reload();
  await clickButton(await waitForItem(ada, "Tickets", "left of 30.00 EUR"), "Pay with it");
  await submitForm(ada, { "Or paste its text": stallCode });
  await submitForm(ada, { Amount: "4" });
  await waitForItem(ada, "Activity", "−4.00 EUR", "Final");
  await clickButton(ada, "Home");
  await waitForItem(ada, "Tickets", "26.00 EUR left of 30.00 EUR");
  await waitForItem(ada, "Tickets", "20.00 EUR left of 20.00 EUR");
});

test("a purchase that lapsed is still listed after a reload", async () => {
  till.node.kill("SIGKILL");
  await till.close();
  // Until then the till's last frame would let the node sign, and the purchase would wait for an ordered result.
  await ada.waitForTimeout(2000);
  await runCommand("buy", stallCode, "7", "--lapse-after=5", "--no-wait", getDataOption("ada"));
  await (await waitForItem(ada, "Your groups", "Tacos")).click();
  await waitForItem(ada, "Activity", "7.00 EUR", "Not sent", "did not answer in time");
  await ada.reload();
  await waitForItem(ada, "Activity", "7.00 EUR", "Not sent", "did not answer in time");
});

test("a member that left sees a later refund, and no closing balance", async () => {
  const runLine = (/** @type {string} */ name, /** @type {string[]} */ ...line) =>
    runCommand(...line, "--group=Camp", getDataOption(name));
  await runCommand("create", "Camp", "--name=Ada", "--credit-limit=50", getDataOption("ada"));
  await pasteCode(ben, "Join with an invite", await runLine("ada", "invite"));
  await submitForm(ben, { "Your name": "Ben" });
  await ben.getByText("Final balance").waitFor();
  const { position } = JSON.parse(await runLine("ben", "pay", "Ada", "9", "--json"));
  await runLine("ben", "leave");
  await runLine("ada", "refund", String(position), "2");
  await ben.reload();
  await ben.getByText("Last known balance−7.00 EUR").waitFor();
});

test("a staff phone that is catching up blocks a ticket once it hears the till", async (context) => {
  const stall = await openStall(context, []);
  const staff = await stall.addDevice();
  await staff.runLine(`join ${await stall.till.runLine("invite")} --name=Sam`);
  await staff.waitForStatus(({ phase }) => phase === "following");
  await staff.killNode();
  await stall.till.killNode();
  await staff.startNode();
  await staff.waitForStatus(({ phase }) => phase === "catching_up");
  const lost = JSON.parse(await stall.issueCode("ticket", "25", "--json"));
  const [page, order] = [await staff.openWallet(), await stall.issueCode("block", lost.ticket_key)];
  await selectTab(page, "More");
  await Promise.all([page.waitForResponse(/revoked-tickets/), pasteCode(page, "Block a lost ticket", order)]);
  await stall.till.startNode();
  await page.getByRole("heading", { name: "Ticket blocked" }).waitFor();
});

test("a working till blocks a ticket at its own stall after joining the stall that reopened it", async (context) => {
  const stall = await openStall(context, []);
  const staff = await stall.addDevice();
  await staff.runLine(`join ${await stall.till.runLine("invite")} --name=Sam`);
  await staff.runLine("stall reopen");
  await stall.till.runLine(`join ${await staff.runLine("invite")} --name=Tia`);
  const lost = JSON.parse(await stall.issueCode("ticket", "25", "--json"));
  const page = await stall.till.openWallet();
  const ownStalls = page.getByRole("list", { name: "Your groups" }).getByText("Your stall");
  await ownStalls.nth(1).click();
  const blockUrls = new Set();
  page.on("request", (request) => request.url().endsWith("/revoked-tickets") && blockUrls.add(request.url()));
  await selectTab(page, "More");
  await pasteCode(page, "Block a lost ticket", await stall.issueCode("block", lost.ticket_key));
  await page.getByRole("heading", { name: "Ticket blocked" }).waitFor();
  assert.equal(blockUrls.size, 2);
});
