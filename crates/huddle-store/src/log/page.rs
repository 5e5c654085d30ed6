//! Consecutive records that any member can verify, wherever its own gaps lie, so that one broadcast serves them all.

use std::ops::Range;

use huddle_types::Position;
use serde::{Deserialize, Serialize};

use super::{LogSlice, SliceQuery};
use crate::{Direction, Result, Store};

/// Selects a *page*: a [`LogSlice`] of consecutive records, with the subtree roots up to `tree_length`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogPageQuery {
    /// The page is a prefix of this range.
    pub range: Range<Position>,
    /// The length of the log against which it is proven. It must not lie inside a gap of the receiver.
    pub tree_length: u64,
}

impl Store {
    /// Answers a peer's `query`. Returns `None` if this store cannot prove the first record of the range.
    pub fn read_page(&self, query: &LogPageQuery) -> Result<Option<LogSlice>> {
        let LogPageQuery { range, tree_length } = query;
        let slice_query = SliceQuery { range: range.start..*tree_length, filter: None };
        if let Some(page) = self.read_slice_within(&slice_query, range.clone())? {
            return Ok(Some(page));
        }
        // Of a subtree that a gap overlaps, this store may hold only the root. The page then ends before that subtree.
        if range.end > *tree_length || *tree_length > self.get_log_length() {
            return Ok(None);
        }
        let rows = self.scan_log(range.clone(), Direction::Ascending).take(slice_query.estimate_scan_length() as usize);
        let mut end = range.start + rows.count() as u64;
        while end > range.start {
            if self.read_subtrees(end..*tree_length)?.is_some() {
                return self.read_slice_within(&slice_query, range.start..end);
            }
            end &= end - 1;
        }
        Ok(None)
    }

    /// Verifies a peer's answer to `query`, and saves the records that lie in gaps. Returns false, and changes nothing,
    /// if it is not authentic or contradicts the records before a gap: see [`Self::take_rewritten_prefix`].
    pub fn insert_page(&mut self, query: &LogPageQuery, page: LogSlice) -> Result<bool> {
        let start = query.range.start;
        let builder = self.verify_slice(&(start..query.tree_length), &page)?;
        let Some(builder) = builder.filter(|_| page.records.len() as u64 == page.end - start) else { return Ok(false) };
        let mut records = page.records;
        records.retain(|(position, _)| self.log.state.gaps.iter().any(|gap| gap.contains(position)));
        if !records.is_empty() {
            self.save_nodes(builder.into_new_nodes());
            self.fill_gaps(records, start..page.end)?;
        }
        Ok(true)
    }
}
