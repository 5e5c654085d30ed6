//! The file layout: a versioned header page, followed by the database's pages.
//!
//! redb doubles its length whenever it grows. The header records that length, and the file extends only as far as the
//! last written page, so a store does not occupy up to twice its content.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use redb::{BackendError, StorageBackend};

use crate::StoreError;

/// The version of the file layout, the tables and the encoding of their values.
pub const FORMAT_VERSION: u32 = 1;

const MAGIC: &[u8; 12] = b"huddle-store";
const HEADER_BYTES: u64 = 4096;

/// The part of a disk that redb sees.
#[derive(Debug, Clone)]
pub(crate) struct Container {
    disk: Arc<dyn StorageBackend>,
    state: Arc<State>,
}

#[derive(Debug, Default)]
struct State {
    /// The length that redb set.
    length: AtomicU64,
    /// How much of `length` the file holds. The remainder reads as zeros.
    written_length: AtomicU64,
    /// While false, the header records a length of 0, so that an interrupted creation leaves an empty store.
    is_created: AtomicBool,
}

impl Container {
    pub fn open(disk: Arc<dyn StorageBackend>) -> Result<Self, StoreError> {
        let container = Self { disk, state: Arc::default() };
        if container.disk.len()? == 0 {
            container.write_header(0)?;
            container.disk.sync_data()?;
        }
        let length = container.read_header()?;
        container.state.is_created.store(length > 0, Relaxed);
        container.state.written_length.store(container.disk.len()?.saturating_sub(HEADER_BYTES), Relaxed);
        container.apply_length(length)?;
        Ok(container)
    }

    /// Records that redb has initialized its pages.
    pub fn finish_creation(&self) -> Result<(), BackendError> {
        if !self.state.is_created.swap(true, Relaxed) {
            self.disk.sync_data()?;
            self.write_header(self.len()?)?;
            self.disk.sync_data()?;
        }
        Ok(())
    }

    fn write_header(&self, length: u64) -> Result<(), BackendError> {
        let fields = [&MAGIC[..], &FORMAT_VERSION.to_le_bytes(), &length.to_le_bytes(), &(!length).to_le_bytes()];
        self.disk.write(0, &fields.concat())
    }

    fn read_field<const LENGTH: usize>(&self, offset: u64) -> Result<[u8; LENGTH], BackendError> {
        let mut bytes = [0; LENGTH];
        self.disk.read(offset, &mut bytes).map(|()| bytes)
    }

    fn read_header(&self) -> Result<u64, StoreError> {
        if self.read_field(0)? != *MAGIC {
            return Err(StoreError::Corrupt("the file does not start with a store header".into()));
        }
        let version = u32::from_le_bytes(self.read_field(12)?);
        if version != FORMAT_VERSION {
            return Err(StoreError::UnknownVersion(version));
        }
        let length = u64::from_le_bytes(self.read_field(16)?);
        if length != !u64::from_le_bytes(self.read_field(24)?) {
            return Err(StoreError::Corrupt("the length in the header does not match its complement".into()));
        }
        Ok(length)
    }

    fn apply_length(&self, length: u64) -> Result<(), BackendError> {
        self.state.length.store(length, Relaxed);
        if self.state.written_length.fetch_min(length, Relaxed) > length {
            self.disk.set_len(HEADER_BYTES + length)?;
        }
        Ok(())
    }
}

impl StorageBackend for Container {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.state.length.load(Relaxed))
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        let written_count = self.state.written_length.load(Relaxed).saturating_sub(offset).min(out.len() as u64);
        let (written, unwritten) = out.split_at_mut(written_count as usize);
        unwritten.fill(0);
        if written.is_empty() { Ok(()) } else { self.disk.read(HEADER_BYTES + offset, written) }
    }

    fn set_len(&self, length: u64) -> Result<(), BackendError> {
        if self.state.is_created.load(Relaxed) {
            self.write_header(length)?;
        }
        self.apply_length(length)
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        self.disk.sync_data()
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        self.disk.write(HEADER_BYTES + offset, data)?;
        self.state.written_length.fetch_max(offset + data.len() as u64, Relaxed);
        Ok(())
    }
}
