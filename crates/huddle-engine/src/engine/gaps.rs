//! Reads of a log that has gaps.

use std::ops::Range;

use huddle_types::Position;

use super::Engine;
use super::queries::get_direction;
use crate::{EntryPage, Error, PageQuery, Result};

impl Engine {
    /// Returns the positions from the cursor of `query` to the next of `gaps`, or to the end of the reported log. Fails
    /// if the first of them lies in a gap.
    pub(super) fn select_positions(&self, query: PageQuery, gaps: &[Range<Position>]) -> Result<Range<Position>> {
        query.check_limit()?;
        let length = self.report.head.length;
        let cursor = query.cursor.min(length);
        let first = if query.is_descending { cursor.checked_sub(1) } else { Some(cursor) };
        let Some(first) = first.filter(|&first| first < length) else { return Ok(cursor..cursor) };
        let (below, above) = gaps.split_at(gaps.partition_point(|gap| gap.end <= first));
        match above.first() {
            Some(gap) if gap.contains(&first) => Err(self.create_gap_error(first)),
            _ if query.is_descending => Ok(below.last().map_or(0, |gap| gap.end)..cursor),
            next_gap => Ok(cursor..next_gap.map_or(length, |gap| gap.start.min(length))),
        }
    }

    /// Like [`Self::read_history`], for the entries that this account submitted. It skips gaps, because a submission of
    /// this store is pending until its entry is fetched, and fails with [`Error::LogUnavailable`] while an entry of a
    /// lost store may be missing. A page may be short or empty: there is no more once `next_cursor` stops changing.
    pub fn read_submitted_entries(&self, query: PageQuery) -> Result<EntryPage> {
        let positions = self.select_positions(query, &[])?;
        if self.may_hide_submitted_entries(false) {
            return Err(Error::LogUnavailable { position: self.find_history_gap().unwrap_or(self.report.head.length) });
        }
        let records = self.store.read_own_records(positions, get_direction(query), query.limit)?;
        let mut page = self.build_page(query, records)?;
        page.entries.retain(|entry| {
            entry.submission_id.is_some() || entry.account.as_ref().is_some_and(|account| account.key == Some(self.key))
        });
        Ok(page)
    }

    /// Returns why the entry at `position`, which lies in a gap, cannot be read.
    pub fn create_gap_error(&self, position: Position) -> Error {
        if self.store.are_foreign_records_discarded() && self.find_history_gap().is_none_or(|start| position < start) {
            Error::LogDiscarded { position }
        } else {
            Error::LogUnavailable { position }
        }
    }
}
