//! A slow, literal implementation of `docs/protocol/ordering.md`, on explicit ancestor sets.
//!
//! It applies every decision rule to every candidate, and panics if two rules disagree.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use huddle_consensus::Output;
use huddle_types::{Event, EventId, EventRef, OrderingState, VoterId};

use crate::support::Membership;

const COIN_PERIOD: usize = 5;

/// An index into [`LiveDag::vertices`].
type Index = usize;

struct Vertex {
    event: Arc<Event>,
    voter: VoterId,
    generation: usize,
    self_parent: Option<Index>,
    ancestors: BTreeSet<Index>,
    self_ancestors: BTreeSet<Index>,
    seen: BTreeSet<Index>,
    round: usize,
    /// For a witness, the witnesses of the previous round that it strongly sees.
    strongly_seen: Option<Vec<Index>>,
}

struct LiveDag {
    vertices: Vec<Vertex>,
    voters: Vec<VoterId>,
    quorum: usize,
    passing_voter_count: usize,
}

#[derive(Clone, Copy)]
struct Slot {
    voter: VoterId,
    next_voter: Option<VoterId>,
    is_fallback: bool,
}

impl LiveDag {
    /// `events` lists parents before their children.
    fn new(events: &[Arc<Event>], membership: &Membership, state: &OrderingState) -> Self {
        let voters: Vec<VoterId> = membership.voters.iter().copied().map(VoterId).collect();
        let is_live =
            |id: EventId| voters.contains(&id.voter) && id.sequence > *state.frontier.get(&id.voter).unwrap_or(&0);
        let mut dag = Self {
            vertices: Vec::new(),
            quorum: 2 * voters.len() / 3 + 1,
            voters: voters.clone(),
            passing_voter_count: membership.passing_voter_count.unwrap_or((2 * voters.len() / 3 + 1).max(46) - 10),
        };
        let mut indices: BTreeMap<EventRef, Index> = BTreeMap::new();
        for event in events.iter().filter(|event| is_live(event.id())) {
            let parents: Option<Vec<Index>> = (event.body().parents.iter())
                .filter(|parent| is_live(parent.id) || parent.id.voter.0 >= membership.next_voter_id)
                .map(|parent| indices.get(parent).copied())
                .collect();
            if let Some(parents) = parents {
                indices.insert(event.to_ref(), dag.vertices.len());
                dag.add_vertex(event, &parents);
            }
        }
        dag
    }

    fn add_vertex(&mut self, event: &Arc<Event>, parents: &[Index]) {
        let (index, voter) = (self.vertices.len(), event.id().voter);
        let self_parent = parents.iter().copied().find(|&parent| self.vertices[parent].voter == voter);
        let ancestors = parents.iter().flat_map(|&parent| &self.vertices[parent].ancestors);
        let self_ancestors = self_parent.iter().flat_map(|&parent| &self.vertices[parent].self_ancestors);
        self.vertices.push(Vertex {
            event: Arc::clone(event),
            voter,
            generation: parents.iter().map(|&parent| self.vertices[parent].generation + 1).max().unwrap_or(0),
            self_parent,
            ancestors: ancestors.copied().chain([index]).collect(),
            self_ancestors: self_ancestors.copied().chain([index]).collect(),
            seen: BTreeSet::new(),
            round: self_parent.map_or(0, |parent| self.vertices[parent].round),
            strongly_seen: self_parent.is_none().then(Vec::new),
        });
        self.vertices[index].seen = self.compute_seen(index);
        if self_parent.is_some() {
            let witnesses = self.list_witnesses(self.vertices[index].round).into_iter();
            let latest_seen = self.list_latest_seen(index);
            let strongly_seen: Vec<Index> =
                witnesses.filter(|&witness| self.is_seen_by_quorum(witness, latest_seen.iter().copied())).collect();
            if self.count_voters(strongly_seen.iter().copied()) >= self.quorum {
                self.vertices[index].round += 1;
                self.vertices[index].strongly_seen = Some(strongly_seen);
            }
        }
    }

    fn compute_seen(&self, observer: Index) -> BTreeSet<Index> {
        let ancestors = &self.vertices[observer].ancestors;
        let mut ids = BTreeSet::new();
        let ancestor_ids = ancestors.iter().map(|&index| self.vertices[index].event.id());
        let forkers: BTreeSet<VoterId> = ancestor_ids.filter(|&id| !ids.insert(id)).map(|id| id.voter).collect();
        ancestors.iter().copied().filter(|&index| !forkers.contains(&self.vertices[index].voter)).collect()
    }

    fn list_latest_seen(&self, observer: Index) -> Vec<Index> {
        let seen = self.vertices[observer].seen.iter().map(|&seen| (self.vertices[seen].voter, seen));
        BTreeMap::from_iter(seen).into_values().collect()
    }

    fn count_voters(&self, indices: impl Iterator<Item = Index>) -> usize {
        indices.map(|index| self.vertices[index].voter).collect::<BTreeSet<_>>().len()
    }

    fn is_seen_by_quorum(&self, target: Index, observers: impl Iterator<Item = Index>) -> bool {
        self.count_voters(observers.filter(|&index| self.vertices[index].seen.contains(&target))) >= self.quorum
    }

    fn is_certified_quorum(&self, indices: impl Iterator<Item = Index>) -> bool {
        self.count_voters(indices.filter(|&index| self.is_seen_by_quorum(index, 0..self.vertices.len()))) >= self.quorum
    }

    fn list_vertices(&self, predicate: impl Fn(&Vertex) -> bool) -> Vec<Index> {
        (0..self.vertices.len()).filter(|&index| predicate(&self.vertices[index])).collect()
    }

    fn list_witnesses(&self, round: usize) -> Vec<Index> {
        self.list_vertices(|vertex| vertex.round == round && vertex.strongly_seen.is_some())
    }

    fn sees_voter(&self, observer: Index, voter: VoterId) -> bool {
        self.vertices[observer].seen.iter().any(|&seen| self.vertices[seen].voter == voter)
    }

    fn passes_slot(&self, index: Index, slot: Slot) -> bool {
        let Some(next_voter) = slot.next_voter.filter(|_| !slot.is_fallback) else { return false };
        let observers = self.list_latest_seen(index).into_iter().filter(|&seen| self.sees_voter(seen, next_voter));
        self.sees_voter(index, next_voter) && observers.count() >= self.passing_voter_count
    }

    /// Returns the first self-ancestor of `index` that sees a candidate of `slot` or passes it.
    fn find_commitment(&self, index: Index, slot: Slot) -> Option<&Vertex> {
        let mut self_ancestors = self.vertices[index].self_ancestors.iter().copied();
        let first = self_ancestors.find(|&each| self.sees_voter(each, slot.voter) || self.passes_slot(each, slot))?;
        Some(&self.vertices[first])
    }

    /// Decides by votes whether `candidate`, which need not be in the DAG, is famous.
    fn decide_candidate(&self, candidate: Index, slot @ Slot { is_fallback, .. }: Slot) -> Option<bool> {
        let mut votes: BTreeMap<Index, bool> = BTreeMap::new();
        let mut decisions = BTreeSet::new();
        for round in 1..=self.vertices.iter().map(|vertex| vertex.round).max()? {
            let witnesses = self.list_witnesses(round);
            for &index in &witnesses {
                let witness = &self.vertices[index];
                let count_votes =
                    |vote: bool| witness.strongly_seen.iter().flatten().filter(|&seen| votes[seen] == vote).count();
                let vote = if round == 1 {
                    self.find_commitment(index, slot).is_some_and(|commitment| commitment.seen.contains(&candidate))
                } else if round == 2 && is_fallback {
                    count_votes(true) > 0
                } else if round % COIN_PERIOD == 0
                    && count_votes(true) < self.quorum
                    && count_votes(false) < self.quorum
                {
                    witness.event.body().coin
                } else {
                    count_votes(true) >= count_votes(false)
                };
                votes.insert(index, vote);
            }
            if (round + 1) % COIN_PERIOD != 0 && !(round == 1 && is_fallback) {
                let has_quorum = |vote: &bool| {
                    self.is_certified_quorum(witnesses.iter().copied().filter(|index| votes[index] == *vote))
                };
                decisions.extend([true, false].into_iter().filter(has_quorum));
            }
        }
        assert!(decisions.len() <= 1, "two rounds decide differently");
        decisions.pop_first()
    }

    /// `outcome` is the famous candidate, or `None` for an empty slot.
    fn is_decided_by_commitments(&self, outcome: Option<Index>, slot: Slot, coverage: &mut Coverage) -> bool {
        let mut commitments =
            self.list_vertices(|vertex| vertex.self_parent.is_none_or(|parent| self.vertices[parent].round == 0));
        commitments.retain(|&index| {
            self.find_commitment(index, slot).is_some_and(|first| {
                first.seen.iter().copied().find(|&seen| self.vertices[seen].voter == slot.voter) == outcome
            })
        });
        let committed_count = self.count_voters(commitments.iter().copied());
        let dissenter_count = (self.voters.len() - committed_count) + (self.voters.len() - 1) / 3;
        let is_unanimous = committed_count >= self.quorum
            && (2 * dissenter_count < self.quorum || (outcome.is_some() && 2 * dissenter_count == self.quorum));
        let is_certified = self.is_certified_quorum(commitments.into_iter());
        let is_needed = is_unanimous && !is_certified && committed_count < self.voters.len();
        coverage.record_case("slot that needs the unanimous rule with a missing commitment", is_needed);
        is_certified || is_unanimous
    }

    fn decide_slot(&self, slot: Slot, coverage: &mut Coverage) -> Option<Vec<Index>> {
        let candidates = self.list_vertices(|vertex| vertex.voter == slot.voter && vertex.self_parent.is_none());
        let unknown_candidate = self.vertices.len();
        let decisions: Option<Vec<Option<Index>>> = (candidates.iter().chain([&unknown_candidate]))
            .map(|&candidate| Some(self.decide_candidate(candidate, slot)?.then_some(candidate)))
            .collect();
        let voted: Option<Vec<Index>> = decisions.map(|famous| famous.into_iter().flatten().collect());
        let outcomes = candidates.iter().copied().map(Some).chain([None]);
        let mut decided =
            outcomes.filter(|&outcome| !slot.is_fallback && self.is_decided_by_commitments(outcome, slot, coverage));
        let Some(early) = decided.next().map(Vec::from_iter) else { return voted };
        assert_eq!(decided.next(), None, "commitments decide two outcomes");
        if let Some(voted) = voted {
            assert_eq!(early, voted, "commitments and votes decide differently");
            coverage.record_case("early decision confirmed by votes", true);
            coverage.record_case("early decision between forked candidates confirmed by votes", candidates.len() > 1);
            if early.is_empty() {
                coverage.record_case("passed slot confirmed by votes", true);
            }
        }
        Some(early)
    }

    fn compute_slot_order(&self, state: &OrderingState) -> Vec<VoterId> {
        let (mut slots, inactive): (Vec<VoterId>, Vec<VoterId>) =
            self.voters.iter().partition(|voter| state.turn_offsets.contains_key(voter));
        let get_offset = |voter: &VoterId| match state.turn_offsets[voter] {
            offset @ ..-896 => 1024 - offset,
            offset => offset,
        };
        slots.sort_by_key(|voter| (get_offset(voter), *voter));
        if slots.len() < self.quorum {
            return [slots, inactive].concat();
        }
        while slots.len() > self.quorum && get_offset(&slots[slots.len() - 1]) > get_offset(&slots[0]) + 1024 {
            slots.pop();
        }
        slots
    }

    /// Appends the decided slots to `outputs`. Returns the next state, without its offsets, if the block is complete.
    fn order_block(
        &self,
        state: &OrderingState,
        outputs: &mut Vec<Output>,
        coverage: &mut Coverage,
    ) -> Option<OrderingState> {
        let (mut famous, mut released) = (BTreeSet::new(), BTreeSet::new());
        for (is_fallback, slots) in [(false, self.compute_slot_order(state)), (true, self.voters.clone())] {
            for (rank, &slot) in slots.iter().enumerate() {
                let next_voter = slots.get(rank + 1).copied();
                famous.extend(self.decide_slot(Slot { voter: slot, next_voter, is_fallback }, coverage)?);
                let ancestors = famous.iter().flat_map(|&index| &self.vertices[index].ancestors);
                let mut part: Vec<&Vertex> =
                    ancestors.filter(|&&index| released.insert(index)).map(|&index| &self.vertices[index]).collect();
                part.sort_by_key(|vertex| {
                    (vertex.generation, vertex.voter.0.wrapping_sub(slot.0), vertex.event.to_ref())
                });
                if !part.is_empty() {
                    outputs.push(Output::Ordered(part.iter().map(|vertex| Arc::clone(&vertex.event)).collect()));
                }
                if (is_fallback || slots.last() == Some(&slot))
                    && self.count_voters(famous.iter().copied()) > self.voters.len() / 2
                {
                    let ids: BTreeSet<EventId> =
                        released.iter().map(|&index| self.vertices[index].event.id()).collect();
                    coverage.record_case("block with both sides of a fork", ids.len() < released.len());
                    return Some(self.compute_next_state(state, &famous, &ids));
                }
            }
        }
        panic!("the fallback election made too few candidates famous");
    }

    fn compute_next_state(
        &self,
        state: &OrderingState,
        famous: &BTreeSet<Index>,
        released: &BTreeSet<EventId>,
    ) -> OrderingState {
        let mut next_state = OrderingState::default();
        let mut timestamps = Vec::new();
        for &voter in &self.voters {
            let sequences = released.iter().filter(|id| id.voter == voter).map(|id| id.sequence);
            next_state.frontier.insert(voter, sequences.chain(state.frontier.get(&voter).copied()).max().unwrap_or(0));
            let candidates = famous.iter().map(|&index| &self.vertices[index]).filter(|vertex| vertex.voter == voter);
            timestamps.extend(candidates.map(|vertex| vertex.event.body().timestamp_ms).min());
        }
        let compute_median = |absent_timestamp_ms| {
            let mut all_timestamps = timestamps.clone();
            all_timestamps.resize(self.voters.len(), absent_timestamp_ms);
            all_timestamps.sort_unstable();
            all_timestamps[self.voters.len() / 2]
        };
        next_state.block_time_ms = state.block_time_ms.clamp(compute_median(0), compute_median(u64::MAX));
        next_state
    }
}

/// How often each named case occurred.
#[derive(Debug, Default)]
pub struct Coverage(BTreeMap<&'static str, usize>);

impl Coverage {
    pub fn record_case(&mut self, name: &'static str, has_occurred: bool) {
        *self.0.entry(name).or_default() += usize::from(has_occurred);
    }

    pub fn assert_all_occurred(&self) {
        println!("{self:#?}");
        assert!(self.0.values().all(|&count| count > 0), "a case never occurred");
    }
}

/// Returns the outputs that `events` decide. Any turn offsets are valid, so they are copied from `actual_outputs`.
pub fn compute_outputs(
    events: &[Arc<Event>],
    mut membership: Membership,
    actual_outputs: &[Output],
    coverage: &mut Coverage,
) -> Vec<Output> {
    coverage.record_case("early decision confirmed by votes", false);
    if membership.passing_voter_count.is_some() {
        coverage.record_case("passed slot confirmed by votes", false);
    }
    let (mut state, mut outputs) = (OrderingState::default(), Vec::new());
    while let Some(next_state) = LiveDag::new(events, &membership, &state).order_block(&state, &mut outputs, coverage) {
        state = next_state;
        if let Some(Output::BlockEnd(actual_state)) = actual_outputs.get(outputs.len()) {
            state.turn_offsets = actual_state.turn_offsets.clone();
        }
        let voters = membership.voters.clone();
        membership.finish_block(&state);
        coverage.record_case("roster change", voters != membership.voters);
        coverage.record_case("block of a single voter", voters.len() == 1);
        outputs.push(Output::BlockEnd(state.clone()));
    }
    outputs
}
