//! Detects that the process has not run for a while, so that the group may have ordered without it.

use std::time::Duration;

use huddle_types::Instant;

use super::Engine;

/// An engine that has not run for longer than this was stopped.
const PAUSE_TIMEOUT: Duration = Duration::from_secs(3);
/// A busy group orders more in a pause of this length than pulls repair before the block timeout starts a sync.
const SYNC_PAUSE_TIMEOUT: Duration = Duration::from_millis(1500);
/// An idle engine runs at each multiple of this, so that all groups of a device share one wake-up.
const HEARTBEAT_INTERVAL_US: u64 = 1_000_000;

impl Engine {
    /// Moves the engine's time to `now`, and handles a pause since the last [`Self::record_heartbeat`].
    pub(super) fn advance_clock(&mut self, now: Instant) {
        self.now = self.now.max(now);
        let paused_at = self.heartbeat_at.take_if(|time| self.now - *time > SYNC_PAUSE_TIMEOUT);
        let Some(paused_at) = paused_at.filter(|_| self.is_radio_on()) else { return };
        if self.now - paused_at > PAUSE_TIMEOUT {
            self.handle_absence();
        } else if self.consensus.has_unordered_payload() && !self.catch_up.is_catching_up() {
            self.has_input = true;
            self.arrivals.skip_buffered_datagrams(self.now);
            self.start_catch_up();
        }
    }

    /// Records that the engine has run, and schedules the next run unless a pause cannot make the ledger stale.
    pub(super) fn record_heartbeat(&mut self) {
        self.heartbeat_at = (self.is_radio_on() && !self.ledger.is_closed()).then_some(self.now);
        let next_time = Instant((self.now.0 + 1).next_multiple_of(HEARTBEAT_INTERVAL_US));
        self.set_deadline(self.heartbeat_at.and(Some(next_time)));
    }

    /// Notes that the process has not run for a while.
    pub(super) fn handle_absence(&mut self) {
        self.has_input = true;
        self.arrivals.skip_buffered_datagrams(self.now);
        self.expire_freshness();
        self.start_catch_up();
    }
}
