//! A stall's sales index at the latest certified checkpoint. A purchase writes nothing here: the journal holds its event.

use huddle_ledger::SalesIndex;
use huddle_types::IndexEntry;

use crate::database::Database;
use crate::{Direction, Result, Table};

/// Consecutive entries, by the index of the first. Each row starts at a multiple of [`ROW_LENGTH`].
const ENTRIES: Table<u32, Vec<IndexEntry>> = Table::new("store.sales_index");
/// A checkpoint rewrites the last row, which holds up to about 3 kB.
const ROW_LENGTH: u32 = 64;

pub(crate) struct StoredSales(SalesIndex);

impl StoredSales {
    pub fn load(database: &Database) -> Result<Self> {
        let mut index = SalesIndex::default();
        for row in database.scan_rows(&ENTRIES, .., Direction::Ascending)? {
            index.extend(row?.1);
        }
        Ok(Self(index))
    }

    pub fn get_index(&self) -> &SalesIndex {
        &self.0
    }

    /// Replaces the stored index with `index`. If that extends it, only the new entries are written.
    pub fn save_index(&mut self, database: &mut Database, index: SalesIndex) {
        let (stored, length) = (self.0.head(), index.head().length);
        if stored == index.head() {
            return;
        }
        let kept_length = if index.has_prefix(&stored) { stored.length } else { 0 };
        for start in
            (kept_length / ROW_LENGTH..length.max(stored.length).div_ceil(ROW_LENGTH)).map(|row| row * ROW_LENGTH)
        {
            if start < length {
                database.put_row(&ENTRIES, &start, &index.iter_entries(start..start + ROW_LENGTH).cloned().collect());
            } else {
                database.delete_row(&ENTRIES, &start);
            }
        }
        self.0 = index;
    }
}
