//! A third of the voters flood the channel, so that every round needs every honest voter.

use huddle_bench::scenario::Scenario;
use huddle_bench::sim::create_driver;

const SCENARIO: &str = "
    name = 'test'
    duration_s = 40
    drain_s = 30
    group.members = 40
    byzantine = [{ behavior = 'valid_flood', count = 12, at_s = 2 }, { behavior = 'equivocate', at_s = 8 }]
";

#[test]
fn a_flood_neither_stalls_the_group_nor_hides_a_fork() {
    let report = create_driver(&Scenario::parse(SCENARIO, &[]).unwrap()).unwrap().run_scenario().unwrap();
    let findings = &report.findings;
    assert!(report.is_clean() && findings.transfers.pending == 0 && findings.exposed_count == 1, "{report}");
}

/// The scenario of campaign seed 77003050, with a drain of 40 s. The test stops at the first seed that fails, as about two in ten do.
#[test]
#[should_panic(expected = "bug 1620")]
fn sleepers_catch_up_beside_one_unmarked_flooder() {
    let text = "
        name = 'test'
        duration_s = 20
        drain_s = 40
        group = { members = 43, min_voters = 7 }
        radio.collision_ratio = 0.25
        load.transfers_per_s = 5
        churn = { asleep_ratio = 0.30000000000000004, sleep_mean_s = 1, resident_count = 31 }
        byzantine = [{ behavior = 'false_timestamp', at_s = 8.135 }, { behavior = 'valid_flood', at_s = 13.536 }]
    ";
    for seed in 77_003_050..77_003_060 {
        let scenario = Scenario { seed, ..Scenario::parse(text, &[]).unwrap() };
        let report = create_driver(&scenario).unwrap().run_scenario().unwrap();
        assert!(report.findings.violations.is_empty() && report.findings.transfers.pending == 0, "{report}");
        assert!(report.is_converged, "bug 1620: {report}");
    }
}
