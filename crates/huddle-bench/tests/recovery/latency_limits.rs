//! Scenarios whose latency limits are narrow, on 16 seeds each.

use huddle_bench::scenario::Scenario;
use huddle_bench::sim::create_driver;

const KITTY: &str = include_str!("../../../../scenarios/kitty.toml");
const WALK_UP: &str = include_str!("../../../../scenarios/walk_up.toml");

/// Runs the scenario `text` on every seed. Only a missed limit among `limit_keys` is the expected failure.
fn assert_scenario_holds(text: &str, limit_keys: &[&str]) {
    let misses_limit = |&seed: &u64| {
        let scenario = Scenario { seed, ..Scenario::parse(text, &[]).unwrap() };
        let report = create_driver(&scenario).unwrap().run_scenario().unwrap();
        assert!(report.is_clean(), "{report}");
        assert!(report.missed_limits.iter().all(|missed| limit_keys.contains(&missed.key.as_str())), "{report}");
        !report.missed_limits.is_empty()
    };
    let missed_seeds = Vec::from_iter((1..=16).filter(misses_limit));
    assert!(missed_seeds.is_empty(), "bug 602: seeds {missed_seeds:?} miss a limit among {limit_keys:?}");
}

#[test]
#[should_panic(expected = "bug 602")]
fn kitty_meets_its_latency_limit() {
    assert_scenario_holds(KITTY, &["latency_ms.p99"]);
}

#[test]
fn walk_up_meets_its_latency_and_arrival_limits() {
    assert_scenario_holds(WALK_UP, &[]);
}

#[test]
#[should_panic(expected = "bug 602")]
fn walk_up_with_ledgers_meets_its_latency_and_arrival_limits() {
    let text = WALK_UP.replace("[group]", "[group]\nhas_full_customers = true");
    assert_scenario_holds(&text, &["latency_ms.p99", "arrival_ms.p99"]);
}
