//! The oracle per order: an order is charged once, or else its excess charge is reported to staff, the customer and `settle`.
//! No report refunds anything by itself.

use huddle_engine::PurchaseState;
use huddle_node::PurchaseOptions;

use super::shop::{NEW_ID, STANDBY, Shop};

const PRICE: u64 = 600;

#[derive(Clone, Copy, Debug)]
enum Retry {
    PrintedCode,
    PriceCode,
}

impl Shop {
    fn retry_order(&mut self, id: &str, retry: Retry) -> String {
        self.leave_stall();
        let (code, options) = match retry {
            Retry::PrintedCode => (self.get_printed_code(), NEW_ID),
            Retry::PriceCode => (self.create_price_code(STANDBY, PRICE), PurchaseOptions::default()),
        };
        self.buy(&code, id, PRICE, options)
    }
}

/// Bug 2101.
#[test]
fn request_that_the_till_never_received_lapses_after_its_retry_is_paid() {
    for retry in [Retry::PrintedCode, Retry::PriceCode] {
        for is_customer_restarted in [false, true] {
            let mut shop = Shop::open(2, &[5000]);
            shop.interrupt_purchase("first", PRICE, NEW_ID);
            assert_eq!(shop.retry_order("retry", retry), "applied");
            if is_customer_restarted {
                shop.world.restart_device(shop.customer);
            }
            shop.start_till();
            // A later order at the returned till neither waits for the request nor has it sent.
            shop.advance_seconds(3);
            assert_eq!(shop.buy_with_printed_code("later", 100), "applied");
            assert_eq!(shop.get_purchase("first").state, PurchaseState::Unanswered);
            assert_eq!(shop.wait_for_purchase(&shop.get_printed_code(), "first"), "lapsed", "{retry:?}");
            assert_eq!(shop.sum_ticket_values(), 5000 - 1 - PRICE - 100);
        }
    }
}

#[test]
fn retry_after_a_leave_is_one_prompt_charge_if_the_same_till_answers() {
    let mut shop = Shop::open(1, &[5000]);
    shop.interrupt_purchase("first", PRICE, NEW_ID);
    shop.leave_stall();
    shop.start_purchase(&shop.get_printed_code(), "retry", PRICE, NEW_ID).unwrap();
    shop.start_till();
    shop.advance_seconds(10);
    assert_eq!(shop.get_purchase("retry").reason.as_deref(), Some("already_paid"));
    assert_eq!(shop.list_sales(PRICE).len(), 1);
}
