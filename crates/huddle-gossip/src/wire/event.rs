//! The two wire forms of an event.

use std::cmp::Ordering;

use huddle_types::{Event, EventBody, EventId, Payload, Signature, TimestampMs, VoterId, codec};
use serde::{Deserialize, Serialize};

use super::omission::Omission;
use super::payload::{encode_payload, parse_payload};
use super::{EpochTable, EpochTag, Reader, WireError, Writer};

/// The bits that the creator's roster index and the low bits of its sequence share. A small group has a short period,
/// so its sequences need more of them.
const ID_BITS: u32 = 17;
const TIMESTAMP_BITS: u32 = 2;
const ABSOLUTE_TIMESTAMP: u32 = (1 << TIMESTAMP_BITS) - 1;

/// How much of its parent references an event carries.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Detail {
    /// A [`CompactEvent`].
    Compact,
    /// An [`ExplicitEvent`] with enough of each hash to tell the sides of a fork apart.
    HashPrefixes,
    /// An [`ExplicitEvent`] with whole hashes, which verifies without any parent.
    Hashes,
}

impl Detail {
    /// Returns about how long `event` is in this form.
    pub(crate) fn estimate_bytes(self, event: &Event) -> usize {
        let parent_bytes = match self {
            Self::Compact => 0,
            Self::HashPrefixes => 6,
            Self::Hashes => 36,
        };
        size_of::<Signature>()
            + codec::get_encoded_size(&event.body().payload)
            + (parent_bytes * event.body().parents.len()).max(12)
    }
}

/// The timestamp of a [`CompactEvent`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum CompactTimestamp {
    /// At most 2 steps of [`EventBody::TIMESTAMP_STEP_MS`] after the self-parent's.
    Steps(u32),
    /// Any other value.
    Absolute(TimestampMs),
}

impl CompactTimestamp {
    pub(crate) fn new(timestamp_ms: TimestampMs, self_parent_ms: TimestampMs) -> Self {
        (0..ABSOLUTE_TIMESTAMP)
            .map(Self::Steps)
            .find(|steps| steps.expand(self_parent_ms) == timestamp_ms)
            .unwrap_or(Self::Absolute(timestamp_ms))
    }

    pub(crate) fn expand(self, self_parent_ms: TimestampMs) -> TimestampMs {
        match self {
            Self::Steps(count) => self_parent_ms.wrapping_add(u64::from(count) * EventBody::TIMESTAMP_STEP_MS),
            Self::Absolute(timestamp_ms) => timestamp_ms,
        }
    }
}

/// An event without anything that a receiver who holds its parents can derive.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct CompactEvent {
    /// The epoch whose roster holds the creator and the creators of the other parents.
    pub epoch: EpochTag,
    /// The creator.
    pub voter: VoterId,
    /// The sequence. Parsing recovers only its low [`Self::get_sequence_bits`] bits.
    pub sequence: u32,
    /// The coin bit.
    pub coin: bool,
    /// The timestamp.
    pub timestamp: CompactTimestamp,
    /// For each other parent, its voter and how many of that voter's events lie between it and the self-parent's
    /// ancestry. That count is nearly always 0.
    pub parents: Vec<(VoterId, u32)>,
    /// The entries.
    pub payload: Payload,
    /// The creator's signature.
    pub signature: Signature,
}

impl CompactEvent {
    /// Returns how many bits of the sequence are sent in a roster of `voter_count`.
    pub fn get_sequence_bits(voter_count: usize) -> u32 {
        ID_BITS - voter_count.next_power_of_two().ilog2()
    }

    /// Returns the self-delimiting encoding, or `None` if a voter is not in the roster of `self.epoch`.
    pub fn encode(&self, epochs: &EpochTable) -> Option<Vec<u8>> {
        let voters = epochs.get_voters(self.epoch).ok()?;
        let sequence_bits = Self::get_sequence_bits(voters.len());
        let mut writer = Writer::new();
        self.epoch.write(&mut writer);
        writer.write_bits(ID_BITS - sequence_bits, voters.binary_search(&self.voter).ok()? as u32);
        writer.write_bits(sequence_bits, self.sequence);
        writer.write_flag(self.coin);
        let mut trailer = Vec::new();
        let timestamp_field = match self.timestamp {
            CompactTimestamp::Steps(count) => count,
            CompactTimestamp::Absolute(timestamp_ms) => {
                trailer = codec::encode(&timestamp_ms);
                ABSOLUTE_TIMESTAMP
            }
        };
        writer.write_bits(TIMESTAMP_BITS, timestamp_field);
        let has_payload = self.payload != Payload::default();
        writer.write_flag(has_payload);
        if has_payload {
            trailer.extend(encode_payload(&self.payload));
        }
        self.write_parents(&mut writer, voters)?;
        let mut bytes = writer.finish();
        bytes.extend_from_slice(&trailer);
        bytes.extend_from_slice(&self.signature.0);
        Some(bytes)
    }

    fn write_parents(&self, writer: &mut Writer, voters: &[VoterId]) -> Option<()> {
        let has_skips = self.parents.iter().any(|&(_, skipped_count)| skipped_count > 0);
        writer.write_flag(has_skips);
        let mut parents = self.parents.iter().peekable();
        let others = voters.iter().filter(|&&voter| voter != self.voter);
        let mut are_parents = Vec::with_capacity(voters.len());
        are_parents.extend(others.map(|voter| parents.next_if(|(parent_voter, _)| parent_voter == voter).is_some()));
        let omission = Omission::write(writer, &are_parents);
        let mut skipped_counts = self.parents.iter().map(|&(_, skipped_count)| skipped_count);
        for (_, is_parent) in are_parents.into_iter().enumerate().filter(|&(index, _)| !omission.contains(index)) {
            writer.write_flag(is_parent);
            if is_parent && has_skips {
                writer.write_gamma(skipped_counts.next()?);
            }
        }
        parents.peek().is_none().then_some(())
    }

    /// Parses the creator at the start of `bytes`, the low bits of the sequence, and how many those are.
    pub(crate) fn parse_id(bytes: &[u8], epochs: &EpochTable) -> Result<(VoterId, u32, u32), WireError> {
        let mut reader = Reader::new(bytes);
        let voters = epochs.get_voters(EpochTag::read(&mut reader)?)?;
        let (voter, sequence) = Self::read_id(&mut reader, voters)?;
        Ok((voter, sequence, Self::get_sequence_bits(voters.len())))
    }

    fn read_id(reader: &mut Reader, voters: &[VoterId]) -> Result<(VoterId, u32), WireError> {
        let sequence_bits = Self::get_sequence_bits(voters.len());
        let voter = *voters.get(reader.read_bits(ID_BITS - sequence_bits)? as usize).ok_or(WireError::Malformed)?;
        Ok((voter, reader.read_bits(sequence_bits)?))
    }

    /// Parses one event from the start of `bytes` and advances `bytes` past it.
    pub fn parse(bytes: &mut &[u8], epochs: &EpochTable) -> Result<Self, WireError> {
        let mut reader = Reader::new(bytes);
        let epoch = EpochTag::read(&mut reader)?;
        let voters = epochs.get_voters(epoch)?;
        let (voter, sequence) = Self::read_id(&mut reader, voters)?;
        let coin = reader.read_flag()?;
        let timestamp_field = reader.read_bits(TIMESTAMP_BITS)?;
        let has_payload = reader.read_flag()?;
        let has_skips = reader.read_flag()?;
        let mut parents = Vec::with_capacity(voters.len());
        let omission = Omission::read(&mut reader, voters.len() - 1)?;
        for (index, &other) in voters.iter().filter(|&&other| other != voter).enumerate() {
            if !omission.contains(index) && reader.read_flag()? {
                parents.push((other, if has_skips { reader.read_gamma()? } else { 0 }));
            }
        }
        *bytes = reader.finish();
        let timestamp = match timestamp_field {
            ABSOLUTE_TIMESTAMP => CompactTimestamp::Absolute(codec::decode_prefix(bytes)?),
            count => CompactTimestamp::Steps(count),
        };
        let payload = if has_payload { parse_payload(bytes)? } else { Payload::default() };
        let signature = codec::decode_prefix(bytes)?;
        Ok(Self { epoch, voter, sequence, coin, timestamp, parents, payload, signature })
    }
}

/// A parent of an [`ExplicitEvent`].
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ParentHint {
    /// The parent's voter and sequence.
    pub id: EventId,
    /// The first bytes of the parent's hash, or all of them.
    pub hash_prefix: Vec<u8>,
}

impl ParentHint {
    /// The length of a prefix that tells the sides of a fork apart.
    pub const PREFIX_BYTES: usize = 2;

    /// Returns whether `hash` starts with the hint's prefix.
    pub(crate) fn matches_hash(&self, hash: &[u8]) -> bool {
        // The prefix is nearly always empty, and `memcmp` is slow on the dangling pointer of an empty `Vec`.
        self.hash_prefix.is_empty() || hash.starts_with(&self.hash_prefix)
    }
}

/// Compares byte by byte, because `memcmp` is slow on the dangling pointer of an empty `Vec`.
impl Ord for ParentHint {
    fn cmp(&self, other: &Self) -> Ordering {
        self.id.cmp(&other.id).then_with(|| self.hash_prefix.iter().cmp(&other.hash_prefix))
    }
}

impl PartialOrd for ParentHint {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for ParentHint {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for ParentHint {}

impl From<EventId> for ParentHint {
    fn from(id: EventId) -> Self {
        Self { id, hash_prefix: Vec::new() }
    }
}

/// An event in a form that needs no roster and no self-parent to parse.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExplicitEvent {
    /// The creator and sequence.
    pub id: EventId,
    /// The timestamp.
    pub timestamp_ms: TimestampMs,
    /// The coin bit.
    pub coin: bool,
    /// All parents, the self-parent included.
    pub parents: Vec<ParentHint>,
    /// The entries.
    pub payload: Payload,
    /// The creator's signature.
    pub signature: Signature,
}

impl ExplicitEvent {
    /// Describes `event` with at least `detail`.
    pub fn new(event: &Event, detail: Detail) -> Self {
        let prefix_length =
            if detail == Detail::Hashes { size_of::<huddle_types::Hash>() } else { ParentHint::PREFIX_BYTES };
        let body = event.body();
        let parents = (body.parents.iter())
            .map(|parent| ParentHint { id: parent.id, hash_prefix: parent.hash.0[..prefix_length].to_vec() });
        Self {
            id: body.id,
            timestamp_ms: body.timestamp_ms,
            coin: body.coin,
            parents: parents.collect(),
            payload: body.payload.clone(),
            signature: event.signed_header().signature,
        }
    }
}
