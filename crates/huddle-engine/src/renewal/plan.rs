//! The checkpoints that follow an agreed cut, and the voters' signatures of them.

use std::collections::BTreeMap;

use huddle_ledger::{Cut, Renewal};
use huddle_types::{GroupId, Hash, PublicKey, SecretKey, Signature, Verifier};

use crate::message::VoterState;

pub(super) struct Plan {
    pub cut: Cut,
    pub cut_hash: Hash,
    pub renewal: Renewal,
    digests: Vec<Hash>,
    signatures: BTreeMap<PublicKey, Vec<Signature>>,
}

impl Plan {
    pub fn new(group: &GroupId, cut: Cut, renewal: Renewal) -> Self {
        let digests = renewal.list_checkpoints().into_iter().map(|each| each.compute_hash(group)).collect();
        Self { cut_hash: cut.compute_hash(group), cut, renewal, digests, signatures: BTreeMap::new() }
    }

    pub fn sign_checkpoints(&mut self, secret_key: &SecretKey) {
        let signatures = self.digests.iter().map(|digest| secret_key.sign(digest)).collect();
        self.signatures.insert(secret_key.get_public_key(), signatures);
    }

    /// Keeps the signatures in `state` if they are those of this plan's checkpoints.
    pub fn record_signatures(&mut self, VoterState { key, signatures, .. }: &VoterState, verifier: &dyn Verifier) {
        if !self.signatures.contains_key(key)
            && signatures.len() == self.digests.len()
            && self.digests.iter().zip(signatures).all(|(digest, each)| verifier.verify(key, digest, each))
        {
            self.signatures.insert(*key, signatures.clone());
        }
    }

    pub fn get_signatures(&self) -> &BTreeMap<PublicKey, Vec<Signature>> {
        &self.signatures
    }

    pub fn has_all_signatures(&self) -> bool {
        self.renewal.keys.iter().all(|key| self.signatures.contains_key(key))
    }

    pub fn into_parts(self) -> (Renewal, BTreeMap<PublicKey, Vec<Signature>>) {
        (self.renewal, self.signatures)
    }
}
