//! The issuer's list of blocked tickets, which reaches stalls as a file or through a collector.

use serde::{Deserialize, Serialize};

use crate::{Hash, PublicKey, SecretKey, Signature, TicketRevocation, Verifier, codec};

const FILE_PREFIX: &[u8] = b"huddle-block-list 1\n";

/// The first bytes of a ticket's key.
pub type KeyPrefix = [u8; 8];

/// Returns the first bytes of `key`.
pub fn get_key_prefix(key: &PublicKey) -> KeyPrefix {
    std::array::from_fn(|index| key.0[index])
}

/// Revocations that a stall orders only when one of their tickets is presented. The draw then supplies the whole key.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockSegment {
    /// The key that signed the segment and each entry.
    pub issuer: PublicKey,
    /// The prefix of each ticket's key, and the signature of its [`TicketRevocation`].
    pub entries: Vec<(KeyPrefix, Signature)>,
    signature: Signature,
}

impl BlockSegment {
    /// The most entries of one segment, which is the unit of transfer and storage.
    pub const MAX_LENGTH: usize = 256;

    /// Revokes the tickets with `keys`.
    pub fn sign(keys: &[PublicKey], issuer: &SecretKey) -> Self {
        let sign_entry = |key: &PublicKey| (get_key_prefix(key), TicketRevocation::sign(*key, issuer).signature);
        let entries = Vec::from_iter(keys.iter().map(sign_entry));
        let signature = issuer.sign(&compute_segment_id(&issuer.get_public_key(), &entries));
        Self { issuer: issuer.get_public_key(), entries, signature }
    }

    /// Returns the hash that the issuer signed.
    pub fn compute_id(&self) -> Hash {
        compute_segment_id(&self.issuer, &self.entries)
    }

    /// Returns whether `issuer` signed this segment.
    pub fn verify(&self, verifier: &dyn Verifier) -> bool {
        verifier.verify(&self.issuer, &self.compute_id(), &self.signature)
    }
}

fn compute_segment_id(issuer: &PublicKey, entries: &[(KeyPrefix, Signature)]) -> Hash {
    Hash::compute("huddle/block-segment", &(issuer, entries))
}

/// Blocks of one issuer. A device keeps the union of all that it receives, so an old list unblocks nothing.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockList {
    /// Each stall orders these at once, so that its statement shows them to `huddle issuer reissue`.
    pub revocations: Vec<TicketRevocation>,
    /// The other blocks.
    pub segments: Vec<BlockSegment>,
}

impl BlockList {
    /// Revokes `ordered_keys` and `bulk_keys`. Appending to `bulk_keys` leaves each full segment unchanged.
    pub fn sign(ordered_keys: &[PublicKey], bulk_keys: &[PublicKey], issuer: &SecretKey) -> Self {
        Self {
            revocations: ordered_keys.iter().map(|&key| TicketRevocation::sign(key, issuer)).collect(),
            segments: bulk_keys.chunks(BlockSegment::MAX_LENGTH).map(|keys| BlockSegment::sign(keys, issuer)).collect(),
        }
    }

    /// Returns the issuer of the first part, or `None` if the list is empty.
    pub fn get_issuer(&self) -> Option<PublicKey> {
        self.revocations.first().map(|each| each.issuer).or(self.segments.first().map(|each| each.issuer))
    }

    /// Returns whether `issuer` signed every part.
    pub fn verify(&self, issuer: &PublicKey, verifier: &dyn Verifier) -> bool {
        self.revocations.iter().all(|each| each.issuer == *issuer && each.verify(verifier))
            && self.segments.iter().all(|each| each.issuer == *issuer && each.verify(verifier))
    }

    /// Returns the number of blocks.
    pub fn count_blocks(&self) -> usize {
        self.revocations.len() + self.segments.iter().map(|segment| segment.entries.len()).sum::<usize>()
    }

    /// Splits the list into parts that each hold one segment, or at most as many bytes of revocations.
    pub fn split_parts(&self) -> Vec<Self> {
        let revocations = self.revocations.chunks(BlockSegment::MAX_LENGTH / 2);
        (revocations.map(|chunk| Self { revocations: chunk.to_vec(), segments: Vec::new() }))
            .chain(
                self.segments.iter().map(|segment| Self { revocations: Vec::new(), segments: vec![segment.clone()] }),
            )
            .collect()
    }

    /// Returns the content of the list's file.
    pub fn encode_file(&self) -> Vec<u8> {
        [FILE_PREFIX, &codec::encode(self)].concat()
    }

    /// Returns whether `content` starts as the file of a list does.
    pub fn has_file_prefix(content: &[u8]) -> bool {
        content.starts_with(FILE_PREFIX)
    }

    /// Decodes the `content` of a file, without verifying it.
    pub fn decode_file(content: &[u8]) -> Option<Self> {
        codec::decode(content.strip_prefix(FILE_PREFIX)?).ok()
    }
}
