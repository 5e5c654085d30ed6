//! Reclaims the space of other members' records.

use huddle_types::{Hash, codec};

use super::chunk::{CHUNK_LENGTH, Chunk};
use super::tree::{Node, TreeReader, cover_range};
use super::{CHUNKS, OWN_COUNTS};
use crate::{Direction, Result, Store};

/// The number of chunks per commit, which bounds the memory and the temporary disk space.
const BATCH_CHUNK_COUNT: usize = 1024;
/// The size of a node's row.
const NODE_ROW_BYTES: usize = size_of::<Hash>() + 16;

impl Store {
    /// Returns whether [`Self::discard_foreign_records`] was called, after which backfill is pointless.
    pub fn are_foreign_records_discarded(&self) -> bool {
        self.log.state.are_foreign_records_discarded
    }

    /// Drops the stored records that do not involve the own account, commits, and shrinks the file. The own records,
    /// their inclusion proofs, the certificates and the archived accounts remain. So does a chunk whose foreign
    /// records are smaller than the hashes that the proofs would need in their stead.
    pub fn discard_foreign_records(&mut self) -> Result<()> {
        self.log.state.are_foreign_records_discarded = true;
        self.save_log_state();
        self.compact_journal()?;
        let mut next_index = 0;
        loop {
            let rows = self.read_rows(&CHUNKS, next_index.., Direction::Ascending, BATCH_CHUNK_COUNT)?;
            let Some((last_index, _)) = rows.last() else { return self.database.compact_file() };
            next_index = last_index + 1;
            rows.iter().try_for_each(|(index, chunk)| self.reduce_chunk(*index, chunk))?;
            self.commit()?;
        }
    }

    fn reduce_chunk(&mut self, index: u64, chunk: &Chunk) -> Result<()> {
        let mut records = chunk.0.clone();
        // A partial chunk is already reduced, or determines the peaks at the edge of a gap or of the log.
        if records.len() as u64 != CHUNK_LENGTH {
            return Ok(());
        }
        if self.database.get_row(&OWN_COUNTS, &index)?.is_none() {
            self.database.delete_row(&CHUNKS, &index);
            return Ok(());
        }
        records.retain(|(_, record)| self.log.is_own_record(record));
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
