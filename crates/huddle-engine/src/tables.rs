//! What the engine keeps in the store.

use std::ops::Range;

use huddle_store::Table;
use huddle_types::{
    CertificateConflict, EventRef, ForkProof, GroupKey, Join, KeySeed, Position, PublicKey, RosterPin, VoterId,
};
use serde::{Deserialize, Serialize};

use crate::Request;
use crate::signer::Signer;

pub(crate) const LOCAL_STATE: Table<(), LocalState> = Table::new("engine.local_state");
pub(crate) const SIGNER: Table<(), Signer> = Table::new("engine.signer");
/// By submission id. A final submission's position has the id as its label in the store.
pub(crate) const OUTCOMES: Table<String, Outcome> = Table::new("engine.outcomes");
/// The positions of this account's entries whose submissions were lost with a store, by [`huddle_types::EntryTag`].
pub(crate) const UNCLAIMED_ENTRIES: Table<[u8; 6], Position> = Table::new("engine.unclaimed_entries");
/// By submission id, the [`crate::SubmissionView::failure_message`] of a failure before version 5 that has one.
pub(crate) const FAILURE_MESSAGES: Table<String, String> = Table::new("engine.failure_messages");
/// By accused key.
pub(crate) const FORK_PROOFS: Table<PublicKey, ForkProof> = Table::new("engine.fork_proofs");
pub(crate) const CERTIFICATE_CONFLICT: Table<(), CertificateConflict> = Table::new("engine.certificate_conflict");
/// Present on the devices of a vendor's staff.
pub(crate) const VENDOR_SEED: Table<(), KeySeed> = Table::new("engine.vendor_seed");

/// This node's relation to the group, as far as the ledger does not record it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LocalState {
    pub group_key: GroupKey,
    /// Where trust starts until the node holds a checkpoint.
    pub pin: RosterPin,
    /// Present until the account is open.
    pub join: Option<Join>,
    pub is_leaving: bool,
    /// The lowest usable voter id of a store that has no [`SIGNER`] row yet. `None` for a joiner.
    pub min_voter_id: Option<VoterId>,
    /// The last event that this node signed, as of the latest certified checkpoint. The journal holds the later ones.
    pub last_event: Option<EventRef>,
    /// The parts of the log that catch-up skipped and whose own entries are not processed yet.
    pub missed_ranges: Vec<Range<Position>>,
    /// Below this position, `missed_ranges` may hold entries of this account that this store did not assign.
    pub unknown_entries_end: Position,
}

/// How a submission ended.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Outcome {
    /// Not stored for a [`Request::Transfer`] that its log record restates.
    Final {
        request: Request,
    },
    /// Written by version 2.
    Failed {
        request: Request,
        reason: String,
    },
    /// Written up to release 0.3.0.
    FailedAt {
        request: Request,
        reason: String,
        unix_time_ms: u64,
    },
    FailedAtLength {
        request: Request,
        reason: String,
        unix_time_ms: u64,
        log_length: u64,
    },
    /// Final by a `Void`, after this store withdrew it at that time and log length.
    Voided {
        request: Request,
        unix_time_ms: u64,
        log_length: u64,
    },
}
