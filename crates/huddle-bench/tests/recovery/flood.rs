//! A third of the voters flood the channel, so that every round needs every honest voter.

use huddle_bench::backend::NodeId;
use huddle_bench::scenario::Scenario;
use huddle_bench::sim::create_driver;
use huddle_engine::Phase;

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

/// The scenario of campaign seed 77003050, with a drain of 40 s. The test stops at the first seed that fails, as about three in ten do.
#[test]
#[should_panic(expected = "bug 1620")]
fn sleepers_catch_up_beside_one_unmarked_flooder() {
    /// The flooder keeps adding entries, so the logs of members that have caught up differ by a few hundred.
    const MAX_FLOOD_LAG: u64 = 1000;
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
        let mut driver = create_driver(&scenario).unwrap();
        let report = driver.run_scenario().unwrap();
        assert!(report.findings.violations.is_empty() && report.findings.transfers.pending == 0, "{report}");
        if report.is_converged {
            continue;
        }
        let group = &driver.groups()[0];
        let nodes = group.list_active_nodes();
        let max_length = nodes.iter().filter_map(|&node| Some(group.get_status(node)?.log_head.length)).max().unwrap();
        let is_settled = |node: &NodeId| {
            group.get_status(*node).is_some_and(|status| {
                let is_level = status.log_head.length + MAX_FLOOD_LAG >= max_length;
                status.phase == Phase::Voting && status.pending_count == 0 && is_level
            })
        };
        let is_returning = |node: &NodeId| {
            node.0 as usize >= scenario.churn.resident_count
                && group.get_status(*node).is_none_or(|status| !matches!(status.phase, Phase::Halted | Phase::Left))
        };
        let late_nodes = Vec::from_iter(nodes.iter().copied().filter(|node| !is_settled(node)));
        let has_all_honest_nodes = nodes.len() + scenario.byzantine.len() == scenario.group.members;
        assert!(
            has_all_honest_nodes && (1..=3).contains(&late_nodes.len()) && late_nodes.iter().all(is_returning),
            "the group has not converged, and not only because of up to 3 sleepers: {report}"
        );
        panic!("bug 1620: the sleepers {late_nodes:?} have not caught up: {report}");
    }
}
