// Notices and warnings give the true reason.

import assert from "node:assert/strict";
import { cp, rename, rm } from "node:fs/promises";
import { test } from "node:test";
import { formGroup, waitForDialogText, waitForText } from "./devices.js";
import { clickButton, openPage, selectTab, sendPayment, startProcess, submitForm, waitForItem } from "./harness.js";

const MULTICAST_OPTION = "--transport=multicast:239.255.72.99:7299";

test("the second of four members to sleep is warned that the group stops", async (context) => {
  const { Cleo, Dev } = await formGroup(context, ["Ann", "Ben", "Cleo", "Dev"]);
  await assert.rejects(Dev.runLine("sleep"), { stdout: /asleep but still a voter/ });
  const page = await Cleo.openWallet();
  await selectTab(page, "Members");
  await waitForItem(page, "Members", "Dev", "Asleep");
  await selectTab(page, "More");
  await clickButton(page, "Go to sleep");
  await waitForDialogText(page, "Every payment waits");
  await submitForm(page);
  await page.locator("#notices").getByText("Every payment waits").waitFor();
  await Dev.runLine("wake");
  await clickButton(page, "Wake up");
  await selectTab(page, "Members");
  await waitForItem(page, "Members", "Dev", "Voting");
});

test("a vote to dissolve outlasts its member's restart and suspension", async (context) => {
  const { Ann, Ben, Cleo, Dev, Eve } = await formGroup(context, ["Ann", "Ben", "Cleo", "Dev", "Eve"]);
  for (const voter of [Ben, Cleo]) await voter.runLine("dissolve");
  await Ben.suspendVoter();
  await Ann.waitForStatus((status) => status.voter_count === 4);
  await Ben.killNode();
  await Ben.startNode();
  const page = await Ben.openWallet();
  await Ben.waitForStatus((status) => status.phase === "voting");
  await waitForText(page, "2 of 4 votes to dissolve");
  await Dev.runLine("dissolve");
  await Eve.runLine("dissolve").catch(async () => {
    // Ben's, Cleo's and Dev's votes suffice if a loaded machine has had Ann or Eve suspended for silence.
    await Eve.waitForStatus((status) => status.phase === "dissolved" && status.quorum === 3);
  });
  await waitForText(page, "This group is dissolved");
});

test("a node that restarts or leaves with no quorum names who is missing", async (context) => {
  const { Ann, Ben } = await formGroup(context, ["Ann", "Ben"]);
  for (const device of [Ann, Ben]) await device.killNode();
  await Ben.startNode();
  const page = await Ben.openWallet();
  await waitForText(page, "Catching up1 more member needed. Out of range: Ann.");
  await selectTab(page, "More");
  await clickButton(page, "Leave the group");
  await submitForm(page);
  await waitForText(page, "Leaving1 more member needed. Out of range: Ann.");
});

test("dissolving and leaving warn of unpaid requests", async (context) => {
  const { Ann, Ben } = await formGroup(context, ["Ann", "Ben", "Cleo"]);
  await Ben.runLine("request Cleo 5");
  for (const [name, device] of Object.entries({ "Dissolve the group": Ann, "Leave the group": Ben })) {
    const page = await device.openWallet();
    await selectTab(page, "More");
    await clickButton(page, name);
    await waitForDialogText(page, "Unpaid requests");
  }
});

test("a device without the transport's interface says that it has no network", async (context) => {
  const { Ann } = await formGroup(context, ["Ann"], `${MULTICAST_OPTION}@192.0.2.1`);
  await waitForText(await Ann.openWallet(), "No network");
});

test("two wallets pay over multicast", async (context) => {
  const { Ann, Ben } = await formGroup(context, ["Ann", "Ben"], `${MULTICAST_OPTION}@127.0.0.1`);
  await sendPayment(await Ann.openWallet(), { payee: "Ben", amount: "2", memo: "" });
  await waitForItem(await Ben.openWallet(), "Activity", "From Ann", "+2.00 EUR", "Final");
});

test("a restored store has a notice until the group has checked it", async (context) => {
  const { Ann, Ben } = await formGroup(context, ["Ann", "Ben"]);
  const backupDirectory = `${Ben.dataDirectory}.backup`;
  await Ben.killNode();
  await cp(Ben.dataDirectory, backupDirectory, { recursive: true });
  await Ben.startNode();
  await Ben.runLine("pay Ann 3");
  await Ben.killNode();
  await rm(Ben.dataDirectory, { recursive: true });
  await rename(backupDirectory, Ben.dataDirectory);
  Ann.isIsolated = true;
  await Ben.startNode();
  const page = await Ben.openWallet();
  for (const text of ["Lost or restored data", "Last known balance0.00"]) await waitForText(page, text);
  Ann.isIsolated = false;
  await waitForText(page, "Final balance−3.00 EUR");
  await page.getByText("Lost or restored data").waitFor({ state: "detached" });
});

test("the live page shows no quorum once every phone sleeps", async () => {
  const { output } = await startProcess(["demo", "--members=4", "--duration=900", "--rate=0"], "Ctrl-C");
  const page = await openPage(/Live page +(\S+)/.exec(output)?.[1] ?? assert.fail(output));
  for (let index = 0; index < 4; index++) await clickButton(page.locator(`#phone-${index}`), "Sleep");
  await waitForText(page, "No quorum: no phone is awake");
});

test("deleting what may be the last copy of a log needs a confirmation", async (context) => {
  const { Ann, Ben } = await formGroup(context, ["Ann", "Ben", "Cleo", "Dev"]);
  await Ben.killNode();
  await Ann.runLine("dissolve");
  const page = await Ann.openWallet();
  await waitForText(page, "This group is dissolved");
  await selectTab(page, "More");
  await clickButton(page, "Delete from this device");
  await submitForm(page);
  await waitForDialogText(page, "another member may lack entries");
  await page.getByLabel("even if this is the last copy").check();
  await submitForm(page);
  await waitForText(page, "Pay the people around you");
});
