//! A member's distances to the voters of a broadcast group.

use huddle_types::Epoch;
use serde::{Deserialize, Serialize};

use super::{Reader, Writer};

/// How many hops each voter's events take to the sender.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct HopCounts {
    /// The sender's epoch.
    pub epoch: Epoch,
    /// Whether the sender hears too few voters to do without relays.
    pub needs_relays: bool,
    /// Gamma codes, in roster order.
    packed_counts: Vec<u8>,
}

impl HopCounts {
    /// The count of a voter to which no path is known.
    pub const MAX_COUNT: u8 = 15;

    /// Packs the `counts` of all voters of `epoch`, each from 1 to [`Self::MAX_COUNT`].
    pub fn new(epoch: Epoch, needs_relays: bool, counts: impl Iterator<Item = u8>) -> Self {
        let mut writer = Writer::new();
        counts.for_each(|count| writer.write_gamma(count.saturating_sub(1).into()));
        Self { epoch, needs_relays, packed_counts: writer.finish() }
    }

    /// Iterates over the counts.
    pub fn iter_counts(&self) -> impl Iterator<Item = u8> {
        let mut reader = Reader::new(&self.packed_counts);
        std::iter::from_fn(move || Some(reader.read_gamma().ok()?.saturating_add(1).min(Self::MAX_COUNT.into()) as u8))
    }
}
