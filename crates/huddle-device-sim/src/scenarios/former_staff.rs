//! A staff device that leaves a stall, or returns to a closed one, ends with its whole log.

use std::time::Duration;

use huddle_engine::{Phase, Request};
use huddle_node::Group;
use huddle_radio::RadioConfig;

use super::shop::{STALL, STANDBY, Shop, TILL};
use crate::disk;

/// After this many sales, a checkpoint is the cheapest way to catch up.
const SALE_COUNT: u64 = 300;

/// Bug 3663.
#[test]
fn standby_that_skips_sales_fetches_them_before_its_radio_stops() {
    for has_left_before_sales in [true, false] {
        let mut shop = Shop::open(2, &[5000]);
        if has_left_before_sales {
            shop.world.run_on_group(STANDBY, STALL, Group::leave);
            shop.advance_seconds(90);
        }
        shop.world.set_partition(&[STANDBY], Some(1));
        (0..SALE_COUNT).for_each(|_| shop.make_stall_present());
        shop.world.set_partition(&[STANDBY], None);
        shop.world.run_on_group(STANDBY, STALL, if has_left_before_sales { Group::wake } else { Group::leave });
        shop.advance_seconds(90);
        let status = shop.world.run_on_group(STANDBY, STALL, Group::get_status);
        assert!(status.log_head.length > SALE_COUNT);
        assert_eq!((status.phase, status.missing_entry_count), (Phase::Left, 0), "{has_left_before_sales}");
    }
}

/// Bug 3664. A member without a vote answers only the last of a query's requests, which the radio may lose.
#[test]
fn wiped_till_gets_the_log_of_its_closed_stall_from_the_standby_over_a_lossy_radio() {
    for seed in 0..200 {
        let mut shop = Shop::open_with_radio(seed, RadioConfig { loss: 0.2, ..RadioConfig::default() }, 2, &[5000]);
        shop.make_stall_present();
        shop.world.submit_request(TILL, STALL, "close", Request::Dissolve {});
        shop.advance_seconds(20);
        shop.stop_till();
        let directory = &shop.world.devices[shop.world.users[TILL].device].directory;
        disk::copy_key(directory, directory);
        shop.start_till();
        let invite = shop.world.groups[STALL].invite.clone().unwrap();
        shop.world.run_on_node(TILL, |node| node.join_group(&invite, "till"));
        let is_closed = shop.world.wait_until(Duration::from_secs(60), |world| {
            world.run_on_group(TILL, STALL, Group::get_status).phase == Phase::Dissolved
        });
        assert!(is_closed, "seed {seed}");
    }
}

/// Bug 3624.
#[test]
fn leaver_that_wakes_out_of_range_during_an_earlier_fetch_is_not_current() {
    let mut shop = Shop::open(2, &[5000]);
    shop.world.run_on_group(STANDBY, STALL, Group::leave);
    shop.advance_seconds(90);
    (0..SALE_COUNT).for_each(|_| shop.make_stall_present());
    shop.world.run_on_group(STANDBY, STALL, Group::wake);
    shop.world.expect_within_timeout(|world| world.run_on_group(STANDBY, STALL, Group::get_status).is_current);
    assert!(shop.world.run_on_group(STANDBY, STALL, Group::get_balance).is_refreshing);
    for partition in [Some(1), None] {
        shop.world.set_partition(&[STANDBY], partition);
        shop.world.run_on_group(STANDBY, STALL, Group::wake);
        shop.advance_seconds(5);
        assert_eq!(shop.world.run_on_group(STANDBY, STALL, Group::get_status).is_current, partition.is_none());
    }
}
