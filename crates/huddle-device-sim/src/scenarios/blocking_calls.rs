//! Calls that are not `async` should not wait for the network.

use std::time::Duration;

use super::shop::{NEW_ID, STALL, Shop};

/// Bug 3644.
#[test]
#[should_panic(expected = "export_receipt waited for the network")]
fn receipt_of_an_unseen_position_is_refused_at_once_out_of_range() {
    let mut shop = Shop::open(1, &[1000]);
    assert_eq!(shop.buy(&shop.get_ledger_code(), "member", 100, NEW_ID), "applied");
    shop.world.set_partition(&[shop.customer], Some(1));
    let started_at = shop.world.scheduler.get_time();
    let result = shop.world.run_on_group(shop.customer, STALL, |group| Ok(group.export_receipt(1000)));
    assert_eq!(result.unwrap_err().get_code(), "not_caught_up");
    let duration = shop.world.scheduler.get_time() - started_at;
    assert!(duration < Duration::from_secs(1), "export_receipt waited for the network for {duration:?}");
}
