// Starts real `huddle` processes and opens their pages in Chromium.

import assert from "node:assert/strict";
import { execFile, execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { dirname, join } from "node:path";
import { after, afterEach } from "node:test";
import { promisify } from "node:util";
import { chromium } from "playwright-core";

/** @import { ChildProcess } from "node:child_process" */
/** @import { Locator, Page } from "playwright-core" */

const PROGRAM = process.env.HUDDLE_PROGRAM ?? assert.fail("HUDDLE_PROGRAM is not set; run .ci/browser");
const PHONE_VIEWPORT = { width: 390, height: 800 };
const MIN_TARGET_PIXELS = 44;
const DEFAULT_FONT_PIXELS = 16;
/** Bounds every wait, so that a hang fails the test. It is not a speed target. */
export const TIMEOUT_MS = 60_000;

export const directory = await mkdtemp(join(tmpdir(), "huddle-browser-"));
/** What the camera shows to a page that has the permission to use it. */
const CAMERA_PATH = join(directory, "camera.mjpeg");
await writeFile(CAMERA_PATH, "");
const browser = await chromium.launch({
  executablePath: process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim(),
  args: ["--use-fake-device-for-media-stream", `--use-file-for-fake-video-capture=${CAMERA_PATH}`],
});
/** @type {ChildProcess[]} */
const children = [];
process.on("exit", () => children.forEach((child) => child.kill("SIGKILL")));
/** @type {string[]} */
const pageErrors = [];

// The error of a timeout names only the expected text.
afterEach(async (context) => {
  if (!("diagnostic" in context && "passed" in context) || context.passed) return;
  for (const page of browser.contexts().flatMap((each) => each.pages()))
    context.diagnostic(`page text: ${(await page.locator("body").innerText()).replace(/\s*\n\s*/g, " | ")}`);
});

after(async () => {
  await browser.close();
  await Promise.all(children.map(async (child) => child.kill("SIGKILL") && once(child, "exit")));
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
  const child = spawn(join(dirname(PROGRAM), programName), commandArguments, {
    env: { TMPDIR: directory, XDG_STATE_HOME: directory },
  });
  children.push(child);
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
  const page = await (await browser.newContext({ viewport: PHONE_VIEWPORT, ...options })).newPage();
  page.setDefaultTimeout(TIMEOUT_MS);
  page.on("pageerror", (error) => pageErrors.push(error.stack ?? error.message));
  page.on("request", (request) => {
    if (new URL(request.url()).origin !== new URL(url).origin) pageErrors.push(`requested ${request.url()}`);
  });
  await page.goto(url);
  return page;
}

/**
 * Repeats each balance request of `page` whose barrier exceeds the node's timeout of 3 s, as it can on a loaded machine.
 * The wallet would treat the group as out of range.
 * @param {Page} page
 * @returns {Promise<void>}
 */
export async function retryBarrierTimeouts(page) {
  await page.route("**/balance?barrier=true", async (route) => {
    for (;;) {
      const response = await route.fetch();
      if ((await response.json()).error?.code !== "not_caught_up") return route.fulfill({ response });
    }
  });
}

/**
 * @param {string} name
 * @param {string} transport
 * @returns {Promise<ChildProcess>}
 */
export async function startNode(name, transport) {
  return (await startProcess(["node", "--supervised", getDataOption(name), transport], "ready\n")).child;
}

/**
 * Starts a node with no page, which buys `count` times for 0.10 at the stall of `code`, and then kills it.
 * @param {{transport: string, ticket: string, code: string, count: number}} options
 * @returns {Promise<void>}
 */
export async function makePurchases({ transport, ticket, code, count }) {
  const name = crypto.randomUUID();
  const node = await startNode(name, transport);
  await runCommand("ticket", "add", ticket, getDataOption(name));
  for (let index = 0; index < count; index++) await runCommand("buy", code, "0.10", getDataOption(name));
  node.kill("SIGKILL");
}

/** @returns {Promise<{issuer: string, issueCode: (...options: string[]) => Promise<string>}>} */
export async function createIssuer() {
  const keyPath = join(directory, `${crypto.randomUUID()}.key`);
  const issuer = await runCommand("issuer", "create-key", keyPath);
  return { issuer, issueCode: (...options) => runCommand("issuer", ...options, "--key", keyPath) };
}

/**
 * Starts a node and opens its wallet.
 * @param {string} name
 * @param {string} transport
 * @param {import("playwright-core").BrowserContextOptions} options
 * @returns {Promise<Page & {node: ChildProcess}>}
 */
export async function openNewWallet(name, transport, options = {}) {
  const node = await startNode(name, transport);
  return Object.assign(await openPage(await runCommand("wallet", getDataOption(name)), options), { node });
}

/**
 * Saves a screenshot and checks the layout. On a phone, it repeats both with the browser's font size doubled.
 * @param {Page} page
 * @param {string} name
 * @returns {Promise<string>} The path of the first file.
 */
export async function saveScreenshot(page, name) {
  const path = `generated/screenshots/${name}.png`;
  const isPhone = page.viewportSize()?.width === PHONE_VIEWPORT.width;
  await page.screenshot({ path });
  await checkLayout(page, name, isPhone ? MIN_TARGET_PIXELS : 0);
  if (isPhone) {
    const session = await page.context().newCDPSession(page);
    for (const size of [2 * DEFAULT_FONT_PIXELS, DEFAULT_FONT_PIXELS]) {
      await session.send("Page.setFontSizes", { fontSizes: { standard: size } });
      await page.waitForFunction((expected) => getComputedStyle(document.body).fontSize === expected, `${size}px`);
      if (size === DEFAULT_FONT_PIXELS) break;
      await page.screenshot({ path: `generated/screenshots/${name}-large-text.png` });
      await checkLayout(page, `${name} with large text`, MIN_TARGET_PIXELS);
    }
    await session.detach();
  }
  return path;
}

/**
 * Checks that nothing overflows sideways, and that each control is at least `minTargetPixels` wide and high.
 * @param {Page} page
 * @param {string} name
 * @param {number} minTargetPixels
 * @returns {Promise<void>}
 */
async function checkLayout(page, name, minTargetPixels) {
  const faults = await page.evaluate((minPixels) => {
    /** @type {(selector: string) => Element[]} */
    const listVisible = (selector) => [...document.querySelectorAll(selector)].filter((each) => each.checkVisibility());
    const tooWide = listVisible("html, dialog, button, .row > *").filter(
      (each) => each.scrollWidth > each.clientWidth + 1,
    );
    const tooSmall = listVisible("button, input, select, textarea").filter((control) => {
      const { width, height } = (control.closest(".choice") ?? control).getBoundingClientRect();
      return Math.min(width, height) < minPixels;
    });
    return [
      ...tooWide.map((each) => `too wide: ${each.tagName} ${each.textContent?.slice(0, 80)}`),
      ...tooSmall.map((each) => `too small: ${each.tagName} ${each.textContent?.slice(0, 80)}`),
    ];
  }, minTargetPixels);
  assert.deepEqual(faults, [], name);
}

/**
 * Makes the camera show the screen of `page` from the next time that a page opens it.
 * @param {Page} page
 * @returns {Promise<void>}
 */
export async function pointCameraAt(page) {
  await writeFile(CAMERA_PATH, await page.screenshot({ type: "jpeg" }));
}

/**
 * Gives the open scanner of `page` a photo of the screen of `source`.
 * @param {Page} page
 * @param {Page} source
 * @returns {Promise<void>}
 */
export async function scanScreen(page, source) {
  const buffer = await source.screenshot();
  await page.getByLabel("Photo of the QR code").setInputFiles({ name: "photo.png", mimeType: "image/png", buffer });
}

/**
 * @param {Page} page
 * @param {string} buttonName Opens a scanner.
 * @param {string} code
 * @returns {Promise<void>}
 */
export async function pasteCode(page, buttonName, code) {
  await clickButton(page, buttonName);
  await submitForm(page, { "Or paste its text": code });
}

/**
 * Joins `page` to the group of `host` with an invite, and closes the invite.
 * @param {Page} page
 * @param {string} name
 * @param {Page} host
 * @param {string} inviteButtonName
 * @returns {Promise<void>}
 */
export async function joinGroup(page, name, host, inviteButtonName = "Invite") {
  await clickButton(host, inviteButtonName);
  await pasteCode(page, "Join with an invite", await host.getByRole("textbox", { name: "Invite text" }).inputValue());
  await submitForm(page, { "Your name": name });
  await clickButton(host, "Close");
}

/**
 * @param {Page} page
 * @param {string} name
 * @returns {Promise<void>}
 */
export function selectTab(page, name) {
  return page.getByRole("radio", { name }).check();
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

/**
 * @param {string[]} options
 * @returns {Promise<string>} The `--transport` option for a new radio emulator.
 */
export async function startRadio(...options) {
  const { output } = await startProcess(["radio", "--listen=127.0.0.1:0", "--json", ...options], "\n");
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
 * @param {Page} page
 * @param {string} buttonName Saves a file.
 * @returns {Promise<string>} The file's path.
 */
export async function downloadFile(page, buttonName) {
  const [download] = await Promise.all([page.waitForEvent("download"), clickButton(page, buttonName)]);
  return download.path();
}

/**
 * Clicks a button that saves a file, and checks the file with `huddle verify`.
 * @param {Page} page
 * @param {string} buttonName
 * @returns {Promise<string>} What the file proves.
 */
export async function verifyDownload(page, buttonName) {
  return runCommand("verify", await downloadFile(page, buttonName));
}

/**
 * @param {Page | Locator} scope
 * @param {string} amount
 * @returns {Promise<string[]>} The lines of the card of a paid order of `amount`.
 */
export async function readOrder(scope, amount) {
  const card = scope.locator(".order.final", { hasText: amount });
  return (await card.innerText()).split("\n");
}

/**
 * @param {Page} customer
 * @param {Page} staff Shows the stall's code.
 * @param {string} amount
 * @returns {Promise<void>}
 */
export async function payStall(customer, staff, amount) {
  await staff.getByRole("img", { name: "Stall code" }).scrollIntoViewIfNeeded();
  await clickButton(customer, "Pay a stall");
  await scanScreen(customer, staff);
  await submitForm(customer, { Amount: amount });
}
