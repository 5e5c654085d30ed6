//! What the frames of the members in range say about the group's pace. None of it is signed, so it only tunes rates.

use std::time::Duration;

use huddle_link::PeerTable;
use huddle_types::{Instant, PeerId};

use crate::loss_meter::get_range_timeout;
use crate::pacer::Pacer;
use crate::wire::{Feedback, FrameFlags};

/// The size of turns is averaged over most of a period, within this range of turns.
const AVERAGED_TURN_COUNTS: (f64, f64) = (12.0, 48.0);

#[derive(Default)]
struct Neighbor {
    turn_at: Option<Instant>,
    /// The airtime of its frames since that turn, in bytes.
    pending_bytes: f64,
    has_backlog: bool,
    feedback: Option<(Instant, Feedback)>,
}

#[derive(Default)]
pub(crate) struct Neighborhood {
    neighbors: PeerTable<Neighbor>,
    /// When the last turn was heard. Timeouts count up to it, so that an idle group keeps its rates.
    turn_at: Instant,
    own_pending_bytes: f64,
    mean_turn_bytes: Option<f64>,
}

impl Neighborhood {
    /// Records a frame of a neighbor's turn, which took `airtime_bytes`.
    pub fn record_turn_frame(
        &mut self,
        now: Instant,
        peer: PeerId,
        flags: FrameFlags,
        airtime_bytes: f64,
        pacer: &Pacer,
    ) {
        let neighbor = self.neighbors.get_or_insert(now, peer);
        if !flags.has_event {
            return neighbor.pending_bytes += airtime_bytes;
        }
        let pending_bytes = std::mem::take(&mut neighbor.pending_bytes);
        let previous_turn_at = neighbor.turn_at.replace(now);
        (neighbor.has_backlog, self.turn_at) = (flags.has_backlog, now);
        // A voter that speaks out of turn counts no more often than the others.
        if previous_turn_at.is_none_or(|turn_at| now - turn_at > pacer.get_period() / 2) {
            self.record_turn_size(airtime_bytes, pending_bytes, pacer);
        }
    }

    /// Returns when a turn of `peer` last arrived, whether or not its event was readable.
    pub fn get_turn_time(&mut self, now: Instant, peer: PeerId) -> Option<Instant> {
        self.neighbors.get_or_insert(now, peer).turn_at
    }

    pub fn record_own_turn_frame(&mut self, has_event: bool, airtime_bytes: f64, pacer: &Pacer) {
        if has_event {
            let pending_bytes = std::mem::take(&mut self.own_pending_bytes);
            self.record_turn_size(airtime_bytes, pending_bytes, pacer);
        } else {
            self.own_pending_bytes += airtime_bytes;
        }
    }

    fn record_turn_size(&mut self, airtime_bytes: f64, pending_bytes: f64, pacer: &Pacer) {
        let turn_count =
            (0.6 * f64::from(pacer.get_voter_count())).clamp(AVERAGED_TURN_COUNTS.0, AVERAGED_TURN_COUNTS.1);
        let mean_bytes = self.mean_turn_bytes.get_or_insert(airtime_bytes);
        // The limit keeps the repair data of many skipped turns from counting as one turn.
        *mean_bytes += (airtime_bytes + pending_bytes.min(2.0 * *mean_bytes) - *mean_bytes) / turn_count;
    }

    pub fn set_turn_bytes(&mut self, airtime_bytes: f64) {
        self.mean_turn_bytes = Some(airtime_bytes);
    }

    pub fn record_feedback(&mut self, now: Instant, peer: PeerId, feedback: Feedback) {
        self.neighbors.get_or_insert(now, peer).feedback = Some((now, feedback));
    }

    /// Iterates over the neighbors that took a turn in the range timeout before `end`.
    fn iter_speakers(&self, end: Instant, period: Duration) -> impl Iterator<Item = &Neighbor> {
        let start = end.saturating_sub(get_range_timeout(period));
        self.neighbors.values().filter(move |neighbor| neighbor.turn_at >= Some(start))
    }

    /// Returns how many voters in range take turns.
    pub fn count_speakers(&self, now: Instant, period: Duration) -> usize {
        self.iter_speakers(now, period).count()
    }

    /// Returns how many voters in range take turns without a backlog.
    pub fn count_advancing_voters(&self, now: Instant, period: Duration) -> usize {
        self.iter_speakers(now, period).filter(|neighbor| !neighbor.has_backlog).count()
    }

    /// Iterates over the neighbors that have just taken a turn without a backlog.
    pub fn iter_current_voters(&self, now: Instant, period: Duration) -> impl Iterator<Item = PeerId> {
        let start = Some(now.saturating_sub(2 * period));
        self.neighbors
            .iter()
            .filter(move |(_, neighbor)| neighbor.turn_at >= start && !neighbor.has_backlog)
            .map(|(peer, _)| peer)
    }

    /// Returns the mean airtime of the latest turns, in bytes.
    pub fn get_turn_bytes(&self) -> Option<f64> {
        self.mean_turn_bytes
    }

    /// Returns the median of each field of the voters' feedback, which a minority's lies cannot move far. `own` counts if
    /// this node `is_voter` or hears none.
    pub fn compute_typical_feedback(&self, period: Duration, own: Feedback, is_voter: bool) -> Feedback {
        let reports = self.iter_speakers(self.turn_at, period).filter_map(|neighbor| Some(neighbor.feedback?.1));
        let mut reports = Vec::from_iter(reports);
        reports.extend((is_voter || reports.is_empty()).then_some(own));
        let mut select_median = |get_field: fn(&Feedback) -> u32| {
            let index = reports.len() / 2;
            *reports.select_nth_unstable_by_key(index, get_field).1
        };
        Feedback {
            event_interval_us: select_median(|feedback| feedback.event_interval_us).event_interval_us,
            round_trip: select_median(|feedback| feedback.round_trip.into()).round_trip,
            loss_percent: select_median(|feedback| feedback.loss_percent.into()).loss_percent,
            burst_length: select_median(|feedback| feedback.burst_length.into()).burst_length,
            deficit: 0,
            audible_percent: select_median(|feedback| feedback.audible_percent.into()).audible_percent,
        }
    }

    /// Returns the geometric mean of the voters' reported intervals between events. Unlike medians, it leaves no stable
    /// border between a fast region and a slow one.
    pub fn compute_mean_interval(&self, period: Duration) -> Option<Duration> {
        let reports = self.iter_speakers(self.turn_at, period).filter_map(|neighbor| neighbor.feedback);
        let logarithms = Vec::from_iter(reports.map(|(_, feedback)| f64::from(feedback.event_interval_us.max(1)).ln()));
        let mean = logarithms.iter().copied().reduce(|sum, term| sum + term)? / logarithms.len() as f64;
        Some(Duration::from_micros(mean.exp() as u64))
    }

    /// Iterates over the recent feedback of all neighbors, with or without a vote.
    pub fn iter_feedback(&self, now: Instant, period: Duration) -> impl Iterator<Item = Feedback> {
        let timeout = get_range_timeout(period);
        let reports = self.neighbors.values().filter_map(|neighbor| neighbor.feedback);
        reports.filter(move |&(reported_at, _)| now - reported_at < timeout).map(|(_, feedback)| feedback)
    }
}
