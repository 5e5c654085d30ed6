//! A voter that hears its group without being heard.

use huddle_bench::backend::NodeId;
use huddle_bench::scenario::{Fault, FaultKind};
use huddle_engine::SubmissionState;

use crate::TestGroup;

/// Asserts that a voter completes the quorum after `outage_s` in which only its own frames were lost.
fn assert_quorum_after_outage(transfers_per_s: f64, outage_s: f64, seed: u64) {
    let mut group = TestGroup::form(4, transfers_per_s, seed);
    let fault =
        Fault { kind: FaultKind::Partition, duration_s: Some(outage_s), one_way: Some(true), ..Fault::default() };
    group.0.groups_mut()[0].start_fault(fault, &[NodeId(3)]);
    group.run_for(outage_s);
    let live_count = group.get_engine(3).get_metrics().gauges["live_events"];
    group.start_fault(FaultKind::Kill, 40.0, [2]);
    group.submit_transfer(0, "heard", 1, 1).unwrap();
    group.submit_transfer(3, "unheard", 1, 1).unwrap();
    group.wait_until(30.0, |group| {
        [(0, "heard"), (3, "unheard")].map(|(node, id)| group.get_submission_state(node, id))
            == [SubmissionState::Applied; 2]
    });
    assert!(live_count < 400, "the unheard voter held {live_count} live events with seed {seed}");
}

#[test]
fn a_voter_that_a_busy_group_did_not_hear_completes_its_quorum() {
    (1..=3).for_each(|seed| assert_quorum_after_outage(10.0, 150.0, seed));
}

#[test]
fn a_voter_that_a_quiet_group_did_not_hear_completes_its_quorum() {
    assert_quorum_after_outage(0.3, 1800.0, 1);
}
