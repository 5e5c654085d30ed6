//! Spreads the events that a whole group loses when all its members stop at once.
//!
//! A member syncs its own events before it sends them, but received ones only every few hundred milliseconds. After a
//! power loss each therefore lacks dozens of events, a different set at each, which requests supply slowly.

use std::time::Duration;

use huddle_types::{EventId, Instant, Sequence};

use super::Gossip;
use crate::wire::{Frame, Section};

/// Covers the unsynced time and the delay of coded repair, at 80 voters.
const MAX_REPEATED_EVENTS: Sequence = 3;
/// How long after its own restart a node sends repair data for retransmitted events too.
const RESTART_REPAIR_TIME: Duration = Duration::from_secs(4);

impl Gossip {
    /// Returns whether some frame has held or named an event that follows `last`. Peers can fake the evidence.
    pub fn has_heard_of_successor(&self, last: EventId) -> bool {
        let next = EventId { sequence: last.sequence.saturating_add(1), ..last };
        self.pool.table.get_chain(last.voter).is_some_and(|chain| chain.latest > last.sequence)
            || self.pool.has_orphan(next)
            || self.pool.missing.gaps.keys().any(|hint| hint.id == next)
    }

    /// Sends this voter's last events up to `last` again, as far as they are not ordered and fit in one frame.
    pub fn repeat_own_events(&mut self, now: Instant, last: EventId) {
        let Some(chain) = self.pool.table.get_chain(last.voter) else { return };
        let first_sequence = chain.ordered.max(last.sequence.saturating_sub(MAX_REPEATED_EVENTS)) + 1;
        let records = (first_sequence..=last.sequence)
            .rev()
            .filter_map(|sequence| self.pool.table.get_records(EventId { sequence, ..last }).first());
        let mut byte_count = Frame::HEADER_BYTES;
        let encodings = records.filter_map(|record| record.compact.as_deref()).take_while(|bytes| {
            byte_count += bytes.len();
            byte_count <= self.config.max_frame_bytes
        });
        let mut sections = Vec::from_iter(encodings.map(|bytes| Section::CompactEvent(bytes.to_vec())));
        if sections.is_empty() || self.turn_frame.is_some() {
            return;
        }
        sections.reverse();
        self.statistics.retransmitted_events += sections.len() as u64;
        self.turn_frame = Some(Frame { sections, ..Frame::default() });
        self.pacer.add_symbols(self.pool.table.get_voters().len() as f64);
        self.restart_repair_until = now + RESTART_REPAIR_TIME;
    }
}
