//! The compression of a snapshot.
//!
//! A third of a snapshot is keys and deposit signatures, which a returning member mostly holds already. So they are the
//! preset dictionary of DEFLATE, and are sent separately, in chunks, to the members that lack them.

use std::collections::BTreeMap;

use huddle_ledger::Ledger;
use huddle_link::blob::BlobTag;
use huddle_types::{Checkpoint, codec};
use serde::{Deserialize, Serialize};

use crate::compression::{compress_value, decompress_value};

/// A new account or deposit changes only the chunk of this many ids.
const ACCOUNTS_PER_CHUNK: u32 = 8;

/// Chunks of keys and deposits, by their tags. The default is empty.
#[derive(Debug, Clone, Default)]
pub struct Dictionary(BTreeMap<BlobTag, Vec<u8>>);

/// A checkpoint and its snapshot. Its bytes are the same on every server.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct CompressedState {
    chunk_tags: Vec<BlobTag>,
    bytes: Vec<u8>,
}

impl Dictionary {
    /// Returns the chunks of the active accounts of `ledger`.
    pub fn from_ledger(ledger: &Ledger) -> Self {
        let mut chunks = BTreeMap::<u32, Vec<u8>>::new();
        for account in ledger.iter_accounts() {
            let row = codec::encode(&(account.id, account.key, &account.name, &account.deposits));
            chunks.entry(account.id.0 / ACCOUNTS_PER_CHUNK).or_default().extend(row);
        }
        let mut dictionary = Self::default();
        dictionary.insert_chunks(chunks.into_values());
        dictionary
    }

    pub(crate) fn insert_chunks(&mut self, chunks: impl IntoIterator<Item = Vec<u8>>) {
        self.0.extend(chunks.into_iter().map(|chunk| (BlobTag::compute(&chunk), chunk)));
    }

    pub(crate) fn list_tags(&self) -> Vec<BlobTag> {
        self.0.keys().copied().collect()
    }

    /// Lists the chunks whose tags are not in `held_tags`.
    pub(crate) fn list_other_chunks(&self, held_tags: &[BlobTag]) -> Vec<Vec<u8>> {
        self.0.iter().filter(|(tag, _)| !held_tags.contains(tag)).map(|(_, chunk)| chunk.clone()).collect()
    }

    /// Compresses `checkpoint` and its `snapshot` with all chunks.
    pub fn compress_state(&self, checkpoint: &Checkpoint, snapshot: &[u8]) -> CompressedState {
        let bytes = compress_value(&(checkpoint, snapshot), &self.list_other_chunks(&[]).concat());
        CompressedState { chunk_tags: self.list_tags(), bytes }
    }

    /// Returns the checkpoint and the snapshot, or `None` if a chunk is missing or `state` is malformed.
    pub fn decompress_state(&self, state: &CompressedState) -> Option<(Checkpoint, Vec<u8>)> {
        let tags = Some(&state.chunk_tags).filter(|tags| tags.is_sorted_by(|left, right| left < right))?;
        let chunks = tags.iter().map(|tag| self.0.get(tag).map(Vec::as_slice)).collect::<Option<Vec<_>>>()?;
        decompress_value(&state.bytes, &chunks.concat())
    }
}
