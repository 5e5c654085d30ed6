//! Executes entries that have no position yet on a copy of the ledger.

use std::collections::BTreeMap;

use huddle_types::{AccountId, DebitEvidence, Entries, EntryRecord, EntryTag, Hash, Operation, Signature};

use crate::Ledger;

/// Returns whether `operation` can change who owes whom.
pub fn affects_debts(operation: &Operation) -> bool {
    use Operation::*;
    matches!(operation, Transfer(_) | Deposit(_) | Expense(_) | CancelRequest(_) | Carried(_))
}

/// A ledger after entries that are not ordered. Nothing in it is final.
pub struct ProvisionalLedger {
    /// The copy.
    pub ledger: Ledger,
    /// The executed entries for which [`affects_debts`] holds, with the result that they would get.
    pub entries: Vec<EntryRecord>,
}

impl ProvisionalLedger {
    /// Executes `runs` on a copy of `ledger`, by account id and nonce, so the order of `runs` matters only if two have
    /// different entries with one nonce. The first then prevails. The caller must have authenticated them.
    pub fn new<'a>(ledger: &Ledger, runs: impl IntoIterator<Item = (AccountId, &'a Entries)>) -> Self {
        let mut by_account: BTreeMap<AccountId, Vec<&Entries>> = BTreeMap::new();
        runs.into_iter().for_each(|(account, run)| by_account.entry(account).or_default().push(run));
        let mut provisional = Self { ledger: ledger.clone(), entries: Vec::new() };
        for (account, runs) in by_account {
            while runs.iter().any(|run| provisional.execute_run(account, run)) {}
        }
        provisional
    }

    /// Executes `operation`, which has no nonce yet, as the next entry of `account`.
    pub fn execute_unsigned_entry(&mut self, account: AccountId, tag: EntryTag, operation: Operation) {
        let Some(state) = self.ledger.get_account(account) else { return };
        let run = Entries { tags: vec![tag], ..Entries::new(state.next_nonce, state.spent_total, vec![operation]) };
        self.execute_run(account, &run);
    }

    /// Returns whether `run` consumed a nonce. Other entries than those that affect debts have no further effect, or a
    /// pending `Leave` or `Dissolve` would reject the entries of the accounts with higher ids.
    fn execute_run(&mut self, account: AccountId, run: &Entries) -> bool {
        let ledger = &mut self.ledger;
        let Some(state) = ledger.get_account(account).filter(|state| !state.is_expelled() && !ledger.is_dissolved())
        else {
            return false;
        };
        let evidence = DebitEvidence::Carried {
            spent_total: run.spent_total,
            entries_hash: Hash::ZERO,
            signature: Signature([0; 64]),
        };
        let mut has_executed = false;
        for (tag, operation) in run.iter_executable(state.next_nonce, state.entry_digest) {
            has_executed = true;
            if affects_debts(operation) {
                ledger.execute_entry(account, tag, operation, run, &evidence);
                self.entries.extend(ledger.new_records.iter().find_map(|record| record.as_entry().cloned()));
            } else {
                ledger.append_entry(account, tag, operation.clone(), None);
            }
            ledger.new_records.clear();
        }
        has_executed
    }
}
