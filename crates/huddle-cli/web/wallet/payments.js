// Forms that move money.

import { createElement } from "../common/dom.js";
import { formatMoney } from "../common/format.js";
import { fetchJson } from "../common/http.js";
import { acknowledgeSubmissions, FormAttempts, getExpenseTotal } from "./attempts.js";
import { createField, openForm } from "./dialog.js";
import { checkFunds, fetchTickets, waitForCurrentBalance } from "./tickets.js";

/** @import { Child } from "../common/dom.js" */
/** @import { Schemas } from "../common/http.js" */
/** @import { Group } from "./group.js" */

/** The limit of `by_name`. */
const MAX_CHECKED_NAMES = 48;

/**
 * Converts typed major units to minor units with the node's parser, which refuses ambiguous text.
 * @param {string} text
 * @param {Schemas["GroupSettings"]} settings
 * @returns {Promise<number>}
 */
export async function parseAmount(text, settings) {
  const query = new URLSearchParams({ text, currency: settings.currency ?? "" });
  if (typeof settings.decimal_places === "number") query.set("decimal_places", String(settings.decimal_places));
  /** @type {Schemas["ParsedAmount"]} */
  const { amount } = await fetchJson("GET", `/v1/amount?${query}`);
  return amount;
}

/**
 * @param {Schemas["GroupSettings"]} settings
 * @param {string} [hint]
 * @param {number} [initialAmount]
 * @returns {{field: HTMLElement, readAmount: () => Promise<number>}}
 */
export function createAmountField(settings, hint, initialAmount) {
  const value = initialAmount ? formatMoney(initialAmount, { ...settings, currency: "" }) : "";
  const input = createElement("input", { inputmode: "decimal", required: true, value });
  return {
    field: createField(`Amount in ${settings.currency}`, input, hint),
    readAmount: () => parseAmount(input.value, settings),
  };
}

/**
 * @param {Group} group
 * @param {Schemas["MemberView"][]} members
 * @returns {HTMLSelectElement} Its value is the chosen member's key.
 */
export function createMemberSelect(group, members) {
  return createElement(
    "select",
    { required: true },
    createElement("option", { value: "" }, members.length > 0 ? "Choose a member" : "Invite someone first"),
    ...members.map((member) => {
      const { label, attributes } = describeChoice(group, member);
      return createElement("option", attributes, label);
    }),
  );
}

/**
 * A label that is only a name may also fit a member who has joined unseen, so the group checks the name in `data-name`.
 * After it has rejected one, labels have the account id, because its rule for similar names is stricter than this page's.
 * @param {Group} group
 * @param {Schemas["MemberView"]} member
 * @returns {{label: string, attributes: Record<string, string>}} For the option or checkbox that selects `member`.
 */
export function describeChoice(group, member) {
  const label = group.formatAccount(member);
  if (label !== member.name || member.key === group.status.key) return { label, attributes: { value: member.key } };
  return group.history.entries.some(({ reason }) => reason === "ambiguous_account")
    ? { label: `${label} @${member.id}`, attributes: { value: member.key } }
    : { label, attributes: { value: member.key, "data-name": member.name } };
}

/**
 * @param {Group} group
 * @param {Schemas["MemberView"]} member
 * @returns {boolean} Whether `member` is asleep or out of range.
 */
export function isAway({ status }, { id, key, state, is_asleep: isAsleep }) {
  const isMissing = status.missing_voters.some((voter) => voter.id === id);
  return key !== status.key && (state === "suspended" || Boolean(isAsleep) || isMissing);
}

/**
 * @param {Group} group
 * @param {Schemas["Request"]} request
 * @returns {string | undefined} Why `request` may count a debt twice.
 */
function describeDoubleCount({ debts, status, members }, request) {
  const payment = getPayment(request);
  const amount = payment?.amount ?? getExpenseTotal(request);
  const ownEntries = debts?.provisional_entries.filter(({ author }) => author.key === status.key) ?? [];
  if (amount && ownEntries.some((entry) => entry.group_id !== status.group_id && entry.amount === amount))
    return "Your entry of this amount is pending in the other group, and already counts. This would be a second one.";
  const ownCopies = debts?.carried_entries.filter(
    ({ author, counted }) => author.key === status.key && counted === "copy",
  );
  if (ownCopies?.some((copy) => copy.amount === amount))
    return "Your entry of this amount from the earlier group was entered again, and counts. This would be a second one.";
  const guests = "split_with_guests" in request ? request.split_with_guests.guests : [];
  const namesake = guests.find(({ name }) =>
    members.some((member) => member.name.toLowerCase() === name.toLowerCase()),
  );
  if (namesake) return `${namesake.name} is also a member. A guest of that name is a second debtor.`;
  const shares = debts?.expenses.flatMap((each) =>
    payment && each.author.key === payment.payee ? each.open_shares : [],
  );
  if (shares?.some(({ debtor }) => debtor.key === status.key))
    return "Your share of their expense already counts, and this payment would add to it. To pay the share or record cash, use the Debts tab.";
  return undefined;
}

/**
 * @param {Element} field Of a form.
 * @returns {string[]} The names by which that form selects members.
 */
function listSelectedNames(field) {
  const choices = field.closest("form")?.querySelectorAll("[data-name]:checked") ?? [];
  return [...choices].slice(0, MAX_CHECKED_NAMES).map((choice) => choice.getAttribute("data-name") ?? "");
}

/**
 * Opens a form that submits one request. `checkRequest` throws the reason to refuse a new one.
 * @param {Group} group
 * @param {{title: string, fields: Child[], submitLabel: string, checkRequest?: (request: Schemas["Request"]) => Promise<void>}} form
 * @param {() => Promise<Schemas["Request"]> | Schemas["Request"]} buildRequest
 * @param {(request: Schemas["Request"]) => number | undefined} [getDebit] What the request takes from this account.
 * @returns {void}
 */
export function openSubmissionForm(group, form, buildRequest, getDebit) {
  const attempts = new FormAttempts(group.path, { unconfirmedIds: [...group.unconfirmedIds] });
  const submit = async () => {
    const names = listSelectedNames(attempts.element);
    const request = await buildRequest();
    if (!(await attempts.resolveLastAttempt())) {
      await form.checkRequest?.(request);
      const earlierAttempt = await attempts.findEarlierAttempt(request);
      attempts.checkRepeat(earlierAttempt);
      if (!earlierAttempt) attempts.checkWarning(describeDoubleCount(group, request));
      const { settings } = group.status;
      const checkDebit = async () => {
        const balance = await fetchJson("GET", `${group.path}/balance`);
        checkFunds(getDebit?.(request) ?? 0, balance, await fetchTickets(settings), settings);
      };
      await checkDebit().catch(() => waitForCurrentBalance(group.path).then(checkDebit));
    }
    await attempts.sendAttempt((id) =>
      group.submitRequest(id, request, names).then(() => acknowledgeSubmissions([id])),
    );
  };
  openForm({ ...form, fields: [...form.fields, attempts.element], submit });
}

/**
 * @param {Group} group
 * @returns {void}
 */
export function openPayForm(group) {
  const payee = createMemberSelect(group, group.listOtherMembers());
  const { field, readAmount } = createAmountField(
    group.status.settings,
    `${group.formatMoney(group.getSpendable())} spendable`,
  );
  const memo = createElement("input");
  const fields = [
    createField("Pay to", payee),
    field,
    createField("Memo", memo, "Optional. Every member can read it."),
  ];
  openSubmissionForm(
    group,
    { title: "Pay", fields, submitLabel: "Send the payment" },
    async () => ({ transfer: { payee: payee.value, amount: await readAmount(), reference: memo.value } }),
    (request) => getPayment(request)?.amount,
  );
}

/**
 * @param {Group} group
 * @returns {void}
 */
export function openDepositForm(group) {
  const account = createMemberSelect(group, group.listOpenMembers());
  const { field, readAmount } = createAmountField(
    group.status.settings,
    "New money, such as cash that this member put in the kitty.",
  );
  const form = {
    title: "Deposit",
    fields: [createField("Credit to", account), field],
    submitLabel: "Record the deposit",
  };
  openSubmissionForm(group, form, async () => ({ deposit: { account: account.value, amount: await readAmount() } }));
}

/**
 * @param {Schemas["Request"]} request
 * @returns {{payee: string, amount: number, reference?: string} | undefined}
 */
export function getPayment(request) {
  if ("transfer" in request) return request.transfer;
  return "purchase" in request ? request.purchase : undefined;
}
