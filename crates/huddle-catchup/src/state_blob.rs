//! The encoding of a checkpoint and its state.
//!
//! A third of a state is keys and deposit signatures, which a returning member mostly holds already. So the blob is
//! DEFLATE with those as the preset dictionary.

use huddle_ledger::Ledger;
use huddle_types::{Account, Checkpoint, codec};
use serde::{Deserialize, Serialize};

use crate::compression::{compress_value, decompress_value};
use crate::wire::Digest;

/// A dictionary of fewer accounts takes less time than the round trip of its fetch.
const MIN_QUERIED_COUNT: usize = 24;
/// The newest accounts may still await their deposits, or be unknown to another server.
const UNSTABLE_COUNT: usize = 2;

/// Names a [`Dictionary`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct DictionaryId {
    /// The dictionary covers the active accounts with lower ids.
    pub account_count: u32,
    /// The digest of its content.
    pub digest: Digest,
}

impl DictionaryId {
    /// Stands for the answer to a [`Query::Dictionary`](crate::wire::Query::Dictionary) that is in progress.
    pub(crate) const QUERIED: Self = Self { account_count: u32::MAX, digest: Digest::ZERO };
}

/// The ids of a ledger's first active accounts, each with its encoded key and deposits. The default is empty.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dictionary(Vec<(u32, Vec<u8>)>);

impl Dictionary {
    /// Returns the dictionary of all active accounts.
    pub(crate) fn from_ledger(ledger: Option<&Ledger>) -> Self {
        let encode_row = |each: &Account| (each.id.0, codec::encode(&(each.id, each.key, &each.name, &each.deposits)));
        Self(ledger.into_iter().flat_map(Ledger::iter_accounts).map(encode_row).collect())
    }

    /// Keeps the accounts with ids below `account_count`.
    pub(crate) fn into_prefix(mut self, account_count: u32) -> Self {
        self.0.retain(|(id, _)| *id < account_count);
        self
    }

    /// Keeps the accounts that will probably be the same at the next checkpoint, or none if they are too few to be worth
    /// a transfer of their own.
    pub(crate) fn into_stable_prefix(mut self) -> Self {
        self.0.truncate(if self.0.len() < MIN_QUERIED_COUNT { 0 } else { self.0.len() - UNSTABLE_COUNT });
        self
    }

    /// Returns the prefix with this `id`, if there is one.
    pub(crate) fn find_prefix(&self, id: DictionaryId) -> Option<Self> {
        Some(self.clone().into_prefix(id.account_count)).filter(|prefix| prefix.compute_id() == id)
    }

    /// Returns the dictionary's id.
    pub fn compute_id(&self) -> DictionaryId {
        let account_count = self.0.last().map_or(0, |(id, _)| id.saturating_add(1));
        DictionaryId { account_count, digest: Digest::compute(self) }
    }

    fn to_bytes(&self) -> Vec<u8> {
        self.0.iter().flat_map(|(_, row)| row).copied().collect()
    }

    /// Returns the blob of `checkpoint` and its `snapshot`. It is the same on every server, so their symbols add up.
    pub fn encode_state(&self, checkpoint: &Checkpoint, snapshot: &[u8]) -> Vec<u8> {
        compress_value(&(checkpoint, snapshot), &self.to_bytes())
    }

    /// Decodes the output of [`Self::encode_state`].
    pub fn decode_state(&self, blob: &[u8]) -> Option<(Checkpoint, Vec<u8>)> {
        decompress_value(blob, &self.to_bytes())
    }
}

/// Returns the blob of a checkpoint's `anchors`, which depend on the events that the server held.
pub fn encode_anchors(anchors: &[u8]) -> Vec<u8> {
    compress_value(&anchors, &[])
}

pub(crate) fn decode_anchors(blob: &[u8]) -> Option<Vec<u8>> {
    decompress_value(blob, &[])
}
