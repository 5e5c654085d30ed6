//! The gossip frame: a header byte, then only the parts that the sender has.

use std::time::Duration;

use huddle_types::{Epoch, Sequence, SignedHeader, VoterId, codec};
use serde::{Deserialize, Serialize};

use super::{CompactEvent, Coverage, Detail, EpochTable, ExplicitEvent, ParentHint, Reader, WireError, Writer};

const HAS_EVENT: u8 = 1 << 7;
const HAS_REPAIR: u8 = 1 << 6;
const HAS_SECTIONS: u8 = 1 << 5;
const HAS_BACKLOG: u8 = 1 << 4;
const LAG_MASK: u8 = HAS_BACKLOG - 1;
/// The header holds the square root of the lag in this unit, so that short lags are precise.
const LAG_UNIT: Duration = Duration::from_millis(20);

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

/// What a voter measured, from which all voters derive the same rates.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Feedback {
    /// The period at which the group would use its airtime if every voter sent as much as this one.
    pub period_ms: u16,
    /// The percentage of events that this voter does not hear from their creator.
    pub loss_percent: u8,
    /// The longest recent interval in which it heard nothing of a busy group.
    pub fade_ms: u16,
    /// The number of voters in range, who alone can repair that loss.
    pub audible_count: u8,
}

impl Feedback {
    pub(crate) fn get_loss(&self) -> f64 {
        f64::from(self.loss_percent) / 100.0
    }
}

/// What every frame says about its sender. It can be read without the sender's roster.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct FrameStatus {
    /// The age of the oldest event for which the sender lacks repair data; rounded up, at most [`Frame::MAX_LAG`].
    pub lag: Duration,
    /// Whether the sender cannot verify the latest events of many voters.
    pub has_backlog: bool,
}

impl FrameStatus {
    pub(crate) fn parse(frame: &[u8]) -> Self {
        let header = frame.first().copied().unwrap_or(0);
        Self { lag: LAG_UNIT * u32::from(header & LAG_MASK).pow(2), has_backlog: header & HAS_BACKLOG != 0 }
    }

    fn encode(self) -> u8 {
        let lag_field = self.lag.min(Frame::MAX_LAG).div_duration_f64(LAG_UNIT).sqrt().ceil() as u8;
        lag_field | if self.has_backlog { HAS_BACKLOG } else { 0 }
    }
}

/// Consecutive events of one voter that the sender of a [`Request`] lacks.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestedRange {
    /// The first event. A hash prefix selects one side of a fork.
    pub first: ParentHint,
    /// The number of events.
    pub length: u8,
    /// The form in which to send them.
    pub detail: Detail,
    /// A voter that answers besides the creator. Requesters derive it alike, so that they share its answer.
    pub substitute: Option<VoterId>,
}

/// Asks for events. Each creator answers for its own events, so that equal requests share one answer.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    /// The sender's epoch. A requested [`Summary`] covers that roster, since the sender may know no later one.
    pub epoch: Epoch,
    /// The voter that answers too, in case a creator is out of range, gone or dishonest.
    pub relay: VoterId,
    /// How many events `relay` sends at most.
    pub relay_limit: u8,
    /// The missing events. With none, the request asks `relay` for its [`Summary`].
    pub ranges: Vec<RequestedRange>,
}

impl Request {
    /// As `relay`, selects each member that has just sent a [`Summary`], with or without a vote.
    pub const ANY_RELAY: VoterId = VoterId(u32::MAX);
    /// A request for more than this, by [`Detail::estimate_bytes`], is ignored.
    pub const MAX_RESPONSE_BYTES: usize = 24 * 1024;
}

/// What the sender holds.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    /// The sender's epoch.
    pub epoch: Epoch,
    /// The highest sequence that it holds of each voter, in roster order.
    pub sequences: Vec<Sequence>,
}

/// Announces the sender's role over a unicast link.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hello {
    /// The id under which the sender votes.
    pub voter: Option<VoterId>,
    /// Whether the sender lacks links to some voters, and asks for their events to be pushed.
    pub needs_push: bool,
    /// Whether the sender is looking for neighbors, and asks for their hellos.
    pub needs_reply: bool,
}

/// Asks a unicast neighbor for the events that the sender has not received.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pull {
    /// The sender's epoch.
    pub epoch: Epoch,
    /// What the sender expects in return.
    pub kind: PullKind,
    /// How many answers in a row did not verify at the sender. The receiver then sends fewer events, in more detail.
    pub failure_count: u8,
    /// For each voter in roster order, the low byte of the last sequence up to which the sender received every event.
    pub sequences: Vec<u8>,
    /// Roster indices, each with a bitmap of the received events among the eight that follow the first missing one.
    pub later_events: Vec<(u8, u8)>,
}

/// What the sender of a [`Pull`] expects in return.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum PullKind {
    /// The events in frames with an [`Answer`].
    Exchange {
        /// Identifies the pull in its answer.
        id: u8,
        /// The receiver ignores the pull if it answered less than this long ago, since that answer is still in flight.
        holdoff_ms: u16,
    },
    /// Only the events. The sender is answering a pull that showed it to be behind.
    Reverse,
    /// A few events, and later ones pushed as for [`Hello::needs_push`].
    Push,
}

/// Marks a frame as a part of the answer to a [`Pull`]. It follows the frame's events.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Answer {
    /// The id of the pull.
    pub pull_id: u8,
    /// The number of earlier frames in the answer.
    pub index: u8,
    /// Present in the last frame.
    pub end: Option<AnswerEnd>,
}

/// What the last frame of an answer says about its sender.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct AnswerEnd {
    /// Whether it holds further events that the puller lacks.
    pub has_more: bool,
    /// Its period.
    pub period_ms: u16,
}

/// An occasional part of a frame.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Section {
    /// See [`Feedback`].
    Feedback(Feedback),
    /// See [`Request`].
    Request(Request),
    /// See [`Summary`].
    Summary(Summary),
    /// A retransmitted [`CompactEvent`], exactly as its creator encoded it.
    CompactEvent(Vec<u8>),
    /// A retransmitted event with explicit parents.
    ExplicitEvent(Box<ExplicitEvent>),
    /// A [`CompactEvent`] that the sender has verified and passes on to a subscriber, or in a unicast mesh.
    RelayedEvent(Vec<u8>),
    /// How many unicast copies of this turn's frame were queued before this one.
    CopyIndex(u8),
    /// See [`Hello`].
    Hello(Hello),
    /// See [`Pull`].
    Pull(Pull),
    /// The sides of forks that the sender's recent events cite.
    CitedSides(Vec<ParentHint>),
    /// The voters whose latest repair data or retransmission the sender found wrong.
    Suspects(Vec<VoterId>),
    /// Two conflicting events, in a form that verifies without their parents.
    Fork(Box<[SignedHeader; 2]>),
    /// Asks this voter to relay the events that it verifies in the next seconds, on a broadcast medium.
    Subscription(VoterId),
    /// See [`Answer`].
    Answer(Answer),
    /// Tells a unicast neighbor that has stopped pulling that there are new events.
    Notification,
}

/// The plaintext of one gossip datagram.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Frame {
    /// The state of the sender.
    pub status: FrameStatus,
    /// The occasional parts.
    pub sections: Vec<Section>,
    /// The sender's new event: an encoded [`CompactEvent`].
    pub event: Option<Vec<u8>>,
    /// Coded repair data.
    pub repair: Option<Repair>,
}

impl Frame {
    /// An upper bound on the header and the length of the section list.
    pub(crate) const HEADER_BYTES: usize = 3;
    /// The largest `lag` that a frame can state.
    pub const MAX_LAG: Duration = LAG_UNIT.saturating_mul((LAG_MASK as u32).pow(2));

    /// Returns whether the frame has no part worth sending.
    pub fn is_empty(&self) -> bool {
        self.sections.is_empty() && self.event.is_none() && self.repair.is_none()
    }

    /// Returns the bytes that the frame spends on requests, summaries and retransmissions.
    pub fn count_recovery_bytes(&self) -> usize {
        let sections =
            self.sections.iter().filter(|section| !matches!(section, Section::Feedback(_) | Section::RelayedEvent(_)));
        sections.map(codec::get_encoded_size).sum()
    }

    /// Returns the frame's bytes.
    pub fn encode(&self, epochs: &EpochTable) -> Vec<u8> {
        let mut bytes = vec![self.status.encode()];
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

    /// Parses a frame.
    pub fn parse(bytes: &[u8], epochs: &EpochTable) -> Result<Self, WireError> {
        let mut frame = Self { status: FrameStatus::parse(bytes), ..Self::default() };
        let (&header, mut bytes) = bytes.split_first().ok_or(WireError::Malformed)?;
        if header & HAS_SECTIONS != 0 {
            frame.sections = codec::decode_prefix(&mut bytes)?;
        }
        if header & HAS_EVENT != 0 {
            let start = bytes;
            CompactEvent::parse(&mut bytes, epochs)?;
            frame.event = Some(start[..start.len() - bytes.len()].to_vec());
        }
        if header & HAS_REPAIR != 0 {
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
