//! Congestion control for a shared unicast channel, on which no node hears enough to measure the load.
//!
//! The scheduler's rates and most retry timers derive from the estimated bitrate. Lowering it while the neighbors' frames
//! wait in their queues therefore slows all traffic, before retries of the queued frames add to it.

use std::time::Duration;

/// Longer than a burst of copies or jitter explains.
const TARGET_QUEUE_DELAY: Duration = Duration::from_millis(600);
const MAX_SLOWDOWN: f64 = 5.0;
/// The slowdown follows the delay with this time constant.
const TIME_CONSTANT: Duration = Duration::from_secs(1);
/// How long a neighbor's delay counts.
pub(super) const DELAY_TIMEOUT: Duration = Duration::from_secs(3);
/// The quantile of the neighbors' delays that counts. A dishonest third cannot raise it.
pub(super) const DELAY_QUANTILE: f64 = 2.0 / 3.0;

/// Returns the factor by which airtime counts, `elapsed` after it was `slowdown`.
pub(super) fn update_slowdown(slowdown: f64, queue_delay_s: f64, elapsed: Duration) -> f64 {
    let target = (queue_delay_s / TARGET_QUEUE_DELAY.as_secs_f64()).clamp(1.0, MAX_SLOWDOWN);
    target + (slowdown - target) * (-elapsed.div_duration_f64(TIME_CONSTANT)).exp()
}
