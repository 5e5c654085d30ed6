//! Whether a saved statement holds the sales of a stall, so that its staff may delete their copy.
//!
//! **A statement is saved only once the holder of its file has said so.** An export shows nothing: its response can be lost.

use huddle_engine::{Engine, PageQuery, Phase, StatementView};
use huddle_types::{Instant, Position};

use super::Group;
use crate::device_store::{Durability, Row, StatementExtent};

/// Returns whether the log of `engine` shows a sale or a refund at `cursor` or later. It fails at a gap.
pub(crate) fn has_sale_from(engine: &Engine, mut cursor: Position) -> huddle_engine::Result<bool> {
    while cursor < engine.get_log_head().length {
        let page = engine.read_sales(PageQuery { cursor, limit: PageQuery::MAX_LIMIT, is_descending: false })?;
        if !page.entries.is_empty() {
            return Ok(true);
        } else if std::mem::replace(&mut cursor, page.next_cursor) == page.next_cursor {
            break;
        }
    }
    Ok(false)
}

/// Returns the sale requests and archived accounts that the file of `view` lacks.
fn count_missing_parts(view: &StatementView) -> u64 {
    view.missing_sale_count + view.missing_account_count
}

impl Group {
    /// Records that the user has saved the statement `view` of this group. Staff can then delete a stall whose sales it holds.
    pub fn record_saved_statement(&self, view: &StatementView) {
        self.record_saved_extent(view.log_length, count_missing_parts(view));
    }

    /// Like [`Self::record_saved_statement`], for the statement of `log_length` entries that lacks `missing_count` sales and
    /// accounts. It has no effect if the log is shorter.
    pub fn record_saved_extent(&self, log_length: u64, missing_count: u64) {
        let is_own_statement =
            |engine: &Engine, now| Ok(holds_takings(engine, now) && log_length <= engine.get_log_head().length);
        let row = Row::SavedStatement(self.0.id, StatementExtent { log_length, missing_count });
        // A full disk must not fail an export, and without the row a deletion only asks for the statement again.
        if self.read(is_own_statement).unwrap_or(false)
            && let Err(error) = self.0.context.store.merge_rows([row], Durability::Unsynced)
        {
            tracing::debug!(%error, "failed to record a saved statement");
        }
    }

    /// Records that the store holds a stall's takings, if it does, for the case that it later fails to open.
    pub(crate) fn record_takings(&self) {
        self.record_saved_extent(0, 0);
    }

    /// Returns whether this store of a stall's staff may hold a sale or a refund that no saved statement holds.
    pub(crate) fn has_unsaved_sales(&self) -> bool {
        match self.read(|engine, now| Ok(holds_takings(engine, now))) {
            Ok(true) => {}
            Ok(false) => return false,
            // The store does not open, so any sale may follow the last statement.
            Err(_) => return self.0.context.store.lock_tables().has_held_takings(self.0.id),
        }
        let saved = self.0.context.store.lock_tables().saved_statements.get(&self.0.id).copied().unwrap_or_default();
        let has_fetched_parts = || {
            self.update(Engine::export_statement).map_or(true, |view| count_missing_parts(&view) < saved.missing_count)
        };
        self.read(|engine, _| has_sale_from(engine, saved.log_length)).unwrap_or(true)
            || saved.missing_count > 0 && has_fetched_parts()
    }
}

/// Where ticket holders vote, each of them has the role of staff, but only the founder takes their payments.
fn holds_takings(engine: &Engine, now: Instant) -> bool {
    let status = engine.get_status(now);
    let is_founder = engine.get_genesis().founder == status.key;
    engine.is_or_was_stall_staff() && (is_founder || !status.settings.can_ticket_holders_vote)
}

/// Returns whether the stall of `engine` takes no more payments on any device.
pub(crate) fn is_closed(engine: &Engine) -> bool {
    matches!(engine.get_phase(), Phase::Dissolved | Phase::Archived)
}
