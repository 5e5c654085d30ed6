//! Keeps redb readable on a full disk.
//!
//! redb refuses even reads after a failed write, and cannot be opened without writing. So the container accepts the
//! writes that a full disk refuses, holds them in memory, and reports the failure from [`Container::retry_deferred`].

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use redb::{BackendError, StorageBackend};

use crate::StoreError;
use crate::error::is_disk_full;
use crate::layout::read_padded;

/// A failed sync may have dropped the written pages, so it never counts as a full disk.
pub(crate) fn sync_disk(disk: &dyn StorageBackend) -> Result<(), StoreError> {
    disk.sync_data().map_err(|error| StoreError::Io(error.to_string()))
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
    /// The operation that found the disk full, and all later ones.
    deferred: Arc<Mutex<VecDeque<Operation>>>,
}

impl Container {
    pub fn new(disk: Arc<dyn StorageBackend>) -> Self {
        Self { disk, deferred: Arc::default() }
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
        let deferred = self.lock_deferred();
        read_padded(&*self.disk, self.disk.len()?, offset, out)?;
        for operation in deferred.iter() {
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
            return self.disk.sync_data();
        }
        deferred.push_back(Operation::Sync);
        Ok(())
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        self.perform_or_defer(|| self.disk.write(offset, data), || Operation::Write(offset, data.into()))
    }
}
