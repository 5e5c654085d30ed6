//! Silences an idle customer that has left its stall's range.

use std::time::Duration;

use huddle_types::Instant;

/// An idle customer sends nothing once it has run for this long without a sign of its stall. Voters in range send about
/// one frame per second, and one of those ends the silence.
const DORMANCY_TIMEOUT: Duration = Duration::from_secs(10);
/// A longer time between two steps is a pause or a sleep, in which the node could hear nothing.
const MAX_STEP_INTERVAL: Duration = Duration::from_secs(1);

/// Measures for how long a customer has had no reason to send.
#[derive(Default)]
pub(crate) struct Dormancy {
    idle_duration: Duration,
    updated_at: Option<Instant>,
    last_contact_at: Option<Instant>,
}

impl Dormancy {
    /// Returns whether the node must start no exchange of its own. It still answers its neighbors' catch-up requests.
    pub fn is_dormant(&self) -> bool {
        self.idle_duration >= DORMANCY_TIMEOUT
    }

    /// `contact_at` is the time of the latest sign of the stall.
    pub fn record_step(&mut self, now: Instant, is_active: bool, contact_at: Option<Instant>) {
        let interval = self.updated_at.replace(now).map_or(Duration::ZERO, |time| MAX_STEP_INTERVAL.min(now - time));
        let has_contact = std::mem::replace(&mut self.last_contact_at, contact_at) < contact_at;
        self.idle_duration = if is_active || has_contact { Duration::ZERO } else { self.idle_duration + interval };
    }
}
