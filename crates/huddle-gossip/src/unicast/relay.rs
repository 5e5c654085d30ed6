//! The events that are pushed to a neighbor in a mesh.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use huddle_types::{EventId, Instant};
use rustc_hash::FxHashMap;

use crate::wire::Section;

/// The frame header and the length of its section list.
const FRAME_HEADER_BYTES: usize = 2;
/// A section's tag and length, for an event of up to 127 bytes.
const SECTION_HEADER_BYTES: usize = 2;
const MAX_QUEUED_EVENTS: usize = 256;

pub(super) struct RelayedEvent {
    pub id: EventId,
    pub compact: Arc<[u8]>,
    /// When a batch leaves with it even if it does not fill a frame.
    pub due_at: Instant,
}

/// The events that wait for one neighbor's next batch.
#[derive(Default)]
pub(super) struct RelayQueue {
    events: VecDeque<RelayedEvent>,
    byte_count: usize,
    /// When each recent event crossed the link, in either direction.
    sent_at: FxHashMap<EventId, Instant>,
}

impl RelayQueue {
    /// Queues `event`, unless it has just crossed the link.
    pub fn push_event(&mut self, event: RelayedEvent) {
        if !self.sent_at.contains_key(&event.id) && self.events.len() < MAX_QUEUED_EVENTS {
            self.byte_count += measure_section(&event);
            self.events.push_back(event);
        }
    }

    /// Replaces the queue with the first `max_bytes` of the `missing` events that are not in flight. Queued events
    /// beyond those stay if they are still missing.
    pub fn handle_pull(
        &mut self,
        now: Instant,
        round_trip: Duration,
        missing: impl Iterator<Item = (EventId, Arc<[u8]>)>,
        max_bytes: usize,
    ) {
        self.sent_at.retain(|_, sent_at| now - *sent_at < round_trip);
        let mut queued: FxHashMap<EventId, Instant> =
            self.events.drain(..).map(|event| (event.id, event.due_at)).collect();
        self.byte_count = 0;
        for (id, compact) in missing.take(2 * MAX_QUEUED_EVENTS) {
            match queued.remove(&id) {
                Some(due_at) => self.push_event(RelayedEvent { id, compact, due_at }),
                None if self.byte_count < max_bytes => self.push_event(RelayedEvent { id, compact, due_at: now }),
                None if queued.is_empty() => break,
                None => {}
            }
        }
    }

    /// Records that the neighbor sent the event `id`, and so does not need it.
    pub fn record_held(&mut self, now: Instant, id: EventId) {
        if let Some(event) =
            self.events.iter().position(|event| event.id == id).and_then(|index| self.events.remove(index))
        {
            self.byte_count -= measure_section(&event);
        }
        self.record_crossing(now, id);
    }

    fn record_crossing(&mut self, now: Instant, id: EventId) {
        if self.sent_at.len() >= 2 * MAX_QUEUED_EVENTS {
            let mut times = Vec::from_iter(self.sent_at.values().copied());
            let median = *times.select_nth_unstable(MAX_QUEUED_EVENTS).1;
            self.sent_at.retain(|_, sent_at| *sent_at > median);
        }
        self.sent_at.insert(id, now);
    }

    /// Returns when the next batch is due: once it fills a frame, or its first event is due.
    pub fn get_due_time(&self, max_frame_bytes: usize) -> Option<Instant> {
        let due_at = self.events.front()?.due_at;
        Some(if FRAME_HEADER_BYTES + self.byte_count > max_frame_bytes { Instant::default() } else { due_at })
    }

    /// Takes the events that fit in one frame, or one event if it is longer.
    pub fn take_batch(&mut self, now: Instant, max_frame_bytes: usize) -> Vec<Section> {
        let (mut sections, mut frame_bytes) = (Vec::new(), FRAME_HEADER_BYTES);
        while let Some(event) = self
            .events
            .pop_front_if(|event| sections.is_empty() || frame_bytes + measure_section(event) <= max_frame_bytes)
        {
            frame_bytes += measure_section(&event);
            self.byte_count -= measure_section(&event);
            self.record_crossing(now, event.id);
            sections.push(Section::RelayedEvent(event.compact.to_vec()));
        }
        sections
    }
}

fn measure_section(event: &RelayedEvent) -> usize {
    SECTION_HEADER_BYTES + event.compact.len() + event.compact.len() / 128
}
