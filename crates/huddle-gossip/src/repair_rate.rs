//! Derives the symbols per event and the coding window from what the members in range report.
//!
//! A receiver that loses the fraction `l` of all frames needs `l / (1 - l)` symbols per event to keep up. It stays behind
//! after a loss until a surplus has made up for it, and the surplus lengthens the period. `journal/coded-repair.md` has the
//! measurements behind the factors.

use std::time::Duration;

use crate::wire::Feedback;

const MAX_LOSS: f64 = 0.95;
/// The surplus per square root of the needed symbols, if losses are independent and the period is one round trip.
const SURPLUS_FACTOR: f64 = 0.9;
/// Bursts of this length double the square of the surplus.
const BURST_LENGTH_SCALE: f64 = 1.0;
/// The most symbols per event that the group adds for one neighbor, and so for a liar.
const MAX_EXTRA_RATIO: f64 = 2.5;
/// Such a neighbor gets this multiple of the symbols that it needs. It waits longer than the others, who wait for its symbols.
const WEAK_MEMBER_FACTOR: f64 = 1.38;
/// The window in events: the least, and the growth per needed symbol and per event of a burst.
const MIN_WINDOW_EVENTS: f64 = 28.0;
const WINDOW_EVENTS_PER_NEEDED_RATIO: f64 = 100.0;
const WINDOW_EVENTS_PER_BURST_LENGTH: f64 = 12.0;
const MAX_WINDOW_EVENTS: f64 = 480.0;
/// Jitter reorders frames, and a gap that outlives the window costs a round trip.
const WINDOW_PER_ROUND_TRIP: f64 = 0.6;

#[derive(Default)]
pub(crate) struct RepairRate {
    /// Symbols per event.
    pub ratio: f64,
    /// What the typical voter needs of those.
    typical_ratio: f64,
    /// How long an event stays covered.
    pub window: Duration,
}

fn compute_needed_ratio(feedback: &Feedback) -> f64 {
    let loss = (1.0 - feedback.get_audible_fraction() * (1.0 - feedback.get_loss())).min(MAX_LOSS);
    loss / (1.0 - loss)
}

impl RepairRate {
    /// The longest window.
    pub const MAX_WINDOW: Duration = Duration::from_secs(4);

    /// Returns whether the member with `feedback` needs more symbols than the voters send for themselves.
    pub fn is_insufficient_for(&self, feedback: &Feedback) -> bool {
        WEAK_MEMBER_FACTOR * compute_needed_ratio(feedback) > self.typical_ratio
    }

    /// Serves the `typical` voter at the least latency, and each of `neighbors` if the group can afford that. This node
    /// hears `audible_fraction` of the voters.
    pub fn compute(
        typical: &Feedback,
        neighbors: impl Iterator<Item = Feedback>,
        audible_fraction: f64,
        round_trips_per_period: f64,
        round_trip: Duration,
    ) -> Self {
        let (needed_ratio, burst_length) = (compute_needed_ratio(typical), f64::from(typical.burst_length));
        // Independent losses form bursts too, which the needed ratio already allows for.
        let fade_length =
            (burst_length - 1.0 - 4.0 * typical.get_loss() / (1.0 - typical.get_loss().min(MAX_LOSS))).max(0.0);
        let variance = needed_ratio * (1.0 + fade_length / BURST_LENGTH_SCALE);
        let typical_ratio = needed_ratio + SURPLUS_FACTOR * variance.sqrt() / round_trips_per_period.min(2.0).cbrt();
        let is_affordable = |feedback: &Feedback| {
            // Only the voters in its range serve a neighbor. A liar claims that those are few.
            let sender_fraction = feedback.get_audible_fraction().max(audible_fraction);
            (WEAK_MEMBER_FACTOR * compute_needed_ratio(feedback) - typical_ratio) * sender_fraction <= MAX_EXTRA_RATIO
        };
        let highest_ratio =
            neighbors.filter(is_affordable).map(|feedback| compute_needed_ratio(&feedback)).fold(0.0, f64::max);
        let ratio = typical_ratio.max(WEAK_MEMBER_FACTOR * highest_ratio);
        let served_ratio = if ratio > typical_ratio { highest_ratio } else { needed_ratio };
        let event_count = WINDOW_EVENTS_PER_NEEDED_RATIO * served_ratio + WINDOW_EVENTS_PER_BURST_LENGTH * fade_length;
        let window = typical.get_event_interval().mul_f64(event_count.clamp(MIN_WINDOW_EVENTS, MAX_WINDOW_EVENTS));
        Self {
            ratio,
            typical_ratio,
            window: window.max(round_trip.mul_f64(WINDOW_PER_ROUND_TRIP)).min(Self::MAX_WINDOW),
        }
    }
}
