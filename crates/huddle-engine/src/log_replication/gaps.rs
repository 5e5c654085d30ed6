//! What a store lacks at one moment.

use std::ops::Range;

use huddle_catchup::Inventory;
use huddle_store::{Store, subtract_range};
use huddle_types::{Epoch, Position};

#[derive(Default, PartialEq, Eq)]
pub(super) struct Gaps {
    /// In increasing order.
    log: Vec<Range<Position>>,
    /// The index in `log` of the first gap that may hide an own record.
    history_index: usize,
    /// The first epoch whose certificate is missing.
    linked_epoch: Epoch,
}

impl Gaps {
    pub fn from_store(store: &Store) -> Self {
        let log = store.get_log_gaps().to_vec();
        let history_index = log.partition_point(|gap| gap.end <= store.get_history_length());
        Self { log, history_index, linked_epoch: store.get_missing_epochs().start }
    }

    pub fn get_log_gaps(&self) -> &[Range<Position>] {
        &self.log
    }

    pub fn get_history_gaps(&self) -> &[Range<Position>] {
        &self.log[self.history_index..]
    }

    /// Returns the parts of `ranges` that lie in no gap.
    pub fn select_held_ranges(&self, mut ranges: Vec<Range<Position>>) -> Vec<Range<Position>> {
        ranges.retain(|range| !range.is_empty());
        self.log.iter().for_each(|gap| subtract_range(&mut ranges, gap));
        ranges
    }

    /// Returns what the store holds of a log of `log_length` records.
    pub fn build_inventory(&self, log_length: Position) -> Inventory {
        let ranges = self.select_held_ranges(Vec::from_iter(std::iter::once(0..log_length)));
        Inventory { ranges, linked_epoch: self.linked_epoch }
    }
}
