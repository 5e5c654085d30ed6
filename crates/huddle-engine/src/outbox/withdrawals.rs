//! The requests that this store will not execute, and that have no result in the log yet.

use std::collections::{BTreeMap, BTreeSet};

use huddle_store::{Direction, Result as StoreResult, Store, Table};
use huddle_types::{EntryTag, Position, Rejection, TimestampMs};
use serde::{Deserialize, Serialize};

use super::ClientRequest;
use crate::{SubmissionId, SubmissionState, SubmissionView};

/// By submission id.
const WITHDRAWALS: Table<String, Withdrawal> = Table::new("engine.withdrawals");

/// Records that no signature of this store can apply a request. Another store of the key may still have executed it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Withdrawal {
    pub client: ClientRequest,
    pub reason: Rejection,
    pub unix_time_ms: TimestampMs,
    pub log_length: Position,
}

impl Withdrawal {
    pub fn to_view(&self) -> SubmissionView {
        let (reason, client) = (self.reason.get_code(), self.client.clone());
        SubmissionView {
            state: SubmissionState::Pending,
            is_withdrawn: true,
            ..client.into_failed_view(reason, Some(self.unix_time_ms), Some(self.log_length))
        }
    }
}

#[derive(Default)]
pub(crate) struct Withdrawals {
    unresolved: BTreeMap<SubmissionId, Withdrawal>,
    ids_by_tag: BTreeMap<[u8; 6], SubmissionId>,
    /// Those with a result that clients do not see yet. They still read as withdrawn.
    resolved: BTreeMap<SubmissionId, Withdrawal>,
    /// The ids whose stored row is out of date.
    changed: BTreeSet<SubmissionId>,
}

impl Withdrawals {
    pub(super) fn load(store: &Store) -> StoreResult<Self> {
        let mut withdrawals = Self::default();
        for (_, withdrawal) in store.read_rows(&WITHDRAWALS, .., Direction::Ascending, usize::MAX)? {
            withdrawals.insert(withdrawal);
        }
        withdrawals.changed.clear();
        Ok(withdrawals)
    }

    pub(super) fn insert(&mut self, withdrawal: Withdrawal) {
        let id = withdrawal.client.id.clone();
        self.ids_by_tag.insert(withdrawal.client.compute_tag().0, id.clone());
        self.changed.insert(id.clone());
        self.unresolved.insert(id, withdrawal);
    }

    /// Records that the request with `tag` has a result, and returns it if it was withdrawn.
    pub(super) fn resolve_tag(&mut self, tag: EntryTag) -> Option<ClientRequest> {
        let (id, withdrawal) = self.unresolved.remove_entry(&self.ids_by_tag.remove(&tag.0)?)?;
        let client = withdrawal.client.clone();
        self.changed.insert(id.clone());
        self.resolved.insert(id, withdrawal);
        Some(client)
    }

    /// Drops the resolved withdrawals except those for which `is_unreported` holds.
    pub(super) fn retain_resolved(&mut self, is_unreported: impl Fn(&SubmissionId) -> bool) {
        self.resolved.retain(|id, _| is_unreported(id));
    }

    pub fn has_resolved(&self) -> bool {
        !self.resolved.is_empty()
    }

    pub fn find_unresolved(&self, id: &SubmissionId) -> Option<&Withdrawal> {
        self.unresolved.get(id)
    }

    pub fn find_resolved(&self, id: &SubmissionId) -> Option<&Withdrawal> {
        self.resolved.get(id)
    }

    /// Iterates over the withdrawals that have no result, each with its request's tag.
    pub fn iter_unresolved(&self) -> impl Iterator<Item = (EntryTag, &Withdrawal)> {
        self.ids_by_tag.iter().map(|(&tag, id)| (EntryTag(tag), &self.unresolved[id]))
    }

    /// Iterates over the ids of all withdrawals, resolved or not.
    pub fn iter_ids(&self) -> impl Iterator<Item = &SubmissionId> {
        self.unresolved.keys().chain(self.resolved.keys())
    }

    pub(super) fn has_changes(&self) -> bool {
        !self.changed.is_empty()
    }

    pub(super) fn save_changes(&mut self, store: &mut Store) {
        for id in std::mem::take(&mut self.changed) {
            match self.unresolved.get(&id) {
                Some(withdrawal) => store.put_row(&WITHDRAWALS, &id.to_string(), withdrawal),
                None => store.delete_row(&WITHDRAWALS, &id.to_string()),
            }
        }
    }
}
