//! The wire format of gossip frames. `docs/protocol/gossip.md` lists the fields.

mod bits;
mod coverage;
mod event;
mod frame;
mod hop_counts;
mod omission;
mod payload;
mod pull;

use huddle_types::{Epoch, VoterId, codec};

pub(crate) use bits::{Reader, Writer, expand_sequence};
pub use coverage::{Coverage, CoverageRun};
pub use event::{CompactEvent, CompactTimestamp, Detail, ExplicitEvent, ParentHint};
pub use frame::{Feedback, Frame, FrameFlags, Repair, Section};
pub use hop_counts::HopCounts;
pub use pull::{Pull, RequestedRange, Summary};

/// Why bytes are not a frame or an event.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum WireError {
    /// The bytes are truncated or hold an invalid value.
    #[error("malformed gossip frame")]
    Malformed,
    /// The bytes index the roster of an epoch that the receiver does not know.
    #[error("gossip frame names an unknown epoch")]
    UnknownEpoch,
}

impl From<std::io::Error> for WireError {
    fn from(_: std::io::Error) -> Self {
        Self::Malformed
    }
}

impl From<codec::DecodeError> for WireError {
    fn from(_: codec::DecodeError) -> Self {
        Self::Malformed
    }
}

/// The low bits of an epoch. They select the roster by whose indices a frame names voters.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct EpochTag(u32);

impl EpochTag {
    const BITS: u32 = 3;

    fn write(self, writer: &mut Writer) {
        writer.write_bits(Self::BITS, self.0);
    }

    fn read(reader: &mut Reader) -> Result<Self, WireError> {
        reader.read_bits(Self::BITS).map(Self)
    }
}

impl From<Epoch> for EpochTag {
    fn from(epoch: Epoch) -> Self {
        Self(epoch % (1 << Self::BITS))
    }
}

/// The voter ids of the most recent epochs: the context that parsing needs.
#[derive(Debug, Clone, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct EpochTable(std::collections::BTreeMap<Epoch, Vec<VoterId>>);

impl EpochTable {
    /// Two tags stay unused, so that a frame of the next epoch is unknown rather than misread.
    const MAX_EPOCHS: Epoch = (1 << EpochTag::BITS) - 2;

    /// Adds the roster of `epoch`, and forgets the epochs that are too old.
    pub fn insert(&mut self, epoch: Epoch, voters: Vec<VoterId>) {
        self.0.insert(epoch, voters);
        self.0.retain(|&known, _| known.abs_diff(epoch) < Self::MAX_EPOCHS);
    }

    /// Returns the voters of the epoch with this `tag`.
    pub fn get_voters(&self, tag: EpochTag) -> Result<&[VoterId], WireError> {
        let found = self.0.iter().rev().find(|&(&epoch, _)| EpochTag::from(epoch) == tag);
        found.map(|(_, voters)| voters.as_slice()).ok_or(WireError::UnknownEpoch)
    }

    /// Iterates over the epochs in increasing order.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (Epoch, &[VoterId])> {
        self.0.iter().map(|(&epoch, voters)| (epoch, voters.as_slice()))
    }
}
