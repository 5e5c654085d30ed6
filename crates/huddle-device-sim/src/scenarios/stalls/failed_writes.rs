//! A device acknowledges and attests only what a restart keeps, whatever its disk does.

use std::collections::BTreeSet;

use huddle_ledger::{Proof, VerifiedStatement, verify_proof_file};
use huddle_node::Node;
use huddle_types::{DirectVerifier, Genesis, GroupId};

use super::*;
use crate::disk_fault::{DiskFault, FileScope};

const DEVICE_STORE_FAULTS: [DiskFault; 2] =
    [DiskFault::Full(FileScope::DeviceStore), DiskFault::FailedSyncs(FileScope::DeviceStore)];

impl World {
    fn try_on_node<T>(
        &self,
        user: UserId,
        call: impl FnOnce(&Node) -> huddle_node::Result<T>,
    ) -> huddle_node::Result<T> {
        self.query_node(self.users[user].device, call).expect("the device is not running")
    }

    fn export_verified_statement(&self, user: UserId, group_id: GroupId) -> Box<VerifiedStatement> {
        let view = self.run_on_node(user, |node| node.export_statement(&node.get_group(group_id)?, None));
        let Ok(Proof::Statement(statement)) = verify_proof_file(view.file.as_bytes(), None, &DirectVerifier) else {
            panic!("the file is no valid statement");
        };
        statement
    }

    fn list_attested_stalls(&self, user: UserId, group_id: GroupId) -> BTreeSet<GroupId> {
        let statement = self.export_verified_statement(user, group_id);
        statement.get_known_stalls().unwrap().stalls.iter().map(Genesis::compute_group_id).collect()
    }

    fn restart_with_repaired_disk(&mut self, user: UserId) {
        let device = self.users[user].device;
        self.stop_device(device);
        self.set_disk_fault(device, None);
        self.start_device(device, None);
    }

    fn pay_printed_code(&self, user: UserId, id: &str) -> huddle_node::Result<SubmissionView> {
        let code = self.groups[STALL].customer_code.clone().unwrap().into();
        let options = PurchaseOptions::default();
        self.try_on_node(user, |node| node.pay_code(&code, "", id.parse().unwrap(), 100, String::new(), options))
    }
}

/// Bug 2132.
#[test]
fn block_that_is_not_durable_is_neither_acknowledged_nor_attested() {
    for fault in DEVICE_STORE_FAULTS {
        let mut world = open_stall(Medium::Broadcast, 0.0, 1);
        let keys = [(); 2].map(|()| world.issue_ticket().ticket.key);
        let lists = [BlockList::sign(&keys[..1], &[], &world.issuer), BlockList::sign(&[], &keys[1..], &world.issuer)];
        let store_list = |world: &World, list| world.try_on_node(TILL, |node| node.store_block_list(list));
        let list_attested_keys = |world: &World| {
            let statement = world.export_verified_statement(TILL, world.groups[STALL].id);
            Vec::from_iter(statement.get_known_stalls().unwrap().get_attestation().unwrap().blocked_tickets.clone())
        };
        world.set_disk_fault(world.users[TILL].device, Some(fault));
        for list in lists.iter().cycle().take(4) {
            let result = store_list(&world, list);
            assert_eq!(list_attested_keys(&world), [], "{fault:?}");
            assert!(result.is_err(), "{fault:?}");
        }
        world.set_disk_fault(world.users[TILL].device, None);
        lists.iter().for_each(|list| store_list(&world, list).unwrap());
        world.restart_device(TILL);
        assert_eq!(list_attested_keys(&world), keys[..1], "{fault:?}");
    }
}

/// Bug 2125.
#[test]
fn statement_names_the_known_stalls_after_a_full_disk() {
    let mut world = open_stall(Medium::Broadcast, 0.0, 1);
    let next_id = world.reopen_first_stall(TILL).get_id();
    let (device, first_id) = (world.users[TILL].device, world.groups[STALL].id);
    world.advance_time(TIMEOUT);
    let expected = world.list_attested_stalls(TILL, first_id);
    assert!(expected.contains(&next_id));
    world.set_disk_fault(device, Some(DiskFault::Full(FileScope::AllFiles)));
    let customer = world.add_customer();
    world.pay_printed_code(customer, "lunch").unwrap();
    world.expect_within_timeout(|world| world.get_phase(TILL) == Phase::Halted);
    world.set_disk_fault(device, None);
    world.expect_within_timeout(|world| world.get_phase(TILL) == Phase::Voting);
    assert_eq!(world.list_attested_stalls(TILL, first_id), expected);
}

/// Bug 2133.
#[test]
fn purchase_whose_sync_failed_is_not_paid_beside_its_second_attempt() {
    let mut world = open_stall(Medium::Broadcast, 0.0, 1);
    let customer = world.add_customer();
    // The files are open, so the first sync to fail is that of the purchase.
    world.set_disk_fault(world.users[customer].device, Some(DiskFault::FailedSyncs(FileScope::DeviceStore)));
    assert_eq!(world.pay_printed_code(customer, "first").unwrap_err().get_code(), "not_synced");
    world.set_disk_fault(world.users[customer].device, None);
    world.pay_printed_code(customer, "second").unwrap();
    assert_eq!(world.wait_for_submission(customer, STALL, "second").state, SubmissionState::Applied);
    world.restart_device(customer);
    world.advance_time(TIMEOUT);
    assert_eq!(world.run_on_group(TILL, STALL, Group::get_balance).final_balance, 100);
}

/// Bug 2134.
#[test]
fn stall_does_not_open_before_the_device_store_has_recorded_it() {
    for fault in DEVICE_STORE_FAULTS {
        let mut world = open_stall(Medium::Broadcast, 0.0, 1);
        let first_id = world.groups[STALL].id;
        world.set_disk_fault(world.users[TILL].device, Some(fault));
        assert!(world.try_on_node(TILL, |node| node.reopen_stall(&node.get_group(first_id)?)).is_err(), "{fault:?}");
        assert_eq!(world.count_groups(TILL), 1, "{fault:?}");
        world.set_disk_fault(world.users[TILL].device, None);
        world.save_backup(TILL);
        let next_id = world.reopen_first_stall(TILL).get_id();
        world.restore_backup(TILL);
        let other_ids =
            Vec::from_iter(world.list_attested_stalls(TILL, first_id).into_iter().filter(|&id| id != first_id));
        assert_eq!(other_ids, [next_id], "{fault:?}");
    }
}

/// Bug 2134.
#[test]
fn staff_do_not_join_before_the_device_store_has_recorded_the_stall() {
    let mut world = open_stall(Medium::Broadcast, 0.0, 1);
    add_user(&mut world, Some(0));
    world.set_disk_fault(world.users[STANDBY].device, Some(DiskFault::Full(FileScope::DeviceStore)));
    assert_eq!(join_group_as(&mut world, STANDBY, STALL), None);
    assert_eq!(world.count_groups(STANDBY), 0);
    world.restart_with_repaired_disk(STANDBY);
    join_group_as(&mut world, STANDBY, STALL).unwrap();
    world.expect_within_timeout(|world| world.get_phase(STANDBY) == Phase::Following);
}

/// Bug 2134.
#[test]
fn payment_is_not_sent_before_the_device_store_has_recorded_its_id() {
    let mut world = create_world(Medium::Broadcast, 0.0);
    let users = [(); 2].map(|()| add_user(&mut world, None));
    let kitty = crate::setup::add_kitty(&mut world, &users);
    let (group_id, payee) = (world.groups[kitty].id, world.users[users[1]].key);
    let submit_payment = |world: &World| {
        let request = Request::Transfer { payee, amount: 100, reference: String::new() };
        world.try_on_node(users[0], |node| node.get_group(group_id)?.submit("lunch".parse().unwrap(), request))
    };
    world.set_disk_fault(world.users[users[0]].device, Some(DiskFault::Full(FileScope::DeviceStore)));
    assert_eq!(submit_payment(&world).unwrap_err().get_code(), "storage_failed");
    world.advance_time(TIMEOUT);
    assert_eq!(world.run_on_group(users[1], kitty, Group::get_balance).final_balance, 0);
    world.set_disk_fault(world.users[users[0]].device, None);
    submit_payment(&world).unwrap();
    assert_eq!(world.wait_for_submission(users[0], kitty, "lunch").state, SubmissionState::Applied);
}

/// Bug 2135.
#[test]
fn imported_key_is_recognized_after_a_crash_at_any_sync_of_its_first_start() {
    for (crash_countdown, is_imported) in (1..30).flat_map(|countdown| [(countdown, false), (countdown, true)]) {
        let mut world = create_world(Medium::Broadcast, 0.0);
        let user = add_user(&mut world, None);
        let (old_device, device) = (world.users[user].device, world.add_device(user));
        if is_imported {
            disk::copy_key(&world.devices[old_device].directory, &world.devices[device].directory);
        }
        world.users[user].device = device;
        world.start_device(device, Some(crash_countdown));
        world.restart_device(user);
        let query = huddle_engine::PageQuery { cursor: 0, limit: 1, is_descending: false };
        let error = world.try_on_node(user, |node| node.read_submitted_entries(GroupId([0; 32]), query)).unwrap_err();
        let expected = if is_imported { "log_unavailable" } else { "unknown_group" };
        assert_eq!(error.get_code(), expected, "crash at sync {crash_countdown}");
    }
}

/// Bug 2136.
#[test]
fn refund_that_a_copy_has_fetched_is_credited_after_the_merge() {
    let mut world = open_stall(Medium::Broadcast, 0.0, 1);
    let customer = world.add_customer();
    world.pay_printed_code(customer, "first").unwrap();
    let position = world.wait_for_submission(customer, STALL, "first").position.unwrap();
    let (device, copy) = (world.users[customer].device, world.add_device(customer));
    disk::copy_data_directory(&world.devices[device].directory, &world.devices[copy].directory);
    add_vendor_with_staff(&mut world, |_| 1);
    let (code, options) = (world.groups[STALL + 1].customer_code.clone().unwrap().into(), PurchaseOptions::default());
    world
        .run_on_node(customer, |node| node.pay_code(&code, "", "second".parse().unwrap(), 100, String::new(), options));
    world.wait_for_submission(customer, STALL + 1, "second");
    world.stop_device(device);
    world.submit_request(
        TILL,
        STALL,
        "refund",
        Request::Refund { position, amount: Some(40), reference: String::new() },
    );
    world.wait_for_submission(TILL, STALL, "refund");
    world.users[customer].device = copy;
    world.start_device(copy, None);
    world.run_on_group(customer, STALL, Group::wake);
    world.advance_time(TIMEOUT);
    let query = huddle_engine::PageQuery { cursor: 0, limit: 1, is_descending: false };
    let page = world.run_on_group(customer, STALL, |group| group.read_history(query));
    assert_eq!(page.entries[0].refunded_amount, Some(40));
    world.stop_device(copy);
    disk::copy_data_directory(&world.devices[copy].directory, &world.devices[device].directory);
    world.users[customer].device = device;
    for _ in 0..2 {
        world.restart_device(customer);
        assert_eq!(
            world.run_on_node(customer, |node| Ok(node.list_tickets()))[0].get_remaining_value(),
            1000 - 200 + 40
        );
    }
}

#[test]
fn standby_fails_over_after_a_failed_sync_has_left_the_row_of_a_stall_that_never_opened() {
    let mut world = open_stall(Medium::Broadcast, 0.0, 2);
    let origin_id = world.groups[STALL].id;
    world.stop_device(world.users[TILL].device);
    world.set_disk_fault(world.users[STANDBY].device, Some(DiskFault::FailedSyncs(FileScope::DeviceStore)));
    assert!(world.try_on_node(STANDBY, |node| node.find_serving_stall(&node.get_group(origin_id)?)).is_err());
    world.restart_with_repaired_disk(STANDBY);
    assert_eq!(world.buy_with_new_ticket().state, SubmissionState::Applied);
}
