//! A member that leaves or stops takes nothing with it that the others need.

use std::time::Duration;

use huddle_engine::{Engine, Phase, Request};
use huddle_store::{MemoryDisk, Store, Table};
use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};

use crate::network::Network;

const STEP: Duration = Duration::from_millis(10);

/// Replaces all `member_count` members with as many newcomers, on a medium that loses `loss_ratio` of the datagrams.
fn assert_log_survives_turnover(member_count: usize, loss_ratio: f64, seed: u64) {
    let mut network = Network::form_group(member_count);
    // Backfill starts without a pause in a group's first epochs.
    for _ in 0..4 {
        let visitor = network.add_member();
        network.devices[visitor].engine.leave(network.now).unwrap();
        network.wait_for_phase(visitor, Phase::Left);
    }
    let newcomers = network.devices.len()..network.devices.len() + member_count;
    network.complete_transfers(0, 1, 200);
    // An export requests a checkpoint, which the newcomers then install.
    network.devices[0].engine.export_statement(network.now).unwrap();
    network.run_for(Duration::from_secs(30));
    (0..member_count).for_each(|_| network.start_member());
    newcomers.clone().for_each(|index| network.wait_for_phase(index, Phase::Voting));
    let has_gap = |network: &Network, index: usize| network.devices[index].engine.find_log_gap().is_some();
    assert!(newcomers.clone().all(|index| has_gap(&network, index)), "a newcomer has no gap");

    (0..member_count).for_each(|index| network.devices[index].engine.leave(network.now).unwrap());
    let (rng, deadline) =
        (std::cell::RefCell::new(ChaCha8Rng::seed_from_u64(seed)), network.now + Duration::from_secs(120));
    while network.devices[..member_count].iter().any(|device| device.engine.get_phase() != Phase::Left) {
        assert!(network.now < deadline, "a member is still leaving with seed {seed}");
        network.run_with_filter(STEP, |_, _| !rng.borrow_mut().random_bool(loss_ratio));
    }
    for index in newcomers {
        network.wait_until(index, |engine| engine.find_log_gap().is_none());
    }
}

#[test]
fn newcomers_get_the_log_when_all_earlier_members_leave_at_once() {
    assert_log_survives_turnover(4, 0.0, 0);
}

#[test]
fn log_survives_a_turnover_at_any_roster_size_and_under_loss() {
    for (seed, member_count) in (0..).zip([2, 2, 3, 3, 5, 7, 10, 12]) {
        assert_log_survives_turnover(member_count, 0.2, seed);
    }
}

#[test]
fn members_and_newcomers_confirm_payments_after_the_group_has_lost_its_first_certificates() {
    for is_upgrade in [true, false] {
        let mut network = Network::form_group(5);
        network.devices[0].engine.leave(network.now).unwrap();
        network.wait_for_phase(0, Phase::Left);
        network.run_for(Duration::from_secs(10));
        for device in std::mem::take(&mut network.devices) {
            let mut store = Store::open_memory(&device.disk.store).unwrap();
            (0..10).for_each(|epoch| store.delete_row(&Table::<u32, ()>::new("store.certificates"), &epoch));
            store.delete_row(&Table::<(), ()>::new("store.genesis_chain"), &());
            if is_upgrade {
                store.delete_row(&Table::<(), ()>::new("engine.is_chain_expected"), &());
            }
            store.commit().unwrap();
            network.add_device(device.disk, Engine::open);
        }
        network.complete_transfer(1, "member", 2, 1);
        let host = &mut network.devices[1].engine;
        assert_eq!(host.export_statement(network.now).unwrap_err().get_code(), "chain_unavailable");

        let invite = host.create_invite(network.now).unwrap();
        network.add_device(MemoryDisk::new(), |config, store, now| Engine::join(config, store, &invite, "", now));
        network.complete_transfer(5, "newcomer", 2, 1);
    }
}

/// Runs a group of two until device 1 satisfies `predicate`, and withholds from device 0 what device 1 sends in that step.
fn run_until_device_is_ahead(network: &mut Network, predicate: impl Fn(&Engine) -> bool) {
    for _ in 0..6000 {
        network.run_for(STEP);
        let engine = &mut network.devices[1].engine;
        engine.handle_timeout(network.now);
        let transmits = Vec::from_iter(std::iter::from_fn(|| engine.poll_transmit(network.now)));
        if predicate(engine) {
            return;
        }
        for transmit in transmits {
            network.devices[0].engine.handle_datagram(network.now, huddle_types::PeerId(1), &transmit.payload);
        }
    }
    panic!("device 1 did not reach the state in 60 s");
}

#[test]
fn leaver_continues_its_handover_after_a_restart_and_only_until_it_is_finished() {
    let mut network = Network::form_group(2);
    network.devices[1].engine.leave(network.now).unwrap();
    let now = network.now;
    run_until_device_is_ahead(&mut network, |engine| engine.get_status(now).voter_count == 1);
    network.reopen_last_device();
    network.run_with_filter(Duration::from_secs(5), |_, _| false);
    assert_eq!(network.devices[1].engine.get_phase(), Phase::Leaving);

    network.wait_for_phase(1, Phase::Left);
    assert_eq!(network.devices[0].engine.get_status(network.now).voter_count, 1);
    network.reopen_last_device();
    assert_eq!(network.devices[1].engine.get_phase(), Phase::Left);
}

#[test]
fn group_ends_for_a_voter_whose_peer_vanishes_before_the_closing_certificate() {
    let mut network = Network::form_group(2);
    network.devices[0].engine.submit(network.now, "end".parse().unwrap(), Request::Dissolve {}).unwrap();
    run_until_device_is_ahead(&mut network, Engine::has_ended);
    for _ in 0..2 {
        network.run_with_filter(Duration::from_secs(30), |_, _| false);
        assert_eq!(network.devices[1].engine.get_phase(), Phase::Dissolved);
        network.reopen_last_device();
    }
}

#[test]
fn member_that_was_suspended_for_silence_leaves_an_idle_group_without_a_timeout() {
    for (member_count, outage_s) in [(5, 15), (5, 30), (6, 20), (7, 25)] {
        let (mut network, leaver) = (Network::form_group(member_count), member_count - 1);
        network.run_for(Duration::from_secs(5));
        network.devices[leaver].engine.leave(network.now).unwrap();
        network.run_without_devices(&[leaver], outage_s);
        assert_eq!(network.devices[0].engine.get_status(network.now).voters.len(), member_count - 1);
        network.reopen_last_device();
        network.run_for(Duration::from_secs(25));
        assert_eq!(network.devices[leaver].engine.get_phase(), Phase::Left, "{member_count} members");
    }
}
