//! Full and corrupt disks.

use huddle_bench::backend::NodeId;
use huddle_bench::scenario::FaultKind;
use huddle_engine::{Error, Phase};
use huddle_store::{Store, StoreError};

use crate::TestGroup;

#[test]
fn a_node_with_a_full_disk_stops_sending_says_why_and_returns_once_there_is_space() {
    let mut group = TestGroup::form(6, 20.0, 1);
    group.0.backend.get_disk(NodeId(2)).set_full(true);
    group.wait_for_phase(2, Phase::Halted);
    let (status, sent_count) = (group.get_status(2), group.get_counter(2, "link_sent_count"));
    let fault = status.fault.unwrap();
    assert_eq!((fault.code.as_str(), fault.message.as_str()), ("storage_failed", "the disk is full"));
    group.wait_until(15.0, |group| group.get_status(0).voter_count == 5);
    assert_eq!((group.get_status(2).log_head, group.get_counter(2, "link_sent_count")), (status.log_head, sent_count));

    group.0.backend.get_disk(NodeId(2)).set_full(false);
    group.wait_for_phase(2, Phase::Voting);
    group.assert_convergence();
}

#[test]
fn a_submission_that_cannot_be_synced_is_refused_and_never_paid() {
    let mut group = TestGroup::form(4, 0.0, 1);
    group.run_for(40.0);
    let balance = group.get_balance(2);
    group.0.backend.get_disk(NodeId(2)).set_full(true);
    assert!(matches!(group.submit_transfer(2, "refused", 0, 100), Err(Error::Storage(_))));
    group.0.backend.get_disk(NodeId(2)).set_full(false);
    group.wait_for_phase(2, Phase::Voting);
    group.run_for(5.0);
    assert_eq!((group.get_balance(2), group.get_status(2).pending_count), (balance, 0));
    group.assert_convergence();
}

#[test]
fn a_corrupt_store_is_refused_and_the_key_recovers_its_account_on_an_empty_one() {
    let mut group = TestGroup::form(5, 20.0, 1);
    group.run_for(3.0);
    group.0.groups_mut()[0].stop_load();
    group.run_for(3.0);
    let balance = group.get_balance(3);
    let disk = group.0.backend.get_disk(NodeId(3)).create_copy();
    disk.corrupt_bytes(16_384..disk.get_size_bytes());
    assert!(matches!(Store::open_memory(&disk), Err(StoreError::Corrupt(_))));

    group.start_fault(FaultKind::WipeDisk, 0.0, [3]);
    group.wait_for_phase(3, Phase::Voting);
    assert_eq!(group.get_balance(3), balance);
    group.assert_convergence();
}
