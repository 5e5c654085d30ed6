//! A node never signs two events with one sequence number, whatever happens to its disk. The checker reports any fork
//! proof against an honest node as a violation.

use huddle_bench::backend::NodeId;
use huddle_bench::scenario::{Fault, FaultKind, Scenario};
use huddle_bench::sim::create_driver;
use huddle_engine::Phase;

use crate::TestGroup;

impl TestGroup {
    /// Copies the disk of `node` now, and restarts the node on that copy after `age_s`.
    pub fn start_rollback(&mut self, node: u32, age_s: f64) {
        let fault =
            Fault { kind: FaultKind::RollbackDisk, age_s: Some(age_s), duration_s: Some(0.1), ..Fault::default() };
        self.0.groups_mut()[0].start_fault(fault, &[NodeId(node)]);
    }
}

#[test]
fn power_loss_at_each_write_causes_no_fork_and_keeps_the_voter_id() {
    let mut group = TestGroup::form(4, 10.0, 1);
    let mut redone_count = 0;
    for operation_count in 0..40 {
        group.0.backend.get_disk(NodeId(1)).schedule_power_loss(operation_count);
        group.wait_for_phase(1, Phase::Halted);
        group.start_fault(FaultKind::Partition, 1.0, [1]);
        group.start_fault(FaultKind::PowerLoss, 0.0, [1]);
        group.run_for(0.8);
        assert!(!group.get_status(1).is_current);
        group.wait_for_phase(1, Phase::Voting);
        assert_eq!(group.get_counter(1, "engine_abandoned_voter_ids"), 0, "an event was sent before it was synced");
        redone_count += group.get_counter(1, "engine_redone_commits");
    }
    assert!(redone_count > 0, "no power loss left the counter ahead of the store");
    group.assert_convergence();
}

#[test]
fn an_old_disk_in_the_same_epoch_is_detected_and_gets_a_new_voter_id() {
    for (seed, transfers_per_s) in [(1, 20.0), (2, 20.0), (3, 2.0)] {
        let mut group = TestGroup::form(5, transfers_per_s, seed);
        group.run_for(1.0);
        let epoch = group.get_status(0).epoch;
        group.start_rollback(2, 2.0);
        group.run_for(2.2);
        group.wait_for_phase(2, Phase::Voting);
        assert_eq!(group.get_counter(2, "engine_abandoned_voter_ids"), 1);
        assert_eq!(group.get_status(2).epoch, epoch + 1);
        group.run_for(2.0);
        group.assert_convergence();
    }
}

#[test]
fn a_backup_that_is_several_epochs_old_causes_no_fork() {
    let mut group = TestGroup::form(6, 10.0, 1);
    let epoch = group.get_status(0).epoch;
    group.start_rollback(2, 25.0);
    for _ in 0..3 {
        group.start_fault(FaultKind::Sleep, 2.0, [2]);
        group.run_for(8.0);
    }
    assert!(group.get_status(2).epoch >= epoch + 6);
    group.run_for(1.05);
    assert_eq!(group.get_status(2).epoch, epoch);
    group.wait_for_phase(2, Phase::Voting);
    group.run_for(2.0);
    group.assert_convergence();
}

#[test]
fn an_empty_disk_never_signs_under_its_former_voter_id() {
    let mut group = TestGroup::form(4, 10.0, 1);
    let epoch = group.get_status(0).epoch;
    group.start_fault(FaultKind::WipeDisk, 0.0, [3]);
    group.wait_for_phase(3, Phase::Voting);
    assert_eq!(group.get_status(3).epoch, epoch + 1);
    group.assert_convergence();
}

#[test]
fn a_whole_group_restarts_after_power_loss_at_any_time_of_an_epoch_change() {
    for step in 0..16 {
        let mut group = TestGroup::form([1, 2, 5, 8][step % 4], 10.0, step as u64);
        let voter_count = group.get_status(0).voter_count;
        group.0.groups_mut()[0].add_newcomer();
        group.wait_until(20.0, |group| group.get_engine(0).list_members().len() > voter_count as usize);
        group.run_for((step / 4) as f64 * 0.15);
        group.start_fault(FaultKind::PowerLoss, 1.0, 0..=voter_count);
        group.run_for(1.0);
        group.wait_for_phase(voter_count, Phase::Voting);
        group.assert_convergence();
    }
}

#[test]
fn a_node_that_restarts_after_each_checkpoint_keeps_the_same_log() {
    let mut group = TestGroup::form(4, 10.0, 1);
    for _ in 0..12 {
        let head = group.get_status(0).log_head;
        group.start_fault(FaultKind::PowerLoss, 0.0, [0]);
        assert_eq!(group.get_engine(0).get_log_head_at(head.length).unwrap(), head);
        group.run_for(5.0);
        assert_eq!(group.get_engine(1).get_log_head_at(head.length).unwrap(), head);
    }
    group.assert_convergence();
}

#[test]
fn a_restarted_voter_repeats_its_unordered_events_unasked_and_only_once() {
    let mut group = TestGroup::form(5, 50.0, 1);
    group.run_for(2.0);
    group.start_fault(FaultKind::Partition, 3.0, [1]);
    group.run_for(0.5);
    group.start_fault(FaultKind::PowerLoss, 0.0, [1]);
    group.run_for(2.0);
    assert_eq!(group.get_counter(1, "gossip_retransmitted_events"), 2);
    group.wait_for_phase(1, Phase::Voting);
    group.assert_convergence();
}

#[test]
fn a_lost_event_that_only_an_absent_voter_holds_causes_no_fork() {
    for step in 0..4 {
        let mut group = TestGroup::form(7, 30.0, step);
        group.start_fault(FaultKind::Partition, 0.5, [1, 2]);
        group.start_rollback(1, 0.3);
        group.run_for(0.35);
        group.start_fault(FaultKind::Pause, 0.6 + 0.2 * step as f64, [2]);
        group.run_for(5.0);
        group.assert_convergence();
    }
}

#[test]
fn a_restarted_node_is_current_only_with_every_entry_that_any_member_had_reported() {
    for seed in 0..16 {
        let mut group = TestGroup::form(7, 100.0, seed);
        // Nodes 2 to 6 lose the last events, so the lengths of the first quorum to reply can all be stale.
        group.run_for(1.0);
        group.start_fault(FaultKind::PowerLoss, 0.2, 2..7);
        let expected_length = group.get_status(0).log_head.length.max(group.get_status(1).log_head.length);
        group.start_fault(FaultKind::Disconnect, 3.0, [0, 1]);
        group.run_for(0.2);
        group.wait_until(20.0, |group| {
            let statuses = Vec::from_iter((2..7).map(|node| group.get_status(node)).filter(|status| status.is_current));
            assert!(statuses.iter().all(|status| status.log_head.length >= expected_length), "seed {seed}");
            statuses.len() == 5
        });
    }
}

#[test]
fn a_voter_whose_events_nobody_heard_for_long_starts_a_new_chain() {
    let mut group = TestGroup::form(4, 30.0, 1);
    let fault = Fault { kind: FaultKind::Partition, one_way: Some(true), duration_s: Some(40.0), ..Fault::default() };
    group.0.groups_mut()[0].start_fault(fault, &[NodeId(1)]);
    group.run_for(40.0);
    group.wait_until(10.0, |group| group.get_status(1).pending_count < 20);
    group.assert_convergence();
}

#[test]
fn a_backup_from_a_roster_of_one_confirms_nothing_while_later_members_are_in_range() {
    for newcomer_count in [1, 4] {
        let mut group = TestGroup::form(1, 0.0, 1);
        group.start_rollback(0, 20.0);
        (0..newcomer_count).for_each(|_| group.0.groups_mut()[0].add_newcomer());
        group.run_for(20.15);
        let expected_length = group.get_status(1).log_head.length;
        for _ in 0..200 {
            let status = group.get_status(0);
            assert!(!status.is_current || status.log_head.length >= expected_length, "{status:?}");
            group.run_for(0.05);
        }
        assert_eq!(group.get_counter(0, "engine_abandoned_voter_ids"), 1);
    }
}

#[test]
fn the_last_voter_of_a_joint_restart_resumes_although_one_voter_never_confirms() {
    let text = "name = 'test'\nduration_s = 1000\ngroup = {members = 7, min_voters = 7}\nload.transfers_per_s = 30";
    let mut group = TestGroup(create_driver(&Scenario::parse(text, &[]).unwrap()).unwrap());
    group.0.form_groups().unwrap();
    group.start_fault(FaultKind::Kill, 100.0, [6]);
    group.start_fault(FaultKind::Kill, 0.5, 0..3);
    group.run_for(0.6);
    (0..3).for_each(|node| group.wait_for_phase(node, Phase::Voting));
}

#[test]
fn a_busy_group_that_loses_power_is_current_within_four_seconds_and_a_lone_voter_syncs_at_once() {
    let mut group = TestGroup::form(40, 100.0, 1);
    group.run_for(2.0);
    group.start_fault(FaultKind::PowerLoss, 1.0, 0..40);
    group.run_for(1.6);
    assert!((0..40).all(|node| group.get_counter(node, "catch_up_request_count") == 0));
    group.wait_until(3.35, |group| (0..40).all(|node| group.get_status(node).is_current));

    group.start_fault(FaultKind::PowerLoss, 0.5, [1]);
    group.run_for(1.2);
    assert!(group.get_counter(1, "catch_up_request_count") > 0);
    group.assert_convergence();
}
