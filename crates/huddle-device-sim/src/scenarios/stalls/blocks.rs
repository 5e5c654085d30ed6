//! A device that has acknowledged a block never carries a draw on that ticket.

use std::fs;

use huddle_engine::GroupSettings;
use huddle_types::{BlockSegment, Challenge, ReplacementTicket, TicketRevocation, codec};

use super::*;

/// The most blocks that a ledger holds.
const MAX_BLOCKED_TICKETS: usize = 2048;

fn create_keys(count: usize) -> Vec<PublicKey> {
    (0..count as u32).map(|index| PublicKey(Hash::compute("test", &index).0)).collect()
}

impl World {
    fn store_blocks(&self, user: UserId, ordered_keys: &[PublicKey], listed_keys: &[PublicKey]) {
        self.run_on_node(user, |node| node.store_block_list(&BlockList::sign(ordered_keys, listed_keys, &self.issuer)));
    }

    fn is_ticket_blocked(&self, user: UserId, key: &PublicKey) -> bool {
        self.run_on_group(user, STALL, |group| group.read(|engine, _| Ok(engine.is_ticket_blocked(key))))
    }

    /// Has the till order as many revocations as a ledger holds.
    fn fill_blocked_tickets(&mut self) {
        let keys = create_keys(MAX_BLOCKED_TICKETS);
        self.store_blocks(TILL, &keys, &[]);
        let is_full = |world: &mut Self| keys.iter().all(|key| world.is_ticket_blocked(TILL, key));
        assert!(self.wait_until(10 * TIMEOUT, is_full));
    }
}

/// Bug 2120.
#[test]
fn till_that_is_restored_from_before_a_list_refuses_its_tickets_at_the_next_stall() {
    let mut world = open_stall(Medium::Broadcast, 0.0, 1);
    world.save_backup(TILL);
    let tickets = world.store_list_on_till();
    (0..2).for_each(|_| assert_eq!(world.buy_with_new_ticket().state, SubmissionState::Applied));
    world.restore_backup(TILL);
    world.reopen_first_stall(TILL);
    for bearer in tickets {
        assert_eq!(world.buy_with_printed_code(bearer).reason.as_deref(), Some("ticket_blocked"));
    }
}

/// Bug 2121.
#[test]
fn segment_files_of_release_0_5_0_are_imported_and_copied_to_staff() {
    let mut world = open_stall(Medium::Broadcast, 0.0, 2);
    let tickets = [(); 2].map(|()| world.issue_ticket());
    let device = world.users[TILL].device;
    world.stop_device(device);
    let directory = disk::build_node_config(&world.devices[device].directory).data_directory.join("blocks");
    fs::create_dir(&directory).unwrap();
    // A kill before the rename left a complete temporary file, and one during the write a partial one.
    for (bearer, suffix) in tickets.iter().zip(["", ".tmp"]) {
        let segment = BlockSegment::sign(&[bearer.ticket.key], &world.issuer);
        fs::write(directory.join(format!("{}{suffix}", segment.compute_id())), codec::encode(&segment)).unwrap();
    }
    fs::write(directory.join(format!("{}.tmp", Hash([0; 32]))), [1, 2, 3]).unwrap();
    world.start_device(device, None);
    world.advance_time(TIMEOUT);
    world.stop_device(device);
    for bearer in tickets {
        assert_eq!(world.buy_with_printed_code(bearer).reason.as_deref(), Some("ticket_blocked"));
    }
    assert!(!directory.exists());
}

/// Bug 2124.
#[test]
fn blocked_ticket_does_not_pay_at_a_stall_whose_ledger_has_no_room_for_its_block() {
    let mut world = open_stall(Medium::Broadcast, 0.0, 1);
    world.fill_blocked_tickets();
    let [listed, revoked, joining] = [(); 3].map(|()| world.issue_ticket());
    world.store_blocks(TILL, &[revoked.ticket.key], &[listed.ticket.key, joining.ticket.key]);
    for bearer in [listed, revoked] {
        let view = world.buy_with_printed_code(bearer);
        assert_eq!((view.state, view.reason.as_deref()), (SubmissionState::Rejected, Some("lapsed")));
    }
    let (customer, code) = (add_user(&mut world, None), world.groups[STALL].stall_code.clone().unwrap());
    world.run_on_node(customer, |node| {
        node.add_ticket(joining)?;
        node.pay_stall(&code, "", "lunch".parse().unwrap(), 100, String::new())
    });
    world.advance_time(2 * TIMEOUT);
    assert_eq!(world.run_on_group(TILL, STALL, Group::get_balance).final_balance, 0);
    assert_eq!(world.buy_with_new_ticket().state, SubmissionState::Applied);
}

/// Bug 2124.
#[test]
fn next_stall_does_not_order_the_blocks_that_came_from_a_list() {
    let mut world = open_stall(Medium::Broadcast, 0.0, 1);
    let [bearer, ..] = world.store_list_on_till();
    assert_eq!(world.buy_with_printed_code(bearer.clone()).reason.as_deref(), Some("ticket_blocked"));
    let stall = world.reopen_first_stall(TILL);
    world.advance_time(TIMEOUT);
    assert!(!stall.read(|engine, _| Ok(engine.is_ticket_blocked(&bearer.ticket.key))).unwrap());
}

/// Bug 2123.
#[test]
fn failover_stall_refuses_a_ticket_that_its_origin_blocked_in_a_gap_of_the_log() {
    let mut world = open_stall(Medium::Broadcast, 0.0, 1);
    let bearer = world.issue_ticket();
    world.store_blocks(TILL, &[bearer.ticket.key], &[]);
    world.expect_within_timeout(|world| world.is_ticket_blocked(TILL, &bearer.ticket.key));
    world.store_blocks(TILL, &create_keys(400), &[]);
    world.advance_time(TIMEOUT);
    add_user(&mut world, Some(0));
    join_group_as(&mut world, STANDBY, STALL).unwrap();
    while world.get_phase(STANDBY) != Phase::Following {
        world.advance_time(Duration::from_millis(10));
    }
    world.stop_device(world.users[TILL].device);
    let revocations = world.run_on_group(STANDBY, STALL, |group| group.read(|engine, _| engine.list_revocations()));
    assert!(revocations.iter().all(|each| each.key != bearer.ticket.key), "backfill has fetched the revocation");
    let view = world.buy_with_printed_code(bearer);
    assert_eq!((view.state, view.failover_group_id.is_some()), (SubmissionState::Rejected, true));
    assert_eq!(world.buy_with_new_ticket().state, SubmissionState::Applied);
}

/// Bug 2645.
#[test]
fn former_till_does_not_confirm_a_block_that_its_successor_lacks() {
    let mut world = open_stall(Medium::Broadcast, 0.0, 2);
    world.run_on_group(TILL, STALL, Group::leave);
    world.expect_within_timeout(|world| world.get_phase(TILL) == Phase::Left);
    let revocation = TicketRevocation::sign(world.issue_ticket().ticket.key, &world.issuer);
    let result =
        world.run_on_node(TILL, |node| Ok(node.revoke_ticket(&node.get_group(world.groups[STALL].id)?, &revocation)));
    assert_eq!(result.unwrap_err().get_code(), "not_member");
}

/// Bug 2647.
#[test]
fn listed_ticket_of_a_voter_is_blocked() {
    let mut world = create_world(Medium::Broadcast, 0.0);
    let ([founder, holder], bearer) = ([(); 2].map(|()| add_user(&mut world, None)), world.issue_ticket());
    let (key, issuer) = (bearer.ticket.key, Some(world.issuer.get_public_key()));
    let settings = GroupSettings { issuer, can_ticket_holders_vote: true, ..GroupSettings::default() };
    let code = world.run_on_node(founder, |node| node.create_group(settings)?.create_stall_code());
    let buy = |world: &mut World, id: &str| {
        world.run_on_node(holder, |node| node.pay_stall(&code, "", id.parse().unwrap(), 100, String::new()));
        world.advance_time(TIMEOUT);
        world.wait_for_submission(holder, STALL, id).state
    };
    world.run_on_node(holder, |node| node.add_ticket(bearer));
    assert_eq!(buy(&mut world, "first"), SubmissionState::Applied);
    assert_eq!(world.get_phase(holder), Phase::Voting);
    world.store_blocks(founder, &[], &[key]);
    world.expect_within_timeout(|world| world.is_ticket_blocked(holder, &key));
}

/// Bug 2643.
#[test]
fn retired_device_signs_no_challenge_until_its_data_directory_moves_back() {
    let mut world = open_stall(Medium::Broadcast, 0.0, 1);
    let group_id = world.groups[STALL].id;
    let can_answer = |world: &World| {
        let challenge = Some(Challenge(Default::default()));
        world.run_on_node(TILL, |node| Ok(node.export_statement(&node.get_group(group_id)?, challenge).is_ok()))
    };
    world.submit_request(TILL, STALL, "close", Request::Dissolve {});
    world.expect_within_timeout(|world| world.get_phase(TILL) == Phase::Dissolved);
    world.run_on_node(TILL, huddle_node::Node::retire_device);
    world.restart_device(TILL);
    assert!(!can_answer(&world));
    let devices = [world.users[TILL].device, world.add_device(TILL)];
    for (source, target) in [(devices[0], devices[1]), (devices[1], devices[0])].repeat(2) {
        world.stop_device(source);
        disk::copy_data_directory(&world.devices[source].directory, &world.devices[target].directory);
        world.users[TILL].device = target;
        world.start_device(target, None);
        assert!(can_answer(&world), "on device{target}");
        world.run_on_node(TILL, huddle_node::Node::retire_device);
        assert!(!can_answer(&world), "on device{target}");
    }
}

/// Bug 2122.
#[test]
fn replacement_carries_its_block_to_a_stall_that_the_device_has_just_paid() {
    let mut world = open_stall(Medium::Broadcast, 0.0, 1);
    let (customer, code) = (world.add_customer(), world.groups[STALL].customer_code.clone().unwrap().into());
    let [lost, bearer] = [(); 2].map(|()| world.issue_ticket());
    let replacement = ReplacementTicket { bearer, revocation: TicketRevocation::sign(lost.ticket.key, &world.issuer) };
    let buy = |world: &mut World, id: &str| {
        let options = PurchaseOptions::default();
        world.run_on_node(customer, |node| node.pay_code(&code, "", id.parse().unwrap(), 100, String::new(), options));
        assert_eq!(world.wait_for_submission(customer, STALL, id).state, SubmissionState::Applied);
    };
    buy(&mut world, "first");
    world.run_on_node(customer, |node| node.add_ticket_text(&replacement.to_string()));
    buy(&mut world, "second");
    assert_eq!(world.buy_with_printed_code(lost).reason.as_deref(), Some("ticket_blocked"));
}
