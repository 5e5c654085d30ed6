//! Finds events that wait for parents which they do not have.
//!
//! A compact event names its parents relative to its self-parent's ancestry. If that ancestry is wrong, as after a false
//! anchor, the event can wait for its own descendant or for an event that nobody serves, and no gap remains to request.

use std::collections::BTreeMap;
use std::time::Duration;

use huddle_types::{EventId, Instant, VoterId};

use super::Pool;
use crate::wire::Detail;

const RETRY_DELAY: Duration = Duration::from_secs(2);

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

    /// Requests with whole hashes the event `id`, which cites the ordered `parent`, and its successors that probably cite
    /// ordered events too. A voter that nobody heard for a minute has hundreds, each of which would take a round trip.
    pub(super) fn request_late_events(&mut self, now: Instant, id: EventId, parent: EventId) {
        let get_chain = |voter| self.table.get_chain(voter);
        let age = get_chain(parent.voter).map_or(0, |chain| chain.complete.saturating_sub(parent.sequence));
        let successor_count = age.saturating_sub(self.get_max_gap()).min(self.get_max_gap());
        let latest = get_chain(id.voter).map_or(0, |chain| chain.latest).max(id.sequence);
        for sequence in id.sequence..=id.sequence.saturating_add(successor_count).min(latest) {
            if self.table.get_records(EventId { sequence, ..id }).is_empty() {
                self.missing.insert(now, now, EventId { sequence, ..id }.into(), Detail::Hashes);
            }
        }
    }

    /// Seeks the missing events of an exposed forker up to `last`, in a form that names the sides which they follow.
    pub fn request_uncited_events(&mut self, now: Instant, last: EventId) {
        self.add_gaps(now, last, Duration::ZERO);
        for (_, gap) in self.missing.gaps.iter_mut().filter(|(hint, _)| hint.id.voter == last.voter) {
            gap.detail = gap.detail.max(Detail::HashPrefixes);
        }
    }

    /// Seeks again the parents of the first unverified event of `voter`, which a peer claims to hold. The search for them
    /// may have been abandoned, or skipped during a backoff.
    pub fn retry_first_incomplete(&mut self, now: Instant, voter: VoterId) {
        let Some(chain) = self.table.get_chain(voter) else { return };
        let id = EventId { voter, sequence: chain.complete.saturating_add(1) };
        if self.orphans.get(id).iter().any(|orphan| now - orphan.received_at > RETRY_DELAY) {
            let orphans = self.orphans.take(id);
            self.resolve_orphans(now, orphans);
        }
    }

    /// Returns whether `id` waits for a parent that has arrived and itself waits for a gap, through any number of others.
    pub(super) fn awaits_held_event(&self, id: EventId) -> bool {
        let path = std::iter::successors(self.find_awaited(id), |&parent| self.find_awaited(parent));
        path.take(4 * self.table.get_voters().len()).skip(1).any(|ancestor| self.missing.contains(ancestor))
    }

    /// Returns a parent that the most explicit credible form of the event `id` waits for.
    fn find_awaited(&self, id: EventId) -> Option<EventId> {
        let credible = self.orphans.get(id).iter().filter(|orphan| orphan.is_credible);
        let orphan = credible.max_by_key(|orphan| orphan.event.get_detail())?;
        orphan.missing_parents.iter().copied().find(|&parent| self.table.get_records(parent).is_empty())
    }
}
