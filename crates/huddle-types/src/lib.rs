//! The data types that every Huddle crate shares, and their canonical encoding.

#[macro_use]
mod byte_array;

pub mod codec;
mod crypto;
mod event;
mod payload;
mod roster;
mod time;
mod transport;

pub use crypto::{DirectVerifier, GroupId, GroupKey, Hash, PublicKey, SecretKey, Signature, Verifier};
pub use event::{Event, EventBody, EventHeader, EventId, EventRef, ForkProof, InvalidEvent, SignedHeader};
pub use payload::*;
pub use roster::{AccountId, Epoch, Frontier, MAX_VOTERS, OrderingState, Roster, Sequence, Voter, VoterId, get_quorum};
pub use time::{Instant, TimestampMs};
pub use transport::{ChannelEstimate, Destination, Medium, PeerId, Transmit};
