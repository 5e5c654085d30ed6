//! An adversary that delays frames to split votes.

use std::time::Duration;

use huddle_radio::Delivery;
use huddle_types::PeerId;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use super::DeliveryFilter;
use crate::scenario::Scheduler;

/// Hides a minority of senders from half of the receivers, and from the other half for a random part of that delay.
/// Without the second delay, coded repair would carry a hidden event to every member before any witness is created.
///
/// The other senders still form a quorum, so rounds advance, and about half of each round's witnesses descend from a
/// hidden sender's candidate. That is the vote that takes an election longest to settle.
pub(super) struct VoteSplitter {
    settings: Scheduler,
    seed: u64,
}

impl VoteSplitter {
    pub fn create_filter(settings: Scheduler, seed: u64) -> DeliveryFilter {
        let splitter = Self { settings, seed };
        Box::new(move |delivery| Some(splitter.compute_delay(delivery)))
    }

    fn compute_delay(&self, delivery: &Delivery) -> Duration {
        let period_index = delivery.time.0 / 1000 / self.settings.period_ms.max(1);
        let create_rng =
            |peer: PeerId| Xoshiro256PlusPlus::seed_from_u64(self.seed ^ (period_index << 32) ^ (peer.0 << 16));
        let mut sender_rng = create_rng(delivery.source);
        let is_hidden_sender = sender_rng.random_ratio(1, 3);
        let is_excluded_receiver =
            (sender_rng.random::<u64>() ^ create_rng(delivery.receiver).random::<u64>()) & 1 == 0;
        let fraction = match (is_hidden_sender, is_excluded_receiver) {
            (false, _) => 0.0,
            (true, false) => sender_rng.random(),
            (true, true) => 1.0,
        };
        Duration::from_millis(self.settings.delay_ms).mul_f64(fraction)
    }
}
