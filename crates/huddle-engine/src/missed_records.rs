//! Selects the own records that a checkpoint skipped and that backfill has fetched since.

use std::ops::Range;

use huddle_store::{Direction, Result as StoreResult, Store};
use huddle_types::{LogRecord, Position};

use crate::node_view::NodeView;

const MISSED_RECORD_BATCH: usize = 1024;

/// Returns the index of a missed range, and its prefix of which all own records are held.
pub(crate) fn find_fetched_missed_range(node: NodeView) -> Option<(usize, Range<Position>)> {
    let first = node.local.missed_ranges.first()?;
    let prefix = first.start..node.store.get_history_length().min(first.end).max(first.start);
    if !prefix.is_empty() || first.is_empty() {
        return Some((0, prefix));
    }
    // A grant of a voter id is read from the whole history.
    if !node.has_unknown_entries() || !node.status.is_verified {
        return None;
    }
    // The unknown entries may never arrive, and later ranges hold the results of the requests that did not wait.
    node.local.missed_ranges.iter().cloned().enumerate().find(|(_, range)| {
        range.start >= node.local.unknown_entries_end
            && node.store.get_log_gaps().iter().all(|gap| gap.end <= range.start || range.end <= gap.start)
    })
}

/// Returns the first own records in `range`, and the position up to which they are complete.
pub(crate) fn read_missed_batch(
    store: &Store,
    range: Range<Position>,
) -> StoreResult<(Vec<(Position, LogRecord)>, Position)> {
    let records = store.read_own_records(range.clone(), Direction::Ascending, MISSED_RECORD_BATCH)?;
    let end = records.get(MISSED_RECORD_BATCH - 1).map_or(range.end, |(position, _)| position + 1);
    Ok((records, end))
}
