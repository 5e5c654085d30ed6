//! The issuer's permission to fetch statements from its stalls by radio.

use serde::{Deserialize, Serialize};

use crate::text_form::define_text_form;
use crate::{ExchangeKey, Hash, KeySeed, PublicKey, SecretKey, Signature, Verifier};

/// Lets the holder of `key` read the statements of the stalls of `issuer`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct CollectorGrant {
    /// The key that signed the grant.
    pub issuer: PublicKey,
    /// The key to which staff encrypt.
    pub key: ExchangeKey,
    signature: Signature,
}

fn compute_grant_digest(key: &ExchangeKey) -> Hash {
    Hash::compute("huddle/collector", key)
}

impl CollectorGrant {
    /// Grants `key`.
    pub fn sign(key: ExchangeKey, issuer: &SecretKey) -> Self {
        Self { issuer: issuer.get_public_key(), key, signature: issuer.sign(&compute_grant_digest(&key)) }
    }

    /// Returns whether `issuer` signed this grant.
    pub fn verify(&self, verifier: &dyn Verifier) -> bool {
        verifier.verify(&self.issuer, &compute_grant_digest(&self.key), &self.signature)
    }
}

/// A grant with its secret key. `Display` and `FromStr` use `huddle-collector:...`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct CollectorIdentity {
    /// The public part.
    pub grant: CollectorGrant,
    /// The secret half of `grant.key`.
    pub seed: KeySeed,
}

define_text_form!(CollectorIdentity, "collector");
