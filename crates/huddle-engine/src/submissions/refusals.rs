//! Ends the requests that this store must not execute. With the group in range, a `Void` gives one its result at once.
//! Otherwise it is withdrawn, and its `Void` follows the account's next entry.

use huddle_customer::PRESENCE_TIMEOUT;
use huddle_store::Result as StoreResult;
use huddle_types::{Operation, Rejection};

use super::OutboxEditor;
use crate::context::Effect;
use crate::outbox::{ClientRequest, SubmissionIndex};
use crate::tables::{OUTCOMES, Outcome};
use crate::{Error, ErrorClass, FailureStore, SubmissionView};

impl Error {
    /// Returns the reason with which to void a request whose operation cannot be built because of this error, or `None` if
    /// a later attempt may succeed.
    pub(super) fn to_rejection(&self) -> Option<Rejection> {
        let is_transient = self.get_class() == ErrorClass::Retryable || matches!(self, Self::Storage(_));
        (!is_transient).then(|| self.get_code().parse().unwrap_or(Rejection::InvalidArgument))
    }
}

impl OutboxEditor<'_, '_> {
    /// Adds the store's withdrawals to `failure_store`, and refuses the requests that another store has withdrawn.
    pub fn set_failure_store(&mut self, failure_store: Box<dyn FailureStore>) -> StoreResult<()> {
        self.state.failure_store = Some(failure_store);
        if self.context.status.is_restored {
            self.outbox.list_indices().into_iter().try_for_each(|index| self.refuse_withdrawn_request(index))?;
        }
        let mut withdrawals = self.outbox.get_withdrawals().iter_unresolved();
        withdrawals.try_for_each(|(_, withdrawal)| self.save_withdrawn_tag(&withdrawal.client))
    }

    fn save_withdrawn_tag(&self, client: &ClientRequest) -> StoreResult<()> {
        if let Some(failure_store) = &self.state.failure_store
            && !failure_store.contains_tag(client.compute_tag())?
        {
            failure_store.save_tag(client.compute_tag())?;
        }
        Ok(())
    }

    /// Refuses submission `index` if another store of this device has withdrawn it.
    pub fn refuse_withdrawn_request(&mut self, index: SubmissionIndex) -> StoreResult<()> {
        if self.is_withdrawn_by_other_store(index)? {
            self.outbox.refuse_request(index, Rejection::StoreRestored);
        }
        Ok(())
    }

    fn is_withdrawn_by_other_store(&self, index: SubmissionIndex) -> StoreResult<bool> {
        match self.state.failure_store.as_ref().zip(self.outbox.get_request(index)) {
            Some((failure_store, client)) => Ok(failure_store.contains_tag(client.compute_tag())?),
            None => Ok(false),
        }
    }

    /// Lifts the refusal `store_restored` of submission `index`, unless another store of this device has withdrawn it.
    pub fn requeue_restored_request(&mut self, index: SubmissionIndex) -> StoreResult<()> {
        if !self.is_withdrawn_by_other_store(index)? {
            self.outbox.requeue_request(index);
            self.state.mark_stale();
            self.context.push_effect(Effect::AnotherStep);
        }
        Ok(())
    }

    /// Ends each refused request. It first waits for history that is known to be missing, which may hold its result, but
    /// only until it lapses.
    pub fn end_refused_requests(&mut self) -> StoreResult<()> {
        let refused = self
            .outbox
            .iter_unassigned()
            .filter_map(|(index, _)| Some((index, self.outbox.find_refusal(index, self.node())?)));
        for (index, reason) in Vec::from_iter(refused) {
            if self.outbox.has_lapsed(index, self.node()) {
                // Many requests lapse exactly when a stall is overloaded, so these add no run of their own.
                self.withdraw_submission(index, reason)?;
            } else if !self.planner().awaits_own_history() {
                self.end_refused_request(index, reason)?;
            }
        }
        let expiries = self.outbox.iter_unassigned().filter_map(|(index, _)| self.outbox.get_expiry(index));
        let remaining =
            expiries.map(|expiry| expiry.get_remaining_time(self.context.now, self.node().get_wall_time_ms())).min();
        self.context.set_deadline(remaining.map(|remaining| self.context.now + remaining));
        Ok(())
    }

    pub fn end_refused_request(&mut self, index: SubmissionIndex, reason: Rejection) -> StoreResult<()> {
        if !self.can_order_void(index) {
            return self.withdraw_submission(index, reason);
        }
        if !self.claim_entry(index)? {
            self.outbox.assign_nonce(index, self.node().get_chain_head(), Operation::Void { reason });
        }
        self.state.mark_stale();
        Ok(())
    }

    /// Returns whether a `Void` for submission `index` can be signed now and would be ordered at once. Out of range it
    /// would be sent again and again.
    fn can_order_void(&self, index: SubmissionIndex) -> bool {
        let is_voter_audible = self.voter_heard_at.is_some_and(|time| self.context.now < time + PRESENCE_TIMEOUT);
        self.context.status.is_ready
            && self.context.status.is_radio_on
            && !self.context.progress.is_stalled(self.context.now)
            && (is_voter_audible || self.node().is_sole_voter())
            && self.node().get_own_account().is_some_and(|account| account.is_open())
            && self
                .outbox
                .get_request(index)
                .is_some_and(|client| !self.planner().depends_on_unknown_entries(&client.id, &client.request))
            && !(self.planner().has_pending_leave() || self.context.ledger.is_dissolved())
    }

    /// Adds the voids of withdrawn requests to the run that the account has just signed, or to the one that closes it.
    pub fn void_withdrawn_requests(&mut self, has_new_entry: bool) {
        let is_last_run =
            self.context.local.is_leaving && self.node().get_own_account().is_some_and(|account| account.is_open());
        if (has_new_entry || is_last_run) && !self.node().has_unknown_entries() && !self.planner().has_pending_leave() {
            self.outbox.void_withdrawn_requests(self.node().get_chain_head());
        }
    }

    /// Gives submission `index` its result in the log, or else withdraws it. No signature of it may be able to apply.
    pub fn withdraw_submission(&mut self, index: SubmissionIndex, reason: Rejection) -> StoreResult<()> {
        self.state.mark_stale();
        if self.claim_entry(index)? {
            return Ok(());
        }
        self.outbox.get_request(index).map_or(Ok(()), |client| self.save_withdrawn_tag(client))?;
        let (unix_time_ms, log_length) = (self.node().get_wall_time_ms(), self.context.ledger.log().length());
        if let Some(withdrawal) = self.outbox.withdraw_submission(index, reason, unix_time_ms, log_length) {
            // An earlier copy of the store could execute the request, so it must not pass for intact.
            self.context.push_effect(Effect::IrreversibleRequest);
            self.report_after_commit(withdrawal.to_view());
        }
        Ok(())
    }

    fn report_after_commit(&mut self, view: SubmissionView) {
        self.context.push_effect(Effect::Failure(view.into()));
    }

    /// A join can reopen an account that has left, so only the requests of an expelled one fail.
    pub fn end_submissions_of_closed_account(&mut self) -> StoreResult<()> {
        if self.node().find_own_account_state().is_some_and(|account| account.is_expelled()) {
            return self.fail_unexecuted_submissions(Rejection::NotMember);
        }
        // The missed entries may hold the results of some of them. The others can only be rejected.
        if self.context.local.missed_ranges.is_empty() {
            for index in self.outbox.list_indices() {
                self.withdraw_submission(index, Rejection::NotMember)?;
            }
        }
        Ok(())
    }

    /// Once the account's history is complete, fails each request that it lacks. The ledger must be unable to execute
    /// another entry of the account.
    pub fn fail_unexecuted_submissions(&mut self, reason: Rejection) -> StoreResult<()> {
        if !self.context.local.missed_ranges.is_empty() {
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

    pub fn save_failure(&mut self, client: ClientRequest, reason: &str) {
        let (unix_time_ms, log_length) = (self.node().get_wall_time_ms(), self.context.ledger.log().length());
        let request = client.request.clone();
        let outcome = Outcome::FailedAtLength { request, reason: reason.to_owned(), unix_time_ms, log_length };
        self.context.store.put_row(&OUTCOMES, &client.id.to_string(), &outcome);
        self.report_after_commit(client.into_failed_view(reason, Some(unix_time_ms), Some(log_length)));
    }

    /// Withdraws the requests of a newcomer whose join the ledger refuses with `reason`. One that is signed stays in
    /// progress if the refusal can end, because a voter may still hold the run.
    pub fn withdraw_requests_of_refused_join(&mut self, reason: Rejection) -> StoreResult<()> {
        use Rejection::{InvalidTicket, InviteUsed, TicketBlocked, TicketUsed};
        let indices = match reason {
            InviteUsed | TicketUsed | TicketBlocked | InvalidTicket => self.outbox.list_indices(),
            _ => self.outbox.iter_unassigned().map(|(index, _)| index).collect(),
        };
        indices.into_iter().try_for_each(|index| self.withdraw_submission(index, reason))
    }
}
