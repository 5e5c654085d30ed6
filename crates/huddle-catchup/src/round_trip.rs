//! Measures the time from a request to its offer, so that requests slow down when they queue.

use std::collections::VecDeque;
use std::time::Duration;

use huddle_types::Instant;

/// The lower bound covers a server's work and its wait for the channel. The upper one limits what late offers cost.
const BOUNDS: (Duration, Duration) = (Duration::from_millis(120), Duration::from_secs(3));
const MAX_OPEN_COUNT: usize = 16;

#[derive(Default)]
pub(crate) struct RoundTripMeter {
    serial: u8,
    /// The latest unanswered requests.
    open_requests: VecDeque<(u8, Instant)>,
    estimate: Duration,
}

impl RoundTripMeter {
    /// Returns the serial of the request.
    pub fn record_request(&mut self, now: Instant) -> u8 {
        self.serial = self.serial.wrapping_add(1);
        self.open_requests.push_front((self.serial, now));
        self.open_requests.truncate(MAX_OPEN_COUNT);
        self.serial
    }

    pub fn record_answer(&mut self, now: Instant, serial: u8) {
        let index = self.open_requests.iter().position(|(open, _)| *open == serial);
        if let Some((_, sent_at)) = index.and_then(|index| self.open_requests.remove(index)) {
            self.estimate = (self.get_estimate() + (now - sent_at).min(4 * self.get_estimate())) / 2;
        }
    }

    pub fn get_estimate(&self) -> Duration {
        self.estimate.clamp(BOUNDS.0, BOUNDS.1)
    }
}
