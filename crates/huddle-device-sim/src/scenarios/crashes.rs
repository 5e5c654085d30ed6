//! Crashes between two syncs.

use std::time::Duration;

use huddle_engine::{Phase, Request};
use huddle_node::PurchaseOptions;
use rand::RngExt;
use rand::distr::Alphanumeric;
use rayon::iter::{IntoParallelIterator, ParallelIterator};

use super::TIMEOUT;
use super::rosters::{KITTY, create_kitty};
use super::shop::{NEW_ID, STALL, STANDBY, Shop, TILL};
use crate::actions::membership::join_group_as;
use crate::disk;
use crate::disk_fault::DiskFault;

/// Crashes user 0 of two at its sync number `countdown` during its payment and `peer_payment_count` of user 1, and then wipes
/// user 1. Returns whether both vote again.
fn recover_from_crash_and_wipe(seed: u64, countdown: u32, peer_payment_count: usize) -> bool {
    let mut world = create_kitty(seed, 2);
    let devices = [0, 1].map(|user| world.users[user].device);
    // The earlier payments decide whose event ends the next block.
    for _ in 0..seed {
        world.submit_payment(0, 1);
        world.advance_time(Duration::from_secs(2));
    }
    world.submit_payment(0, 1);
    if peer_payment_count > 0 {
        world.set_disk_fault(devices[0], Some(DiskFault::SlowSyncs(Duration::from_millis(300))));
    }
    for index in 0..peer_payment_count {
        // Incompressible references make large events.
        let reference = String::from_iter((0..64).map(|_| char::from(world.rng.sample(Alphanumeric))));
        let request = Request::Transfer { payee: world.users[0].key, amount: 1, reference };
        let id = format!("load{index}").parse().unwrap();
        world.run_on_group(1, KITTY, |group| group.update(|engine, now| engine.queue_submission(now, id, request)));
    }
    world.scheduler.update_process(devices[0], |process, _| process.crash_countdown = Some(countdown));
    world.wait_until(Duration::from_secs(2), |world| world.report.counts.contains_key("fault.crash_at_sync"));
    devices.into_iter().for_each(|device| world.stop_device(device));
    world.set_disk_fault(devices[0], None);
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
        cases.into_par_iter().filter(|&(seed, countdown)| !recover_from_crash_and_wipe(seed, countdown, 0)).collect();
    assert_eq!(failures, []);
}

/// Bug 3601. The events that arrive during one slow commit exceed a page of the rollback counter.
#[test]
fn loaded_group_of_two_recovers_if_one_voter_crashes_at_any_sync_and_the_other_loses_its_store() {
    let cases = Vec::from_iter((0..3).flat_map(|seed| (1..16).map(move |countdown| (seed, countdown))));
    let failures: Vec<_> =
        cases.into_par_iter().filter(|&(seed, countdown)| !recover_from_crash_and_wipe(seed, countdown, 300)).collect();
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

/// Bug 3426.
#[test]
fn draw_that_a_crash_kept_from_a_dissolved_stall_returns_once() {
    for delay_ms in (0..400).step_by(20) {
        let mut shop = Shop::open(4, &[5000]);
        let device = shop.world.users[shop.customer].device;
        shop.advance_seconds(5);
        shop.world.submit_request(TILL, STALL, "close", Request::Dissolve {});
        shop.world.advance_time(Duration::from_millis(delay_ms));
        shop.start_purchase(&shop.get_ledger_code(), "order", 900, NEW_ID).unwrap();
        shop.world.set_disk_fault(device, Some(DiskFault::SlowSyncs(Duration::from_secs(2))));
        shop.advance_seconds(1);
        shop.world.stop_device(device);
        shop.world.set_disk_fault(device, None);
        shop.advance_seconds(5);
        shop.world.start_device(device, None);
        shop.advance_seconds(30);
        let paid_amount = 900 * shop.list_sales(900).len() as u64;
        assert_eq!(shop.sum_ticket_values() + paid_amount, 5000, "delay_ms {delay_ms}");
    }
}
