//! The events that this node has heard of and does not hold.

use std::collections::BTreeMap;

use huddle_types::{EventId, Instant};

use crate::wire::{Detail, ParentHint};

/// How many sides of one voter's forks are sought at a time.
const MAX_FORK_SIDES_PER_VOTER: usize = 64;

pub(crate) struct Gap {
    pub detail: Detail,
    /// When the gap was found, last pulled, or last covered by useful repair data.
    pub updated_at: Instant,
    pub pull_count: u32,
}

#[derive(Default)]
pub(crate) struct Gaps {
    pub entries: BTreeMap<ParentHint, Gap>,
    /// The earliest `updated_at` among the gaps that were added since the puller last took this.
    pub added_at: Option<Instant>,
}

impl Gaps {
    /// Seeks the event `hint` in at least `detail`, as if it had been found missing at `found_at`.
    pub fn insert(&mut self, found_at: Instant, hint: ParentHint, detail: Detail) {
        let is_fork_side = |other: &&ParentHint| other.id.voter == hint.id.voter && !other.hash_prefix.is_empty();
        if self.entries.get(&hint).is_none_or(|gap| gap.detail < detail)
            && (hint.hash_prefix.is_empty()
                || self.entries.keys().filter(is_fork_side).count() < MAX_FORK_SIDES_PER_VOTER)
        {
            self.entries.insert(hint, Gap { detail, updated_at: found_at, pull_count: 0 });
            self.added_at = Some(self.added_at.map_or(found_at, |added_at| added_at.min(found_at)));
        }
    }

    /// Returns whether any side of the event `id` is sought.
    pub fn contains(&self, id: EventId) -> bool {
        self.entries.range(ParentHint::from(id)..).next().is_some_and(|(hint, _)| hint.id == id)
    }

    /// Closes the gaps that an event with this `id` and `hash` fills, and returns whether there were any.
    pub fn remove_verified(&mut self, id: EventId, hash: &[u8]) -> bool {
        let hints = ParentHint::from(id)..=ParentHint { id, hash_prefix: hash.to_vec() };
        self.entries.extract_if(hints, |hint, _| hint.matches_hash(hash)).count() > 0
    }

    /// Closes the gap that an unverified event with this `id` and `detail` fills.
    pub fn remove_received(&mut self, id: EventId, detail: Detail) {
        let hint = ParentHint::from(id);
        if self.entries.get(&hint).is_some_and(|gap| gap.detail <= detail) {
            self.entries.remove(&hint);
        }
    }
}
