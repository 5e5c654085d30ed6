// Starts real `huddle` processes and opens their pages in Chromium.

import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { dirname, join } from "node:path";
import { after } from "node:test";
import { promisify } from "node:util";
import { chromium } from "playwright-core";

/** @import { ChildProcess } from "node:child_process" */
/** @import { Locator, Page } from "playwright-core" */

const PROGRAM = process.env.HUDDLE_PROGRAM ?? assert.fail("HUDDLE_PROGRAM is not set; run .ci/browser");
const PHONE_VIEWPORT = { width: 390, height: 800 };
/** Bounds every wait, so that a hang fails the test. It is not a speed target. */
const TIMEOUT_MS = 60_000;

export const directory = await mkdtemp(join(tmpdir(), "huddle-browser-"));
const browser = await chromium.launch({ executablePath: process.env.CHROMIUM });
/** @type {(() => Promise<unknown>)[]} */
const processStoppers = [];
/** @type {string[]} */
const pageErrors = [];

after(async () => {
  await browser.close();
  await Promise.all(processStoppers.map((stopProcess) => stopProcess()));
  await rm(directory, { recursive: true, maxRetries: 5 });
  assert.deepEqual(pageErrors, []);
});

/**
 * Starts a program and waits until its output contains `readyText`. The process ends with the test file.
 * @param {string[]} commandArguments
 * @param {string} readyText
 * @param {"huddle" | "huddle-bench"} programName
 * @returns {Promise<{child: ChildProcess, output: string}>}
 */
export function startProcess(commandArguments, readyText, programName = "huddle") {
  const child = spawn(join(dirname(PROGRAM), programName), commandArguments, { env: { TMPDIR: directory } });
  process.on("exit", () => child.kill("SIGKILL"));
  processStoppers.push(async () => child.kill("SIGKILL") && once(child, "exit"));
  return new Promise((resolve, reject) => {
    let output = "";
    for (const stream of [child.stdout, child.stderr]) {
      stream.on("data", (chunk) => (output += chunk).includes(readyText) && resolve({ child, output }));
    }
    child.on("close", () => reject(new Error(`huddle ${commandArguments[0]} exited: ${output}`)));
  });
}

/**
 * @param {string[]} commandArguments
 * @returns {Promise<string>} The standard output.
 */
export async function runCommand(...commandArguments) {
  return (await promisify(execFile)(PROGRAM, commandArguments, { env: {} })).stdout.trim();
}

/**
 * @param {string} url
 * @param {import("playwright-core").BrowserContextOptions} options
 * @returns {Promise<Page>}
 */
export async function openPage(url, options = {}) {
  const page = await browser.newPage({ viewport: PHONE_VIEWPORT, ...options });
  page.setDefaultTimeout(TIMEOUT_MS);
  page.on("pageerror", (error) => pageErrors.push(error.stack ?? error.message));
  page.on("request", (request) => {
    if (new URL(request.url()).origin !== new URL(url).origin) pageErrors.push(`requested ${request.url()}`);
  });
  await page.goto(url);
  return page;
}

/**
 * Saves a screenshot, and checks that the page fits the viewport's width.
 * @param {Page} page
 * @param {string} name
 * @returns {Promise<string>} The file's path.
 */
export async function saveScreenshot(page, name) {
  const path = `generated/screenshots/${name}.png`;
  await page.screenshot({ path });
  assert.ok(await page.evaluate(() => document.documentElement.scrollWidth <= innerWidth), `${name} is too wide`);
  return path;
}

/**
 * @param {Page | Locator} scope
 * @param {string} name
 * @returns {Promise<void>}
 */
export function clickButton(scope, name) {
  return scope.getByRole("button", { name, exact: true }).click();
}

/**
 * Fills the open dialog's fields by label, and submits it.
 * @param {Page} page
 * @param {Record<string, string>} values
 * @returns {Promise<void>}
 */
export async function submitForm(page, values = {}) {
  for (const [label, value] of Object.entries(values)) {
    const control = page.getByRole("dialog").getByLabel(label);
    const isSelect = await control.evaluate((element) => element instanceof HTMLSelectElement);
    await (isSelect ? control.selectOption({ label: value }) : control.fill(value));
  }
  await page.locator("dialog form button.primary").click();
}

/**
 * @param {Page} page
 * @param {{payee: string, amount: string, memo: string}} payment
 * @returns {Promise<void>}
 */
export async function sendPayment(page, { payee, amount, memo }) {
  await clickButton(page.getByRole("navigation"), "Pay");
  await submitForm(page, { "Pay to": payee, Amount: amount, Memo: memo });
}

/**
 * Waits for an item of the list `listName` that contains each of `texts`.
 * @param {Page} page
 * @param {string} listName
 * @param {string[]} texts Matched with their case, so that "Final" does not match "Not final".
 * @returns {Promise<Locator>}
 */
export async function waitForItem(page, listName, ...texts) {
  let item = page.getByRole("list", { name: listName }).getByRole("listitem");
  for (const text of texts) item = item.filter({ hasText: new RegExp(text.replace(/[$()*+.?[\\\]^{|}]/g, "\\$&")) });
  await item.waitFor();
  return item;
}

/**
 * @param {Locator} item
 * @returns {Promise<string | null>}
 */
export function getIconName(item) {
  return item.locator("[data-icon]").getAttribute("data-icon");
}

/** @returns {Promise<string>} The `--transport` option for a new radio emulator. */
export async function startRadio() {
  const { output } = await startProcess(["radio", "--listen=127.0.0.1:0", "--json"], "\n");
  return `--transport=radio:${JSON.parse(output).address}`;
}

/**
 * @param {string} name
 * @returns {string} The `--data-dir` option of the node `name`.
 */
export function getDataOption(name) {
  return `--data-dir=${join(directory, name)}`;
}

/**
 * Clicks a button that saves a file, and checks the file with `huddle verify`.
 * @param {Page} page
 * @param {string} buttonName
 * @returns {Promise<string>} What the file proves.
 */
export async function verifyDownload(page, buttonName) {
  const [download] = await Promise.all([page.waitForEvent("download"), clickButton(page, buttonName)]);
  return runCommand("verify", await download.path());
}
