//! Fits an airtime model to the probe trains that this node heard.

use std::collections::VecDeque;
use std::time::Duration;

use huddle_types::{Instant, Medium, PeerId};

use super::traffic::{AirtimeModel, Traffic};
use super::train::TrainSample;

/// A new sample replaces one of this age. None expires otherwise, so a quiet group need not measure again.
const SAMPLE_TIMEOUT: Duration = Duration::from_secs(240);
const MAX_SAMPLES_PER_PEER: usize = 4;
const MAX_SAMPLE_COUNT: usize = 256;
/// The relative error of a sample beyond its timing error, mostly from counting cross traffic under loss.
const RELATIVE_ERROR: f64 = 0.06;
/// On a fast channel jitter dominates every sample, and more trains would not help.
const MIN_SAMPLE_WEIGHT: f64 = 0.3;
const OUTLIER_SIGMAS: f64 = 3.0;
const MIN_COMPRESSION_FACTOR: f64 = 2.0;
/// The candidates for `overhead_bytes` are the squares up to this number's.
pub(super) const MAX_OVERHEAD_ROOT: u32 = 40;
/// The standard deviation of the prior on the square root of `overhead_bytes`.
const OVERHEAD_ROOT_SIGMA: f64 = 4.0;

/// `traffic` took `airtime_s`, with a standard error of `error_s`.
struct Observation {
    traffic: Traffic,
    airtime_s: f64,
    error_s: f64,
}

impl Observation {
    /// Returns the time per byte under `overhead_bytes`, and its timing error.
    fn compute_byte_time_s(&self, overhead_bytes: f64) -> (f64, f64) {
        let bytes = self.traffic.bytes + self.traffic.frame_count * overhead_bytes;
        (self.airtime_s / bytes, self.error_s / bytes)
    }

    fn compute_max_byte_time_s(&self, overhead_bytes: f64) -> f64 {
        let (time, error) = self.compute_byte_time_s(overhead_bytes);
        time.max(0.0) + OUTLIER_SIGMAS * error.hypot(RELATIVE_ERROR * time)
    }
}

#[derive(Default)]
pub(super) struct SampleWindow {
    samples: VecDeque<(Instant, PeerId, TrainSample)>,
}

impl SampleWindow {
    pub fn insert_sample(&mut self, now: Instant, peer: PeerId, sample: TrainSample) {
        let mut indices = (0..self.samples.len()).rev().filter(|&index| self.samples[index].1 == peer);
        if let Some(oldest) = indices.nth(MAX_SAMPLES_PER_PEER - 1) {
            self.samples.remove(oldest);
        } else if self.samples.len() >= MAX_SAMPLE_COUNT
            || self.samples.front().is_some_and(|&(time, ..)| now - time >= SAMPLE_TIMEOUT)
        {
            self.samples.pop_front();
        }
        self.samples.push_back((now, peer, sample));
    }

    pub fn retain_latest(&mut self, sample_count: usize) {
        self.samples.drain(..self.samples.len().saturating_sub(sample_count));
    }

    pub fn iter_senders(&self) -> impl Iterator<Item = PeerId> {
        self.samples.iter().map(|&(_, peer, _)| peer)
    }

    pub fn clear(&mut self) {
        self.samples.clear();
    }

    /// Returns the number of samples, of which each counts less if jitter dominates its error.
    pub fn count_precise_samples(&self) -> usize {
        let weights =
            self.samples.iter().map(|(.., sample)| RELATIVE_ERROR * sample.interval_s / sample.interval_error_s);
        weights.map(|weight| weight.clamp(MIN_SAMPLE_WEIGHT, 1.0)).sum::<f64>().ceil() as usize
    }

    /// Returns the most probable model. `get_unheard_traffic` returns what senders out of range add to a sample, and
    /// the relative error of that.
    pub fn fit_model(
        &self,
        medium: Medium,
        get_unheard_traffic: impl Fn(&TrainSample) -> (Traffic, f64),
    ) -> Option<AirtimeModel> {
        let mut observations: Vec<Observation> = (self.samples.iter())
            .map(|(.., sample)| {
                let (unheard, relative_error) = get_unheard_traffic(sample);
                let traffic = sample.probe + sample.cross_traffic + unheard;
                // Otherwise the train during which the senders in range happened to be busiest would set the rate.
                let uncertain_bytes = relative_error * unheard.bytes;
                let error_s = sample.interval_error_s.hypot(uncertain_bytes / traffic.bytes * sample.interval_s);
                Observation { traffic, airtime_s: sample.interval_s, error_s }
            })
            .collect();
        if medium == Medium::Broadcast {
            remove_compressed_train(&mut observations);
        }
        let prior_root = AirtimeModel::INITIAL.overhead_bytes.sqrt();
        let candidates = (0..=MAX_OVERHEAD_ROOT).map(f64::from).filter_map(|root| {
            let (model, cost) = fit_byte_time(&observations, root * root)?;
            Some((model, cost + compute_prior_cost((root - prior_root) / OVERHEAD_ROOT_SIGMA)))
        });
        candidates.min_by(|left, right| left.1.total_cmp(&right.1)).map(|(model, _)| model)
    }
}

/// Removes the fastest observation if neither another nor the initial model comes near it. An access point can deliver a
/// whole train at once.
fn remove_compressed_train(observations: &mut Vec<Observation>) {
    let overhead_bytes = AirtimeModel::INITIAL.overhead_bytes;
    let bounds = observations.iter().map(|observation| observation.compute_max_byte_time_s(overhead_bytes));
    let mut bounds = Vec::from_iter(bounds.enumerate());
    bounds.sort_by(|left, right| left.1.total_cmp(&right.1));
    if let [(index, fastest), (second_index, _), _, ..] = bounds[..]
        && let (second_time_s, _) = observations[second_index].compute_byte_time_s(overhead_bytes)
        && MIN_COMPRESSION_FACTOR * fastest < second_time_s.min(AirtimeModel::INITIAL.byte_time_s)
    {
        observations.remove(index);
    }
}

/// Grows only logarithmically above one sigma, since underestimating a large overhead overloads the channel.
fn compute_prior_cost(sigma_count: f64) -> f64 {
    if sigma_count > 1.0 { 1.0 + sigma_count.ln() } else { sigma_count.powi(2) }
}

/// Returns the best model with `overhead_bytes`, and its sum of squared residuals in units of the standard errors.
///
/// A sender can stretch its train but cannot outrun the channel, so observations far slower than the fastest one are
/// outliers however many they are.
fn fit_byte_time(observations: &[Observation], overhead_bytes: f64) -> Option<(AirtimeModel, f64)> {
    let points = observations.iter().map(|observation| observation.compute_byte_time_s(overhead_bytes));
    let upper_bounds = observations.iter().map(|observation| observation.compute_max_byte_time_s(overhead_bytes));
    let upper_bound = upper_bounds.min_by(f64::total_cmp)?.max(AirtimeModel::MIN_BYTE_TIME_S);
    let points = points.map(|(time, error)| (time, error.hypot(RELATIVE_ERROR * upper_bound)));
    let inliers = points.clone().filter(|(time, error)| *time <= upper_bound + OUTLIER_SIGMAS * error);
    let weight: f64 = inliers.clone().map(|(_, error)| error.powi(-2)).sum();
    let mean = inliers.map(|(time, error)| time / (error * error)).sum::<f64>() / weight;
    let cost = points.map(|(time, error)| ((time - mean) / error).abs().min(2.0 * OUTLIER_SIGMAS).powi(2)).sum();
    // A channel too fast for the jitter is reported as no faster than the standard error can show.
    let byte_time_s = mean.max(weight.sqrt().recip());
    Some((AirtimeModel { byte_time_s, overhead_bytes }, cost))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Asserts that 30 trains with the intervals of `get_interval_s` give 2 ms per probe.
    fn assert_true_airtime(get_interval_s: impl Fn(u64) -> f64) {
        let probe = Traffic::from_datagram(150);
        let mut window = SampleWindow::default();
        for peer in 0..30 {
            let interval_s = get_interval_s(peer);
            let (cross_traffic, hidden_traffic) = Default::default();
            let sample = TrainSample {
                interval_s,
                interval_error_s: 1e-4,
                probe,
                cross_traffic,
                hidden_traffic,
                delivery_ratio: 1.0,
            };
            window.insert_sample(Instant(0), PeerId(peer), sample);
        }
        assert!(
            (window.fit_model(Medium::Broadcast, |_| Default::default()).unwrap().compute_airtime_s(probe) - 0.002)
                .abs()
                < 1e-6
        );
    }

    #[test]
    fn majority_of_stretched_trains_does_not_move_the_fit() {
        assert_true_airtime(|peer| if peer < 3 { 0.002 } else { 0.004 });
    }

    #[test]
    fn one_compressed_train_does_not_move_the_fit() {
        assert_true_airtime(|peer| if peer == 0 { 0.0001 } else { 0.002 });
    }
}
