//! The node's monotonic and wall clocks.

use std::sync::atomic::{AtomicI64, Ordering};
use std::time::UNIX_EPOCH;

use huddle_types::{Instant, TimestampMs};

pub(crate) struct Clock {
    origin: std::time::Instant,
    offset_ms: AtomicI64,
}

impl Clock {
    pub fn new() -> Self {
        Self { origin: std::time::Instant::now(), offset_ms: AtomicI64::new(0) }
    }

    pub fn read_monotonic(&self) -> Instant {
        self.convert_instant(std::time::Instant::now())
    }

    pub fn convert_instant(&self, instant: std::time::Instant) -> Instant {
        Instant::default() + instant.saturating_duration_since(self.origin)
    }

    pub fn read_wall_clock(&self) -> TimestampMs {
        let system_time_ms = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        system_time_ms.saturating_add_signed(self.offset_ms.load(Ordering::Relaxed))
    }

    pub fn set_offset(&self, offset_ms: i64) {
        self.offset_ms.store(offset_ms, Ordering::Relaxed);
    }
}
