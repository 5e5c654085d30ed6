//! A device's status and balance say what it has just learned.

use std::time::Duration;

use huddle_engine::Engine;
use huddle_node::{Group, PurchaseOptions};
use huddle_radio::RadioConfig;

use super::rosters::{KITTY, STEP_INTERVAL, create_kitty};
use super::shop::{NEW_ID, STALL, STANDBY, Shop};
use crate::actions::stalls::publish_codes;

/// Bug 3365. The roster that the member showed before its sleep would have a quorum.
#[test]
fn returning_member_counts_the_needed_voters_of_the_present_roster() {
    let mut world = create_kitty(0, 8);
    for user in [0, 1] {
        world.run_on_group(user, KITTY, |group| group.update(Engine::sleep));
        world.advance_time(STEP_INTERVAL);
    }
    world.set_partition(&[6, 7], Some(1));
    world.submit_payment(2, 3);
    world.advance_time(STEP_INTERVAL);
    [1, 0].into_iter().for_each(|user| world.run_on_group(user, KITTY, Group::wake));
    world.advance_time(2 * STEP_INTERVAL);
    for user in [0, 1, 2] {
        let status = world.get_kitty_status(user);
        assert_eq!((status.needed_voter_count, status.missing_voters.len()), (1, 2), "user{user}");
    }
}

/// Bug 3424. A wake also asks the vendor's other stalls, whose exchanges are then the most recent.
#[test]
fn balance_is_current_after_a_wake_however_many_stalls_of_the_vendor_were_visited() {
    let mut shop = Shop::open(3, &[5000]);
    for user in 0..3 {
        let (id, device) = (shop.world.groups[STALL].id, shop.world.users[user].device);
        shop.world.run_on_node(user, |node| node.reopen_stall(&node.get_group(id)?));
        shop.advance_seconds(1);
        publish_codes(&mut shop.world, device, user + 1);
    }
    for stall in 0..4 {
        let code = shop.world.groups[stall].customer_code.clone().unwrap().into();
        assert_eq!(shop.buy(&code, &format!("order{stall}"), 100, NEW_ID), "applied");
    }
    for stall in 0..4 {
        shop.advance_seconds(10);
        shop.world.run_on_group(shop.customer, stall, Group::wake);
        shop.world.advance_time(Duration::from_secs(1));
        assert!(shop.world.run_on_group(shop.customer, stall, Group::get_balance).is_current, "stall{stall}");
    }
}

/// Bug 3427. The ledger takes a voter's last event before an idle period of about 10 s for a slow clock, and sets that clock ahead.
#[test]
fn voter_marks_no_timely_sale_as_late_after_an_idle_period() {
    for (seed, idle_s) in (0..8).flat_map(|seed| [8, 9, 10].map(|idle_s| (seed, idle_s))) {
        let mut shop = Shop::open_with_radio(seed, RadioConfig { loss: 0.0, ..RadioConfig::default() }, 4, &[5000]);
        (0..4).for_each(|user| shop.set_clock_offset(user, if user == STANDBY { -2000 } else { 0 }));
        for index in 0..8 {
            let (code, options) =
                (shop.create_price_code(STANDBY, 1), PurchaseOptions { timeout_s: Some(8), ..NEW_ID });
            assert_eq!(shop.buy(&code, &format!("order{index}"), 1, options), "applied");
            shop.advance_seconds(idle_s);
            assert_eq!(shop.list_flagged_sales(STANDBY), [], "bug 3427: seed {seed}, idle_s {idle_s}");
        }
    }
}
