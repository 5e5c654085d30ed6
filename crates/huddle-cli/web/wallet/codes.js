// Acts on a scanned or pasted code according to its kind, whichever button opened the scanner.

import { fetchJson } from "../common/http.js";
import { openJoinForm } from "./membership.js";
import { showGroup, showHome } from "./navigation.js";
import { openPurchaseForm } from "./purchase.js";
import { openScanner } from "./scanner.js";
import { blockTicket } from "./stall.js";

/** @import { Schemas } from "../common/http.js" */

const SCANNER_TEXTS = {
  invite: { title: "Join a group", hint: "Scan the invite on a host’s screen." },
  ticket: { title: "Add a prepaid ticket", hint: "Scan the ticket. Add it to one device only." },
  stall: { title: "Pay a stall", hint: "Scan the code that the stall shows." },
  vendor: { title: "Open a stall", hint: "Scan the vendor code that the operator gave you." },
  block: { title: "Block a lost ticket", hint: "Scan the block order that the operator gave you." },
  topup: { title: "Redeem a top-up", hint: "Scan the top-up that the operator gave you." },
};

/**
 * @param {keyof typeof SCANNER_TEXTS} purpose Chooses only the dialog's text.
 * @param {string} [ticketKey] The only ticket that a purchase draws on.
 * @returns {void}
 */
export function scanCode(purpose, ticketKey) {
  const submissionId = crypto.randomUUID();
  openScanner(SCANNER_TEXTS[purpose], async (code) => {
    const kind = /huddle-(invite|stall|price|ticket|replacement|vendor|topup|block):/.exec(
      code.replace(/\s/g, "").toLowerCase(),
    )?.[1];
    if (!kind) throw new Error(`This is not a Huddle code. ${SCANNER_TEXTS[purpose].hint}`);
    if (kind === "block") return blockTicket(code);
    if (kind === "ticket" || kind === "replacement")
      return fetchJson("POST", "/v1/tickets", { ticket: code }).then(showHome);
    if (kind === "vendor") return showGroup(await fetchJson("POST", "/v1/stalls", { vendor: code }));
    if (kind === "topup") {
      /** @type {Schemas["GroupSubmission"]} */
      const result = await fetchJson("POST", "/v1/top-ups", { id: submissionId, top_up: code });
      return showGroup(await fetchJson("GET", `/v1/groups/${result.group_id}`), result.submission);
    }
    /** @type {Schemas["CodePreview"]} */
    const preview = await fetchJson("POST", "/v1/code-preview", { code });
    return preview.is_stall_code ? openPurchaseForm(code, preview, ticketKey) : openJoinForm(code, preview);
  });
}
