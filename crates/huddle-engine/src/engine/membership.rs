//! The calls that change this node's participation, and the steps that connect `Membership` and the monitors.

use huddle_link::Sender;
use huddle_types::{
    Admission, Instant, Invite, InviteSecret, Join, KeySeed, Name, Operation, RosterPin, VoterId, codec,
};
use rand::RngExt;

use super::Engine;
use crate::handover::Handover;
use crate::membership::requests::{RequestOrigin, Target};
use crate::membership::{JoinState, PhaseInputs, ProbeInputs, VoteSignals, requests};
use crate::message::Beacon;
use crate::monitor::{Attendance, answer_ping, compute_quorum_shortfall};
use crate::node_view::NodeView;
use crate::{Error, Phase, Result, membership};

macro_rules! build_probe_inputs {
    ($engine:ident) => {
        ProbeInputs {
            order: &$engine.order,
            consensus: &$engine.consensus,
            freshness: &mut $engine.freshness,
            gossip: &$engine.gossip,
            is_chain_broken: $engine.watchdog.is_chain_broken(),
        }
    };
}

impl Engine {
    /// Signs a single-use invite. Only a host may call it, unless [`Self::awaits_host`].
    pub fn create_invite(&mut self, now: Instant) -> Result<Invite> {
        self.begin_call(now);
        self.check_can_submit()?;
        let host = if self.awaits_host() { self.node().get_own_id() } else { self.node().get_host_account()? };
        let (code, group) = (self.build_code(), self.ledger.group());
        let secret = InviteSecret::issue(group, host, &self.secret_key, KeySeed(self.rng.random()));
        Ok(Invite { secret: Some(secret), ..code })
    }

    /// Returns a reusable invite that admits any holder of a ticket from the group's issuer. Only a host may call it.
    pub fn create_stall_code(&mut self, now: Instant) -> Result<Invite> {
        self.begin_call(now);
        self.check_can_submit()?;
        self.node().get_host_account()?;
        Ok(self.build_code())
    }

    /// Returns whether this member of a kitty is no host, and the quorum needs a missing one. That host may have moved to a
    /// device that knows no address of the group. This member's invite gives it one, and opens no account.
    pub fn awaits_host(&self) -> bool {
        let node = self.node();
        let is_member = node.has_open_account() && !node.is_customer() && node.get_vendor_key().is_none();
        is_member
            && !self.ledger.is_host(node.get_own_id())
            && self.count_needed_voters(self.now) > 0
            && self
                .get_attendance(self.now)
                .list_missing_voters()
                .iter()
                .any(|voter| self.ledger.is_host(voter.account))
    }

    fn build_code(&self) -> Invite {
        // A newer roster may stall before it signs a checkpoint, and a joiner that trusts it could accept none.
        let certified_roster = self.store.get_certified_state().map(|state| &state.certificate.checkpoint.roster);
        Invite {
            genesis: self.ledger.genesis().clone(),
            group_key: self.local.group_key,
            pin: RosterPin::new(certified_roster.unwrap_or(self.ledger.roster())),
            secret: None,
            addresses: Vec::new(),
        }
    }

    /// Gives notice of sleep. The phase becomes [`Phase::Asleep`] once the group no longer counts on this voter, or
    /// after a timeout of 5 s. A halted engine fails, and sleeps if it recovers before [`Self::wake`].
    pub fn sleep(&mut self, now: Instant) -> Result<()> {
        self.begin_call(now);
        self.membership.request_sleep(self.now);
        self.check_not_halted()?;
        self.submissions.mark_stale();
        self.advance();
        Ok(())
    }

    /// Ends a sleep: the node catches up and returns to the roster. A node that has left fetches the entries since,
    /// and stays in [`Phase::Left`] unless the group has dissolved.
    pub fn wake(&mut self, now: Instant) -> Result<()> {
        if self.membership.get_phase() == Phase::Left && self.membership.is_refreshing() {
            // What the voters have attested to the running fetch may precede this call.
            *self.freshness.get_attestation() = Default::default();
            self.commits.notify_status_change();
        }
        self.continue_wake(now)
    }

    /// Like [`Self::wake`], but a running fetch keeps its attestation.
    pub(super) fn continue_wake(&mut self, now: Instant) -> Result<()> {
        self.begin_call(now);
        if self.has_ledger() && self.membership.start_refresh(self.now) {
            self.handover = Handover::default();
            self.replication.request_recheck();
            self.arrivals.skip_buffered_datagrams(self.now);
            self.start_recovery();
        } else if self.is_radio_on() && !self.dormancy.is_dormant() {
            with_context!(self, |context| self.beacons.schedule_reply(context, &self.gossip));
            if self.ledger.is_closed() {
                self.replication.reset_handover();
            }
        }
        self.end_sleep()
    }

    /// Closes the account after its pending submissions. The phase ends at [`Phase::Left`], at once if this
    /// cancels a newcomer's join that the group has not answered. It also cancels a former member's.
    pub fn leave(&mut self, now: Instant) -> Result<()> {
        self.begin_call(now);
        self.node().check_not_archive()?;
        self.end_sleep()?;
        // A lost store may have reopened an account that this one shows as leaving or closed.
        let is_unfenced = self.node().is_unfenced_backup();
        if requests::has_unsigned_rejoin(self.node(), &self.outbox) {
            self.save_target(Target { join: None, is_leaving: true, origin: None })?;
            self.handover.record_cancelled_join();
        } else if !self.local.is_leaving || is_unfenced || requests::may_have_superseded_request(self.node()) {
            if !self.local.is_leaving && !is_unfenced {
                self.check_can_submit()?;
            }
            self.refund_displayed_sales()?;
            self.save_pending_handover();
            let origin = is_unfenced.then_some(RequestOrigin::LeaveAfterRestore);
            self.save_target(Target { join: self.local.join.clone(), is_leaving: true, origin })?;
            if is_unfenced && self.is_account_closed() {
                self.restart_participation();
            }
        }
        self.membership.record_leave_request();
        self.update_phase();
        Ok(())
    }

    /// Reopens the account, with its closing balance and the role of `admission`, if it [needs that](Self::may_need_rejoin).
    /// The join follows a `Leave` that is signed, and cancels one that is not. An invite also makes a customer a member.
    pub fn rejoin(&mut self, now: Instant, name: &str, admission: Admission) -> Result<()> {
        self.begin_call(now);
        self.node().check_not_archive()?;
        if !self.membership.check_rejoin(self.node(), &self.outbox, &admission)? {
            let is_saved = with_context!(self, |context| membership::save_fallback_invite(context, admission))?;
            return if is_saved { self.sync_for_client(|_| ()) } else { Ok(()) };
        }
        let join = Join { name: Name::parse_typed(name).map_err(Error::for_parameter("name"))?, admission };
        let was_leaving = self.local.is_leaving;
        if self.local.join.is_none() || was_leaving {
            membership::delete_fallback_invites(&mut self.store);
        }
        self.save_target(Target { join: Some(join), is_leaving: false, origin: None })?;
        if was_leaving {
            with_context!(self, |context| requests::queue_leave_cancellation(context.node(), &mut self.outbox));
        }
        self.restart_participation();
        self.update_phase();
        Ok(())
    }

    /// Returns whether this device has left the group or is leaving it.
    pub fn needs_rejoin(&self) -> bool {
        self.membership.needs_rejoin(self.node())
    }

    /// Like [`Self::needs_rejoin`], and also true for a customer whose restored store may precede its leave.
    pub fn may_need_rejoin(&self) -> bool {
        self.membership.may_need_rejoin(self.node())
    }

    /// Returns whether this device has left before it signed anything, so that the group knows nothing of it.
    pub fn is_cancelled_join(&self) -> bool {
        membership::is_cancelled_join(self.node(), &self.outbox)
    }

    /// Returns whether [`Self::discard_foreign_entries`] has run since the log last grew.
    pub fn is_discard_complete(&self) -> Result<bool> {
        Ok(self.store.is_discard_complete()?)
    }

    /// Drops other accounts' entries of a group that this account is no longer in.
    pub fn discard_foreign_entries(&mut self) -> Result<()> {
        if !matches!(self.membership.get_phase(), Phase::Left | Phase::Expelled | Phase::Dissolved) {
            return Err(Error::for_parameter("group")("the account is still a member"));
        }
        self.pending_pool.finish_link_search(&self.ledger, &mut self.store)?;
        self.store.discard_foreign_records()?;
        with_context!(self, |context| self.evidence.delete_headers(context));
        Ok(self.sync_store()?)
    }

    /// Returns whether work has waited for some seconds with no progress in ordering. A
    /// [`StatusChanged`](crate::Notification::StatusChanged) follows each change.
    pub fn is_stalled(&self) -> bool {
        !self.ledger.is_closed() && self.progress.is_stalled(self.now)
    }

    fn end_sleep(&mut self) -> Result<()> {
        self.submissions.mark_stale();
        if let Some(was_ready) = self.membership.end_sleep() {
            self.arrivals.skip_buffered_datagrams(self.now);
            self.start_recovery();
            // Its nonces still hold, as after a pause, so a voter can carry its entries while it catches up.
            self.freshness.set_ready(self.freshness.is_ready() || was_ready);
        }
        self.update_phase();
        self.check_not_halted()
    }

    /// Makes a client's request to join or leave durable, or else leaves the stored request unchanged.
    fn save_target(&mut self, target: Target) -> Result<()> {
        let previous = with_context!(self, |context| requests::replace_target(context, target));
        requests::delete_request_outcomes(&mut self.store);
        self.signer.record_membership_request();
        self.sync_for_client(|engine| _ = with_context!(engine, |context| requests::replace_target(context, previous)))
    }

    fn restart_participation(&mut self) {
        (self.membership, self.handover) = Default::default();
        self.submissions = std::mem::take(&mut self.submissions).restart();
        self.ticket_blocks.reset_leave_deadline();
        self.replication.reset_handover();
        self.start_recovery();
        self.has_input = true;
    }

    /// Queues the `Join` that is due, and halts if the group refuses it. Returns whether later entries may get nonces.
    pub(super) fn queue_join(&mut self) -> bool {
        let tickets = if self.local.join.is_some() { self.planner().list_accepted_tickets() } else { Vec::new() };
        let state = with_context!(self, |context| self.membership.queue_join(context, &mut self.outbox, &tickets));
        if let JoinState::Refused(rejection) = state {
            self.withdraw_requests_of_refused_join(rejection);
            self.halt("join_rejected", format!("the group refuses the join: {rejection}"));
        }
        matches!(state, JoinState::Settled)
    }

    /// Returns whether this node asks for no vote.
    fn is_follower(&self) -> bool {
        self.is_customer() || self.is_nonvoting_staff() || self.is_replaced_device()
    }

    /// Queues the salted entries that make this node current and give it a vote.
    pub(super) fn queue_resume(&mut self) {
        self.yield_vote_to_till();
        if self.is_follower() || !self.has_ledger() {
            return self.queue_barrier();
        }
        if self.is_idle_sole_voter() {
            return;
        }
        let is_returning = self.is_returning();
        if is_returning
            && let Some(barrier) =
                with_context!(self, |context| self.freshness.create_return_barrier(context, &self.outbox))
        {
            self.membership.record_probe_entry(self.now, &barrier);
            self.queue_operation(barrier);
        }
        let signals = VoteSignals {
            gossip: &self.gossip,
            is_idle: self.order.is_idle(&self.consensus),
            is_returning,
            is_chain_broken: self.watchdog.is_chain_broken(),
            needs_salted_entry: self.freshness.needs_salted_entry(),
            has_salted_entries: self.signer.has_salted_entries(),
            has_broadcast_entries: self.link.is_broadcast() && self.carry_schedule.get_attempt_count() > 0,
        };
        if with_context!(self, |context| {
            self.membership.check_resume(context, &mut self.outbox, &signals, &mut build_probe_inputs!(self))
        }) {
            let resume = self.prepare_resume();
            self.register_salted_entry(&resume);
            self.queue_operation(resume);
        }
    }

    pub(super) fn queue_barrier(&mut self) {
        if let Some(barrier) = with_context!(self, |context| self.freshness.create_barrier_entry(context, &self.outbox))
        {
            match self.freshness.is_fresh() {
                true => self.freshness.record_salted_entry(barrier.clone()),
                false => self.register_salted_entry(&barrier),
            }
            self.queue_operation(barrier);
        }
    }

    pub(super) fn queue_departure(&mut self) {
        with_context!(self, |context| self.membership.queue_retirement_marker(context, &mut self.outbox));
        let can_pass_requests = self.can_leave_with_pending_requests();
        match self.membership.find_departure(&self.planner(), can_pass_requests, || self.needs_notice()) {
            Some(Operation::Leave) if self.await_ticket_blocks() => {}
            Some(Operation::Leave) if self.membership.must_await_joiner(self.node()) => {
                self.set_outbox_retry(Some(self.now + self.gossip.get_period()));
            }
            Some(operation) if self.check_departure() => self.queue_operation(operation),
            _ => {}
        }
    }

    fn check_departure(&mut self) -> bool {
        with_context!(self, |context| {
            self.membership.check_departure(context, &mut self.outbox, &mut build_probe_inputs!(self))
        })
    }

    fn needs_notice(&self) -> bool {
        membership::needs_notice(self.node()) && !self.is_replaced_device() && !self.is_idle_sole_voter()
    }

    fn queue_operation(&mut self, operation: Operation) {
        with_context!(self, |context| membership::queue_operation(context.node(), &mut self.outbox, operation));
    }

    pub(super) fn set_outbox_retry(&mut self, time: Option<Instant>) {
        self.submissions.set_retry_time(time);
        self.set_deadline(time);
    }

    pub(super) fn update_phase(&mut self) {
        with_context!(self, |context| self.membership.update_retirement_check(context, &self.gossip, &self.consensus));
        if self.is_archive() {
            return self.membership.mark_archived();
        }
        if !with_context!(self, |context| self.membership.start_phase_update(context)) {
            return;
        }
        if with_context!(self, |context| self.membership.detect_foreign_rejoin(context)) {
            self.restart_participation();
        }
        let phase = if self.fault.is_some() { Phase::Halted } else { self.compute_phase() };
        let is_stalled = !self.ledger.is_closed() && self.check_timer(self.progress.get_stall_time());
        // An idle group loses its quorum with no input, which the heartbeat finds.
        let missing_count = match is_stalled {
            true => (true, self.get_attendance(self.now).count_absences()),
            false if self.progress.is_ordering(self.now) => (false, 0),
            false => (false, self.count_needed_voters(self.now)),
        };
        if phase == Phase::Asleep && self.membership.get_phase() != Phase::Asleep {
            self.membership.record_sleep(self.freshness.is_ready());
            self.freshness.set_ready(false);
        }
        if self.membership.set_phase(phase, missing_count) {
            self.commits.notify_status_change();
        }
    }

    fn compute_phase(&mut self) -> Phase {
        let may_have_vote = self.is_account_closed() && self.may_have_lost_vote();
        let is_return_pending = self.membership.is_refreshing() && self.planner().is_return_pending();
        if with_context!(self, |context| self.membership.update_refresh(context, may_have_vote, is_return_pending)) {
            return Phase::Left;
        }
        let (has_started_handover, can_pass_requests) =
            (self.replication.has_started_handover(), self.can_leave_with_pending_requests());
        let own_id = self.node().get_own_id();
        // A leaver may be the only holder of an absent member's pending entries.
        let holds_entries = !has_started_handover && self.pending_pool.has_foreign_runs(&self.ledger, own_id);
        // The history can arrive before the end of the sync. Its results stay pending until the node is current.
        let withholds_results =
            || !self.freshness.is_ready() && self.reader().iter_unreported_results().next().is_some();
        if let Some(phase) = membership::find_terminal_phase(&self.planner(), has_started_handover, can_pass_requests)
            && !(phase == Phase::Left && (holds_entries || withholds_results()))
        {
            return self.postpone_terminal_phase(phase);
        }
        // During a commit the notice is not queued yet. `min_voters` can keep a voter in the roster of an idle group.
        let is_needed_awake = self.membership.is_sleep_requested()
            && (self.needs_notice()
                // Clients keep the last reported state during the sleep, and its roster must show the suspension.
                || self.is_caught_up() && self.report.roster.epoch != self.ledger.roster().epoch
                || self.ticket_blocks.has_unordered_block(self.node())
                || self.creator.get_voter().is_some() && !self.order.is_idle(&self.consensus));
        let inputs =
            PhaseInputs { is_restoring_log: self.is_restoring_log(), is_follower: self.is_follower(), is_needed_awake };
        with_context!(self, |context| self.membership.compute_running_phase(context, &self.outbox, &inputs))
    }

    /// Returns the phase to show until the handover and the fetches that precede the terminal `phase` have ended.
    fn postpone_terminal_phase(&mut self, phase: Phase) -> Phase {
        // No member may hold the missed entries. A wake asks for them again.
        let failure_count = self.catch_up.get_statistics().failed_backfill_count;
        let is_fetching = !self.local.missed_ranges.is_empty() && !self.replication.is_backfill_stalled(failure_count);
        let is_finished = self.check_handover(phase) && !is_fetching;
        match phase {
            Phase::Left if !is_finished => Phase::Leaving,
            Phase::Dissolved
                if self.membership.get_phase() != phase
                    && self.replication.is_restoring_shared_copy(&self.build_replication_context()) =>
            {
                Phase::CatchingUp
            }
            _ => phase,
        }
    }

    /// Returns whether the roster may hold this key, although its restored store shows that it has left.
    pub(super) fn may_have_lost_vote(&self) -> bool {
        self.node().is_unfenced_backup() && !self.is_customer() || self.has_lost_voter_id()
    }

    /// Sends the attestation query and the beacon that are due.
    pub(super) fn send_presence_messages(&mut self) {
        if self.membership.needs_attestation(self.node())
            && let Some(log_length) =
                with_context!(self, |context| self.freshness.get_attestation().send_query(context))
        {
            with_context!(self, |context| {
                self.beacons.handle_beacon(context, &self.gossip, Beacon::Open { log_length })
            });
        }
        let phase = Some(self.membership.get_phase()).filter(|_| !self.membership.is_sleep_requested());
        if let Some(message) = with_context!(self, |context| self.beacons.poll_beacon(context, &self.gossip, phase))
            && self.call_hook(|hook, _| hook.filter_message(&message)).unwrap_or(true)
        {
            self.link.send_message_to_all_links(self.now, &codec::encode(&message)).expect("a beacon is short");
        }
    }

    /// Notes a frame or message that only a member of an open group sends.
    pub(super) fn handle_open_group_traffic(&mut self) {
        if self.ledger.is_closed() {
            with_context!(self, |context| self.beacons.schedule_reply(context, &self.gossip));
        }
    }

    pub(super) fn ping_voters(&mut self) {
        let (is_idle, is_dormant) =
            (self.order.is_idle(&self.consensus) && self.items.is_empty(), self.dormancy.is_dormant());
        with_context!(self, |context| self.monitor.ping_voters(context, &self.gossip, is_idle, is_dormant));
    }

    pub(super) fn handle_ping(&mut self, sender: Sender, voter: VoterId) {
        with_context!(self, |context| answer_ping(context, sender, voter));
        with_context!(self, |context| self.replacement.relay_ping(context, sender, voter));
    }

    pub(super) fn get_roster_last_heard(&self) -> Option<Instant> {
        self.monitor.get_roster_last_heard(&self.gossip, self.ledger.roster())
    }

    pub(super) fn get_attendance(&self, now: Instant) -> Attendance<'_> {
        let (node, lost_key) = (NodeView { now, ..self.node() }, self.find_lost_sole_voter());
        Attendance { node, monitor: &self.monitor, gossip: &self.gossip, lost_key }
    }

    /// Returns how many of the missing voters a quorum needs.
    pub(super) fn count_needed_voters(&self, now: Instant) -> usize {
        compute_quorum_shortfall(self.ledger.roster(), &self.get_attendance(now).list_missing_voters())
    }
}
