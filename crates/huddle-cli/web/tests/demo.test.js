// The demo's live page, and wallets under its faults. Each test continues from the previous one.

import assert from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";
import { waitUntil } from "./devices.js";
import {
  clickButton,
  getIconName,
  openPage,
  saveScreenshot,
  sendPayment,
  startProcess,
  submitForm,
  waitForItem,
} from "./harness.js";

const demo = await startProcess(["demo", "--members=6", "--duration=900", "--rate=0"], "Ctrl-C");
const dashboardUrl = /Live page +(\S+)/.exec(demo.output)?.[1] ?? assert.fail(demo.output);
const dashboard = await openPage(dashboardUrl, { viewport: { width: 1280, height: 1180 } });

/**
 * @param {string} name
 * @returns {Promise<import("playwright-core").Page>}
 */
async function openWallet(name) {
  const link = (await waitForItem(dashboard, "Phones", name)).getByRole("link", { name: "Open wallet" });
  return openPage((await link.getAttribute("href")) ?? assert.fail("the link has no href"));
}

const [ann, finn] = [await openWallet("Ann"), await openWallet("Finn")];

/**
 * On a loaded machine a paused voter can be suspended just before the cut. The group is then healed, and cut again.
 * @returns {Promise<void>}
 */
function partitionSixVoters() {
  return waitUntil(async () => {
    await dashboard.getByText("A payment needs 5 of 6 voters").waitFor();
    await clickButton(dashboard, "Cut the group in two");
    await waitForItem(dashboard, "Phones", "Finn", "Reconnect");
    const { groups } = await ann.evaluate(
      async (path) => (await import(path)).fetchJson("GET", "/v1/groups"),
      "/common/http.js",
    );
    if (groups[0].voter_count === 6) return true;
    await clickButton(dashboard, "Heal");
    return false;
  });
}

test("a payment during a partition stays pending, says why, and is final after healing", async () => {
  await partitionSixVoters();
  await sendPayment(ann, { payee: "Finn", amount: "12.50", memo: "Tacos" });
  const item = await waitForItem(ann, "Activity", "Tacos", "Pending", "2 more members needed", "may still complete");
  assert.equal(await getIconName(item), "clock");
  await ann.getByText(/Out of range: .*Finn/).waitFor();
  await ann.getByText("987.50 EUR spendable · 12.50 EUR pending").waitFor();
  await dashboard.getByText("No quorum: 2 more members needed").waitFor();
  await dashboard.locator("p.card", { hasText: /^Pending1$/ }).waitFor();
  assert.equal(await finn.getByText("Tacos").count(), 0);
  await saveScreenshot(ann, "pending");
  await saveScreenshot(dashboard, "demo-partition");

  await clickButton(dashboard, "Heal");
  for (const wallet of [ann, finn]) await waitForItem(wallet, "Activity", "Tacos", "Final");
});

test("a sleeping member is shown as such, and finds its payments on waking", async () => {
  await clickButton(await waitForItem(dashboard, "Phones", "Finn", "Voting"), "Sleep");
  await waitForItem(dashboard, "Phones", "Finn", "Asleep");
  await sendPayment(ann, { payee: "Finn", amount: "3", memo: "Water" });
  await waitForItem(ann, "Activity", "Water", "Final");
  await ann.getByRole("radio", { name: "Members" }).check();
  await waitForItem(ann, "Members", "Finn", "Asleep");
  await ann.getByText("A payment needs 4 of 5 voting members. This roster tolerates 1 cheat.").waitFor();
  await saveScreenshot(ann, "members");

  await clickButton(await waitForItem(dashboard, "Phones", "Finn"), "Cut off");
  const isolatedPhone = await waitForItem(dashboard, "Phones", "Finn", "Reconnect");
  await clickButton(finn, "Wake up");
  await finn.getByRole("heading", { name: "Catching up" }).waitFor();
  await finn.getByText("Last known balance").waitFor();
  await saveScreenshot(finn, "catching-up");
  await clickButton(isolatedPhone, "Reconnect");
  await waitForItem(finn, "Activity", "Water", "Final");
});

test("a member leaves", async () => {
  await finn.getByRole("radio", { name: "More" }).check();
  await saveScreenshot(finn, "details");
  await clickButton(finn, "Leave the group");
  await submitForm(finn);
  await finn.getByText("You left this group").waitFor();
  await waitForItem(ann, "Members", "Finn", "1015.50 EUR", "Left");
});

test("automatic payments fill the DAG and the charts", async () => {
  await dashboard.getByLabel("Payments per second").fill("20");
  await dashboard.getByLabel("Payments per second").blur();
  await dashboard.locator("#totals p", { hasText: /final\d{3}/ }).waitFor();
  for (const chart of ["#latency-chart", "#airtime-chart"]) {
    assert.match((await dashboard.locator(`${chart} path`).first().getAttribute("d")) ?? "", /^M.*L/);
  }
  const isDagDrawn = await dashboard.locator("canvas").evaluate((/** @type {HTMLCanvasElement} */ canvas) => {
    const rightHalf = canvas.getContext("2d")?.getImageData(canvas.width / 2, 0, canvas.width / 2, canvas.height);
    return rightHalf?.data.some(Boolean);
  });
  assert.ok(isDagDrawn);
  await saveScreenshot(dashboard, "demo");
});

test("Ctrl-C during a partition heals it and passes the check", async () => {
  await clickButton(dashboard, "Cut the group in two");
  await dashboard.getByText("No quorum").waitFor();
  demo.child.kill("SIGINT");
  assert.deepEqual(await once(demo.child, "exit"), [0, null]);
  await dashboard.getByText("The demo has ended").waitFor();
});
