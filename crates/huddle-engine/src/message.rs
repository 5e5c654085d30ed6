//! The control messages that engines exchange over the link layer.

use huddle_types::{ArchivedAccount, SignedEntries, VoterId};
use serde::{Deserialize, Serialize};

/// The payload of a link message. The order of the variants is part of the wire format.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message {
    /// Part of catch-up or backfill.
    CatchUp(Box<huddle_catchup::Message>),
    /// Asks one voter to put items into its next event.
    Carry(CarryRequest),
    /// Has no effect.
    Challenge(()),
    /// Asks this silent voter for a [`Message::Pong`].
    Ping(VoterId),
    /// Shows that the sender is present.
    Pong,
}

/// What a node cannot put into an event of its own.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CarryRequest {
    /// An archived account to revive first.
    pub revival: Option<Box<ArchivedAccount>>,
    /// The sender's pending entries.
    pub entries: Option<Box<SignedEntries>>,
}
