//! Signed events, the vertices of the gossip DAG, and proofs of forks.

use serde::{Deserialize, Serialize};

use crate::{
    GroupId, Hash, MAX_VOTERS, Payload, PublicKey, SecretKey, Sequence, Signature, TimestampMs, Verifier, VoterId,
    codec,
};

const BODY_DOMAIN: &str = "huddle/event-body";

/// Names an event, uniquely unless its voter forked.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct EventId {
    /// The event's creator.
    pub voter: VoterId,
    /// The event's number among its creator's events.
    pub sequence: Sequence,
}

/// Names exactly one event.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct EventRef {
    /// The event's voter and sequence.
    pub id: EventId,
    /// The event's hash.
    pub hash: Hash,
}

/// The content of an event.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct EventBody {
    /// The creator and its sequence number, from 1.
    pub id: EventId,
    /// The creator's wall clock. The wire form is shortest for a multiple of [`Self::TIMESTAMP_STEP_MS`].
    pub timestamp_ms: TimestampMs,
    /// A random bit, which is this event's vote in a coin round.
    pub coin: bool,
    /// At most one parent per voter, by increasing voter id. Includes the self-parent, unless the sequence is 1.
    pub parents: Vec<EventRef>,
    /// What the event submits for ordering.
    pub payload: Payload,
}

impl EventBody {
    /// The resolution to which creators round `timestamp_ms` down.
    pub const TIMESTAMP_STEP_MS: TimestampMs = 250;

    fn check_structure(&self) -> Result<(), InvalidEvent> {
        if self.parents.len() > MAX_VOTERS || !self.parents.is_sorted_by(|left, right| left.id.voter < right.id.voter) {
            return Err(InvalidEvent::Parents);
        }
        let expected_sequence = match self.get_self_parent() {
            None => Some(1),
            Some(parent) => parent.id.sequence.checked_add(1).filter(|&sequence| sequence > 1),
        };
        if expected_sequence == Some(self.id.sequence) { Ok(()) } else { Err(InvalidEvent::SelfParent) }
    }

    /// Returns the parent by the same voter.
    pub fn get_self_parent(&self) -> Option<&EventRef> {
        self.parents.iter().find(|parent| parent.id.voter == self.id.voter)
    }

    /// Equals [`Hash::compute`] of the body, but copies each parent's hash whole, where serde copies it byte by byte.
    fn compute_hash(&self) -> Hash {
        let Self { id, timestamp_ms, coin, parents, payload } = self;
        let mut bytes = Vec::with_capacity(size_of_val(&parents[..]) + 256);
        codec::append_encoding(&mut bytes, &(BODY_DOMAIN, id, timestamp_ms, coin, parents.len()));
        for EventRef { id, hash } in parents {
            codec::append_encoding(&mut bytes, id);
            bytes.extend_from_slice(&hash.0);
        }
        codec::append_encoding(&mut bytes, payload);
        Hash(blake3::hash(&bytes).into())
    }

    fn compute_header(&self) -> EventHeader {
        EventHeader { id: self.id, spent_total: self.payload.get_spent_total(), body_hash: self.compute_hash() }
    }
}

/// What an event's signature covers. It proves a fork or a debit without the event's body.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct EventHeader {
    /// The creator and its sequence number.
    pub id: EventId,
    /// The creator's running total of debits after this event, if the event holds entries of its own.
    pub spent_total: Option<u64>,
    /// The hash of the [`EventBody`].
    pub body_hash: Hash,
}

impl EventHeader {
    /// Returns the event's hash in `group`, which is also the digest that its creator signs.
    pub fn compute_hash(&self, group: &GroupId) -> Hash {
        Hash::compute("huddle/event", &(group, self))
    }
}

/// An [`EventHeader`] and its creator's signature.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedHeader {
    /// The signed content.
    pub header: EventHeader,
    /// The signature over [`EventHeader::compute_hash`].
    pub signature: Signature,
}

impl SignedHeader {
    /// Returns whether `key` signed this header in `group`.
    pub fn verify(&self, group: &GroupId, key: &PublicKey, verifier: &dyn Verifier) -> bool {
        verifier.verify(key, &self.header.compute_hash(group), &self.signature)
    }
}

/// Why a body and a signature are not an event.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum InvalidEvent {
    /// The parent list is too long, unsorted, or names a voter twice.
    #[error("parents must name at most {MAX_VOTERS} distinct voters in increasing order")]
    Parents,
    /// The sequence does not follow the self-parent's.
    #[error("sequence must be 1 with no self-parent, or the self-parent's sequence plus 1")]
    SelfParent,
    /// The signature does not match the body and key.
    #[error("signature does not verify under the voter's key")]
    Signature,
}

/// A well-formed event whose signature has been checked. It cannot be deserialized, so that no decoder skips the check.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Event {
    body: EventBody,
    signed_header: SignedHeader,
    hash: Hash,
}

impl Event {
    /// Signs `body`. The caller must not have signed another body with the same id.
    pub fn sign(group: &GroupId, body: EventBody, key: &SecretKey) -> Self {
        let header = body.compute_header();
        let hash = header.compute_hash(group);
        Self { body, signed_header: SignedHeader { header, signature: key.sign(&hash) }, hash }
    }

    /// Checks a received `body` and `signature` against the `key` of the body's voter.
    pub fn verify(
        group: &GroupId,
        body: EventBody,
        signature: Signature,
        key: &PublicKey,
        verifier: &dyn Verifier,
    ) -> Result<Self, InvalidEvent> {
        body.check_structure()?;
        let event = Self::from_trusted_parts(group, body, signature);
        if verifier.verify(key, &event.hash, &signature) { Ok(event) } else { Err(InvalidEvent::Signature) }
    }

    /// Rebuilds an event that this node verified earlier and read back from its own store.
    pub fn from_trusted_parts(group: &GroupId, body: EventBody, signature: Signature) -> Self {
        let header = body.compute_header();
        Self { body, signed_header: SignedHeader { header, signature }, hash: header.compute_hash(group) }
    }

    /// The event's content.
    pub fn body(&self) -> &EventBody {
        &self.body
    }

    /// The event's voter and sequence.
    pub fn id(&self) -> EventId {
        self.body.id
    }

    /// The event's hash, which does not cover the signature.
    pub fn hash(&self) -> Hash {
        self.hash
    }

    /// The event's header and signature.
    pub fn signed_header(&self) -> &SignedHeader {
        &self.signed_header
    }

    /// Returns the reference by which a child names this event.
    pub fn to_ref(&self) -> EventRef {
        EventRef { id: self.id(), hash: self.hash }
    }
}

/// Evidence that `key` signed two different events with one id. It checks from its own bytes.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ForkProof {
    /// The group of both events.
    pub group: GroupId,
    /// The accused key.
    pub key: PublicKey,
    /// The two conflicting events.
    pub headers: [SignedHeader; 2],
}

impl ForkProof {
    /// Builds the proof from two conflicting headers; their order does not affect the result.
    pub fn new(group: GroupId, key: PublicKey, mut headers: [SignedHeader; 2]) -> Self {
        headers.sort_by_key(|signed| (signed.header.body_hash, signed.header.spent_total));
        Self { group, key, headers }
    }

    /// Returns whether the headers conflict and `key` signed both.
    pub fn verify(&self, verifier: &dyn Verifier) -> bool {
        let [first, second] = &self.headers;
        first.header.id == second.header.id
            && first.header != second.header
            && self.headers.iter().all(|signed| signed.verify(&self.group, &self.key, verifier))
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn body_hash_covers_the_canonical_encoding(
            (voter, sequence, timestamp_ms, coin) in any::<(u32, u32, u64, bool)>(),
            parents in vec(any::<(u32, u32, [u8; 32])>(), 0..200),
        ) {
            let create_id = |voter, sequence| EventId { voter: VoterId(voter), sequence };
            let parents = parents.into_iter().map(|(voter, sequence, hash)| EventRef { id: create_id(voter, sequence), hash: Hash(hash) });
            let id = create_id(voter, sequence);
            let body = EventBody { id, timestamp_ms, coin, parents: parents.collect(), payload: Payload::default() };
            prop_assert_eq!(body.compute_hash(), Hash::compute(BODY_DOMAIN, &body));
        }
    }
}
