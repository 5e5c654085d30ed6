//! Opening a store, committing, and the caller's tables.

use std::fs::File;
use std::io;
use std::ops::RangeBounds;
use std::path::Path;
use std::sync::Arc;

use huddle_types::{Genesis, PublicKey};
use redb::StorageBackend;
use redb::backends::FileBackend;
use rustix::fs::{FlockOperation, flock};
use rustix::io::Errno;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::checkpoint::Checkpoints;
use crate::counter::Counter;
use crate::database::Database;
use crate::epochs::Epochs;
use crate::journal::Journal;
use crate::log::Log;
use crate::{Commit, CounterOrder, Direction, Key, MAX_COUNTER_BYTES, MemoryDisk, Result, StoreError, Table};

const OWNER: Table<(), Owner> = Table::new("store.owner");

/// Whose store this is.
#[derive(Serialize, Deserialize)]
pub(crate) struct Owner {
    pub genesis: Genesis,
    pub key: PublicKey,
}

/// The durable state of one member of one group.
///
/// Every write is visible to reads at once, and becomes durable atomically with the next [`Self::commit`]. Dropping
/// the store discards the uncommitted writes.
///
/// - **New member:** call [`Self::initialize`].
/// - **Running:** pass each accepted event to [`Self::append_event`], the result of each executed event to
///   [`Self::append_records`], and the result of each block to [`Self::save_block`].
/// - **Restart:** restore the ledger from [`Self::get_certified_state`], or from genesis if there is none. Then order
///   and execute [`Self::read_journal`], with the same calls as when running except `append_event`.
/// - **Catch-up:** call [`Self::install_checkpoint`].
pub struct Store {
    pub(crate) database: Database,
    pub(crate) owner: Option<Owner>,
    pub(crate) journal: Journal,
    pub(crate) log: Log,
    pub(crate) checkpoints: Checkpoints,
    pub(crate) epochs: Epochs,
    counter: Option<Counter>,
}

/// Opens and locks `path`, or creates an empty file that only its owner can read.
pub(crate) fn open_locked_file(path: &Path) -> Result<Arc<dyn StorageBackend>> {
    let mut options = File::options();
    #[cfg(unix)]
    std::os::unix::fs::OpenOptionsExt::mode(&mut options, 0o600);
    let file = options.read(true).write(true).create(true).truncate(false).open(path)?;
    // `File::try_lock` always fails on Android.
    flock(&file, FlockOperation::NonBlockingLockExclusive)
        .map_err(|errno| if errno == Errno::WOULDBLOCK { StoreError::Locked } else { io::Error::from(errno).into() })?;
    // Syncing a new file does not make its directory entry durable.
    #[cfg(unix)]
    File::open(path.with_file_name("."))?.sync_all()?;
    #[cfg(any(target_os = "linux", target_os = "android"))]
    crate::page_cache::reload_file(&file)?;
    Ok(crate::fault_injector::wrap_backend(path, FileBackend::new(file)))
}

impl Store {
    /// Opens and locks the store at `path`, or creates an empty one that only its owner can read. It verifies the
    /// checksum of every page, and leaves a corrupt file unchanged.
    pub fn open_file(path: &Path) -> Result<Self> {
        Self::open_disk(open_locked_file(path)?)
    }

    /// Opens the store on `disk`, or creates an empty one. A store that had `disk` open can no longer change it.
    pub fn open_memory(disk: &MemoryDisk) -> Result<Self> {
        Self::open_disk(disk.open_connection())
    }

    fn open_disk(disk: Arc<dyn StorageBackend>) -> Result<Self> {
        let database = Database::open(disk)?;
        let mut store = Self {
            owner: database.get_row(&OWNER, &())?,
            journal: Journal::load(&database)?,
            log: Log::load(&database)?,
            checkpoints: Checkpoints::load(&database)?,
            epochs: Epochs::load(&database)?,
            counter: None,
            database,
        };
        store.check_genesis_chain()?;
        store.add_discarded_gaps()?;
        store.database.finish_opening()?;
        Ok(store)
    }

    /// Returns the format version from which the file was migrated to [`FORMAT_VERSION`](crate::FORMAT_VERSION), or that
    /// version if it was created with it.
    pub fn get_original_format_version(&self) -> u32 {
        self.database.get_original_version()
    }

    /// Adds the rollback counter at `path`, which is locked, and created if necessary. Keep it out of the store's
    /// backups. Without a counter, the engine treats the store as a restored one each time it is opened.
    pub fn with_counter_file(mut self, path: &Path) -> Result<Self> {
        self.counter = Some(Counter::open(open_locked_file(path)?)?);
        Ok(self)
    }

    /// Like [`Self::with_counter_file`], with the counter on `disk`.
    pub fn with_counter_disk(mut self, disk: &MemoryDisk) -> Result<Self> {
        self.counter = Some(Counter::open(disk.open_connection())?);
        Ok(self)
    }

    /// Returns the value that the counter had when it was opened.
    pub fn get_initial_counter(&self) -> Option<&[u8]> {
        self.counter.as_ref()?.initial_value.as_deref()
    }

    /// Makes the next commit write `value`, of at most [`MAX_COUNTER_BYTES`], to the counter. No commit may be running.
    pub fn set_counter(&mut self, value: Vec<u8>, order: CounterOrder) {
        assert!(value.len() <= MAX_COUNTER_BYTES, "the counter's value has {} bytes", value.len());
        if let Some(counter) = &mut self.counter {
            counter.unwritten = Some((value, order));
        }
    }

    /// Assigns an empty store to the member with the account key `key` in the group of `genesis`.
    pub fn initialize(&mut self, genesis: Genesis, key: PublicKey) {
        self.database.put_row(&OWNER, &(), self.owner.insert(Owner { genesis, key }));
    }

    /// Returns the arguments of [`Self::initialize`], or `None` if the store is empty.
    pub fn get_identity(&self) -> Option<(&Genesis, &PublicKey)> {
        self.owner.as_ref().map(|owner| (&owner.genesis, &owner.key))
    }

    pub(crate) fn get_owner(&self) -> Result<&Owner> {
        self.owner.as_ref().ok_or(StoreError::Uninitialized)
    }

    /// Makes all writes durable, atomically. It does no I/O if there are none.
    pub fn commit(&mut self) -> Result<()> {
        self.start_commit()?;
        self.finish_commit()
    }

    /// Starts a commit of all writes so far, unless there are none, after finishing any earlier one. The store can be
    /// read and written while another thread runs the result.
    pub fn start_commit(&mut self) -> Result<Option<Commit>> {
        self.journal.flush_events(&mut self.database);
        let Some(counter) = &mut self.counter else { return self.database.start_commit() };
        // Its caller has seen an earlier failure, or sees it from the database. The counter's write is repeated.
        let _ = counter.finish_commit();
        Ok(counter.join_commit(self.database.start_commit()?))
    }

    /// Returns the result of the last commit, after running it or waiting for it if necessary.
    pub fn finish_commit(&mut self) -> Result<()> {
        let counter_result = self.counter.as_mut().map_or(Ok(()), Counter::finish_commit);
        self.database.finish_commit().and(counter_result)
    }

    /// After [`StoreError::DiskFull`], returns a store on the same locked files without the uncommitted writes. Fails while
    /// the disk is full. Once it has space, `self` stays readable but refuses every commit, even if this call fails.
    pub fn reopen_files(&mut self) -> Result<Self> {
        let store = Self::open_disk(self.database.release_file()?)?;
        Ok(Self { counter: self.counter.as_ref().map(Counter::reopen_disk).transpose()?, ..store })
    }

    /// Returns whether [`Self::commit`] has anything to write.
    pub fn has_uncommitted_writes(&self) -> bool {
        self.journal.has_unflushed_events() || self.database.has_uncommitted_writes()
    }

    /// Returns the file's length.
    pub fn get_size_bytes(&self) -> Result<u64> {
        self.database.get_size_bytes()
    }

    /// Returns the value of `key` in `table`.
    pub fn get_row<K: Key, V: DeserializeOwned>(&self, table: &Table<K, V>, key: &K) -> Result<Option<V>> {
        self.database.get_row(table, key)
    }

    /// Returns the first `limit` rows of `table` in `range` and `direction`.
    pub fn read_rows<K: Key, V: DeserializeOwned>(
        &self,
        table: &Table<K, V>,
        range: impl RangeBounds<K>,
        direction: Direction,
        limit: usize,
    ) -> Result<Vec<(K, V)>> {
        self.database.scan_rows(table, range, direction)?.take(limit).collect()
    }

    /// Sets the value of `key` in `table`. A row costs 8 bytes beyond its key and value. Increasing keys fill pages
    /// completely, and random keys to about 70%.
    pub fn put_row<K: Key, V: Serialize>(&mut self, table: &Table<K, V>, key: &K, value: &V) {
        self.database.put_row(table, key, value);
    }

    /// Removes `key` from `table`.
    pub fn delete_row<K: Key, V>(&mut self, table: &Table<K, V>, key: &K) {
        self.database.delete_row(table, key);
    }
}
