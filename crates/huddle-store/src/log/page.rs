//! Consecutive records that any member can verify, wherever its own gaps lie, so that one broadcast serves them all.

use std::ops::Range;

use huddle_types::{Hash, Position};
use serde::{Deserialize, Serialize};

use super::tree::{TreeBuilder, cover_range};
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

impl Store {
    /// Answers a peer's `query`. Returns `None` if this store lacks the first record of the range or a Merkle node.
    pub fn read_page(&self, query: &LogPageQuery) -> Result<Option<LogPage>> {
        let slice_query = SliceQuery { range: query.range.start..query.tree_length, filter: None };
        let Some(slice) = self.read_slice_within(&slice_query, query.range.clone())? else { return Ok(None) };
        Ok(self.find_peaks(query.range.start)?.map(|peaks| LogPage { peaks, slice }))
    }

    /// Verifies a peer's answer to `query`, and saves the records that lie in gaps. Returns false, and changes nothing,
    /// if it is not authentic.
    pub fn insert_page(&mut self, query: &LogPageQuery, page: LogPage) -> Result<bool> {
        let (start, LogPage { peaks, slice }) = (query.range.start, page);
        let Some(expected_peaks) = self.find_peaks(query.tree_length)? else { return Ok(false) };
        if peaks.len() != start.count_ones() as usize {
            return Ok(false);
        }
        let mut builder = TreeBuilder::default();
        cover_range(0..start).zip(peaks).for_each(|(node, hash)| builder.append_subtree(node, hash));
        if slice.extend_tree(&(start..query.tree_length), &mut builder).is_none()
            || slice.records.len() as u64 != slice.end - start
            || builder.peaks != expected_peaks
        {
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
}
