//! How long a price code lasts.

use huddle_engine::ScannedCode;

use super::*;

impl World {
    fn show_price_code(&self, is_with_ledger: bool) -> ScannedCode {
        let view = self.run_on_group(TILL, STALL, |group| group.create_order_code(100, is_with_ledger));
        ScannedCode::parse(&view.code).unwrap()
    }

    /// Has a new customer pay `code`, and returns the reason of its rejection.
    fn pay_price_code(&mut self, code: &ScannedCode) -> Option<String> {
        let customer = self.add_customer();
        let options = PurchaseOptions { is_new_id: true, ..PurchaseOptions::default() };
        self.run_on_node(customer, |node| {
            node.pay_code(code, "", "order".parse().unwrap(), 100, String::new(), options)
        });
        let view = self.wait_for_submission(customer, STALL, "order");
        self.stop_device(self.users[customer].device);
        view.reason
    }
}

/// Bug 2140.
#[test]
fn price_codes_that_are_shown_after_an_idle_period_stay_valid() {
    for (staff_count, is_with_ledger) in [(1, false), (1, true), (4, false), (4, true)] {
        let mut world = create_world(Medium::Broadcast, 0.0);
        add_vendor_with_staff(&mut world, |_| staff_count);
        world.advance_time(TIMEOUT);
        assert_eq!(world.pay_price_code(&world.show_price_code(is_with_ledger)), None);
        world.advance_time(Duration::from_secs(700));
        for (index, code) in [(); 4].map(|()| world.show_price_code(is_with_ledger)).iter().enumerate() {
            assert_eq!(world.pay_price_code(code), None, "code {index}, {staff_count} staff, ledger {is_with_ledger}");
        }
    }
}
