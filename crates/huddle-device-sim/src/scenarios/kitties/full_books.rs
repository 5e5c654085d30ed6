//! A link that the ledger rejects, because its sender has no room for it, still keeps a sum without its group provisional.

use std::time::Duration;

use huddle_engine::{DebtReport, DebtsView, Engine, Phase, Request};
use huddle_ledger::{GroupDebts, Proof, VerifiedStatement, verify_proof_file};
use huddle_node::Group;
use huddle_types::{DirectVerifier, GroupId};

use super::pending_entries::EXCHANGE_TIME;
use super::{ANN, BEN, CLEO, DEV, KITTY, form_kitty};
use crate::scenarios::TIMEOUT;
use crate::world::{UserId, World};

const MAX_EXPENSE_COUNT: usize = 256;

/// Returns a kitty in which each of `authors` has the maximum number of open expenses. Dev is stopped.
fn form_full_kitty(member_count: usize, authors: &[UserId]) -> World {
    let mut world = form_kitty(member_count);
    world.stop_device(world.users[DEV].device);
    for index in 0..MAX_EXPENSE_COUNT {
        authors.iter().for_each(|&author| world.submit_split(author, KITTY, &format!("meal{index}"), 1, &[DEV]));
        world.advance_time(Duration::from_millis(100));
    }
    world.advance_time(TIMEOUT);
    world
}

fn list_missing_ids(view: &DebtsView) -> Vec<GroupId> {
    view.missing_groups.iter().map(|group| group.group_id).collect()
}

impl World {
    /// Returns the statement of `user` without a `log_suffix`, as release 0.5.0 exports it, and the one that its node exports.
    fn export_statement_pair(&self, user: UserId) -> [VerifiedStatement; 2] {
        let views = [
            self.run_on_group(user, KITTY, |group| group.update(Engine::export_statement)),
            self.run_on_node(user, |node| node.export_statement(&node.get_group(self.groups[KITTY].id)?, None)),
        ];
        views.map(|view| match verify_proof_file(view.file.as_bytes(), None, &DirectVerifier).unwrap() {
            Proof::Statement(statement) => *statement,
            other => panic!("expected a statement, got {other}"),
        })
    }

    fn dissolve_full_kitty(&mut self) {
        self.submit_request(ANN, KITTY, "close", Request::Dissolve {});
        self.advance_time(TIMEOUT);
        assert_eq!(self.run_on_group(ANN, KITTY, Group::get_status).phase, Phase::Dissolved);
    }

    /// Ben continues the kitty, and enough payments follow his link for a checkpoint. Returns the continuation's id.
    fn continue_before_checkpoint(&mut self) -> GroupId {
        let continuation = self.continue_kitty(BEN, KITTY);
        for index in 0..100 {
            let request = Request::Transfer { payee: self.users[ANN].key, amount: 1, reference: String::new() };
            self.submit_request(CLEO, KITTY, &format!("busy{index}"), request);
            self.advance_time(Duration::from_secs(1));
        }
        self.groups[continuation].id
    }
}

/// Bug 3561.
#[test]
fn statement_names_a_continuation_for_whose_link_no_member_has_room() {
    let mut world = form_full_kitty(4, &[ANN, BEN, CLEO]);
    let continuation_id = world.continue_before_checkpoint();
    world.dissolve_full_kitty();
    let view = world.sum_statements(&[(CLEO, KITTY)]);
    assert_eq!((view.is_provisional, list_missing_ids(&view)), (true, vec![continuation_id]));
}

/// Bug 3561.
#[test]
fn member_that_skips_a_rejected_link_by_a_checkpoint_never_has_a_final_sum() {
    for is_dissolved in [false, true] {
        let mut world = form_full_kitty(4, &[ANN, BEN, CLEO]);
        let continuation_id = world.continue_before_checkpoint();
        if is_dissolved {
            world.dissolve_full_kitty();
        }
        world.start_device(world.users[DEV].device, None);
        world.step_until(|world| {
            let view = world.read_debts(DEV, KITTY);
            assert!(view.is_provisional, "is_dissolved: {is_dissolved}");
            list_missing_ids(&view) == [continuation_id]
        });
        world.advance_time(EXCHANGE_TIME);
        world.restart_device(DEV);
        world.advance_time(TIMEOUT);
        for view in [world.read_debts(DEV, KITTY), world.sum_statements(&[(DEV, KITTY)])] {
            assert_eq!((view.is_provisional, list_missing_ids(&view)), (true, vec![continuation_id]));
        }
    }
}

/// Bug 3561. Only Cleo holds Ben's link, which his restored store displaces.
#[test]
fn holder_without_room_has_a_displaced_link_ordered() {
    let mut world = form_full_kitty(8, &[CLEO]);
    let (old_device, new_device) = (world.users[BEN].device, world.add_device(BEN));
    world.save_backup(BEN);
    world.set_partition(&[BEN, CLEO], Some(1));
    (0..8).for_each(|index| world.submit_transfer(BEN, &format!("pay{index}"), ANN, 1));
    let continuation = world.continue_kitty(BEN, KITTY);
    world.advance_time(EXCHANGE_TIME);
    [BEN, CLEO].into_iter().for_each(|user| world.stop_device(world.users[user].device));
    // The state directory of another device does not know of the continuation.
    crate::disk::restore_backup(&world.devices[old_device].directory, &world.devices[new_device].directory);
    world.users[BEN].device = new_device;
    world.set_partition(&[BEN], None);
    world.start_device(new_device, None);
    world.advance_time(TIMEOUT);
    world.set_partition(&[CLEO], None);
    world.start_device(world.users[CLEO].device, None);
    world.advance_time(TIMEOUT);
    assert_eq!(list_missing_ids(&world.read_debts(ANN, KITTY)), [world.groups[continuation].id]);
}

/// Bug 3640. Only Dev has room for a link.
#[test]
fn member_with_room_signs_a_rejected_link_that_it_has_skipped() {
    let mut world = form_full_kitty(4, &[ANN, BEN, CLEO]);
    let continuation_id = world.continue_before_checkpoint();
    world.start_device(world.users[DEV].device, None);
    world.advance_time(TIMEOUT);
    let view = world.sum_statements(&[(ANN, KITTY)]);
    assert_eq!(list_missing_ids(&view), [continuation_id]);
    assert_eq!(view.missing_groups[0].named_by.as_ref().unwrap().key, Some(world.users[DEV].key));
}

#[test]
fn sum_of_a_full_book_without_a_link_is_final_only_with_the_whole_log() {
    let mut world = form_full_kitty(4, &[BEN]);
    world.dissolve_full_kitty();
    world.start_device(world.users[DEV].device, None);
    world.advance_time(TIMEOUT);
    for reader in [ANN, DEV] {
        let views = [world.read_debts(reader, KITTY), world.sum_statements(&[(reader, KITTY)])];
        assert_eq!(views.map(|view| view.is_provisional), [false; 2]);
    }
    let [without_log, _] = world.export_statement_pair(ANN);
    assert!(DebtsView::sum_groups(&[DebtReport::from_statement(&without_log)], None).is_provisional);
}

/// Bugs 3822 and 3823.
#[test]
fn statements_of_one_group_have_the_links_of_each_in_any_order() {
    for is_continued in [false, true] {
        let mut world = form_full_kitty(4, &[ANN, BEN, CLEO]);
        let expected_ids = Vec::from_iter(is_continued.then(|| world.continue_before_checkpoint()));
        world.dissolve_full_kitty();
        let statements = world.export_statement_pair(CLEO);
        let [without_log, with_log] = statements.each_ref().map(GroupDebts::from_statement);
        assert!(with_log.covers_links(&without_log) && !without_log.covers_links(&with_log));
        for order in [[0, 1], [1, 0]] {
            let view = DebtsView::sum_groups(&order.map(|index| DebtReport::from_statement(&statements[index])), None);
            assert_eq!((view.is_provisional, list_missing_ids(&view)), (is_continued, expected_ids.clone()));
        }
    }
}

/// Bug 3825.
#[test]
fn sum_of_a_full_book_stays_final_after_its_log_is_discarded() {
    let mut world = form_full_kitty(4, &[BEN]);
    world.dissolve_full_kitty();
    world.run_on_group(CLEO, KITTY, |group| group.update(|engine, _| engine.discard_foreign_entries()));
    world.restart_device(CLEO);
    world.advance_time(EXCHANGE_TIME);
    assert!(!world.read_debts(CLEO, KITTY).is_provisional);
}
