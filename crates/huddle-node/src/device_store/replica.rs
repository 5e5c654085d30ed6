//! One file of the device store, with the rows that it still lacks.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::io;
use std::path::{Path, PathBuf};

use huddle_store::{StoreError, Table, TableFile};

use super::{Row, TICKET_REPLACEMENT_ADVICE};
use crate::error::{PathContext, Result};
use crate::stored_receipt::ReceiptInterner;

const ROWS: Table<Vec<u8>, Row> = Table::new("device.rows");
/// The variants from [`FIRST_LATER_VARIANT`] on. Release 0.5.0 would report one in [`ROWS`] as corruption.
const LATER_ROWS: Table<Vec<u8>, Row> = Table::new("device.later_rows");
const FIRST_LATER_VARIANT: u8 = 16;
/// A transaction holds its encoded rows in memory, and a receipt has up to about 5 kB.
const MAX_CHUNK_ROW_COUNT: usize = 1024;

/// What a write must survive.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Durability {
    /// A power loss.
    Synced,
    /// A kill of the process.
    Unsynced,
}

pub(super) struct Replica {
    path: PathBuf,
    /// `None` after a failure, until the next write opens the file again.
    file: Option<TableFile>,
    /// What the file must hold and may lack, by [`Row::encode_key`]. `None` removes a row that a failed write may have left.
    queued_rows: BTreeMap<Vec<u8>, Option<Row>>,
    /// Whether the file may hold rows that are not durable.
    needs_sync: bool,
}

fn select_table(key: &[u8]) -> &'static Table<Vec<u8>, Row> {
    if key[0] < FIRST_LATER_VARIANT { &ROWS } else { &LATER_ROWS }
}

fn convert_error(error: StoreError) -> io::Error {
    match error {
        StoreError::DiskFull => io::ErrorKind::StorageFull.into(),
        error => io::Error::other(error),
    }
}

impl Replica {
    fn new(path: PathBuf) -> Self {
        Self { path, file: None, queued_rows: BTreeMap::new(), needs_sync: true }
    }

    /// Opens the file in the state directory, and returns its rows. A file that cannot be read stays as it is.
    pub fn open_primary(path: PathBuf, interner: &mut ReceiptInterner) -> Result<(Self, Vec<Row>)> {
        let mut replica = Self::new(path);
        let result = replica.read_rows(interner, |_| true).map_err(|error| match error {
            StoreError::Corrupt(cause) => io::Error::other(format!(
                "the file is corrupt ({cause}); move it away, restart the node, and {TICKET_REPLACEMENT_ADVICE}"
            )),
            error => convert_error(error),
        });
        result.with_path(&replica.path).map(|rows| (replica, rows))
    }

    /// Opens the export, and returns its rows. A damaged file is renamed, so that a new one replaces it.
    ///
    /// The rows that both it and `primary_rows` hold, which are usually all, are removed from the result and from `primary_rows`.
    /// Merging such a row changes neither file.
    pub fn open_export(path: PathBuf, interner: &mut ReceiptInterner, primary_rows: &mut Vec<Row>) -> (Self, Vec<Row>) {
        // The primary restores any row that a power loss takes from the export, so a start need not sync it.
        let mut replica = Self { needs_sync: false, ..Self::new(path) };
        let mut unmatched = HashMap::<_, _>::from_iter(primary_rows.iter().map(|row| (row.encode_key(), row)));
        let result = replica.read_rows(interner, |row| match unmatched.entry(row.encode_key()) {
            Entry::Occupied(entry) if *entry.get() == row => {
                entry.remove();
                false
            }
            _ => true,
        });
        if result.is_ok() {
            let unmatched_keys = HashSet::<_>::from_iter(unmatched.into_keys());
            primary_rows.retain(|row| unmatched_keys.contains(&row.encode_key()));
        }
        let rows = result.unwrap_or_else(|error| {
            tracing::warn!(%error, path = %replica.path.display(), "failed to read the export of the device store");
            if matches!(error, StoreError::Corrupt(_) | StoreError::UnknownVersion(_)) {
                // If this fails, so do the writes.
                let _ = std::fs::rename(&replica.path, replica.path.with_extension("failed"));
            }
            Vec::new()
        });
        (replica, rows)
    }

    /// Returns the rows that `should_keep` selects. At no time does it hold the others, or the receipts' repeated parts.
    fn read_rows(
        &mut self,
        interner: &mut ReceiptInterner,
        mut should_keep: impl FnMut(&Row) -> bool,
    ) -> huddle_store::Result<Vec<Row>> {
        let file = match TableFile::open_file(&self.path) {
            // Only the creation of a file needs space.
            Err(StoreError::DiskFull) if is_missing_or_empty(&self.path) => return Ok(Vec::new()),
            result => result?,
        };
        let mut rows = Vec::new();
        for row in file.iter_values(&ROWS)?.chain(file.iter_values(&LATER_ROWS)?) {
            let Some(mut row) = Some(row?).filter(&mut should_keep) else { continue };
            if let Row::Purchase(_, record) = &mut row {
                record.intern_receipt(interner);
            }
            rows.push(row);
        }
        self.file = Some(file);
        Ok(rows)
    }

    /// Adds `rows` to every write until one succeeds.
    pub fn queue_rows(&mut self, rows: &[Row]) {
        self.queued_rows.extend(rows.iter().map(|row| (row.encode_key(), Some(row.clone()))));
    }

    pub fn has_queued_rows(&self) -> bool {
        !self.queued_rows.is_empty()
    }

    /// Writes the rows of a merge in several transactions, if they have many receipts. The first has all other rows, so the file never
    /// holds a purchase without its ticket's usage or the mark of the import. The other file has the rest for the next start.
    pub fn write_in_chunks(&mut self) -> Result<()> {
        let has_receipt = |row: &Option<Row>| row.as_ref().is_some_and(Row::is_answered_purchase);
        if self.queued_rows.values().filter(|row| has_receipt(row)).count() <= MAX_CHUNK_ROW_COUNT {
            return self.write_rows(&[], Durability::Synced);
        }
        let mut receipts = Vec::from_iter(self.queued_rows.extract_if(.., |_, row| has_receipt(row))).into_iter();
        loop {
            let result = self.write_rows(&[], Durability::Synced);
            if result.is_err() || receipts.len() == 0 {
                self.queued_rows.extend(receipts);
                return result;
            }
            self.queued_rows.extend(receipts.by_ref().take(MAX_CHUNK_ROW_COUNT));
        }
    }

    /// Writes the queued rows and `rows` atomically. After an error the file may hold `rows`, until the next write that
    /// succeeds takes them back.
    pub fn write_rows(&mut self, rows: &[Row], durability: Durability) -> Result<()> {
        let is_synced = durability == Durability::Synced;
        if self.queued_rows.is_empty() && rows.is_empty() && !(is_synced && self.needs_sync) {
            return Ok(());
        }
        let mut replaced_rows = BTreeMap::new();
        let result = self.file.take().map_or_else(|| TableFile::open_file(&self.path), Ok).and_then(|mut file| {
            for (key, row) in &self.queued_rows {
                match row {
                    Some(row) => file.put_row(select_table(key), key, row),
                    None => file.delete_row(select_table(key), key),
                }
            }
            for (key, row) in rows.iter().map(|row| (row.encode_key(), row)) {
                replaced_rows.entry(key.clone()).or_insert(file.get_row(select_table(&key), &key)?);
                file.put_row(select_table(&key), &key, row);
            }
            if is_synced { file.commit() } else { file.write_unsynced() }.map(|()| file)
        });
        if result.as_ref().is_err_and(|error| *error != StoreError::DiskFull) {
            self.queued_rows.extend(replaced_rows);
        }
        self.file = Some(result.map_err(convert_error).with_path(&self.path)?);
        (self.queued_rows, self.needs_sync) = (BTreeMap::new(), !is_synced);
        Ok(())
    }
}

fn is_missing_or_empty(path: &Path) -> bool {
    path.metadata().map_or_else(|error| error.kind() == io::ErrorKind::NotFound, |metadata| metadata.len() == 0)
}
