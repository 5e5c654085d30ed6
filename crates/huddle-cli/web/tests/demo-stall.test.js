// The README's steps for a festival stall, in the wallets of `huddle demo`.

import assert from "node:assert/strict";
import { test } from "node:test";
import {
  clickButton,
  createIssuer,
  downloadFile,
  openPage,
  pasteCode,
  readOrder,
  runCommand,
  scanScreen,
  selectTab,
  startProcess,
  submitForm,
} from "./harness.js";

test("two members of the demo run a stall, and settle prints the vendor's payout", async () => {
  const { output } = await startProcess(["demo", "--duration=900", "--rate=0"], "Ctrl-C");
  /** @type {(name: string) => Promise<import("playwright-core").Page>} */
  const openWallet = (name) => openPage(new RegExp(`${name}.*?(http\\S+)`).exec(output)?.[1] ?? assert.fail(output));
  const [ann, hugo, { issuer, issueCode }] = [await openWallet("Ann"), await openWallet("Hugo"), await createIssuer()];
  for (const wallet of [ann, hugo]) await clickButton(wallet, "Home");
  await pasteCode(ann, "Open a stall", await issueCode("vendor", "Tacos"));
  await pasteCode(hugo, "Add a prepaid ticket", await issueCode("ticket", "50"));

  await clickButton(ann, "Charge");
  await submitForm(ann, { Amount: "12.50" });
  await ann.getByText("Waiting for the payment").waitFor();
  await clickButton(hugo, "Pay a stall");
  await scanScreen(hugo, ann);
  await clickButton(hugo, "Pay 12.50 EUR");
  assert.equal((await readOrder(hugo, "12.50 EUR"))[0], (await readOrder(ann, "12.50 EUR"))[0]);
  await selectTab(hugo, "More");
  await hugo.getByRole("button", { name: "Remove from the list" }).waitFor();

  await clickButton(ann, "Close");
  await selectTab(ann, "More");
  await clickButton(ann, "Close the stall");
  await submitForm(ann);
  await clickButton(ann, "Closing statement");
  const path = await downloadFile(ann, "Save the statement");
  // The ticket's leftover is provisional without --vendors and --challenge.
  const failure = await runCommand("settle", path, "--issuer", issuer).catch((error) => error);
  assert.equal(failure.code, 3);
  assert.match(failure.stdout, /PROVISIONAL[^]*Tacos.*12\.50/);
  assert.doesNotMatch(failure.stdout, /^(WITHHELD|STALE|NOT CLOSED|MISSING|REFUSED) "/m);
});
