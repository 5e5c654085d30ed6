//! Groups on `shared_unicast` whose events pass through a hub. Each bug shows on some seeds, so each test runs a range of them.

use std::sync::LazyLock;

use huddle_bench::report::Report;
use huddle_bench::scenario::Scenario;
use huddle_bench::sim::run_scenario;
use rayon::prelude::*;

use crate::find_first_seed;

/// Simulates twelve members with the further scenario keys in `settings`, and asserts that they converge with nothing pending.
fn run_hub_scenario(settings: &str, seed: u64) -> Report {
    let text = format!("name = 'hub'\nseed = {seed}\ngroup.members = 12\nradio.medium = 'shared_unicast'\n{settings}");
    let report = run_scenario(&Scenario::parse(&text, &[]).unwrap()).unwrap();
    assert!(crate::is_successful(&report), "{report}");
    report
}

/// The seeds, of 64, on which four joiners at 250 kbit/s do not all vote 60 s after the load. They must after 180 s.
static SLOW_JOIN_SEEDS: LazyLock<Vec<u64>> = LazyLock::new(|| {
    let settings = "duration_s = 10\ndrain_s = 180\nload.transfers_per_s = 30\nradio.bitrate_bps = 250000\n\
                    fault = [{at_s = 1, kind = 'join', count = 4}]";
    (1..65).into_par_iter().filter(|&seed| run_hub_scenario(settings, seed).drain_ms > 60_000.0).collect()
});

#[test]
fn joiners_of_a_slow_shared_channel_vote_within_60_s_on_most_seeds() {
    assert!(SLOW_JOIN_SEEDS.len() <= 14, "{:?}", *SLOW_JOIN_SEEDS);
}

#[test]
#[should_panic(expected = "bug 1176")]
fn joiners_of_a_slow_shared_channel_vote_within_60_s() {
    assert!(SLOW_JOIN_SEEDS.is_empty(), "bug 1176: no convergence 60 s after the load on seeds {:?}", *SLOW_JOIN_SEEDS);
}

/// Simulates a group that is idle before most payments.
fn run_idle_group(seed: u64) -> Report {
    run_hub_scenario("duration_s = 90\nload.transfers_per_s = 0.1", seed)
}

/// Bug 3182.
#[test]
fn hub_notifies_idle_voters_of_a_payment() {
    for seed in 1..=3 {
        let report = run_idle_group(seed);
        assert!(report.findings.latency_ms.p99 < 10_000.0, "{report}");
    }
}

/// Bug 3182.
#[test]
fn present_voters_behind_a_hub_are_seldom_suspended() {
    let reports = (1..33).into_par_iter().map(run_idle_group);
    let suspension_count: u64 = reports.map(|report| report.findings.false_suspension_count as u64).sum();
    assert!(suspension_count <= 7, "{suspension_count} present voters were suspended in 32 runs");
}

#[test]
#[should_panic(expected = "bug 3182")]
fn no_present_voter_behind_a_hub_is_suspended() {
    let seed = find_first_seed(1..161, |seed| run_idle_group(seed).findings.false_suspension_count > 0);
    assert_eq!(seed, None, "bug 3182: a present voter was suspended");
}
