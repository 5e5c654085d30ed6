//! Keeps a lost ticket and its replacements from paying more than that ticket's value together.

use std::collections::{BTreeMap, BTreeSet};

use huddle_types::PublicKey;

use crate::{IssuerSettlement, Terms, TicketHold};

/// Lists the keys of the replacements of the ticket with `key`, and of their replacements in turn.
fn list_descendants(key: &PublicKey, terms: &Terms) -> BTreeSet<PublicKey> {
    let (mut descendants, mut unvisited) = (BTreeSet::new(), vec![key]);
    while let Some(key) = unvisited.pop() {
        let replacements = terms.replacements.get(key).into_iter().flatten();
        unvisited.extend(replacements.map(|ticket| &ticket.key).filter(|&&key| descendants.insert(key)));
    }
    descendants
}

/// Returns the key of the ticket that the operator first sold, by the key of each replacement.
pub(crate) fn find_original_keys(terms: &Terms) -> BTreeMap<PublicKey, PublicKey> {
    let replacement_keys = BTreeSet::from_iter(terms.replacements.values().flatten().map(|ticket| ticket.key));
    let original_keys = terms.replacements.keys().filter(|key| !replacement_keys.contains(key));
    original_keys.flat_map(|key| list_descendants(key, terms).into_iter().map(|each| (each, *key))).collect()
}

/// Reserves, from the leftovers of the replacements of each ticket that has several, what the further ones have overdrawn it.
pub(crate) fn reserve_excess(book: &mut IssuerSettlement, terms: &Terms) {
    for (lost_key, replacements) in terms.replacements.iter().filter(|(_, tickets)| tickets.len() > 1) {
        let descendants = list_descendants(lost_key, terms);
        let indices =
            Vec::from_iter((0..book.tickets.len()).filter(|&index| descendants.contains(&book.tickets[index].key)));
        let Some(lost) = book.tickets.iter().find(|ticket| ticket.key == *lost_key) else { continue };
        let greatest_value = replacements.iter().map(|ticket| i128::from(ticket.value)).max().unwrap_or(0);
        let blocked =
            indices.iter().map(|&index| &book.tickets[index]).filter(|each| each.hold == Some(TicketHold::Blocked));
        let blocked_total: i128 = blocked.map(|ticket| ticket.amounts.reserved).sum();
        let mut excess = (lost.amounts.overdraft.min(lost.amounts.reissued - greatest_value) - blocked_total).max(0);
        for index in indices {
            let amount = book.reserve_leftover(index, excess);
            if amount > 0 {
                book.tickets[index].hold = Some(TicketHold::RepeatedReplacement);
                excess -= amount;
            }
        }
    }
}
