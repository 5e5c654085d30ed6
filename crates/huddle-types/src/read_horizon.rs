//! The time up to which a node has read its input.

use std::time::Duration;

use crate::Instant;

/// Compares receive timeouts with the input that a node has read, so that its own lateness expires none.
///
/// A *receive timeout* is one from which a node concludes that something was lost or that a peer is silent. Input is read in
/// the order of arrival from a bounded queue, so a flood delays such a timeout by at most the time to read that queue.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct ReadHorizon {
    now: Instant,
    lag: Duration,
}

impl ReadHorizon {
    /// Every receive timeout allows for this wait between a datagram's arrival and its processing.
    const TOLERANCE: Duration = Duration::from_millis(20);

    /// Returns the horizon at `now` of a node that has processed every datagram that arrived before `read_until`.
    pub fn new(now: Instant, read_until: Instant) -> Self {
        Self { now, lag: (now - read_until).saturating_sub(Self::TOLERANCE) }
    }

    /// Returns by how much the horizon precedes the present.
    pub fn get_lag(self) -> Duration {
        self.lag
    }

    /// Returns the time up to which receive timeouts have expired.
    pub fn get_time(self) -> Instant {
        self.now.saturating_sub(self.lag)
    }

    /// Returns `timeout`, unless that has passed and input from before it is unread. It then returns when to check again.
    pub fn defer_timeout(self, timeout: Instant) -> Instant {
        if self.get_time() < timeout && timeout <= self.now { self.now + Self::TOLERANCE } else { timeout }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_timeout_between_the_horizon_and_the_present_is_deferred() {
        let horizon = ReadHorizon::new(Instant(5_000_000), Instant(2_000_000));
        let deferred_ms =
            [2020, 2021, 5000, 5001].map(|time_ms| horizon.defer_timeout(Instant(time_ms * 1000)).0 / 1000);
        assert_eq!(deferred_ms, [2020, 5020, 5020, 5001]);
    }
}
