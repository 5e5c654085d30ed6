//! An acknowledged request is counted, or is listed with its reason, and never keeps later ones from the other members.

use std::time::Duration;

use huddle_engine::{Phase, Request, SubmissionState};
use huddle_node::Group;

use super::{ANN, BEN, CLEO, DEV, EVE, KITTY, form_kitty};
use crate::actions::membership::join_group_as;
use crate::scenarios::TIMEOUT;
use crate::setup::add_user;
use crate::world::{UserId, World};

/// Long enough to detect a missing quorum and to exchange the pending entries.
pub(super) const EXCHANGE_TIME: Duration = Duration::from_secs(30);

/// Only Ann and Ben of five hear each other.
fn lose_quorum() -> World {
    let mut world = form_kitty(5);
    world.set_partition(&[ANN, BEN], Some(1));
    world
}

/// Ben goes home, and the other members meet Ann.
fn revive_without_ben(world: &mut World) {
    world.stop_device(world.users[BEN].device);
    world.set_partition(&[ANN], None);
    world.advance_time(TIMEOUT);
}

/// Bug 2301.
#[test]
fn dissolution_follows_the_pending_expenses_that_its_sender_holds() {
    let mut world = lose_quorum();
    for index in 0..4 {
        world.submit_split(BEN, KITTY, &format!("meal{index}"), 500, &[ANN, BEN, CLEO, DEV, EVE]);
        world.advance_time(EXCHANGE_TIME);
    }
    assert_eq!(world.read_net(ANN, BEN), (1600, true));
    world.submit_request(ANN, KITTY, "close", Request::Dissolve {});
    revive_without_ben(&mut world);
    assert_eq!(world.run_on_group(CLEO, KITTY, Group::get_status).phase, Phase::Dissolved);
    assert_eq!(world.read_net(CLEO, BEN), (1600, false));
}

/// Bug 2302.
#[test]
fn request_that_cannot_be_judged_is_listed_and_delays_no_later_one() {
    let build_refund = |position| Request::Refund { position, amount: None, reference: String::new() };
    for mistake in [Request::PayRequest { position: 1 }, build_refund(1), build_refund(9999)] {
        let mut world = lose_quorum();
        world.submit_split(ANN, KITTY, "coffee", 2, &[ANN, CLEO]);
        world.advance_time(EXCHANGE_TIME);
        world.submit_request(BEN, KITTY, "mistake", mistake.clone());
        world.submit_split(BEN, KITTY, "taxi", 200, &[ANN, BEN]);
        world.advance_time(EXCHANGE_TIME);
        assert_eq!(world.read_net(ANN, BEN), (100, true), "{mistake:?}");
        let entries = world.read_debts(BEN, KITTY).provisional_entries;
        assert_eq!(entries.iter().filter(|entry| entry.expected_rejection.is_some()).count(), 1, "{mistake:?}");
        revive_without_ben(&mut world);
        assert_eq!(world.read_net(CLEO, BEN), (100, false), "{mistake:?}");
    }
}

/// Bug 2303.
#[test]
fn split_among_all_is_exchanged_during_an_unanswered_join_with_its_final_shares() {
    let mut world = lose_quorum();
    let fay = add_user(&mut world, None);
    world.set_partition(&[fay], Some(1));
    let invite = world.run_on_group(ANN, KITTY, Group::create_invite);
    world.run_on_node(fay, |node| node.join_group(&invite, "Fay"));
    world.advance_time(EXCHANGE_TIME);
    world.stop_device(world.users[fay].device);
    world.submit_request(BEN, KITTY, "dinner", Request::SplitAmongAll { total: 600, reference: String::new() });
    world.submit_split(BEN, KITTY, "taxi", 20, &[ANN, BEN]);
    world.advance_time(EXCHANGE_TIME);
    assert_eq!([ANN, BEN].map(|reader| world.read_net(reader, BEN)), [(510, true); 2]);
    // She has asked for a vote, which a quorum without Ben then needs.
    world.start_device(world.users[fay].device, None);
    world.set_partition(&[fay], None);
    revive_without_ben(&mut world);
    assert_eq!([BEN, fay].map(|user| world.read_net(CLEO, user)), [(510, false), (-100, false)]);
}

/// Bug 2313.
#[test]
fn expense_behind_a_pending_rejoin_counts_and_is_entered_again() {
    let mut world = form_kitty(5);
    world.run_on_group(EVE, KITTY, Group::leave);
    world.advance_time(TIMEOUT);
    world.set_partition(&[ANN, EVE], Some(1));
    let invite = world.run_on_group(ANN, KITTY, Group::create_invite);
    world.run_on_node(EVE, |node| node.join_group(&invite, "Eve"));
    world.advance_time(EXCHANGE_TIME);
    world.submit_split(EVE, KITTY, "taxi", 120, &[ANN, EVE]);
    assert_eq!(world.read_net(EVE, EVE), (60, true));
    let continuation = world.continue_kitty(ANN, KITTY);
    join_group_as(&mut world, EVE, continuation).unwrap();
    world.advance_time(EXCHANGE_TIME);
    world.continue_kitty(EVE, KITTY);
    world.advance_time(EXCHANGE_TIME);
    assert_eq!(world.read_net(ANN, EVE), (60, true));
}

/// Bug 2314.
#[test]
fn two_pending_deposits_to_one_member_are_exchanged_and_entered_again() {
    let mut world = lose_quorum();
    for amount in [20, 30] {
        let request = Request::Deposit { account: world.users[BEN].key, amount };
        world.submit_request(ANN, KITTY, &format!("cash{amount}"), request);
    }
    assert_eq!(world.read_net(ANN, BEN), (50, true));
    world.advance_time(EXCHANGE_TIME);
    assert_eq!(world.read_net(BEN, BEN), (50, true));
    world.continue_kitty(ANN, KITTY);
    assert_eq!(world.read_debts(ANN, KITTY).carried_entries.len(), 2);
    world.set_partition(&[ANN, BEN], None);
    assert_eq!(world.wait_for_submission(ANN, KITTY, "cash30").state, SubmissionState::Applied);
    assert_eq!(world.read_net(ANN, BEN).0, 50);
}

/// Bug 2326.
#[test]
fn pending_entry_that_was_shown_survives_a_crash() {
    let mut world = lose_quorum();
    for count in 1..=6 {
        world.set_partition(&[BEN], Some(1));
        let request = Request::Transfer { payee: world.users[BEN].key, amount: 1, reference: String::new() };
        world.submit_request(ANN, KITTY, &format!("pay{count}"), request);
        let deadline = world.scheduler.get_time() + TIMEOUT;
        while world.read_net(BEN, BEN).0 < count {
            assert!(world.scheduler.get_time() < deadline);
            world.advance_time(Duration::from_millis(10));
        }
        world.set_partition(&[BEN], Some(2));
        world.restart_device(BEN);
        assert_eq!(world.read_net(BEN, BEN), (count, true));
    }
}

/// Bug 2321.
#[test]
fn expense_that_a_dissolution_has_ended_stays_listed() {
    let mut world = form_kitty(5);
    world.set_partition(&[CLEO], Some(1));
    world.submit_split(CLEO, KITTY, "firewood", 40, &[ANN, CLEO]);
    world.submit_request(ANN, KITTY, "close", Request::Dissolve {});
    world.advance_time(TIMEOUT);
    world.set_partition(&[CLEO], None);
    assert_eq!(world.wait_for_submission(CLEO, KITTY, "firewood").state, SubmissionState::Failed);
    let entries = world.read_debts(CLEO, KITTY).omitted_entries;
    let rows = Vec::from_iter(entries.iter().map(|entry| (entry.amount, entry.expected_rejection.as_deref())));
    assert_eq!(rows, [(Some(40), Some("dissolved"))]);
}

/// Ann records three expenses with Ben, of which he owes 60 in all.
fn exchange_three_expenses(world: &mut World) {
    for index in 0..3 {
        world.submit_split(ANN, KITTY, &format!("meal{index}"), 40, &[ANN, BEN]);
        world.advance_time(EXCHANGE_TIME);
    }
    assert_eq!(world.read_net(BEN, BEN), (-60, true));
}

/// Bug 2600. With three members, a renewal takes the nonce of the held entries.
#[test]
fn restored_author_signs_its_exchanged_expenses_again_and_a_repeated_id_adds_none() {
    for (member_count, is_repeated) in [(3, false), (4, false), (3, true), (4, true)] {
        let mut world = form_kitty(member_count);
        world.save_backup(ANN);
        world.submit_split(ANN, KITTY, "first", 2, &[ANN, CLEO]);
        world.advance_time(TIMEOUT);
        world.set_partition(&[ANN, BEN], Some(1));
        exchange_three_expenses(&mut world);
        world.restore_backup(ANN);
        world.advance_time(EXCHANGE_TIME);
        world.set_partition(&[ANN, BEN], None);
        let deadline = world.scheduler.get_time() + TIMEOUT;
        while is_repeated && !world.run_on_group(ANN, KITTY, Group::get_status).is_current {
            assert!(world.scheduler.get_time() < deadline);
            world.advance_time(Duration::from_millis(10));
        }
        if is_repeated {
            world.submit_split(ANN, KITTY, "meal2", 40, &[ANN, BEN]);
            assert_eq!(world.wait_for_submission(ANN, KITTY, "meal2").state, SubmissionState::Applied);
        }
        world.advance_time(TIMEOUT);
        assert_eq!(world.read_net(CLEO, BEN), (-60, false), "{member_count} members, is_repeated: {is_repeated}");
    }
}

/// Ann restores a backup without her three exchanged expenses, and leaves after `delay`. Returns Cleo's view of Ben.
fn leave_after_restore(member_count: usize, delay: Duration) -> (i64, bool) {
    let mut world = form_kitty(member_count);
    world.save_backup(ANN);
    world.submit_split(ANN, KITTY, "first", 2, &[ANN, CLEO]);
    world.advance_time(TIMEOUT);
    world.set_partition(&[ANN, BEN], Some(1));
    exchange_three_expenses(&mut world);
    world.restore_backup(ANN);
    world.advance_time(delay);
    world.run_on_group(ANN, KITTY, Group::leave);
    world.advance_time(delay);
    world.set_partition(&[ANN, BEN], None);
    world.advance_time(TIMEOUT);
    assert_eq!(world.run_on_group(ANN, KITTY, Group::get_status).phase, Phase::Left);
    world.read_net(CLEO, BEN)
}

/// Bug 2890.
#[test]
fn restored_author_signs_its_exchanged_expenses_again_before_it_leaves() {
    assert_eq!([3, 4, 7].map(|member_count| leave_after_restore(member_count, EXCHANGE_TIME)), [(-60, false); 3]);
}

/// Bug 2890.
#[test]
fn restored_author_that_leaves_at_once_keeps_the_expenses_that_a_neighbor_holds() {
    assert_eq!([3, 4, 7, 10].map(|member_count| leave_after_restore(member_count, Duration::ZERO)), [(-60, false); 4]);
}

/// Bug 2601.
#[test]
fn leaver_without_a_vote_passes_the_held_expenses_to_the_voters() {
    let mut world = form_kitty(6);
    for users in [&[ANN][..], &[ANN, BEN]] {
        world.set_partition(users, Some(1));
        world.submit_split(CLEO, KITTY, &format!("busy{}", users.len()), 2, &[CLEO, DEV]);
        world.advance_time(TIMEOUT);
    }
    assert_eq!(world.run_on_group(CLEO, KITTY, Group::get_status).voter_count, 4);
    exchange_three_expenses(&mut world);
    world.stop_device(world.users[ANN].device);
    world.run_on_group(BEN, KITTY, Group::leave);
    // Voters that are ordering answer no summary.
    world.submit_split(CLEO, KITTY, "busy", 2, &[CLEO, DEV]);
    world.wait_for_submission(CLEO, KITTY, "busy");
    world.set_partition(&[BEN], None);
    world.expect_within_timeout(|world| world.run_on_group(BEN, KITTY, Group::get_status).phase == Phase::Left);
    world.expect_within_timeout(|world| world.read_net(CLEO, BEN) == (-60, false));
}

/// The host has seen none of Ben's expenses, and `holder` completes its quorum. Returns the host's view of Ben.
fn dissolve_at_revival(member_count: usize, holder: UserId, delay_ms: u64) -> (i64, bool) {
    let mut world = form_kitty(member_count);
    let absent_count = (member_count - 1) / 3;
    let absent = Vec::from_iter([BEN].into_iter().chain(member_count + 1 - absent_count..member_count));
    world.set_partition(&[&absent[..], &[holder]].concat(), Some(1));
    for index in 0..4 {
        world.submit_split(BEN, KITTY, &format!("meal{index}"), 20, &[ANN, BEN]);
        world.advance_time(EXCHANGE_TIME);
    }
    absent.into_iter().for_each(|user| world.stop_device(world.users[user].device));
    world.submit_request(ANN, KITTY, "close", Request::Dissolve {});
    world.advance_time(Duration::from_millis(delay_ms));
    world.set_partition(&[holder], None);
    world.advance_time(TIMEOUT);
    world.read_net(ANN, BEN)
}

/// Bugs 2760 and 2830.
#[test]
fn dissolution_at_the_revival_follows_the_expenses_that_another_voter_holds() {
    for holder in [CLEO, DEV, EVE] {
        for delay_ms in (0..2000).step_by(400) {
            assert_eq!(dissolve_at_revival(5, holder, delay_ms), (40, false), "holder {holder}, {delay_ms} ms");
        }
    }
}

/// Bugs 2760 and 2830.
#[test]
fn dissolution_follows_the_expenses_that_another_of_ten_voters_holds() {
    for holder in CLEO..8 {
        for delay_ms in [0, 400, 5000] {
            assert_eq!(dissolve_at_revival(10, holder, delay_ms), (40, false), "holder {holder}, {delay_ms} ms");
        }
    }
}

/// Bug 2837. Ben goes as soon as Ann counts his expense, and the others then suspend both.
#[test]
fn expense_that_another_member_has_counted_outlasts_its_event() {
    let mut world = form_kitty(7);
    world.set_partition(&[ANN, BEN], Some(1));
    world.submit_split(BEN, KITTY, "dinner", 40, &[ANN, BEN]);
    let deadline = world.scheduler.get_time() + TIMEOUT;
    while world.read_net(ANN, BEN).0 == 0 {
        assert!(world.scheduler.get_time() < deadline);
        world.advance_time(Duration::from_millis(10));
    }
    world.stop_device(world.users[BEN].device);
    world.submit_split(CLEO, KITTY, "busy", 2, &[CLEO, DEV]);
    world.expect_within_timeout(|world| world.run_on_group(CLEO, KITTY, Group::get_status).voter_count == 5);
    revive_without_ben(&mut world);
    assert_eq!(world.read_net(CLEO, BEN), (20, false));
}

/// Bug 3220. Ben submits `payment_count` payments and then `expense_count` expenses at once, and goes before he detects the stall.
/// Returns his net position as Ann has counted it, and as it is final.
fn drop_events_of_burst(payment_count: usize, expense_count: usize, memo_length: usize) -> (i64, (i64, bool)) {
    let mut world = form_kitty(7);
    world.set_partition(&[ANN, BEN], Some(1));
    for index in 0..payment_count {
        let request = Request::Transfer { payee: world.users[ANN].key, amount: 1, reference: "x".repeat(memo_length) };
        world.submit_request(BEN, KITTY, &format!("pay{index}"), request);
    }
    for index in 0..expense_count {
        world.submit_split(BEN, KITTY, &format!("{index:x<memo_length$}"), 2, &[ANN, BEN]);
    }
    world.advance_time(Duration::from_millis(1500));
    world.stop_device(world.users[BEN].device);
    world.advance_time(Duration::from_secs(1));
    let (counted_net, _) = world.read_net(ANN, BEN);
    world.submit_split(CLEO, KITTY, "busy", 2, &[CLEO, DEV]);
    world.expect_within_timeout(|world| world.run_on_group(CLEO, KITTY, Group::get_status).voter_count == 5);
    revive_without_ben(&mut world);
    (counted_net, world.read_net(CLEO, BEN))
}

/// Bug 3220.
#[test]
fn counted_expenses_that_exceed_one_run_outlast_their_events() {
    for (payment_count, expense_count, memo_length) in [(0, 30, 40), (0, 80, 4), (30, 1, 40)] {
        let expected_net = expense_count as i64 - payment_count as i64;
        let nets = drop_events_of_burst(payment_count, expense_count, memo_length);
        assert_eq!(nets, (expected_net, (expected_net, false)), "{payment_count} payments, {expense_count} expenses");
    }
}

/// Bug 2760. The quorum needs no event of Cleo, who holds Ben's expenses and has lost her vote.
#[test]
fn dissolution_follows_the_expenses_that_a_neighbor_outside_the_quorum_holds() {
    for member_count in [7, 10] {
        let mut world = form_kitty(member_count);
        world.set_partition(&[BEN, CLEO], Some(1));
        for index in 0..12 {
            world.submit_split(BEN, KITTY, &format!("meal{index}"), 2, &[ANN, BEN]);
            world.advance_time(Duration::from_secs(5));
        }
        world.submit_split(DEV, KITTY, "busy", 2, &[DEV, EVE]);
        world.advance_time(TIMEOUT);
        assert_eq!(world.read_net(CLEO, BEN).0, 12);
        world.stop_device(world.users[BEN].device);
        world.set_partition(&[CLEO], None);
        world.submit_request(ANN, KITTY, "close", Request::Dissolve {});
        world.advance_time(TIMEOUT);
        assert_eq!(world.run_on_group(ANN, KITTY, Group::get_status).phase, Phase::Dissolved);
        assert_eq!(world.read_net(ANN, BEN), (12, false), "{member_count} members");
    }
}

/// Bug 3221. Eve reads her debts while Ben's expenses are unordered, before and after her `Leave`.
#[test]
fn reading_debts_neither_delays_a_leave_nor_undoes_it() {
    for (interval_ms, is_reading) in [(5, false), (20, false), (5, true), (20, true), (50, true)] {
        let mut world = form_kitty(5);
        let mut step_count = 0;
        while world.run_on_group(EVE, KITTY, Group::get_status).phase != Phase::Left {
            assert!(step_count * interval_ms < 10_000, "Eve has not left, with an expense every {interval_ms} ms");
            let author = [BEN, CLEO, DEV][step_count as usize % 3];
            world.submit_split(author, KITTY, &format!("meal{step_count}"), 2, &[ANN, author]);
            if step_count == 20 {
                world.run_on_group(EVE, KITTY, Group::leave);
            }
            world.advance_time(Duration::from_millis(interval_ms));
            if is_reading {
                world.read_debts(EVE, KITTY);
            }
            step_count += 1;
        }
        world.set_partition(&[EVE], Some(1));
        world.read_debts(EVE, KITTY);
        world.advance_time(EXCHANGE_TIME);
        world.stop_device(world.users[EVE].device);
        world.start_device(world.users[EVE].device, None);
        world.advance_time(EXCHANGE_TIME);
        assert_eq!(world.run_on_group(EVE, KITTY, Group::get_status).phase, Phase::Left, "{interval_ms} ms");
    }
}

/// Without a quorum, Ann restores a backup beside Ben, who holds three of her expenses, and records a fourth.
fn add_expense_after_restore_in_stall() -> World {
    let mut world = form_kitty(7);
    world.save_backup(ANN);
    world.set_partition(&[ANN, BEN], Some(1));
    exchange_three_expenses(&mut world);
    world.restore_backup(ANN);
    world.advance_time(EXCHANGE_TIME);
    world.submit_split(ANN, KITTY, "new", 40, &[ANN, BEN]);
    world.advance_time(EXCHANGE_TIME);
    world
}

/// Bug 3223.
#[test]
fn restored_author_counts_its_held_expenses_during_a_stall() {
    let mut world = add_expense_after_restore_in_stall();
    assert_eq!(world.read_net(ANN, BEN), (-80, true));
    world.set_partition(&[ANN, BEN], None);
    world.advance_time(TIMEOUT);
    assert_eq!(world.read_net(CLEO, BEN), (-80, false));
}

/// Bug 3223.
#[test]
fn restored_author_passes_a_new_expense_to_the_holder_of_its_earlier_ones() {
    assert_eq!(add_expense_after_restore_in_stall().read_net(BEN, BEN), (-80, true));
}

/// Bug 2833.
#[test]
fn payment_that_another_pending_one_funds_counts_and_an_unfunded_one_is_reported() {
    let mut world = lose_quorum();
    let limit = world.run_on_group(ANN, KITTY, Group::get_status).settings.credit_limit;
    let submit_payment = |world: &World, payer, payee: usize, amount: u64| {
        let request = Request::Transfer { payee: world.users[payee].key, amount, reference: String::new() };
        world.submit_request(payer, KITTY, "rent", request);
    };
    submit_payment(&world, ANN, CLEO, limit + 20);
    world.advance_time(EXCHANGE_TIME);
    assert_eq!(world.try_continue(ANN, KITTY), Err("entries_not_entered"));
    submit_payment(&world, BEN, ANN, 30);
    world.advance_time(EXCHANGE_TIME);
    assert_eq!(world.try_continue(ANN, KITTY), Ok(()));
    assert_eq!(world.read_debts(ANN, KITTY).carried_entries.len(), 1);
}

/// Bug 2921.
#[test]
fn payment_counts_although_its_funder_has_an_earlier_invalid_one() {
    for (funder, payer) in [(BEN, ANN), (ANN, BEN)] {
        let mut world = lose_quorum();
        let limit = world.run_on_group(ANN, KITTY, Group::get_status).settings.credit_limit;
        let payments =
            [(funder, CLEO, limit + 500), (funder, payer, 30), (payer, CLEO, limit + 20), (payer, funder, 1)];
        for (index, (sender, payee, amount)) in payments.into_iter().enumerate() {
            let request = Request::Transfer { payee: world.users[payee].key, amount, reference: String::new() };
            world.submit_request(sender, KITTY, &format!("pay{index}"), request);
            world.advance_time(EXCHANGE_TIME);
        }
        assert_eq!([ANN, BEN].map(|reader| world.read_net(reader, CLEO)), [(limit as i64 + 20, true); 2]);
        assert_eq!(world.try_continue(payer, KITTY), Ok(()));
    }
}
