//! Failover after a restore, a deletion, a leave or an unfinished join.

use huddle_customer::frame::Frame;
use huddle_link::CustomerLink;
use huddle_store::{Table, TableFile};
use huddle_types::{Destination, GroupId, PeerId, codec};

use super::*;

const SECOND_STANDBY: UserId = 2;

/// The standbys join in turn, so [`STANDBY`] has the first rank.
fn open_stall_with_two_standbys(medium: Medium) -> World {
    let mut world = open_stall(medium, 0.0, 2);
    add_user(&mut world, Some(0));
    join_group_as(&mut world, SECOND_STANDBY, STALL).unwrap();
    world.expect_within_timeout(|world| world.get_phase(SECOND_STANDBY) == Phase::Following);
    world
}

impl World {
    /// Kills the till, and returns the failover stall at which the next customer pays.
    fn fail_over(&mut self) -> GroupId {
        self.stop_device(self.users[TILL].device);
        let view = self.buy_with_new_ticket();
        assert_eq!(view.state, SubmissionState::Applied);
        view.failover_group_id.unwrap()
    }

    fn find_phase(&self, user: UserId, group_id: GroupId) -> Option<Phase> {
        self.run_on_node(user, |node| Ok(node.get_group(group_id).and_then(|group| group.get_status()).ok()))
            .map(|status| status.phase)
    }

    #[track_caller]
    fn expect_phase(&mut self, user: UserId, group_id: GroupId, phase: Phase) {
        self.expect_within_timeout(|world| world.find_phase(user, group_id) == Some(phase));
    }
}

/// Bug 2126.
#[test]
fn standby_that_has_seen_the_close_of_a_failover_stall_opens_no_other() {
    for fault in ["deletion", "restore_without_stall", "restore_with_stall"] {
        let mut world = open_stall_with_two_standbys(Medium::Broadcast);
        world.save_backup(SECOND_STANDBY);
        let failover_id = world.fail_over();
        world.expect_phase(SECOND_STANDBY, failover_id, Phase::Following);
        if fault == "restore_with_stall" {
            world.save_backup(SECOND_STANDBY);
        }
        world.run_on_node(STANDBY, |node| {
            node.get_group(failover_id)?.submit("close".parse().unwrap(), Request::Dissolve {})
        });
        world.expect_phase(SECOND_STANDBY, failover_id, Phase::Dissolved);
        world.stop_device(world.users[STANDBY].device);
        if fault == "deletion" {
            world.run_on_node(SECOND_STANDBY, |node| node.delete_last_copy(failover_id));
        } else {
            world.restore_backup(SECOND_STANDBY);
        }
        assert!(world.buy_with_new_ticket().is_withdrawn, "{fault}");
    }
}

/// Bug 2126.
#[test]
fn standby_that_is_restored_from_before_the_close_opens_no_failover_stall() {
    let mut world = open_stall(Medium::Broadcast, 0.0, 2);
    world.save_backup(STANDBY);
    world.submit_request(TILL, STALL, "close", Request::Dissolve {});
    world.expect_within_timeout(|world| world.get_phase(STANDBY) == Phase::Dissolved);
    world.stop_device(world.users[TILL].device);
    world.restore_backup(STANDBY);
    assert!(world.buy_with_new_ticket().is_withdrawn);
}

/// Bug 2128.
#[test]
fn standby_that_has_lost_its_failover_stall_in_a_restore_opens_another() {
    for has_stall_in_backup in [false, true] {
        let mut world = open_stall(Medium::Broadcast, 0.0, 2);
        world.save_backup(STANDBY);
        let first_id = world.fail_over();
        if has_stall_in_backup {
            world.save_backup(STANDBY);
            (0..2).for_each(|_| assert_eq!(world.fail_over(), first_id));
        }
        world.restore_backup(STANDBY);
        let second_id = world.fail_over();
        assert_ne!(second_id, first_id);
        world.restart_device(STANDBY);
        assert_eq!(world.fail_over(), second_id);
    }
}

/// Bug 2128.
#[test]
fn staff_that_are_restored_from_before_a_failover_join_its_stall_again() {
    for medium in [Medium::Broadcast, Medium::Unicast] {
        let mut world = open_stall_with_two_standbys(medium);
        world.save_backup(SECOND_STANDBY);
        let failover_id = world.fail_over();
        world.expect_phase(SECOND_STANDBY, failover_id, Phase::Following);
        world.advance_time(TIMEOUT);
        world.restore_backup(SECOND_STANDBY);
        world.expect_phase(SECOND_STANDBY, failover_id, Phase::Following);
    }
}

#[test]
fn staff_that_have_left_and_deleted_a_failover_stall_do_not_join_it_again() {
    let mut world = open_stall_with_two_standbys(Medium::Broadcast);
    let failover_id = world.fail_over();
    world.expect_phase(SECOND_STANDBY, failover_id, Phase::Following);
    world.run_on_node(SECOND_STANDBY, |node| node.get_group(failover_id)?.leave());
    world.expect_phase(SECOND_STANDBY, failover_id, Phase::Left);
    world.run_on_node(SECOND_STANDBY, |node| node.delete_last_copy(failover_id));
    world.fail_over();
    world.advance_time(TIMEOUT);
    assert_eq!(world.find_phase(SECOND_STANDBY, failover_id), None);
}

/// Bug 2127.
#[test]
fn standby_whose_join_of_a_failover_stall_is_never_answered_opens_its_own() {
    let mut world = open_stall_with_two_standbys(Medium::Broadcast);
    world.stop_device(world.users[TILL].device);
    let origin_id = world.groups[STALL].id;
    let failover_id = world.run_on_node(STANDBY, |node| node.find_serving_stall(&node.get_group(origin_id)?)).get_id();
    let invite = world.run_on_node(STANDBY, |node| node.get_group(failover_id)?.create_invite());
    world.stop_device(world.users[STANDBY].device);
    world.run_on_node(SECOND_STANDBY, |node| node.join_group(&invite, ""));
    assert_ne!(world.fail_over(), failover_id);
    assert_eq!(world.find_phase(SECOND_STANDBY, failover_id), Some(Phase::Joining));
}

/// Bug 2129.
#[test]
fn standby_that_leaves_a_stall_hands_its_failover_stall_over() {
    let mut world = open_stall(Medium::Broadcast, 0.0, 2);
    let failover_id = world.fail_over();
    world.start_device(world.users[TILL].device, None);
    world.expect_phase(TILL, failover_id, Phase::Following);
    world.run_on_group(STANDBY, STALL, Group::leave);
    world.expect_phase(STANDBY, failover_id, Phase::Left);
    world.expect_phase(TILL, failover_id, Phase::Voting);
}

/// Bug 2148.
#[test]
fn replayed_redirect_changes_no_purchase_at_a_till_that_misses_the_first_hellos() {
    for is_new_id in [true, false] {
        let mut world = open_stall(Medium::Broadcast, 0.0, 2);
        let failover_id = world.fail_over();
        let target = world.run_on_node(STANDBY, |node| node.get_group(failover_id)?.create_customer_code()).stall;
        let (frame, station) = (codec::encode(&Frame::Redirect(Box::new(target))), world.users[STANDBY].device);
        world.stop_device(station);
        world.start_device(world.users[TILL].device, None);
        world.advance_time(TIMEOUT);
        world.set_partition(&[TILL], Some(1));
        let (customer, code) = (world.add_customer(), world.groups[STALL].customer_code.clone().unwrap().into());
        let options = PurchaseOptions { is_new_id, ..PurchaseOptions::default() };
        world.run_on_node(customer, |node| {
            node.pay_code(&code, "", "lunch".parse().unwrap(), 100, String::new(), options)
        });
        let mut link = CustomerLink::new(&world.groups[STALL].id, 1200, 0).unwrap();
        for _ in 0..10 {
            let now = world.scheduler.get_time();
            for datagram in link.seal_frame(&frame, 1.0).unwrap() {
                let radio = &mut world.scheduler.lock_state().radio;
                radio.handle_transmit(now, PeerId(station as u64), Destination::Broadcast, &datagram);
            }
            world.advance_time(Duration::from_millis(50));
        }
        world.set_partition(&[TILL], None);
        let view = world.wait_for_submission(customer, STALL, "lunch");
        assert_eq!((view.state, view.failover_group_id), (SubmissionState::Applied, None), "is_new_id {is_new_id}");
    }
}

/// Bug 2871.
#[test]
fn standby_that_deleted_its_closed_failover_stall_under_release_0_5_0_opens_no_other() {
    const LATER_ROWS: Table<Vec<u8>, ()> = Table::new("device.later_rows");
    let mut world = open_stall(Medium::Broadcast, 0.0, 2);
    let (failover_id, device) = (world.fail_over(), world.users[STANDBY].device);
    world.run_on_node(STANDBY, |node| {
        node.get_group(failover_id)?.submit("close".parse().unwrap(), Request::Dissolve {})
    });
    world.expect_phase(STANDBY, failover_id, Phase::Dissolved);
    world.run_on_node(STANDBY, |node| node.delete_last_copy(failover_id));
    world.stop_device(device);
    let config = disk::build_node_config(&world.devices[device].directory);
    let state_directory = config.state_directory.unwrap().join(world.users[STANDBY].key.to_string());
    for path in [state_directory.join("device.redb"), config.data_directory.join("device-export.redb")] {
        assert!(path.exists());
        let mut file = TableFile::open_file(&path).unwrap();
        // Release 0.5.0 writes no row of these variants.
        (16..=u8::MAX).for_each(|variant| file.delete_row(&LATER_ROWS, &codec::encode(&(variant, failover_id))));
        file.commit().unwrap();
    }
    world.start_device(device, None);
    assert!(world.buy_with_new_ticket().is_withdrawn);
}

/// Bug 2874.
#[test]
fn standby_that_leaves_after_a_failover_and_joins_again_fails_over() {
    let mut world = open_stall(Medium::Broadcast, 0.0, 2);
    let failover_id = world.fail_over();
    world.start_device(world.users[TILL].device, None);
    world.expect_phase(TILL, failover_id, Phase::Following);
    world.run_on_group(STANDBY, STALL, Group::leave);
    let origin_id = world.groups[STALL].id;
    [failover_id, origin_id].into_iter().for_each(|id| world.expect_phase(STANDBY, id, Phase::Left));
    let invite = world.run_on_node(TILL, |node| node.get_group(origin_id)?.create_invite());
    world.run_on_node(STANDBY, |node| node.join_group(&invite, "Sam"));
    world.expect_phase(STANDBY, origin_id, Phase::Following);
    assert_ne!(world.fail_over(), failover_id);
}

/// Bug 2720.
#[test]
fn unused_failover_stall_serves_no_printed_code_after_the_close_of_another() {
    for is_unused_stall_closed in [false, true] {
        let mut world = open_stall_with_two_standbys(Medium::Broadcast);
        world.set_partition(&[SECOND_STANDBY], Some(1));
        let (used_id, origin_id) = (world.fail_over(), world.groups[STALL].id);
        let unused_id =
            world.run_on_node(SECOND_STANDBY, |node| node.find_serving_stall(&node.get_group(origin_id)?)).get_id();
        world.set_partition(&[SECOND_STANDBY], None);
        world.expect_phase(SECOND_STANDBY, used_id, Phase::Following);
        world.expect_phase(STANDBY, unused_id, Phase::Following);
        let (closer, other, closed_id) = if is_unused_stall_closed {
            (SECOND_STANDBY, STANDBY, unused_id)
        } else {
            (STANDBY, SECOND_STANDBY, used_id)
        };
        world.run_on_node(closer, |node| {
            node.get_group(closed_id)?.submit("close".parse().unwrap(), Request::Dissolve {})
        });
        world.expect_phase(other, closed_id, Phase::Dissolved);
        assert_eq!(world.buy_with_new_ticket().state == SubmissionState::Applied, is_unused_stall_closed);
    }
}
