//! Reserves the leftovers that the operator must not return unasked.

use std::collections::{BTreeMap, BTreeSet};

use huddle_types::{Fingerprint, GroupId, PaymentSource, PublicKey};
use rayon::iter::{IntoParallelRefIterator, ParallelExtend, ParallelIterator};
use serde::Serialize;

use crate::{IssuerSettlement, Terms, TicketFingerprints, TicketSettlement};

/// Why a ticket's undrawn value is [`crate::TicketAmounts::reserved`] and not its leftover.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum TicketHold {
    /// The issuer signed the ticket, but it is not among [`Terms::issued_tickets`], and no decision explains it.
    Unlisted,
    /// The ticket is among [`Terms::blocked_tickets`], and has no replacement.
    Blocked,
    /// This stall has blocked the ticket, and neither the terms nor a double-draw proof explain why.
    BlockedAt(GroupId),
    /// An account of this stall has used the ticket, and no file shows how much it drew in all.
    MissingAccount(GroupId),
    /// The ticket is one of several replacements of a ticket. Only their excess is reserved.
    RepeatedReplacement,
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

/// Reserves what each ticket of `book` has paid in the sales whose signed requests are missing.
pub(crate) fn reserve_missing_sales(book: &mut IssuerSettlement, fingerprints: &TicketFingerprints) {
    let stalls = Vec::from_iter(fingerprints.missing_sources.iter().filter(|(_, amounts)| !amounts.is_empty()));
    let sum_missing_draws = |ticket: &TicketSettlement| -> i128 {
        let source = PaymentSource::Ticket(ticket.key);
        let amounts = stalls.iter().filter_map(|(group, amounts)| amounts.get(&source.compute_fingerprint(group)));
        amounts.copied().map(i128::from).sum()
    };
    let amounts: Vec<_> = book.tickets.par_iter().map(sum_missing_draws).collect();
    for (index, amount) in amounts.into_iter().enumerate() {
        book.reserve_leftover(index, amount);
    }
}

/// Moves the leftover of each ticket of `book` that has a [`TicketHold`] to its reserved value.
pub(crate) fn hold_leftovers(book: &mut IssuerSettlement, fingerprints: &TicketFingerprints, terms: &Terms) {
    reserve_missing_sales(book, fingerprints);
    let incomplete_stalls =
        Vec::from_iter(fingerprints.missing_credentials.iter().filter(|(_, each)| !each.is_empty()));
    let listed =
        BTreeSet::from_iter(terms.issued_tickets.iter().map(|each| (each.key, &each.currency, each.value.into())));
    let stalls_by_key = find_blocking_stalls(book, &fingerprints.blocks);
    let find_hold = |ticket: &TicketSettlement| {
        let is_blocked = terms.blocked_tickets.contains(&ticket.key);
        let is_listed = listed.is_empty()
            || listed.contains(&(ticket.key, &book.currency, ticket.amounts.value))
            || terms.sold_tickets.contains(&ticket.key);
        if !is_listed {
            return Some(if is_blocked { TicketHold::Blocked } else { TicketHold::Unlisted });
        }
        if ticket.amounts.leftover == 0 {
            return None;
        }
        let mut stalls = incomplete_stalls.iter();
        if let Some((group, _)) =
            stalls.find(|(group, each)| each.contains(&Fingerprint::compute(group, &ticket.key.0)))
        {
            return Some(TicketHold::MissingAccount(**group));
        }
        // The leftover of a replaced ticket is a refund that came after the replacement.
        if ticket.replaced_by.is_some() {
            return None;
        }
        if is_blocked {
            return Some(TicketHold::Blocked);
        }
        stalls_by_key.get(&ticket.key).filter(|_| ticket.proof.is_none()).map(|&group| TicketHold::BlockedAt(group))
    };
    let holds: Vec<_> = book.tickets.par_iter().map(find_hold).collect();
    for (index, hold) in holds.into_iter().enumerate().filter(|(_, hold)| hold.is_some()) {
        book.tickets[index].hold = hold;
        book.reserve_leftover(index, i128::MAX);
    }
}
