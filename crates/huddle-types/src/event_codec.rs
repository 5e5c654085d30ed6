//! A stream encoding of events in which a parent usually takes one byte instead of 35.

use crate::codec::{self, DecodeError};
use crate::{Event, EventBody, EventId, EventRef, GroupId, Hash, MAX_VOTERS, Sequence, Signature, VoterId};

/// The number of references that the dictionary retains per voter.
const SLOT_COUNT: usize = 8;
/// A parent's byte is `row_distance * SLOT_COUNT + slot`, or this value followed by the whole reference.
const EXPLICIT_TAG: u8 = u8::MAX;
/// Bounds the dictionary, since events may cite any number of retired voters.
const MAX_ROW_COUNT: usize = 4 * MAX_VOTERS;

/// The encoder or the decoder of one stream of events. Both build the same dictionary of the references so far.
#[derive(Debug, Default)]
pub struct EventCodec {
    /// In increasing order.
    voters: Vec<VoterId>,
    /// For each of `voters`, its recent events by sequence modulo [`SLOT_COUNT`].
    rows: Vec<[(Sequence, Hash); SLOT_COUNT]>,
}

impl EventCodec {
    /// Appends the next event of the stream to `output`.
    pub fn encode_event(&mut self, event: &Event, output: &mut Vec<u8>) {
        let EventBody { id, timestamp_ms, coin, parents, payload } = event.body();
        codec::append_encoding(output, &(id, timestamp_ms, coin, payload, parents.len()));
        output.extend_from_slice(&event.signed_header().signature.0);
        let mut next_row = 0;
        for parent in parents {
            if let Some(tag) = self.find_tag(next_row, parent) {
                output.push(tag);
                next_row += usize::from(tag) / SLOT_COUNT + 1;
            } else {
                codec::append_encoding(output, &(EXPLICIT_TAG, parent));
                next_row = self.insert_reference(parent) + 1;
            }
        }
        self.insert_reference(&event.to_ref());
    }

    /// Removes the next event of the stream from the start of `input`. It checks neither structure nor signature.
    pub fn decode_event(&mut self, group: &GroupId, input: &mut &[u8]) -> Result<Event, DecodeError> {
        let (id, timestamp_ms, coin, payload, parent_count): (_, _, _, _, usize) = codec::decode_prefix(input)?;
        let signature: Signature = codec::decode_prefix(input)?;
        if parent_count > MAX_VOTERS {
            return Err(DecodeError::NotCanonical);
        }
        let mut parents = Vec::with_capacity(parent_count);
        let mut next_row = 0;
        for _ in 0..parent_count {
            let tag: u8 = codec::decode_prefix(input)?;
            if tag == EXPLICIT_TAG {
                let parent = codec::decode_prefix(input)?;
                next_row = self.insert_reference(&parent) + 1;
                parents.push(parent);
            } else {
                let row = next_row + usize::from(tag) / SLOT_COUNT;
                let voter = *self.voters.get(row).ok_or(DecodeError::NotCanonical)?;
                let (sequence, hash) = self.rows[row][usize::from(tag) % SLOT_COUNT];
                next_row = row + 1;
                parents.push(EventRef { id: EventId { voter, sequence }, hash });
            }
        }
        let event = Event::from_trusted_parts(group, EventBody { id, timestamp_ms, coin, parents, payload }, signature);
        self.insert_reference(&event.to_ref());
        Ok(event)
    }

    fn find_tag(&self, next_row: usize, parent: &EventRef) -> Option<u8> {
        let mut reachable = self.voters[next_row..].iter().take(usize::from(EXPLICIT_TAG) / SLOT_COUNT);
        let row_distance = reachable.position(|&voter| voter == parent.id.voter)?;
        let slot = parent.id.sequence as usize % SLOT_COUNT;
        let is_known = self.rows[next_row + row_distance][slot] == (parent.id.sequence, parent.hash);
        is_known.then_some((row_distance * SLOT_COUNT + slot) as u8)
    }

    /// Returns the row of the reference's voter.
    fn insert_reference(&mut self, reference: &EventRef) -> usize {
        if self.voters.len() >= MAX_ROW_COUNT {
            *self = Self::default();
        }
        let EventId { voter, sequence } = reference.id;
        let row = self.voters.binary_search(&voter).unwrap_or_else(|row| {
            self.voters.insert(row, voter);
            self.rows.insert(row, [(0, Hash::ZERO); SLOT_COUNT]);
            row
        });
        self.rows[row][sequence as usize % SLOT_COUNT] = (sequence, reference.hash);
        row
    }
}
