//! Suspension keeps a live quorum, whether voters vanish or give notice.

use huddle_bench::backend::NodeId;
use huddle_bench::history::Payment;
use huddle_bench::scenario::FaultKind;
use huddle_engine::Phase;

use crate::TestGroup;

impl TestGroup {
    /// Asserts that a transfer from `payer` to node 0 is final within `timeout_s`.
    #[track_caller]
    pub fn assert_payment_within(&mut self, timeout_s: f64, payer: u32) {
        let payment = Payment { payer: NodeId(payer), payee: NodeId(0), amount: 1 };
        let id = self.0.groups_mut()[0].submit_transfer(payment);
        self.run_for(0.05);
        assert!(self.0.groups()[0].analysis().is_pending(id));
        self.wait_until(timeout_s, |group| !group.0.groups()[0].analysis().is_pending(id));
    }
}

#[test]
fn half_of_the_voters_vanish_in_ten_seconds() {
    let mut group = TestGroup::form(40, 50.0, 1);
    for node in 20..40 {
        group.start_fault(FaultKind::Disconnect, 1000.0, [node]);
        group.run_for(0.45);
    }
    group.wait_until(3.0, |group| group.get_status(0).voter_count == 20);
    group.assert_payment_within(2.0, 1);
}

#[test]
fn a_voter_that_is_suspended_in_a_short_outage_keeps_paying_and_returns() {
    let mut group = TestGroup::form(10, 20.0, 1);
    let epoch = group.get_status(0).epoch;
    group.start_fault(FaultKind::Disconnect, 2.0, [3]);
    group.run_for(2.0);
    assert_eq!(group.get_status(0).voter_count, 9);
    group.assert_payment_within(3.0, 3);
    group.wait_until(3.0, |group| group.get_status(0).voter_count == 10);
    assert_eq!(group.get_status(0).epoch, epoch + 2);
    group.assert_convergence();
}

#[test]
fn notice_of_sleep_after_unnoticed_departures_does_not_stall_an_idle_group() {
    for (member_count, sleeper_count) in [(7, 1), (20, 14)] {
        for seed in 1..=4 {
            let mut group = TestGroup::form(member_count, 0.0, seed);
            group.run_for(30.0);
            group.start_fault(FaultKind::Disconnect, 1000.0, 2..4);
            group.start_fault(FaultKind::Sleep, 1000.0, 4..4 + sleeper_count);
            group.run_for(6.0);
            group.assert_payment_within(5.0, 1);
        }
    }
}

#[test]
fn two_thirds_of_the_voters_give_notice_together_under_load() {
    for seed in 1..=20 {
        let mut group = TestGroup::form(12, 30.0, seed);
        group.run_for(1.0);
        group.start_fault(FaultKind::Sleep, 1000.0, 4..12);
        (4..12).for_each(|node| group.wait_for_phase(node, Phase::Asleep));
        assert_eq!(group.get_status(0).voter_count, 4, "seed {seed}");
        group.assert_payment_within(5.0, 1);
    }
}
