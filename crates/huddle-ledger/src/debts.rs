//! Who owes whom, over one group or over a group and its continuations.
//!
//! Invariants: the net positions sum to zero, and each [`EntryOrigin`] counts at most once, for any subset and order of
//! groups. A copy counts only if its original is known not to be applied in the groups that are summed.

use std::collections::{BTreeMap, BTreeSet};

use huddle_types::{
    Account, AccountId, Amount, CarriedAction, CarriedEntry, CopiedContent, EntryCopy, EntryOrigin, EntryTag, GroupId,
    Lineage, Memo, Name, Nonce, Party, Position, PublicKey, fold_name,
};

use crate::clearing::plan_payments;
use crate::state::State;
use crate::{Clearing, Ledger, Payment, VerifiedStatement};

/// What one group contributes to [`Debts`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct GroupDebts {
    /// The group's id.
    pub group: GroupId,
    /// The group's name.
    pub name: Name,
    /// The groups whose debts belong to one sum with this one's.
    pub lineage: Lineage,
    /// Whether the group is dissolved.
    pub is_closed: bool,
    /// Whether each of these entries of this group is applied, for a caller that has read the log.
    pub origin_results: BTreeMap<EntryOrigin, bool>,
    /// The unpaid requests of a group before version 5, which had no expenses. Its splits are among them, and do not count.
    pub unpaid_requests: Vec<CountedExpense>,
    /// Whether the input lacks records of the log, among which may be a link that was rejected as `limit_reached`.
    pub may_lack_link: bool,
    log_length: u64,
    /// The position from which a statement holds the log, and the entries that are applied from there on.
    applied_entries: Option<(Position, BTreeSet<EntryOrigin>)>,
    missing_account_count: usize,
    accounts: BTreeMap<PublicKey, AccountDebt>,
    expenses: Vec<CountedExpense>,
    /// Each with its position and its sender.
    carried_entries: Vec<(Position, PublicKey, CarriedEntry)>,
    /// The generation of each group that a link names, and the link's first sender.
    links: BTreeMap<GroupId, (u8, PublicKey)>,
}

#[derive(Debug, Clone, PartialEq, Eq)]
struct AccountDebt {
    name: Name,
    next_nonce: Nonce,
    net: i128,
}

/// An expense with a share that was not paid.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct CountedExpense {
    /// Identifies it, and names its creditor.
    pub origin: EntryOrigin,
    /// Its position in `origin.group`, or `None` if a copy counts in its place.
    pub position: Option<Position>,
    /// What it was for.
    pub memo: Memo,
    /// The expense, including the author's own part.
    pub total: Amount,
    /// The shares that count.
    pub open_shares: Vec<(Party, Amount)>,
    /// The shares that went back to the author.
    pub declined_shares: Vec<(Party, Amount)>,
}

/// Whether the copy of an entry counts.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum CopyState {
    /// It counts, because the original is not applied or its group is not summed.
    Counted,
    /// The original counts.
    Superseded,
    /// The original may be applied, which only its group's log shows. The copy does not count.
    Undetermined,
}

/// What one party is owed, or owes if it is negative.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct NetPosition {
    /// The party's name. It is empty for a key that has an account in none of the groups.
    pub name: Name,
    /// The part from payments and deposits, whose debtors signed them.
    pub signed: i128,
    /// The part from open shares of expenses, which only their creditors signed.
    pub shares: i128,
}

/// The sum of some groups in one currency.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Debts {
    /// The position of each party. A guest has one spelling here and in `expenses` and `payments`.
    pub positions: BTreeMap<Party, NetPosition>,
    /// The payments outside the ledger that clear every position. Empty if `missing_account_count` is above 0.
    pub payments: Vec<Payment<Party>>,
    /// The expenses with open or declined shares.
    pub expenses: Vec<CountedExpense>,
    /// One copy of each entry that was entered again.
    pub copies: BTreeMap<EntryOrigin, (EntryCopy, CopyState)>,
    /// The number of archived accounts that the inputs lack.
    pub missing_account_count: usize,
}

/// `accounts` are by increasing id.
fn find_key(accounts: &[&Account], id: AccountId) -> Option<PublicKey> {
    accounts.binary_search_by_key(&id, |account| account.id).ok().map(|index| accounts[index].key)
}

impl GroupDebts {
    /// Reads `ledger`. `archived_accounts` should hold the last state of each of its archived accounts.
    pub fn from_ledger<'a>(ledger: &'a Ledger, archived_accounts: &'a [huddle_types::ArchivedAccount]) -> Self {
        let archived = ledger.state.archive.filter_current(archived_accounts).map(|archived| &archived.account);
        let accounts = BTreeMap::from_iter(ledger.iter_accounts().chain(archived).map(|account| (account.id, account)));
        Self::from_state(ledger.genesis(), &ledger.state, &Vec::from_iter(accounts.into_values()))
    }

    /// Reads `statement`.
    pub fn from_statement(statement: &VerifiedStatement) -> Self {
        let (accounts, records) = (statement.list_accounts(), statement.get_last_records());
        let entries = records.iter().filter_map(|record| record.as_entry()).filter(|entry| entry.rejection.is_none());
        let origins = entries.filter_map(|entry| {
            Some(EntryOrigin { group: *statement.group(), author: find_key(&accounts, entry.account)?, tag: entry.tag })
        });
        let first_position = statement.log().length() - records.len() as u64;
        let can_be_continued = statement.genesis().extension.vendor.is_none();
        let mut debts = Self {
            applied_entries: Some((first_position, origins.collect())),
            may_lack_link: can_be_continued && first_position > 0 && statement.state.is_expense_book_full(),
            ..Self::from_state(statement.genesis(), &statement.state, &accounts)
        };
        let links = records.iter().filter_map(|record| statement.state.find_rejected_link(record.as_entry()?));
        links.for_each(|(group, generation, sender)| _ = debts.links.entry(group).or_insert((generation, sender)));
        debts
    }

    /// `accounts` are by increasing id.
    fn from_state(genesis: &huddle_types::Genesis, state: &State, accounts: &[&Account]) -> Self {
        let (group, book) = (genesis.compute_group_id(), &state.v5_extension.expense_book);
        let find_key = |id| find_key(accounts, id);
        let convert_shares = |shares: &[huddle_types::Share]| {
            Vec::from_iter(
                shares.iter().filter_map(|share| Some((Party::Member(find_key(share.debtor)?), share.amount))),
            )
        };
        let expenses = book.expenses.iter().filter_map(|(&position, expense)| {
            let mut open_shares = convert_shares(state.requests.get(position).map_or(&[], |open| &open.request.shares));
            open_shares
                .extend(expense.guest_shares.iter().map(|share| (Party::Guest(share.name.clone()), share.amount)));
            Some(CountedExpense {
                origin: EntryOrigin { group, author: find_key(expense.author)?, tag: expense.tag },
                position: Some(position),
                memo: expense.memo.clone(),
                total: expense.total,
                open_shares,
                declined_shares: convert_shares(&expense.declined_shares),
            })
        });
        let carried_entries = (book.carried_entries.iter())
            .filter_map(|(&position, (sender, entry))| Some((position, find_key(*sender)?, entry.clone())));
        let (links, carried_entries): (Vec<_>, _) = carried_entries.partition(|(.., entry)| entry.as_link().is_some());
        let links = links
            .iter()
            .rev()
            .filter_map(|(_, sender, entry)| entry.as_link().map(|(group, generation)| (group, (generation, *sender))));
        let requests = state.requests.iter_requests().filter(|_| !genesis.is_v5());
        let unpaid_requests = requests.filter_map(|(position, open)| {
            Some(CountedExpense {
                origin: EntryOrigin { group, author: find_key(open.payee)?, tag: EntryTag::NONE },
                position: Some(position),
                memo: open.request.memo.clone(),
                total: open.request.sum_shares(),
                open_shares: convert_shares(&open.request.shares),
                declined_shares: Vec::new(),
            })
        });
        let cleared = accounts.iter().zip(Clearing::new(accounts, Some(genesis.issuer)).accounts);
        let debts = cleared.map(|(account, cleared)| {
            (account.key, AccountDebt { name: account.name.clone(), next_nonce: account.next_nonce, net: cleared.net })
        });
        Self {
            group,
            name: genesis.name.clone(),
            lineage: genesis.get_lineage(),
            is_closed: state.is_dissolved,
            unpaid_requests: unpaid_requests.collect(),
            may_lack_link: false,
            applied_entries: None,
            origin_results: BTreeMap::new(),
            log_length: state.log.length(),
            missing_account_count: (state.account_count as usize).saturating_sub(accounts.len()),
            accounts: debts.collect(),
            expenses: expenses.collect(),
            carried_entries,
            links: links.collect(),
        }
    }

    /// Iterates over this group's own expenses with a share that was not paid.
    pub fn iter_expenses(&self) -> impl Iterator<Item = &CountedExpense> {
        self.expenses.iter()
    }

    /// Iterates over the copies that this group holds of other groups' entries.
    pub fn iter_copies(&self) -> impl Iterator<Item = (&EntryOrigin, &EntryCopy)> {
        self.carried_entries.iter().filter_map(|(_, _, entry)| match &entry.action {
            CarriedAction::Copy(copy) => Some((&entry.origin, copy)),
            CarriedAction::Cancel => None,
        })
    }

    /// Iterates over the carried entries of `sender` that are no links, each with its position.
    pub fn iter_carried_entries(&self, sender: &PublicKey) -> impl Iterator<Item = (Position, &CarriedEntry)> {
        self.carried_entries.iter().filter(move |each| each.1 == *sender).map(|(position, _, entry)| (*position, entry))
    }

    /// Iterates over the groups that this one's links name, each with its generation and the member who named it.
    pub fn iter_links(&self) -> impl Iterator<Item = (GroupId, u8, PublicKey)> {
        self.links.iter().map(|(&group, &(generation, sender))| (group, generation, sender))
    }

    /// Adds the links of `other`, which is of the same group and has no longer log.
    pub fn merge_links(&mut self, other: &Self) {
        other.links.iter().for_each(|(&group, &link)| _ = self.links.entry(group).or_insert(link));
        self.may_lack_link &= other.may_lack_link || other.log_length < self.log_length;
    }

    /// Returns whether this names each group that `other` names, and rules out further links if `other` does.
    pub fn covers_links(&self, other: &Self) -> bool {
        other.links.keys().all(|group| self.links.contains_key(group)) && (other.may_lack_link || !self.may_lack_link)
    }

    /// Removes the copies, unless this group is a continuation. Those of a first group can have no original.
    pub fn remove_invented_copies(&mut self) {
        self.carried_entries.retain(|(.., entry)| self.lineage.generation > 0 || entry.action == CarriedAction::Cancel);
    }

    /// Returns the number of records that the state covers.
    pub fn get_log_length(&self) -> u64 {
        self.log_length
    }

    /// Returns whether `sender` has a carried entry in this group with the origin and the kind of action of `entry`.
    pub fn has_carried_entry(&self, sender: &PublicKey, entry: &CarriedEntry) -> bool {
        let get_identity = |entry: &CarriedEntry| (entry.origin, entry.action == CarriedAction::Cancel);
        self.carried_entries.iter().any(|(_, key, other)| key == sender && get_identity(other) == get_identity(entry))
    }

    /// Removes the carried entries other than links, and returns their number. The sums of such groups can be added up.
    pub fn remove_carried_entries(&mut self) -> usize {
        std::mem::take(&mut self.carried_entries).len()
    }

    /// Returns the state of `copy`, whose `origin` is in this group.
    pub fn classify_copy(&self, origin: &EntryOrigin, copy: &EntryCopy) -> CopyState {
        let is_open_expense = self.expenses.iter().any(|expense| expense.origin == *origin);
        let account = self.accounts.get(&origin.author);
        let may_have_executed = account.map_or(self.missing_account_count > 0, |each| each.next_nonce > copy.min_nonce);
        let logged_result = self.applied_entries.as_ref().filter(|_| account.is_some()).and_then(|(start, applied)| {
            Some(applied.contains(origin)).filter(|&is_applied| is_applied || *start <= copy.min_position)
        });
        match self.origin_results.get(origin).copied().or(logged_result) {
            _ if is_open_expense => CopyState::Superseded,
            Some(true) => CopyState::Superseded,
            None if may_have_executed => CopyState::Undetermined,
            _ => CopyState::Counted,
        }
    }
}

impl VerifiedStatement {
    /// Returns the number of open expenses and carried entries, which affect [`Debts`] and no balance.
    pub fn count_expense_entries(&self) -> usize {
        let book = &self.state.v5_extension.expense_book;
        book.expenses.len() + book.carried_entries.values().filter(|(_, entry)| entry.as_link().is_none()).count()
    }
}

impl CountedExpense {
    /// Returns whether `key` is the author, or has an open share.
    pub fn can_cancel(&self, key: &PublicKey) -> bool {
        *key == self.origin.author || self.open_shares.iter().any(|(debtor, _)| *debtor == Party::Member(*key))
    }

    /// Applies the cancellations by `senders`. Returns false if the author has withdrawn the expense.
    fn apply_cancellations(&mut self, senders: &BTreeSet<PublicKey>) -> bool {
        let is_declined =
            |(debtor, _): &mut (Party, Amount)| matches!(debtor, Party::Member(key) if senders.contains(key));
        self.declined_shares.extend(self.open_shares.extract_if(.., is_declined));
        !senders.contains(&self.origin.author)
    }
}

impl Debts {
    /// Sums `groups`, which must have one currency. Of several states of one group, the latest counts.
    pub fn sum_groups(groups: &[GroupDebts]) -> Self {
        let mut by_length = Vec::from_iter(groups);
        by_length.sort_by_key(|each| {
            let first_logged_position = each.applied_entries.as_ref().map(|(start, _)| *start);
            (each.log_length, std::cmp::Reverse((each.missing_account_count, first_logged_position)))
        });
        let groups = BTreeMap::from_iter(by_length.into_iter().map(|each| (each.group, each)));
        let mut debts = Self::default();
        let mut cancellations: BTreeMap<EntryOrigin, BTreeSet<PublicKey>> = BTreeMap::new();
        for group in groups.values() {
            debts.missing_account_count += group.missing_account_count;
            debts.expenses.extend(group.expenses.iter().cloned());
            for (&key, account) in &group.accounts {
                let position = debts.positions.entry(Party::Member(key)).or_default();
                position.signed += account.net;
                if position.name == Name::default() {
                    position.name = account.name.clone();
                }
            }
            for (origin, copy) in group.iter_copies() {
                let state =
                    groups.get(&origin.group).map_or(CopyState::Counted, |each| each.classify_copy(origin, copy));
                debts.copies.entry(*origin).or_insert((copy.clone(), state));
            }
            for (_, sender, entry) in group.carried_entries.iter().filter(|each| each.2.action == CarriedAction::Cancel)
            {
                cancellations.entry(entry.origin).or_default().insert(*sender);
            }
        }
        debts.add_copies();
        debts.expenses.retain_mut(|each| cancellations.get(&each.origin).is_none_or(|by| each.apply_cancellations(by)));
        debts.add_shares();
        if debts.missing_account_count == 0 {
            let claims = Vec::from_iter(debts.positions.iter().map(|(party, each)| (party, each.signed + each.shares)));
            let clone_parties = |Payment { payer, payee, amount }: Payment<&Party>| Payment {
                payer: payer.clone(),
                payee: payee.clone(),
                amount,
            };
            debts.payments = plan_payments(&claims).into_iter().map(clone_parties).collect();
        }
        debts
    }

    fn add_copies(&mut self) {
        for (&origin, (copy, _)) in self.copies.iter().filter(|(_, (_, state))| *state == CopyState::Counted) {
            match &copy.content {
                &CopiedContent::Payment { payee, amount } => {
                    self.positions.entry(Party::Member(origin.author)).or_default().signed -= i128::from(amount);
                    self.positions.entry(Party::Member(payee)).or_default().signed += i128::from(amount);
                }
                CopiedContent::Expense { total, shares } => self.expenses.push(CountedExpense {
                    origin,
                    position: None,
                    memo: copy.memo.clone(),
                    total: *total,
                    open_shares: shares.clone(),
                    declined_shares: Vec::new(),
                }),
            }
        }
    }

    fn add_shares(&mut self) {
        let mut spellings: BTreeMap<String, Name> = BTreeMap::new();
        for expense in &mut self.expenses {
            for (debtor, amount) in &mut expense.open_shares {
                let mut new_position = NetPosition::default();
                if let Party::Guest(name) = debtor {
                    *name = spellings.entry(fold_name(name.as_str())).or_insert_with(|| name.clone()).clone();
                    new_position.name = name.clone();
                }
                self.positions.entry(debtor.clone()).or_insert(new_position).shares -= i128::from(*amount);
                self.positions.entry(Party::Member(expense.origin.author)).or_default().shares += i128::from(*amount);
            }
        }
    }
}
