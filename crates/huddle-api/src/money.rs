//! The messages and requests for tickets, top-ups, payment requests, statements, receipts and exports.

use huddle_engine::{
    DebtsView, PaymentRequestView, Request, StatementView, Status, SubmissionId, SubmissionView, TicketView,
};
use huddle_types::{Challenge, DoubleDrawProof, GroupId, PublicKey};
use reqwest::{Method, Response};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::client::{fetch_json, send_request};
use crate::{Client, GroupClient, InviteView, Result, Scope};

/// A prepaid ticket to store on the device.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewTicket {
    /// The ticket's text, `huddle-ticket:...` or `huddle-replacement:...`.
    pub ticket: String,
}

/// A payment to the founder of a stall that the device need not have joined.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct StallPayment {
    /// The client's idempotency key.
    pub id: SubmissionId,
    /// The stall's code or price code.
    pub code: String,
    /// In minor units.
    pub amount: u64,
    /// Display name of the account, if it is new.
    #[serde(default)]
    pub name: String,
    /// Short text that both sides see.
    #[serde(default)]
    pub reference: String,
    /// Key of the only ticket to draw on. By default up to 4 tickets are used, oldest first.
    #[serde(default)]
    #[schema(value_type = Option<String>)]
    pub ticket: Option<PublicKey>,
    /// After how many seconds the purchase lapses: 5 to 600, and 60 by default.
    #[serde(default)]
    pub timeout_s: Option<u32>,
    /// Whether the client has just generated `id`, so that no other device can have used it. Otherwise the request fails
    /// with `ambiguous_group` while another stall of the vendor is `unsynced`.
    #[serde(default)]
    pub is_new_id: bool,
    /// Whether this is a further order, and no second attempt. It then neither replaces nor awaits the device's pending
    /// purchases at a stall that it has not joined.
    #[serde(default)]
    pub is_further_order: bool,
}

/// A block list, or a part of one that fits the limit on a request.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BlockListPart {
    /// A file as `huddle issuer block-list` writes it, in hexadecimal.
    pub content: String,
}

/// The issuer's order to refuse a ticket.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TicketBlockOrder {
    /// The order's text, `huddle-block:...`.
    pub block: String,
}

/// The proof that a group gave value back to this device's tickets.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct TicketEvidence {
    /// The group's id.
    #[schema(value_type = String)]
    pub group_id: GroupId,
    /// The statement or receipt to save for `huddle settle`.
    pub file: String,
}

/// Selects ticket evidence.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, utoipa::IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct EvidenceQuery {
    /// List only the closing statements that have every account. The others may lack sales.
    pub closing_only: bool,
    /// Also list the receipts of the purchases that are paid in full, for a stall that has lost its till.
    pub all_receipts: bool,
}

/// The parameters of a statement.
#[derive(Clone, Debug, Default, Serialize, Deserialize, utoipa::IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct StatementQuery {
    /// The operator's `huddle-challenge:...`, which a vendor's staff sign into the file.
    pub challenge: Option<String>,
}

/// The fields of a `StatementView` whose file the user has saved.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SavedStatement {
    /// Its `log_length`.
    pub log_length: u64,
    /// The sum of its `missing_sale_count` and its `missing_account_count`.
    pub missing_count: u64,
}

/// Options of a continuation.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ContinueQuery {
    /// Whether to found a group even if a member has continued the kitty in one that this device lacks.
    pub separate: bool,
}

/// A top-up to submit to the group that it names.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TopUpRedemption {
    /// The client's idempotency key.
    pub id: SubmissionId,
    /// The top-up's text, `huddle-topup:...`.
    pub top_up: String,
}

/// A submission, and the group in which to follow it.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct GroupSubmission {
    /// The group's id.
    #[schema(value_type = String)]
    pub group_id: GroupId,
    /// The submission's present state.
    pub submission: SubmissionView,
}

/// Whether a group refuses a ticket.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct TicketBlock {
    /// False until the group has ordered a proof or the issuer's order.
    pub is_blocked: bool,
}

/// The format of an exported history.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ExportFormat {
    /// For spreadsheets, with amounts in major units.
    #[default]
    Csv,
    /// An array of entries, with amounts in minor units.
    Json,
}

/// Selects what to export.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ExportQuery {
    /// Defaults to `own`.
    #[param(inline)]
    pub scope: Scope,
    /// Defaults to `csv`.
    #[param(inline)]
    pub format: ExportFormat,
}

impl Client {
    /// Stores a prepaid ticket on the device.
    pub async fn add_ticket(&self, ticket: &NewTicket) -> Result<TicketView> {
        fetch_json(self.build_request(Method::POST, "/v1/tickets").json(ticket)).await
    }

    /// Returns the device's tickets, oldest first.
    pub async fn list_tickets(&self) -> Result<Vec<TicketView>> {
        fetch_json(self.build_request(Method::GET, "/v1/tickets")).await
    }

    /// Returns the evidence for the value that came back to the device's tickets.
    pub async fn list_ticket_evidence(&self, query: EvidenceQuery) -> Result<Vec<TicketEvidence>> {
        fetch_json(self.build_request(Method::GET, "/v1/ticket-evidence").query(&query)).await
    }

    /// Adds `part` to the ticket blocks that the device stores as staff.
    pub async fn store_block_list(&self, part: &BlockListPart) -> Result<()> {
        send_request(self.build_request(Method::POST, "/v1/block-list").json(part)).await.map(drop)
    }

    /// Joins a stall if necessary, and submits a payment to its founder.
    pub async fn pay_stall(&self, payment: &StallPayment) -> Result<GroupSubmission> {
        fetch_json(self.build_request(Method::POST, "/v1/stall-payments").json(payment)).await
    }

    /// Reads a page of the purchases at visited stalls, newest first.
    pub async fn list_purchases(&self, query: crate::PurchaseQuery) -> Result<huddle_engine::PurchasePage> {
        fetch_json(self.build_request(Method::GET, "/v1/purchases").query(&query)).await
    }

    /// Returns the value on the device's tickets, and what its user should do next.
    pub async fn get_customer_summary(&self) -> Result<huddle_engine::CustomerSummary> {
        fetch_json(self.build_request(Method::GET, "/v1/customer")).await
    }

    /// Submits a top-up to the group that it names.
    pub async fn redeem_top_up(&self, redemption: &TopUpRedemption) -> Result<GroupSubmission> {
        fetch_json(self.build_request(Method::POST, "/v1/top-ups").json(redemption)).await
    }

    /// Returns one proof for each ticket that the device knows to have been drawn twice.
    pub async fn list_double_draw_proofs(&self) -> Result<Vec<DoubleDrawProof>> {
        fetch_json(self.build_request(Method::GET, "/v1/double-draw-proofs")).await
    }
}

impl GroupClient {
    /// Like [`Self::submit`], for a `request` whose accounts the user selected by `names`. The group rejects it as
    /// `ambiguous_account` unless each name is still that account's alone when it executes.
    pub async fn submit_by_name(
        &self,
        id: &SubmissionId,
        request: &Request,
        names: &[String],
    ) -> Result<SubmissionView> {
        let query = Vec::from_iter(names.iter().map(|name| ("by_name", name)));
        fetch_json(self.build_request(Method::PUT, &format!("/submissions/{id}")).query(&query).json(request)).await
    }

    /// Returns a reusable code with which ticket holders join.
    pub async fn create_stall_code(&self) -> Result<InviteView> {
        self.create_stall_code_of_kind(Default::default()).await
    }

    /// Like [`Self::create_stall_code`], with a choice of whether its holders join the group.
    pub async fn create_stall_code_of_kind(&self, query: crate::StallCodeQuery) -> Result<InviteView> {
        fetch_json(self.build_request(Method::POST, "/stall-code").query(&query)).await
    }

    /// Asks the group to refuse the ticket of `proof`. Repeat the call until the ticket is blocked.
    pub async fn block_ticket(&self, proof: &DoubleDrawProof) -> Result<TicketBlock> {
        fetch_json(self.build_request(Method::POST, "/blocked-tickets").json(proof)).await
    }

    /// Asks the group to refuse the ticket that `order` names. Repeat the call until the ticket is blocked.
    pub async fn revoke_ticket(&self, order: &TicketBlockOrder) -> Result<TicketBlock> {
        fetch_json(self.build_request(Method::POST, "/revoked-tickets").json(order)).await
    }

    /// Returns the payment request at `position` with all its shares.
    pub async fn get_payment_request(&self, position: u64) -> Result<PaymentRequestView> {
        fetch_json(self.build_request(Method::GET, &format!("/requests/{position}"))).await
    }

    /// Returns the open payment requests to or from this account.
    pub async fn list_payment_requests(&self) -> Result<Vec<PaymentRequestView>> {
        fetch_json(self.build_request(Method::GET, "/requests")).await
    }

    /// Returns who owes whom over this group and the others of its lineage.
    pub async fn get_debts(&self) -> Result<DebtsView> {
        fetch_json(self.build_request(Method::GET, "/debts")).await
    }

    /// Continues this group in a new one, enters the pending entries again, and returns the new group's status.
    pub async fn continue_group(&self) -> Result<Status> {
        fetch_json(self.build_request(Method::POST, "/continue")).await
    }

    /// Like [`Self::continue_group`], even if a member has continued the group in one that this node lacks.
    pub async fn continue_group_separately(&self) -> Result<Status> {
        fetch_json(self.build_request(Method::POST, "/continue").query(&ContinueQuery { separate: true })).await
    }

    /// Returns the statement of every final entry.
    pub async fn export_statement(&self) -> Result<StatementView> {
        self.answer_challenge(None).await
    }

    /// Like [`Self::export_statement`]. The file also signs the operator's `challenge`, if there is one.
    pub async fn answer_challenge(&self, challenge: Option<Challenge>) -> Result<StatementView> {
        self.fetch_statement(challenge).await
    }

    /// Like [`Self::answer_challenge`], but reads only the file, so that the node may be of release 0.5.0.
    pub async fn export_statement_file(&self, challenge: Option<Challenge>) -> Result<String> {
        #[derive(Deserialize)]
        struct StatementFile {
            file: String,
        }
        Ok(self.fetch_statement::<StatementFile>(challenge).await?.file)
    }

    async fn fetch_statement<T: serde::de::DeserializeOwned>(&self, challenge: Option<Challenge>) -> Result<T> {
        let query = StatementQuery { challenge: challenge.map(|challenge| challenge.to_string()) };
        fetch_json(self.build_request(Method::GET, "/statement").query(&query)).await
    }

    /// Records that the user has saved the file of `view`, so that staff can delete the stall.
    pub async fn record_saved_statement(&self, view: &StatementView) -> Result<()> {
        let missing_count = view.missing_sale_count + view.missing_account_count;
        let saved = SavedStatement { log_length: view.log_length, missing_count };
        match send_request(self.build_request(Method::PUT, "/saved-statement").json(&saved)).await {
            // A node of release 0.5.0 has no such record, and needs none.
            Err(error) if error.get_code() == "unknown_path" => Ok(()),
            result => result.map(drop),
        }
    }

    /// Returns the receipt file of the entry at `position`.
    pub async fn export_receipt(&self, position: u64) -> Result<String> {
        Ok(send_request(self.build_request(Method::GET, &format!("/receipts/{position}"))).await?.text().await?)
    }

    /// Returns the proof file behind the fault `conflicting_certificates`.
    pub async fn export_conflict_proof(&self) -> Result<Option<String>> {
        let text = send_request(self.build_request(Method::GET, "/conflict-proof")).await?.text().await?;
        Ok(Some(text).filter(|text| text != "null"))
    }

    /// Starts downloading the final entries as one file.
    pub async fn export_entries(&self, query: ExportQuery) -> Result<Response> {
        send_request(self.build_request(Method::GET, "/export").query(&query)).await
    }
}
