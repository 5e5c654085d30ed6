//! Limits on latency and false suspensions, derived from a scenario's size, rate and loss.
//!
//! They apply to groups on one broadcast hop that always have a quorum. The model is independent of the nodes' estimates.

use std::collections::BTreeMap;

use huddle_radio::RadioConfig;

use crate::scenario::{Behavior, Scenario};

/// The fraction of the channel that turns and entries may use.
const USABLE_FRACTION: f64 = 0.68;
/// What one flooder offers. Together they leave at least half of the usable airtime.
const FLOODER_FRACTION: f64 = 0.1;
/// A signed event without entries, and its part of a turn's feedback.
const EVENT_BYTES: f64 = 150.0;
const TRANSFER_BYTES: f64 = 16.0;
/// A customer's request, its copy in an event, and the shares of its result.
const SALE_BYTES: f64 = 1000.0;
/// The fraction of the frames that collide under contention, while probes or a sync accompany the turns.
const CONTENTION_LOSS: f64 = 0.04;
/// A payment waits for its turn, three phases, and two voting rounds of two steps each if the votes split.
const STEP_COUNT: f64 = 8.0;
/// A voter is reported once it has missed this time and this many turns.
const SILENCE_TIMEOUT_S: f64 = 0.72;
const SILENT_TURN_COUNT: f64 = 3.0;
/// The probability that chance alone exceeds the limit on false suspensions in one run.
const FALSE_ALARM_PROBABILITY: f64 = 1e-4;

/// Returns the `[limits]` of `scenario`.
pub fn derive_limits(scenario: &Scenario) -> BTreeMap<String, f64> {
    let radio = &scenario.radio;
    let shared_loss = radio.loss * radio.collision_ratio + if radio.contention { CONTENTION_LOSS } else { 0.0 };
    let delivery_ratio = (1.0 - radio.loss) * (1.0 - if radio.contention { CONTENTION_LOSS } else { 0.0 });
    let (voter_count, period_s) = estimate_turns(scenario, delivery_ratio);
    let missed_turn_count = (SILENCE_TIMEOUT_S / period_s).ceil().max(SILENT_TURN_COUNT);
    let silence_count = voter_count * scenario.duration_s / period_s * shared_loss.powf(missed_turn_count);
    BTreeMap::from([
        ("latency_ms.p99".to_owned(), (1000.0 * compute_latency_limit_s(scenario, period_s, delivery_ratio)).ceil()),
        ("false_suspension_count".to_owned(), compute_poisson_limit(silence_count)),
    ])
}

/// Returns the number of voters on the channel, and the time in which each can take one turn.
fn estimate_turns(scenario: &Scenario, delivery_ratio: f64) -> (f64, f64) {
    let (mut voter_count, mut entry_bytes_per_s) = (0.0, 0.0);
    for Scenario { group, load, .. } in scenario.list_group_kinds() {
        let entry_bytes = if group.staff_count > 0 { SALE_BYTES } else { TRANSFER_BYTES };
        voter_count += (group.count * group.count_replicas()) as f64;
        entry_bytes_per_s += group.count as f64 * load.transfers_per_s * entry_bytes / delivery_ratio;
    }
    let is_flood = |behavior| matches!(behavior, Behavior::Flood | Behavior::ValidFlood | Behavior::ForkBomb);
    let floods = scenario.byzantine.iter().filter(|attack| is_flood(attack.behavior));
    let flood_fraction = FLOODER_FRACTION * floods.map(|attack| attack.count as f64).sum::<f64>();
    let channel_bytes_per_s = scenario.radio.bitrate_bps as f64 / 8.0;
    let usable_bytes_per_s = USABLE_FRACTION * channel_bytes_per_s;
    let turn_bytes_per_s =
        (usable_bytes_per_s - flood_fraction * channel_bytes_per_s - entry_bytes_per_s).max(usable_bytes_per_s / 2.0);
    let turn_bytes = scenario.radio.frame_overhead_bytes as f64 + EVENT_BYTES / delivery_ratio;
    (voter_count, voter_count * turn_bytes / turn_bytes_per_s)
}

/// A step is one turn, its delivery and its commit. One payment in 100 also needs so many round trips of repair that all
/// but the last fail, and each of those can wait for the end of a fade.
fn compute_latency_limit_s(scenario: &Scenario, period_s: f64, delivery_ratio: f64) -> f64 {
    let RadioConfig { latency_ms, jitter_ms, loss_burst_ms, .. } = scenario.radio;
    let step_s = period_s + (latency_ms + jitter_ms + scenario.group.sync_ms as f64) / 1000.0;
    let round_trip_count = 0.01_f64.log(1.0 - delivery_ratio.powi(2)).ceil();
    STEP_COUNT * step_s + round_trip_count * (2.0 * step_s + loss_burst_ms / 1000.0)
}

/// Returns the least count that a Poisson variable with `mean` exceeds with at most [`FALSE_ALARM_PROBABILITY`].
fn compute_poisson_limit(mean: f64) -> f64 {
    let (mut count, mut probability) = (0.0, (-mean).exp());
    let mut tail_probability = 1.0 - probability;
    while tail_probability > FALSE_ALARM_PROBABILITY && probability > 0.0 {
        count += 1.0;
        probability *= mean / count;
        tail_probability -= probability;
    }
    count
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn poisson_limits_match_a_table() {
        assert_eq!([0.0, 1e-5, 0.01, 1.0, 10.0].map(compute_poisson_limit), [0.0, 0.0, 1.0, 6.0, 24.0]);
    }

    /// The simulator measures a period of 270 ms in this scenario.
    #[test]
    fn model_matches_the_period_of_80_members_at_peak_load() {
        let scenario = Scenario::parse("name = 'test'\nduration_s = 20\ngroup.members = 80", &[]).unwrap();
        let (voter_count, period_s) = estimate_turns(&scenario, 0.8);
        assert!(voter_count == 80.0 && (0.25..0.29).contains(&period_s), "period_s is {period_s}");
        assert_eq!(derive_limits(&scenario)["false_suspension_count"], 0.0);
    }
}
