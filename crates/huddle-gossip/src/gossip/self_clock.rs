//! Turns that follow the other voters' events instead of a period, while a few voters order a few sales.
//!
//! **The bytes of such an ordering do not depend on the load.** An event that follows no quorum's events adds little to the
//! election, so a voter asks for the missing ones instead. Under load each step waits for the channel's virtual queue.
//! `journal/small-stalls.md` has the measurements.

use std::time::Duration;

use huddle_link::TrafficClass;
use huddle_types::{EventId, Instant, VoterId, get_quorum};
use rand::seq::IteratorRandom;

use super::Gossip;
use crate::wire::{Detail, Pull};

/// One symbol per event repairs the losses of this many voters' events.
const MAX_VOTER_COUNT: usize = 8;
/// The jitter of the link. Events that were sent together arrive within this time.
const JITTER: Duration = Duration::from_millis(25);
/// At 25% loss, one voter in a thousand needs more probes in a row. The puller, which backs off, sends the later ones.
const MAX_PROBE_COUNT: u32 = 6;
/// Coinciding orderings rarely fill the queue beyond this. At twice as much, payloads wait for [`MAX_BATCHING_DELAY`].
const BURST_QUEUE_DELAY: Duration = Duration::from_millis(250);
/// With its ordering, a purchase still meets the shortest timeout of 5 s.
const MAX_BATCHING_DELAY: Duration = Duration::from_millis(3500);
/// A group whose share gives it a short period is not what overloads the channel.
const MAX_BATCHING_PERIOD_COUNT: u32 = 16;

#[derive(Default)]
pub(super) struct SelfClock {
    /// How long each step waits. `None` while the caller does not ask for these turns.
    queue_delay: Option<Duration>,
    /// Since when this voter has a reason for an event that needs no further event of the others.
    requested_at: Option<Instant>,
    event_at: Instant,
    probed_at: Instant,
    /// The probes since an event last arrived.
    probe_count: u32,
}

impl SelfClock {
    pub fn request_turn(&mut self, now: Instant) {
        self.requested_at.get_or_insert(now);
    }

    pub fn cancel_turn(&mut self) {
        self.requested_at = None;
    }

    pub fn record_event(&mut self, now: Instant) {
        (self.requested_at, self.event_at) = (None, now);
    }
}

impl Gossip {
    /// With a `queue_delay` from [`huddle_link::Link::get_queue_delay`], lets the other voters' events trigger this voter's
    /// turns. It has no effect unless the roster is small and every voter hears every other directly.
    pub fn set_self_clocked(&mut self, queue_delay: Option<Duration>) {
        self.self_clock.queue_delay = queue_delay;
    }

    /// Makes a self-clocked turn due without further events of the others, because this voter has a payload.
    pub fn request_turn(&mut self, now: Instant) {
        self.self_clock.request_turn(now);
    }

    /// Returns the longest time from the arrival of an event or a payload to this voter's next turn.
    pub fn get_turn_delay(&self) -> Duration {
        if self.is_self_clocked() { self.get_step_delay() } else { self.pacer.get_period() }
    }

    /// Returns whether [`Self::set_self_clocked`] has taken effect.
    pub fn is_self_clocked(&self) -> bool {
        self.self_clock.queue_delay.is_some()
            && self.own_voter.is_some()
            && (2..=MAX_VOTER_COUNT).contains(&self.pool.table.get_voters().len())
            && self.unicast.is_none()
            && self.channel.beacon.is_none()
            && !self.relay.is_active()
            && !self.is_catching_up
            && self.restart.events.is_empty()
            && self.pool.peers.flooders.is_empty()
    }

    /// A step has about as much delay again in its probes. The group's share affords one turn per period, however long
    /// other groups keep the queue.
    fn get_step_delay(&self) -> Duration {
        (self.self_clock.queue_delay.unwrap_or_default() / 2).min(self.pacer.get_period())
    }

    /// Returns how long a payload should wait for further ones before it starts an ordering, at this `queue_delay`.
    pub fn compute_batching_delay(&self, queue_delay: Duration) -> Duration {
        let overload = queue_delay.saturating_sub(BURST_QUEUE_DELAY).div_duration_f64(BURST_QUEUE_DELAY).min(1.0);
        let max_delay = MAX_BATCHING_DELAY.min(self.pacer.get_period() * MAX_BATCHING_PERIOD_COUNT);
        if self.is_self_clocked() { max_delay.mul_f64(overload) } else { Duration::ZERO }
    }

    /// Returns the time from an own event to the others' next ones.
    fn get_step_timeout(&self) -> Duration {
        self.get_round_trip() + self.get_step_delay() * 3 / 2
    }

    /// Returns when this voter's next event is due by a request or by the others' events, if it is.
    fn get_triggered_time(&self) -> Option<Instant> {
        let (table, own_voter) = (&self.pool.table, self.own_voter.filter(|_| self.is_active)?);
        let own_record = table.get_records(EventId { voter: own_voter, sequence: table.get_latest(own_voter) }).first();
        let find_uncited_arrival = |&voter: &VoterId| {
            let chain = table.get_chain(voter).filter(|_| voter != own_voter)?;
            chain.verified_at.filter(|_| chain.complete >= table.get_next_sequence(own_record, voter))
        };
        let mut arrivals = Vec::from_iter(table.get_voters().iter().filter_map(find_uncited_arrival));
        arrivals.sort_unstable();
        let voter_count = table.get_voters().len();
        let quorum_time = arrivals.get(get_quorum(voter_count) - 2).map(|&time| time + JITTER);
        let times = [self.self_clock.requested_at, quorum_time, arrivals.get(voter_count - 2).copied()];
        Some(times.into_iter().flatten().min()? + self.get_step_delay())
    }

    /// Returns when the next turn is due. Once its probes have failed, a voter speaks anyway, as the proof of liveness assumes.
    pub(super) fn get_self_clocked_turn_time(&self) -> Instant {
        let timeout = self.self_clock.event_at + self.get_step_timeout() * MAX_PROBE_COUNT;
        self.get_triggered_time().unwrap_or(self.puller.read_horizon.defer_timeout(timeout))
    }

    fn count_failed_probes(&self) -> u32 {
        if self.puller.get_progress_time() > self.self_clock.probed_at { 0 } else { self.self_clock.probe_count }
    }

    /// Returns whether [`Self::get_prompt_probe_time`] replaces the puller's timers.
    pub(super) fn has_prompt_probes(&self) -> bool {
        self.is_self_clocked() && self.count_failed_probes() < MAX_PROBE_COUNT
    }

    /// Returns when this voter asks for the events that it lacks, unless an own event comes first.
    pub(super) fn get_prompt_probe_time(&self) -> Option<Instant> {
        let needed_at = match self.puller.is_waiting() || self.puller.is_behind_peer {
            true => self.puller.get_progress_time(),
            false => self.pool.gaps.entries.values().map(|gap| gap.updated_at).min()?,
        };
        let sent_at = self.self_clock.event_at.max(self.self_clock.probed_at);
        let time = (sent_at + self.get_step_timeout()).max(needed_at + JITTER + self.get_step_delay());
        self.get_triggered_time().is_none().then(|| self.puller.read_horizon.defer_timeout(time))
    }

    pub(super) fn build_prompt_probe(&mut self, now: Instant) -> Pull {
        (self.self_clock.probe_count, self.self_clock.probed_at) = (self.count_failed_probes() + 1, now);
        self.puller.is_behind_peer = false;
        self.pool.open_pull_until = now + 2 * self.get_step_timeout();
        self.statistics.sent_requests += 1;
        let others = self.pool.table.get_voters().iter().copied().filter(|&voter| Some(voter) != self.own_voter);
        let summary = Some((self.pool.build_selective_summary(|_| false), Detail::Compact));
        Pull { server: others.choose(&mut self.rng), ranges: Vec::new(), summary }
    }

    /// Returns the class whose grant a frame of `class` waits for. Probes and their answers take the place of turns.
    pub(super) fn get_granting_class(&self, class: TrafficClass) -> TrafficClass {
        if class == TrafficClass::Repair && self.is_self_clocked() { TrafficClass::Turn } else { class }
    }
}
