//! The control messages that engines exchange over the link layer.

use huddle_types::{Certificate, Epoch, Item, VoterId};
use serde::{Deserialize, Serialize};

pub use crate::signer::negotiation::{Agreement, Announcement};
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
