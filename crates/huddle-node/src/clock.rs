//! The node's monotonic and wall clocks.

use std::time::{Duration, UNIX_EPOCH};

use huddle_types::{Instant, TimestampMs};
use rustix::time::{ClockId, clock_gettime};

/// The monotonic clock that keeps running while the device is suspended, which that of [`std::time::Instant`] does not.
#[cfg(any(target_os = "linux", target_os = "android"))]
const CONTINUOUS_CLOCK: ClockId = ClockId::Boottime;
#[cfg(target_vendor = "apple")]
const CONTINUOUS_CLOCK: ClockId = ClockId::Monotonic;

fn read_continuous_clock() -> Duration {
    clock_gettime(CONTINUOUS_CLOCK).try_into().expect("a monotonic clock is not negative")
}

pub(crate) fn read_thread_time() -> Option<Duration> {
    clock_gettime(ClockId::ThreadCPUTime).try_into().ok()
}

pub(crate) fn read_wall_clock() -> TimestampMs {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

pub(crate) struct Clock {
    origin: Duration,
    awake_origin: std::time::Instant,
    #[cfg(test)]
    pub simulated_suspend: parking_lot::Mutex<Duration>,
}

impl Clock {
    pub fn new() -> Self {
        Self {
            awake_origin: std::time::Instant::now(),
            origin: read_continuous_clock(),
            #[cfg(test)]
            simulated_suspend: Default::default(),
        }
    }

    pub fn read_monotonic(&self) -> Instant {
        let elapsed = read_continuous_clock().saturating_sub(self.origin);
        #[cfg(test)]
        let elapsed = elapsed + *self.simulated_suspend.lock();
        Instant::default() + elapsed
    }

    /// Returns for how long the device had been suspended in all at `now`, a recent result of [`Self::read_monotonic`].
    pub fn measure_suspend(&self, now: Instant) -> Duration {
        (now - Instant::default()).saturating_sub(self.awake_origin.elapsed())
    }

    /// Returns a function that converts recent instants.
    pub fn create_converter(&self) -> impl Fn(std::time::Instant) -> Instant + use<> {
        let (now, awake_now) = (self.read_monotonic(), std::time::Instant::now());
        move |instant| now.saturating_sub(awake_now.saturating_duration_since(instant))
    }
}
