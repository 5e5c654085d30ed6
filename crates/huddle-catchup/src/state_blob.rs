//! The encoding of a checkpoint and its state.
//!
//! A third of a state is keys and deposit signatures, which a returning member mostly holds already. So the blob is
//! DEFLATE with those as the preset dictionary.

use huddle_ledger::Ledger;
use huddle_types::{Checkpoint, codec};
use serde::{Deserialize, Serialize};

use crate::compression::{compress_value, decompress_value};
use crate::wire::Digest;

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

    /// Returns the blob of `checkpoint` and its `snapshot`. It is the same on every server, so their symbols add up.
    pub fn encode_state(&self, checkpoint: &Checkpoint, snapshot: &[u8]) -> Vec<u8> {
        compress_value(&(checkpoint, snapshot), &self.bytes)
    }

    /// Decodes the output of [`Self::encode_state`].
    pub fn decode_state(&self, blob: &[u8]) -> Option<(Checkpoint, Vec<u8>)> {
        decompress_value(blob, &self.bytes)
    }
}

/// Returns the blob of a checkpoint's `anchors`, which depend on the events that the server held.
pub fn encode_anchors(anchors: &[u8]) -> Vec<u8> {
    compress_value(&anchors, &[])
}

pub(crate) fn decode_anchors(blob: &[u8]) -> Option<Vec<u8>> {
    decompress_value(blob, &[])
}
