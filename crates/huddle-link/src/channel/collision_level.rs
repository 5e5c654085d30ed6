//! Tells how likely it is that collisions hide datagrams, from how far the delivery ratio has recently been below its usual value.

use super::INITIAL_DELIVERY_RATIO;

/// The relative drops of the delivery ratio at which the level starts to rise, and at which it is 1. A smaller drop is within
/// the error of the ratio.
const DELIVERY_DROPS: (f64, f64) = (0.15, 0.3);
const USUAL_TIME_CONSTANT_S: f64 = 60.0;
/// The level falls slowly, because the lower rates that follow from it end the collisions.
const DECAY_TIME_CONSTANT_S: f64 = 10.0;

#[derive(Default)]
pub(super) struct CollisionLevel {
    level: f64,
    mean_delivery_ratio: f64,
}

impl CollisionLevel {
    /// Records the channel's `delivery_ratio` during the last `elapsed_s`.
    pub fn record_delivery_ratio(&mut self, elapsed_s: f64, delivery_ratio: f64) {
        // The lower bound keeps lasting collisions from becoming usual.
        let usual_ratio = self.mean_delivery_ratio.max(INITIAL_DELIVERY_RATIO);
        self.mean_delivery_ratio =
            delivery_ratio + (usual_ratio - delivery_ratio) * (-elapsed_s / USUAL_TIME_CONSTANT_S).exp();
        let (low, high) = DELIVERY_DROPS;
        let level = ((1.0 - delivery_ratio / usual_ratio - low) / (high - low)).min(1.0);
        self.level = level.max(self.level * (-elapsed_s / DECAY_TIME_CONSTANT_S).exp());
    }

    /// Returns the level, from 0 to 1.
    pub fn get_level(&self) -> f64 {
        self.level
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the level after each delivery ratio of `phases` has lasted its number of seconds.
    fn measure_level(phases: &[(f64, usize)]) -> f64 {
        let mut level = CollisionLevel::default();
        for &(delivery_ratio, duration_s) in phases {
            (0..duration_s).for_each(|_| level.record_delivery_ratio(1.0, delivery_ratio));
        }
        level.get_level()
    }

    #[test]
    fn level_follows_a_drop_at_once_and_outlasts_it() {
        assert_eq!(measure_level(&[(0.8, 300), (0.72, 1)]), 0.0);
        assert_eq!(measure_level(&[(1.0, 300), (0.65, 1)]), 1.0);
        assert!(measure_level(&[(0.5, 1), (0.8, 5)]) > 0.5);
        assert!(measure_level(&[(0.5, 1), (0.8, 60)]) < 0.01);
    }

    #[test]
    fn lasting_collisions_keep_the_level() {
        assert_eq!(measure_level(&[(0.5, 600)]), 1.0);
    }
}
