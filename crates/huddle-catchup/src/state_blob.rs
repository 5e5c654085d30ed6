//! The encoding of a checkpoint and its state.
//!
//! A third of a state is keys and deposit signatures, which a returning member mostly holds already. So the blob is
//! DEFLATE with those as the preset dictionary.

use std::io::Read;
use std::sync::Arc;

use flate2::bufread::{ZlibDecoder, ZlibEncoder};
use flate2::{Compress, Compression, Decompress};
use huddle_ledger::Ledger;
use huddle_link::MAX_BLOB_BYTES;
use huddle_store::CheckpointState;
use huddle_types::{Checkpoint, codec};
use serde::{Deserialize, Serialize};

use crate::wire::Digest;

/// A state is mostly hashes and signatures, so no honest blob expands further.
const MAX_DECOMPRESSED_BYTES: u64 = 2 * MAX_BLOB_BYTES as u64;

/// Names a [`Dictionary`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct DictionaryId {
    /// The dictionary covers the active accounts with lower ids.
    pub account_count: u32,
    /// The digest of its content.
    pub digest: Digest,
}

/// The keys and deposits of a ledger's first accounts. The default is empty.
#[derive(Debug, Clone, Default)]
pub struct Dictionary {
    account_count: u32,
    bytes: Vec<u8>,
}

impl Dictionary {
    /// Returns the dictionary of the active accounts with ids below `max_account_count`.
    pub(crate) fn from_ledger(ledger: Option<&Ledger>, max_account_count: u32) -> Self {
        let mut dictionary = Self::default();
        let accounts = ledger.into_iter().flat_map(Ledger::iter_accounts);
        for account in accounts.take_while(|account| account.id.0 < max_account_count) {
            dictionary.account_count = account.id.0 + 1;
            dictionary.bytes.extend(codec::encode(&(account.id, account.key, &account.name, &account.deposits)));
        }
        dictionary
    }

    /// Returns the dictionary `id`, if `ledger` has its content.
    pub(crate) fn find_in_ledger(ledger: Option<&Ledger>, id: DictionaryId) -> Option<Self> {
        Some(Self::from_ledger(ledger, id.account_count)).filter(|dictionary| dictionary.compute_id() == id)
    }

    /// Returns the dictionary's id.
    pub fn compute_id(&self) -> DictionaryId {
        DictionaryId { account_count: self.account_count, digest: Digest::compute(&self.bytes) }
    }

    /// Returns the blob of `checkpoint` and `state`.
    pub fn encode_state(&self, checkpoint: &Checkpoint, state: &CheckpointState) -> Vec<u8> {
        let mut compressor = Compress::new(Compression::best(), false);
        compressor.set_dictionary(&self.bytes).expect("a new raw stream accepts any dictionary");
        let mut blob = Vec::new();
        ZlibEncoder::new_with_compress(&codec::encode(&(checkpoint, state))[..], compressor)
            .read_to_end(&mut blob)
            .expect("compression in memory cannot fail");
        blob
    }

    /// Decodes the output of [`Self::encode_state`].
    pub fn decode_state(&self, blob: &[u8]) -> Option<(Checkpoint, Arc<CheckpointState>)> {
        let mut decompressor = Decompress::new(false);
        decompressor.set_dictionary(&self.bytes).ok()?;
        let mut bytes = Vec::new();
        let decoder = ZlibDecoder::new_with_decompress(blob, decompressor);
        decoder.take(MAX_DECOMPRESSED_BYTES).read_to_end(&mut bytes).ok()?;
        codec::decode(&bytes).ok()
    }
}
