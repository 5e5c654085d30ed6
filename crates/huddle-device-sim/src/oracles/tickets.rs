//! Ticket value is conserved: what a customer has spent and can still spend never exceeds what was issued to it, and
//! equals that once it has met each of its stalls again.

use std::time::Duration;

use huddle_engine::{EntryView, HeldTicket};
use huddle_node::{Group, Node};

use super::convergence::{GroupState, can_learn_closing_log, get_group_state};
use crate::history::History;
use crate::world::{GroupIndex, UserId, World};

const ORACLE: &str = "tickets";
const RETURN_TIMEOUT: Duration = Duration::from_secs(60);

/// Returns the customer of a sale or refund, and what the entry adds to the takings.
fn resolve_sale(history: &History, group: GroupIndex, entry: &EntryView) -> Option<(UserId, i128)> {
    let amount = i128::from(entry.amount?);
    let (sale, amount) = match entry.refunded_position {
        Some(position) => (history.entries.get(&(group, position))?, -amount),
        None => (entry, amount),
    };
    let submission = history.submissions.iter().find(|submission| submission.id.as_str() == sale.reference)?;
    Some((submission.user, amount))
}

/// Returns the sales less their refunds that any device has shown, for the stalls and customers that satisfy `is_selected`.
pub fn sum_sales(world: &World, is_selected: impl Fn(GroupIndex, UserId) -> bool) -> i128 {
    let entries = world.history.iter_applied_transfers().filter(|(group, _)| world.groups[*group].vendor.is_some());
    let sales = entries.filter_map(|(group, entry)| Some((group, resolve_sale(&world.history, group, entry)?)));
    sales.filter(|&(group, (customer, _))| is_selected(group, customer)).map(|(_, (_, amount))| amount).sum()
}

pub fn sum_issued_value(world: &World, user: UserId) -> i128 {
    world.users[user].tickets.iter().map(|(bearer, _)| i128::from(bearer.ticket.value)).sum()
}

fn sum_spendable_value(world: &World, user: UserId) -> i128 {
    let held_tickets = world.query_node(world.users[user].device, Node::list_tickets).unwrap_or_default();
    held_tickets.iter().map(HeldTicket::get_remaining_value).sum::<u64>().into()
}

/// Returns the value that was issued to `user`, and that it has neither spent nor can spend.
fn compute_missing_value(world: &World, user: UserId) -> i128 {
    sum_issued_value(world, user) - sum_sales(world, |_, customer| customer == user) - sum_spendable_value(world, user)
}

/// Returns whether the device of `user` has all its tickets, and can ask each stall at which it tried to pay.
fn can_recover_all_value(world: &World, user: UserId) -> bool {
    let device = world.users[user].device;
    let held_count = world.query_node(device, Node::list_tickets).unwrap_or_default().len();
    let is_reachable = |group: GroupIndex| {
        let is_served =
            get_group_state(world, group) == GroupState::Running || can_learn_closing_log(world, device, group);
        is_served && world.query_group(device, group, Group::get_status).is_some()
    };
    let purchases =
        world.history.submissions.iter().filter(|each| each.user == user && world.groups[each.group].vendor.is_some());
    held_count == world.users[user].tickets.len()
        && world.users[user].tickets.iter().all(|(_, each)| *each == device)
        && purchases.flat_map(|purchase| purchase.answers.keys()).all(|&group| is_reachable(group))
}

pub fn check_held_value(world: &mut World) {
    for user in 0..world.users.len() {
        if world.users[user].tickets.is_empty() || world.has_cloned_ticket(user) {
            continue;
        }
        let is_exact = can_recover_all_value(world, user);
        world.count(if is_exact { "checked.tickets.exact" } else { "checked.tickets.bounded" });
        if is_exact && compute_missing_value(world, user) > 0 {
            // A customer learns of refunds when it next meets the stall.
            let device = world.users[user].device;
            world.call_node(device, "enter_foreground", "", |node| Ok(()).inspect(|()| node.enter_foreground()));
            crate::healing::wake_visits(world, |_| true);
            world.wait_until(RETURN_TIMEOUT, |world| compute_missing_value(world, user) <= 0);
        }
        let missing_value = compute_missing_value(world, user);
        if missing_value < 0 || is_exact && missing_value > 0 {
            world.report_violation(
                ORACLE,
                format_args!("user{user} has a value of {missing_value} that is neither spent nor spendable"),
            );
        }
    }
}
