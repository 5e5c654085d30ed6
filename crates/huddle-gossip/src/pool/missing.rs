//! The events that this node has heard of and does not hold.

use std::collections::BTreeMap;

use huddle_types::{EventId, Instant};

use crate::wire::{Detail, ParentHint, RequestedRange};

/// How many sides of one voter's forks are sought at a time.
const MAX_FORK_SIDES_PER_VOTER: usize = 64;

pub(crate) struct Gap {
    pub detail: Detail,
    /// An estimate of when the event would have arrived without loss.
    pub expected_at: Instant,
    /// When the gap was found, last requested, or last covered by useful repair data.
    pub updated_at: Instant,
    pub request_count: u32,
    /// Whether the event is held in a form that an exposed fork makes ambiguous.
    pub awaits_sides: bool,
    /// The value of `request_count` when a peer's request last postponed this node's.
    deferred_count: Option<u32>,
}

#[derive(Default)]
pub(crate) struct Missing {
    pub gaps: BTreeMap<ParentHint, Gap>,
    /// When a retransmitted compact event last failed to parse, as one of an unknown epoch does.
    pub unreadable_answer_at: Instant,
}

impl Missing {
    pub fn insert(&mut self, now: Instant, expected_at: Instant, hint: ParentHint, detail: Detail) {
        let is_fork_side = |other: &&ParentHint| other.id.voter == hint.id.voter && !other.hash_prefix.is_empty();
        if !hint.hash_prefix.is_empty() && self.gaps.keys().filter(is_fork_side).count() >= MAX_FORK_SIDES_PER_VOTER {
            return;
        }
        let gap = self.gaps.entry(hint).or_insert(Gap {
            detail,
            expected_at,
            updated_at: now,
            request_count: 0,
            awaits_sides: false,
            deferred_count: None,
        });
        if detail > gap.detail {
            (gap.detail, gap.request_count, gap.updated_at) = (detail, 0, now);
        }
    }

    /// Waits for the answers to a peer's request for the same events, once per own request.
    pub fn defer_requested(&mut self, now: Instant, ranges: &[RequestedRange]) {
        for range in ranges.iter().filter(|range| range.detail > Detail::Compact) {
            if let Some(gap) = self.gaps.get_mut(&range.first).filter(|gap| gap.detail <= range.detail)
                && gap.deferred_count.replace(gap.request_count) != Some(gap.request_count)
            {
                gap.updated_at = now;
            }
        }
    }

    /// Returns whether any side of the event `id` is sought.
    pub fn contains(&self, id: EventId) -> bool {
        self.gaps.range(ParentHint::from(id)..).next().is_some_and(|(hint, _)| hint.id == id)
    }

    /// Closes the gaps that an event with this `id` and `hash` fills.
    pub fn remove_verified(&mut self, id: EventId, hash: &[u8]) {
        let hints = ParentHint::from(id)..=ParentHint { id, hash_prefix: hash.to_vec() };
        self.gaps.extract_if(hints, |hint, _| hint.matches_hash(hash)).for_each(drop);
    }

    /// Closes the gap that an unverified event with this `id` and `detail` fills.
    pub fn remove_received(&mut self, id: EventId, detail: Detail) {
        let hint = ParentHint::from(id);
        if self.gaps.get(&hint).is_some_and(|gap| gap.detail <= detail) {
            self.gaps.remove(&hint);
        }
    }
}
