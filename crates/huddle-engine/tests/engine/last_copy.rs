//! An outage during a restore or a leave does not cost the last copy of a record.

use std::time::Duration;

use huddle_engine::{PageQuery, Phase, Request, SubmissionState, WaitReason};
use huddle_store::MemoryDisk;
use huddle_types::Admission;

use crate::network::{Disk, Network, derive_key};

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
    // Device 0 has lost its store before it learned its renewed id, so its counter cannot vouch under that id.
    network.run_with_confirmations(Duration::from_secs(300), |_, _| true);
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

/// Returns `suffix` after the `new_id_prefix` of device 0.
fn build_new_id(network: &Network, suffix: &str) -> String {
    network.devices[0].engine.get_status(network.now).new_id_prefix.unwrap() + suffix
}

#[test]
fn only_an_id_with_the_new_prefix_is_paid_if_no_member_holds_the_missed_own_entries() {
    let mut network = create_group_with_lost_records();
    assert_eq!(network.devices[1].engine.get_status(network.now).new_id_prefix, None);
    let balance = network.devices[0].engine.get_balance();
    let waiting_id = network.submit_transfer(0, "possibly-paid", 1, balance.spendable);
    let new_id = build_new_id(&network, "new");
    (0..2).for_each(|_| network.complete_transfer(0, &new_id, 1, 5));
    let invalid_id = build_new_id(&network, "invalid").parse().unwrap();
    let request = Request::Transfer { payee: derive_key(99).get_public_key(), amount: 1, reference: String::new() };
    let invalid_id = network.devices[0].engine.submit(network.now, invalid_id, request).unwrap().id;
    network.wait_until(0, |engine| engine.get_submission(&invalid_id).unwrap().state == SubmissionState::Rejected);

    let engine = &network.devices[0].engine;
    assert_eq!(engine.get_submission(&waiting_id).unwrap().waiting_for, Some(WaitReason::OwnHistory));
    assert_eq!(engine.get_balance().final_balance, balance.final_balance - 5);
}

/// Bug 433.
#[test]
fn refund_with_the_new_prefix_returns_a_payment_that_follows_the_missed_own_entries() {
    let mut network = create_group_with_lost_records();
    network.complete_transfer(1, "payment", 0, 7);
    network.run_for(Duration::from_secs(2));
    let position = network.devices[1].engine.get_submission(&"payment".parse().unwrap()).unwrap().position.unwrap();
    let balance = network.devices[0].engine.get_balance().final_balance;
    let cases = [
        ("possibly-paid".to_owned(), SubmissionState::Pending),
        (build_new_id(&network, "first"), SubmissionState::Applied),
    ];
    for (id, expected_state) in cases {
        let request = Request::Refund { position, amount: Some(4), reference: String::new() };
        let id = network.devices[0].engine.submit(network.now, id.parse().unwrap(), request).unwrap().id;
        network.run_for(Duration::from_secs(30));
        assert_eq!(network.devices[0].engine.get_submission(&id).unwrap().state, expected_state, "{id}");
    }
    let request = Request::Refund { position, amount: Some(4), reference: String::new() };
    let id = build_new_id(&network, "excess").parse().unwrap();
    assert_eq!(network.devices[0].engine.submit(network.now, id, request).unwrap_err().get_code(), "refund_too_large");
    assert_eq!(network.devices[0].engine.get_balance().final_balance, balance - 4);
}

#[test]
fn id_with_the_new_prefix_is_not_paid_again_after_another_restore() {
    for is_certified in [false, true] {
        let mut network = create_group_with_lost_records();
        let (backup, id) = (network.devices[0].disk.store.create_copy(), build_new_id(&network, "new"));
        network.complete_transfer(0, &id, 1, 5);
        if is_certified {
            network.complete_transfers(1, 0, 200);
            network.devices[1].engine.export_statement(network.now).unwrap();
        }
        network.run_for(Duration::from_secs(30));
        let expected_balance = network.devices[0].engine.get_balance().final_balance;
        restore_backup(&mut network, 0, &backup);
        let repeated_id = network.submit_transfer(0, &id, 1, 5);
        network.run_for(Duration::from_secs(300));

        assert_eq!(build_new_id(&network, "new") != id, is_certified);
        let expected_state = if is_certified { SubmissionState::Pending } else { SubmissionState::Applied };
        assert_eq!(network.devices[0].engine.get_submission(&repeated_id).unwrap().state, expected_state);
        assert_eq!(network.devices[0].engine.get_balance().final_balance, expected_balance);
    }
}

#[test]
fn id_with_the_new_prefix_gets_a_result_that_a_later_checkpoint_covers() {
    let mut network = create_group_with_lost_records();
    let payee = [(); 3].map(|()| network.add_member())[0];
    network.run_for(Duration::from_secs(60));
    let id = network.submit_transfer(0, &build_new_id(&network, "new"), 1, 5);
    let expected_balance = network.devices[1].engine.get_balance().final_balance + 5;
    network.run_with_filter(Duration::from_secs(30), |_, receiver| receiver != 0);
    assert_eq!(network.devices[1].engine.get_balance().final_balance, expected_balance);
    // After this many blocks, no voter retains the events that ordered the payment.
    for index in 0..200 {
        network.submit_transfer(1, &format!("other-{index}"), payee, 1);
        network.run_with_filter(Duration::from_secs(1), |sender, receiver| sender != 0 && receiver != 0);
    }
    network.devices[1].engine.export_statement(network.now).unwrap();
    network.run_with_filter(OUTAGE_DURATION, |sender, receiver| sender != 0 && receiver != 0);
    assert_eq!(network.devices[0].engine.get_submission(&id).unwrap().state, SubmissionState::Pending);
    network.run_for(Duration::from_secs(600));
    assert_eq!(network.devices[0].engine.get_submission(&id).unwrap().state, SubmissionState::Applied);
}

#[test]
fn member_can_leave_and_host_can_dissolve_although_no_member_holds_the_missed_own_entries() {
    let mut network = create_group_with_lost_records();
    network.devices[0].engine.leave(network.now).unwrap();
    network.run_for(Duration::from_secs(30));
    assert_eq!(network.devices[1].engine.get_status(network.now).voter_count, 1);
    network.wait_for_phase(0, Phase::Left);

    let mut network = create_group_with_lost_records();
    let id = network.devices[0].engine.submit(network.now, "end".parse().unwrap(), Request::Dissolve {}).unwrap().id;
    (0..2).for_each(|index| network.wait_for_phase(index, Phase::Dissolved));
    assert_eq!(network.devices[0].engine.get_submission(&id).unwrap().state, SubmissionState::Applied);
}

/// Bug 433.
#[test]
fn leave_passes_a_request_whose_result_no_member_holds() {
    for is_restarted in [false, true] {
        let mut network = create_group_with_lost_records();
        let id = network.submit_transfer(0, "possibly-paid", 1, 1);
        network.devices[0].engine.leave(network.now).unwrap();
        for has_left in [false, true] {
            if is_restarted {
                let disk = network.devices[0].disk.clone();
                network.replace_device(0, disk);
            }
            network.run_for(Duration::from_secs(30));
            assert_eq!(network.devices[1].engine.get_status(network.now).voter_count, 1);
            network.wait_for_phase(0, Phase::Left);
            let view = network.devices[0].engine.get_submission(&id).unwrap();
            assert!(view.is_in_progress() && view.waiting_for == Some(WaitReason::OwnHistory), "{has_left}: {view:?}");
        }
    }
}

#[test]
fn leaver_resumes_a_timed_out_handover_after_a_wake_or_restart() {
    for is_restart in [false, true] {
        let mut network = create_group_with_past_epochs();
        add_certified_transfers(&mut network);
        network.devices[1].engine.leave(network.now).unwrap();
        network.wait_for_phase(1, Phase::Left);
        let (newcomer, now) = (network.devices.len(), network.now);
        network.start_member();
        network.wait_until(newcomer, |engine| engine.get_status(now).voter_count == 2);
        network.devices[0].engine.leave(network.now).unwrap();
        for index in [0, newcomer] {
            network.wait_until(index, |engine| engine.get_status(now).voter_count == 1);
        }
        network.run_with_filter(OUTAGE_DURATION, |_, _| false);
        assert!(network.devices[newcomer].engine.find_log_gap().is_some());
        let leaver = &mut network.devices[0];
        assert!(leaver.engine.may_hold_last_copy(network.now) && !leaver.engine.is_radio_on());

        if is_restart {
            let disk = leaver.disk.clone();
            network.replace_device(0, disk);
        } else {
            leaver.engine.wake(network.now).unwrap();
        }
        assert_eq!(network.devices[0].engine.get_phase(), Phase::Left);
        network.wait_until(newcomer, |engine| engine.find_log_gap().is_none());
        network.wait_until(0, |engine| !engine.may_hold_last_copy(now) && !engine.is_radio_on());
    }
}

/// Returns a group whose only member, device 0, holds transfers that it made with a member that has left.
fn create_group_with_one_holder() -> Network {
    let mut network = create_group_with_past_epochs();
    add_certified_transfers(&mut network);
    network.devices[1].engine.leave(network.now).unwrap();
    network.wait_for_phase(1, Phase::Left);
    network
}

fn dissolve_group(network: &mut Network, indices: &[usize]) {
    network.devices[0].engine.submit(network.now, "end".parse().unwrap(), Request::Dissolve {}).unwrap();
    indices.iter().for_each(|&index| network.wait_for_phase(index, Phase::Dissolved));
}

#[test]
fn second_voter_shows_voting_only_with_a_copy_of_the_log() {
    let mut network = create_group_with_one_holder();
    let newcomer = network.add_member();
    assert_eq!(network.devices[newcomer].engine.get_phase(), Phase::Voting);
    assert_eq!(network.devices[newcomer].engine.find_log_gap(), None);
}

#[test]
fn log_of_a_dissolved_group_survives_consecutive_restores() {
    let (mut network, backups) = create_group_with_backups(2);
    dissolve_group(&mut network, &[0, 1]);
    for (index, backup) in backups.iter().enumerate() {
        restore_backup(&mut network, index, backup);
        network.wait_for_phase(index, Phase::Dissolved);
        assert_eq!(network.devices[index].engine.find_log_gap(), None, "device {index}");
    }
}

#[test]
fn restored_member_of_a_dissolved_group_stops_waiting_for_members_that_are_gone() {
    let (mut network, backups) = create_group_with_backups(2);
    dissolve_group(&mut network, &[0, 1]);
    restore_backup(&mut network, 1, &backups[1]);
    network.wait_until(1, |engine| engine.has_ended() && engine.find_log_gap().is_some());
    network.run_with_filter(OUTAGE_DURATION, |_, _| false);
    assert_eq!(network.devices[1].engine.get_phase(), Phase::Dissolved);
}

#[test]
fn dissolved_member_keeps_its_log_while_another_fetches_it() {
    let mut network = create_group_with_one_holder();
    let newcomers = [network.add_member(), network.add_member()];
    dissolve_group(&mut network, &[0]);
    assert!(network.devices[newcomers[1]].engine.find_log_gap().is_some());
    while newcomers.iter().any(|&index| network.devices[index].engine.find_log_gap().is_some()) {
        assert!(network.devices[0].engine.may_hold_last_copy(network.now));
        network.run_for(Duration::from_millis(100));
    }
    network.run_for(OUTAGE_DURATION);
    assert!(!network.devices[0].engine.may_hold_last_copy(network.now));
}

#[test]
fn member_that_discarded_the_log_serves_its_payments_with_a_returning_member() {
    let mut network = Network::form_group(4);
    let is_connected = |sender, receiver| sender != 3 && receiver != 3;
    network.submit_transfer(0, "missed", 3, 7);
    (0..200).for_each(|index| _ = network.submit_transfer(1, &format!("other-{index}"), 2, 1));
    network.run_with_filter(Duration::from_secs(60), is_connected);
    network.devices[0].engine.submit(network.now, "end".parse().unwrap(), Request::Dissolve {}).unwrap();
    network.run_with_filter(Duration::from_secs(60), is_connected);
    network.devices[0].engine.discard_foreign_entries().unwrap();
    network.run_with_filter(OUTAGE_DURATION, |sender, receiver| sender % 3 == 0 && receiver % 3 == 0);
    let query = PageQuery { cursor: 0, limit: 1000, is_descending: false };
    let history = network.devices[3].engine.read_history(query).unwrap();
    assert_eq!(network.devices[3].engine.get_phase(), Phase::Dissolved);
    assert!(network.devices[3].engine.find_log_gap().is_some());
    assert!(history.entries.iter().any(|entry| entry.amount == Some(7)), "{history:?}");
}

/// Lets device 1 leave, adds certified records that it misses, and lets it join again until it is in the roster.
fn rejoin_after_missed_records(network: &mut Network) {
    network.devices[1].engine.leave(network.now).unwrap();
    network.wait_for_phase(1, Phase::Left);
    for _ in 0..8 {
        let visitor = network.add_member();
        network.complete_transfers(visitor, 0, 25);
        network.devices[visitor].engine.leave(network.now).unwrap();
        network.wait_for_phase(visitor, Phase::Left);
    }
    network.run_for(Duration::from_secs(30));
    let (invite, now) = (network.devices[0].engine.create_invite(network.now).unwrap(), network.now);
    let (group, key) = (invite.genesis.compute_group_id(), derive_key(1).get_public_key());
    network.devices[1].engine.rejoin(now, "", Admission::from_invite(&group, &key, &invite.secret.unwrap())).unwrap();
    network.wait_until(0, |engine| engine.get_status(now).voter_count == 2);
}

#[test]
fn second_voter_waits_for_the_log_again_after_a_rejoin() {
    let mut network = create_group_with_past_epochs();
    rejoin_after_missed_records(&mut network);
    assert!(network.devices[1].engine.find_log_gap().is_some());
    network.wait_for_phase(1, Phase::Voting);
    assert_eq!(network.devices[1].engine.find_log_gap(), None);
}

/// Returns a group whose device 1 has woken with a gap from a sleep, in which `leaver_count` of five voters left.
fn wake_second_voter(leaver_count: usize) -> Network {
    let mut network = create_group_with_past_epochs();
    let visitors = [(); 3].map(|()| network.add_member());
    network.devices[1].engine.sleep(network.now).unwrap();
    for visitor in visitors {
        network.complete_transfers(visitor, 0, 200);
        network.run_for(OUTAGE_DURATION);
    }
    for &visitor in &visitors[..leaver_count] {
        network.devices[visitor].engine.leave(network.now).unwrap();
        network.wait_for_phase(visitor, Phase::Left);
    }
    network.devices[1].engine.wake(network.now).unwrap();
    let (now, key) = (network.now, derive_key(1).get_public_key());
    network.wait_until(1, |engine| engine.find_log_gap().is_some() && engine.get_status(now).voters.contains(&key));
    network
}

/// Returns whether that device has a gap when it shows `voting`.
fn has_gap_after_wake(leaver_count: usize) -> bool {
    let mut network = wake_second_voter(leaver_count);
    network.wait_for_phase(1, Phase::Voting);
    network.devices[1].engine.find_log_gap().is_some()
}

#[test]
fn second_voter_waits_for_the_records_that_it_missed_while_asleep() {
    assert_eq!([2, 3].map(has_gap_after_wake), [false; 2]);
}

#[test]
fn second_of_four_or_more_voters_wakes_without_waiting_for_backfill() {
    for leaver_count in [0, 1] {
        let mut network = wake_second_voter(leaver_count);
        let now = network.now;
        network.wait_until(1, |engine| engine.get_status(now).is_participating());
        network.complete_transfer(1, "awake", 0, 1);
        assert!(network.devices[1].engine.find_log_gap().is_some());
    }
}

#[test]
fn status_of_a_sleeping_voter_shows_that_its_copy_is_missing() {
    let mut network = wake_second_voter(3);
    network.devices[1].engine.sleep(network.now).unwrap();
    network.wait_for_phase(1, Phase::Asleep);
    assert!(network.devices[1].engine.get_status(network.now).is_restoring_log);
    network.devices[1].engine.wake(network.now).unwrap();
    network.wait_for_phase(1, Phase::Voting);
    assert!(!network.devices[1].engine.get_status(network.now).is_restoring_log);
}

#[test]
fn second_of_four_voters_shows_voting_only_with_a_complete_log() {
    assert!(!has_gap_after_wake(1), "the phase is `voting` while the log has a gap");
}

#[test]
fn wait_for_a_restored_log_ends_if_no_voter_can_prove_its_records() {
    let mut network = create_group_with_past_epochs();
    network.run_for(Duration::from_secs(10));
    let backup = network.devices[0].disk.store.create_copy();
    rejoin_after_missed_records(&mut network);
    network.run_for(Duration::from_secs(1));
    restore_backup(&mut network, 0, &backup);
    network.run_for(Duration::from_secs(300));
    for device in &network.devices[..2] {
        assert!(device.engine.find_log_gap().is_some());
        assert_eq!(device.engine.get_phase(), Phase::Voting);
    }
}

#[test]
fn second_voter_waits_for_the_log_of_a_dissolved_group() {
    let mut network = create_group_with_one_holder();
    let (newcomer, now) = (network.devices.len(), network.now);
    network.start_member();
    network.wait_until(newcomer, |engine| engine.get_status(now).voter_count == 2);
    dissolve_group(&mut network, &[0, newcomer]);
    assert_eq!(network.devices[newcomer].engine.find_log_gap(), None);
}

#[test]
fn one_of_many_simultaneous_joiners_waits_for_the_log() {
    let mut network = create_group_with_one_holder();
    let joiners = network.devices.len()..network.devices.len() + 9;
    joiners.clone().for_each(|_| network.start_member());
    joiners.clone().for_each(|index| network.wait_for_phase(index, Phase::Voting));
    assert!(network.devices[joiners].iter().any(|device| device.engine.find_log_gap().is_none()));
}

#[test]
fn leaver_keeps_its_copy_after_every_keeper_has_lost_the_records() {
    for has_wake in [false, true] {
        let mut network = create_group_with_lost_records();
        let leaver = network.devices.len() - 1;
        let engine = &mut network.devices[leaver].engine;
        assert!(!engine.has_unconfirmed_copy());
        match has_wake {
            true => engine.wake(network.now).unwrap(),
            false => engine.request_confirmations(network.now),
        }
        network.run_for(Duration::from_secs(1));
        assert!(network.devices[leaver].engine.has_unconfirmed_copy(), "has_wake = {has_wake}");
        network.run_for(Duration::from_secs(120));
        let has_other_holder = (0..2).any(|index| network.devices[index].engine.find_log_gap().is_none());
        assert!(has_other_holder || network.devices[leaver].engine.has_unconfirmed_copy(), "has_wake = {has_wake}");
    }
}
