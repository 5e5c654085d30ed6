//! When a voter creates an event, and which parents the event cites.

use crate::dag::{ABSENT, Dag, Position, VertexId};
use crate::rounds::{Round, Rounds};
use crate::voter_set::VoterIndex;

/// About how many uncertified events a group may create. Smaller groups create events at a shorter period, so each
/// voter needs more of them to cover a round trip.
const PIPELINE_EVENT_COUNT: usize = 480;
const MIN_PIPELINE_DEPTH: usize = 6;
const MAX_PIPELINE_DEPTH: usize = 16;

/// Returns the other parents for the next event of `creator`: each voter's chain tip that no other tip sees.
pub(crate) fn select_other_parents(dag: &Dag, creator: VoterIndex) -> Vec<VertexId> {
    let mut tips = list_chain_tips(dag);
    let mut uncovered: Vec<Position> = vec![ABSENT; dag.scope().voter_count()];
    for tip in &tips {
        uncovered[tip.voter] = tip.position;
    }
    for &tip in &tips {
        let own_position = uncovered[tip.voter];
        for (position, &seen) in uncovered.iter_mut().zip(dag.get_clock(tip)) {
            *position = if *position == seen { ABSENT } else { *position };
        }
        uncovered[tip.voter] = own_position;
    }
    tips.retain(|tip| tip.voter != creator && uncovered[tip.voter] != ABSENT);
    tips
}

fn list_chain_tips(dag: &Dag) -> Vec<VertexId> {
    (0..dag.scope().voter_count()).filter_map(|voter| dag.get_chain_tip(voter)).collect()
}

/// Returns whether `creator` has few enough uncertified events to create one for the sake of later blocks.
pub(crate) fn has_pipeline_capacity(dag: &Dag, creator: VoterIndex) -> bool {
    let depth = (PIPELINE_EVENT_COUNT / dag.scope().voter_count()).clamp(MIN_PIPELINE_DEPTH, MAX_PIPELINE_DEPTH);
    dag.iter_voter(creator).nth_back(depth - 1).is_none_or(|id| dag.is_certified(id))
}

/// Returns whether the next event of `creator` would be a witness, or see a new witness of a round that a quorum has
/// reached. While an election is undecided, this holds for some honest voter (`docs/safety.md`, lemma 6).
pub(crate) fn would_advance_election(dag: &Dag, rounds: &Rounds, creator: VoterIndex) -> bool {
    let Some(self_parent) = dag.get_chain_tip(creator) else { return true };
    let tips = list_chain_tips(dag);
    let Some(quorum_round) = find_quorum_round(dag, rounds, &tips) else { return false };
    let has_unseen_witness = |tip: &VertexId| {
        let seen_round = dag.get_latest_seen(self_parent, tip.voter).map(|id| rounds.get_round(id));
        !dag.forkers().contains(tip.voter) && seen_round < Some(rounds.get_round(*tip).min(quorum_round))
    };
    tips.iter().any(has_unseen_witness)
        || rounds.find_strongly_seen_quorum(dag, creator, &dag.merge_clocks(&tips), self_parent).is_some()
}

/// Finds the highest round that a quorum of `tips` has reached.
fn find_quorum_round(dag: &Dag, rounds: &Rounds, tips: &[VertexId]) -> Option<Round> {
    let mut tip_rounds: Vec<Round> = tips.iter().map(|&tip| rounds.get_round(tip)).collect();
    let index = tip_rounds.len().checked_sub(dag.scope().quorum)?;
    Some(*tip_rounds.select_nth_unstable(index).1)
}
