//! The control messages that engines exchange over the link layer.

mod replication;

use std::collections::BTreeSet;

use huddle_ledger::merkle::Subtrees;
use huddle_types::{
    AccountId, Certificate, Epoch, EventId, Height, Item, Position, PublicKey, Signature, SignedHeader, VoterId,
};
use serde::{Deserialize, Serialize};

pub use self::replication::{
    ChainMissing, Confirmation, GapQuery, GapReply, HandoverQuery, ReplicationMessage, Salt, Signed, SignedContent,
};
pub use crate::block_list_sync::BlockListMessage;
pub use crate::pending_pool::PendingMessage;
pub use crate::signer::Claim;
pub use crate::signer::negotiation::{Agreement, Announcement, Ballot, Stage, UserConfirmation, VoterState};
pub use crate::stall_clock::{ClockQuery, ClockReply};

/// The payload of a link message. The order of the variants is part of the wire format.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message {
    /// Part of catch-up or backfill.
    CatchUp(Box<huddle_catchup::Message>),
    /// Asks the voters to put items into one event.
    Carry(CarryRequest),
    /// Part of a renewal of all voter ids.
    Renewal(Box<Announcement>),
    /// Asks this silent voter for a [`Message::Pong`].
    Ping(VoterId),
    /// Shows that the sender is present.
    Pong,
    /// Asks the voters for the group's clock, before a purchase.
    ClockQuery(ClockQuery),
    /// Answers a [`Message::ClockQuery`].
    ClockReply(ClockReply),
    /// Part of the search for a conflicting branch of the group.
    Branch(BranchMessage),
    /// Part of the exchange about who holds which part of the log.
    Replication(ReplicationMessage),
    /// The sender lacks the certificate chain from genesis.
    ChainMissing(Box<Signed<ChainMissing>>),
    /// The only voter has lost its store, and signs that.
    LostStore(Signature),
    /// What the sender holds, where no voter gossips.
    Beacon(Beacon),
    /// A [`Message::Carry`] that also asks for what the sender's next entries need.
    CarryWithPrerequisites(CarryRequest, Box<PrerequisiteRequest>),
    /// Asks the voters for a [`Message::Attestation`], because the sender has no open account to order an entry with.
    AttestationQuery {
        /// A random value that excludes replays.
        salt: [u8; 8],
        /// The voters that need not reply again.
        replied_voters: Vec<VoterId>,
    },
    /// Answers a [`Message::AttestationQuery`].
    Attestation {
        /// The voter's key.
        key: PublicKey,
        /// The number of its final records.
        log_length: u64,
        /// Its signature over the group id, the query's salt and `log_length`.
        signature: Signature,
    },
    /// Part of the exchange of signed entries while the group has no quorum.
    Pending(PendingMessage),
    /// Part of the exchange of the issuer's block list among a stall's staff.
    BlockList(BlockListMessage),
}

/// How far a node's ledger is. A greater value is further ahead.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Beacon {
    /// It has no closing certificate.
    Open {
        /// The number of its final records.
        log_length: u64,
    },
    /// It has the closing certificate.
    Closed,
}

/// An epoch, and a short hash of its roster.
pub type RosterTag = (Epoch, [u8; 4]);

/// An event's id, and a short salted hash of its header.
pub type EventTag = (EventId, [u8; 4]);

/// What the holders of two branches of a group, or of a voter's chain, tell each other.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum BranchMessage {
    /// Some of the sender's rosters, newest first.
    Rosters(Vec<RosterTag>),
    /// The last epoch with a common roster, and a later certificate that this roster endorses.
    Successor(Epoch, Box<Certificate>),
    /// Events that the sender has verified, and that the receivers may not have.
    Events {
        /// The salt of `tags`.
        salt: [u8; 8],
        /// The last events of some voters.
        tags: Vec<EventTag>,
        /// Whether it answers the tags of later events, which the sender lacks.
        is_answer: bool,
    },
    /// The headers that conflict with a [`BranchMessage::Events`].
    Headers(Vec<SignedHeader>),
    /// A log length, and subtrees with a boundary there that cover the log of the preceding [`BranchMessage::Successor`].
    LogPrefix(u64, Subtrees),
}

/// What a node cannot put into an event of its own.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CarryRequest {
    /// The first carrier's index in the roster, modulo its size. `None` if the recipient is the only carrier.
    pub carrier_index: Option<u8>,
    /// A proof, and the sender's pending entries. Each is optional.
    pub items: Vec<Item>,
}

impl CarryRequest {
    /// A voter ignores the items beyond this count.
    pub const MAX_ITEMS: usize = 3;
}

/// What the group must order before a node can sign some of its requests.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Prerequisites {
    /// The archived accounts to revive.
    pub accounts: BTreeSet<AccountId>,
    /// The position of a payment to refund that no checkpoint covers yet.
    pub uncovered_position: Option<Position>,
}

/// [`Prerequisites`] under the signature of an account. Once they are ordered, a replay has no effect.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PrerequisiteRequest {
    /// The account's key.
    pub key: PublicKey,
    /// The height of the sender's ledger. An account that was active since then is not revived.
    pub height: Height,
    /// The signed content, with `height` and the group id.
    pub prerequisites: Prerequisites,
    /// The signature by `key`.
    pub signature: Signature,
}
