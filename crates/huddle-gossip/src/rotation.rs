//! Keeps the turns of a shared channel evenly spaced and in roster order, and decides when they come faster.

use std::f64::consts::TAU;
use std::time::Duration;

use huddle_types::{Instant, VoterId};

use crate::pool::Table;

/// Older turns say little about the present phase, because the period changes.
const MAX_TURN_AGE_PERIODS: f64 = 2.0;
const INVERSE_GOLDEN_RATIO: f64 = 0.618_034;
/// Makes three message phases take about as long as two otherwise do (`journal/peak-latency.md`).
const SPEEDUP: f64 = 0.12;
/// How long the group takes to repay the airtime of faster turns.
const REPAYMENT_TIME: Duration = Duration::from_secs(24);
/// An idle interval repays no more than one of this length.
const MAX_UPDATE_INTERVAL: Duration = Duration::from_secs(1);

/// Returns the fraction of `period` by which `own_voter`, whose frame arrives at `arrival`, should delay its turns.
///
/// Over several hops the roster order follows the distance from the founder, and a member would hear all its neighbors
/// within a small part of the period. If `is_interleaved`, consecutive voters are far apart instead.
pub(crate) fn compute_phase_error(
    table: &Table,
    own_voter: VoterId,
    arrival: Instant,
    period: Duration,
    is_interleaved: bool,
) -> f64 {
    let voters = table.get_voters();
    let own_index = voters.partition_point(|&voter| voter < own_voter);
    let spacing = if is_interleaved { INVERSE_GOLDEN_RATIO } else { (voters.len() as f64).recip() };
    let errors = voters.iter().enumerate().filter(|&(index, _)| index != own_index).filter_map(|(index, &voter)| {
        let distance = (arrival - table.get_chain(voter)?.direct_at?).div_duration_f64(period);
        (distance < MAX_TURN_AGE_PERIODS).then_some((own_index as f64 - index as f64) * spacing - distance)
    });
    let (sine, cosine) =
        errors.map(|error| (TAU * error).sin_cos()).fold((0.0, 0.0), |sum, term| (sum.0 + term.0, sum.1 + term.1));
    sine.atan2(cosine) / TAU
}

/// Moves airtime to the times at which a voter is silent, because ordering then needs one more message phase.
#[derive(Default)]
pub(crate) struct Boost {
    speedup: f64,
    mean_speedup: f64,
    updated_at: Instant,
}

impl Boost {
    /// Returns whether the speedup has changed.
    pub fn update_speedup(&mut self, now: Instant, has_silent_voter: bool) -> bool {
        // A frame that is read again keeps the time of its arrival.
        if now < self.updated_at {
            return false;
        }
        let weight = (now - self.updated_at).min(MAX_UPDATE_INTERVAL).div_duration_f64(REPAYMENT_TIME);
        self.mean_speedup += weight * (self.speedup - self.mean_speedup);
        self.updated_at = now;
        let speedup = if has_silent_voter { SPEEDUP } else { 0.0 };
        std::mem::replace(&mut self.speedup, speedup) != speedup
    }

    /// Returns the factor for the period. The mean of its inverse is about 1.
    pub fn get_period_factor(&self) -> f64 {
        (1.0 + self.mean_speedup) / (1.0 + self.speedup)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lasting_speedup_is_repaid_and_a_replayed_frame_does_not_end_it() {
        let mut boost = Boost::default();
        assert!(boost.update_speedup(Instant(0), true));
        assert!(boost.get_period_factor() < 0.9);
        for second in 1..200 {
            assert!(!boost.update_speedup(Instant(second * 1_000_000), true));
        }
        assert!(!boost.update_speedup(Instant(0), false));
        assert!((0.999..=1.0).contains(&boost.get_period_factor()));
    }
}
