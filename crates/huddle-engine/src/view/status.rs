//! The state of the node, the group and its members.

use std::collections::BTreeMap;

use huddle_types::{GroupId, PublicKey};
use serde::{Deserialize, Serialize};

use crate::{GroupSettings, LogHead, StallView};

/// What this node is doing in the group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(feature = "uniffi", derive(uniffi::Enum))]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// Its `Join` entry is not final yet.
    Joining,
    /// It has restarted, woken or fallen behind, and reports nothing as current; or see [`Status::is_restoring_log`].
    CatchingUp,
    /// It is current, can pay, and waits for admission to the roster.
    Resuming,
    /// It is current and in the roster.
    Voting,
    /// It is current and can pay, and asks for no vote: a customer, or one of fewer than four staff devices of a vendor.
    Following,
    /// It has given notice of sleep and waits for its suspension.
    Suspending,
    /// It sends nothing until it is woken. The host may stop the process.
    Asleep,
    /// It has asked to leave and still serves the group.
    Leaving,
    /// Its account is closed. The host may stop the process.
    Left,
    /// Its key was expelled for signing a fork.
    Expelled,
    /// The group's order has ended.
    Dissolved,
    /// It has stopped taking part; [`Status::fault`] says why.
    Halted,
    /// A release before 0.5 founded the group. The node answers queries from its store, and never sends or is current.
    Archived,
    /// It was asked to leave before it had heard the group, so it has withdrawn its join and sends nothing. If the key has
    /// an account from another device, that account is unchanged. The host may stop the process.
    JoinWithdrawn,
}

/// A client's request to change its membership.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(feature = "uniffi", derive(uniffi::Enum))]
#[serde(rename_all = "snake_case")]
pub enum MembershipRequest {
    /// Opens the account.
    Join,
    /// Closes the account.
    Leave,
}

/// The [`Fault::code`] of a failed commit.
pub(crate) const STORAGE_FAULT_CODE: &str = "storage_failed";

/// Why a node has halted a group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
pub struct Fault {
    /// `join_rejected`, `storage_failed`, `conflicting_certificates`, `state_mismatch` or `device_retired`.
    pub code: String,
    /// The cause, for people.
    pub message: String,
}

/// What a lost or restored store is waiting for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
pub struct StoreNotice {
    /// `store_unverified` until a quorum has vouched for the store, `renewal_needs_all_voters` if the quorum needs the
    /// store's voter, or `too_few_intact_voters` if no recovery is safe. `store_replaced` if another device of this
    /// member votes, and `device_unconfirmed` while a recovery waits for this device's user to confirm it.
    pub code: String,
    /// The cause and the remedy, for people.
    pub message: String,
}

/// A summary of this node and its group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
pub struct Status {
    /// The group's id.
    #[cfg_attr(feature = "openapi", schema(value_type = String))]
    pub group_id: GroupId,
    /// This node's key.
    #[cfg_attr(feature = "openapi", schema(value_type = String))]
    pub key: PublicKey,
    /// The genesis settings.
    pub settings: GroupSettings,
    /// Present if the group's issuer is not its founder.
    pub stall: Option<StallView>,
    /// What this node is doing.
    pub phase: Phase,
    /// Whether this node joined, or is joining, with a ticket that gives it no vote.
    pub is_customer: bool,
    /// Whether it is a customer that holds no ledger of the stall. It knows only its own purchases, and `log_head.length`
    /// follows the last of those.
    #[serde(default)]
    pub is_visit: bool,
    /// Set when `phase` is `halted`.
    pub fault: Option<Fault>,
    /// Whether the node has caught up. While false, queries answer from a correct but possibly old prefix.
    pub is_current: bool,
    /// Number of roster changes so far.
    pub epoch: u64,
    /// Number of blocks ordered so far.
    pub height: u64,
    /// The final, synced prefix of the log.
    pub log_head: LogHead,
    /// Number of entries in that prefix that this node has yet to backfill.
    pub missing_entry_count: u64,
    /// Whether the group counts on this device for a copy of the log that it is still fetching, in any phase. Restore or
    /// replace no other device meanwhile.
    #[serde(default)]
    pub is_restoring_log: bool,
    /// Whether this device no longer takes part, and a member may lack entries that only it holds.
    #[serde(default)]
    pub has_unconfirmed_copy: bool,
    /// Whether this device is a stall's only member. If it is lost, the stall is paid only for its last collected statement
    /// and the receipts that customers hand in. Invite a second staff device to keep a copy.
    #[serde(default)]
    pub holds_only_copy: bool,
    /// Present while the node lacks entries that this account may have submitted. None of them has an id that starts with
    /// this text, so a request with such an id does not wait for them, unless it needs a ticket, or is
    /// a purchase or the refund of a payment that may be among them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub new_id_prefix: Option<String>,
    /// Keys of the roster.
    #[cfg_attr(feature = "openapi", schema(value_type = Vec<String>))]
    pub voters: Vec<PublicKey>,
    /// Size of the roster.
    pub voter_count: u32,
    /// Number of voters that ordering requires.
    pub quorum: u32,
    /// Number of dishonest voters that the roster tolerates.
    pub tolerated_fault_count: u32,
    /// How many more voters must come into range before anything becomes final; 0 with a quorum.
    pub needed_voter_count: u32,
    /// Voters that this node has not heard from recently, or that create no events during a stall.
    pub missing_voters: Vec<crate::AccountLabel>,
    /// Present while a lost or restored store, of this device or of other voters, keeps a voter from signing.
    pub store_notice: Option<StoreNotice>,
    /// Whether the device has no network, so that it can reach no other device. The node sets it, not the engine.
    #[serde(default)]
    pub is_offline: bool,
    /// A request that was pending in a restored backup or on a replaced device, and that the account does not reflect.
    /// The node has withdrawn it, because a later store may have completed and reversed it. The next join or leave clears it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub withdrawn_request: Option<MembershipRequest>,
    /// Why the group has refused the last join of an account that it knows, as an error code such as `invite_used`. The
    /// account stays closed, or a customer's. The next join or leave clears it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub join_refusal: Option<String>,
    /// Present if the group continues another.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub continuation: Option<crate::ContinuationView>,
    /// Number of this node's submissions that are pending and not withdrawn.
    pub pending_count: u32,
}

impl Status {
    /// Returns whether the node is a current member that can pay, although it may still be restoring the log.
    pub fn is_participating(&self) -> bool {
        matches!(self.phase, Phase::Following | Phase::Resuming | Phase::Voting)
            || self.phase == Phase::CatchingUp && self.is_current && self.voters.contains(&self.key)
    }
}

/// This account's money, in minor units.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
pub struct Balance {
    /// The balance after all final entries.
    #[serde(rename = "final")]
    pub final_balance: i64,
    /// Sum of this node's pending transfers.
    pub pending_outgoing: u64,
    /// The final balance plus the credit limit, minus `pending_outgoing`; at least 0.
    pub spendable: u64,
    /// False if later final entries may exist: while the node is catching up, and once it has left a group that goes on.
    pub is_current: bool,
    /// Whether a node that has left is fetching later entries after a wake.
    #[serde(default)]
    pub is_refreshing: bool,
}

/// An account's standing in the group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(feature = "uniffi", derive(uniffi::Enum))]
#[serde(rename_all = "snake_case")]
pub enum MemberState {
    /// In the roster.
    Voter,
    /// Outside the roster: new, asleep or out of range. It can pay and be paid.
    Suspended,
    /// Joined with a ticket. It can pay and be paid, and has no vote.
    Customer,
    /// Closed by its owner.
    Left,
    /// Removed for signing a fork.
    Expelled,
}

/// One account of the group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
pub struct MemberView {
    /// Index of the account within the group.
    pub id: u32,
    /// The account's key.
    #[cfg_attr(feature = "openapi", schema(value_type = String))]
    pub key: PublicKey,
    /// Display name that the member chose. It may be empty and need not be unique.
    pub name: String,
    /// The account's standing.
    pub state: MemberState,
    /// Whether the account may issue invites.
    pub is_host: bool,
    /// Whether the account's vote to dissolve the group counts, which it does only while the account is in the roster.
    pub has_dissolve_vote: bool,
    /// Whether the account has given notice of sleep and is still in the roster, as `min_voters` can require.
    #[serde(default)]
    pub is_asleep: bool,
    /// Final balance in minor units.
    pub balance: i64,
}

/// A newcomer whose join is not final at this node, and may still be rejected.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
pub struct PendingJoin {
    /// The newcomer's key.
    #[cfg_attr(feature = "openapi", schema(value_type = String))]
    pub key: PublicKey,
    /// The display name that it chose.
    pub name: String,
}

/// Evidence that a key signed two conflicting events.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
pub struct ForkProofView {
    /// The accused key.
    #[cfg_attr(feature = "openapi", schema(value_type = String))]
    pub accused: PublicKey,
    /// Display name of the accused account.
    pub name: String,
    /// Whether the group has ordered the expulsion.
    pub is_expelled: bool,
    /// The proof, which verifies from its own content.
    #[cfg_attr(feature = "openapi", schema(value_type = Object))]
    pub proof: huddle_types::ForkProof,
}

/// Diagnostic values by `snake_case` name.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
pub struct Metrics {
    /// Totals since the engine started, such as dropped datagrams.
    pub counters: BTreeMap<String, u64>,
    /// Present sizes, such as the number of live events.
    pub gauges: BTreeMap<String, u64>,
}

/// One event of the gossip DAG, for display.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct EventView {
    /// The creator's voter id.
    pub voter: u32,
    /// The creator's display name; empty once its voter id is retired.
    pub name: String,
    /// The event's number among its creator's events.
    pub sequence: u32,
    /// The voter id and sequence of each parent.
    pub parents: Vec<[u32; 2]>,
    /// Number of entries that the event holds.
    pub entry_count: u32,
    /// Whether the event has a final position.
    pub is_ordered: bool,
}
