//! Attacks on the two commitment rules in the first slot, at the exact thresholds of each roster size.

use huddle_consensus::Output;
use huddle_types::{GroupVersion, get_quorum};

use crate::script::{EventIndex, Script, has_conflict};
use crate::support::{Membership, Node};

/// Every size up to 20, and each residue modulo 3 near the main job's size and near the limit.
fn list_voter_counts() -> impl Iterator<Item = usize> {
    (4..=20).chain([79, 80, 81, 128])
}

/// The outcome to which an early observer sees commitments, and what the dissenters vote for instead.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Attack {
    /// The dissenters do not see the candidate before their round-1 witness.
    FamousAgainstEmpty,
    /// The same, and the early observer also holds their later events, which see the candidate but commit to nothing.
    FamousAgainstLateEvents,
    /// The slot's voter is dishonest, and the dissenters see its second candidate.
    FamousAgainstFork,
    /// The dissenters see the candidate before they could pass its slot. Its voter is one of the honest dissenters.
    EmptyAgainstFamous,
}

#[derive(Debug, Clone, Copy)]
struct Setup {
    attack: Attack,
    voter_count: usize,
    dishonest_count: usize,
    honest_dissenter_count: usize,
}

impl Setup {
    /// The dishonest voters commit on a chain that only the early observer gets, and dissent on another. Each round-2
    /// witness then strongly sees exactly a quorum, with all dissenters in it. Returns the early and a late observer.
    fn run_attack(self) -> [Node; 2] {
        let Self { attack, voter_count, dishonest_count, honest_dissenter_count } = self;
        let (mut script, candidates) = Script::with_candidates(voter_count);
        let second_candidate = script.create_event(0, None, &[]);
        let (is_empty, is_fork) = (attack == Attack::EmptyAgainstFamous, attack == Attack::FamousAgainstFork);
        // Apart from voter 0, the roster holds the supporters, then the honest dissenters, then the dishonest voters.
        let first_dishonest = voter_count - dishonest_count + usize::from(is_fork);
        let first_dissenter = first_dishonest - honest_dissenter_count.saturating_sub(usize::from(is_empty));

        let starts = if is_empty { candidates.clone() } else { script.create_layer(&candidates, &candidates[1..]) };
        let (support, dissent): (&[EventIndex], &[EventIndex]) = match attack {
            Attack::EmptyAgainstFamous => (&candidates[1..], &candidates),
            Attack::FamousAgainstFork => (&candidates[..1], &[second_candidate]),
            _ => (&candidates[..1], &[]),
        };
        let supporters = script.create_layer(&starts[..first_dissenter], support);
        let mut early_tips = [supporters.clone(), script.create_layer(&starts[first_dishonest..], support)].concat();
        let tips = [supporters, script.create_layer(&starts[first_dissenter..], dissent)].concat();

        let witness_parents = if is_empty { &tips[..] } else { &starts[1..] };
        let mut witnesses = script.create_layer(&tips, witness_parents);
        if is_fork {
            witnesses[0] = script.create_event(0, Some(second_candidate), witness_parents);
        }
        let mut dissenters_first = Vec::from_iter(witnesses.iter().rev().copied());
        dissenters_first.rotate_right(usize::from(is_empty));
        let intermediaries = script.create_layer(&witnesses, &dissenters_first[..get_quorum(voter_count)]);
        if attack == Attack::FamousAgainstLateEvents {
            early_tips.extend(&intermediaries[first_dissenter..first_dishonest]);
        }
        let late_tips = script.create_full_layers(&intermediaries, 7);
        let passing_voter_count = Some(if is_empty { 1 } else { usize::MAX });
        let membership = Membership { passing_voter_count, ..Membership::new(voter_count as u32) };
        [early_tips, late_tips].map(|tips| script.create_observer(&membership, &tips))
    }
}

/// Lists the attacks on a roster with `excess_count` more dishonest voters than it tolerates.
fn list_setups(voter_count: usize, excess_count: usize) -> impl Iterator<Item = Setup> {
    use Attack::*;
    let max_dishonest_count = voter_count - get_quorum(voter_count);
    let dishonest_count = max_dishonest_count + excess_count;
    let dissenter_counts = (0..=max_dishonest_count).filter(move |&count| {
        (count <= 3 || count == max_dishonest_count) && count + dishonest_count < voter_count - 1
    });
    dissenter_counts.flat_map(move |honest_dissenter_count| {
        [FamousAgainstEmpty, FamousAgainstLateEvents, FamousAgainstFork, EmptyAgainstFamous].map(|attack| Setup {
            attack,
            voter_count,
            dishonest_count,
            honest_dissenter_count,
        })
    })
}

#[test]
fn uncertified_commitments_agree_with_the_votes() {
    for voter_count in list_voter_counts() {
        let mut early_decision_count = 0;
        for setup in list_setups(voter_count, 0) {
            let nodes = setup.run_attack();
            assert!(!nodes[1].outputs.is_empty(), "the late observer released nothing: {setup:?}");
            assert!(!has_conflict(&nodes), "{setup:?}");
            early_decision_count += nodes[0].consensus.statistics().unanimous_slot_count;
        }
        assert!(early_decision_count > 0, "no early observer of {voter_count} voters used the unanimous rule");
    }
}

/// Returns whether two phases decide the first slot although `silent_count` voters have created only a candidate.
fn is_decided_in_two_phases(version: GroupVersion, voter_count: usize, silent_count: usize, is_famous: bool) -> bool {
    let (mut script, candidates) = Script::with_candidates(voter_count);
    // The silent voters are the first ones for an empty slot, so that nobody sees the candidate of voter 0.
    let active = if is_famous { &candidates[..voter_count - silent_count] } else { &candidates[silent_count..] };
    script.create_layer(active, &[usize::from(!is_famous)]);
    let mut node =
        Node::new(Membership { passing_voter_count: (!is_famous).then_some(1), ..Membership::new(voter_count as u32) });
    node.consensus = node.consensus.with_version(version);
    script.events.iter().for_each(|event| _ = node.receive_event(event));
    node.consensus.statistics().unanimous_slot_count > 0
}

#[test]
fn two_phases_suffice_with_one_silent_voter_where_the_quorum_has_slack() {
    let cases = [
        (3, [false; 2]),
        (4, [false; 2]),
        (5, [true, false]),
        (6, [true; 2]),
        (79, [false; 2]),
        (80, [true, false]),
        (81, [true; 2]),
    ];
    for (voter_count, expected) in cases {
        let list_decisions = |version, silent_count| {
            [true, false].map(|is_famous| is_decided_in_two_phases(version, voter_count, silent_count, is_famous))
        };
        assert_eq!(list_decisions(GroupVersion::V3, 1), expected, "{voter_count} voters");
        assert_eq!(list_decisions(GroupVersion::V2, 1), [false; 2], "{voter_count} voters");
        assert!(!list_decisions(GroupVersion::V3, 2)[0], "{voter_count} voters");
    }
}

#[test]
fn one_more_dishonest_voter_defeats_uncertified_commitments() {
    for voter_count in [7, 8, 9, 79, 80, 81] {
        assert!(list_setups(voter_count, 1).any(|setup| has_conflict(&setup.run_attack())), "{voter_count} voters");
    }
}

/// One quorum runs for `layer_count` layers, and then a second one, which shares the dishonest voters, on other chains,
/// and as few honest voters as possible. Voter 0 is in the second if `is_slot_late`. Returns an observer of each
/// quorum, and one of the healed roster.
fn run_two_quorums(voter_count: usize, excess_count: usize, layer_count: usize, is_slot_late: bool) -> [Node; 3] {
    let quorum = get_quorum(voter_count);
    let dishonest_count = voter_count - quorum + excess_count;
    let (mut script, mut candidates) = Script::with_candidates(voter_count);
    candidates.rotate_left(usize::from(is_slot_late));
    let first_dishonest = quorum - dishonest_count;
    let first_shared = first_dishonest - (2 * quorum - voter_count).saturating_sub(dishonest_count);
    let first_tips = script.create_full_layers(&candidates[..quorum], layer_count);
    let isolated = script.create_full_layers(&candidates[first_dishonest..], 1);
    let second_tips = script.create_full_layers(&[&first_tips[first_shared..first_dishonest], &isolated].concat(), 12);
    let healed_tips = script.create_full_layers(&[&first_tips[..first_shared], &second_tips].concat(), 10);
    [first_tips, second_tips, healed_tips]
        .map(|tips| script.create_observer(&Membership::new(voter_count as u32), &tips))
}

fn list_two_quorum_runs(voter_count: usize, excess_count: usize) -> impl Iterator<Item = [Node; 3]> {
    let schedules = (1..=4).flat_map(|layer_count| [(layer_count, false), (layer_count, true)]);
    schedules
        .map(move |(layer_count, is_slot_late)| run_two_quorums(voter_count, excess_count, layer_count, is_slot_late))
}

#[test]
fn certified_commitments_of_two_quorums_agree() {
    for voter_count in list_voter_counts().filter(|&count| count <= 80) {
        let mut early_decision_count = 0;
        for nodes in list_two_quorum_runs(voter_count, 0) {
            assert!(!nodes[2].outputs.is_empty() && !has_conflict(&nodes), "{voter_count} voters");
            early_decision_count += nodes[0].consensus.statistics().certified_slot_count;
        }
        assert!(early_decision_count > 0, "no first quorum of {voter_count} voters used the certified rule");
    }
}

#[test]
fn two_quorums_without_a_common_honest_voter_conflict() {
    for voter_count in [4, 7, 10] {
        assert!(list_two_quorum_runs(voter_count, 1).any(|nodes| has_conflict(&nodes)), "{voter_count} voters");
    }
}

/// Returns whether the first slot is empty if its candidate arrives after `observer_count` voters have seen the next one.
fn is_late_slot_passed(version: GroupVersion, voter_count: usize, observer_count: usize) -> bool {
    let (mut script, candidates) = Script::with_candidates(voter_count);
    let observations = script.create_layer(&candidates[1..=observer_count], &[candidates[1]]);
    let tips = script.create_layer(&[&observations, &candidates[observer_count + 1..]].concat(), &observations);
    script.create_full_layers(&[&candidates[..1], &tips].concat(), 4);
    let mut node = Node::new(Membership::new(voter_count as u32));
    node.consensus = node.consensus.with_version(version);
    script.events.iter().for_each(|event| _ = node.receive_event(event));
    assert!(!node.outputs.is_empty());
    node.outputs[0] != Output::Ordered(vec![script.events[candidates[0]].clone()])
}

#[test]
fn passing_a_slot_takes_more_voters_in_a_large_roster_from_version_5_on() {
    use GroupVersion::{V4, V5};
    for (version, voter_count, required_count) in [(V4, 80, 36), (V5, 60, 36), (V5, 80, 44), (V5, 128, 76)] {
        // A passing voter counts itself too.
        let results =
            [required_count - 2, required_count].map(|count| is_late_slot_passed(version, voter_count, count));
        assert_eq!(results, [false, true], "{version:?} with {voter_count} voters");
    }
}
