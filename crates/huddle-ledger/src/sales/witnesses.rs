//! Holds an ordered sale request back until the order shows that a quorum had it in time.
//!
//! **A request applies only once a quorum of the voters each have an ordered event that descends from it and precedes its
//! deadline.** One timely event would not do: a voter that has lost its quorum can create it, and the group orders it
//! whenever the quorum returns.

use std::collections::{BTreeMap, BTreeSet};

use huddle_types::{Event, Item, SaleRequest, SaleTerms, Sequence, VoterId};
use serde::{Deserialize, Serialize};

use crate::Ledger;

/// Bounds the snapshot. A further request has no effect, and its customer sends it again.
const MAX_HELD_SALE_COUNT: usize = 512;

/// An ordered request without a result.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct HeldSale {
    request: SaleRequest,
    /// Each voter's first ordered event that holds the request, or descends from one that does.
    first_sequences: BTreeMap<VoterId, Sequence>,
    /// The voters with such an event from before the deadline.
    witnesses: BTreeSet<VoterId>,
}

impl HeldSale {
    fn is_seen_by(&self, event: &Event) -> bool {
        let mut parents = event.body().parents.iter().map(|parent| parent.id);
        parents.any(|id| self.first_sequences.get(&id.voter).is_some_and(|&first| first <= id.sequence))
            || (event.body().payload.items.iter())
                .any(|item| matches!(item, Item::Sale(request) if request.terms == self.request.terms))
    }
}

impl Ledger {
    /// Iterates over the terms of the ordered requests that wait for further ordered events. Voters must keep creating
    /// events while there is one.
    pub fn iter_held_sales(&self) -> impl Iterator<Item = &SaleTerms> {
        self.state.held_sales.iter().map(|held| &held.request.terms)
    }

    pub(super) fn can_hold_sale(&self, terms: &SaleTerms) -> bool {
        self.state.held_sales.len() < MAX_HELD_SALE_COUNT && self.iter_held_sales().all(|held| held != terms)
    }

    /// Holds a `request` of the executing `event` that passed [`Self::can_execute_sale`], unless that event decides it.
    pub(crate) fn admit_sale(&mut self, event: &Event, request: &SaleRequest) {
        if self.roster.get_quorum() == 1 || self.check_deadline(request.terms.deadline_s).is_err() {
            return self.execute_sale(request);
        }
        let (id, request) = (event.id(), request.clone());
        let (first_sequences, witnesses) = ([(id.voter, id.sequence)].into(), [id.voter].into());
        self.state.held_sales.push(HeldSale { request, first_sequences, witnesses });
    }

    /// Counts the executing `event` as a witness, and executes the held requests that have a quorum of those or have lapsed.
    pub(crate) fn witness_sales(&mut self, event: &Event) {
        for mut held in std::mem::take(&mut self.state.held_sales) {
            if self.state.is_dissolved {
                return self.state.held_sales.clear();
            }
            let (id, deadline_s) = (event.id(), held.request.terms.deadline_s);
            if held.is_seen_by(event) {
                held.first_sequences.entry(id.voter).or_insert(id.sequence);
                held.witnesses.extend(self.check_deadline(deadline_s).is_ok().then_some(id.voter));
            }
            if held.witnesses.len() < self.roster.get_quorum() && self.get_block_clock_s() <= deadline_s {
                self.state.held_sales.push(held);
            } else if self.find_sale_result(&held.request.terms).is_none() {
                self.set_record_time(event.body().timestamp_ms);
                self.execute_sale(&held.request);
            }
        }
    }
}
