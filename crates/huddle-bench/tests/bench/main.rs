//! Tests of the scenario runner, the checker and the attacks.

mod attacks;
mod checker;
mod command;
mod customers;
mod driver;
mod figures;
mod history;
mod intruders;
mod scenario;
mod site;

use huddle_bench::report::Report;
use huddle_bench::scenario::Scenario;

/// Five members that make 20 transfers a second for 10 seconds.
const SMALL_SCENARIO: &str = "name = 'test'\nduration_s = 10\n[group]\nmembers = 5\n[load]\ntransfers_per_s = 20\n";

fn parse_scenario(overrides: &[&str]) -> anyhow::Result<Scenario> {
    let overrides: Result<Vec<_>, _> = overrides.iter().map(|text| text.parse()).collect();
    Scenario::parse(SMALL_SCENARIO, &overrides?)
}

#[track_caller]
fn assert_clean(report: &Report) {
    assert!(report.is_clean() && report.findings.transfers.pending == 0, "{report}");
}

/// Simulates [`SMALL_SCENARIO`] with `overrides`, and asserts that it converges without a violation.
#[track_caller]
fn simulate_scenario(overrides: &[&str]) -> Report {
    let report = huddle_bench::sim::run_scenario(&parse_scenario(overrides).unwrap()).unwrap();
    assert_clean(&report);
    report
}
