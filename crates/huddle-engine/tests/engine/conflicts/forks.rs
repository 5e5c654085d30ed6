//! One voter of seven runs a clone of itself on the other side of a partition.

use std::time::Duration;

use huddle_engine::{Engine, Phase};
use huddle_types::DirectVerifier;
use rand::rngs::ChaCha20Rng;
use rand::{RngExt, SeedableRng};

use super::run_payments;
use crate::network::{Network, derive_key};

const FORKER: usize = 0;

/// Partitions the group for `partition_s`, restarts the devices in `restarted`, and heals the partition.
fn check_exposure(start_delay: Duration, partition_s: u64, restarted: &[usize]) {
    let mut majority = Network::form_group(7);
    majority.run_for(start_delay);
    let mut minority = Network { now: majority.now, devices: Vec::new() };
    minority.add_device(majority.devices[FORKER].disk.create_copy(), Engine::open);
    // The instance that has restarted needs a quorum to become current.
    std::mem::swap(&mut minority.devices[0], &mut majority.devices[FORKER]);
    minority.devices.extend(majority.devices.drain(5..));
    minority.submit_transfer(FORKER, "minority", 5, 30);
    minority.run_for(Duration::from_secs(partition_s));
    run_payments(&mut majority, &[2, 3], partition_s);

    majority.devices.extend(minority.devices.drain(1..));
    for &index in restarted {
        majority.replace_device(index, majority.devices[index].disk.create_copy());
    }
    majority.run_for(Duration::from_secs(40));
    for (index, device) in majority.devices.iter().enumerate().skip(1) {
        let proofs = device.engine.list_fork_proofs();
        let accused = Vec::from_iter(proofs.iter().map(|view| (view.accused, view.is_expelled)));
        let case = format!("device {index}, partition of {partition_s} s, restarts of {restarted:?}");
        assert_eq!(accused, [(derive_key(FORKER).get_public_key(), true)], "{case}");
        assert!(proofs[0].proof.verify(&DirectVerifier));
        assert_eq!(device.engine.get_phase(), Phase::Voting, "{case}");
    }
}

#[test]
fn fork_is_exposed_after_a_partition() {
    (7..48).step_by(8).for_each(|partition_s| check_exposure(Duration::from_secs(5), partition_s, &[]));
}

#[test]
fn fork_is_exposed_after_a_long_partition_and_a_restart_of_every_member() {
    check_exposure(Duration::from_secs(5), 180, &[1, 2, 3, 4, 5, 6]);
}

#[test]
fn fork_is_exposed_after_random_partitions_and_restarts() {
    for seed in 0..12 {
        let mut rng = ChaCha20Rng::seed_from_u64(seed);
        let restarted = Vec::from_iter((1..7).filter(|_| rng.random()));
        check_exposure(Duration::from_millis(rng.random_range(3000..9000)), rng.random_range(2..60), &restarted);
    }
}
