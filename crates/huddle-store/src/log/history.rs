//! One account's records without Merkle proofs, which would be 20 times their size. The receiver verifies them against
//! [`huddle_types::Account::history_digest`].

use std::ops::Range;

use huddle_types::{AccountId, LogRecord, Position, codec};
use itertools::Either;
use serde::{Deserialize, Serialize};

use super::slice::MAX_SCAN_LENGTH;
use crate::{Direction, Result, Store};

/// Bounds the memory for one page of a store that has discarded the other records.
const MAX_OWN_RECORD_COUNT: usize = 1024;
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
    /// After a discard the page has the records that are left, which may be all that `account` needs.
    pub fn read_history_page(&self, account: AccountId, range: Range<Position>) -> Result<Option<HistoryPage>> {
        let mut page = HistoryPage { records: Vec::new(), end: range.start };
        let (mut byte_count, mut is_complete) = (0, false);
        let positions = range.start..range.end.min(self.get_log_length());
        let rows = if self.are_foreign_records_discarded() && !positions.is_empty() {
            let records = self.read_own_records(positions.clone(), Direction::Ascending, MAX_OWN_RECORD_COUNT)?;
            is_complete = records.len() < MAX_OWN_RECORD_COUNT;
            Either::Left(records.into_iter().map(Ok))
        } else {
            Either::Right(self.scan_log(positions.clone(), Direction::Ascending).take(MAX_SCAN_LENGTH))
        };
        for row in rows {
            let (position, record) = row?;
            page.end = position + 1;
            if record.get_involved_accounts().contains(&account) {
                byte_count += codec::get_encoded_size(&record);
                page.records.push((position, record));
            }
            if byte_count >= PAGE_BYTES {
                return Ok(Some(page));
            }
        }
        if is_complete {
            page.end = positions.end;
        }
        Ok(Some(page).filter(|page| page.end > range.start))
    }

    /// Saves the records of `page`, which the caller has verified. They have no inclusion proofs until
    /// [`Self::find_proof_query`] or backfill supplies them.
    pub fn insert_history_page(&mut self, page: HistoryPage) -> Result<()> {
        self.fill_gaps(page.records, 0..0)
    }
}
