//! The file layout: a versioned header page, followed by the database's pages.
//!
//! redb refuses even reads after a failed write, and cannot be opened without writing. So the container accepts the
//! writes that a full disk refuses, holds them in memory, and reports the failure from [`Container::retry_deferred`].

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use redb::{BackendError, StorageBackend};

use crate::StoreError;
use crate::error::is_disk_full;

/// The version of the file layout, the tables and the encoding of their values.
pub const FORMAT_VERSION: u32 = 1;

const MAGIC: &[u8; 12] = b"huddle-store";
const VERSION_OFFSET: u64 = 12;
/// The bytes here are zero until redb has initialized its pages, so that an interrupted creation starts again.
const MARKER_OFFSET: u64 = 16;
const CREATED_MARKER: &[u8; 7] = b"created";
const HEADER_BYTES: u64 = 4096;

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
    pub fn open(disk: Arc<dyn StorageBackend>) -> Result<Self, StoreError> {
        if disk.len()? == 0 {
            disk.write(0, &[&MAGIC[..], &FORMAT_VERSION.to_le_bytes(), &[0; CREATED_MARKER.len()]].concat())?;
            disk.sync_data()?;
        }
        let container = Self { disk, deferred: Arc::default() };
        if container.read_field(0)? != *MAGIC {
            return Err(StoreError::Corrupt("the file does not start with a store header".into()));
        }
        let version = u32::from_le_bytes(container.read_field(VERSION_OFFSET)?);
        if version != FORMAT_VERSION {
            return Err(StoreError::UnknownVersion(version));
        }
        if !container.is_created()? {
            container.disk.set_len(HEADER_BYTES)?;
        } else if container.len()? == 0 {
            return Err(StoreError::Corrupt("the file ends after its header".into()));
        }
        Ok(container)
    }

    /// Records that redb has initialized its pages.
    pub fn finish_creation(&self) -> Result<(), StoreError> {
        if !self.is_created()? {
            self.retry_deferred()?;
            self.disk.write(MARKER_OFFSET, CREATED_MARKER)?;
            self.disk.sync_data()?;
        }
        Ok(())
    }

    pub fn get_size_bytes(&self) -> Result<u64, StoreError> {
        Ok(self.disk.len()?)
    }

    /// Performs the deferred operations in order. Nothing that redb wrote is durable until this succeeds.
    pub fn retry_deferred(&self) -> Result<(), StoreError> {
        let mut deferred = self.lock_deferred();
        while let Some(operation) = deferred.front() {
            match operation {
                Operation::Write(offset, data) => self.disk.write(HEADER_BYTES + offset, data)?,
                Operation::SetLength(length) => self.disk.set_len(HEADER_BYTES + length)?,
                // A failed sync may have dropped the written pages, so it must not count as a full disk.
                Operation::Sync => self.disk.sync_data().map_err(|error| StoreError::Io(error.to_string()))?,
            }
            deferred.pop_front();
        }
        Ok(())
    }

    fn read_field<const LENGTH: usize>(&self, offset: u64) -> Result<[u8; LENGTH], BackendError> {
        let mut bytes = [0; LENGTH];
        self.disk.read(offset, &mut bytes).map(|()| bytes)
    }

    fn is_created(&self) -> Result<bool, BackendError> {
        Ok(self.read_field(MARKER_OFFSET)? != [0; CREATED_MARKER.len()])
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
        Ok(self.lock_deferred().iter().fold(self.disk.len()?.saturating_sub(HEADER_BYTES), apply_operation))
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        let deferred = self.lock_deferred();
        if deferred.is_empty() {
            return self.disk.read(HEADER_BYTES + offset, out);
        }
        out.fill(0);
        let existing_count = self.disk.len()?.saturating_sub(HEADER_BYTES + offset).min(out.len() as u64);
        if existing_count > 0 {
            self.disk.read(HEADER_BYTES + offset, &mut out[..existing_count as usize])?;
        }
        for operation in deferred.iter() {
            let Operation::Write(write_offset, data) = operation else { continue };
            let target = out.iter_mut().skip(write_offset.saturating_sub(offset) as usize);
            let source = data.iter().skip(offset.saturating_sub(*write_offset) as usize);
            target.zip(source).for_each(|(target, source)| *target = *source);
        }
        Ok(())
    }

    fn set_len(&self, length: u64) -> Result<(), BackendError> {
        self.perform_or_defer(|| self.disk.set_len(HEADER_BYTES + length), || Operation::SetLength(length))
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        let mut deferred = self.lock_deferred();
        if deferred.is_empty() {
            return self.disk.sync_data();
        }
        deferred.push_back(Operation::Sync);
        Ok(())
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        self.perform_or_defer(|| self.disk.write(HEADER_BYTES + offset, data), || Operation::Write(offset, data.into()))
    }
}
