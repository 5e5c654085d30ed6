//! Voters that withhold their events.

use std::sync::Arc;

use huddle_gossip::wire::Frame;
use huddle_radio::RadioConfig;
use huddle_types::{Event, EventBody, EventId, PeerId};

use crate::network::{GROUP, Network};
use crate::{SECOND, assert_convergence, start_network};

/// Signs the next event of member 0, which cites only its self-parent, and returns a frame that holds it.
fn build_next_frame(network: &mut Network) -> Vec<u8> {
    let member = &mut network.members[0];
    let last_event = member.last_event.clone().unwrap();
    let id = EventId { sequence: last_event.id().sequence + 1, ..last_event.id() };
    let body = EventBody { id, parents: vec![last_event.to_ref()], ..last_event.body().clone() };
    let event = Arc::new(Event::sign(&GROUP, body, &member.key));
    let frame = Frame { event: member.gossip.encode_event(&event), ..Frame::default() };
    member.gossip.insert_stored_event(network.now, event.clone());
    member.last_event = Some(event);
    frame.encode(member.gossip.get_epochs())
}

/// Starts a group in which member 0 has stopped, and sends only what the test injects.
fn start_network_with_withholder(member_count: u32) -> Network {
    let mut network = start_network(member_count, RadioConfig::default());
    network.members[0].is_creating = false;
    network.run_for(SECOND);
    network.members[0].tamper = Some(|frame| *frame = Frame::default());
    network
}

#[test]
fn a_gap_that_nobody_can_fill_costs_few_requests_and_no_catch_up() {
    let mut network = start_network_with_withholder(7);
    build_next_frame(&mut network);
    let mut request_counts = Vec::new();
    for _ in 0..2 {
        for _ in 0..100 {
            let frame = build_next_frame(&mut network);
            for member in &mut network.members[1..] {
                member.gossip.handle_frame(network.now, PeerId(0), &frame);
            }
            network.run_for(SECOND / 10);
            assert!(network.members.iter().all(|member| !member.gossip.is_group_far_ahead(network.now)));
        }
        request_counts.push(network.sum_statistic(|counters| counters.sent_requests));
    }
    assert!(request_counts[0] > 0 && request_counts[1] - request_counts[0] < 60, "{request_counts:?}");
    assert_convergence(&mut network, 3 * SECOND);
}

#[test]
fn an_event_that_one_voter_holds_is_requested_from_that_voter() {
    let mut network = start_network_with_withholder(31);
    // The remaining 21 voters are exactly a quorum.
    network.members[1..10].iter_mut().for_each(|member| member.is_creating = false);
    network.run_for(3 * SECOND);
    for holder in 10..16 {
        let frame = build_next_frame(&mut network);
        network.members[holder].gossip.handle_frame(network.now, PeerId(0), &frame);
        network.run_for(SECOND / 2);
        assert_convergence(&mut network, 3 * SECOND);
    }
}
