//! When a node announces itself over all its links.

use std::time::Duration;

use huddle_types::Instant;

const MIN_INTERVAL: Duration = Duration::from_millis(200);
/// The interval doubles this many times.
const MAX_BACKOFF: u32 = 6;
/// The fraction of a node's airtime that hellos take before the interval has doubled.
const AIRTIME_SHARE: f64 = 0.5;

/// Each method takes `cost`, the interval at which hellos would use all of this node's airtime. It grows as neighbors
/// are found, so the schedule keeps the time of the last hello rather than that of the next.
#[derive(Default)]
pub(super) struct HelloSchedule {
    sent_at: Option<Instant>,
    backoff: Option<u32>,
}

impl HelloSchedule {
    /// Makes the next hellos frequent, because their content has changed or peers may have dropped this node.
    pub fn restart_backoff(&mut self) {
        self.backoff = None;
    }

    pub fn get_due_time(&self, cost: Duration) -> Instant {
        let interval = self.backoff.map_or(cost, |backoff| compute_interval(cost, backoff));
        self.sent_at.map_or(Instant::default(), |sent_at| sent_at + interval)
    }

    pub fn record_sent(&mut self, now: Instant) {
        self.sent_at = Some(now);
        self.backoff = Some(self.backoff.map_or(0, |backoff| MAX_BACKOFF.min(backoff + 1)));
    }

    /// Returns whether few hellos have followed the last restart, so that neighbors may still be unknown.
    pub fn is_recently_restarted(&self) -> bool {
        self.backoff < Some(MAX_BACKOFF - 1)
    }

    /// Returns whether every neighbor was sent a hello after `time`.
    pub fn has_sent_since(&self, time: Instant) -> bool {
        self.sent_at > Some(time)
    }

    /// Returns the longest interval between two hellos of a neighbor.
    pub fn get_max_interval(cost: Duration) -> Duration {
        compute_interval(cost, MAX_BACKOFF)
    }
}

fn compute_interval(cost: Duration, backoff: u32) -> Duration {
    MIN_INTERVAL.max(cost.div_f64(AIRTIME_SHARE)) * (1 << backoff)
}
