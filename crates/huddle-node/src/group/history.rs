//! The device's own entries in a group. At a stall they may be in both its store and its visit.
//!
//! Invariant: the cursor of an ascending [`Group::read_history`] passes a position only if the page has its entry, or neither the
//! store nor the visit can still get one there.

use std::sync::atomic::Ordering;
use std::time::Duration;

use huddle_engine::{Engine, EntryPage, Error as EngineError, PageQuery, Phase};
use huddle_types::{Instant, Position};

use super::Group;
use crate::customer::VisitReader;
use crate::error::Result;

/// The first and the longest time between the starts of a former member's fetches, each of which keeps its radio on for up to 10 s.
const FETCH_INTERVALS: (Duration, Duration) = (Duration::from_secs(12), Duration::from_secs(300));

/// The backoff of [`Group::fetch_entries_before_visit`] for the purchase before `visit_end`.
#[derive(Debug, Default)]
pub(crate) struct FetchSchedule {
    visit_end: Position,
    retry_at: Instant,
    interval: Duration,
}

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

/// Cuts the ascending `page` of a read from `cursor` at the first position from `complete_end` on for which it has no entry.
fn truncate_page(page: &mut EntryPage, cursor: Position, complete_end: Position) {
    let mut end = complete_end.max(cursor);
    let entry_count = page.entries.len();
    page.entries.retain(|entry| {
        end += u64::from(entry.position == end);
        entry.position < end
    });
    if page.entries.len() < entry_count {
        page.next_cursor = page.entries.last().map_or(cursor, |last| last.position + 1);
        page.is_current = false;
    }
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
    /// an account, each with the sum of its refunds. An ascending read never skips one: it stops where an unanswered purchase
    /// may get its position, and where a store that sleeps or has left may lack an entry. [`Self::wake`] fetches both.
    pub fn read_history(&self, query: PageQuery) -> Result<EntryPage> {
        if query.is_descending || self.has_only_visit() {
            let visit_query = |visit: &VisitReader| visit.read_history(query, true);
            return self.read_own_entries(query, visit_query, |engine| engine.read_history(query));
        }
        // The store is read first, because a purchase that is signed later gets a position beyond `store_end`.
        let (stored, store_end, is_store_final) = self.read(|engine, _| {
            let is_store_final = engine.get_phase() == Phase::Expelled || engine.is_cancelled_join();
            Ok((engine.read_history(query)?, engine.find_complete_history_end(query.cursor)?, is_store_final))
        })?;
        if !self.has_visit() {
            return Ok(stored);
        }
        let (visited, visit_end) = self.read_visit_with_ledger(query, store_end)?;
        let mut page = merge_pages(query, stored, visited);
        truncate_page(&mut page, query.cursor, if is_store_final { visit_end } else { visit_end.min(store_end) });
        Ok(page)
    }

    /// Reads the visit's ascending page for `query`, and adds the unanswered purchases that the store has below `store_end`. Their
    /// answers may never come. Also returns the lowest position that another unanswered purchase can get.
    fn read_visit_with_ledger(&self, query: PageQuery, store_end: Position) -> Result<(EntryPage, Position)> {
        let (mut requests, mut visit_end) = (Vec::new(), Position::MAX);
        let mut page = self.read_visit_entries(|visit| {
            requests = visit.list_unanswered_requests();
            visit.read_history(query, false)
        })?;
        for (id, sale_id, min_position) in requests {
            let Some(result) =
                self.read(|engine, _| Ok(engine.get_sales_index().map(|index| index.find_request(&sale_id))))?
            else {
                visit_end = visit_end.min(min_position);
                continue;
            };
            let entry = self.read_visit(|visit| Ok(result.and_then(|result| visit.build_ledger_entry(&id, result))))?;
            match entry.filter(|entry| entry.position < store_end) {
                Some(entry) => page.entries.extend((entry.position >= query.cursor).then_some(entry)),
                None => visit_end = visit_end.min(min_position.max(store_end)),
            }
        }
        Ok((page, visit_end))
    }

    /// Has the store of a former member fetch the entries that precede its latest purchase without an account, if that is at `cursor`
    /// or later and `schedule` allows. Returns when to call it again, unless a change of status precedes that.
    pub(crate) fn fetch_entries_before_visit(
        &self,
        cursor: Position,
        schedule: &mut FetchSchedule,
    ) -> Result<Option<Instant>> {
        if self.is_visit() || !self.has_visit() {
            return Ok(None);
        }
        let visit_end = self.read_visit(|visit| Ok(visit.get_history_end()))?;
        if visit_end <= cursor {
            return Ok(None);
        } else if visit_end != schedule.visit_end {
            *schedule = FetchSchedule { visit_end, ..FetchSchedule::default() };
        }
        self.update(|engine, now| {
            let is_fetch_needed = visit_end > engine.get_log_head().length
                && engine.get_phase() == Phase::Left
                && !engine.is_refreshing()
                && !self.0.context.is_in_background.load(Ordering::SeqCst);
            if is_fetch_needed && schedule.retry_at <= now {
                let (min_interval, max_interval) = FETCH_INTERVALS;
                schedule.interval = (2 * schedule.interval).clamp(min_interval, max_interval);
                schedule.retry_at = now + schedule.interval;
                engine.wake(now)?;
            }
            Ok(is_fetch_needed.then_some(schedule.retry_at))
        })
    }

    /// Completes at `deadline`, or never if the node closes first.
    pub(crate) async fn sleep_until(&self, deadline: Instant) {
        let context = &self.0.context;
        let mut ticks = context.timer_ticks.subscribe();
        while context.environment.read_monotonic() < deadline {
            context.environment.schedule_deadline(deadline);
            ticks.changed().await.expect("the context owns the sender");
        }
    }

    /// Like [`Self::read_history`], but continues where that stops, so a later read may have more before its cursor.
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
