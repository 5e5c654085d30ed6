//! The rollback counter: one small value in a file that is kept apart from the store, and out of backups.

use std::sync::Arc;

use huddle_types::{Hash, codec};
use redb::StorageBackend;
use serde_bytes::Bytes;

use crate::container::sync_disk;
use crate::layout::read_padded;
use crate::sync_meter::measure_sync;
use crate::sync_observer::{has_sync_observer, notify_sync_observer};
use crate::{Commit, Result, StoreError};

/// Writes alternate between two slots, so that a torn one leaves the previous value intact.
const SLOT_BYTES: usize = 12 * 1024;
/// The longest value of a counter.
pub const MAX_COUNTER_BYTES: usize = SLOT_BYTES - 64;

/// When a counter's value is written, relative to the commit that it belongs to.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum CounterOrder {
    /// Once the commit is durable.
    AfterStore,
    /// At any time, as [`Commit::get_concurrent_part`]. A crash can leave either of them undone. If the store's
    /// commit fails with [`StoreError::DiskFull`], the value is erased, which leaves the previous one.
    Concurrent,
}

pub(crate) struct Counter {
    disk: Arc<dyn StorageBackend>,
    /// The number of durable writes.
    write_count: u64,
    /// The value at opening.
    pub initial_value: Option<Vec<u8>>,
    /// The value that no commit has made durable yet.
    pub unwritten: Option<(Vec<u8>, CounterOrder)>,
    running: Option<Commit>,
}

fn compute_checksum(write_count: u64, value: &[u8]) -> [u8; 16] {
    Hash::compute("huddle/counter", &(write_count, Bytes::new(value))).truncate()
}

fn decode_slot(mut slot: &[u8]) -> Option<(u64, Vec<u8>)> {
    let (checksum, write_count, value): ([u8; 16], u64, &Bytes) = codec::decode_prefix(&mut slot).ok()?;
    (checksum == compute_checksum(write_count, value)).then(|| (write_count, value.to_vec()))
}

impl Counter {
    pub fn open(disk: Arc<dyn StorageBackend>) -> Result<Self> {
        let mut slots = vec![0; 2 * SLOT_BYTES];
        read_padded(&*disk, disk.len()?, 0, &mut slots)?;
        // A kill or a failed sync may have left the value in the page cache only. In a new file this allocates the space,
        // so that later syncs write no metadata.
        disk.write(0, &slots)?;
        sync_disk(&*disk)?;
        let (write_count, initial_value) = slots.chunks(SLOT_BYTES).filter_map(decode_slot).max().unzip();
        let write_count = write_count.unwrap_or(0);
        Ok(Self { disk, write_count, initial_value, unwritten: None, running: None })
    }

    /// Returns a counter with the durable value of this one.
    pub fn reopen_disk(&self) -> Result<Self> {
        Self::open(self.disk.clone())
    }

    /// Returns `store_commit` together with the write of the unwritten value.
    pub fn join_commit(&mut self, store_commit: Option<Commit>) -> Option<Commit> {
        let Some((value, order)) = &self.unwritten else { return store_commit };
        let (disk, order, write_count) = (self.disk.clone(), *order, self.write_count + 1);
        let slot = codec::encode(&(compute_checksum(write_count, value), write_count, Bytes::new(value)));
        let write_slot = move |bytes: &[u8]| {
            let result =
                disk.write(write_count % 2 * SLOT_BYTES as u64, bytes).and_then(|()| measure_sync(|| disk.sync_data()));
            notify_sync_observer();
            // `DiskFull` would tell the caller that the store's commit did not happen.
            result.map_err(|error| StoreError::Io(format!("cannot write the rollback counter: {error}")))
        };
        let write_store = move || store_commit.map_or(Ok(()), |commit| commit.run());
        let (zeros, erase_slot) = (vec![0; slot.len()], write_slot.clone());
        let counter_write = Commit::new(move || write_slot(&slot));
        let concurrent_part = (order == CounterOrder::Concurrent).then(|| counter_write.clone());
        let commit = Commit::new(move || {
            if order == CounterOrder::AfterStore {
                return write_store().and_then(|()| counter_write.run());
            }
            // An observer sees only its own thread's syncs, and must see both orders.
            if has_sync_observer() && write_count % 2 == 0 {
                let _ = counter_write.run();
            }
            let result = write_store().and(counter_write.run());
            if result == Err(StoreError::DiskFull) {
                // If this fails too, the counter holds either value, as after a crash.
                let _ = erase_slot(&zeros);
            }
            result
        });
        self.running = Some(commit.with_concurrent_part(concurrent_part));
        self.running.clone()
    }

    /// Runs the result of [`Self::join_commit`] or waits for it. After a failure the next commit writes the value again.
    pub fn finish_commit(&mut self) -> Result<()> {
        if let Some(commit) = self.running.take() {
            commit.run()?;
            (self.write_count, self.unwritten) = (self.write_count + 1, None);
        }
        Ok(())
    }
}

impl Drop for Counter {
    /// Waits for the running commit, which holds the file open.
    fn drop(&mut self) {
        let _ = self.finish_commit();
    }
}
