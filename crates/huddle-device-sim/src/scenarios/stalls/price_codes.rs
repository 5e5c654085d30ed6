//! How long a price code lasts.

use std::pin::pin;
use std::task::{Context, Waker};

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

/// Bug 3440.
#[test]
fn standby_prices_an_order_at_a_failover_stall_only_while_the_till_is_silent_for_two_seconds() {
    let mut world = open_stall(Medium::Broadcast, 0.0, 2);
    let (origin_id, till) = (world.groups[STALL].id, world.users[TILL].device);
    let find_stall_id = |world: &World| {
        world.run_on_node(STANDBY, |node| node.find_serving_stall(&node.get_group(origin_id)?)).get_id()
    };
    let set_paused = |world: &World, is_paused: bool| {
        world.scheduler.update_process(till, |process, now| process.suspended_at = is_paused.then_some(now));
    };
    assert_eq!(find_stall_id(&world), origin_id);
    set_paused(&world, true);
    // The first poll starts the probes.
    let is_pending = world.run_on_node(STANDBY, |node| {
        let (stall, mut context) = (node.get_group(origin_id)?, Context::from_waker(Waker::noop()));
        Ok(pin!(node.find_serving_stall_async(&stall)).poll(&mut context).is_pending())
    });
    assert!(is_pending);
    world.advance_time(Duration::from_millis(1600));
    set_paused(&world, false);
    assert_eq!(find_stall_id(&world), origin_id, "a pause of 1.6 s has caused a failover");
    set_paused(&world, true);
    assert_ne!(find_stall_id(&world), origin_id);
    set_paused(&world, false);
    // A standby that has failed over does not wait for the answer to its probe.
    find_stall_id(&world);
    world.advance_time(Duration::from_secs(1));
    assert_eq!(find_stall_id(&world), origin_id);
}
