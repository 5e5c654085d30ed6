//! How many repair symbols a voter sends, and how far back they reach.

use std::time::Duration;

use crate::wire::{Feedback, Frame};

const MAX_LOSS: f64 = 0.95;
/// Scales the repair symbols beyond those that mean loss needs. Like a queue's backlog, the best surplus grows with the
/// square root of that need (`journal/coded-repair.md`).
const REPAIR_SURPLUS: f64 = 0.8;
/// At high loss many symbols do not help, because their senders lack the same events.
const REPAIR_WASTE: f64 = 0.35;
const FADING_SURPLUS_FACTOR: f64 = 5.5;
/// The usual window and surplus repair a fade of this many events.
const MIN_FADE_EVENTS: f64 = 30.0;
const MIN_REPAIR_RATIO: f64 = 0.02;
const MAX_REPAIR_RATIO: f64 = 12.0;
/// The most symbols per event that the group adds for a neighbor with an unusual loss, and so for a liar.
const MAX_EXTRA_RATIO: f64 = 2.5;
/// A neighbor's loss is unusual if it needs more than this fraction of the symbols that the others get.
const UNUSUAL_NEED_FRACTION: f64 = 0.65;
/// The part of the symbols for such a neighbor that does not help it.
const UNUSUAL_WASTE: f64 = 0.2;
/// A member that hears a smaller fraction of the voters is at least two hops from the others.
const HIDDEN_FRACTION: f64 = 0.55;
const MIN_ONE_HOP_FRACTION: f64 = 0.8;
const ASSUMED_DELIVERY: f64 = 0.8;
/// A receiver that lacks more events takes longer to collect their equations.
const WINDOW_EVENTS_PER_NEEDED_RATIO: f64 = 56.0;
const BASE_WINDOW_EVENTS: f64 = 12.0;
/// At low loss symbols are rare, and a shorter window would hold too few of them.
const MIN_WINDOW_EVENTS: f64 = 28.0;
const MAX_WINDOW_EVENTS: f64 = 480.0;
/// Fades vary in length, so the window is a multiple of the common fade.
const WINDOW_PER_FADE: f64 = 8.0;
/// Jitter reorders frames, and a gap that outlives the window costs a round trip.
const WINDOW_PER_ROUND_TRIP: f64 = 0.6;

/// What one neighbor lacks.
#[derive(Clone, Copy)]
pub(crate) struct Need {
    loss: f64,
    /// The fraction of the voters that would send more symbols for it.
    sender_fraction: f64,
    pub has_hidden_voters: bool,
}

impl Need {
    /// Interprets `feedback` while `active_count` voters create events, of which this node hears `heard_count`.
    pub fn new(feedback: Feedback, active_count: usize, heard_count: usize) -> Self {
        let sender_fraction = (f64::from(feedback.audible_count.max(1)) / active_count as f64).min(1.0);
        // Such a member cannot measure its loss until it follows the group.
        let hidden_loss =
            if sender_fraction < HIDDEN_FRACTION { 1.0 - sender_fraction * ASSUMED_DELIVERY } else { 0.0 };
        let has_hidden_voters = sender_fraction < MIN_ONE_HOP_FRACTION;
        // A liar claims to hear few voters, while all that this node hears would serve it.
        let sender_fraction = sender_fraction.max(heard_count as f64 / active_count as f64).min(1.0);
        Self { loss: feedback.get_loss().max(hidden_loss), sender_fraction, has_hidden_voters }
    }
}

/// The timing and the reports from which a [`RepairRate`] is derived.
pub(crate) struct RepairDemand {
    pub voter_count: u32,
    pub period: Duration,
    pub round_trip: Duration,
    /// A loss that few voters exceed.
    pub common_loss: f64,
    /// A fade that more than a third of the voters have had recently.
    pub common_fade: Duration,
}

/// The symbols per event, and the coding window.
#[derive(Default)]
pub(crate) struct RepairRate {
    pub ratio: f64,
    /// How long an event stays covered without fading.
    pub base_window: Duration,
    pub window: Duration,
}

/// Returns the symbols per event that make up for `loss` on average.
fn compute_needed_ratio(loss: f64) -> f64 {
    loss.min(MAX_LOSS) / (1.0 - loss.min(MAX_LOSS))
}

impl RepairRate {
    /// Serves the common loss, and the highest loss among `needs` that the group can afford.
    pub fn compute(demand: &RepairDemand, needs: impl Iterator<Item = Need>) -> Self {
        let event_interval = demand.period / demand.voter_count;
        let max_window = Frame::MAX_LAG.min(event_interval.mul_f64(MAX_WINDOW_EVENTS));
        let get_window = |loss: f64| {
            let event_count = BASE_WINDOW_EVENTS + WINDOW_EVENTS_PER_NEEDED_RATIO * compute_needed_ratio(loss);
            let window = event_interval.mul_f64(event_count.max(MIN_WINDOW_EVENTS));
            window.max(demand.round_trip.mul_f64(WINDOW_PER_ROUND_TRIP)).min(max_window)
        };
        // Repair data lengthens the period, and its lack costs a round trip.
        let surplus_factor = REPAIR_SURPLUS * demand.round_trip.div_duration_f64(demand.period).max(0.5).cbrt();
        let fade_window = demand.common_fade.mul_f64(WINDOW_PER_FADE).min(max_window);
        // After a fade a receiver stays behind until the surplus has made up for all that it missed.
        let is_fading = demand.common_fade > event_interval.mul_f64(MIN_FADE_EVENTS);
        let needed_ratio = compute_needed_ratio(demand.common_loss);
        let surplus = surplus_factor * needed_ratio.sqrt() * if is_fading { FADING_SURPLUS_FACTOR } else { 1.0 };
        let common_ratio = needed_ratio + REPAIR_WASTE * needed_ratio.powi(2) + surplus;
        let (mut ratio, mut loss) = (common_ratio, demand.common_loss);
        for Need { loss: reported_loss, sender_fraction, .. } in needs {
            let needed_ratio = compute_needed_ratio(reported_loss);
            let reported_ratio = needed_ratio * (1.0 + UNUSUAL_WASTE) + surplus_factor * needed_ratio.sqrt();
            if needed_ratio > UNUSUAL_NEED_FRACTION * common_ratio
                && reported_ratio <= MAX_REPAIR_RATIO
                && (reported_ratio - common_ratio) * sender_fraction <= MAX_EXTRA_RATIO
            {
                (ratio, loss) = (ratio.max(reported_ratio), loss.max(reported_loss));
            }
        }
        let base_window = get_window(loss);
        Self {
            ratio: ratio.clamp(MIN_REPAIR_RATIO, MAX_REPAIR_RATIO),
            base_window,
            window: if is_fading { base_window.max(fade_window) } else { base_window },
        }
    }

    /// Returns whether a receiver with `loss` needs a large part of the symbols.
    pub fn is_needed_by(&self, loss: f64) -> bool {
        compute_needed_ratio(loss) > UNUSUAL_NEED_FRACTION * self.ratio.min(1.0)
    }
}
