//! Consecutive records that any member can verify, wherever its own gaps lie, so that one broadcast serves them all.

use std::ops::Range;

use huddle_types::Position;
use serde::{Deserialize, Serialize};

use super::{LogSlice, SliceQuery};
use crate::{Result, Store};

/// Selects a *page*: a [`LogSlice`] of consecutive records, with the subtree roots up to `tree_length`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogPageQuery {
    /// The page is a prefix of this range.
    pub range: Range<Position>,
    /// The length of the log against which it is proven. It must not lie inside a gap of the receiver.
    pub tree_length: u64,
}

impl Store {
    /// Answers a peer's `query`. Returns `None` if this store lacks the first record of the range or a Merkle node.
    pub fn read_page(&self, query: &LogPageQuery) -> Result<Option<LogSlice>> {
        let slice_query = SliceQuery { range: query.range.start..query.tree_length, filter: None };
        self.read_slice_within(&slice_query, query.range.clone())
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
