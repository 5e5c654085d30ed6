//! One vendor's stalls of whose staff this device is or was.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use huddle_types::{Genesis, GroupId, PublicKey};

use crate::device_store::{DeviceStore, StallRecord};

/// A snapshot from the [`DeviceStore`]. The set only grows, and settlement expects a statement of each of its stalls.
#[derive(PartialEq)]
pub(crate) struct KnownStalls {
    records: BTreeMap<GroupId, StallRecord>,
    current_id: Option<GroupId>,
}

impl KnownStalls {
    pub fn read(store: &DeviceStore, vendor: PublicKey) -> Self {
        let tables = store.lock_tables();
        Self { records: tables.list_stalls(vendor), current_id: tables.get_current_stall(vendor) }
    }

    pub fn get_current_id(&self) -> Option<GroupId> {
        self.current_id
    }

    pub fn get_record(&self, group_id: GroupId) -> Option<&StallRecord> {
        self.records.get(&group_id)
    }

    /// Lists the current stall, then those without a successor, then the others. Within each part the newest is first.
    /// A stall without a genesis record precedes all until it has a successor, because no statement can list it.
    pub fn list_ids(&self) -> Vec<GroupId> {
        let mut ids = Vec::from_iter(self.records.keys().copied());
        ids.sort_by_cached_key(|&id| {
            let (record, has_successor) = (&self.records[&id], self.has_successor(id));
            let is_reported = has_successor || record.genesis.is_some();
            (is_reported, Some(id) != self.current_id, has_successor, Reverse(record.created_ms))
        });
        ids
    }

    /// Lists the signed genesis records.
    pub fn list_genesis_records(&self) -> Vec<Genesis> {
        self.records.values().filter_map(|record| record.genesis.clone()).collect()
    }

    /// Iterates over the stalls that `group_id` replaces, latest first.
    pub fn iter_predecessors(&self, group_id: GroupId) -> impl Iterator<Item = GroupId> {
        let get_previous = |id: &GroupId| self.records.get(id)?.previous_group;
        std::iter::successors(get_previous(&group_id), get_previous).take(self.records.len())
    }

    /// Returns whether a known stall names `group_id` as its `previous_group`.
    pub fn has_successor(&self, group_id: GroupId) -> bool {
        self.records.values().any(|record| record.previous_group == Some(group_id))
    }

    /// Returns whether a stall that this device founded replaces `group_id`.
    pub fn has_own_successor(&self, group_id: GroupId) -> bool {
        let mut own_ids = self.records.iter().filter(|(_, record)| record.is_till).map(|(&id, _)| id);
        own_ids.any(|own_id| self.iter_predecessors(own_id).any(|id| id == group_id))
    }
}
