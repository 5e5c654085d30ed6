//! The p99 of one busy group on radios with contention, in shortened scenarios.

use huddle_bench::scenario::Scenario;
use huddle_bench::sim::create_driver;

/// Runs the scenario `text` with `settings`, and asserts that it converges within its limits.
fn assert_limits_hold(text: &str, settings: &[&str]) {
    let settings = Vec::from_iter(settings.iter().map(|setting| setting.parse().unwrap()));
    let report = create_driver(&Scenario::parse(text, &settings).unwrap()).unwrap().run_scenario().unwrap();
    assert!(
        report.findings.violations.is_empty() && report.is_converged && report.missed_limits.is_empty(),
        "{report}"
    );
}

/// Bug 2505.
#[test]
fn group_behind_a_slow_access_point_stays_fast_while_members_return() {
    let settings = ["seed=7710003", "duration_s=55", "fault.0.at_s=10", "fault.0.duration_s=25"];
    assert_limits_hold(include_str!("../../../../scenarios/slow_access_point.toml"), &settings);
}

/// Bug 2506. Real nodes read their sockets in such batches.
#[test]
fn batches_of_datagrams_do_not_slow_a_contended_channel() {
    let settings = ["seed=8820001", "duration_s=20", "group.poll_interval_ms=60", "limits.latency_ms.p99=1500"];
    assert_limits_hold(include_str!("../../../../scenarios/contention.toml"), &settings);
}
