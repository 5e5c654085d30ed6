//! Typed tables on redb. Writes are buffered until a commit succeeds, and reads see the buffer.

use std::collections::BTreeMap;
use std::ops::{Bound, RangeBounds};
use std::sync::Arc;

use huddle_types::codec;
use itertools::{EitherOrBoth, Itertools};
use redb::{ReadOnlyTable, ReadableDatabase, ReadableTable, StorageBackend, TableDefinition, TableError};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::container::Container;
use crate::{Direction, Key, Result, StoreError, Table};

/// Holds the upper levels of every tree. The operating system caches the remainder.
const CACHE_BYTES: usize = 512 * 1024;

type Bytes = &'static [u8];
/// New values by key. `None` deletes the row.
type Writes = BTreeMap<Vec<u8>, Option<Vec<u8>>>;

pub(crate) struct Database {
    container: Container,
    handle: redb::Database,
    uncommitted: BTreeMap<&'static str, Writes>,
    /// The result of the last commit.
    commit_result: Result<()>,
}

fn write_tables(handle: &redb::Database, tables: &BTreeMap<&str, Writes>) -> std::result::Result<(), redb::Error> {
    let transaction = handle.begin_write()?;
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
    pub fn open(disk: Arc<dyn StorageBackend>) -> Result<Self> {
        let container = Container::open(disk)?;
        let handle = redb::Builder::new()
            .set_cache_size(CACHE_BYTES)
            .set_check_integrity_on_open(true)
            .create_with_backend(container.clone())
            .map_err(redb::Error::from)?;
        container.finish_creation()?;
        Ok(Self { container, handle, uncommitted: BTreeMap::new(), commit_result: Ok(()) })
    }

    pub fn get_size_bytes(&self) -> Result<u64> {
        self.container.get_size_bytes()
    }

    fn open_table(&self, name: &str) -> Result<Option<ReadOnlyTable<Bytes, Bytes>>> {
        match self.handle.begin_read().map_err(redb::Error::from)?.open_table(TableDefinition::new(name)) {
            Err(TableError::TableDoesNotExist(_)) => Ok(None),
            result => Ok(Some(result.map_err(redb::Error::from)?)),
        }
    }

    pub fn get_row<K: Key, V: DeserializeOwned>(&self, table: &Table<K, V>, key: &K) -> Result<Option<V>> {
        let key = key.to_bytes();
        if let Some(value) = self.uncommitted.get(table.name).and_then(|writes| writes.get(&key)) {
            return value.as_deref().map(decode_value).transpose();
        }
        let Some(table) = self.open_table(table.name)? else { return Ok(None) };
        table.get(&key[..]).map_err(redb::Error::from)?.map(|value| decode_value(value.value())).transpose()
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
        let writes = self.uncommitted.get(table.name).filter(|_| !is_empty);
        let uncommitted = writes.map(|writes| writes.range::<[u8], _>(bounds)).into_iter().flatten();

        let (committed, uncommitted) = (direction.order_items(committed), direction.order_items(uncommitted));
        let merged = committed.merge_join_by(uncommitted, move |row, (written_key, _)| match (row, direction) {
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
        self.uncommitted.entry(table.name).or_default().insert(key.to_bytes(), Some(codec::encode(value)));
    }

    pub fn delete_row<K: Key, V>(&mut self, table: &Table<K, V>, key: &K) {
        self.uncommitted.entry(table.name).or_default().insert(key.to_bytes(), None);
    }

    pub fn has_uncommitted_writes(&self) -> bool {
        !self.uncommitted.is_empty() || self.commit_result.is_err()
    }

    pub fn commit(&mut self) -> Result<()> {
        // After any other failure, the page cache may show writes that never reach the disk.
        if matches!(self.commit_result, Ok(()) | Err(StoreError::DiskFull)) {
            self.commit_result = self.write_uncommitted();
        }
        self.commit_result.clone()
    }

    fn write_uncommitted(&mut self) -> Result<()> {
        self.container.retry_deferred()?;
        if !self.uncommitted.is_empty() {
            write_tables(&self.handle, &self.uncommitted)?;
            self.uncommitted.clear();
        }
        self.container.retry_deferred()
    }

    /// Commits, then moves the pages to the start of the file and truncates it.
    pub fn compact_file(&mut self) -> Result<()> {
        self.commit()?;
        self.handle.compact(redb::CompactionMode::Maximum).map_err(redb::Error::from)?;
        self.commit()
    }
}
