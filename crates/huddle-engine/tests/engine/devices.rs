//! Members that restore a backup, move to another device, or run two devices.

use std::time::Duration;

use huddle_engine::{Engine, EntryKind, PageQuery, Phase, Request, SubmissionState};
use huddle_ledger::verify_proof_file;
use huddle_settlement::{Terms, settle};
use huddle_store::{MemoryDisk, Store};
use huddle_types::{DirectVerifier, Invite, RosterPin};

use crate::network::{Disk, Network, derive_key};
use crate::settlement::verify_file;
use crate::stall::open_stall;

const STEP: Duration = Duration::from_millis(10);

impl Network {
    /// Returns a copy of the store of device `index`, on a new device.
    fn copy_store(&self, index: usize) -> Disk {
        self.devices[index].disk.store.create_copy().into()
    }

    /// Switches device `index` off, starts `disk` with its key, and returns its disk.
    pub fn replace_device(&mut self, index: usize, disk: Disk) -> Disk {
        let later_devices = self.devices.split_off(index + 1);
        let previous = self.devices.pop().unwrap().disk;
        self.now += STEP;
        self.add_device(disk, Engine::open);
        self.devices.extend(later_devices);
        previous
    }

    /// Runs until device `index` votes. Each user confirms the device when its status asks for that.
    #[track_caller]
    pub fn confirm_until_voting(&mut self, index: usize) {
        let deadline = self.now + Duration::from_secs(60);
        while self.devices[index].engine.get_phase() != Phase::Voting {
            assert!(self.now < deadline, "timeout in {:?}", self.devices[index].engine.get_status(self.now));
            self.run_with_confirmations(STEP, |_, _| true);
        }
    }

    /// Like [`Self::run_with_filter`], with users who confirm their devices when the status asks for that.
    pub fn run_with_confirmations(&mut self, duration: Duration, is_delivered: impl Fn(usize, usize) -> bool) {
        let end = self.now + duration;
        while self.now < end {
            self.run_with_filter(STEP, &is_delivered);
            for index in 0..self.devices.len() {
                if self.get_notice_code(index).as_deref() == Some("device_unconfirmed") {
                    self.devices[index].engine.confirm_device(self.now).unwrap();
                }
            }
        }
    }

    /// Moves member `index` to a new device without retiring the old one, and returns the old one's disk once the new one votes.
    #[track_caller]
    fn move_member(&mut self, index: usize) -> Disk {
        let old_device = self.replace_device(index, self.copy_store(index));
        self.confirm_until_voting(index);
        old_device
    }

    /// Starts device `index` on `store` with its own counter, and returns its disk.
    fn restore_store(&mut self, index: usize, store: MemoryDisk) -> Disk {
        self.replace_device(index, Disk { store, counter: self.devices[index].disk.counter.clone() })
    }

    /// Starts `disk` as the last device, beside device `index` and with its key.
    fn add_second_device(&mut self, index: usize, disk: Disk) -> usize {
        let later_devices = self.devices.split_off(index);
        self.now += STEP;
        self.add_device(disk, Engine::open);
        self.devices.splice(index..index, later_devices);
        self.devices.len() - 1
    }

    pub fn get_notice_code(&self, index: usize) -> Option<String> {
        self.devices[index].engine.get_status(self.now).store_notice.map(|notice| notice.code)
    }

    fn count_renewals(&self, index: usize) -> u64 {
        self.devices[index].engine.get_metrics().counters.get("engine_renewals").copied().unwrap_or(0)
    }

    /// Submits a deposit of the founder, and returns its state after 10 s without contact to other devices.
    fn deposit_alone(&mut self, id: &str) -> SubmissionState {
        let request = Request::Deposit { account: derive_key(0).get_public_key(), amount: 1 };
        let id = self.devices[0].engine.submit(self.now, id.parse().unwrap(), request).unwrap().id;
        self.run_with_filter(Duration::from_secs(10), |_, _| false);
        self.devices[0].engine.get_submission(&id).unwrap().state
    }

    #[track_caller]
    fn assert_stopped(&mut self) {
        let id = self.submit_transfer(0, "after-stop", 1, 1);
        self.run_for(Duration::from_secs(30));
        assert_eq!(self.devices[0].engine.get_submission(&id).unwrap().state, SubmissionState::Pending);
        for index in 0..self.devices.len() {
            assert_eq!(self.get_notice_code(index).as_deref(), Some("too_few_intact_voters"), "device {index}");
            self.devices[index].engine.export_statement(self.now).unwrap();
        }
    }
}

fn form_idle_group(member_count: usize) -> Network {
    let mut network = Network::form_group(member_count);
    network.complete_transfer(0, "first", 1, 1);
    network.run_for(Duration::from_secs(3));
    network
}

#[test]
fn early_backup_of_a_founder_does_not_match_the_counter_of_a_join_on_a_new_device() {
    let mut network = Network::form_group(1);
    let mut backups = vec![network.copy_store(0)];
    assert_eq!(network.deposit_alone("first"), SubmissionState::Applied);
    backups.push(network.copy_store(0));
    let invite = network.devices[0].engine.create_invite(network.now).unwrap();
    for backup in backups {
        network.devices.clear();
        network.add_device(MemoryDisk::new(), |config, store, now| Engine::join(config, store, &invite, "", now));
        network.restore_store(0, backup.store);
        assert_eq!(network.deposit_alone("second"), SubmissionState::Pending);
    }
}

#[test]
fn intact_store_keeps_its_vote_after_its_backup_was_opened() {
    let mut network = Network::form_group(1);
    let backup = network.copy_store(0);
    ["first", "second"].into_iter().for_each(|id| _ = network.deposit_alone(id));
    let intact = network.restore_store(0, backup.store);
    assert_eq!(network.deposit_alone("on-backup"), SubmissionState::Pending);
    network.replace_device(0, intact);
    assert_eq!(network.deposit_alone("third"), SubmissionState::Applied);
}

#[test]
fn only_voter_keeps_its_vote_after_starts_without_its_counter() {
    for (start_count, has_request) in [(1, false), (1, true), (3, false), (3, true)] {
        let mut network = Network::form_group(1);
        for round in 0..2 {
            assert_eq!(network.deposit_alone(&format!("before-{round}")), SubmissionState::Applied);
            let disk = network.devices[0].disk.clone();
            for _ in 0..start_count {
                network.replace_device(0, disk.store.clone().into());
                network.run_for(Duration::from_secs(10));
                network.restore_store(0, disk.store.clone());
            }
            let id = format!("unmatched-{round}");
            assert!(!has_request || network.deposit_alone(&id) == SubmissionState::Pending);
            network.replace_device(0, disk.clone());
            network.replace_device(0, disk);
            assert_eq!(network.deposit_alone(&id), SubmissionState::Applied);
        }
    }
}

#[test]
fn copy_of_an_only_voter_that_ran_without_a_counter_gets_no_vote_once_the_original_has_signed() {
    let mut network = Network::form_group(1);
    let original = network.replace_device(0, network.copy_store(0));
    network.run_for(Duration::from_secs(10));
    let copy = network.replace_device(0, original);
    ["first", "second"].into_iter().for_each(|id| assert_eq!(network.deposit_alone(id), SubmissionState::Applied));
    network.restore_store(0, copy.store);
    assert_eq!(network.deposit_alone("on-copy"), SubmissionState::Pending);
}

#[test]
fn only_voter_that_returns_to_its_counter_shares_no_voter_id_with_its_copy() {
    let mut network = open_stall();
    let original = network.replace_device(0, network.copy_store(0));
    network.run_for(Duration::from_secs(10));
    let copy = network.replace_device(0, Disk { store: network.copy_store(0).store, counter: original.counter });
    network.wait_for_phase(0, Phase::Voting);
    network.run_for(Duration::from_secs(10));
    let second_index = network.add_second_device(0, copy);
    network.run_for(Duration::from_secs(30));
    assert_eq!(network.get_notice_code(second_index).as_deref(), Some("too_few_intact_voters"));
    let id = network.submit_transfer(1, "beside-copy", 0, 1);
    network.wait_until(1, |engine| engine.get_submission(&id).unwrap().position.is_some());
}

/// The founder of two moves to a second device, pays there and returns to the first. Returns the other member's backup
/// from before the move.
fn pay_on_second_device(network: &mut Network, should_retire: bool) -> Disk {
    let backup = network.copy_store(1);
    if should_retire {
        network.devices[0].engine.retire_store(network.now).unwrap();
    }
    let first_device = network.move_member(0);
    network.complete_transfer(0, "rent", 1, 40);
    network.replace_device(0, first_device);
    backup
}

#[test]
fn restored_member_refuses_a_renewal_with_an_old_device_that_lacks_what_its_counter_holds() {
    let mut network = form_idle_group(2);
    let backup = pay_on_second_device(&mut network, false);
    network.restore_store(1, backup.store);
    network.run_with_confirmations(Duration::from_secs(10), |_, _| true);
    network.assert_stopped();
}

#[test]
fn retired_device_does_not_vouch_for_a_member_that_restores_on_a_new_device() {
    let mut network = form_idle_group(2);
    let backup = pay_on_second_device(&mut network, true);
    network.replace_device(1, backup);
    network.assert_stopped();
}

impl Network {
    /// Asserts that device `index` asks its user before it vouches, and that nothing becomes final meanwhile.
    #[track_caller]
    fn assert_device_unconfirmed(&mut self, index: usize) {
        self.assert_stopped_with_notice(index, "device_unconfirmed");
    }

    /// Asserts that device `index` does not vouch, because the former devices of the lost voters could outweigh it. A confirmation
    /// changes nothing.
    #[track_caller]
    fn assert_renewal_refused(&mut self, index: usize) {
        self.assert_stopped_with_notice(index, "too_few_intact_voters");
        self.devices[index].engine.confirm_device(self.now).unwrap();
        self.assert_stopped_with_notice(index, "too_few_intact_voters");
    }

    #[track_caller]
    fn assert_stopped_with_notice(&mut self, index: usize, code: &str) {
        let id = self.submit_transfer(0, "unconfirmed", 1, 1);
        self.run_for(Duration::from_secs(30));
        assert_eq!(self.devices[0].engine.get_submission(&id).unwrap().state, SubmissionState::Pending);
        assert_eq!(self.get_notice_code(index).as_deref(), Some(code));
    }

    /// Runs a group of two whose founder has moved, until the founder has both signatures and the other voter only its own.
    fn complete_renewal_on_founder_only(&mut self) {
        while self.get_notice_code(1).as_deref() != Some("device_unconfirmed") {
            self.run_for(STEP);
        }
        self.run_with_confirmations(Duration::from_secs(2), |source, _| source == 1);
        assert_eq!([0, 1].map(|index| self.count_renewals(index)), [1, 0]);
    }

    fn put_to_sleep(&mut self, index: usize) {
        self.devices[index].engine.sleep(self.now).unwrap();
        self.run_for(Duration::from_secs(1));
        assert_eq!(self.devices[index].engine.get_phase(), Phase::Asleep);
    }

    fn restart_device(&mut self, index: usize) {
        self.replace_device(index, self.devices[index].disk.clone());
    }
}

#[test]
fn unretired_device_does_not_vouch_for_a_member_that_restores_on_a_new_device() {
    let mut network = form_idle_group(2);
    let backup = pay_on_second_device(&mut network, false);
    // A confirmation that precedes the notice has no effect.
    network.devices[0].engine.confirm_device(network.now).unwrap();
    network.replace_device(1, backup);
    network.assert_device_unconfirmed(0);
    assert!(network.devices[1].engine.get_status(network.now).store_notice.unwrap().message.contains("confirm-device"));
}

#[test]
fn old_devices_of_two_members_that_have_both_moved_do_not_renew() {
    let mut network = form_idle_group(2);
    let old_devices = [0, 1].map(|index| {
        let old_device = network.move_member(index);
        network.complete_transfer(index, "on-new-device", 1 - index, 40);
        network.run_for(Duration::from_secs(3));
        (index, old_device)
    });
    for (index, disk) in old_devices {
        network.replace_device(index, disk);
    }
    network.assert_device_unconfirmed(1);
    assert_eq!([0, 1].map(|index| network.count_renewals(index)), [0; 2]);
}

#[test]
fn old_device_takes_the_vote_back_once_the_other_voter_confirms() {
    let mut network = form_idle_group(2);
    let old_device = network.move_member(0);
    network.complete_transfer(0, "on-new-device", 1, 1);
    network.run_for(Duration::from_secs(3));
    network.replace_device(0, old_device);
    network.restart_device(1);
    network.assert_device_unconfirmed(1);
    network.devices[1].engine.confirm_device(network.now).unwrap();
    network.complete_transfer(0, "on-old-device", 1, 1);
}

#[test]
fn counter_that_has_vouched_for_a_move_does_not_let_the_old_device_vouch_for_its_restored_store() {
    let mut network = form_idle_group(2);
    let backup = network.copy_store(1);
    let old_device = network.replace_device(0, network.copy_store(0));
    network.complete_renewal_on_founder_only();
    network.restore_store(1, backup.store);
    network.replace_device(0, old_device);
    network.assert_device_unconfirmed(0);
}

/// Cuts the founder's first device off, without stopping it, while its member pays on a second one.
fn pay_while_first_device_runs(is_suspended: bool) -> Network {
    let mut network = form_idle_group(2);
    let backup = network.copy_store(1);
    let second_index = network.add_second_device(0, network.copy_store(0));
    let request = Request::Transfer { payee: derive_key(1).get_public_key(), amount: 40, reference: String::new() };
    let id = network.devices[second_index].engine.submit(network.now, "rent".parse().unwrap(), request).unwrap().id;
    network.run_with_confirmations(Duration::from_secs(20), |source, destination| source.min(destination) > 0);
    assert_eq!(network.devices.pop().unwrap().engine.get_submission(&id).unwrap().state, SubmissionState::Applied);
    if is_suspended {
        network.devices[0].engine.handle_suspend(network.now);
    }
    network.replace_device(1, backup);
    network
}

#[test]
fn device_that_was_suspended_while_its_replacement_ran_does_not_vouch() {
    pay_while_first_device_runs(true).assert_device_unconfirmed(0);
}

#[test]
fn device_that_ran_out_of_range_while_its_replacement_ran_does_not_vouch() {
    pay_while_first_device_runs(false).assert_device_unconfirmed(0);
}

/// Returns a group of two whose second voter has not heard of its admission.
fn form_group_with_isolated_newcomer() -> Network {
    let mut network = Network::form_group(1);
    network.start_member();
    network.wait_until(0, |engine| engine.list_members().len() == 2);
    network.run_with_filter(Duration::from_secs(10), |_, _| false);
    network
}

#[test]
fn newcomer_that_stopped_before_its_first_event_does_not_vouch_after_its_replacement_ran() {
    let mut network = form_group_with_isolated_newcomer();
    let backup = network.copy_store(0);
    let old_device = network.move_member(1);
    network.complete_transfer(0, "rent", 1, 40);
    network.replace_device(0, backup);
    network.replace_device(1, old_device);
    network.assert_device_unconfirmed(1);
}

/// Returns three voters, of which the last has moved. Only the founder has heard every endorsement, and has signed.
fn sign_cut_on_founder_only(is_retired: bool) -> Network {
    let mut network = form_idle_group(3);
    if is_retired {
        network.devices[2].engine.retire_store(network.now).unwrap();
    }
    network.replace_device(2, network.copy_store(2));
    while network.get_notice_code(0).is_none() {
        network.run_for(STEP);
    }
    network.run_with_filter(Duration::from_secs(3), |source, _| source != 0);
    network
}

#[test]
fn old_device_does_not_complete_its_signed_cut_after_another_renewal() {
    let mut network = sign_cut_on_founder_only(true);
    let backups = [1, 2].map(|index| (index, network.copy_store(index)));
    let old_device = network.move_member(0);
    network.complete_transfer(0, "rent", 1, 40);
    for (index, disk) in backups.into_iter().chain([(0, old_device)]) {
        network.replace_device(index, disk);
    }
    network.assert_device_unconfirmed(0);
    assert_eq!([0, 1, 2].map(|index| network.count_renewals(index)), [0; 3]);
    assert!(network.devices[1].engine.get_status(network.now).store_notice.unwrap().message.contains("confirm-device"));
}

/// Without the retirement, the other renewal of the test above does not happen, so no payment can be reversed.
#[test]
fn signer_of_a_cut_gets_no_other_renewal_after_a_second_unretired_move() {
    let mut network = sign_cut_on_founder_only(false);
    network.replace_device(0, network.copy_store(0));
    network.assert_renewal_refused(1);
    assert_eq!([0, 1, 2].map(|index| network.count_renewals(index)), [0; 3]);
}

#[test]
fn interrupted_signer_completes_its_cut_unasked_unless_another_intact_voter_has_moved() {
    for (is_restart, is_retired) in [(false, false), (false, true), (true, false), (true, true)] {
        for change in ["none", "restart", "restore", "move"] {
            let mut network = sign_cut_on_founder_only(is_retired);
            match is_restart {
                true => network.restart_device(0),
                false => network.devices[0].engine.handle_suspend(network.now),
            }
            match change {
                "restart" => network.restart_device(1),
                "restore" => {
                    let invite = network.devices[0].engine.create_invite(network.now).unwrap();
                    network.wipe_store(1, &invite);
                }
                "move" if !is_retired => {
                    network.replace_device(1, network.copy_store(1));
                    network.assert_renewal_refused(0);
                    continue;
                }
                "move" => {
                    network.replace_device(1, network.copy_store(1));
                    network.assert_device_unconfirmed(0);
                    network.devices[0].engine.confirm_device(network.now).unwrap();
                }
                _ => {}
            }
            network.complete_transfer(2, "second", 0, 1);
        }
    }
}

#[test]
fn two_of_three_voters_vouch_unasked_for_a_move_whether_or_not_they_have_restarted() {
    for restarted_count in [1, 2] {
        let mut network = form_idle_group(3);
        network.replace_device(2, network.copy_store(2));
        (0..restarted_count).for_each(|index| network.restart_device(index));
        network.complete_transfer(2, "second", 0, 1);
    }
}

#[test]
fn old_device_does_not_vouch_for_backups_on_new_devices_after_the_other_voters_vouched_for_its_move() {
    for member_count in [3, 6] {
        let mut network = form_idle_group(member_count);
        let moved_count = member_count / 3;
        let backups = Vec::from_iter(
            (member_count - moved_count - 1..member_count).map(|index| (index, network.copy_store(index))),
        );
        let old_devices = Vec::from_iter(
            (0..moved_count).map(|index| (index, network.replace_device(index, network.copy_store(index)))),
        );
        let bystander = (member_count == 6).then(|| network.devices[2].disk.create_copy());
        network.complete_transfer(0, "rent", 1, 40);
        // Of six voters, one may be dishonest and vouch twice.
        for (index, disk) in backups.into_iter().chain(old_devices).chain(bystander.map(|disk| (2, disk))) {
            network.replace_device(index, disk);
        }
        network.assert_renewal_refused(0);
    }
}

#[test]
fn renewal_below_the_threshold_waits_for_each_intact_voter_and_names_those_that_must_confirm() {
    for (member_count, intact_count) in [(2, 1), (3, 1), (5, 3), (6, 3)] {
        let mut network = form_idle_group(member_count);
        if member_count % 3 == 0 {
            network.devices[intact_count].engine.retire_store(network.now).unwrap();
        }
        (intact_count..member_count).for_each(|index| _ = network.replace_device(index, network.copy_store(index)));
        for index in 0..intact_count {
            network.assert_device_unconfirmed(index);
            let notice = network.devices[member_count - 1].engine.get_status(network.now).store_notice.unwrap();
            assert_eq!(notice.code, "renewal_needs_all_voters");
            let (names, _) = notice.message.split_once("every voter.").unwrap().1.split_once("must run").unwrap();
            let listed = Vec::from_iter((0..member_count).filter(|id| names.contains(&format!("(account {id})"))));
            assert_eq!(listed, Vec::from_iter(index..intact_count), "{}", notice.message);
            network.devices[index].engine.confirm_device(network.now).unwrap();
        }
        network.complete_transfer(member_count - 1, "second", 0, 1);
    }
}

#[test]
fn renewal_that_unretired_devices_could_outweigh_is_refused_by_each_intact_voter() {
    for (member_count, intact_count) in [(3, 1), (6, 3)] {
        let mut network = form_idle_group(member_count);
        (intact_count..member_count).for_each(|index| _ = network.replace_device(index, network.copy_store(index)));
        (0..intact_count).for_each(|index| network.assert_renewal_refused(index));
    }
}

#[test]
fn one_lost_voter_on_its_own_device_lets_the_others_move_unasked() {
    for (member_count, intact_count) in [(3, 1), (5, 3), (6, 3)] {
        let mut network = form_idle_group(member_count);
        let invite = network.devices[0].engine.create_invite(network.now).unwrap();
        (intact_count + 1..member_count).for_each(|index| _ = network.replace_device(index, network.copy_store(index)));
        // The counter keeps the claim through any number of empty stores.
        for _ in 0..3 {
            network.wipe_store(intact_count, &invite);
            network.run_for(Duration::from_secs(1));
        }
        network.complete_transfer(member_count - 1, "second", 0, 1);
    }
}

#[test]
fn either_of_two_voters_moves_unasked_after_retirement_any_number_of_times() {
    let mut network = form_idle_group(2);
    for (number, index) in [0, 1, 1, 0, 0, 1].into_iter().enumerate() {
        network.devices[index].engine.retire_store(network.now).unwrap();
        network.replace_device(index, network.copy_store(index));
        let start_time = network.now;
        network.complete_transfer(index, &number.to_string(), 1 - index, 1);
        assert!(network.now - start_time < Duration::from_secs(5), "move {number}");
        // A voter that retires before it has completed the renewal has already vouched under its id.
        network.run_for(Duration::from_secs(1));
    }
}

#[test]
fn copy_of_a_store_does_not_count_as_retired_while_the_counter_keeps_its_claim() {
    let mut network = form_idle_group(2);
    network.devices[1].disk.counter.schedule_power_loss(0);
    network.devices[1].engine.retire_store(network.now).unwrap_err();
    network.replace_device(1, network.copy_store(1));
    network.assert_device_unconfirmed(0);
}

#[test]
fn copies_of_a_retired_store_do_not_support_the_renewals_of_two_other_voters() {
    let mut network = form_idle_group(3);
    network.devices[2].engine.retire_store(network.now).unwrap();
    let backups = [1, 2].map(|index| (index, network.copy_store(index)));
    let old_device = network.replace_device(0, network.copy_store(0));
    network.replace_device(2, network.copy_store(2));
    network.assert_device_unconfirmed(1);
    network.confirm_until_voting(0);
    for (index, disk) in backups.into_iter().chain([(0, old_device)]) {
        network.replace_device(index, disk);
    }
    network.assert_device_unconfirmed(0);
}

#[test]
fn restarted_voters_vouch_unasked_for_a_restore_on_the_same_device_or_a_move_after_retirement() {
    for (member_count, is_move) in [(2, false), (2, true), (3, false), (3, true)] {
        let mut network = form_idle_group(member_count);
        let backup = network.copy_store(0);
        network.complete_transfer(0, "second", 1, 1);
        if is_move {
            network.devices[0].engine.retire_store(network.now).unwrap();
            network.replace_device(0, network.copy_store(0));
        } else {
            network.restore_store(0, backup.store);
        }
        (0..member_count).for_each(|index| network.restart_device(index));
        network.complete_transfer(0, "third", 1, 1);
    }
}

/// Returns a group of two whose second voter has signed no event.
fn form_group_without_newcomer_event() -> Network {
    let mut network = Network::form_group(2);
    network.run_for(Duration::from_secs(3));
    assert_eq!(network.devices[1].engine.get_metrics().counters.get("gossip_sent_events").copied().unwrap_or(0), 0);
    network
}

impl Network {
    /// Starts device `index` on an empty store with its own counter, and joins with `invite`.
    pub fn wipe_store(&mut self, index: usize, invite: &Invite) {
        let later_devices = self.devices.split_off(index + 1);
        let disk = Disk { store: MemoryDisk::new(), counter: self.devices.pop().unwrap().disk.counter };
        self.now += STEP;
        self.add_device(disk, |config, store, now| Engine::join(config, store, invite, "", now));
        self.devices.extend(later_devices);
    }
}

#[test]
fn restarted_voter_vouches_unasked_for_a_wipe_on_a_device_that_has_signed_no_event() {
    let mut network = form_group_without_newcomer_event();
    let invite = network.devices[0].engine.create_invite(network.now).unwrap();
    network.wipe_store(1, &invite);
    network.restart_device(0);
    network.complete_transfer(0, "first", 1, 1);
}

#[test]
fn counter_without_an_event_does_not_let_the_old_device_vouch_for_a_later_voter_id() {
    let mut network = form_group_without_newcomer_event();
    let invite = network.devices[0].engine.create_invite(network.now).unwrap();
    let newcomer_device = network.move_member(1);
    network.complete_transfer(1, "after-move", 0, 1);
    network.run_for(Duration::from_secs(3));
    pay_on_second_device(&mut network, false);
    network.devices[1].disk.counter = newcomer_device.counter;
    network.wipe_store(1, &invite);
    network.assert_device_unconfirmed(0);
}

/// Returns a group whose founder has wrongly confirmed its old device, and a device that holds the reversed payment: that
/// of a later member if `has_newcomer`, or else the founder's other one.
fn reverse_payment(member_count: usize, has_newcomer: bool) -> (Network, Disk) {
    let mut network = form_idle_group(member_count);
    // Of three voters, a user is asked only beside a retired store.
    if member_count == 3 {
        network.devices[2].engine.retire_store(network.now).unwrap();
        network.replace_device(2, network.copy_store(2));
    }
    let backups = Vec::from_iter((1..member_count).map(|index| (index, network.copy_store(index))));
    let old_device = network.move_member(0);
    network.complete_transfer(0, "rent", 1, 40);
    let newcomer = has_newcomer.then(|| {
        network.add_member();
        network.complete_transfer(member_count, "by-newcomer", 1, 1);
        network.devices.pop().unwrap().disk
    });
    let new_device = network.replace_device(0, old_device);
    backups.into_iter().for_each(|(index, disk)| _ = network.replace_device(index, disk));
    network.assert_device_unconfirmed(0);
    network.devices[0].engine.confirm_device(network.now).unwrap();
    (network, newcomer.unwrap_or(new_device))
}

#[test]
fn group_halts_and_is_not_settled_once_it_meets_a_holder_of_a_reversed_payment() {
    for (member_count, has_newcomer) in [(2, false), (2, true), (3, false), (3, true)] {
        for payment_count in [1, 8, 120] {
            let (mut network, holder) = reverse_payment(member_count, has_newcomer);
            (0..payment_count).for_each(|number| network.complete_transfer(1, &number.to_string(), 0, 7));
            match has_newcomer {
                true => network.add_device(holder, Engine::open),
                false => _ = network.add_second_device(0, holder),
            }
            network.run_for(Duration::from_secs(30));
            let case = format!("{member_count} members, has_newcomer {has_newcomer}, {payment_count} payments");
            // Device 0 does not hear a holder with its own key, and learns of the conflict from the others.
            for index in 0..member_count {
                assert_eq!(network.devices[index].engine.get_phase(), Phase::Halted, "{case}, device {index}");
            }
            let proof = network.devices[1].engine.export_conflict_proof().unwrap().expect(&case);
            verify_proof_file(proof.as_bytes(), None, &DirectVerifier).expect(&case);
            let views = [1, member_count].map(|index| network.devices[index].engine.export_statement(network.now));
            let statements = views.map(|view| verify_file(&view.unwrap().file).unwrap());
            let settlement = settle(statements.into(), &Terms::default());
            assert_eq!((settlement.groups.len(), settlement.withheld_groups.len()), (0, 1), "{case}");
        }
    }
}

#[test]
fn old_device_that_signs_the_renewal_of_its_replacement_does_not_take_the_new_id() {
    for outage_step_count in (0..100).step_by(5) {
        let mut network = form_idle_group(2);
        let old_device = network.replace_device(0, network.copy_store(0));
        network.complete_renewal_on_founder_only();

        let new_device = network.replace_device(0, old_device);
        network.run_for(STEP * outage_step_count);
        network.run_with_filter(Duration::from_secs(1), |source, _| source == 0);
        network.replace_device(1, network.devices[1].disk.clone());
        network.confirm_until_voting(0);
        network.complete_transfer(0, "on-old-device", 1, 1);

        network.replace_device(0, new_device);
        network.confirm_until_voting(0);
        network.complete_transfer(0, "on-new-device", 1, 1);
        assert_eq!(network.devices[1].engine.list_fork_proofs().len(), 0);
        assert!(!network.devices[0].engine.get_metrics().counters.contains_key("engine_abandoned_voter_ids"));
    }
}

#[test]
fn old_device_that_signed_that_renewal_does_not_take_the_new_id_from_a_later_checkpoint() {
    let mut network = form_idle_group(3);
    let old_device = network.replace_device(2, network.copy_store(2));
    // Only the founder hears every endorsement, so only it signs.
    network.run_with_filter(Duration::from_secs(2), |_, _| true);
    network.run_with_filter(Duration::from_secs(3), |source, _| source != 0);
    let old_index = network.add_second_device(2, old_device);
    network.run_with_filter(Duration::from_secs(3), |source, destination| {
        [(0, old_index), (old_index, 1), (1, old_index)].contains(&(source, destination))
    });
    for number in 0..20 {
        network.submit_transfer(0, &number.to_string(), 1, 1);
        network.run_with_filter(Duration::from_secs(1), |source, destination| source.max(destination) < old_index);
    }
    assert_eq!([0, old_index].map(|index| network.count_renewals(index)), [1, 0]);
    for number in 20..300 {
        network.submit_transfer(0, &number.to_string(), 1, 1);
        network.run_with_filter(10 * STEP, |source, destination| source.max(destination) < old_index);
    }
    network.wait_for_phase(old_index, Phase::Following);
    assert!(!network.devices[old_index].engine.get_metrics().counters.contains_key("engine_abandoned_voter_ids"));
}

#[test]
fn old_device_follows_while_its_replacement_votes_and_takes_over_when_that_stops() {
    for member_count in [2, 3, 4, 5] {
        let (mut network, index) = (form_idle_group(member_count), member_count - 1);
        let old_device = network.move_member(index);
        network.run_for(Duration::from_secs(3));
        let expected_epoch = network.devices[0].engine.get_status(network.now).epoch;
        let old_index = network.add_second_device(index, old_device);
        network.wait_for_phase(old_index, Phase::Following);
        network.complete_transfer(old_index, "on-old-device", 0, 1);
        network.run_for(Duration::from_secs(40));
        assert_eq!(network.get_notice_code(old_index).as_deref(), Some("store_replaced"));
        assert_eq!(network.devices[0].engine.get_status(network.now).epoch, expected_epoch);

        network.devices.remove(index);
        if member_count == 2 {
            network.submit_transfer(0, "after-stop-0", 1, 1);
            network.confirm_until_voting(index);
        }
        // Silence is measured in blocks.
        for number in 0..5 {
            network.complete_transfer(0, &format!("after-stop-{number}"), 1, 1);
            network.run_for(Duration::from_secs(1));
        }
        network.wait_for_phase(index, Phase::Voting);
    }
}

#[test]
fn renewal_ends_with_either_of_two_devices_that_the_voters_heard_in_opposite_order() {
    for stopped_index in [2, 3] {
        let mut network = form_idle_group(3);
        network.add_second_device(2, network.copy_store(2));
        network.replace_device(2, network.copy_store(2));
        network.run_with_filter(Duration::from_secs(3), |source, destination| source < 2 && destination < 2);
        for links in [[(2, 1), (3, 0)], [(0, 1), (1, 0)], [(2, 0), (3, 1)]] {
            network
                .run_with_filter(Duration::from_secs(3), |source, destination| links.contains(&(source, destination)));
        }
        network.devices.remove(stopped_index);
        network.complete_transfer(0, "second", 1, 1);
    }
}

#[test]
fn intact_quorum_cancels_a_renewal_that_waits_for_an_absent_voter() {
    let mut network = form_idle_group(5);
    network.devices.pop();
    let old_devices = [0, 1].map(|index| (index, network.replace_device(index, network.copy_store(index))));
    network.run_for(Duration::from_secs(8));
    assert_eq!(network.get_notice_code(2).as_deref(), Some("renewal_needs_all_voters"));
    for (index, disk) in old_devices {
        network.replace_device(index, disk);
    }
    network.complete_transfer(2, "second", 3, 1);
    assert_eq!(network.get_notice_code(2), None);
}

#[test]
fn restored_voters_at_different_heights_report_that_too_few_are_intact() {
    let mut network = form_idle_group(2);
    let backups = [0, 1].map(|index| {
        let backup = network.copy_store(index);
        (0..80).for_each(|number| network.complete_transfer(0, &format!("{index}-{number}"), 1, 1));
        (index, backup)
    });
    for (index, backup) in backups {
        network.restore_store(index, backup.store);
    }
    network.assert_stopped();
}

#[test]
fn store_loss_at_any_time_of_a_leave_ends_in_a_recovery_or_its_refusal() {
    let mut refusal_count = 0;
    for step_count in (0..100).step_by(2) {
        let mut network = form_idle_group(2);
        network.devices[1].engine.leave(network.now).unwrap();
        network.run_for(STEP * step_count);
        network.replace_device(0, network.copy_store(0));
        network.run_with_confirmations(Duration::from_secs(20), |_, _| true);
        let status = network.devices[0].engine.get_status(network.now);
        if status.phase != Phase::Voting {
            let notice = status.store_notice.unwrap();
            assert_eq!(notice.code, "too_few_intact_voters", "after {step_count} steps");
            refusal_count += usize::from(notice.message.contains("could reverse"));
        }
    }
    assert!(refusal_count > 0);
}

impl Network {
    /// Starts the last device again on an empty store, and returns whether it votes within 30 s.
    fn join_after_store_loss(&mut self, invite: &Invite, has_counter: bool) -> bool {
        let counter = Some(self.devices.pop().unwrap().disk.counter).filter(|_| has_counter).unwrap_or_default();
        let disk = Disk { store: MemoryDisk::new(), counter };
        self.add_device(disk, |config, store, now| Engine::join(config, store, invite, "", now));
        self.run_for(Duration::from_secs(30));
        self.devices.last().unwrap().engine.get_phase() == Phase::Voting
    }
}

#[test]
fn lost_store_recovers_with_a_new_invite_of_a_young_group() {
    for member_count in [2, 3] {
        let mut network = Network::form_group(member_count);
        network.complete_transfer(0, "first", 1, 1);
        let invite = network.devices[0].engine.create_invite(network.now).unwrap();
        assert!(network.join_after_store_loss(&invite, true), "{member_count} members");
    }
}

/// The invites of release 0.2.0 pin the present roster.
#[test]
fn lost_store_recovers_with_an_invite_whose_roster_has_signed_no_checkpoint() {
    for member_count in [2, 3] {
        let mut network = Network::form_group(member_count);
        network.complete_transfer(0, "first", 1, 1);
        let store = Store::open_memory(&network.copy_store(0).store).unwrap();
        let pin = RosterPin::new(&store.get_certified_state().unwrap().certificate.checkpoint.get_next_roster());
        let invite = Invite { pin, ..network.devices[0].engine.create_invite(network.now).unwrap() };
        assert!(network.join_after_store_loss(&invite, true), "{member_count} members");
    }
}

/// Returns the voter id of the second of two voters.
fn get_member_voter_id(network: &Network) -> u32 {
    network.devices[1].engine.list_recent_events(100).iter().map(|event| event.voter).max().unwrap()
}

/// Bug 317.
#[test]
fn member_on_a_new_device_does_not_vote_under_its_former_id_on_the_branch_of_a_dishonest_inviter() {
    let mut network = Network::form_group(1);
    let clone = network.devices[0].disk.create_copy();
    network.add_member();
    network.complete_transfer(1, "first", 0, 1);
    let former_id = get_member_voter_id(&network);
    network.replace_device(0, clone);
    let invite = network.devices[0].engine.create_invite(network.now).unwrap();
    assert!(network.join_after_store_loss(&invite, false));
    assert_ne!(get_member_voter_id(&network), former_id);
}

/// Equal seeds give both stores of the member one tag, as 1 in 4,096 pairs of seeds do.
#[test]
#[should_panic(expected = "bug 317")]
fn stores_with_equal_tags_sign_under_different_ids_on_two_branches() {
    let [real, branch] = ["real", "branch"].map(|id| {
        let mut network = Network::form_group(2);
        network.complete_transfer(1, id, 0, 1);
        network
    });
    let [status, branch_status] = [&real, &branch].map(|each| each.devices[1].engine.get_status(each.now));
    assert!(status.group_id == branch_status.group_id && status.log_head != branch_status.log_head);
    assert_ne!(get_member_voter_id(&real), get_member_voter_id(&branch), "bug 317");
}

#[test]
fn wiped_member_does_not_sign_under_its_former_id_on_the_branch_of_a_dishonest_inviter() {
    let mut network = Network::form_group(1);
    let clone = network.devices[0].disk.create_copy();
    network.add_member();
    network.complete_transfer(1, "first", 0, 1);
    network.replace_device(0, clone);
    let invite = network.devices[0].engine.create_invite(network.now).unwrap();
    assert!(!network.join_after_store_loss(&invite, true));
    network.submit_transfer(0, "second", 1, 1);
    network.run_for(Duration::from_secs(5));
    assert_eq!(network.devices[0].engine.get_status(network.now).voter_count, 2);
    assert_eq!(network.devices[1].engine.get_metrics().counters["gossip_sent_events"], 0);
}

#[test]
fn renewal_with_an_unordered_fork_is_refused_and_says_so() {
    let mut network = form_idle_group(5);
    let clone_index = network.add_second_device(2, network.devices[2].disk.create_copy());
    for index in [2, clone_index] {
        network.submit_transfer(index, "fork", 0, index as u64);
    }
    network.run_with_filter(Duration::from_secs(2), |source, destination| {
        [(2, 0), (clone_index, 1)].contains(&(source, destination))
    });
    network.devices.pop();
    for index in [3, 4] {
        network.replace_device(index, network.copy_store(index));
    }
    network.assert_stopped();
}

#[test]
fn moved_voter_serves_the_checkpoint_that_admitted_a_newcomer() {
    let mut network = form_group_with_isolated_newcomer();
    assert_eq!(network.devices[0].engine.get_status(network.now).voter_count, 2);
    network.replace_device(0, network.copy_store(0));
    network.replace_device(1, network.devices[1].disk.clone());
    network.confirm_until_voting(0);
    network.complete_transfer(0, "first", 1, 1);
}

#[test]
fn leaver_that_loses_its_store_at_any_time_of_its_leave_does_not_stop_the_others() {
    for step_count in (0..100).step_by(4) {
        let mut network = form_idle_group(3);
        network.devices[2].engine.leave(network.now).unwrap();
        network.run_for(STEP * step_count);
        network.replace_device(2, network.copy_store(2));
        network.complete_transfer(0, "second", 1, 1);
        network.complete_transfer(0, "third", 1, 1);
        assert!(network.count_renewals(0) <= 1, "after {step_count} steps");
    }
}

/// Bug 877. The backup shows the account as closed, and holds other events than the intact voter.
#[test]
fn restored_leaver_exchanges_the_events_of_a_renewal_that_needs_it() {
    let mut left_count = 0;
    for step_count in (0..60).step_by(3) {
        let mut network = form_idle_group(3);
        let invite = network.devices[0].engine.create_invite(network.now).unwrap();
        network.devices[2].engine.leave(network.now).unwrap();
        network.run_for(STEP * step_count);
        // Only the leaver receives the founder's last events, and the second voter's reach nobody.
        network.run_with_filter(Duration::from_secs(1), |source, destination| (source, destination) == (0, 2));
        if network.devices[1].engine.get_status(network.now).voter_count < 3 {
            continue;
        }
        network.wipe_store(0, &invite);
        network.replace_device(2, network.copy_store(2));
        network.run_with_filter(Duration::from_secs(70), |_, _| false);
        left_count += usize::from(network.devices[2].engine.get_phase() == Phase::Left);
        network.complete_transfer(1, "second", 0, 1);
    }
    assert!(left_count > 0);
}

#[test]
fn backup_from_between_a_leave_and_a_rejoin_returns_to_the_roster() {
    for outage_s in [0, 100] {
        let mut network = form_idle_group(3);
        network.devices[2].engine.leave(network.now).unwrap();
        network.wait_for_phase(2, Phase::Left);
        let backup = network.copy_store(2);
        let invite = network.devices[0].engine.create_invite(network.now).unwrap();
        let (group, key) = (invite.genesis.compute_group_id(), derive_key(2).get_public_key());
        let admission = huddle_types::Admission::from_invite(&group, &key, &invite.secret.unwrap());
        network.devices[2].engine.rejoin(network.now, "", admission).unwrap();
        network.wait_for_phase(2, Phase::Voting);
        network.complete_transfer(2, "second", 0, 1);
        network.restore_store(2, backup.store);
        network.run_with_filter(Duration::from_secs(outage_s), |_, _| false);
        network.complete_transfer(0, "third", 1, 1);
        network.wait_for_phase(2, Phase::Voting);
    }
}

/// Moves the last member to a new device, runs both devices for `overlap_s`, and idles for 25 s without the new one.
fn return_to_old_device(member_count: usize, overlap_s: u64) -> Network {
    let (mut network, index) = (form_idle_group(member_count), member_count - 1);
    let old_device = network.move_member(index);
    network.complete_transfer(index, "on-new-device", 0, 1);
    network.add_second_device(index, old_device);
    network.run_for(Duration::from_secs(overlap_s / 2));
    let count_events = |network: &Network| network.devices[0].engine.get_metrics().counters["gossip_sent_events"];
    let expected_count = count_events(&network);
    network.run_for(Duration::from_secs(overlap_s / 2));
    assert_eq!(count_events(&network), expected_count, "two running devices keep {member_count} voters awake");
    network.devices.remove(index);
    // Only a group of two asks for a confirmation.
    match member_count {
        2 => network.run_with_confirmations(Duration::from_secs(25), |_, _| true),
        _ => network.run_for(Duration::from_secs(25)),
    }
    network
}

#[test]
fn old_device_takes_over_in_an_idle_group_when_it_starts_after_its_replacement_stopped() {
    for member_count in 2..=5 {
        let mut network = return_to_old_device(member_count, 0);
        assert_eq!(network.devices[member_count - 1].engine.get_phase(), Phase::Voting, "{member_count} voters");
        if member_count >= 4 {
            network.devices.remove(2);
        }
        network.complete_transfer(0, "second", 1, 1);
    }
}

#[test]
fn running_old_device_takes_over_when_its_replacement_stops_in_an_idle_group() {
    for member_count in 2..=5 {
        let network = return_to_old_device(member_count, 40);
        assert_eq!(network.devices[member_count - 1].engine.get_phase(), Phase::Voting, "{member_count} voters");
    }
}

#[test]
fn only_voter_keeps_its_vote_after_a_current_copy_ran_without_a_request() {
    let mut network = Network::form_group(1);
    assert_eq!(network.deposit_alone("first"), SubmissionState::Applied);
    network.devices[0].engine.sleep(network.now).unwrap();
    network.wait_for_phase(0, Phase::Asleep);
    network.run_for(Duration::from_secs(2));
    let original = network.restore_store(0, network.copy_store(0).store);
    network.run_for(Duration::from_secs(2));
    network.restore_store(0, original.store);
    assert_eq!(network.deposit_alone("second"), SubmissionState::Applied);
}

#[test]
fn till_keeps_its_vote_after_a_current_copy_was_started_and_stopped_an_hour_later() {
    for is_orderly_stop in [false, true] {
        let mut network = open_stall();
        network.run_for(Duration::from_secs(3));
        network.devices.truncate(1);
        if is_orderly_stop {
            network.put_to_sleep(0);
        }
        let (original, copy) = (network.devices[0].disk.store.clone(), network.copy_store(0));
        network.now += Duration::from_secs(3600);
        network.restore_store(0, copy.store);
        network.run_for(Duration::from_secs(2));
        network.put_to_sleep(0);
        network.restore_store(0, original);
        network.start_member();
        network.wait_for_phase(1, Phase::Following);
        assert_eq!(network.devices[0].engine.get_phase(), Phase::Voting, "is_orderly_stop: {is_orderly_stop}");
    }
}

#[test]
fn only_voter_that_restarts_after_a_sleep_resumes_before_it_orders_a_join() {
    let mut network = Network::form_group(1);
    network.deposit_alone("first");
    network.put_to_sleep(0);
    network.restart_device(0);
    network.run_for(Duration::from_secs(2));
    network.add_member();
    let query = PageQuery { cursor: 0, limit: PageQuery::MAX_LIMIT, is_descending: false };
    let kinds = network.devices[0].engine.read_log(query).unwrap().entries.into_iter().map(|entry| entry.kind);
    let expected = [EntryKind::Deposit, EntryKind::Funded, EntryKind::Suspend, EntryKind::Resume];
    assert_eq!(Vec::from_iter(kinds.take(expected.len())), expected);
}

#[test]
fn staff_report_a_restored_sole_voter_until_its_latest_store_returns() {
    let mut network = open_stall();
    let backup = network.copy_store(0);
    network.submit_transfer(0, "after-backup", 1, 1);
    network.run_for(Duration::from_secs(3));
    let latest_disk = network.replace_device(0, backup);
    let id = network.submit_transfer(1, "pending", 0, 1);
    network.run_for(Duration::from_secs(10));
    for index in [1, 2].repeat(30) {
        network.run_for(Duration::from_secs(1));
        assert_eq!(network.get_notice_code(index).as_deref(), Some("too_few_intact_voters"));
        assert_eq!(network.devices[index].engine.get_status(network.now).needed_voter_count, 1);
    }
    network.replace_device(0, latest_disk);
    network.wait_until(1, |engine| engine.get_submission(&id).unwrap().position.is_some());
    assert_eq!(network.get_notice_code(1), None);
}

#[test]
fn staff_report_a_restored_sole_voter_without_interruption_on_unicast() {
    let restart_on_unicast = |network: &mut Network, index: usize, disk: Disk| {
        let later_devices = network.devices.split_off(index).split_off(1);
        network.now += STEP;
        network.add_device(disk, |config, store, now| {
            Engine::open(huddle_engine::Config { medium: huddle_types::Medium::Unicast, ..config }, store, now)
        });
        network.devices.extend(later_devices);
    };
    let mut network = open_stall();
    let disks = Vec::from_iter(network.devices.iter().map(|device| device.disk.clone()));
    disks.iter().enumerate().for_each(|(index, disk)| restart_on_unicast(&mut network, index, disk.clone()));
    let backup = network.copy_store(0);
    let id = network.submit_transfer(0, "after-backup", 1, 1);
    network.wait_until(0, |engine| engine.get_submission(&id).unwrap().position.is_some());
    network.run_for(Duration::from_secs(3));
    restart_on_unicast(&mut network, 0, backup);
    let id = network.submit_transfer(1, "pending", 0, 1);
    network.run_for(Duration::from_secs(10));
    for index in [1, 2].repeat(30) {
        network.run_for(Duration::from_secs(1));
        assert_eq!(network.get_notice_code(index).as_deref(), Some("too_few_intact_voters"));
    }
    restart_on_unicast(&mut network, 0, disks[0].clone());
    network.wait_until(1, |engine| engine.get_submission(&id).unwrap().position.is_some());
    assert_eq!(network.get_notice_code(1), None);
}

#[test]
fn member_that_leaves_after_the_sole_voter_has_recovered_does_not_report_the_loss() {
    let mut network = open_stall();
    let backup = network.copy_store(0);
    network.submit_transfer(0, "after-backup", 1, 1);
    network.run_for(Duration::from_secs(3));
    let latest_disk = network.replace_device(0, backup);
    network.run_for(Duration::from_secs(10));
    assert_eq!(network.get_notice_code(2).as_deref(), Some("too_few_intact_voters"));
    network.replace_device(0, latest_disk);
    network.devices[2].engine.leave(network.now).unwrap();
    network.wait_until(0, |engine| engine.get_balance().is_current);
    let id = network.submit_transfer(1, "recovered", 0, 1);
    network.wait_until(1, |engine| engine.get_submission(&id).unwrap().position.is_some());
    for _ in 0..30 {
        network.run_with_filter(Duration::from_secs(1), |_, _| false);
        assert_eq!([1, 2].map(|index| network.get_notice_code(index)), [None, None]);
    }
}

#[test]
fn staff_ignore_a_copy_of_a_sole_voter_that_still_votes() {
    let mut network = open_stall();
    network.add_second_device(0, network.copy_store(0));
    for _ in 0..60 {
        network.run_with_filter(Duration::from_secs(1), |source, destination| (source, destination) != (3, 0));
        assert_eq!(network.get_notice_code(1), None);
    }
}

#[test]
fn restored_sole_voter_is_not_a_needed_leaver() {
    let mut network = Network::form_group(1);
    network.run_for(Duration::from_secs(3));
    network.replace_device(0, network.copy_store(0));
    network.devices[0].engine.leave(network.now).unwrap();
    network.run_for(Duration::from_secs(10));
    assert_eq!(network.devices[0].engine.get_phase(), Phase::Leaving);
    assert!(!network.devices[0].engine.is_needed_leaver(network.now));
}

/// Restarts device `index` on the result of `select_disk`, with an engine that takes the medium for unicast.
fn start_on_unicast(network: &mut Network, index: usize, select_disk: fn(&Disk) -> Disk) {
    let later_devices = network.devices.split_off(index + 1);
    let previous_disk = network.devices.pop().unwrap().disk;
    network.now += STEP;
    network.add_device(select_disk(&previous_disk), |config, store, now| {
        Engine::open(huddle_engine::Config { medium: huddle_types::Medium::Unicast, ..config }, store, now)
    });
    network.devices.extend(later_devices);
}

#[test]
fn renewal_completes_if_the_moved_store_is_blocks_ahead_of_an_idle_voter() {
    let mut ahead_count = 0;
    for case in 0..60 {
        let (leaver, payer, delay) = (case % 2, case / 2 % 2, STEP * (case / 4) as u32);
        let mut network = Network::form_group(2);
        (0..2).for_each(|index| start_on_unicast(&mut network, index, Disk::clone));
        network.run_for(Duration::from_secs(5));
        // A short loss shifts the voters' turns, so that the next event of one of them can end a block.
        network.submit_transfer(payer, "first", 1 - payer, 5);
        network.run_for(delay);
        network.run_with_filter(5 * STEP, |sender, _| sender == 0);
        network.run_for(Duration::from_secs(1));
        network.devices[leaver].engine.leave(network.now).unwrap();
        network.run_with_filter(Duration::from_secs(1), |_, _| false);
        let get_height = |index: usize| network.devices[index].engine.get_status(network.now).height;
        ahead_count += usize::from(get_height(leaver) > get_height(1 - leaver));
        // The other voter also misses the summaries that follow the new device's start.
        start_on_unicast(&mut network, leaver, |disk| disk.store.create_copy().into());
        network.run_with_filter(Duration::from_secs(3), |_, _| false);
        network.run_with_confirmations(Duration::from_secs(60), |_, _| true);
        assert_eq!(network.devices[leaver].engine.get_phase(), Phase::Left, "case = {case}");
    }
    assert!(ahead_count > 0);
}

#[test]
fn voter_whose_leave_is_signed_is_not_voting_after_a_refused_rejoin() {
    let mut network = Network::form_group(1);
    let invite = network.devices[0].engine.create_invite(network.now).unwrap();
    network.add_device(MemoryDisk::new(), |config, store, now| Engine::join(config, store, &invite, "", now));
    network.wait_for_phase(1, Phase::Voting);
    let (group, key) = (invite.genesis.compute_group_id(), derive_key(0).get_public_key());
    let used_admission = huddle_types::Admission::from_invite(&group, &key, &invite.secret.unwrap());
    network.run_for(Duration::from_secs(1));
    network.devices[0].engine.leave(network.now).unwrap();
    // The `Leave` follows a probe of the quorum, and is the only entry that has no position.
    let has_unordered_entry =
        |engine: &Engine| engine.list_recent_events(8).iter().any(|event| event.entry_count > 0 && !event.is_ordered);
    network.wait_until(0, has_unordered_entry);
    network.run_with_filter(Duration::from_secs(1), |_, _| false);
    network.devices[0].engine.rejoin(network.now, "", used_admission).unwrap();
    network.wait_until(0, |engine| {
        assert_ne!(engine.get_phase(), Phase::Voting);
        engine.get_phase() == Phase::Left
    });
}
