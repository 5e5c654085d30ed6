//! Three of four voters run clones of themselves, and the fourth meets the clones' history.

mod forks;

use std::time::Duration;

use huddle_engine::{Engine, Phase};
use huddle_ledger::{Proof, verify_proof_file};
use huddle_store::MemoryDisk;
use huddle_types::{Admission, BearerTicket, DirectVerifier, KeySeed};

use crate::network::{Disk, Network, derive_key};

const VICTIM: usize = 3;

fn create_branches() -> (Network, Network) {
    clone_voters(Network::form_group(4))
}

fn clone_voters(mut network: Network) -> (Network, Network) {
    network.run_for(Duration::from_secs(30));
    let mut clones = Network { now: network.now, devices: Vec::new() };
    network.devices[..VICTIM].iter().for_each(|device| clones.add_device(device.disk.create_copy(), Engine::open));
    (network, clones)
}

/// Moves the victim to `clones`, where it must halt and stay halted across a restart. Returns its proof file.
fn meet_clones(network: &Network, clones: &mut Network) -> String {
    clones.add_device(network.devices[VICTIM].disk.create_copy(), Engine::open);
    wait_for_proof(clones)
}

fn restart_victim(clones: &mut Network) {
    let disk = clones.devices.pop().unwrap().disk;
    clones.add_device(disk.create_copy(), Engine::open);
}

fn wait_for_proof(clones: &mut Network) -> String {
    clones.wait_for_phase(VICTIM, Phase::Halted);
    restart_victim(clones);
    let engine = &mut clones.devices[VICTIM].engine;
    assert_eq!(engine.get_status(clones.now).fault.unwrap().code, "conflicting_certificates");
    assert!(engine.poll_transmit(clones.now).is_some(), "a halted node announces its certificate");
    assert_eq!(engine.poll_transmit(clones.now), None);
    let file = engine.export_conflict_proof().unwrap().unwrap();
    let proof = verify_proof_file(file.as_bytes(), None, &DirectVerifier).unwrap();
    assert!(matches!(proof, Proof::HistoryConflict(_) | Proof::CertificateConflict(_)), "{proof}");
    file
}

fn assert_log_is_kept(network: &Network, clones: &Network) {
    assert_eq!(clones.devices[VICTIM].engine.get_log_head(), network.devices[VICTIM].engine.get_log_head());
}

#[test]
fn later_checkpoint_with_a_shorter_log_halts_the_group() {
    let (mut network, mut clones) = create_branches();
    for index in 0..500 {
        network.submit_transfer(0, &format!("original-{index}"), VICTIM, 1);
    }
    network.run_for(Duration::from_secs(40));
    (0..100).for_each(|index| clones.complete_transfer(0, &format!("clone-{index}"), 1, 1));
    meet_clones(&network, &mut clones);
    assert_log_is_kept(&network, &clones);
}

#[test]
fn longer_log_that_lacks_an_uncertified_payment_halts_the_group() {
    let (mut network, mut clones) = create_branches();
    network.complete_transfer(0, "original", VICTIM, 500);
    network.wait_until(VICTIM, |engine| engine.get_balance().final_balance == 500);
    (0..200).for_each(|index| clones.complete_transfer(0, &format!("clone-{index}"), 1, 1));
    meet_clones(&network, &mut clones);
    assert_log_is_kept(&network, &clones);
    let statement = clones.devices[VICTIM].engine.export_statement(clones.now).unwrap();
    assert_eq!(statement.balances[VICTIM].balance, 500);
}

/// Pays `payee` once in `network`, and more often and more in total in `clones`.
fn raise_totals(network: &mut Network, clones: &mut Network, payee: usize) {
    network.complete_transfer(0, "original", payee, 5);
    network.wait_until(VICTIM, |engine| engine.list_members()[payee].balance == 5);
    // One block orders two payments, so no checkpoint has the length of the victim's log, whose root would show it.
    clones.submit_transfer(0, "first", payee, 1);
    (0..200).for_each(|index| clones.complete_transfer(0, &format!("clone-{index}"), payee, 1));
}

#[test]
fn customer_that_backfills_no_record_halts_on_a_rewritten_log() {
    let mut network = Network::form_group(VICTIM);
    let code = network.devices[0].engine.create_stall_code(network.now).unwrap();
    let bearer = BearerTicket::issue(code.genesis.currency.clone(), 100, KeySeed([1; 32]), &derive_key(0));
    let admission =
        Admission::from_ticket(&code.genesis.compute_group_id(), &derive_key(VICTIM).get_public_key(), &bearer);
    network.add_device(MemoryDisk::new(), |config, store, now| {
        Engine::join_with_admission(config, store, &code, "", admission, now)
    });
    network.wait_for_phase(VICTIM, Phase::Following);
    let (mut network, mut clones) = clone_voters(network);
    raise_totals(&mut network, &mut clones, 1);
    assert!(meet_clones(&network, &mut clones).contains("subtrees"), "the totals showed the rewrite");
}

/// Runs the victim on `disk` until it has installed the last checkpoint of `clones`, and returns its disk.
///
/// The victim's events can prove a clone's fork, which would cost `clones` their quorum. So it meets only a temporary copy of
/// one clone, which has no quorum to extend their history.
fn fetch_checkpoint(clones: &mut Network, disk: &Disk) -> Disk {
    let mut visit = Network { now: clones.now, devices: Vec::new() };
    let disks = clones.devices.iter().map(|device| &device.disk).chain([disk]);
    disks.for_each(|disk| visit.add_device(disk.create_copy(), Engine::open));
    let count_missing_entries =
        |visit: &Network| visit.devices[VICTIM].engine.get_status(visit.now).missing_entry_count;
    let (previous_count, deadline) = (count_missing_entries(&visit), visit.now + Duration::from_secs(60));
    while count_missing_entries(&visit) <= previous_count {
        assert!(visit.now < deadline, "the victim has installed no checkpoint");
        visit.run_with_filter(Duration::from_millis(10), |source, destination| {
            matches!((source, destination), (0, VICTIM) | (VICTIM, 0))
        });
    }
    visit.run_with_filter(Duration::from_secs(1), |_, _| false);
    assert_ne!(visit.devices[VICTIM].engine.get_phase(), Phase::Halted);
    clones.run_for(visit.now - clones.now);
    visit.devices.pop().unwrap().disk
}

#[test]
fn proof_of_a_rewrite_survives_restarts_and_a_second_checkpoint() {
    let (mut network, mut clones) = create_branches();
    raise_totals(&mut network, &mut clones, 1);
    let mut disk = network.devices.pop().unwrap().disk;
    for visit in 0..2 {
        disk = fetch_checkpoint(&mut clones, &disk);
        (0..200).for_each(|index| clones.complete_transfer(0, &format!("absent-{visit}-{index}"), 1, 1));
    }
    clones.add_device(disk.create_copy(), Engine::open);
    wait_for_proof(&mut clones);
}

#[test]
fn rewritten_log_that_exceeds_every_total_halts_the_group() {
    let (mut network, mut clones) = create_branches();
    raise_totals(&mut network, &mut clones, VICTIM);
    let file = meet_clones(&network, &mut clones);

    let mut json: serde_json::Value = serde_json::from_str(&file).unwrap();
    let subtrees = json["proof"]["history_conflict"]["subtrees"].as_array_mut().expect("the totals showed the rewrite");
    subtrees[1][0][1] = "00".repeat(32).into();
    assert!(verify_proof_file(json.to_string().as_bytes(), None, &DirectVerifier).is_err());
}

/// Orders a payment of each of `payers` every 500 ms.
fn run_payments(network: &mut Network, payers: &[usize], duration_s: u64) {
    for _ in 0..2 * duration_s {
        for &payer in payers {
            if network.devices[payer].engine.get_phase() == Phase::Voting {
                network.submit_transfer(payer, &format!("{payer}-{}", network.now.0), 1, 1);
            }
        }
        network.run_for(Duration::from_millis(500));
    }
}

#[test]
fn branches_that_suspended_each_others_members_both_halt_when_they_meet() {
    check_branches_halt([0, 0]);
}

#[test]
fn branches_that_parted_many_epochs_ago_both_halt_when_they_meet() {
    [[20, 20], [25, 0]].into_iter().for_each(check_branches_halt);
}

/// The longer branch retains no certificate whose fields contradict one of the shorter branch's.
#[test]
fn branch_halts_on_meeting_a_much_longer_one_that_kept_the_newest_voters() {
    check_branches_halt([0, 25]);
}

#[test]
fn branches_halt_whatever_the_numbers_of_their_epochs() {
    for sleep_counts in [[0, 16], [1, 40], [3, 18], [17, 35], [33, 2], [40, 17]] {
        check_branches_halt(sleep_counts);
    }
}

/// A voter of each branch sleeps and wakes `sleep_counts` times before they meet, which takes two epochs each time.
fn merge_branches(sleep_counts: [usize; 2]) -> Network {
    let mut first = Network::form_group(7);
    first.run_for(Duration::from_secs(5));
    let mut second = Network { now: first.now, devices: Vec::new() };
    first.devices[..3].iter().for_each(|device| second.add_device(device.disk.create_copy(), Engine::open));
    second.devices.extend(first.devices.drain(5..));
    for side in [&mut first, &mut second] {
        run_payments(side, &[4], 30);
        assert_eq!(side.devices[4].engine.get_status(side.now).voter_count, 5);
    }
    for (side, sleep_count) in [&mut first, &mut second].into_iter().zip(sleep_counts) {
        for _ in 0..sleep_count {
            side.devices[3].engine.sleep(side.now).unwrap();
            side.wait_for_phase(3, Phase::Asleep);
            side.devices[3].engine.wake(side.now).unwrap();
            side.wait_for_phase(3, Phase::Voting);
        }
        assert!(side.devices[4].engine.get_status(side.now).epoch as usize > 2 * sleep_count);
    }
    first.run_for(second.now - first.now);
    second.run_for(first.now - second.now);

    first.devices.append(&mut second.devices);
    run_payments(&mut first, &[4, 9], 30);
    first
}

fn check_branches_halt(sleep_counts: [usize; 2]) {
    let network = merge_branches(sleep_counts);
    for honest in [3, 4, 8, 9] {
        let engine = &network.devices[honest].engine;
        assert_eq!(engine.get_phase(), Phase::Halted, "device {honest}");
        verify_proof_file(engine.export_conflict_proof().unwrap().unwrap().as_bytes(), None, &DirectVerifier).unwrap();
    }
}
