//! The value of tickets and top-ups is conserved: what a customer has spent and can still spend never exceeds what was issued to it, and
//! equals that once it has met each of its stalls again.

use std::collections::BTreeSet;
use std::time::Duration;

use huddle_engine::{EntryView, HeldTicket};
use huddle_node::{Group, Node};

use super::convergence::{GroupState, can_learn_closing_log, get_group_state};
use crate::actions::top_ups::redeem_all_top_ups;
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

/// Returns the value of the top-ups of `user` for the stalls that satisfy `is_selected`.
pub fn sum_top_ups(world: &World, user: UserId, is_selected: impl Fn(GroupIndex) -> bool) -> i128 {
    let top_ups = world.history.iter_top_ups(user).filter(|&(group, _)| is_selected(group));
    top_ups.map(|(_, top_up)| i128::from(top_up.deposit.signed_total.total)).sum()
}

/// Returns what the device of `user` has shown as left of its top-ups for the stalls that satisfy `is_selected`, or `None` if
/// one of those could not tell it.
pub fn sum_top_up_balances(world: &World, user: UserId, is_selected: impl Fn(GroupIndex) -> bool) -> Option<i128> {
    let stalls = BTreeSet::from_iter(world.history.iter_top_ups(user).map(|(group, _)| group));
    let get_balance = |group| world.history.top_up_balances.get(&(user, group)).copied().map(i128::from);
    stalls.into_iter().filter(|&group| is_selected(group)).map(get_balance).sum()
}

fn sum_spendable_value(world: &World, user: UserId) -> i128 {
    let held_tickets = world.query_node(world.users[user].device, Node::list_tickets).unwrap_or_default();
    held_tickets.iter().map(HeldTicket::get_remaining_value).sum::<u64>().into()
}

/// Returns the value that was issued to `user`, and that it has neither spent nor holds on its tickets.
fn compute_missing_value(world: &World, user: UserId) -> i128 {
    sum_issued_value(world, user) + sum_top_ups(world, user, |_| true)
        - sum_sales(world, |_, customer| customer == user)
        - sum_spendable_value(world, user)
}

/// Returns whether the device of `user` lists the stall `group`, and its staff can answer.
fn is_stall_reachable(world: &World, user: UserId, group: GroupIndex) -> bool {
    let device = world.users[user].device;
    let is_served = get_group_state(world, group) == GroupState::Running || can_learn_closing_log(world, device, group);
    is_served && world.query_group(device, group, Group::get_status).is_some()
}

/// Has `user` ask each reachable stall what is left of its top-ups, and records the balances for the `settlement` oracle.
fn refresh_top_ups(world: &mut World, user: UserId) {
    redeem_all_top_ups(world, user);
    let device = world.users[user].device;
    for group in BTreeSet::from_iter(world.history.iter_top_ups(user).map(|(group, _)| group)) {
        if !is_stall_reachable(world, user, group) {
            continue;
        }
        let read_balance = |world: &mut World| {
            let balance = world.query_group(device, group, Group::get_balance)?;
            if !balance.is_current && !balance.is_refreshing {
                world.call_group(device, "wake", group, Group::wake);
            }
            balance.is_current.then(|| world.history.top_up_balances.insert((user, group), balance.final_balance))
        };
        world.call_group(device, "wake", group, Group::wake);
        if !world.wait_until(RETURN_TIMEOUT, |world| read_balance(world).is_some()) {
            let message = format!("user{user} gets no current balance from {}", world.format_group(group));
            world.report_violation(ORACLE, message);
        }
    }
}

/// Returns whether the device of `user` has all its tickets, and can ask each stall at which it tried to pay.
fn can_recover_all_value(world: &World, user: UserId) -> bool {
    let device = world.users[user].device;
    let held_count = world.query_node(device, Node::list_tickets).unwrap_or_default().len();
    let purchases =
        world.history.submissions.iter().filter(|each| each.user == user && world.groups[each.group].vendor.is_some());
    held_count == world.users[user].tickets.len()
        && world.users[user].tickets.iter().all(|(_, each)| *each == device)
        && purchases.flat_map(|purchase| purchase.answers.keys()).all(|&group| is_stall_reachable(world, user, group))
        && world.history.iter_top_ups(user).all(|(group, _)| is_stall_reachable(world, user, group))
}

pub fn check_held_value(world: &mut World) {
    for user in 0..world.users.len() {
        if world.users[user].tickets.is_empty() || world.has_cloned_ticket(user) {
            continue;
        }
        refresh_top_ups(world, user);
        let is_exact = can_recover_all_value(world, user);
        world.count(if is_exact { "checked.tickets.exact" } else { "checked.tickets.bounded" });
        let top_up_balance = sum_top_up_balances(world, user, |_| true).unwrap_or(0);
        let compute_difference = |world: &World| compute_missing_value(world, user) - top_up_balance;
        if is_exact && compute_difference(world) > 0 {
            // A customer learns of refunds when it next meets the stall.
            let device = world.users[user].device;
            world.call_node(device, "enter_foreground", "", |node| Ok(()).inspect(|()| node.enter_foreground()));
            crate::healing::wake_visits(world, |_| true);
            world.wait_until(RETURN_TIMEOUT, |world| compute_difference(world) <= 0);
        }
        let missing_value = compute_difference(world);
        if missing_value < 0 || is_exact && missing_value > 0 {
            world.report_violation(
                ORACLE,
                format_args!("user{user} has a value of {missing_value} that is neither spent nor spendable"),
            );
        }
    }
}
