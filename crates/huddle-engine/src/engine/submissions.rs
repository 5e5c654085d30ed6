//! Takes each submission from its client id to at most one result.
//!
//! The steps have a fixed order: complete history, lookup by tag, policy, signature. An error describes the call, which
//! stored nothing. It never says that another store has not executed the id.

mod assignment;
pub(super) mod prerequisites;
mod refusals;

use huddle_store::Result as StoreResult;
use huddle_types::{EntryRecord, Instant, LogRecord, Operation, Position, Rejection};

use super::Engine;
use crate::outbox::{ClientRequest, Intent};
use crate::tables::{OUTCOMES, Outcome};
use crate::{Error, Phase, Request, Result, SubmissionId, SubmissionView};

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
        if self.reader().find_repeated_submission(&id, &request)?.is_some() {
            return Ok(());
        }
        let client = ClientRequest { id: id.clone(), request };
        self.check_not_archive()?;
        self.check_not_halted()?;
        if self.planner().has_lost_id_conflict(&client)? {
            return Err(Error::SubmissionIdConflict(id));
        }
        let mut intent = Intent::default();
        if self.planner().find_unclaimed_entry(&client)?.is_none() {
            self.check_new_request(&id, &client.request)?;
            intent = self.planner().build_intent(&client.request, names, &self.consensus)?;
            if matches!(client.request, Request::Dissolve {}) {
                self.refund_displayed_sales()?;
            }
        }
        let applied_purchase = self.reader().find_unreported_purchase(&client.request).cloned();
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

    fn check_new_request(&mut self, id: &SubmissionId, request: &Request) -> Result<()> {
        // A final refusal would be false for an id whose result is among the entries that this node has yet to fetch.
        if let Err(error) = self.check_can_submit() {
            if !self.planner().may_lack_results() {
                return Err(error);
            }
            if self.lifecycle.phase == Phase::Left {
                self.wake(self.now)?;
            }
            return Err(Error::NotCaughtUp);
        }
        self.planner().validate_request(request)?;
        self.check_admission()?;
        if self.planner().can_judge_request(id, request)
            && self.reader().find_unreported_purchase(request).is_none()
            && let Some(error) = self.planner().predict_refusal(request)
            && (!error.depends_on_recent_entries() || self.is_sole_voter())
        {
            return Err(error);
        }
        Ok(())
    }

    /// Returns whether the account is closed, and no lost store has reopened it or still can.
    pub(super) fn is_closure_confirmed(&self) -> bool {
        self.is_account_closed() && !self.is_unfenced_backup()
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
        let entry = self.reader().build_entry_view(position, &record, resolved.as_ref().map(|view| view.id.clone()))?;
        self.commits.stage_entry(self.now, entry);
        resolved.into_iter().for_each(|view| self.commits.stage_result(self.now, view));
        Ok(())
    }
}
