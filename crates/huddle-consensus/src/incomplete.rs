//! Live events that wait for a parent. [`crate::admission`] bounds their number.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use huddle_types::{Event, EventId, EventRef, Hash, VoterId};

#[derive(Debug, Clone)]
struct IncompleteEvent {
    event: Arc<Event>,
    unresolved_count: usize,
}

#[derive(Debug, Clone, Default)]
pub(crate) struct IncompleteEvents {
    events: BTreeMap<EventRef, IncompleteEvent>,
    /// For each unresolved parent, the events that cite it.
    children: BTreeMap<EventRef, Vec<EventRef>>,
}

impl IncompleteEvents {
    pub fn len(&self) -> usize {
        self.events.len()
    }

    pub fn count_events(&self, voter: VoterId) -> usize {
        let first = EventRef { id: EventId { voter, sequence: 0 }, hash: Hash::ZERO };
        self.events.range(first..).take_while(|(reference, _)| reference.id.voter == voter).count()
    }

    pub fn contains(&self, reference: &EventRef) -> bool {
        self.events.contains_key(reference)
    }

    /// Finds the event of the voter of `id` that has the lowest sequence at or above that of `id`.
    pub fn find_first_from(&self, id: EventId) -> Option<&Event> {
        let (reference, incomplete) = self.events.range(EventRef { id, hash: Hash::ZERO }..).next()?;
        (reference.id.voter == id.voter).then_some(&incomplete.event)
    }

    pub fn insert_event(&mut self, event: Arc<Event>, unresolved: &[EventRef]) {
        for parent in unresolved {
            self.children.entry(*parent).or_default().push(event.to_ref());
        }
        self.events.insert(event.to_ref(), IncompleteEvent { event, unresolved_count: unresolved.len() });
    }

    /// Records that `parent` is complete, and moves the events that this completes to `completed`.
    pub fn resolve_parent(&mut self, parent: &EventRef, completed: &mut Vec<Arc<Event>>) {
        for child in self.children.remove(parent).unwrap_or_default() {
            let incomplete = self.events.get_mut(&child).expect("every element of children is a key of events");
            incomplete.unresolved_count -= 1;
            if incomplete.unresolved_count == 0 {
                completed.extend(self.events.remove(&child).map(|incomplete| incomplete.event));
            }
        }
    }

    /// Iterates over the unresolved parents that are not in this buffer themselves.
    pub fn iter_missing_parents(&self) -> impl Iterator<Item = EventRef> {
        self.children.keys().copied().filter(|parent| !self.contains(parent))
    }

    /// Returns the creators of the buffered events that descend from `ancestor`.
    pub fn find_descendant_voters(&self, ancestor: &EventRef) -> BTreeSet<VoterId> {
        let mut descendants = BTreeSet::new();
        let mut stack = vec![ancestor];
        while let Some(reference) = stack.pop() {
            stack.extend(self.children.get(reference).into_iter().flatten().filter(|&child| descendants.insert(child)));
        }
        descendants.into_iter().map(|reference| reference.id.voter).collect()
    }

    pub fn iter_events(&self) -> impl Iterator<Item = &Arc<Event>> {
        self.events.values().map(|incomplete| &incomplete.event)
    }
}
