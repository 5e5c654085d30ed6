//! What a node has signed since a proof of freshness started.

use huddle_types::{EventId, Operation};

/// The default is a proof that has just started.
#[derive(Default)]
pub(super) struct FreshnessProof {
    first_event: Option<EventId>,
    last_entry: Option<Operation>,
    /// A `Barrier` that precedes `last_entry`, and so is ordered sooner.
    earlier_barrier: Option<Operation>,
    has_ordered_entry: bool,
}

impl FreshnessProof {
    /// Records that this run has just created `operation` with a random salt.
    pub fn record_salted_entry(&mut self, operation: Operation) {
        let previous = self.last_entry.replace(operation).filter(|entry| matches!(entry, Operation::Barrier { .. }));
        self.earlier_barrier = self.earlier_barrier.take().or(previous);
    }

    /// Records that `operation` of this node's account is ordered.
    pub fn record_ordered_entry(&mut self, operation: &Operation) {
        self.has_ordered_entry |= self.last_entry.iter().chain(&self.earlier_barrier).any(|entry| entry == operation);
    }

    pub fn has_salted_entry(&self) -> bool {
        self.last_entry.is_some()
    }

    /// Returns whether a salted entry has completed the proof.
    pub fn has_ordered_entry(&self) -> bool {
        self.has_ordered_entry
    }

    /// Returns the own event whose ordering completes the proof: the first `next_event` of its voter that this call got.
    pub fn select_event(&mut self, next_event: EventId) -> EventId {
        self.first_event.take_if(|event| event.voter != next_event.voter);
        *self.first_event.get_or_insert(next_event)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_entry_with_a_recorded_salt_completes_the_proof() {
        let create_barrier = |salt| Operation::Barrier { salt: [salt; 8] };
        for (salt, is_complete) in [(0, false), (1, true), (2, true)] {
            let mut proof = FreshnessProof::default();
            [1, 2].map(create_barrier).into_iter().for_each(|entry| proof.record_salted_entry(entry));
            proof.record_ordered_entry(&create_barrier(salt));
            assert_eq!(proof.has_ordered_entry(), is_complete, "salt {salt}");
        }
    }
}
