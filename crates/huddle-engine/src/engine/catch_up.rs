//! Decides when to catch up, and applies what catch-up fetches.

use std::time::Duration;

use huddle_catchup::wire::RETURN_DURATION;
use huddle_catchup::{CatchUp, Context, Output};
use huddle_ledger::Ledger;
use huddle_store::{CertifiedState, Direction, Result as StoreResult};
use huddle_types::{Height, Instant, Item, PeerId};
use rand::RngExt;

use super::Engine;
use crate::message::Message;

/// After this long without a frame, the node may have been out of range.
const CONTACT_TIMEOUT: Duration = Duration::from_millis(1200);
/// Peers can fake the signs of being behind, so they start a catch-up at most this often.
const MIN_CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// While ordering is stalled, each member adds this much to the interval between a node's checks.
const STALLED_CHECK_INTERVAL_PER_MEMBER: Duration = Duration::from_millis(250);
/// On a slow channel a block takes several periods, which is no reason for a check.
const STALLED_CHECK_PERIODS: u32 = 4;
const PAUSE_TIMEOUT: Duration = Duration::from_secs(3);
const SOCKET_DRAIN_TIME: Duration = Duration::from_millis(20);
/// If no block follows a checkpoint for this long and [`RESTORE_TIMEOUT_PERIODS`], another checkpoint is quicker than
/// the events that gossip lacks. That does not hold for a crowd, whose requests share their answers.
const RESTORE_TIMEOUT: Duration = Duration::from_millis(800);
const RESTORE_TIMEOUT_PERIODS: u32 = 4;
const MAX_UNCROWDED_COUNT: usize = 4;
/// About how long a symbol waits on a busy channel. It is at most a sixth of the period.
const MAX_TURN_GUARD_TIME: Duration = Duration::from_millis(50);
const MISSED_RECORD_BATCH: usize = 1024;

#[derive(Default)]
pub(super) struct Contact {
    /// Since when frames have been arriving without a long interruption.
    since: Instant,
    last_frame_at: Instant,
    /// When the last long interval without frames ended, unless the group was idle.
    returned_at: Option<Instant>,
    /// Datagrams before this time waited in the socket while the process was stopped.
    pub stale_until: Instant,
    /// Until this time, a catch-up that follows a stop suspends this node's turns.
    turns_suspended_until: Instant,
    /// The height of the last restored checkpoint, and when to check again if it is still the ledger's.
    restore_deadline: Option<(Height, Instant)>,
    /// When a catch-up was last in progress.
    checked_at: Option<Instant>,
    /// From 0 to 1. It spreads the checks of members that stalled at the same moment.
    jitter: f64,
    /// Whether the present catch-up follows an absence.
    is_probably_behind: bool,
}

impl Engine {
    /// Returns false for a joiner until its first checkpoint, during which `self.ledger` is only the genesis state.
    pub(super) fn has_ledger(&self) -> bool {
        self.local.min_voter_id.is_some() || self.store.get_certified_state().is_some()
    }

    pub(super) fn call_catch_up<T>(&mut self, call: impl FnOnce(&mut CatchUp, &mut Context) -> T) -> T {
        let ledger = self.has_ledger().then_some(&self.ledger);
        let find_overheard_signatures = &|checkpoint: &_| self.gossip.find_overheard_signatures(checkpoint);
        let (now, link, store) = (self.now, &mut self.link, &mut self.store);
        call(&mut self.catch_up, &mut Context { now, link, store, ledger, find_overheard_signatures })
    }

    /// Ends any catch-up, and makes the next rely on no frame heard before now.
    pub(super) fn reset_contact(&mut self) {
        self.contact = Contact {
            stale_until: self.contact.stale_until,
            turns_suspended_until: self.contact.turns_suspended_until,
            since: self.now,
            last_frame_at: self.now,
            returned_at: None,
            restore_deadline: None,
            checked_at: None,
            jitter: self.rng.random(),
            is_probably_behind: false,
        };
        self.call_catch_up(CatchUp::stop);
    }

    pub(super) fn start_catch_up(&mut self) {
        tracing::debug!(height = self.ledger.height(), "checking whether the group is ahead");
        self.catch_up.start(self.now, self.contact.since);
        self.contact.is_probably_behind = self.contact.since == self.now || !self.recovery.is_ready;
    }

    /// Drops the datagrams that the socket buffered during a long stop. They would pass for recent ones.
    pub(super) fn skip_buffered_datagrams(&mut self) {
        self.contact.stale_until = self.now + SOCKET_DRAIN_TIME;
    }

    /// Checks at once how far the group is, if the process was stopped for longer than gossip can make up for.
    pub(super) fn detect_pause(&mut self, previous_call_at: Instant) {
        let timeout = PAUSE_TIMEOUT.max(4 * self.gossip.get_period());
        // Around a commit the timers of turns are not set, but a node that is ordering events is called again at once.
        let wait_duration = self.progress.get_wait_duration(previous_call_at);
        let is_ordering = self.progress.get_stall_time().is_some() && wait_duration < CONTACT_TIMEOUT;
        let deadline = if self.commits.is_running() || is_ordering && self.link.is_broadcast() {
            Some(previous_call_at)
        } else {
            self.deadline
        };
        if deadline.is_some_and(|deadline| self.now - deadline.max(previous_call_at) > timeout) && self.is_radio_on() {
            self.skip_buffered_datagrams();
            self.expire_freshness();
            self.reset_contact();
            self.start_catch_up();
            self.contact.turns_suspended_until = self.now + PAUSE_TIMEOUT;
        }
    }

    /// Returns whether this node has just continued after a stop. Its voter id is then probably retired, and the turns
    /// of a crowd of such nodes would take the airtime of their checkpoint.
    pub(super) fn are_turns_suspended(&self) -> bool {
        self.catch_up.is_catching_up() && self.now < self.contact.turns_suspended_until
    }

    /// Returns whether a catch-up that follows an absence is in progress.
    pub(super) fn is_returning(&self) -> bool {
        self.contact.is_probably_behind && self.catch_up.is_catching_up()
    }

    pub(super) fn handle_gossip_frame(&mut self, peer: PeerId, frame: &[u8]) {
        let was_far_ahead = self.gossip.is_group_far_ahead(self.now);
        self.gossip.handle_frame(self.now, peer, frame);
        // The members on this side of a partition were audible all along, but the rest of the group was not.
        // After an absence, frames can pass for those of an old epoch for seconds, and the buffer is complete anyway.
        let is_known_ahead = was_far_ahead || self.contact.is_probably_behind && self.catch_up.needs_checkpoint();
        let is_first_from_ahead = !is_known_ahead && self.gossip.is_group_far_ahead(self.now);
        let last_contact = if is_first_from_ahead { self.contact.since } else { self.contact.last_frame_at };
        let timeout = CONTACT_TIMEOUT.max(4 * self.gossip.get_period());
        if self.now - std::mem::replace(&mut self.contact.last_frame_at, self.now) > timeout
            && self.progress.get_wait_duration(self.now) > timeout
        {
            self.contact.returned_at = Some(self.now);
        }
        if self.now - last_contact > timeout {
            self.contact.since = self.now;
            // An idle group is silent too, and each new start would wake it for another checkpoint.
            if self.catch_up.is_catching_up()
                && (self.recovery.is_ready || is_first_from_ahead)
                && !self.catch_up.continue_transfer(self.now)
            {
                self.reset_contact();
                self.start_catch_up();
            }
        }
        self.creator.is_rule_stale = true;
    }

    pub(super) fn run_catch_up(&mut self) -> StoreResult<()> {
        if self.catch_up.is_catching_up() {
            self.contact.checked_at = Some(self.now);
        } else if self.lags_after_absence() {
            self.start_catch_up();
            (self.contact.is_probably_behind, self.contact.turns_suspended_until) = (true, self.now + PAUSE_TIMEOUT);
        } else if self.is_catch_up_due() {
            self.start_catch_up();
        }
        // Nothing can be ahead of a closed ledger or of the only voter.
        if self.ledger.is_closed() || self.ledger.roster().voters.len() == 1 && self.get_signing_voter().is_some() {
            self.call_catch_up(CatchUp::stop);
        }
        self.handle_catch_up_outputs()?;
        if self.catch_up.poll_timeout().is_some_and(|time| time <= self.now) {
            self.call_catch_up(CatchUp::handle_timeout)?;
            self.handle_catch_up_outputs()?;
        }
        // A crowd would request thousands of events before the first offer shows that a checkpoint is cheaper.
        self.gossip.set_catching_up(self.is_returning() || self.catch_up.needs_checkpoint());
        self.reserve_next_turn();
        self.process_missed_records()
    }

    /// Keeps this voter's next event from queueing behind a symbol. A late event holds up the whole group.
    fn reserve_next_turn(&mut self) {
        if self.link.is_broadcast()
            && self.link.is_sending_blob()
            && let Some(turn_time) = self.gossip.poll_timeout()
        {
            let guard_time = MAX_TURN_GUARD_TIME.min(self.gossip.get_period() / 6);
            self.link.reserve_interval(turn_time.saturating_sub(guard_time)..turn_time + guard_time / 8);
        }
    }

    /// Returns whether this node has just regained contact, cannot follow the group, and has not checked why. A replay
    /// of more than a second's events is slower than a checkpoint, and delays the group's elections.
    fn lags_after_absence(&self) -> bool {
        self.contact.returned_at.is_some_and(|time| self.now - time < RETURN_DURATION)
            && self.contact.checked_at < self.contact.returned_at
            && self.recovery.is_ready
            && self.link.is_broadcast()
            && (self.gossip.is_lagging(self.now) || self.gossip.is_group_far_ahead(self.now))
    }

    fn is_catch_up_due(&mut self) -> bool {
        let earliest = self.contact.checked_at.map_or(self.contact.since, |time| time + MIN_CHECK_INTERVAL);
        let is_behind = self.gossip.is_behind(self.now)
            || !self.recovery.is_ready && (self.gossip.is_group_far_ahead(self.now) || self.lacks_target());
        let restore_deadline = self.contact.restore_deadline.filter(|&(height, _)| height == self.ledger.height());
        if is_behind && self.check_timer(earliest) || self.check_timer(restore_deadline.map(|(_, time)| time)) {
            self.contact.restore_deadline = None;
            return true;
        }
        let stall_time = self.progress.get_stall_time().filter(|_| !self.ledger.is_closed());
        let Some(stall_time) = stall_time.filter(|&time| self.check_timer(time)) else { return false };
        // On unicast media the link limits the checks, and a joiner may learn of its admission only from one.
        let non_voter_count = if self.link.is_broadcast() { self.count_other_non_voters() } else { 0 };
        let member_count = self.ledger.roster().voters.len() + non_voter_count;
        let stall_delay = STALLED_CHECK_INTERVAL_PER_MEMBER.mul_f64(member_count as f64 * (0.5 + self.contact.jitter))
            + STALLED_CHECK_PERIODS * self.gossip.get_period();
        self.check_timer(stall_time.max(earliest) + stall_delay)
    }

    pub(super) fn handle_catch_up_outputs(&mut self) -> StoreResult<()> {
        while let Some(output) = self.catch_up.poll_output() {
            match output {
                Output::Message(recipient, message) => self.send_message(recipient, &Message::CatchUp(message)),
                Output::CheckpointNeeded if self.creator.voter.is_some() => self.submit_item(Item::RequestCheckpoint),
                Output::CheckpointNeeded | Output::HistoryExtended => {}
                Output::CheckpointRequested => self.items.remove_item(&Item::RequestCheckpoint),
                Output::Restored(ledger, certified) => {
                    if !self.check_certified_branch(
                        &ledger,
                        &certified,
                        std::slice::from_ref(&certified.certificate),
                    )? {
                        self.install_checkpoint(*ledger, &certified)?;
                    }
                }
                Output::Close { log_length } => {
                    self.set_claimed_length(log_length);
                    self.creator.is_rule_stale = true;
                }
                Output::RevivalProof(_) => self.lifecycle.is_outbox_stale = true,
                Output::Conflict(conflict) => self.record_conflict(&conflict)?,
            }
        }
        self.check_backfilled_log()
    }

    fn install_checkpoint(&mut self, ledger: Ledger, certified: &CertifiedState) -> StoreResult<()> {
        tracing::debug!(from_height = self.ledger.height(), height = ledger.height(), "installing a checkpoint");
        let missed = self.ledger.log().length()..ledger.log().length();
        self.store.install_checkpoint(&ledger, certified)?;
        self.detect_unknown_entries(&ledger);
        self.ledger = ledger;
        self.set_claimed_length(missed.end);
        self.local.missed_ranges.push(missed);
        self.save_local_state();
        self.progress.record_ordered(self.now);
        self.report.request_sync(self.now);
        self.replay_journal()?;
        self.order_received_events()?;
        self.verify_own_sequence();
        if self.creator.voter.is_none() {
            // A timer that expired during the absence may have queued it, and it would start a checkpoint after the resume.
            self.items.remove_item(&Item::RequestCheckpoint);
        }
        let is_alone = self.link.is_broadcast() && self.count_other_non_voters() <= MAX_UNCROWDED_COUNT;
        let deadline = self.now + RESTORE_TIMEOUT + RESTORE_TIMEOUT_PERIODS * self.gossip.get_period();
        let height = certified.certificate.checkpoint.height;
        self.contact.restore_deadline = (is_alone && self.creator.voter.is_none()).then_some((height, deadline));
        Ok(())
    }

    /// Processes the own records that catch-up skipped, as far as they have been fetched since.
    fn process_missed_records(&mut self) -> StoreResult<()> {
        while let Some(range) = self.local.missed_ranges.first().cloned() {
            let mut end = range.end.min(self.store.get_history_length());
            if end <= range.start && !range.is_empty() {
                break;
            }
            let records = self.store.read_history(range.start, Direction::Ascending, MISSED_RECORD_BATCH)?;
            if let Some((position, _)) = records.get(MISSED_RECORD_BATCH - 1) {
                end = end.min(position + 1);
            }
            for (position, record) in records.into_iter().take_while(|(position, _)| *position < end) {
                self.process_own_record(position, record)?;
            }
            self.local.missed_ranges[0].start = end.max(range.start);
            self.local.missed_ranges.retain(|range| !range.is_empty());
            self.save_local_state();
            self.lifecycle.is_outbox_stale = true;
        }
        Ok(())
    }
}
