//! Ticket value is conserved: what a customer has spent and can still spend never exceeds what was issued to it.

use huddle_engine::{EntryView, HeldTicket};
use huddle_node::Node;

use crate::history::History;
use crate::world::{GroupIndex, UserId, World};

pub const ORACLE: &str = "tickets";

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

pub fn check_held_value(world: &mut World) {
    for user in 0..world.users.len() {
        let issued = sum_issued_value(world, user);
        let held_tickets = world.query_node(world.users[user].device, Node::list_tickets).unwrap_or_default();
        let spendable = i128::from(held_tickets.iter().map(HeldTicket::get_remaining_value).sum::<u64>());
        let spent = sum_sales(world, |_, customer| customer == user);
        if spent + spendable > issued {
            world.report_violation(
                ORACLE,
                format_args!("user{user} has spent {spent} of {issued}, and can spend {spendable}"),
            );
        } else if issued > 0 {
            world.count(if spent + spendable == issued { "checked.tickets.exact" } else { "checked.tickets.bounded" });
        }
    }
}
