//! Detects that the process has not run for a while, so that the group may have ordered without it.

use std::time::Duration;

use huddle_types::Instant;

const LONG_PAUSE_TIMEOUT: Duration = Duration::from_secs(3);
const SHORT_PAUSE_TIMEOUT: Duration = Duration::from_millis(1500);
/// An idle engine runs at each multiple of this, so that all groups of a device share one wake-up.
const HEARTBEAT_INTERVAL_US: u64 = 1_000_000;

pub(crate) enum Pause {
    /// A busy group has ordered more than pulls repair before the block timeout starts a sync.
    Short,
    /// The process was stopped.
    Long,
}

#[derive(Default)]
pub(crate) struct PauseDetector {
    /// When the engine last ran, if a pause since then would make the ledger stale.
    heartbeat_at: Option<Instant>,
}

impl PauseDetector {
    /// Returns the pause since the last [`Self::record_heartbeat`], once.
    pub fn poll_pause(&mut self, now: Instant) -> Option<Pause> {
        let paused_at = self.heartbeat_at.take_if(|time| now - *time > SHORT_PAUSE_TIMEOUT)?;
        Some(if now - paused_at > LONG_PAUSE_TIMEOUT { Pause::Long } else { Pause::Short })
    }

    /// Records that the engine has run. Returns when it must run next, if a pause `can_outdate_ledger`.
    pub fn record_heartbeat(&mut self, now: Instant, can_outdate_ledger: bool) -> Option<Instant> {
        self.heartbeat_at = can_outdate_ledger.then_some(now);
        can_outdate_ledger.then(|| Instant((now.0 + 1).next_multiple_of(HEARTBEAT_INTERVAL_US)))
    }
}
