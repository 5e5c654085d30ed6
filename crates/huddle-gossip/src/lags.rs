//! How far the neighbors lag, from which the coding window is derived.
//!
//! A wide window costs every member airtime and computation. It pays when many neighbors lag, as under fading. A few
//! lagging or lying neighbors do not widen it, and use requests instead.

use std::time::Duration;

use huddle_link::PeerTable;
use huddle_types::{Instant, PeerId};

/// How fast a reported lag is forgotten, in seconds per second. One fade predicts more of them.
const LAG_DECAY: f64 = 0.05;
const NEIGHBOR_TIMEOUT: Duration = Duration::from_secs(4);

#[derive(Default)]
struct PeerLag {
    heard_at: Instant,
    max_lag: Duration,
}

#[derive(Default)]
pub(crate) struct PeerLags(PeerTable<PeerLag>);

impl PeerLags {
    pub fn record_lag(&mut self, now: Instant, peer: PeerId, lag: Duration) {
        let state = self.0.get_or_insert(now, peer);
        let max_lag = state.max_lag.saturating_sub((now - state.heard_at).mul_f64(LAG_DECAY)).max(lag);
        *state = PeerLag { heard_at: now, max_lag };
    }

    fn iter_neighbors(&self, now: Instant) -> impl Iterator<Item = &PeerLag> {
        self.0.values().filter(move |state| now - state.heard_at < NEIGHBOR_TIMEOUT)
    }

    pub fn count_neighbors(&self, now: Instant) -> usize {
        self.iter_neighbors(now).count()
    }

    /// Returns the longest lag that more than a third of the neighbors have had recently.
    pub fn compute_common_lag(&self, now: Instant) -> Duration {
        let mut lags: Vec<Duration> = self.iter_neighbors(now).map(|state| state.max_lag).collect();
        lags.sort_unstable();
        lags.iter().rev().nth(lags.len() / 3).copied().unwrap_or_default()
    }
}
