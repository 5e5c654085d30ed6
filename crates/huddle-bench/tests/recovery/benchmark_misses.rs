//! Bugs that a scenario's p99 shows.

use std::sync::LazyLock;

use huddle_bench::scenario::Scenario;
use huddle_bench::sim::create_driver;

/// The p99 of seed 27182001, which two tests need.
static FLOOD_P99_MS: LazyLock<f64> = LazyLock::new(|| measure_flood_p99_ms(27_182_001));

fn measure_p99_ms(text: &str, seed: u64, max_duration_s: f64) -> f64 {
    let scenario = Scenario::parse(text, &[]).unwrap();
    let scenario = Scenario { seed, duration_s: scenario.duration_s.min(max_duration_s), ..scenario };
    let report = create_driver(&scenario).unwrap().run_scenario().unwrap();
    assert!(report.findings.violations.is_empty(), "{report}");
    report.findings.latency_ms.p99
}

fn measure_flood_p99_ms(seed: u64) -> f64 {
    measure_p99_ms(include_str!("../../../../scenarios/flood.toml"), seed, 60.0)
}

/// Bug 1593.
#[test]
fn quiet_groups_stay_fast_on_a_channel_without_collisions() {
    let p99_ms = measure_p99_ms(include_str!("../../../../scenarios/campsite.toml"), 1, 90.0);
    assert!(p99_ms < 3000.0, "the p99 is {p99_ms} ms");
}

/// Bug 1594. The limit is twice the p99 from before the bug.
#[test]
fn flood_by_a_third_of_the_voters_delays_payments_by_under_40_s() {
    assert!(*FLOOD_P99_MS < 40_000.0, "the p99 is {} ms", *FLOOD_P99_MS);
}

/// The limit is that of the scenario. Most seeds miss it, and the test stops at the first.
#[test]
#[should_panic(expected = "bug 1594")]
fn flood_by_a_third_of_the_voters_delays_payments_by_under_10_s() {
    for p99_ms in [*FLOOD_P99_MS].into_iter().chain((27_182_002..27_182_009).map(measure_flood_p99_ms)) {
        assert!(p99_ms < 40_000.0, "the group has collapsed: the p99 is {p99_ms} ms");
        assert!(p99_ms <= 10_000.0, "bug 1594: the p99 is {p99_ms} ms");
    }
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
