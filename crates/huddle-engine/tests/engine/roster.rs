//! Joins and leaves while a voter is absent.

use std::cell::RefCell;
use std::time::Duration;

use huddle_engine::{Engine, GroupSettings, NewGroup, PageQuery, Phase, Request, SubmissionState};
use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};

use crate::network::{Disk, Network, derive_key};

/// Returns a network with only the founder of a group with `settings`.
fn create_group(settings: GroupSettings) -> Network {
    let mut network = Network::default();
    network.add_device(Disk::default(), |config, store, now| {
        let group = NewGroup::new(&config, settings)?;
        Engine::create(config, store, group, now)
    });
    network
}

#[test]
fn joiner_that_departs_during_an_outage_of_a_group_of_two_gets_no_vote() {
    let mut network = Network::form_group(2);
    network.run_for(Duration::from_secs(20));
    network.start_member();
    network.run_without_devices(&[1], 30);
    network.run_without_devices(&[2], 30);
    assert_eq!(network.list_ordering_voters(1, &[2]), [0, 1]);
    network.wait_for_phase(2, Phase::Voting);
}

/// Runs the result of `create_network` until its last device has sent an entry, disconnects that device, and asks all others
/// to leave once the entry is final.
fn leave_after_first_entry(create_network: impl Fn() -> Network) -> Network {
    let get_log_length = |network: &Network| network.devices[0].engine.get_status(network.now).log_head.length;
    for connected_ms in (0..1000).step_by(5) {
        let mut network = create_network();
        let (voter_count, log_length) = (network.devices.len() - 1, get_log_length(&network));
        network.run_for(Duration::from_millis(connected_ms));
        network.run_without_devices(&[voter_count], 1);
        if get_log_length(&network) > log_length {
            (0..voter_count).for_each(|index| network.devices[index].engine.leave(network.now).unwrap());
            return network;
        }
    }
    panic!("the last device sent no entry within 1 s");
}

fn leave_after_join(voter_count: usize) -> Network {
    leave_after_first_entry(|| {
        let mut network = Network::form_group(1);
        (1..voter_count).for_each(|_| _ = network.add_member());
        network.run_for(Duration::from_secs(5));
        network.start_member();
        network
    })
}

/// Reconnects the last device after 2 s, and asserts that it becomes a voter and that all others leave.
#[track_caller]
fn assert_last_device_continues(network: &mut Network) {
    let leaver_count = network.devices.len() - 1;
    network.run_without_devices(&[leaver_count], 2);
    network.run_for(Duration::from_secs(30));
    let phases = Vec::from_iter(network.devices.iter().map(|device| device.engine.get_phase()));
    assert_eq!(phases, [vec![Phase::Left; leaver_count], vec![Phase::Voting]].concat());
}

#[test]
fn joiner_continues_the_group_if_every_voter_leaves_just_after_its_join() {
    for voter_count in [2, 3] {
        println!("voter_count {voter_count}");
        assert_last_device_continues(&mut leave_after_join(voter_count));
    }
}

#[test]
fn woken_member_continues_the_group_if_both_voters_leave_just_after_its_barrier() {
    let mut network = leave_after_first_entry(|| {
        let mut network = create_group(GroupSettings { min_voters: 2, ..Default::default() });
        (1..3).for_each(|_| _ = network.add_member());
        network.devices[2].engine.sleep(network.now).unwrap();
        network.run_for(Duration::from_secs(10));
        network.devices[2].engine.wake(network.now).unwrap();
        network
    });
    assert_last_device_continues(&mut network);
}

#[test]
fn leaves_complete_if_a_joiner_stops_before_its_resume() {
    let mut network = leave_after_join(2);
    network.run_without_devices(&[2], 15);
    for device in &network.devices[..2] {
        let phase = device.engine.get_phase();
        assert!(matches!(phase, Phase::Left | Phase::Dissolved), "phase {phase:?}");
    }
}

#[test]
fn retained_leaver_is_not_current_after_a_pause_until_it_holds_the_missed_entries() {
    let mut network = Network::form_group(4);
    network.run_for(Duration::from_secs(20));
    network.devices[2].engine.leave(network.now).unwrap();
    network.run_without_devices(&[3], 30);
    assert_eq!(network.devices[2].engine.get_phase(), Phase::Leaving);
    let earlier_head = network.devices[2].engine.get_log_head();
    network.submit_transfer(0, "missed", 1, 1);
    network.run_without_devices(&[2], 30);
    let expected_length = network.devices[0].engine.get_log_head().length;
    assert!(expected_length > earlier_head.length);

    network.devices[2].engine.handle_suspend(network.now);
    network.run_without_devices(&[2], 10);
    assert!(!network.devices[2].engine.get_status(network.now).is_current);
    network.wait_for_phase(2, Phase::Left);
    assert!(network.devices[2].engine.get_log_head().length >= expected_length);
}

#[test]
fn group_with_raised_min_voters_keeps_its_quorum_through_simultaneous_leaves() {
    for leavers in [2..3, 2..4] {
        let mut network = create_group(GroupSettings { min_voters: 5, ..Default::default() });
        (1..5).for_each(|_| _ = network.add_member());
        network.run_for(Duration::from_secs(20));
        leavers.clone().for_each(|index| network.devices[index].engine.leave(network.now).unwrap());
        network.run_without_devices(&[4], 90);
        let id = network.submit_transfer(0, "after-leaves", 1, 1);
        network.run_without_devices(&[4], 10);
        let is_ordered = network.devices[0].engine.get_submission(&id).unwrap().position.is_some();
        assert!(is_ordered, "the leaves of {leavers:?} took the quorum");
    }
}

#[test]
fn any_three_of_four_voters_order_amid_frequent_checkpoints_and_outages() {
    for seed in 0..3 {
        let (mut network, rng) = (Network::form_group(4), RefCell::new(ChaCha8Rng::seed_from_u64(seed)));
        for round in 0..20 {
            let absent = rng.borrow_mut().random_range(0..4);
            let min_step_count = rng.borrow_mut().random_range(0..30);
            let payer = (absent + 1) % 4;
            let id = network.submit_transfer(payer, &round.to_string(), absent, 1);
            for step in 0.. {
                let engine = &mut network.devices[payer].engine;
                if step >= min_step_count && engine.get_submission(&id).unwrap().state == SubmissionState::Applied {
                    break;
                }
                assert!(step < 120, "seed {seed}, round {round}: {:?}", engine.get_status(network.now));
                // An export requests a checkpoint.
                let _ = engine.export_statement(network.now);
                network.run_with_filter(Duration::from_millis(500), |source, destination| {
                    source != absent && destination != absent && rng.borrow_mut().random_bool(0.8)
                });
            }
        }
    }
}

#[test]
fn rate_limited_resume_is_not_repeated_in_every_block() {
    const WAKE_COUNT: u64 = 14;
    for member_count in [1, 2, 5] {
        let mut network = Network::form_group(member_count);
        let request = Request::Deposit { account: derive_key(0).get_public_key(), amount: 1 };
        network.devices[0].engine.submit(network.now, "first".parse().unwrap(), request).unwrap();
        for _ in 0..WAKE_COUNT {
            network.devices[0].engine.sleep(network.now).unwrap();
            network.wait_for_phase(0, Phase::Asleep);
            network.devices[0].engine.wake(network.now).unwrap();
            network.run_for(Duration::from_secs(2));
        }
        network.run_for(Duration::from_secs(30));
        let engine = &network.devices[0].engine;
        assert_eq!(engine.get_phase(), Phase::Voting);
        let page = engine.read_log(PageQuery { cursor: 0, limit: PageQuery::MAX_LIMIT, is_descending: false }).unwrap();
        let rejection_count = page.entries.iter().filter(|entry| entry.reason.is_some()).count() as u64;
        assert!((1..=2 * WAKE_COUNT).contains(&rejection_count), "{rejection_count} with {member_count} members");
    }
}
