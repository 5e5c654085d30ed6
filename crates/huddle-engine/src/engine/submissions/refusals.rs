//! Ends the requests that this store must not execute. With the group in range, a `Void` gives one its result at once.
//! Otherwise it is withdrawn, and its `Void` follows the account's next entry.

use std::collections::BTreeSet;

use huddle_store::Result as StoreResult;
use huddle_types::{Instant, Operation, Rejection};

use crate::engine::Engine;
use crate::outbox::{ClientRequest, OpenRequests, SubmissionIndex};
use crate::stall_clock::PRESENCE_TIMEOUT;
use crate::tables::{OUTCOMES, Outcome};
use crate::{Error, ErrorClass, FailureStore, Result, SubmissionView};

impl Error {
    /// Returns the reason with which to void a request whose operation cannot be built because of this error, or `None` if
    /// a later attempt may succeed.
    pub(super) fn to_rejection(&self) -> Option<Rejection> {
        let is_transient = self.get_class() == ErrorClass::Retryable || matches!(self, Self::Storage(_));
        (!is_transient).then(|| self.get_code().parse().unwrap_or(Rejection::InvalidArgument))
    }
}

impl Engine {
    /// From now on, each withdrawal is also recorded in `failure_store`, and a repetition of one that this store does not
    /// know is refused as `store_restored`. The withdrawals that the store already holds are added first.
    pub fn set_failure_store(&mut self, failure_store: Box<dyn FailureStore>) -> Result<()> {
        self.failure_store = Some(failure_store);
        if self.signer.is_restored {
            self.outbox.list_indices().into_iter().try_for_each(|index| self.refuse_withdrawn_request(index))?;
        }
        let mut withdrawals = self.outbox.get_withdrawals().iter_unresolved();
        Ok(withdrawals.try_for_each(|(_, withdrawal)| self.save_withdrawn_tag(&withdrawal.client))?)
    }

    fn save_withdrawn_tag(&self, client: &ClientRequest) -> StoreResult<()> {
        if let Some(failure_store) = &self.failure_store
            && !failure_store.contains_tag(client.compute_tag())?
        {
            failure_store.save_tag(client.compute_tag())?;
        }
        Ok(())
    }

    /// Refuses submission `index` if another store of this device has withdrawn it.
    pub(super) fn refuse_withdrawn_request(&mut self, index: SubmissionIndex) -> StoreResult<()> {
        if let Some((failure_store, client)) = self.failure_store.as_ref().zip(self.outbox.get_request(index))
            && failure_store.contains_tag(client.compute_tag())?
        {
            self.outbox.refuse_request(index, Rejection::StoreRestored);
        }
        Ok(())
    }

    /// Returns why submission `index`, which has no nonce, must not execute.
    pub(in crate::engine) fn find_refusal(&self, index: SubmissionIndex) -> Option<Rejection> {
        self.outbox.find_refusal(index, self.get_wall_time_ms())
    }

    /// Ends each refused request. It first waits for history that is known to be missing, which may hold its result, but
    /// only until it lapses.
    pub(in crate::engine) fn end_refused_requests(&mut self) -> StoreResult<()> {
        let refused = self.outbox.iter_unassigned().filter_map(|(index, _)| Some((index, self.find_refusal(index)?)));
        for (index, reason) in Vec::from_iter(refused) {
            if self.outbox.has_lapsed(index, self.get_wall_time_ms()) {
                // Many requests lapse exactly when a stall is overloaded, so these add no run of their own.
                self.withdraw_submission(index, reason)?;
            } else if !self.planner().awaits_own_history() {
                self.end_refused_request(index, reason)?;
            }
        }
        Ok(())
    }

    pub(super) fn end_refused_request(&mut self, index: SubmissionIndex, reason: Rejection) -> StoreResult<()> {
        if !self.can_order_void(index) {
            return self.withdraw_submission(index, reason);
        }
        if !self.claim_entry(index)? {
            self.outbox.assign_nonce(index, self.get_chain_head(), Operation::Void { reason });
        }
        self.lifecycle.is_outbox_stale = true;
        Ok(())
    }

    /// Returns whether a `Void` for submission `index` can be signed now and would be ordered at once. Out of range it
    /// would be sent again and again.
    fn can_order_void(&self, index: SubmissionIndex) -> bool {
        let is_voter_audible = self.get_roster_last_heard().is_some_and(|time| self.now < time + PRESENCE_TIMEOUT);
        self.recovery.is_ready
            && self.is_radio_on()
            && !self.progress.is_stalled(self.now)
            && (is_voter_audible || self.is_sole_voter())
            && self.get_own_account().is_some_and(|account| account.is_open())
            && self
                .outbox
                .get_request(index)
                .is_some_and(|client| !self.planner().depends_on_unknown_entries(&client.id, &client.request))
            && !(self.has_pending_leave() || self.ledger.is_dissolved())
    }

    /// Adds the voids of withdrawn requests to the run that the account has just signed, or to the one that closes it.
    pub(super) fn void_withdrawn_requests(&mut self, has_new_entry: bool) {
        let is_last_run = self.local.is_leaving && self.get_own_account().is_some_and(|account| account.is_open());
        if (has_new_entry || is_last_run) && !self.has_unknown_entries() && !self.has_pending_leave() {
            self.outbox.void_withdrawn_requests(self.get_chain_head());
        }
    }

    /// Gives submission `index` its result in the log, or else withdraws it. No signature of it may be able to apply.
    pub(in crate::engine) fn withdraw_submission(
        &mut self,
        index: SubmissionIndex,
        reason: Rejection,
    ) -> StoreResult<()> {
        self.lifecycle.is_outbox_stale = true;
        if self.claim_entry(index)? {
            return Ok(());
        }
        self.outbox.get_request(index).map_or(Ok(()), |client| self.save_withdrawn_tag(client))?;
        let (unix_time_ms, log_length) = (self.get_wall_time_ms(), self.ledger.log().length());
        if let Some(withdrawal) = self.outbox.withdraw_submission(index, reason, unix_time_ms, log_length) {
            // An earlier copy of the store could execute the request, so it must not pass for intact.
            self.signer.record_purchase();
            self.report_after_commit(withdrawal.to_view());
        }
        Ok(())
    }

    fn report_after_commit(&mut self, view: SubmissionView) {
        self.commits.stage_failure(self.now, view);
    }

    pub(in crate::engine) fn prune_withdrawals(&mut self) {
        if self.outbox.get_withdrawals().has_resolved() {
            let unreported = BTreeSet::from_iter(self.reader().iter_withheld_results().map(|view| view.id.clone()));
            self.outbox.prune_withdrawals(|id| unreported.contains(id));
        }
    }

    /// Withdraws the requests of a newcomer whose join the ledger refuses with `reason`. One that is signed stays in
    /// progress if the refusal can end, because a voter may still hold the run.
    pub(in crate::engine) fn withdraw_requests_of_refused_join(&mut self, reason: Rejection) {
        use Rejection::{InvalidTicket, InviteUsed, TicketBlocked, TicketUsed};
        let indices = match reason {
            InviteUsed | TicketUsed | TicketBlocked | InvalidTicket => self.outbox.list_indices(),
            _ => self.outbox.iter_unassigned().map(|(index, _)| index).collect(),
        };
        if let Err(error) = indices.into_iter().try_for_each(|index| self.withdraw_submission(index, reason)) {
            self.handle_store_error(&error);
        }
    }

    /// Returns the requests that have no result, for the store that replaces this one after a rejected join.
    pub fn export_open_requests(&self) -> OpenRequests {
        self.outbox.export_open_requests()
    }

    /// Durably takes over `requests` from the store that this new one replaces.
    pub fn import_open_requests(&mut self, now: Instant, requests: OpenRequests) -> Result<()> {
        self.begin_call(now);
        self.outbox.import_open_requests(requests);
        self.lifecycle.is_outbox_stale = true;
        self.sync_for_client(|_| ())
    }

    /// A join can reopen an account that has left, so only the requests of an expelled one fail.
    pub(super) fn end_submissions_of_closed_account(&mut self) -> StoreResult<()> {
        if self.find_own_account_state().is_some_and(|account| account.is_expelled()) {
            return self.fail_unexecuted_submissions(Rejection::NotMember);
        }
        // The missed entries may hold the results of some of them. The others can only be rejected.
        if self.local.missed_ranges.is_empty() {
            for index in self.outbox.list_indices() {
                self.withdraw_submission(index, Rejection::NotMember)?;
            }
        }
        Ok(())
    }

    /// Once the account's history is complete, fails each request that it lacks. The ledger must be unable to execute
    /// another entry of the account.
    pub(super) fn fail_unexecuted_submissions(&mut self, reason: Rejection) -> StoreResult<()> {
        if !self.local.missed_ranges.is_empty() {
            return Ok(());
        }
        let tags = Vec::from_iter(self.outbox.get_withdrawals().iter_unresolved().map(|(tag, _)| tag));
        for tag in tags {
            self.outbox
                .resolve_withdrawal(tag)
                .into_iter()
                .for_each(|client| self.save_failure(client, reason.get_code()));
        }
        for index in self.outbox.list_indices() {
            self.claim_entry(index)?;
            self.outbox
                .remove_submission(index)
                .into_iter()
                .for_each(|client| self.save_failure(client, reason.get_code()));
        }
        Ok(())
    }

    pub(in crate::engine) fn save_failure(&mut self, client: ClientRequest, reason: &str) {
        let (unix_time_ms, log_length) = (self.get_wall_time_ms(), self.ledger.log().length());
        let request = client.request.clone();
        let outcome = Outcome::FailedAtLength { request, reason: reason.to_owned(), unix_time_ms, log_length };
        self.store.put_row(&OUTCOMES, &client.id.to_string(), &outcome);
        self.report_after_commit(client.into_failed_view(reason, Some(unix_time_ms), Some(log_length)));
    }
}
