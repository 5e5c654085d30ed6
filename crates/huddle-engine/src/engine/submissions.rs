//! Takes each submission from its client id to at most one result.
//!
//! The steps have a fixed order: complete history, lookup by tag, policy, signature. An error describes the call, which
//! stored nothing. It never says that another store has not executed the id.

mod assignment;
pub(super) mod prerequisites;
mod refusals;

use huddle_store::{Direction, Result as StoreResult, StoreError};
use huddle_types::{EntryRecord, Instant, LogRecord, Nonce, Operation, Position, Rejection};

use super::Engine;
use super::requests::Unprepared;
use crate::outbox::{ChainHead, ClientRequest, Intent};
use crate::tables::{FAILURE_MESSAGES, OUTCOMES, Outcome};
use crate::{Error, Phase, Request, Result, SubmissionId, SubmissionState, SubmissionView};

impl Engine {
    /// Stores `request` durably and queues it for ordering, also before the node has caught up. Repeating an `id` with
    /// the same request returns the submission's present state.
    pub fn submit(&mut self, now: Instant, id: SubmissionId, request: Request) -> Result<SubmissionView> {
        self.queue_submission(now, id.clone(), request.clone())?;
        if self.commits.is_submission_unsynced(&id) && self.commits.get_error().is_none() {
            // The acknowledgement tells whether a failure left the submission in place.
            let _ = self.sync_for_client(|_| ());
        }
        self.get_acknowledgement(&id, &request)?.ok_or(Error::NotSynced)
    }

    /// Like [`submit`](Self::submit), but does not wait for the sync, which all queued submissions share. The client must
    /// get no answer before [`get_acknowledgement`](Self::get_acknowledgement) has one.
    pub fn queue_submission(&mut self, now: Instant, id: SubmissionId, request: Request) -> Result<()> {
        self.queue_submission_by_name(now, id, request, &[])
    }

    /// Like [`queue_submission`](Self::queue_submission), for a `request` whose accounts the user selected by `names`. The
    /// group rejects it as `ambiguous_account` unless each name is still that account's alone when it executes.
    pub fn queue_submission_by_name(
        &mut self,
        now: Instant,
        id: SubmissionId,
        request: Request,
        names: &[String],
    ) -> Result<()> {
        self.begin_call(now);
        if self.find_repeated_submission(&id, &request)?.is_some() {
            return Ok(());
        }
        let client = ClientRequest { id: id.clone(), request };
        self.check_not_archive()?;
        self.check_not_halted()?;
        if self.has_lost_id_conflict(&client)? {
            return Err(Error::SubmissionIdConflict(id));
        }
        let mut intent = Intent::default();
        if self.find_unclaimed_entry(&client)?.is_none() {
            self.check_new_request(&id, &client.request)?;
            intent = self.build_intent(&client.request, names)?;
            if matches!(client.request, Request::Dissolve {}) {
                self.refund_displayed_sales()?;
            }
        }
        let applied_purchase = self.find_unreported_purchase(&client.request).cloned();
        let index = self.outbox.push_with_intent(Some(client), intent);
        applied_purchase.inspect(|applied| self.outbox.refuse_second_attempts(applied));
        self.start_expiry(index);
        self.commits.stage_submission(self.now, id);
        self.lifecycle.is_outbox_stale = true;
        let result = self.refuse_withdrawn_request(index).and_then(|()| self.claim_entry(index));
        if let Err(error) = result.and_then(|_| self.update_outbox()) {
            self.handle_store_error(&error);
        }
        Ok(())
    }

    /// Returns the answer to a [`queue_submission`](Self::queue_submission) that succeeded, or `None` until a later
    /// [`Notification::SubmissionsSynced`](crate::Notification::SubmissionsSynced).
    pub fn get_acknowledgement(&self, id: &SubmissionId, request: &Request) -> Result<Option<SubmissionView>> {
        if self.commits.is_submission_unsynced(id) {
            return if self.commits.get_error().is_some() { Err(Error::NotSynced) } else { Ok(None) };
        }
        // Only a full disk takes a queued submission back.
        self.find_repeated_submission(id, request)?.ok_or(StoreError::DiskFull.into()).map(Some)
    }

    fn find_repeated_submission(&self, id: &SubmissionId, request: &Request) -> Result<Option<SubmissionView>> {
        // `Storage` would tell the client that the submission never executes.
        let to_unknown_outcome = |error| if matches!(error, Error::Storage(_)) { Error::NotSynced } else { error };
        match self.find_submission(id).map_err(to_unknown_outcome)? {
            Some(existing) if *request != existing.request => Err(Error::SubmissionIdConflict(id.clone())),
            existing => Ok(existing),
        }
    }

    fn check_new_request(&mut self, id: &SubmissionId, request: &Request) -> Result<()> {
        // A final refusal would be false for an id whose result is among the entries that this node has yet to fetch.
        if let Err(error) = self.check_can_submit() {
            if !self.may_lack_results() {
                return Err(error);
            }
            if self.lifecycle.phase == Phase::Left {
                self.wake(self.now)?;
            }
            return Err(Error::NotCaughtUp);
        }
        self.validate_request(request)?;
        self.check_admission()?;
        if self.can_judge_request(id, request)
            && self.find_unreported_purchase(request).is_none()
            && let Some(error) = self.predict_refusal(request)
            && (!error.depends_on_recent_entries() || self.is_sole_voter())
        {
            return Err(error);
        }
        Ok(())
    }

    /// Returns whether the account may have entries that this node has yet to fetch.
    fn may_lack_results(&self) -> bool {
        let may_be_stale = if self.is_account_closed() {
            // A later state of a restored store may have reopened the account.
            !self.ledger.is_dissolved() && self.signer.is_restored && !self.signer.is_verified() && !self.is_current()
        } else {
            !self.is_current() && !self.ledger.is_closed()
        };
        may_be_stale || self.has_unknown_entries()
    }

    /// Returns why `request` is invalid by this node's present ledger and tickets.
    fn predict_refusal(&self, request: &Request) -> Option<Error> {
        let result = self.prepare_operation(request).and_then(|operation| self.check_ticket_funds(request, &operation));
        if let Err(Unprepared::Invalid(error)) = result { Some(error) } else { None }
    }

    /// Fails if the new submission `id` needs an account, entry, role or funds that this node lacks. That is final only
    /// after a [barrier](Self::request_barrier), so [`queue_submission`](Self::queue_submission) keeps such a request.
    pub fn check_references(&self, id: &SubmissionId, request: &Request) -> Result<()> {
        let Some(error) = self.predict_refusal(request) else { return Ok(()) };
        let client = ClientRequest { id: id.clone(), request: request.clone() };
        let is_refused = error.depends_on_recent_entries()
            && self.can_judge_request(id, request)
            && self.check_can_submit().and_then(|()| self.validate_request(request)).is_ok()
            && self.find_unreported_purchase(request).is_none()
            && matches!((self.find_submission(id), self.find_tagged_entry(&client)), (Ok(None), Ok(None)));
        if is_refused { Err(error) } else { Ok(()) }
    }

    /// Returns the submission with this `id`.
    pub fn get_submission(&self, id: &SubmissionId) -> Result<SubmissionView> {
        if self.commits.is_submission_unsynced(id) && self.commits.get_error().is_some() {
            return Err(Error::NotSynced);
        }
        self.find_submission(id)?
            .filter(|_| !self.commits.is_submission_unsynced(id))
            .ok_or_else(|| Error::UnknownSubmission(id.clone()))
    }

    /// Returns the pending submissions that are not withdrawn, oldest first. They include those whose sync has failed,
    /// which may still execute.
    pub fn list_pending_submissions(&self) -> Vec<SubmissionView> {
        let to_client = |view: &SubmissionView| ClientRequest { id: view.id.clone(), request: view.request.clone() };
        let clients = self.iter_unreported_results().map(to_client).chain(self.outbox.iter_requests().cloned());
        clients
            .filter(|client| !self.commits.is_submission_unsynced(&client.id) || self.commits.get_error().is_some())
            .map(|client| self.build_pending_view(&client))
            .collect()
    }

    fn build_pending_view(&self, client: &ClientRequest) -> SubmissionView {
        SubmissionView { waiting_for: self.find_wait_reason(client), ..client.clone().into_pending_view() }
    }

    /// Returns the [withdrawn](SubmissionView::is_withdrawn) submissions, oldest first.
    pub fn list_withdrawn_submissions(&self) -> Result<Vec<SubmissionView>> {
        let mut views = Vec::new();
        for id in self.outbox.get_withdrawals().iter_ids() {
            views.extend(self.find_submission(id)?.filter(|view| view.is_withdrawn));
        }
        views.sort_by_key(|view| view.failed_at_ms);
        Ok(views)
    }

    /// Returns the submissions that were never executed, oldest first. Unlike rejected ones, they are not in the history.
    pub fn list_failed_submissions(&self) -> Result<Vec<SubmissionView>> {
        let mut views = Vec::new();
        for (id, outcome) in self.store.read_rows(&OUTCOMES, .., Direction::Ascending, usize::MAX)? {
            if !matches!(outcome, Outcome::Final { .. } | Outcome::Voided { .. }) {
                views.extend(
                    self.find_submission(&id.try_into()?)?.filter(|view| view.state == SubmissionState::Failed),
                );
            }
        }
        views.sort_by_key(|view| view.failed_at_ms);
        Ok(views)
    }

    /// Iterates over the results and withdrawals that await a commit, of the submissions that clients see as in progress.
    pub(super) fn iter_unreported_results(&self) -> impl Iterator<Item = &SubmissionView> {
        self.iter_withheld_results().filter(|view| self.outbox.get_withdrawals().find_resolved(&view.id).is_none())
    }

    /// Like [`Self::iter_unreported_results`], with the results of the submissions that clients see as withdrawn.
    pub(super) fn iter_withheld_results(&self) -> impl Iterator<Item = &SubmissionView> {
        let is_unreported = |view: &&SubmissionView| {
            view.position
                .map_or(self.commits.is_failure_unsynced(&view.id), |position| position >= self.report.head.length)
        };
        self.commits.iter_withheld_submissions().filter(is_unreported)
    }

    fn find_submission(&self, id: &SubmissionId) -> Result<Option<SubmissionView>> {
        if let Some(client) = self.outbox.find_request(id) {
            return Ok(Some(self.build_pending_view(client)));
        }
        let withdrawals = self.outbox.get_withdrawals();
        if let Some(withdrawal) = withdrawals.find_unresolved(id) {
            let is_durable = !self.commits.is_failure_unsynced(id);
            return Ok(Some(if is_durable {
                withdrawal.to_view()
            } else {
                withdrawal.client.clone().into_pending_view()
            }));
        }
        let to_client = |request| ClientRequest { id: id.clone(), request };
        let to_unreported_view = |client: ClientRequest| {
            withdrawals.find_resolved(id).map_or_else(|| client.into_pending_view(), |withdrawal| withdrawal.to_view())
        };
        let to_final_view = |client: ClientRequest, position, entry: &EntryRecord| {
            if position < self.report.head.length {
                client.into_final_view(position, entry)
            } else {
                to_unreported_view(client)
            }
        };
        // Releases before 0.5 recorded failures without the whole history, so the log prevails.
        let build_failed_view = |client: ClientRequest, reason: String, failed_at_ms, log_length| {
            Ok(Some(match self.find_unclaimed_entry(&client)? {
                Some((position, entry)) => to_final_view(client, position, &entry),
                None if self.commits.is_failure_unsynced(id) => to_unreported_view(client),
                None => SubmissionView {
                    failure_message: self.store.get_row(&FAILURE_MESSAGES, &id.to_string())?,
                    ..client.into_failed_view(&reason, failed_at_ms, log_length)
                },
            }))
        };
        let (request, failed_at_ms, failed_at_log_length) = match self.store.get_row(&OUTCOMES, &id.to_string())? {
            Some(Outcome::Failed { request, reason }) => {
                return build_failed_view(to_client(request), reason, None, None);
            }
            Some(Outcome::FailedAt { request, reason, unix_time_ms }) => {
                return build_failed_view(to_client(request), reason, Some(unix_time_ms), None);
            }
            Some(Outcome::FailedAtLength { request, reason, unix_time_ms, log_length }) => {
                return build_failed_view(to_client(request), reason, Some(unix_time_ms), Some(log_length));
            }
            Some(Outcome::Voided { request, unix_time_ms, log_length }) => {
                (Some(request), Some(unix_time_ms), Some(log_length))
            }
            Some(Outcome::Final { request }) => (Some(request), None, None),
            None => (None, None, None),
        };
        let Some(position) = self.store.find_labeled_position(id.as_str())? else { return Ok(None) };
        let record = self.store.get_record(position)?;
        let entry = record.as_ref().and_then(LogRecord::as_entry).ok_or(Error::LogUnavailable { position })?;
        let request = request.or(self.restate_request(&entry.operation)?);
        let client = to_client(request.ok_or(Error::LogUnavailable { position })?);
        let view = to_final_view(client, position, entry);
        Ok(Some(if view.position.is_some() {
            SubmissionView { failed_at_ms, failed_at_log_length, ..view }
        } else {
            view
        }))
    }

    pub(super) fn check_not_halted(&self) -> Result<()> {
        self.fault.as_ref().map_or(Ok(()), |fault| Err(Error::Halted(fault.message.clone())))
    }

    pub(super) fn check_can_submit(&self) -> Result<()> {
        self.check_not_archive()?;
        self.check_not_halted()?;
        if self.ledger.is_dissolved() {
            return Err(Error::Dissolved);
        }
        if self.local.is_leaving || self.is_account_closed() { Err(Error::NotMember) } else { Ok(()) }
    }

    pub(super) fn is_account_closed(&self) -> bool {
        self.local.join.is_none() && self.find_own_account_state().is_some_and(|account| !account.is_open())
    }

    /// Returns whether the account is closed, and no lost store has reopened it or still can.
    pub(super) fn is_closure_confirmed(&self) -> bool {
        self.is_account_closed() && !self.is_unfenced_backup()
    }

    /// Returns whether this node's ledger is recent enough to refuse `request` under `id`, as far as it knows.
    fn can_judge_request(&self, id: &SubmissionId, request: &Request) -> bool {
        // A joiner counts as current before it has executed the joins that just preceded its own.
        self.is_current()
            && self.get_own_account().is_some()
            && !self.depends_on_unknown_entries(id, request)
            && self.progress.is_in_contact(self.now)
    }

    /// Returns the account's next nonce in the ledger.
    pub(super) fn get_final_nonce(&self) -> Nonce {
        self.get_chain_head().nonce
    }

    pub(super) fn get_chain_head(&self) -> ChainHead {
        ChainHead::from_account(self.get_own_account())
    }

    /// Brings the outbox in line with the ledger: adds the membership entries that are due, and assigns nonces.
    pub(super) fn update_outbox(&mut self) -> StoreResult<()> {
        if self.commits.is_running() {
            return Ok(());
        }
        let is_retry_due = self.check_timer(self.lifecycle.outbox_retry_at);
        let can_sign = self.recovery.is_ready || self.can_pay_before_sync();
        if !can_sign || !(std::mem::take(&mut self.lifecycle.is_outbox_stale) || is_retry_due) {
            return Ok(());
        }
        let earlier_prerequisites = std::mem::take(&mut self.lifecycle.prerequisites);
        self.lifecycle.outbox_retry_at = None;
        self.lifecycle.wait_reasons.clear();
        let assignment_count = self.outbox.get_assignment_count();
        let archived_account = self.order.own_account.filter(|&account| self.ledger.is_archived(account));
        // The ledger does not hold the head of an archived account.
        if archived_account.is_none() && self.outbox.advance_to_head(self.get_chain_head()) {
            self.creator.forget_sent_entries();
            self.carry_schedule = Default::default();
        }
        if self.ledger.is_dissolved() {
            self.fail_unexecuted_submissions(Rejection::Dissolved)?;
        } else if let Some(account) = archived_account {
            if self.is_closure_confirmed() {
                self.end_submissions_of_closed_account()?;
            } else if self.find_own_account_state().is_some() && !self.is_account_closed() && !self.is_idle_customer() {
                self.request_revival(account)?;
            }
        } else if self.queue_join() && (!self.is_account_closed() || self.is_closure_confirmed()) {
            if self.is_account_closed() {
                self.end_submissions_of_closed_account()?;
            }
            self.queue_resume();
            if self.recovery.is_fresh && self.creator.voter.is_none() {
                self.queue_barrier();
            }
            self.void_unknown_draws();
            self.revive_archived_forkers()?;
            self.assign_nonces()?;
            self.void_withdrawn_requests(self.outbox.get_assignment_count() > assignment_count);
            self.queue_departure();
        }
        if archived_account.is_none() && self.is_account_closed() && self.is_unfenced_backup() {
            self.queue_barrier();
        }
        self.creator.is_rule_stale |= self.lifecycle.prerequisites != earlier_prerequisites;
        if self.outbox.has_changes() {
            self.creator.is_rule_stale = true;
            self.commits.request_shared_sync(self.now);
        }
        Ok(())
    }

    /// Stores that `entry` at `position` is the result of `client`.
    pub(super) fn save_result(
        &mut self,
        client: ClientRequest,
        position: Position,
        entry: &EntryRecord,
    ) -> StoreResult<SubmissionView> {
        let (is_void, request) = (matches!(entry.operation, Operation::Void { .. }), client.request.clone());
        let withdrawal = self.outbox.get_withdrawals().find_resolved(&client.id).filter(|_| is_void);
        let withdrawn_at = withdrawal.map(|withdrawal| (withdrawal.unix_time_ms, withdrawal.log_length));
        if let Some((unix_time_ms, log_length)) = withdrawn_at {
            self.store.put_row(
                &OUTCOMES,
                &client.id.to_string(),
                &Outcome::Voided { request, unix_time_ms, log_length },
            );
        } else if is_void || !matches!(request, Request::Transfer { .. }) {
            self.store.put_row(&OUTCOMES, &client.id.to_string(), &Outcome::Final { request });
        }
        self.store.put_label(position, client.id.as_str())?;
        // A repetition that gets its result at once was never pending.
        let was_pending = !self.commits.is_submission_unsynced(&client.id) || position >= self.report.head.length;
        if client.request.is_purchase() && entry.rejection.is_none() && was_pending {
            self.outbox.refuse_second_attempts(&client.request);
        }
        let (failed_at_ms, failed_at_log_length) = withdrawn_at.unzip();
        Ok(SubmissionView { failed_at_ms, failed_at_log_length, ..client.into_final_view(position, entry) })
    }

    /// Processes a final `record` that involves this account.
    pub(super) fn process_own_record(&mut self, position: Position, record: LogRecord) -> StoreResult<()> {
        // The journal and the outbox commit together, so a restart replays only records that were processed.
        if self.report.is_restarting {
            return Ok(());
        }
        let mut resolved = None;
        if let Some(entry) = record.as_entry().filter(|entry| Some(entry.account) == self.order.own_account) {
            self.record_ordered_operation(position, &entry.operation)?;
            if self.outbox.iter_operations(entry.nonce).next() != Some(&entry.operation) {
                self.late_sales.cancel_refunds(&mut self.store);
            }
            let mut client = self.outbox.complete_entry(entry);
            if client.is_none() {
                client = self.record_unclaimed_entry(position, entry);
                self.drop_superseded_request(entry)?;
            }
            resolved = client.map(|client| self.save_result(client, position, entry)).transpose()?;
        }
        self.lifecycle.is_outbox_stale = true;
        let entry = self.build_entry_view(position, &record, resolved.as_ref().map(|view| view.id.clone()))?;
        self.commits.stage_entry(self.now, entry);
        resolved.into_iter().for_each(|view| self.commits.stage_result(self.now, view));
        Ok(())
    }
}
