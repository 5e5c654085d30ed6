//! Evidence of collisions, and the frames that repeat an own event.

use huddle_types::{EventId, Instant};

use super::Gossip;
use crate::wire::{Frame, Section};

impl Gossip {
    /// Records that its creator has just shown the event `id` to exist, at least a round trip after its turn.
    pub(super) fn check_for_collision(&mut self, now: Instant, id: EventId) {
        let period = self.pacer.get_period();
        // Otherwise other members may hold the event although no frame that this node has read covers it.
        let is_conclusive = self.unicast.is_none()
            && self.is_active
            && self.collisions.is_coverage_conclusive((now + self.pacer.get_round_trip() / 2).saturating_sub(period))
            && 3 * self.pacer.loss.get_recent_silence() < period;
        if is_conclusive {
            let is_unknown =
                self.pool.table.get_chain(id.voter).is_some_and(|chain| chain.latest.saturating_add(1) == id.sequence);
            let has_collided = is_unknown && !self.pool.missing.contains(id) && !self.pool.table.has_backlog();
            self.collisions.record_foreign_event(now, has_collided);
        }
    }

    pub(super) fn repeat_event(&mut self, id: EventId, frame: &mut Frame) {
        let encoding = self.pool.table.get_records(id).first().and_then(|record| record.compact.as_deref());
        frame.sections.extend(encoding.map(|bytes| Section::CompactEvent(bytes.to_vec())));
        self.statistics.retransmitted_events += 1;
        self.repeated_event = Some(id);
    }
}
