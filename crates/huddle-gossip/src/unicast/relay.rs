//! Relaying of other voters' events in a mesh: batches that are pushed unasked, and pulls that repair their loss.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use huddle_types::{EventId, Instant};
use rustc_hash::FxHashMap;

use crate::pool::Pool;
use crate::wire::{Pull, Section};

/// The frame header and the length of its section list.
const FRAME_HEADER_BYTES: usize = 2;
/// A section's tag and length, for an event of up to 127 bytes.
const SECTION_HEADER_BYTES: usize = 2;
const MAX_LOG_EVENTS: usize = 1024;
/// Bounds what a neighbor that claims to hold nothing can cost.
const MAX_SENDS_PER_EVENT: u8 = 5;
/// A pull covers about this many events per voter, far fewer than the low byte of a sequence distinguishes.
const PULL_DEPTH: usize = 24;
const MAX_EVENTS_PER_PULL: usize = 64;

#[derive(Clone)]
pub(crate) struct RelayedEvent {
    pub id: EventId,
    pub compact: Arc<[u8]>,
    pub verified_at: Instant,
}

/// The latest verified events, parents first.
#[derive(Default)]
pub(super) struct RelayLog(VecDeque<RelayedEvent>);

impl RelayLog {
    /// Appends `event`, and returns the id of the event that it displaces.
    pub fn push_event(&mut self, event: RelayedEvent) -> Option<EventId> {
        let displaced = (self.0.len() >= MAX_LOG_EVENTS).then(|| self.0.pop_front()).flatten();
        self.0.push_back(event);
        displaced.map(|event| event.id)
    }

    pub fn get_last_verified(&self) -> Option<Instant> {
        self.0.back().map(|event| event.verified_at)
    }

    /// Iterates over the events that the sender of `pull` lacks.
    pub fn iter_missing<'a>(&'a self, pull: &'a Pull, pool: &'a Pool) -> impl Iterator<Item = &'a RelayedEvent> {
        let voters = pool.table.epochs.iter().find(|&(epoch, _)| epoch == pull.epoch).map_or(&[][..], |(_, ids)| ids);
        self.0.iter().skip(self.0.len().saturating_sub(PULL_DEPTH * voters.len())).filter(move |event| {
            let held = voters.binary_search(&event.id.voter).ok().and_then(|index| pull.sequences.get(index));
            held.is_some_and(|&held| (event.id.sequence as u8).wrapping_sub(held).cast_signed() > 0)
        })
    }
}

/// The events that wait for one neighbor's next batch.
#[derive(Default)]
pub(super) struct RelayQueue {
    events: VecDeque<RelayedEvent>,
    /// How often each event of the log was queued, and when it last was.
    sends: FxHashMap<EventId, (u8, Instant)>,
    /// The latest events that the neighbor sent, and so does not need.
    held_ids: VecDeque<EventId>,
}

impl RelayQueue {
    pub fn push_event(&mut self, event: &RelayedEvent) {
        if !self.held_ids.contains(&event.id) {
            self.sends.insert(event.id, (1, event.verified_at));
            self.events.push_back(event.clone());
        }
    }

    /// Queues those of the `missing` events that are not in flight, and returns their total length.
    pub fn push_missing<'a>(
        &mut self,
        now: Instant,
        round_trip: Duration,
        missing: impl Iterator<Item = &'a RelayedEvent>,
    ) -> usize {
        let queued_count = self.events.len();
        let unsent = missing.filter(|event| {
            let (send_count, sent_at) = self.sends.entry(event.id).or_default();
            let is_due = *send_count == 0 || *send_count < MAX_SENDS_PER_EVENT && now - *sent_at > round_trip;
            if is_due {
                (*send_count, *sent_at) = (*send_count + 1, now);
            }
            is_due
        });
        self.events.extend(unsent.take(MAX_EVENTS_PER_PULL).cloned());
        self.events.range(queued_count..).map(|event| event.compact.len()).sum()
    }

    pub fn record_held(&mut self, id: EventId) {
        self.events.retain(|event| event.id != id);
        self.held_ids.truncate(MAX_EVENTS_PER_PULL);
        self.held_ids.push_front(id);
    }

    /// Forgets an event that has left the log.
    pub fn remove_event(&mut self, id: EventId) {
        self.sends.remove(&id);
        self.events.retain(|event| event.id != id);
    }

    /// Returns when the next batch is due: once it fills a frame, or one of its events is `max_delay` old.
    pub fn get_due_time(&self, max_frame_bytes: usize, max_delay: Duration) -> Option<Instant> {
        let verified_at = self.events.iter().map(|event| event.verified_at).min()?;
        let is_full = self.count_fitting_events(max_frame_bytes) < self.events.len();
        Some(if is_full { verified_at } else { verified_at + max_delay })
    }

    pub fn take_batch(&mut self, max_frame_bytes: usize) -> Vec<Section> {
        let event_count = self.count_fitting_events(max_frame_bytes).max(1).min(self.events.len());
        self.events.drain(..event_count).map(|event| Section::RelayedEvent(event.compact.to_vec())).collect()
    }

    fn count_fitting_events(&self, max_frame_bytes: usize) -> usize {
        let mut byte_count = FRAME_HEADER_BYTES;
        let fitting = self.events.iter().take_while(|event| {
            byte_count += SECTION_HEADER_BYTES + event.compact.len() + event.compact.len() / 128;
            byte_count <= max_frame_bytes
        });
        fitting.count()
    }
}
