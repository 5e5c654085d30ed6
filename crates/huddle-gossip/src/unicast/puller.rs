//! The receiving side of relaying: when a node pulls, and from which neighbor.

use std::time::Duration;

use huddle_types::{Instant, PeerId};
use rand::seq::IndexedRandom;
use rand::{Rng, RngExt};

/// A node pulls at the full rate for this many round trips after its last new event.
const ACTIVE_ROUND_TRIPS: u32 = 8;
/// After that, a node that waits for an ordering pulls at this fraction of the time since that event.
const BACKOFF_RATIO: f64 = 0.25;
const MAX_BACKOFF_INTERVAL: Duration = Duration::from_secs(1);
/// A source is replaced after this many pulls without a new event.
const MAX_EMPTY_PULLS: u32 = 2;
/// It is also replaced with this probability at each pull, because it may be slow.
const ROTATION_PROBABILITY: f64 = 0.125;

#[derive(Default)]
pub(super) struct Puller {
    /// The neighbor of the last pull.
    pub source: Option<PeerId>,
    empty_count: u32,
    /// When the last pull fits within the airtime for pulls.
    allowed_at: Instant,
    sent_at: Instant,
    /// When a new event last verified.
    progress_at: Option<Instant>,
}

impl Puller {
    pub fn record_progress(&mut self, now: Instant) {
        (self.progress_at, self.empty_count) = (Some(now), 0);
    }

    pub fn get_progress_time(&self) -> Instant {
        self.progress_at.unwrap_or_default()
    }

    /// Returns when the next pull is due. Without new events only a node that `is_persistent` keeps pulling.
    pub fn get_due_time(&self, round_trip: Duration, is_persistent: bool) -> Option<Instant> {
        let progress_at = self.get_progress_time();
        if self.progress_at.is_some() && self.allowed_at <= progress_at + ACTIVE_ROUND_TRIPS * round_trip {
            return Some(self.allowed_at);
        }
        let backoff = (self.sent_at - progress_at).mul_f64(BACKOFF_RATIO).min(MAX_BACKOFF_INTERVAL);
        is_persistent.then_some(self.allowed_at.max(self.sent_at + backoff))
    }

    /// Returns when pulls count as failing, unless an event arrives until then.
    pub fn get_stall_time(&self, round_trip: Duration) -> Instant {
        self.get_progress_time() + (self.allowed_at - self.sent_at).max(round_trip) * (MAX_EMPTY_PULLS + 2)
    }

    /// Returns the present source for as long as it supplies events, and otherwise draws one from `candidates`.
    pub fn select_source(&mut self, candidates: &[PeerId], rng: &mut impl Rng) -> Option<PeerId> {
        if self.source.is_none() || self.empty_count >= MAX_EMPTY_PULLS || rng.random_bool(ROTATION_PROBABILITY) {
            (self.source, self.empty_count) = (candidates.choose(rng).copied(), 0);
        }
        self.source
    }

    /// Returns the candidate after the last source. `candidates` are sorted.
    pub fn rotate_source(&mut self, candidates: &[PeerId]) -> Option<PeerId> {
        self.source = candidates.iter().find(|&&peer| Some(peer) > self.source).or(candidates.first()).copied();
        self.source
    }

    pub fn record_sent(&mut self, now: Instant, interval: Duration) {
        (self.sent_at, self.allowed_at) = (now, now + interval);
        self.empty_count = self.empty_count.saturating_add(1);
    }
}
