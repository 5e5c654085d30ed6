//! Requests that concern one group.

use huddle_engine::{
    AccountList, Balance, EntryPage, EntryView, Error as EngineError, EventView, ForkProofView, LogHead, MemberView,
    Metrics, PendingJoin, Phase, Request, Status, SubmissionId, SubmissionView,
};
use huddle_types::GroupId;
use reqwest::{Method, RequestBuilder};

use crate::client::{fetch_json, send_request};
use crate::{
    Client, DeletionQuery, EntryQuery, ErrorDetail, HeadQuery, InviteView, Result, Scope, StreamQuery, Update,
    UpdateStream, WaitQuery,
};

/// A [`Client`] bound to one group.
#[derive(Clone)]
pub struct GroupClient {
    client: Client,
    group_id: GroupId,
}

impl GroupClient {
    pub(crate) fn new(client: Client, group_id: GroupId) -> Self {
        Self { client, group_id }
    }

    /// Returns the client of the group's node.
    pub fn get_node_client(&self) -> &Client {
        &self.client
    }

    /// Returns a summary of the node and the group.
    pub async fn get_status(&self) -> Result<Status> {
        fetch_json(self.build_request(Method::GET, "")).await
    }

    /// Waits, with no timeout, for a phase, roster or quorum that satisfies `predicate`. Fails if the node first reaches a
    /// phase that it cannot leave, for example because its join was rejected.
    pub async fn wait_for_status(&self, predicate: impl Fn(&Status) -> bool) -> Result<Status> {
        let describe_error = |error: &EngineError| (error.get_code(), error.to_string());
        let mut stream = self.stream_updates(StreamQuery { scope: Scope::Own, cursor: u64::MAX }).await?;
        loop {
            let Update::Status(status) = stream.read_update().await? else { continue };
            if predicate(&status) {
                return Ok(*status);
            }
            let (code, message) = match (&status.fault, status.phase, &status.join_refusal) {
                (Some(fault), ..) => (fault.code.as_str(), fault.message.clone()),
                (None, Phase::Left, Some(reason)) => ("join_rejected", format!("the group refuses the join: {reason}")),
                (None, Phase::Left | Phase::JoinWithdrawn | Phase::Expelled, _) => {
                    describe_error(&EngineError::NotMember)
                }
                (None, Phase::Dissolved, _) => describe_error(&EngineError::Dissolved),
                (None, Phase::Archived, _) => describe_error(&EngineError::GroupArchived),
                _ => continue,
            };
            return Err(ErrorDetail { code: code.into(), message, retryable: false }.into());
        }
    }

    /// Returns the newest late sales that are neither accepted nor refunded.
    pub async fn list_late_sales(&self) -> Result<Vec<EntryView>> {
        fetch_json(self.build_request(Method::GET, "/late-sales")).await
    }

    /// Reports that staff can see the warning about the late sale at `position`, which starts its refund's delay.
    pub async fn record_late_sale_display(&self, position: u64) -> Result<EntryView> {
        fetch_json(self.build_request(Method::POST, &format!("/late-sales/{position}/display"))).await
    }

    /// Accepts the late sale at `position`, which cancels its automatic refund.
    pub async fn accept_late_sale(&self, position: u64) -> Result<EntryView> {
        fetch_json(self.build_request(Method::POST, &format!("/late-sales/{position}/accept"))).await
    }

    /// Deletes the files of a group that the node is no longer in.
    pub async fn delete_group(&self, query: DeletionQuery) -> Result<()> {
        send_request(self.build_request(Method::DELETE, "").query(&query)).await.map(drop)
    }

    /// Returns the account's final and spendable balance.
    pub async fn get_balance(&self) -> Result<Balance> {
        fetch_json(self.build_request(Method::GET, "/balance")).await
    }

    /// Returns the newcomers whose joins are not final at the node.
    pub async fn list_pending_joins(&self) -> Result<Vec<PendingJoin>> {
        fetch_json(self.build_request(Method::GET, "/pending-joins")).await
    }

    /// Returns the accounts that are not archived.
    pub async fn list_members(&self) -> Result<Vec<MemberView>> {
        fetch_json(self.build_request(Method::GET, "/members")).await
    }

    /// Returns the accounts including the archived ones. The node starts to fetch those that it lacks.
    pub async fn list_accounts(&self) -> Result<AccountList> {
        fetch_json(self.build_request(Method::GET, "/accounts")).await
    }

    /// Like [`Self::list_accounts`], once the node holds every entry that is final at any member now.
    pub async fn list_accounts_after_barrier(&self) -> Result<AccountList> {
        self.list_accounts_with_barrier_timeout(None).await
    }

    /// Like [`Self::list_accounts_after_barrier`]. `wait_ms` extends its timeout of 3 s.
    pub async fn list_accounts_with_barrier_timeout(&self, wait_ms: Option<u64>) -> Result<AccountList> {
        let query = crate::AccountsQuery { barrier: true, wait_ms };
        fetch_json(self.build_request(Method::GET, "/accounts").query(&query)).await
    }

    /// Signs a single-use invite.
    pub async fn create_invite(&self) -> Result<InviteView> {
        fetch_json(self.build_request(Method::POST, "/invites")).await
    }

    /// Stores `request` durably and queues it for ordering. Repeating the call has no further effect.
    pub async fn submit(&self, id: &SubmissionId, request: &Request) -> Result<SubmissionView> {
        fetch_json(self.build_request(Method::PUT, &format!("/submissions/{id}")).json(request)).await
    }

    /// Returns a submission once it has an outcome or `wait.wait_ms` has passed.
    pub async fn get_submission(&self, id: &SubmissionId, wait: WaitQuery) -> Result<SubmissionView> {
        fetch_json(self.build_request(Method::GET, &format!("/submissions/{id}")).query(&wait)).await
    }

    /// Returns whether a submission has this `id`, or a lost store executed `request` under it. Fails with `not_caught_up`
    /// or `log_unavailable` while the node cannot tell.
    pub async fn has_submission(&self, id: &SubmissionId, request: &Request) -> Result<bool> {
        fetch_json(self.build_request(Method::POST, &format!("/submissions/{id}/lookup")).json(request)).await
    }

    /// Returns another group in which the node submitted `id`, even if its store is deleted or lost.
    pub async fn find_deleted_submission(
        &self,
        id: &SubmissionId,
        request: &Request,
    ) -> Result<Option<huddle_types::GroupId>> {
        fetch_json(self.build_request(Method::POST, &format!("/submissions/{id}/deleted-group")).json(request)).await
    }

    /// Waits, with no timeout, until a submission has a result or is withdrawn.
    pub async fn wait_for_outcome(&self, id: &SubmissionId) -> Result<SubmissionView> {
        loop {
            let submission = self.get_submission(id, WaitQuery { wait_ms: WaitQuery::MAX_WAIT_MS }).await?;
            if !submission.is_in_progress() {
                return Ok(submission);
            }
        }
    }

    /// Returns the pending submissions that are not withdrawn, oldest first.
    pub async fn list_pending_submissions(&self) -> Result<Vec<SubmissionView>> {
        fetch_json(self.build_request(Method::GET, "/submissions")).await
    }

    /// Returns the submissions that the node will not execute and that have no result yet, oldest first.
    pub async fn list_withdrawn_submissions(&self) -> Result<Vec<SubmissionView>> {
        fetch_json(self.build_request(Method::GET, "/submissions?state=withdrawn")).await
    }

    /// Returns the submissions that were never executed, oldest first.
    pub async fn list_failed_submissions(&self) -> Result<Vec<SubmissionView>> {
        fetch_json(self.build_request(Method::GET, "/submissions?state=failed")).await
    }

    /// Reads a page of final entries.
    pub async fn read_entries(&self, query: EntryQuery) -> Result<EntryPage> {
        fetch_json(self.build_request(Method::GET, "/entries").query(&query)).await
    }

    /// Opens a stream of final entries and status changes.
    pub async fn stream_updates(&self, query: StreamQuery) -> Result<UpdateStream> {
        Ok(UpdateStream::new(send_request(self.build_request(Method::GET, "/stream").query(&query)).await?))
    }

    /// Returns the Merkle root of the first `length` entries, or of the whole log.
    pub async fn get_log_head(&self, length: Option<u64>) -> Result<LogHead> {
        fetch_json(self.build_request(Method::GET, "/head").query(&HeadQuery { length })).await
    }

    /// Returns one proof for each key that the node knows to have forked.
    pub async fn list_fork_proofs(&self) -> Result<Vec<ForkProofView>> {
        fetch_json(self.build_request(Method::GET, "/fork-proofs")).await
    }

    /// Returns the newest events of the gossip DAG, oldest first.
    pub async fn list_recent_events(&self) -> Result<Vec<EventView>> {
        fetch_json(self.build_request(Method::GET, "/events")).await
    }

    /// Returns the group's counters and gauges.
    pub async fn get_metrics(&self) -> Result<Metrics> {
        fetch_json(self.build_request(Method::GET, "/metrics")).await
    }

    /// Gives notice of sleep. The phase ends at `asleep`.
    pub async fn sleep(&self) -> Result<Status> {
        fetch_json(self.build_request(Method::POST, "/sleep")).await
    }

    /// Ends a sleep.
    pub async fn wake(&self) -> Result<Status> {
        fetch_json(self.build_request(Method::POST, "/wake")).await
    }

    /// Starts closing the account. The phase ends at `left`.
    pub async fn leave(&self) -> Result<Status> {
        fetch_json(self.build_request(Method::POST, "/leave")).await
    }

    /// Starts an authorized request for `path` below the group's URL.
    pub fn build_request(&self, method: Method, path: &str) -> RequestBuilder {
        self.client.build_request(method, &format!("/v1/groups/{}{path}", self.group_id))
    }
}
