//! The collisions that the offered load explains.
//!
//! A network that batches datagrams, or a paused machine, makes frames arrive together that were sent apart. A second model
//! gets the same frames at random times within each [`WINDOW`], so its collisions depend on the load alone.

use std::time::Duration;

use huddle_types::{Destination, Instant, PeerId};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use crate::{ConfigError, Radio, RadioConfig};

const WINDOW: Duration = Duration::from_secs(1);
/// Senders' ids are taken modulo this, which bounds the model's counters.
const MAX_SENDER_COUNT: u64 = 4096;

#[derive(Debug)]
pub(super) struct ReferenceChannel {
    /// Has no receivers.
    radio: Radio,
    rng: Xoshiro256PlusPlus,
    window_start: Instant,
    /// The random time, the sender and the payload length of each frame of the present window.
    frames: Vec<(Instant, PeerId, usize)>,
}

impl ReferenceChannel {
    pub fn new(config: RadioConfig, seed: u64) -> Result<Self, ConfigError> {
        let (radio, rng) = (Radio::new(config, seed)?, Xoshiro256PlusPlus::seed_from_u64(!seed));
        Ok(Self { radio, rng, window_start: Instant(0), frames: Vec::new() })
    }

    pub fn add_frame(&mut self, now: Instant, source: PeerId, payload_bytes: usize) {
        if self.radio.get_config().contention {
            self.advance_window(now);
            let time = self.window_start + WINDOW.mul_f64(self.rng.random());
            self.frames.push((time, PeerId(source.0 % MAX_SENDER_COUNT), payload_bytes));
        }
    }

    /// Returns the number of collided frames in the windows that have ended by `now`.
    pub fn count_collisions(&mut self, now: Instant) -> u64 {
        self.advance_window(now);
        self.radio.get_statistics(self.window_start).collided_count
    }

    fn advance_window(&mut self, now: Instant) {
        if now < self.window_start + WINDOW {
            return;
        }
        self.frames.sort_unstable();
        for (time, source, payload_bytes) in self.frames.drain(..) {
            self.radio.handle_transmit(time, source, Destination::Broadcast, &vec![0; payload_bytes]);
        }
        self.window_start = Instant(now.0 - now.0 % WINDOW.as_micros() as u64);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the shares of frames that collide in the model and in the reference, if 10 s of Poisson traffic from 600
    /// stations arrives in batches of `batch_us`.
    fn measure_collided_ratios(frames_per_s: u64, batch_us: u64) -> [f64; 2] {
        let config = RadioConfig { contention: true, bitrate_bps: 6_000_000, ..RadioConfig::default() };
        let (mut radio, mut reference) =
            (Radio::new(config.clone(), 1).unwrap(), ReferenceChannel::new(config, 1).unwrap());
        let (mut rng, frame_count) = (Xoshiro256PlusPlus::seed_from_u64(2), 10 * frames_per_s);
        let mut times_us = Vec::from_iter((0..frame_count).map(|_| rng.random_range(0..10_000_000_u64)));
        times_us.sort_unstable();
        for time_us in times_us {
            let (time, source) = (Instant(time_us - time_us % batch_us), PeerId(rng.random_range(0..600)));
            radio.handle_transmit(time, source, Destination::Broadcast, &[0; 200]);
            reference.add_frame(time, source, 200);
        }
        let end = Instant(11_000_000);
        [radio.get_statistics(end).collided_count, reference.count_collisions(end)]
            .map(|count| count as f64 / frame_count as f64)
    }

    #[test]
    fn reference_has_the_collisions_of_high_load() {
        let [actual, reference] = measure_collided_ratios(2000, 1);
        assert!(actual > 0.03 && (0.8..1.25).contains(&(reference / actual)), "{actual} {reference}");
    }

    #[test]
    fn reference_lacks_the_collisions_of_batches() {
        let [actual, reference] = measure_collided_ratios(750, 20_000);
        assert!(actual > 0.3 && reference < 0.02, "{actual} {reference}");
    }
}
