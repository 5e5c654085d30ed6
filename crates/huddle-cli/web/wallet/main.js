// The wallet's entry point: shows either the list of groups or one group.

import { createElement, getElement, updateChildren } from "../common/dom.js";
import { formatCode, formatError } from "../common/format.js";
import { ApiError, fetchJson } from "../common/http.js";
import { createBadge, createNotice, createRow } from "./components.js";
import { Group } from "./group.js";
import { openCreateForm, openJoinForm } from "./membership.js";
import { renderGroup } from "./overview.js";
import { createTicketRow, openTicketForm } from "./tickets.js";

/** @import { Schemas } from "../common/http.js" */

const SELECTED_GROUP_KEY = "huddle-group";

/** @type {Group | undefined} */
let selectedGroup;

/**
 * @param {"group" | "group-picker"} id
 * @returns {void}
 */
function showScreen(id) {
  getElement("group-picker").hidden = id !== "group-picker";
  getElement("group").hidden = getElement("open-groups").hidden = id !== "group";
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
 * @param {Schemas["Status"]} status
 * @param {Schemas["SubmissionView"]} [submission] Shown even if it fails before the first refresh.
 * @returns {void}
 */
function selectGroup(status, submission) {
  selectedGroup?.stopUpdates();
  sessionStorage.setItem(SELECTED_GROUP_KEY, status.group_id);
  // The previous group's elements have listeners that act on that group.
  for (const section of document.querySelectorAll("#group > [id]")) section.replaceChildren();
  const group = new Group(status);
  if (submission) group.submissions.set(submission.id, submission);
  selectedGroup = group;
  void group.followUpdates(() => {
    renderGroup(group);
    showScreen("group");
  }, showConnectionError);
}

/**
 * @param {Schemas["GroupList"]} list
 * @returns {void}
 */
function showGroupPicker({ groups, unavailable }) {
  selectedGroup?.stopUpdates();
  updateChildren("title", [createElement("h1", {}, "Huddle")]);
  updateChildren("group-list", [
    ...groups.map((status) =>
      createRow({
        key: status.group_id,
        title: status.settings.name ?? "",
        details: [status.group_id.slice(0, 8)],
        aside: [createBadge({ text: formatCode(status.phase), tone: "neutral" })],
        click: () => selectGroup(status),
      }),
    ),
    ...unavailable.map(({ group_id: key, message }) =>
      createRow({
        key,
        title: key.slice(0, 8),
        details: [message],
        aside: [createBadge({ text: "Unavailable", tone: "rejected" })],
      }),
    ),
  ]);
  showScreen("group-picker");
  showTickets().catch(showConnectionError);
}

/** @returns {Promise<void>} */
async function showTickets() {
  /** @type {Schemas["TicketView"][]} */
  const tickets = await fetchJson("GET", "/v1/tickets");
  updateChildren(
    "ticket-list",
    tickets.map((ticket) => createTicketRow(ticket, selectGroup)),
  );
}

/**
 * @param {Schemas["GroupList"]} list
 * @returns {void}
 */
function showInitialScreen(list) {
  const previousId = sessionStorage.getItem(SELECTED_GROUP_KEY);
  const status = list.groups.find((group) => group.group_id === previousId || list.groups.length === 1);
  if (status && list.unavailable.length === 0) selectGroup(status);
  else showGroupPicker(list);
}

getElement("create-group").addEventListener("click", () => openCreateForm(selectGroup));
getElement("join-group").addEventListener("click", () => openJoinForm(selectGroup));
getElement("add-ticket").addEventListener("click", () => openTicketForm(showTickets));
getElement("open-groups").addEventListener("click", () => {
  fetchJson("GET", "/v1/groups").then(showGroupPicker, showConnectionError);
});
fetchJson("GET", "/v1/groups").then(showInitialScreen, showConnectionError);
