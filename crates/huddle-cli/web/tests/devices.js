// Devices, groups and stalls that belong to one test and end with it.

import { createSocket } from "node:dgram";
import { once } from "node:events";
import { cp, readFile, rename, rm } from "node:fs/promises";
import { join } from "node:path";
import { setTimeout } from "node:timers/promises";
import {
  clickButton,
  createIssuer,
  directory,
  getDataOption,
  openPage,
  pasteCode,
  runCommand,
  startNode,
  startRadio,
  submitForm,
  TIMEOUT_MS,
} from "./harness.js";

/** @import { TestContext } from "node:test" */
/** @import { Page } from "playwright-core" */

const POLL_INTERVAL_MS = 200;
const MAX_STALL_COUNT = 3;
/** A datagram with a `Hello` or a clock query has up to 90 bytes, and one with a signed purchase at least 170. */
export const MAX_QUERY_BYTES = 150;

export class Device {
  /** Whether its frames to and from the radio emulator are dropped. */
  isIsolated = false;
  /** Whether the frames from the radio emulator are dropped. */
  isDeaf = false;
  /** Its larger datagrams are dropped. */
  maxSentBytes = Infinity;
  /** @type {import("node:child_process").ChildProcess | undefined} */
  #node;
  #id = crypto.randomUUID();
  #context;
  #transport = "";
  dataDirectory = join(directory, this.#id);

  /** @param {TestContext} context */
  constructor(context) {
    this.#context = context;
    context.after(() => this.killNode());
  }

  /**
   * @param {TestContext} context
   * @param {string} transport
   * @returns {Promise<Device>}
   */
  static async createDevice(context, transport) {
    const device = new Device(context);
    const radioPort = /radio:.*:(\d+)$/.exec(transport)?.[1];
    device.#transport = radioPort ? await device.#startProxy(Number(radioPort)) : transport;
    await device.startNode();
    return device;
  }

  /**
   * @param {number} radioPort
   * @returns {Promise<string>} The `--transport` option.
   */
  async #startProxy(radioPort) {
    const socket = createSocket("udp4").bind(0, "127.0.0.1").unref();
    let nodePort = 0;
    socket.on("message", (message, { port }) => {
      if (port !== radioPort) nodePort = port;
      if (this.isIsolated || (port === radioPort ? this.isDeaf : message.length > this.maxSentBytes)) return;
      socket.send(message, port === radioPort ? nodePort : radioPort, "127.0.0.1");
    });
    await once(socket, "listening");
    return `--transport=radio:127.0.0.1:${socket.address().port}`;
  }

  /** @returns {Promise<void>} */
  async startNode() {
    this.#node = await startNode(this.#id, this.#transport);
  }

  /** @returns {Promise<void>} */
  async killNode() {
    if (this.#node?.kill("SIGKILL")) await once(this.#node, "exit");
  }

  /**
   * @param {number} offsetMs What the node adds to the system's wall clock.
   * @returns {Promise<void>}
   */
  async setClockOffset(offsetMs) {
    await this.callApi("PUT", "/v1/node/clock-offset", { offset_ms: offsetMs });
  }

  /**
   * @param {"GET" | "PUT"} method
   * @param {string} path
   * @param {unknown} [body]
   * @returns {Promise<Response>} A response with a status of 2xx.
   */
  async callApi(method, path, body) {
    /** @type {(name: string) => Promise<string>} */
    const readValue = async (name) => (await readFile(join(this.dataDirectory, name), "utf8")).trim();
    const response = await fetch(`${await readValue("api-url")}${path}`, {
      method,
      headers: { authorization: `Bearer ${await readValue("api-token")}`, "content-type": "application/json" },
      body: JSON.stringify(body),
    });
    if (!response.ok) throw new Error(`${method} ${path} failed with status ${response.status}`);
    return response;
  }

  /** @returns {Promise<void>} */
  async createBackup() {
    await this.killNode();
    await cp(this.dataDirectory, `${this.dataDirectory}-backup`, { recursive: true });
    await this.startNode();
  }

  /** @returns {Promise<void>} */
  async restoreBackup() {
    await this.killNode();
    await rm(this.dataDirectory, { recursive: true });
    await rename(`${this.dataDirectory}-backup`, this.dataDirectory);
    await this.startNode();
  }

  /**
   * @param {string} line Arguments, separated by spaces.
   * @returns {Promise<string>}
   */
  runLine(line) {
    return runCommand(...line.split(" "), getDataOption(this.#id));
  }

  /**
   * @param {string} line
   * @returns {Promise<any>}
   */
  async runJson(line) {
    return JSON.parse(await this.runLine(`${line} --json`));
  }

  /**
   * @param {(status: import("../common/http.js").Schemas["Status"]) => boolean} isExpected
   * @returns {Promise<void>}
   */
  waitForStatus(isExpected) {
    return waitUntil(async () => isExpected(await this.runJson("status")));
  }

  /**
   * Runs `sleep`, and repeats it after a wake if the node is still a voter. On a loaded machine the suspension can exceed
   * its timeout of 5 s, or another voter can be suspended for silence first.
   * @returns {Promise<void>}
   */
  suspendVoter() {
    return waitUntil(() =>
      this.runLine("sleep").then(
        () => true,
        async (error) => {
          if (!error.stdout?.includes("asleep but still a voter")) throw error;
          await this.runLine("wake");
          return false;
        },
      ),
    );
  }

  /** @returns {Promise<Page>} */
  async openWallet() {
    const page = await openPage(await this.runLine("wallet"), { hasTouch: true });
    this.#context.after(() => page.context().close());
    return page;
  }
}

/**
 * @template {string} Name
 * @param {TestContext} context
 * @param {Name[]} names The first founds the group, with a credit limit of 200.00.
 * @param {string} [transport]
 * @returns {Promise<Record<Name, Device>>} The members, once they all vote.
 */
export async function formGroup(context, names, transport) {
  transport ??= await startRadio("--loss=0");
  /** @type {[Name, Device][]} */
  const members = [];
  for (const name of names) {
    const device = await Device.createDevice(context, transport);
    const invite = await members[0]?.[1].runLine("invite");
    await device.runLine(`${invite ? `join ${invite}` : "create Camp --credit-limit=200"} --name=${name}`);
    members.push([name, device]);
  }
  for (const [, device] of members)
    await device.waitForStatus((status) => status.voter_count === names.length && status.phase === "voting");
  return /** @type {Record<Name, Device>} */ (Object.fromEntries(members));
}

/**
 * @param {TestContext} context
 * @param {string[]} ticketValues The tickets of the customer, who has not visited the stall.
 * @param {string[]} currencyOptions
 * @returns {Promise<{till: Device, customer: Device, code: string, addDevice: () => Promise<Device>,
 *   issueCode: (...options: string[]) => Promise<string>}>}
 */
export async function openStall(context, ticketValues = ["50"], currencyOptions = []) {
  const [transport, { issueCode }] = [await startRadio("--loss=0"), await createIssuer()];
  const addDevice = () => Device.createDevice(context, transport);
  const [till, customer] = [await addDevice(), await addDevice()];
  await till.runLine(`stall open ${await issueCode("vendor", "Tacos", "--draw-limit=100", ...currencyOptions)}`);
  const tickets = await Promise.all(ticketValues.map((value) => issueCode("ticket", value, ...currencyOptions)));
  for (const ticket of tickets) await customer.runLine(`ticket add ${ticket}`);
  return {
    till,
    customer,
    code: await till.runLine("invite --stall"),
    addDevice,
    issueCode,
  };
}

/**
 * Like `openStall`, with a code that makes the customer join the stall.
 * @param {TestContext} context
 * @returns {ReturnType<typeof openStall>}
 */
export async function openStallWithLedger(context) {
  const stall = await openStall(context);
  return { ...stall, code: await stall.till.runLine("invite --stall --with-ledger") };
}

/**
 * @param {Page} page
 * @param {string} code A stall's code.
 * @param {string} amount
 * @returns {Promise<void>}
 */
export async function payCode(page, code, amount) {
  await pasteCode(page, "Pay a stall", code);
  await submitForm(page, { Amount: amount });
}

/**
 * @param {Page} page
 * @param {string | RegExp} text
 * @returns {Promise<void>}
 */
export function waitForText(page, text) {
  return page.getByText(text).filter({ visible: true }).first().waitFor();
}

/**
 * @param {Page} page
 * @param {string | RegExp} text
 * @returns {Promise<void>}
 */
export function waitForDialogText(page, text) {
  return page.getByRole("dialog").getByText(text).first().waitFor();
}

/**
 * @param {Page} page Of a stall's staff.
 * @param {string} amount
 * @returns {Promise<string>} The price code, whose dialog stays open.
 */
export async function showPriceCode(page, amount) {
  await clickButton(page, "Charge");
  await submitForm(page, { Amount: amount });
  return page.getByRole("textbox", { name: "Price code" }).inputValue();
}

/**
 * Opens a stall whose second staff device shows a price code of the till. If a loaded machine pauses the till for 2 s, the code is
 * rightly one of a failover stall, and the stall is replaced.
 * @param {TestContext} context
 * @param {string} amount
 * @returns {Promise<Awaited<ReturnType<typeof openStall>> &
 *   {staff: Device, page: Page, priceCode: string, joinDurationMs: number}>}
 */
export async function showTillPriceCode(context, amount) {
  for (let attemptCount = 0; attemptCount < MAX_STALL_COUNT; attemptCount++) {
    const stall = await openStall(context);
    const [staff, joinStartMs] = [await stall.addDevice(), performance.now()];
    await staff.runLine(`join ${await stall.till.runLine("invite")} --name=Sam`);
    const [joinDurationMs, page] = [performance.now() - joinStartMs, await staff.openWallet()];
    const priceCode = await showPriceCode(page, amount);
    if ((await staff.runJson("groups")).groups.length === 1)
      return { ...stall, staff, page, priceCode, joinDurationMs };
    context.diagnostic("the till was paused, so the stall is replaced");
  }
  throw new Error(`each of ${MAX_STALL_COUNT} stalls failed over beside its running till`);
}

/**
 * Buys for 1.00, and then for `amount`. The customer signs that purchase, and the till is isolated before it gets it.
 * @param {Device} till
 * @param {Device} customer With one ticket.
 * @param {string} code
 * @param {string} amount
 * @returns {Promise<void>}
 */
export async function startUnansweredPurchase(till, customer, code, amount) {
  await customer.runLine(`buy ${code} 1`);
  const ticketsBefore = await customer.runLine("ticket list");
  customer.maxSentBytes = MAX_QUERY_BYTES;
  await customer.runLine(`buy ${code} ${amount} --no-wait --lapse-after=600`);
  await waitUntil(async () => (await customer.runLine("ticket list")) !== ticketsBefore);
  [till.isIsolated, customer.maxSentBytes] = [true, Infinity];
}

/**
 * @param {() => Promise<boolean>} isSatisfied
 * @returns {Promise<void>}
 */
export async function waitUntil(isSatisfied) {
  const signal = AbortSignal.timeout(TIMEOUT_MS);
  while (!(await isSatisfied())) {
    if (signal.aborted) throw new Error(`the condition is false after ${TIMEOUT_MS} ms: ${isSatisfied}`);
    await setTimeout(POLL_INTERVAL_MS);
  }
}

/**
 * @param {Device} device
 * @returns {Promise<number>} The position of the newest transfer in its history.
 */
export async function findLastPayment(device) {
  /** @type {import("../common/http.js").Schemas["EntryPage"]} */
  const { entries } = await device.runJson("history");
  return Math.max(...entries.filter(({ kind }) => kind === "transfer").map(({ position }) => position));
}
