//! The unit in which log records are stored.

use huddle_types::{LogRecord, Position, codec};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::Result;

/// The level of the Merkle node that covers one chunk. About five chunks of transfers fill a page.
pub(super) const CHUNK_LEVEL: u32 = 6;
pub(super) const CHUNK_LENGTH: u64 = 1 << CHUNK_LEVEL;

/// Returns the bit that stands for `position` in a bit set of its chunk's offsets.
pub(super) fn get_offset_bit(position: Position) -> u64 {
    1 << (position % CHUNK_LENGTH)
}

/// The held records of the positions `index * CHUNK_LENGTH..(index + 1) * CHUNK_LENGTH`.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct Chunk {
    /// A bit set of the offsets of the held records.
    offsets: u64,
    /// Their encodings, in order.
    #[serde(with = "serde_bytes")]
    bytes: Vec<u8>,
}

impl Chunk {
    pub fn from_records<'a>(records: impl IntoIterator<Item = &'a (Position, LogRecord)>) -> Self {
        let mut chunk = Self::default();
        records.into_iter().for_each(|(position, record)| chunk.append_record(*position, record));
        chunk
    }

    /// `position` must exceed those of the held records.
    pub fn append_record(&mut self, position: Position, record: &LogRecord) {
        self.offsets |= get_offset_bit(position);
        self.bytes.extend(codec::encode(record));
    }

    pub fn decode_records(&self, index: u64) -> Result<Vec<(Position, LogRecord)>> {
        let mut input = &self.bytes[..];
        (index * CHUNK_LENGTH..(index + 1) * CHUNK_LENGTH)
            .filter(|&position| self.offsets & get_offset_bit(position) != 0)
            .map(|position| Ok((position, codec::decode_prefix(&mut input)?)))
            .collect()
    }

    /// Returns the chunk with the held records and `records`, which are in order.
    pub fn merge_records(&self, index: u64, records: &[(Position, LogRecord)]) -> Result<Self> {
        let held = self.decode_records(index)?;
        let merged = held.iter().merge_join_by(records, |left, right| left.0.cmp(&right.0));
        Ok(Self::from_records(merged.map(|pair| pair.into_left())))
    }
}
