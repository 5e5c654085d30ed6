//! Scenarios that hold except for one latency limit, and so are not in `scenarios/holding.txt`.

use huddle_bench::scenario::Scenario;
use huddle_bench::sim::create_driver;

const KITTY: &str = include_str!("../../../../scenarios/kitty.toml");
const WALK_UP: &str = include_str!("../../../../scenarios/walk_up.toml");

/// Runs the scenario `text` on each seed until one fails. Only a missed `limit_key` is the expected failure.
fn assert_scenario_holds(text: &str, limit_key: &str) {
    for seed in 1..=16 {
        let scenario = Scenario { seed, ..Scenario::parse(text, &[]).unwrap() };
        let report = create_driver(&scenario).unwrap().run_scenario().unwrap();
        assert!(report.is_clean(), "{report}");
        assert!(report.missed_limits.iter().all(|missed| missed.key == limit_key), "{report}");
        assert!(report.missed_limits.is_empty(), "bug 602: {report}");
    }
}

#[test]
#[should_panic(expected = "bug 602")]
fn kitty_meets_its_latency_limit() {
    assert_scenario_holds(KITTY, "latency_ms.p99");
}

#[test]
#[should_panic(expected = "bug 602")]
fn walk_up_meets_its_arrival_limit() {
    assert_scenario_holds(WALK_UP, "arrival_ms.p99");
}
