//! Ends a slow estimate once its cause has ended. Delays, reports and trains are unsigned, so none may have a lasting effect.

use std::time::Duration;

use huddle_types::Instant;

use super::traffic::AirtimeModel;

/// How long the throughput of a saturated channel limits the estimate in full. New trains arrive within this time.
const SATURATION_TIMEOUT: Duration = Duration::from_secs(4);
/// The limit then doubles in this time, which is about how long a new saturation takes to detect.
const LIMIT_DOUBLING_TIME: Duration = Duration::from_secs(2);
/// A slow channel is measured again after this fraction of the time for which it has been slow, and at most this often.
const TRAIN_INTERVAL_FRACTION: f64 = 0.125;
const MIN_TRAIN_INTERVAL: Duration = Duration::from_secs(4);

#[derive(Default)]
pub(super) struct EstimateRecovery {
    /// When most neighbors last had a standing queue, and the model that the throughput then implied.
    saturation: Option<(Instant, AirtimeModel)>,
    /// Since when the measured model has been much slower than the initial one.
    slow_since: Option<Instant>,
    /// When a probe was last sent or heard.
    probed_at: Instant,
    is_last_probe_own: bool,
}

impl EstimateRecovery {
    pub fn record_saturation(&mut self, now: Instant, model: AirtimeModel) {
        (self.saturation, self.slow_since) = (Some((now, model)), None);
    }

    pub fn has_recent_saturation(&self, now: Instant) -> bool {
        self.saturation.is_some_and(|(time, _)| now - time < SATURATION_TIMEOUT)
    }

    /// Returns the fastest model that the last saturation allows at `now`.
    pub fn compute_saturation_limit(&self, now: Instant) -> Option<AirtimeModel> {
        let (time, model) = self.saturation?;
        let doubling_count = (now - time).saturating_sub(SATURATION_TIMEOUT).div_duration_f64(LIMIT_DOUBLING_TIME);
        Some(AirtimeModel { byte_time_s: model.byte_time_s * (-doubling_count).exp2(), ..model })
    }

    pub fn set_slow(&mut self, now: Instant, is_slow: bool) {
        self.slow_since = self.slow_since.or(Some(now)).filter(|_| is_slow);
    }

    pub fn record_probe(&mut self, now: Instant, is_own: bool) {
        (self.probed_at, self.is_last_probe_own) = (now, is_own);
    }

    /// Returns whether a train should check that the channel is still slow. A slow group takes too few turns for their
    /// count to decide that. A sender learns nothing from its own train, so it lets a neighbor send the next.
    pub fn is_train_due(&self, now: Instant) -> bool {
        self.slow_since.is_some_and(|since| {
            let interval = MIN_TRAIN_INTERVAL.max((now - since).mul_f64(TRAIN_INTERVAL_FRACTION));
            now - self.probed_at > interval * (1 + u32::from(self.is_last_probe_own))
        })
    }
}
