//! Tests of fork proofs, and of forks that aim to split or stall honest voters. Voter 3 is dishonest.

use std::sync::Arc;

use huddle_consensus::Insertion;
use huddle_types::{DirectVerifier, Event, EventBody, EventRef, Hash};

use crate::network::Network;
use crate::support::{GROUP, Membership, Node, SECRET_KEY, build_body};

fn is_honest(voter: u32) -> bool {
    voter != 3
}

fn sign_conflicting_events(body: &EventBody) -> [Arc<Event>; 3] {
    [1, 2, 3].map(|timestamp_ms| Arc::new(Event::sign(&GROUP, EventBody { timestamp_ms, ..body.clone() }, &SECRET_KEY)))
}

fn assert_fork_is_proven_once(mut node: Node, body: &EventBody, expected_repeat: Insertion) {
    let [first, second, third] = sign_conflicting_events(body);
    assert_eq!(node.receive_event(&first), Insertion::Accepted);
    assert_eq!(node.receive_event(&first), expected_repeat);
    assert_eq!(node.consensus.poll_fork_proof(), None);
    node.receive_event(&second);
    assert!(node.consensus.poll_fork_proof().unwrap().verify(&DirectVerifier));
    node.receive_event(&third);
    assert_eq!(node.consensus.poll_fork_proof(), None);
}

#[test]
fn fork_of_a_live_event_is_proven() {
    assert_fork_is_proven_once(Node::new(Membership::new(4)), &build_body(3, vec![]), Insertion::Duplicate);
}

#[test]
fn fork_of_an_incomplete_event_is_proven() {
    let [parent, ..] = sign_conflicting_events(&build_body(3, vec![]));
    assert_fork_is_proven_once(
        Node::new(Membership::new(4)),
        &build_body(3, vec![parent.to_ref()]),
        Insertion::Duplicate,
    );
}

#[test]
fn fork_of_an_ordered_event_is_proven() {
    assert_fork_is_proven_once(Node::new(Membership::new(1)), &build_body(0, vec![]), Insertion::Obsolete);
}

#[test]
fn halves_that_hold_different_sides_keep_accepting_each_other() {
    for exchange_count in 1..12 {
        let mut network = Network::new(&Membership::new(4));
        let twin = network.fork_member(3);
        for _ in 0..exchange_count {
            network.exchange_events(&[0, 1, 3]);
            network.exchange_events(&[2, twin]);
        }
        (0..10).for_each(|_| network.exchange_events(&[0, 1, 2]));
        network.assert_agreement();
        let last_isolated_event = &network.events[5 * exchange_count - 2];
        assert_eq!(last_isolated_event.id().voter.0, 2);
        assert!(network.members[..3].iter().all(|member| member.has_ordered(last_isolated_event)));
    }
}

#[test]
fn short_branch_that_cites_every_tip_hides_no_honest_voter() {
    let mut network = Network::new(&Membership::new(4));
    let twin = network.fork_member(3);
    (0..30).for_each(|_| _ = network.create_event(3));
    let honest_events = [0, 1, 2].map(|member| network.create_event(member));
    for _ in 0..8 {
        let tips = network.members[..3].iter().filter_map(|member| member.node.last_own_event).collect();
        let short_branch = network.create_edited_event(twin, |body| *body = build_body(3, tips));
        for member in 0..3 {
            network.deliver_all(member);
            network.members[member].node.restore_event(&short_branch);
        }
        (0..3).for_each(|member| _ = network.create_event(member));
    }
    for member in &mut network.members[..3] {
        assert!(honest_events.iter().all(|event| member.has_ordered(event)));
        assert!(member.node.consensus.poll_fork_proof().is_some());
    }
    network.assert_payload_is_ordered(0, is_honest);
}

#[test]
fn restart_on_the_other_branch_of_a_voting_witness_gives_the_same_blocks() {
    let mut network = Network::new(&Membership::new(4));
    let candidate = network.create_event(0);
    (0..2).for_each(|_| network.exchange_events(&[1, 2, 3]));
    let twin = network.fork_member(3);
    network.deliver_event(twin, &candidate);
    let yes_witness = network.create_event(twin);
    (0..3).for_each(|_| network.exchange_events(&[1, 2, 3]));
    assert!(network.members[1].node.membership.block_count > 0 && !network.members[1].has_ordered(&candidate));

    let restarted = network.fork_member(twin);
    network.members[restarted].node = Node::new(Membership::new(4));
    for member in [restarted, 0] {
        network.deliver_event(member, &yes_witness);
    }
    network.create_event(0);
    network.assert_payload_is_ordered(0, is_honest);
    network.deliver_all(restarted);
    assert_eq!(network.members[restarted].node.outputs, network.members[1].node.outputs);
}

#[test]
fn false_parent_hash_at_the_frontier_does_not_stall_nodes_one_block_behind() {
    let mut network = Network::new(&Membership::new(4));
    network.exchange_events(&[0, 1, 2, 3]);
    let false_parent = EventRef { id: network.events[1].id(), hash: Hash::ZERO };
    let deciding_events = [0, 1, 2, 3].map(|member| network.create_event(member));
    network.create_edited_event(3, |body| body.parents = vec![false_parent, deciding_events[3].to_ref()]);
    network.deliver_all(0);
    let block_counts: Vec<usize> =
        network.members[..3].iter().map(|member| member.node.membership.block_count).collect();
    assert_eq!(block_counts, [1, 0, 0]);

    let false_event = Arc::clone(network.events.last().unwrap());
    let citing_event = network.create_event(0);
    assert!(citing_event.body().parents.contains(&false_event.to_ref()));
    for member in [1, 2] {
        network.deliver_event(member, &false_event);
        assert_eq!(network.members[member].node.consensus.list_missing_events(), [false_parent]);
        network.deliver_event(member, &citing_event);
        assert_eq!(network.members[member].node.membership.block_count, 1);
        assert_eq!(network.members[member].node.consensus.list_missing_events(), []);
    }
    network.assert_payload_is_ordered(1, is_honest);
}
