//! Two certified logs that differ, where the fields of their checkpoints do not show it.

use huddle_types::{Certificate, CertificateConflict, Checkpoint, GroupId, Hash, PublicKey, Verifier};
use serde::{Deserialize, Serialize};

use crate::merkle::{self, Subtrees};

/// Two certificates whose logs differ in their first `length` records, which shows that the one-third bound failed.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LogConflict {
    /// The group of both certificates.
    pub group: GroupId,
    /// The conflicting certificates.
    pub certificates: [Certificate; 2],
    /// The number of compared records.
    pub length: u64,
    /// For each certificate, the input of [`Self::compute_prefix_root`].
    pub subtrees: [Subtrees; 2],
}

impl LogConflict {
    /// Returns the root of the first `length` records in the log of `checkpoint`. Unless that is the whole log, `subtrees`
    /// must cover the log and have a boundary at `length`.
    pub fn compute_prefix_root(checkpoint: &Checkpoint, length: u64, subtrees: &Subtrees) -> Option<Hash> {
        if length == checkpoint.log_length {
            return Some(checkpoint.log_root);
        }
        let (tree, nodes) = subtrees.compute_nodes()?;
        let is_certified = (tree.length(), tree.compute_root()) == (checkpoint.log_length, checkpoint.log_root);
        let peaks = merkle::get_peak_coordinates(length).map(|coordinates| nodes.get(&coordinates).copied());
        merkle::fold_peaks(&peaks.collect::<Option<Vec<_>>>()?).filter(|_| is_certified)
    }

    fn to_certificate_conflict(&self) -> CertificateConflict {
        CertificateConflict { group: self.group, certificates: self.certificates.clone() }
    }

    /// Returns the keys that signed both certificates. No honest key does.
    pub fn get_accused_keys(&self) -> Vec<PublicKey> {
        self.to_certificate_conflict().get_accused_keys()
    }

    /// Returns whether the logs differ, all signatures are valid, and at least one key signed both.
    pub fn verify(&self, verifier: &dyn Verifier) -> bool {
        let [first, second] = [0, 1].map(|side| {
            Self::compute_prefix_root(&self.certificates[side].checkpoint, self.length, &self.subtrees[side])
        });
        first.zip(second).is_some_and(|(first, second)| first != second)
            && self.to_certificate_conflict().verify_signatures(verifier)
    }
}
