//! Log entries and submissions.

use huddle_types::{Hash, PublicKey};
use serde::{Deserialize, Serialize};

use crate::{Request, SubmissionId};

/// What an entry does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(feature = "uniffi", derive(uniffi::Enum))]
#[serde(rename_all = "snake_case")]
pub enum EntryKind {
    /// `account` pays `amount` to `counterparty`.
    Transfer,
    /// `account` submits a deposit of `amount` for `counterparty`. A `Funded` entry follows and moves the money.
    Deposit,
    /// `account` is opened.
    Join,
    /// `account` asks for admission to the next roster.
    Resume,
    /// `account` gives notice of sleep.
    Suspend,
    /// `account` asks to be closed.
    Leave,
    /// `account` is removed for signing a fork.
    Expel,
    /// `account` makes `counterparty` a host.
    AppointHost,
    /// `account` asks others to pay it `amount` in all, or records an expense of which others, guests included, owe
    /// `amount`. If one account bears all of an expense, such as a cash repayment, it is the `counterparty`.
    Request,
    /// `account` withdraws or declines a payment request.
    CancelRequest,
    /// `account` asks to end the order.
    Dissolve,
    /// A deposit or a ticket adds `amount` to the balance of `account`.
    Funded,
    /// `account` is closed.
    Left,
    /// `account` is in the roster from the next block on.
    VoterAdded,
    /// `account` is out of the roster from the next block on; `reason` says why.
    VoterRemoved,
    /// The group refuses a ticket from now on.
    TicketBlocked,
    /// The dormant `account` moves out of the snapshot.
    Archived,
    /// The archived `account` is active again.
    Revived,
    /// The order ends.
    Dissolved,
    /// A refund of `amount` goes from the balance of `account` back to its tickets.
    Returned,
    /// The debtor `account` declines its share, `amount`, of a request by `counterparty`.
    ShareDeclined,
    /// `account` withdraws its request for `amount` from `counterparty`.
    ShareWithdrawn,
    /// A stall's takings, `account`, give `amount` to `counterparty` for the refund that precedes this entry.
    RefundFunded,
    /// `account` is a host, because the last one left or was expelled.
    HostAppointed,
    /// The customer `account` checks that its log is current.
    Barrier,
    /// `account` gives up a request without executing it. The entry is always rejected, and `reason` says why.
    Void,
    /// `account` enters a pending entry of an earlier group again, or cancels its part of the expense whose id is the
    /// `reference`. It affects who owes whom, and no balance.
    Carried,
    /// `account` names another group of this kitty, such as its continuation. `reference` is that group's id.
    Link,
}

/// The result of a final entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(feature = "uniffi", derive(uniffi::Enum))]
#[serde(rename_all = "snake_case")]
pub enum EntryResult {
    /// The entry took effect.
    Applied,
    /// The entry only consumed its nonce.
    Rejected,
}

/// An account as an entry names it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
pub struct AccountLabel {
    /// Index of the account within the group.
    pub id: u32,
    /// The account's key. Absent if the account is archived and this node lacks its record, and for a refund's ticket
    /// while the sale is in a gap of this node's log.
    #[cfg_attr(feature = "openapi", schema(value_type = Option<String>))]
    pub key: Option<PublicKey>,
    /// Display name that the member chose. It may be empty and need not be unique.
    pub name: String,
}

impl AccountLabel {
    /// The `id` of a stall's customer that pays without an account. Its `key` is that of its first ticket or top-up.
    pub const NO_ACCOUNT: u32 = u32::MAX;
}

/// A final entry of the log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
pub struct EntryView {
    /// Zero-based index in the log, the same at every member.
    pub position: u64,
    /// Approximate wall-clock time, for display.
    pub unix_time_ms: u64,
    /// What the entry does.
    pub kind: EntryKind,
    /// The payer, or the subject of any other entry.
    pub account: Option<AccountLabel>,
    /// The payee, or the second account of any other entry.
    pub counterparty: Option<AccountLabel>,
    /// Minor units moved, or requested if the entry was rejected.
    pub amount: Option<u64>,
    /// The payer's text; may be empty.
    pub reference: String,
    /// Of an applied payment to a stall and of its refunds, the last three digits of the payment's position.
    pub order_number: Option<String>,
    /// The position of the payment that this transfer refunds.
    pub refunded_position: Option<u64>,
    /// For an applied payment, the sum of its refunds so far. Absent if the payer's account no longer has that sum.
    pub refunded_amount: Option<u64>,
    /// Present if this is a sale that reached this staff device after its deadline.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub late_sale: Option<crate::LateSaleView>,
    /// The position of the payment request that this entry pays or cancels.
    pub request_position: Option<u64>,
    /// Whether the entry took effect.
    pub result: EntryResult,
    /// Stable code of the reason for a rejection, such as `insufficient_funds`, or for a removal, such as `silent`.
    pub reason: Option<String>,
    /// The client's id, if the entry was submitted through this node.
    pub submission_id: Option<SubmissionId>,
}

/// Consecutive results of a paged read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
pub struct EntryPage {
    /// The entries, in the requested direction.
    pub entries: Vec<EntryView>,
    /// The `cursor` that continues the read. An empty page means that there is no more for now.
    pub next_cursor: u64,
    /// False if the group may have later entries that this node does not know of.
    #[serde(default)]
    pub is_current: bool,
}

/// Selects a page of entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PageQuery {
    /// Ascending reads return positions at or above it, and descending reads positions below it.
    pub cursor: u64,
    /// Largest number of entries to return: 1 to [`PageQuery::MAX_LIMIT`].
    pub limit: usize,
    /// Whether the newest entry comes first.
    pub is_descending: bool,
}

impl PageQuery {
    /// The largest `limit`.
    pub const MAX_LIMIT: usize = 1000;

    /// Fails unless `limit` is in its range.
    pub fn check_limit(&self) -> crate::Result<()> {
        if (1..=Self::MAX_LIMIT).contains(&self.limit) {
            return Ok(());
        }
        Err(crate::Error::for_parameter("limit")(format!("expected 1 to {}, got {}", Self::MAX_LIMIT, self.limit)))
    }
}

/// A commitment to a prefix of the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
pub struct LogHead {
    /// Number of entries in the prefix.
    pub length: u64,
    /// Merkle root of those entries.
    #[cfg_attr(feature = "openapi", schema(value_type = String))]
    pub root: Hash,
}

/// How far a submission has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(feature = "uniffi", derive(uniffi::Enum))]
#[serde(rename_all = "snake_case")]
pub enum SubmissionState {
    /// Stored on this device, and its outcome is unknown. See also [`SubmissionView::is_withdrawn`].
    Pending,
    /// Final, and it took effect.
    Applied,
    /// Final, and it had no effect.
    Rejected,
    /// It has no position and never will, for example because the group was dissolved or the account expelled first.
    Failed,
}

/// A submission and its outcome.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
pub struct SubmissionView {
    /// The client's id.
    pub id: SubmissionId,
    /// What was submitted.
    pub request: Request,
    /// How far it has come.
    pub state: SubmissionState,
    /// Whether the submission is pending, and this device will not execute it. It then holds no value and delays nothing.
    /// It can still become applied if another store of this key was given the same id, and otherwise becomes rejected
    /// with the account's next entry.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_withdrawn: bool,
    /// Position in the log, once final.
    pub position: Option<u64>,
    /// Stable code of the reason for a rejection, failure or withdrawal.
    pub reason: Option<String>,
    /// This device's wall-clock time when the submission failed or was withdrawn. It stays once a `Void` has rejected it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub failed_at_ms: Option<u64>,
    /// The length of this node's log at that time. It orders the failure among the entries, whose times are from other clocks.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub failed_at_log_length: Option<u64>,
    /// For the `reason` `ambiguous_participants`, a text that names the accounts concerned.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub failure_message: Option<String>,
    /// What a pending submission needs before the node can send it to be ordered.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub waiting_for: Option<WaitReason>,
    /// The vendor's stall to which this purchase has moved, unsigned, because the till was silent. `position` is in its log.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[cfg_attr(feature = "openapi", schema(value_type = Option<String>))]
    #[cfg_attr(feature = "uniffi", uniffi(default = None))]
    pub failover_group_id: Option<huddle_types::GroupId>,
}

impl SubmissionView {
    /// Returns whether the node is still working toward a result: the submission is pending and not withdrawn.
    pub fn is_in_progress(&self) -> bool {
        self.state == SubmissionState::Pending && !self.is_withdrawn
    }
}

/// What a pending submission waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(feature = "uniffi", derive(uniffi::Enum))]
#[serde(rename_all = "snake_case")]
pub enum WaitReason {
    /// This account's missed entries, from a member that holds them. They may show that it has executed already.
    OwnHistory,
    /// The state or the revival of an archived account.
    ArchivedAccount,
    /// The payment to refund, with its proof in a checkpoint.
    RefundedPayment,
    /// An earlier submission of this node.
    EarlierRequest,
    /// The group's clock, or entries that the node may lack.
    GroupResponse,
}

impl WaitReason {
    /// Returns the name under which it is serialized.
    pub(crate) fn get_code(self) -> &'static str {
        match self {
            Self::OwnHistory => "own_history",
            Self::ArchivedAccount => "archived_account",
            Self::RefundedPayment => "refunded_payment",
            Self::EarlierRequest => "earlier_request",
            Self::GroupResponse => "group_response",
        }
    }
}

/// The accounts of a group, active or archived.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
pub struct AccountList {
    /// By increasing id.
    pub accounts: Vec<crate::MemberView>,
    /// The ids of the archived accounts that the node has not fetched yet.
    pub missing_ids: Vec<u32>,
}
