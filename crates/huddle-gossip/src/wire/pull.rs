//! Requests for events, and descriptions of what a member holds.

use huddle_types::{Epoch, Sequence, VoterId};
use serde::{Deserialize, Serialize};

use super::{CompactEvent, Detail, ParentHint, Reader, Writer, expand_sequence};

/// For each voter, the sequence up to which the sender has received every event.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    /// The sender's epoch.
    pub epoch: Epoch,
    /// The low bits of the sequences, in roster order.
    packed_sequences: Vec<u8>,
    /// For each voter, which of the events after its first missing one the sender has received. It may end early.
    packed_masks: Vec<u8>,
}

impl Summary {
    /// Packs the `sequences` of all voters of `epoch`.
    pub fn new(epoch: Epoch, sequences: &[Sequence]) -> Self {
        let (mut writer, bit_count) = (Writer::new(), CompactEvent::get_sequence_bits(sequences.len()));
        sequences.iter().for_each(|&sequence| writer.write_bits(bit_count, sequence.wrapping_add(1)));
        Self { epoch, packed_sequences: writer.finish(), packed_masks: Vec::new() }
    }

    /// Adds a mask per voter, whose bit `n` says that the sender has received event `n + 2` after the voter's sequence.
    pub fn with_received_masks(self, masks: &[u32]) -> Self {
        let (mut writer, count) =
            (Writer::new(), masks.iter().rposition(|&mask| mask != 0).map_or(0, |index| index + 1));
        for &mask in &masks[..count] {
            let bit_count = u32::BITS - mask.leading_zeros();
            writer.write_gamma(bit_count);
            (0..bit_count.saturating_sub(1)).for_each(|index| writer.write_bits(1, mask >> index & 1));
        }
        Self { packed_masks: writer.finish(), ..self }
    }

    /// Iterates without end over the masks of [`Self::with_received_masks`].
    pub fn iter_received_masks(&self) -> impl Iterator<Item = u32> {
        let mut reader = Reader::new(&self.packed_masks);
        let mut read_mask = move || {
            let high_index = reader.read_gamma().ok()?.checked_sub(1).filter(|&index| index < u32::BITS)?;
            (0..high_index).try_fold(1 << high_index, |mask, index| Some(mask | reader.read_bits(1).ok()? << index))
        };
        std::iter::repeat_with(move || read_mask().unwrap_or(0))
    }

    /// Restores the sequences that are nearest to the receiver's own `references`, one per voter of the epoch.
    pub fn expand(&self, references: &[Sequence]) -> Option<Vec<Sequence>> {
        let mut reader = Reader::new(&self.packed_sequences);
        let bit_count = CompactEvent::get_sequence_bits(references.len());
        let expand = |&reference: &Sequence| {
            Some(expand_sequence(reader.read_bits(bit_count).ok()?, bit_count, reference.saturating_add(1)) - 1)
        };
        references.iter().map(expand).collect()
    }
}

/// Consecutive events of one voter that the sender of a [`Pull`] lacks.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestedRange {
    /// The first event. A hash prefix selects one side of a fork.
    pub first: ParentHint,
    /// The number of events.
    pub length: u8,
    /// The form in which to send them.
    pub detail: Detail,
}

/// Asks one neighbor for events. It replaces the sender's previous pull.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pull {
    /// The voter that answers on a broadcast medium. With `None`, whoever holds the events does, after a random delay.
    pub server: Option<VoterId>,
    /// Asks for these events.
    pub ranges: Vec<RequestedRange>,
    /// Asks for all events beyond this summary too, in this form.
    pub summary: Option<(Summary, Detail)>,
}

impl Pull {
    /// An answer ends at about this size. A member that lacks more pulls again, or syncs.
    pub const MAX_ANSWER_BYTES: usize = 12 * 1024;
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_summary_expands_against_references_on_either_side() {
        let summary = Summary::new(3, &[0, 5, 70_000, 1_000_000]);
        assert_eq!(summary.expand(&[400, 0, 69_000, 1_003_000]), Some(vec![0, 5, 70_000, 1_000_000]));
        assert_eq!(summary.expand(&[0; 6]), None);
    }

    #[test]
    fn received_masks_round_trip() {
        let masks = [0, 1, 0b1010_0110, u32::MAX, 0, 1 << 31, 0, 0];
        let summary = Summary::new(0, &[0; 8]).with_received_masks(&masks);
        assert_eq!(Vec::from_iter(summary.iter_received_masks().take(8)), masks);
    }
}
