//! The entries that the groups of one lineage must hold of each other: copies forward, and links and cancellations backward.

use std::collections::BTreeMap;

use huddle_ledger::{CopyState, CountedExpense, Ledger};
use huddle_types::{
    CarriedAction, CarriedEntry, CopiedContent, Currency, EntryCopy, EntryOrigin, EntryRecord, GroupId, Memo,
    Operation, Party, PublicKey, Purpose,
};

use super::{DebtReport, EntryRow, describe_carried_entry};

/// Returns the carried entry with the effect of `entry`, which has no position in `ledger`, on who owes whom. `provisional` has
/// executed it, and so holds every account that it names.
pub(crate) fn build_carried_entry(ledger: &Ledger, provisional: &Ledger, entry: &EntryRecord) -> Option<CarriedEntry> {
    let find_key = |id| provisional.get_account(id).map(|account| account.key);
    let (group, author) = (*ledger.group(), find_key(entry.account)?);
    let (memo, content) = match &entry.operation {
        Operation::Carried(carried) => return Some((**carried).clone()),
        Operation::CancelRequest(position) => {
            let (author, tag) = ledger.find_expense_entry(*position)?;
            let origin = EntryOrigin { group, author: find_key(author)?, tag };
            return Some(CarriedEntry { origin, action: CarriedAction::Cancel });
        }
        // The share counts already, and its payment only replaces it.
        Operation::Transfer(transfer) if matches!(transfer.get_purpose(), Purpose::Request(position) if ledger.is_open_expense(position)) =>
        {
            return None;
        }
        Operation::Transfer(transfer) => {
            let content = CopiedContent::Payment { payee: find_key(transfer.payee)?, amount: transfer.amount };
            (transfer.get_memo().parse().ok()?, content)
        }
        // The issuer holds the cash, and owes it.
        Operation::Deposit(deposit) if author == ledger.genesis().issuer && deposit.payee != author => {
            (Memo::default(), CopiedContent::Payment { payee: deposit.payee, amount: deposit.amount })
        }
        Operation::Expense(expense) => {
            let request = &expense.split.request;
            let shares =
                request.shares.iter().map(|share| Some((Party::Member(find_key(share.debtor)?), share.amount)));
            let guests =
                expense.guest_shares.iter().map(|share| Some((Party::Guest(share.name.clone()), share.amount)));
            let shares = shares.chain(guests).collect::<Option<_>>()?;
            (request.memo.clone(), CopiedContent::Expense { total: expense.split.total, shares })
        }
        _ => return None,
    };
    let min_nonce = ledger.get_account(entry.account).map_or(0, |account| account.next_nonce);
    let copy = EntryCopy { min_nonce, min_position: ledger.log().length(), memo, content };
    Some(CarriedEntry { origin: EntryOrigin { group, author, tag: entry.tag }, action: CarriedAction::Copy(copy) })
}

fn copy_expense(expense: &CountedExpense) -> Option<CarriedEntry> {
    let content = CopiedContent::Expense { total: expense.total, shares: expense.open_shares.clone() };
    let copy = EntryCopy { min_nonce: 0, min_position: expense.position?, memo: expense.memo.clone(), content };
    (!expense.open_shares.is_empty())
        .then_some(CarriedEntry { origin: expense.origin, action: CarriedAction::Copy(copy) })
}

impl DebtReport {
    /// Lists what the own `key` must submit to the group of `target` to enter its pending entries of this group again. Nobody
    /// else holds an unshared group that `target` supersedes, so its final expenses and carried entries follow too.
    pub fn list_missing_copies(&self, key: &PublicKey, target: &Self) -> Vec<CarriedEntry> {
        if self.rank >= target.rank {
            return Vec::new();
        }
        let mut entries = self.own_pending_entries.clone();
        if self.is_unshared() {
            let is_final = |position| position < self.final_length;
            let expenses = self
                .debts
                .iter_expenses()
                .filter(|each| each.origin.author == *key && each.position.is_some_and(is_final));
            entries.extend(expenses.filter_map(copy_expense));
            let carried = self.debts.iter_carried_entries(key).filter(|&(position, _)| is_final(position));
            entries.extend(carried.map(|(_, entry)| entry.clone()));
        }
        entries.retain(|entry| !target.debts.has_carried_entry(key, entry));
        entries
    }

    fn is_unshared(&self) -> bool {
        !self.rank.1
    }

    /// Returns the amount and the memo of `entry`, and `reason`, for a message about the entries that were not entered again.
    pub fn describe_missing_copy(entry: &CarriedEntry, reason: &str, currency: &Currency) -> String {
        let (amount, memo) = describe_carried_entry(entry);
        describe_entry(amount, memo, reason, currency)
    }

    /// Describes the pending requests of the own `key` that do not count now, and of which `target` has no copy. Entries that
    /// this node lacks may still make them apply.
    pub fn describe_uncounted_requests(&self, key: &PublicKey, target: &Self, currency: &Currency) -> Vec<String> {
        let lacks_copy =
            |row: &&EntryRow| target.debts.iter_copies().all(|(origin, _)| *origin != row.get_origin(self.debts.group));
        let rejected = self.provisional_entries.iter().filter(|row| row.reason.is_some() && row.amount.is_some());
        let rows = self.undecided_requests.iter().chain(rejected).filter(|row| row.author == *key).filter(lacks_copy);
        rows.map(|row| describe_entry(row.amount, &row.reference, row.reason.as_deref().unwrap_or_default(), currency))
            .collect()
    }

    /// Iterates over the groups that this one's links name, each with its generation.
    pub fn iter_linked_groups(&self) -> impl Iterator<Item = (GroupId, u8)> {
        self.debts.iter_links().map(|(group, generation, _)| (group, generation))
    }

    /// Lists the operations with which the own `key` tells this group's members of the other groups: a link to each of the
    /// `known_groups`, which are by generation, and its final cancellations in `reports` of this group's expenses.
    pub fn list_lineage_operations(
        &self,
        key: &PublicKey,
        known_groups: &BTreeMap<GroupId, u8>,
        reports: &[Self],
    ) -> Vec<Operation> {
        // A continuation's genesis names the first group.
        let mut unlinked = known_groups.clone();
        unlinked.retain(|&group, generation| *generation > 0 && group != self.debts.group);
        self.iter_linked_groups().for_each(|(group, _)| _ = unlinked.remove(&group));
        let links = unlinked.into_iter().map(|(group, generation)| CarriedEntry::new_link(*key, group, generation));
        let mut cancellations = BTreeMap::new();
        for report in reports.iter().filter(|report| report.debts.group != self.debts.group) {
            let entries = report.debts.iter_carried_entries(key).filter(|(position, entry)| {
                *position < report.final_length
                    && entry.action == CarriedAction::Cancel
                    && entry.origin.group == self.debts.group
            });
            cancellations.extend(entries.map(|(_, entry)| (entry.origin, entry)));
        }
        let cancellations =
            cancellations.into_values().filter_map(|entry| self.repeat_cancellation(key, entry, reports));
        links.map(|link| Operation::Carried(Box::new(link))).chain(cancellations).collect()
    }

    /// Returns the operation with the effect of `cancellation` in this group, unless it can have none.
    fn repeat_cancellation(&self, key: &PublicKey, cancellation: &CarriedEntry, reports: &[Self]) -> Option<Operation> {
        let origin = &cancellation.origin;
        let carried = || Operation::Carried(Box::new(cancellation.clone()));
        if let Some(expense) = self.debts.iter_expenses().find(|expense| expense.origin == *origin) {
            let position = expense.position.filter(|&position| position < self.final_length);
            return expense.can_cancel(key).then(|| position.map_or_else(carried, Operation::CancelRequest));
        }
        // This node knows the expense only from its copy, and its author may still have it ordered.
        let mut copies = reports.iter().flat_map(|report| report.debts.iter_copies());
        let may_be_ordered =
            copies.any(|(each, copy)| each == origin && self.debts.classify_copy(origin, copy) == CopyState::Counted);
        (may_be_ordered && !self.debts.has_carried_entry(key, cancellation)).then(carried)
    }
}

fn describe_entry(amount: Option<u64>, memo: &str, reason: &str, currency: &Currency) -> String {
    let subject = amount.map_or_else(|| "an answer to an expense".to_owned(), |amount| currency.format_money(amount));
    if memo.is_empty() { format!("{subject} ({reason})") } else { format!("{subject} {memo:?} ({reason})") }
}
