//! What a customer's device signs and answers while another one has its key.

use huddle_engine::PurchaseState;
use huddle_node::{Node, PurchaseOptions};

use super::shop::{NEW_ID, STALL, Shop};
use crate::disk;

/// Bug 3662.
#[test]
fn retired_device_that_runs_again_signs_no_earlier_purchase() {
    let mut shop = Shop::open(1, &[5000]);
    shop.world.set_partition(&[shop.customer], Some(1));
    shop.start_purchase(&shop.get_printed_code(), "order", 900, NEW_ID).unwrap();
    shop.advance_seconds(5);
    shop.world.run_on_node(shop.customer, Node::retire_device);
    shop.world.restart_device(shop.customer);
    shop.world.set_partition(&[shop.customer], None);
    shop.advance_seconds(20);
    assert_eq!((shop.get_purchase("order").state, shop.list_sales(900).len()), (PurchaseState::Withdrawn, 0));
}

/// Returns the first device's answer to a `lookup` of an id that a second one has paid while the first was out of range.
fn look_up_foreign_purchase(is_with_ledger: bool) -> Option<bool> {
    let mut shop = Shop::open(1, &[5000]);
    let code = if is_with_ledger { shop.get_ledger_code() } else { shop.get_printed_code() };
    assert_eq!(shop.buy(&code, "first", 100, NEW_ID), "applied");
    let (customer, first_device) = (shop.customer, shop.world.users[shop.customer].device);
    shop.world.set_partition(&[customer], Some(1));
    let device = shop.world.add_device(customer);
    disk::copy_key(&shop.world.devices[first_device].directory, &shop.world.devices[device].directory);
    shop.world.users[customer].device = device;
    shop.world.start_device(device, None);
    shop.add_ticket(5000);
    assert_eq!(shop.buy(&code, "second", 200, PurchaseOptions { is_new_id: false, ..NEW_ID }), "applied");
    let id = "second".parse().unwrap();
    let request = shop.world.run_on_group(customer, STALL, |group| group.get_submission(&id)).request;
    shop.world.query_group(first_device, STALL, |group| group.look_up_submission(id, request))
}

#[test]
#[should_panic(expected = "bug 3300")]
fn member_out_of_range_denies_no_id_that_a_second_device_has_paid() {
    assert_ne!(look_up_foreign_purchase(true), Some(false), "bug 3300");
}

#[test]
#[should_panic(expected = "bug 3300")]
fn visitor_denies_no_id_that_a_second_device_has_paid() {
    assert_ne!(look_up_foreign_purchase(false), Some(false), "bug 3300");
}
