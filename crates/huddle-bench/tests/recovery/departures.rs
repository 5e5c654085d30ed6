//! Members that leave strand nobody.

use huddle_bench::scenario::FaultKind;
use huddle_engine::{MemberState, Phase};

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
fn transfers_fail_definitely_when_the_last_voter_leaves() {
    let mut group = TestGroup::form(5, 5.0, 1);
    group.start_fault(FaultKind::Partition, 20.0, [4]);
    group.wait_until(15.0, |group| group.get_status(0).voter_count == 4);
    group.start_fault(FaultKind::Leave, 0.0, 0..4);
    group.run_for(20.0);
    group.wait_for_phase(4, Phase::Dissolved);
    assert!(group.assert_convergence().findings.transfers.rejected > 0);
}
