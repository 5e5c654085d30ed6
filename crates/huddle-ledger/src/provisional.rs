//! Executes entries that have no position yet on a copy of the ledger.

use std::collections::BTreeMap;

use huddle_types::{
    AccountId, Amount, ArchivedAccount, DebitEvidence, Entries, EntryRecord, EntryTag, Hash, Join, Operation,
    PublicKey, Signature,
};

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
    ///
    /// An entry that would be rejected waits for the other accounts' entries, and then for `joins`. Its sender may have seen them.
    pub fn new<'a>(
        ledger: &Ledger,
        runs: impl IntoIterator<Item = (AccountId, &'a Entries)>,
        joins: &[(PublicKey, &Join)],
    ) -> Self {
        let mut by_account: BTreeMap<AccountId, Vec<&Entries>> = BTreeMap::new();
        runs.into_iter().for_each(|(account, run)| by_account.entry(account).or_default().push(run));
        let mut provisional = Self { ledger: ledger.clone(), entries: Vec::new() };
        while provisional.execute_runs(&by_account) {}
        joins.iter().for_each(|(key, join)| provisional.execute_join(key, join));
        while provisional.execute_runs(&by_account) || provisional.reject_waiting_entries(&by_account) {}
        provisional
    }

    /// Executes each account's entries up to the first that would be rejected. Returns whether any consumed a nonce.
    fn execute_runs(&mut self, by_account: &BTreeMap<AccountId, Vec<&Entries>>) -> bool {
        let log_length = self.ledger.log().length();
        for (&account, runs) in by_account {
            while runs.iter().any(|run| self.execute_run(account, run, false)) {}
        }
        self.ledger.log().length() > log_length
    }

    /// Rejects each account's next entry unless the remaining entries may still fund it. If they may fund all, it rejects one.
    /// Returns false if no entry remains.
    fn reject_waiting_entries(&mut self, by_account: &BTreeMap<AccountId, Vec<&Entries>>) -> bool {
        let (mut debits, mut credits) = (BTreeMap::new(), BTreeMap::<AccountId, i128>::new());
        for (&id, runs) in by_account {
            let Some(account) = self.ledger.get_account(id) else { continue };
            let entries = runs.iter().flat_map(|run| run.get_nonces().zip(&run.operations)).collect::<Vec<_>>();
            let remaining = entries.into_iter().rev().filter(|&(nonce, _)| nonce >= account.next_nonce);
            let remaining = BTreeMap::from_iter(remaining);
            debits.extend(remaining.get(&account.next_nonce).map(|next| (id, (next.get_debit(), account.balance))));
            for (payee, amount) in remaining.into_values().filter_map(|operation| self.find_credit(operation)) {
                *credits.entry(payee).or_default() += i128::from(amount);
            }
        }
        let may_be_funded = |id: &AccountId| {
            let (debit, balance) = debits[id];
            let shortfall = i128::from(debit) - i128::from(balance) - i128::from(self.ledger.genesis().credit_limit);
            credits.get(id).is_some_and(|&credit| (1..=credit).contains(&shortfall))
        };
        let (fundable, unfundable): (Vec<_>, Vec<_>) = debits.keys().copied().partition(may_be_funded);
        let mut reject_entry = |id: AccountId| by_account[&id].iter().any(|run| self.execute_run(id, run, true));
        unfundable.into_iter().filter(|&id| reject_entry(id)).count() > 0 || fundable.into_iter().any(reject_entry)
    }

    /// Returns the account whose balance `operation` would raise, and the amount.
    fn find_credit(&self, operation: &Operation) -> Option<(AccountId, Amount)> {
        match operation {
            Operation::Transfer(transfer) => Some((transfer.payee, transfer.amount)),
            Operation::Deposit(deposit) => Some((self.ledger.find_account_id(&deposit.payee)?, deposit.amount)),
            _ => None,
        }
    }

    /// The nonce of a former member's join stays unused, because its run consumes that.
    fn execute_join(&mut self, key: &PublicKey, join: &Join) {
        let ledger = &mut self.ledger;
        match ledger.find_account_id(key) {
            _ if ledger.is_dissolved() || ledger.check_join(key, &join.admission).is_err() => {}
            Some(id) if ledger.is_archived(id) => {}
            Some(id) => ledger.reopen_account(id, join),
            None => _ = ledger.open_account(*key, join),
        }
        ledger.new_records.clear();
    }

    /// Makes `archived` active, as the group does before an entry that names it.
    pub fn revive_account(&mut self, archived: &ArchivedAccount) {
        self.ledger.revive_account(archived);
        self.ledger.new_records.clear();
    }

    /// Executes `operation`, which has no nonce yet, as the next entry of `account`.
    pub fn execute_unsigned_entry(&mut self, account: AccountId, tag: EntryTag, operation: Operation) {
        let Some(state) = self.ledger.get_account(account) else { return };
        let run = Entries { tags: vec![tag], ..Entries::new(state.next_nonce, state.spent_total, vec![operation]) };
        self.execute_run(account, &run, true);
    }

    /// Executes `run` up to an entry that would be rejected, other than its first if `can_reject_first`.
    ///
    /// Returns whether `run` consumed a nonce. Other entries than those that affect debts have no further effect, or a
    /// pending `Leave` or `Dissolve` would reject the entries of the accounts with higher ids.
    fn execute_run(&mut self, account: AccountId, run: &Entries, can_reject_first: bool) -> bool {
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
        let (key, nonces) = (state.key, state.next_nonce..);
        for ((tag, operation), nonce) in run.iter_executable(state.next_nonce, state.entry_digest).zip(nonces) {
            let is_valid = || {
                ledger.check_operation(account, operation).is_ok()
                    && run.iter_conditions(nonce).all(|condition| ledger.check_condition(&key, condition).is_ok())
            };
            if (has_executed || !can_reject_first) && affects_debts(operation) && !is_valid() {
                break;
            }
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
