//! Slows the turns to what a quorum can process. Voters that are short of CPU would otherwise fall behind until their
//! sockets overflow, and then spend their time syncing.

use std::time::Duration;

use huddle_types::{Instant, VoterId, get_quorum};
use rustc_hash::FxHashMap;

/// The fraction of its time that a voter spends on frames at the period that it asks for. The rest drains a backlog.
const MAX_BUSY_FRACTION: f64 = 0.6;
/// A request outlasts the backlog of its sender, which takes no turn meanwhile, but not a long idle interval.
const REQUEST_TIMEOUT_PERIODS: u32 = 16;

#[derive(Default)]
pub(crate) struct CpuLoad {
    /// The frames since the last [`Self::record_batch`].
    pub batch_frame_count: usize,
    /// The frames since this voter's last turn, and the time that they took.
    frame_count: usize,
    processing_time: Duration,
    /// The period that each voter last asked for, and when.
    requests: FxHashMap<VoterId, (Duration, Instant)>,
}

impl CpuLoad {
    /// Ignores a batch without a frame of this group, whose cost no period can lower.
    pub fn record_batch(&mut self, processing_time: Duration) {
        if self.batch_frame_count > 0 {
            self.frame_count += std::mem::take(&mut self.batch_frame_count);
            self.processing_time += processing_time;
        }
    }

    /// Returns the period in milliseconds to ask for in this voter's turn, unless it is far below the present `period`.
    pub fn take_request(&mut self, period: Duration, voter_count: usize) -> Option<u16> {
        let round_count = (std::mem::take(&mut self.frame_count) as f64 / voter_count as f64).max(0.2);
        let request = std::mem::take(&mut self.processing_time).div_f64(round_count * MAX_BUSY_FRACTION);
        // Only a turn withdraws a request, so one stalled batch must not postpone the next turn for long.
        (request > period / 2).then(|| request.min(3 * period).as_millis().try_into().unwrap_or(u16::MAX))
    }

    /// Records what a turn of `voter` asked for.
    pub fn record_request(&mut self, now: Instant, voter: VoterId, period_ms: Option<u16>) {
        match period_ms {
            Some(period_ms) => self.requests.insert(voter, (Duration::from_millis(period_ms.into()), now)),
            None => self.requests.remove(&voter),
        };
    }

    /// Returns the shortest period that suits a quorum of `voters`, which dishonest voters alone cannot raise.
    pub fn compute_min_period(&mut self, now: Instant, voters: &[VoterId]) -> Duration {
        self.requests.retain(|voter, &mut (period, time)| {
            now - time < period * REQUEST_TIMEOUT_PERIODS && voters.contains(voter)
        });
        let mut periods = Vec::from_iter(self.requests.values().map(|&(period, _)| period));
        periods.sort_unstable();
        periods.into_iter().nth_back(voters.len().saturating_sub(get_quorum(voters.len()))).unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_stalled_batch_at_most_triples_one_period() {
        let (mut load, period) = (CpuLoad { batch_frame_count: 5, ..CpuLoad::default() }, Duration::from_millis(300));
        load.record_batch(Duration::from_secs(2));
        assert_eq!([(); 2].map(|()| load.take_request(period, 80)), [Some(900), None]);
    }

    #[test]
    fn fewer_than_a_third_of_the_voters_cannot_raise_the_period() {
        let (mut load, now, voters) = (CpuLoad::default(), Instant(0), Vec::from_iter((0..7).map(VoterId)));
        for voter in [0, 1, 99] {
            load.record_request(now, VoterId(voter), Some(u16::MAX));
        }
        assert_eq!(load.compute_min_period(now, &voters), Duration::ZERO);
        load.record_request(now, VoterId(2), Some(300));
        assert_eq!(load.compute_min_period(now, &voters), Duration::from_millis(300));
    }
}
