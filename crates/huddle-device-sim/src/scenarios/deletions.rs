//! Staff that delete a dissolved stall let its customers finish their fetches.

use std::time::Duration;

use huddle_engine::{Phase, SubmissionState};
use huddle_node::Group;
use huddle_radio::{Partition, RadioFault};
use huddle_types::PeerId;

use super::shop::{NEW_ID, STALL, Shop, TILL};

/// Returns a shop whose only till has applied the purchase `"second"`, and whose customer does not hear the till.
fn open_shop_with_unanswered_sale() -> Shop {
    let mut shop = Shop::open(1, &[1000]);
    let code = shop.get_ledger_code();
    assert_eq!(shop.buy(&code, "first", 100, NEW_ID), "applied");
    let (now, till) = (shop.world.scheduler.get_time(), PeerId(shop.world.users[TILL].device as u64));
    let fault = RadioFault::Partition(Some(Partition { id: 1, one_way: true }));
    shop.world.scheduler.lock_state().radio.set_fault(now, till, fault);
    shop.start_purchase(&code, "second", 200, NEW_ID).unwrap();
    shop.advance_seconds(2);
    assert_eq!(shop.list_sales(200).len(), 1);
    shop
}

/// Bug 3762.
#[test]
fn deletion_waits_for_a_customer_that_is_fetching_its_result() {
    let mut shop = open_shop_with_unanswered_sale();
    let (customer, till_device, group_id) = (shop.customer, shop.world.users[TILL].device, shop.world.groups[STALL].id);
    // The customer then needs the closing checkpoint, and fetches the entries after it.
    shop.world.restart_device(TILL);
    shop.advance_seconds(1);
    shop.world.run_on_group(TILL, STALL, Group::leave);
    shop.advance_seconds(1);
    shop.world.set_partition(&[TILL], None);
    let get_status = |shop: &Shop| shop.world.run_on_group(customer, STALL, Group::get_status);
    let mut remaining_ms = 60_000;
    while get_status(&shop).phase != Phase::Dissolved && remaining_ms > 0 {
        shop.world.advance_time(Duration::from_millis(1));
        remaining_ms -= 1;
    }
    assert_eq!((get_status(&shop).phase, get_status(&shop).pending_count), (Phase::Dissolved, 1));

    crate::actions::stalls::save_statement_of(&mut shop.world, till_device, STALL);
    let started_at = shop.world.scheduler.get_time();
    shop.world.run_on_node(TILL, |node| node.delete_group(group_id, true));
    let duration = shop.world.scheduler.get_time() - started_at;
    assert!(duration < Duration::from_secs(15), "the wait ended only at its limit: {duration:?}");
    assert_eq!(shop.world.wait_for_submission(customer, STALL, "second").state, SubmissionState::Applied);
}

/// Bug 3763.
#[test]
#[should_panic(expected = "bug 3763")]
fn customer_that_is_out_of_range_during_the_deletion_gets_its_result() {
    let mut shop = open_shop_with_unanswered_sale();
    let (customer, till_device, group_id) = (shop.customer, shop.world.users[TILL].device, shop.world.groups[STALL].id);

    shop.world.set_partition(&[TILL], Some(1));
    shop.world.run_on_group(TILL, STALL, Group::leave);
    shop.advance_seconds(10);
    crate::actions::stalls::save_statement_of(&mut shop.world, till_device, STALL);
    shop.world.run_on_node(TILL, |node| node.delete_group(group_id, true));
    shop.world.set_partition(&[TILL], None);
    shop.advance_seconds(600);
    let view = shop.world.run_on_group(customer, STALL, |group| group.get_submission(&"second".parse().unwrap()));
    assert_ne!(view.state, SubmissionState::Pending, "bug 3763: the applied purchase has no result after 600 s");
    assert_eq!(view.state, SubmissionState::Applied);
}
