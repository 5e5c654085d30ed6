//! The timeout of a payment, for customers with and without a ledger.

use std::time::Duration;

use huddle_types::{Instant, TimestampMs};
use serde::{Deserialize, Serialize};

/// When a payment lapses: by the monotonic clock or by the wall clock, whichever is first. Only the wall clock spans a restart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Expiry {
    /// The wall clock at the submission.
    pub submitted_ms: TimestampMs,
    /// The payment's timeout.
    pub timeout_s: u32,
    /// `None` in a stored one, until [`Self::start`].
    #[serde(skip)]
    pub deadline: Option<Instant>,
}

impl Expiry {
    /// Sets the monotonic deadline from the wall clock, which reads `now_ms` at `now`.
    pub fn start(self, now: Instant, now_ms: TimestampMs) -> Self {
        Self { deadline: Some(now + self.get_remaining_time(now, now_ms)), ..self }
    }

    /// Returns the time left at `now`, when the wall clock reads `now_ms`.
    pub fn get_remaining_time(self, now: Instant, now_ms: TimestampMs) -> Duration {
        let elapsed = Duration::from_millis(now_ms.saturating_sub(self.submitted_ms));
        let remaining = Duration::from_secs(self.timeout_s.into()).saturating_sub(elapsed);
        match self.deadline {
            Some(deadline) => remaining.min(deadline - now),
            // The clock was set back by an unknown amount.
            None if now_ms < self.submitted_ms => Duration::ZERO,
            None => remaining,
        }
    }
}
