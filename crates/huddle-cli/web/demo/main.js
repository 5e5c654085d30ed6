// The demo's live page: polls the demo process, draws its snapshot and sends the controls.

import { createButton, createElement, getElement, updateChildren } from "../common/dom.js";
import { formatCode, formatCount, formatError, formatMoney } from "../common/format.js";
import { ApiError, fetchJson, waitForDelay } from "../common/http.js";
import { drawChart } from "./chart.js";
import { DagView } from "./dag.js";

/** @import { Schemas } from "../common/http.js" */
/** @typedef {{p50_ms: number, p99_ms: number} | null} Latency */
/**
 * @typedef {object} Member
 * @property {string} name
 * @property {string} wallet_url
 * @property {Schemas["Phase"]} phase
 * @property {number} pending_count
 * @property {number} log_length
 * @property {Schemas["Balance"]} balance
 * @property {boolean} is_partitioned
 */
/**
 * @typedef {object} Snapshot
 * @property {Member[]} members
 * @property {number} observer_index
 * @property {Schemas["Status"]} status
 * @property {Schemas["EventView"][]} events
 * @property {{final_count: number, pending_count: number, rejected_count: number, latency: Latency}} totals
 * @property {{latency: Latency, airtime_ratio: number}[]} samples
 * @property {number} payments_per_s
 */

const POLL_INTERVAL_MS = 300;
const LATENCY_AXIS_STEP_MS = 500;

const dagView = new DagView(/** @type {HTMLCanvasElement} */ (getElement("dag")));
const rateInput = /** @type {HTMLInputElement} */ (getElement("rate"));
/** @type {Member[]} */
let members = [];

/**
 * @param {Snapshot} snapshot
 * @returns {void}
 */
function renderSnapshot(snapshot) {
  if (members.length === 0) getElement("phones").append(...snapshot.members.map(createPhoneCard));
  members = snapshot.members;
  members.forEach((member, index) => renderPhone(member, index, snapshot.status));
  renderCondition(snapshot.status);
  renderFigures(snapshot);
  getElement("dag-caption").textContent = `As ${members[snapshot.observer_index]?.name}’s phone holds it`;
  dagView.showEvents(snapshot.events);
  getElement("heal").toggleAttribute("disabled", !members.some((member) => member.is_partitioned));
  if (document.activeElement !== rateInput) rateInput.valueAsNumber = snapshot.payments_per_s;
}

/**
 * @param {string} tone
 * @param {string} text
 * @returns {void}
 */
function showCondition(tone, text) {
  updateChildren("condition", [createElement("p", { class: `notice ${tone}` }, text)]);
}

/**
 * @param {unknown} error
 * @returns {void}
 */
function showError(error) {
  showCondition("rejected", error instanceof ApiError ? formatError(error) : "The demo has ended.");
}

/**
 * @param {Schemas["Status"]} status
 * @returns {void}
 */
function renderCondition({ phase, quorum, voter_count, needed_voter_count, tolerated_fault_count }) {
  const roster = `A payment needs ${quorum} of ${formatCount(voter_count, "voter")}`;
  if (phase === "dissolved") {
    showCondition("neutral", "The group is dissolved.");
  } else if (members.every((member) => ["asleep", "left", "expelled", "halted"].includes(member.phase))) {
    // The observer's radio is off too, so it reports no missing voter.
    showCondition("pending", `No quorum: no phone is awake. ${roster}, so payments stay pending.`);
  } else if (needed_voter_count > 0) {
    showCondition(
      "pending",
      `No quorum: ${formatCount(needed_voter_count, "more member")} needed. ${roster}, so payments stay pending.`,
    );
  } else {
    showCondition("active", `${roster}. This roster tolerates ${formatCount(tolerated_fault_count, "cheat")}.`);
  }
}

/**
 * @param {Snapshot} snapshot
 * @returns {void}
 */
function renderFigures({ totals, samples }) {
  const airtimePercents = samples.map((sample) => sample.airtime_ratio * 100);
  const figures = {
    "Automatic payments final": totals.final_count,
    // `totals` omits the payments that people make in the wallets.
    Pending: members.reduce((sum, member) => sum + member.pending_count, 0),
    Rejected: totals.rejected_count,
    "Latency p50": totals.latency ? `${totals.latency.p50_ms} ms` : "–",
    "Latency p99": totals.latency ? `${totals.latency.p99_ms} ms` : "–",
    "Airtime now": `${Math.round(airtimePercents.at(-1) ?? 0)}%`,
  };
  const cards = Object.entries(figures).map(([label, value]) =>
    createElement("p", { class: "card" }, createElement("small", {}, label), createElement("strong", {}, `${value}`)),
  );
  updateChildren("totals", cards);
  const p50Values = samples.map((sample) => sample.latency?.p50_ms);
  const p99Values = samples.map((sample) => sample.latency?.p99_ms);
  const stepCount = Math.ceil(Math.max(1, ...p99Values.map((value) => value ?? 0)) / LATENCY_AXIS_STEP_MS);
  drawChart("latency-chart", [p50Values, p99Values], stepCount * LATENCY_AXIS_STEP_MS, " ms");
  drawChart("airtime-chart", [airtimePercents], 100, "%");
}

/**
 * The summary and the controls update separately, so that a changing balance never replaces a button during a click.
 * @param {Member} member
 * @param {number} index
 * @returns {Element}
 */
function createPhoneCard(member, index) {
  return createElement(
    "li",
    { id: `phone-${index}`, class: "card", "aria-label": member.name },
    createElement("div", { id: `summary-${index}` }),
    createElement("div", { id: `controls-${index}`, class: "buttons" }),
  );
}

/**
 * @param {Member} member
 * @param {number} index
 * @param {Schemas["Status"]} status
 * @returns {void}
 */
function renderPhone(member, index, { settings }) {
  const isOpen = !["left", "expelled", "dissolved", "halted"].includes(member.phase);
  const isAsleep = member.phase === "asleep" || member.phase === "suspending";
  const heading = createElement(
    "div",
    { class: "buttons" },
    createElement("h2", {}, member.name),
    member.is_partitioned && createElement("span", { class: "badge rejected" }, "Cut off"),
    createElement(
      "span",
      { class: `badge ${member.phase === "voting" ? "active" : "neutral"}` },
      formatCode(member.phase),
    ),
  );
  const figures = `${formatMoney(member.balance.final, settings)} · ${member.pending_count} pending · log ${member.log_length}`;
  const togglePartition = () => setPartition((other, otherIndex) => other.is_partitioned !== (otherIndex === index));
  getElement(`phone-${index}`).classList.toggle("partitioned", member.is_partitioned);
  updateChildren(`summary-${index}`, [heading, createElement("small", {}, figures)]);
  updateChildren(`controls-${index}`, [
    createElement("a", { href: member.wallet_url, target: "_blank" }, "Open wallet"),
    isOpen &&
      createButton(
        isAsleep ? "Wake" : "Sleep",
        () => sendControl(isAsleep ? { wake: index } : { sleep: index }),
        "compact",
      ),
    createButton(member.is_partitioned ? "Reconnect" : "Cut off", togglePartition, "compact"),
  ]);
}

/**
 * @param {{sleep: number} | {wake: number} | {partition: number[]} | {payments_per_s: number}} control
 * @returns {void}
 */
function sendControl(control) {
  fetchJson("POST", "/control", control).then(renderSnapshot, showError);
}

/**
 * @param {(member: Member, index: number) => boolean} isPartitioned
 * @returns {void}
 */
function setPartition(isPartitioned) {
  sendControl({ partition: members.flatMap((member, index) => (isPartitioned(member, index) ? [index] : [])) });
}

getElement("cut").addEventListener("click", () => setPartition((_, index) => index >= members.length / 2));
getElement("heal").addEventListener("click", () => setPartition(() => false));
rateInput.addEventListener("change", () => {
  if (rateInput.reportValidity()) sendControl({ payments_per_s: rateInput.valueAsNumber });
});

for (;;) {
  await fetchJson("GET", "/snapshot").then(renderSnapshot, showError);
  await waitForDelay(POLL_INTERVAL_MS);
}
