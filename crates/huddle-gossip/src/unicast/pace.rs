//! The period that unicast traffic calls for, and how long a burst of it postpones the next turn.

use std::time::Duration;

use huddle_types::{ChannelEstimate, Instant, Medium};

use super::neighbors::Topology;
use super::route::Route;

const INITIAL_COPY_BYTES: f64 = 250.0;
/// Each copy costs a system call at both ends and wakes its receiver, however fast the link is.
const MIN_COPY_INTERVAL: Duration = Duration::from_millis(4);
/// Other frames count toward the period up to this fraction of the copies. Many of them are sent at a fixed rate, so
/// without a limit a longer period would collect more of them and grow further.
const MAX_EXTRA_FRACTION: f64 = 0.5;
/// One turn raises the mean at most toward this multiple of it. A burst postpones the next turn instead.
const MAX_SAMPLE_FACTOR: f64 = 3.0;
/// A node that sends more than this multiple of its share postpones its turn.
const MAX_OVERLOAD: f64 = 1.3;
/// Frames other than copies postpone a turn by at most this many periods. Otherwise a node with more to relay than the
/// others would never get a turn.
const MAX_POSTPONED_PERIODS: u32 = 3;
/// A puller adopts the period of its source up to this factor from its own estimate.
const MAX_SOURCE_FACTOR: u32 = 2;

/// What the pace depends on besides the frames sent.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct PaceInputs {
    pub topology: Topology,
    pub route: Route,
    /// The period at which the exchanges that this node has to allow for use the airtime.
    pub pull_period: Duration,
    /// The fraction of the members with a share of the airtime that send copies.
    pub copy_weight: f64,
    /// The number of exchanges per period that start on a timer.
    pub exchanges_per_period: f64,
    /// The period of the source, if this node follows that.
    pub source_period: Option<Duration>,
    pub min_period: Duration,
}

impl PaceInputs {
    /// Returns whether the period has to be derived again.
    pub fn differs_from(&self, other: &Self) -> bool {
        (self.topology, self.route, self.source_period) != (other.topology, other.route, other.source_period)
    }
}

/// `channel` arguments describe this node's own share. Byte counts include the overhead of each frame.
pub(crate) struct UnicastPace {
    is_shared: bool,
    pub(super) inputs: PaceInputs,
    /// For how long the next turn still may wait for an exchange.
    pub(super) turn_delay: Duration,
    /// The mean traffic per turn, divided by the number of copies.
    mean_copy_bytes: f64,
    /// The traffic since the last turn, and the number of events verified meanwhile.
    copy_bytes: f64,
    extra_bytes: f64,
    pub(super) verified_count: u32,
    turn_at: Instant,
    /// When the frames sent so far fit within the overload that is allowed.
    drained_at: Instant,
}

impl UnicastPace {
    pub fn new(now: Instant, medium: Medium) -> Self {
        Self {
            is_shared: medium == Medium::SharedUnicast,
            inputs: PaceInputs { copy_weight: 1.0, exchanges_per_period: 1.0, ..PaceInputs::default() },

            turn_delay: Duration::ZERO,
            mean_copy_bytes: INITIAL_COPY_BYTES,
            copy_bytes: 0.0,
            extra_bytes: 0.0,
            verified_count: 0,
            turn_at: now,
            drained_at: now,
        }
    }

    /// Returns whether a missing event is likely to arrive unasked.
    pub fn expects_repair(&self) -> bool {
        matches!(self.inputs.route, Route::Direct | Route::PushedMesh)
    }

    /// Returns when the turn that is `scheduled` may start.
    pub fn postpone_turn(&self, scheduled: Instant) -> Instant {
        (scheduled + self.turn_delay).max(self.drained_at)
    }

    /// Returns the period at which turns like the recent ones use this node's share.
    pub fn get_own_period(&self, channel: &ChannelEstimate) -> Duration {
        let copy_cost = channel.get_frame_interval((self.mean_copy_bytes - channel.frame_overhead_bytes).max(0.0));
        match self.inputs.route {
            Route::Hub | Route::PulledMesh => self.inputs.pull_period,
            Route::Direct | Route::PushedMesh => {
                self.inputs.pull_period + copy_cost.mul_f64(self.inputs.copy_weight) * self.count_copies()
            }
        }
    }

    /// Returns the period to use, given the `mean_period` of the voters' feedback. A puller gets little feedback.
    pub fn select_period(&self, mean_period: Duration, channel: &ChannelEstimate) -> Duration {
        let own_period = self.get_own_period(channel).max(self.inputs.min_period);
        match (self.inputs.source_period, self.inputs.route) {
            (Some(period), _) => period.clamp(own_period / MAX_SOURCE_FACTOR, own_period * MAX_SOURCE_FACTOR),
            (None, Route::Hub) => own_period,
            (None, _) => mean_period.max(self.inputs.min_period).max(MIN_COPY_INTERVAL * self.count_copies()),
        }
    }

    pub(super) fn get_pull_interval(&self, period: Duration) -> Duration {
        if self.inputs.route == Route::PushedMesh {
            Duration::ZERO
        } else {
            period.div_f64(self.inputs.exchanges_per_period)
        }
    }

    fn count_copies(&self) -> u32 {
        self.inputs.topology.copy_count.max(1) as u32
    }

    pub(super) fn record_frame(
        &mut self,
        now: Instant,
        (byte_count, is_copy): (usize, bool),
        channel: &ChannelEstimate,
        period: Duration,
    ) {
        // The period is the voters' mean, so a busy payer uses what the others leave of their shares.
        let borrowed_shares = if self.is_shared && is_copy { f64::from(self.count_copies()).sqrt() } else { 0.0 };
        let cost = channel.get_frame_interval(byte_count as f64).div_f64(MAX_OVERLOAD.max(borrowed_shares));
        let drained_at = self.drained_at.max(now.saturating_sub(period)) + cost;
        if is_copy {
            self.copy_bytes += byte_count as f64 + channel.frame_overhead_bytes;
            self.drained_at = drained_at;
        } else {
            self.extra_bytes += byte_count as f64 + channel.frame_overhead_bytes;
            self.drained_at = self.drained_at.max(drained_at.min(self.turn_at + MAX_POSTPONED_PERIODS * period));
        }
    }

    /// Moves the mean toward the traffic since the last turn by `weight`, or faster after a burst.
    pub fn start_turn(&mut self, now: Instant, weight: f64, voter_count: u32) {
        let (copy_bytes, extra_bytes) = (std::mem::take(&mut self.copy_bytes), std::mem::take(&mut self.extra_bytes));
        let verified_count = std::mem::take(&mut self.verified_count);
        self.turn_at = now;
        let extra_bytes = if self.inputs.route == Route::PushedMesh {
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
