//! Staff neither discard nor delete sales that no saved statement holds.

use huddle_engine::Engine;

use super::*;

/// More than a chunk of the log, which is the unit of a discard.
const SALE_COUNT: usize = 150;

impl World {
    fn make_sales(&mut self, count: usize) {
        let (customer, code) = (self.add_customer(), self.groups[STALL].customer_code.clone().unwrap().into());
        for id in (0..count).map(|index| format!("order-{index}")) {
            let options = PurchaseOptions { is_new_id: true, ..PurchaseOptions::default() };
            self.run_on_node(customer, |node| node.pay_code(&code, "", id.parse().unwrap(), 1, String::new(), options));
            assert_eq!(self.wait_for_submission(customer, STALL, &id).state, SubmissionState::Applied);
        }
    }

    fn close_stall(&mut self, user: UserId) {
        self.submit_request(user, STALL, "close", Request::Dissolve {});
        self.expect_within_timeout(|world| world.get_phase(user) == Phase::Dissolved);
        self.advance_time(TIMEOUT);
    }
}

/// Returns a stall that its till has left to the standby.
fn hand_over_stall() -> World {
    let mut world = open_stall(Medium::Broadcast, 0.0, 2);
    world.run_on_group(TILL, STALL, Group::leave);
    world.expect_within_timeout(|world| world.get_phase(TILL) == Phase::Left);
    world.stop_device(world.users[TILL].device);
    world
}

/// Bug 2104.
#[test]
fn quota_keeps_the_sales_of_a_successor() {
    let mut world = hand_over_stall();
    world.make_sales(SALE_COUNT);
    world.close_stall(STANDBY);
    world.devices[world.users[STANDBY].device].quota_bytes = 1;
    world.restart_device(STANDBY);
    world.advance_time(TIMEOUT);
    let view = world.run_on_group(STANDBY, STALL, |group| group.update(Engine::export_statement));
    assert_eq!(view.missing_sale_count, 0);
}
