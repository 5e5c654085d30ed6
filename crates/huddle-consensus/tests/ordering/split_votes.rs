//! Schedules of honest voters that keep the votes on the first slot split.

use huddle_consensus::Insertion;
use huddle_types::get_quorum;

use crate::script::{EventIndex, Script, has_conflict};
use crate::support::{Membership, Node};

/// A DAG that ends with one witness per voter, each of which has a chosen vote.
struct SplitElection {
    script: Script,
    /// The latest witnesses and their votes.
    ballots: Vec<(EventIndex, bool)>,
    quorum: usize,
    /// The vote that wins in some quorum and loses in the whole roster, when `minority_count` witnesses cast it.
    minority_vote: bool,
    minority_count: usize,
}

impl SplitElection {
    fn new(voter_count: usize) -> Self {
        let quorum = get_quorum(voter_count);
        // A tie counts as yes.
        let minority_vote = 2 * quorum.div_ceil(2) < voter_count;
        let minority_count = if minority_vote { quorum.div_ceil(2) } else { quorum / 2 + 1 };
        let (script, candidates) = Script::with_candidates(voter_count);
        let ballots = candidates.into_iter().map(|candidate| (candidate, false)).collect();
        Self { script, ballots, quorum, minority_vote, minority_count }
    }

    fn list_witnesses(&self) -> Vec<EventIndex> {
        self.ballots.iter().map(|&(witness, _)| witness).collect()
    }

    /// Returns a quorum of the latest witnesses with as many votes for `vote` as possible.
    fn select_quorum(&self, vote: bool) -> Vec<EventIndex> {
        let mut ballots = self.ballots.clone();
        ballots.sort_by_key(|&(_, other_vote)| other_vote != vote);
        ballots[..self.quorum].iter().map(|&(witness, _)| witness).collect()
    }

    /// Adds the witnesses of `round`, of which `count` cast the minority vote. Each coin equals its witness's vote.
    fn add_round(&mut self, round: usize, count: usize) {
        let previous = self.list_witnesses();
        // The self-parents, and the other parents of a minority and of a majority witness.
        let (self_parents, minority_parents, majority_parents) = if round == 1 {
            let layer = self.script.create_layer(&previous, &previous[1..]);
            let list_parents = |vote: bool| [&layer[1..], &previous[..usize::from(vote)]].concat();
            (layer.clone(), list_parents(self.minority_vote), list_parents(!self.minority_vote))
        } else {
            let partial_layer = self.script.create_layer(&previous, &self.select_quorum(self.minority_vote));
            let full_layer = self.script.create_layer(&partial_layer, &previous);
            (full_layer.clone(), partial_layer, full_layer)
        };
        for (voter, &self_parent) in self_parents.iter().enumerate() {
            // Voter 0 sees its own candidate, so the yes votes start at its end of the roster.
            let is_minority = if self.minority_vote { voter } else { previous.len() - 1 - voter } < count;
            let parents = if is_minority { &minority_parents } else { &majority_parents };
            self.script.coin = is_minority == self.minority_vote;
            self.ballots[voter] = (self.script.create_event(voter, Some(self_parent), parents), self.script.coin);
        }
    }
}

/// No event passes a slot, so round 1 votes only by what it sees.
fn create_membership(voter_count: usize) -> Membership {
    Membership { passing_voter_count: Some(usize::MAX), ..Membership::new(voter_count as u32) }
}

/// Round `last_round` has exactly a quorum for `final_vote`. The other voters continue without one of those witnesses,
/// and prefer the opposite vote. Returns an observer that lacks that witness, and one that holds it.
fn hide_deciding_witness(voter_count: usize, last_round: usize, final_vote: bool) -> [Node; 2] {
    let mut election = SplitElection::new(voter_count);
    let quorum = election.quorum;
    (1..last_round).for_each(|round| election.add_round(round, election.minority_count));
    election.add_round(last_round, if final_vote == election.minority_vote { quorum } else { voter_count - quorum });
    let hidden_index = election.ballots.iter().rposition(|&(_, vote)| vote == final_vote).unwrap();
    let (hidden_witness, _) = election.ballots.remove(hidden_index);

    let (witnesses, opposed_quorum) = (election.list_witnesses(), election.select_quorum(!final_vote));
    let (membership, script) = (create_membership(voter_count), &mut election.script);
    script.coin = !final_vote;
    let tips = script.create_layer(&witnesses, &opposed_quorum);
    let early_tips = script.create_full_layers(&tips, 8);
    let late_tips = script.create_layer(&early_tips, &[hidden_witness]);
    [early_tips, late_tips].map(|tips| script.create_observer(&membership, &tips))
}

#[test]
fn a_hidden_quorum_of_votes_agrees_with_later_rounds_through_two_coin_rounds() {
    for voter_count in (4..=20).chain([80]) {
        let mut coin_slot_count = 0;
        for (last_round, final_vote) in (1..=11).flat_map(|round| [(round, false), (round, true)]) {
            let nodes = hide_deciding_witness(voter_count, last_round, final_vote);
            let description = format!("{voter_count} voters, round {last_round}, vote {final_vote}");
            assert!(!nodes[0].outputs.is_empty() && !has_conflict(&nodes), "{description}");
            coin_slot_count += nodes[0].consensus.statistics().coin_slot_count;
        }
        assert!(coin_slot_count > 0, "no election of {voter_count} voters reached a coin round");
    }
}

/// Offers a node the events of an election that stays split for `round_count` rounds, at three events per voter and
/// round, until it releases an event. Returns whether it does, and the most events that it held.
fn run_long_split(voter_count: usize, round_count: usize) -> (bool, usize) {
    let mut election = SplitElection::new(voter_count);
    (1..=round_count).for_each(|round| election.add_round(round, election.minority_count));
    let witnesses = election.list_witnesses();
    election.script.create_full_layers(&witnesses, 20);
    let mut node = Node::new(create_membership(voter_count));
    let mut events = election.script.events.clone();
    loop {
        let event_count = events.len();
        events.retain(|event| node.consensus.insert_event(event.clone()) == Insertion::Refused);
        let is_decided = node.consensus.poll_output().is_some();
        if is_decided || events.len() == event_count {
            return (is_decided, node.consensus.get_live_event_count());
        }
    }
}

#[test]
fn an_election_of_80_voters_ends_after_a_split_of_274_rounds() {
    let (is_decided, live_event_count) = run_long_split(80, 274);
    assert!(is_decided && live_event_count > 65_534, "is_decided={is_decided} live_event_count={live_event_count}");
}

/// The limit of lemma 7 in `docs/safety.md`.
#[test]
fn a_split_that_outlasts_the_depth_limit_releases_nothing_and_costs_bounded_memory() {
    assert!(run_long_split(7, 330).0);
    assert_eq!(run_long_split(7, 350), (false, 7 * 1024));
}
