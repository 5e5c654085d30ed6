//! A fixed-seed sweep of the campaign, and its commands.

use std::collections::BTreeSet;
use std::process::Command;

use clap::ValueEnum;
use huddle_bench::campaign::{FailureKind, Family, Summary, generate_scenario, run_trial};
use huddle_bench::scenario::{Behavior, FaultKind, Scenario};
use huddle_radio::RadioConfig;
use rayon::prelude::*;

const FAULT_KIND_COUNT: usize = 12;

/// Runs `scenarios` in parallel.
fn run_trials(scenarios: impl Iterator<Item = Scenario> + Send) -> Summary {
    let trials: Vec<Summary> = scenarios.par_bridge().map(|scenario| run_trial(&scenario)).collect();
    let mut summary = Summary::default();
    trials.into_iter().for_each(|trial| summary.merge(trial).unwrap());
    summary
}

/// Like [`run_trials`], and asserts that none fails.
fn run_sweep(scenarios: impl Iterator<Item = Scenario> + Send) -> Summary {
    let summary = run_trials(scenarios);
    assert!(summary.failures.is_empty(), "{:#?}", summary.failures);
    summary
}

#[test]
fn a_random_scenario_of_80_members_keeps_every_promise_and_converges() {
    run_sweep(std::iter::once(generate_scenario(0, Some(80))));
}

/// The scenario has 13 members that forge catch-up data. A violation or a stuck run fails the test with another message.
#[test]
fn a_random_scenario_of_40_members_keeps_every_promise_and_converges() {
    let Summary { failures, .. } = run_trial(&generate_scenario(1, Some(40)));
    assert!(failures.iter().all(|failure| failure.kind == FailureKind::Slow), "{failures:#?}");
    assert!(failures.is_empty(), "bug 426: {failures:#?}");
}

#[test]
fn random_faults_of_24_to_80_honest_members_on_the_default_radio_converge() {
    run_sweep((0..).zip([80, 40, 56, 32, 24]).map(|(seed, member_count)| Scenario {
        radio: RadioConfig::default(),
        byzantine: Vec::new(),
        scheduler: None,
        ..generate_scenario(seed, Some(member_count))
    }));
}

#[test]
fn random_scenarios_of_1_to_20_members_keep_every_promise_and_converge() {
    let member_counts = [20].into_iter().chain((1..=12).cycle().take(48));
    let summary = run_sweep((2..).zip(member_counts).map(|(seed, count)| generate_scenario(seed, Some(count))));
    assert_eq!(summary.counts.keys().filter(|name| name.starts_with("fault.")).count(), FAULT_KIND_COUNT, "{summary}");
    for name in ["transfers.applied", "forkers.exposed", "quorum_recoveries", "suspensions", "audited_entries"] {
        assert!(summary.counts.contains_key(name), "{name} is 0: {summary}");
    }
}

/// Some of these runs miss their derived limits (bug 1361), so only violations and stuck runs fail the test.
#[test]
fn random_mixes_and_stalls_keep_every_promise_and_converge() {
    let mixes = (0..8).map(|seed| Family::Mix.generate_scenario(seed, Some(4 + seed as usize)));
    let stalls = (8..32).map(|seed| Family::Stall.generate_scenario(seed, Some(2 + seed as usize % 10)));
    let summary = run_trials(mixes.chain(stalls));
    assert!(summary.failures.iter().all(|failure| failure.kind == FailureKind::Slow), "{:#?}", summary.failures);
    for name in ["contention", "neighbors", "stalls", "runs_with_limits", "audited_receipts", "fault.sleep"] {
        assert!(summary.counts.contains_key(name), "{name} is 0: {summary}");
    }
}

#[test]
#[should_panic(expected = "bug 1361")]
fn random_mixes_meet_their_derived_limits() {
    let Summary { failures, .. } = run_trials((0..24).map(|seed| Family::Mix.generate_scenario(seed, Some(7))));
    assert!(failures.iter().all(|failure| failure.kind == FailureKind::Slow), "{failures:#?}");
    assert!(failures.is_empty(), "bug 1361: {failures:#?}");
}

#[test]
fn generated_scenarios_replay_from_their_files_and_end_healed() {
    let scenarios = Vec::from_iter((0..5000).map(|seed| generate_scenario(seed, None)));
    let others = Vec::from_iter((0..2000).map(|seed| Family::from_seed(seed).generate_scenario(seed, None)));
    for scenario in scenarios.iter().chain(&others) {
        assert_eq!(Scenario::parse(&toml::to_string(scenario).unwrap(), &[]).unwrap(), *scenario);
        for fault in &scenario.faults {
            assert!(fault.at_s + fault.spread_s + fault.duration_s.unwrap_or(0.0) < scenario.duration_s);
            assert!(
                fault.duration_s.is_some()
                    || matches!(fault.kind, FaultKind::Join | FaultKind::Leave | FaultKind::Kill)
            );
        }
    }
    let large_count = scenarios.iter().filter(|scenario| scenario.group.members >= 30).count();
    assert!((1150..1350).contains(&large_count), "{large_count} of 5000 scenarios have 30 members or more");
    let attacks = scenarios.iter().flat_map(|scenario| &scenario.byzantine);
    assert_eq!(
        BTreeSet::from_iter(attacks.map(|attack| attack.behavior as u8)).len(),
        Behavior::value_variants().len()
    );
}

#[test]
fn a_member_resumes_in_an_idle_group_with_one_broken_chain() {
    run_sweep([Scenario::parse(include_str!("broken_chain_in_idle_group.toml"), &[]).unwrap()].into_iter());
}

#[test]
fn a_run_is_slow_if_it_converges_late_and_stuck_if_it_never_does() {
    let cases = [
        ("fault = [{at_s = 1, kind = 'pause', count = 2, duration_s = 60}]", None),
        ("fault = [{at_s = 1, kind = 'pause', count = 2, duration_s = 100}]", Some(FailureKind::Slow)),
        ("fault = [{at_s = 1, count = 2}]", Some(FailureKind::Stuck)),
        ("limits = {'latency_ms.p99' = 10}", Some(FailureKind::Slow)),
        ("radio.loss = 1", Some(FailureKind::Stuck)),
    ];
    for (setting, expected) in cases {
        let text = format!("name = 'test'\nduration_s = 2\ndrain_s = 200\ngroup.members = 4\n{setting}");
        let summary = run_trial(&Scenario::parse(&text, &[]).unwrap());
        assert_eq!(summary.failures.first().map(|failure| failure.kind), expected, "{setting}: {summary}");
    }
}

#[test]
fn merged_results_equal_one_campaign_and_may_not_overlap() {
    let directory = tempfile::tempdir().unwrap();
    let run_command = |arguments: &str| {
        let mut command = Command::new(env!("CARGO_BIN_EXE_huddle-bench"));
        command.current_dir(&directory).args(arguments.split(' ')).output().unwrap()
    };
    let whole = run_command("campaign --members 1 --seeds 0..4 --output whole");
    assert!(
        String::from_utf8_lossy(&whole.stdout).ends_with("runs=4 violations=0 stuck=0 slow=0 errors=0\n"),
        "{whole:?}"
    );
    run_command("campaign --members 1 --seeds 0..1 --output first");
    run_command("campaign --members 1 --seeds 1..4 --output second --threads 1");
    assert_eq!(run_command("merge-campaigns second/campaign.json first/campaign.json").stdout, whole.stdout);

    let overlap = run_command("merge-campaigns whole/campaign.json second/campaign.json");
    assert_eq!(overlap.status.code(), Some(2));
    assert!(String::from_utf8_lossy(&overlap.stderr).contains("seed 1 occurs in two results"), "{overlap:?}");
}

#[test]
fn scenario_7200394_converges() {
    let scenario = Scenario::parse(include_str!("../../../../scenarios/stuck/7200394.toml"), &[]).unwrap();
    for seed in (scenario.seed..).take(12) {
        let report = huddle_bench::sim::run_scenario(&Scenario { seed, ..scenario.clone() }).unwrap();
        assert!(report.is_clean(), "{report}");
    }
}
