//! A crash at any sync of one voter, while another loses its store.

use std::time::Duration;

use huddle_engine::Phase;
use rayon::iter::{IntoParallelIterator, ParallelIterator};

use super::TIMEOUT;
use super::rosters::{KITTY, create_kitty};
use crate::actions::membership::join_group_as;
use crate::disk;

/// Crashes user 0 of two at its sync number `countdown` during a payment, and then wipes user 1. Returns whether both vote again.
fn recover_from_crash_and_wipe(seed: u64, countdown: u32) -> bool {
    let mut world = create_kitty(seed, 2);
    let devices = [0, 1].map(|user| world.users[user].device);
    // The earlier payments decide whose event ends the next block.
    for _ in 0..seed {
        world.submit_payment(0, 1);
        world.advance_time(Duration::from_secs(2));
    }
    world.submit_payment(0, 1);
    world.scheduler.update_process(devices[0], |process, _| process.crash_countdown = Some(countdown));
    world.wait_until(Duration::from_secs(2), |world| world.report.counts.contains_key("fault.crash_at_sync"));
    devices.into_iter().for_each(|device| world.stop_device(device));
    disk::copy_key(&world.devices[devices[1]].directory, &world.devices[devices[1]].directory);
    devices.into_iter().for_each(|device| world.start_device(device, None));
    join_group_as(&mut world, 1, KITTY);
    world.wait_until(TIMEOUT, |world| (0..2).all(|user| world.get_kitty_status(user).phase == Phase::Voting))
}

/// Bug 3422. The last own event can order its parent at once, and the rollback counter must then hold that parent too.
#[test]
fn group_of_two_recovers_if_one_voter_crashes_at_any_sync_and_the_other_loses_its_store() {
    let cases = Vec::from_iter((0..6).flat_map(|seed| (1..12).map(move |countdown| (seed, countdown))));
    let failures: Vec<_> =
        cases.into_par_iter().filter(|&(seed, countdown)| !recover_from_crash_and_wipe(seed, countdown)).collect();
    assert_eq!(failures, []);
}
