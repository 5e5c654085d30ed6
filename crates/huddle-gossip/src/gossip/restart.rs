//! Spreads the events that a group loses when all its members stop at once.
//!
//! A member syncs received events only with its own turn, so after a power loss each lacks most voters' last ones, and no
//! member's journal has them all. A restarted voter therefore takes its last turns again, and coded repair does the rest.

use std::collections::VecDeque;

use huddle_types::{EventId, Instant, Sequence};

use super::Gossip;
use crate::coding::Confidence;
use crate::wire::{Frame, Section};

/// Covers the period since a receiver's last sync, and the delay of coded repair.
const REPEATED_TURN_COUNT: Sequence = 2;

#[derive(Default)]
pub(super) struct Restart {
    /// The own events that the next turns send again.
    pub events: VecDeque<EventId>,
    /// Until the first block, by how many the overheard turns with a new event outnumber the repeated ones.
    pub new_turn_lead: Option<isize>,
}

impl Restart {
    pub fn record_turn(&mut self, sections: &[Section]) {
        self.new_turn_lead
            .iter_mut()
            .for_each(|lead| *lead += if sections.contains(&Section::Repeated) { -1 } else { 1 });
    }
}

impl Gossip {
    /// Makes the next turns send the last unordered own events up to `last` again.
    pub fn repeat_own_turns(&mut self, now: Instant, last: EventId) {
        let ordered = self.pool.table.get_chain(last.voter).map_or(last.sequence, |chain| chain.ordered);
        let first_sequence = ordered.max(last.sequence.saturating_sub(REPEATED_TURN_COUNT)) + 1;
        let events = (first_sequence..=last.sequence).map(|sequence| EventId { sequence, ..last }).collect();
        self.restart = Restart { events, new_turn_lead: Some(0) };
        self.pacer.skip_turns_until(now);
    }

    /// Returns true, once, if the turns since [`Self::repeat_own_turns`] show that the group has kept running without
    /// this node. Peers can fake the evidence.
    pub fn poll_running_group(&mut self) -> bool {
        let voter_count = self.pool.table.get_voters().len() as isize;
        // A third of the voters have restarted too, so the new turns that follow are no sign of a running group.
        self.restart.new_turn_lead.take_if(|lead| 3 * *lead < -2 * voter_count);
        self.restart.new_turn_lead.take_if(|lead| 3 * *lead > voter_count).is_some()
    }

    /// Returns the turn that repeats the own event `id`.
    pub(super) fn build_repeated_turn(&mut self, now: Instant, id: EventId) -> Frame {
        let compact = self.pool.table.get_records(id).first().and_then(|record| record.compact.clone());
        compact.iter().for_each(|bytes| self.add_coded_event(now, id, bytes.clone(), Confidence::Verified));
        self.statistics.retransmitted_events += 1;
        Frame { event: compact.map(|bytes| bytes.to_vec()), sections: vec![Section::Repeated], ..Frame::default() }
    }
}
