//! Errors of client calls, with stable codes.

use huddle_ledger::PrepareError;
use huddle_store::StoreError;
use huddle_types::{PublicKey, Rejection};

use crate::SubmissionId;

/// Result of a client call.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a client call was refused. A refused call changes nothing, except with [`Error::NotSynced`]. An error says nothing
/// about what an earlier call with the same submission id did, on this store or on another.
#[derive(Clone, Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message documents its variant")]
pub enum Error {
    #[error("invalid {parameter}: {reason}")]
    InvalidArgument { parameter: &'static str, reason: String },
    #[error("invalid position: {position} is beyond the log's {length} entries")]
    PositionOutOfRange { position: u64, length: u64 },
    #[error("invalid invite: {0}")]
    InvalidInvite(String),
    #[error("no account in this group has the key {0}; choose one from the list of members")]
    UnknownAccount(PublicKey),
    #[error("no submission has the id {0:?}")]
    UnknownSubmission(SubmissionId),
    #[error("submission id {0:?} was already used for a different request; use a new id")]
    SubmissionIdConflict(SubmissionId),
    #[error("this needs the {role} role; ask a member who has it")]
    PermissionDenied { role: &'static str },
    #[error("{pending_count} submissions are pending, which is the limit at the present load; retry later")]
    Overloaded { pending_count: usize },
    #[error("the disk failed before the submission was stored, but it may still execute; repeat it with the same id")]
    NotSynced,
    #[error("the node has not caught up with the group; retry later")]
    NotCaughtUp,
    #[error("log position {position} has not been fetched from the group yet; retry later")]
    LogUnavailable { position: u64 },
    #[error(
        "this device discarded other accounts' entries at log position {position} to save space; ask another member"
    )]
    LogDiscarded { position: u64 },
    #[error("the group has not certified a checkpoint that covers this yet; retry later")]
    NotCertified,
    #[error("the group's earlier certificates have not been fetched yet; retry later, or ask another member")]
    ChainUnavailable,
    #[error(transparent)]
    Refused(#[from] PrepareError),
    #[error("this account is no longer a member of the group; join again with an invite")]
    NotMember,
    #[error("this device can join with a ticket only after its leave as a member has finished; retry later")]
    LeavePending,
    #[error(
        "nothing is retired, because the group {group_name:?} could stop for good: too few of its other voters have answered, and they may be moving too; retry once they are awake, in range and on their new devices, or leave and delete that group"
    )]
    VotersUnavailable { group_name: String },
    #[error(
        "a purchase at this vendor's stall {0} is pending and may be paid already; ask the vendor, and to pay again leave that stall first"
    )]
    PurchasePending(huddle_types::GroupId),
    #[error(
        "this device's tickets are from release 0.1 and may be a backup's; run `huddle confirm-upgrade` if they are not, or have the issuer replace them"
    )]
    TicketUnconfirmed,
    #[error("this device's tickets are unavailable: {0}")]
    TicketsUnavailable(String),
    #[error("the group is dissolved; settle up from its statement, or create a new group")]
    Dissolved,
    #[error(
        "a release before 0.5 founded this group, so it is a read-only archive; settle up from its statement, and found a new group or stall, or ask for its code (tickets keep their value)"
    )]
    GroupArchived,
    #[error("this device had not fetched those entries before the group became an archive; ask another member")]
    ArchiveIncomplete,
    #[error("the sale at position {position} is refunded, or its refund is pending; charge the customer again")]
    SaleRefunded { position: u64 },
    #[error(
        "the late sale at position {position} would stay paid; list the late sales, accept those that were served, and retry"
    )]
    LateSaleUndisplayed { position: u64 },
    #[error("the kitty already continues in group {group_id}; {advice}")]
    AlreadyContinued { group_id: huddle_types::GroupId, advice: String },
    #[error(
        "the kitty continues in group {group_id}, but {count} of this account's pending entries were not entered again: \
         {details}. Until their own group has a quorum, they are in no statement, and other members may not count them"
    )]
    EntriesNotEntered { group_id: huddle_types::GroupId, count: usize, details: String },
    #[error("the node has halted this group: {0}")]
    Halted(String),
    #[error("storage failed: {0}; check the device's free space, then retry")]
    Storage(String),
}

/// Coarse category of an [`Error`], for mapping to HTTP statuses and exit codes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Enum))]
pub enum ErrorClass {
    /// The arguments are wrong.
    InvalidInput,
    /// The named object does not exist.
    NotFound,
    /// This account may not make the call.
    Forbidden,
    /// The call contradicts the group's state or an earlier call.
    Conflict,
    /// The same call may succeed later.
    Retryable,
    /// The node cannot work until an operator intervenes.
    Internal,
}

impl From<StoreError> for Error {
    fn from(error: StoreError) -> Self {
        Self::Storage(error.to_string())
    }
}

impl Error {
    /// Returns a function that wraps the reason why `parameter` is invalid.
    pub(crate) fn for_parameter<E: ToString>(parameter: &'static str) -> impl Fn(E) -> Self {
        move |reason| Self::InvalidArgument { parameter, reason: reason.to_string() }
    }

    /// Returns a machine-readable code that never changes between releases.
    pub fn get_code(&self) -> &'static str {
        self.get_code_and_class().0
    }

    /// Returns whether an entry that is final at another member, and has yet to reach this node, may make the call valid.
    pub fn depends_on_recent_entries(&self) -> bool {
        matches!(
            self,
            Self::UnknownAccount(_)
                | Self::PositionOutOfRange { .. }
                | Self::PermissionDenied { role: "host" }
                | Self::Refused(PrepareError::Rejected(Rejection::UnknownRequest | Rejection::AmbiguousParticipants))
        ) || self.is_shortfall()
    }

    /// Returns whether the tickets cannot cover what the balance lacks. A refund or any other credit may change that.
    pub(crate) fn is_shortfall(&self) -> bool {
        use Rejection::{
            DrawLimitExceeded, DrawOverlap, TicketBlocked, TicketCapExceeded, TicketRestricted, TicketUsed,
            TicketVisitLimit,
        };
        matches!(
            self,
            Self::TicketUnconfirmed
                | Self::Refused(
                    PrepareError::TicketExhausted { .. }
                        | PrepareError::Rejected(
                            DrawLimitExceeded
                                | DrawOverlap
                                | TicketBlocked
                                | TicketCapExceeded
                                | TicketRestricted
                                | TicketUsed
                                | TicketVisitLimit
                        )
                )
        )
    }

    /// Returns the error as an archive reports it. An archive fetches nothing, so a retry cannot succeed.
    pub fn for_archive(self) -> Self {
        match self {
            Self::NotCaughtUp | Self::LogUnavailable { .. } | Self::NotCertified | Self::ChainUnavailable => {
                Self::ArchiveIncomplete
            }
            error => error,
        }
    }

    /// Returns the error's category.
    pub fn get_class(&self) -> ErrorClass {
        self.get_code_and_class().1
    }

    fn get_code_and_class(&self) -> (&'static str, ErrorClass) {
        match self {
            Self::InvalidArgument { .. } | Self::PositionOutOfRange { .. } => {
                ("invalid_argument", ErrorClass::InvalidInput)
            }
            Self::InvalidInvite(_) => ("invalid_invite", ErrorClass::InvalidInput),
            Self::UnknownAccount(_) => ("unknown_account", ErrorClass::NotFound),
            Self::UnknownSubmission(_) => ("unknown_submission", ErrorClass::NotFound),
            Self::SubmissionIdConflict(_) => ("submission_id_conflict", ErrorClass::Conflict),
            Self::PermissionDenied { .. } => ("permission_denied", ErrorClass::Forbidden),
            Self::Overloaded { .. } => ("overloaded", ErrorClass::Retryable),
            Self::NotSynced => ("not_synced", ErrorClass::Retryable),
            Self::NotCaughtUp => ("not_caught_up", ErrorClass::Retryable),
            Self::LogUnavailable { .. } => ("log_unavailable", ErrorClass::Retryable),
            Self::LogDiscarded { .. } => ("log_unavailable", ErrorClass::Conflict),
            Self::ArchiveIncomplete => ("log_unavailable", ErrorClass::Conflict),
            Self::NotCertified => ("not_certified", ErrorClass::Retryable),
            Self::ChainUnavailable => ("chain_unavailable", ErrorClass::Retryable),
            Self::Refused(error) => (error.get_code(), ErrorClass::Conflict),
            Self::NotMember => ("not_member", ErrorClass::Conflict),
            Self::LateSaleUndisplayed { .. } => ("late_sale_undisplayed", ErrorClass::Conflict),
            Self::VotersUnavailable { .. } => ("voters_unavailable", ErrorClass::Retryable),
            Self::LeavePending => ("leave_pending", ErrorClass::Retryable),
            Self::PurchasePending(_) => ("purchase_pending", ErrorClass::Conflict),
            Self::TicketUnconfirmed => ("ticket_unconfirmed", ErrorClass::Conflict),
            Self::TicketsUnavailable(_) => ("tickets_unavailable", ErrorClass::Internal),
            Self::Dissolved => ("dissolved", ErrorClass::Conflict),
            Self::GroupArchived => ("group_archived", ErrorClass::Conflict),
            Self::SaleRefunded { .. } => ("sale_refunded", ErrorClass::Conflict),
            Self::AlreadyContinued { .. } => ("already_continued", ErrorClass::Conflict),
            Self::EntriesNotEntered { .. } => ("entries_not_entered", ErrorClass::Conflict),
            Self::Halted(_) => ("halted", ErrorClass::Internal),
            Self::Storage(_) => ("storage_failed", ErrorClass::Internal),
        }
    }
}
