//! The earlier purchases of a customer that has become a voter of their stall.
//!
//! Its visit gets no answer from a stall that has closed, or whose other voters are absent. **Its store has the refunds too.**

use huddle_engine::{EntryPage, PageQuery};
use huddle_types::{Amount, Position};

use super::Group;
use crate::customer::VisitReader;
use crate::error::Result;

impl Group {
    /// Returns whether this device is in the roster of the group. Its history then needs no answer to its visit.
    pub fn is_voter(&self) -> bool {
        self.read(|engine, now| Ok(engine.get_status(now))).is_ok_and(|status| status.voters.contains(&status.key))
    }

    /// Returns whether this device is a voter, and the others are fewer than a quorum.
    pub(super) fn is_in_every_quorum(&self) -> bool {
        let status = self.read(|engine, now| Ok(engine.get_status(now)));
        status.is_ok_and(|status| status.voters.contains(&status.key) && status.voters.len() <= status.quorum as usize)
    }

    /// Returns the sum of the refunds of the sale at `position`, if the store has that sale.
    fn find_refunded_amount(&self, position: Position) -> Option<Amount> {
        let query = PageQuery { cursor: position, limit: 1, is_descending: false };
        let page = self.read(|engine, _| engine.read_sales(query)).ok()?;
        page.entries.first().filter(|sale| sale.position == position)?.refunded_amount
    }

    /// Returns whether the store shows no result or refund that the visit lacks and that changes what is left of a top-up.
    pub fn is_visit_balance_confirmed(&self) -> Result<bool> {
        let sales = self.read_visit(|visit| Ok(visit.list_top_up_sales()))?;
        let is_unchanged =
            |&(position, refunded): &(Position, Amount)| self.find_refunded_amount(position) == Some(refunded);
        Ok(sales.is_some_and(|sales| sales.iter().all(is_unchanged)))
    }

    /// Runs `query`, and on a voter replaces the refunds in its result by those of the store.
    pub(super) fn read_visit_entries(
        &self,
        query: impl FnOnce(&VisitReader) -> Result<EntryPage>,
    ) -> Result<EntryPage> {
        let mut page = self.read_visit(query)?;
        if self.is_voter() && self.read_visit(|visit| Ok(visit.has_all_results()))? {
            page.is_current = true;
            for entry in page.entries.iter_mut().filter(|entry| entry.refunded_amount.is_some()) {
                let refunded_amount = self.find_refunded_amount(entry.position);
                page.is_current &= refunded_amount.is_some();
                entry.refunded_amount = entry.refunded_amount.max(refunded_amount);
            }
        }
        Ok(page)
    }
}
