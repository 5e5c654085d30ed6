//! The journal: the events above the latest certified checkpoint, in the order of their arrival.
//!
//! It is a sequence of *segments*. Each is one [`EventCodec`] stream over consecutive rows, and is deleted whole.

use std::ops::Range;
use std::sync::Arc;

use huddle_types::{Event, EventCodec, EventId, Frontier, GroupId, VoterId};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::database::{Database, PAGE_ROW_BYTES};
use crate::{Direction, Result, Store, Table};

const ROWS: Table<u64, ByteBuf> = Table::new("store.journal");
/// By first row: the highest sequence of each voter in a segment, or `None` for the open segment.
const SEGMENTS: Table<u64, Option<Frontier>> = Table::new("store.journal_segments");
const CUTOFF: Table<(), Cutoff> = Table::new("store.journal_cutoff");

/// A new segment spells out about 5 kB of hashes at 80 voters.
const SEGMENT_BYTES: usize = 128 * 1024;

/// Which events a certified checkpoint makes obsolete.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Cutoff {
    /// Has an entry for exactly the voters of the checkpoint's roster.
    pub frontier: Frontier,
    pub next_voter_id: VoterId,
}

impl Cutoff {
    fn is_obsolete(&self, id: EventId) -> bool {
        self.frontier.get(&id.voter).map_or(id.voter < self.next_voter_id, |&ordered| id.sequence <= ordered)
    }
}

#[derive(Default)]
struct OpenSegment {
    first_row: u64,
    codec: EventCodec,
    highest_sequences: Frontier,
    flushed_bytes: usize,
    /// The content of the segment's last row, unless that is full.
    partial_row: Vec<u8>,
    unflushed: Vec<u8>,
}

fn raise_sequence(highest_sequences: &mut Frontier, id: EventId) {
    let highest = highest_sequences.entry(id.voter).or_default();
    *highest = id.sequence.max(*highest);
}

pub(crate) struct Journal {
    next_row: u64,
    open_segment: Option<OpenSegment>,
}

impl Journal {
    pub fn load(database: &Database) -> Result<Self> {
        let last_row = database.find_row(&ROWS, .., Direction::Descending)?;
        Ok(Self { next_row: last_row.map_or(0, |(row, _)| row + 1), open_segment: None })
    }

    pub fn has_unflushed_events(&self) -> bool {
        self.open_segment.as_ref().is_some_and(|segment| !segment.unflushed.is_empty())
    }

    pub fn flush_events(&mut self, database: &mut Database) {
        let Some(segment) = &mut self.open_segment else { return };
        let mut remainder = &segment.unflushed[..];
        while !remainder.is_empty() {
            let held_bytes = segment.partial_row.len();
            let suffix;
            (suffix, remainder) = remainder.split_at(remainder.len().min(PAGE_ROW_BYTES - held_bytes));
            segment.partial_row.extend_from_slice(suffix);
            self.next_row += u64::from(held_bytes == 0);
            database.extend_row(&ROWS, &(self.next_row - 1), &segment.partial_row, held_bytes);
            if segment.partial_row.len() == PAGE_ROW_BYTES {
                segment.partial_row.clear();
            }
        }
        segment.flushed_bytes += segment.unflushed.len();
        segment.unflushed.clear();
    }

    fn close_segment(&mut self, database: &mut Database) {
        self.flush_events(database);
        if let Some(segment) = self.open_segment.take() {
            database.put_row(&SEGMENTS, &segment.first_row, &Some(segment.highest_sequences));
        }
    }
}

impl Store {
    /// Adds `event` to the journal.
    pub fn append_event(&mut self, event: &Event) {
        let first_row = self.journal.next_row;
        let segment = self.journal.open_segment.get_or_insert_with(|| {
            self.database.put_row(&SEGMENTS, &first_row, &None);
            OpenSegment { first_row, ..OpenSegment::default() }
        });
        segment.codec.encode_event(event, &mut segment.unflushed);
        raise_sequence(&mut segment.highest_sequences, event.id());
        if segment.flushed_bytes + segment.unflushed.len() >= SEGMENT_BYTES {
            self.journal.close_segment(&mut self.database);
        }
    }

    /// Returns the appended events that [`Self::get_certified_state`] has neither ordered nor retired, oldest first.
    pub fn read_journal(&self) -> Result<JournalReader> {
        let segments = self.list_segments()?.into_iter().map(|(rows, _)| self.read_segment(rows));
        let mut segments = segments.collect::<Result<Vec<_>>>()?;
        if let (Some(bytes), Some(segment)) = (segments.last_mut(), &self.journal.open_segment) {
            bytes.extend_from_slice(&segment.unflushed);
        }
        self.create_reader(segments)
    }

    fn create_reader(&self, mut segments: Vec<Vec<u8>>) -> Result<JournalReader> {
        segments.reverse();
        Ok(JournalReader {
            group: self.get_owner()?.genesis.compute_group_id(),
            cutoff: self.database.get_row(&CUTOFF, &())?.unwrap_or_default(),
            segments,
            offset: 0,
            codec: EventCodec::default(),
        })
    }

    fn list_segments(&self) -> Result<Vec<(Range<u64>, Option<Frontier>)>> {
        let mut segments = Vec::new();
        let mut end_row = self.journal.next_row;
        for row in self.database.scan_rows(&SEGMENTS, .., Direction::Descending)? {
            let (first_row, highest_sequences) = row?;
            segments.push((first_row..end_row, highest_sequences));
            end_row = first_row;
        }
        segments.reverse();
        Ok(segments)
    }

    fn read_segment(&self, rows: Range<u64>) -> Result<Vec<u8>> {
        let mut bytes = Vec::new();
        for row in self.database.scan_rows(&ROWS, rows, Direction::Ascending)? {
            bytes.extend_from_slice(&row?.1);
        }
        Ok(bytes)
    }

    /// Deletes the closed segments that hold only obsolete events.
    pub(crate) fn prune_journal(&mut self, cutoff: &Cutoff) -> Result<()> {
        self.database.put_row(&CUTOFF, &(), cutoff);
        for (rows, highest_sequences) in self.list_segments()? {
            if self.journal.open_segment.as_ref().is_some_and(|segment| segment.first_row == rows.start) {
                break;
            }
            let highest_sequences = highest_sequences.map_or_else(|| self.close_abandoned_segment(&rows), Ok)?;
            if highest_sequences.into_iter().all(|(voter, sequence)| cutoff.is_obsolete(EventId { voter, sequence })) {
                self.delete_segment(rows);
            }
        }
        Ok(())
    }

    /// Writes the journal again without its obsolete events.
    pub(crate) fn compact_journal(&mut self) -> Result<()> {
        let events = self.read_journal()?.collect::<Result<Vec<_>>>()?;
        self.journal.close_segment(&mut self.database);
        self.list_segments()?.into_iter().for_each(|(rows, _)| self.delete_segment(rows));
        events.iter().for_each(|event| self.append_event(event));
        Ok(())
    }

    fn delete_segment(&mut self, rows: Range<u64>) {
        self.database.delete_row(&SEGMENTS, &rows.start);
        rows.for_each(|row| self.database.delete_row(&ROWS, &row));
    }

    /// Records and returns the highest sequences of a segment that was open when the process stopped.
    fn close_abandoned_segment(&mut self, rows: &Range<u64>) -> Result<Frontier> {
        let mut highest_sequences = Frontier::new();
        for event in self.create_reader(vec![self.read_segment(rows.clone())?])? {
            raise_sequence(&mut highest_sequences, event?.id());
        }
        self.database.put_row(&SEGMENTS, &rows.start, &Some(highest_sequences.clone()));
        Ok(highest_sequences)
    }
}

/// Decodes a copy of the journal one event at a time, since a decoded event is ten times as large.
pub struct JournalReader {
    group: GroupId,
    cutoff: Cutoff,
    /// The unread segments, newest first.
    segments: Vec<Vec<u8>>,
    /// The number of bytes read from the last of `segments`.
    offset: usize,
    codec: EventCodec,
}

impl Iterator for JournalReader {
    type Item = Result<Arc<Event>>;

    fn next(&mut self) -> Option<Self::Item> {
        loop {
            let segment = self.segments.last()?;
            let mut input = &segment[self.offset..];
            if input.is_empty() {
                self.segments.pop();
                (self.offset, self.codec) = Default::default();
                continue;
            }
            let result = self.codec.decode_event(&self.group, &mut input);
            self.offset = segment.len() - input.len();
            match result {
                Ok(event) if self.cutoff.is_obsolete(event.id()) => {}
                Ok(event) => return Some(Ok(Arc::new(event))),
                Err(error) => {
                    self.segments.clear();
                    return Some(Err(error.into()));
                }
            }
        }
    }
}
