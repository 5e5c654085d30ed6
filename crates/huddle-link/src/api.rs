//! The inputs and outputs of a [`Link`](crate::Link).

use std::time::Duration;

use huddle_types::{GroupKey, Instant, Medium, PeerId, PublicKey};
use serde::{Deserialize, Serialize};

use crate::blob::Symbol;

/// The smallest supported [`LinkConfig::max_payload_bytes`].
pub const MIN_PAYLOAD_BYTES: usize = 128;
/// The size limit of a gossip frame.
pub const MAX_GOSSIP_BYTES: usize = 32 * 1024;
/// The size limit of a control message.
pub const MAX_MESSAGE_BYTES: usize = 8 * 1024;

/// The parameters of a [`Link`](crate::Link).
#[derive(Clone)]
pub struct LinkConfig {
    /// The secret from which the encryption keys are derived.
    pub group_key: GroupKey,
    /// This node's address.
    pub member: MemberId,
    /// How datagrams reach other devices.
    pub medium: Medium,
    /// The size of the largest datagram that the transport carries.
    pub max_payload_bytes: usize,
    /// Seeds message ids and timing. It must differ at every start, but encryption does not depend on it.
    pub seed: u64,
}

/// A member's link-layer address: a prefix of its public key. Non-voters have one too.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct MemberId(pub [u8; 4]);

impl From<&PublicKey> for MemberId {
    fn from(key: &PublicKey) -> Self {
        Self(std::array::from_fn(|index| key.0[index]))
    }
}

/// The receivers of a control message.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Recipient {
    /// The members one hop away. Use it to look for a source of a blob.
    Neighbors,
    /// Every member, over as many hops as it takes.
    All,
    /// One member, over as many hops as it takes.
    Member(MemberId),
    /// The neighbors that have just sent a message to `Neighbors` or `All`. On a broadcast medium all neighbors get it.
    Requesters,
    /// The voter that is the fewest hops away on a unicast medium. It is flooded if no neighbor knows a path.
    NearestVoter,
}

impl Recipient {
    /// Returns whether the message asks whoever hears it for a reply.
    pub(crate) fn is_request(self) -> bool {
        matches!(self, Self::Neighbors | Self::All)
    }
}

/// Where a control message came from.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Sender {
    /// The address that the origin claims. Reply to it with [`Recipient::Member`].
    pub member: MemberId,
    /// The last hop. A member cannot choose it, so key limits and blame by it.
    pub peer: PeerId,
}

/// How much airtime a blob transfer may use.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Priority {
    /// What is left below the channel's target utilization: a few kB/s at most while the group is busy.
    Spare,
    /// All that gossip leaves of the channel.
    Urgent,
}

/// What a datagram is for. The scheduler guarantees each class a share of the group's airtime.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum TrafficClass {
    /// A voter's turn. Turns go first, and their period keeps them to their share.
    Turn,
    /// Requests for recent events, and their answers.
    Repair,
    /// Control messages.
    Message,
    /// Checkpoints and journals for members that are behind.
    Sync,
    /// Answers to a requester that has used up its own share.
    Excess,
    /// Old records.
    Backfill,
}

impl TrafficClass {
    pub(crate) const COUNT: usize = Self::Backfill as usize + 1;
}

impl From<Priority> for TrafficClass {
    fn from(priority: Priority) -> Self {
        match priority {
            Priority::Spare => Self::Backfill,
            Priority::Urgent => Self::Sync,
        }
    }
}

/// What the neighbors have confirmed of this node's turns. Each time is when a turn's event was published.
#[derive(Debug, Clone, Copy, Default)]
pub struct TurnAcknowledgements {
    /// The last event that a verified event cites. Unlike other acknowledgements, a citation cannot be forged.
    pub last_cited_at: Instant,
    /// The first event after the last acknowledged one.
    pub first_unacknowledged_at: Option<Instant>,
    /// How long an acknowledgement takes at most if its turn does not wait in the transport.
    pub timeout: Duration,
}

/// The fractions of the latest turns that were lost.
#[derive(Debug, Clone, Copy, Default)]
pub struct TurnLoss {
    /// At the median voter.
    pub median_fraction: f64,
    /// At every receiver.
    pub collided_fraction: f64,
    /// Whether turns follow each other closely, and regularly collide.
    pub is_contended: bool,
}

/// An output of [`Link::poll_event`](crate::Link::poll_event).
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum LinkEvent {
    /// A neighbor's gossip frame.
    Gossip {
        /// The neighbor.
        peer: PeerId,
        /// The plaintext.
        frame: Vec<u8>,
    },
    /// A control message for this node.
    Message {
        /// Its origin.
        sender: Sender,
        /// The plaintext.
        payload: Vec<u8>,
    },
    /// A frame between a customer and this stall. Anyone with the stall's code can send one.
    Customer {
        /// The neighbor that sent it.
        peer: PeerId,
        /// The plaintext.
        frame: Vec<u8>,
    },
    /// A neighbor's symbol of a blob.
    Symbol {
        /// The neighbor.
        peer: PeerId,
        /// The symbol.
        symbol: Symbol,
    },
}

/// An argument is beyond a limit.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum LinkError {
    /// The transport's datagrams are too small.
    #[error("max_payload_bytes is {0}, but must be at least {MIN_PAYLOAD_BYTES}")]
    PayloadLimitTooSmall(usize),
    /// A frame or message is too large.
    #[error("length is {length} bytes, but must be at most {limit}")]
    TooLarge {
        /// Its length.
        length: usize,
        /// The limit for its kind.
        limit: usize,
    },
}

/// Counts of dropped input, by cause.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DropCounts {
    /// Datagrams of another wire version.
    pub unknown_version: u64,
    /// Datagrams that the group key does not authenticate: another group's, or corrupted ones.
    pub wrong_key: u64,
    /// Datagrams that are truncated, or authentic but invalid.
    pub malformed: u64,
}

/// Bytes by [`TrafficClass`], and those of a stall's frames to its customers.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each field is named after its class")]
pub struct ClassBytes {
    pub turn: u64,
    pub repair: u64,
    pub message: u64,
    pub sync: u64,
    pub excess: u64,
    pub backfill: u64,
    pub customer: u64,
}

impl ClassBytes {
    pub(crate) fn add_bytes(&mut self, class: TrafficClass, byte_count: usize) {
        *match class {
            TrafficClass::Turn => &mut self.turn,
            TrafficClass::Repair => &mut self.repair,
            TrafficClass::Message => &mut self.message,
            TrafficClass::Sync => &mut self.sync,
            TrafficClass::Excess => &mut self.excess,
            TrafficClass::Backfill => &mut self.backfill,
        } += byte_count as u64;
    }
}

/// Cumulative counters of a link.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkStatistics {
    /// Datagrams passed to the transport.
    pub sent_count: u64,
    /// Their total length.
    pub sent_bytes: u64,
    /// The same by purpose.
    pub sent_class_bytes: ClassBytes,
    /// The part of `sent_bytes` that carried urgent blobs.
    pub sent_urgent_bytes: u64,
    /// Authentic datagrams received.
    pub received_count: u64,
    /// Their total length.
    pub received_bytes: u64,
    /// Outgoing messages that were replaced or timed out while they waited for a grant.
    pub unsent_message_count: u64,
    /// Input that was dropped.
    pub drops: DropCounts,
}
