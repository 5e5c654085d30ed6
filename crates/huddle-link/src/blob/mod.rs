//! Bulk transfer of content-addressed, fountain-coded blobs between neighbors.
//!
//! A receiver states how many symbols of a blob it holds, never which. So one transmission serves every receiver that
//! overhears it, and symbols from different senders add up. Nothing here has a timer: the layer above decides what to
//! send, and the link decides when.

mod receiver;
mod sender;

use std::sync::Arc;

use huddle_types::{Hash, Signature, codec};
use serde::{Deserialize, Serialize};

pub use self::receiver::{BlobReceiver, Reception};
pub use self::sender::{BlobSender, Order, Requester};
use crate::api::MemberId;

/// The size limit of a blob.
pub const MAX_BLOB_BYTES: usize = 1024 * 1024;

/// Identifies a blob by its content. A collision costs a transfer: the layer above verifies what it receives.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BlobTag([u8; 6]);

impl BlobTag {
    /// Returns the tag of the blob `bytes`.
    pub fn compute(bytes: &[u8]) -> Self {
        Self(Hash(blake3::hash(bytes).into()).truncate())
    }
}

/// Tells a receiver whether a blob answers its request, before it has decoded the blob.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Topic(pub [u8; 2]);

/// Bytes to send, and their tag. Cloning it is cheap.
#[derive(Debug, Clone)]
pub struct Blob {
    tag: BlobTag,
    bytes: Arc<[u8]>,
}

impl Blob {
    /// Computes the tag of `bytes`.
    pub fn new(bytes: Vec<u8>) -> Self {
        Self { tag: BlobTag::compute(&bytes), bytes: bytes.into() }
    }

    /// The tag of the content.
    pub fn tag(&self) -> BlobTag {
        self.tag
    }

    /// The content.
    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }
}

/// What precedes the data of a [`Symbol`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct SymbolHeader {
    /// The topic of the order that the symbol serves.
    pub topic: Topic,
    tag: BlobTag,
    /// The length of the blob.
    pub blob_bytes: u32,
    index: u16,
    /// How many more symbols of the blob follow unless the sender is asked again. It saturates.
    pub remaining_count: u8,
}

/// One coded part of a blob.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Symbol {
    /// Names the blob and the part.
    pub header: SymbolHeader,
    signature: Option<(MemberId, Signature)>,
    data: Vec<u8>,
}

impl Symbol {
    /// Returns the size of the largest encoding without its data, the packet's header included.
    fn get_overhead_bytes(is_signed: bool) -> usize {
        let header = SymbolHeader {
            topic: Topic([0; 2]),
            tag: BlobTag([0; 6]),
            blob_bytes: 1 << 20,
            index: !0,
            remaining_count: 0,
        };
        let signature = is_signed.then_some((MemberId([0; 4]), Signature([0; 64])));
        codec::get_encoded_size(&([0_u8; 2], header, signature))
    }

    fn compute_digest(&self) -> Hash {
        Hash::compute("huddle/symbol", &(self.header, &self.data))
    }

    /// Returns the input of [`Self::parse`].
    pub fn encode(&self) -> Vec<u8> {
        [&codec::encode(&(self.header, self.signature))[..], &self.data].concat()
    }

    /// Parses the output of [`BlobSender::build_symbol`].
    pub fn parse(mut bytes: &[u8]) -> Option<Self> {
        let (header, signature): (SymbolHeader, _) = codec::decode_prefix(&mut bytes).ok()?;
        let is_valid =
            (1..=usize::from(u16::MAX)).contains(&bytes.len()) && header.blob_bytes as usize <= MAX_BLOB_BYTES;
        is_valid.then(|| Self { header, signature, data: bytes.to_vec() })
    }

    /// Returns the tag of the symbol's blob.
    pub fn get_tag(&self) -> BlobTag {
        self.header.tag
    }

    /// Returns the length of the symbol's part of the blob.
    pub fn get_data_length(&self) -> usize {
        self.data.len()
    }

    /// Returns the member that the symbol names as its signer.
    pub fn get_claimed_signer(&self) -> Option<MemberId> {
        self.signature.map(|(member, _)| member)
    }
}
