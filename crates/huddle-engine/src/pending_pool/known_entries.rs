//! Remembers each pending entry that this node has received or shown, until the log has its result.
//!
//! Invariant: only a record with its account, tag and content removes an entry, or for a link, a link to its group in the ledger. So
//! whatever keeps an entry from being ordered, the debts list it, and:
//! - A restored store signs those of its own account again. Each continued the account's chain in the ledger when it arrived, so
//!   none has a result while the account has no unknown entry.
//! - Any member signs a link whose sender can no longer have it applied.

use std::collections::{BTreeMap, BTreeSet};

use huddle_ledger::{Ledger, affects_debts};
use huddle_store::{Direction, Result as StoreResult, Store, Table};
use huddle_types::{
    Account, AccountId, CarriedEntry, Condition, Entries, EntryRecord, EntryTag, GroupId, Nonce, Operation, Position,
    PublicKey, Rejection,
};
use serde::{Deserialize, Serialize};

use crate::creator::budget::MAX_PENDING_COUNT;
use crate::outbox::{ChainHead, Outbox};

/// By big-endian account id and tag.
const KNOWN_ENTRIES: Table<[u8; 10], (EntryKey, KnownEntry)> = Table::new("engine.known_entries");

/// Bounds the entries of an author that keeps displacing its own. It covers all pending requests of a store and of a lost one.
const MAX_ENTRY_COUNT_PER_ACCOUNT: usize = 2 * MAX_PENDING_COUNT;
/// The records that one read of the log returns. A restart reads fewer than this many again.
pub(super) const PAGE_LENGTH: u64 = 1024;

/// The nonce of an own link that this node could not sign yet.
const UNSIGNED_NONCE: Nonce = Nonce::MAX;

/// An entry's account and tag. A link has the start of its group's id in place of a tag.
type EntryKey = (AccountId, EntryTag);

/// What this node knows of the chain in which an entry has its nonce.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum ChainState {
    /// It was only in an event. If that is dropped, its author may still send it.
    InEvent,
    /// The pool has had a signed run of it.
    InRun,
    /// Another chain of its account has executed.
    Displaced,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct KnownEntry {
    pub author: PublicKey,
    pub nonce: Nonce,
    pub operation: Operation,
    conditions: Vec<Condition>,
    state: ChainState,
    /// Why it has ended without a record of its content: its account was closed, or its author has voided its tag. Views then tell
    /// the members to settle it, so it is never signed again. A link has `LimitReached` once the log holds it with that rejection.
    end_reason: Option<Rejection>,
    /// The log has no result of it below this position.
    searched_length: Position,
}

/// Why a view does not count a known entry.
#[derive(Clone, Copy)]
pub(crate) enum Omission {
    /// A gap of the log may hold its result.
    LogUnavailable,
    /// It applies if its author returns.
    AwaitsAuthor,
    /// Other entries of its author have its place in the account's chain.
    Displaced,
    Rejected(Rejection),
}

#[derive(Default)]
pub(crate) struct KnownEntries {
    entries: BTreeMap<EntryKey, KnownEntry>,
    /// The keys of `entries` whose stored value is out of date.
    changed: BTreeSet<EntryKey>,
    /// The length of the log at the last search, and the number of records that it lacked.
    searched_log: (u64, u64),
}

fn encode_key((account, tag): EntryKey) -> [u8; 10] {
    let bytes = account.0.to_be_bytes();
    std::array::from_fn(|index| if index < bytes.len() { bytes[index] } else { tag.0[index - bytes.len()] })
}

fn find_link(operation: &Operation) -> Option<(GroupId, u8)> {
    if let Operation::Carried(entry) = operation { entry.as_link() } else { None }
}

/// Returns what identifies an entry among its account's, unless it changes no debt or only repeats a cancellation.
pub(super) fn find_identity(tag: EntryTag, operation: &Operation) -> Option<EntryTag> {
    match find_link(operation) {
        Some((group, _)) => Some(EntryTag(std::array::from_fn(|index| group.0[index]))),
        None => (tag != EntryTag::NONE && affects_debts(operation)).then_some(tag),
    }
}

impl Omission {
    pub fn get_code(self) -> &'static str {
        match self {
            Self::LogUnavailable => "log_unavailable",
            Self::AwaitsAuthor => "awaits_author",
            Self::Displaced => "displaced",
            Self::Rejected(reason) => reason.get_code(),
        }
    }
}

impl KnownEntry {
    /// Returns the group of this link, if the log holds it with the rejection `LimitReached`.
    fn find_logged_link(&self) -> Option<GroupId> {
        find_link(&self.operation).filter(|_| self.end_reason == Some(Rejection::LimitReached)).map(|(group, _)| group)
    }

    /// Returns why this entry of `account` does not count, given that no run or event executes it on `ledger`.
    pub fn classify_omission(&self, ledger: &Ledger, account: AccountId) -> Omission {
        let account = ledger.get_account(account);
        let is_nonce_free = account.is_some_and(|account| account.next_nonce <= self.nonce);
        match (self.end_reason, account) {
            _ if self.searched_length < ledger.log().length() && !is_nonce_free => Omission::LogUnavailable,
            // Its author may have entered it again, so a later dissolution or leave must not tell the members to settle it.
            (None | Some(Rejection::SenderClosed), _) if self.state == ChainState::Displaced => Omission::Displaced,
            (Some(reason), _) => Omission::Rejected(reason),
            _ if ledger.is_dissolved() => Omission::Rejected(Rejection::Dissolved),
            (_, Some(_)) if self.state == ChainState::InRun || !is_nonce_free => Omission::Displaced,
            _ => Omission::AwaitsAuthor,
        }
    }
}

impl KnownEntries {
    pub(super) fn load(store: &Store) -> StoreResult<Self> {
        let rows = store.read_rows(&KNOWN_ENTRIES, .., Direction::Ascending, usize::MAX)?;
        Ok(Self { entries: rows.into_iter().map(|(_, row)| row).collect(), ..Self::default() })
    }

    pub fn is_idle(&self) -> bool {
        self.entries.is_empty() && self.changed.is_empty()
    }

    fn iter_account(&self, account: AccountId) -> impl Iterator<Item = (&EntryKey, &KnownEntry)> {
        self.entries.range((account, EntryTag([0; 6]))..=(account, EntryTag([u8::MAX; 6])))
    }

    fn insert_entry(&mut self, ledger: &Ledger, account: AccountId, tag: EntryTag, entry: KnownEntry) {
        let Some(key) = find_identity(tag, &entry.operation).map(|identity| (account, identity)) else { return };
        let is_known = |known: &KnownEntry| {
            known.nonce == entry.nonce && known.state >= entry.state || known.find_logged_link().is_some()
        };
        if self.entries.get(&key).is_some_and(is_known)
            || find_link(&entry.operation).is_some_and(|(group, _)| ledger.has_link(&group))
        {
            return;
        }
        self.entries.insert(key, entry);
        self.changed.insert(key);
        if self.entries.len() > MAX_ENTRY_COUNT_PER_ACCOUNT
            && self.iter_account(account).count() > MAX_ENTRY_COUNT_PER_ACCOUNT
            && let Some((&(_, oldest_tag), _)) = self.iter_account(account).min_by_key(|(_, entry)| entry.nonce)
        {
            self.remove_entry(account, oldest_tag);
        }
    }

    /// Adds the entries of the authentic `run` of `account` that execute at `head`, which must follow its head in `ledger`.
    pub(super) fn add_run(&mut self, ledger: &Ledger, account: &Account, head: ChainHead, run: &Entries) {
        for ((tag, operation), nonce) in run.iter_executable(head.nonce, head.digest).zip(head.nonce..) {
            let entry = KnownEntry {
                author: account.key,
                nonce,
                operation: operation.clone(),
                conditions: run.iter_conditions(nonce).copied().collect(),
                state: ChainState::InRun,
                end_reason: None,
                searched_length: ledger.log().length(),
            };
            self.insert_entry(ledger, account.id, tag, entry);
        }
    }

    /// Adds `record` of `author`, which has no effect on `ledger` yet.
    pub fn add_record(&mut self, ledger: &Ledger, author: PublicKey, record: &EntryRecord) {
        let entry = KnownEntry {
            author,
            nonce: record.nonce,
            operation: record.operation.clone(),
            conditions: Vec::new(),
            state: ChainState::InEvent,
            end_reason: None,
            searched_length: ledger.log().length(),
        };
        self.insert_entry(ledger, record.account, record.tag, entry);
    }

    /// Adds the final `record` if it is a member's link that `ledger` has rejected, as it does behind a `Leave`.
    pub fn add_rejected_link(&mut self, ledger: &Ledger, record: &EntryRecord) {
        let Some((.., sender)) = ledger.find_rejected_link(record) else { return };
        self.add_record(ledger, sender, record);
        if record.rejection == Some(Rejection::LimitReached)
            && let Some(key) = find_identity(record.tag, &record.operation).map(|identity| (record.account, identity))
            && let Some(entry) = self.entries.get_mut(&key).filter(|entry| entry.end_reason != record.rejection)
        {
            entry.end_reason = record.rejection;
            self.changed.insert(key);
        }
    }

    /// Adds `operation` if it is a link, which `account` must sign before any `Leave` or `Dissolve` and cannot sign now.
    pub fn add_unsigned_link(&mut self, ledger: &Ledger, account: &Account, operation: Operation) {
        if find_link(&operation).is_some() {
            let record = EntryRecord {
                account: account.id,
                nonce: UNSIGNED_NONCE,
                tag: EntryTag::NONE,
                operation,
                rejection: None,
            };
            self.add_record(ledger, account.key, &record);
        }
    }

    /// Returns whether the log holds a link to `group` that was rejected as `limit_reached`.
    pub fn has_logged_link(&self, group: GroupId) -> bool {
        self.entries.values().any(|entry| entry.find_logged_link() == Some(group))
    }

    /// Returns whether `account` has signed an entry with `tag` that has neither a result nor ended.
    pub fn has_open_entry(&self, account: AccountId, tag: EntryTag) -> bool {
        self.entries.get(&(account, tag)).is_some_and(|entry| entry.end_reason.is_none())
    }

    /// Records that the log has an entry of `account` with `tag`.
    pub fn remove_entry(&mut self, account: AccountId, tag: EntryTag) {
        self.changed.extend(self.entries.remove_entry(&(account, tag)).map(|(key, _)| key));
    }

    /// Removes the entries whose results `ledger` or the log in `store` has gained since the last call.
    pub fn remove_ordered_entries(&mut self, ledger: &Ledger, store: &Store) -> StoreResult<()> {
        let missing_count = store.get_log_gaps().iter().map(|gap| gap.end - gap.start).sum();
        let log @ (log_length, _) = (store.get_log_length(), missing_count);
        if self.searched_log == log {
            return Ok(());
        }
        let is_linked = |entry: &KnownEntry| find_link(&entry.operation).is_some_and(|(id, _)| ledger.has_link(&id));
        self.changed.extend(self.entries.extract_if(.., |_, entry| is_linked(entry)).map(|(key, _)| key));
        for (&key @ (id, _), entry) in self.entries.iter_mut().filter(|(_, entry)| entry.end_reason.is_none()) {
            entry.end_reason = ledger.get_account(id).filter(|each| !each.is_open()).map(|_| Rejection::SenderClosed);
            self.changed.extend(entry.end_reason.map(|_| key));
        }
        let mut min_start = 0;
        while let Some(start) = (self.entries.values().map(|entry| entry.searched_length))
            .filter(|length| (min_start..log_length).contains(length))
            .min()
        {
            let end = self.search_page(ledger, store, start)?;
            min_start = end.max(start + 1);
        }
        self.searched_log = log;
        Ok(())
    }

    /// Marks the entries that follow one whose nonce `record`, at `position`, has consumed with another tag.
    fn mark_displaced_entries(&mut self, position: Position, record: &EntryRecord) {
        let is_pending = |entry: &KnownEntry| entry.searched_length <= position && entry.nonce != UNSIGNED_NONCE;
        let is_displaced = |(&(_, tag), entry): (&EntryKey, &KnownEntry)| {
            is_pending(entry)
                && entry.nonce == record.nonce
                && Some(tag) != find_identity(record.tag, &record.operation)
        };
        if self.iter_account(record.account).any(is_displaced) {
            for (&key, entry) in
                self.entries.iter_mut().filter(|(key, entry)| key.0 == record.account && is_pending(entry))
            {
                entry.state = ChainState::Displaced;
                self.changed.insert(key);
            }
        }
    }

    /// Marks the entries of `run`, which no longer continues the chain of `account`. Those that have executed get a result.
    pub(super) fn mark_displaced_run(&mut self, account: AccountId, run: &Entries) {
        for (nonce, &tag) in run.get_nonces().zip(&run.tags) {
            if let Some(entry) = self.entries.get_mut(&(account, tag)).filter(|entry| entry.nonce == nonce) {
                entry.state = ChainState::Displaced;
                self.changed.insert((account, tag));
            }
        }
    }

    /// Searches one page of the log from `start`, and returns its end.
    fn search_page(&mut self, ledger: &Ledger, store: &Store, start: Position) -> StoreResult<Position> {
        let page = store.read_log(start, Direction::Ascending, PAGE_LENGTH as usize)?;
        for (position, record) in page.iter().filter_map(|(position, record)| Some((position, record.as_entry()?))) {
            self.mark_displaced_entries(*position, record);
            let key = (record.account, record.tag);
            let Some(entry) = self.entries.get_mut(&key).filter(|entry| entry.searched_length <= *position) else {
                continue;
            };
            match record.operation {
                Operation::Void { reason } => entry.end_reason = Some(reason),
                _ => _ = self.entries.remove(&key),
            }
            self.changed.insert(key);
        }
        let end = start + page.len() as u64;
        for (&key, entry) in self.entries.iter_mut().filter(|(_, entry)| (start..end).contains(&entry.searched_length))
        {
            // The quota may discard the log of a group that has ended.
            if entry.searched_length / PAGE_LENGTH < end / PAGE_LENGTH || ledger.is_dissolved() {
                self.changed.insert(key);
            }
            entry.searched_length = end;
        }
        Ok(end)
    }

    /// Writes the changes since the last call to `store`, without committing. Returns whether there were any.
    pub fn save_changes(&mut self, store: &mut Store) -> bool {
        for &key in &self.changed {
            match self.entries.get(&key) {
                Some(entry) => store.put_row(&KNOWN_ENTRIES, &encode_key(key), &(key, entry.clone())),
                None => store.delete_row(&KNOWN_ENTRIES, &encode_key(key)),
            }
        }
        !std::mem::take(&mut self.changed).is_empty()
    }

    /// Iterates over the entries other than links, each with its account and tag.
    pub fn iter_entries(&self) -> impl Iterator<Item = (EntryKey, &KnownEntry)> {
        self.entries.iter().filter(|(_, entry)| find_link(&entry.operation).is_none()).map(|(&key, entry)| (key, entry))
    }

    /// Iterates over the groups that the links name, each with its generation and the link's sender.
    pub fn iter_links(&self) -> impl Iterator<Item = (GroupId, u8, PublicKey)> {
        self.entries.values().filter_map(|entry| {
            find_link(&entry.operation).map(|(group, generation)| (group, generation, entry.author))
        })
    }

    /// Lists, as links of `own_key`, those that `ledger` lacks and that no run can apply. `is_held` tells whether the pool has a run
    /// of an account with an operation.
    pub(super) fn list_orphaned_links(
        &self,
        ledger: &Ledger,
        own_key: PublicKey,
        is_held: impl Fn(AccountId, &Operation) -> bool,
    ) -> Vec<Operation> {
        let is_orphaned = |&(&(id, _), entry): &(&EntryKey, &KnownEntry)| {
            find_link(&entry.operation).is_some()
                && !(ledger.get_account(id).is_some_and(Account::is_open) && is_held(id, &entry.operation))
        };
        let links = self.entries.iter().filter(is_orphaned).filter_map(|(_, entry)| find_link(&entry.operation));
        let links = links.filter(|(group, _)| !ledger.has_link(group));
        links
            .map(|(group, generation)| Operation::Carried(Box::new(CarriedEntry::new_link(own_key, group, generation))))
            .collect()
    }

    /// Gives a nonce to each entry of `own_account` whose tag `outbox` lacks. The account may have no unknown entry below `head`.
    pub fn assign_nonces(&self, own_account: AccountId, outbox: &mut Outbox, head: ChainHead) {
        for (tag, KnownEntry { operation, conditions, .. }) in self.list_unsigned_entries(own_account, outbox) {
            outbox.push_lost_entry(head, tag, operation.clone(), conditions.clone());
        }
    }

    /// Lists the entries of `own_account` whose tags `outbox` lacks, other than links, by their former nonces.
    pub fn list_unsigned_entries(&self, own_account: AccountId, outbox: &Outbox) -> Vec<(EntryTag, &KnownEntry)> {
        let own_entries = self.iter_account(own_account).filter(|(_, entry)| find_link(&entry.operation).is_none());
        let mut entries = Vec::from_iter(own_entries.map(|(&(_, tag), entry)| (tag, entry)));
        if !entries.is_empty() {
            let known_tags = outbox.list_tags();
            entries.retain(|(tag, entry)| entry.end_reason.is_none() && !known_tags.contains(tag));
        }
        entries.sort_by_key(|(_, entry)| entry.nonce);
        entries
    }
}

#[cfg(test)]
mod tests {
    use huddle_ledger::testing::{FOUNDER, TestGroup, create_genesis};

    use super::*;

    /// Bug 3641.
    #[test]
    fn every_pending_payment_of_a_store_and_of_a_lost_one_stays_known() {
        let (group, mut known_entries) = (TestGroup::with_voters(create_genesis(0), 2), KnownEntries::default());
        for index in 1..=2 * MAX_PENDING_COUNT as u64 + 1 {
            let record = EntryRecord {
                account: FOUNDER,
                nonce: index,
                tag: EntryTag(std::array::from_fn(|byte| index.to_le_bytes()[byte])),
                operation: Operation::new_transfer(AccountId(1), 1),
                rejection: None,
            };
            known_entries.add_record(&group.ledger, group.get_account(FOUNDER).key, &record);
        }
        assert_eq!(known_entries.iter_entries().count(), 2 * MAX_PENDING_COUNT);
    }
}
