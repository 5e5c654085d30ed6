//! Who owes whom, for members that hold only a part of a kitty's entries.

mod continuations;
mod full_books;
mod known_entries;
mod pending_entries;
mod random_outages;
mod restored_requests;

use huddle_engine::{DebtsView, Engine, Participant, Phase, Request, SubmissionState};
use huddle_node::Group;
use huddle_types::Medium;

use super::{TIMEOUT, create_world};
use crate::actions::membership::join_group_as;
use crate::observation::register_group;
use crate::setup::{add_kitty, add_user};
use crate::world::{GroupIndex, UserId, World};

const KITTY: GroupIndex = 0;
const ANN: UserId = 0;
const BEN: UserId = 1;
const CLEO: UserId = 2;
const DEV: UserId = 3;
const EVE: UserId = 4;

fn form_kitty(member_count: usize) -> World {
    let mut world = create_world(Medium::Broadcast, 0.0);
    let users = Vec::from_iter((0..member_count).map(|_| add_user(&mut world, None)));
    add_kitty(&mut world, &users);
    for user in users {
        world.expect_within_timeout(|world| world.run_on_group(user, KITTY, Group::get_status).phase == Phase::Voting);
    }
    world
}

impl World {
    fn read_debts(&self, user: UserId, group: GroupIndex) -> DebtsView {
        self.run_on_node(user, |node| node.get_debts(&node.get_group(self.groups[group].id)?))
    }

    fn submit_split(&self, user: UserId, group: GroupIndex, id: &str, total: u64, participants: &[UserId]) {
        let participants = participants.iter().map(|&each| Participant { account: self.users[each].key, weight: 1 });
        let request = Request::Split { total, participants: participants.collect(), reference: id.to_owned() };
        self.submit_request(user, group, id, request);
    }

    /// Returns the group in which `user` continues `group`.
    fn continue_kitty(&mut self, user: UserId, group: GroupIndex) -> GroupIndex {
        let status =
            self.run_on_node(user, |node| node.continue_group(&node.get_group(self.groups[group].id)?)?.get_status());
        register_group(self, &status)
    }

    /// Returns what `user` is owed in the view of `reader`, and whether that is provisional.
    fn read_net(&self, reader: UserId, user: UserId) -> (i64, bool) {
        let view = self.read_debts(reader, KITTY);
        let position = view.positions.iter().find(|each| each.party.key == Some(self.users[user].key));
        (position.map_or(0, |each| each.net), view.is_provisional)
    }
}

/// Ann pays 400 for four. Then `user` continues the kitty out of the others' range.
fn continue_after_split(user: UserId) -> (World, GroupIndex) {
    let mut world = form_kitty(4);
    world.submit_split(ANN, KITTY, "dinner", 400, &[ANN, BEN, CLEO, DEV]);
    (0..4).for_each(|reader| world.expect_within_timeout(|world| world.read_net(reader, ANN) == (300, false)));
    (0..4).for_each(|each| world.set_partition(&[each], Some(each as u32)));
    let continuation = world.continue_kitty(user, KITTY);
    (world, continuation)
}

/// `user` cancels the expense in a continuation of which it is the only member.
fn cancel_in_continuation(user: UserId) -> World {
    let (mut world, continuation) = continue_after_split(user);
    cancel_expense(&mut world, user, continuation);
    world
}

fn cancel_expense(world: &mut World, user: UserId, continuation: GroupIndex) {
    let request = world.read_debts(user, continuation).expenses[0].cancel_request.clone().unwrap();
    world.submit_request(user, continuation, "cancel", request);
    assert_eq!(world.wait_for_submission(user, continuation, "cancel").state, SubmissionState::Applied);
    world.advance_time(TIMEOUT);
    assert_eq!(world.read_debts(user, continuation).provisional_entries, []);
}

/// Bug 1665.
#[test]
fn revived_kitty_gets_the_decline_or_withdrawal_from_its_continuation() {
    for (user, expected_net) in [(BEN, 200), (ANN, 0)] {
        let mut world = cancel_in_continuation(user);
        world.restart_device(user);
        world.set_partition(&[ANN, BEN, CLEO, DEV], None);
        world.expect_within_timeout(|world| world.read_net(CLEO, ANN) == (expected_net, true));
        world.expect_within_timeout(|world| world.read_debts(CLEO, KITTY).provisional_entries.is_empty());
        assert_eq!(world.read_net(user, ANN).0, expected_net);
    }
}

#[test]
#[should_panic(expected = "bug 1665")]
fn kitty_that_revives_without_a_member_of_its_continuation_shows_no_declined_share_as_final() {
    let mut world = cancel_in_continuation(BEN);
    world.set_partition(&[ANN, CLEO, DEV], None);
    world.advance_time(TIMEOUT);
    assert_ne!(world.read_net(CLEO, ANN), (300, false), "bug 1665");
}

#[test]
fn kitty_that_revives_with_a_member_who_holds_a_decline_shows_no_declined_share_as_final() {
    let (mut world, continuation) = continue_after_split(ANN);
    world.set_partition(&[ANN, BEN], Some(0));
    join_group_as(&mut world, BEN, continuation).unwrap();
    world.advance_time(TIMEOUT);
    cancel_expense(&mut world, BEN, continuation);
    assert_eq!(world.read_net(ANN, ANN).0, 200);
    world.set_partition(&[ANN, CLEO, DEV], None);
    world.advance_time(TIMEOUT);
    let request = Request::Transfer { payee: world.users[DEV].key, amount: 1, reference: String::new() };
    world.submit_request(CLEO, KITTY, "revived", request);
    assert_eq!(world.wait_for_submission(CLEO, KITTY, "revived").state, SubmissionState::Applied);
    world.advance_time(TIMEOUT);
    assert_eq!(world.read_net(CLEO, ANN), (200, true));
}

/// Ben holds a pending payment of Ann's store, which is then restored and makes another. The first is ordered only if Ben
/// meets a quorum before the restored store has taken its nonce.
#[test]
fn pending_payment_of_a_lost_store_is_provisional_until_it_is_ordered_or_dropped() {
    for (first_to_return, expected_net) in [(BEN, 100 + 20), (ANN, 20)] {
        let mut world = form_kitty(7);
        let payee = world.users[BEN].key;
        let build_payment = |amount| Request::Transfer { payee, amount, reference: String::new() };
        world.save_backup(ANN);
        world.set_partition(&[ANN, BEN], Some(1));
        world.submit_request(ANN, KITTY, "lost", build_payment(100));
        world.advance_time(TIMEOUT);
        assert_eq!(world.read_net(BEN, BEN), (100, true));
        world.set_partition(&[ANN], Some(if first_to_return == ANN { 2 } else { 1 }));
        world.restore_backup(ANN);
        world.submit_request(ANN, KITTY, "restored", build_payment(20));
        world.advance_time(TIMEOUT);
        let held_net = expected_net.max(100);
        assert_eq!([ANN, BEN].map(|reader| world.read_net(reader, BEN)), [(expected_net, true), (held_net, true)]);
        world.set_partition(&[first_to_return], None);
        world.advance_time(TIMEOUT);
        let (_, is_provisional) = world.read_net(if first_to_return == ANN { BEN } else { ANN }, BEN);
        assert!(is_provisional);
        world.set_partition(&[ANN, BEN], None);
        assert_eq!(world.wait_for_submission(ANN, KITTY, "restored").state, SubmissionState::Applied);
        world.advance_time(TIMEOUT);
        assert_eq!([ANN, BEN, CLEO, DEV].map(|reader| world.read_net(reader, BEN)), [(expected_net, false); 4]);
    }
}

/// Cleo's keepers confirm the log of a dissolved kitty, and then restore backups that lack their 200 payments.
fn lose_confirmed_copies() -> World {
    let mut world = form_kitty(3);
    [ANN, BEN].into_iter().for_each(|user| world.save_backup(user));
    for index in 0..200 {
        let request = Request::Transfer { payee: world.users[BEN].key, amount: 1, reference: "x".repeat(40) };
        world.submit_request(ANN, KITTY, &index.to_string(), request);
    }
    world.submit_request(ANN, KITTY, "close", Request::Dissolve {});
    world.advance_time(TIMEOUT);
    let status = world.run_on_group(CLEO, KITTY, Group::get_status);
    assert_eq!((status.phase, status.has_unconfirmed_copy), (Phase::Dissolved, false));
    world.stop_device(world.users[CLEO].device);
    [ANN, BEN].into_iter().for_each(|user| world.restore_backup(user));
    world.devices[world.users[CLEO].device].quota_bytes = 1;
    world
}

impl World {
    fn has_whole_log(&self, user: UserId) -> bool {
        let status = self.run_on_group(user, KITTY, Group::get_status);
        let has_gap =
            self.run_on_group(user, KITTY, |group| group.read(|engine, _| Ok(engine.find_log_gap().is_some())));
        status.phase == Phase::Dissolved && !has_gap
    }
}

/// Bug 1062.
#[test]
fn quota_discards_a_confirmed_copy_only_after_keepers_in_range_have_fetched_it_again() {
    let mut world = lose_confirmed_copies();
    world.start_device(world.users[CLEO].device, None);
    world.expect_within_timeout(|world| world.has_whole_log(ANN) || world.has_whole_log(BEN));
    world.advance_time(TIMEOUT);
    world.restart_device(CLEO);
    world.expect_within_timeout(|world| !world.has_whole_log(CLEO));
}

#[test]
#[should_panic(expected = "bug 1062")]
fn quota_keeps_a_copy_that_every_keeper_has_lost_out_of_range() {
    let mut world = lose_confirmed_copies();
    world.set_partition(&[CLEO], Some(1));
    world.start_device(world.users[CLEO].device, None);
    world.advance_time(TIMEOUT);
    assert!(world.has_whole_log(CLEO), "bug 1062");
}

/// Bug 1790: the status of a sleeper in a large group kept the roster from before its suspension.
#[test]
fn status_lists_a_sleeper_as_a_voter_only_if_the_group_has_retained_it() {
    for member_count in [4, 7, 12] {
        let mut world = form_kitty(member_count);
        let get_status = |world: &World, user| world.run_on_group(user, KITTY, Group::get_status);
        for user in [CLEO, DEV] {
            world.run_on_group(user, KITTY, |group| group.update(Engine::sleep));
            world.expect_within_timeout(|world| get_status(world, user).phase == Phase::Asleep);
            let status = get_status(&world, user);
            world.advance_time(TIMEOUT);
            let expected = get_status(&world, ANN);
            assert_eq!((status.epoch, status.voters), (expected.epoch, expected.voters), "{user} of {member_count}");
        }
        let epoch = get_status(&world, DEV).epoch;
        world.run_on_group(DEV, KITTY, Group::wake);
        assert_eq!(get_status(&world, DEV).epoch, epoch, "{member_count} members");
        world.expect_within_timeout(|world| get_status(world, DEV).voters.contains(&world.users[DEV].key));
    }
}

/// Bug 2329.
#[test]
fn watchers_learn_that_an_idle_kitty_has_lost_its_quorum() {
    let mut world = form_kitty(2);
    world.advance_time(TIMEOUT);
    let changes = world.run_on_group(ANN, KITTY, |group| Ok(group.watch_changes()));
    world.stop_device(world.users[BEN].device);
    world.advance_time(TIMEOUT);
    assert_eq!(world.run_on_group(ANN, KITTY, Group::get_status).needed_voter_count, 1);
    assert!(changes.has_changed().unwrap());
}

/// Bug 2632. The last joiner of an idle kitty has signed no event.
#[test]
fn idle_kitty_lists_a_new_voter_as_missing_exactly_if_it_is_lost() {
    for is_lost in [false, true] {
        let mut world = form_kitty(3);
        if is_lost {
            world.stop_device(world.users[CLEO].device);
        }
        let count_needed = |world: &World| world.run_on_group(ANN, KITTY, Group::get_status).needed_voter_count;
        assert_eq!(world.wait_until(TIMEOUT, |world| count_needed(world) > 0), is_lost);
    }
}
