//! The gossip frame: a header byte, then only the parts that the sender has.

use std::time::Duration;

use huddle_link::MemberId;
use huddle_types::{SignedHeader, VoterId, codec};
use serde::{Deserialize, Serialize};

use super::{
    CompactEvent, Coverage, EpochTable, ExplicitEvent, HopCounts, ParentHint, Pull, Reader, Summary, WireError, Writer,
};

const HAS_EVENT: u8 = 1 << 7;
const HAS_REPAIR: u8 = 1 << 6;
const HAS_SECTIONS: u8 = 1 << 5;
const HAS_BACKLOG: u8 = 1 << 4;
const IS_TURN: u8 = 1 << 3;

/// Random linear combinations of recent events.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Repair {
    /// The combined events.
    pub coverage: Coverage,
    /// The number of chunks of each covered event, from 1 to [`Repair::MAX_CHUNKS`].
    pub chunk_counts: Vec<u8>,
    /// Seeds the coefficients.
    pub salt: u8,
    /// From 1 to [`Repair::MAX_SYMBOLS`] combinations, each as long as the longest covered chunk.
    pub symbols: Vec<Vec<u8>>,
}

impl Repair {
    /// The most symbols in one frame.
    pub const MAX_SYMBOLS: usize = 16;
    /// Events are coded in chunks of this length, so that a long event does not lengthen every symbol that covers it.
    pub const CHUNK_BYTES: usize = 105;
    /// Enough for the longest valid event.
    pub const MAX_CHUNKS: u8 = 32;
}

/// What a member measured, from which the voters derive the same rates.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Feedback {
    /// The sender's period, divided by the number of voters.
    pub event_interval_us: u32,
    /// Its round trip, in units of [`Feedback::ROUND_TRIP_UNIT`].
    pub round_trip: u8,
    /// The percentage of the events whose creator is in its range.
    pub audible_percent: u8,
    /// The percentage of those events that it loses.
    pub loss_percent: u8,
    /// The mean number of events in the burst that a lost event is part of.
    pub burst_length: u8,
    /// How many more symbols its decoder needs.
    pub deficit: u8,
}

impl Feedback {
    /// The resolution of `round_trip`.
    pub const ROUND_TRIP_UNIT: Duration = Duration::from_millis(10);

    pub(crate) fn get_event_interval(&self) -> Duration {
        Duration::from_micros(self.event_interval_us.into())
    }

    pub(crate) fn get_audible_fraction(&self) -> f64 {
        f64::from(self.audible_percent.min(100)) / 100.0
    }

    pub(crate) fn get_loss(&self) -> f64 {
        f64::from(self.loss_percent.min(100)) / 100.0
    }
}

/// What the header of a frame says. It can be read without the sender's roster.
#[derive(Debug, Clone, Copy, Default)]
pub struct FrameFlags {
    /// See [`Frame::is_turn`].
    pub is_turn: bool,
    /// See [`Frame::has_backlog`].
    pub has_backlog: bool,
    /// Whether the frame holds its sender's new event.
    pub has_event: bool,
    has_repair: bool,
}

/// An occasional part of a frame.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Section {
    /// See [`Feedback`].
    Feedback(Feedback),
    /// See [`Pull`].
    Pull(Pull),
    /// See [`Summary`].
    Summary(Summary),
    /// A retransmitted [`CompactEvent`], exactly as its creator encoded it.
    CompactEvent(Vec<u8>),
    /// A retransmitted event with explicit parents.
    ExplicitEvent(Box<ExplicitEvent>),
    /// How many unicast copies of this turn's frame were queued before this one.
    CopyIndex(u8),
    /// Announces the sender over a unicast link.
    Hello(MemberId),
    /// The sides of forks that the sender's recent events cite.
    CitedSides(Vec<ParentHint>),
    /// The voters whose latest repair data or retransmission the sender found wrong.
    Suspects(Vec<VoterId>),
    /// Two conflicting events, in a form that verifies without their parents.
    Fork(Box<[SignedHeader; 2]>),
    /// The frame's event is from before its sender restarted.
    Repeated,
    /// The shortest period, in milliseconds, at which the sender can process the group's frames.
    MinPeriod(u16),
    /// See [`HopCounts`].
    HopCounts(HopCounts),
    /// A [`CompactEvent`] for the members out of its creator's range, exactly as that encoded it.
    RelayedEvent(Vec<u8>),
}

/// The plaintext of one gossip datagram.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Frame {
    /// Whether the frame is part of a turn, and so counts toward the period.
    pub is_turn: bool,
    /// Whether the sender cannot verify the latest events of many voters.
    pub has_backlog: bool,
    /// The occasional parts.
    pub sections: Vec<Section>,
    /// The sender's new event: an encoded [`CompactEvent`].
    pub event: Option<Vec<u8>>,
    /// Coded repair data.
    pub repair: Option<Repair>,
}

impl Frame {
    /// An upper bound on the link layer's header, the frame's own and the length of the section list.
    pub(crate) const HEADER_BYTES: usize = 5;

    /// Returns whether the frame has no part worth sending.
    pub fn is_empty(&self) -> bool {
        self.sections.is_empty() && self.event.is_none() && self.repair.is_none()
    }

    /// Returns the frame's bytes.
    pub fn encode(&self, epochs: &EpochTable) -> Vec<u8> {
        let flags = [(self.is_turn, IS_TURN), (self.has_backlog, HAS_BACKLOG)];
        let mut bytes = vec![flags.into_iter().map(|(is_set, flag)| u8::from(is_set) * flag).sum()];
        if !self.sections.is_empty() {
            bytes[0] |= HAS_SECTIONS;
            bytes.extend(codec::encode(&self.sections));
        }
        if let Some(event) = &self.event {
            bytes[0] |= HAS_EVENT;
            bytes.extend(event);
        }
        if let Some(repair) = &self.repair {
            bytes[0] |= HAS_REPAIR;
            let mut writer = Writer::new();
            repair.coverage.write(&mut writer, epochs);
            // Each longer event is written after the number of single-chunk events before it.
            for segment in repair.chunk_counts.split_inclusive(|&count| count > 1) {
                if let [single_chunk_events @ .., count @ (2..)] = segment {
                    writer.write_flag(true);
                    writer.write_gamma(single_chunk_events.len() as u32);
                    writer.write_gamma(u32::from(count - 2));
                }
            }
            writer.write_flag(false);
            writer.write_bits(u8::BITS, repair.salt.into());
            writer.write_gamma(repair.symbols.len().saturating_sub(1) as u32);
            bytes.extend(writer.finish());
            bytes.extend(repair.symbols.iter().flatten());
        }
        bytes
    }

    /// Parses the parts that need no roster from the start of `bytes`, and advances `bytes` past them.
    pub fn parse_head(bytes: &mut &[u8]) -> Result<(FrameFlags, Vec<Section>), WireError> {
        let &header = bytes.split_off_first().ok_or(WireError::Malformed)?;
        let [is_turn, has_backlog, has_event, has_repair] =
            [IS_TURN, HAS_BACKLOG, HAS_EVENT, HAS_REPAIR].map(|flag| header & flag != 0);
        let sections = if header & HAS_SECTIONS != 0 { codec::decode_prefix(bytes)? } else { Vec::new() };
        Ok((FrameFlags { is_turn, has_backlog, has_event, has_repair }, sections))
    }

    /// Parses a frame.
    pub fn parse(mut bytes: &[u8], epochs: &EpochTable) -> Result<Self, WireError> {
        let (flags @ FrameFlags { is_turn, has_backlog, .. }, sections) = Self::parse_head(&mut bytes)?;
        let mut frame = Self { is_turn, has_backlog, sections, ..Self::default() };
        if flags.has_event {
            let start = bytes;
            CompactEvent::parse(&mut bytes, epochs)?;
            frame.event = Some(start[..start.len() - bytes.len()].to_vec());
        }
        if flags.has_repair {
            frame.repair = Some(parse_repair(bytes, epochs)?);
        } else if !bytes.is_empty() {
            return Err(WireError::Malformed);
        }
        Ok(frame)
    }
}

fn parse_repair(bytes: &[u8], epochs: &EpochTable) -> Result<Repair, WireError> {
    let mut reader = Reader::new(bytes);
    let coverage = Coverage::read(&mut reader, epochs)?;
    let mut chunk_counts = vec![1; coverage.count_events()];
    let mut remaining_counts = chunk_counts.iter_mut();
    while reader.read_flag()? {
        let count = remaining_counts.nth(reader.read_gamma()? as usize).ok_or(WireError::Malformed)?;
        *count = reader.read_gamma()?.saturating_add(2).min(Repair::MAX_CHUNKS.into()) as u8;
    }
    let salt = reader.read_bits(u8::BITS)? as u8;
    let symbol_count = (reader.read_gamma()? as usize).saturating_add(1);
    let data = reader.finish();
    if symbol_count > Repair::MAX_SYMBOLS || data.is_empty() || !data.len().is_multiple_of(symbol_count) {
        return Err(WireError::Malformed);
    }
    Ok(Repair {
        coverage,
        chunk_counts,
        salt,
        symbols: data.chunks(data.len() / symbol_count).map(<[u8]>::to_vec).collect(),
    })
}
