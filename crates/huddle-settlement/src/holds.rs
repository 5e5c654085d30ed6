//! Reserves the leftovers that the operator must not return unasked.

use std::collections::{BTreeMap, BTreeSet};

use huddle_types::{Fingerprint, GroupId};
use rayon::iter::{IntoParallelRefMutIterator, ParallelIterator};
use serde::Serialize;

use crate::{IssuerSettlement, Terms, TicketAmounts, TicketSettlement};

/// Why a ticket's undrawn value is [`TicketAmounts::reserved`] and not its leftover.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum TicketHold {
    /// The issuer signed the ticket, but it is not among [`Terms::issued_tickets`].
    Unlisted,
    /// The ticket is among [`Terms::blocked_tickets`], and has no replacement.
    Blocked,
    /// This stall has blocked the ticket, and neither the terms nor a double-draw proof explain why.
    BlockedAt(GroupId),
}

/// Moves the leftover of each ticket of `book` that has a [`TicketHold`] to its reserved value. `blocks_by_stall` has the
/// fingerprints of the tickets that each accepted stall has blocked.
pub(crate) fn hold_leftovers(
    book: &mut IssuerSettlement,
    blocks_by_stall: &BTreeMap<GroupId, BTreeSet<Fingerprint>>,
    terms: &Terms,
) {
    let listed =
        BTreeSet::from_iter(terms.issued_tickets.iter().map(|each| (each.key, &each.currency, each.value.into())));
    let find_hold = |ticket: &TicketSettlement| {
        if !listed.is_empty() && !listed.contains(&(ticket.key, &book.currency, ticket.amounts.value)) {
            return Some(TicketHold::Unlisted);
        }
        // The leftover of a replaced ticket is a refund that came after the replacement.
        if ticket.amounts.leftover == 0 || ticket.replaced_by.is_some() {
            return None;
        }
        if terms.blocked_tickets.contains(&ticket.key) {
            return Some(TicketHold::Blocked);
        }
        let mut stalls = blocks_by_stall.iter().filter(|(_, blocks)| ticket.proof.is_none() && !blocks.is_empty());
        let stall = stalls.find(|(group, blocks)| blocks.contains(&Fingerprint::compute(group, &ticket.key.0)));
        stall.map(|(&group, _)| TicketHold::BlockedAt(group))
    };
    book.tickets.par_iter_mut().for_each(|ticket| ticket.hold = find_hold(ticket));
    for ticket in book.tickets.iter_mut().filter(|ticket| ticket.hold.is_some()) {
        let leftover = ticket.amounts.leftover;
        let change = TicketAmounts { reserved: leftover, leftover: -leftover, ..TicketAmounts::default() };
        ticket.amounts += change;
        book.totals.tickets += change;
    }
}
