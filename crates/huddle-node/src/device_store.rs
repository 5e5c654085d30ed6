//! What a device knows beyond its groups' stores: one transactional file in the state directory.
//!
//! The file survives a restore of the data directory. Its *export* in the data directory survives a move to another
//! device. Opening merges the two by [`Tables::merge_row`], and reads are served from memory, so they also work on a
//! full disk.
//!
//! A row that a call acknowledges or a statement attests becomes visible only once it is durable: [`DeviceStore::commit_rows`]
//! and [`DeviceStore::commit_new_rows`]. [`DeviceStore::merge_rows`] is for facts that another file holds too.
//!
//! If the file is damaged, or another node with this key has it, the export takes its role for everything but tickets.

mod replica;
mod tables;
#[cfg(test)]
pub(crate) mod tests;

use std::collections::HashSet;
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use huddle_engine::FailureStore;
use huddle_types::{EntryTag, GroupId, codec};
use parking_lot::{Mutex, MutexGuard};
use rustix::fs::{FlockOperation, flock, statvfs};
use rustix::io::Errno;

pub(crate) use self::replica::Durability;
use self::replica::Replica;
pub(crate) use self::tables::{
    Row, StallEnd, StallRecord, StatementExtent, SubmissionFingerprint, Tables, TicketRecord,
};
use crate::directory::{create_private_file, write_private_file};
use crate::error::{PathContext, Result};
use crate::stored_receipt::ReceiptInterner;

pub(crate) const STORE_FILE_NAME: &str = "device.redb";
pub(crate) const EXPORT_FILE_NAME: &str = "device-export.redb";
/// Releases 0.2 to 0.4 lock the same file before they use the tickets.
const LOCK_FILE_NAME: &str = "tickets.lock";
/// Marks the state directory of a retired device, and lists the groups that have moved. It is no row, because it must not move with the export.
const RETIRED_FILE_NAME: &str = "retired";
/// The free space that block segments leave to the groups' stores.
const RESERVED_BYTES: u64 = 1 << 20;
/// The space that both files need for one byte of a block segment, with partly filled pages.
const SEGMENT_SPACE_FACTOR: u64 = 5;
pub(crate) const TICKET_REPLACEMENT_ADVICE: &str = "have the issuer replace the tickets";

pub(crate) struct DeviceStore {
    /// Held during each change, and locked before `tables`.
    files: Mutex<Files>,
    /// Never held during a write, so that no engine waits for a sync to read it.
    tables: Mutex<Tables>,
    retired_path: PathBuf,
    /// The state directory and the data directory.
    directories: [PathBuf; 2],
    /// [`RESERVED_BYTES`], except in tests.
    pub reserved_bytes: u64,
}

struct Files {
    /// The file in the state directory, or why it is unavailable.
    primary: Result<Replica, String>,
    /// `None` once the store is closed.
    export: Option<Replica>,
    lock_file: Option<File>,
}

fn lock_state_directory(state_directory: &Path) -> Result<File> {
    let path = state_directory.join(LOCK_FILE_NAME);
    let file = create_private_file(&path).with_path(&path)?;
    let result = flock(&file, FlockOperation::NonBlockingLockExclusive).map_err(|errno| match errno {
        Errno::WOULDBLOCK => io::Error::other("another node with this key is running; stop it, and restart this one"),
        errno => errno.into(),
    });
    result.map(|()| file).with_path(&path)
}

impl DeviceStore {
    /// Opens the store in the key's `state_directory`, and merges it with the export in `data_directory`. No fault of
    /// either file fails this call.
    pub fn open(state_directory: &Path, data_directory: &Path) -> Self {
        let (mut lock_file, mut interner) = (None, ReceiptInterner::default());
        let opened = lock_state_directory(state_directory).and_then(|file| {
            lock_file = Some(file);
            Replica::open_primary(state_directory.join(STORE_FILE_NAME), &mut interner)
        });
        let (mut primary, mut rows) = match opened {
            Ok((replica, rows)) => (Ok(replica), rows),
            Err(error) => {
                tracing::warn!(%error, "the device store is unavailable, and with it the tickets");
                (Err(error.to_string()), Vec::new())
            }
        };
        let mut tables = Tables::from_rows(&rows);
        let (mut export, exported_rows) =
            Replica::open_export(data_directory.join(EXPORT_FILE_NAME), &mut interner, &mut rows);
        let mut exported_tables = Tables::from_rows(exported_rows.iter().filter(|row| !row.is_answered_purchase()));
        let imported_rows = tables.import_rows(exported_rows);
        let has_moved_here = !imported_rows.is_empty();
        if let Ok(primary) = &mut primary {
            primary.queue_rows(&imported_rows);
            // A merge takes an answered purchase as it is, so the export has it.
            let (receipts, others): (Vec<_>, _) = imported_rows.into_iter().partition(Row::is_answered_purchase);
            let exported_keys = HashSet::<_>::from_iter(receipts.into_iter().map(|row| row.encode_key()));
            rows.retain(|row| !exported_keys.contains(&row.encode_key()));
            rows.extend(others);
            rows.retain(|row| row.is_answered_purchase() || exported_tables.insert_row(row));
            export.queue_rows(&rows);
        }
        let mut files = Files { primary, export: Some(export), lock_file };
        // Whatever a failure leaves stays queued.
        _ = files.iter_replicas().try_for_each(Replica::write_in_chunks);
        if let Err(error) = files.write_replicas(&[], Durability::Synced) {
            tracing::warn!(%error, "failed to write the device store");
        }
        let retired_path = state_directory.join(RETIRED_FILE_NAME);
        let directories = [state_directory, data_directory].map(Path::to_owned);
        let (files, tables) = (Mutex::new(files), Mutex::new(tables));
        let store = Self { files, tables, retired_path, directories, reserved_bytes: RESERVED_BYTES };
        if has_moved_here && let Err(error) = store.end_retirement() {
            tracing::warn!(%error, "failed to end the retirement of this device");
        }
        store
    }

    /// Returns whether the data directory may have moved to another device since it last ran here.
    pub fn is_retired(&self) -> bool {
        self.retired_path.try_exists().unwrap_or(true)
    }

    /// Returns whether the device to which the data directory has moved answers for `group_id`.
    pub fn has_group_moved(&self, group_id: GroupId) -> bool {
        std::fs::read(&self.retired_path).is_ok_and(|bytes| bytes.chunks(32).any(|id| id == group_id.0))
    }

    /// Syncs the export, which is all that the next device gets, and then sets [`Self::is_retired`] and [`Self::has_group_moved`].
    pub fn record_retirement(&self, moved_ids: impl IntoIterator<Item = GroupId>) -> Result<()> {
        let row = Row::RetirementCount(self.lock_tables().retirement_count + 1);
        self.commit_rows(&[row])?;
        self.sync_export()?;
        write_private_file(&self.retired_path, &Vec::from_iter(moved_ids.into_iter().flat_map(|id| id.0)))
    }

    /// Clears [`Self::is_retired`], without a sync.
    pub fn end_retirement(&self) -> Result<()> {
        if self.is_retired() { std::fs::remove_file(&self.retired_path).with_path(&self.retired_path) } else { Ok(()) }
    }

    /// Refuses all later writes, and lets another node open the store.
    pub fn close(&self) {
        let files = &mut *self.files.lock();
        (files.primary, files.export) = (Err(crate::device::CLOSED_REASON.to_owned()), None);
        if let Some(Err(error)) = files.lock_file.take().map(|file| flock(&file, FlockOperation::Unlock)) {
            tracing::warn!(%error, "failed to unlock the device store");
        }
    }

    /// Fails with the cause if the file in the state directory is unavailable. Only that file proves a ticket's usage.
    pub fn check_primary(&self) -> Result<(), String> {
        self.files.lock().primary.as_ref().map(drop).map_err(String::clone)
    }

    /// Locks the tables for reading. Do not call into a group meanwhile, because engines call this store.
    pub fn lock_tables(&self) -> MutexGuard<'_, Tables> {
        self.tables.lock()
    }

    /// Inserts or replaces `rows` in one durable transaction. After an error they are not visible, and a restart may find
    /// all of them only if no later write has succeeded.
    pub fn commit_rows(&self, rows: &[Row]) -> Result<()> {
        self.write_and_insert_rows(&mut self.files.lock(), rows, Durability::Synced)
    }

    /// Like [`Self::commit_rows`], for those of `rows` that a merge would take.
    pub fn commit_new_rows(&self, rows: impl IntoIterator<Item = Row>, durability: Durability) -> Result<()> {
        let (mut files, tables) = (self.files.lock(), self.tables.lock());
        let new_rows = Vec::from_iter(rows.into_iter().filter_map(|row| tables.resolve_row(row)));
        drop(tables);
        self.check_segment_space(&new_rows)?;
        self.write_and_insert_rows(&mut files, &new_rows, durability)
    }

    /// Fails as on a full disk unless the block segments among `rows` leave `reserved_bytes` free. A write that fails keeps
    /// the space that it has taken, and the groups would halt.
    fn check_segment_space(&self, rows: &[Row]) -> Result<()> {
        let segments = rows.iter().filter(|row| matches!(row, Row::BlockSegment(_)));
        let segment_bytes: u64 = segments.map(|row| codec::encode(row).len() as u64).sum();
        let needed_bytes = self.reserved_bytes.saturating_add(segment_bytes * SEGMENT_SPACE_FACTOR);
        // A file system that reports no size has no known limit.
        let lacks_space = |path: &&PathBuf| {
            statvfs(*path)
                .is_ok_and(|stat| stat.f_blocks > 0 && stat.f_bavail.saturating_mul(stat.f_frsize) < needed_bytes)
        };
        let full_path = self.directories.iter().filter(|_| segment_bytes > 0).find(lacks_space);
        full_path.map_or(Ok(()), |path| Err(io::Error::from(io::ErrorKind::StorageFull)).with_path(path))
    }

    /// Merges `rows` into the tables, and never writes them. The caller keeps them in another file.
    pub fn cache_rows(&self, rows: impl IntoIterator<Item = Row>) {
        let mut tables = self.tables.lock();
        rows.into_iter().for_each(|row| _ = tables.merge_row(row));
    }

    fn write_and_insert_rows(&self, files: &mut Files, rows: &[Row], durability: Durability) -> Result<()> {
        files.write_replicas(rows, durability)?;
        let mut tables = self.tables.lock();
        rows.iter().for_each(|row| _ = tables.insert_row(row));
        Ok(())
    }

    /// Merges `rows` into the tables, and writes what is new. After an error they stay visible, and each later write
    /// retries them.
    pub fn merge_rows(&self, rows: impl IntoIterator<Item = Row>, durability: Durability) -> Result<()> {
        let (mut files, mut tables) = (self.files.lock(), self.tables.lock());
        let new_rows = Vec::from_iter(rows.into_iter().filter_map(|row| tables.merge_row(row)));
        drop(tables);
        files.iter_replicas().for_each(|replica| replica.queue_rows(&new_rows));
        files.write_replicas(&[], durability)
    }

    /// Inserts or replaces `rows` in the tables. The next write stores them.
    pub fn stage_rows(&self, rows: impl IntoIterator<Item = Row>) {
        let (mut files, mut tables) = (self.files.lock(), self.tables.lock());
        let new_rows = Vec::from_iter(rows.into_iter().filter(|row| tables.insert_row(row)));
        files.iter_replicas().for_each(|replica| replica.queue_rows(&new_rows));
    }

    /// Writes the rows that either file lacks, if there are any.
    pub fn write_queued_rows(&self) -> Result<()> {
        let mut files = self.files.lock();
        let has_rows = files.iter_replicas().any(|replica| replica.has_queued_rows());
        if has_rows { files.write_replicas(&[], Durability::Synced) } else { Ok(()) }
    }

    /// Fails unless both the file and its export durably hold every row.
    pub fn sync_replicas(&self) -> Result<()> {
        self.check_primary().map_err(huddle_engine::Error::Storage)?;
        self.files.lock().iter_replicas().try_for_each(|replica| replica.write_rows(&[], Durability::Synced))
    }

    /// Fails unless the export durably holds every row.
    fn sync_export(&self) -> Result<()> {
        self.files.lock().export.iter_mut().try_for_each(|export| export.write_rows(&[], Durability::Synced))
    }

    /// Records the `fingerprints` of submissions in `group_id`.
    pub fn record_submissions(
        &self,
        group_id: GroupId,
        fingerprints: impl IntoIterator<Item = SubmissionFingerprint>,
        durability: Durability,
    ) -> Result<()> {
        self.merge_rows(fingerprints.into_iter().map(|fingerprint| Row::Submission(group_id, fingerprint)), durability)
    }

    /// Returns the tags of the withdrawn requests of `group_id`, for its engine.
    pub fn get_failure_store(self: &Arc<Self>, group_id: GroupId) -> Box<dyn FailureStore> {
        Box::new(WithdrawnTags { store: self.clone(), group_id })
    }
}

impl Files {
    fn iter_replicas(&mut self) -> impl Iterator<Item = &mut Replica> {
        self.primary.iter_mut().chain(&mut self.export)
    }

    /// Writes the queued rows and `rows`. A failure of the export counts only while it is the only replica.
    fn write_replicas(&mut self, rows: &[Row], durability: Durability) -> Result<()> {
        let export =
            (self.export.as_mut()).ok_or_else(|| huddle_engine::Error::Storage("the node is closed".into()))?;
        let Ok(primary) = &mut self.primary else { return export.write_rows(rows, durability) };
        let result = primary.write_rows(rows, durability);
        // The export must never be ahead in a ticket's usage.
        if result.is_ok() {
            export.queue_rows(rows);
        }
        // One sync suffices for a purchase, because its ticket cannot be spent after a move anyway.
        let is_purchase = !rows.is_empty() && rows.iter().all(|row| matches!(row, Row::Ticket(..) | Row::Purchase(..)));
        if let Err(error) = export.write_rows(&[], if is_purchase { Durability::Unsynced } else { durability }) {
            tracing::debug!(%error, "failed to write the export of the device store");
        }
        result
    }
}

struct WithdrawnTags {
    store: Arc<DeviceStore>,
    group_id: GroupId,
}

impl FailureStore for WithdrawnTags {
    fn save_tag(&self, tag: EntryTag) -> io::Result<()> {
        self.store.commit_rows(&[Row::WithdrawnTag(self.group_id, tag)]).map_err(|error| match error {
            crate::Error::File { cause, .. } => cause,
            error => io::Error::other(error),
        })
    }

    fn contains_tag(&self, tag: EntryTag) -> io::Result<bool> {
        Ok(self.store.lock_tables().is_tag_withdrawn(self.group_id, tag))
    }
}
