//! Finds double draws among the accounts of several groups.

use std::collections::BTreeMap;

use huddle_types::{Account, DoubleDrawProof, GroupDraw, GroupId, Ticket};

/// The verified draws on each ticket, from any number of groups. A device builds one from the ledgers that it holds
/// to find proofs to carry, and a settlement builds one from statements.
#[derive(Debug, Clone, Default)]
pub struct DrawIndex {
    /// Each list is sorted by `range.start`.
    draws: BTreeMap<Ticket, Vec<GroupDraw>>,
}

impl DrawIndex {
    /// Adds the draws of `account`, which comes from a ledger or a verified statement of `group`.
    pub fn add_account(&mut self, group: &GroupId, account: &Account) {
        for drawn in &account.draws {
            for &range in &drawn.ranges {
                self.add_draw(&drawn.ticket, GroupDraw { group: *group, account_key: account.key, range });
            }
        }
    }

    /// Adds a `draw` whose signatures the caller has verified. Of a draw and its extension, the extension is kept.
    pub fn add_draw(&mut self, ticket: &Ticket, draw: GroupDraw) {
        let get_key = |draw: &GroupDraw| (draw.range.start, draw.group, draw.account_key);
        let draws = self.draws.entry(ticket.clone()).or_default();
        match draws.binary_search_by_key(&get_key(&draw), get_key) {
            Ok(index) => draws[index] = std::cmp::max_by_key(draws[index], draw, |draw| draw.range.end),
            Err(index) => draws.insert(index, draw),
        }
    }

    /// Returns the number of tickets with a draw.
    pub fn get_ticket_count(&self) -> usize {
        self.draws.len()
    }

    /// Returns each ticket with its draws, by increasing `range.start`.
    pub fn iter_tickets(&self) -> impl Iterator<Item = (&Ticket, &[GroupDraw])> {
        self.draws.iter().map(|(ticket, draws)| (ticket, draws.as_slice()))
    }

    /// Returns one proof for each ticket that has conflicting draws.
    pub fn iter_proofs(&self) -> impl Iterator<Item = DoubleDrawProof> {
        self.iter_tickets().filter_map(|(ticket, draws)| {
            draws.iter().enumerate().find_map(|(index, first)| {
                let mut overlapping = draws[index + 1..].iter().take_while(|later| later.range.start < first.range.end);
                let second = overlapping.find(|later| first.conflicts_with(later))?;
                Some(DoubleDrawProof { ticket: ticket.clone(), draws: [*first, *second] })
            })
        })
    }
}
