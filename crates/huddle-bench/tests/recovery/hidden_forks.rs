//! Forks that honest members cannot verify on arrival, because a compact event needs its parents for that.

use std::time::Duration;

use huddle_bench::scenario::{Behavior, Scenario};
use huddle_bench::sim::create_driver;

/// `min_voters` keeps the forker in the roster while nobody hears it, so it continues its chain.
const SCENARIO: &str = "
    name = 'test'
    duration_s = 60
    drain_s = 10
    group = { members = 10, min_voters = 10 }
    load.transfers_per_s = 20
    byzantine = [{ behavior = 'equivocate', at_s = 5 }, { behavior = 'flood', count = 2 }]
";

#[test]
fn a_forker_whose_chain_has_a_long_gap_is_exposed_once_it_is_heard_again() {
    for (seed, gap_s) in [(1, 6), (2, 12), (3, 25)] {
        let mut driver = create_driver(&Scenario { seed, ..Scenario::parse(SCENARIO, &[]).unwrap() }).unwrap();
        driver.form_groups().unwrap();
        let forker = driver.groups()[0].find_attacker(Behavior::Equivocate).unwrap().to_peer_id();
        let filter = move |delivery: &huddle_radio::Delivery| (delivery.source != forker).then_some(Duration::ZERO);
        driver.backend.set_delivery_filter(Some(Box::new(filter)));
        driver.run_for(Duration::from_secs(gap_s)).unwrap();
        driver.backend.set_delivery_filter(None);
        driver.run_for(Duration::from_secs(30)).unwrap();
        let report = driver.finish_run().unwrap();
        assert!(report.is_clean() && report.findings.exposed_count == 1, "gap of {gap_s} s: {report}");
    }
}
