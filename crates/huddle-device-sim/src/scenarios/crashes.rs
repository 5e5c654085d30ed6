//! Crashes between two syncs.

use std::time::Duration;

use huddle_engine::Phase;
use huddle_node::PurchaseOptions;
use rayon::iter::{IntoParallelIterator, ParallelIterator};

use super::TIMEOUT;
use super::rosters::{KITTY, create_kitty};
use super::shop::{NEW_ID, STANDBY, Shop};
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

/// Bug 3423.
#[test]
fn seller_that_is_killed_just_after_it_has_created_a_price_code_marks_the_late_sale() {
    let mut shop = Shop::open(2, &[5000]);
    shop.advance_seconds(5);
    let (code, device) = (shop.create_price_code(STANDBY, 900), shop.world.users[STANDBY].device);
    shop.world.stop_device(device);
    assert_eq!(shop.buy(&code, "order", 900, PurchaseOptions { timeout_s: Some(20), ..NEW_ID }), "applied");
    shop.advance_seconds(30);
    shop.world.start_device(device, None);
    shop.advance_seconds(10);
    assert_eq!(shop.list_flagged_sales(STANDBY).len(), 1);
}
