//! What a customer's summary and balance say of its pending purchases.

use huddle_engine::{NextAction, PurchaseState};
use huddle_node::{Group, Node};

use super::shop::{NEW_ID, STALL, STANDBY, Shop};

/// Bug 3665.
#[test]
fn summary_names_the_pending_purchase_of_a_customer_with_a_ledger() {
    for (idle_s, expected_state, expected_held) in
        [(0, PurchaseState::Unanswered, 900), (30, PurchaseState::Waiting, 0)]
    {
        let mut shop = Shop::open(1, &[5000]);
        let code = shop.get_ledger_code();
        assert_eq!(shop.buy(&code, "first", 100, NEW_ID), "applied");
        shop.stop_till();
        shop.advance_seconds(idle_s);
        shop.start_purchase(&code, "order", 900, NEW_ID).unwrap();
        shop.advance_seconds(4);
        let summary = shop.world.run_on_node(shop.customer, Node::get_customer_summary);
        let (purchase, balance) = (summary.purchase.unwrap(), &summary.balances[0]);
        assert_eq!(summary.next_action, NextAction::StayNearStall);
        assert_eq!((purchase.id.as_str(), purchase.state), ("order", expected_state));
        assert_eq!((balance.spendable, balance.held), (4900 - expected_held, expected_held));
        shop.start_till();
        assert_eq!(shop.wait_for_purchase(&code, "order"), "applied");
        assert_eq!(
            shop.world.run_on_node(shop.customer, Node::get_customer_summary).next_action,
            NextAction::ScanStall
        );
    }
}

/// Bug 3667.
#[test]
fn balance_is_current_while_a_withdrawn_id_is_unanswered_at_another_stall() {
    let mut shop = Shop::open(2, &[5000]);
    shop.stop_till();
    shop.world.set_partition(&[shop.customer], Some(1));
    shop.start_purchase(&shop.get_printed_code(), "order", 900, NEW_ID).unwrap();
    shop.leave_stall();
    shop.advance_seconds(20);
    let reopen = |node: &Node| node.reopen_stall(&node.get_group(shop.world.groups[STALL].id)?)?.create_customer_code();
    let code = shop.world.run_on_node(STANDBY, reopen).into();
    shop.world.set_partition(&[shop.customer], None);
    assert_eq!(shop.buy(&code, "first", 100, NEW_ID), "applied");
    shop.world.pause_device(STANDBY);
    shop.start_purchase(&code, "order", 900, NEW_ID).unwrap();
    shop.advance_seconds(4);
    assert_eq!(shop.get_purchase("order").state, PurchaseState::Unanswered);
    assert!(shop.world.run_on_group(shop.customer, STALL, Group::get_balance).is_current);
}
