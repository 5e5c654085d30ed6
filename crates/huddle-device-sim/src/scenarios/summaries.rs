//! A customer's summary covers its purchases under both kinds of code.

use huddle_engine::{NextAction, PurchaseState};
use huddle_node::Node;

use super::shop::{NEW_ID, Shop};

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
