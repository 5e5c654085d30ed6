//! A virtual queue of the channel's traffic, which shows at once when airtime is idle.
//!
//! A rate meter lags by its time constant: it lets urgent symbols add to the burst of a checkpoint's signatures, and
//! then holds them back while the channel is idle again (`journal/catch-up.md`).

use std::time::Duration;

use huddle_types::Instant;

/// The utilization at which the queue drains.
pub(super) const URGENT_TARGET: f64 = 0.92;
/// Idle airtime counts for this long, so that the gaps between other senders' frames add up to a symbol.
const MAX_CREDIT: Duration = Duration::from_millis(20);
/// Traffic above the target is forgotten beyond this backlog.
const MAX_BACKLOG: Duration = Duration::from_millis(400);

#[derive(Default)]
pub(super) struct Backlog {
    drain_time: Instant,
}

impl Backlog {
    pub fn record_airtime(&mut self, now: Instant, airtime_s: f64) {
        let start = self.drain_time.max(now.saturating_sub(MAX_CREDIT));
        let service_time = Duration::from_secs_f64(airtime_s / URGENT_TARGET);
        self.drain_time = (start + service_time).min(now + MAX_BACKLOG.max(service_time));
    }

    /// Returns when the recorded traffic has left the queue.
    pub fn get_drain_time(&self) -> Instant {
        self.drain_time
    }
}
