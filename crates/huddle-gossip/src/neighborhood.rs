//! What the members in range have lately sent and reported.
//!
//! Reports are unsigned. Each result here is either a quantile that a dishonest third cannot set, or has a bounded cost.

use std::time::Duration;

use huddle_link::PeerTable;
use huddle_types::{Instant, PeerId};

use crate::repair_rate::Need;
use crate::wire::{Feedback, FrameStatus};

const MIN_NEIGHBOR_TIMEOUT: Duration = Duration::from_secs(4);
/// Feedback comes every few turns, and some of it is lost.
const FEEDBACK_TIMEOUT_FACTOR: u32 = 2;
const LISTENING_PERIODS: u32 = 5;
/// A member that hears one voter misses several of its turns in a row.
const MAX_PAUSE: Duration = Duration::from_millis(300);
/// The mean size of a turn is taken over about this many turns.
const TURN_SAMPLE_COUNT: f64 = 100.0;
/// The most that one voter's turns count, as a multiple of the median voter's.
const MAX_RELATIVE_TURN_BYTES: f64 = 3.0;

#[derive(Default)]
struct Neighbor {
    heard_at: Instant,
    /// Whether it was current at its last turn.
    is_current: bool,
    turn_at: Option<Instant>,
    /// The mean airtime in bytes from one of its turns to the next, and the airtime since the last.
    turn_bytes: f64,
    later_bytes: f64,
    need: Option<(Instant, Need)>,
}

#[derive(Default)]
pub(crate) struct Neighborhood {
    neighbors: PeerTable<Neighbor>,
    period: Duration,
    voter_count: usize,
    /// How many voters were creating events at the last feedback.
    active_count: usize,
    /// The last turn of a current neighbor, and since when there has been no long pause between such turns.
    current_turn_at: Instant,
    busy_since: Instant,
}

impl Neighborhood {
    pub fn set_schedule(&mut self, period: Duration, voter_count: usize) {
        (self.period, self.voter_count) = (period, voter_count);
    }

    /// Records a frame that took `airtime_bytes`, and held a new event if `is_turn`.
    pub fn record_frame(&mut self, now: Instant, peer: PeerId, status: FrameStatus, airtime_bytes: f64, is_turn: bool) {
        let neighbor = self.neighbors.get_or_insert(now, peer);
        neighbor.heard_at = now;
        neighbor.later_bytes += airtime_bytes;
        if is_turn {
            neighbor.is_current = !status.has_backlog;
            let later_bytes = std::mem::take(&mut neighbor.later_bytes);
            neighbor.turn_bytes = match neighbor.turn_at.replace(now).filter(|&time| now - time < 4 * self.period) {
                Some(time) => {
                    // The neighbor may use a longer period, or its last turn was lost.
                    let fraction = self.period.div_duration_f64(now - time).min(1.0);
                    let later_bytes = airtime_bytes + fraction * (later_bytes - airtime_bytes);
                    let weight = (self.voter_count as f64 / TURN_SAMPLE_COUNT).clamp(0.125, 0.5);
                    neighbor.turn_bytes + weight * (later_bytes - neighbor.turn_bytes)
                }
                None => airtime_bytes,
            };
            if !status.has_backlog
                && now - std::mem::replace(&mut self.current_turn_at, now) > MAX_PAUSE + 3 * self.period
            {
                self.busy_since = now;
            }
        }
    }

    /// Records the `feedback` of `peer`, at a time when `active_count` voters create events.
    pub fn record_feedback(&mut self, now: Instant, peer: PeerId, feedback: Feedback, active_count: usize) {
        self.active_count = active_count;
        let need = Need::new(feedback, active_count, self.count_speakers(now));
        self.neighbors.get_or_insert(now, peer).need = Some((now, need));
    }

    fn get_timeout(&self) -> Duration {
        MIN_NEIGHBOR_TIMEOUT.max(4 * self.period)
    }

    fn iter_recent(&self, now: Instant) -> impl Iterator<Item = &Neighbor> {
        let timeout = self.get_timeout();
        self.neighbors.values().filter(move |neighbor| now - neighbor.heard_at < timeout)
    }

    /// Iterates over the neighbors that took a turn in the last `duration`.
    fn iter_speakers(&self, now: Instant, duration: Duration) -> impl Iterator<Item = &Neighbor> {
        self.neighbors.values().filter(move |neighbor| neighbor.turn_at.is_some_and(|time| now - time < duration))
    }

    pub fn count_members(&self, now: Instant) -> usize {
        self.iter_recent(now).count()
    }

    /// Returns how many neighbors take turns.
    pub fn count_speakers(&self, now: Instant) -> usize {
        self.iter_speakers(now, self.get_timeout()).count()
    }

    /// Returns whether more than a third of the voters in range have just taken a turn without a backlog. They do that
    /// only while a quorum makes progress.
    pub fn is_group_advancing(&self, now: Instant) -> bool {
        let current_count = self.iter_speakers(now, 3 * self.period).filter(|neighbor| neighbor.is_current).count();
        3 * current_count > self.count_speakers(now)
    }

    /// Returns whether a good part of the active voters is out of range. A group that advances has a quorum of them.
    pub fn is_multi_hop(&self, now: Instant, is_voter: bool) -> bool {
        let heard_count = self.count_speakers(now) + usize::from(is_voter);
        5 * heard_count < 4 * self.active_count
            || 3 * heard_count <= 2 * self.voter_count && self.is_group_advancing(now)
    }

    /// Returns how many voters are in range, if the group has been advancing for long enough to have heard them all.
    pub fn count_audible_voters(&self, now: Instant) -> Option<usize> {
        (now - self.busy_since > LISTENING_PERIODS * self.period && self.is_group_advancing(now))
            .then(|| self.count_speakers(now))
    }

    /// Returns bounds on the mean airtime in bytes that a voter has used per turn in the last periods.
    pub fn compute_turn_bytes(&self, now: Instant) -> (f64, Option<f64>) {
        let mut sizes = Vec::from_iter(self.iter_speakers(now, 3 * self.period).map(|neighbor| neighbor.turn_bytes));
        sizes.sort_unstable_by(f64::total_cmp);
        let limit = sizes.get(sizes.len().saturating_sub(1) / 2).map_or(0.0, |median| MAX_RELATIVE_TURN_BYTES * median);
        // The first few speakers of a waking group are not typical of the others, and neither are one hop's.
        let min_count = (self.voter_count * 2 / 3).max(1);
        let lower_bound = sizes.iter().map(|size| size.min(limit)).sum::<f64>() / sizes.len().max(min_count) as f64;
        let mean = sizes.iter().sum::<f64>() / sizes.len() as f64;
        (lower_bound, (sizes.len() >= min_count && mean > 0.0).then_some(mean))
    }

    /// Returns whether neighbors report on a busy group, none of whose turns this node hears.
    pub fn hears_only_listeners(&self, now: Instant) -> bool {
        self.iter_needs(now).next().is_some()
            && self.iter_speakers(now, (FEEDBACK_TIMEOUT_FACTOR + 1) * self.get_timeout()).next().is_none()
    }

    /// Returns whether most neighbors report voters out of their range.
    pub fn is_range_commonly_limited(&self, now: Instant) -> bool {
        self.iter_needs(now).map(|need| if need.has_hidden_voters { 1 } else { -1 }).sum::<i32>() > 0
    }

    pub fn iter_needs(&self, now: Instant) -> impl Iterator<Item = Need> {
        let timeout = FEEDBACK_TIMEOUT_FACTOR * self.get_timeout();
        let reports = self.iter_recent(now).filter_map(|neighbor| neighbor.need);
        reports.filter(move |&(time, _)| now - time < timeout).map(|(_, need)| need)
    }
}
