//! The receiving side of blob transfers.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use huddle_types::{PublicKey, Verifier};

use super::{BlobTag, MAX_BLOB_BYTES, Symbol};
use crate::fountain::{self, Layout, MAX_EXTRA_SYMBOL_COUNT};

/// The limit on incomplete blobs, for unsigned and for signed symbols each. A third of the largest roster can forge
/// the pieces of a checkpoint at the same time.
const MAX_PARTIAL_COUNT: usize = 256;
/// A request lists this many incomplete blobs that had a symbol last, and this many others that have the most symbols.
const LISTED_PARTIAL_COUNTS: (usize, usize) = (16, 8);
/// RaptorQ's limit for one source block.
const MAX_SYMBOL_COUNT: usize = 56_403;

/// Symbols decode together only if all these fields are equal.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct PartialId {
    tag: BlobTag,
    blob_bytes: usize,
    symbol_bytes: usize,
    signer: Option<PublicKey>,
}

#[derive(Default)]
struct PartialBlob {
    symbols: BTreeMap<u16, Vec<u8>>,
    /// The value of [`BlobReceiver::symbol_count`] at the last symbol.
    last_use: u64,
}

/// The effect of one symbol.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Reception {
    /// The blob needs at least this many more symbols.
    Incomplete(usize),
    /// The blob's bytes, which match its tag.
    Complete(Vec<u8>),
    /// The symbols decode to other bytes, and are dropped. If they are signed, their signer is dishonest.
    Corrupt,
}

/// Decodes blobs from the symbols of any senders.
///
/// Unsigned symbols of all senders add up, so anyone can spoil them. Signed symbols add up too unless one is wrong,
/// and then decode per signer. No unsigned symbol displaces them.
#[derive(Default)]
pub struct BlobReceiver {
    partials: BTreeMap<PartialId, PartialBlob>,
    symbol_count: u64,
}

impl Symbol {
    /// Returns whether `key` signed the symbol.
    pub fn verify(&self, key: &PublicKey, verifier: &dyn Verifier) -> bool {
        self.signature.is_some_and(|(_, signature)| verifier.verify(key, &self.compute_digest(), &signature))
    }
}

impl BlobReceiver {
    /// Adds `symbol`. The caller has checked it with [`Symbol::verify`] under the key `signer`, if there is one.
    pub fn insert_symbol(&mut self, symbol: Symbol, signer: Option<PublicKey>) -> Reception {
        let Symbol { header, data, .. } = symbol;
        let id =
            PartialId { tag: header.tag, blob_bytes: header.blob_bytes as usize, symbol_bytes: data.len(), signer };
        let layout = Layout::new(id.blob_bytes, data.len() as u16);
        if layout.symbol_count > MAX_SYMBOL_COUNT {
            return Reception::Corrupt;
        }
        self.symbol_count += 1;
        let partial = self.partials.entry(id).or_default();
        partial.symbols.insert(header.index, data);
        partial.last_use = self.symbol_count;
        let held_count = partial.symbols.len();
        let symbols = partial.symbols.iter().map(|(index, data)| (*index, &data[..]));
        let decoded = fountain::decode_symbols(id.blob_bytes, layout, symbols);
        match decoded.or_else(|| self.decode_across_signers(id, layout)) {
            Some(bytes) if BlobTag::compute(&bytes) == id.tag => {
                self.partials.retain(|other, _| other.tag != id.tag);
                Reception::Complete(bytes)
            }
            None if held_count < layout.symbol_count + MAX_EXTRA_SYMBOL_COUNT => {
                self.evict_least_recent(signer.is_some());
                Reception::Incomplete(layout.symbol_count.saturating_sub(held_count).max(1))
            }
            _ => {
                self.partials.remove(&id);
                Reception::Corrupt
            }
        }
    }

    /// Returns the blob of the signed partial `id`, if the symbols of all its signers decode to it. A failure blames nobody.
    fn decode_across_signers(&self, id: PartialId, layout: Layout) -> Option<Vec<u8>> {
        id.signer?;
        let is_same_blob =
            |other: &PartialId| other.signer.is_some() && PartialId { signer: id.signer, ..*other } == id;
        let partials = self.partials.iter().filter(|(other, _)| is_same_blob(other));
        let symbols = partials.flat_map(|(_, partial)| &partial.symbols).map(|(index, data)| (*index, &data[..]));
        // Beyond that count a signer is dishonest, and further attempts would only take time.
        let symbols = Some(BTreeMap::from_iter(symbols))
            .filter(|symbols| symbols.len() <= layout.symbol_count + MAX_EXTRA_SYMBOL_COUNT)?;
        fountain::decode_symbols(id.blob_bytes, layout, symbols.into_iter())
            .filter(|bytes| BlobTag::compute(bytes) == id.tag)
    }

    fn evict_least_recent(&mut self, is_signed: bool) {
        let partials = self.partials.iter().filter(|(id, _)| id.signer.is_some() == is_signed);
        let byte_count: usize = partials.clone().map(|(id, partial)| id.symbol_bytes * partial.symbols.len()).sum();
        if (partials.clone().count() > MAX_PARTIAL_COUNT || byte_count > 2 * MAX_BLOB_BYTES)
            && let Some((&id, _)) = partials.min_by_key(|(_, partial)| partial.last_use)
        {
            self.partials.remove(&id);
        }
    }

    /// Lists the incomplete blobs of signed or of unsigned symbols, each with its number of symbols.
    pub fn list_partials(&self, is_signed: bool) -> Vec<(BlobTag, u16)> {
        let mut partials = Vec::from_iter(self.partials.iter().filter(|(id, _)| id.signer.is_some() == is_signed));
        partials.sort_by_key(|(_, partial)| Reverse(partial.last_use));
        let (recent_count, largest_count) = LISTED_PARTIAL_COUNTS;
        partials.get_mut(recent_count..).unwrap_or_default().sort_by_key(|(_, partial)| Reverse(partial.symbols.len()));
        partials.truncate(recent_count + largest_count);
        partials.into_iter().map(|(id, partial)| (id.tag, partial.symbols.len() as u16)).collect()
    }
}
