//! An idle customer with a ledger that hears its stall learns what it has missed.

use huddle_radio::RadioConfig;
use huddle_types::Medium;

use super::shop::{NEW_ID, Shop, TILL};

const TICKET_VALUE: u64 = 5000;

/// Bug 3421. The restarted till answers no pull for the events that it has ordered.
#[test]
fn customer_fetches_a_refund_from_an_idle_till_that_has_restarted() {
    for (seed, medium) in (0..4).flat_map(|seed| [Medium::Unicast, Medium::Broadcast].map(|medium| (seed, medium))) {
        let radio = RadioConfig { medium, loss: 0.2, ..RadioConfig::default() };
        let mut shop = Shop::open_with_radio(seed, radio, 1, &[TICKET_VALUE]);
        assert_eq!(shop.buy(&shop.get_ledger_code(), "order", 900, NEW_ID), "applied");
        shop.advance_seconds(10);
        let (group_id, position) = shop.list_sales(900).into_keys().next().unwrap();
        shop.world.set_partition(&[TILL], Some(1));
        shop.refund_sale(TILL, group_id, position);
        shop.stop_till();
        shop.world.set_partition(&[TILL], None);
        shop.start_till();
        shop.advance_seconds(30);
        assert_eq!(shop.sum_ticket_values(), TICKET_VALUE, "seed {seed} on {medium:?}");
    }
}
