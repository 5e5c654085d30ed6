//! Typed tables on redb. Writes are buffered, and reads see the buffer.
//!
//! A commit appends the new writes to the write-ahead log. Once that is full, a commit *flushes* the buffer to redb.

use std::collections::BTreeMap;
use std::ops::{Bound, Range, RangeBounds};
use std::sync::Arc;

use huddle_types::codec;
use itertools::{EitherOrBoth, Itertools};
use redb::{ReadOnlyTable, ReadableDatabase, ReadableTable, StorageBackend, TableDefinition, TableError};
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_bytes::ByteBuf;

use crate::container::{Container, sync_disk};
use crate::layout::{EXTENTS_OFFSET, MappedDisk, WAL_OFFSET, rewrite_range};
use crate::wal::{Cursor, MAX_PAYLOAD_BYTES, Record};
use crate::{Commit, Direction, Key, Result, StoreError, Table};

/// A row whose value has this many bytes, besides their count, fills one 4 KiB page.
pub const PAGE_ROW_BYTES: usize = 4064;
/// In the write-ahead log, this precedes the table's name in a write that extends a row.
const APPEND_PREFIX: char = '+';
/// Holds the upper levels of every tree. The operating system caches the remainder.
const CACHE_BYTES: usize = 512 * 1024;
/// The first record of the write-ahead log that redb does not hold.
const WAL_SEQUENCE: Table<(), u64> = Table::new("store.wal_sequence");
/// Present during a compaction, whose transactions are not two-phase.
const COMPACTING: Table<(), ()> = Table::new("store.compacting");

type Bytes = &'static [u8];
/// New values by key. `None` deletes the row.
type Writes = BTreeMap<Vec<u8>, Option<Arc<[u8]>>>;
/// By table name.
type Buffer = BTreeMap<String, Writes>;
/// One write in the write-ahead log: the table's name, the key and the value.
type LoggedWrite<'a> = (&'a str, &'a serde_bytes::Bytes, Option<&'a serde_bytes::Bytes>);

pub(crate) struct Database {
    file: Arc<dyn StorageBackend>,
    mapped: Arc<MappedDisk>,
    container: Container,
    handle: Arc<redb::Database>,
    /// The writes that redb does not hold.
    buffer: Buffer,
    /// The encoded writes since the last commit started, or `None` if the next commit must flush.
    new_writes: Option<Vec<u8>>,
    wal: Cursor,
    /// The range of the file whose records were replayed at opening, but may have been in the page cache only.
    unsealed_range: Range<u64>,
    /// Whether damage to the last commit would pass for a torn write.
    is_last_commit_unsealed: bool,
    /// The unfinished commit, and the writes that it flushes.
    running: Option<(Commit, Arc<Buffer>)>,
    /// The result of the last finished commit.
    commit_result: Result<()>,
    /// Whether another database may have written to `file`, so that `mapped` and `wal` are stale.
    is_read_only: bool,
}

/// Opens and verifies redb without writing to `mapped`.
fn open_handle(mapped: &Arc<MappedDisk>) -> Result<(Container, Arc<redb::Database>)> {
    let container = Container::new(mapped.clone());
    let handle = redb::Builder::new()
        .set_cache_size(CACHE_BYTES)
        .set_check_integrity_on_open(true)
        .create_with_backend(container.clone())
        .map_err(redb::Error::from)?;
    Ok((container, Arc::new(handle)))
}

fn write_tables(handle: &redb::Database, tables: &Buffer) -> std::result::Result<(), redb::Error> {
    let mut transaction = handle.begin_write()?;
    // The header must not name pages before they are durable: after a failed sync they verify from the page cache.
    transaction.set_two_phase_commit(true);
    for (name, writes) in tables {
        let mut table = transaction.open_table(TableDefinition::<Bytes, Bytes>::new(name))?;
        for (key, value) in writes {
            match value {
                Some(value) => table.insert(&key[..], &value[..])?,
                None => table.remove(&key[..])?,
            };
        }
    }
    Ok(transaction.commit()?)
}

fn decode_value<V: DeserializeOwned>(mut bytes: &[u8]) -> Result<V> {
    Ok(codec::decode_prefix(&mut bytes)?)
}

fn decode_row<K: Key, V: DeserializeOwned>(key: &[u8], value: &[u8]) -> Result<(K, V)> {
    let key = K::from_bytes(key).ok_or_else(|| StoreError::Corrupt("a key does not decode".into()))?;
    Ok((key, decode_value(value)?))
}

impl Database {
    /// Verifies the file without changing it. Call [`Self::finish_opening`] before the first commit.
    pub fn open(disk: Arc<dyn StorageBackend>) -> Result<Self> {
        let mapped = Arc::new(MappedDisk::open(disk.clone())?);
        let (container, handle) = open_handle(&mapped)?;
        let mut database = Self {
            file: disk,
            mapped,
            container,
            handle,
            buffer: Buffer::new(),
            new_writes: None,
            wal: Cursor::new(0),
            unsealed_range: 0..0,
            is_last_commit_unsealed: false,
            running: None,
            commit_result: Ok(()),
            is_read_only: false,
        };
        database.replay_wal()?;
        Ok(database)
    }

    /// Makes everything that [`Self::open`] has read durable, even if its writer was killed or its sync failed.
    pub fn finish_opening(&mut self) -> Result<()> {
        rewrite_range(&*self.file, self.unsealed_range.clone())?;
        if self.get_row(&COMPACTING, &())?.is_some() {
            rewrite_range(&*self.file, EXTENTS_OFFSET..self.file.len()?)?;
            self.delete_row(&COMPACTING, &());
        }
        self.mapped.sync_header()?;
        self.container.retry_deferred()?;
        self.wal.seal_commits(&*self.file)?;
        self.mapped.finish_creation()
    }

    pub fn get_original_version(&self) -> u32 {
        self.mapped.original_version
    }

    fn replay_wal(&mut self) -> Result<()> {
        self.wal = Cursor::new(self.get_row(&WAL_SEQUENCE, &())?.unwrap_or(0));
        let (payloads, unsealed_range) = self.wal.read_payloads(&*self.file)?;
        self.unsealed_range = unsealed_range;
        for payload in payloads {
            let mut input = &payload[..];
            while !input.is_empty() {
                let (name, key, value): LoggedWrite = codec::decode_prefix(&mut input)?;
                match (name.strip_prefix(APPEND_PREFIX), value) {
                    (Some(name), Some(suffix)) => {
                        let row: ByteBuf = self.read_value(name, key)?.unwrap_or_default();
                        let row = ByteBuf::from([&row[..], &suffix[..]].concat());
                        self.buffer_write(name, key.to_vec(), Some(&codec::encode(&row)));
                    }
                    _ => self.buffer_write(name, key.to_vec(), value.map(|value| &value[..])),
                }
            }
        }
        self.new_writes = Some(Vec::new());
        Ok(())
    }

    pub fn get_size_bytes(&self) -> Result<u64> {
        Ok(self.file.len()?)
    }

    fn open_table(&self, name: &str) -> Result<Option<ReadOnlyTable<Bytes, Bytes>>> {
        match self.handle.begin_read().map_err(redb::Error::from)?.open_table(TableDefinition::new(name)) {
            Err(TableError::TableDoesNotExist(_)) => Ok(None),
            result => Ok(Some(result.map_err(redb::Error::from)?)),
        }
    }

    pub fn get_row<K: Key, V: DeserializeOwned>(&self, table: &Table<K, V>, key: &K) -> Result<Option<V>> {
        self.read_value(table.name, &key.to_bytes())
    }

    fn read_value<V: DeserializeOwned>(&self, name: &str, key: &[u8]) -> Result<Option<V>> {
        if let Some(value) = self.buffer.get(name).and_then(|writes| writes.get(key)) {
            return value.as_deref().map(decode_value).transpose();
        }
        let Some(table) = self.open_table(name)? else { return Ok(None) };
        table.get(key).map_err(redb::Error::from)?.map(|value| decode_value(value.value())).transpose()
    }

    pub fn scan_rows<'a, K: Key, V: DeserializeOwned, R: RangeBounds<K>>(
        &'a self,
        table: &Table<K, V>,
        range: R,
        direction: Direction,
    ) -> Result<impl Iterator<Item = Result<(K, V)>> + use<'a, K, V, R>> {
        let (start, end) = (range.start_bound().map(K::to_bytes), range.end_bound().map(K::to_bytes));
        let bounds = (start.as_ref().map(Vec::as_slice), end.as_ref().map(Vec::as_slice));
        let is_empty = match bounds {
            (Bound::Included(start), Bound::Included(end)) => start > end,
            (Bound::Included(start) | Bound::Excluded(start), Bound::Included(end) | Bound::Excluded(end)) => {
                start >= end
            }
            _ => false,
        };
        let committed = self.open_table(table.name)?.filter(|_| !is_empty).map(|table| table.range_owned(bounds));
        let committed = committed.transpose().map_err(redb::Error::from)?.into_iter().flatten();
        let writes = self.buffer.get(table.name).filter(|_| !is_empty);
        let buffered = writes.map(|writes| writes.range::<[u8], _>(bounds)).into_iter().flatten();

        let (committed, buffered) = (direction.order_items(committed), direction.order_items(buffered));
        let merged = committed.merge_join_by(buffered, move |row, (written_key, _)| match (row, direction) {
            (Ok((key, _)), Direction::Ascending) => key.value().cmp(written_key),
            (Ok((key, _)), Direction::Descending) => written_key[..].cmp(key.value()),
            (Err(_), _) => std::cmp::Ordering::Less,
        });
        Ok(merged.filter_map(|row| match row {
            EitherOrBoth::Left(Ok((key, value))) => Some(decode_row(key.value(), value.value())),
            EitherOrBoth::Left(Err(error)) => Some(Err(redb::Error::from(error).into())),
            EitherOrBoth::Both(_, (key, value)) | EitherOrBoth::Right((key, value)) => {
                value.as_ref().map(|value| decode_row(key, value))
            }
        }))
    }

    /// Returns the first row of `range` in `direction`.
    pub fn find_row<K: Key, V: DeserializeOwned>(
        &self,
        table: &Table<K, V>,
        range: impl RangeBounds<K>,
        direction: Direction,
    ) -> Result<Option<(K, V)>> {
        self.scan_rows(table, range, direction)?.next().transpose()
    }

    pub fn put_row<K: Key, V: Serialize>(&mut self, table: &Table<K, V>, key: &K, value: &V) {
        self.write_row(table.name, key.to_bytes(), Some(&codec::encode(value)));
    }

    pub fn delete_row<K: Key, V>(&mut self, table: &Table<K, V>, key: &K) {
        self.write_row(table.name, key.to_bytes(), None);
    }

    /// Sets the row `key` to `value`, of which it holds the first `held_bytes`. The write-ahead log gets only the remainder.
    pub fn extend_row<K: Key>(&mut self, table: &Table<K, ByteBuf>, key: &K, value: &[u8], held_bytes: usize) {
        let key = key.to_bytes();
        self.log_write(&format!("{APPEND_PREFIX}{}", table.name), &key, Some(&value[held_bytes..]));
        self.buffer_write(table.name, key, Some(&codec::encode(serde_bytes::Bytes::new(value))));
    }

    fn write_row(&mut self, name: &str, key: Vec<u8>, value: Option<&[u8]>) {
        self.log_write(name, &key, value);
        self.buffer_write(name, key, value);
    }

    fn log_write(&mut self, name: &str, key: &[u8], value: Option<&[u8]>) {
        if let Some(new_writes) = &mut self.new_writes {
            let write: LoggedWrite = (name, serde_bytes::Bytes::new(key), value.map(serde_bytes::Bytes::new));
            codec::append_encoding(new_writes, &write);
        }
        self.new_writes.take_if(|new_writes| new_writes.len() > MAX_PAYLOAD_BYTES);
    }

    fn buffer_write(&mut self, name: &str, key: Vec<u8>, value: Option<&[u8]>) {
        self.buffer.entry(name.to_owned()).or_default().insert(key, value.map(Arc::from));
    }

    pub fn has_uncommitted_writes(&self) -> bool {
        self.new_writes.as_ref().is_none_or(|new_writes| !new_writes.is_empty())
    }

    pub fn start_commit(&mut self) -> Result<Option<Commit>> {
        self.check_recoverable()?;
        if self.is_read_only {
            return Err(StoreError::DiskFull);
        }
        if !self.has_uncommitted_writes() {
            return Ok(None);
        }
        if self.container.is_abandoned() {
            self.commit_result = self.discard_failed_flush();
            self.commit_result.clone()?;
        }
        let record = self.new_writes.take().and_then(|new_writes| self.wal.append_record(&new_writes));
        let file = self.file.clone();
        let (commit, flushed) = match record {
            Some(record) => {
                (Commit::new(move || record.write_pages(&*file).and_then(|()| sync_disk(&*file))), Arc::default())
            }
            None => self.prepare_flush(),
        };
        (self.running, self.new_writes) = (Some((commit.clone(), flushed)), Some(Vec::new()));
        self.is_last_commit_unsealed = true;
        Ok(Some(commit))
    }

    /// Allocates the space that the last commit lacked, makes this database read-only, and returns its file.
    pub fn release_file(&mut self) -> Result<Arc<dyn StorageBackend>> {
        self.check_recoverable()?;
        rewrite_range(&*self.file, WAL_OFFSET..EXTENTS_OFFSET)?;
        if !self.is_read_only {
            self.container.reserve_space()?;
            self.container.abandon_writes();
            (self.is_read_only, self.commit_result) = (true, Err(StoreError::DiskFull));
        }
        Ok(self.file.clone())
    }

    /// Finishes the running commit, and returns its error unless that is [`StoreError::DiskFull`]. After any other failure,
    /// the page cache may show writes that never reach the disk.
    fn check_recoverable(&mut self) -> Result<()> {
        self.finish_commit().or_else(|error| if error == StoreError::DiskFull { Ok(()) } else { Err(error) })
    }

    /// Returns redb to its durable state. The buffer still holds the writes of the failed flush, or what replaced them.
    fn discard_failed_flush(&mut self) -> Result<()> {
        // Opening reads the whole file, so it waits until there is space.
        self.container.reserve_space()?;
        (self.container, self.handle) = open_handle(&self.mapped)?;
        Ok(())
    }

    fn prepare_flush(&mut self) -> (Commit, Arc<Buffer>) {
        // The flush takes a number too, so that a later record shows whether it is missing.
        self.wal = Cursor::new(self.wal.sequence + 1);
        self.put_row(&WAL_SEQUENCE, &(), &{ self.wal.sequence });
        let flushed = Arc::new(self.buffer.clone());
        let (container, handle, buffer) = (self.container.clone(), self.handle.clone(), flushed.clone());
        let commit = Commit::new(move || {
            container.retry_deferred()?;
            write_tables(&handle, &buffer)?;
            container.finish_transaction()
        });
        (commit, flushed)
    }

    pub fn finish_commit(&mut self) -> Result<()> {
        let Some((commit, flushed)) = self.running.take() else { return self.commit_result.clone() };
        self.commit_result = commit.run();
        if self.commit_result.is_err() {
            self.new_writes = None;
        } else {
            for (name, flushed_writes) in flushed.iter() {
                let Some(writes) = self.buffer.get_mut(name) else { continue };
                writes.retain(|key, value| flushed_writes.get(key) != Some(value));
            }
            self.buffer.retain(|_, writes| !writes.is_empty());
        }
        self.commit_result.clone()
    }

    pub fn commit(&mut self) -> Result<()> {
        self.start_commit()?;
        self.finish_commit()
    }

    /// Writes the uncommitted rows where the next commit overwrites them, without a sync. So the log never has more than
    /// one record that is not durable. Returns false if they need a commit instead.
    pub fn write_unsynced_record(&mut self) -> Result<bool> {
        self.finish_commit()?;
        let mut cursor = self.wal;
        let record = self.new_writes.as_ref().and_then(|new_writes| cursor.append_record(new_writes));
        let Some(record) = record.filter(Record::is_single_page) else { return Ok(false) };
        record.write_pages(&*self.file).map(|()| true)
    }

    /// Waits for the running commit, and records without a sync that it is durable.
    pub fn seal_last_commit(&mut self) {
        if self.finish_commit().is_ok() && std::mem::take(&mut self.is_last_commit_unsealed) {
            // The seal holds no data.
            let _ = self.wal.seal_commits(&*self.file);
        }
    }

    /// Commits, then moves the pages to the start of the file and truncates it.
    pub fn compact_file(&mut self) -> Result<()> {
        self.new_writes = None;
        self.put_row(&COMPACTING, &(), &());
        self.commit()?;
        let handle = Arc::get_mut(&mut self.handle).expect("only a running commit shares the handle");
        let result = handle.compact(redb::CompactionMode::Maximum);
        self.commit_result = result.map(drop).map_err(|error| redb::Error::from(error).into());
        self.new_writes = None;
        self.delete_row(&COMPACTING, &());
        self.commit()
    }
}

impl Drop for Database {
    /// Waits for the running commit, which holds the file open, and seals it. redb syncs the file as it closes.
    fn drop(&mut self) {
        self.seal_last_commit();
    }
}
