//! No group counts on a device between `enter_background` and `enter_foreground`, whenever its engine starts.

use std::pin::pin;
use std::task::{Context, Waker};
use std::time::Duration;

use huddle_engine::{Phase, Request};
use huddle_node::Group;
use huddle_types::Medium;

use super::create_world;
use crate::disk_fault::{DiskFault, FileScope};
use crate::setup::{add_kitty, add_user};
use crate::world::{GroupIndex, UserId, World};

const KITTY: GroupIndex = 0;
const HOST: UserId = 0;
const SLEEPER: UserId = 4;

/// Adds five users, of whom the first `member_count` vote in a kitty.
fn form_kitty_of(member_count: usize) -> World {
    let mut world = create_world(Medium::Broadcast, 0.0);
    let users = Vec::from_iter((0..=SLEEPER).map(|_| add_user(&mut world, None)));
    add_kitty(&mut world, &users[..member_count]);
    world
        .expect_within_timeout(|world| world.run_on_group(HOST, KITTY, Group::get_status).voters.len() == member_count);
    world.advance_time(Duration::from_secs(5));
    world
}

fn enter_background(world: &World) {
    // The first poll gives the notices.
    world.run_on_node(SLEEPER, |node| {
        _ = pin!(node.enter_background()).poll(&mut Context::from_waker(Waker::noop()));
        Ok(())
    });
}

fn join_kitty(world: &World) {
    let invite = world.run_on_group(HOST, KITTY, Group::create_invite);
    world.run_on_node(SLEEPER, |node| node.join_group(&invite, "Sleeper"));
}

fn submit_transfer(world: &mut World, user: UserId) {
    let request = Request::Transfer { payee: world.users[1].key, amount: 1, reference: String::new() };
    _ = world.call_group(world.users[user].device, "pay", KITTY, |group| group.submit("id".parse().unwrap(), request));
}

#[track_caller]
fn expect_vote_only_in_foreground(world: &mut World) {
    let is_voter =
        |world: &World| world.run_on_group(HOST, KITTY, Group::get_status).voters.contains(&world.users[SLEEPER].key);
    // An idle group suspends no voter that has given no notice.
    submit_transfer(world, HOST);
    world.advance_time(Duration::from_secs(60));
    assert_eq!(world.run_on_group(SLEEPER, KITTY, Group::get_status).phase, Phase::Asleep);
    assert!(!is_voter(world));
    world.run_on_node(SLEEPER, |node| Ok(()).inspect(|()| node.enter_foreground()));
    world.expect_within_timeout(is_voter);
}

/// Bug 3643.
#[test]
fn join_in_the_background_gets_no_vote() {
    let mut world = form_kitty_of(4);
    enter_background(&world);
    join_kitty(&world);
    expect_vote_only_in_foreground(&mut world);
}

/// Bug 3643.
#[test]
fn rejoin_in_the_background_gets_no_vote() {
    let mut world = form_kitty_of(5);
    world.run_on_group(SLEEPER, KITTY, Group::leave);
    world.expect_within_timeout(|world| world.run_on_group(SLEEPER, KITTY, Group::get_status).phase == Phase::Left);
    enter_background(&world);
    join_kitty(&world);
    expect_vote_only_in_foreground(&mut world);
}

/// Bug 3760.
#[test]
fn group_that_recovers_from_a_full_disk_in_the_background_gets_no_vote() {
    let mut world = form_kitty_of(5);
    let device = world.users[SLEEPER].device;
    world.set_disk_fault(device, Some(DiskFault::Full(FileScope::AllFiles)));
    submit_transfer(&mut world, SLEEPER);
    submit_transfer(&mut world, 2);
    world.expect_within_timeout(|world| world.run_on_group(SLEEPER, KITTY, Group::get_status).phase == Phase::Halted);
    enter_background(&world);
    world.set_disk_fault(device, None);
    expect_vote_only_in_foreground(&mut world);
}
