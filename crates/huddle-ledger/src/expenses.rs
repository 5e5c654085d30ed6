//! The expenses and carried entries that still affect who owes whom. They are in the state, because logs have gaps.
//!
//! An expense's unpaid shares of accounts are an open request, so they are paid and declined like any other.

use std::collections::{BTreeMap, BTreeSet};

use huddle_types::{
    AccountId, Amount, CarriedAction, CarriedEntry, CopiedContent, EntryOrigin, EntryRecord, EntryTag, Expense,
    GroupId, GuestShare, MAX_VOTERS, Memo, Name, Operation, Party, PaymentRequest, Position, PublicKey, Rejection,
    Share, Split, fold_name,
};
use serde::{Deserialize, Serialize};

use crate::execution::ensure;
use crate::money::check_amount;
use crate::prepare::divide_amount;
use crate::state::State;
use crate::{Ledger, PrepareError};

/// Sizes count in units of one account's share, of which a payload holds [`MAX_VOTERS`].
const UNIT_BYTES: usize = 10;
/// A share that names a guest.
const GUEST_SHARE_SIZE: usize = 8;
/// A share that names its debtor by key.
const KEYED_SHARE_SIZE: usize = 4;
/// The most expenses and carried entries of one author, and their largest total size.
const AUTHOR_LIMITS: (usize, usize) = (256, 8192);
/// The same limits for a group, which keep the book to a third of the largest snapshot that catch-up transfers.
const GROUP_LIMITS: (usize, usize) = (4096, 32_768);

/// An expense that is not withdrawn, and has a share that was not paid.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct OpenExpense {
    pub author: AccountId,
    pub tag: EntryTag,
    pub memo: Memo,
    pub total: Amount,
    pub guest_shares: Vec<GuestShare>,
    pub declined_shares: Vec<Share>,
}

/// Both maps are by log position.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ExpenseBook {
    pub expenses: BTreeMap<Position, OpenExpense>,
    pub carried_entries: BTreeMap<Position, (AccountId, CarriedEntry)>,
}

/// Returns the size of an expense without its shares. The open request holds a second copy of `memo`.
fn compute_base_size(memo: &Memo) -> usize {
    3 + 2 * memo.as_str().len() / UNIT_BYTES
}

/// Returns the base size of `entry`, and the size of its origin and its shares.
fn compute_carried_sizes(entry: &CarriedEntry) -> (usize, usize) {
    let get_size = |(party, _): &(Party, Amount)| match party {
        Party::Member(_) => KEYED_SHARE_SIZE,
        Party::Guest(_) => GUEST_SHARE_SIZE,
    };
    let origin_size = 2 * KEYED_SHARE_SIZE;
    let CarriedAction::Copy(copy) = &entry.action else { return (0, origin_size) };
    let share_size = match &copy.content {
        CopiedContent::Payment { .. } => KEYED_SHARE_SIZE,
        CopiedContent::Expense { shares, .. } => shares.iter().map(get_size).sum(),
    };
    (compute_base_size(&copy.memo), origin_size + share_size)
}

/// Checks that `entry` fits into a payload.
pub fn check_carried_size(entry: &CarriedEntry) -> Result<(), Rejection> {
    ensure(compute_carried_sizes(entry).1 <= MAX_VOTERS, Rejection::InvalidRequest)
}

/// Checks that there are `shares`, and that they sum to at most `total`.
fn check_shares(total: Amount, shares: impl Iterator<Item = Amount> + Clone) -> Result<(), Rejection> {
    shares.clone().chain([total]).try_for_each(check_amount)?;
    ensure((1..=total).contains(&shares.fold(0, Amount::saturating_add)), Rejection::InvalidSplit)
}

/// Returns whether an entry of `author` with `size` fits beside `sizes`, which are from [`State::list_book_sizes`].
fn has_capacity(sizes: &[(AccountId, usize)], author: AccountId, size: usize) -> bool {
    let is_within = |owner: Option<AccountId>, (max_count, max_size): (usize, usize)| {
        let owned = sizes.iter().filter(|(each, _)| owner.is_none_or(|owner| owner == *each));
        owned.clone().count() < max_count && owned.map(|(_, size)| size).sum::<usize>() + size <= max_size
    };
    is_within(Some(author), AUTHOR_LIMITS) && is_within(None, GROUP_LIMITS)
}

impl State {
    /// Lists the author and the size of each open expense and carried entry.
    fn list_book_sizes(&self) -> Vec<(AccountId, usize)> {
        let book = &self.v5_extension.expense_book;
        let expenses = book.expenses.iter().map(|(&position, expense)| {
            let unpaid_count = self.requests.get(position).map_or(0, |open| open.request.shares.len());
            let guest_size = GUEST_SHARE_SIZE * expense.guest_shares.len();
            (
                expense.author,
                compute_base_size(&expense.memo) + unpaid_count + expense.declined_shares.len() + guest_size,
            )
        });
        let carried = book.carried_entries.values().map(|(sender, entry)| {
            let (base_size, share_size) = compute_carried_sizes(entry);
            (*sender, base_size + share_size)
        });
        expenses.chain(carried).collect()
    }

    /// See [`Ledger::is_expense_book_full`].
    pub(crate) fn is_expense_book_full(&self) -> bool {
        // All links have one size.
        let link = CarriedEntry::new_link(PublicKey([0; 32]), GroupId([0; 32]), 1);
        let ((base_size, share_size), sizes) = (compute_carried_sizes(&link), self.list_book_sizes());
        let authors = BTreeSet::from_iter(sizes.iter().map(|&(author, _)| author));
        authors.into_iter().any(|author| !has_capacity(&sizes, author, base_size + share_size))
    }

    /// See [`Ledger::find_rejected_link`].
    pub(crate) fn find_rejected_link(&self, record: &EntryRecord) -> Option<(GroupId, u8, PublicKey)> {
        let (Operation::Carried(entry), Some(rejection)) = (&record.operation, record.rejection) else { return None };
        let (group, generation) = entry.as_link()?;
        let sender = match self.accounts.get(&record.account) {
            // This rejection follows the checks of the origin's author and of its role, and the sender may be archived.
            _ if rejection == Rejection::LimitReached => entry.origin.author,
            Some(account) if !account.extension.is_customer || self.hosts.contains_key(&account.id) => account.key,
            _ => return None,
        };
        Some((group, generation, sender))
    }
}

impl Ledger {
    /// Returns the group, the generation and the sender of the link in `record`, if a member has sent it and it is rejected.
    pub fn find_rejected_link(&self, record: &EntryRecord) -> Option<(GroupId, u8, PublicKey)> {
        self.state.find_rejected_link(record)
    }

    /// Returns whether the entry at `position` is an expense that is not withdrawn and has a share that was not paid.
    pub fn is_open_expense(&self, position: Position) -> bool {
        self.state.v5_extension.expense_book.expenses.contains_key(&position)
    }

    /// Returns whether a [link](CarriedEntry::new_link) to `group` is applied.
    pub fn has_link(&self, group: &GroupId) -> bool {
        let mut entries = self.state.v5_extension.expense_book.carried_entries.values();
        entries.any(|(_, entry)| entry.as_link().is_some_and(|(linked, _)| linked == *group))
    }

    /// Returns whether any expense is open.
    pub fn has_expenses(&self) -> bool {
        !self.state.v5_extension.expense_book.expenses.is_empty()
    }

    /// Returns the origin of the open expense at `position`, unless its author is archived.
    pub fn find_expense_origin(&self, position: Position) -> Option<EntryOrigin> {
        let (author, tag) = self.find_expense_entry(position)?;
        Some(EntryOrigin { group: self.group, author: self.get_account(author)?.key, tag })
    }

    /// Returns the author and the tag of the open expense at `position`.
    pub fn find_expense_entry(&self, position: Position) -> Option<(AccountId, EntryTag)> {
        self.state.v5_extension.expense_book.expenses.get(&position).map(|expense| (expense.author, expense.tag))
    }

    pub(crate) fn is_expense_author(&self, position: Position, account: AccountId) -> bool {
        self.state.v5_extension.expense_book.expenses.get(&position).is_some_and(|expense| expense.author == account)
    }

    pub(crate) fn check_expense(&self, author: AccountId, expense: &Expense) -> Result<(), Rejection> {
        let (shares, guest_shares) = (&expense.split.request.shares, &expense.guest_shares);
        ensure(shares.is_sorted_by(|left, right| left.debtor < right.debtor), Rejection::InvalidRequest)?;
        for share in shares {
            self.state.get_account(share.debtor)?;
            ensure(share.debtor != author, Rejection::SelfPayment)?;
        }
        let amounts = shares.iter().map(|share| share.amount).chain(guest_shares.iter().map(|share| share.amount));
        check_shares(expense.split.total, amounts)?;
        let share_size = shares.len() + GUEST_SHARE_SIZE * guest_shares.len();
        self.check_book_capacity(author, (compute_base_size(&expense.split.request.memo), share_size))
    }

    pub(crate) fn check_carried_entry(&self, sender: AccountId, entry: &CarriedEntry) -> Result<(), Rejection> {
        if let CarriedAction::Copy(copy) = &entry.action {
            let author = self.state.get_account(sender)?.key;
            ensure(entry.origin.author == author && entry.origin.group != self.group, Rejection::InvalidArgument)?;
            match &copy.content {
                CopiedContent::Payment { amount, .. } => check_amount(*amount)?,
                CopiedContent::Expense { total, shares } => check_shares(*total, shares.iter().map(|share| share.1))?,
            }
        }
        self.check_book_capacity(sender, compute_carried_sizes(entry))
    }

    fn check_book_capacity(&self, author: AccountId, (base_size, share_size): (usize, usize)) -> Result<(), Rejection> {
        ensure(self.genesis.is_v5() && !self.is_customer(author), Rejection::InvalidArgument)?;
        ensure(share_size <= MAX_VOTERS, Rejection::InvalidRequest)?;
        let sizes = self.state.list_book_sizes();
        ensure(has_capacity(&sizes, author, base_size + share_size), Rejection::LimitReached)
    }

    /// Returns whether the ledger would reject some member's [link](CarriedEntry::new_link) as `limit_reached`.
    pub fn is_expense_book_full(&self) -> bool {
        self.state.is_expense_book_full()
    }

    /// Adds `expense`, which is the last record of the log and has `tag`.
    pub(crate) fn add_expense(&mut self, author: AccountId, tag: EntryTag, Expense { split, guest_shares }: &Expense) {
        let position = self.state.log.length() - 1;
        if !split.request.shares.is_empty() {
            self.state.requests.insert(position, author, &split.request);
        }
        let (memo, guest_shares) = (split.request.memo.clone(), guest_shares.clone());
        let expense = OpenExpense { author, tag, memo, total: split.total, guest_shares, declined_shares: Vec::new() };
        self.state.v5_extension.expense_book.expenses.insert(position, expense);
        self.apply_carried_cancellations(position);
    }

    /// Adds `entry`, which is the last record of the log.
    pub(crate) fn add_carried_entry(&mut self, sender: AccountId, entry: &CarriedEntry) {
        let position = self.state.log.length() - 1;
        self.state.v5_extension.expense_book.carried_entries.insert(position, (sender, entry.clone()));
        let mut positions = self.state.v5_extension.expense_book.expenses.keys().copied();
        if let Some(position) = positions.find(|&each| self.find_expense_origin(each) == Some(entry.origin)) {
            self.apply_carried_cancellations(position);
        }
    }

    /// Removes each carried cancellation of the open expense at `position`, and executes it as a `CancelRequest`. Its sender
    /// saw the expense while that was pending and had no position, so either may be ordered first.
    fn apply_carried_cancellations(&mut self, position: Position) {
        let Some(origin) = self.find_expense_origin(position) else { return };
        let cancellation = CarriedEntry { origin, action: CarriedAction::Cancel };
        let entries = &mut self.state.v5_extension.expense_book.carried_entries;
        for (_, (sender, _)) in Vec::from_iter(entries.extract_if(.., |_, (_, entry)| *entry == cancellation)) {
            if self.get_account(sender).is_some_and(|account| self.check_cancellation(position, account).is_ok()) {
                self.cancel_shares(position, sender);
            }
        }
    }

    /// Records that `sender` withdraws the expense at `position` or declines its share. Call it while the share is open.
    pub(crate) fn cancel_expense_share(&mut self, position: Position, sender: AccountId) {
        let share =
            self.state.requests.find_share(position, sender).map(|(_, amount)| Share { debtor: sender, amount });
        let expenses = &mut self.state.v5_extension.expense_book.expenses;
        match share {
            Some(share) => expenses.get_mut(&position).into_iter().for_each(|each| each.declined_shares.push(share)),
            None => drop(expenses.remove(&position)),
        }
    }

    /// Removes the expense at `position` if all its shares are paid.
    pub(crate) fn remove_paid_expense(&mut self, position: Position) {
        let is_paid = |expense: &OpenExpense| expense.guest_shares.is_empty() && expense.declined_shares.is_empty();
        if self.get_open_request(position).is_none()
            && self.state.v5_extension.expense_book.expenses.get(&position).is_some_and(is_paid)
        {
            self.state.v5_extension.expense_book.expenses.remove(&position);
        }
    }
}

/// Divides `total` among `accounts` and then `guests` by their weights, as [`crate::split_expense`] does.
pub fn build_expense(
    author: AccountId,
    total: Amount,
    accounts: &[(AccountId, u32)],
    guests: &[(Name, u32)],
    memo: Memo,
) -> Result<Expense, PrepareError> {
    let account_weights = accounts.iter().map(|&(account, weight)| (Ok(account), weight));
    let guest_weights = guests.iter().map(|(name, weight)| (Err(fold_name(name.as_str())), *weight));
    let amounts = divide_amount(total, &Vec::from_iter(account_weights.chain(guest_weights)))?;
    let shares = accounts.iter().zip(&amounts).map(|(&(debtor, _), &amount)| Share { debtor, amount });
    let mut shares = Vec::from_iter(shares.filter(|share| share.debtor != author && share.amount > 0));
    shares.sort_by_key(|share| share.debtor);
    let guest_shares = guests.iter().zip(&amounts[accounts.len()..]).filter(|(_, amount)| **amount > 0);
    let guest_shares =
        Vec::from_iter(guest_shares.map(|((name, _), &amount)| GuestShare { name: name.clone(), amount }));
    ensure(!shares.is_empty() || !guest_shares.is_empty(), PrepareError::InvalidSplit)?;
    ensure(shares.len() + GUEST_SHARE_SIZE * guest_shares.len() <= MAX_VOTERS, Rejection::InvalidRequest)?;
    Ok(Expense { split: Split { request: PaymentRequest { memo, shares }, total }, guest_shares })
}
