//! An entry that a phone has held or shown is counted there, or is listed with the reason why it is not.

use std::collections::BTreeSet;
use std::time::Duration;

use huddle_engine::{DebtsView, Engine, Participant, Phase, Request};
use huddle_node::Group;

use super::pending_entries::EXCHANGE_TIME;
use super::{ANN, BEN, CLEO, DEV, EVE, KITTY, form_kitty};
use crate::actions::membership::join_group_as;
use crate::scenarios::TIMEOUT;
use crate::world::{UserId, World};

/// Formats each omitted entry of `view` as its reference and its reason.
fn format_omissions(view: &DebtsView) -> Vec<String> {
    let entries = view.omitted_entries.iter();
    entries.map(|each| format!("{}: {}", each.reference, each.expected_rejection.as_deref().unwrap_or(""))).collect()
}

impl World {
    pub(super) fn list_omissions(&self, reader: UserId) -> Vec<String> {
        format_omissions(&self.read_debts(reader, KITTY))
    }

    fn read_statement_debts(&self, reader: UserId) -> DebtsView {
        let export = |node: &huddle_node::Node| node.export_statement(&node.get_group(self.groups[KITTY].id)?, None);
        self.run_on_node(reader, export).debts.unwrap()
    }

    pub(super) fn submit_transfer(&self, payer: UserId, id: &str, payee: UserId, amount: u64) {
        let request = Request::Transfer { payee: self.users[payee].key, amount, reference: id.to_owned() };
        self.submit_request(payer, KITTY, id, request);
    }

    /// Advances time in steps of 1 ms until `condition` holds.
    #[track_caller]
    pub(super) fn step_until(&mut self, condition: impl Fn(&Self) -> bool) {
        let deadline = self.scheduler.get_time() + TIMEOUT;
        while !condition(self) {
            assert!(self.scheduler.get_time() < deadline);
            self.advance_time(Duration::from_millis(1));
        }
    }
}

/// Cleo holds an expense of Ben, and nobody else hears either. She has not read her debts.
fn hold_expense_out_of_range() -> World {
    let mut world = form_kitty(7);
    world.save_backup(BEN);
    world.set_partition(&[BEN, CLEO], Some(1));
    world.submit_split(BEN, KITTY, "dinner", 40, &[ANN, BEN]);
    world.advance_time(EXCHANGE_TIME);
    world.set_partition(&[BEN], Some(2));
    world
}

fn dissolve_without_holder() -> World {
    let mut world = hold_expense_out_of_range();
    world.submit_request(ANN, KITTY, "close", Request::Dissolve {});
    world.advance_time(TIMEOUT);
    world.set_partition(&[CLEO], None);
    world.advance_time(TIMEOUT);
    assert_eq!(world.run_on_group(CLEO, KITTY, Group::get_status).phase, Phase::Dissolved);
    world
}

/// Bug 3222.
#[test]
fn holder_lists_the_expense_that_a_dissolution_has_overtaken() {
    let mut world = dissolve_without_holder();
    for _ in 0..2 {
        assert_eq!(world.list_omissions(CLEO), ["dinner: dissolved"]);
        assert_eq!(format_omissions(&world.read_statement_debts(CLEO)), ["dinner: dissolved"]);
        assert_eq!(world.read_net(CLEO, BEN), (0, false));
        world.restart_device(CLEO);
        world.advance_time(TIMEOUT);
    }
}

#[test]
#[should_panic(expected = "bug 3222")]
fn dissolution_follows_the_expense_of_a_holder_out_of_range() {
    assert_eq!(dissolve_without_holder().read_net(ANN, BEN).0, 20, "bug 3222");
}

fn restore_author_without_holder() -> World {
    let mut world = hold_expense_out_of_range();
    world.restore_backup(BEN);
    world.set_partition(&[BEN], None);
    world.advance_time(TIMEOUT);
    world.set_partition(&[CLEO], None);
    world.advance_time(TIMEOUT);
    world
}

/// Bug 2890.
#[test]
fn holder_lists_the_expense_that_its_restored_author_has_displaced_until_that_id_is_repeated() {
    let mut world = restore_author_without_holder();
    assert_eq!(world.list_omissions(CLEO), ["dinner: displaced"]);
    world.submit_split(BEN, KITTY, "dinner", 40, &[ANN, BEN]);
    world.advance_time(TIMEOUT);
    assert_eq!((world.read_net(CLEO, BEN), world.list_omissions(CLEO)), ((20, false), Vec::new()));
}

/// Bug 3642. Ben has entered the expense again under another id, so nobody may be told to settle it.
#[test]
fn displaced_expense_keeps_its_reason_after_a_dissolution_or_its_authors_leave() {
    for (is_leave, is_holder_late) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut world = hold_expense_out_of_range();
        world.restore_backup(BEN);
        world.set_partition(&[BEN], None);
        world.advance_time(TIMEOUT);
        world.set_partition(&[CLEO], is_holder_late.then_some(1));
        world.submit_split(BEN, KITTY, "again", 40, &[ANN, BEN]);
        world.advance_time(TIMEOUT);
        match is_leave {
            true => world.run_on_group(BEN, KITTY, Group::leave),
            false => world.submit_request(ANN, KITTY, "close", Request::Dissolve {}),
        }
        world.advance_time(TIMEOUT);
        world.set_partition(&[CLEO], None);
        world.advance_time(TIMEOUT);
        let result = (world.read_net(CLEO, BEN), world.list_omissions(CLEO));
        assert_eq!(result, ((20, false), vec!["dinner: displaced".to_owned()]), "{is_leave}, {is_holder_late}");
    }
}

#[test]
#[should_panic(expected = "bug 2890")]
fn restored_author_gets_its_expense_back_from_a_holder_that_returns_after_the_quorum() {
    assert_eq!(restore_author_without_holder().read_net(BEN, BEN).0, 20, "bug 2890");
}

/// Ben goes as soon as Ann counts his payment, and the others suspend both. Ann then returns.
fn drop_event_of_counted_payment() -> World {
    let mut world = form_kitty(7);
    world.set_partition(&[ANN, BEN], Some(1));
    world.submit_transfer(BEN, "taxi", ANN, 30);
    world.step_until(|world| world.read_net(ANN, ANN).0 == 30);
    world.stop_device(world.users[BEN].device);
    world.submit_split(CLEO, KITTY, "busy", 2, &[CLEO, DEV]);
    world.expect_within_timeout(|world| world.run_on_group(CLEO, KITTY, Group::get_status).voter_count == 5);
    world.restart_device(ANN);
    world.set_partition(&[ANN, BEN], None);
    world.advance_time(TIMEOUT);
    world
}

/// Bug 2837.
#[test]
fn payment_of_a_dropped_event_is_listed_until_its_author_returns_or_the_group_closes() {
    for is_author_back in [false, true] {
        let mut world = drop_event_of_counted_payment();
        assert_eq!(world.list_omissions(ANN), ["taxi: awaits_author"]);
        assert_eq!(world.read_net(ANN, ANN), (0, true));
        match is_author_back {
            true => world.start_device(world.users[BEN].device, None),
            false => world.submit_request(ANN, KITTY, "close", Request::Dissolve {}),
        }
        world.advance_time(TIMEOUT);
        let expected = if is_author_back { (30, Vec::new()) } else { (0, vec!["taxi: dissolved".to_owned()]) };
        let (net, is_provisional) = world.read_net(ANN, ANN);
        assert_eq!(((net, world.list_omissions(ANN)), is_provisional), (expected, false));
    }
}

#[test]
#[should_panic(expected = "bug 2837")]
fn payment_of_a_dropped_event_counts_without_its_author() {
    assert_eq!(drop_event_of_counted_payment().read_net(ANN, ANN).0, 30, "bug 2837");
}

#[test]
fn held_payment_that_was_applied_in_a_skipped_part_of_the_log_is_not_listed() {
    let mut world = form_kitty(7);
    world.set_partition(&[BEN, CLEO], Some(1));
    world.submit_transfer(BEN, "taxi", ANN, 30);
    world.advance_time(EXCHANGE_TIME);
    assert_eq!(world.read_net(CLEO, ANN), (30, true));
    world.set_partition(&[BEN], None);
    for index in 0..100 {
        world.submit_transfer(DEV, &format!("busy{index}"), EVE, 1);
        world.advance_time(Duration::from_secs(1));
    }
    world.set_partition(&[CLEO], None);
    world.step_until(|world| {
        let omissions = world.list_omissions(CLEO);
        assert!(omissions.iter().all(|each| each == "taxi: log_unavailable"), "{omissions:?}");
        world.read_net(CLEO, ANN) == (30, false)
    });
    assert_eq!(world.read_debts(CLEO, KITTY).omitted_entries, []);
}

/// Bug 3223. Ann's restored store signs `new_count` expenses beside Cleo, before it meets Ben, who holds `held_count` earlier ones.
#[test]
fn restored_author_merges_the_chains_that_two_holders_keep() {
    for (held_count, new_count) in [(3, 0), (3, 1), (2, 1), (1, 4), (20, 20)] {
        let mut world = form_kitty(7);
        world.save_backup(ANN);
        world.set_partition(&[DEV], Some(3));
        world.set_partition(&[CLEO], Some(2));
        world.set_partition(&[ANN, BEN], Some(1));
        let submit_expenses = |world: &mut World, prefix: &str, count: i64| {
            for index in 0..count {
                world.submit_split(ANN, KITTY, &format!("{prefix}{index}"), 2, &[ANN, BEN]);
                world.advance_time(Duration::from_secs(3));
            }
            world.advance_time(EXCHANGE_TIME);
        };
        submit_expenses(&mut world, "held", held_count);
        world.set_partition(&[ANN], Some(2));
        world.restore_backup(ANN);
        submit_expenses(&mut world, "new", new_count);
        world.set_partition(&[ANN], Some(1));
        world.advance_time(EXCHANGE_TIME);
        world.stop_device(world.users[ANN].device);
        world.set_partition(&[CLEO], Some(1));
        world.advance_time(EXCHANGE_TIME);
        let expected_net = -held_count - new_count;
        let nets = [BEN, CLEO].map(|reader| world.read_net(reader, BEN));
        assert_eq!(nets, [(expected_net, true); 2], "{held_count} held, {new_count} new");
        world.set_partition(&[BEN, CLEO, DEV], None);
        world.advance_time(TIMEOUT);
        for reader in [BEN, CLEO, EVE] {
            assert_eq!(
                (world.read_net(reader, BEN), world.list_omissions(reader)),
                ((expected_net, false), Vec::new())
            );
        }
    }
}

/// Ben's expense reaches Cleo, although both have restarted, or have restored a backup, with nobody else in range.
fn exchange_after_restart(is_restore: bool) -> (i64, bool) {
    let mut world = form_kitty(7);
    [BEN, CLEO].into_iter().for_each(|user| world.save_backup(user));
    for user in [BEN, CLEO] {
        world.run_on_group(user, KITTY, |group| group.update(Engine::sleep));
        world.advance_time(TIMEOUT);
    }
    world.set_partition(&[BEN, CLEO], Some(1));
    for user in [BEN, CLEO] {
        if is_restore {
            world.restore_backup(user)
        } else {
            world.restart_device(user)
        }
        world.run_on_group(user, KITTY, Group::wake);
    }
    world.submit_split(BEN, KITTY, "dinner", 40, &[ANN, BEN]);
    world.advance_time(TIMEOUT);
    world.read_net(CLEO, BEN)
}

#[test]
fn restarted_members_without_a_vote_exchange_their_entries() {
    assert_eq!(exchange_after_restart(false), (20, true));
}

#[test]
#[should_panic(expected = "bug 3461")]
fn restored_members_exchange_their_entries_with_nobody_else_in_range() {
    assert_eq!(exchange_after_restart(true), (20, true), "bug 3461");
}

/// Bug 3463. Cleo has no vote, and alone has received the event with Ben's expense.
#[test]
fn expense_that_only_a_member_without_a_vote_has_counted_precedes_its_leave_or_a_dissolution() {
    for is_leave in [true, false] {
        let mut world = form_kitty(5);
        world.run_on_group(CLEO, KITTY, |group| group.update(Engine::sleep));
        world.advance_time(TIMEOUT);
        world.set_partition(&[BEN, CLEO], Some(1));
        world.set_partition(&[ANN], Some(2));
        world.run_on_group(CLEO, KITTY, Group::wake);
        world.advance_time(Duration::from_secs(1));
        world.submit_split(BEN, KITTY, "dinner", 40, &[ANN, BEN]);
        world.step_until(|world| world.read_net(CLEO, BEN).0 == 20);
        world.stop_device(world.users[BEN].device);
        match is_leave {
            true => world.run_on_group(CLEO, KITTY, Group::leave),
            false => world.submit_request(ANN, KITTY, "close", Request::Dissolve {}),
        }
        world.advance_time(Duration::from_secs(3));
        world.set_partition(&[ANN, CLEO], None);
        world.advance_time(TIMEOUT);
        assert_eq!(world.read_net(ANN, BEN), (20, false), "is_leave: {is_leave}");
    }
}

/// Bug 3221. Eve is absent, so the dissolution queries the neighbors.
#[test]
fn reading_debts_does_not_delay_a_dissolution() {
    let mut world = form_kitty(5);
    world.stop_device(world.users[EVE].device);
    world.submit_request(ANN, KITTY, "close", Request::Dissolve {});
    for index in 0..200 {
        let (author, account) = ([BEN, CLEO, DEV][index % 3], world.users[ANN].key);
        let request = Request::Split {
            total: 2,
            participants: vec![Participant { account, weight: 1 }],
            reference: String::new(),
        };
        // The dissolved group refuses it.
        world.call_group(world.users[author].device, "split", KITTY, |group| {
            group.submit(format!("meal{index}").parse().unwrap(), request)
        });
        world.advance_time(Duration::from_millis(50));
        [ANN, BEN, CLEO, DEV].into_iter().for_each(|reader| _ = world.read_debts(reader, KITTY));
    }
    assert_eq!(world.run_on_group(ANN, KITTY, Group::get_status).phase, Phase::Dissolved);
}

/// Bug 3464.
#[test]
fn restored_author_cannot_spend_what_its_held_payment_takes() {
    let mut world = form_kitty(7);
    world.save_backup(BEN);
    world.set_partition(&[BEN, CLEO], Some(1));
    world.submit_transfer(BEN, "rent", ANN, 1500);
    world.advance_time(EXCHANGE_TIME);
    let balance = world.run_on_group(BEN, KITTY, Group::get_balance);
    world.restore_backup(BEN);
    world.step_until(|world| world.read_net(BEN, ANN).0 == 1500);
    for _ in 0..2 {
        assert_eq!(world.run_on_group(BEN, KITTY, Group::get_balance).spendable, balance.spendable);
        world.advance_time(EXCHANGE_TIME);
    }
}

/// Bug 3462. Every voter is heard, and the two intact ones are too few.
#[test]
fn members_of_a_kitty_that_has_lost_too_many_stores_exchange_their_entries() {
    let mut world = form_kitty(4);
    [BEN, CLEO].into_iter().for_each(|user| world.save_backup(user));
    world.submit_split(DEV, KITTY, "first", 2, &[CLEO, DEV]);
    world.advance_time(TIMEOUT);
    [BEN, CLEO].into_iter().for_each(|user| world.stop_device(world.users[user].device));
    [BEN, CLEO].into_iter().for_each(|user| world.restore_backup(user));
    world.advance_time(TIMEOUT);
    for index in 0..20 {
        world.submit_split(ANN, KITTY, &format!("meal{index}"), 2, &[ANN, BEN]);
        world.advance_time(Duration::from_secs(5));
    }
    assert_eq!([ANN, BEN, DEV].map(|reader| world.read_net(reader, ANN)), [(20, true); 3]);
}

/// Bug 2831. Ben's probe is ordered, and he is cut off with `companions` once he has signed his `Leave`.
#[test]
fn link_that_follows_a_signed_leave_reaches_the_earlier_group() {
    for (member_count, companions) in [(3, &[][..]), (4, &[CLEO]), (7, &[CLEO, DEV])] {
        let mut world = form_kitty(member_count);
        let count_signed_entries = |world: &World| {
            world.run_on_group(BEN, KITTY, |group| group.read(|engine, _| Ok(engine.get_lineage_revision().1)))
        };
        world.advance_time(TIMEOUT);
        let signed_count = count_signed_entries(&world);
        world.run_on_group(BEN, KITTY, Group::leave);
        world.step_until(|world| count_signed_entries(world) > signed_count);
        world.set_partition(&[&[BEN], companions].concat(), Some(1));
        world.advance_time(EXCHANGE_TIME);
        let continuation = world.continue_kitty(BEN, KITTY);
        world.advance_time(EXCHANGE_TIME);
        // A companion passes the link on. Otherwise Ben returns himself.
        world.set_partition(if companions.is_empty() { &[BEN] } else { companions }, None);
        world.advance_time(TIMEOUT);
        world.submit_request(ANN, KITTY, "close", Request::Dissolve {});
        world.advance_time(TIMEOUT);
        let view = world.sum_statements(&[(ANN, KITTY)]);
        let missing_ids = Vec::from_iter(view.missing_groups.iter().map(|each| each.group_id));
        assert_eq!(missing_ids, [world.groups[continuation].id], "{member_count} members");
        assert!(view.groups[0].is_closed && view.is_provisional);
        assert_ne!(view.missing_groups[0].named_by.as_ref().unwrap().key, Some(world.users[BEN].key));
    }
}

/// Bug 3561. Ben has as many open expenses as one member may have. With `is_everybody_full`, so has every other member.
#[test]
fn link_of_a_member_with_a_full_book_is_signed_once_and_reaches_the_others() {
    for is_everybody_full in [false, true] {
        let mut world = form_kitty(3);
        for author in [ANN, BEN, CLEO].into_iter().filter(|&user| is_everybody_full || user == BEN) {
            for index in 0..256 {
                world.submit_split(author, KITTY, &format!("meal{index}"), 3, &[ANN, BEN, CLEO]);
                world.advance_time(Duration::from_millis(100));
            }
        }
        world.advance_time(EXCHANGE_TIME);
        let continuation = world.continue_kitty(BEN, KITTY);
        world.advance_time(EXCHANGE_TIME);
        let get_log_length = |world: &World| world.run_on_group(CLEO, KITTY, Group::get_status).log_head.length;
        let log_length = get_log_length(&world);
        world.advance_time(EXCHANGE_TIME);
        assert_eq!(get_log_length(&world), log_length);
        let missing_ids = Vec::from_iter(world.read_debts(CLEO, KITTY).missing_groups.iter().map(|each| each.group_id));
        assert_eq!(missing_ids, [world.groups[continuation].id]);
        assert!(world.sum_statements(&[(CLEO, KITTY)]).is_provisional);
    }
}

/// Bug 3562.
#[test]
fn link_of_a_member_that_continues_while_asleep_precedes_its_leave_or_dissolution() {
    for is_leave in [true, false] {
        let mut world = form_kitty(5);
        world.run_on_group(ANN, KITTY, |group| group.update(Engine::sleep));
        world.advance_time(TIMEOUT);
        let continuation = world.continue_kitty(ANN, KITTY);
        world.advance_time(EXCHANGE_TIME);
        match is_leave {
            true => world.run_on_group(ANN, KITTY, Group::leave),
            false => world.submit_request(ANN, KITTY, "close", Request::Dissolve {}),
        }
        world.run_on_group(ANN, KITTY, Group::wake);
        world.advance_time(TIMEOUT);
        let missing_groups = world.sum_statements(&[(CLEO, KITTY)]).missing_groups;
        assert_eq!(Vec::from_iter(missing_groups.iter().map(|each| each.group_id)), [world.groups[continuation].id]);
    }
}

/// Bug 3647. Ben continues at each stage of his leave, in range or cut off and asleep.
#[test]
fn leaver_continues_only_if_its_link_reaches_the_earlier_group() {
    let mut results = BTreeSet::new();
    for delay_ms in [0, 50, 100, 200, 300, 400, 600, 800, 1000, 20_000] {
        for is_asleep in [false, true] {
            let mut world = form_kitty(5);
            world.advance_time(EXCHANGE_TIME);
            world.run_on_group(BEN, KITTY, Group::leave);
            world.advance_time(Duration::from_millis(delay_ms));
            if is_asleep {
                world.set_partition(&[BEN], Some(1));
                world.run_on_group(BEN, KITTY, |group| group.update(Engine::sleep));
                world.advance_time(EXCHANGE_TIME);
            }
            let result = world.try_continue(BEN, KITTY);
            world.advance_time(EXCHANGE_TIME);
            world.set_partition(&[BEN], None);
            world.run_on_group(BEN, KITTY, Group::wake);
            world.advance_time(TIMEOUT);
            let link_count = world.sum_statements(&[(ANN, KITTY)]).missing_groups.len();
            assert_eq!(link_count, usize::from(result.is_ok()), "{delay_ms} ms, is_asleep: {is_asleep}, {result:?}");
            results.insert(result);
        }
    }
    assert_eq!(results, [Ok(()), Err("invalid_argument")].into());
}

/// Bug 3563. The backup has the request without a nonce, so the restored store voids it.
#[test]
fn holder_lists_the_expense_that_its_restored_author_has_voided() {
    let mut world = form_kitty(7);
    world.save_backup(BEN);
    world.submit_split(DEV, KITTY, "first", 2, &[DEV, EVE]);
    world.advance_time(TIMEOUT);
    world.set_partition(&[BEN], Some(2));
    world.restore_backup(BEN);
    world.submit_split(BEN, KITTY, "hotel", 40, &[ANN, BEN]);
    world.save_backup(BEN);
    world.set_partition(&[BEN, CLEO], Some(1));
    world.advance_time(EXCHANGE_TIME);
    assert_eq!(world.read_net(CLEO, BEN), (20, true));
    world.set_partition(&[BEN], None);
    world.stop_device(world.users[CLEO].device);
    world.restore_backup(BEN);
    world.advance_time(TIMEOUT);
    world.set_partition(&[CLEO], None);
    world.start_device(world.users[CLEO].device, None);
    world.advance_time(TIMEOUT);
    assert_eq!(world.read_net(CLEO, BEN), (0, false));
    assert_eq!(world.list_omissions(CLEO), ["hotel: store_restored"]);
}

/// Bug 3565. The link's nonce is beyond those that the restored store consumes.
#[test]
fn holder_signs_a_link_that_its_restored_sender_has_displaced() {
    let mut world = hold_expense_out_of_range();
    world.set_partition(&[BEN], Some(1));
    (0..8).for_each(|index| world.submit_transfer(BEN, &format!("pay{index}"), ANN, 1));
    let continuation = world.continue_kitty(BEN, KITTY);
    world.advance_time(EXCHANGE_TIME);
    world.set_partition(&[BEN], None);
    [BEN, CLEO].into_iter().for_each(|user| world.stop_device(world.users[user].device));
    // The state directory of another device does not know of the continuation.
    let (old_device, new_device) = (world.users[BEN].device, world.add_device(BEN));
    crate::disk::restore_backup(&world.devices[old_device].directory, &world.devices[new_device].directory);
    world.users[BEN].device = new_device;
    world.start_device(new_device, None);
    world.advance_time(TIMEOUT);
    world.set_partition(&[CLEO], None);
    world.start_device(world.users[CLEO].device, None);
    world.advance_time(TIMEOUT);
    let missing_groups = world.sum_statements(&[(ANN, KITTY)]).missing_groups;
    assert_eq!(Vec::from_iter(missing_groups.iter().map(|each| each.group_id)), [world.groups[continuation].id]);
    assert_eq!(missing_groups[0].named_by.as_ref().unwrap().key, Some(world.users[CLEO].key));
}

/// Bug 3566. Ann counts four payments or expenses from Ben's events, whose nonces his restored store consumes only in part.
#[test]
fn entries_of_a_dropped_event_await_no_author_that_has_displaced_them() {
    for is_payment in [false, true] {
        let mut world = form_kitty(7);
        world.save_backup(BEN);
        world.submit_split(DEV, KITTY, "first", 2, &[DEV, EVE]);
        world.advance_time(TIMEOUT);
        world.set_partition(&[ANN, BEN], Some(1));
        for id in ["a", "b", "c", "d"] {
            match is_payment {
                true => world.submit_transfer(BEN, id, ANN, 1),
                false => world.submit_split(BEN, KITTY, id, 1, &[ANN]),
            }
        }
        world.step_until(|world| world.read_net(ANN, BEN).0.abs() == 4);
        world.set_partition(&[BEN], None);
        world.restore_backup(BEN);
        world.advance_time(TIMEOUT);
        world.set_partition(&[ANN], None);
        world.advance_time(TIMEOUT);
        let omissions = world.list_omissions(ANN);
        assert!(omissions.len() == 4 && omissions.iter().all(|each| each.ends_with("displaced")), "{omissions:?}");
        assert_eq!(world.read_net(ANN, BEN), (0, false));
    }
}

/// Bug 3460. Cleo holds Ben's link, and the others dissolve the kitty without both.
#[test]
fn holder_of_a_link_that_a_dissolution_has_overtaken_has_no_final_sum() {
    let mut world = hold_expense_out_of_range();
    world.set_partition(&[BEN], Some(1));
    let continuation = world.continue_kitty(BEN, KITTY);
    world.advance_time(EXCHANGE_TIME);
    world.set_partition(&[BEN], Some(2));
    world.submit_request(ANN, KITTY, "close", Request::Dissolve {});
    world.advance_time(TIMEOUT);
    world.set_partition(&[CLEO], None);
    world.advance_time(TIMEOUT);
    for view in [world.read_debts(CLEO, KITTY), world.read_statement_debts(CLEO)] {
        let missing_ids = Vec::from_iter(view.missing_groups.iter().map(|each| each.group_id));
        assert_eq!((view.is_provisional, missing_ids), (true, vec![world.groups[continuation].id]));
    }
    world.set_partition(&[BEN], None);
    join_group_as(&mut world, CLEO, continuation).unwrap();
    world.advance_time(TIMEOUT);
    assert_eq!((world.read_net(CLEO, BEN).0, world.list_omissions(CLEO)), (20, Vec::new()));
}
