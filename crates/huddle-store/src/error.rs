//! Why a store operation failed.

use std::io;

use huddle_types::codec::DecodeError;

use crate::layout::{FORMAT_VERSION, MIN_FORMAT_VERSION};

/// The result of a store operation.
pub type Result<T> = std::result::Result<T, StoreError>;

/// Why a store operation failed.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum StoreError {
    /// The disk has no space. The file holds nothing of the failed commit. Its writes are retained in memory, and become
    /// durable only together with all later ones.
    #[error("the disk is full")]
    DiskFull,
    /// The stored bytes fail their checksums or do not decode.
    #[error("the store is corrupt: {0}")]
    Corrupt(String),
    /// Another build wrote the store. It is left unchanged.
    #[error(
        "the store has format version {0}, but this build reads only versions {MIN_FORMAT_VERSION} to {FORMAT_VERSION}"
    )]
    UnknownVersion(u32),
    /// Another [`Store`](crate::Store) has the file open.
    #[error("the store is already open")]
    Locked,
    /// The operation needs an earlier [`Store::initialize`](crate::Store::initialize).
    #[error("the store belongs to no group")]
    Uninitialized,
    /// Any other failure of the disk.
    #[error("storage I/O failed: {0}")]
    Io(String),
}

pub(crate) fn is_disk_full(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded | io::ErrorKind::FileTooLarge)
}

impl From<io::Error> for StoreError {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            _ if is_disk_full(&error) => Self::DiskFull,
            io::ErrorKind::InvalidData | io::ErrorKind::UnexpectedEof => Self::Corrupt(error.to_string()),
            _ => Self::Io(error.to_string()),
        }
    }
}

impl From<redb::Error> for StoreError {
    fn from(error: redb::Error) -> Self {
        match error {
            redb::Error::Io(error) => error.into(),
            redb::Error::Corrupted(_) | redb::Error::UpgradeRequired(_) => Self::Corrupt(error.to_string()),
            _ => Self::Io(error.to_string()),
        }
    }
}

impl From<redb::BackendError> for StoreError {
    fn from(error: redb::BackendError) -> Self {
        redb::Error::from(redb::StorageError::from(error)).into()
    }
}

impl From<DecodeError> for StoreError {
    fn from(error: DecodeError) -> Self {
        Self::Corrupt(error.to_string())
    }
}
