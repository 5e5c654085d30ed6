//! Proves that the ledger is not stale, without trusting a peer or a clock.
//!
//! Whatever is final anywhere precedes, in the order, everything that is signed later. So once this node has ordered an
//! event that it signed after some moment, it holds every entry that was final at that moment.

use huddle_types::{EventId, Item};

use super::Engine;

impl Engine {
    /// Returns the id of this voter's next event, for [`Self::check_barrier`].
    pub(super) fn create_barrier(&self) -> Option<EventId> {
        let voter = self.get_signing_voter()?;
        Some(EventId { voter, sequence: self.get_last_event_id(voter).sequence + 1 })
    }

    /// Returns whether the own event `barrier` is ordered. If not, wakes an idle group to order it.
    pub(super) fn check_barrier(&mut self, barrier: EventId) -> bool {
        let is_ordered = self.get_ordered_sequence(barrier.voter) >= barrier.sequence
            || self.order.recently_ordered.iter().any(|event| event.id() == barrier);
        if !is_ordered && !self.order.needs_blocks && !self.consensus.has_unordered_payload() {
            self.submit_item(Item::RequestCheckpoint);
        }
        is_ordered
    }
}
