//! Bulk transfer of content-addressed, fountain-coded blobs between neighbors.
//!
//! A receiver asks its source for a number of symbols, never for particular ones. So one transmission serves every
//! receiver that overhears it, and symbols from different sources add up.

mod client;
mod server;

use huddle_types::Hash;
use serde::{Deserialize, Serialize};

pub(crate) use client::BlobClient;
pub(crate) use server::BlobServer;

use crate::api::{BlobId, MAX_BLOB_BYTES, MemberId, Priority};
use crate::fountain::Layout;

/// An upper bound on the encoded size of [`Header::Symbol`](crate::packet::Header::Symbol).
const SYMBOL_HEADER_BYTES: usize = 14;
/// Bounds the cost of decoding. A blob of the largest size in the smallest datagrams has fewer symbols.
const MAX_SYMBOL_COUNT: usize = 10_240;

/// A digest of a [`BlobId`].
type BlobTag = [u8; 8];

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct SymbolRequest {
    pub source: MemberId,
    tag: BlobTag,
    /// How many symbols to send, the receiver's margin for loss included. It replaces the receiver's previous request.
    symbol_count: u16,
    priority: Priority,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct SymbolHeader {
    tag: BlobTag,
    index: u16,
    pub priority: Priority,
    /// How many more symbols the sender sends unless it is asked again. It saturates.
    remaining_count: u8,
}

impl BlobId {
    fn compute_hash(bytes: &[u8]) -> Hash {
        Hash(blake3::Hasher::new_derive_key("huddle link v1 blob").update(bytes).finalize().into())
    }

    fn compute_tag(&self) -> BlobTag {
        let hash = Hash::compute("blob tag", self);
        std::array::from_fn(|index| hash.0[index])
    }

    fn is_valid(&self) -> bool {
        self.get_length() <= MAX_BLOB_BYTES
            && self.symbol_bytes > 0
            && self.get_layout().symbol_count <= MAX_SYMBOL_COUNT
    }

    fn get_layout(&self) -> Layout {
        Layout::new(self.get_length(), self.symbol_bytes)
    }
}
