//! Measures the time that a group's received frames take, including their wait for a core.

use std::ops::Range;
use std::time::Duration;

use huddle_engine::Engine;
use huddle_types::Instant;

#[derive(Default)]
pub(super) struct BatchMeter {
    /// When the previous batch was read, and when its processing ended.
    previous: Range<Instant>,
}

impl BatchMeter {
    /// Returns the duration of `batch`, plus the time by which its oldest frame, which arrived at `arrival_time`, was overdue.
    /// No time counts twice. A frame that arrived before the previous read was delayed by the transport, which no period helps.
    pub fn record_batch(&mut self, arrival_time: Option<Instant>, batch: Range<Instant>) -> Duration {
        let previous = std::mem::replace(&mut self.previous, batch.clone());
        let due_at = arrival_time.filter(|&time| time >= previous.start).map(|time| time + Engine::MAX_RECEIVE_DELAY);
        batch.end - due_at.map_or(batch.start, |time| time.clamp(previous.end.min(batch.start), batch.start))
    }
}

/// Returns `busy_time` with its part beyond `cpu_time` counted twice. A node that waits for a core shares it, and the period
/// must also leave room for the bursts of the other processes (`journal/read-horizon.md`).
pub(super) fn weigh_core_wait(busy_time: Duration, cpu_time: Option<Duration>) -> Duration {
    busy_time + busy_time.saturating_sub(cpu_time.unwrap_or(busy_time))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_wait_for_a_core_has_a_double_weight() {
        let weigh_batch =
            |cpu_ms: Option<u64>| weigh_core_wait(Duration::from_millis(50), cpu_ms.map(Duration::from_millis));
        assert_eq!([None, Some(50), Some(10)].map(|cpu_ms| weigh_batch(cpu_ms).as_millis()), [50, 50, 90]);
    }

    #[test]
    fn wait_for_a_core_counts_once_and_a_late_transport_does_not() {
        let mut meter = BatchMeter::default();
        let mut record_batch = |arrival_ms: u64, read_ms: u64, end_ms: u64| {
            let batch = Instant(read_ms * 1000)..Instant(end_ms * 1000);
            meter.record_batch(Some(Instant(arrival_ms * 1000)), batch).as_millis()
        };
        assert_eq!(record_batch(5000, 5020, 5021), 1);
        assert_eq!(record_batch(5030, 5200, 5700), 610);
        assert_eq!(record_batch(5210, 5750, 5751), 51);
        assert_eq!(record_batch(4000, 5780, 5781), 1);
    }
}
