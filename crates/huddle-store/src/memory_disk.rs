//! A simulated disk that can lose power, fail, fill up, be copied and be corrupted.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use redb::{BackendError, StorageBackend};

use crate::layout::split_into_blocks;

const PAGE_BYTES: usize = 4096;

/// `None` reads as zeros. Copies of a disk share their pages.
type Page = Option<Arc<[u8]>>;

/// One file in memory, for simulations and tests. Clones are handles to the same file.
#[derive(Clone, Default)]
pub struct MemoryDisk(Arc<Mutex<State>>);

#[derive(Clone, Default)]
struct State {
    pages: Vec<Page>,
    length: usize,
    synced_length: usize,
    /// The index and earlier content of each page written since the last sync, oldest first.
    undo_log: Vec<(usize, Page)>,
    /// The durable content of each page that a failed sync dropped. As on Linux, reads still see the written content,
    /// and a later sync skips the page unless it is written again.
    dropped_pages: BTreeMap<usize, Page>,
    /// Only the connection that was opened in this generation works.
    generation: u64,
    is_full: bool,
    operations_until_power_loss: Option<u64>,
    operations_until_failure: Option<u64>,
    written_bytes: u64,
}

impl MemoryDisk {
    /// Returns an empty disk.
    pub fn new() -> Self {
        Self::default()
    }

    /// Returns a disk with the content of a store's file.
    pub fn from_bytes(bytes: &[u8]) -> Self {
        let mut state = State { length: bytes.len(), synced_length: bytes.len(), ..State::default() };
        state.write_bytes(0, bytes);
        state.undo_log.clear();
        Self(Arc::new(Mutex::new(state)))
    }

    /// Returns the file's content.
    pub fn to_bytes(&self) -> Vec<u8> {
        let state = self.lock_state();
        let mut bytes = vec![0; state.length];
        state.read_bytes(0, &mut bytes);
        bytes
    }

    /// Returns an independent disk with this one's synced content, like a backup. The two share unchanged pages.
    pub fn create_copy(&self) -> Self {
        let mut state = self.lock_state().clone();
        state.cut_power();
        Self(Arc::new(Mutex::new(state)))
    }

    /// Discards the writes since the last sync. Every later operation of the store that has the disk open fails.
    pub fn cut_power(&self) {
        self.lock_state().cut_power();
    }

    /// Makes every later operation of the store that has the disk open fail, and keeps unsynced writes, as SIGKILL does.
    pub fn detach_store(&self) {
        self.lock_state().generation += 1;
    }

    /// Calls [`Self::cut_power`] once `operation_count` further writes and syncs have succeeded.
    pub fn schedule_power_loss(&self, operation_count: u64) {
        self.lock_state().operations_until_power_loss = Some(operation_count);
    }

    /// Makes one write or sync fail for lack of space, once `operation_count` further ones have succeeded.
    pub fn schedule_failure(&self, operation_count: u64) {
        self.lock_state().operations_until_failure = Some(operation_count);
    }

    /// Cancels [`Self::schedule_failure`], and returns whether that failure was still ahead.
    pub fn cancel_failure(&self) -> bool {
        self.lock_state().operations_until_failure.take().is_some()
    }

    /// While `is_full`, every write fails, as on a full copy-on-write file system.
    pub fn set_full(&self, is_full: bool) {
        self.lock_state().is_full = is_full;
    }

    /// Inverts the bytes in `range` that exist.
    pub fn corrupt_bytes(&self, range: Range<u64>) {
        let mut state = self.lock_state();
        let mut bytes = vec![0; range.end.min(state.length as u64).saturating_sub(range.start) as usize];
        state.read_bytes(range.start as usize, &mut bytes);
        bytes.iter_mut().for_each(|byte| *byte = !*byte);
        state.write_bytes(range.start as usize, &bytes);
        state.undo_log.clear();
    }

    /// Returns the file's length.
    pub fn get_size_bytes(&self) -> u64 {
        self.lock_state().length as u64
    }

    /// Returns the total length of all writes so far.
    pub fn get_written_bytes(&self) -> u64 {
        self.lock_state().written_bytes
    }

    /// Opens the file, which invalidates any earlier connection.
    pub(crate) fn open_connection(&self) -> Arc<dyn StorageBackend> {
        let mut state = self.lock_state();
        state.generation += 1;
        Arc::new(Connection { disk: self.clone(), generation: state.generation })
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl std::fmt::Debug for MemoryDisk {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "MemoryDisk({} bytes)", self.get_size_bytes())
    }
}

/// Splits `length` bytes at `offset` into each page's index, the range in that page, and the range in those bytes.
fn split_into_pages(offset: usize, length: usize) -> impl Iterator<Item = (usize, Range<usize>, Range<usize>)> {
    split_into_blocks(offset as u64, length, PAGE_BYTES as u64)
        .map(|(index, start, range)| (index as usize, start as usize..start as usize + range.len(), range))
}

impl State {
    fn read_bytes(&self, offset: usize, out: &mut [u8]) {
        for (index, page_range, out_range) in split_into_pages(offset, out.len()) {
            match self.pages.get(index) {
                Some(Some(page)) => out[out_range].copy_from_slice(&page[page_range]),
                _ => out[out_range].fill(0),
            }
        }
    }

    fn write_bytes(&mut self, offset: usize, data: &[u8]) {
        for (index, page_range, data_range) in split_into_pages(offset, data.len()) {
            let page: Arc<[u8]> = if page_range.len() == PAGE_BYTES {
                data[data_range].into()
            } else {
                let mut page = [0; PAGE_BYTES];
                self.read_bytes(index * PAGE_BYTES, &mut page);
                page[page_range].copy_from_slice(&data[data_range]);
                page.into()
            };
            self.pages.resize(self.pages.len().max(index + 1), None);
            self.undo_log.push((index, self.pages[index].replace(page)));
        }
    }

    fn check_scheduled_failure(&mut self) -> io::Result<()> {
        let Some(operation_count) = self.operations_until_failure else { return Ok(()) };
        self.operations_until_failure = operation_count.checked_sub(1);
        if operation_count == 0 { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    fn cut_power(&mut self) {
        while let Some((index, page)) = self.undo_log.pop().or_else(|| self.dropped_pages.pop_last()) {
            self.pages[index] = page;
        }
        self.length = self.synced_length;
        self.generation += 1;
        (self.operations_until_power_loss, self.operations_until_failure) = (None, None);
    }
}

#[derive(Debug)]
struct Connection {
    disk: MemoryDisk,
    generation: u64,
}

impl Connection {
    fn lock_for_reading(&self) -> io::Result<MutexGuard<'_, State>> {
        let state = self.disk.lock_state();
        if state.generation == self.generation { Ok(state) } else { Err(io::Error::other("the disk lost power")) }
    }

    fn lock_for_writing(&self) -> io::Result<MutexGuard<'_, State>> {
        let mut state = self.lock_for_reading()?;
        match &mut state.operations_until_power_loss {
            None => return Ok(state),
            Some(0) => state.cut_power(),
            Some(operation_count) => *operation_count -= 1,
        }
        drop(state);
        self.lock_for_reading()
    }
}

impl StorageBackend for Connection {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.lock_for_reading()?.length as u64)
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        let state = self.lock_for_reading()?;
        if offset as usize + out.len() > state.length {
            return Err(io::Error::from(io::ErrorKind::UnexpectedEof).into());
        }
        state.read_bytes(offset as usize, out);
        Ok(())
    }

    fn set_len(&self, length: u64) -> Result<(), BackendError> {
        let mut state = self.lock_for_writing()?;
        state.check_scheduled_failure()?;
        let zeros = vec![0; state.length.saturating_sub(length as usize)];
        state.write_bytes(length as usize, &zeros);
        state.length = length as usize;
        Ok(())
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        let mut state = self.lock_for_writing()?;
        let result = state.check_scheduled_failure();
        for (index, page) in std::mem::take(&mut state.undo_log) {
            if result.is_ok() {
                state.dropped_pages.remove(&index);
            } else {
                state.dropped_pages.entry(index).or_insert(page);
            }
        }
        state.synced_length = state.length;
        Ok(result?)
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        let mut state = self.lock_for_writing()?;
        state.check_scheduled_failure()?;
        if state.is_full {
            return Err(io::Error::from(io::ErrorKind::StorageFull).into());
        }
        state.write_bytes(offset as usize, data);
        state.length = state.length.max(offset as usize + data.len());
        state.written_bytes += data.len() as u64;
        Ok(())
    }
}
