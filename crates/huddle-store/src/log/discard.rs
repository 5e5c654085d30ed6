//! Reclaims the space of other members' records.

use std::ops::Range;

use huddle_types::{Hash, LogRecord, Position, codec};

use super::chunk::{CHUNK_LENGTH, Chunk};
use super::tree::{Node, TreeReader, cover_range};
use super::{CHUNKS, subtract_range};
use crate::{Direction, Result, Store, Table};

/// The stored length of the log when the last discard finished.
const DISCARDED_LENGTH: Table<(), Position> = Table::new("store.discarded_length");
/// The number of chunks per commit, which bounds the memory and the temporary disk space.
const BATCH_CHUNK_COUNT: usize = 1024;
/// The size of a node's row.
const NODE_ROW_BYTES: usize = size_of::<Hash>() + 16;

fn is_refund(record: &LogRecord) -> bool {
    record.as_entry().and_then(|entry| entry.operation.as_transfer()?.get_original()).is_some()
}

impl Store {
    /// Returns whether [`Self::discard_foreign_records`] was called since the last [`Self::resume_backfill`].
    pub fn are_foreign_records_discarded(&self) -> bool {
        self.log.state.are_foreign_records_discarded
    }

    /// Returns whether [`Self::discard_foreign_records`] has finished since the log last grew.
    pub fn is_discard_complete(&self) -> Result<bool> {
        let length = self.log.state.stored_length;
        Ok(self.are_foreign_records_discarded() && self.get_row(&DISCARDED_LENGTH, &())? == Some(length))
    }

    /// Makes backfill fetch the discarded records again.
    pub fn resume_backfill(&mut self) {
        self.log.state.are_foreign_records_discarded = false;
        self.save_log_state();
    }

    /// Drops the stored records that do not involve the own account, commits, and shrinks the file. The own records,
    /// their inclusion proofs, the certificates and the archived accounts remain. So does a chunk whose foreign
    /// records are smaller than the hashes that the proofs would need in their stead. A till also keeps its staff's
    /// refunds. The reduced chunks become gaps. Repeating the call does no I/O until the log has grown.
    pub fn discard_foreign_records(&mut self) -> Result<()> {
        if self.is_discard_complete()? {
            return Ok(());
        }
        let length = self.log.state.stored_length;
        self.delete_row(&DISCARDED_LENGTH, &());
        self.log.state.are_foreign_records_discarded = true;
        self.save_log_state();
        self.compact_journal()?;
        let mut next_index = 0;
        loop {
            let rows = self.read_rows(&CHUNKS, next_index.., Direction::Ascending, BATCH_CHUNK_COUNT)?;
            let Some((last_index, _)) = rows.last() else {
                self.add_discarded_gaps()?;
                self.commit()?;
                self.database.compact_file()?;
                self.put_row(&DISCARDED_LENGTH, &(), &length);
                return self.commit();
            };
            next_index = last_index + 1;
            rows.iter().try_for_each(|(index, chunk)| self.reduce_chunk(*index, chunk))?;
            self.commit()?;
        }
    }

    /// Adds the reduced chunks to the gaps. Opening a store repeats it, because a discard can be interrupted and
    /// releases up to 0.2.0 recorded no gap.
    pub(crate) fn add_discarded_gaps(&mut self) -> Result<()> {
        if !self.are_foreign_records_discarded() {
            return Ok(());
        }
        let (gaps, mut new_gaps) = (self.get_log_gaps(), Vec::<Range<Position>>::new());
        for index in 0..self.log.state.stored_length / CHUNK_LENGTH {
            let positions = index * CHUNK_LENGTH..(index + 1) * CHUNK_LENGTH;
            let mut expected = vec![positions.clone()];
            let later_gaps = gaps[gaps.partition_point(|gap| gap.end <= positions.start)..].iter();
            later_gaps.take_while(|gap| gap.start < positions.end).for_each(|gap| subtract_range(&mut expected, gap));
            for range in expected {
                let held_count = self.read_chunk(index)?.iter().filter(|row| range.contains(&row.0)).count() as u64;
                match new_gaps.last_mut() {
                    _ if held_count == range.end - range.start => {}
                    Some(last) if last.end == range.start => last.end = range.end,
                    _ => new_gaps.push(range),
                }
            }
        }
        if !new_gaps.is_empty() {
            self.log.state.gaps.extend(new_gaps);
            self.log.state.gaps.sort_by_key(|gap| gap.start);
            self.save_log_state();
        }
        Ok(())
    }

    fn reduce_chunk(&mut self, index: u64, chunk: &Chunk) -> Result<()> {
        let mut records = chunk.0.clone();
        // A partial chunk is already reduced, or determines the peaks at the edge of a gap or of the log.
        if records.len() as u64 != CHUNK_LENGTH {
            return Ok(());
        }
        let takings = self.get_owner()?.genesis.get_takings_account();
        let is_till = takings.is_some() && takings == self.get_own_account();
        records.retain(|(_, record)| self.log.is_own_record(record) || is_till && is_refund(record));
        if records.is_empty() {
            self.database.delete_row(&CHUNKS, &index);
            return Ok(());
        }
        let positions = || records.iter().map(|(position, _)| *position);
        let starts = std::iter::once(index * CHUNK_LENGTH).chain(positions().map(|position| position + 1));
        let ends = positions().chain([(index + 1) * CHUNK_LENGTH]);
        let nodes: Vec<Node> = starts.zip(ends).flat_map(|(start, end)| cover_range(start..end)).collect();
        let reduced = Chunk(records);
        if codec::get_encoded_size(&reduced) + nodes.len() * NODE_ROW_BYTES < codec::get_encoded_size(chunk)
            && let Some(hashes) = TreeReader::new(self).find_hashes(nodes.iter().copied())?
        {
            self.save_nodes(nodes.into_iter().zip(hashes));
            self.database.put_row(&CHUNKS, &index, &reduced);
        }
        Ok(())
    }
}
