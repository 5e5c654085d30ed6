//! Whether ordering makes progress, and which voters count as missing.

use std::collections::BTreeMap;
use std::time::Duration;

use huddle_types::{Instant, VoterId};

/// Up to this roster size, a node that leaves may be the last holder of events or records.
pub(crate) const MAX_SMALL_VOTER_COUNT: usize = 9;
/// Ordering counts as stalled once work has waited this long without progress.
pub(crate) const STALL_TIMEOUT: Duration = Duration::from_secs(2);
/// While ordering makes progress, a voter is missing once it has been silent for this long.
const ACTIVE_TIMEOUT: Duration = Duration::from_secs(3);
/// The voters of a stalled group take turns to probe each other.
const STALLED_TIMEOUT_PER_VOTER: Duration = Duration::from_secs(2);
/// In an idle group each voter sends a summary about once per second and voter, and some are lost.
const IDLE_TIMEOUT_PER_VOTER: Duration = Duration::from_secs(8);
/// How long after a stall a node may still lack entries that the group has ordered meanwhile.
const STALL_RECOVERY_TIME: Duration = Duration::from_secs(3);
/// A silence grows by this fraction between two pings, so 9 of them fall into the second half of the idle timeout.
const PING_INTERVAL_FRACTION: f64 = 0.085;
/// The most by which a ping is late if its voter's monitoring ends after the ping's time. Every other ping is on time.
const MAX_RANGE_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// Schedules the relayed pings that tell a voter out of direct range from one that has left. They start at half of the idle
/// timeout, and their interval grows with the silence.
#[derive(Default)]
pub(crate) struct RangePings {
    pinged_at: BTreeMap<VoterId, Instant>,
    /// No voter needs a check before a frame arrives at this time.
    next_check_at: Instant,
}

impl RangePings {
    /// Returns whether to check the voters after a frame that arrived at `frame_time`. If so, pass the ping time of each voter
    /// that needs pings to [`Self::schedule_check`].
    pub fn start_check(&mut self, frame_time: Instant) -> bool {
        let is_due = self.next_check_at <= frame_time;
        if is_due {
            self.next_check_at = frame_time + MAX_RANGE_CHECK_INTERVAL;
        }
        is_due
    }

    /// Advances the next check to `ping_time` if that precedes it and `needs_ping`. Returns whether the ping is due at `frame_time`.
    pub fn schedule_check(&mut self, frame_time: Instant, ping_time: Instant, needs_ping: impl Fn() -> bool) -> bool {
        let is_needed = (ping_time <= frame_time || ping_time < self.next_check_at) && needs_ping();
        if is_needed {
            self.next_check_at = self.next_check_at.min(ping_time);
        }
        is_needed && ping_time <= frame_time
    }

    /// Returns when to ping `voter`, which was last heard at `heard_at`.
    pub fn get_ping_time(&self, voter: VoterId, heard_at: Instant, voter_count: usize) -> Instant {
        match self.pinged_at.get(&voter).filter(|&&pinged_at| pinged_at > heard_at) {
            Some(&pinged_at) => pinged_at + (pinged_at - heard_at).mul_f64(PING_INTERVAL_FRACTION),
            None => heard_at + IDLE_TIMEOUT_PER_VOTER * voter_count as u32 / 2,
        }
    }

    pub fn record_ping(&mut self, now: Instant, voter: VoterId) {
        self.pinged_at.insert(voter, now);
    }
}

pub(crate) struct Progress {
    is_waiting: bool,
    /// When an event was last ordered.
    pub ordered_at: Option<Instant>,
    /// The later of that and the start of the present wait.
    waiting_since: Instant,
    stall_ended_at: Option<Instant>,
}

impl Progress {
    pub fn new(now: Instant) -> Self {
        Self { is_waiting: false, ordered_at: None, waiting_since: now, stall_ended_at: None }
    }

    pub fn set_waiting(&mut self, now: Instant, is_waiting: bool) {
        if is_waiting && !self.is_waiting {
            self.waiting_since = now;
        }
        self.is_waiting = is_waiting;
    }

    pub fn record_ordered(&mut self, now: Instant) {
        if self.is_stalled(now) {
            self.stall_ended_at = Some(now);
        }
        (self.ordered_at, self.waiting_since) = (Some(now), now);
    }

    /// Returns when the present wait becomes, or became, a stall.
    pub fn get_stall_time(&self) -> Option<Instant> {
        self.is_waiting.then_some(self.waiting_since + STALL_TIMEOUT)
    }

    /// Returns whether an event was ordered within [`STALL_TIMEOUT`].
    pub fn is_ordering(&self, now: Instant) -> bool {
        self.ordered_at.is_some_and(|time| now < time + STALL_TIMEOUT)
    }

    pub fn is_stalled(&self, now: Instant) -> bool {
        self.get_stall_time().is_some_and(|stall_time| stall_time <= now)
    }

    /// Returns whether this node has no reason to think that the group has ordered entries without it.
    pub fn is_in_contact(&self, now: Instant) -> bool {
        !self.is_stalled(now) && self.get_contact_time() <= Some(now)
    }

    /// Returns when the last stall stops affecting [`Self::is_in_contact`].
    pub fn get_contact_time(&self) -> Option<Instant> {
        self.stall_ended_at.map(|ended_at| ended_at + STALL_RECOVERY_TIME)
    }

    /// Returns the time since which a voter must have been heard to count as present.
    pub fn get_presence_cutoff(&self, now: Instant, voter_count: usize) -> Instant {
        if self.is_stalled(now) {
            // Events from the other side of a partition still arrive shortly after the last one is ordered.
            return (self.waiting_since + STALL_TIMEOUT / 4)
                .max(now.saturating_sub(ACTIVE_TIMEOUT + STALLED_TIMEOUT_PER_VOTER * voter_count as u32));
        }
        let idle_cutoff = now.saturating_sub(IDLE_TIMEOUT_PER_VOTER * voter_count as u32);
        let last_activity = self.ordered_at.unwrap_or_default().saturating_sub(ACTIVE_TIMEOUT);
        idle_cutoff.max(last_activity)
    }
}
