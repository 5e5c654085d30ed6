//! What a stall's printed code does once its till is silent, closed or restored.

mod blocks;
mod failed_writes;
mod failover;
mod price_codes;
mod takings;

use std::time::Duration;

use huddle_engine::{Phase, Request, SubmissionState, SubmissionView};
use huddle_node::{Group, PurchaseOptions};
use huddle_radio::RadioConfig;
use huddle_types::{BearerTicket, BlockList, Hash, KeySeed, Medium, PublicKey};
use rand::{RngExt, SeedableRng};

use super::{TIMEOUT, create_world};
use crate::actions::membership::join_group_as;
use crate::setup::{add_user, add_vendor_with_staff, create_world_with_radio, get_currency};
use crate::world::{GroupIndex, UserId, World};
use crate::{Rng, disk};

const STALL: GroupIndex = 0;
const TILL: UserId = 0;
const STANDBY: UserId = 1;

fn open_stall(medium: Medium, loss: f64, staff_count: usize) -> World {
    let mut world = create_world(medium, loss);
    add_vendor_with_staff(&mut world, |_| staff_count);
    for user in 1..staff_count {
        world.expect_within_timeout(|world| world.get_phase(user) == Phase::Following);
    }
    world
}

impl World {
    fn get_phase(&self, user: UserId) -> Phase {
        self.run_on_group(user, STALL, Group::get_status).phase
    }

    fn issue_ticket(&mut self) -> BearerTicket {
        BearerTicket::issue(get_currency(), 1000, KeySeed(self.rng.random()), &self.issuer)
    }

    /// Has a new customer pay the first stall's printed code with `bearer`.
    fn buy_with_printed_code(&mut self, bearer: BearerTicket) -> SubmissionView {
        let (customer, code) = (add_user(self, None), self.groups[STALL].customer_code.clone().unwrap().into());
        self.run_on_node(customer, |node| {
            node.add_ticket(bearer)?;
            let options = PurchaseOptions { is_new_id: true, ..PurchaseOptions::default() };
            node.pay_code(&code, "", "lunch".parse().unwrap(), 100, String::new(), options)
        });
        self.wait_for_submission(customer, STALL, "lunch")
    }

    fn buy_with_new_ticket(&mut self) -> SubmissionView {
        let bearer = self.issue_ticket();
        self.buy_with_printed_code(bearer)
    }

    /// Adds a customer with a ticket.
    fn add_customer(&mut self) -> UserId {
        let (customer, bearer) = (add_user(self, None), self.issue_ticket());
        self.run_on_node(customer, |node| node.add_ticket(bearer));
        customer
    }

    fn reopen_first_stall(&self, user: UserId) -> Group {
        self.run_on_node(user, |node| node.reopen_stall(&node.get_group(self.groups[STALL].id)?))
    }

    /// Gives only the till a list of three segments, and returns one ticket of each.
    fn store_list_on_till(&mut self) -> [BearerTicket; 3] {
        let tickets = [(); 3].map(|()| self.issue_ticket());
        let mut keys = Vec::from_iter((0..600_u32).map(|index| PublicKey(Hash::compute("test", &index).0)));
        (keys[0], keys[511], keys[599]) = tickets.each_ref().map(|bearer| bearer.ticket.key).into();
        self.run_on_node(TILL, |node| node.store_block_list(&BlockList::sign(&[], &keys, &self.issuer)));
        tickets
    }

    fn close_stall_during_pause_of_standby(&mut self) {
        self.pause_device(STANDBY);
        self.submit_request(TILL, STALL, "close", Request::Dissolve {});
        self.expect_within_timeout(|world| world.get_phase(TILL) == Phase::Dissolved);
        self.advance_time(TIMEOUT);
    }

    fn count_groups(&self, user: UserId) -> usize {
        self.run_on_node(user, |node| Ok(node.list_groups().len()))
    }
}

/// Bug 1662.
#[test]
fn failover_stall_refuses_the_tickets_of_a_list_that_only_the_till_was_given() {
    for (medium, loss) in [(Medium::Broadcast, 0.0), (Medium::Broadcast, 0.2), (Medium::Unicast, 0.2)] {
        let mut world = open_stall(medium, loss, 2);
        world.pause_device(STANDBY);
        let tickets = world.store_list_on_till();
        world.advance_time(TIMEOUT);
        world.resume_device(STANDBY);
        world.advance_time(TIMEOUT);
        world.stop_device(world.users[TILL].device);
        for bearer in tickets {
            let view = world.buy_with_printed_code(bearer);
            assert_eq!(view.reason.as_deref(), Some("ticket_blocked"), "{medium:?} with loss {loss}");
        }
        assert_eq!(world.buy_with_new_ticket().state, SubmissionState::Applied, "{medium:?} with loss {loss}");
    }
}

#[test]
fn staff_send_each_part_of_a_list_once_without_loss() {
    let mut world = open_stall(Medium::Broadcast, 0.0, 2);
    world.store_list_on_till();
    world.advance_time(5 * TIMEOUT);
    let count_parts = |user| {
        let metrics = world.run_on_group(user, STALL, |group| group.read(|engine, _| Ok(engine.get_metrics())));
        metrics.counters.get("engine_sent_block_list_parts").copied()
    };
    assert_eq!([TILL, STANDBY].map(count_parts), [Some(3 + 3 + 2), None]);
}

#[test]
#[should_panic(expected = "bug 1662")]
fn failover_stall_refuses_the_tickets_of_a_list_that_no_device_in_its_range_held() {
    let mut world = open_stall(Medium::Broadcast, 0.0, 2);
    world.set_partition(&[TILL], Some(1));
    let [bearer, ..] = world.store_list_on_till();
    assert_ne!(world.buy_with_printed_code(bearer).state, SubmissionState::Applied, "bug 1662");
}

#[test]
fn standby_that_was_paused_during_the_close_opens_no_stall_while_the_till_is_in_range() {
    for (medium, is_till_restarted) in [(Medium::Broadcast, false), (Medium::Broadcast, true), (Medium::Unicast, true)]
    {
        let mut world = open_stall(medium, 0.2, 2);
        world.close_stall_during_pause_of_standby();
        if is_till_restarted {
            world.restart_device(TILL);
        }
        world.resume_device(STANDBY);
        assert_eq!(world.buy_with_new_ticket().reason.as_deref(), Some("dissolved"), "{medium:?}");
        world.expect_within_timeout(|world| world.get_phase(STANDBY) == Phase::Dissolved);
        world.stop_device(world.users[TILL].device);
        assert!(world.buy_with_new_ticket().is_withdrawn, "{medium:?}");
        assert_eq!(world.count_groups(STANDBY), 1, "{medium:?}");
    }
}

#[test]
#[should_panic(expected = "bug 1663")]
fn standby_that_was_paused_during_the_close_sells_nothing_once_the_till_has_gone() {
    let mut world = open_stall(Medium::Broadcast, 0.0, 2);
    world.close_stall_during_pause_of_standby();
    assert!(world.run_on_group(TILL, STALL, Group::get_status).has_unconfirmed_copy);
    world.stop_device(world.users[TILL].device);
    world.resume_device(STANDBY);
    assert_ne!(world.buy_with_new_ticket().state, SubmissionState::Applied, "bug 1663");
}

#[test]
fn printed_code_sells_nothing_once_the_standby_with_a_failover_stall_has_heard_of_the_close() {
    let mut world = open_stall(Medium::Broadcast, 0.0, 2);
    world.close_stall_during_pause_of_standby();
    world.set_partition(&[TILL], Some(1));
    world.resume_device(STANDBY);
    assert!(world.buy_with_new_ticket().failover_group_id.is_some());
    world.set_partition(&[TILL], None);
    world.expect_within_timeout(|world| world.get_phase(STANDBY) == Phase::Dissolved);
    world.set_partition(&[TILL], Some(1));
    world.advance_time(Duration::from_secs(2));
    assert!(world.buy_with_new_ticket().is_withdrawn);
}

/// Bug 1426.
#[test]
fn staff_device_that_crashes_at_any_sync_of_its_join_opens_a_failover_stall() {
    let mut joined_count = 0;
    for crash_countdown in 1.. {
        let mut world = open_stall(Medium::Broadcast, 0.0, 1);
        add_user(&mut world, Some(0));
        let device = world.users[STANDBY].device;
        world.scheduler.update_process(device, |process, _| process.crash_countdown = Some(crash_countdown));
        if join_group_as(&mut world, STANDBY, STALL).is_some() {
            break;
        }
        world.restart_device(STANDBY);
        if world.count_groups(STANDBY) > 0 {
            joined_count += 1;
            world.expect_within_timeout(|world| world.get_phase(STANDBY) == Phase::Following);
            world.stop_device(world.users[TILL].device);
            assert_eq!(world.buy_with_new_ticket().state, SubmissionState::Applied, "crash at sync {crash_countdown}");
        }
    }
    assert!(joined_count > 0, "no crash followed the installation of the store");
}

/// Bug 1771.
#[test]
fn joiner_that_is_moved_before_it_has_a_ledger_lists_the_till() {
    // If the answer with a checkpoint is lost, the joiner receives the till's first events before it.
    for seed in 0..32 {
        let mut world =
            create_world_with_radio(Rng::seed_from_u64(seed), RadioConfig { loss: 0.2, ..RadioConfig::default() });
        add_vendor_with_staff(&mut world, |_| 1);
        let (customer, bearer) = (add_user(&mut world, None), world.issue_ticket());
        let code = world.groups[STALL].stall_code.clone().unwrap();
        world.run_on_node(customer, |node| {
            node.add_ticket(bearer)?;
            node.join_group(&code, "")?;
            node.retire_device()
        });
        let (old_device, device) = (world.users[customer].device, world.add_device(customer));
        world.stop_device(old_device);
        disk::copy_data_directory(&world.devices[old_device].directory, &world.devices[device].directory);
        world.users[customer].device = device;
        world.start_device(device, None);
        world.expect_within_timeout(|world| world.get_phase(customer) == Phase::Following);
        let members = world.run_on_group(customer, STALL, |group| group.read(|engine, _| Ok(engine.list_members())));
        assert_eq!(
            Vec::from_iter(members.iter().map(|member| member.key)),
            [TILL, customer].map(|user| world.users[user].key),
            "seed {seed}"
        );
    }
}

/// Bug 1476.
#[test]
fn printed_code_pays_the_stall_that_a_restored_till_has_reopened() {
    for (medium, staff_count) in [(Medium::Broadcast, 1), (Medium::Broadcast, 2), (Medium::Unicast, 1)] {
        let mut world = open_stall(medium, 0.0, staff_count);
        world.save_backup(TILL);
        // The rollback counter repairs a backup that lacks only one commit.
        (0..2).for_each(|_| assert_eq!(world.buy_with_new_ticket().state, SubmissionState::Applied));
        world.set_partition(&Vec::from_iter(1..staff_count), Some(1));
        world.restore_backup(TILL);
        assert!(world.buy_with_new_ticket().is_withdrawn);
        assert_eq!(world.count_groups(TILL), 1);
        let replacement = world.run_on_node(TILL, |node| node.reopen_stall(&node.get_group(world.groups[STALL].id)?));
        for is_restarted in [false, true] {
            if is_restarted {
                world.restart_device(TILL);
            }
            let view = world.buy_with_new_ticket();
            let expected = (SubmissionState::Applied, Some(replacement.get_id()));
            assert_eq!((view.state, view.failover_group_id), expected, "{medium:?} with {staff_count} staff");
        }
    }
}
