//! One account's records without Merkle proofs, which would be 20 times their size. The receiver verifies them against
//! [`huddle_types::Account::history_digest`].

use std::ops::Range;

use huddle_types::{AccountId, LogRecord, Position, codec};
use serde::{Deserialize, Serialize};

use super::slice::MAX_SCAN_LENGTH;
use crate::{Direction, Result, Store};

/// A page ends with the record that takes it past this size.
const PAGE_BYTES: usize = 16 * 1024;

/// The records that involve one account, in a prefix of a range of the log.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryPage {
    /// By increasing position.
    #[serde(with = "super::packing")]
    pub records: Vec<(Position, LogRecord)>,
    /// The end of the prefix.
    pub end: Position,
}

impl Store {
    /// Returns the first page of `range` for `account`, or `None` if this store lacks the record at `range.start`.
    pub fn read_history_page(&self, account: AccountId, range: Range<Position>) -> Result<Option<HistoryPage>> {
        let mut page = HistoryPage { records: Vec::new(), end: range.start };
        let mut byte_count = 0;
        let positions = range.start..range.end.min(self.get_log_length());
        for row in self.scan_log(positions, Direction::Ascending).take(MAX_SCAN_LENGTH) {
            let (position, record) = row?;
            page.end = position + 1;
            if record.get_involved_accounts().contains(&account) {
                byte_count += codec::get_encoded_size(&record);
                page.records.push((position, record));
            }
            if byte_count >= PAGE_BYTES {
                break;
            }
        }
        Ok(Some(page).filter(|page| page.end > range.start))
    }

    /// Saves the records of `page`, which the caller has verified. They have no inclusion proofs until
    /// [`Self::find_proof_query`] or backfill supplies them.
    pub fn insert_history_page(&mut self, page: HistoryPage) -> Result<()> {
        self.fill_gaps(page.records, 0..0)
    }
}
