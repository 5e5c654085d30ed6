//! Takes each submission from its client id to exactly one result.

mod assignment;
mod failures;
pub(super) mod prerequisites;

use huddle_store::{Direction, Result as StoreResult, StoreError};
use huddle_types::{EntryRecord, Instant, LogRecord, Nonce, Position, Rejection};

use super::Engine;
use super::requests::Unprepared;
use crate::outbox::{ChainHead, ClientRequest, SubmissionIndex};
use crate::tables::{FAILURE_MESSAGES, OUTCOMES, Outcome};
use crate::{Error, Phase, Request, Result, SubmissionId, SubmissionState, SubmissionView};

impl ClientRequest {
    fn into_view(self, state: SubmissionState, position: Option<Position>, reason: Option<&str>) -> SubmissionView {
        let reason = reason.map(str::to_owned);
        SubmissionView {
            id: self.id,
            request: self.request,
            state,
            position,
            reason,
            failed_at_ms: None,
            failed_at_log_length: None,
            failure_message: None,
            waiting_for: None,
        }
    }

    fn into_failed_view(
        self,
        reason: &str,
        failed_at_ms: Option<u64>,
        failed_at_log_length: Option<u64>,
    ) -> SubmissionView {
        SubmissionView {
            failed_at_ms,
            failed_at_log_length,
            ..self.into_view(SubmissionState::Failed, None, Some(reason))
        }
    }

    fn to_pending_view(&self) -> SubmissionView {
        self.clone().into_view(SubmissionState::Pending, None, None)
    }

    fn into_final_view(self, position: Position, entry: &EntryRecord) -> SubmissionView {
        let state = if entry.rejection.is_some() { SubmissionState::Rejected } else { SubmissionState::Applied };
        self.into_view(state, Some(position), entry.rejection.map(Rejection::get_code))
    }
}

impl Engine {
    /// Stores `request` durably and queues it for ordering, also before the node has caught up. Repeating an `id` with
    /// the same request returns the submission's present state.
    pub fn submit(&mut self, now: Instant, id: SubmissionId, request: Request) -> Result<SubmissionView> {
        self.queue_submission(now, id.clone(), request.clone())?;
        if self.commits.queued.contains(&id) && self.commits.error.is_none() {
            // The acknowledgement tells whether a failure left the submission in place.
            let _ = self.sync_for_client(|_| ());
        }
        self.get_acknowledgement(&id, &request)?.ok_or(Error::NotSynced)
    }

    /// Like [`submit`](Self::submit), but does not wait for the sync, which all queued submissions share. The client must
    /// get no answer before [`get_acknowledgement`](Self::get_acknowledgement) has one.
    pub fn queue_submission(&mut self, now: Instant, id: SubmissionId, request: Request) -> Result<()> {
        self.begin_call(now);
        if self.find_repeated_submission(&id, &request)?.is_some() {
            return Ok(());
        }
        let client = ClientRequest { id: id.clone(), request };
        self.check_not_archive()?;
        self.check_not_halted()?;
        if self.find_unclaimed_entry(&client)?.is_none() {
            self.check_new_request(&id, &client.request)?;
        }
        let index = self.outbox.push_submission(Some(client));
        self.start_expiry(index);
        self.commits.queued.insert(id);
        self.report.request_shared_sync(self.now);
        self.lifecycle.is_outbox_stale = true;
        let result = self.cancel_failed_request(index).and_then(|()| self.claim_entry(index));
        if let Err(error) = result.and_then(|_| self.update_outbox()) {
            self.handle_store_error(&error);
        }
        Ok(())
    }

    /// Returns the answer to a [`queue_submission`](Self::queue_submission) that succeeded, or `None` until a later
    /// [`Notification::SubmissionsSynced`](crate::Notification::SubmissionsSynced).
    pub fn get_acknowledgement(&self, id: &SubmissionId, request: &Request) -> Result<Option<SubmissionView>> {
        if self.commits.queued.contains(id) {
            return if self.commits.error.is_some() { Err(Error::NotSynced) } else { Ok(None) };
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
        self.check_second_attempt(request)?;
        self.check_admission()?;
        if self.can_judge_request(id, request)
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
            && self.check_second_attempt(request).is_ok()
            && matches!((self.find_submission(id), self.find_unclaimed_entry(&client)), (Ok(None), Ok(None)));
        if is_refused { Err(error) } else { Ok(()) }
    }

    /// Returns the submission with this `id`.
    pub fn get_submission(&self, id: &SubmissionId) -> Result<SubmissionView> {
        if self.commits.queued.contains(id) && self.commits.error.is_some() {
            return Err(Error::NotSynced);
        }
        self.find_submission(id)?
            .filter(|_| !self.commits.queued.contains(id))
            .ok_or_else(|| Error::UnknownSubmission(id.clone()))
    }

    /// Returns the pending submissions, oldest first. They include those whose sync has failed, which may still execute.
    pub fn list_pending_submissions(&self) -> Vec<SubmissionView> {
        let to_client = |view: &SubmissionView| ClientRequest { id: view.id.clone(), request: view.request.clone() };
        let clients = self.iter_unreported_results().map(to_client).chain(self.outbox.iter_requests().cloned());
        clients
            .filter(|client| !self.commits.queued.contains(&client.id) || self.commits.error.is_some())
            .map(|client| self.build_pending_view(&client))
            .collect()
    }

    fn build_pending_view(&self, client: &ClientRequest) -> SubmissionView {
        SubmissionView { waiting_for: self.find_wait_reason(client), ..client.to_pending_view() }
    }

    /// Returns the submissions that were never executed, oldest first. Unlike rejected ones, they are not in the history.
    pub fn list_failed_submissions(&self) -> Result<Vec<SubmissionView>> {
        let mut views = Vec::new();
        for (id, outcome) in self.store.read_rows(&OUTCOMES, .., Direction::Ascending, usize::MAX)? {
            if !matches!(outcome, Outcome::Final { .. }) {
                views.extend(
                    self.find_submission(&id.try_into()?)?.filter(|view| view.state == SubmissionState::Failed),
                );
            }
        }
        views.sort_by_key(|view| view.failed_at_ms);
        Ok(views)
    }

    /// Iterates over the results that await a commit. Clients see those submissions as pending.
    pub(super) fn iter_unreported_results(&self) -> impl Iterator<Item = &SubmissionView> {
        let is_unreported = |view: &&SubmissionView| {
            view.position.map_or(self.commits.failed.contains(&view.id), |position| position >= self.report.head.length)
        };
        self.report.iter_withheld_submissions().filter(is_unreported)
    }

    fn find_submission(&self, id: &SubmissionId) -> Result<Option<SubmissionView>> {
        if let Some(client) = self.outbox.find_request(id) {
            return Ok(Some(self.build_pending_view(client)));
        }
        let to_client = |request| ClientRequest { id: id.clone(), request };
        let to_final_view = |client: ClientRequest, position, entry: &EntryRecord| {
            if position < self.report.head.length {
                client.into_final_view(position, entry)
            } else {
                client.to_pending_view()
            }
        };
        // A key that moved to an empty device looks new there until the log shows its entries, so the log prevails.
        let build_failed_view = |client: ClientRequest, reason: String, failed_at_ms, log_length| {
            Ok(Some(match self.find_unclaimed_entry(&client)? {
                Some((position, entry)) => to_final_view(client, position, &entry),
                None if self.commits.failed.contains(id) => client.to_pending_view(),
                None => SubmissionView {
                    failure_message: self.store.get_row(&FAILURE_MESSAGES, &id.to_string())?,
                    ..client.into_failed_view(&reason, failed_at_ms, log_length)
                },
            }))
        };
        let request = match self.store.get_row(&OUTCOMES, &id.to_string())? {
            Some(Outcome::Failed { request, reason }) => {
                return build_failed_view(to_client(request), reason, None, None);
            }
            Some(Outcome::FailedAt { request, reason, unix_time_ms }) => {
                return build_failed_view(to_client(request), reason, Some(unix_time_ms), None);
            }
            Some(Outcome::FailedAtLength { request, reason, unix_time_ms, log_length }) => {
                return build_failed_view(to_client(request), reason, Some(unix_time_ms), Some(log_length));
            }
            Some(Outcome::Final { request }) => Some(request),
            None => None,
        };
        let Some(position) = self.store.find_labeled_position(id.as_str())? else { return Ok(None) };
        let record = self.store.get_record(position)?;
        let entry = record.as_ref().and_then(LogRecord::as_entry).ok_or(Error::LogUnavailable { position })?;
        let request = request.or(self.restate_request(&entry.operation)?);
        let client = to_client(request.ok_or(Error::LogUnavailable { position })?);
        Ok(Some(to_final_view(client, position, entry)))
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

    /// Returns whether the account is closed, and no lost store can have reopened it.
    pub(super) fn is_closure_confirmed(&self) -> bool {
        self.is_account_closed() && !self.is_unattested_backup()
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
        let archived_account = self.order.own_account.filter(|&account| self.ledger.is_archived(account));
        // The ledger does not hold the head of an archived account.
        if archived_account.is_none() && self.outbox.advance_to_head(self.get_chain_head()) {
            self.creator.forget_sent_entries();
            self.carry_schedule = Default::default();
        }
        if self.ledger.is_dissolved() {
            self.fail_unexecuted_submissions(&Error::Dissolved);
        } else if let Some(account) = archived_account {
            if self.is_closure_confirmed() {
                self.fail_unexecuted_submissions(&Error::NotMember);
            } else if self.find_own_account_state().is_some() && !self.is_account_closed() && !self.is_idle_customer() {
                self.request_revival(account)?;
            }
        } else if self.queue_join() && (!self.is_account_closed() || self.is_closure_confirmed()) {
            if self.is_account_closed() {
                self.fail_unexecuted_submissions(&Error::NotMember);
            }
            self.queue_resume();
            if self.recovery.is_fresh && self.creator.voter.is_none() {
                self.queue_barrier();
            }
            self.void_unknown_draws();
            self.revive_archived_forkers()?;
            self.assign_nonces()?;
            self.queue_departure();
        }
        self.creator.is_rule_stale |= self.lifecycle.prerequisites != earlier_prerequisites;
        if self.outbox.has_changes() {
            self.creator.is_rule_stale = true;
            self.report.request_shared_sync(self.now);
        }
        Ok(())
    }

    pub(super) fn fail_unexecuted_submissions(&mut self, error: &Error) {
        // The missed entries may hold the results of some of them.
        if self.local.missed_ranges.is_empty() {
            for index in self.outbox.list_indices() {
                match self.claim_entry(index) {
                    Ok(_) => self.fail_submission(index, error),
                    Err(store_error) => return self.handle_store_error(&store_error),
                }
            }
        }
    }

    pub(super) fn fail_submission(&mut self, index: SubmissionIndex, error: &Error) {
        let result = self.outbox.get_request(index).map(|client| self.save_failure(client, error.get_code()));
        if let Some(Err(store_error)) = result {
            return self.handle_store_error(&store_error);
        }
        let Some(client) = self.outbox.remove_submission(index).and_then(|submission| submission.client) else {
            return;
        };
        let (reason, unix_time_ms, log_length) =
            (error.get_code(), self.get_wall_time_ms(), self.ledger.log().length());
        let outcome = Outcome::FailedAtLength {
            request: client.request.clone(),
            reason: reason.to_owned(),
            unix_time_ms,
            log_length,
        };
        self.store.put_row(&OUTCOMES, &client.id.to_string(), &outcome);
        // An earlier copy of the store could execute the request, so it must not pass for intact.
        self.signer.record_purchase();
        self.commits.failed.insert(client.id.clone());
        let mut view = client.into_failed_view(reason, Some(unix_time_ms), Some(log_length));
        if matches!(error, Error::AmbiguousParticipants(_)) {
            self.store.put_row(&FAILURE_MESSAGES, &view.id.to_string(), view.failure_message.insert(error.to_string()));
        }
        self.report.add_submission(self.now, view);
    }

    /// Stores that `entry` at `position` is the result of `client`.
    pub(super) fn save_result(
        &mut self,
        client: ClientRequest,
        position: Position,
        entry: &EntryRecord,
    ) -> StoreResult<SubmissionView> {
        if !matches!(client.request, Request::Transfer { .. }) {
            self.store.put_row(&OUTCOMES, &client.id.to_string(), &Outcome::Final { request: client.request.clone() });
        }
        self.store.put_label(position, client.id.as_str())?;
        // A repetition that gets its result at once was never pending.
        let was_pending = !self.commits.queued.contains(&client.id) || position >= self.report.head.length;
        if client.request.is_purchase() && entry.rejection.is_none() && was_pending {
            self.cancel_second_attempts();
        }
        Ok(client.into_final_view(position, entry))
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
            match self.outbox.complete_entry(entry) {
                Some(client) => resolved = Some(self.save_result(client, position, entry)?),
                None => {
                    self.record_unclaimed_entry(position, entry);
                    self.drop_superseded_request(entry)?;
                }
            }
        }
        self.lifecycle.is_outbox_stale = true;
        let entry = self.build_entry_view(position, &record, resolved.as_ref().map(|view| view.id.clone()))?;
        self.report.add_entry(self.now, entry);
        resolved.into_iter().for_each(|view| self.report.add_submission(self.now, view));
        Ok(())
    }
}
