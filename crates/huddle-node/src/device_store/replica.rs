//! One file of the device store, with the rows that it still lacks.

use std::io;
use std::path::{Path, PathBuf};

use huddle_store::{StoreError, Table, TableFile};

use super::{Row, TICKET_REPLACEMENT_ADVICE};
use crate::error::{PathContext, Result};

const ROWS: Table<Vec<u8>, Row> = Table::new("device.rows");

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
    queued_rows: Vec<Row>,
    /// Whether the file may hold rows that are not durable.
    needs_sync: bool,
}

fn convert_error(error: StoreError) -> io::Error {
    match error {
        StoreError::DiskFull => io::ErrorKind::StorageFull.into(),
        error => io::Error::other(error),
    }
}

impl Replica {
    fn new(path: PathBuf) -> Self {
        Self { path, file: None, queued_rows: Vec::new(), needs_sync: true }
    }

    /// Opens the file in the state directory, and returns its rows. A file that cannot be read stays as it is.
    pub fn open_primary(path: PathBuf) -> Result<(Self, Vec<Row>)> {
        let mut replica = Self::new(path);
        let result = replica.read_rows().map_err(|error| match error {
            StoreError::Corrupt(cause) => io::Error::other(format!(
                "the file is corrupt ({cause}); move it away, restart the node, and {TICKET_REPLACEMENT_ADVICE}"
            )),
            error => convert_error(error),
        });
        result.with_path(&replica.path).map(|rows| (replica, rows))
    }

    /// Opens the export, and returns its rows. A damaged file is renamed, so that a new one replaces it.
    pub fn open_export(path: PathBuf) -> (Self, Vec<Row>) {
        // The primary restores any row that a power loss takes from the export, so a start need not sync it.
        let mut replica = Self { needs_sync: false, ..Self::new(path) };
        let rows = replica.read_rows().unwrap_or_else(|error| {
            tracing::warn!(%error, path = %replica.path.display(), "failed to read the export of the device store");
            if matches!(error, StoreError::Corrupt(_) | StoreError::UnknownVersion(_)) {
                // If this fails, so do the writes.
                let _ = std::fs::rename(&replica.path, replica.path.with_extension("failed"));
            }
            Vec::new()
        });
        (replica, rows)
    }

    fn read_rows(&mut self) -> huddle_store::Result<Vec<Row>> {
        let file = match TableFile::open_file(&self.path) {
            // Only the creation of a file needs space.
            Err(StoreError::DiskFull) if is_missing_or_empty(&self.path) => return Ok(Vec::new()),
            result => result?,
        };
        let rows = file.list_values(&ROWS)?;
        self.file = Some(file);
        Ok(rows)
    }

    /// Adds `rows` to every write until one succeeds.
    pub fn queue_rows(&mut self, rows: &[Row]) {
        self.queued_rows.extend_from_slice(rows);
    }

    /// Writes the queued rows and `rows` atomically. After an error, `rows` are not retried.
    pub fn write_rows(&mut self, rows: &[Row], durability: Durability) -> Result<()> {
        let is_synced = durability == Durability::Synced;
        if self.queued_rows.is_empty() && rows.is_empty() && !(is_synced && self.needs_sync) {
            return Ok(());
        }
        let result = self.file.take().map_or_else(|| TableFile::open_file(&self.path), Ok).and_then(|mut file| {
            self.queued_rows.iter().chain(rows).for_each(|row| file.put_row(&ROWS, &row.encode_key(), row));
            if is_synced { file.commit() } else { file.write_unsynced() }.map(|()| file)
        });
        self.file = Some(result.map_err(convert_error).with_path(&self.path)?);
        (self.queued_rows, self.needs_sync) = (Vec::new(), !is_synced);
        Ok(())
    }
}

fn is_missing_or_empty(path: &Path) -> bool {
    path.metadata().map_or_else(|error| error.kind() == io::ErrorKind::NotFound, |metadata| metadata.len() == 0)
}
