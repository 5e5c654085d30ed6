//! Restores in a group whose every member lacks some records of the log.

use std::time::Duration;

use huddle_engine::Phase;

use crate::network::{Disk, Network};

/// Backfill of a longer log starts only after a pause.
const HELD_TRANSFER_COUNT: usize = 70;

/// Bug 3700. The founder holds the first records, but has no Merkle path for the last of them.
#[test]
fn wiped_voter_finishes_its_restore_if_a_gap_leaves_held_records_without_a_proof() {
    for extra_count in 0..4 {
        let mut network = Network::form_group(3);
        let invite = network.devices[0].engine.create_invite(network.now).unwrap();
        network.complete_transfers(2, 1, HELD_TRANSFER_COUNT + extra_count);
        network.run_for(Duration::from_secs(2));
        let backup = network.devices[0].disk.store.create_copy();
        network.complete_transfers(2, 1, 20);
        network.devices[2].engine.leave(network.now).unwrap();
        network.wait_for_phase(2, Phase::Left);
        network.devices.pop();
        network.replace_device(0, Disk { store: backup, counter: network.devices[0].disk.counter.clone() });
        network.wait_until(0, |engine| engine.get_status(Default::default()).is_current);
        assert!(network.devices[0].engine.find_log_gap().is_some());
        network.wipe_store(1, &invite);
        [0, 1].into_iter().for_each(|index| network.confirm_until_voting(index));
        assert!(network.devices[1].engine.find_log_gap().is_some_and(|position| position > 0));
    }
}
