//! Disks that are full, fail their syncs or are slow.

use std::io;
use std::path::Path;
use std::time::Duration;

use huddle_store::FileOperation;

use crate::world::{DeviceId, World};

/// The files that a fault affects.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FileScope {
    /// Both files of the device store.
    DeviceStore,
    /// Every file but the rollback counters, whose space is allocated ahead.
    AllFiles,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskFault {
    /// Each write fails with `ENOSPC`.
    Full(FileScope),
    /// Each sync fails with `EIO`, and its data stays in the file.
    FailedSyncs(FileScope),
    /// Each commit of a group's store takes this much longer.
    SlowSyncs(Duration),
}

impl FileScope {
    fn contains_path(self, path: &Path) -> bool {
        let name = path.file_name().and_then(|name| name.to_str()).unwrap_or_default();
        match self {
            Self::DeviceStore => matches!(name, "device.redb" | "device-export.redb"),
            Self::AllFiles => !name.ends_with(".counter"),
        }
    }
}

impl DiskFault {
    pub fn check_operation(self, path: &Path, operation: FileOperation) -> io::Result<()> {
        match (self, operation) {
            (Self::Full(scope), FileOperation::Write) if scope.contains_path(path) => {
                Err(io::ErrorKind::StorageFull.into())
            }
            (Self::FailedSyncs(scope), FileOperation::Sync) if scope.contains_path(path) => {
                Err(io::Error::other("input/output error"))
            }
            _ => Ok(()),
        }
    }

    pub fn get_sync_delay(self) -> Duration {
        if let Self::SlowSyncs(delay) = self { delay } else { Duration::ZERO }
    }
}

impl World {
    pub fn has_disk_fault(&self, device: DeviceId) -> bool {
        self.scheduler.lock_state().disk_faults.contains_key(&device)
    }

    /// Returns whether `error` is a storage error, and the disk of `device` fails.
    pub fn is_disk_error(&self, device: DeviceId, error: &huddle_node::Error) -> bool {
        let is_storage_error = match error {
            huddle_node::Error::GroupUnavailable { reason, .. } => {
                reason.starts_with("storage I/O failed") || reason.starts_with("the disk is full")
            }
            huddle_node::Error::Engine(huddle_engine::Error::NotSynced) => true,
            error => ["storage_failed", "file_access_failed"].contains(&error.get_code()),
        };
        is_storage_error && self.has_failing_disk(device)
    }

    /// Returns whether writes or syncs fail on the disk of `device`.
    pub fn has_failing_disk(&self, device: DeviceId) -> bool {
        matches!(
            self.scheduler.lock_state().disk_faults.get(&device),
            Some(DiskFault::Full(_) | DiskFault::FailedSyncs(_))
        )
    }

    /// Gives the disk of `device` the `fault`, or with `None` repairs it.
    pub fn set_disk_fault(&mut self, device: DeviceId, fault: Option<DiskFault>) {
        self.trace(format_args!("{} has the disk fault {fault:?}", self.format_device(device)));
        let faults = &mut self.scheduler.lock_state().disk_faults;
        faults.remove(&device);
        faults.extend(fault.map(|fault| (device, fault)));
    }
}
