//! Frame loss: collisions, which every receiver suffers, and fading, which each suffers separately.

use rand::{Rng, RngExt};

use crate::config::RadioConfig;

/// One receiver's Gilbert-Elliott state, as last sampled.
#[derive(Clone, Copy, Debug)]
pub(crate) struct FadeState {
    sampled_at_us: u64,
    is_faded: bool,
}

#[derive(Debug)]
pub(crate) struct LossModel {
    collision_probability: f64,
    /// Loss of frames that did not collide, chosen so that both causes together give `loss`.
    fade_probability: f64,
    burst_us: f64,
}

impl LossModel {
    pub fn new(config: &RadioConfig) -> Self {
        let collision_probability = config.loss * config.collision_ratio;
        let fade_probability = (config.loss - collision_probability) / (1.0 - collision_probability).max(f64::EPSILON);
        Self { collision_probability, fade_probability, burst_us: config.loss_burst_ms * 1000.0 }
    }

    pub fn sample_collision(&self, rng: &mut impl Rng) -> bool {
        sample_event(rng, self.collision_probability)
    }

    /// Returns whether the receiver with `state` misses a frame at `now_us`.
    pub fn sample_fade(&self, rng: &mut impl Rng, state: &mut Option<FadeState>, now_us: u64) -> bool {
        if self.burst_us == 0.0 {
            return sample_event(rng, self.fade_probability);
        }
        // A two-state Markov process approaches its stationary distribution at the sum of its transition rates, which
        // is 1 / (burst * (1 - fade_probability)).
        let probability = state.map_or(self.fade_probability, |previous| {
            let time_constant_us = (self.burst_us * (1.0 - self.fade_probability)).max(f64::EPSILON);
            let correlation = (-(now_us.saturating_sub(previous.sampled_at_us) as f64) / time_constant_us).exp();
            self.fade_probability + (f64::from(previous.is_faded) - self.fade_probability) * correlation
        });
        let is_faded = sample_event(rng, probability);
        *state = Some(FadeState { sampled_at_us: now_us, is_faded });
        is_faded
    }
}

/// Returns true with `probability`; a value outside 0 to 1 acts as the nearer bound.
pub(crate) fn sample_event(rng: &mut impl Rng, probability: f64) -> bool {
    rng.random::<f64>() < probability
}
