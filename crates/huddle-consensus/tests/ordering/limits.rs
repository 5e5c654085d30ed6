//! Tests of the per-voter limits on held events.

use huddle_consensus::Insertion;
use huddle_types::{EventBody, EventId, EventRef, Hash, VoterId};

use crate::network::Network;
use crate::support::{Membership, Node, build_body, build_event};

const WINDOW_DEPTH: usize = 128;
const SPONSOR_QUOTA: usize = 32;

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
