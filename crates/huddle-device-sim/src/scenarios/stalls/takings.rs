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

    /// Returns the code of the error with which `user` fails to delete the stall.
    fn find_deletion_error(&self, user: UserId) -> Option<&'static str> {
        let result = self.run_on_node(user, |node| Ok(node.delete_group(self.groups[STALL].id, true)));
        result.err().map(|error| error.get_code())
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

/// Bug 2105.
#[test]
fn successor_does_not_delete_sales_without_a_saved_statement() {
    let mut world = hand_over_stall();
    world.make_sales(1);
    world.close_stall(STANDBY);
    assert_eq!(world.find_deletion_error(STANDBY), Some("unconfirmed_copy"));
}

/// Bug 1062.
#[test]
fn standby_does_not_delete_sales_that_its_keeper_has_lost() {
    let mut world = open_stall(Medium::Broadcast, 0.0, 2);
    world.make_sales(1);
    world.close_stall(TILL);
    assert!(!world.run_on_group(STANDBY, STALL, Group::get_status).has_unconfirmed_copy);
    world.stop_device(world.users[TILL].device);
    assert_eq!(world.find_deletion_error(STANDBY), Some("unconfirmed_copy"));
}

#[test]
fn staff_delete_a_stall_once_a_saved_statement_holds_its_last_sale_and_refund() {
    let mut world = open_stall(Medium::Broadcast, 0.0, 1);
    let save_statement = |world: &World| {
        let view = world.run_on_group(TILL, STALL, |group| group.update(Engine::export_statement));
        world.run_on_group(TILL, STALL, |group| Ok(()).inspect(|()| group.record_saved_statement(&view)));
    };
    let position = world.buy_with_new_ticket().position.unwrap();
    save_statement(&world);
    world.submit_request(TILL, STALL, "refund", Request::Refund { position, amount: None, reference: String::new() });
    assert_eq!(world.wait_for_submission(TILL, STALL, "refund").state, SubmissionState::Applied);
    world.close_stall(TILL);
    assert_eq!(world.find_deletion_error(TILL), Some("unconfirmed_copy"));
    save_statement(&world);
    world.restart_device(TILL);
    assert_eq!(world.find_deletion_error(TILL), None);
}

/// Bug 3120. The caller may crash before it has written the file.
#[test]
fn export_alone_does_not_count_as_a_saved_statement() {
    let mut world = open_stall(Medium::Broadcast, 0.0, 1);
    world.make_sales(1);
    world.close_stall(TILL);
    world.run_on_node(TILL, |node| node.export_statement(&node.get_group(world.groups[STALL].id)?, None));
    assert_eq!(world.find_deletion_error(TILL), Some("unconfirmed_copy"));
}
