//! An outage during a restore or a leave does not cost the last copy of a record.

use std::time::Duration;

use huddle_engine::{Phase, SubmissionState, WaitReason};
use huddle_store::MemoryDisk;

use crate::network::{Disk, Network};

const OUTAGE_DURATION: Duration = Duration::from_secs(120);

/// Adds transfers from device 0 to device 1, and a checkpoint that covers them.
fn add_certified_transfers(network: &mut Network) {
    network.complete_transfers(0, 1, 200);
    network.devices[0].engine.export_statement(network.now).unwrap();
    network.run_for(Duration::from_secs(30));
}

/// Returns a group of two that is past its first epochs, in which backfill starts without a pause.
fn create_group_with_past_epochs() -> Network {
    let mut network = Network::form_group(2);
    for _ in 0..4 {
        let visitor = network.add_member();
        network.devices[visitor].engine.leave(network.now).unwrap();
        network.wait_for_phase(visitor, Phase::Left);
    }
    network
}

/// Returns a group, and a backup of each store that precedes its transfers.
fn create_group_with_backups(member_count: usize) -> (Network, Vec<MemoryDisk>) {
    let mut network = Network::form_group(member_count);
    network.run_for(Duration::from_secs(10));
    let backups = network.devices.iter().map(|device| device.disk.store.create_copy()).collect();
    add_certified_transfers(&mut network);
    (network, backups)
}

fn restore_backup(network: &mut Network, index: usize, backup: &MemoryDisk) {
    let counter = network.devices[index].disk.counter.clone();
    network.replace_device(index, Disk { store: backup.create_copy(), counter });
}

/// Runs until the restored device `index` is current, which precedes its backfill.
fn wait_until_current(network: &mut Network, index: usize) {
    network.wait_until(index, |engine| engine.get_balance().is_current && engine.find_log_gap().is_some());
}

/// Returns a group of two whose second store was restored while it held the only copy of the transfers.
fn create_group_with_lost_records() -> Network {
    let mut network = create_group_with_past_epochs();
    network.run_for(Duration::from_secs(10));
    let backups = Vec::from_iter(network.devices.iter().map(|device| device.disk.store.create_copy()));
    // The records do not involve device 1, which therefore fetches them only by backfill.
    let payee = network.add_member();
    network.complete_transfers(0, payee, 200);
    network.devices[payee].engine.leave(network.now).unwrap();
    network.wait_for_phase(payee, Phase::Left);
    network.run_for(Duration::from_secs(30));
    restore_backup(&mut network, 1, &backups[1]);
    network.complete_transfer(1, "restored", 0, 1);
    restore_backup(&mut network, 0, &backups[0]);
    network.run_for(Duration::from_secs(300));
    assert!(network.devices[..2].iter().all(|device| device.engine.find_log_gap().is_some()));
    network
}

#[test]
fn log_survives_consecutive_restores_at_any_roster_size() {
    for member_count in [3, 4, 5, 7] {
        let (mut network, backups) = create_group_with_backups(member_count);
        for (index, backup) in backups.iter().enumerate() {
            restore_backup(&mut network, index, backup);
            network.wait_for_phase(index, Phase::Voting);
            assert_eq!(network.devices[index].engine.find_log_gap(), None, "device {index} of {member_count}");
            (0..member_count).for_each(|each| network.wait_for_phase(each, Phase::Voting));
        }
        network.complete_transfer(0, "after", 1, 1);
    }
}

#[test]
fn outage_does_not_end_the_wait_for_a_restored_log() {
    let (mut network, backups) = create_group_with_backups(3);
    restore_backup(&mut network, 2, &backups[2]);
    wait_until_current(&mut network, 2);
    network.run_for(Duration::from_secs(1));
    for _ in 0..OUTAGE_DURATION.as_secs() {
        network.run_with_filter(Duration::from_secs(1), |_, _| false);
        assert_eq!(network.devices[2].engine.get_phase(), Phase::CatchingUp);
    }
    network.wait_for_phase(2, Phase::Voting);
    assert_eq!(network.devices[2].engine.find_log_gap(), None);
}

#[test]
fn wait_for_a_restored_log_ends_if_the_voters_lack_it_too() {
    assert_eq!(create_group_with_lost_records().devices[1].engine.get_phase(), Phase::Voting);
}

#[test]
#[should_panic(expected = "bug 433")]
fn request_ends_although_no_member_holds_the_missed_own_entries() {
    let mut network = create_group_with_lost_records();
    let id = network.submit_transfer(0, "after", 1, 1);
    network.complete_transfer(1, "control", 0, 1);
    network.run_for(Duration::from_secs(600));
    let view = network.devices[0].engine.get_submission(&id).unwrap();
    if view.state == SubmissionState::Pending {
        assert_eq!(view.waiting_for, Some(WaitReason::OwnHistory));
        panic!("bug 433: the request is pending after 600 s in a group that orders other payments");
    }
}

#[test]
fn leaver_resumes_a_timed_out_handover_after_a_wake_or_restart() {
    for is_restart in [false, true] {
        let mut network = create_group_with_past_epochs();
        add_certified_transfers(&mut network);
        network.devices[1].engine.leave(network.now).unwrap();
        network.wait_for_phase(1, Phase::Left);
        let newcomer = network.add_member();
        network.devices[0].engine.leave(network.now).unwrap();
        let now = network.now;
        for index in [0, newcomer] {
            network.wait_until(index, |engine| engine.get_status(now).voter_count == 1);
        }
        network.run_with_filter(OUTAGE_DURATION, |_, _| false);
        assert!(network.devices[newcomer].engine.find_log_gap().is_some());
        let leaver = &mut network.devices[0];
        assert!(leaver.engine.may_hold_last_copy() && !leaver.engine.is_radio_on());

        if is_restart {
            let disk = leaver.disk.clone();
            network.replace_device(0, disk);
        } else {
            leaver.engine.wake(network.now).unwrap();
        }
        assert_eq!(network.devices[0].engine.get_phase(), Phase::Left);
        network.wait_until(newcomer, |engine| engine.find_log_gap().is_none());
        network.wait_until(0, |engine| !engine.may_hold_last_copy() && !engine.is_radio_on());
    }
}
