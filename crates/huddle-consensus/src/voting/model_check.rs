//! Explores every state that one candidate's election can reach, for any number of rounds.
//!
//! The model assumes only lemmas 1 and 3: a voter has at most one certified witness per round, which supports at most
//! one candidate per slot. The adversary chooses which
//! witnesses exist, which quorum each one strongly sees, and every coin. A node may hold any subset of the witnesses.

use std::collections::BTreeSet;

use huddle_types::{GroupVersion, get_quorum};

use super::{COIN_PERIOD, Round, Stage, Tally, VotingRules};

const MAX_VOTER_COUNT: usize = 25;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct State {
    round: Round,
    tally: Tally,
    /// The outcome that some node has acted on.
    outcome: Option<bool>,
}

/// Lists the tallies of a quorum or more that are within `limit`.
fn list_quorum_tallies(rules: VotingRules, limit: Tally) -> Vec<Tally> {
    (0..=limit.yes_count)
        .flat_map(|yes_count| (0..=limit.no_count).map(move |no_count| Tally { yes_count, no_count }))
        .filter(|tally| (rules.quorum..=rules.voter_count).contains(&(tally.yes_count + tally.no_count)))
        .collect()
}

/// Lists the round-1 states in which at most `opposing_count` witnesses vote against `outcome`.
fn list_first_states(rules: VotingRules, outcome: Option<bool>, opposing_count: usize) -> Vec<State> {
    let get_limit = |vote: bool| if outcome == Some(vote) { rules.voter_count } else { opposing_count };
    let limit = Tally { yes_count: get_limit(true), no_count: get_limit(false) };
    list_quorum_tallies(rules, limit).into_iter().map(|tally| State { round: 1, tally, outcome }).collect()
}

fn get_dishonest_count(rules: VotingRules) -> usize {
    (rules.voter_count - 1) / 3
}

/// Lists the round-1 states that can follow a decision on commitments from `committed_count` voters, of which
/// `certified_count` are certified. The decision is for one candidate if `is_famous`, and otherwise for none.
fn list_committed_states(
    rules: VotingRules,
    is_famous: bool,
    committed_count: usize,
    certified_count: usize,
) -> Vec<State> {
    let uncommitted_count = rules.voter_count - committed_count;
    // A dishonest voter can fork to escape a commitment that is not certified.
    let count_dissenters =
        |dishonest_count: usize| uncommitted_count + dishonest_count.min(committed_count - certified_count);
    let mut states = list_first_states(rules, Some(is_famous), count_dissenters(get_dishonest_count(rules)));
    // A second candidate makes the slot's voter one of the dishonest ones. If a quorum has certified the first, that voter's
    // own certified witness votes for it (lemma 4).
    if let Some(other_count) = get_dishonest_count(rules).checked_sub(usize::from(committed_count >= rules.quorum))
        && is_famous
    {
        states.extend(list_first_states(rules, Some(false), count_dissenters(other_count)));
    }
    states
}

/// Lists the unconstrained round-1 states, and those that can follow each decision by commitments.
fn list_initial_states(rules: VotingRules) -> Vec<State> {
    let mut states = list_first_states(rules, None, rules.voter_count);
    for (committed_count, is_famous) in (0..=rules.voter_count).flat_map(|count| [(count, true), (count, false)]) {
        let is_decisive = |&count: &usize| rules.check_commitments(is_famous, committed_count, count).is_some();
        for certified_count in (0..=committed_count).filter(is_decisive) {
            states.extend(list_committed_states(rules, is_famous, committed_count, certified_count));
        }
    }
    states
}

/// Finds a state, reachable from `stack`, in which a node decides against an earlier outcome.
fn find_conflict(rules: VotingRules, mut stack: Vec<State>) -> Option<State> {
    let mut visited = BTreeSet::new();
    while let Some(state) = stack.pop() {
        if !visited.insert(state) {
            continue;
        }
        let views = list_quorum_tallies(rules, state.tally);
        let mut outcome = state.outcome;
        for decision in views.iter().filter_map(|&view| rules.check_votes(state.round, view)) {
            if *outcome.get_or_insert(decision) != decision {
                return Some(state);
            }
        }
        // From round 3 on, the rules repeat with the coin period.
        let round = if state.round == COIN_PERIOD + 2 { 3 } else { state.round + 1 };
        let get_limit = |vote: bool| {
            let is_possible = views.iter().any(|&view| rules.compute_vote(round, view, vote) == vote);
            if is_possible { rules.voter_count } else { 0 }
        };
        let limit = Tally { yes_count: get_limit(true), no_count: get_limit(false) };
        stack.extend(list_quorum_tallies(rules, limit).into_iter().map(|tally| State { round, tally, outcome }));
    }
    None
}

fn list_rules(stage: Stage) -> impl Iterator<Item = VotingRules> {
    (1..=MAX_VOTER_COUNT).map(move |voter_count| create_rules(stage, voter_count))
}

/// Version 2 decides on a subset of the same conditions.
fn create_rules(stage: Stage, voter_count: usize) -> VotingRules {
    VotingRules { stage, voter_count, quorum: get_quorum(voter_count), version: GroupVersion::V3 }
}

#[test]
fn no_two_decisions_conflict() {
    for rules in list_rules(Stage::Primary).chain(list_rules(Stage::Fallback)) {
        assert_eq!(find_conflict(rules, list_initial_states(rules)), None, "{rules:?}");
    }
}

#[test]
fn fallback_never_rejects_a_candidate_with_a_quorum_of_commitments() {
    let find_rejection = |rules: VotingRules| {
        let opposing_count = rules.voter_count - rules.quorum + get_dishonest_count(rules);
        find_conflict(rules, list_first_states(rules, Some(true), opposing_count))
    };
    assert_eq!(list_rules(Stage::Fallback).find_map(find_rejection), None);
    assert!(list_rules(Stage::Primary).find_map(find_rejection).is_some());
}

#[test]
fn one_more_missing_commitment_causes_a_conflict() {
    for (rules, is_famous) in list_rules(Stage::Primary).skip(3).flat_map(|rules| [(rules, true), (rules, false)]) {
        let committed_count = rules.voter_count - rules.get_max_missing_count(is_famous) - 1;
        let states = list_committed_states(rules, is_famous, committed_count, 0);
        assert!(find_conflict(rules, states).is_some(), "{rules:?}, is_famous={is_famous}");
    }
}

#[test]
fn a_quorum_one_too_small_causes_a_conflict() {
    let rules = VotingRules { quorum: get_quorum(7) - 1, ..create_rules(Stage::Primary, 7) };
    assert!(find_conflict(rules, list_initial_states(rules)).is_some());
}
