//! Renewals that a fault interrupts or that a user must confirm, and retirements that would need an impossible one.

use std::time::Duration;

use huddle_engine::{Phase, SubmissionState};
use huddle_node::{Group, Node};
use rayon::iter::{IntoParallelIterator, ParallelIterator};

use super::TIMEOUT;
use super::rosters::{KITTY, STEP_INTERVAL, create_kitty, create_kitty_with_latency};
use crate::actions::membership::{create_invite, join_group_as};
use crate::disk;
use crate::setup::{add_kitty, add_user};
use crate::world::{DeviceId, User, UserId, World};

impl World {
    /// Continues `user` on a new device with a copy of its data directory. Returns the old device, which is off.
    fn move_user(&mut self, user: UserId) -> DeviceId {
        let (old_device, device) = (self.users[user].device, self.add_device(user));
        self.stop_device(old_device);
        disk::copy_data_directory(&self.devices[old_device].directory, &self.devices[device].directory);
        self.users[user].device = device;
        self.start_device(device, None);
        old_device
    }

    fn get_notice_code(&self, user: UserId) -> Option<String> {
        self.get_kitty_status(user).store_notice.map(|notice| notice.code)
    }

    /// Returns the position of a new payment of `payer`, if that is applied within `timeout`.
    fn try_payment(&mut self, payer: UserId, payee: UserId, timeout: Duration) -> Option<u64> {
        let id = self.submit_payment(payer, payee).parse().unwrap();
        let get_view = |world: &Self| world.run_on_group(payer, KITTY, |group| group.get_submission(&id));
        self.wait_until(timeout, |world| get_view(world).state == SubmissionState::Applied);
        get_view(self).position
    }
}

/// Kills or pauses `user` at `delay` after users 3 and 4 of five have restored backups. Returns `None` if the others cannot
/// pay without it, and otherwise whether the first state that it then calls current holds their payment.
fn interrupt_renewal(user: UserId, is_pause: bool, delay: Duration) -> Option<bool> {
    let mut world = create_kitty_with_latency(0, 5, 200.0);
    [3, 4].into_iter().for_each(|lost| world.save_backup(lost));
    (0..2).for_each(|_| _ = world.try_payment(0, 1, TIMEOUT).unwrap());
    world.restore_backup(3);
    world.move_user(4);
    world.advance_time(delay);
    let device = world.users[user].device;
    match is_pause {
        true => world.pause_device(user),
        false => world.stop_device(device),
    }
    world.advance_time(STEP_INTERVAL);
    let position = world.try_payment(0, user, STEP_INTERVAL)?;
    match is_pause {
        true => world.resume_device(user),
        false => world.start_device(device, None),
    }
    let deadline = world.scheduler.get_time() + TIMEOUT;
    while !world.get_kitty_status(user).is_current {
        assert!(world.scheduler.get_time() < deadline, "user{user} does not become current");
        world.advance_time(Duration::from_millis(10));
    }
    Some(world.get_kitty_status(user).log_head.length > position)
}

/// Bug 2405.
#[test]
fn voter_that_stops_at_any_stage_of_a_renewal_calls_no_old_state_current() {
    for (user, is_pause) in [(3, false), (3, true), (2, false), (2, true)] {
        let run_case =
            |step: u64| Some((step, interrupt_renewal(user, is_pause, Duration::from_millis(2000 + 100 * step))?));
        let results: Vec<_> = (0..32).into_par_iter().filter_map(run_case).collect();
        assert!((1..32).contains(&results.len()), "the delays must span the end of the renewal: {results:?}");
        assert!(results.iter().all(|&(_, is_complete)| is_complete), "user{user}, is_pause {is_pause}: {results:?}");
    }
}

/// Bug 103. The confirmation is true, and the old devices could renew the roster with a backup of the confirming member.
#[test]
fn no_user_is_asked_to_confirm_a_renewal_that_the_old_devices_could_contradict() {
    for (voter_count, intact_count) in [(3, 1), (6, 3)] {
        let mut world = create_kitty(0, voter_count);
        let old_devices = Vec::from_iter((intact_count..voter_count).map(|user| (user, world.move_user(user))));
        world.advance_time(3 * STEP_INTERVAL);
        (0..voter_count).for_each(|user| world.run_on_node(user, Node::confirm_device));
        assert_eq!(world.try_payment(0, 1, 3 * STEP_INTERVAL), None, "{voter_count} voters");
        for user in 0..voter_count {
            assert_eq!(world.get_notice_code(user).as_deref(), Some("too_few_intact_voters"), "user{user}");
        }

        let (user, old_device) = old_devices[0];
        world.stop_device(world.users[user].device);
        world.users[user].device = old_device;
        world.start_device(old_device, None);
        assert!(world.try_payment(0, 1, TIMEOUT).is_some(), "{voter_count} voters with one old device");
    }
}

/// Bug 2605.
#[test]
fn replaced_device_that_returns_from_out_of_range_pays_and_leaves_the_vote_to_its_replacement() {
    for (voter_count, is_restart) in [(2, false), (2, true), (3, false), (3, true)] {
        let mut world = create_kitty(0, voter_count);
        let (old_user, old_device) = (world.users.len(), world.move_user(1));
        world.advance_time(STEP_INTERVAL);
        world.run_on_node(0, Node::confirm_device);
        world.try_payment(1, 0, TIMEOUT).unwrap();
        world.users.push(User { device: old_device, tickets: Vec::new(), ..world.users[1] });
        world.start_device(old_device, None);
        world.advance_time(2 * STEP_INTERVAL);
        assert_eq!(world.get_notice_code(old_user).as_deref(), Some("store_replaced"));

        let epoch = world.get_kitty_status(0).epoch;
        world.set_partition(&[old_user], Some(1));
        match is_restart {
            true => world.restart_device(old_user),
            false => _ = world.submit_payment(old_user, 0),
        }
        world.advance_time(2 * STEP_INTERVAL);
        world.set_partition(&[old_user], None);
        assert!(world.try_payment(old_user, 0, TIMEOUT).is_some(), "{voter_count} voters, is_restart {is_restart}");
        assert_eq!(world.get_kitty_status(0).epoch, epoch, "{voter_count} voters, is_restart {is_restart}");
    }
}

/// Bug 2409.
#[test]
fn retirement_is_refused_if_the_group_would_not_recover() {
    for (voter_count, mover_count) in [(2, 2), (3, 3), (4, 2), (5, 3), (7, 7)] {
        let mut world = create_kitty(0, voter_count);
        let retire = |&user: &UserId| world.query_node(world.users[user].device, Node::retire_device).unwrap().is_ok();
        let (retired, refused): (Vec<_>, Vec<_>) = (0..mover_count).partition(retire);
        assert_eq!(retired.first(), Some(&0), "{voter_count} voters");
        retired.into_iter().for_each(|user| _ = world.move_user(user));
        assert!(world.try_payment(0, 1, TIMEOUT).is_some(), "{voter_count} voters");

        for user in refused {
            world.expect_within_timeout(|world| {
                (0..voter_count).all(|each| world.get_kitty_status(each).phase == Phase::Voting)
            });
            world.advance_time(STEP_INTERVAL);
            world.run_on_node(user, Node::retire_device);
            world.move_user(user);
            assert!(world.try_payment(user, 0, TIMEOUT).is_some(), "user{user} of {voter_count}");
        }
    }
}

/// Bug 2411.
#[test]
fn restored_voter_says_that_too_many_stores_are_lost_if_the_others_can_get_no_ledger() {
    let mut world = create_kitty(0, 3);
    world.save_backup(0);
    world.request_leave(1);
    world.expect_within_timeout(|world| world.get_kitty_status(1).phase == Phase::Left);
    join_group_as(&mut world, 1, KITTY).unwrap();
    (0..25).for_each(|_| _ = world.try_payment(0, 1, TIMEOUT).unwrap());
    let invite = create_invite(&mut world, KITTY).unwrap();
    (1..3).for_each(|user| world.stop_device(world.users[user].device));
    world.restore_backup(0);
    for user in 1..3 {
        let device = world.users[user].device;
        disk::copy_key(&world.devices[device].directory, &world.devices[device].directory);
        world.start_device(device, None);
        world.run_on_node(user, |node| node.join_group(&invite, ""));
    }
    world.expect_within_timeout(|world| world.get_notice_code(0).as_deref() == Some("too_few_intact_voters"));
}

/// Bug 2410. On unicast the invite is the only source of an address.
#[test]
fn member_gives_a_moved_host_an_invite_that_admits_no_newcomer() {
    let mut world = create_kitty(0, 2);
    let create_invite = |world: &World| world.query_group(world.users[1].device, KITTY, Group::create_invite);
    assert!(create_invite(&world).is_none());
    let (old_device, device) = (world.users[0].device, world.add_device(0));
    world.stop_device(old_device);
    assert_eq!(world.try_payment(1, 0, STEP_INTERVAL), None);
    let invite = create_invite(&world).expect("the group waits for its host");

    disk::copy_key(&world.devices[old_device].directory, &world.devices[device].directory);
    world.users[0].device = device;
    world.start_device(device, None);
    world.run_on_node(0, |node| node.join_group(&invite, "host"));
    world.expect_within_timeout(|world| world.get_notice_code(1).as_deref() == Some("device_unconfirmed"));
    world.run_on_node(1, Node::confirm_device);
    assert!(world.try_payment(0, 1, TIMEOUT).is_some());

    let newcomer = add_user(&mut world, None);
    world.run_on_node(newcomer, |node| node.join_group(&invite, "newcomer"));
    world.expect_within_timeout(|world| world.get_kitty_status(newcomer).phase == Phase::Halted);
}

/// Bug 147. Without a barrier, an idle voter's length can lack an entry that another member has decided.
#[test]
fn voters_attest_their_log_lengths_only_after_ordering_an_event() {
    let mut world = create_kitty(0, 5);
    world.request_leave(4);
    world.expect_within_timeout(|world| world.get_kitty_status(4).phase == Phase::Left);
    world.advance_time(TIMEOUT);
    let get_last_event = |world: &World| {
        world
            .run_on_group(0, KITTY, |group| group.read(|engine, _| Ok(engine.list_recent_events(1))))
            .pop()
            .map(|event| format!("{event:?}"))
    };
    let last_event = get_last_event(&world);
    world.run_on_group(4, KITTY, Group::wake);
    world.advance_time(STEP_INTERVAL);
    assert_ne!(get_last_event(&world), last_event);
}

/// Bug 2891.
#[test]
fn refused_retirement_changes_no_group() {
    let mut world = create_kitty(0, 2);
    let other_user = add_user(&mut world, None);
    let other_kitty = add_kitty(&mut world, &[0, other_user]);
    world.advance_time(STEP_INTERVAL);
    world.stop_device(world.users[1].device);
    let result = world.query_node(world.users[0].device, Node::retire_device).unwrap();
    assert_eq!(result.unwrap_err().get_code(), "voters_unavailable");
    assert_eq!(
        [KITTY, other_kitty].map(|group| world.run_on_group(0, group, Group::get_status).phase),
        [Phase::Voting; 2]
    );
}

/// Bug 2892.
#[test]
fn retained_sleeper_retires_and_moves_without_a_confirmation() {
    for voter_count in [2, 4] {
        let mut world = create_kitty(0, voter_count);
        world.run_on_group(0, KITTY, Group::sleep);
        world.advance_time(STEP_INTERVAL);
        world.run_on_node(0, Node::retire_device);
        world.move_user(0);
        assert!(world.try_payment(0, 1, TIMEOUT).is_some(), "{voter_count} voters");
    }
}
