//! The gaps of the log as clients see them. A fetched record counts as missing until it is durable.

use std::ops::Range;

use huddle_store::{Store, subtract_range};
use huddle_types::{Epoch, Position};

use super::Engine;
use super::log_restore::LogRestore;
use super::queries::get_direction;
use crate::{EntryPage, Error, Notification, PageQuery, Phase, Result};

/// What a store lacks at one moment.
#[derive(PartialEq, Eq)]
pub(super) struct Gaps {
    /// In increasing order.
    pub log: Vec<Range<Position>>,
    /// The index in `log` of the first gap that may hide an own record.
    history_index: usize,
    /// The first epoch whose certificate is missing.
    pub linked_epoch: Epoch,
}

impl Gaps {
    fn from_store(store: &Store) -> Self {
        let log = store.get_log_gaps().to_vec();
        let history_index = log.partition_point(|gap| gap.end <= store.get_history_length());
        Self { log, history_index, linked_epoch: store.get_missing_epochs().start }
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
}

pub(super) struct GapTracker {
    /// As of the last finished commit.
    pub synced: Gaps,
    /// As of the running commit.
    staged: Option<Gaps>,
    pub restore: LogRestore,
}

impl GapTracker {
    pub fn new(store: &Store) -> Self {
        Self { synced: Gaps::from_store(store), staged: None, restore: LogRestore::default() }
    }
}

impl Engine {
    /// Fetches discarded records again once the account has rejoined.
    pub(super) fn resume_backfill(&mut self) {
        let is_member = matches!(self.lifecycle.phase, Phase::Resuming | Phase::Voting | Phase::Following);
        if is_member && self.store.are_foreign_records_discarded() {
            self.store.resume_backfill();
            self.catch_up.restart_backfill(self.now);
            self.has_input = true;
        }
    }

    /// Records the gaps that remain after the commit that is starting.
    pub(super) fn stage_gaps(&mut self) {
        self.gaps.staged = Some(Gaps::from_store(&self.store));
    }

    /// Shows clients what the finished commit has made durable.
    pub(super) fn publish_gaps(&mut self) {
        if let Some(staged) = self.gaps.staged.take().filter(|staged| *staged != self.gaps.synced) {
            if (&staged.log, staged.history_index) != (&self.gaps.synced.log, self.gaps.synced.history_index) {
                self.notifications.push_back(Notification::StatusChanged);
            }
            self.gaps.synced = staged;
            self.reset_gap_queries();
        }
    }

    /// Returns the positions from the cursor of `query` to the next of `gaps`, or to the end of the reported log. Fails
    /// if the first of them lies in a gap.
    pub(super) fn select_positions(&self, query: PageQuery, gaps: &[Range<Position>]) -> Result<Range<Position>> {
        if !(1..=PageQuery::MAX_LIMIT).contains(&query.limit) {
            let reason = format!("expected 1 to {}, got {}", PageQuery::MAX_LIMIT, query.limit);
            return Err(Error::for_parameter("limit")(reason));
        }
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
        if self.may_hide_submitted_entries() {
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
