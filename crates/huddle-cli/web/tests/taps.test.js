// A double tap acts once, and a wallet works in any tab.

import assert from "node:assert/strict";
import { test } from "node:test";
import { formGroup, waitForText } from "./devices.js";
import { clickButton, openPage, selectTab, TIMEOUT_MS } from "./harness.js";

/** @import { Locator, Page } from "playwright-core" */

/**
 * Taps `button`, and checks that no control takes a tap 250 ms after the dialog has opened or closed. The page's
 * animation clock is stopped meanwhile, so the result does not depend on the machine's load.
 * @param {Page} page
 * @param {Locator} button
 * @param {Locator} secondTarget
 * @returns {Promise<void>}
 */
async function assertSecondTapIsIgnored(page, button, secondTarget) {
  await button.tap({ trial: true });
  const wasOpen = await page.getByRole("dialog").isVisible();
  const session = await page.context().newCDPSession(page);
  await session.send("Animation.setPlaybackRate", { playbackRate: 0 });
  await button.tap();
  await page.getByRole("dialog").waitFor({ state: wasOpen ? "hidden" : "visible" });
  await secondTarget.scrollIntoViewIfNeeded();
  await page.evaluate(() => {
    for (const animation of document.getAnimations()) animation.currentTime = 250;
    document.body.dataset.clickCount = "0";
    document.body.addEventListener("click", () => (document.body.dataset.clickCount = "1"), { once: true });
  });
  const { x, y, width, height } = (await secondTarget.boundingBox()) ?? assert.fail("secondTarget is hidden");
  await page.touchscreen.tap(x + width / 2, y + height / 2);
  assert.equal(await page.locator("body").getAttribute("data-click-count"), "0");
  await session.send("Animation.setPlaybackRate", { playbackRate: 1 });
}

test("a second tap confirms no payment, leave, dissolution or deletion", async (context) => {
  const { Ann, Ben } = await formGroup(context, ["Ann", "Ben"]);
  await Ann.runLine("request Ben 5");
  const page = await Ben.openWallet();
  await selectTab(page, "More");
  const confirmButton = page.locator("dialog button.primary");
  const payButton = page.locator("#requests").getByRole("button", { name: "Pay", exact: true });
  for (const button of [payButton, page.getByText("Leave the group"), page.getByText("Dissolve the group")]) {
    await assertSecondTapIsIgnored(page, button, confirmButton);
    await clickButton(page, "Close");
    await page.locator("dialog").waitFor({ state: "detached" });
  }
  await Ann.runLine("dissolve");
  await assertSecondTapIsIgnored(page, page.getByText("Delete from this device"), confirmButton);
});

test("a second tap on a form's button does not reach the row beneath", async (context) => {
  const { Ann } = await formGroup(context, ["Ann", "Ben"]);
  await Ann.runLine("pay Ben 1");
  const page = await Ann.openWallet();
  await clickButton(page, "Pay");
  await page.getByLabel("Pay to").selectOption({ label: "Ben" });
  await page.getByLabel("Amount").fill("2");
  await assertSecondTapIsIgnored(
    page,
    page.getByText("Send the payment"),
    page.locator("#activity").getByText("−1.00"),
  );
});

test("eight tabs of one wallet all follow the group", async (context) => {
  const { Ann } = await formGroup(context, ["Ann"]);
  const browserContext = (await Ann.openWallet()).context();
  browserContext.setDefaultTimeout(TIMEOUT_MS);
  while (browserContext.pages().length < 8) {
    const tab = await browserContext.newPage();
    await tab.goto(await Ann.runLine("wallet"));
    await waitForText(tab, "Final balance");
  }
  await Ann.runLine("deposit 77");
  for (const tab of browserContext.pages()) await waitForText(tab, "Final balance77.00 EUR");
});

test("a valid link works in a tab that had an invalid one", async (context) => {
  const { Ann } = await formGroup(context, ["Ann"]);
  const url = await Ann.runLine("wallet");
  const page = await openPage(`${url}0`);
  await waitForText(page, "This link is not valid");
  await page.goto(url);
  await waitForText(page, "Final balance");
});

test("dialogs that open within one rendered frame leave only the last", async (context) => {
  const page = await (await formGroup(context, ["Ann"])).Ann.openWallet();
  const titles = await page.evaluate(async (path) => {
    const { openDialog } = await import(path);
    for (const title of ["First", "Second", "Third"]) openDialog(title);
    return [...document.querySelectorAll("dialog")].map((dialog) => dialog.ariaLabel);
  }, "/wallet/dialog.js");
  assert.deepEqual(titles, ["Third"]);
});
