//! Reserves the leftovers that the operator must not return unasked.

use std::collections::{BTreeMap, BTreeSet};

use huddle_types::{Fingerprint, GroupId, PublicKey};
use rayon::iter::{IntoParallelRefIterator, ParallelExtend, ParallelIterator};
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

/// The tickets that one stall has blocked.
pub(crate) struct StallBlocks {
    pub fingerprints: BTreeSet<Fingerprint>,
    /// The keys that its staff have attested, which usually include those of `fingerprints`.
    pub attested_keys: BTreeSet<PublicKey>,
}

/// Returns the first stall that has blocked each of the tickets of `book`, and possibly further keys.
///
/// A fingerprint depends on the stall, so a search hashes each ticket for each stall. The likely keys are tried first.
fn find_blocking_stalls(
    book: &IssuerSettlement,
    blocks_by_stall: &BTreeMap<GroupId, StallBlocks>,
) -> BTreeMap<PublicKey, GroupId> {
    let proven_keys =
        Vec::from_iter(book.tickets.iter().filter(|ticket| ticket.proof.is_some()).map(|ticket| ticket.key));
    let mut stalls_by_key = BTreeMap::new();
    for (group, blocks) in blocks_by_stall {
        let compute_fingerprint = |key: &PublicKey| Fingerprint::compute(group, &key.0);
        let mut unexplained = blocks.fingerprints.clone();
        let mut keys = Vec::new();
        for key in blocks.attested_keys.iter().chain(&proven_keys).chain(stalls_by_key.keys()) {
            if unexplained.is_empty() {
                break;
            }
            keys.extend(unexplained.remove(&compute_fingerprint(key)).then_some(*key));
        }
        if !unexplained.is_empty() {
            let ticket_keys = book.tickets.par_iter().map(|ticket| ticket.key);
            keys.par_extend(ticket_keys.filter(|key| unexplained.contains(&compute_fingerprint(key))));
        }
        keys.into_iter().for_each(|key| _ = stalls_by_key.entry(key).or_insert(*group));
    }
    stalls_by_key
}

/// Moves the leftover of each ticket of `book` that has a [`TicketHold`] to its reserved value. `blocks_by_stall` has
/// each accepted stall.
pub(crate) fn hold_leftovers(
    book: &mut IssuerSettlement,
    blocks_by_stall: &BTreeMap<GroupId, StallBlocks>,
    terms: &Terms,
) {
    let listed =
        BTreeSet::from_iter(terms.issued_tickets.iter().map(|each| (each.key, &each.currency, each.value.into())));
    let stalls_by_key = find_blocking_stalls(book, blocks_by_stall);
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
        stalls_by_key.get(&ticket.key).filter(|_| ticket.proof.is_none()).map(|&group| TicketHold::BlockedAt(group))
    };
    book.tickets.iter_mut().for_each(|ticket| ticket.hold = find_hold(ticket));
    for ticket in book.tickets.iter_mut().filter(|ticket| ticket.hold.is_some()) {
        let leftover = ticket.amounts.leftover;
        let change = TicketAmounts { reserved: leftover, leftover: -leftover, ..TicketAmounts::default() };
        ticket.amounts += change;
        book.totals.tickets += change;
    }
}
