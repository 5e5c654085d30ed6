//! What catch-up borrows from its caller, and what it returns.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use huddle_ledger::Ledger;
use huddle_link::{Link, MemberId, Recipient};
use huddle_store::{CertifiedState, Store};
use huddle_types::{
    ArchivedAccount, Certificate, CertificateConflict, Checkpoint, Epoch, Genesis, GroupId, Instant, Medium, Position,
    PublicKey, SecretKey, TimestampMs, Verifier,
};
use rand::rngs::ChaCha8Rng;
use serde::{Deserialize, Serialize};

use crate::Message;
use crate::journal::JournalIndex;
use crate::round_trip::RoundTripMeter;
use crate::wire::Signatures;

/// The parts of a node that one call of [`CatchUp`](crate::CatchUp) uses.
pub struct Context<'a> {
    /// The time of the call.
    pub now: Instant,
    /// About the time from a message until its reply. Every timeout is a multiple of it.
    pub round_trip: Duration,
    /// Whether the node waits for a block that is overdue.
    pub is_stalled: bool,
    /// Whether it has just been absent, or its neighbors' frames suggest that they order without it.
    pub is_behind: bool,
    /// Whether the node fetches other members' records too. A customer needs only its own.
    pub keeps_whole_log: bool,
    /// Whether it fetches them without `keeps_whole_log`, for a member that has no holder in range.
    pub is_backfill_proxy: bool,
    /// Whether its user waits for backfill, which then goes before that of other members.
    pub is_restoring_log: bool,
    /// Sends the symbols.
    pub link: &'a mut Link,
    /// Answers requests and receives fetched records. Catch-up never commits it.
    pub store: &'a mut Store,
    /// `None` for a newcomer until its first [`Output::Restored`].
    pub ledger: Option<&'a Ledger>,
    /// Returns the unverified signatures of a checkpoint that the node overheard in the voters' events.
    pub find_overheard_signatures: &'a dyn Fn(&Checkpoint) -> Signatures,
}

/// The parts of a group's history that a member holds.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inventory {
    /// Ranges of the log, in increasing order.
    pub ranges: Vec<Range<Position>>,
    /// The certificates and roster changes lead from genesis to this epoch.
    pub linked_epoch: Epoch,
}

/// An output of [`CatchUp::poll_output`](crate::CatchUp::poll_output).
pub enum Output {
    /// Send this control message. Use [`Link::send_sync_message`] if it [`Message::is_part_of_transfer`].
    Message(Recipient, Box<Message>),
    /// A new checkpoint is cheaper for a neighbor than the journal. Put `Item::RequestCheckpoint` into the next event.
    CheckpointNeeded,
    /// A verified checkpoint above the own ledger. Pass the first two to [`Store::install_checkpoint`] before executing
    /// anything else, and continue with this ledger. The third is the verified chain that ends with its certificate.
    Restored(Box<Ledger>, Box<CertifiedState>, Vec<Certificate>),
    /// The ledger has reached the height that a neighbor claimed after the sync began. Nothing authenticates the claim.
    Close {
        /// The length of the own log.
        log_length: u64,
    },
    /// An answer to a query arrived. Commit the store, which may hold new records, certificates or proofs.
    Fetched,
    /// The result of [`CatchUp::request_revival_proof`](crate::CatchUp::request_revival_proof). The store holds it too.
    RevivalProof(Box<ArchivedAccount>),
    /// A trusted roster certified a checkpoint that conflicts with the stored one. The group must halt.
    Conflict(Box<CertificateConflict>),
}

/// Cumulative counters of catch-up.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CatchUpStatistics {
    /// Checkpoints that this node verified and restored.
    pub restored_count: u64,
    /// Events that it received in segments and verified.
    pub synced_event_count: u64,
    /// Blobs and pieces that failed verification.
    pub rejected_count: u64,
    /// Requests for which it had data.
    pub served_request_count: u64,
    /// Requests that it sent.
    pub request_count: u64,
    /// Those of them that were strict.
    pub strict_request_count: u64,
    /// Backfill queries that no member answered.
    pub failed_backfill_count: u64,
}

/// The state that all parts of catch-up share.
pub(crate) struct Shared {
    pub genesis: Genesis,
    pub group: GroupId,
    pub secret_key: SecretKey,
    pub key: PublicKey,
    pub verifier: Arc<dyn Verifier>,
    pub medium: Medium,
    /// The wall clock at the origin of the monotonic one.
    pub origin_time_ms: TimestampMs,
    pub journal: JournalIndex,
    /// When each of the latest senders of catch-up messages was heard, and whether it asked to sync.
    pub neighbors: BTreeMap<MemberId, (Instant, bool)>,
    /// Whether a piece was wrong, or two members claimed rank 0 for one request, since the last sync ended.
    pub has_forger: bool,
    pub round_trip: RoundTripMeter,
    pub rng: ChaCha8Rng,
    pub outputs: VecDeque<Output>,
    pub statistics: CatchUpStatistics,
}

/// A neighbor counts as syncing for this long after its request.
pub(crate) const SYNCING_NEIGHBOR_TIMEOUT: Duration = Duration::from_secs(4);
const MAX_NEIGHBOR_COUNT: usize = 64;

impl Shared {
    /// Sends `message` to all neighbors, or only to `member` where each receiver costs a copy.
    pub fn send_message(&mut self, member: Option<MemberId>, message: Message) {
        tracing::trace!(content = ?message, "sending a catch-up message");
        let recipient = member.filter(|_| !self.is_broadcast()).map_or(Recipient::Neighbors, Recipient::Member);
        self.outputs.push_back(Output::Message(recipient, Box::new(message)));
    }

    pub fn is_broadcast(&self) -> bool {
        self.medium == Medium::Broadcast
    }

    pub fn record_neighbor(&mut self, now: Instant, member: MemberId, is_syncing: bool) {
        self.neighbors.insert(member, (now, is_syncing));
        if self.neighbors.len() > MAX_NEIGHBOR_COUNT
            && let Some((&oldest, _)) = self.neighbors.iter().min_by_key(|(_, (time, _))| *time)
        {
            self.neighbors.remove(&oldest);
        }
    }

    pub fn count_syncing_neighbors(&self, now: Instant) -> usize {
        self.neighbors
            .values()
            .filter(|&&(time, is_syncing)| is_syncing && now - time < SYNCING_NEIGHBOR_TIMEOUT)
            .count()
    }
}
