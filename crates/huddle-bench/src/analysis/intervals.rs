//! Throughput and arrival times between the scenario's phases.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{Distribution, GroupAnalysis};

/// The figures of the time from one change of load or churn to the next, over all groups.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct IntervalFigures {
    /// The transfers that were submitted in the interval, per second.
    pub submitted_per_s: f64,
    /// The transfers that became final at both ends in the interval, per second.
    pub final_per_s: f64,
    /// The airtime of the interval's frames in bytes, with their overhead, per second.
    pub airtime_bytes_per_s: f64,
    /// The samples of `latency_ms` that started in the interval.
    pub latency_ms: Distribution,
    /// The samples of `arrival_ms` that started in the interval.
    pub arrival_ms: Distribution,
}

/// Returns the figures of each interval by its start in seconds of load, or none if the load has no phases.
pub(super) fn compute_intervals(groups: &[&GroupAnalysis]) -> BTreeMap<String, IntervalFigures> {
    let Some(boundaries) = groups.first().map(|group| &group.phase_boundaries).filter(|times| times.len() > 2) else {
        return BTreeMap::new();
    };
    let boundaries_us = Vec::from_iter(boundaries.keys().copied());
    let sum_airtime_bytes = |time_us| {
        groups
            .iter()
            .filter_map(|group| group.phase_boundaries.range(..=time_us).next_back())
            .map(|(_, bytes)| bytes)
            .sum::<u64>()
    };
    let compute_interval = |bounds_us: &[u64]| {
        let range_us = bounds_us[0]..bounds_us[1];
        let compute_rate = |count: usize| count as f64 * 1e6 / (range_us.end - range_us.start) as f64;
        let transfers = groups.iter().flat_map(|group| group.transfers.by_id.values());
        let samples = groups.iter().flat_map(|group| &group.transfers.samples);
        let started_samples = samples.clone().filter(|sample| range_us.contains(&sample.submit_us));
        let figures = IntervalFigures {
            submitted_per_s: compute_rate(transfers.filter(|each| range_us.contains(&each.submit_us)).count()),
            final_per_s: compute_rate(samples.filter(|sample| range_us.contains(&sample.end_us)).count()),
            airtime_bytes_per_s: compute_rate(
                (sum_airtime_bytes(range_us.end) - sum_airtime_bytes(range_us.start)) as usize,
            ),
            latency_ms: Distribution::from_samples_where(started_samples.clone(), |sample| sample.is_latency),
            arrival_ms: Distribution::from_samples_where(started_samples, |sample| sample.is_arrival),
        };
        (((range_us.start - boundaries_us[0]) / 1_000_000).to_string(), figures)
    };
    boundaries_us.windows(2).map(compute_interval).collect()
}
