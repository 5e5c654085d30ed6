//! The operator's nonce, which dates a statement without a clock.

use serde::{Deserialize, Serialize};

use crate::text_form::define_text_form;

/// Random bytes from the operator. A statement that signs them was exported after their creation. `Display` and `FromStr`
/// use `huddle-challenge:...`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Challenge(pub [u8; 10]);

impl Challenge {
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
