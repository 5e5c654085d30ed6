//! This account's entries that a lost store has signed, and that a neighbor has sent back.
//!
//! The entry that makes a restored store current takes their first nonce, so the neighbors' runs can no longer execute. This
//! store then signs them again with their tags.
//!
//! Invariant: each continued the account's chain in the ledger when it arrived, and is removed by any later record with its tag.
//! So while the account's history is complete, none has a result.

use std::collections::{BTreeMap, BTreeSet};

use huddle_store::{Direction, Result as StoreResult, Store, Table};
use huddle_types::{Condition, Entries, EntryTag, Nonce, Operation};
use serde::{Deserialize, Serialize};

use crate::outbox::{ChainHead, Outbox};

/// By tag.
const LOST_ENTRIES: Table<[u8; 6], LostEntry> = Table::new("engine.lost_entries");

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct LostEntry {
    pub nonce: Nonce,
    pub operation: Operation,
    conditions: Vec<Condition>,
}

#[derive(Default)]
pub(crate) struct LostEntries {
    entries: BTreeMap<[u8; 6], LostEntry>,
    /// The tags whose stored row is missing.
    unsaved_tags: BTreeSet<[u8; 6]>,
}

impl LostEntries {
    pub(super) fn load(store: &Store) -> StoreResult<Self> {
        let rows = store.read_rows(&LOST_ENTRIES, .., Direction::Ascending, usize::MAX)?;
        Ok(Self { entries: rows.into_iter().collect(), ..Self::default() })
    }

    /// Adds the clients' entries of the authentic `run` that execute at `head` and affect debts.
    pub(super) fn add_run(&mut self, head: ChainHead, run: &Entries) {
        for ((tag, operation), nonce) in run.iter_executable(head.nonce, head.digest).zip(head.nonce..) {
            if tag != EntryTag::NONE && huddle_ledger::affects_debts(operation) {
                let conditions = run.iter_conditions(nonce).copied().collect();
                self.entries.insert(tag.0, LostEntry { nonce, operation: operation.clone(), conditions });
                self.unsaved_tags.insert(tag.0);
            }
        }
    }

    /// Writes the new entries to `store`, without committing. Returns whether there were any.
    pub(super) fn save_changes(&mut self, store: &mut Store) -> bool {
        let tags = std::mem::take(&mut self.unsaved_tags);
        for (tag, entry) in tags.iter().filter_map(|tag| self.entries.get_key_value(tag)) {
            store.put_row(&LOST_ENTRIES, tag, entry);
        }
        !tags.is_empty()
    }

    /// Records that the log has an entry of this account with `tag`.
    pub fn remove_entry(&mut self, store: &mut Store, tag: EntryTag) {
        if self.entries.remove(&tag.0).is_some() {
            store.delete_row(&LOST_ENTRIES, &tag.0);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn has_unsigned_entries(&self, outbox: &Outbox) -> bool {
        !self.is_empty() && {
            let known_tags = outbox.list_tags();
            self.entries.keys().any(|&tag| !known_tags.contains(&EntryTag(tag)))
        }
    }

    /// Gives a nonce to each entry whose tag `outbox` lacks. The account's history below `head` must be complete.
    pub fn assign_nonces(&self, outbox: &mut Outbox, head: ChainHead) {
        for (tag, LostEntry { operation, conditions, .. }) in self.list_unsigned_entries(outbox) {
            outbox.push_lost_entry(head, tag, operation.clone(), conditions.clone());
        }
    }

    /// Lists the entries whose tags `outbox` lacks, by their former nonces.
    pub fn list_unsigned_entries(&self, outbox: &Outbox) -> Vec<(EntryTag, &LostEntry)> {
        let known_tags = outbox.list_tags();
        let entries = self.entries.iter().map(|(&tag, entry)| (EntryTag(tag), entry));
        let mut entries = Vec::from_iter(entries.filter(|(tag, _)| !known_tags.contains(tag)));
        entries.sort_by_key(|(_, entry)| entry.nonce);
        entries
    }
}
