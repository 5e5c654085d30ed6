// One group's live state, and the requests that change it.

import { formatMoney } from "../common/format.js";
import { fetchJson, fetchOptionalJson, sendRequest, waitForDelay } from "../common/http.js";
import { completeRefundedAmount, EntryFeed } from "./entry-feed.js";
import { ExpenseDetails } from "./expense-details.js";
import { renderQrCode } from "./qr-code.js";
import { getState } from "./states.js";
import { fetchTickets, sumRemainders } from "./tickets.js";
import { fetchPurchases } from "./visit.js";

/** @import { Schemas } from "../common/http.js" */
/** @import { Submission } from "./states.js" */
/** @import { TicketList } from "./tickets.js" */

/** Other members' balances and the list of missing voters change with no line on the stream. */
export const POLL_INTERVAL_MS = 2000;
/** Twice the time for which a wake keeps the radio on if no member answers. */
const LEFT_WAKE_INTERVAL_MS = 20_000;
const MIN_REFRESH_INTERVAL_MS = 100;
export const MAX_PAGE_SIZE = 1000;
/** `AccountLabel::NO_ACCOUNT`: a customer that holds no ledger. Its key is that of its first ticket. */
const NO_ACCOUNT_ID = 2 ** 32 - 1;
const STREAM_LOCK = "huddle-stream";
const ENDED_PHASES = ["left", "expelled", "dissolved", "halted", "archived", "join_withdrawn"];

/**
 * @param {Schemas["Status"]["phase"]} phase
 * @returns {boolean} Whether a device in `phase` has an open account and is not leaving.
 */
export function isOpenPhase(phase) {
  return ![...ENDED_PHASES, "joining", "leaving"].includes(phase);
}

/**
 * @param {Schemas["Status"][]} groups
 * @param {string} groupId
 * @returns {Schemas["Status"] | undefined} The stall among `groups` that replaces `groupId`, if this device is of its staff.
 *   Another till's stall does not replace one in which this till still takes payments.
 */
export function findReplacement(groups, groupId) {
  const isTill = (/** @type {Schemas["Status"]} */ { stall, key }) => stall?.till === key;
  const status = groups.find(({ group_id: id }) => id === groupId);
  const isWorkingTill =
    status?.phase === "voting" && status.needed_voter_count === 0 && (isTill(status) || status.voters.length === 1);
  return groups.find(
    (other) => !other.is_customer && other.stall?.previous_group === groupId && (isTill(other) || !isWorkingTill),
  );
}

/**
 * @param {Schemas["Status"][]} groups
 * @param {Schemas["Status"]} status
 * @returns {Schemas["Status"] | undefined} The latest of `groups` that continues the kitty of `status`, even if it has ended.
 *   A group that this device shares with nobody yields to another of its generation, and to one that it has joined since.
 */
export function findSuccessor(groups, status) {
  /** @type {(status: Schemas["Status"]) => number} */
  const getRank = ({ continuation }) => {
    if (!continuation) return 0;
    const { generation, is_unshared: isUnshared, superseding_generation: supersedingGeneration } = continuation;
    return 512 * (supersedingGeneration ?? generation) + (isUnshared ? 0 : 256) + generation;
  };
  const firstGroupId = status.continuation?.first_group_prefix ?? status.group_id;
  return groups
    .filter((other) => other.continuation && firstGroupId.startsWith(other.continuation.first_group_prefix))
    .filter((other) => other.phase !== "join_withdrawn" && other.fault?.code !== "join_rejected")
    .filter((other) => getRank(other) > getRank(status))
    .sort((left, right) => getRank(right) - getRank(left))[0];
}

/**
 * @param {Schemas["Status"]} status
 * @returns {string} The id of the stall whose code the customers of this one scan.
 */
export function getOriginId({ group_id: groupId, stall }) {
  return stall?.failover_for ?? groupId;
}

/**
 * @param {Schemas["MemberView"]} member
 * @returns {boolean} Whether `member` can pay and be paid.
 */
export function isOpenMember({ state }) {
  return state !== "left" && state !== "expelled";
}

/**
 * @param {Schemas["EntryView"]} entry
 * @returns {boolean} Whether `entry` is an applied payment that is not a refund.
 */
export function isOriginalPayment({ kind, result, refunded_position: refundedPosition }) {
  return kind === "transfer" && result === "applied" && typeof refundedPosition !== "number";
}

/**
 * @param {Schemas["Request"]} request
 * @returns {number | undefined} The position of the payment request that `request` pays or cancels.
 */
export function getAnsweredPosition(request) {
  if ("pay_request" in request) return request.pay_request.position;
  return "cancel_request" in request ? request.cancel_request.position : undefined;
}

/** Dispatches `change` after each refresh. */
export class Group extends EventTarget {
  /** @type {Schemas["Balance"]} */
  balance = { final: 0, pending_outgoing: 0, spendable: 0, is_current: false };
  /** @type {Schemas["MemberView"][]} */
  members = [];
  hasAllMembers = false;
  /** @type {TicketList} This device's tickets that the group accepts. */
  ticketList = { tickets: [] };
  /** @type {{text: string, imageUrl: string, epoch: number} | undefined} The code that a stall's hosts show. */
  stallCode;
  /** @type {Schemas["Status"] | undefined} The stall on this device that replaces this one. */
  replacement;
  /** @type {Group[]} This stall, and those that serve the same printed code: its origin and the failover stalls. */
  counters = [this];
  /** @type {Group[]} The vendor's other stalls of whose staff this device is. An earlier printed code may still sell there. */
  otherStalls = [];
  /** What is left of the top-ups at the other stalls of `purchases`. */
  otherTopUps = 0;
  /** @type {Schemas["Status"] | undefined} The kitty on this device that continues this one. */
  successor;
  /** @type {Schemas["DebtsView"] | undefined} Absent at a stall, unless its members share expenses. */
  debts;
  /** @type {Schemas["Status"] | undefined} A kitty on this device that this one continues. */
  predecessor;
  expenseDetails = new ExpenseDetails();
  /** @type {Map<string, Submission>} The submissions that no entry describes: the pending ones, and those given up. */
  submissions = new Map();
  /** @type {Set<string>} The submissions that this screen has sent or listed as pending, and not yet listed as final. */
  unconfirmedIds = new Set();
  /** @type {Schemas["EntryView"][]} The sales that arrived after their deadline, and are neither accepted nor refunded. */
  lateSales = [];
  /** @type {Schemas["PurchaseView"][]} The latest purchases at a visited stall, newest first. */
  purchases = [];
  /** @type {Schemas["ForkProofView"][]} */
  forkProofs = [];
  /** @type {Schemas["PaymentRequestView"][]} */
  requests = [];
  /** @type {Map<number, Schemas["PaymentRequestView"] | undefined>} The requests that rows show or answer, as first fetched. */
  answeredRequests = new Map();
  /** @type {Map<number, Schemas["EntryView"] | undefined>} The payments that `submissions` refund, as first fetched. */
  refundedPayments = new Map();

  /** @type {Map<string, Submission>} The submissions whose entries are voids, which state no amount or payee. */
  #voidedSubmissions = new Map();
  #requestRefresh = () => {};
  /** @type {AbortSignal | undefined} Aborts once this screen must close its stream. */
  #streamSignal;

  /**
   * @param {Schemas["Status"]} status
   * @param {Schemas["SubmissionView"]} [initialSubmission] The submission that opened this screen.
   */
  constructor(status, initialSubmission) {
    super();
    this.initialSubmission = initialSubmission;
    this.status = status;
    this.path = `/v1/groups/${status.group_id}`;
    this.history = new EntryFeed(`${this.path}/entries`, () => this.#requestRefresh(), { isSparse: false });
    this.sales = new EntryFeed(`${this.path}/sales`, () => this.#requestRefresh(), { isSparse: true });
  }

  /**
   * Keeps the state current until `signal` aborts.
   * @param {AbortSignal} signal
   * @param {(error: unknown) => void} onError
   * @returns {Promise<void>}
   */
  async followUpdates(signal, onError) {
    void this.#shareStream(signal);
    // A stall's customer and a member that has left fetch later refunds, and the dissolution, only on request.
    if (this.status.is_visit && !this.initialSubmission) await this.sendCommand("wake").catch(onError);
    let wakeTimeMs = 0;
    while (!signal.aborted) {
      if (
        !this.status.is_visit &&
        this.status.phase === "left" &&
        performance.now() >= wakeTimeMs &&
        !document.hidden
      ) {
        wakeTimeMs = performance.now() + LEFT_WAKE_INTERVAL_MS;
        await this.sendCommand("wake").catch(onError);
      }
      const refreshRequest = new Promise((resolve) => (this.#requestRefresh = () => resolve(undefined)));
      await this.#loadState().then(
        () => signal.aborted || this.listVendorStalls().forEach((each) => each.dispatchEvent(new Event("change"))),
        (error) => signal.aborted || onError(error),
      );
      await waitForDelay(MIN_REFRESH_INTERVAL_MS);
      await Promise.race([refreshRequest, waitForDelay(POLL_INTERVAL_MS)]);
    }
  }

  /**
   * A browser has six connections to the node for all tabs, so only the newest screen holds a stream. The others poll.
   * @param {AbortSignal} signal
   * @returns {Promise<void>}
   */
  async #shareStream(signal) {
    for (let isNewest = true; !signal.aborted; isNewest = false) {
      const lockLoss = new AbortController();
      const followStream = () => this.#followStream(AbortSignal.any([signal, lockLoss.signal]));
      await navigator.locks
        .request(STREAM_LOCK, isNewest ? { steal: true } : { signal }, followStream)
        .catch(() => lockLoss.abort());
    }
  }

  /**
   * @param {AbortSignal} signal
   * @returns {Promise<void>}
   */
  async #followStream(signal) {
    this.#streamSignal = signal;
    while (!signal.aborted) {
      try {
        const query = `scope=${this.isStaff() ? "all" : "own"}&cursor=${this.status.log_head.length}`;
        const { body } = await sendRequest(`${this.path}/stream?${query}`, { signal });
        await body?.pipeTo(new WritableStream({ write: () => this.#requestRefresh() }));
      } catch {
        // The refresh reports the cause if it persists.
        this.#requestRefresh();
      }
      await waitForDelay(POLL_INTERVAL_MS);
    }
  }

  /** @returns {Promise<void>} */
  async #loadActivity() {
    // Submissions are read before entries, so one that becomes final in between is in both lists, not in neither.
    await this.#loadSubmissions();
    await this.history.loadEntries();
    for (const entry of this.history.entries) this.submissions.delete(entry.submission_id ?? "");
    await this.#loadVoidedSubmissions();
    for (const { id, state } of this.submissions.values()) if (state === "pending") this.unconfirmedIds.add(id);
  }

  /** @returns {Promise<void>} */
  async #loadState() {
    await this.#loadActivity();
    this.status = await fetchJson("GET", this.path);
    const previousBalance = this.balance.final;
    this.balance = await fetchJson("GET", `${this.path}/balance`);
    // A payment that the balance already includes must not be listed as pending.
    if (this.unconfirmedIds.size > 0 && this.balance.final !== previousBalance) await this.#loadActivity();
    await this.#loadMembers();
    this.requests = await fetchJson("GET", `${this.path}/requests`);
    this.forkProofs = await fetchJson("GET", `${this.path}/fork-proofs`);
    if (this.status.is_visit || (this.status.stall && !this.isOpen())) await this.#loadPurchases();
    this.ticketList = await fetchTickets(this.status.settings);
    await this.#loadReferences();
    if (this.#isKitty()) await this.#loadKitty();
    if (this.isStaff()) await this.#loadStall();
    for (const entry of this.history.entries) this.unconfirmedIds.delete(entry.submission_id ?? "");
  }

  /**
   * A stall's archived accounts are its past customers, whom no screen lists.
   * @returns {Promise<void>}
   */
  async #loadMembers() {
    /** @type {Schemas["AccountList"]} */
    const list = this.status.stall
      ? { accounts: await fetchJson("GET", `${this.path}/members`), missing_ids: [] }
      : await fetchJson("GET", `${this.path}/accounts`);
    this.members = list.accounts;
    this.hasAllMembers = list.missing_ids.length === 0 && this.status.is_current;
  }

  /**
   * Another client may have submitted any position, so a failed read only leaves a row without its details.
   * @returns {Promise<void>}
   */
  async #loadReferences() {
    const requests = [...this.submissions.values()].map(({ request }) => request);
    const applied = this.history.entries.filter(({ kind, result }) => kind === "request" && result === "applied");
    for (const position of [
      ...requests.map(getAnsweredPosition),
      ...this.history.entries.map((each) => each.request_position),
      ...applied.map((each) => each.position),
    ]) {
      if (typeof position === "number" && !this.answeredRequests.get(position))
        this.answeredRequests.set(
          position,
          await fetchJson("GET", `${this.path}/requests/${position}`).catch(() => undefined),
        );
    }
    for (const request of requests) {
      if ("refund" in request && !this.refundedPayments.get(request.refund.position))
        this.refundedPayments.set(
          request.refund.position,
          await this.fetchEntry(request.refund.position).catch(() => undefined),
        );
    }
  }

  /** @returns {boolean} False at a stall without expenses, whose debts would list every past customer. */
  #isKitty() {
    const { is_customer: isCustomer, stall, settings } = this.status;
    const hasExpenses = this.requests.some((request) => request.is_expense);
    const canShare = !stall || Boolean(settings.can_ticket_holders_vote || hasExpenses || this.debts);
    return !isCustomer && !this.isVendorStaff() && canShare;
  }

  /** @returns {Promise<void>} */
  async #loadKitty() {
    this.debts = await fetchJson("GET", `${this.path}/debts`);
    /** @type {Schemas["GroupList"]} */
    const { groups } = await fetchJson("GET", "/v1/groups");
    this.successor = findSuccessor(groups, this.status);
    this.predecessor = groups.find((other) => findSuccessor([this.status], other));
    await this.expenseDetails.loadDetails(this);
  }

  /** @returns {Promise<void>} */
  async #loadPurchases() {
    this.purchases = await fetchPurchases(this.status.group_id);
    let sum = 0;
    for (const id of new Set(this.purchases.map((purchase) => purchase.group_id))) {
      if (id === this.status.group_id) continue;
      /** @type {Schemas["Status"] | undefined} */
      const status = await fetchOptionalJson(`/v1/groups/${id}`);
      if (status?.is_visit && getOriginId(status) === getOriginId(this.status))
        sum += (await fetchJson("GET", `/v1/groups/${id}/balance`)).spendable;
    }
    this.otherTopUps = sum;
  }

  /** @returns {Group[]} */
  listVendorStalls() {
    return [...this.counters, ...this.otherStalls];
  }

  /** @returns {Promise<void>} */
  async #loadStall() {
    await this.#loadSales();
    /** @type {Schemas["GroupList"]} */
    const { groups } = await fetchJson("GET", "/v1/groups");
    this.replacement = findReplacement(groups, this.status.group_id);
    for (const status of groups) {
      const isOfVendor = this.isVendorStaff() && status.stall?.vendor === this.status.stall?.vendor;
      const isCounter = getOriginId(status) === getOriginId(this.status);
      if (!status.is_customer && (isCounter || (isOfVendor && isOpenPhase(status.phase))))
        await this.loadCounter(status);
    }
    const isRunning = (/** @type {Group} */ each) =>
      groups.some((status) => status.group_id === each.status.group_id && isOpenPhase(status.phase));
    this.otherStalls = this.otherStalls.filter(isRunning);
    const origin = this.counters.find((each) => !each.status.stall?.failover_for && each.isOpen()) ?? this;
    const { epoch } = origin.status;
    if (!this.isOpen() || !this.isHost() || this.replacement || this.isClosing()) this.stallCode = undefined;
    else if (this.stallCode?.epoch !== epoch) {
      /** @type {Schemas["InviteView"]} */
      const { invite } = await fetchJson("POST", `${origin.path}/stall-code`);
      this.stallCode = { text: invite, imageUrl: await renderQrCode(invite), epoch };
    }
  }

  /** @returns {Promise<void>} */
  async #loadSales() {
    await this.sales.loadEntries();
    this.lateSales = await fetchJson("GET", `${this.path}/late-sales`);
  }

  /**
   * Adds the stall of `status` to `counters` or `otherStalls`, or reads its sales again.
   * @param {Schemas["Status"]} status
   * @returns {Promise<Group>}
   */
  async loadCounter(status) {
    const stalls = getOriginId(status) === getOriginId(this.status) ? this.counters : this.otherStalls;
    const counter = stalls.find((each) => each.status.group_id === status.group_id) ?? new Group(status);
    if (counter === this) return counter;
    if (!stalls.includes(counter)) stalls.push(counter);
    counter.status = status;
    counter.#requestRefresh = () => this.#requestRefresh();
    // A browser has too few connections for a stream of every earlier stall.
    if (stalls === this.counters && this.#streamSignal && counter.#streamSignal !== this.#streamSignal)
      void counter.#followStream(this.#streamSignal);
    await counter.#loadActivity();
    await counter.#loadMembers();
    await counter.#loadReferences();
    await counter.#loadSales();
    return counter;
  }

  /** @returns {Promise<void>} */
  async #loadSubmissions() {
    /** @type {Schemas["SubmissionView"][]} */
    const submissions = [];
    // In the order of a submission's states, so that one which changes in between is not missed.
    for (const state of ["pending", "withdrawn", "failed"])
      submissions.push(...(await fetchJson("GET", `${this.path}/submissions?state=${state}`)));
    this.submissions = new Map(submissions.map((each) => [each.id, { ...each, state: getState(each) }]));
  }

  /** @returns {Promise<void>} */
  async #loadVoidedSubmissions() {
    for (const { kind, submission_id: id, position, unix_time_ms: timeMs } of this.history.entries.toReversed()) {
      if (kind !== "void" || !id) continue;
      /** @type {Submission} */
      const submission = this.#voidedSubmissions.get(id) ?? {
        failed_at_ms: timeMs,
        failed_at_log_length: position,
        ...(await fetchJson("GET", `${this.path}/submissions/${id}`)),
      };
      this.#voidedSubmissions.set(id, submission);
      this.submissions.set(id, submission);
    }
  }

  /**
   * @param {number} position Of an entry of this account, or of any entry if this device is of the staff.
   * @returns {Promise<Schemas["EntryView"] | undefined>} Nothing if the node has yet to fetch the entry or its refunds.
   */
  async fetchEntry(position) {
    const path = `${this.path}/entries?scope=${this.isStaff() ? "all" : "own"}`;
    /** @type {Schemas["EntryPage"] | undefined} */
    let page = await fetchOptionalJson(`${path}&cursor=${position}&limit=1`);
    const entry = page?.entries.find((each) => each.position === position);
    if (!entry || !isOriginalPayment(entry) || typeof entry.refunded_amount === "number") return entry;
    const laterEntries = [];
    while (page && page.entries.length > 0) {
      laterEntries.push(...page.entries);
      page = await fetchOptionalJson(`${path}&cursor=${page.next_cursor}&limit=${MAX_PAGE_SIZE}`);
    }
    completeRefundedAmount(entry, laterEntries);
    return page && entry;
  }

  /**
   * @param {string} id
   * @param {Schemas["Request"]} request
   * @param {string[]} names The names by which the user selected its accounts.
   * @returns {Promise<void>}
   */
  async submitRequest(id, request, names = []) {
    this.unconfirmedIds.add(id);
    const query = new URLSearchParams(names.map((name) => ["by_name", name]));
    await fetchJson("PUT", `${this.path}/submissions/${id}${query.size > 0 ? `?${query}` : ""}`, request);
    this.#requestRefresh();
  }

  /**
   * @param {"sleep" | "wake" | "leave" | `late-sales/${number}/accept`} command
   * @returns {Promise<void>}
   */
  async sendCommand(command) {
    await fetchJson("POST", `${this.path}/${command}`);
    this.#requestRefresh();
  }

  /** @returns {Schemas["MemberView"] | undefined} */
  findOwnMember() {
    return this.members.find((member) => member.key === this.status.key);
  }

  /** @returns {boolean} */
  isHost() {
    return this.findOwnMember()?.is_host ?? false;
  }

  /** @returns {boolean} Whether this is a stall that this device joined by invite or opened. */
  isStaff() {
    return Boolean(this.status.stall) && !this.status.is_customer;
  }

  /** @returns {boolean} Whether this device is of the staff of a stall with a vendor identity. */
  isVendorStaff() {
    return this.isStaff() && Boolean(this.status.stall?.vendor);
  }

  /** @returns {number} What this device has left on the tickets that the group accepts. */
  getTicketRemainder() {
    return sumRemainders(this.ticketList.tickets);
  }

  /** @returns {number} The most that a new payment can be. */
  getSpendable() {
    return this.balance.spendable + this.getTicketRemainder();
  }

  /** @returns {Schemas["MemberView"][]} The members that can pay and be paid, by name. */
  listOpenMembers() {
    return this.members.filter(isOpenMember).sort((left, right) => left.name.localeCompare(right.name));
  }

  /** @returns {Schemas["MemberView"][]} The other members that can pay and be paid. */
  listOtherMembers() {
    return this.listOpenMembers().filter((member) => member.key !== this.status.key);
  }

  /** @returns {boolean} Whether the other voters that are present form no quorum of the roster that a sleep leaves. */
  isNeededForQuorum() {
    const { key, voters, missing_voters: missingVoters, settings } = this.status;
    const absentKeys = [...missingVoters, ...this.members.filter((member) => member.is_asleep)].map((each) => each.key);
    const presentCount = voters.filter((voter) => voter !== key && !absentKeys.includes(voter)).length;
    const retainedCount = Math.min(voters.length, settings.min_voters ?? 0);
    return voters.includes(key) && 3 * presentCount <= 2 * retainedCount;
  }

  /** @returns {boolean} Whether this account has joined and can still submit. */
  isOpen() {
    return isOpenPhase(this.status.phase);
  }

  /** @returns {boolean} Whether this device has asked to dissolve the group, and that is pending. */
  isClosing() {
    return [...this.submissions.values()].some(({ state, request }) => state === "pending" && "dissolve" in request);
  }

  /**
   * @param {number} position
   * @returns {string | number} A key that differs among the stalls of a vendor, each of which has its own positions.
   */
  getRowKey(position) {
    return this.status.stall?.vendor ? `${this.status.group_id}-${position}` : position;
  }

  /** @returns {boolean} Whether this device no longer takes part. */
  hasEnded() {
    return ENDED_PHASES.includes(this.status.phase);
  }

  /**
   * Returns the display name, with the account id unless the name is unique and cannot be mistaken for such a label.
   * @param {{id: number, name: string, key?: string | null} | null | undefined} account
   * @returns {string}
   */
  formatAccount(account) {
    if (!account) return "a former member";
    const { stall, settings } = this.status;
    if (stall && account.id === 0 && (stall.vendor || !account.name)) return settings.name ?? "";
    if (account.id === NO_ACCOUNT_ID) return `Customer ${account.name || (account.key?.slice(0, 6) ?? "")}`;
    if (stall && !account.name) return `Customer ${account.id}`;
    /** @type {(name: string) => string} */
    const normalizeName = (name) =>
      name
        .normalize("NFKD")
        .toLowerCase()
        .replace(/[^\p{L}\p{N}]/gu, "");
    const name = normalizeName(account.name);
    const isShared = this.members.some((member) => member.id !== account.id && normalizeName(member.name) === name);
    return isShared || !name || account.name.includes("@") ? `${account.name} @${account.id}`.trim() : account.name;
  }

  /**
   * @param {string} key
   * @returns {string}
   */
  formatKey(key) {
    // A customer pays before it has fetched the members.
    const till = key === this.status.stall?.till ? { id: 0, name: "" } : undefined;
    return this.formatAccount(this.members.find((member) => member.key === key) ?? till);
  }

  /**
   * @param {number} amount
   * @returns {string}
   */
  formatMoney(amount) {
    return formatMoney(amount, this.status.settings);
  }
}
