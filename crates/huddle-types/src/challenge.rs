//! The operator's nonce, which dates a statement without a clock.

use serde::{Deserialize, Serialize};

use crate::text_form::define_text_form;

/// Random bytes from the operator. A statement that signs them was exported after their creation. `Display` and `FromStr`
/// use `huddle-challenge:...`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Challenge(pub [u8; 10]);

define_text_form!(Challenge, "challenge");
