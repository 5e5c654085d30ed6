//! Bugs that a scenario's p99 shows.

use huddle_bench::scenario::Scenario;
use huddle_bench::sim::create_driver;

fn assert_p99_below(bug_name: &str, text: &str, seed: u64, max_duration_s: f64, limit_ms: f64) {
    let scenario = Scenario::parse(text, &[]).unwrap();
    let scenario = Scenario { seed, duration_s: scenario.duration_s.min(max_duration_s), ..scenario };
    let report = create_driver(&scenario).unwrap().run_scenario().unwrap();
    assert!(report.findings.violations.is_empty(), "{report}");
    let p99_ms = report.findings.latency_ms.p99;
    assert!(p99_ms < limit_ms, "{bug_name}: the p99 is {p99_ms} ms, and the limit is {limit_ms} ms");
}

#[test]
fn quiet_groups_stay_fast_on_a_channel_without_collisions() {
    assert_p99_below("bug 1593", include_str!("../../../../scenarios/campsite.toml"), 1, 90.0, 3000.0);
}

/// The limit is twice the p99 from before the bug.
#[test]
fn flood_by_a_third_of_the_voters_delays_payments_by_under_40_s() {
    assert_p99_below("bug 1594", include_str!("../../../../scenarios/flood.toml"), 27_182_001, 60.0, 40_000.0);
}
