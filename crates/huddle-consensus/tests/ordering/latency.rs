//! Bounds on latency in virtual time, with a period of 200 ms and delays of at most 150 ms.

use crate::support::round_robin::{Workload, measure_latencies};

fn measure_worst_p99_ms(workload: Workload) -> u64 {
    let workload = Workload { voter_count: 40, duration_ms: 15_000, ..workload };
    (0..4).map(|seed| measure_latencies(workload, seed).get_percentile_ms(99)).max().unwrap()
}

/// Two phases take at most one period and two delays. A wrong slot order adds up to another period.
#[test]
fn slot_order_converges_and_follows_drift() {
    assert!(measure_worst_p99_ms(Workload { period_spread_ms: 4, ..Workload::default() }) < 530);
}

/// Three phases take about 620 ms. Rejecting a silent voter's slot in every block would add about 150 ms.
#[test]
fn silent_voter_loses_its_slot() {
    assert!(measure_worst_p99_ms(Workload { silent_count: 1, ..Workload::default() }) < 680);
}

/// The witnesses' votes reject the slot of a voter that has just stopped after about 980 ms.
#[test]
fn slot_of_a_stopped_voter_is_passed() {
    let workload = Workload { silent_count: 6, silence_interval_ms: 1_800, duration_ms: 11_000, ..Workload::default() };
    let max_ms = measure_latencies(workload, 0).get_percentile_ms(100);
    assert!(max_ms < 860, "the longest latency is {max_ms} ms");
}
