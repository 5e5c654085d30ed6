//! Parts of the log with Merkle proofs, by which one store fills another's gaps.
//!
//! The receiver knows the tree's peaks at both ends of the queried range. A slice covers that range with records and
//! subtree roots, and is authentic exactly if appending them to the first peaks gives the second.

use std::ops::Range;

use huddle_types::{AccountId, Hash, LogRecord, Position, codec};
use serde::{Deserialize, Serialize};

use super::tree::{Node, TreeBuilder, TreeReader, cover_range};
use crate::{Direction, Result, Store};

/// A slice ends with the record that takes it past this size, before packing.
const SLICE_BYTES: usize = 16 * 1024;
const MIN_TRANSFER_BYTES: usize = 10;
/// The most records that one query examines, which bounds the time for which it blocks a node.
pub(super) const MAX_SCAN_LENGTH: usize = 1 << 16;

/// Selects a [`LogSlice`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SliceQuery {
    /// From the start of a gap or the `end` of an earlier slice, to the end of that gap.
    pub range: Range<Position>,
    /// If present, selects only the records that involve this account, and at most this many.
    pub filter: Option<(AccountId, u64)>,
}

impl SliceQuery {
    /// Returns about how many records [`Store::read_slice`] examines at most.
    pub fn estimate_scan_length(&self) -> u64 {
        let limit = if self.filter.is_some() { MAX_SCAN_LENGTH } else { SLICE_BYTES / MIN_TRANSFER_BYTES };
        self.range.end.saturating_sub(self.range.start).min(limit as u64)
    }

    fn selects_record(&self, record: &LogRecord) -> bool {
        self.filter.is_none_or(|(account, _)| record.get_involved_accounts().contains(&account))
    }
}

/// The selected records of a prefix of a [`SliceQuery::range`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogSlice {
    /// By increasing position.
    #[serde(with = "super::packing")]
    pub records: Vec<(Position, LogRecord)>,
    /// The end of the prefix. It is above the start of the range.
    pub end: Position,
    /// The subtree roots that cover the skipped positions up to `end`, and then the remainder of the range.
    pub hashes: Vec<Hash>,
}

impl LogSlice {
    /// Appends the slice to the tree at `range.start`. Returns `None` if it is malformed.
    pub(super) fn extend_tree(&self, range: &Range<Position>, builder: &mut TreeBuilder) -> Option<()> {
        if self.end <= range.start || self.end > range.end {
            return None;
        }
        let mut hashes = self.hashes.iter().copied();
        let mut skip_range = |builder: &mut TreeBuilder, skipped| {
            cover_range(skipped).try_for_each(|node| hashes.next().map(|hash| builder.append_subtree(node, hash)))
        };
        let mut next_position = range.start;
        for (position, record) in &self.records {
            if !(next_position..self.end).contains(position) {
                return None;
            }
            skip_range(builder, next_position..*position)?;
            builder.append_record(*position, record);
            next_position = position + 1;
        }
        skip_range(builder, next_position..self.end)?;
        skip_range(builder, self.end..range.end)?;
        hashes.next().is_none().then_some(())
    }
}

impl Store {
    /// Answers a peer's `query`. Returns `None` if this store lacks the first record of the range or a Merkle node.
    pub fn read_slice(&self, query: &SliceQuery) -> Result<Option<LogSlice>> {
        self.read_slice_within(query, query.range.clone())
    }

    /// Returns the slice of `range` that holds only the record at `position`.
    pub fn read_record_slice(&self, range: Range<Position>, position: Position) -> Result<Option<LogSlice>> {
        self.read_slice_within(&SliceQuery { range, filter: None }, position..position.saturating_add(1))
    }

    /// Like [`Self::read_slice`], but examines only the records at `scanned`.
    pub(super) fn read_slice_within(&self, query: &SliceQuery, scanned: Range<Position>) -> Result<Option<LogSlice>> {
        let range = &query.range;
        if range.end > self.get_log_length() || scanned.start < range.start || scanned.end > range.end {
            return Ok(None);
        }
        let mut nodes: Vec<Node> = Vec::new();
        let mut records = Vec::new();
        let (mut next_position, mut end, mut record_bytes) = (range.start, range.start, 0);
        for row in self.scan_log(scanned, Direction::Ascending).take(MAX_SCAN_LENGTH) {
            let (position, record) = row?;
            end = position + 1;
            if query.selects_record(&record) {
                nodes.extend(cover_range(next_position..position));
                record_bytes += codec::get_encoded_size(&record);
                records.push((position, record));
                next_position = end;
            }
            if record_bytes + nodes.len() * size_of::<Hash>() >= SLICE_BYTES
                || query.filter.is_some_and(|(_, limit)| records.len() as u64 >= limit)
            {
                break;
            }
        }
        if end == range.start {
            return Ok(None);
        }
        nodes.extend(cover_range(next_position..end).chain(cover_range(end..range.end)));
        Ok(TreeReader::new(self).find_hashes(nodes)?.map(|hashes| LogSlice { records, end, hashes }))
    }

    /// Verifies a peer's answer to `query` and saves it. Returns false, and changes nothing, if it is not authentic.
    ///
    /// An authentic answer to a query with a filter may still omit records: see [`Self::get_history_length`].
    pub fn insert_slice(&mut self, query: &SliceQuery, slice: LogSlice) -> Result<bool> {
        let (range, end) = (&query.range, slice.end);
        if !self.get_log_gaps().iter().any(|gap| gap.contains(&range.start) && gap.end == range.end) {
            return Ok(false);
        }
        let Some(mut builder) = self.resume_tree(range.start)? else { return Ok(false) };
        let Some(records) = slice.extend_tree(range, &mut builder).map(|()| slice.records) else { return Ok(false) };
        let is_contiguous = records.len() as u64 == end - range.start;
        let matches_query =
            (is_contiguous || query.filter.is_some()) && records.iter().all(|(_, record)| query.selects_record(record));
        if !matches_query || self.find_peaks(range.end)?.as_ref() != Some(&builder.peaks) {
            return Ok(false);
        }

        self.save_nodes(builder.into_new_nodes());
        self.fill_gaps(records, if is_contiguous { range.start..end } else { 0..0 })?;
        Ok(true)
    }
}
