//! Compares the implementation with the literal one on random and adversarial DAGs.

use std::sync::Arc;

use huddle_consensus::{Insertion, Output};
use huddle_types::{Event, EventBody, EventId, EventRef, Hash, OrderingState, VoterId};
use rand::rngs::Xoshiro256PlusPlus as Rng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};

use crate::network::Network;
use crate::reference::{self, Coverage};
use crate::support::{Membership, Node};

fn is_honest(voter: u32) -> bool {
    voter % 3 != 1
}

/// Replaces the roster, unless a third of `voters` is dishonest.
fn try_set_voters(membership: &mut Membership, voters: Vec<u32>) {
    if 3 * voters.iter().filter(|&&voter| !is_honest(voter)).count() < voters.len() {
        membership.voters = voters;
    }
}

fn try_add_voter(membership: &mut Membership) {
    try_set_voters(membership, [&membership.voters[..], &[membership.next_voter_id]].concat());
    membership.next_voter_id += 1;
}

/// Changes the roster as a function of the block. Voter 0 stays, so that it can submit the last payload.
fn change_roster(membership: &mut Membership, state: &OrderingState) {
    let [addition, removal, index, ..] = Hash::compute("test/roster", state).0;
    if addition % 4 == 0 {
        try_add_voter(membership);
    }
    if removal % 4 == 0 && membership.voters.len() > 1 {
        let mut voters = membership.voters.clone();
        voters.remove(1 + usize::from(index) % (voters.len() - 1));
        try_set_voters(membership, voters);
    }
}

fn build_membership(voter_count: usize, rng: &mut Rng) -> Membership {
    let mut membership = Membership::new(1);
    while membership.voters.len() < voter_count {
        try_add_voter(&mut membership);
    }
    if rng.random() {
        membership.change_roster = change_roster;
    }
    membership
}

/// Makes a dishonest event lie about its time, omit parents, or cite an event that does not exist.
fn corrupt_body(body: &mut EventBody, state: &OrderingState, next_voter_id: u32, rng: &mut Rng) {
    let creator = body.id.voter;
    body.timestamp_ms += 1_000_000 * rng.random_range(0..2);
    body.parents.retain(|parent| parent.id.voter == creator || rng.random_bool(0.9));
    let voter = VoterId(rng.random_range(0..=next_voter_id));
    if voter != creator && rng.random_bool(0.1) {
        let id = EventId { voter, sequence: state.frontier.get(&voter).copied().unwrap_or(0) };
        body.parents.retain(|parent| parent.id.voter != voter);
        body.parents.push(EventRef { id, hash: Hash::ZERO });
        body.parents.sort();
    }
}

/// Runs members at uneven rates in changing partitions, while dishonest ones fork.
fn run_random_schedule(network: &mut Network, rng: &mut Rng) {
    let delivery_probability = rng.random_range(0.2..1.0);
    let (mut partition, mut slow_members): (u64, u64) = (0, 0);
    for _ in 0..30 * network.members.len() {
        if rng.random_bool(0.05) {
            partition = rng.random::<u64>() & rng.random::<u64>();
            slow_members = rng.random::<u64>() & rng.random::<u64>();
        }
        let get_bit = |mask: u64, member: usize| (mask >> (member % 64)) & 1 == 1;
        let member = rng.random_range(0..network.members.len());
        if get_bit(slow_members, member) && rng.random_bool(0.8) {
            continue;
        }
        for sender in 0..network.members.len() {
            let is_reachable = get_bit(partition, sender) == get_bit(partition, member)
                && network.members[sender].voter != network.members[member].voter;
            let last_event = network.members[sender].node.last_own_event;
            if let Some(event) = network.events.iter().rfind(|event| Some(event.to_ref()) == last_event).cloned()
                && is_reachable
                && rng.random_bool(delivery_probability)
            {
                network.deliver_event(member, &event);
            }
        }
        if network.members[member].is_in_roster() {
            take_turn(network, member, rng);
        }
        network.start_new_voters();
    }
}

fn take_turn(network: &mut Network, member: usize, rng: &mut Rng) {
    let voter = network.members[member].voter;
    if is_honest(voter) {
        network.create_event(member);
        return;
    }
    let instance_count = network.members.iter().filter(|other| other.voter == voter).count();
    if instance_count < 4 && rng.random_bool(0.2) {
        network.fork_member(member);
    }
    let node = &network.members[member].node;
    let (state, next_voter_id) = (node.consensus.state().clone(), node.membership.next_voter_id);
    network.create_edited_event(member, |body| corrupt_body(body, &state, next_voter_id, rng));
}

fn create_event_after(network: &mut Network, member: usize, parents: &[&Arc<Event>]) -> Arc<Event> {
    parents.iter().for_each(|parent| network.deliver_event(member, parent));
    network.create_event(member)
}

/// Schedules four members so that the vote on the first event of `roles[0]` stays two against two.
///
/// In each round, roles 0 and 1 strongly see exactly the witnesses of roles 0 to 2, and the others those of roles 1
/// to 3. Only coins can end the tie.
fn run_vote_splitting_schedule(network: &mut Network, rng: &mut Rng) {
    let mut roles = [0, 1, 2, 3];
    roles.shuffle(rng);
    let mut create = |role: usize, parents: &[&Arc<Event>]| create_event_after(network, roles[role], parents);
    let first = [0, 1, 2, 3].map(|role| create(role, &[]));
    let second = [1, 2, 3].map(|role| create(role, &[&first[1], &first[2], &first[3]]));
    let parents = [&first[0], &second[0], &second[1], &second[2]];
    let mut witnesses = [0, 1, 2, 3].map(|role| create(role, &parents[role / 2..]));
    for _ in 0..rng.random_range(0..10) {
        let all = witnesses.each_ref();
        let partial = [0, 1, 2, 3].map(|role| create(role, &all[role / 2..][..3]));
        let full = [1, 2].map(|role| create(role, &all));
        witnesses = [0, 1, 2, 3].map(|role| create(role, &[&partial[role ^ 1], &full[1 - role / 2]]));
    }
}

/// Inserts `events` without limits, in random order, into `node`.
fn replay_shuffled(mut node: Node, events: &[Arc<Event>], rng: &mut Rng) -> Node {
    let mut events = events.to_vec();
    let chunk_length = rng.random_range(1..=events.len());
    events.chunks_mut(chunk_length).for_each(|chunk| chunk.shuffle(rng));
    while events.iter().filter(|event| node.restore_event(event) == Insertion::Accepted).count() > 0 {}
    node
}

fn assert_resumes_from_each_block(network: &Network, mut membership: Membership, expected: &[Output], rng: &mut Rng) {
    for (index, output) in expected.iter().enumerate() {
        if let Output::BlockEnd(state) = output {
            membership.finish_block(state);
            let node = replay_shuffled(Node::from_state(membership.clone(), state.clone()), &network.events, rng);
            assert!(node.outputs == expected[index + 1..], "outputs differ after block {}", membership.block_count);
        }
    }
}

fn check_seed(seed: u64, passes_slots: bool, coverage: &mut Coverage) {
    let rng = &mut Rng::seed_from_u64(seed);
    let splits_votes = seed.is_multiple_of(4);
    let voter_count = if splits_votes || rng.random_bool(0.3) { 4 } else { rng.random_range(1..=10) };
    let mut membership = build_membership(voter_count, rng);
    membership.passing_voter_count = passes_slots.then(|| rng.random_range(1..=voter_count));
    let mut network = Network::new(&membership);
    if splits_votes {
        run_vote_splitting_schedule(&mut network, rng);
    }
    run_random_schedule(&mut network, rng);
    network.assert_payload_is_ordered(0, is_honest);

    let outputs = replay_shuffled(Node::new(membership.clone()), &network.events, rng).outputs;
    let expected = reference::compute_outputs(&network.events, membership.clone(), &outputs, coverage);
    assert!(expected.starts_with(network.get_longest_outputs()), "a member differs from the literal implementation");
    for _ in 0..4 {
        let node = replay_shuffled(Node::new(membership.clone()), &network.events, rng);
        assert!(node.outputs == expected, "a replay differs from the literal implementation");
    }
    assert_resumes_from_each_block(&network, membership, &expected, rng);
    network.members.iter_mut().for_each(|member| check_node(&mut member.node, coverage));
    if passes_slots {
        let mut statistics = network.members.iter().map(|member| member.node.consensus.statistics());
        coverage.record_case("run with a passed slot", statistics.any(|statistics| statistics.passed_slot_count > 0));
    }
}

fn check_node(node: &mut Node, coverage: &mut Coverage) {
    let proofs: Vec<_> = std::iter::from_fn(|| node.consensus.poll_fork_proof()).collect();
    assert!(!proofs.iter().any(|proof| is_honest(proof.headers[0].header.id.voter.0)), "an honest voter is accused");
    let statistics = node.consensus.statistics();
    coverage.record_case("node with a fork proof", !proofs.is_empty());
    coverage.record_case("node with a unanimous slot", statistics.unanimous_slot_count > 0);
    coverage.record_case("node with a certified slot", statistics.certified_slot_count > 0);
    coverage.record_case("node with a voted slot", statistics.voted_slot_count > 0);
    coverage.record_case("node with a coin round", statistics.coin_slot_count > 0);
    coverage.record_case("node with a fallback election", statistics.fallback_slot_count > 0);
    assert!(node.consensus.state().block_time_ms < 1_000_000, "a dishonest timestamp became the block time");
}

/// `HUDDLE_SEEDS=FIRST..END` selects other seeds.
fn check_seeds(passes_slots: bool) {
    let seeds = std::env::var("HUDDLE_SEEDS").unwrap_or("0..400".to_owned());
    let (first, end) = seeds.split_once("..").expect("HUDDLE_SEEDS must have the form FIRST..END");
    let mut coverage = Coverage::default();
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        println!("seed {seed}");
        check_seed(seed, passes_slots, &mut coverage);
    }
    coverage.assert_all_occurred();
}

#[test]
fn outputs_match_the_literal_implementation() {
    check_seeds(false);
}

#[test]
fn outputs_match_the_literal_implementation_when_slots_are_passed() {
    check_seeds(true);
}

/// One member is a block behind, and the deciding event of that block is beyond a forker's quota.
#[test]
fn limits_rise_at_a_node_that_is_one_roster_behind() {
    check_seed(5434, false, &mut Coverage::default());
}
