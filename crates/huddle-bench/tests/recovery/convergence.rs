//! Formation and convergence on crowded or poor channels. A test that is expected to fail stops at the first seed that does.

use std::time::Duration;

use huddle_bench::report::Report;
use huddle_bench::scenario::Scenario;
use huddle_bench::sim::create_driver;
use rayon::prelude::*;

fn parse_scenario(settings: &str, seed: u64) -> Scenario {
    Scenario::parse(&format!("name = 'test'\nseed = {seed}\n{settings}"), &[]).unwrap()
}

/// Runs the scenario of `settings`, and asserts that it violates no promise.
fn simulate_scenario(settings: &str, seed: u64) -> Report {
    let report = create_driver(&parse_scenario(settings, seed)).unwrap().run_scenario().unwrap();
    assert!(report.findings.violations.is_empty(), "{report}");
    report
}

/// Returns the first of `seed_count` seeds with which the scenario of `settings` forms and does not converge.
fn find_stalled_seed(settings: &str, seed_count: u64) -> Option<u64> {
    (1..=seed_count).find(|&seed| !simulate_scenario(settings, seed).is_converged)
}

#[test]
fn forty_stalls_form_at_once_on_one_channel() {
    let settings = "
        duration_s = 1
        formation_timeout_s = 60
        group = { members = 6, count = 40, staff_count = 4, has_full_customers = true }
        load.transfers_per_s = 0.2";
    assert_eq!(find_stalled_seed(settings, 2), None);
}

#[test]
fn eighty_members_converge_after_partitions_crashes_and_cheats() {
    let settings = "
        duration_s = 70
        drain_s = 120
        group.members = 80
        load.transfers_per_s = 50
        fault = [
            { at_s = 3, kind = 'partition', count = 40, duration_s = 6 },
            { at_s = 14, kind = 'partition', count = 15, duration_s = 8, one_way = true },
            { at_s = 28, kind = 'kill', count = 12, duration_s = 6 },
            { at_s = 40, kind = 'wipe_disk', count = 2, duration_s = 2 },
            { at_s = 44, kind = 'rollback_disk', count = 2, duration_s = 2, age_s = 20 },
            { at_s = 60, kind = 'power_loss', count = 40, duration_s = 3 },
        ]
        byzantine = [
            { behavior = 'equivocate', count = 3, at_s = 12 },
            { behavior = 'double_spend', count = 2, at_s = 4 },
            { behavior = 'rewrite_history', count = 2, at_s = 0 },
            { behavior = 'withhold', count = 2, at_s = 0 },
            { behavior = 'corrupt_repair', count = 1, at_s = 0 },
        ]";
    let report = create_driver(&parse_scenario(settings, 1)).unwrap().run_scenario().unwrap();
    let findings = &report.findings;
    assert!(report.is_clean() && findings.transfers.pending == 0, "{report}");
    assert!(findings.transfers.applied > 1000 && findings.exposed_count >= 3, "{report}");
}

#[test]
fn voters_that_only_joiners_connect_keep_ordering() {
    let settings = "
        duration_s = 10
        drain_s = 300
        group.members = 4
        radio.medium = 'unicast'
        load.transfers_per_s = 1
        fault = [{ at_s = 1, kind = 'join', count = 2 }]";
    for seed in 1..=4 {
        let mut driver = create_driver(&parse_scenario(settings, seed)).unwrap();
        driver.form_groups().unwrap();
        driver.backend.set_delivery_filter(Some(Box::new(|delivery| {
            let (source, receiver) = (delivery.source.0, delivery.receiver.0);
            (source / 2 == receiver / 2 || source.max(receiver) >= 4).then_some(Duration::ZERO)
        })));
        driver.run_for(Duration::from_secs(10)).unwrap();
        let report = driver.finish_run().unwrap();
        let transfers = &report.findings.transfers;
        assert!(report.is_clean() && transfers.applied > 0 && transfers.pending == 0, "{report}");
    }
}

const FLOODED_GROUP_SETTINGS: &str = "
    group.members = 40
    radio.bitrate_bps = 500000
    load.transfers_per_s = 75";

/// Returns the first of `seed_count` seeds with which the scenario of `settings` suspends a present voter.
fn find_false_suspension_seed(settings: &str, seed_count: u64) -> Option<u64> {
    (1..=seed_count).find(|&seed| simulate_scenario(settings, seed).findings.false_suspension_count > 0)
}

#[test]
fn voters_whose_turns_queue_behind_probe_trains_are_not_suspended() {
    assert_eq!(find_false_suspension_seed(&format!("{FLOODED_GROUP_SETTINGS}\nduration_s = 10"), 4), None);
}

/// Bugs 478 and 1331.
#[test]
fn no_present_voter_of_forty_is_suspended_at_250_kbit_per_s() {
    let settings = "
        duration_s = 10
        group.members = 40
        radio.bitrate_bps = 250000
        load.transfers_per_s = 37";
    assert_eq!(find_false_suspension_seed(settings, 20), None);
}

#[test]
fn a_third_of_the_voters_cannot_stop_the_group_by_a_flood_of_messages() {
    let settings = format!(
        "{FLOODED_GROUP_SETTINGS}
        duration_s = 60
        byzantine = [{{ behavior = 'valid_flood', count = 13, at_s = 5 }}]"
    );
    for seed in 1..=3 {
        let report = simulate_scenario(&settings, seed);
        assert!(report.is_converged && !report.findings.is_fault_bound_exceeded, "{report}");
    }
}

#[test]
#[should_panic(expected = "bug 478")]
fn a_suspended_voter_returns_while_a_third_of_the_roster_floods() {
    let settings = format!(
        "{FLOODED_GROUP_SETTINGS}
        duration_s = 15
        fault = [{{ at_s = 1, kind = 'sleep', count = 1, duration_s = 10 }}]
        byzantine = [{{ behavior = 'valid_flood', count = 13, at_s = 5 }}]"
    );
    assert_eq!(find_stalled_seed(&settings, 4), None, "bug 478: no convergence 60 s after the load");
}

const CHEATING_GROUP_SETTINGS: &str = "
    duration_s = 12
    drain_s = 40
    group.members = 28
    load.transfers_per_s = 50
    radio = { collision_ratio = 0.25, loss_burst_ms = 60 }
    fault = [{ at_s = 6, kind = 'join', count = 3 }]
    byzantine = [
        { behavior = 'rewrite_history', count = 4, at_s = 0 },
        { behavior = 'withhold', count = 2, at_s = 0 },
        { behavior = 'flood', count = 3, at_s = 0 },
    ]";

#[test]
fn newcomers_catch_up_among_forgers_withholders_and_flooders() {
    assert_eq!(find_stalled_seed(CHEATING_GROUP_SETTINGS, 12), None, "bug 426: no convergence 40 s after the load");
}

#[test]
#[should_panic(expected = "bug 426")]
fn newcomers_arrive_within_30_s_among_forgers_withholders_and_flooders() {
    // About one seed in 20 is slow. The search starts at one that is, and a redraw only makes it longer.
    let seed =
        (10..110).find(|&seed| simulate_scenario(CHEATING_GROUP_SETTINGS, seed).findings.arrival_ms.max > 30_000.0);
    assert_eq!(seed, None, "bug 426: an arrival took over 30 s");
}

fn can_form_over_six_hops(seed: u64) -> bool {
    let scenario = parse_scenario("duration_s = 1\ngroup.members = 30\nradio.hop_count = 6", seed);
    create_driver(&scenario).unwrap().form_groups().is_ok()
}

#[test]
fn thirty_members_form_a_group_over_six_hops_within_180_s_on_most_seeds() {
    let slow_seeds: Vec<u64> = (1..13).into_par_iter().filter(|&seed| !can_form_over_six_hops(seed)).collect();
    assert!(slow_seeds.len() <= 2, "no group after 180 s with seeds {slow_seeds:?}");
}

#[test]
#[should_panic(expected = "bug 427")]
fn thirty_members_form_a_group_over_six_hops() {
    for seed in 1..=96 {
        assert!(can_form_over_six_hops(seed), "bug 427: no group after 180 s with seed {seed}");
    }
}

#[test]
#[should_panic(expected = "bug 428")]
fn honest_members_recover_from_faults_over_three_slow_hops() {
    let settings = "
        duration_s = 46
        drain_s = 60
        formation_timeout_s = 900
        group.members = 20
        radio = { hop_count = 3, bitrate_bps = 250000 }
        load.transfers_per_s = 5
        fault = [
            { at_s = 5, kind = 'sleep', count = 3, duration_s = 15 },
            { at_s = 15, kind = 'join', count = 3 },
            { at_s = 30, kind = 'partition', count = 6, duration_s = 15 },
        ]";
    assert_eq!(find_stalled_seed(settings, 24), None, "bug 428: no convergence 60 s after the last fault");
}

#[test]
fn a_third_of_the_voters_cannot_stop_the_group_by_a_flood_of_forks() {
    let settings = "
        duration_s = 4
        drain_s = 25
        group.members = 80
        byzantine = [{ behavior = 'fork_bomb', count = 26, at_s = 0 }]";
    assert_eq!(find_stalled_seed(settings, 8), None, "bug 429: no convergence 25 s after the load");
}

#[test]
#[should_panic(expected = "bug 430")]
fn newcomers_join_over_two_lossy_hops_among_flooders() {
    let settings = "
        duration_s = 10
        drain_s = 90
        group.members = 16
        radio = { hop_count = 2, loss = 0.4, latency_ms = 150, max_payload_bytes = 469 }
        load.transfers_per_s = 30
        fault = [{ at_s = 4, kind = 'join', count = 2 }]
        byzantine = [{ behavior = 'valid_flood', count = 5, at_s = 1 }]";
    assert_eq!(find_stalled_seed(settings, 12), None, "bug 430: no convergence 90 s after the load");
}

const SLOW_UNICAST_JOIN_SETTINGS: &str = "
    duration_s = 10
    drain_s = 90
    group.members = 5
    radio = { medium = 'shared_unicast', bitrate_bps = 250000, loss = 0.0, latency_ms = 150 }
    load.transfers_per_s = 30
    fault = [{ at_s = 3, kind = 'join', count = 5 }]";

#[test]
#[should_panic(expected = "bug 3480")]
fn newcomers_join_beside_a_flooder_on_a_slow_shared_unicast_channel() {
    assert_eq!(find_stalled_seed(SLOW_UNICAST_JOIN_SETTINGS, 2), None, "no convergence without a flooder");
    let settings = format!("{SLOW_UNICAST_JOIN_SETTINGS}\nbyzantine = [{{ behavior = 'flood', count = 1, at_s = 5 }}]");
    assert_eq!(find_stalled_seed(&settings, 6), None, "bug 3480: no convergence 90 s after the load");
}
