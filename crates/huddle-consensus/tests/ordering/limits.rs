//! Tests of the per-voter limits on held events.

use std::ops::Range;
use std::sync::Arc;

use huddle_consensus::Insertion;
use huddle_types::{Event, EventBody, EventId, EventRef, Hash, VoterId, get_quorum};

use crate::network::{Member, Network, build_payload};
use crate::support::{Membership, Node, build_body, build_event};

const WINDOW_DEPTH: usize = 128;
const SPONSOR_QUOTA: usize = 32;
const MAX_OWN_SCALE: usize = 8;

#[test]
fn flood_of_valid_events_is_bounded_and_delays_no_honest_voter() {
    let mut network = Network::new(&Membership::new(4));
    (0..1_000).for_each(|_| _ = network.create_event(3));
    network.deliver_all(0);
    assert_eq!(network.members[0].node.consensus.get_live_event_count(), WINDOW_DEPTH + SPONSOR_QUOTA);
    network.assert_payload_is_ordered(0, |voter| voter != 3);
}

#[test]
fn flood_of_incomplete_events_is_bounded() {
    let mut node = Node::new(Membership::new(4));
    for sequence in (1..1_000).chain([u32::MAX - 1]).rev() {
        let parents =
            [3, 9].map(|voter| EventRef { id: EventId { voter: VoterId(voter), sequence }, hash: Hash::ZERO });
        node.receive_event(&build_event(build_body(3, parents.to_vec())));
    }
    assert_eq!(node.consensus.get_live_event_count(), 127, "expected sequences 2 to 128");
    assert_eq!(node.consensus.list_missing_events().len(), 127);
    assert_eq!(node.receive_event(&build_event(build_body(9, vec![]))), Insertion::Refused);
    assert_eq!(node.receive_event(&build_event(build_body(0, vec![]))), Insertion::Accepted);
}

#[test]
fn fork_bomb_with_a_colluding_sponsor_is_bounded() {
    let mut node = Node::new(Membership::new(7));
    let mut sponsor_tip = None;
    for timestamp_ms in 0..2_000 {
        let twin = build_event(EventBody { timestamp_ms, ..build_body(5, vec![]) });
        let sponsor = build_event(build_body(6, sponsor_tip.into_iter().chain([twin.to_ref()]).collect()));
        sponsor_tip = Some(sponsor.to_ref());
        node.receive_event(&sponsor);
        node.receive_event(&twin);
    }
    assert_eq!(node.consensus.get_live_event_count(), (1 + SPONSOR_QUOTA) + (WINDOW_DEPTH + SPONSOR_QUOTA));

    let cited_twin = build_event(EventBody { coin: true, ..build_body(5, vec![]) });
    assert_eq!(node.receive_event(&cited_twin), Insertion::Refused);
    let honest_event = build_event(build_body(1, vec![cited_twin.to_ref()]));
    node.receive_event(&honest_event);
    assert!(node.consensus.list_missing_events().contains(&cited_twin.to_ref()));
    assert_eq!(node.receive_event(&cited_twin), Insertion::Accepted);
    assert!(node.build_next_body(0).parents.contains(&honest_event.to_ref()));
}

#[test]
fn limits_rise_when_each_honest_voter_cites_a_branch_beyond_its_quota() {
    let mut network = Network::new(&Membership::new(4));
    for member in 0..3 {
        let twin = network.fork_member(3);
        for _ in 0..100 {
            let event = network.create_event(twin);
            network.deliver_event(member, &event);
        }
        network.create_event(member);
    }
    network.assert_payload_is_ordered(0, |voter| voter != 3);
}

#[test]
fn state_stays_flat_over_thousands_of_blocks_and_epochs() {
    let replace_last_voter = |membership: &mut Membership, _: &_| {
        membership.voters[3] = membership.next_voter_id;
        membership.next_voter_id += 1;
    };
    let mut network = Network::new(&Membership { change_roster: replace_last_voter, ..Membership::new(4) });
    let [early_size, late_size] = [500, 3_000].map(|block_count| {
        while network.members[0].node.membership.block_count < block_count {
            network.exchange_events(&[0, 1, 2, 3]);
            network.start_new_voters();
            network.members.retain(|member| member.is_in_roster());
            network.events.drain(..network.events.len().saturating_sub(100));
            for outputs in network.members.iter_mut().map(|member| &mut member.node.outputs) {
                outputs.drain(..outputs.len().saturating_sub(10));
            }
        }
        format!("{:?}", network.members[0].node.consensus).len()
    });
    assert!(late_size < early_size * 5 / 4, "the Debug output grew from {early_size} to {late_size} bytes");
}

/// Each of `members` receives every event and follows the creation rule. Returns whether any created an event.
fn run_turn(network: &mut Network, members: Range<usize>) -> bool {
    let event_count = network.events.len();
    for member in members {
        network.deliver_all(member);
        if network.members[member].node.consensus.should_create_event(VoterId(member as u32), false) {
            network.create_event(member);
        }
    }
    network.events.len() > event_count
}

/// While just enough honest voters are absent to stall the election, the last voter offers the others `flood`. Returns
/// how many of its events voter 0 then holds, and asserts that a payload is ordered once the absent voters return.
fn run_flood_during_absence(voter_count: usize, flood: &[Arc<Event>]) -> usize {
    let mut network = Network::new(&Membership::new(voter_count as u32));
    let (flooder, present_count) = (voter_count - 1, get_quorum(voter_count) - 1);
    let payload_event = network.create_edited_event(0, |body| body.payload = build_payload());
    network.events.push(Arc::clone(&flood[0]));
    while run_turn(&mut network, 0..present_count) {}
    let offer_flood = |member: &mut Member| flood.iter().for_each(|event| _ = member.node.receive_event(event));
    network.members[..present_count].iter_mut().for_each(offer_flood);
    let is_flood_event = |event: &&Arc<Event>| event.id().voter == VoterId(flooder as u32);
    let held_count = network.members[0].node.consensus.iter_live_events().filter(is_flood_event).count();

    network.events.extend(network.members[0].node.consensus.iter_live_events().filter(is_flood_event).cloned());
    for _ in 0..30 {
        run_turn(&mut network, 0..flooder);
        if network.members[..flooder].iter().all(|member| member.has_ordered(&payload_event)) {
            return held_count;
        }
    }
    panic!("the payload is not ordered 30 turns after the return; voter 0 held {held_count} events of the flood");
}

/// Returns 65,534 events of `voter` that cite only their self-parents.
fn build_chain(voter: u32) -> Vec<Arc<Event>> {
    let build_child = |parent: &Arc<Event>| Some(build_event(build_body(voter, vec![parent.to_ref()])));
    std::iter::successors(Some(build_event(build_body(voter, vec![]))), build_child).take(65_534).collect()
}

#[test]
fn four_voters_recover_from_a_valid_chain_that_one_floods_during_an_absence() {
    assert_eq!(run_flood_during_absence(4, &build_chain(3)), MAX_OWN_SCALE * WINDOW_DEPTH);
}

#[test]
fn eighty_voters_recover_from_a_valid_chain_that_one_floods_during_26_absences() {
    assert_eq!(run_flood_during_absence(80, &build_chain(79)), MAX_OWN_SCALE * WINDOW_DEPTH);
}

#[test]
fn uncited_forks_stay_bounded_during_an_absence() {
    let forks = (0..65_534).map(|timestamp_ms| build_event(EventBody { timestamp_ms, ..build_body(3, vec![]) }));
    assert_eq!(run_flood_during_absence(4, &Vec::from_iter(forks)), 1 + MAX_OWN_SCALE * SPONSOR_QUOTA);
}

#[test]
fn a_node_that_is_full_of_forks_still_admits_each_voters_first_events() {
    let mut node = Node::new(Membership::new(7));
    let missing_parent = EventRef { id: EventId { voter: VoterId(4), sequence: 1 }, hash: Hash::ZERO };
    let build_fork =
        |voter, timestamp_ms| build_event(EventBody { timestamp_ms, ..build_body(voter, vec![missing_parent]) });
    for timestamp_ms in 0..33_000 {
        [5, 6].into_iter().for_each(|voter| _ = node.restore_event(&build_fork(voter, timestamp_ms)));
    }
    assert_eq!(node.consensus.get_live_event_count(), 66_000);
    assert_eq!(node.receive_event(&build_fork(5, u64::MAX)), Insertion::Refused);
    assert_eq!(node.receive_event(&build_event(build_body(0, vec![]))), Insertion::Accepted);
}

/// Voters 0 and 1 decide a block with a commitment of the forker 3, and become idle. Nobody cites that commitment, and
/// the forker has exhausted its quota at voter 2.
#[test]
fn a_neighbor_sponsors_the_uncited_commitment_with_which_it_decided_a_block() {
    let mut network = Network::new(&Membership::new(4));
    let payload_event = network.create_edited_event(0, |body| body.payload = build_payload());
    (1..4).for_each(|member| _ = network.create_event(member));
    (0..4).for_each(|member| network.deliver_all(member));
    let candidates = Vec::from_iter(network.events.iter().map(|event| event.to_ref()));
    let forks = (0..SPONSOR_QUOTA).map(|_| vec![]).chain([vec![candidates[3]]]);
    for (timestamp_ms, parents) in (100..).zip(forks) {
        let fork = build_event(EventBody { timestamp_ms, ..build_body(3, parents) });
        assert_eq!(network.members[2].node.receive_event(&fork), Insertion::Accepted);
    }
    let [.., commitment] =
        [0, 1, 2, 3].map(|member| network.create_edited_event(member, |body| body.parents = candidates.clone()));
    while run_turn(&mut network, 0..3) {}
    let has_ordered = |network: &Network| [0, 1, 2].map(|member| network.members[member].has_ordered(&payload_event));
    assert_eq!(has_ordered(&network), [true, true, false]);

    let node = &mut network.members[2].node;
    assert_eq!(node.consensus.insert_served_event(Arc::clone(&commitment), VoterId(3)), Insertion::Refused);
    assert_eq!(node.consensus.insert_served_event(commitment, VoterId(0)), Insertion::Accepted);
    node.drain_outputs();
    assert_eq!(has_ordered(&network), [true; 3]);
}

#[test]
fn a_colluding_server_exhausts_only_its_own_quota() {
    let mut node = Node::new(Membership::new(7));
    let mut serve_fork = |timestamp_ms, server| {
        let fork = build_event(EventBody { timestamp_ms, ..build_body(5, vec![]) });
        node.consensus.insert_served_event(fork, VoterId(server)) == Insertion::Accepted
    };
    let accepted_count = (0..1000).filter(|&timestamp_ms| serve_fork(timestamp_ms, 6)).count();
    assert_eq!(accepted_count, 1 + SPONSOR_QUOTA + 3 * SPONSOR_QUOTA);
    assert!(serve_fork(1000, 0));
}
