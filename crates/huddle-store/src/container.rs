//! Holds back redb's writes while the store opens, and on a full disk.
//!
//! redb cannot be opened without writing, and refuses even reads after a failed write. So the container accepts those
//! writes and holds them in memory, until [`Container::retry_deferred`] performs them or the container is dropped.

use std::collections::VecDeque;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use redb::{BackendError, StorageBackend};

use crate::StoreError;
use crate::error::is_disk_full;
use crate::layout::{check_read_bounds, read_padded, rewrite_range};
use crate::sync_meter::measure_sync;

/// A failed sync may have written or dropped any page, so it never counts as a full disk.
fn sync_backend(disk: &dyn StorageBackend) -> io::Result<()> {
    crate::notify_sync_observer();
    measure_sync(|| disk.sync_data()).map_err(|error| io::Error::other(error.to_string()))
}

pub(crate) fn sync_disk(disk: &dyn StorageBackend) -> Result<(), StoreError> {
    Ok(sync_backend(disk)?)
}

#[derive(Debug)]
enum Operation {
    Write(u64, Vec<u8>),
    SetLength(u64),
    Sync,
}

/// The part of a disk that redb sees.
#[derive(Debug, Clone)]
pub(crate) struct Container {
    disk: Arc<dyn StorageBackend>,
    /// While it is not empty, all later operations join it.
    deferred: Arc<Mutex<VecDeque<Operation>>>,
    /// Whether `deferred` holds a transaction that was reported as failed, and so must never be performed.
    is_abandoned: Arc<AtomicBool>,
}

impl Container {
    /// Returns a container that defers every operation until the first [`Self::retry_deferred`].
    pub fn new(disk: Arc<dyn StorageBackend>) -> Self {
        let deferred = Arc::new(Mutex::new([Operation::Write(0, Vec::new())].into()));
        Self { disk, deferred, is_abandoned: Arc::default() }
    }

    /// Fails, and abandons the container, if a full disk kept redb's last transaction from becoming durable.
    pub fn finish_transaction(&self) -> Result<(), StoreError> {
        if self.lock_deferred().iter().any(|operation| matches!(operation, Operation::Sync)) {
            self.is_abandoned.store(true, Ordering::SeqCst);
            return Err(StoreError::DiskFull);
        }
        Ok(())
    }

    /// Defers every later operation for good, including those with which redb closes.
    pub fn abandon_writes(&self) {
        self.lock_deferred().push_back(Operation::Sync);
        self.is_abandoned.store(true, Ordering::SeqCst);
    }

    pub fn is_abandoned(&self) -> bool {
        self.is_abandoned.load(Ordering::SeqCst)
    }

    /// Allocates the space that the deferred operations need, without changing any byte.
    pub fn reserve_space(&self) -> Result<(), StoreError> {
        for operation in self.lock_deferred().iter() {
            match operation {
                Operation::Write(offset, data) => rewrite_range(&*self.disk, *offset..offset + data.len() as u64)?,
                Operation::SetLength(length) if *length > self.disk.len()? => self.disk.set_len(*length)?,
                _ => {}
            }
        }
        Ok(())
    }

    /// Performs the deferred operations in order. Nothing that redb wrote is durable until this succeeds.
    pub fn retry_deferred(&self) -> Result<(), StoreError> {
        let mut deferred = self.lock_deferred();
        while let Some(operation) = deferred.front() {
            match operation {
                Operation::Write(offset, data) => self.disk.write(*offset, data)?,
                Operation::SetLength(length) => self.disk.set_len(*length)?,
                Operation::Sync => sync_disk(&*self.disk)?,
            }
            deferred.pop_front();
        }
        Ok(())
    }

    fn lock_deferred(&self) -> MutexGuard<'_, VecDeque<Operation>> {
        self.deferred.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn perform_or_defer(
        &self,
        perform: impl FnOnce() -> Result<(), BackendError>,
        create_operation: impl FnOnce() -> Operation,
    ) -> Result<(), BackendError> {
        let mut deferred = self.lock_deferred();
        if deferred.is_empty() {
            match perform() {
                Err(BackendError::Io(error)) if is_disk_full(&error) => {}
                result => return result,
            }
        }
        deferred.push_back(create_operation());
        Ok(())
    }
}

impl StorageBackend for Container {
    fn len(&self) -> Result<u64, BackendError> {
        let apply_operation = |length, operation: &Operation| match operation {
            Operation::SetLength(length) => *length,
            _ => length,
        };
        Ok(self.lock_deferred().iter().fold(self.disk.len()?, apply_operation))
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        check_read_bounds(self.len()?, offset, out.len())?;
        let deferred = self.lock_deferred();
        read_padded(&*self.disk, self.disk.len()?, offset, out)?;
        for operation in deferred.iter() {
            if let Operation::SetLength(length) = operation {
                out.iter_mut().skip(length.saturating_sub(offset) as usize).for_each(|byte| *byte = 0);
            }
            let Operation::Write(write_offset, data) = operation else { continue };
            let target = out.iter_mut().skip(write_offset.saturating_sub(offset) as usize);
            let source = data.iter().skip(offset.saturating_sub(*write_offset) as usize);
            target.zip(source).for_each(|(target, source)| *target = *source);
        }
        Ok(())
    }

    fn set_len(&self, length: u64) -> Result<(), BackendError> {
        self.perform_or_defer(|| self.disk.set_len(length), || Operation::SetLength(length))
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        let mut deferred = self.lock_deferred();
        if deferred.is_empty() {
            // Reads on other threads continue during the sync.
            drop(deferred);
            return Ok(sync_backend(&*self.disk)?);
        }
        deferred.push_back(Operation::Sync);
        Ok(())
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        self.perform_or_defer(|| self.disk.write(offset, data), || Operation::Write(offset, data.into()))
    }
}
