//! What an event submits for ordering.

use serde::{Deserialize, Serialize};

/// The entries of one event.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Payload {}

impl Payload {
    /// Returns the creator's running total of debits, if the payload holds entries of its own.
    pub fn get_spent_total(&self) -> Option<u64> {
        None
    }
}
