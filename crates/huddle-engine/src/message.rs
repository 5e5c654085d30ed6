//! The control messages that engines exchange over the link layer.

use huddle_types::{Certificate, Epoch, EventId, Item, PublicKey, Signature, VoterId};
use serde::{Deserialize, Serialize};

pub use crate::signer::negotiation::{Agreement, Announcement, Ballot, Stage, VoterState};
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
    /// What a leaver holds, and no other member has confirmed yet.
    HandoverQuery(huddle_catchup::Inventory),
    /// The parts of a [`Message::HandoverQuery`] that the sender holds durably.
    HandoverReply(huddle_catchup::Inventory),
    /// The sender lacks the certificate chain from genesis.
    ChainMissing {
        /// Whether it asks the voters that lack the chain too to say so.
        is_waiting: bool,
    },
    /// Part of the check of stores of format version 2, with the sender's signature.
    StoreReport(Box<StoreReport>, Signature),
    /// What the sender holds, where no voter gossips.
    Beacon(Beacon),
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

/// What a voter asks and answers about stores that may be backups.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoreReport {
    /// The sender.
    pub key: PublicKey,
    /// The last own event in its store and a random salt, if it asks for approvals.
    pub request: Option<(EventId, [u8; 8])>,
    /// The hashes of the requests for which it knows of no later event.
    pub approved_requests: Vec<[u8; 8]>,
    /// False if its own store is known to be lost or restored.
    pub has_store: bool,
}

/// An epoch, and a short hash of its roster.
pub type RosterTag = (Epoch, [u8; 4]);

/// What two branches of a group tell each other.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum BranchMessage {
    /// The sender's latest rosters, newest first.
    Rosters(Vec<RosterTag>),
    /// The last epoch with a common roster, and a later certificate that this roster endorses.
    Successor(Epoch, Box<Certificate>),
}

/// What a node cannot put into an event of its own.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CarryRequest {
    /// The first carrier's index in the roster, modulo its size. `None` if the recipient is the only carrier.
    pub carrier_index: Option<u8>,
    /// An archived account to revive, a proof, and the sender's pending entries. Each is optional.
    pub items: Vec<Item>,
}

impl CarryRequest {
    /// A voter ignores the items beyond this count.
    pub const MAX_ITEMS: usize = 3;
}
