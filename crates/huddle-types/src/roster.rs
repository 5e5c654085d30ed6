//! Who votes, and how far each voter's events are ordered.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{PublicKey, TimestampMs};

/// The largest roster. A set of voters fits in a `u128`.
pub const MAX_VOTERS: usize = 128;

/// The number of an event among its voter's events. The first event has sequence 1.
pub type Sequence = u32;

/// The number of roster changes since genesis.
pub type Epoch = u32;

/// The highest ordered sequence of each voter in the roster; 0 before its first event is ordered.
pub type Frontier = BTreeMap<VoterId, Sequence>;

/// Identifies one term of an account in the roster. Ids increase and are never reused.
///
/// From version 5 on, the low bits of an id are a random *tag* of the store that asked for it. So a dishonest roster cannot
/// give a new store the id under which another store of its key has signed, unless both drew the same tag.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct VoterId(pub u32);

impl VoterId {
    /// The number of tags. It leaves a million ids per group, and a thousand of them take at most three bytes each.
    const TAG_COUNT: u32 = 1 << 12;

    /// Returns the id's tag.
    pub fn get_tag(self) -> u16 {
        (self.0 % Self::TAG_COUNT) as u16
    }

    /// Returns the tag that a `Resume` with this `salt` asks for.
    pub fn read_tag(salt: [u8; 8]) -> u16 {
        Self(u16::from_le_bytes([salt[0], salt[1]]).into()).get_tag()
    }

    /// Returns the `salt` of a `Resume`, changed so that it asks for `tag`.
    pub fn write_tag(mut salt: [u8; 8], tag: u16) -> [u8; 8] {
        salt[..2].copy_from_slice(&tag.to_le_bytes());
        salt
    }

    /// Returns the lowest id from this one on that has `tag`, if one is given. Returns `None` if no id is left.
    pub fn find_next(self, tag: Option<u16>) -> Option<Self> {
        let distance = tag.map_or(0, |tag| u32::from(tag).wrapping_sub(self.0) % Self::TAG_COUNT);
        self.0.checked_add(distance).filter(|&id| id < u32::MAX).map(Self)
    }
}

/// Identifies an account within its group, in the order of joining.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct AccountId(pub u32);

/// Returns the smallest count that exceeds two-thirds of `voter_count`.
pub const fn get_quorum(voter_count: usize) -> usize {
    2 * voter_count / 3 + 1
}

/// One member of a [`Roster`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Voter {
    /// The id under which it signs events.
    pub id: VoterId,
    /// The account that it votes for.
    pub account: AccountId,
    /// That account's key.
    pub key: PublicKey,
}

/// The voters of one epoch.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Roster {
    /// The epoch in which these voters vote.
    pub epoch: Epoch,
    /// At most [`MAX_VOTERS`] voters, by increasing id.
    pub voters: Vec<Voter>,
}

impl Roster {
    /// Returns the number of voters that form a quorum.
    pub fn get_quorum(&self) -> usize {
        get_quorum(self.voters.len())
    }

    /// Returns the index of `id` in `voters`.
    pub fn find_index(&self, id: VoterId) -> Option<usize> {
        self.voters.binary_search_by_key(&id, |voter| voter.id).ok()
    }

    /// Returns the voter with this `id`.
    pub fn find_voter(&self, id: VoterId) -> Option<&Voter> {
        self.find_index(id).map(|index| &self.voters[index])
    }

    /// Returns the voter that signs with `key`.
    pub fn find_voter_by_key(&self, key: &PublicKey) -> Option<&Voter> {
        self.voters.iter().find(|voter| voter.key == *key)
    }
}

/// What ordering needs, besides the roster, to run the next block's election. Checkpoints commit to it.
///
/// The default value is the state before the first block.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct OrderingState {
    /// How far each voter's events are ordered.
    pub frontier: Frontier,
    /// The estimated creation time of each active voter's frontier event, in 1/1024 of the period at which voters
    /// create events. The next block's slot order is derived from it.
    pub turn_offsets: BTreeMap<VoterId, i16>,
    /// The time of the last block.
    pub block_time_ms: TimestampMs,
}
