//! Which of a vendor's staff devices vote, and how the others follow.

use std::time::Duration;

use huddle_engine::{Engine, NewGroup, Phase};
use huddle_store::MemoryDisk;
use huddle_types::{Currency, KeySeed, SecretKey, VendorIdentity};

use crate::network::Network;

/// Returns a vendor's stall with its till and two more staff devices.
pub fn open_stall() -> Network {
    let operator = SecretKey::from_seed([1; 32]);
    let identity =
        VendorIdentity::issue("Tacos".parse().unwrap(), Currency::default(), 4000, KeySeed([2; 32]), &operator);
    let mut network = Network::default();
    network.add_device(MemoryDisk::new(), |config, store, now| {
        let group = NewGroup::new_stall(&config, &identity, None)?;
        Engine::create(config, store, group, now)
    });
    for index in [1, 2] {
        network.start_member();
        network.wait_for_phase(index, Phase::Following);
    }
    network
}

#[test]
fn follower_fetches_missed_entries_from_other_staff_once_the_till_is_gone() {
    let mut network = open_stall();
    network.run_for(Duration::from_secs(10));
    network.submit_transfer(0, "missed", 2, 1);
    network.run_with_filter(Duration::from_secs(10), |source, destination| source != 2 && destination != 2);
    let get_head = |network: &Network, index: usize| network.devices[index].engine.get_log_head();
    assert!(get_head(&network, 2).length < get_head(&network, 1).length);
    network.run_with_filter(Duration::from_secs(60), |_, _| false);
    network.run_with_filter(Duration::from_secs(20), |source, destination| source != 0 && destination != 0);
    assert_eq!(get_head(&network, 2), get_head(&network, 1));
}

#[test]
fn only_the_till_votes_until_there_are_four_staff_devices() {
    let mut network = open_stall();
    network.run_for(Duration::from_secs(60));
    assert_eq!(network.devices[0].engine.get_status(network.now).voter_count, 1);
    network.start_member();
    (0..4).for_each(|index| network.wait_for_phase(index, Phase::Voting));
}
