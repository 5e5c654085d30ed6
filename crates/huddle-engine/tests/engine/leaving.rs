//! Leaves that are incomplete, repeated or combined with a join.

use std::time::Duration;

use huddle_engine::{Engine, Error, Phase, Request, SubmissionId, SubmissionState};
use huddle_store::MemoryDisk;
use huddle_types::{Admission, Invite};

use crate::network::{Network, derive_key};

const ABANDONMENT_TIMEOUT: Duration = Duration::from_secs(24 * 3600);
const NEWCOMER_INDEX: usize = 6;

fn request_leave(network: &mut Network, index: usize) {
    network.devices[index].engine.leave(network.now).unwrap();
}

fn is_needed_leaver(network: &Network, index: usize) -> bool {
    network.devices[index].engine.is_needed_leaver(network.now)
}

fn has_unconfirmed_copy(network: &Network, index: usize) -> bool {
    network.devices[index].engine.get_status(network.now).has_unconfirmed_copy
}

fn run_without_device(network: &mut Network, index: usize, duration_s: u64) {
    network.run_with_filter(Duration::from_secs(duration_s), |sender, receiver| sender != index && receiver != index);
}

fn restart_device(network: &mut Network, index: usize) {
    network.replace_device(index, network.devices[index].disk.clone());
}

/// Returns a group of device 0 and a new voter that lacks records.
fn admit_newcomer() -> Network {
    let mut network = Network::form_group(1);
    for _ in 1..NEWCOMER_INDEX {
        let visitor = network.add_member();
        network.complete_transfers(0, visitor, 40);
        request_leave(&mut network, visitor);
        network.wait_for_phase(visitor, Phase::Left);
    }
    network.start_member();
    let now = network.now;
    network.wait_until(NEWCOMER_INDEX, |engine| engine.get_status(now).voter_count == 2);
    network
}

/// Returns a group that has just removed device 0 from its roster, and whose only member lacks records.
fn start_handover() -> Network {
    let mut network = admit_newcomer();
    let now = network.now;
    request_leave(&mut network, 0);
    for index in [0, NEWCOMER_INDEX] {
        network.wait_until(index, |engine| engine.get_status(now).voter_count == 1);
    }
    assert!(network.devices[NEWCOMER_INDEX].engine.find_log_gap().is_some());
    network
}

#[test]
fn leaver_is_needed_until_a_member_confirms_its_log() {
    let mut network = start_handover();
    assert!(has_unconfirmed_copy(&network, 0));
    run_without_device(&mut network, 0, 120);
    assert_eq!(network.devices[0].engine.get_phase(), Phase::Left);
    assert!(has_unconfirmed_copy(&network, 0));
    restart_device(&mut network, 0);
    assert!(has_unconfirmed_copy(&network, 0));
    network.run_for(Duration::from_secs(60));
    assert_eq!(network.devices[NEWCOMER_INDEX].engine.find_log_gap(), None);
    assert!(!has_unconfirmed_copy(&network, 0));
}

#[test]
fn only_holder_of_the_log_is_needed_if_it_leaves_out_of_range() {
    let mut network = admit_newcomer();
    run_without_device(&mut network, 0, 10);
    request_leave(&mut network, 0);
    run_without_device(&mut network, 0, 30);
    assert!(network.devices[NEWCOMER_INDEX].engine.find_log_gap().is_some());
    assert!(has_unconfirmed_copy(&network, 0));
}

#[test]
fn copy_stays_unconfirmed_in_an_abandoned_group() {
    let mut network = start_handover();
    run_without_device(&mut network, 0, 120);
    network.now += ABANDONMENT_TIMEOUT;
    assert!(has_unconfirmed_copy(&network, 0));
    restart_device(&mut network, 0);
    assert!(has_unconfirmed_copy(&network, 0));
}

#[test]
fn no_leaver_is_needed_after_all_members_have_left() {
    for member_count in [2, 3, 5] {
        for interval_ms in [0, 100, 300, 600, 1000, 3000, 10_000] {
            let mut network = Network::form_group(member_count);
            network.complete_transfers(0, 1, 3);
            for index in 0..member_count {
                request_leave(&mut network, index);
                network.run_for(Duration::from_millis(interval_ms));
            }
            network.run_for(Duration::from_secs(70));
            for index in 0..member_count {
                let is_needed = is_needed_leaver(&network, index) || has_unconfirmed_copy(&network, index);
                assert!(!is_needed, "device {index} of {member_count}, {interval_ms} ms");
            }
        }
    }
}

#[test]
fn retained_leaver_is_needed_on_a_full_disk_until_the_group_is_abandoned() {
    let mut network = Network::form_group(4);
    request_leave(&mut network, 3);
    run_without_device(&mut network, 2, 10);
    network.devices[3].disk.store.set_full(true);
    for index in 0..5 {
        network.submit_transfer(0, &format!("payment-{index}"), 1, 1);
        run_without_device(&mut network, 2, 2);
    }
    assert_eq!(network.devices[3].engine.get_phase(), Phase::Halted);
    assert!(is_needed_leaver(&network, 3));
    network.now += ABANDONMENT_TIMEOUT;
    assert!(!is_needed_leaver(&network, 3));
}

#[test]
fn retained_leaver_is_needed_although_its_clock_is_ahead() {
    let mut network = Network::form_group(4);
    network.devices[3].engine.set_wall_clock(network.now, 1_900_000_000_000);
    request_leave(&mut network, 3);
    run_without_device(&mut network, 2, 10);
    network.run_with_filter(Duration::from_secs(60), |_, _| false);
    assert!(is_needed_leaver(&network, 3));
}

#[test]
fn leaver_is_needed_while_a_pending_checkpoint_adds_it() {
    let key = derive_key(1).get_public_key();
    let mut addition_count = 0;
    for delay_ms in (0..1500).step_by(20) {
        let mut network = Network::form_group(1);
        network.start_member();
        network.run_for(Duration::from_millis(delay_ms));
        request_leave(&mut network, 1);
        for _ in 0..300 {
            network.run_for(Duration::from_millis(10));
            let [host, leaver] = [0, 1].map(|index| network.devices[index].engine.get_status(network.now));
            if host.voters.contains(&key) && !leaver.voters.contains(&key) {
                addition_count += 1;
                assert!(is_needed_leaver(&network, 1), "leave after {delay_ms} ms");
            }
        }
    }
    assert!(addition_count > 0);
}

#[test]
fn closed_account_passes_a_barrier_only_with_a_vote_or_after_a_dissolution() {
    let run_barrier = |network: &mut Network, absent_index| {
        let barrier = network.devices[3].engine.request_barrier(network.now);
        run_without_device(network, absent_index, 4);
        network.devices[3].engine.has_passed_barrier(barrier)
    };
    let mut network = Network::form_group(4);
    request_leave(&mut network, 3);
    run_without_device(&mut network, 2, 10);
    assert!(run_barrier(&mut network, 2).unwrap());

    let now = network.now;
    network.submit_transfer(2, "returned", 1, 5);
    network.wait_until(3, |engine| !engine.get_status(now).voters.contains(&derive_key(3).get_public_key()));
    network.submit_transfer(0, "missed", 1, 5);
    run_without_device(&mut network, 3, 5);
    assert!(matches!(run_barrier(&mut network, 3), Err(Error::NotCaughtUp)));

    network.devices[0].engine.submit(network.now, "end".parse().unwrap(), Request::Dissolve {}).unwrap();
    network.run_for(Duration::from_secs(70));
    network.devices[3].engine.wake(network.now).unwrap();
    network.wait_for_phase(3, Phase::Dissolved);
    assert!(run_barrier(&mut network, 3).unwrap());
}

fn create_invite(network: &mut Network) -> Invite {
    network.devices[0].engine.create_invite(network.now).unwrap()
}

fn request_rejoin(network: &mut Network, index: usize, invite: &Invite) {
    let (group, key) = (invite.genesis.compute_group_id(), derive_key(index).get_public_key());
    let admission = Admission::from_invite(&group, &key, invite.secret.as_ref().unwrap());
    network.devices[index].engine.rejoin(network.now, "", admission).unwrap();
}

fn get_submission_state(network: &Network, index: usize, id: &SubmissionId) -> SubmissionState {
    network.devices[index].engine.get_submission(id).unwrap().state
}

#[test]
fn second_leave_follows_the_payment_after_a_join() {
    for should_restart in [false, true] {
        let mut network = Network::form_group(3);
        let invite = create_invite(&mut network);
        request_leave(&mut network, 2);
        run_without_device(&mut network, 2, 2);
        request_rejoin(&mut network, 2, &invite);
        let id = network.submit_transfer(2, "debt", 0, 5);
        run_without_device(&mut network, 2, 2);
        request_leave(&mut network, 2);
        run_without_device(&mut network, 2, 2);
        if should_restart {
            restart_device(&mut network, 2);
        }
        network.wait_for_phase(2, Phase::Left);
        assert_eq!(get_submission_state(&network, 2, &id), SubmissionState::Applied);
        assert_eq!(network.devices[0].engine.get_balance().final_balance, 5);
        assert_eq!(network.devices[0].engine.get_status(network.now).voter_count, 2);
    }
}

/// Returns a group that device 1 has left, and has asked to join again out of range.
fn start_unanswered_rejoin() -> Network {
    let mut network = Network::form_group(2);
    request_leave(&mut network, 1);
    network.wait_for_phase(1, Phase::Left);
    let invite = create_invite(&mut network);
    request_rejoin(&mut network, 1, &invite);
    run_without_device(&mut network, 1, 5);
    network
}

#[test]
fn leave_cancels_the_unanswered_join_of_a_former_member() {
    let mut network = start_unanswered_rejoin();
    let expected_head = network.devices[0].engine.get_status(network.now).log_head;
    request_leave(&mut network, 1);
    run_without_device(&mut network, 1, 3);
    for _ in 0..2 {
        assert_eq!(network.devices[1].engine.get_phase(), Phase::Left);
        assert!(!is_needed_leaver(&network, 1) && !has_unconfirmed_copy(&network, 1));
        network.run_for(Duration::from_secs(20));
        restart_device(&mut network, 1);
    }
    assert_eq!(network.devices[0].engine.get_status(network.now).log_head, expected_head);
    let invite = create_invite(&mut network);
    request_rejoin(&mut network, 1, &invite);
    network.wait_for_phase(1, Phase::Voting);
}

#[test]
fn leave_keeps_the_unanswered_join_that_a_payment_needs() {
    let mut network = start_unanswered_rejoin();
    let id = network.submit_transfer(1, "debt", 0, 5);
    request_leave(&mut network, 1);
    network.wait_for_phase(1, Phase::Left);
    assert_eq!(get_submission_state(&network, 1, &id), SubmissionState::Applied);
}

#[test]
fn newcomer_joins_with_any_valid_one_of_its_invites() {
    // Device 2 uses invite 0, and device 3 tries the invites with these indices.
    for invite_indices in [&[0, 1][..], &[1, 0], &[0, 1, 0]] {
        for should_restart in [false, true] {
            let mut network = Network::form_group(2);
            let invites = [(); 2].map(|()| create_invite(&mut network));
            for invite in [&invites[0], &invites[invite_indices[0]]] {
                network
                    .add_device(MemoryDisk::new(), |config, store, now| Engine::join(config, store, invite, "", now));
                run_without_device(&mut network, 1, 10);
            }
            invite_indices.iter().for_each(|&index| request_rejoin(&mut network, 3, &invites[index]));
            let id = network.submit_transfer(3, "payment", 0, 5);
            run_without_device(&mut network, 1, 3);
            if should_restart {
                restart_device(&mut network, 3);
            }
            (2..4).for_each(|index| network.wait_for_phase(index, Phase::Voting));
            network.run_for(Duration::from_secs(10));
            assert_eq!(get_submission_state(&network, 3, &id), SubmissionState::Applied);
            assert_eq!(network.devices[0].engine.get_balance().final_balance, 5);
        }
    }
}

#[test]
fn payment_of_a_former_host_follows_its_fallback_invite() {
    let mut network = Network::form_group(3);
    let invites = [(); 2].map(|()| create_invite(&mut network));
    request_leave(&mut network, 0);
    network.wait_for_phase(0, Phase::Left);
    network.add_device(MemoryDisk::new(), |config, store, now| Engine::join(config, store, &invites[0], "", now));
    run_without_device(&mut network, 2, 10);
    request_rejoin(&mut network, 0, &invites[0]);
    run_without_device(&mut network, 2, 10);
    request_rejoin(&mut network, 0, &invites[1]);
    let id = network.submit_transfer(0, "payment", 1, 5);
    run_without_device(&mut network, 2, 3);
    network.wait_for_phase(0, Phase::Voting);
    network.run_for(Duration::from_secs(10));
    assert_eq!(get_submission_state(&network, 0, &id), SubmissionState::Applied);
}

#[test]
fn pending_dissolve_vote_stays_a_vote_if_its_member_becomes_a_host() {
    let mut network = Network::form_group(4);
    network.devices[3].engine.submit(network.now, "vote".parse().unwrap(), Request::Dissolve {}).unwrap();
    let appointment = Request::AppointHost { account: derive_key(3).get_public_key() };
    let id = network.devices[0].engine.submit(network.now, "appoint".parse().unwrap(), appointment).unwrap().id;
    run_without_device(&mut network, 3, 10);
    assert_eq!(get_submission_state(&network, 0, &id), SubmissionState::Applied);
    network.run_for(Duration::from_secs(30));
    assert!(!network.devices[0].engine.has_ended(), "bug 729: one vote of four has dissolved the group");
}
