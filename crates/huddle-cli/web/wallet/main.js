// The wallet's entry point: shows either the home screen or one group.

import { getElement, updateChildren } from "../common/dom.js";
import { formatError } from "../common/format.js";
import { ApiError, fetchJson, waitForDelay } from "../common/http.js";
import { scanCode } from "./codes.js";
import { createNotice } from "./components.js";
import { getOriginId, Group, POLL_INTERVAL_MS } from "./group.js";
import { renderHome } from "./home.js";
import { openCreateForm } from "./membership.js";
import { setNavigationListener, showGroup, showHome } from "./navigation.js";
import { renderGroup } from "./overview.js";
import { fetchTickets } from "./tickets.js";

/** @import { Schemas } from "../common/http.js" */
/** @import { GroupTarget } from "./navigation.js" */

const SELECTED_GROUP_KEY = "huddle-group";

/** Stops the updates of the present screen. */
let screenController = new AbortController();

/**
 * @param {"group" | "home"} id
 * @returns {void}
 */
function showScreen(id) {
  getElement("home").hidden = id !== "home";
  getElement("group").hidden = getElement("open-home").hidden = id !== "group";
  updateChildren("connection", []);
}

/**
 * @param {unknown} error
 * @returns {void}
 */
function showConnectionError(error) {
  const isUnauthorized = error instanceof ApiError && error.code === "unauthorized";
  const title = isUnauthorized ? "This link is not valid" : "This page is not up to date";
  const text = `${isUnauthorized ? "" : formatError(error)} The command “huddle wallet” prints the node's present link.`;
  updateChildren("connection", [createNotice({ tone: "rejected", icon: "warning", title, text })]);
}

/**
 * @param {GroupTarget} target
 * @param {AbortSignal} signal
 * @returns {void}
 */
function selectGroup({ status, submission }, signal) {
  sessionStorage.setItem(SELECTED_GROUP_KEY, status.group_id);
  // The previous group's elements have listeners that act on that group.
  for (const section of document.querySelectorAll("#group > [id]")) section.replaceChildren();
  for (const tab of getElement("group").querySelectorAll("input")) tab.checked = false;
  const group = new Group(status, submission);
  group.addEventListener("change", () => {
    // The customer follows its purchase to the vendor's failover stall.
    const stallId = group.purchases.find(({ id }) => id === submission?.id)?.group_id ?? status.group_id;
    if (stallId !== status.group_id) {
      fetchJson("GET", `/v1/groups/${stallId}`).then(
        (stall) => signal.aborted || showGroup(stall, submission),
        showConnectionError,
      );
      return;
    }
    renderGroup(group);
    showScreen("group");
  });
  void group.followUpdates(signal, showConnectionError);
}

/**
 * Keeps the home screen current until `signal` aborts, because refunds and lapsed purchases change the tickets.
 * @param {AbortSignal} signal
 * @returns {Promise<void>}
 */
async function selectHome(signal) {
  sessionStorage.removeItem(SELECTED_GROUP_KEY);
  /** @type {Schemas["TicketEvidence"][]} */
  let evidence = [];
  for (let previousTickets = ""; !signal.aborted; await waitForDelay(POLL_INTERVAL_MS)) {
    try {
      const [list, tickets] = [await fetchJson("GET", "/v1/groups"), await fetchTickets()];
      // The evidence is large, and changes only with the tickets.
      if (JSON.stringify(tickets) !== previousTickets)
        evidence = tickets.error ? [] : await fetchJson("GET", "/v1/ticket-evidence");
      previousTickets = JSON.stringify(tickets);
      const summary = tickets.error ? undefined : await fetchJson("GET", "/v1/customer");
      if (signal.aborted) return;
      renderHome(list, tickets, evidence.length > 0, summary);
      showScreen("home");
    } catch (error) {
      if (!signal.aborted) showConnectionError(error);
    }
  }
}

/**
 * @param {Schemas["GroupList"]} list
 * @returns {void}
 */
function showInitialScreen({ groups, unavailable }) {
  const previousId = sessionStorage.getItem(SELECTED_GROUP_KEY);
  const origins = new Set(groups.map(getOriginId));
  const status = groups.find(
    (group) =>
      group.group_id === previousId || (origins.size === 1 && !group.is_customer && origins.has(group.group_id)),
  );
  if (status && unavailable.length === 0) showGroup(status);
  else showHome();
}

setNavigationListener((target) => {
  screenController.abort();
  screenController = new AbortController();
  if (target) selectGroup(target, screenController.signal);
  else void selectHome(screenController.signal);
});
getElement("create-group").addEventListener("click", openCreateForm);
getElement("join-group").addEventListener("click", () => scanCode("invite"));
getElement("add-ticket").addEventListener("click", () => scanCode("ticket"));
getElement("open-stall").addEventListener("click", () => scanCode("vendor"));
getElement("open-home").addEventListener("click", showHome);
fetchJson("GET", "/v1/groups").then(showInitialScreen, showConnectionError);
