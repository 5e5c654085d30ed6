//! Each submission is executed exactly once.

use huddle_bench::backend::NodeId;
use huddle_bench::scenario::FaultKind;
use huddle_engine::{Engine, Error, ErrorClass, Phase, Request, SubmissionState};
use huddle_types::PublicKey;

use crate::TestGroup;

#[test]
fn a_pending_submission_survives_restarts_without_a_quorum_and_is_paid_once() {
    let mut group = TestGroup::form(5, 0.0, 1);
    let balance = group.get_balance(1);
    group.start_fault(FaultKind::Partition, 10.0, 0..2);
    group.submit_transfer(1, "rent", 4, 700).unwrap();
    let pending = group.get_engine(1).get_balance();
    assert_eq!((pending.final_balance, pending.spendable), (balance, balance as u64 - 700));
    for _ in 0..2 {
        group.run_for(2.0);
        group.start_fault(FaultKind::PowerLoss, 0.0, [1]);
        assert_eq!(group.submit_transfer(1, "rent", 4, 700).unwrap().state, SubmissionState::Pending);
    }
    group.wait_until(15.0, |group| group.get_submission_state(1, "rent") == SubmissionState::Applied);
    assert_eq!(group.submit_transfer(1, "rent", 4, 700).unwrap().state, SubmissionState::Applied);
    assert!(matches!(group.submit_transfer(1, "rent", 4, 701), Err(Error::SubmissionIdConflict(_))));
    group.run_for(5.0);
    assert_eq!(group.get_balance(1), balance - 700);
}

/// Node 1 pays the transfer `rent`, and restarts on a disk on which it is still pending.
fn roll_back_to_pending_transfer(group: &mut TestGroup) {
    group.submit_transfer(1, "rent", 4, 700).unwrap();
    group.start_rollback(1, 10.0);
    group.run_for(9.9);
    assert_eq!(group.get_submission_state(1, "rent"), SubmissionState::Applied);
    group.run_for(0.25);
    assert_eq!(group.get_submission_state(1, "rent"), SubmissionState::Pending);
}

#[test]
fn a_submission_on_an_old_disk_is_not_paid_again() {
    let mut group = TestGroup::form(5, 0.0, 1);
    let balance = group.get_balance(1);
    group.start_fault(FaultKind::Partition, 1.0, [1]);
    roll_back_to_pending_transfer(&mut group);
    group.submit_transfer(1, "food", 4, 30).unwrap();
    group.wait_until(20.0, |group| group.get_status(1).pending_count == 0 && group.get_status(1).is_current);
    group.run_for(3.0);
    assert_eq!(group.get_submission_state(1, "rent"), SubmissionState::Applied);
    assert_eq!(group.get_balance(1), balance - 730);
}

#[test]
fn a_new_submission_does_not_take_the_result_of_an_equal_older_transfer() {
    let mut group = TestGroup::form(5, 0.0, 1);
    let balance = group.get_balance(4);
    group.submit_transfer(1, "first", 4, 700).unwrap();
    group.run_for(2.0);
    group.start_fault(FaultKind::WipeDisk, 0.0, [1]);
    group.submit_transfer(1, "second", 4, 700).unwrap();
    group.start_fault(FaultKind::Kill, 0.0, [1]);
    group.wait_until(20.0, |group| group.get_submission_state(1, "second") == SubmissionState::Applied);
    group.run_for(2.0);
    assert_eq!(group.get_balance(4), balance + 1400);
}

/// Node 1 pays `lost_count` equal transfers, and restarts on a disk from before them while the group has no quorum.
fn lose_transfers(group: &mut TestGroup, lost_count: u32) {
    group.start_rollback(1, 0.3 * f64::from(lost_count) + 1.0);
    for index in 0..lost_count {
        group.submit_transfer(1, &format!("lost-{index}"), 4, 1).unwrap();
        group.run_for(0.3);
    }
    group.run_for(0.9);
    // Without a quorum, the neighbors offer only an old checkpoint.
    group.start_fault(FaultKind::Kill, 8.0, [2, 3, 5]);
    group.start_fault(FaultKind::Kill, 0.1, [0, 4, 6]);
    group.run_for(0.2);
}

#[test]
fn a_new_submission_on_an_old_disk_is_paid_although_an_equal_transfer_consumed_its_nonce() {
    for seed in 0..12 {
        let mut group = TestGroup::form(7, 0.0, seed % 6);
        let (balance, lost_count) = (group.get_balance(4), [5, 20, 60][seed as usize % 3]);
        lose_transfers(&mut group, lost_count);
        for index in 0..5 {
            group.submit_transfer(1, &format!("new-{index}"), 4, 1).unwrap();
        }
        if seed >= 6 {
            group.0.backend.call_engine(NodeId(1), Engine::leave).unwrap().unwrap();
        }
        group.wait_until(40.0, |group| group.get_status(1).pending_count == 0 && group.get_status(1).is_current);
        group.run_for(3.0);
        assert_eq!(group.get_balance(4), balance + i64::from(lost_count) + 5, "seed {seed}");
    }
}

#[test]
fn ids_that_an_old_disk_lacks_keep_their_positions_in_any_order_of_repetition() {
    for seed in 0..6 {
        let mut group = TestGroup::form(7, 0.0, seed);
        let (balance, lost_count) = (group.get_balance(4), [5, 20, 60][seed as usize % 3]);
        lose_transfers(&mut group, lost_count);
        group.submit_transfer(1, "new", 4, 1).unwrap();
        let ids = Vec::from_iter((0..lost_count).map(|index| format!("lost-{index}")));
        ids.iter().rev().for_each(|id| drop(group.submit_transfer(1, id, 4, 1).unwrap()));
        group.wait_until(40.0, |group| group.get_status(1).pending_count == 0 && group.get_status(1).is_current);
        group.run_for(3.0);
        assert_eq!(group.get_balance(4), balance + i64::from(lost_count) + 1, "seed {seed}");
        let get_position = |id: &str| group.submit_transfer(1, id, 4, 1).unwrap().position.unwrap();
        let positions = Vec::from_iter(ids.iter().map(String::as_str).chain(["new"]).map(get_position));
        assert!(positions.is_sorted_by(|left, right| left < right), "seed {seed}: {positions:?}");
    }
}

#[test]
fn an_id_is_paid_once_whenever_the_disk_is_wiped() {
    for step in 0..12 {
        let mut group = TestGroup::form(5, 0.0, step);
        let balance = group.get_balance(4);
        group.submit_transfer(1, "first", 4, 1).unwrap();
        group.submit_transfer(1, "second", 4, 10).unwrap();
        group.run_for(0.04 * step.pow(2) as f64);
        group.start_fault(FaultKind::WipeDisk, 0.0, [1]);
        for (id, amount) in [("third", 100), ("second", 10), ("first", 1)] {
            group.submit_transfer(1, id, 4, amount).unwrap();
        }
        group.wait_until(20.0, |group| group.get_status(1).pending_count == 0 && group.get_status(1).is_current);
        group.run_for(3.0);
        assert_eq!(group.get_balance(4), balance + 111, "step {step}");
        assert_eq!(group.get_submission_state(1, "first"), SubmissionState::Applied);
    }
}

#[test]
fn a_request_that_has_no_nonce_in_a_backup_is_not_paid_again() {
    let mut group = TestGroup::form(5, 0.0, 1);
    let balance = group.get_balance(4);
    group.start_fault(FaultKind::Partition, 1.0, [1]);
    group.start_fault(FaultKind::Kill, 0.0, [1]);
    roll_back_to_pending_transfer(&mut group);
    group.wait_until(20.0, |group| group.get_submission_state(1, "rent") == SubmissionState::Applied);
    group.run_for(3.0);
    assert_eq!(group.get_balance(4), balance + 700);
}

#[test]
fn a_payee_that_joined_while_the_payer_was_out_of_range_is_paid() {
    let mut group = TestGroup::form(5, 0.0, 1);
    group.start_fault(FaultKind::Disconnect, 20.0, [1]);
    group.submit_transfer(1, "first", 0, 1).unwrap();
    group.0.groups_mut()[0].add_newcomer();
    group.run_for(19.0);
    group.submit_transfer(1, "second", 5, 40).unwrap();
    group.wait_until(20.0, |group| group.get_submission_state(1, "second") != SubmissionState::Pending);
    assert_eq!(group.get_submission_state(1, "second"), SubmissionState::Applied);
}

#[test]
fn an_accepted_transfer_is_rejected_for_its_unknown_payee_only_after_a_later_block() {
    let mut group = TestGroup::form(4, 0.0, 1);
    group.run_for(60.0);
    group.start_fault(FaultKind::Kill, 0.01, [1]);
    let height = group.get_status(0).height;
    let request = Request::Transfer { payee: PublicKey([7; 32]), amount: 1, reference: String::new() };
    let submit = |engine: &mut Engine, now| engine.submit(now, "unknown".parse().unwrap(), request);
    group.0.backend.call_engine(NodeId(1), submit).unwrap().unwrap();
    group.wait_until(20.0, |group| group.get_submission_state(1, "unknown") == SubmissionState::Rejected);
    group.run_for(2.0);
    assert!(group.get_status(0).height > height);
}

#[test]
fn submissions_beyond_the_limit_get_a_retryable_refusal_and_the_others_complete() {
    let mut group = TestGroup::form(4, 0.0, 1);
    let balance = group.get_balance(1);
    let (accepted_count, error) = (0..10_000)
        .find_map(|index| Some((index, group.submit_transfer(1, &format!("t{index}"), 2, 1).err()?)))
        .unwrap();
    assert_eq!((accepted_count, error.get_code(), error.get_class()), (2048, "overloaded", ErrorClass::Retryable));
    group.wait_until(30.0, |group| group.get_status(1).pending_count == 0);
    assert_eq!(group.get_balance(1), balance - accepted_count);
    group.submit_transfer(1, "t2048", 2, 1).unwrap();
}

#[test]
fn under_overload_an_accepted_submission_completes_within_seconds() {
    let mut group = TestGroup::form(16, 0.0, 1);
    let mut refusal_count = 0;
    for step in 0..60 {
        for (payer, index) in (0..16).flat_map(|payer| (0..40).map(move |index| (payer, index))) {
            let result = group.submit_transfer(payer, &format!("t{step}-{index}"), (payer + 1) % 16, 1);
            refusal_count += usize::from(matches!(result, Err(Error::Overloaded { .. })));
        }
        group.run_for(0.05);
    }
    assert!((1..60 * 16 * 40 - 6000).contains(&refusal_count), "{refusal_count}");
    group.wait_until(5.0, |group| (0..16).all(|node| group.get_status(node).pending_count == 0));
}

#[test]
fn leaving_completes_pending_submissions_first_and_refuses_later_ones() {
    let mut group = TestGroup::form(5, 0.0, 1);
    group.submit_transfer(0, "last", 2, 10).unwrap();
    group.0.backend.call_engine(NodeId(0), |engine, now| engine.leave(now)).unwrap().unwrap();
    assert!(matches!(group.submit_transfer(0, "late", 2, 10), Err(Error::NotMember)));
    group.wait_for_phase(0, Phase::Left);
    assert_eq!((group.get_submission_state(0, "last"), group.get_status(1).voter_count), (SubmissionState::Applied, 4));
}

#[test]
fn a_leaving_node_that_lost_its_disk_does_not_refuse_an_applied_id_for_good() {
    let mut group = TestGroup::form(5, 0.0, 1);
    group.submit_transfer(1, "paid", 2, 10).unwrap();
    group.wait_until(5.0, |group| group.get_submission_state(1, "paid") == SubmissionState::Applied);
    group.start_fault(FaultKind::WipeDisk, 0.01, [1]);
    group.0.backend.call_engine(NodeId(1), |engine, now| engine.leave(now)).unwrap().unwrap();
    assert!(matches!(group.submit_transfer(1, "paid", 2, 10), Err(Error::NotCaughtUp)));
    group.wait_for_phase(1, Phase::Left);
    group.submit_transfer(1, "paid", 2, 10).unwrap();
    group.wait_until(5.0, |group| group.get_submission_state(1, "paid") == SubmissionState::Applied);
}
