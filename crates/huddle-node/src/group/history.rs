//! The device's own entries in a group. At a stall they may be in both its store and its visit.

use huddle_engine::{Engine, EntryPage, Error as EngineError, PageQuery};
use huddle_types::Position;

use super::Group;
use crate::customer::VisitReader;
use crate::error::Result;

/// Merges the pages that a store and a visit have for `query`. A store's page may end early, so the result ends where that one does.
fn merge_pages(query: PageQuery, stored: EntryPage, mut visited: EntryPage) -> EntryPage {
    let is_before_end = |position| (position < stored.next_cursor) != query.is_descending;
    visited.entries.retain(|entry| stored.next_cursor == query.cursor || is_before_end(entry.position));
    let is_current = stored.is_current && visited.is_current;
    if visited.entries.is_empty() {
        return EntryPage { is_current, ..stored };
    }
    // Only the visit knows the id of a sale that both hold.
    let mut entries = [visited.entries, stored.entries].concat();
    entries.sort_by_key(|entry| if query.is_descending { Position::MAX - entry.position } else { entry.position });
    entries.dedup_by_key(|entry| entry.position);
    entries.truncate(query.limit);
    let next_cursor = entries.last().map_or(query.cursor, |last| last.position + u64::from(!query.is_descending));
    EntryPage { entries, next_cursor, is_current }
}

impl Group {
    /// Returns the stored group of this visited stall, if the device has joined it since.
    pub(crate) fn find_joined_stall(&self) -> Option<Self> {
        let stalls = self.is_visit().then(|| self.0.context.stalls.list_running_stalls(self.0.id, None))?;
        stalls.into_iter().find(|stall| stall.read(|_, _| Ok(())).is_ok())
    }

    fn read_own_entries(
        &self,
        query: PageQuery,
        visit_query: impl FnOnce(&VisitReader) -> Result<EntryPage>,
        engine_query: impl FnOnce(&Engine) -> huddle_engine::Result<EntryPage>,
    ) -> Result<EntryPage> {
        if self.has_only_visit() {
            return self.read_visit(visit_query);
        }
        let stored = self.read(|engine, _| engine_query(engine))?;
        Ok(if self.has_visit() { merge_pages(query, stored, self.read_visit_entries(visit_query)?) } else { stored })
    }

    /// Reads a page of the final entries that involve this account. They include the device's purchases as a customer without
    /// an account, each with the sum of its refunds. An ascending read stops where an unanswered purchase may get its position.
    pub fn read_history(&self, query: PageQuery) -> Result<EntryPage> {
        self.read_own_entries(query, |visit| visit.read_history(query, true), |engine| engine.read_history(query))
    }

    /// Like [`Self::read_history`], but continues beyond an unanswered purchase, so a later read may have more before its cursor.
    /// Fails with `log_unavailable` if another device of the key may have made a purchase without an account.
    pub fn read_known_history(&self, query: PageQuery) -> Result<EntryPage> {
        self.read_own_entries(query, |visit| visit.read_whole_history(query), |engine| engine.read_history(query))
    }

    /// Returns a position above that of every entry which [`Self::read_known_history`] has now.
    pub fn get_history_end(&self) -> Result<Position> {
        let visit_end = self.has_visit().then(|| self.read_visit(|visit| Ok(visit.get_history_end()))).transpose()?;
        Ok(self.get_status()?.log_head.length.max(visit_end.unwrap_or(0)))
    }

    pub(crate) fn read_submitted_entries(&self, query: PageQuery) -> Result<EntryPage> {
        let is_key_imported = self.0.context.store.lock_tables().is_key_imported();
        let read_from_engine = |engine: &Engine| {
            let page = engine.read_submitted_entries(query)?;
            let is_incomplete = engine.may_hide_submitted_entries(is_key_imported);
            if is_incomplete { Err(EngineError::LogUnavailable { position: 0 }) } else { Ok(page) }
        };
        self.read_own_entries(query, |visit| visit.read_whole_history(query), read_from_engine)
    }
}
