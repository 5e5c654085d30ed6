//! `settle` pays each vendor its true sales and leaves each customer the rest, or exits with 3.

use std::collections::BTreeMap;
use std::time::Duration;

use huddle_engine::{Engine, Phase};
use huddle_ledger::{Proof, VerifiedStatement, verify_proof_file};
use huddle_node::Node;
use huddle_settlement::{Settlement, Terms, Vendor, settle};
use rand::RngExt;

use super::convergence::{GroupState, get_group_state};
use super::tickets::{resolve_sale, sum_spending};
use super::{accusations, tickets};
use crate::actions::membership::request_dissolution;
use crate::world::{DeviceId, GroupIndex, World};

const ORACLE: &str = "settlement";
const DISSOLUTION_TIMEOUT: Duration = Duration::from_secs(20);

pub fn export_statement(world: &mut World, device: DeviceId, group: GroupIndex) -> Option<String> {
    Some(
        world.call_group(device, "export_statement", group, |group| group.update(Engine::export_statement))?.ok()?.file,
    )
}

/// In most runs, the staff dissolve their stalls before the operator collects the statements.
pub fn close_stalls(world: &mut World) {
    if world.rng.random_bool(0.25) {
        return;
    }
    let mut stalls = Vec::new();
    for user in 0..world.users.len() {
        let device = world.users[user].device;
        for (group, status) in world.list_statuses(device) {
            if world.groups[group].vendor.is_some()
                && status.phase == Phase::Voting
                && get_group_state(world, group) == GroupState::Running
            {
                request_dissolution(world, device, group);
                stalls.push((device, group));
            }
        }
    }
    let is_closed = |world: &World, device, group| {
        world
            .query_group(device, group, |group| group.get_status())
            .is_some_and(|status| status.phase == Phase::Dissolved)
    };
    world
        .wait_until(DISSOLUTION_TIMEOUT, |world| stalls.iter().all(|&(device, group)| is_closed(world, device, group)));
}

fn verify_statement(world: &mut World, file: &str) -> Option<VerifiedStatement> {
    match verify_proof_file(file.as_bytes(), None, &*world.verifier) {
        Ok(Proof::Statement(statement)) => Some(*statement),
        result => {
            world.report_violation(ORACLE, format_args!("an exported statement does not verify: {:?}", result.err()));
            None
        }
    }
}

/// Settles the files of all users, of the staff alone, and of a random subset of the users.
pub fn check_settlements(world: &mut World) {
    if world.vendors.is_empty() {
        return;
    }
    let mut statements_by_user = Vec::new();
    for user in 0..world.users.len() {
        let device = world.users[user].device;
        let mut files = Vec::from_iter(
            world.query_node(device, Node::list_ticket_evidence).and_then(Result::ok).unwrap_or_default().into_values(),
        );
        for (group, _) in world.list_statuses(device) {
            if world.groups[group].vendor.is_some() {
                files.extend(export_statement(world, device, group));
            }
        }
        statements_by_user.push(Vec::from_iter(files.iter().filter_map(|file| verify_statement(world, file))));
    }
    let saved =
        Vec::from_iter(world.history.saved_statements.clone().iter().filter_map(|file| verify_statement(world, file)));
    let user_count = world.users.len();
    let selections = [
        Vec::from_iter(0..user_count),
        Vec::from_iter((0..user_count).filter(|&user| world.users[user].vendor.is_some())),
        Vec::from_iter((0..user_count).filter(|_| world.rng.random_bool(0.6))),
    ];
    for users in selections {
        let statements =
            Vec::from_iter(users.iter().flat_map(|&user| &statements_by_user[user]).chain(&saved).cloned());
        world.trace(format_args!("settling the files of users {users:?}"));
        check_settlement(world, statements);
    }
}

fn build_terms(world: &World) -> Terms {
    Terms {
        issuer: Some(world.issuer.get_public_key()),
        vendors: world
            .vendors
            .iter()
            .map(|vendor| Vendor { key: vendor.get_key(), name: vendor.name.clone() })
            .collect(),
        issued_tickets: world
            .users
            .iter()
            .flat_map(|user| &user.tickets)
            .map(|(bearer, _)| bearer.ticket.clone())
            .collect(),
        ..Terms::default()
    }
}

fn check_settlement(world: &mut World, statements: Vec<VerifiedStatement>) {
    let mut log_lengths = BTreeMap::new();
    for statement in &statements {
        let group = world.groups.iter().position(|group| group.id == *statement.group()).expect("the group is known");
        let length = log_lengths.entry(group).or_insert(0);
        *length = statement.log().length().max(*length);
    }
    let settlement = settle(statements, &build_terms(world));
    let is_complete = settlement.is_complete();
    world.trace(format_args!("  log lengths by group {log_lengths:?}, is_complete {is_complete}"));
    check_honesty(world, &settlement);
    if !is_complete {
        return world.count("checked.settlement.exit_3");
    }
    // A stall's file may hold final entries that no device has shown.
    if log_lengths.iter().any(|(&group, &length)| length > world.history.measure_shown_prefix(group)) {
        return world.count("checked.settlement.unshown_entries");
    }
    world.count("checked.settlement.exact");
    check_amounts(world, &settlement);
}

/// These hold for any subset of the files.
fn check_honesty(world: &mut World, settlement: &Settlement) {
    if let Some(withheld) = settlement.withheld_groups.iter().find(|withheld| withheld.reason.get_conflict().is_some())
    {
        world.report_violation(
            accusations::ORACLE,
            format_args!("settlement finds two histories of {}", withheld.group),
        );
    }
    for ticket in settlement.currencies.iter().flat_map(|book| &book.tickets) {
        if ticket.proof.is_some() {
            world.report_violation(
                accusations::ORACLE,
                format_args!("settlement has a double-draw proof of {}", ticket.key),
            );
        }
    }
}

fn check_amounts(world: &mut World, settlement: &Settlement) {
    let book = settlement.currencies.first().expect("tickets were issued");
    for vendor in 0..world.vendors.len() {
        let entries =
            world.history.iter_applied_transfers().filter(|(group, _)| world.groups[*group].vendor == Some(vendor));
        let sales: i128 = entries
            .filter_map(|(group, entry)| resolve_sale(&world.history, group, entry))
            .map(|(_, amount)| amount)
            .sum();
        let key = world.vendors[vendor].get_key();
        let paid: i128 = book.payouts.iter().filter(|payout| payout.key == key).map(|payout| payout.amount).sum();
        if paid != sales {
            world.report_violation(
                ORACLE,
                format_args!("vendor{vendor} sold {sales}, and is paid {paid} with exit status 0"),
            );
        }
    }
    for user in 0..world.users.len() {
        let (key, own_tickets) = (world.users[user].key, &world.users[user].tickets);
        let issued: i128 = own_tickets.iter().map(|(bearer, _)| i128::from(bearer.ticket.value)).sum();
        let settled =
            book.tickets.iter().filter(|ticket| own_tickets.iter().any(|(bearer, _)| bearer.ticket.key == ticket.key));
        let balance: i128 = book.payouts.iter().filter(|payout| payout.key == key).map(|payout| payout.amount).sum();
        let returned = balance + settled.map(|ticket| ticket.amounts.leftover).sum::<i128>();
        let spent = sum_spending(world, user);
        if spent + returned != issued {
            let message = format!(
                "user{user} has spent {spent} of {issued}, and settlement returns {returned} with exit status 0"
            );
            world.report_violation(tickets::ORACLE, message);
        }
    }
}
