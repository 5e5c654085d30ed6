//! Finds events that wait for parents which they do not have.
//!
//! A compact event names its parents relative to its self-parent's ancestry. If that ancestry is wrong, as after a false
//! anchor, the event can wait for its own descendant or for an event that nobody serves, and no gap remains to request.

use std::collections::BTreeMap;

use huddle_types::{EventId, Instant, VoterId};

use super::Pool;
use crate::wire::Detail;

impl Pool {
    /// Requests in explicit form each voter's first unverified event that is part of a cycle, or waits for an ordered one.
    pub fn request_deadlocked_events(&mut self, now: Instant) {
        if now - self.deadlock_checked_at < self.period / 2 {
            return;
        }
        self.deadlock_checked_at = now;
        if !self.is_lagging() {
            return;
        }
        let waiting =
            self.table.iter_first_incomplete().filter_map(|id| Some((id.voter, (id, self.find_awaited(id)?))));
        let waiting: BTreeMap<VoterId, (EventId, EventId)> = waiting.collect();
        for &(id, parent) in waiting.values() {
            let get_next = |awaited: &EventId| waiting.get(&awaited.voter).map(|&(_, parent)| parent);
            let mut path = std::iter::successors(Some(parent), get_next).take(waiting.len());
            let is_explicit = self.orphans.get(id).iter().any(|orphan| orphan.compact.is_none());
            if self.is_ordered(parent) {
                self.missing.insert(now, now, id.into(), Detail::Hashes);
            } else if !is_explicit && path.any(|awaited| awaited.voter == id.voter) {
                self.missing.insert(now, now, id.into(), Detail::HashPrefixes);
            }
        }
    }

    /// Returns a parent that the most explicit credible form of the event `id` waits for.
    fn find_awaited(&self, id: EventId) -> Option<EventId> {
        let credible = self.orphans.get(id).iter().filter(|orphan| orphan.is_credible);
        let orphan = credible.max_by_key(|orphan| orphan.event.get_detail())?;
        orphan.missing_parents.iter().copied().find(|&parent| self.table.get_records(parent).is_empty())
    }
}
