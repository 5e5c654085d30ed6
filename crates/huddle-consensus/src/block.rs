//! Builds one block, slot by slot.

use std::collections::VecDeque;
use std::sync::Arc;

use huddle_types::{Event, GroupVersion, OrderingState, TimestampMs};

use crate::block_time::compute_block_time;
use crate::dag::{Dag, VertexId};
use crate::schedule;
use crate::scope::Scope;
use crate::voter_set::{VoterIndex, VoterSet};
use crate::voting::Stage;

/// The number of events on the longest path that ends at an event and lies within the block.
type Generation = u32;

#[derive(Debug, Clone)]
pub(crate) struct BlockBuilder {
    stage: Stage,
    remaining_slots: VecDeque<VoterIndex>,
    /// The voters whose slot in the primary election had no famous candidate.
    empty_slots: VoterSet,
    /// For each voter, the lowest timestamp among its famous candidates.
    famous_timestamps: Vec<Option<TimestampMs>>,
    /// Indexed by voter, then by [`VertexId::index`]. `None` for an event that is not released.
    generations: Vec<Vec<Option<Generation>>>,
    /// For each voter, the first released event that has its highest released sequence.
    frontier_events: Vec<Option<Arc<Event>>>,
}

impl BlockBuilder {
    pub fn new(scope: &Scope, state: &OrderingState) -> Self {
        Self {
            stage: Stage::Primary,
            remaining_slots: schedule::compute_slot_order(scope, state).into(),
            empty_slots: VoterSet::default(),
            famous_timestamps: vec![None; scope.voter_count()],
            generations: vec![Vec::new(); scope.voter_count()],
            frontier_events: vec![None; scope.voter_count()],
        }
    }

    /// Returns the first slot that is not released, or `None` once the block is complete.
    pub fn get_next_slot(&self) -> Option<(Stage, VoterIndex)> {
        self.remaining_slots.front().map(|&voter| (self.stage, voter))
    }

    /// Returns the slot after that of [`Self::get_next_slot`], if both are in the primary election.
    pub fn get_following_slot(&self) -> Option<VoterIndex> {
        self.remaining_slots.get(1).copied().filter(|_| self.stage == Stage::Primary)
    }

    /// Releases the next slot, whose candidates in `famous` were elected, and returns its events in order.
    pub fn release_slot(&mut self, dag: &Dag, famous: &[VertexId]) -> Vec<Arc<Event>> {
        let Some(voter) = self.remaining_slots.pop_front() else { return Vec::new() };
        let timestamps = famous.iter().map(|&id| dag.get_vertex(id).event.body().timestamp_ms);
        self.famous_timestamps[voter] = timestamps.chain(self.famous_timestamps[voter]).min();
        if self.stage == Stage::Primary && famous.is_empty() {
            self.empty_slots.insert(voter);
        }
        self.update_stage(dag.scope());
        let events = self.sort_ancestors(dag, voter, famous);
        for (id, event) in &events {
            let frontier_event = &mut self.frontier_events[id.voter];
            if frontier_event.as_ref().is_none_or(|highest| highest.id().sequence < event.id().sequence) {
                *frontier_event = Some(Arc::clone(event));
            }
        }
        events.into_iter().map(|(_, event)| event).collect()
    }

    /// The fallback election runs after the primary one, until a majority of voters have a famous candidate.
    fn update_stage(&mut self, scope: &Scope) {
        let has_majority = || self.famous_timestamps.iter().flatten().count() > scope.voter_count() / 2;
        match self.stage {
            Stage::Primary if self.remaining_slots.is_empty() && !has_majority() => {
                self.stage = Stage::Fallback;
                self.remaining_slots = (0..scope.voter_count()).collect();
            }
            Stage::Fallback if has_majority() => self.remaining_slots.clear(),
            _ => {}
        }
    }

    /// Hashes break only the ties between one forker's events, so grinding them moves no other voter's event.
    fn sort_ancestors(&mut self, dag: &Dag, slot: VoterIndex, famous: &[VertexId]) -> Vec<(VertexId, Arc<Event>)> {
        let ancestors = self.assign_generations(dag, famous).into_iter();
        let mut events: Vec<_> = ancestors.map(|id| (id, Arc::clone(&dag.get_vertex(id).event))).collect();
        events.sort_by_key(|(id, event)| (self.get_generation(*id), id.voter < slot, event.to_ref()));
        events
    }

    /// Marks the unreleased ancestors of `famous` as released, and returns them.
    fn assign_generations(&mut self, dag: &Dag, famous: &[VertexId]) -> Vec<VertexId> {
        let mut ancestors = Vec::new();
        let mut stack = famous.to_vec();
        while let Some(id) = stack.pop() {
            if self.get_generation(id).is_some() {
                continue;
            }
            let (parents, _) = dag.resolve_parents(&dag.get_vertex(id).event);
            let highest =
                parents.iter().try_fold(0, |highest, &parent| Some(self.get_generation(parent)?.max(highest)));
            if let Some(highest) = highest {
                let generations = &mut self.generations[id.voter];
                generations.resize(generations.len().max(id.index() + 1), None);
                generations[id.index()] = Some(highest + 1);
                ancestors.push(id);
            } else {
                stack.push(id);
                stack.extend(parents.into_iter().filter(|&parent| self.get_generation(parent).is_none()));
            }
        }
        ancestors
    }

    /// Returns whether a slot of this block has released `id`.
    pub fn is_released(&self, id: VertexId) -> bool {
        self.get_generation(id).is_some()
    }

    fn get_generation(&self, id: VertexId) -> Option<Generation> {
        *self.generations[id.voter].get(id.index())?
    }

    /// Returns the state after this block, given the `previous` state. Every slot must be released.
    ///
    /// Returns `None` if too few candidates are famous, which takes a dishonest third. Ordering then halts.
    pub fn compute_next_state(
        &self,
        scope: &Scope,
        previous: &OrderingState,
        version: GroupVersion,
    ) -> Option<OrderingState> {
        let mut timestamps: Vec<TimestampMs> = self.famous_timestamps.iter().flatten().copied().collect();
        timestamps.sort_unstable();
        let (voter_count, max_dishonest_count) = (scope.voter_count(), scope.get_max_dishonest_count());
        if timestamps.len() <= max_dishonest_count {
            return None;
        }
        let sequences = (self.frontier_events.iter().zip(&scope.frontier))
            .map(|(event, &sequence)| event.as_ref().map_or(sequence, |event| event.id().sequence));
        Some(OrderingState {
            frontier: scope.voter_ids.iter().copied().zip(sequences).collect(),
            turn_offsets: schedule::estimate_turn_offsets(
                scope,
                previous,
                &self.frontier_events,
                self.empty_slots,
                version,
            ),
            block_time_ms: compute_block_time(
                version,
                &timestamps,
                voter_count,
                max_dishonest_count,
                previous.block_time_ms,
            ),
        })
    }
}
