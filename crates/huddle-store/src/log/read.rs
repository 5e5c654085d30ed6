//! Reads of the log and of the own account's history.

use std::ops::Range;

use huddle_types::{AccountId, LogRecord, Position};
use itertools::Itertools;

use super::chunk::{CHUNK_LENGTH, Chunk};
use super::{CHUNKS, OWN_COUNTS};
use crate::{Direction, Result, Store};

/// Returns the positions of `0..length` that a read from `cursor` in `direction` covers.
fn select_positions(cursor: Position, direction: Direction, length: u64) -> Range<Position> {
    match direction {
        Direction::Ascending => cursor.min(length)..length,
        Direction::Descending => 0..cursor.min(length),
    }
}

fn get_chunk_indices(positions: &Range<Position>) -> Range<u64> {
    positions.start / CHUNK_LENGTH..positions.end.div_ceil(CHUNK_LENGTH)
}

impl Store {
    /// Returns the number of records in the log, including gaps and uncommitted records.
    pub fn get_log_length(&self) -> u64 {
        self.log.state.stored_length + self.log.tail.len() as u64
    }

    /// Returns the ranges of the log that await backfill or were discarded, in increasing order.
    pub fn get_log_gaps(&self) -> &[Range<Position>] {
        &self.log.state.gaps
    }

    /// Returns the own account, once the ledger has one for the owner's key.
    pub fn get_own_account(&self) -> Option<AccountId> {
        self.log.state.own_account
    }

    /// Returns the length of the log's prefix of which every record that involves the own account is held. It is below
    /// [`Self::get_log_length`] from the installation of a checkpoint until those records are fetched.
    pub fn get_history_length(&self) -> u64 {
        self.log.state.history_gap_start.unwrap_or(self.get_log_length())
    }

    /// Returns how many records that involve the own account are missing, or `None` if its archived state is missing.
    pub fn get_missing_history_count(&self) -> Option<u64> {
        let state = &self.log.state;
        state.expected_own_count.map(|expected| expected.saturating_sub(state.own_count))
    }

    /// Returns the record at `position`, if it is held.
    pub fn get_record(&self, position: Position) -> Result<Option<LogRecord>> {
        Ok(self.read_log(position, Direction::Ascending, 1)?.pop().map(|(_, record)| record))
    }

    /// Returns up to `limit` consecutive records: ascending from `cursor`, or descending from `cursor - 1`. It stops
    /// before the first record that is not held.
    pub fn read_log(&self, cursor: Position, direction: Direction, limit: usize) -> Result<Vec<(Position, LogRecord)>> {
        self.scan_log(select_positions(cursor, direction, self.get_log_length()), direction).take(limit).collect()
    }

    /// Returns up to `limit` records that involve the own account, selected by `cursor` as in [`Self::read_log`]. It
    /// returns none at or above [`Self::get_history_length`], and so never skips one.
    pub fn read_history(
        &self,
        cursor: Position,
        direction: Direction,
        limit: usize,
    ) -> Result<Vec<(Position, LogRecord)>> {
        self.read_own_records(select_positions(cursor, direction, self.get_history_length()), direction, limit)
    }

    /// Returns up to `limit` of the held records at `positions`, and skips those that are not held.
    pub fn read_held_records(
        &self,
        positions: Range<Position>,
        direction: Direction,
        limit: usize,
    ) -> Result<Vec<(Position, LogRecord)>> {
        self.scan_chunks(get_chunk_indices(&positions), positions, direction).take(limit).collect()
    }

    /// Like [`Self::read_held_records`], for the records that involve the own account.
    pub fn read_own_records(
        &self,
        positions: Range<Position>,
        direction: Direction,
        limit: usize,
    ) -> Result<Vec<(Position, LogRecord)>> {
        let all_indices = get_chunk_indices(&positions);
        let tail_start = (self.log.state.stored_length / CHUNK_LENGTH).clamp(all_indices.start, all_indices.end);
        // Only the chunk of `cursor` can contribute no record.
        let stored = self.read_rows(&OWN_COUNTS, all_indices.start..tail_start, direction, limit.saturating_add(1))?;
        let indices = stored.into_iter().map(|(index, _)| index).chain(tail_start..all_indices.end).sorted();
        let records = self.scan_chunks(indices, positions, direction);
        records.filter_ok(|(_, record)| self.log.is_own_record(record)).take(limit).collect()
    }

    /// Returns the records at `positions` up to the first that is not held.
    pub(super) fn scan_log(
        &self,
        positions: Range<Position>,
        direction: Direction,
    ) -> impl Iterator<Item = Result<(Position, LogRecord)>> {
        let mut chunk = Vec::new().into_iter();
        direction.order_items(positions.clone()).map_while(move |expected| {
            if chunk.len() == 0 {
                let indices = std::iter::once(expected / CHUNK_LENGTH);
                match self.scan_chunks(indices, positions.clone(), direction).collect::<Result<Vec<_>>>() {
                    Ok(records) => chunk = records.into_iter(),
                    Err(error) => return Some(Err(error)),
                }
            }
            chunk.next().filter(|(position, _)| *position == expected).map(Ok)
        })
    }

    /// Returns the held records at `positions` in the chunks `indices`, which increase.
    pub(super) fn scan_chunks(
        &self,
        indices: impl DoubleEndedIterator<Item = u64>,
        positions: Range<Position>,
        direction: Direction,
    ) -> impl Iterator<Item = Result<(Position, LogRecord)>> {
        let chunks = direction.order_items(indices).map(|index| self.read_chunk(index));
        let records = chunks.map_ok(move |records| direction.order_items(records.into_iter())).flatten_ok();
        records.filter_ok(move |(position, _)| positions.contains(position))
    }

    /// Returns the held records of chunk `index`, from the stored part and the tail.
    pub(super) fn read_chunk(&self, index: u64) -> Result<Vec<(Position, LogRecord)>> {
        let (positions, tail_start) = (index * CHUNK_LENGTH..(index + 1) * CHUNK_LENGTH, self.log.state.stored_length);
        let stored = if positions.start < tail_start { self.database.get_row(&CHUNKS, &index)? } else { None };
        let Chunk(mut records) = stored.unwrap_or_default();
        let find_in_tail = |position| Some((position, self.log.tail.get((position - tail_start) as usize)?.clone()));
        records.extend((positions.start.max(tail_start)..positions.end).map_while(find_in_tail));
        Ok(records)
    }
}
