//! Customers pay without a vote, so none of them can stop a stall.

use huddle_bench::backend::NodeId;
use huddle_bench::scenario::FaultKind;
use huddle_engine::{MemberState, Phase, Request, SubmissionState};

use crate::TestGroup;

impl TestGroup {
    fn form_stall(staff_count: u32, customer_count: u32, transfers_per_s: f64, seed: u64) -> Self {
        let member_count = staff_count + customer_count;
        Self::from_settings(&format!("members = {member_count}, staff_count = {staff_count}"), transfers_per_s, seed)
    }
}

#[test]
fn customers_that_vanish_sleep_or_vote_to_dissolve_do_not_stop_a_stall() {
    for staff_count in [1, 2, 4] {
        let mut group = TestGroup::form_stall(staff_count, 10, 2.0, 1);
        let epoch = group.get_status(0).epoch;
        for customer in staff_count..staff_count + 10 {
            let id = "dissolve".parse().unwrap();
            let result = group
                .0
                .backend
                .call_engine(NodeId(customer), |engine, now| engine.submit(now, id, Request::Dissolve {}));
            result.unwrap().unwrap();
            group
                .wait_until(5.0, |group| group.get_submission_state(customer, "dissolve") == SubmissionState::Rejected);
        }
        group.start_fault(FaultKind::Disconnect, 15.0, staff_count..staff_count + 6);
        group.start_fault(FaultKind::Sleep, 15.0, staff_count + 6..staff_count + 9);
        group.assert_payment_within(2.0, staff_count + 9);
        group.run_for(20.0);
        assert_eq!((group.get_status(0).epoch, group.get_status(0).voter_count), (epoch, staff_count));
        group.assert_convergence();
    }
}

#[test]
fn a_customer_is_current_again_after_a_restart_a_rollback_or_a_lost_disk() {
    for kind in [FaultKind::PowerLoss, FaultKind::RollbackDisk, FaultKind::WipeDisk] {
        let mut group = TestGroup::form_stall(1, 3, 3.0, 1);
        group.run_for(5.0);
        group.start_fault(kind, 5.0, [2]);
        group.run_for(5.5);
        group.wait_for_phase(2, Phase::Following);
        let members = group.get_engine(0).list_members();
        assert_eq!(members.iter().filter(|member| member.state == MemberState::Customer).count(), 3);
        assert_eq!(group.assert_convergence().findings.transfers.rejected, 0);
    }
}
