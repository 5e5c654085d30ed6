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
