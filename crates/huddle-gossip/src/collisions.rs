//! Judges the voters' repetitions of their own events. One that this node had not heard of reveals a collision, and on a
//! contended channel those grow with the load. One that it had heard of reveals a queue, which repetitions only lengthen.

use std::time::Duration;

/// The turns over which collisions are averaged, and over which needless repetitions are.
const AVERAGED_TURN_COUNTS: (f64, f64) = (256.0, 48.0);
/// The most that collisions, or a member that fakes them, take off the scheduler's rate.
const MAX_COLLIDED_FRACTION: f64 = 0.2;
/// Undisturbed turns on 802.11 collide three times as often as this, averaged over this many turns.
const MIN_CONTENDED_FRACTION: f64 = 0.002;
const LONG_TERM_TURN_COUNT: f64 = 4096.0;
/// With a longer interval at most one turn waits for a full datagram at 1 Mbit/s.
const MAX_CONTENDED_INTERVAL: Duration = Duration::from_millis(12);
/// A voter in a fade also repeats needlessly.
const TOLERATED_NEEDLESS_FRACTION: f64 = 0.06;
/// Where turns regularly collide, chance alone often puts three repetitions into the averaged turns, and each second copy
/// counts as needless.
const COLLIDING_NEEDLESS_FRACTION: f64 = 0.15;
/// A repetition that collides too arrives so late that the votes on its slot split, which delays a block by two periods.
pub(crate) const REPETITION_COPY_COUNT: usize = 2;

#[derive(Debug, Default)]
pub(crate) struct Collisions {
    pub is_saturated: bool,
    collided_fraction: f64,
    needless_fraction: f64,
    long_term_fraction: f64,
}

impl Collisions {
    pub fn record_turn(&mut self) {
        self.collided_fraction *= 1.0 - AVERAGED_TURN_COUNTS.0.recip();
        self.needless_fraction *= 1.0 - AVERAGED_TURN_COUNTS.1.recip();
        self.long_term_fraction += (self.collided_fraction - self.long_term_fraction) / LONG_TERM_TURN_COUNT;
    }

    pub fn record_repetition(&mut self, is_known: bool) {
        match is_known {
            true => self.needless_fraction = (self.needless_fraction + AVERAGED_TURN_COUNTS.1.recip()).min(1.0),
            false => {
                self.collided_fraction =
                    (self.collided_fraction + AVERAGED_TURN_COUNTS.0.recip()).min(MAX_COLLIDED_FRACTION)
            }
        }
    }

    pub fn get_collided_fraction(&self) -> f64 {
        self.collided_fraction
    }

    /// Returns whether turns that are `event_interval` apart regularly wait for other frames, and collide.
    pub fn is_contended(&self, event_interval: Duration) -> bool {
        self.long_term_fraction > MIN_CONTENDED_FRACTION && event_interval < MAX_CONTENDED_INTERVAL
    }

    /// Returns whether missing acknowledgements currently indicate collisions rather than delay.
    pub fn is_repetition_useful(&self) -> bool {
        let has_collisions = self.long_term_fraction > MIN_CONTENDED_FRACTION;
        let tolerance = if has_collisions { COLLIDING_NEEDLESS_FRACTION } else { TOLERATED_NEEDLESS_FRACTION };
        !self.is_saturated && self.needless_fraction < tolerance + REPETITION_COPY_COUNT as f64 * self.collided_fraction
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn three_needless_repetitions_stop_further_ones_only_on_a_channel_without_collisions() {
        for has_collisions in [false, true] {
            let mut collisions = Collisions::default();
            for turn in 0..4000 {
                collisions.record_turn();
                if has_collisions && turn % 100 == 0 {
                    collisions.record_repetition(false);
                }
            }
            (0..3 * REPETITION_COPY_COUNT).for_each(|_| collisions.record_repetition(true));
            assert_eq!(collisions.is_repetition_useful(), has_collisions);
        }
    }
}
