//! Reads pages of a log that may have gaps.

use std::ops::Range;

use huddle_store::Direction;
use huddle_types::{LogRecord, Position};

use super::GroupReader;
use crate::{EntryPage, Error, LogHead, PageQuery, Result};

pub(super) fn get_direction(query: PageQuery) -> Direction {
    if query.is_descending { Direction::Descending } else { Direction::Ascending }
}

impl GroupReader<'_> {
    pub fn get_log_head_at(&self, length: u64) -> Result<LogHead> {
        let root =
            if length <= self.node.status.reported_length { self.node.store.compute_log_root(length)? } else { None };
        let root = root.ok_or(Error::LogUnavailable { position: length.saturating_sub(1) });
        Ok(LogHead { length, root: root.map_err(|error| self.classify_gap_error(error))? })
    }

    pub fn read_log(&self, query: PageQuery) -> Result<EntryPage> {
        let positions = self.select_positions(query, self.log_gaps)?;
        let cursor = if query.is_descending { positions.end } else { positions.start };
        let limit = (positions.end - positions.start).min(query.limit as u64) as usize;
        let records = self.node.store.read_log(cursor, get_direction(query), limit)?;
        if records.is_empty() && limit > 0 {
            // A discard that failed has recorded no gap.
            return Err(self.create_gap_error(cursor - u64::from(query.is_descending)));
        }
        self.build_page(query, records)
    }

    pub fn read_history(&self, query: PageQuery) -> Result<EntryPage> {
        let positions = self.select_positions(query, self.history_gaps)?;
        self.build_page(query, self.node.store.read_own_records(positions, get_direction(query), query.limit)?)
    }

    pub fn find_complete_history_end(&self, cursor: Position) -> Result<Position> {
        Ok(self.select_positions(PageQuery { cursor, limit: 1, is_descending: false }, self.history_gaps)?.end)
    }

    pub fn find_history_gap(&self) -> Option<Position> {
        self.history_gaps.first().map(|gap| gap.start).filter(|&start| start < self.node.status.reported_length)
    }

    pub fn find_log_gap(&self) -> Option<Position> {
        self.log_gaps.first().map(|gap| gap.start)
    }

    pub fn build_page(&self, query: PageQuery, records: Vec<(Position, LogRecord)>) -> Result<EntryPage> {
        let mut page =
            EntryPage { entries: Vec::new(), next_cursor: query.cursor, is_current: self.is_account_current() };
        let mut labels =
            self.node.store.read_labels(&records.iter().map(|(position, _)| *position).collect::<Vec<_>>())?;
        for (position, record) in records.iter().filter(|(position, _)| *position < self.node.status.reported_length) {
            let submission_id = labels.remove(position).and_then(|label| label.try_into().ok());
            page.entries.push(self.build_entry_view(*position, record, submission_id)?);
            page.next_cursor = position + u64::from(!query.is_descending);
        }
        Ok(page)
    }

    /// Returns the positions from the cursor of `query` to the next of `gaps`, or to the end of the reported log. Fails
    /// if the first of them lies in a gap.
    pub fn select_positions(&self, query: PageQuery, gaps: &[Range<Position>]) -> Result<Range<Position>> {
        query.check_limit()?;
        let length = self.node.status.reported_length;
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

    pub fn read_submitted_entries(&self, query: PageQuery) -> Result<EntryPage> {
        let positions = self.select_positions(query, &[])?;
        if self.may_hide_submitted_entries(false) {
            return Err(Error::LogUnavailable {
                position: self.find_history_gap().unwrap_or(self.node.status.reported_length),
            });
        }
        let records = self.node.store.read_own_records(positions, get_direction(query), query.limit)?;
        let mut page = self.build_page(query, records)?;
        page.entries.retain(|entry| {
            entry.submission_id.is_some()
                || entry.account.as_ref().is_some_and(|account| account.key == Some(self.node.key))
        });
        Ok(page)
    }

    /// Replaces `error` if it asks for a retry of a discarded entry.
    pub fn classify_gap_error(&self, error: Error) -> Error {
        match error {
            Error::LogUnavailable { position } if position < self.node.status.reported_length => {
                self.create_gap_error(position)
            }
            error => error,
        }
    }

    pub fn create_gap_error(&self, position: Position) -> Error {
        if self.node.store.are_foreign_records_discarded()
            && self.find_history_gap().is_none_or(|start| position < start)
        {
            Error::LogDiscarded { position }
        } else {
            Error::LogUnavailable { position }
        }
    }
}
