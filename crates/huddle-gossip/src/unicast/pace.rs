//! The period that this node's own unicast traffic calls for, and how long a burst of it postpones the next turn.

use std::time::Duration;

use huddle_types::{ChannelEstimate, Instant, Medium};

use super::neighbors::Topology;

const INITIAL_COPY_BYTES: f64 = 250.0;
/// Each copy costs a system call at both ends and wakes its receiver, however fast the link is.
const MIN_COPY_INTERVAL: Duration = Duration::from_millis(4);
/// A crowd follows by pulls, at a cost for each event. A shorter period would add events and gain little time.
const MIN_CROWDED_PERIOD: Duration = Duration::from_millis(100);
/// One member of a crowd must be able to feed several others.
const MIN_CROWDED_EVENT_INTERVAL: Duration = Duration::from_millis(8);
/// A member of a crowd lags by about this long. Its retries follow the period, and so wait for its pulls.
const FOLLOWER_PERIOD: Duration = Duration::from_secs(1);
/// Other frames count toward the period up to this fraction of the copies. Many of them are sent at a fixed rate, so
/// without a limit a longer period would collect more of them and grow further.
const MAX_EXTRA_FRACTION: f64 = 0.5;
/// One turn raises the mean at most toward this multiple of it. A burst postpones the next turn instead.
const MAX_SAMPLE_FACTOR: f64 = 3.0;
/// A node that sends more than this multiple of its share postpones its turn.
const MAX_OVERLOAD: f64 = 1.3;
/// Frames other than copies postpone a turn by at most this many periods, or this long in a crowd. Otherwise a node
/// with more to relay than the others would never get a turn.
const MAX_POSTPONED_PERIODS: u32 = 3;
const MAX_CROWDED_POSTPONEMENT: Duration = Duration::from_secs(2);

/// `channel` arguments describe this node's own share. Byte counts include the overhead of each frame.
pub(crate) struct UnicastPace {
    is_shared: bool,
    topology: Topology,
    is_voter: bool,
    /// Whether no repair data is expected, so that a missing event is requested without waiting for it.
    pub is_uncoded: bool,
    /// The mean traffic per turn, divided by the number of copies.
    mean_copy_bytes: f64,
    /// The traffic since the last turn, and the number of events verified meanwhile.
    copy_bytes: f64,
    extra_bytes: f64,
    pub verified_count: u32,
    turn_at: Instant,
    /// When the frames sent so far fit within the overload that is allowed.
    pub drained_at: Instant,
}

impl UnicastPace {
    pub fn new(now: Instant, medium: Medium) -> Self {
        Self {
            is_shared: medium == Medium::SharedUnicast,
            topology: Topology::default(),
            is_voter: false,
            is_uncoded: false,
            mean_copy_bytes: INITIAL_COPY_BYTES,
            copy_bytes: 0.0,
            extra_bytes: 0.0,
            verified_count: 0,
            turn_at: now,
            drained_at: now,
        }
    }

    /// Returns whether the role differs from the last one.
    pub(super) fn set_role(&mut self, topology: Topology, is_voter: bool) -> bool {
        let previous = (self.topology, self.is_voter);
        (self.topology, self.is_voter) = (topology, is_voter);
        previous != (topology, is_voter)
    }

    pub(super) fn is_follower(&self) -> bool {
        self.topology.is_crowded && !self.is_voter
    }

    /// Returns the period at which turns like the recent ones use this node's share.
    pub fn get_own_period(&self, channel: &ChannelEstimate) -> Duration {
        channel.get_frame_interval((self.mean_copy_bytes - channel.frame_overhead_bytes).max(0.0)) * self.count_copies()
    }

    pub fn get_min_period(&self) -> Duration {
        let min_period = match (self.topology.is_crowded, self.is_voter) {
            (true, true) => MIN_CROWDED_PERIOD.max(MIN_CROWDED_EVENT_INTERVAL * self.count_copies()),
            (true, false) => FOLLOWER_PERIOD,
            (false, _) => Duration::ZERO,
        };
        min_period.max(MIN_COPY_INTERVAL * self.count_copies())
    }

    fn count_copies(&self) -> u32 {
        self.topology.copy_count.max(1) as u32
    }

    fn get_max_overload(&self, is_copy: bool) -> f64 {
        match (self.is_shared, self.topology.is_crowded) {
            // The events that a crowd pulls then displace turns, so the voters cannot outrun it.
            (true, true) => 1.0,
            // The period is the voters' mean, so a busy payer uses what the others leave of their shares.
            (true, false) if is_copy => MAX_OVERLOAD.max(f64::from(self.count_copies()).sqrt()),
            _ => MAX_OVERLOAD,
        }
    }

    pub(super) fn record_frame(
        &mut self,
        now: Instant,
        (byte_count, is_copy): (usize, bool),
        channel: &ChannelEstimate,
        period: Duration,
    ) {
        let cost = channel.get_frame_interval(byte_count as f64).div_f64(self.get_max_overload(is_copy));
        let drained_at = self.drained_at.max(now.saturating_sub(period)) + cost;
        if is_copy {
            self.copy_bytes += byte_count as f64 + channel.frame_overhead_bytes;
            self.drained_at = drained_at;
        } else {
            self.extra_bytes += byte_count as f64 + channel.frame_overhead_bytes;
            let min_limit = if self.topology.is_crowded { MAX_CROWDED_POSTPONEMENT } else { Duration::ZERO };
            let limit = self.turn_at + (MAX_POSTPONED_PERIODS * period).max(min_limit);
            self.drained_at = self.drained_at.max(drained_at.min(limit));
        }
    }

    /// Moves the mean toward the traffic since the last turn by `weight`, or faster after a burst.
    pub fn start_turn(&mut self, now: Instant, weight: f64, voter_count: u32) {
        let (copy_bytes, extra_bytes) = (std::mem::take(&mut self.copy_bytes), std::mem::take(&mut self.extra_bytes));
        let verified_count = std::mem::take(&mut self.verified_count);
        self.turn_at = now;
        let extra_bytes = if self.topology.is_mesh {
            // Scaled to one event per voter. Otherwise a node with a longer period would relay more per turn.
            extra_bytes * f64::from(voter_count) / f64::from(verified_count.max(voter_count / 2).max(1))
        } else {
            extra_bytes.min(MAX_EXTRA_FRACTION * copy_bytes)
        };
        if copy_bytes > 0.0 {
            let sample = (copy_bytes + extra_bytes) / f64::from(self.count_copies());
            let weight = if 2.0 * sample < self.mean_copy_bytes { (1.5 * weight).max(0.25) } else { weight };
            self.mean_copy_bytes +=
                weight * (sample.min(MAX_SAMPLE_FACTOR * self.mean_copy_bytes) - self.mean_copy_bytes);
        }
    }
}
