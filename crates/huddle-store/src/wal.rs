//! The write-ahead log: the commits that redb does not hold yet.
//!
//! A redb commit copies a path of pages in each table that it touches, which is about 30 kB however little changed. A
//! record here takes one page, and redb receives the writes of many records at once.

use std::ops::Range;

use huddle_types::{Hash, codec};
use redb::StorageBackend;
use serde_bytes::Bytes;

use crate::layout::{DURABLE_SEQUENCE_OFFSET, WAL_BYTES, WAL_OFFSET, read_field, read_padded};
use crate::{Result, StoreError};

/// Each record starts on a new page, so that a torn write cannot damage an earlier one.
const PAGE_BYTES: usize = 4096;
/// The first byte of each page. It keeps a record's content from passing for the start of another.
const FIRST_PAGE_MARKER: u8 = 1;
const LATER_PAGE_MARKER: u8 = 2;
/// A longer commit goes to redb directly, which saves writing it twice.
pub(crate) const MAX_PAYLOAD_BYTES: usize = 32 * 1024;

/// The end of the log.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Cursor {
    /// The number of the next record. Numbers continue when the log starts over, so an old record is never replayed.
    pub sequence: u64,
    offset: usize,
}

/// The pages of one record.
pub(crate) struct Record {
    start: Cursor,
    pages: Vec<u8>,
}

fn compute_checksum(sequence: u64, payload: &[u8]) -> [u8; 16] {
    Hash::compute("huddle/wal-record", &(sequence, Bytes::new(payload))).truncate()
}

/// Returns the sequence, the payload and the length of the record at the start of `pages`, if it is intact.
fn decode_record(pages: &[u8]) -> Option<(u64, Vec<u8>, usize)> {
    let mut pages = pages.chunks(PAGE_BYTES);
    let mut bytes = pages.next()?.strip_prefix(&[FIRST_PAGE_MARKER])?.to_vec();
    pages.map_while(|page| page.strip_prefix(&[LATER_PAGE_MARKER])).for_each(|content| bytes.extend(content));
    let mut remainder = &bytes[..];
    let (checksum, sequence, payload): ([u8; 16], u64, &Bytes) = codec::decode_prefix(&mut remainder).ok()?;
    let length = (bytes.len() - remainder.len()).div_ceil(PAGE_BYTES - 1) * PAGE_BYTES;
    (checksum == compute_checksum(sequence, payload)).then(|| (sequence, payload.to_vec(), length))
}

impl Cursor {
    /// Returns the end of an empty log whose first record will be `sequence`.
    pub fn new(sequence: u64) -> Self {
        Self { sequence, offset: 0 }
    }

    /// Returns the payloads of the records in `file` from this cursor on, and moves past them. Also returns the range
    /// of `file` whose records may not be durable.
    pub fn read_payloads(&mut self, file: &dyn StorageBackend) -> Result<(Vec<Vec<u8>>, Range<u64>)> {
        let mut pages = vec![0; WAL_BYTES as usize];
        read_padded(file, file.len()?, WAL_OFFSET, &mut pages)?;
        let (mut payloads, mut durable_offset) = (Vec::new(), 0);
        let mut durable_sequence = u64::from_le_bytes(read_field(file, DURABLE_SEQUENCE_OFFSET)?);
        for offset in (0..pages.len()).step_by(PAGE_BYTES) {
            match decode_record(&pages[offset..]) {
                Some((sequence, payload, length)) if (sequence, offset) == (self.sequence, self.offset) => {
                    payloads.push(payload);
                    *self = Self { sequence: sequence + 1, offset: offset + length };
                    if sequence < durable_sequence {
                        durable_offset = self.offset;
                    }
                }
                // A record is written only once everything before it is durable.
                Some((sequence, ..)) => durable_sequence = durable_sequence.max(sequence),
                None => {}
            }
        }
        if durable_sequence > self.sequence {
            return Err(StoreError::Corrupt(format!("commit {} is damaged", self.sequence)));
        }
        Ok((payloads, WAL_OFFSET + durable_offset as u64..WAL_OFFSET + self.offset as u64))
    }

    /// Records, without syncing, that the commits before this cursor are durable. Damage to them then cannot pass for a
    /// torn write.
    pub fn seal_commits(&self, file: &dyn StorageBackend) -> Result<()> {
        Ok(file.write(DURABLE_SEQUENCE_OFFSET, &self.sequence.to_le_bytes())?)
    }

    /// Encodes `payload` as the next record and moves past it, unless it does not fit.
    pub fn append_record(&mut self, payload: &[u8]) -> Option<Record> {
        let bytes = codec::encode(&(compute_checksum(self.sequence, payload), self.sequence, Bytes::new(payload)));
        let mut pages = Vec::new();
        for content in bytes.chunks(PAGE_BYTES - 1) {
            pages.push(if pages.is_empty() { FIRST_PAGE_MARKER } else { LATER_PAGE_MARKER });
            pages.extend(content);
        }
        pages.resize(pages.len().next_multiple_of(PAGE_BYTES), 0);
        let (start, end) = (*self, self.offset + pages.len());
        (end <= WAL_BYTES as usize).then(|| {
            *self = Self { sequence: self.sequence + 1, offset: end };
            Record { start, pages }
        })
    }
}

impl Record {
    /// Returns whether a kill cannot tear the write of this record.
    pub fn is_single_page(&self) -> bool {
        self.pages.len() == PAGE_BYTES
    }

    /// Writes the record to `file`, without syncing. After [`StoreError::DiskFull`] the file does not hold it.
    pub fn write_pages(&self, file: &dyn StorageBackend) -> Result<()> {
        self.start.seal_commits(file)?;
        let offset = WAL_OFFSET + self.start.offset as u64;
        let result = file.write(offset, &self.pages).map_err(StoreError::from);
        if result == Err(StoreError::DiskFull) {
            // A short write may have omitted only padding.
            let mut pages = vec![0; self.pages.len()];
            read_padded(file, file.len()?, offset, &mut pages)?;
            if decode_record(&pages) == decode_record(&self.pages) {
                return Ok(());
            }
        }
        result
    }
}
