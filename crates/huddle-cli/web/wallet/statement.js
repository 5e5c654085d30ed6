// Dissolution, statements and receipts.

import { createButton, createElement } from "../common/dom.js";
import { formatCount, formatError, formatList, quoteMemo } from "../common/format.js";
import { fetchJson, sendRequest, waitForDelay } from "../common/http.js";
import { createNotice, createRow, createSection, saveFile } from "./components.js";
import {
  createExpenseRow,
  createOmissionSection,
  createPaymentRows,
  describeScope,
  formatParty,
  hasSeveralGroups,
} from "./debts.js";
import { createAlert, createField, loadDialog, openForm, runAction } from "./dialog.js";
import { getOriginId, Group, isOpenPhase } from "./group.js";
import { isAway, openSubmissionForm } from "./payments.js";
import { createPendingRefundNotice } from "./stall.js";

/** @import { Schemas } from "../common/http.js" */

/** A new payment has no receipt until the group has certified a later checkpoint. */
const RECEIPT_RETRY_COUNT = 20;
const MAX_LISTED_NAMES = 8;
const REFRESH_POLL_INTERVAL_MS = 200;
/** @type {Parameters<typeof createNotice>[0]} */
const UNCLOSED_STALL_NOTICE = {
  tone: "pending",
  icon: "warning",
  title: "The earlier statement is not closed",
  text: "It lacks any sale that this device has missed. Also hand in that of the stall’s till, or of its other staff if the till is lost.",
};

/**
 * @param {Group} group
 * @returns {Promise<void>}
 */
export async function openDissolveForm(group) {
  const [title, submitLabel, hostText] = group.status.stall
    ? [
        "Close the stall",
        "Close the stall",
        "It takes no more payments or refunds. You get a statement for the operator.",
      ]
    : ["Dissolve the group", "Dissolve", "This ends the group for every member, and shows who pays whom."];
  const text = group.isHost()
    ? `${hostText} This cannot be undone.`
    : `You are not a host, so this is one vote. The group ends for good once over two thirds of the voting members agree: now ${group.status.quorum}, and fewer if some leave, sleep or go out of range.`;
  // `group.requests` lacks the requests between other members.
  const unpaidTotal = group.status.stall ? 0 : sumUnpaidShares(await fetchJson("GET", `${group.path}/statement`));
  const subject = unpaidTotal > 0 ? `Unpaid requests of ${group.formatMoney(unpaidTotal)}` : "Unpaid requests";
  const expenseText = group.debts?.expenses.length ? " Open shares of expenses count toward who pays whom." : "";
  const warning =
    !group.isVendorStaff() && createElement("p", {}, `${subject} can no longer be paid here.${expenseText}`);
  const absentMembers = group.status.stall ? [] : group.listOpenMembers().filter((member) => isAway(group, member));
  const absentNames = absentMembers.map((member) => group.formatAccount(member));
  const absenceText = `Asleep or away: ${formatList(absentNames, MAX_LISTED_NAMES)}. What they have entered and not sent will never count.`;
  const fields = [createElement("p", {}, text), absentNames.length > 0 && createElement("p", {}, absenceText), warning];
  if (group.isVendorStaff())
    openForm({
      title,
      fields: [...fields, createPendingRefundNotice(group)],
      submitLabel,
      submit: () => closeStalls(group),
    });
  else openSubmissionForm(group, { title, fields, submitLabel }, () => ({ dissolve: {} }));
}

/**
 * Closes the counters of `group`, and the stalls that it replaces. A lost till that returns then closes too, and sells no more.
 * @param {Group} group
 * @returns {Promise<void>}
 */
async function closeStalls(group) {
  /** @type {Schemas["GroupList"]} */
  const { groups } = await fetchJson("GET", "/v1/groups");
  /** @type {string[]} */
  const previousIds = await fetchJson("GET", `${group.path}/previous-stalls`);
  const originIds = [getOriginId(group.status), ...previousIds];
  for (const status of groups) {
    if (status.is_customer || !isOpenPhase(status.phase) || !originIds.includes(getOriginId(status))) continue;
    const counter = group.counters.find((each) => each.status.group_id === status.group_id) ?? new Group(status);
    if (counter.isClosing()) continue;
    await counter
      .submitRequest(`${status.new_id_prefix ?? ""}${crypto.randomUUID()}`, { dissolve: {} })
      .catch((error) => {
        if (error?.code !== "dissolved") throw error;
      });
  }
}

/**
 * @param {Schemas["StatementView"]} statement
 * @returns {Schemas["PaymentRequestView"][]} The unpaid requests that do not count toward who pays whom.
 */
function listPlainRequests(statement) {
  return statement.unpaid_requests.filter((request) => !request.is_expense);
}

/**
 * @param {Schemas["StatementView"]} statement
 * @param {(payeeId: number, debtorId: number) => boolean} isCounted
 * @returns {number}
 */
function sumUnpaidShares(statement, isCounted = () => true) {
  return listPlainRequests(statement)
    .flatMap(({ payee, shares }) => shares.filter(({ debtor }) => isCounted(payee.id, debtor.id)))
    .reduce((sum, share) => sum + share.amount, 0);
}

/**
 * @param {Group} group
 * @returns {Promise<void>}
 */
export function openStatementDialog(group) {
  return loadDialog("Statement", async () => {
    /** @type {Schemas["StatementView"]} */
    const statement = await fetchJson("GET", `${group.path}/statement`);
    if (hasSeveralGroups(statement.debts))
      return createKittyStatement(group, await fetchJson("GET", `${group.path}/debts`));
    const missingCount = statement.missing_account_count;
    const total = createElement("p", { hidden: true });
    const save = () => saveAndRecordStatement(group.status.group_id, statement);
    return [
      createNotice(
        statement.is_closed
          ? { tone: "final", icon: "lock", title: "Closing statement", text: "The group has certified these amounts." }
          : { tone: "pending", icon: "clock", title: "Not closed", text: "Later payments will change these amounts." },
      ),
      total,
      group.status.pending_count > 0 &&
        createElement("p", {}, "Your pending payments and expenses are not included. The Debts tab shows them."),
      ...createSection("Who pays whom", createStatementPaymentRows(group, statement)),
      ...createSection("Expenses", statement.debts?.expenses.map((each) => createExpenseRow(group, each, false)) ?? []),
      ...createOmissionSection(group, statement.debts),
      ...createSection("Unpaid requests, not counted above", createUnpaidRows(group, statement)),
      ...createSection("Balances", createBalanceRows(group, statement)),
      missingCount > 0 &&
        createElement("small", {}, `This device lacks ${formatCount(missingCount, "archived account")}.`),
      (statement.missing_sale_count ?? 0) > 0 &&
        createElement("small", {}, `This device lacks ${formatCount(statement.missing_sale_count ?? 0, "sale")}.`),
      createButton("Save the statement", () => runAction("Statement", save), "primary"),
      group.isVendorStaff() && createButton("Answer the operator’s challenge", () => openChallengeForm(group)),
      ...(await createEarlierStatementControls(group, statement, total)),
    ];
  });
}

/**
 * The payments of one group of a continued kitty settle nothing, so this shows and saves the sum.
 * @param {Group} group
 * @param {Schemas["DebtsView"]} debts
 * @returns {(Element | false)[]}
 */
function createKittyStatement(group, debts) {
  const title = debts.is_provisional ? "Not final" : "Closing statement";
  const text = describeScope(group, debts);
  const lines = debts.payments.map(
    ({ payer, payee, amount }) =>
      `${formatParty(group, payer)} pays ${formatParty(group, payee)} ${group.formatMoney(amount)}`,
  );
  const summary = [`${group.status.settings.name}: ${title}`, text, "", ...lines, ""].join("\n");
  const statementButtons = debts.groups.map(({ group_id: groupId }) => {
    const save = async () => saveStatement(groupId, await fetchJson("GET", `/v1/groups/${groupId}/statement`));
    return createButton(`Save the statement of ${groupId.slice(0, 8)}`, () => runAction("Statement", save));
  });
  return [
    createNotice({
      title,
      text,
      ...(debts.is_provisional ? { tone: "pending", icon: "clock" } : { tone: "final", icon: "lock" }),
    }),
    ...createSection("Who pays whom", createPaymentRows(group, debts, debts.payments)),
    ...createSection(
      "Expenses",
      debts.expenses.map((each) => createExpenseRow(group, each, false)),
    ),
    ...createOmissionSection(group, debts),
    createButton("Save who pays whom", () => saveFile("who-pays-whom.txt", summary), "primary"),
    createElement("p", {}, "The statements of all groups together prove this list: “huddle debts FILE...” sums them."),
    ...statementButtons,
  ];
}

/**
 * @param {Group} group
 * @returns {void}
 */
function openChallengeForm(group) {
  const input = createElement("input", { required: "", autocapitalize: "none", spellcheck: "false" });
  const hint = "The operator sends it after the event. It starts with “huddle-challenge:”.";
  const submit = async () =>
    saveAndRecordStatement(
      group.status.group_id,
      await fetchJson("GET", `${group.path}/statement?challenge=${encodeURIComponent(input.value)}`),
    );
  const fields = [createField("Challenge", input, hint)];
  openForm({ title: "Answer the challenge", fields, submitLabel: "Save the statement", submit });
}

/**
 * Saves a statement and tells the node, which then lets staff delete the stall.
 * @param {string} groupId
 * @param {Schemas["StatementView"]} statement
 * @returns {Promise<void>}
 */
async function saveAndRecordStatement(groupId, statement) {
  saveStatement(groupId, statement);
  const missingCount = (statement.missing_sale_count ?? 0) + statement.missing_account_count;
  const body = JSON.stringify({ log_length: statement.log_length, missing_count: missingCount });
  const headers = { "Content-Type": "application/json" };
  await sendRequest(`/v1/groups/${groupId}/saved-statement`, { method: "PUT", headers, body });
}

/**
 * @param {string} groupId
 * @param {{file: string}} statement
 * @returns {void}
 */
function saveStatement(groupId, statement) {
  saveFile(`statement-${groupId.slice(0, 8)}.json`, statement.file);
}

/**
 * @param {Group} group
 * @param {Schemas["StatementView"]} statement
 * @returns {Element[]} This account's own payments come first.
 */
function createStatementPaymentRows(group, statement) {
  const { payments } = statement.debts ?? statement;
  const unpaidTotal = sumUnpaidShares(statement);
  const evenText =
    unpaidTotal > 0
      ? `Only the unpaid requests below are open: ${group.formatMoney(unpaidTotal)}.`
      : "Nobody owes anything.";
  if (payments.length === 0 && group.status.stall) return [];
  return createPaymentRows(group, statement, payments, evenText);
}

/**
 * @param {Group} group
 * @param {Schemas["StatementView"]} statement
 * @returns {Element[]}
 */
function createUnpaidRows(group, statement) {
  return listPlainRequests(statement).flatMap(({ position, payee, reference, shares }) =>
    shares.map(({ debtor, amount }) =>
      createRow({
        key: `${position}-${debtor.id}`,
        title: `${group.formatAccount(payee)} asked ${group.formatAccount(debtor)}`,
        details: [quoteMemo(reference)],
        aside: [group.formatMoney(amount)],
      }),
    ),
  );
}

/**
 * @param {Group} group
 * @param {Schemas["StatementView"]} statement
 * @returns {Element[]} In a stall, customers with no balance are left out.
 */
function createBalanceRows(group, statement) {
  return statement.balances
    .filter(({ account, balance }) => !group.status.stall || account.id === 0 || balance !== 0)
    .map(({ account, balance, cash_held: cashHeld, owed_by_issuer: owedByIssuer, net: signedNet }) => {
      const shares = statement.debts?.positions.find(({ party }) => party.key === account.key)?.unsigned_shares ?? 0;
      const net = signedNet + shares;
      const debt = `${net < 0 ? "Owes" : "Is owed"} ${group.formatMoney(Math.abs(net))}`;
      const claimedTotal = sumUnpaidShares(statement, (payeeId) => payeeId === account.id);
      const unpaidTotal = sumUnpaidShares(statement, (_, debtorId) => debtorId === account.id);
      const evenText = claimedTotal + unpaidTotal > 0 ? "Open requests" : "Even";
      const outcome = net !== 0 ? debt : owedByIssuer > 0 ? group.formatMoney(owedByIssuer) : evenText;
      const details = [
        shares !== 0 &&
          `${shares < 0 ? "Owes" : "Is owed"} ${group.formatMoney(Math.abs(shares))} in unconfirmed shares`,
        claimedTotal > 0 && `Has asked for ${group.formatMoney(claimedTotal)}, which is unpaid`,
        unpaidTotal > 0 && `Has not paid requests of ${group.formatMoney(unpaidTotal)}`,
        balance !== owedByIssuer && `Balance ${group.formatMoney(balance)}`,
        cashHeld !== 0 && `Holds ${group.formatMoney(cashHeld)} of deposited cash`,
        owedByIssuer > 0 && `The operator pays ${group.formatMoney(owedByIssuer)}`,
      ];
      return createRow({ key: account.id, title: group.formatAccount(account), details, aside: [outcome] });
    });
}

/**
 * @param {Group} group
 * @param {Schemas["StatementView"]} statement
 * @param {HTMLElement} total Gets the takings of all stalls of this vendor that this device holds.
 * @returns {Promise<Element[]>} A way to save the statement of each other one that settlement expects.
 */
async function createEarlierStatementControls(group, statement, total) {
  if (!group.isVendorStaff()) return [];
  /** @type {Schemas["GroupList"]} */
  const { groups } = await fetchJson("GET", "/v1/groups");
  /** @type {string[]} */
  const previousIds = await fetchJson("GET", `${group.path}/previous-stalls`);
  /** @type {string[]} */
  const knownIds = await fetchJson("GET", `${group.path}/known-stalls`);
  /** @type {Schemas["TicketEvidence"][]} Includes the statements of deleted stalls that had no sale. */
  const keptStatements = await fetchJson("GET", "/v1/ticket-evidence?closing_only=true").catch(() => []);
  const statements = [Promise.resolve(statement)];
  const ids = [...new Set([...previousIds, ...knownIds])];
  const controls = ids.flatMap((groupId) => {
    const status = groups.find((each) => each.group_id === groupId && !each.is_customer);
    const keptStatement = status ? undefined : keptStatements.find((each) => each.group_id === groupId);
    const text = `The operator also needs the statement of stall ${groupId.slice(0, 8)}.`;
    if (!status && !keptStatement) return [createElement("p", {}, text, " Save it on a device that was of its staff.")];
    const save = async () =>
      keptStatement
        ? saveStatement(groupId, keptStatement)
        : saveAndRecordStatement(groupId, await fetchJson("GET", `/v1/groups/${groupId}/statement`));
    const button = createButton(
      `Save the earlier statement${ids.length > 1 ? ` ${groupId.slice(0, 8)}` : ""}`,
      () => runAction("Statement", save),
      "primary",
    );
    if (!status) return [createElement("p", {}, text), button];
    const placeholder = createElement("p", { role: "status" }, "Fetching its latest sales…");
    const latestStatement = fetchLatestStatement(status);
    statements.push(latestStatement);
    latestStatement.then(
      ({ is_closed: isClosed }) =>
        placeholder.replaceWith(...(isClosed ? [] : [createNotice(UNCLOSED_STALL_NOTICE)]), button),
      (error) => placeholder.replaceWith(createAlert(formatError(error))),
    );
    return [createElement("p", {}, text), placeholder];
  });
  if (statements.length === 1) return controls;
  Promise.all(statements).then(
    (views) => {
      const tills = views.flatMap(({ balances }) => balances.filter(({ account }) => account.id === 0));
      const takings = group.formatMoney(tills.reduce((sum, { balance }) => sum + balance, 0));
      total.textContent = `Takings of the ${views.length} stalls on this device: ${takings}. The amounts below are this stall’s part.`;
      total.hidden = false;
    },
    // The stall's own control shows the error.
    () => total.remove(),
  );
  return controls;
}

/**
 * A member that has left first fetches the entries since, which takes 10 s if no member is in range.
 * @param {Schemas["Status"]} status
 * @returns {Promise<Schemas["StatementView"]>}
 */
async function fetchLatestStatement(status) {
  const groupPath = `/v1/groups/${status.group_id}`;
  if (status.phase === "left") await fetchJson("POST", `${groupPath}/wake`);
  while ((await fetchJson("GET", `${groupPath}/balance`)).is_refreshing) await waitForDelay(REFRESH_POLL_INTERVAL_MS);
  return fetchJson("GET", `${groupPath}/statement`);
}

/**
 * @param {Group} group
 * @param {number} position
 * @returns {void}
 */
export function openReceiptForm(group, position) {
  const text = "A receipt proves that this payment is final. Anyone can check it offline with “huddle verify FILE”.";
  const submit = async () => {
    saveFile(
      `receipt-${position}.json`,
      await (await sendRequest(`${group.path}/receipts/${position}`, {}, RECEIPT_RETRY_COUNT)).blob(),
    );
  };
  openForm({ title: "Receipt", fields: [createElement("p", {}, text)], submitLabel: "Save the receipt", submit });
}
