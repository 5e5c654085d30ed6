//! The index of the payments between a stall's members, and their inclusion proofs.

use std::collections::BTreeMap;

use huddle_ledger::merkle;
use huddle_types::{InclusionProof, LogRecord, Position};
use itertools::Itertools;

use super::CHUNKS;
use super::chunk::{CHUNK_LENGTH, Chunk};
use super::tree::{Node, TreeReader};
use crate::{Direction, Result, Store, Table};

/// In a stall, the stored chunks that hold a [`LogRecord::as_member_payment`]. Releases up to 0.3.0 wrote no row.
const MEMBER_PAYMENT_CHUNKS: Table<u64, ()> = Table::new("store.log_member_payment_chunks");
/// The number of leading chunks that were complete when they were scanned, so that no release can add a record to them.
const SCANNED_CHUNK_COUNT: Table<(), u64> = Table::new("store.log_scanned_chunk_count");

impl Store {
    pub(super) fn index_member_payments(&mut self, index: u64, chunk: &Chunk) {
        if chunk.0.iter().any(|(_, record)| record.as_member_payment().is_some()) {
            self.database.put_row(&MEMBER_PAYMENT_CHUNKS, &index, &());
        }
    }

    /// Indexes the chunks of a stall that an earlier release may have stored. Opening a store repeats it from
    /// [`SCANNED_CHUNK_COUNT`], because release 0.3.0 can still open the store and extend its log.
    pub(crate) fn complete_member_payment_index(&mut self) -> Result<()> {
        if self.get_identity().and_then(|(genesis, _)| genesis.get_takings_account()).is_none() {
            return Ok(());
        }
        let scanned_count = self.get_row(&SCANNED_CHUNK_COUNT, &())?.unwrap_or(0);
        let mut next_index = scanned_count;
        while let Some((index, chunk)) = self.database.find_row(&CHUNKS, next_index.., Direction::Ascending)? {
            if self.get_row(&MEMBER_PAYMENT_CHUNKS, &index)?.is_none() {
                self.index_member_payments(index, &chunk);
            }
            next_index = index + 1;
        }
        let complete_length = self.get_log_gaps().first().map_or(self.log.state.stored_length, |gap| gap.start);
        if complete_length / CHUNK_LENGTH > scanned_count {
            self.put_row(&SCANNED_CHUNK_COUNT, &(), &(complete_length / CHUNK_LENGTH));
        }
        Ok(())
    }

    /// Iterates in log order over the held payments between a stall's members below `length`, which must not exceed the
    /// certified log's, with their inclusion proofs. It skips a payment whose proof needs a missing Merkle node.
    pub fn prove_member_payments(
        &self,
        length: u64,
    ) -> Result<impl Iterator<Item = Result<(Position, LogRecord, InclusionProof)>>> {
        let indices = self.read_rows(&MEMBER_PAYMENT_CHUNKS, .., Direction::Ascending, usize::MAX)?;
        let records = self.scan_chunks(indices.into_iter().map(|(index, ())| index), 0..length, Direction::Ascending);
        // Consecutive proofs share most of their nodes, and computing one can hash half a chunk.
        let (mut reader, mut cached_hashes) = (TreeReader::new(self), BTreeMap::new());
        let prove_record = move |row: Result<(Position, LogRecord)>| {
            let ((position, record), mut result) = (row?, Ok(()));
            let previous_hashes = std::mem::take(&mut cached_hashes);
            let proof = merkle::build_proof(position, length, |level, index| {
                let hash = match previous_hashes.get(&(level, index)) {
                    Some(&hash) => hash,
                    None => reader.find_hash(Node { level, index }).map_err(|error| result = Err(error)).ok()??,
                };
                cached_hashes.insert((level, index), hash);
                Some(hash)
            });
            result.map(|()| proof.map(|proof| (position, record, proof)))
        };
        Ok(records.filter_ok(|(_, record)| record.as_member_payment().is_some()).map(prove_record).flatten_ok())
    }
}
