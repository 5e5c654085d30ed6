//! Predicts the airtime of one period, in bytes with the overhead of each frame.

use super::MIN_CODED_FRAME_BYTES;

/// The bytes of a copy, or of a pull and its answer, other than the sequences and the events.
const HEADER_BYTES: f64 = 20.0;
/// Exchanges beyond the least number take this fraction of the events' airtime. They shorten the wait for a decision.
const EXTRA_EXCHANGE_FRACTION: f64 = 0.1;

pub(super) struct CostModel {
    pub voter_count: f64,
    pub mean_event_bytes: f64,
    pub max_frame_bytes: f64,
    pub overhead_bytes: f64,
    /// The mean number of pulls for one that is answered.
    pub attempt_count: f64,
    pub min_exchange_count: f64,
}

impl CostModel {
    /// Returns the cost of one copy of a turn.
    pub fn compute_copy_bytes(&self) -> f64 {
        // Repair data or requests multiply the bytes about as loss multiplies the attempts.
        if self.max_frame_bytes < MIN_CODED_FRAME_BYTES as f64 {
            (self.overhead_bytes * (self.mean_event_bytes / self.max_frame_bytes).max(1.0) + self.mean_event_bytes)
                * self.attempt_count
        } else {
            self.overhead_bytes + HEADER_BYTES + self.mean_event_bytes * self.attempt_count
        }
    }

    /// Returns the cost of supplying one member by exchanges.
    pub fn compute_puller_bytes(&self) -> f64 {
        self.compute_event_bytes() + self.count_exchanges() * self.compute_exchange_bytes()
    }

    /// Returns the number of one member's exchanges per period.
    pub fn count_exchanges(&self) -> f64 {
        self.min_exchange_count + EXTRA_EXCHANGE_FRACTION * self.compute_event_bytes() / self.compute_exchange_bytes()
    }

    /// A pull and its answer are each lost independently, so a frame takes the square root of the attempts.
    fn compute_event_bytes(&self) -> f64 {
        let used_bytes = (self.max_frame_bytes - self.mean_event_bytes / 2.0).max(self.max_frame_bytes / 2.0);
        self.voter_count * self.mean_event_bytes * (1.0 + self.overhead_bytes / used_bytes) * self.attempt_count.sqrt()
    }

    fn compute_exchange_bytes(&self) -> f64 {
        (self.overhead_bytes + HEADER_BYTES + self.voter_count) * self.attempt_count
            + self.overhead_bytes * self.attempt_count.sqrt()
    }
}
