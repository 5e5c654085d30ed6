//! `settle` pays each vendor its true sales and leaves each customer the rest, or exits with 3. `reissue` likewise finds
//! the true remainder, or refuses. Both refuse only for [missing evidence](super::missing_evidence).
//!
//! Even with that status, `settle` pays each sale whose receipt it has, unless it withholds the stall. If the files hold every
//! payment, it pays each vendor its true sales.
//!
//! No settlement can notice a stall that none of the devices which hand in a vendor's statement has heard of.

use std::collections::{BTreeMap, BTreeSet};

use huddle_engine::{EntryView, SubmissionState};
use huddle_ledger::{Proof, VerifiedSaleReceipt, VerifiedStatement, verify_proof_file};
use huddle_node::Node;
use huddle_settlement::{Settlement, Terms, Vendor, WithheldGroup, WithholdingReason, compute_remainder, settle};
use huddle_types::{PublicKey, SaleResult};
use rand::RngExt;

use super::missing_evidence::FileLengths;
use super::tickets::{sum_issued_value, sum_sales, sum_top_up_balances, sum_top_ups};
use super::{accusations, final_payout, payouts};
use crate::actions::stalls::export_statement;
use crate::history::{History, Submission};
use crate::world::{GroupIndex, UserId, World};

const ORACLE: &str = "settlement";

/// What the operator has collected.
#[derive(Default)]
struct Collection {
    /// They include `receipts`.
    statements: Vec<VerifiedStatement>,
    /// Those of the customers without a ledger.
    receipts: Vec<VerifiedSaleReceipt>,
    /// The stalls that the statements must account for, besides their own.
    known_stalls: BTreeSet<GroupIndex>,
}

impl Collection {
    fn add_file(&mut self, world: &mut World, file: &str) {
        match verify_proof_file(file.as_bytes(), None, &*world.verifier) {
            Ok(Proof::Statement(statement)) => self.statements.push(*statement),
            result => world.report_violation(ORACLE, format_args!("a statement does not verify: {:?}", result.err())),
        }
    }

    fn add_collection(&mut self, other: &Self) {
        self.statements.extend_from_slice(&other.statements);
        self.receipts.extend_from_slice(&other.receipts);
        self.known_stalls.extend(&other.known_stalls);
    }
}

fn collect_files(world: &mut World, user: UserId) -> Collection {
    let (device, mut collection) = (world.users[user].device, Collection::default());
    let evidence = world.query_node(device, Node::list_ticket_evidence).and_then(Result::ok);
    evidence.unwrap_or_default().values().for_each(|file| collection.add_file(world, file));
    let is_returned_only = world.rng.random_bool(0.3);
    let receipts = world.query_node(device, |node| node.list_sale_receipts(is_returned_only)).and_then(Result::ok);
    for receipt in receipts.unwrap_or_default() {
        match VerifiedSaleReceipt::verify(receipt, &*world.verifier) {
            Ok(receipt) => collection.receipts.push(receipt),
            Err(error) => world.report_violation(ORACLE, format_args!("a receipt does not verify: {error}")),
        }
    }
    collection.statements.extend(collection.receipts.iter().cloned().map(VerifiedSaleReceipt::into_statement));
    for (group, _) in world.list_statuses(device).into_iter().filter(|(_, status)| !status.is_visit) {
        let vendor = world.groups[group].vendor;
        let Some(file) = vendor.and_then(|_| export_statement(world, device, group)) else { continue };
        collection.add_file(world, &file);
        let is_known = |&each: &GroupIndex| {
            world.groups[each].vendor == vendor && world.groups[each].member_devices.contains(&device)
        };
        collection.known_stalls.extend((0..world.groups.len()).filter(is_known));
    }
    collection
}

/// Settles the saved statements with the files of all users, of the staff alone, and of a random subset of the users.
pub fn check_settlements(world: &mut World) {
    if world.vendors.is_empty() {
        return;
    }
    let users = 0..world.users.len();
    let collections = Vec::from_iter(users.clone().map(|user| collect_files(world, user)));
    let mut saved = Collection::default();
    world.history.saved_statements.clone().iter().for_each(|file| saved.add_file(world, file));
    let files: Vec<_> =
        collections.iter().chain([&saved]).flat_map(|collection| collection.statements.clone()).collect();
    let selections = [
        Vec::from_iter(users.clone()),
        Vec::from_iter(users.clone().filter(|&user| world.users[user].vendor.is_some())),
        Vec::from_iter(users.filter(|_| world.rng.random_bool(0.6))),
    ];
    for users in selections {
        let mut collection = Collection::default();
        users.iter().for_each(|&user| collection.add_collection(&collections[user]));
        let healed_count = collection.statements.len();
        collection.add_collection(&saved);
        let lengths = FileLengths::new(world, &collection.statements, &collection.statements[..healed_count]);
        world.trace(format_args!("settling the files of users {users:?}"));
        check_collection(world, collection, &lengths);
    }
    payouts::check_batches(world, files.clone());
    final_payout::check_final_batch(world, files);
}

pub fn build_terms(world: &World) -> Terms {
    let tickets = world.users.iter().flat_map(|user| &user.tickets);
    Terms {
        issuer: Some(world.issuer.get_public_key()),
        vendors: world
            .vendors
            .iter()
            .map(|vendor| Vendor { key: vendor.get_key(), name: vendor.name.clone() })
            .collect(),
        issued_tickets: BTreeMap::from_iter(tickets.map(|(bearer, _)| (bearer.ticket.key, bearer.ticket.clone())))
            .into_values()
            .collect(),
        issued_top_ups: world.history.top_ups.iter().map(|(.., top_up)| top_up.clone()).collect(),
        ..Terms::default()
    }
}

fn check_collection(world: &mut World, collection: Collection, lengths: &FileLengths) {
    let (Collection { statements, receipts, mut known_stalls }, log_lengths) = (collection, &lengths.all);
    known_stalls.extend(log_lengths.keys());
    let settlement = settle(statements.clone(), &build_terms(world));
    let is_complete = settlement.is_complete();
    world.trace(format_args!(
        "  log lengths by stall {log_lengths:?}, known stalls {known_stalls:?}, is_complete {is_complete}"
    ));
    check_honesty(world, &settlement);
    if let Some(reason) =
        settlement.list_incomplete_reasons().iter().find(|each| !lengths.justifies_reason(world, each))
    {
        world.report_violation(ORACLE, format_args!("the files refute: {reason}"));
    }
    // A stall's file may hold final entries that no device has shown.
    if log_lengths.iter().any(|(&group, &length)| may_hold_unshown_payment(&world.history, group, length)) {
        return world.count("checked.settlement.unshown_entries");
    }
    check_remainders(world, &settlement, &statements, &known_stalls, lengths);
    world.count(if is_complete { "checked.settlement.exact" } else { "checked.settlement.exit_3" });
    if is_complete {
        check_takings(world, &settlement, &known_stalls);
        return check_leftovers(world, &settlement, &known_stalls);
    }
    check_receipt_payouts(world, &settlement, &receipts, log_lengths);
    let is_in_file = |(group, entry): (GroupIndex, &EntryView)| {
        !known_stalls.contains(&group) || log_lengths.get(&group).is_some_and(|&length| entry.position < length)
    };
    let lacks_records = |withheld: &WithheldGroup| withheld.reason != WithholdingReason::NoStatement;
    if world.history.iter_applied_transfers().all(is_in_file) && !settlement.withheld_groups.iter().any(lacks_records) {
        world.count("checked.settlement.exit_3.exact_takings");
        check_takings(world, &settlement, &known_stalls);
    }
}

pub fn sum_payouts(settlement: &Settlement, key: PublicKey) -> i128 {
    let payouts = settlement.currencies.iter().flat_map(|book| &book.payouts);
    payouts.filter(|payout| payout.key == key).map(|payout| payout.amount).sum()
}

/// A vendor gets at least what is left of the sales in `receipts` after all their refunds.
fn check_receipt_payouts(
    world: &mut World,
    settlement: &Settlement,
    receipts: &[VerifiedSaleReceipt],
    log_lengths: &BTreeMap<GroupIndex, u64>,
) {
    let mut sales = BTreeMap::new();
    for verified in receipts {
        let terms = &verified.receipt.request.terms;
        let is_cloned = terms.draws.iter().any(|draw| world.history.cloned_tickets.contains(draw.source.get_key()));
        let is_withheld = settlement.withheld_groups.iter().any(|withheld| withheld.group == verified.group);
        if let (SaleResult::Applied { position, .. }, false) = (verified.result, is_cloned || is_withheld) {
            let group = world.groups.iter().position(|group| group.id == verified.group).expect("the group is known");
            sales.insert((group, position), i128::from(terms.get_amount()));
        }
    }
    if sales.keys().any(|&(group, position)| position >= log_lengths[&group]) {
        world.count("checked.settlement.receipt_beyond_statement");
    }
    for (group, refund) in world.history.iter_applied_transfers() {
        let sale = refund.refunded_position.and_then(|position| sales.get_mut(&(group, position)));
        sale.into_iter().for_each(|amount| *amount -= i128::from(refund.amount.unwrap_or(0)));
    }
    for vendor in 0..world.vendors.len() {
        let own_sales = sales.iter().filter(|((group, _), _)| world.groups[*group].vendor == Some(vendor));
        let (proven, paid) = (
            own_sales.map(|(_, amount)| amount).sum::<i128>(),
            sum_payouts(settlement, world.vendors[vendor].get_key()),
        );
        if paid < proven {
            world.report_violation(
                ORACLE,
                format_args!("receipts prove {proven} for vendor{vendor}, who is paid {paid}"),
            );
        }
    }
}

/// Returns whether the first `log_length` entries of `group` may hold a payment or refund that no device has shown.
fn may_hold_unshown_payment(history: &History, group: GroupIndex, log_length: u64) -> bool {
    let may_be_applied = |submission: &Submission| {
        let answer = submission.answers.get(&group);
        answer.is_some_and(|answer| answer.is_none_or(|answer| answer.state == SubmissionState::Applied))
            && history.iter_executions(submission).next().is_none()
    };
    log_length > history.measure_shown_prefix(group) && history.submissions.iter().any(may_be_applied)
}

/// These hold for any subset of the files.
fn check_honesty(world: &mut World, settlement: &Settlement) {
    let is_conflict = |reason: &WithholdingReason| {
        reason.get_conflict().is_some() || matches!(reason, WithholdingReason::SaleConflict(_))
    };
    if let Some(group) = settlement.groups.iter().find(|group| group.charged_back > 0) {
        world.report_violation(
            accusations::ORACLE,
            format_args!("settlement charges {} back from {}", group.charged_back, group.group),
        );
    }
    if let Some(withheld) = settlement.withheld_groups.iter().find(|withheld| is_conflict(&withheld.reason)) {
        world.report_violation(
            accusations::ORACLE,
            format_args!("settlement finds two histories of {}", withheld.group),
        );
    }
    for ticket in settlement.currencies.iter().flat_map(|book| &book.tickets) {
        if ticket.proof.is_some() && world.history.cloned_tickets.contains(&ticket.key) {
            world.count("checked.settlement.double_draw");
        } else if ticket.proof.is_some() {
            world.report_violation(
                accusations::ORACLE,
                format_args!("settlement has a double-draw proof of {}", ticket.key),
            );
        }
    }
}

fn compute_true_remainder(world: &World, user: UserId, stalls: &BTreeSet<GroupIndex>) -> i128 {
    sum_issued_value(world, user) + sum_top_ups(world, user, |group| stalls.contains(&group))
        - sum_sales(world, |group, customer| customer == user && stalls.contains(&group))
}

/// Returns what `user` gets back of its top-ups. One without a top-up must get nothing but its tickets' leftovers.
fn sum_top_up_payouts(world: &World, settlement: &Settlement, user: UserId) -> i128 {
    sum_payouts(settlement, world.users[user].key).min(sum_top_ups(world, user, |_| true))
}

fn check_takings(world: &mut World, settlement: &Settlement, stalls: &BTreeSet<GroupIndex>) {
    let book = settlement.currencies.first().expect("tickets were issued");
    for vendor in 0..world.vendors.len() {
        let sales = sum_sales(world, |group, _| world.groups[group].vendor == Some(vendor) && stalls.contains(&group));
        let key = world.vendors[vendor].get_key();
        let paid = sum_payouts(settlement, key);
        // One vendor's stalls are paid once for the offsets of a cloned ticket.
        let disputed: i128 = book.payouts.iter().filter(|payout| payout.key == key).map(|payout| payout.disputed).sum();
        let is_own = |group: GroupIndex| world.groups[group].vendor == Some(vendor);
        let cheated_sales = sum_sales(world, |group, customer| is_own(group) && world.has_cloned_ticket(customer));
        if paid + disputed != sales || disputed > cheated_sales {
            world.report_violation(ORACLE, format_args!("vendor{vendor} sold {sales}, and is paid {paid}"));
        }
    }
}

fn check_leftovers(world: &mut World, settlement: &Settlement, stalls: &BTreeSet<GroupIndex>) {
    let book = settlement.currencies.first().expect("tickets were issued");
    for user in Vec::from_iter((0..world.users.len()).filter(|&user| !world.has_cloned_ticket(user))) {
        let is_own = |key| world.users[user].tickets.iter().any(|(bearer, _)| bearer.ticket.key == key);
        let leftovers = book.tickets.iter().filter(|ticket| is_own(ticket.key)).map(|ticket| ticket.amounts.leftover);
        let top_up_payout = sum_top_up_payouts(world, settlement, user);
        let leftover = leftovers.sum::<i128>() + top_up_payout;
        if let Some(balance) = sum_top_up_balances(world, user, |group| stalls.contains(&group)) {
            if balance != top_up_payout {
                let message = format!("user{user} reads {balance} left of its top-ups, and gets {top_up_payout}");
                world.report_violation(ORACLE, message);
            } else if balance > 0 {
                world.count("checked.settlement.top_up");
            }
        }
        let expected = compute_true_remainder(world, user, stalls);
        if leftover != expected {
            world.report_violation(
                ORACLE,
                format_args!("user{user} has {expected} left, and gets {leftover} with exit status 0"),
            );
        }
    }
}

fn check_remainders(
    world: &mut World,
    settlement: &Settlement,
    statements: &[VerifiedStatement],
    stalls: &BTreeSet<GroupIndex>,
    lengths: &FileLengths,
) {
    let customers = Vec::from_iter(
        (0..world.users.len()).filter(|&user| !world.users[user].tickets.is_empty() && !world.has_cloned_ticket(user)),
    );
    let Some(user) = world.choose(customers) else { return };
    let mut reissued = 0;
    for (bearer, _) in &world.users[user].tickets {
        let result = compute_remainder(statements.to_vec(), build_terms(world), &bearer.ticket);
        let is_justified = match &result {
            Ok(remainder) if remainder.stale_sources.is_empty() => {
                reissued += i128::from(remainder.leftover);
                continue;
            }
            Ok(remainder) => remainder.stale_sources.iter().all(|source| lengths.is_stale(world, source)),
            Err(error) => lengths.justifies_error(world, error),
        };
        if !is_justified {
            world.report_violation(ORACLE, format_args!("the files refute the refusal of `reissue`: {result:?}"));
        }
        return world.count("checked.reissue.refused");
    }
    world.count("checked.reissue.exact");
    let expected = compute_true_remainder(world, user, stalls) - sum_top_up_payouts(world, settlement, user);
    if reissued != expected {
        world
            .report_violation(ORACLE, format_args!("user{user} has {expected} left, and {reissued} would be reissued"));
    }
}
