//! Consecutive records that any member can verify, wherever its own gaps lie, so that one broadcast serves them all.

use std::ops::Range;

use huddle_ledger::merkle::{self, Subtrees};
use huddle_types::{Hash, Position};
use serde::{Deserialize, Serialize};

use super::tree::{TreeBuilder, TreeReader, cover_range};
use super::{LogSlice, SliceQuery};
use crate::{Result, Store};

/// Selects a [`LogPage`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogPageQuery {
    /// The page is a prefix of this range.
    pub range: Range<Position>,
    /// The length of the log against which it is proven. It must not lie inside a gap of the receiver.
    pub tree_length: u64,
}

/// Consecutive records with their proof.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogPage {
    /// The peaks of the tree before the first record.
    pub peaks: Vec<Hash>,
    /// The records, and the subtree roots up to [`LogPageQuery::tree_length`].
    pub slice: LogSlice,
}

/// `subtrees` cover a tree of `tree_length` records whose first `length` are not the own ones.
pub(super) struct RewrittenPrefix {
    length: u64,
    subtrees: Subtrees,
    tree_length: u64,
}

impl Store {
    /// Answers a peer's `query`. Returns `None` if this store lacks the first record of the range or a Merkle node.
    pub fn read_page(&self, query: &LogPageQuery) -> Result<Option<LogPage>> {
        let slice_query = SliceQuery { range: query.range.start..query.tree_length, filter: None };
        let Some(slice) = self.read_slice_within(&slice_query, query.range.clone())? else { return Ok(None) };
        Ok(self.find_peaks(query.range.start)?.map(|peaks| LogPage { peaks, slice }))
    }

    /// Verifies a peer's answer to `query`, and saves the records that lie in gaps. Returns false, and changes nothing,
    /// if it is not authentic or contradicts the records before a gap: see [`Self::take_rewritten_prefix`].
    pub fn insert_page(&mut self, query: &LogPageQuery, page: LogPage) -> Result<bool> {
        let (start, LogPage { peaks, slice }) = (query.range.start, page);
        let Some(expected_peaks) = self.find_peaks(query.tree_length)? else { return Ok(false) };
        if peaks.len() != start.count_ones() as usize {
            return Ok(false);
        }
        let mut builder = TreeBuilder::default();
        cover_range(0..start).zip(peaks.iter().copied()).for_each(|(node, hash)| builder.append_subtree(node, hash));
        if slice.extend_tree(&(start..query.tree_length), &mut builder).is_none()
            || slice.records.len() as u64 != slice.end - start
            || builder.peaks != expected_peaks
        {
            return Ok(false);
        }
        let remainder = cover_range(slice.end..query.tree_length).map(|node| node.level).zip(slice.hashes);
        let leaves = slice.records.iter().map(|(_, record)| (0, merkle::hash_record(record)));
        let subtrees = cover_range(0..start).map(|node| node.level).zip(peaks).chain(leaves).chain(remainder);
        if self.detect_rewritten_prefix(Subtrees(subtrees.collect()), slice.end)? {
            return Ok(false);
        }
        let mut records = slice.records;
        records.retain(|(position, _)| self.log.state.gaps.iter().any(|gap| gap.contains(position)));
        if !records.is_empty() {
            self.save_nodes(builder.into_new_nodes());
            self.fill_gaps(records, start..slice.end)?;
        }
        Ok(true)
    }

    /// Returns whether authentic `subtrees` contradict the own log before a gap that starts at or below `end`.
    fn detect_rewritten_prefix(&mut self, subtrees: Subtrees, end: Position) -> Result<bool> {
        let Some((tree, nodes)) = subtrees.compute_nodes() else { return Ok(false) };
        for length in self.log.state.gaps.iter().map(|gap| gap.start).take_while(|&start| start <= end) {
            let mut own_peaks = merkle::get_peak_coordinates(length).zip(self.find_peaks(length)?.unwrap_or_default());
            if own_peaks.any(|(node, own_hash)| nodes.get(&node).is_some_and(|hash| *hash != own_hash)) {
                self.log.rewritten_prefix = Some(RewrittenPrefix { length, subtrees, tree_length: tree.length() });
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// If a page has shown that an installed checkpoint does not extend the log before it, returns the length of that
    /// log, and subtrees of the certified log that contradict it.
    pub fn take_rewritten_prefix(&mut self) -> Result<Option<(u64, Subtrees)>> {
        let Some(RewrittenPrefix { length, mut subtrees, tree_length }) = self.log.rewritten_prefix.take() else {
            return Ok(None);
        };
        let later_nodes = || cover_range(tree_length..self.log.state.stored_length);
        let Some(hashes) = TreeReader::new(self).find_hashes(later_nodes())? else { return Ok(None) };
        subtrees.0.extend(later_nodes().map(|node| node.level).zip(hashes));
        Ok(Some((length, subtrees)))
    }
}
