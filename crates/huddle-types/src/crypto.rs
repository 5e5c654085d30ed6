//! Hashes, keys and signatures.

use serde::Serialize;
use std::cell::RefCell;
use std::collections::HashMap;

use crate::codec;

define_byte_array!(
    /// A BLAKE3 digest.
    Hash,
    32
);
define_byte_array!(
    /// Identifies a group: the hash of its genesis record.
    GroupId,
    32
);
define_byte_array!(
    /// The secret that a group's members share to encrypt frames.
    GroupKey,
    32
);
define_byte_array!(
    /// An Ed25519 public key.
    PublicKey,
    32
);
define_byte_array!(
    /// An Ed25519 signature over a [`struct@Hash`].
    Signature,
    64
);

impl Hash {
    /// The all-zero value, which is the digest of no known input.
    pub const ZERO: Self = Self([0; 32]);

    /// Hashes the canonical encoding of `value`. Each kind of value has its own `domain` tag.
    pub fn compute<T: Serialize + ?Sized>(domain: &'static str, value: &T) -> Self {
        Self(blake3::hash(&codec::encode(&(domain, value))).into())
    }

    /// Returns the first `LENGTH` bytes.
    pub fn truncate<const LENGTH: usize>(self) -> [u8; LENGTH] {
        std::array::from_fn(|index| self.0[index])
    }
}

impl PublicKey {
    /// Returns whether this is a point of small order, for which anyone can sign under the ZIP 215 rules.
    pub fn has_small_order(&self) -> bool {
        // With the neutral element as R and 0 as s, the cofactored equation holds exactly for such a key.
        DirectVerifier.verify(self, &Hash::ZERO, &Signature(std::array::from_fn(|index| u8::from(index == 0))))
    }
}

/// An Ed25519 signing key.
#[derive(Clone)]
pub struct SecretKey(ed25519_zebra::SigningKey);

impl SecretKey {
    /// Builds the key from `seed`, which must come from a cryptographic random number generator.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self(seed.into())
    }

    /// Returns the argument of [`Self::from_seed`].
    pub fn to_seed(&self) -> [u8; 32] {
        self.0.to_bytes()
    }

    /// Returns the key that verifies this key's signatures.
    pub fn get_public_key(&self) -> PublicKey {
        PublicKey(self.0.verification_key().into())
    }

    /// Signs `digest`, which gets its domain tag from [`Hash::compute`].
    pub fn sign(&self, digest: &Hash) -> Signature {
        Signature(self.0.sign(&digest.0).to_bytes())
    }
}

impl std::fmt::Debug for SecretKey {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_tuple("SecretKey").field(&self.get_public_key()).finish()
    }
}

/// Checks signatures. A simulator shares one caching implementation among its nodes.
pub trait Verifier: Send + Sync {
    /// Returns whether `signature` is `key`'s signature over `digest`.
    fn verify(&self, key: &PublicKey, digest: &Hash, signature: &Signature) -> bool;

    /// Returns whether [`Self::verify`] accepts every element of `batch`.
    fn verify_batch(&self, batch: &[(PublicKey, Hash, Signature)]) -> bool {
        batch.iter().all(|(key, digest, signature)| self.verify(key, digest, signature))
    }
}

/// Checks each signature under the ZIP 215 rules, on which all platforms agree.
#[derive(Debug, Clone, Copy, Default)]
pub struct DirectVerifier;

/// Decompresses `key`, which is a tenth of a verification, or takes it from a bounded cache.
fn decompress_key(key: &PublicKey) -> Option<ed25519_zebra::VerificationKey> {
    const MAX_CACHED_KEYS: usize = 224;
    thread_local! {
        static CACHE: RefCell<HashMap<PublicKey, Option<ed25519_zebra::VerificationKey>>> = RefCell::default();
    }
    CACHE.with_borrow_mut(|cache| {
        if cache.len() == MAX_CACHED_KEYS {
            cache.clear();
        }
        *cache.entry(*key).or_insert_with(|| key.0.try_into().ok())
    })
}

impl Verifier for DirectVerifier {
    fn verify(&self, key: &PublicKey, digest: &Hash, signature: &Signature) -> bool {
        decompress_key(key).is_some_and(|key| key.verify(&signature.0.into(), &digest.0).is_ok())
    }

    /// Under ZIP 215 the verdict equals that of single checks, so its random coefficients cannot make nodes disagree.
    fn verify_batch(&self, batch: &[(PublicKey, Hash, Signature)]) -> bool {
        if let [(key, digest, signature)] = batch {
            return self.verify(key, digest, signature);
        }
        let mut verifier = ed25519_zebra::batch::Verifier::new();
        for (key, digest, signature) in batch {
            verifier.queue((key.0.into(), signature.0.into(), &digest.0));
        }
        verifier.verify(rand::rng()).is_ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn batch_is_valid_exactly_if_each_signature_is() {
        let sign = |index: u8| {
            let (key, digest) = (SecretKey::from_seed([index % 3; 32]), Hash([index; 32]));
            (key.get_public_key(), digest, key.sign(&digest))
        };
        for length in [1, 2, 9] {
            let batch = Vec::from_iter((0..length).map(sign));
            assert!(DirectVerifier.verify_batch(&batch));
            for index in 0..batch.len() {
                let mut altered = batch.clone();
                altered[index].1.0[0] ^= 1;
                assert!(!DirectVerifier.verify_batch(&altered), "item {index} of {length}");
            }
        }
    }
}
