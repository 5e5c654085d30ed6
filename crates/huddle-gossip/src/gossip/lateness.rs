//! Keeps a node's own lateness from counting as loss.

use huddle_types::{Instant, ReadHorizon};

use super::Gossip;

impl Gossip {
    /// Sets how far input has been read. No event is pulled or repeated for a timeout beyond that. Call it whenever the
    /// time advances, or never.
    pub fn set_read_horizon(&mut self, horizon: ReadHorizon) {
        self.puller.read_horizon = horizon;
    }

    /// Records that this node runs its timers late. The group may be silent only because it waits for this node's turn.
    pub fn record_late_step(&mut self, now: Instant) {
        self.puller.restart_timeout(now);
    }

    /// Records that the host has dropped frames up to `time`, so that no gap across it is reported as loss.
    pub fn record_overflow(&mut self, time: Instant) {
        self.loss.record_overflow(time);
    }
}
