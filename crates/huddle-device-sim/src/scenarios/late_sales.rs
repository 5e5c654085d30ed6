//! By true time, a sale is marked exactly if its seller shows it after its deadline, and staff then have five minutes.

use std::time::Duration;

use huddle_engine::{LateSaleView, Request, ScannedCode};
use huddle_node::{Group, PurchaseOptions};

use super::shop::{NEW_ID, STALL, STANDBY, Shop, TILL};
use crate::disk_fault::DiskFault;

const PRICE: u64 = 900;

impl Shop {
    /// The standby shows a price code, and is out of range from before its payment until `outage_s` later.
    fn sell_during_outage(&mut self, id: &str, outage_s: u64) {
        let code = self.create_price_code(STANDBY, PRICE);
        self.world.set_partition(&[STANDBY], Some(1));
        assert_eq!(self.buy(&code, id, PRICE, PurchaseOptions { timeout_s: Some(20), ..NEW_ID }), "applied");
        self.advance_seconds(outage_s);
        self.world.set_partition(&[STANDBY], None);
        self.advance_seconds(10);
    }

    fn get_late_sale(&self) -> LateSaleView {
        self.list_flagged_sales(STANDBY)[0].1.late_sale.unwrap()
    }

    fn display_late_sale(&self) {
        let position = self.list_flagged_sales(STANDBY)[0].1.position;
        self.world.run_on_group(STANDBY, STALL, |group| {
            group.update(|engine, now| engine.record_late_sale_display(now, position))
        });
    }
}

/// Bug 2141.
#[test]
fn standby_marks_exactly_the_late_sales_after_the_till_restarts_with_a_corrected_clock() {
    // With a wrong clock of its own, the standby has only the age of its price code.
    for (standby_offset_ms, code_age_s) in [(0, 0), (0, 100), (-500_000, 0)] {
        let mut shop = Shop::open(2, &[5000]);
        shop.set_clock_offset(STANDBY, standby_offset_ms);
        shop.set_clock_offset(TILL, 75_000);
        shop.make_stall_present();
        let old_code = shop.create_price_code(STANDBY, 100);
        shop.advance_seconds(3);
        shop.stop_till();
        shop.advance_seconds(80);
        shop.start_till();
        shop.advance_seconds(3);
        let code = if code_age_s > 0 { old_code } else { shop.create_price_code(STANDBY, 100) };
        assert_eq!(shop.buy(&code, "timely", 100, NEW_ID), "applied");
        shop.advance_seconds(3);
        assert_eq!(shop.list_flagged_sales(STANDBY), [], "offset {standby_offset_ms}, age {code_age_s}");
        shop.sell_during_outage("late", 30);
        assert!(shop.get_late_sale().is_refund_automatic);
    }
}

/// Bug 2145.
#[test]
fn step_of_the_clock_neither_shortens_nor_extends_the_delay_of_a_refund() {
    for offset_ms in [360_000, -360_000] {
        let mut shop = Shop::open(2, &[5000]);
        shop.sell_during_outage("late", 30);
        shop.display_late_sale();
        let announced_ms = shop.get_late_sale().refund_at_ms.unwrap();
        shop.set_clock_offset(STANDBY, offset_ms);
        shop.advance_seconds(290);
        let corrected_ms = shop.get_late_sale().refund_at_ms.unwrap();
        assert!(corrected_ms.abs_diff(announced_ms.saturating_add_signed(offset_ms)) < 5000);
        shop.advance_seconds(30);
        assert_eq!(shop.list_sales(PRICE).len(), 0, "offset {offset_ms}");
    }
}

/// Bug 932.
#[test]
fn seller_neither_dissolves_nor_leaves_before_it_has_displayed_a_late_sale() {
    let mut shop = Shop::open(2, &[5000]);
    shop.sell_during_outage("late", 30);
    let device = shop.world.users[STANDBY].device;
    let dissolve = |group: &Group| group.submit("close".parse().unwrap(), Request::Dissolve {}).map(drop);
    for call in [dissolve, Group::leave] {
        let error = shop.world.call_group(device, "end", STALL, call).unwrap().unwrap_err();
        assert_eq!(error.get_code(), "late_sale_undisplayed");
    }
    shop.display_late_sale();
    shop.world.run_on_group(STANDBY, STALL, dissolve);
    shop.advance_seconds(10);
    assert_eq!(shop.list_sales(PRICE).len(), 0);
}

/// Bug 2142.
#[test]
fn sale_is_late_exactly_if_its_sync_outlasts_its_deadline() {
    for (sync_delay_s, expected_count) in [(2, 0), (20, 1)] {
        let mut shop = Shop::open(1, &[5000]);
        shop.make_stall_present();
        shop.advance_seconds(1);
        let (device, fault) = (shop.world.users[TILL].device, DiskFault::SlowSyncs(Duration::from_secs(sync_delay_s)));
        shop.world.scheduler.lock_state().disk_faults.insert(device, fault);
        shop.start_purchase(&shop.get_printed_code(), "order", PRICE, PurchaseOptions { timeout_s: Some(8), ..NEW_ID })
            .unwrap();
        shop.advance_seconds(1);
        shop.world.scheduler.lock_state().disk_faults.remove(&device);
        shop.advance_seconds(30);
        assert_eq!(
            (shop.list_sales(PRICE).len(), shop.list_flagged_sales(TILL).len()),
            (1, expected_count),
            "{sync_delay_s} s"
        );
    }
}

/// Bug 3660. The standby learns of the sale only from old blocks or a checkpoint, and has no other block in that run.
#[test]
fn standby_that_restarts_out_of_range_marks_a_late_sale() {
    for (is_restart_before_code, is_dissolved) in [(true, false), (true, true), (false, true)] {
        let mut shop = Shop::open(2, &[5000]);
        shop.advance_seconds(100);
        shop.world.set_partition(&[STANDBY], Some(1));
        if is_restart_before_code {
            shop.world.restart_device(STANDBY);
        }
        let view = shop.world.run_on_group(STANDBY, STALL, |group| group.create_order_code(PRICE, false));
        let code = ScannedCode::parse(&view.code).unwrap();
        assert_eq!(shop.buy(&code, "late", PRICE, PurchaseOptions { timeout_s: Some(20), ..NEW_ID }), "applied");
        if is_dissolved {
            shop.world.submit_request(TILL, STALL, "close", Request::Dissolve {});
        }
        shop.advance_seconds(30);
        if !is_restart_before_code {
            shop.world.restart_device(STANDBY);
        }
        shop.world.set_partition(&[STANDBY], None);
        shop.advance_seconds(30);
        let sale_count = shop.list_flagged_sales(STANDBY).len();
        assert_eq!(sale_count, 1, "is_restart_before_code {is_restart_before_code}, is_dissolved {is_dissolved}");
    }
}

/// Bug 3801. The stored estimate of the group's clock counts the step as time for which the standby was off.
#[test]
fn standby_that_restarts_with_a_later_wall_clock_marks_no_timely_sale() {
    let mut shop = Shop::open(2, &[5000]);
    shop.set_clock_offset(TILL, -500_000);
    shop.set_clock_offset(STANDBY, -500_000);
    shop.advance_seconds(3);
    shop.create_price_code(STANDBY, 1);
    shop.world.set_partition(&[STANDBY], Some(1));
    shop.world.restart_device(STANDBY);
    shop.advance_seconds(90);
    shop.world.set_partition(&[STANDBY], None);
    shop.advance_seconds(30);
    let code = shop.create_price_code(STANDBY, PRICE);
    shop.advance_seconds(100);
    assert_eq!(shop.buy(&code, "timely", PRICE, NEW_ID), "applied");
    shop.advance_seconds(3);
    assert_eq!(shop.list_flagged_sales(STANDBY), []);
}

/// Bug 3661.
#[test]
fn standby_that_restarts_between_a_checkpoint_and_its_backfill_marks_a_late_sale() {
    let mut shop = Shop::open(2, &[5000]);
    let code = shop.create_price_code(STANDBY, PRICE);
    shop.world.set_partition(&[STANDBY], Some(1));
    assert_eq!(shop.buy(&code, "late", PRICE, PurchaseOptions { timeout_s: Some(20), ..NEW_ID }), "applied");
    (0..300).for_each(|_| shop.make_stall_present());
    shop.world.set_partition(&[STANDBY], None);
    shop.world
        .expect_within_timeout(|world| world.run_on_group(STANDBY, STALL, Group::get_status).missing_entry_count > 0);
    shop.world.restart_device(STANDBY);
    shop.advance_seconds(30);
    assert_eq!(shop.list_flagged_sales(STANDBY).len(), 1);
}

/// Restarts the standby of an idle stall, and partitions it `delay_ms` later for 45 s. Returns `None` unless the till has
/// ordered the standby's barrier and the standby lacks that block.
fn open_shop_with_undelivered_barrier(delay_ms: u64) -> Option<Shop> {
    let mut shop = Shop::open(2, &[5000]);
    shop.make_stall_present();
    shop.advance_seconds(45);
    shop.world.restart_device(STANDBY);
    shop.world.advance_time(Duration::from_millis(delay_ms));
    shop.world.set_partition(&[STANDBY], Some(1));
    shop.advance_seconds(45);
    let get_log_length = |user| shop.world.run_on_group(user, STALL, Group::get_status).log_head.length;
    (get_log_length(STANDBY) < get_log_length(TILL)).then_some(shop)
}

/// Bug 3840. The block of the standby's barrier is 45 s old on arrival, and replaces the stored estimate of the group's clock.
#[test]
#[should_panic(expected = "bug 3840")]
fn standby_that_receives_the_block_of_its_barrier_after_an_outage_marks_a_late_sale() {
    let mut shop = (0..600)
        .step_by(5)
        .find_map(open_shop_with_undelivered_barrier)
        .expect("no delay below 600 ms starts the outage between the barrier and its block");
    shop.world.set_partition(&[STANDBY], None);
    shop.world.expect_within_timeout(|world| world.run_on_group(STANDBY, STALL, Group::get_status).is_current);
    shop.advance_seconds(3);

    shop.sell_during_outage("late", 30);
    let get_log_head = |user| shop.world.run_on_group(user, STALL, Group::get_status).log_head;
    assert_eq!(get_log_head(STANDBY), get_log_head(TILL));
    assert_eq!(shop.list_flagged_sales(STANDBY).len(), 1, "bug 3840: the late sale is not marked");
}
