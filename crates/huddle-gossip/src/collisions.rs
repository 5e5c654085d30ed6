//! Judges the voters' repetitions of their own events. One that this node had not heard of reveals a collision, and on a
//! contended channel those grow with the load. One that it had heard of reveals a queue, which repetitions only lengthen.

/// The turns over which collisions are averaged, and over which needless repetitions are.
const AVERAGED_TURN_COUNTS: (f64, f64) = (256.0, 48.0);
/// The most that collisions, or a member that fakes them, take off the scheduler's rate.
const MAX_COLLIDED_FRACTION: f64 = 0.2;
/// A voter in a fade also repeats needlessly.
const TOLERATED_NEEDLESS_FRACTION: f64 = 0.06;
/// A repetition that collides too arrives so late that the votes on its slot split, which delays a block by two periods.
pub(crate) const REPETITION_COPY_COUNT: usize = 2;

#[derive(Debug, Default)]
pub(crate) struct Collisions {
    pub is_saturated: bool,
    collided_fraction: f64,
    needless_fraction: f64,
}

impl Collisions {
    pub fn record_turn(&mut self) {
        self.collided_fraction *= 1.0 - AVERAGED_TURN_COUNTS.0.recip();
        self.needless_fraction *= 1.0 - AVERAGED_TURN_COUNTS.1.recip();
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

    /// Returns whether missing acknowledgements currently indicate collisions rather than delay.
    pub fn is_repetition_useful(&self) -> bool {
        !self.is_saturated
            && self.needless_fraction
                < TOLERATED_NEEDLESS_FRACTION + REPETITION_COPY_COUNT as f64 * self.collided_fraction
    }
}
