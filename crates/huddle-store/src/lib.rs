//! The durable state of one member of one group.
//!
//! [`Store`] holds the latest certified checkpoint, a journal of the events since, the log, the certificates that link
//! the rosters, and its caller's own [`Table`]s. `docs/storage.md` describes the format.

mod checkpoint;
mod commit;
mod container;
mod counter;
mod database;
mod epochs;
mod error;
mod fault_injector;
mod journal;
mod labels;
mod layout;
mod log;
mod memory_disk;
#[cfg(any(target_os = "linux", target_os = "android"))]
mod page_cache;
mod sales;
mod store;
mod sync_meter;
mod sync_observer;
mod table;
mod table_file;
#[cfg(feature = "testing")]
pub mod testing;
mod wal;

pub use checkpoint::{CertifiedState, CheckpointState};
pub use commit::Commit;
pub use counter::{CounterOrder, MAX_COUNTER_BYTES};
pub use database::PAGE_ROW_BYTES;
pub use epochs::EpochRun;
pub use error::{Result, StoreError};
pub use fault_injector::{FaultInjector, FileOperation, check_injected_fault, set_fault_injector};
pub use journal::JournalReader;
pub use layout::FORMAT_VERSION;
pub use log::{HistoryPage, LogPageQuery, LogSlice, RewrittenPrefix, SliceQuery, subtract_range};
pub use memory_disk::MemoryDisk;
pub use store::Store;
pub use sync_meter::{SyncStatistics, get_sync_statistics};
pub use sync_observer::{notify_sync_observer, set_sync_observer};
pub use table::{Direction, Key, Table};
pub use table_file::TableFile;
