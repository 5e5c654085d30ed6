//! Lets a simulation fail the writes and syncs that a thread makes to real files.

use std::cell::RefCell;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use redb::{BackendError, StorageBackend};

/// An operation that a [`FaultInjector`] can fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FileOperation {
    /// A failed write changes nothing.
    Write,
    /// The data of a failed sync stays in the file.
    Sync,
}

/// Returns the error of an operation on the file at a path, or `Ok` to perform it.
pub type FaultInjector = Box<dyn Fn(&Path, FileOperation) -> io::Result<()>>;

thread_local! {
    static INJECTOR: RefCell<Option<FaultInjector>> = const { RefCell::new(None) };
}

/// Applies `injector` to the files that the calling thread opens from now on, or with `None` stops that.
pub fn set_fault_injector(injector: Option<FaultInjector>) {
    INJECTOR.set(injector);
}

/// Runs the calling thread's injector, if it has one. Call it before each write to a file that is not a store.
pub fn check_injected_fault(path: &Path, operation: FileOperation) -> io::Result<()> {
    INJECTOR.with_borrow(|injector| injector.as_ref().map_or(Ok(()), |inject| inject(path, operation)))
}

/// Returns `backend`, which is the file at `path`, behind the calling thread's injector if it has one.
pub(crate) fn wrap_backend(path: &Path, backend: impl StorageBackend) -> Arc<dyn StorageBackend> {
    if INJECTOR.with_borrow(Option::is_some) {
        Arc::new(FaultyBackend { path: path.to_owned(), backend })
    } else {
        Arc::new(backend)
    }
}

#[derive(Debug)]
struct FaultyBackend<B> {
    path: PathBuf,
    backend: B,
}

impl<B: StorageBackend> StorageBackend for FaultyBackend<B> {
    fn len(&self) -> Result<u64, BackendError> {
        self.backend.len()
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        self.backend.read(offset, out)
    }

    fn set_len(&self, length: u64) -> Result<(), BackendError> {
        check_injected_fault(&self.path, FileOperation::Write)?;
        self.backend.set_len(length)
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        check_injected_fault(&self.path, FileOperation::Sync)?;
        self.backend.sync_data()
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        check_injected_fault(&self.path, FileOperation::Write)?;
        self.backend.write(offset, data)
    }
}
