//! When a node pulls, and how long its turns and requests wait for that.

use std::time::Duration;

use huddle_types::{Destination, EventId, Instant, PeerId, get_quorum};
use rand::Rng;

use super::Unicast;
use super::difference::build_pull;
use super::neighbors::MIN_DIRECT_FRACTION;
use super::route::Route;
use super::send_queue::FrameClass;
use crate::pacer::Pacer;
use crate::pool::Pool;
use crate::wire::{Answer, Frame, PullKind, Section};

/// A node that lacks more events than this pulls them, which fetches parents first and nothing twice.
const MAX_REQUESTED_GAPS: usize = 24;
/// The fraction of a node's airtime that its pulls take beside pushes, and their least interval.
const PUSH_PULL_SHARE: f64 = 0.08;
const MIN_PULL_INTERVAL: Duration = Duration::from_millis(20);
/// The most that the pulls of exchanges take, after a burst of this many.
const MAX_PULL_SHARE: f64 = 0.4;
const PULL_BURST_COUNT: u32 = 8;
/// A node pulls for this many periods and timeouts after its last new event.
const ACTIVE_PERIODS: u32 = 2;
const ACTIVE_TIMEOUTS: u32 = 5;
/// After that, a node that waits for an ordering pulls at this fraction of the time since that event.
const BACKOFF_RATIO: f64 = 0.25;
const MAX_BACKOFF_INTERVAL: Duration = Duration::from_secs(1);
/// A turn waits for its exchange for this many periods while that supplies events, and then this many timeouts.
const MAX_TURN_PERIODS: u32 = 2;
const MAX_TURN_TIMEOUTS: u32 = 4;
const TIMER_RESOLUTION: Duration = Duration::from_millis(1);
const MAX_QUEUE_DELAY: Duration = Duration::from_secs(1);
/// An own event goes with this many pulls at most. After that the hub pulls it.
const EVENT_ATTEMPT_COUNT: u32 = 3;
/// Requests wait for an exchange for at most this many.
const MAX_REQUEST_TIMEOUTS: u32 = 12;

impl Unicast {
    /// Records a frame of the answer to a pull, whose events are processed already, or of which one `is_rejected`.
    pub fn handle_answer(&mut self, now: Instant, peer: PeerId, answer: Answer, is_rejected: bool, pacer: &Pacer) {
        let frame_airtime = self.send_queue.compute_airtime(self.max_frame_bytes, pacer);
        if !self.puller.handle_answer(now, peer, answer, is_rejected, frame_airtime) {
            return;
        }
        self.update_neighbor(peer, |neighbor| neighbor.unanswered = None);
        self.unacknowledged_event = None;
        if self.source == Some(peer) {
            self.source_period =
                answer.end.map(|end| Duration::from_millis(end.period_ms.into())).or(self.source_period);
        } else if let Some(source) = self.source.filter(|_| self.is_testing_source && self.puller.progress_at == now) {
            self.is_testing_source = false;
            self.update_neighbor(source, |neighbor| neighbor.record_withholding(now, pacer.get_period()));
        }
    }

    /// Records that a source holds new events.
    pub fn handle_notification(&mut self, now: Instant) {
        self.notified_at = self.notified_at.max(now);
    }

    /// Returns whether this node is a joiner that waits for its first checkpoint, and so cannot use any event.
    pub(super) fn lacks_ledger(&self, pool: &Pool) -> bool {
        let has_ordered = |&voter| pool.is_ordered(EventId { voter, sequence: 1 });
        self.is_catching_up
            && self.own_voter.is_none()
            && pool.table.epoch == 0
            && !pool.table.get_voters().iter().any(has_ordered)
    }

    /// Returns whether this node expects most events from exchanges.
    pub(super) fn is_fed_by_pulls(&self, pool: &Pool) -> bool {
        match self.route {
            Route::Hub | Route::PulledMesh => true,
            Route::PushedMesh => false,
            Route::Direct => self.copied_fraction < MIN_DIRECT_FRACTION || pool.missing.gaps.len() > MAX_REQUESTED_GAPS,
        }
    }

    pub(super) fn get_active_duration(&self, pacer: &Pacer) -> Duration {
        ACTIVE_PERIODS * pacer.get_period() + ACTIVE_TIMEOUTS * self.puller.get_timeout()
    }

    /// Returns whether this node waits for an ordering and has lately had no events of a quorum.
    pub(super) fn is_starved(&self, now: Instant, pool: &Pool, pacer: &Pacer) -> bool {
        let start = now.saturating_sub(self.get_active_duration(pacer));
        let active_count = || pool.table.count_active_voters(start) + usize::from(self.own_voter.is_some());
        self.waiting_since.is_some_and(|since| since.max(self.roster_at) < start)
            && active_count() < get_quorum(pool.table.get_voters().len())
    }

    /// Returns the earliest time of a request. A node requests only what an exchange has failed to supply.
    pub fn get_request_time(&self, pool: &Pool) -> Option<Instant> {
        if self.lacks_ledger(pool) || self.is_catching_up && pool.missing.gaps.len() > MAX_REQUESTED_GAPS {
            None
        } else if !self.is_fed_by_pulls(pool) {
            Some(Instant::default())
        } else if let Some(started_at) = self.puller.get_exchange_start() {
            Some(started_at.max(self.puller.progress_at) + MAX_REQUEST_TIMEOUTS * self.puller.get_timeout())
        } else {
            pool.missing
                .gaps
                .values()
                .any(|gap| gap.updated_at <= self.puller.synced_at || gap.request_count > 0)
                .then_some(self.puller.synced_at + TIMER_RESOLUTION)
        }
    }

    /// Returns from when an exchange supplies the parents of the next turn, if this node needs one for that.
    fn get_turn_pull_time(&self, pacer: &Pacer) -> Option<Instant> {
        let is_needed = self.is_active && (self.route == Route::PulledMesh || self.has_hub());
        let start = pacer.get_scheduled_turn().saturating_sub(self.puller.get_round_trip());
        (is_needed && self.puller.synced_at + self.puller.get_round_trip() / 2 < start).then_some(start)
    }

    pub(super) fn update_turn_delay(&self, now: Instant, pacer: &mut Pacer) {
        // The caller has checked already whether a turn is due at `now`.
        let earliest_turn = pacer.get_next_turn().min(now + TIMER_RESOLUTION);
        let delay = self.get_turn_delay(pacer).max(earliest_turn - pacer.get_scheduled_turn());
        pacer.unicast.iter_mut().for_each(|pace| pace.turn_delay = delay);
    }

    /// Returns for how long the next turn still may wait for an exchange.
    /// It also waits for as long as this node's pullers do, so that the voters cannot outrun them.
    fn get_turn_delay(&self, pacer: &Pacer) -> Duration {
        let (answered_at, delay) = self.answer_delay;
        let is_recent = answered_at + pacer.get_period() > pacer.get_scheduled_turn() && self.route != Route::Hub;
        let queue_delay = if is_recent { delay.min(MAX_QUEUE_DELAY) } else { Duration::ZERO };
        self.get_turn_pull_time(pacer).map_or(queue_delay, |start| {
            let progress_time = (self.puller.progress_at - start).min(MAX_TURN_PERIODS * pacer.get_period());
            progress_time + MAX_TURN_TIMEOUTS * self.puller.get_timeout()
        })
    }

    pub(super) fn get_pull_time(&self, pool: &Pool, pacer: &Pacer) -> Option<Instant> {
        if self.neighbors.peers.is_empty() || self.lacks_ledger(pool) {
            return None;
        }
        let due = self.puller.get_retry_time().or_else(|| self.get_exchange_time(pool, pacer))?;
        Some(due.max(self.pull_allowed_at))
    }

    /// Returns when the next exchange starts.
    fn get_exchange_time(&self, pool: &Pool, pacer: &Pacer) -> Option<Instant> {
        let (synced_at, progress_at) = (self.puller.synced_at, self.puller.progress_at);
        if self.notified_at > synced_at {
            return Some(self.notified_at);
        }
        let (is_fed, active_until) = (self.is_fed_by_pulls(pool), progress_at + self.get_active_duration(pacer));
        let interval = pacer.unicast.as_ref()?.get_pull_interval(pacer.get_period());
        let regular = Some(synced_at + interval)
            .filter(|&due| due <= active_until && (is_fed || self.route == Route::PushedMesh));
        let backoff = (synced_at - progress_at).mul_f64(BACKOFF_RATIO).min(MAX_BACKOFF_INTERVAL).max(interval);
        let idle_timeout = if is_fed { Duration::ZERO } else { self.get_active_duration(pacer) };
        let persistent =
            self.waiting_since.map(|since| (synced_at + backoff).max(since.max(progress_at) + idle_timeout));
        let has_new_gap =
            is_fed && pool.missing.gaps.values().any(|gap| gap.request_count == 0 && gap.updated_at > synced_at);
        let repair = has_new_gap.then(|| synced_at + self.puller.get_timeout());
        [regular, persistent, repair, self.get_turn_pull_time(pacer)].into_iter().flatten().min()
    }

    /// Sends a pull that is due, unless its exchange has outlasted the reason for it.
    pub(super) fn poll_pull(&mut self, now: Instant, pool: &Pool, pacer: &Pacer, rng: &mut impl Rng) {
        if self.get_pull_time(pool, pacer).is_none_or(|due| due > now) {
            return;
        }
        if let Some(peer) = self.puller.find_silent_peer() {
            let interval = pacer.get_period() + self.puller.get_timeout();
            let attempt_count = self.puller.mean_attempt_count;
            self.update_neighbor(peer, |neighbor| neighbor.record_timeout(now, interval, attempt_count));
        }
        let last_activity = self.puller.get_exchange_start().unwrap_or(now).max(self.puller.progress_at);
        if self.waiting_since.is_none() && !self.is_active && now - last_activity > self.get_active_duration(pacer) {
            self.puller.end_exchange(now);
        } else {
            self.send_pull(now, pool, pacer, rng);
        }
    }

    /// Sends a new own `event` to the hub, with a pull unless one is outstanding.
    pub(super) fn send_to_hub(
        &mut self,
        now: Instant,
        event: Option<Vec<u8>>,
        pool: &Pool,
        pacer: &Pacer,
        rng: &mut impl Rng,
    ) {
        self.select_hub(now, pool);
        let Some(hub) = self.source else { return };
        if self.puller.get_exchange_start().is_some() {
            let bytes = Frame { event, ..Frame::default() }.encode(&pool.table.epochs);
            self.send_queue.push_frame(Destination::Peer(hub), FrameClass::Pull, bytes);
            self.notified_at = now;
        } else {
            (self.unacknowledged_event, self.exchange_peer) = (event.zip(Some(EVENT_ATTEMPT_COUNT)), None);
            self.send_pull(now, pool, pacer, rng);
        }
    }

    /// Sends a pull, with the last own event if no answer has acknowledged that.
    fn send_pull(&mut self, now: Instant, pool: &Pool, pacer: &Pacer, rng: &mut impl Rng) {
        let Some(peer) = self.select_peer(now, pool, pacer, rng) else { return };
        let is_retry = self.puller.find_silent_peer() == Some(peer);
        let holdoff_ms = if is_retry { self.puller.get_round_trip().as_millis() as u16 * 2 / 3 } else { 0 };
        let kind = match self.route {
            Route::PushedMesh => PullKind::Push,
            _ => PullKind::Exchange { id: self.puller.get_next_id(), holdoff_ms },
        };

        let sections = vec![Section::Pull(build_pull(kind, self.puller.failure_count, pool, self.max_frame_bytes))];
        let event = self.unacknowledged_event.take().map(|(event, remaining_count)| {
            self.unacknowledged_event = (remaining_count > 1).then(|| (event.clone(), remaining_count - 1));
            event
        });
        let frame = Frame { sections, event, ..Frame::default() };
        let bytes = frame.encode(&pool.table.epochs);
        let cost = pacer.channel.get_frame_interval(pool.table.get_voters().len() as f64);
        if kind == PullKind::Push {
            self.puller.end_exchange(now);
            self.pull_allowed_at = now + cost.div_f64(PUSH_PULL_SHARE).max(MIN_PULL_INTERVAL);
        } else {
            self.puller.record_sent(now, peer, self.send_queue.compute_airtime(bytes.len(), pacer));
            let interval = cost.div_f64(MAX_PULL_SHARE).max(MIN_PULL_INTERVAL);
            self.pull_allowed_at = self.pull_allowed_at.max(now.saturating_sub(PULL_BURST_COUNT * interval)) + interval;
        }
        self.send_queue.push_frame(Destination::Peer(peer), FrameClass::Pull, bytes);
    }
}
