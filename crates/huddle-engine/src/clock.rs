//! The wall clock, derived from the monotonic one.

use huddle_types::{EventBody, Instant, TimestampMs};

/// One simultaneous reading of both clocks.
#[derive(Clone, Copy)]
pub(crate) struct WallClock {
    pub read_at: Instant,
    pub unix_time_ms: TimestampMs,
}

impl WallClock {
    /// Returns the wall clock's reading at `now`.
    pub fn get_unix_time_ms(self, now: Instant) -> TimestampMs {
        self.unix_time_ms.saturating_add((now - self.read_at).as_millis() as u64)
    }

    /// Returns the timestamp of an event created at `now`.
    pub fn get_event_timestamp_ms(self, now: Instant) -> TimestampMs {
        let unix_time_ms = self.get_unix_time_ms(now);
        unix_time_ms - unix_time_ms % EventBody::TIMESTAMP_STEP_MS
    }
}
