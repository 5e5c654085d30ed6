//! A sum is final only if it holds every group that its inputs name.

use std::time::Duration;

use huddle_engine::{DebtReport, DebtsView, Guest, Participant, Phase, Request, SubmissionState};
use huddle_ledger::{Proof, verify_proof_file};
use huddle_node::Group;
use huddle_types::DirectVerifier;

use super::{ANN, BEN, CLEO, DEV, KITTY, cancel_expense, form_kitty};
use crate::actions::membership::join_group_as;
use crate::scenarios::TIMEOUT;
use crate::world::{GroupIndex, UserId, World};

const EVERYBODY: [UserId; 4] = [ANN, BEN, CLEO, DEV];

/// Ann pays 400 for four. Then she and Ben lose the other two.
fn lose_quorum_after_split() -> World {
    let mut world = form_kitty(4);
    world.submit_split(ANN, KITTY, "dinner", 400, &EVERYBODY);
    world.advance_time(TIMEOUT);
    world.set_partition(&[ANN, BEN], Some(1));
    world
}

impl World {
    /// Ann continues the kitty, and Ben joins and enters his pending entries again.
    fn continue_with_ben(&mut self) -> GroupIndex {
        let continuation = self.continue_kitty(ANN, KITTY);
        join_group_as(self, BEN, continuation).unwrap();
        self.advance_time(TIMEOUT);
        assert_eq!(self.continue_kitty(BEN, KITTY), continuation);
        continuation
    }

    fn reunite_members(&mut self) {
        self.set_partition(&EVERYBODY, None);
        self.advance_time(TIMEOUT);
    }

    fn dissolve_kitty(&mut self, group: GroupIndex) {
        self.submit_request(ANN, group, "close", Request::Dissolve {});
        self.advance_time(TIMEOUT);
        assert_eq!(self.run_on_group(ANN, group, Group::get_status).phase, Phase::Dissolved);
    }

    /// Sums the statements that each user exports of its group.
    pub(super) fn sum_statements(&self, exports: &[(UserId, GroupIndex)]) -> DebtsView {
        let read_report = |&(user, group): &(UserId, GroupIndex)| {
            let view =
                self.run_on_node(user, |node| node.export_statement(&node.get_group(self.groups[group].id)?, None));
            match verify_proof_file(view.file.as_bytes(), None, &DirectVerifier).unwrap() {
                Proof::Statement(statement) => DebtReport::from_statement(&statement),
                other => panic!("expected a statement, got {other}"),
            }
        };
        DebtsView::sum_groups(&Vec::from_iter(exports.iter().map(read_report)), None)
    }

    pub(super) fn try_continue(&mut self, user: UserId, group: GroupIndex) -> Result<(), &'static str> {
        let group_id = self.groups[group].id;
        let result = self.call_node(self.users[user].device, "continue", "", |node| {
            node.continue_group(&node.get_group(group_id)?).map(drop)
        });
        result.unwrap().map_err(|error| error.get_code())
    }
}

/// Bug 2305.
#[test]
fn decline_reaches_the_earlier_group_past_a_pending_dissolution_or_leave() {
    for is_leave in [false, true] {
        let mut world = lose_quorum_after_split();
        match is_leave {
            true => world.run_on_group(BEN, KITTY, Group::leave),
            false => world.submit_request(ANN, KITTY, "close", Request::Dissolve {}),
        }
        world.advance_time(TIMEOUT);
        let continuation = world.continue_with_ben();
        cancel_expense(&mut world, BEN, continuation);
        world.reunite_members();
        assert_eq!(world.read_net(CLEO, BEN), (0, true), "is_leave: {is_leave}");
    }
}

/// Bugs 2306, 2307 and 2309.
#[test]
fn sum_of_closed_groups_is_final_exactly_if_it_has_both() {
    let mut world = lose_quorum_after_split();
    let payment = Request::Transfer { payee: world.users[ANN].key, amount: 7, reference: String::new() };
    world.submit_request(BEN, KITTY, "taxi", payment);
    let continuation = world.continue_with_ben();
    world.submit_split(BEN, continuation, "fuel", 900, &[ANN, BEN]);
    world.advance_time(TIMEOUT);
    world.dissolve_kitty(continuation);
    world.reunite_members();
    world.dissolve_kitty(KITTY);
    assert_eq!(world.read_net(CLEO, BEN), (-107, true));
    assert!(world.sum_statements(&[(CLEO, KITTY)]).is_provisional);
    assert_eq!(world.read_net(BEN, BEN), (343, false));
    let view = world.sum_statements(&[(CLEO, KITTY), (BEN, continuation)]);
    assert_eq!((view.is_provisional, view.payments), (false, world.read_debts(BEN, KITTY).payments));
    world.run_on_node(BEN, |node| node.delete_last_copy(world.groups[continuation].id));
    assert_eq!(world.read_net(BEN, BEN), (-107, true));
}

/// Bug 2307. The earlier group closes before it can learn of the continuation.
#[test]
fn device_remembers_a_deleted_continuation_that_no_ledger_names() {
    let mut world = form_kitty(5);
    world.set_partition(&[BEN], Some(1));
    let continuation = world.continue_kitty(BEN, KITTY);
    world.dissolve_kitty(KITTY);
    world.submit_request(BEN, continuation, "close", Request::Dissolve {});
    world.reunite_members();
    assert_eq!(world.read_net(BEN, BEN), (0, false));
    world.run_on_node(BEN, |node| node.delete_last_copy(world.groups[continuation].id));
    world.restart_device(BEN);
    world.advance_time(TIMEOUT);
    assert_eq!(world.read_net(BEN, BEN), (0, true));
}

/// Bug 2308.
#[test]
fn member_who_has_heard_of_a_continuation_founds_no_second_one() {
    let mut world = lose_quorum_after_split();
    world.continue_kitty(ANN, KITTY);
    world.advance_time(TIMEOUT);
    assert_eq!(world.try_continue(BEN, KITTY), Err("already_continued"));
}

/// Bugs 2308 and 2834.
#[test]
fn expenses_and_declines_of_an_unshared_continuation_follow_their_author() {
    for is_later_generation in [false, true] {
        let mut world = lose_quorum_after_split();
        world.set_partition(&[BEN], Some(2));
        let (mut shared, unshared) = (world.continue_kitty(ANN, KITTY), world.continue_kitty(BEN, KITTY));
        if is_later_generation {
            shared = world.continue_kitty(ANN, shared);
        }
        cancel_expense(&mut world, BEN, unshared);
        let participants = vec![Participant { account: world.users[BEN].key, weight: 1 }];
        let guests = vec![Guest { name: "Gus".to_owned(), weight: 1 }];
        let request = Request::SplitWithGuests { total: 12, participants, guests, reference: String::new() };
        world.submit_request(BEN, unshared, "taxi", request);
        world.set_partition(&[BEN], Some(1));
        join_group_as(&mut world, BEN, shared).unwrap();
        world.advance_time(TIMEOUT);
        assert_eq!(world.continue_kitty(BEN, KITTY), shared);
        world.advance_time(TIMEOUT);
        assert_eq!([ANN, BEN].map(|reader| world.read_net(reader, BEN)), [(6, true); 2]);
    }
}

/// Bugs 2310 and 2311.
#[test]
fn continue_tries_every_entry_and_fails_if_one_is_not_entered() {
    let guests = Vec::from_iter((0..15).map(|index| Guest { name: format!("Guest {index}"), weight: 1 }));
    for (has_large_expense, payment_count, expected_count) in [(true, 1, 1), (false, 260, 256)] {
        let mut world = lose_quorum_after_split();
        if has_large_expense {
            let participants = vec![Participant { account: world.users[BEN].key, weight: 1 }];
            let request = Request::SplitWithGuests {
                total: 160,
                participants,
                guests: guests.clone(),
                reference: "party".into(),
            };
            world.submit_request(ANN, KITTY, "party", request);
        }
        for index in 0..payment_count {
            let request = Request::Transfer { payee: world.users[BEN].key, amount: 1, reference: String::new() };
            world.submit_request(ANN, KITTY, &format!("pay{index}"), request);
            world.advance_time(Duration::from_millis(200));
        }
        for _ in 0..2 {
            assert_eq!(world.try_continue(ANN, KITTY), Err("entries_not_entered"));
            assert_eq!(world.read_debts(ANN, KITTY).carried_entries.len(), expected_count);
        }
    }
}

/// Bug 2318.
#[test]
fn closed_continuation_is_continued_only_by_naming_it() {
    let mut world = lose_quorum_after_split();
    let first = world.continue_kitty(ANN, KITTY);
    let second = world.continue_kitty(ANN, first);
    world.dissolve_kitty(second);
    assert_eq!(world.try_continue(ANN, KITTY), Err("already_continued"));
    let third = world.continue_kitty(ANN, second);
    assert_eq!(world.continue_kitty(ANN, KITTY), third);
    world.submit_request(ANN, third, "cash", Request::Deposit { account: world.users[ANN].key, amount: 1 });
    assert_eq!(world.wait_for_submission(ANN, third, "cash").state, SubmissionState::Applied);
}

/// Its closing statement is final, and cannot name a continuation.
#[test]
fn kitty_whose_groups_are_all_closed_is_not_continued() {
    let mut world = form_kitty(2);
    world.dissolve_kitty(KITTY);
    assert_eq!(world.try_continue(ANN, KITTY), Err("dissolved"));
}

/// Bug 2315.
#[test]
fn statement_of_another_kitty_does_not_stand_in_for_the_first_group() {
    let mut world = lose_quorum_after_split();
    let continuation = world.continue_kitty(ANN, KITTY);
    world.dissolve_kitty(continuation);
    crate::setup::add_kitty(&mut world, &[ANN]);
    let other = world.groups.len() - 1;
    world.dissolve_kitty(other);
    let view = world.sum_statements(&[(ANN, other), (ANN, continuation)]);
    assert!(view.is_provisional && view.lacks_earlier_group);
}

/// Ann and Ben leave, continue and withdraw Ben's pending expense. Returns Cleo's view of Ben after the revival.
fn leave_before_continuation(mut world: World) -> (i64, bool) {
    world.set_partition(&[ANN, BEN], Some(1));
    world.submit_split(BEN, KITTY, "lunch", 40, &[BEN, CLEO]);
    [ANN, BEN].into_iter().for_each(|user| world.run_on_group(user, KITTY, Group::leave));
    world.advance_time(TIMEOUT);
    let continuation = world.continue_with_ben();
    let mut expenses = world.read_debts(BEN, continuation).expenses.into_iter();
    let withdrawal = expenses.find(|expense| expense.reference == "lunch").unwrap().cancel_request.unwrap();
    world.submit_request(BEN, continuation, "cancel", withdrawal);
    world.advance_time(TIMEOUT);
    world.set_partition(&[ANN, BEN], None);
    world.advance_time(TIMEOUT);
    world.read_net(CLEO, BEN)
}

/// Bugs 2831 and 2836.
#[test]
fn link_and_withdrawal_pass_the_pending_leaves_of_all_who_continue() {
    assert_eq!([4, 5].map(form_kitty).map(leave_before_continuation), [(0, true); 2]);
}

/// Bugs 2831 and 2836.
#[test]
fn link_passes_the_pending_leaves_in_a_kitty_of_three() {
    assert_eq!(leave_before_continuation(form_kitty(3)), (0, true));
}

/// Bugs 2831 and 2836.
#[test]
fn link_passes_the_pending_leaves_of_members_without_a_vote() {
    let mut world = form_kitty(7);
    world.set_partition(&[ANN, BEN], Some(1));
    world.submit_split(CLEO, KITTY, "busy", 2, &[CLEO, DEV]);
    world.expect_within_timeout(|world| world.run_on_group(CLEO, KITTY, Group::get_status).voter_count == 5);
    // Ann and Ben fetch the roster, and are cut off before they have asked for a vote.
    for user in [ANN, BEN] {
        world.set_partition(&[user], None);
        let deadline = world.scheduler.get_time() + TIMEOUT;
        while world.run_on_group(user, KITTY, Group::get_status).phase == Phase::Voting {
            assert!(world.scheduler.get_time() < deadline);
            world.advance_time(Duration::from_millis(1));
        }
        world.set_partition(&[user], Some(1));
        world.advance_time(TIMEOUT);
    }
    assert_eq!(world.run_on_group(CLEO, KITTY, Group::get_status).voter_count, 5);
    assert_eq!(leave_before_continuation(world), (0, true));
}

/// Bug 2834.
#[test]
fn shared_continuation_supersedes_an_unshared_one_of_a_later_generation() {
    let mut world = lose_quorum_after_split();
    world.set_partition(&[BEN], Some(2));
    let (shared, first) = (world.continue_kitty(ANN, KITTY), world.continue_kitty(BEN, KITTY));
    let second = world.continue_kitty(BEN, first);
    let participants = vec![Participant { account: world.users[BEN].key, weight: 1 }];
    let guests = vec![Guest { name: "Gus".to_owned(), weight: 1 }];
    world.submit_request(
        BEN,
        second,
        "taxi",
        Request::SplitWithGuests { total: 12, participants, guests, reference: String::new() },
    );
    world.set_partition(&[BEN], Some(1));
    join_group_as(&mut world, BEN, shared).unwrap();
    world.advance_time(TIMEOUT);
    world.restart_device(BEN);
    assert_eq!(world.continue_kitty(BEN, KITTY), shared);
    world.advance_time(TIMEOUT);
    assert_eq!([ANN, BEN].map(|reader| world.read_net(reader, BEN)), [(-94, true); 2]);
    // A group that he founds after the join supersedes the shared one.
    let third = world.continue_kitty(BEN, shared);
    join_group_as(&mut world, BEN, shared);
    assert!(third != second && world.continue_kitty(BEN, KITTY) == third);
}

/// Bug 3362. Ben learns of the dissolution from a checkpoint, and with `is_cut_off` cannot fetch the records before it.
#[test]
fn closing_statement_of_a_leaver_waits_for_the_end_of_the_log_while_a_member_serves_it() {
    for is_cut_off in [false, true] {
        let mut world = lose_quorum_after_split();
        let payment = Request::Transfer { payee: world.users[ANN].key, amount: 7, reference: String::new() };
        world.submit_request(BEN, KITTY, "taxi", payment.clone());
        let continuation = world.continue_with_ben();
        world.dissolve_kitty(continuation);
        world.reunite_members();
        world.run_on_group(BEN, KITTY, Group::leave);
        world.advance_time(TIMEOUT);
        world.submit_request(DEV, KITTY, "later", payment);
        world.advance_time(TIMEOUT);
        world.dissolve_kitty(KITTY);
        world.run_on_group(BEN, KITTY, Group::wake);
        world.step_until(|world| world.run_on_group(BEN, KITTY, Group::get_status).phase == Phase::Dissolved);
        world.set_partition(&[BEN], is_cut_off.then_some(1));
        let export_statement =
            |node: &huddle_node::Node| node.export_statement(&node.get_group(world.groups[KITTY].id)?, None);
        let result = world.query_node(world.users[BEN].device, export_statement).unwrap();
        assert_eq!(result.map(drop).map_err(|error| error.get_code()), Err("log_unavailable"));
        world.advance_time(Duration::from_secs(20));
        assert_eq!(world.sum_statements(&[(BEN, KITTY), (BEN, continuation)]).is_provisional, is_cut_off);
    }
}

/// Bug 3467. Ann sums two groups, and lacks the one in which Ben has declined.
#[test]
fn repeated_decline_is_listed_unless_the_sum_has_its_original() {
    let mut world = lose_quorum_after_split();
    world.set_partition(&[BEN], Some(2));
    world.continue_kitty(ANN, KITTY);
    let continuation = world.continue_kitty(BEN, KITTY);
    cancel_expense(&mut world, BEN, continuation);
    world.set_partition(&[BEN], Some(1));
    world.advance_time(TIMEOUT);
    let entry_counts = [ANN, BEN].map(|reader| world.read_debts(reader, KITTY).provisional_entries.len());
    assert_eq!((world.read_net(ANN, BEN), entry_counts), ((0, true), [1, 0]));
}
