//! Joining, sleeping, resuming and leaving.

mod fallback_invites;
mod presence_check;

use std::time::Duration;

use huddle_types::{
    AccountStatus, Admission, Credential, Instant, Invite, InviteSecret, Join, KeySeed, MAX_VOTERS, Name, Operation,
    Rejection, RosterPin, Voter,
};
use rand::RngExt;

use self::presence_check::PresenceCheck;
use super::Engine;
use super::attestation::RequestOrigin;
use crate::handover::{Handover, is_handover_unconfirmed};
use crate::outbox::SubmissionIndex;
use crate::{Error, Phase, Result};

/// How long a node that gave notice of sleep waits for its suspension.
const SLEEP_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a joiner waits for its inviter to become a host. An idle group orders nothing that would make it current.
const HOST_TIMEOUT: Duration = Duration::from_secs(60);
/// How long a node that has left looks for the group after a wake.
const REFRESH_TIMEOUT: Duration = Duration::from_secs(10);
/// The interval between `Resume` entries above the ledger's rate limit. In an idle group only they advance its block time.
const RESUME_RETRY_INTERVAL: Duration = Duration::from_secs(5);

pub(super) struct Lifecycle {
    pub phase: Phase,
    host_deadline: Option<Instant>,
    /// The earliest time of another `Resume` that the rate limit would reject.
    resume_retry_at: Instant,
    pub sleep_deadline: Option<Instant>,
    presence_check: PresenceCheck,
    /// Present while a node that has left fetches later entries, such as refunds.
    pub refresh_deadline: Option<Instant>,
    /// Whether a wake has started such a fetch.
    is_refreshed: bool,
    /// Whether this node was allowed to submit entries when it fell asleep.
    was_ready: bool,
    /// Whether the ledger has shown the account as closed since the last join.
    was_closed: bool,
    /// The number of missing voters plus that of voters without a recent event, while ordering is stalled.
    missing_count: Option<usize>,
}

impl Default for Lifecycle {
    fn default() -> Self {
        Self {
            phase: Phase::CatchingUp,
            host_deadline: None,
            resume_retry_at: Instant::default(),
            sleep_deadline: None,
            presence_check: PresenceCheck::default(),
            refresh_deadline: None,
            is_refreshed: false,
            was_ready: false,
            was_closed: false,
            missing_count: None,
        }
    }
}

impl Engine {
    /// Signs a single-use invite. Only a host may call it.
    pub fn create_invite(&mut self, now: Instant) -> Result<Invite> {
        let code = self.create_stall_code(now)?;
        let (group, host) = (self.ledger.group(), self.get_host_account()?);
        let secret = InviteSecret::issue(group, host, &self.secret_key, KeySeed(self.rng.random()));
        Ok(Invite { secret: Some(secret), ..code })
    }

    /// Returns a reusable invite that admits any holder of a ticket from the group's issuer. Only a host may call it.
    pub fn create_stall_code(&mut self, now: Instant) -> Result<Invite> {
        self.begin_call(now);
        self.check_can_submit()?;
        self.get_host_account()?;
        // A newer roster may stall before it signs a checkpoint, and a joiner that trusts it could accept none.
        let certified_roster = self.store.get_certified_state().map(|state| &state.certificate.checkpoint.roster);
        Ok(Invite {
            genesis: self.ledger.genesis().clone(),
            group_key: self.local.group_key,
            pin: RosterPin::new(certified_roster.unwrap_or(self.ledger.roster())),
            secret: None,
            addresses: Vec::new(),
        })
    }

    /// Gives notice of sleep. The phase becomes [`Phase::Asleep`] once the group no longer counts on this voter, or
    /// after a timeout of 5 s.
    pub fn sleep(&mut self, now: Instant) -> Result<()> {
        self.begin_call(now);
        self.check_not_halted()?;
        self.lifecycle.sleep_deadline.get_or_insert(self.now + SLEEP_TIMEOUT);
        self.submissions.mark_stale();
        self.advance();
        Ok(())
    }

    /// Ends a sleep: the node catches up and returns to the roster. A node that has left fetches the entries since,
    /// and stays in [`Phase::Left`] unless the group has dissolved.
    pub fn wake(&mut self, now: Instant) -> Result<()> {
        self.begin_call(now);
        if self.lifecycle.phase == Phase::Left && self.has_ledger() && self.lifecycle.refresh_deadline.is_none() {
            (self.lifecycle.refresh_deadline, self.handover) = (Some(self.now + REFRESH_TIMEOUT), Handover::default());
            self.lifecycle.is_refreshed = true;
            self.replication.request_recheck();
            self.arrivals.skip_buffered_datagrams(self.now);
            self.start_recovery();
        } else if self.is_radio_on() && !self.dormancy.is_dormant() {
            self.schedule_beacon_reply();
            if self.ledger.is_closed() {
                self.replication.reset_handover();
            }
        }
        self.end_sleep()
    }

    fn end_sleep(&mut self) -> Result<()> {
        self.lifecycle.sleep_deadline = None;
        self.lifecycle.presence_check.reset_addition();
        self.submissions.mark_stale();
        if self.lifecycle.phase == Phase::Asleep {
            self.arrivals.skip_buffered_datagrams(self.now);
            self.start_recovery();
            // Its nonces still hold, as after a pause, so a voter can carry its entries while it catches up.
            self.recovery.is_ready |= self.lifecycle.was_ready;
        }
        self.update_phase();
        self.check_not_halted()
    }

    /// Closes the account after its pending submissions. The phase ends at [`Phase::Left`], at once if this
    /// cancels a newcomer's join that the group has not answered. It also cancels a former member's.
    pub fn leave(&mut self, now: Instant) -> Result<()> {
        self.begin_call(now);
        self.check_not_archive()?;
        self.end_sleep()?;
        if self.has_unsigned_rejoin() {
            self.save_membership_request(None, true, None)?;
            self.handover.record_cancelled_join();
            self.update_phase();
            return Ok(());
        }
        // A lost store may have reopened an account that this one shows as leaving or closed.
        let is_unfenced = self.is_unfenced_backup();
        if !self.local.is_leaving || is_unfenced || self.may_have_superseded_request() {
            if !self.local.is_leaving && !is_unfenced {
                self.check_can_submit()?;
            }
            self.refund_displayed_sales()?;
            self.save_pending_handover();
            let origin = is_unfenced.then_some(RequestOrigin::LeaveAfterRestore);
            self.save_membership_request(self.local.join.clone(), true, origin)?;
            if is_unfenced && self.is_account_closed() {
                self.restart_lifecycle();
            }
            self.update_phase();
        }
        Ok(())
    }

    /// Returns whether the account is closed, and its pending join has no entry and no request that waits for it.
    fn has_unsigned_rejoin(&self) -> bool {
        self.local.join.is_some()
            && self.outbox.list_indices().is_empty()
            && self.find_own_account_state().is_some_and(|account| account.status == AccountStatus::Left)
            && !(self.is_unattested() || self.has_restored_request() || self.ledger.is_dissolved())
    }

    /// Makes a client's request to join or leave durable, or else leaves the stored request unchanged.
    fn save_membership_request(
        &mut self,
        join: Option<Join>,
        is_leaving: bool,
        origin: Option<RequestOrigin>,
    ) -> Result<()> {
        let (previous, previous_origin) = (self.local.clone(), self.replace_request_origin(origin));
        (self.local.join, self.local.is_leaving) = (join, is_leaving);
        self.save_local_state();
        self.set_superseded_leave(false);
        self.signer.record_membership_request();
        self.sync_for_client(|engine| {
            (engine.local.join, engine.local.is_leaving) = (previous.join, previous.is_leaving);
            engine.save_local_state();
            engine.replace_request_origin(previous_origin);
        })
    }

    fn restart_lifecycle(&mut self) {
        (self.lifecycle, self.handover) = Default::default();
        self.submissions = std::mem::take(&mut self.submissions).restart();
        self.ticket_blocks.reset_leave_deadline();
        self.replication.reset_handover();
        self.start_recovery();
        self.has_input = true;
    }

    /// Returns whether this device has left the group or is leaving it.
    pub fn needs_rejoin(&self) -> bool {
        self.lifecycle.phase == Phase::Left
            || matches!(self.check_can_submit(), Err(Error::NotMember))
                && !self.find_own_account_state().is_some_and(|account| account.is_expelled())
    }

    /// Like [`Self::needs_rejoin`], and also true for a customer whose restored store may precede its leave.
    pub fn may_need_rejoin(&self) -> bool {
        self.needs_rejoin() || self.is_customer() && self.may_lack_leave()
    }

    /// Returns whether a lost store may have closed the account, and no pending join would reopen it.
    fn may_lack_leave(&self) -> bool {
        let has_new_join = self.local.join.is_some() && !self.has_restored_request();
        (self.is_unfenced_backup() || self.may_have_superseded_request()) && !has_new_join && !self.has_ended()
    }

    /// Reopens the account, with its closing balance and the role of `admission`, if it [needs that](Self::may_need_rejoin).
    /// The join follows a `Leave` that is signed, and cancels one that is not. An invite also makes a customer a member.
    pub fn rejoin(&mut self, now: Instant, name: &str, admission: Admission) -> Result<()> {
        self.begin_call(now);
        self.check_not_archive()?;
        let is_invite = matches!(admission.credential, Credential::Invite(_));
        let is_promotion = is_invite && self.is_customer();
        let needs_invite = self.may_lack_leave() || self.has_other_refused_join(&admission);
        if !(self.may_need_rejoin() || is_invite && needs_invite || is_promotion && !self.has_ended()) {
            return if is_invite { self.save_fallback_invite(admission) } else { Ok(()) };
        }
        // Only a whole leave ends a member's role and hands over its history.
        let is_demotion = !self.is_customer() && self.ledger.genesis().admits_as_customer(&admission.credential);
        if is_demotion && self.lifecycle.phase != Phase::Left {
            return Err(Error::LeavePending);
        }
        let join = Join { name: Name::parse_typed(name).map_err(Error::for_parameter("name"))?, admission };
        let was_leaving = self.local.is_leaving;
        if self.local.join.is_none() || was_leaving {
            self.delete_fallback_invites();
        }
        self.save_membership_request(Some(join), false, None)?;
        if was_leaving {
            self.queue_leave_cancellation();
        }
        self.restart_lifecycle();
        self.update_phase();
        Ok(())
    }

    /// Drops other accounts' entries of a group that this account is no longer in.
    pub fn discard_foreign_entries(&mut self) -> Result<()> {
        if !matches!(self.lifecycle.phase, Phase::Left | Phase::Expelled | Phase::Dissolved) {
            return Err(Error::for_parameter("group")("the account is still a member"));
        }
        self.store.discard_foreign_records()?;
        with_context!(self, |context| self.evidence.delete_headers(context));
        Ok(self.sync_store()?)
    }

    /// Queues the `Join` if the account is not open yet. Halts if the ledger would refuse it. Returns false if the
    /// join is refused or cannot be judged yet, in which case no later entry may get a nonce.
    pub(super) fn queue_join(&mut self) -> bool {
        self.recovery.attestation.is_join_refused = false;
        let Some(join) = self.local.join.clone() else { return true };
        if self.may_have_superseded_request() {
            return self.get_own_account().is_some_and(|account| account.is_open());
        }
        let result = self.ledger.check_join(&self.key, &join.admission);
        let is_premature = result == Err(Rejection::InvalidInvite) && self.may_lack_host(&join.admission);
        let is_fresh = self.recovery.is_fresh || self.recovery.proof.has_ordered_entry();
        // Requests between two leaves need the join between them.
        let must_reopen = !self.local.is_leaving || self.outbox.iter_unassigned().next().is_some();
        match if is_premature { Ok(()) } else { result } {
            Ok(()) if self.find_pending_membership_operation().is_none() => {
                self.queue_operation(Operation::Join(Box::new(join)));
            }
            Ok(()) => {}
            // The ledger may precede a `Leave` from a store that was deleted since.
            Err(Rejection::AlreadyMember) if !is_fresh && !self.local.is_leaving => {}
            Err(Rejection::AlreadyMember) if self.has_pending_leave() && must_reopen => {}
            Err(Rejection::AlreadyMember | Rejection::SenderClosed) => {
                self.local.join = None;
                self.save_local_state();
            }
            Err(Rejection::TicketBlocked | Rejection::TicketUsed) if self.replace_join_ticket() => {
                return self.queue_join();
            }
            Err(_) if self.is_unattested() => {
                self.recovery.attestation.is_join_refused = true;
                return false;
            }
            Err(_) if self.use_fallback_invite() => return self.queue_join(),
            Err(rejection) if self.get_own_account().is_some() => self.cancel_rejoin(&Error::Refused(rejection.into())),
            // A voter may hold that entry, and it opens the account whatever this admission is.
            Err(_) if self.has_acceptable_pending_join() => {}
            Err(rejection) => {
                self.withdraw_requests_of_refused_join(rejection);
                self.halt("join_rejected", format!("the group refuses the join: {rejection}"));
                // An entry that preceded a later `Join` would keep it from executing.
                return false;
            }
        }
        true
    }

    fn has_acceptable_pending_join(&self) -> bool {
        self.outbox.iter_operations(self.get_final_nonce()).any(|operation| {
            matches!(operation, Operation::Join(join) if self.ledger.check_join(&self.key, &join.admission).is_ok())
        })
    }

    /// Gives the pending join the first of `admissions` that the ledger accepts, and returns whether there is one.
    pub(super) fn replace_join_admission(&mut self, admissions: Vec<Admission>) -> bool {
        let admission = admissions.into_iter().find(|admission| self.ledger.check_join(&self.key, admission).is_ok());
        let Some((join, admission)) = self.local.join.as_mut().zip(admission) else { return false };
        join.admission = admission;
        self.save_local_state();
        // The refused `Join` of an existing account consumes its nonce, and the later entries execute.
        if self.order.own_account.is_none() {
            self.outbox.revoke_nonces_from(0);
            self.carry_schedule = Default::default();
        }
        true
    }

    /// The account stays as it is: closed, or a customer's.
    fn cancel_rejoin(&mut self, error: &Error) {
        tracing::warn!(%error, "the group refuses the join");
        self.local.join = None;
        self.save_local_state();
    }

    /// Returns whether the inviter's appointment may be newer than this node's ledger.
    fn may_lack_host(&mut self, admission: &Admission) -> bool {
        let deadline = *self.lifecycle.host_deadline.get_or_insert(self.now + HOST_TIMEOUT);
        let is_unknown = matches!(&admission.credential, Credential::Invite(grant) if !self.ledger.is_host(grant.host));
        let retry_at = (is_unknown && !self.is_current() && self.now < deadline).then_some(deadline);
        self.set_outbox_retry(retry_at);
        retry_at.is_some()
    }

    /// Queues a `Resume` if this node is awake and neither has nor is about to get a voter id that it can use.
    pub(super) fn queue_resume(&mut self) {
        self.yield_vote_to_till();
        if self.is_customer() || self.is_nonvoting_staff() || self.is_replaced_device() || !self.has_ledger() {
            return self.queue_barrier();
        }
        if self.is_idle_sole_voter() {
            return;
        }
        self.queue_return_barrier();
        // A `Leave` waits for earlier requests, and only a current node can refuse one.
        let must_become_current = !self.recovery.is_fresh && self.outbox.iter_unassigned().next().is_some();
        if self.lifecycle.sleep_deadline.is_some() || self.local.is_leaving && !must_become_current {
            return;
        }
        let is_needed = match self.find_pending_membership_operation() {
            Some(pending) => matches!(pending, Operation::Join(_) | Operation::Suspend),
            None => self.get_own_account().filter(|account| account.is_open()).is_some_and(|account| {
                let membership = self.ledger.get_membership(account.id);
                // The missed entries may show that the voter id was assigned after this store's `Resume`.
                let may_own_id = !self.signer.is_verified() && !self.local.missed_ranges.is_empty();
                if membership.is_resuming {
                    // A full roster may never admit it.
                    let is_full = self.ledger.roster().voters.len() == MAX_VOTERS;
                    return !self.signer.is_verified() && !self.signer.has_salted_entries()
                        || is_full && self.needs_salted_entry();
                }
                if self.creator.voter.is_none() {
                    return !(may_own_id && membership.voter.is_some() && self.signer.has_salted_entries());
                }
                membership.is_retiring || self.watchdog.is_chain_broken
            }),
        };
        // In an idle group, one voter's broken chain can pass for a backlog that never ends.
        let is_idle = !self.order.needs_blocks
            && !self.consensus.has_unordered_payload()
            && !self.gossip.is_group_far_ahead(self.now);
        // It would not notice its admission in time, and the group would have to suspend it again.
        let is_behind = self.is_returning() || !is_idle && !self.is_following_voters();
        // A rejected `Resume` still makes this node current.
        let is_rate_limited = self.now < self.lifecycle.resume_retry_at
            && !self.needs_salted_entry()
            && self.order.own_account.is_some_and(|account| !self.ledger.is_resume_allowed(account));
        if is_needed && (is_behind || is_rate_limited || !self.check_voters_before_addition()) {
            self.set_outbox_retry(Some(self.now + self.gossip.get_period()));
        } else if is_needed {
            self.lifecycle.presence_check.reset_addition();
            self.lifecycle.resume_retry_at = self.now + RESUME_RETRY_INTERVAL;
            let resume = self.create_resume();
            self.queue_operation(resume);
        }
    }

    /// Returns whether this node follows a busy group closely enough to ask for a vote. In a group with customers it does
    /// not wait for a neighbor to become a voter, because all its neighbors may be customers.
    fn is_following_voters(&self) -> bool {
        let has_customer = || self.ledger.iter_accounts().any(|account| self.ledger.is_customer(account.id));
        self.gossip.is_following(self.now) && (!self.gossip.awaits_roster_growth(self.now) || has_customer())
    }

    /// Queues the `Leave` or `Suspend` that the client asked for.
    pub(super) fn queue_departure(&mut self) {
        if !self.local.is_leaving && self.lifecycle.sleep_deadline.is_none() {
            return;
        }
        // An account that is open again was rejoined by a later store, which ends this store's leave.
        if self.lifecycle.was_closed || !self.get_own_account().is_some_and(|account| account.is_open()) {
            return;
        }
        // A request whose nonce an unknown entry consumed gets another once the history shows that.
        let has_unassigned_requests = self.outbox.iter_unassigned().next().is_some()
            || self.has_unknown_entries() && self.outbox.get_request_count() > 0
            || self.planner().has_pending_refund_before(SubmissionIndex::MAX);
        match (self.local.is_leaving, self.find_pending_membership_operation()) {
            (true, pending) if pending != Some(&Operation::Leave) && !has_unassigned_requests => self.queue_leave(),
            (false, Some(Operation::Resume { .. })) => self.queue_operation(Operation::Suspend),
            (false, None) if self.needs_notice() => self.queue_operation(Operation::Suspend),
            _ => {}
        }
    }

    fn queue_leave(&mut self) {
        if self.may_have_superseded_request() || self.await_ticket_blocks() {
            return;
        }
        if !self.must_await_joiner() {
            return self.queue_operation(Operation::Leave);
        }
        self.set_outbox_retry(Some(self.now + self.gossip.get_period()));
    }

    /// Returns whether the ledger expects this node to vote.
    fn needs_notice(&self) -> bool {
        let membership = self.get_own_account().map(|account| self.ledger.get_membership(account.id));
        membership
            .filter(|_| !self.is_replaced_device() && !self.is_idle_sole_voter())
            .is_some_and(|membership| (membership.voter.is_some() || membership.is_resuming) && !membership.is_retiring)
    }

    pub(super) fn queue_operation(&mut self, operation: Operation) {
        tracing::debug!(?operation, "queueing a membership entry");
        let index = self.outbox.push_submission(None);
        self.outbox.assign_nonce(index, self.get_chain_head(), operation);
    }

    /// Ends a leave if the ledger shows that a later store of this key has joined again.
    fn detect_foreign_rejoin(&mut self) {
        if self.is_closure_confirmed() && self.is_leaving_after_restore() {
            self.replace_request_origin(None);
            self.schedule_sync();
        }
        if self.lifecycle.was_closed && self.get_own_account().is_some_and(|account| account.is_open()) {
            // The `Leave` in the log may be that store's, and older than this store's request.
            if self.local.is_leaving && !self.is_leaving_after_restore() && self.lifecycle.phase != Phase::Left {
                self.set_superseded_leave(true);
            }
            self.local.is_leaving = self.is_leaving_after_restore();
            self.save_local_state();
            self.restart_lifecycle();
        }
    }

    fn is_leaving_after_restore(&self) -> bool {
        self.local.is_leaving && self.get_request_origin() == Some(RequestOrigin::LeaveAfterRestore)
    }

    pub(super) fn update_phase(&mut self) {
        if self.is_archive() {
            self.lifecycle.phase = Phase::Archived;
            return;
        }
        self.lifecycle.was_closed |= self.is_account_closed();
        if self.awaits_last_report() {
            return;
        }
        self.detect_foreign_rejoin();
        let phase = self.compute_phase();
        let is_stalled = !self.ledger.is_closed() && self.check_timer(self.progress.get_stall_time());
        // `list_unavailable_voters` evaluates the creation rule for each voter, which is too slow for every step.
        let inactive_voters = self.report.roster.voters.iter().filter(|voter| self.lacks_recent_event(voter, self.now));
        let missing_count = is_stalled.then(|| self.list_missing_voters(self.now).len() + inactive_voters.count());
        if phase == Phase::Asleep && self.lifecycle.phase != Phase::Asleep {
            self.lifecycle.was_ready = std::mem::take(&mut self.recovery.is_ready);
        }
        if (phase, missing_count) != (self.lifecycle.phase, self.lifecycle.missing_count) {
            tracing::debug!(?phase, missing_count, "status changed");
            (self.lifecycle.phase, self.lifecycle.missing_count) = (phase, missing_count);
            self.commits.notify_status_change();
        }
    }

    /// Returns whether the phase must stay, because a client that sees a terminal one expects the last entries to be readable.
    fn awaits_last_report(&mut self) -> bool {
        let is_ending = self.ledger.is_closed() || self.is_account_closed();
        if self.fault.is_some() || !is_ending || self.report.head.length == self.ledger.log().length() {
            return false;
        }
        // The members that hold the certificate chain may be gone, so only a fetch with a deadline waits for it.
        self.recovery.is_ready && !self.awaits_certificate_chain()
            || self.ledger.is_closed()
                && self.lifecycle.refresh_deadline.is_some()
                && !self.check_timer(self.lifecycle.refresh_deadline)
    }

    /// Returns whether this node has left and was woken, and no quorum has vouched for its ledger since. It may have synced
    /// from a neighbor that lags.
    pub(super) fn is_refresh_unattested(&self) -> bool {
        self.lifecycle.is_refreshed && !self.ledger.is_dissolved() && !self.recovery.attestation.is_complete()
    }

    fn compute_phase(&mut self) -> Phase {
        if self.fault.is_some() {
            return Phase::Halted;
        }
        let is_needed = self.is_account_closed() && self.may_have_lost_vote();
        if is_needed {
            self.lifecycle.refresh_deadline = Some(self.now + REFRESH_TIMEOUT);
        }
        if self.lifecycle.phase == Phase::Left && !self.ledger.is_closed() {
            let is_current = self.is_current() && !self.is_refresh_unattested();
            let is_reported = !is_needed && is_current && self.report.head.length == self.ledger.log().length();
            let is_over = is_reported && self.local.missed_ranges.is_empty() && !self.is_return_pending()
                || self.check_timer(self.lifecycle.refresh_deadline);
            if is_over && self.lifecycle.refresh_deadline.take().is_some() {
                self.commits.notify_status_change();
            }
            return Phase::Left;
        }
        if let Some(phase) = self.find_terminal_phase() {
            // No member may hold the missed entries. A wake asks for them again.
            let failure_count = self.catch_up.get_statistics().failed_backfill_count;
            let is_fetching =
                !self.local.missed_ranges.is_empty() && !self.replication.is_backfill_stalled(failure_count);
            let is_finished = self.check_handover(phase) && !is_fetching;
            return match phase {
                Phase::Left if !is_finished => Phase::Leaving,
                Phase::Dissolved
                    if self.lifecycle.phase != phase
                        && self.replication.is_restoring_shared_copy(&self.build_replication_context()) =>
                {
                    Phase::CatchingUp
                }
                _ => phase,
            };
        }
        // The voters that the closing certificate needs may be gone for good.
        let is_stalled = self.progress.is_stalled(self.now) && self.report.head.length == self.ledger.log().length();
        if self.ledger.is_dissolved() && (is_stalled || self.lifecycle.phase == Phase::Dissolved) {
            return Phase::Dissolved;
        }
        if let Some(deadline) = self.lifecycle.sleep_deadline {
            return if self.is_suspension_complete() || self.check_timer(deadline) {
                Phase::Asleep
            } else {
                Phase::Suspending
            };
        }
        let is_admitted = |join: &Join| {
            self.recovery.is_ready
                && !self.has_pending_leave()
                && self.get_own_account().is_some_and(|account| account.is_open())
                && self.ledger.check_join(&self.key, &join.admission) == Err(Rejection::AlreadyMember)
        };
        match self.get_signing_voter() {
            _ if self.local.is_leaving => Phase::Leaving,
            _ if self.local.join.as_ref().is_some_and(|join| !is_admitted(join)) => Phase::Joining,
            _ if !self.is_current() || self.is_restoring_log() => Phase::CatchingUp,
            // A refused rejoin has ended the request to leave, but not the `Leave` that was signed.
            Some(_) if self.needs_rejoin() => Phase::Leaving,
            Some(_) => Phase::Voting,
            None if self.is_customer() || self.is_nonvoting_staff() || self.is_replaced_device() => Phase::Following,
            None => Phase::Resuming,
        }
    }

    /// Returns whether this device has left before it signed anything, so that the group knows nothing of it.
    pub fn is_cancelled_join(&self) -> bool {
        self.local.is_leaving && !self.has_ledger() && !self.signer.is_restored && self.outbox.list_indices().is_empty()
    }

    fn find_terminal_phase(&self) -> Option<Phase> {
        if self.ledger.is_closed() {
            return Some(Phase::Dissolved);
        }
        // The account may be archived during a long handover.
        if self.is_cancelled_join() || self.replication.has_started_handover() {
            return Some(Phase::Left);
        }
        let account = self.find_own_account_state()?;
        // A checkpoint that started before the `Leave` still adds the account, and the next quorum may need it.
        let is_voter = self.creator.voter.is_some() || self.ledger.get_membership(account.id).is_resuming;
        let is_open = |voter: &Voter| self.ledger.get_account(voter.account).is_some_and(|account| account.is_open());
        match account.status {
            // The group is ending, and no other voter may be left to sign and serve its closing checkpoint.
            AccountStatus::Expelled(_) if is_voter && !self.ledger.roster().voters.iter().any(is_open) => None,
            // That phase turns the radio off, and the missed entries hold the results of pending submissions.
            AccountStatus::Expelled(_) if self.is_current() && self.outbox.get_request_count() == 0 => {
                Some(Phase::Expelled)
            }
            AccountStatus::Left
                if self.local.join.is_none()
                    && !is_voter
                    && !self.is_leaving_after_restore()
                    && self.outbox.get_request_count() == 0
                    && !self.is_void_pending() =>
            {
                Some(Phase::Left)
            }
            _ => None,
        }
    }

    /// Returns whether staying awake would help neither the group nor this account's pending entries.
    fn is_suspension_complete(&self) -> bool {
        // During a commit the notice is not queued yet.
        let has_pending_entries =
            self.needs_notice() || self.outbox.iter_operations(self.get_final_nonce()).next().is_some();
        // `min_voters` can keep a voter in the roster, and then the ledger needs no further block.
        let is_needed =
            self.creator.voter.is_some() && (self.order.needs_blocks || self.consensus.has_unordered_payload());
        !self.recovery.is_ready
            || !(has_pending_entries
                || self.ticket_blocks.has_unordered_block(self.node())
                || is_needed
                || is_handover_unconfirmed(self.node()))
    }

    fn set_outbox_retry(&mut self, time: Option<Instant>) {
        self.submissions.set_retry_time(time);
        self.set_deadline(time);
    }
}
