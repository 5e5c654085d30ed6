//! Verifiers that make many checks cheaper, and give the verdicts of [`DirectVerifier`].

use std::collections::HashSet;
use std::sync::Mutex;

use crate::{DirectVerifier, Hash, PublicKey, Signature, Verifier};

type SignedDigest = (PublicKey, Hash, Signature);

/// Accepts and records every signature.
#[derive(Default)]
struct RecordingVerifier(Mutex<Vec<SignedDigest>>);

impl Verifier for RecordingVerifier {
    fn verify(&self, key: &PublicKey, digest: &Hash, signature: &Signature) -> bool {
        self.0.lock().expect("no holder of the lock panics").push((*key, *digest, *signature));
        true
    }
}

/// Returns `check(verifier)`, with all of its signatures in one batch. `check` must return false if any of them is invalid.
pub fn verify_in_batch(verifier: &dyn Verifier, check: impl FnOnce(&dyn Verifier) -> bool) -> bool {
    let recorder = RecordingVerifier::default();
    check(&recorder) && verifier.verify_batch(&recorder.0.into_inner().expect("no holder of the lock panics"))
}

/// Checks each valid signature once, for files that share most of theirs. It keeps a hash of each until it is dropped.
#[derive(Default)]
pub struct MemoizingVerifier(Mutex<HashSet<Hash>>);

impl Verifier for MemoizingVerifier {
    fn verify(&self, key: &PublicKey, digest: &Hash, signature: &Signature) -> bool {
        self.verify_batch(&[(*key, *digest, *signature)])
    }

    fn verify_batch(&self, batch: &[SignedDigest]) -> bool {
        let mut valid_hashes = self.0.lock().expect("no holder of the lock panics");
        let hashed = batch.iter().map(|each| (Hash::compute("huddle/verified-signature", each), *each));
        let (hashes, unchecked): (Vec<_>, Vec<_>) = hashed.filter(|(hash, _)| !valid_hashes.contains(hash)).unzip();
        let is_valid = unchecked.is_empty() || DirectVerifier.verify_batch(&unchecked);
        if is_valid {
            valid_hashes.extend(hashes);
        }
        is_valid
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::SecretKey;

    #[test]
    fn memoized_signature_validates_no_other_key_digest_or_signature() {
        let [first, second] = [1, 2].map(|seed| {
            let (key, digest) = (SecretKey::from_seed([seed; 32]), Hash([seed; 32]));
            (key.get_public_key(), digest, key.sign(&digest))
        });
        let verifier = MemoizingVerifier::default();
        assert!(verifier.verify_batch(&[first]));
        for forged in [(second.0, first.1, first.2), (first.0, second.1, first.2), (first.0, first.1, second.2)] {
            assert!(!verifier.verify_batch(&[first, second, forged]));
            assert!(!verifier.verify(&forged.0, &forged.1, &forged.2));
        }
        assert!(verifier.verify_batch(&[first, second]));
    }
}
