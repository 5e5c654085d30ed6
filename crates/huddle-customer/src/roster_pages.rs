//! Carries a [`RosterProof`] that exceeds one frame.

use std::collections::{BTreeMap, VecDeque};

use huddle_types::{Hash, codec};
use serde::{Deserialize, Serialize};

use crate::RosterProof;

/// A page takes four datagrams or so, and a lost one is kept from a later repetition.
const PAGE_BYTES: usize = 4096;
/// Voters can hold different certificates of one epoch, and so send different proofs.
const MAX_PARTIAL_COUNT: usize = 4;

type ProofDigest = [u8; 8];

fn compute_digest(bytes: &[u8]) -> ProofDigest {
    Hash::compute("huddle/roster-proof", &bytes).truncate()
}

/// A part of the encoding of a [`RosterProof`]. Anyone with the code can forge one, which only delays the proof.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RosterPage {
    digest: ProofDigest,
    index: u8,
    last_index: u8,
    bytes: Vec<u8>,
}

impl RosterPage {
    /// Returns the pages of `proof`, or none if it exceeds 1 MiB.
    pub fn split_proof(proof: &RosterProof) -> VecDeque<Self> {
        let bytes = codec::encode(proof);
        let Ok(last_index) = u8::try_from(bytes.len().div_ceil(PAGE_BYTES) - 1) else { return VecDeque::new() };
        let digest = compute_digest(&bytes);
        let build_page = |(index, bytes): (u8, &[u8])| Self { digest, index, last_index, bytes: bytes.to_vec() };
        (0..=last_index).zip(bytes.chunks(PAGE_BYTES)).map(build_page).collect()
    }
}

/// The pages of the proofs that were heard last, by digest and last index. The latest is last.
#[derive(Default)]
pub(crate) struct PartialProofs(VecDeque<((ProofDigest, u8), Pages)>);

type Pages = BTreeMap<u8, Vec<u8>>;

impl PartialProofs {
    /// Returns the proof that `page` completes.
    pub fn insert_page(&mut self, page: RosterPage) -> Option<RosterProof> {
        if page.index > page.last_index || page.bytes.len() > PAGE_BYTES {
            return None;
        }
        let key = (page.digest, page.last_index);
        let known = self.0.iter().position(|(each, _)| *each == key).and_then(|index| self.0.remove(index));
        let mut pages = known.map(|(_, pages)| pages).unwrap_or_default();
        pages.insert(page.index, page.bytes);
        if pages.len() <= page.last_index.into() {
            if self.0.len() == MAX_PARTIAL_COUNT {
                self.0.pop_front();
            }
            self.0.push_back((key, pages));
            return None;
        }
        let bytes = Vec::from_iter(pages.into_values().flatten());
        (compute_digest(&bytes) == page.digest).then(|| codec::decode(&bytes).ok())?
    }
}
