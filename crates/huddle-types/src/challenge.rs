//! The operator's nonce, which dates a statement without a clock.

use serde::{Deserialize, Serialize};

use crate::text_form::define_text_form;

/// Random bytes from the operator. A statement that signs them was exported after their creation. `Display` and `FromStr`
/// use `huddle-challenge:...`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Challenge(pub [u8; 10]);

/// Starts a challenge whose answers must be countersigned.
const COUNTERSIGNATURE_MARKER: [u8; 2] = *b"D1";

impl Challenge {
    /// Returns the operator's challenge, which each device must answer with its own key. `random_bytes` must be unpredictable.
    pub fn from_random_bytes(random_bytes: [u8; 8]) -> Self {
        let mut bytes = [0; 10];
        bytes[..2].copy_from_slice(&COUNTERSIGNATURE_MARKER);
        bytes[2..].copy_from_slice(&random_bytes);
        Self(bytes)
    }

    /// Returns false for a challenge of release 0.5, whose stored answers have only the vendor's signature.
    pub fn requires_countersignature(&self) -> bool {
        self.0.starts_with(&COUNTERSIGNATURE_MARKER)
    }

    /// Returns the challenge of a collector's run that the operator gave none. An answer to it has no use after that run.
    pub fn from_nonce(nonce: [u8; 6]) -> Self {
        let mut bytes = [0; 10];
        bytes[4..].copy_from_slice(&nonce);
        Self(bytes)
    }

    /// Returns whether this is from [`Self::from_nonce`]. One random challenge in 2^32 also is.
    pub fn is_nonce(&self) -> bool {
        self.0[..4] == [0; 4]
    }
}

define_text_form!(Challenge, "challenge");
