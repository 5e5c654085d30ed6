//! The set of events that a repair symbol combines.

use huddle_types::{EventId, Sequence, VoterId, codec};

use super::omission::Omission;
use super::{EpochTable, EpochTag, Reader, WireError, Writer, expand_sequence};

const WIDTH_BITS: u32 = 3;
const CHECKSUM_BITS: u32 = 14;

/// Consecutive events of one voter.
#[derive(Debug, Clone, Copy, PartialEq, Eq, serde::Serialize)]
pub struct CoverageRun {
    /// The events' creator.
    pub voter: VoterId,
    /// The last event's sequence. After parsing, only its low bits, until [`Coverage::expand`].
    pub last_sequence: Sequence,
    /// The number of events, from 1 to [`CoverageRun::MAX_LENGTH`].
    pub length: u32,
}

impl CoverageRun {
    /// The longest run.
    pub const MAX_LENGTH: u32 = 63;
}

/// At most one run of events per voter of an epoch.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Coverage {
    epoch: EpochTag,
    sequence_bits: u32,
    checksum: u32,
    runs: Vec<CoverageRun>,
}

impl Coverage {
    /// `runs` follow the roster order of `epoch`. `sequence_bits`, from 1 to 8, are sent of each `last_sequence`.
    pub fn new(epoch: EpochTag, sequence_bits: u32, runs: Vec<CoverageRun>) -> Self {
        Self { epoch, sequence_bits, checksum: compute_checksum(&runs), runs }
    }

    /// Restores whole sequences from the receiver's latest sequence of each voter. Returns `None` if the receiver is
    /// too far from the sender for that.
    pub fn expand(&self, get_reference: impl Fn(VoterId) -> Sequence) -> Option<Self> {
        let mut expanded = self.clone();
        for run in &mut expanded.runs {
            run.last_sequence = expand_sequence(run.last_sequence, self.sequence_bits, get_reference(run.voter));
        }
        (compute_checksum(&expanded.runs) == self.checksum).then_some(expanded)
    }

    pub(crate) fn get_runs(&self) -> &[CoverageRun] {
        &self.runs
    }

    pub(super) fn count_events(&self) -> usize {
        self.runs.iter().map(|run| run.length as usize).sum()
    }

    /// Returns whether the event `id` is covered.
    pub fn contains(&self, id: EventId) -> bool {
        let run = self.runs.iter().find(|run| run.voter == id.voter);
        run.and_then(|run| Some((run.last_sequence.checked_sub(id.sequence)?, run.length)))
            .is_some_and(|(age, length)| age < length)
    }

    /// Iterates over the covered events.
    pub fn iter_ids(&self) -> impl Iterator<Item = EventId> {
        self.runs.iter().flat_map(|run| {
            let sequences = run.last_sequence.saturating_sub(run.length) + 1..=run.last_sequence;
            sequences.map(|sequence| EventId { voter: run.voter, sequence })
        })
    }

    pub(super) fn write(&self, writer: &mut Writer, epochs: &EpochTable) {
        let max_length = self.runs.iter().map(|run| run.length).max().unwrap_or(1);
        self.epoch.write(writer);
        writer.write_gamma(max_length - 1);
        writer.write_bits(WIDTH_BITS, self.sequence_bits - 1);
        writer.write_bits(CHECKSUM_BITS, self.checksum);
        let mut runs = self.runs.iter().peekable();
        let voters = epochs.get_voters(self.epoch).unwrap_or_default();
        let fields = Vec::from_iter(voters.iter().map(|&voter| runs.next_if(|run| run.voter == voter)));
        let omission = Omission::write(writer, &Vec::from_iter(fields.iter().map(Option::is_some)));
        for (_, run) in fields.into_iter().enumerate().filter(|&(index, _)| !omission.contains(index)) {
            let length = run.map_or(0, |run| run.length);
            writer.write_flag(length == max_length);
            if length < max_length {
                writer.write_bits(max_length.next_power_of_two().ilog2(), length);
            }
            if let Some(run) = run {
                writer.write_bits(self.sequence_bits, run.last_sequence);
            }
        }
    }

    pub(super) fn read(reader: &mut Reader, epochs: &EpochTable) -> Result<Self, WireError> {
        let epoch = EpochTag::read(reader)?;
        let max_length = reader.read_gamma()?.saturating_add(1);
        if max_length > CoverageRun::MAX_LENGTH {
            return Err(WireError::Malformed);
        }
        let sequence_bits = reader.read_bits(WIDTH_BITS)? + 1;
        let checksum = reader.read_bits(CHECKSUM_BITS)?;
        let voters = epochs.get_voters(epoch)?;
        let mut runs = Vec::with_capacity(voters.len());
        let omission = Omission::read(reader, voters.len())?;
        for (_, &voter) in voters.iter().enumerate().filter(|&(index, _)| !omission.contains(index)) {
            let length = if reader.read_flag()? {
                max_length
            } else {
                reader.read_bits(max_length.next_power_of_two().ilog2())?
            };
            if length > 0 {
                runs.push(CoverageRun { voter, last_sequence: reader.read_bits(sequence_bits)?, length });
            }
        }
        Ok(Self { epoch, sequence_bits, checksum, runs })
    }
}

fn compute_checksum(runs: &[CoverageRun]) -> u32 {
    let [first, second, ..] = *blake3::hash(&codec::encode(runs)).as_bytes();
    u32::from(u16::from_le_bytes([first, second])) % (1 << CHECKSUM_BITS)
}
