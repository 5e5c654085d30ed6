//! Lists the entries that a node has held or shown, and that its debts do not count.

use std::collections::BTreeSet;

use huddle_ledger::Ledger;

use super::{DebtReport, EntryRow};
use crate::pending_pool::known_entries::{KnownEntries, Omission};

impl DebtReport {
    /// Adds a row for each of `known_entries` that has none and is no expense of this report. `ledger` is the final one.
    pub(crate) fn add_known_entries(&mut self, ledger: &Ledger, known_entries: &KnownEntries) {
        self.unapplied_links.extend(known_entries.iter_links());
        let rows = self.provisional_entries.iter().chain(&self.undecided_requests).chain(&self.ended_requests);
        let expenses = self.debts.iter_expenses().map(|expense| (expense.origin.author, expense.origin.tag));
        let listed = BTreeSet::from_iter(rows.map(|row| (row.author, row.tag)).chain(expenses));
        for ((account, tag), entry) in known_entries.iter_entries() {
            let omission = entry.classify_omission(ledger, account);
            let rows = match omission {
                Omission::LogUnavailable | Omission::AwaitsAuthor => &mut self.undecided_requests,
                Omission::Displaced | Omission::Rejected(_) => &mut self.ended_requests,
            };
            let row = EntryRow::from_operation(entry.author, tag, &entry.operation, Some(omission.get_code()));
            rows.extend(row.filter(|_| !listed.contains(&(entry.author, tag))));
        }
    }
}
