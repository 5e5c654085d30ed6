//! Parts of the log with Merkle proofs, by which one store fills another's gaps.
//!
//! A slice holds the tree's peaks at the start of the queried range, and covers that range with records and subtree roots.
//! It is authentic exactly if they give the receiver's peaks at the end of the range. It is then also a consistency proof:
//! if its first peaks are not the receiver's, the checkpoint after the gap rewrote the log before it.

use std::ops::Range;

use huddle_ledger::merkle::{self, Subtrees};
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
    /// The peaks of the tree at the start of the range.
    pub peaks: Vec<Hash>,
    /// By increasing position.
    #[serde(with = "super::packing")]
    pub records: Vec<(Position, LogRecord)>,
    /// The end of the prefix. It is above the start of the range.
    pub end: Position,
    /// The subtree roots that cover the skipped positions up to `end`, and then the remainder of the range.
    pub hashes: Vec<Hash>,
}

/// Shows that an installed checkpoint does not extend the log that the store held before it.
pub struct RewrittenPrefix {
    /// The two logs differ within this many records.
    pub length: u64,
    /// The length of the other log that `subtrees` cover.
    pub tree_length: u64,
    /// They contradict the store's peaks at `length`.
    pub subtrees: Subtrees,
}

impl LogSlice {
    /// Returns the tree at `range.end`, or `None` if the slice is malformed.
    fn build_tree(&self, range: &Range<Position>) -> Option<TreeBuilder> {
        if self.end <= range.start || self.end > range.end || self.peaks.len() != range.start.count_ones() as usize {
            return None;
        }
        let (mut builder, mut hashes) = (TreeBuilder::default(), self.peaks.iter().chain(&self.hashes).copied());
        let mut skip_range = |builder: &mut TreeBuilder, skipped| {
            cover_range(skipped).try_for_each(|node| hashes.next().map(|hash| builder.append_subtree(node, hash)))
        };
        skip_range(&mut builder, 0..range.start)?;
        let mut next_position = range.start;
        for (position, record) in &self.records {
            if !(next_position..self.end).contains(position) {
                return None;
            }
            skip_range(&mut builder, next_position..*position)?;
            builder.append_record(*position, record);
            next_position = position + 1;
        }
        skip_range(&mut builder, next_position..self.end)?;
        skip_range(&mut builder, self.end..range.end)?;
        hashes.next().is_none().then_some(builder)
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
        let proof = self.find_peaks(range.start)?.zip(TreeReader::new(self).find_hashes(nodes)?);
        Ok(proof.map(|(peaks, hashes)| LogSlice { peaks, records, end, hashes }))
    }

    /// Verifies a peer's answer to `query` and saves it. Returns false, and changes nothing, if it is not authentic or
    /// contradicts the records before a gap: see [`Self::take_rewritten_prefix`].
    ///
    /// An authentic answer to a query with a filter may still omit records: see [`Self::get_history_length`].
    pub fn insert_slice(&mut self, query: &SliceQuery, slice: LogSlice) -> Result<bool> {
        let (range, end) = (&query.range, slice.end);
        if !self.get_log_gaps().iter().any(|gap| gap.contains(&range.start) && gap.end == range.end) {
            return Ok(false);
        }
        let Some(builder) = self.verify_slice(range, &slice)? else { return Ok(false) };
        let records = slice.records;
        let is_contiguous = records.len() as u64 == end - range.start;
        let matches_query =
            (is_contiguous || query.filter.is_some()) && records.iter().all(|(_, record)| query.selects_record(record));
        if !matches_query {
            return Ok(false);
        }

        self.save_nodes(builder.into_new_nodes());
        self.fill_gaps(records, if is_contiguous { range.start..end } else { 0..0 })?;
        Ok(true)
    }

    /// Returns the tree of `slice`, if it is authentic and agrees with the records before each gap.
    pub(super) fn verify_slice(&mut self, range: &Range<Position>, slice: &LogSlice) -> Result<Option<TreeBuilder>> {
        let expected_peaks = self.find_peaks(range.end)?;
        let builder = slice.build_tree(range).filter(|builder| Some(&builder.peaks) == expected_peaks.as_ref());
        let Some(builder) = builder else { return Ok(None) };
        let Some((_, nodes)) = builder.appended.compute_nodes() else { return Ok(None) };
        for length in self.log.state.gaps.iter().map(|gap| gap.start).take_while(|&start| start < range.end) {
            let mut own_peaks = merkle::get_peak_coordinates(length).zip(self.find_peaks(length)?.unwrap_or_default());
            if own_peaks.any(|(node, own_hash)| nodes.get(&node).is_some_and(|hash| *hash != own_hash)) {
                self.log.rewritten_prefix =
                    Some(RewrittenPrefix { length, tree_length: range.end, subtrees: builder.appended });
                return Ok(None);
            }
        }
        Ok(Some(builder))
    }

    /// Returns the contradiction that a slice or a page has shown since the last call.
    pub fn take_rewritten_prefix(&mut self) -> Option<RewrittenPrefix> {
        self.log.rewritten_prefix.take()
    }
}
