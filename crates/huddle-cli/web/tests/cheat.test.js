// A wallet shows a member that signs conflicting events, with a proof that verifies offline.

import assert from "node:assert/strict";
import { test } from "node:test";
import {
  clickButton,
  getDataOption,
  openPage,
  runCommand,
  saveScreenshot,
  startNode,
  startProcess,
  startRadio,
  verifyDownload,
  waitForItem,
} from "./harness.js";

test("an equivocating member is exposed and expelled", async () => {
  const transport = await startRadio();
  for (const name of ["Ann", "Ben", "Cleo", "Dev"]) await startNode(name, transport);
  const cheatArguments = ["dishonest-node", "--behavior=equivocate", "--supervised", transport, getDataOption("Mal")];
  const cheat = await startProcess(cheatArguments, "ready\n", "huddle-bench");
  await runCommand("create", "Camp", "--name=Ann", "--credit-limit=100", getDataOption("Ann"));
  for (const name of ["Ben", "Cleo", "Dev", "Mal"]) {
    await runCommand("join", await runCommand("invite", getDataOption("Ann")), "--name", name, getDataOption(name));
  }
  const cheatKey = JSON.parse(await runCommand("status", "--json", getDataOption("Mal"))).key;
  const ann = await openPage(await runCommand("wallet", getDataOption("Ann")));
  await ann.getByRole("radio", { name: "Members" }).check();
  await ann.getByText("4 of 5 voting members").waitFor();

  cheat.child.kill("SIGUSR1");
  // The payment wakes an idle group. One that is still busy with the join can expel Mal first.
  await runCommand("pay", "Ann", "1", "--no-wait", getDataOption("Mal")).catch((error) =>
    assert.match(error.stderr, /no longer a member/),
  );
  await ann.getByText("Mal was caught cheating").waitFor();
  await waitForItem(ann, "Members", "Mal", "Expelled");
  await saveScreenshot(ann, "cheat");
  await clickButton(ann, "Show the proof");
  const finding = await verifyDownload(ann, "Save the proof");
  assert.ok(finding.includes(`key ${cheatKey} signed two different events`), finding);

  await runCommand("proofs", "--output=generated/proofs", getDataOption("Ann"));
  assert.equal(await runCommand("verify", `generated/proofs/fork-${cheatKey}.json`), finding);
});
