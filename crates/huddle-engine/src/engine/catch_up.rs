//! Decides when to sync, and applies what catch-up fetches.
//!
//! There is one trigger: the node waits for a block, and none has come for [`MIN_BLOCK_TIMEOUT`] and
//! [`BLOCK_TIMEOUT_PERIODS`]. After a start, a sleep or a pause it does not wait for that timeout.

use std::ops::Range;
use std::time::Duration;

use huddle_catchup::wire::Subject;
use huddle_catchup::{CatchUp, Context, Output};
use huddle_ledger::Ledger;
use huddle_link::Recipient;
use huddle_store::{CertifiedState, Direction, Result as StoreResult};
use huddle_types::{Instant, Item, PeerId, Position, codec};

use super::Engine;
use super::beacon::Beacons;
use crate::message::Message;

const MIN_BLOCK_TIMEOUT: Duration = Duration::from_secs(1);
const BLOCK_TIMEOUT_PERIODS: u32 = 4;
const SOCKET_DRAIN_TIME: Duration = Duration::from_millis(20);
/// About how long a symbol waits on a busy channel. It is at most a sixth of the period.
const MAX_TURN_GUARD_TIME: Duration = Duration::from_millis(50);
/// Turns yield to the stream of at least this many returners, and of one per this many voters.
const MIN_RETURNER_COUNT: usize = 8;
const YIELDING_TURN_INTERVAL: Duration = Duration::from_secs(2);
const MISSED_RECORD_BATCH: usize = 1024;

#[derive(Default)]
pub(super) struct Contact {
    /// When the engine last ran, if a pause since then would make the ledger stale.
    pub heartbeat_at: Option<Instant>,
    pub beacons: Beacons,
    /// Datagrams before this time waited in the socket while the process was stopped.
    pub stale_until: Instant,
    /// Until this time, a sync that follows an absence presumes that the node is far behind.
    returning_until: Instant,
    /// Since when the node has waited without a block.
    waiting_since: Option<Instant>,
    far_behind_since: Option<Instant>,
    last_block_at: Instant,
    pub last_turn_at: Instant,
    pub is_yielding: bool,
    is_stalled: bool,
    is_behind: bool,
    was_returning: bool,
}

impl Contact {
    pub fn record_block(&mut self, now: Instant) {
        (self.last_block_at, self.waiting_since, self.is_stalled) = (now, None, false);
    }
}

impl Engine {
    pub(super) fn call_catch_up<T>(&mut self, call: impl FnOnce(&mut CatchUp, &mut Context) -> T) -> T {
        // Citations come late during a stall, although the channel may be idle.
        let max_round_trip = if self.link.is_broadcast() { 2 * self.gossip.get_period() } else { Duration::MAX };
        let group_round_trip = self.gossip.get_round_trip().min(max_round_trip);
        let mut context = Context {
            now: self.now,
            round_trip: group_round_trip.max(self.catch_up.get_round_trip()),
            is_stalled: self.contact.is_stalled,
            is_behind: self.contact.is_behind,
            keeps_whole_log: !self.is_customer(),
            is_backfill_proxy: self.replication.is_backfill_proxy(self.now),
            is_restoring_log: self.is_restoring_log(),
            ledger: self.has_ledger().then_some(&self.ledger),
            link: &mut self.link,
            store: &mut self.store,
            find_overheard_signatures: &|checkpoint| self.gossip.find_overheard_signatures(checkpoint),
        };
        call(&mut self.catch_up, &mut context)
    }

    /// Syncs at once, because the node was absent.
    pub(super) fn start_catch_up(&mut self) {
        self.catch_up.stop();
        self.catch_up.start(self.now);
        self.contact.returning_until = self.now + MIN_BLOCK_TIMEOUT;
    }

    /// Drops the datagrams that the socket buffered during a long stop. They would pass for recent ones.
    pub(super) fn skip_buffered_datagrams(&mut self) {
        self.contact.stale_until = self.now + SOCKET_DRAIN_TIME;
    }

    /// Returns whether this node is probably far behind. It then takes no turn and requests no single event, which
    /// would only take airtime from its sync.
    pub(super) fn is_returning(&self) -> bool {
        self.catch_up.needs_checkpoint() && self.gossip.is_group_far_ahead(self.now)
            || self.catch_up.is_catching_up() && self.now < self.contact.returning_until
    }

    /// Returns whether to postpone this voter's turn, because ordering waits for returners whose stream needs the airtime.
    fn should_yield_turn(&mut self) -> bool {
        let voter_count = self.ledger.roster().voters.len();
        let turn_time = self.contact.last_turn_at + YIELDING_TURN_INTERVAL;
        self.now - self.contact.last_block_at > MIN_BLOCK_TIMEOUT
            && self.catch_up.count_returning_neighbors(self.now)
                >= MIN_RETURNER_COUNT.max(voter_count / MIN_RETURNER_COUNT)
            && !self.check_timer(Some(turn_time))
    }

    pub(super) fn handle_gossip_frame(&mut self, arrival_time: Instant, peer: PeerId, frame: &[u8]) {
        self.handle_open_group_traffic();
        self.gossip.handle_frame(arrival_time, peer, frame);
        self.catch_up.handle_frame(self.now, peer, self.gossip.hears_few_voters());
        self.creator.is_rule_stale = true;
    }

    /// Returns whether the node waits for a block that is overdue.
    fn check_block_timeout(&mut self) -> bool {
        let is_far_behind = self.gossip.is_group_far_ahead(self.now);
        let is_forced = self.hook.as_ref().is_some_and(|hook| hook.should_force_wait());
        let is_waiting = is_forced
            || self.is_behind_beacon()
            // After a restart the only voter answers no pull for ordered events, and has no reason to create new ones.
            || self.ledger.roster().voters.len() == 1 && !self.is_customer() && self.gossip.is_behind_summary(self.now)
            || self.progress.get_stall_time().is_some()
            || is_far_behind
            || self.gossip.is_lagging(self.now);
        let since = self.contact.waiting_since.or(Some(self.now)).filter(|_| is_waiting && !self.ledger.is_closed());
        self.contact.waiting_since = since;
        self.contact.far_behind_since = self.contact.far_behind_since.or(Some(self.now)).filter(|_| is_far_behind);
        let timeout = MIN_BLOCK_TIMEOUT.max(BLOCK_TIMEOUT_PERIODS * self.gossip.get_period());
        let timeout = timeout.max(self.gossip.compute_min_sync_delay(self.now));
        // Gossip repairs a fade at less cost, so it gets a second timeout for as long as it makes progress.
        let max_delay = timeout.max(self.gossip.compute_max_repair_time());
        let get_start = |since: Instant| {
            self.gossip.get_progress_time().saturating_sub(timeout / 2).clamp(since, since + max_delay)
        };
        // A node that is far behind may still get blocks, but more slowly than the group makes them.
        let far_start = self.contact.far_behind_since.map(|time| time.min(self.contact.last_block_at));
        self.check_timer(since.map(|since| far_start.unwrap_or_else(|| get_start(since)) + timeout))
    }

    pub(super) fn run_catch_up(&mut self) -> StoreResult<()> {
        self.catch_up.set_avoided_voters(self.consensus.list_uncited_voters());
        self.contact.is_stalled = self.check_block_timeout();
        self.contact.is_behind = self.is_returning()
            || self.contact.is_stalled && (self.contact.far_behind_since.is_some() || self.gossip.is_lagging(self.now));
        // Nothing can be ahead of a closed ledger or of the only voter.
        if self.ledger.is_closed() || self.is_sole_voter() {
            self.catch_up.stop();
        } else if self.contact.is_stalled {
            self.call_catch_up(CatchUp::start_probing);
        }
        if self.catch_up.poll_timeout().is_some_and(|time| time <= self.now) {
            self.call_catch_up(CatchUp::handle_timeout)?;
        }
        self.handle_catch_up_outputs()?;
        if self.now <= self.contact.returning_until && self.catch_up.is_receiving() {
            self.contact.returning_until = self.now + MIN_BLOCK_TIMEOUT;
        }
        let is_returning = self.is_returning();
        self.creator.is_rule_stale |= std::mem::replace(&mut self.contact.was_returning, is_returning) != is_returning;
        self.set_deadline(Some(self.contact.returning_until).filter(|&time| is_returning && time > self.now));
        self.gossip.set_catching_up(is_returning);
        let is_yielding = self.should_yield_turn();
        self.creator.is_rule_stale |= std::mem::replace(&mut self.contact.is_yielding, is_yielding) != is_yielding;
        self.reserve_next_turn();
        self.process_missed_records()
    }

    /// Keeps this voter's next event from queueing behind a symbol. A late event holds up the whole group.
    fn reserve_next_turn(&mut self) {
        if self.link.is_broadcast()
            && self.link.is_sending_blob()
            && let Some(turn_time) = self.gossip.get_next_turn()
        {
            let guard_time = MAX_TURN_GUARD_TIME.min(self.gossip.get_period() / 6);
            self.link.reserve_interval(turn_time.saturating_sub(guard_time)..turn_time + guard_time / 8);
        }
    }

    pub(super) fn handle_catch_up_outputs(&mut self) -> StoreResult<()> {
        while let Some(output) = self.catch_up.poll_output() {
            match output {
                Output::Message(recipient, message) => self.send_catch_up_message(recipient, message),
                Output::CheckpointNeeded if self.creator.voter.is_some() => self.submit_item(Item::RequestCheckpoint),
                Output::CheckpointNeeded => {}
                Output::Fetched => self.commits.request_shared_sync(self.now),
                Output::Restored(ledger, certified, chain) => {
                    if !self.check_certified_branch(&ledger, &certified, &chain)? {
                        self.install_checkpoint(*ledger, &certified)?;
                    }
                }
                Output::Close { log_length } => {
                    self.set_claimed_length(log_length);
                    self.creator.is_rule_stale = true;
                }
                Output::RevivalProof(_) => self.submissions.mark_stale(),
                Output::Conflict(conflict) => self.record_conflict(&conflict)?,
            }
        }
        self.check_backfilled_log()
    }

    fn send_catch_up_message(&mut self, recipient: Recipient, message: Box<huddle_catchup::Message>) {
        if self.dormancy.is_dormant() && matches!(*message, huddle_catchup::Message::Request(_)) {
            return;
        }
        if let huddle_catchup::Message::Request(request) = &*message
            && matches!(&request.subject, Some(Subject::Sync(state)) if state.is_probe && request.authenticator.is_some())
        {
            self.handle_strict_probe();
        }
        let is_part_of_transfer = message.is_part_of_transfer(self.link.is_broadcast());
        let message = Message::CatchUp(message);
        if is_part_of_transfer {
            self.link.send_sync_message(self.now, recipient, &codec::encode(&message)).expect("its lists are bounded");
        } else {
            self.send_message(recipient, &message);
        }
    }

    fn install_checkpoint(&mut self, ledger: Ledger, certified: &CertifiedState) -> StoreResult<()> {
        tracing::debug!(from_height = self.ledger.height(), height = ledger.height(), "installing a checkpoint");
        self.keep_renewal_records(&ledger)?;
        let missed = self.ledger.log().length()..ledger.log().length();
        if self.has_ledger() && self.is_stall_staff() {
            self.late_sales.handle_skip(missed.clone(), self.recovery.is_fresh);
        }
        self.store.install_checkpoint(&ledger, certified)?;
        self.detect_unknown_entries(&ledger);
        self.ledger = ledger;
        self.contact.record_block(self.now);
        // Pulls fill the gaps of the buffered frames.
        (self.contact.far_behind_since, self.contact.returning_until) = Default::default();
        self.local.missed_ranges.push(missed);
        self.save_local_state();
        self.record_ordering_progress();
        self.commits.request_sync(self.now);
        self.replay_journal()?;
        self.order_received_events()?;
        self.verify_own_sequence();
        if self.creator.voter.is_none() {
            // A timer that expired during the absence may have queued it, and it would start a checkpoint after the resume.
            self.items.remove_item(&Item::RequestCheckpoint);
        }
        Ok(())
    }

    /// Returns the index of a missed range, and its prefix of which all own records are held.
    fn find_fetched_missed_range(&self) -> Option<(usize, Range<Position>)> {
        let first = self.local.missed_ranges.first()?;
        let prefix = first.start..self.store.get_history_length().min(first.end).max(first.start);
        if !prefix.is_empty() || first.is_empty() {
            return Some((0, prefix));
        }
        // A grant of a voter id is read from the whole history.
        if !self.has_unknown_entries() || !self.signer.is_verified() {
            return None;
        }
        // The unknown entries may never arrive, and later ranges hold the results of the requests that did not wait.
        self.local.missed_ranges.iter().cloned().enumerate().find(|(_, range)| {
            range.start >= self.local.unknown_entries_end
                && self.store.get_log_gaps().iter().all(|gap| gap.end <= range.start || range.end <= gap.start)
        })
    }

    /// Processes the own records that catch-up skipped, as far as they have been fetched since.
    fn process_missed_records(&mut self) -> StoreResult<()> {
        while let Some((index, range)) = self.find_fetched_missed_range() {
            let records = self.store.read_own_records(range.clone(), Direction::Ascending, MISSED_RECORD_BATCH)?;
            let end = records.get(MISSED_RECORD_BATCH - 1).map_or(range.end, |(position, _)| position + 1);
            for (position, record) in records {
                self.process_own_record(position, record)?;
            }
            self.local.missed_ranges[index].start = end;
            self.local.missed_ranges.retain(|range| !range.is_empty());
            self.save_local_state();
            self.submissions.mark_stale();
        }
        Ok(())
    }
}
