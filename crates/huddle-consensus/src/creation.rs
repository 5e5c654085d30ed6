//! When a voter creates an event, and which parents the event cites.

use std::num::NonZeroUsize;

use huddle_types::VoterId;

use crate::dag::{ABSENT, Dag, Position, VertexId};
use crate::rounds::{Round, Rounds};
use crate::voter_set::{VoterIndex, VoterSet};

/// About how many uncertified events a group may create. Smaller groups create events at a shorter period, so each
/// voter needs more of them to cover a round trip.
const PIPELINE_EVENT_COUNT: usize = 400;
const MIN_PIPELINE_DEPTH: usize = 5;
const MAX_PIPELINE_DEPTH: usize = 16;
/// Exposed forkers can certify events although nobody cites them, so certification alone does not bound the DAG.
const MAX_LIVE_PIPELINE_COUNT: usize = 6;

/// Returns whether `creator` has few enough uncertified events to create one for the sake of later blocks.
pub(crate) fn has_pipeline_capacity(dag: &Dag, creator: VoterIndex, limit: Option<NonZeroUsize>) -> bool {
    let depth = (PIPELINE_EVENT_COUNT / dag.scope().voter_count()).clamp(MIN_PIPELINE_DEPTH, MAX_PIPELINE_DEPTH);
    let mut events = dag.iter_voter(creator);
    let max_uncertified_count = limit.map_or(depth, |limit| depth.min(limit.get()));
    events.len() < MAX_LIVE_PIPELINE_COUNT * depth
        && events.nth_back(max_uncertified_count - 1).is_none_or(|id| dag.is_certified(id))
}

/// The latest complete live event of each voter that is not exposed as a forker. A new event descends from all of them.
pub(crate) struct Tips<'a> {
    dag: &'a Dag,
    rounds: &'a Rounds,
    tips: Vec<VertexId>,
}

impl<'a> Tips<'a> {
    pub fn new(dag: &'a Dag, rounds: &'a Rounds, exposed_voters: VoterSet) -> Self {
        let voters = (0..dag.scope().voter_count()).filter(|&voter| !exposed_voters.contains(voter));
        Self { dag, rounds, tips: voters.filter_map(|voter| dag.iter_voter(voter).next_back()).collect() }
    }

    /// Removes each tip of `avoided_voters` that sees no recent event of `creator`. Such a tip reaches the voters
    /// late and splits their votes.
    pub fn remove_stale_tips(mut self, creator: VoterIndex, avoided_voters: &[VoterId]) -> Self {
        let dag = self.dag;
        let is_fresh = |tip: VertexId| {
            let seen = dag.get_latest_seen(tip, creator);
            dag.iter_voter(creator).rev().take(MIN_PIPELINE_DEPTH.div_ceil(2)).any(|recent| Some(recent) == seen)
        };
        self.tips.retain(|&tip| !avoided_voters.contains(&dag.scope().voter_ids[tip.voter]) || is_fresh(tip));
        self
    }

    /// Returns the other parents for the next event of `creator`: the tips that no other tip sees.
    pub fn select_other_parents(mut self, creator: VoterIndex) -> Vec<VertexId> {
        let mut highest_seen: Vec<Position> = vec![ABSENT; self.dag.scope().voter_count()];
        for &tip in &self.tips {
            let seen_by_others = highest_seen[tip.voter];
            for (highest, &position) in highest_seen.iter_mut().zip(self.dag.get_clock(tip)) {
                *highest = position.max(*highest);
            }
            highest_seen[tip.voter] = seen_by_others;
        }
        self.tips.retain(|tip| tip.voter != creator && tip.position > highest_seen[tip.voter]);
        self.tips
    }

    /// Returns whether the next event of `creator` would be a witness, or see a new witness of a round that a quorum
    /// has reached. While an election is undecided, this holds for some honest voter (`docs/safety.md`, lemma 6).
    pub fn would_advance_election(&self, creator: VoterIndex) -> bool {
        let Self { dag, rounds, tips } = self;
        let Some(self_parent) = dag.iter_voter(creator).next_back() else { return true };
        let Some(quorum_round) = self.find_quorum_round() else { return false };
        let has_unseen_witness = |tip: &VertexId| {
            let seen_round = dag.get_latest_seen(self_parent, tip.voter).map(|id| rounds.get_round(id));
            seen_round < Some(rounds.get_round(*tip).min(quorum_round))
        };
        tips.iter().any(has_unseen_witness)
            || rounds.find_strongly_seen_quorum(dag, creator, &dag.merge_clocks(tips), self_parent).is_some()
    }

    /// Finds the highest round that a quorum of tips has reached.
    fn find_quorum_round(&self) -> Option<Round> {
        let mut tip_rounds: Vec<Round> = self.tips.iter().map(|&tip| self.rounds.get_round(tip)).collect();
        let index = tip_rounds.len().checked_sub(self.dag.scope().quorum)?;
        Some(*tip_rounds.select_nth_unstable(index).1)
    }
}
