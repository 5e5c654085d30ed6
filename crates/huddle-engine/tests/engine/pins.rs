//! A joiner trusts the roster that its invite pins, and no earlier one.

use std::time::Duration;

use huddle_engine::{Engine, SubmissionState};
use huddle_store::MemoryDisk;

use crate::network::{Disk, Network};

const FOUNDER: usize = 0;
const JOINER: usize = 4;

/// Bug 3702. A clone of the founder from the first epoch is a quorum of the genesis roster, and a quarter of the pinned one.
#[test]
fn joiner_orders_nothing_from_a_founder_that_continues_the_first_epoch() {
    for is_restored in [false, true] {
        let mut network = Network::form_group(1);
        let first_epoch_disk = network.devices[FOUNDER].disk.create_copy();
        (1..JOINER).for_each(|_| _ = network.add_member());
        network.complete_transfer(1, "rent", 2, 1);
        network.devices[FOUNDER].engine.export_statement(network.now).unwrap();
        network.run_for(Duration::from_secs(5));
        let invite = network.devices[FOUNDER].engine.create_invite(network.now).unwrap();
        network.add_device(MemoryDisk::new(), |config, store, now| Engine::join(config, store, &invite, "", now));
        if is_restored {
            network.replace_device(JOINER, Disk::from(network.devices[JOINER].disk.store.create_copy()));
        }
        let latest_disk = network.replace_device(FOUNDER, first_epoch_disk);
        let id = network.submit_transfer(JOINER, "taxi", FOUNDER, 1);
        for _ in 0..30 {
            network.devices[FOUNDER].engine.export_statement(network.now).ok();
            network.run_with_filter(Duration::from_secs(1), |source, destination| {
                [FOUNDER, JOINER].contains(&source) == [FOUNDER, JOINER].contains(&destination)
            });
        }
        let joiner = &network.devices[JOINER].engine;
        assert_eq!(joiner.get_submission(&id).unwrap().state, SubmissionState::Pending, "is_restored {is_restored}");
        assert_eq!(joiner.get_log_head().length, 0, "is_restored {is_restored}");

        network.replace_device(FOUNDER, latest_disk);
        network.complete_transfer(JOINER, "taxi", FOUNDER, 1);
    }
}
