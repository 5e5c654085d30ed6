//! Errors of the embedding API, with stable codes.

use std::io;
use std::path::{Path, PathBuf};

use huddle_engine::{ErrorClass, SubmissionId};
use huddle_types::GroupId;

/// Result of a call to the embedding API.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a call failed.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message documents its variant")]
pub enum Error {
    #[error(transparent)]
    Engine(#[from] huddle_engine::Error),
    #[error("data directory {0} is already in use by another node; stop it, or choose another directory")]
    DirectoryInUse(PathBuf),
    #[error("there is no default state directory here; name one that backups leave out")]
    NoStateDirectory,
    #[error("key file {path} is unusable: {reason}")]
    InvalidKeyFile { path: PathBuf, reason: &'static str },
    #[error("cannot access {path}: {cause}")]
    File { path: PathBuf, cause: io::Error },
    #[error("cannot start transport {transport}: {cause}")]
    Transport { transport: String, cause: io::Error },
    #[error("cannot start a thread: {0}")]
    Thread(io::Error),
    #[error("this node is not in group {0}; join it first")]
    UnknownGroup(GroupId),
    #[error("group {group_id} is not running: {reason}")]
    GroupUnavailable { group_id: GroupId, reason: String },
    #[error(
        "no quorum of the voters of stall {0} answered before the timeout, and it takes no payments without one; retry \
         in their range. If their devices are permanently lost, reopen the stall."
    )]
    StallQuorumTimeout(GroupId),
    #[error(
        "submission {id} was made in group {group_id}, where it is or may be paid; read its result there, or use a new \
         id to pay again"
    )]
    PurchaseAtOtherStall { id: SubmissionId, group_id: GroupId },
    #[error(
        "a purchase of this amount at this vendor's stall {0} may be paid, and a code with the ledger cannot mark this one as its \
         retry; pay with the plain code, or as a further order"
    )]
    UnlinkedRetry(GroupId),
    #[error(
        "an account at a stall has one pending purchase at a time; send the further order once the first has a result"
    )]
    FurtherOrderPending,
    #[error(
        "this device is a customer of the stall and holds no ledger of it; ask its staff, or join them with an invite"
    )]
    CustomerOnly,
    #[error(
        "another device has held this key, and a stall does not list a customer's purchases; repeat an id to learn its result"
    )]
    PurchasesOfOtherDevice,
    #[error("this device is still a member of the group; delete it once a leave or a dissolution is complete")]
    GroupActive,
    #[error(
        "the group may still need this device's vote; keep it running in range of the members until the leave is \
         complete, or delete the group 24 hours after its last block"
    )]
    LeaverNeeded,
    #[error(
        "another member may lack entries that only this device holds, and if its leave is not final, the group would \
         also lose its vote and may stop for good; retry in range of the members, or confirm the loss of the last copy"
    )]
    UnconfirmedCopy,
    #[error(
        "no statement that was saved from this device is known to hold all of the stall's sales, and the vendor may be paid only from \
         this copy; save the statement to a file, or confirm the loss of the last copy"
    )]
    UnsavedSales,
    #[error(
        "deleting the group discards this device's history, receipts and statement; save what you need, then confirm"
    )]
    GroupHasRecords,
    #[error(
        "the groups on this device use {:.1} MB of their {:.1} MB quota; delete a finished group",
        *used_bytes as f64 / 1e6, *quota_bytes as f64 / 1e6
    )]
    QuotaExceeded { used_bytes: u64, quota_bytes: u64 },
}

impl Error {
    /// Returns a machine-readable code that never changes between releases.
    pub fn get_code(&self) -> &'static str {
        match self {
            Self::Engine(error) => error.get_code(),
            Self::DirectoryInUse(_) => "directory_in_use",
            Self::NoStateDirectory => "no_state_directory",
            Self::InvalidKeyFile { .. } => "invalid_key_file",
            Self::File { .. } => "file_access_failed",
            Self::Transport { .. } => "transport_failed",
            Self::Thread(_) => "thread_failed",
            Self::UnknownGroup(_) => "unknown_group",
            Self::GroupUnavailable { .. } => "group_unavailable",
            Self::StallQuorumTimeout(_) => huddle_engine::Error::NotCaughtUp.get_code(),
            Self::PurchaseAtOtherStall { .. } => "ambiguous_group",
            Self::UnlinkedRetry(_) | Self::FurtherOrderPending => "purchase_pending",
            Self::CustomerOnly => "customer_only",
            Self::PurchasesOfOtherDevice => "log_unavailable",
            Self::GroupActive | Self::LeaverNeeded => "group_active",
            Self::UnconfirmedCopy | Self::UnsavedSales => "unconfirmed_copy",
            Self::GroupHasRecords => "group_has_records",
            Self::QuotaExceeded { .. } => "quota_exceeded",
        }
    }

    /// Returns the error's category.
    pub fn get_class(&self) -> ErrorClass {
        match self {
            Self::Engine(error) => error.get_class(),
            Self::UnknownGroup(_) => ErrorClass::NotFound,
            Self::StallQuorumTimeout(_) => ErrorClass::Retryable,
            Self::CustomerOnly => ErrorClass::Forbidden,
            Self::DirectoryInUse(_)
            | Self::PurchasesOfOtherDevice
            | Self::PurchaseAtOtherStall { .. }
            | Self::UnlinkedRetry(_)
            | Self::FurtherOrderPending
            | Self::GroupActive
            | Self::LeaverNeeded
            | Self::UnconfirmedCopy
            | Self::UnsavedSales
            | Self::GroupHasRecords
            | Self::QuotaExceeded { .. } => ErrorClass::Conflict,
            _ => ErrorClass::Internal,
        }
    }
}

/// Adds the path to an I/O error.
pub(crate) trait PathContext<T> {
    fn with_path(self, path: &Path) -> Result<T>;
}

impl<T> PathContext<T> for io::Result<T> {
    fn with_path(self, path: &Path) -> Result<T> {
        self.map_err(|cause| Error::File { path: path.to_owned(), cause })
    }
}
