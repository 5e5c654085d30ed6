//! The bodies and query strings that only HTTP uses.

use huddle_engine::{EntryView, Status};
use huddle_types::{GroupId, PublicKey};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

/// The body of every response with a status of 400 or above.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ErrorBody {
    /// Why the request was refused.
    pub error: ErrorDetail,
}

/// Why a request was refused.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, thiserror::Error)]
#[error("{message}")]
pub struct ErrorDetail {
    /// Machine-readable cause, stable between releases.
    pub code: String,
    /// The cause, for people.
    pub message: String,
    /// Whether the same request may succeed later.
    pub retryable: bool,
}

/// The identity of a node.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct NodeInfo {
    /// The key of the node's account in every group.
    #[schema(value_type = String)]
    pub key: PublicKey,
    /// The release of Huddle that it runs.
    pub version: String,
}

/// A correction of the wall clock that a node writes into its events.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ClockOffset {
    /// Added to the system clock until the node restarts.
    pub offset_ms: i64,
}

/// Every group that a node stores.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct GroupList {
    /// The groups that are running, including those that the node has left.
    pub groups: Vec<Status>,
    /// The groups whose store could not be opened.
    pub unavailable: Vec<UnavailableGroup>,
    /// The groups in which another device of this key may have used submission ids that this one has yet to fetch.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[schema(value_type = Vec<String>)]
    pub unsynced: Vec<GroupId>,
}

/// Selects the groups to list.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct GroupQuery {
    /// Leave out the stalls that the device has only visited, of which there can be thousands.
    pub omit_visits: bool,
}

/// A group whose store could not be opened.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct UnavailableGroup {
    /// The group's id.
    #[schema(value_type = String)]
    pub group_id: GroupId,
    /// The cause, for people.
    pub message: String,
}

/// Parameters for joining a group.
#[derive(Clone, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct JoinRequest {
    /// The text of an invite.
    pub invite: String,
    /// Display name of the new account.
    #[serde(default)]
    pub name: String,
}

/// A new invite.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
pub struct InviteView {
    /// The text to pass to the newcomer. It holds the group's encryption key.
    pub invite: String,
}

/// Which final entries to read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Scope {
    /// The entries that involve the node's account.
    #[default]
    Own,
    /// The group's whole log.
    All,
}

/// The direction of a paged read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Order {
    /// Oldest first.
    #[default]
    Ascending,
    /// Newest first.
    Descending,
}

/// Selects a page of final entries.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct EntryQuery {
    /// Defaults to `own`.
    #[param(inline)]
    pub scope: Scope,
    /// Defaults to `ascending`.
    #[param(inline)]
    pub order: Order,
    /// Ascending reads return positions at or above it, and descending reads positions below it. Defaults to the end
    /// at which the read starts.
    pub cursor: Option<u64>,
    /// Largest number of entries to return, from 1 to 1000. Defaults to 100.
    pub limit: Option<usize>,
}

/// Selects what a stream sends.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct StreamQuery {
    /// Defaults to `own`.
    #[param(inline)]
    pub scope: Scope,
    /// Lowest position to send. To resume, pass the last position received plus 1. Defaults to 0.
    pub cursor: u64,
}

/// How long a response may wait for a submission's outcome.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct WaitQuery {
    /// From 0, the default, to 20000.
    pub wait_ms: u64,
}

impl WaitQuery {
    /// The largest `wait_ms`.
    pub const MAX_WAIT_MS: u64 = 20_000;
}

/// How recent a balance or a list of accounts must be.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct AccountsQuery {
    /// Wait for every entry that is final at any member, or fail with `not_caught_up` after 3 s. It wakes an idle group.
    pub barrier: bool,
    /// Extends the timeout of `barrier` to this many milliseconds, at most 20000.
    pub wait_ms: Option<u64>,
}

/// Selects a prefix of the log.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct HeadQuery {
    /// Number of entries in the prefix. Defaults to the whole log.
    pub length: Option<u64>,
}

/// One line of a stream.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Update {
    /// The next final entry.
    Entry(Box<EntryView>),
    /// Sent first, and after a change of phase, roster or quorum.
    Status(Box<Status>),
    /// The last line of a stream that failed.
    Error(ErrorDetail),
}

/// Confirms the deletion of a group.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct DeletionQuery {
    /// Whether the device's history, receipts and statement may be lost. Only a cancelled join is deleted without it.
    pub discard_records: bool,
    /// Whether entries that no other member has confirmed may be lost too. It implies `discard_records`.
    pub discard_last_copy: bool,
}
