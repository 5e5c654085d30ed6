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

/// The limit is that of the arrivals in `failure_at_peak`.
#[test]
#[should_panic(expected = "bug 3240")]
fn paused_members_catch_up_within_4_s_on_a_fast_lossy_channel() {
    let text = r#"
        name = "fast_channel_pauses"
        duration_s = 18
        drain_s = 20
        fault = [{ at_s = 1, kind = "pause", count = 12, spread_s = 6, duration_s = 1.5 }]
        group = { members = 80 }
        radio = { contention = true, bitrate_bps = 6000000, loss = 0.37 }
        neighbor = [{ group = { count = 1, members = 24 }, load = { transfers_per_s = 20 } }]
    "#;
    for seed in 1..=3 {
        let scenario = Scenario { seed, ..Scenario::parse(text, &[]).unwrap() };
        let report = create_driver(&scenario).unwrap().run_scenario().unwrap();
        assert!(report.findings.violations.is_empty() && report.is_converged, "{report}");
        let max_ms = report.findings.arrival_ms.max;
        assert!(max_ms < 4000.0, "bug 3240: the slowest arrival of seed {seed} took {max_ms} ms");
    }
}
