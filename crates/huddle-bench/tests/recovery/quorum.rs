//! Losing a quorum, idling, and long absences.

use std::time::Duration;

use huddle_bench::backend::{Backend, NodeId};
use huddle_bench::history::Payment;
use huddle_bench::scenario::FaultKind;
use huddle_engine::{Phase, SubmissionState};
use huddle_store::{Direction, Store, Table};

use crate::TestGroup;

#[test]
fn an_hour_without_a_quorum_costs_no_memory_and_ordering_resumes() {
    let mut group = TestGroup::form(7, 0.2, 1);
    group.start_fault(FaultKind::Partition, 3600.0, 4..7);
    // Each voter creates one event for its first pending transfer.
    for payer in 0..7 {
        let payment = Payment { payer: NodeId(payer), payee: NodeId((payer + 1) % 7), amount: 1 };
        group.0.groups_mut()[0].submit_transfer(payment);
    }
    group.run_for(60.0);
    let get_usage = |group: &TestGroup| {
        (group.get_engine(0).get_metrics().gauges["live_events"], group.get_counter(0, "gossip_sent_events"))
    };
    let (initial_usage, initial_bytes) = (get_usage(&group), group.get_counter(0, "link_sent_bytes"));
    let initial_head = group.get_status(0).log_head;
    group.run_for(3530.0);

    let status = group.get_status(0);
    assert_eq!((get_usage(&group), status.log_head), (initial_usage, initial_head));
    assert!(status.pending_count > 0);
    assert!(group.get_counter(0, "link_sent_bytes") - initial_bytes < 3530 * 500, "more than 500 bytes per second");
    group.run_for(15.0);
    let recovery_ms = group.assert_convergence().findings.recovery_ms;
    assert!(recovery_ms.count == 1 && recovery_ms.max < 3000.0, "{recovery_ms:?}");
}

#[test]
fn status_names_the_missing_voters_and_how_many_more_are_needed() {
    let mut group = TestGroup::form(7, 20.0, 1);
    group.run_for(2.0);
    assert_eq!(group.get_status(0).missing_voters, []);
    group.start_fault(FaultKind::Partition, 10.0, 4..7);
    group.run_for(5.0);
    let describe = |node| {
        let status = group.get_status(node);
        let mut names = Vec::from_iter(status.missing_voters.into_iter().map(|voter| voter.name));
        names.sort();
        (status.needed_voter_count, names.join(" "))
    };
    assert_eq!([describe(0), describe(4)], [(1, "n4 n5 n6".to_owned()), (2, "n0 n1 n2 n3".to_owned())]);
    group.wait_until(10.0, |group| group.get_status(0).missing_voters.is_empty());
}

#[test]
fn a_group_becomes_idle_after_load_and_wakes_for_one_transfer() {
    let mut group = TestGroup::form(10, 30.0, 1);
    group.run_for(3.0);
    group.0.groups_mut()[0].set_rate(0.0);
    group.run_for(40.0);
    let count_events =
        |group: &TestGroup| (0..10).map(|node| group.get_counter(node, "gossip_sent_events")).sum::<u64>();
    let event_count = count_events(&group);
    group.run_for(120.0);
    assert_eq!(count_events(&group), event_count);
    assert!((0..10).all(|node| group.get_status(node).pending_count == 0));

    let balance = group.get_balance(7);
    group.submit_transfer(3, "lone", 7, 250).unwrap();
    group.wait_until(1.5, |group| {
        group.get_submission_state(3, "lone") == SubmissionState::Applied && group.get_balance(7) == balance + 250
    });
}

#[test]
fn an_idle_group_suspends_a_departed_voter_which_returns_by_itself() {
    let mut group = TestGroup::form(7, 0.0, 1);
    group.run_for(40.0);
    group.start_fault(FaultKind::Disconnect, 60.0, [2]);
    group.wait_until(10.0, |group| group.get_status(0).voter_count == 6);
    group.wait_until(60.0, |group| group.get_status(0).voter_count == 7);
    group.assert_convergence();
}

#[test]
fn a_member_that_sleeps_across_several_prunings_catches_up_and_backfills() {
    let mut group = TestGroup::form(6, 10.0, 1);
    group.start_fault(FaultKind::Sleep, 60.0, [1]);
    group.wait_for_phase(1, Phase::Asleep);
    let restored_count = group.get_counter(1, "catch_up_restored_count");
    group.run_for(55.0);
    group.wait_for_phase(1, Phase::Voting);
    assert!(group.get_counter(1, "catch_up_restored_count") > restored_count);
    group.wait_until(60.0, |group| group.get_status(1).missing_entry_count == 0);
    group.assert_convergence();
}

#[test]
fn ordering_resumes_after_frames_were_seconds_late() {
    for seed in 1..=2 {
        let mut group = TestGroup::form(24, 50.0, seed);
        let mut delivery_count = 0;
        group.0.backend.set_delivery_filter(Some(Box::new(move |_| {
            delivery_count += 1;
            Some(Duration::from_millis(delivery_count * 7919 % 3000))
        })));
        group.run_for(6.0);
        group.0.backend.set_delivery_filter(None);
        group.run_for(12.0);
        let length = group.get_status(0).log_head.length;
        group.run_for(3.0);
        assert!(group.get_status(0).log_head.length > length + 100, "seed {seed}");
        group.assert_convergence();
    }
}

/// Each sleep pins batches of headers as evidence, so a store has its steady size only once it holds the most batches.
#[test]
fn state_does_not_grow_with_the_number_of_epochs() {
    const EXTENT_BYTES: u64 = 512 * 1024;
    let mut group = TestGroup::form(7, 0.0, 1);
    let mut measure_after_cycles = |cycle_count: u32| {
        for cycle in 0..cycle_count {
            group.start_fault(FaultKind::Sleep, 2.0, [1 + cycle % 6]);
            group.run_for(6.0);
        }
        let store = Store::open_memory(&group.0.backend.get_disk(NodeId(0)).create_copy()).unwrap();
        let count_rows =
            |name| store.read_rows(&Table::<u64, ()>::new(name), .., Direction::Ascending, usize::MAX).unwrap().len();
        assert_eq!(count_rows("engine.header_batches"), 24);
        // Rows fill a page. A batch of 224 headers takes 6, and one more per checkpoint. The journal has two segments of 33.
        assert!((24 * 5..24 * 12).contains(&count_rows("engine.header_rows")) && count_rows("store.journal") <= 2 * 33);
        let disk_bytes = group.0.backend.measure_resources().unwrap().disk_bytes_max;
        (group.get_status(0).epoch, group.get_engine(0).get_metrics().gauges["tracked_voters"], disk_bytes)
    };
    let (early_epoch, early_voter_count, early_disk_bytes) = measure_after_cycles(60);
    let (epoch, voter_count, disk_bytes) = measure_after_cycles(150);
    assert!(epoch >= early_epoch + 285, "only {epoch} epochs");
    assert_eq!(voter_count, early_voter_count);
    group.assert_convergence();
    assert!(disk_bytes <= early_disk_bytes + EXTENT_BYTES, "{early_disk_bytes} bytes grew to {disk_bytes}");
}

#[test]
fn a_voter_catches_up_into_an_epoch_that_has_no_quorum_without_it() {
    let mut group = TestGroup::form(4, 10.0, 1);
    group.run_for(2.0);
    group.start_fault(FaultKind::Disconnect, 25.0, 0..1);
    group.run_for(7.0);
    // The sleeper's new voter id starts the epoch, and its absence then takes the quorum away.
    group.start_fault(FaultKind::Sleep, 1.0, 3..4);
    group.wait_until(10.0, |group| group.get_status(1).epoch > group.get_status(0).epoch);
    group.start_fault(FaultKind::Disconnect, 40.0, 3..4);
    group.run_for(6.0);
    let stalled = group.get_status(1);
    assert_eq!((stalled.voter_count, stalled.needed_voter_count), (4, 1));
    group.run_for(15.0);
    assert!(group.get_status(0).log_head.length > stalled.log_head.length);
    group.run_for(20.0);
    group.assert_convergence();
}
