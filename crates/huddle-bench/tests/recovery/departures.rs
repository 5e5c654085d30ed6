//! Members that leave strand nobody.

use huddle_bench::backend::NodeId;
use huddle_bench::scenario::FaultKind;
use huddle_engine::{Engine, MemberState, Phase, Request};
use huddle_types::PublicKey;

use crate::TestGroup;

#[test]
fn a_joiner_that_leaves_just_before_its_admission_still_votes_for_its_removal() {
    for step in 0..24 {
        let mut group = TestGroup::form_with_slow_disks(2, 5.0, step, 100);
        group.0.groups_mut()[0].add_newcomer();
        group.run_for(0.6 + 0.1 * step as f64);
        group.start_fault(FaultKind::Leave, 0.0, [2]);
        let has_left = |group: &TestGroup| {
            group.get_engine(2).list_members().iter().any(|member| member.state == MemberState::Left)
        };
        group.wait_until(20.0, has_left);
        // The admission and the removal are then further apart than the time that a leaver serves the group.
        group.start_fault(FaultKind::Pause, 4.0, [1]);
        group.run_for(5.0);
        group.assert_convergence();
    }
}

#[test]
fn a_node_that_leaves_right_after_a_restart_resolves_an_invalid_request() {
    let mut group = TestGroup::form(7, 30.0, 1);
    group.start_fault(FaultKind::PowerLoss, 8.0, [1]);
    group.wait_until(10.0, |group| group.0.backend.get_engine(NodeId(1)).is_some());
    let request = Request::Transfer { payee: PublicKey([7; 32]), amount: 1, reference: String::new() };
    let submit_and_leave = |engine: &mut Engine, now| {
        engine.submit(now, "unknown".parse().unwrap(), request).and_then(|_| engine.leave(now))
    };
    group.0.backend.call_engine(NodeId(1), submit_and_leave).unwrap().unwrap();
    group.wait_for_phase(1, Phase::Left);
}

#[test]
fn transfers_fail_definitely_when_the_last_voter_leaves() {
    let mut group = TestGroup::form(5, 5.0, 1);
    group.start_fault(FaultKind::Partition, 20.0, [4]);
    group.wait_until(15.0, |group| group.get_status(0).voter_count == 4);
    group.start_fault(FaultKind::Leave, 0.0, 0..4);
    group.run_for(20.0);
    group.wait_for_phase(4, Phase::Dissolved);
    assert!(group.assert_convergence().findings.transfers.rejected > 0);
}
