//! Dissemination under loss, outages and dishonest senders.

mod adaptation;
mod congestion;
mod dishonest;
mod network;
mod relays;
mod returns;
mod unicast;

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::time::Duration;

use huddle_gossip::wire::{Detail, ExplicitEvent, Frame, Pull, RequestedRange, Section};
use huddle_radio::{RadioConfig, RadioFault};
use huddle_types::{Event, EventBody, EventId, PeerId, SecretKey, VoterId};
use network::{GROUP, Member, Network};
use proptest::prelude::*;

const SECOND: Duration = Duration::from_secs(1);

/// Runs for `duration`, and asserts that members ordered a common prefix with every event that existed before.
fn assert_convergence(network: &mut Network, duration: Duration) {
    assert_convergence_among(network, duration, |member| member.is_creating);
}

fn assert_convergence_among(network: &mut Network, duration: Duration, is_included: fn(&Member) -> bool) {
    let is_creating = |id: &&EventId| is_included(&network.members[id.voter.0 as usize]);
    let expected: Vec<EventId> = network.created_at.keys().filter(is_creating).copied().collect();
    assert!(!expected.is_empty());
    network.run_for(duration);
    let unordered = list_unordered_events(network, &expected, is_included);
    assert!(unordered.is_empty(), "some member has not ordered {unordered:?}");
}

/// Asserts that the included members have ordered a common prefix, and returns those of `expected` that it lacks.
fn list_unordered_events(network: &Network, expected: &[EventId], is_included: fn(&Member) -> bool) -> Vec<EventId> {
    let orders: Vec<Vec<_>> = (network.members.iter().filter(|member| is_included(member)))
        .map(|member| member.ordered.iter().map(|&(event, _)| event).collect())
        .collect();
    let shortest = orders.iter().min_by_key(|order| order.len()).unwrap();
    assert!(orders.iter().all(|order| order.starts_with(shortest)));
    expected.iter().copied().filter(|&id| shortest.iter().all(|event| event.id != id)).collect()
}

/// Runs `test`, and prefixes its failure with `bug_name` only if the failure is that a member has not ordered an event.
fn attribute_unordered_events(bug_name: &str, test: impl FnOnce()) {
    if let Err(payload) = catch_unwind(AssertUnwindSafe(test)) {
        match payload.downcast_ref::<String>().filter(|message| message.starts_with("some member has not ordered")) {
            Some(message) => panic!("{bug_name}: {message}"),
            None => resume_unwind(payload),
        }
    }
}

fn start_network(member_count: u32, config: RadioConfig) -> Network {
    let mut network = Network::new(member_count, config, 1);
    network.run_for(SECOND);
    network
}

#[test]
fn coded_repair_recovers_nearly_every_lost_event() {
    let mut network = start_network(20, RadioConfig::default());
    network.run_for(5 * SECOND);
    assert_convergence(&mut network, 3 * SECOND);
    let decoded_count = network.sum_statistic(|counters| counters.decoded_events);
    assert!(decoded_count > 100 * network.sum_statistic(|counters| counters.retransmitted_events).max(1));
    assert_eq!(network.sum_statistic(|counters| counters.rejected_events + counters.malformed_frames), 0);
}

#[test]
fn requests_alone_deliver_every_event() {
    let mut network = start_network(7, RadioConfig::default());
    network.members.iter_mut().for_each(|member| member.tamper = Some(|frame| frame.repair = None));
    network.run_for(5 * SECOND);
    assert_convergence(&mut network, 20 * SECOND);
    assert!(network.sum_statistic(|counters| counters.sent_requests) > 50);
}

#[test]
fn events_cross_three_hops() {
    let mut network = start_network(12, RadioConfig { hop_count: 3, ..RadioConfig::default() });
    assert_convergence(&mut network, 20 * SECOND);
}

#[test]
fn a_member_without_a_vote_connects_two_parts_of_the_roster() {
    let mut network = Network::new(5, RadioConfig::default(), 1);
    for (member, peers) in network.members.iter_mut().zip([[1, 4], [0, 4], [3, 4], [2, 4]]) {
        member.audible_peers = Some(peers.map(PeerId).to_vec());
    }
    network.members[4].is_creating = false;
    network.members[4].gossip = network.create_listener();
    network.run_for(SECOND);
    assert_convergence(&mut network, 90 * SECOND);
}

#[test]
fn wrong_repair_data_does_not_take_coding_from_honest_members() {
    let mut network = start_network(13, RadioConfig::default());
    for member in &mut network.members[..4] {
        member.tamper = Some(|frame| frame.repair.iter_mut().for_each(|repair| repair.symbols[0][40] ^= 1));
    }
    network.run_for(10 * SECOND);
    let reset_count = network.sum_statistic(|counters| counters.decoder_resets);
    let decoded_count = network.sum_statistic(|counters| counters.decoded_events);
    assert!(reset_count > 0, "the wrong data must have reached a decoder");
    assert_convergence(&mut network, 5 * SECOND);
    assert_eq!(network.sum_statistic(|counters| counters.decoder_resets), reset_count);
    assert!(network.sum_statistic(|counters| counters.decoded_events) > decoded_count + 1000);
}

#[test]
fn both_sides_of_a_fork_spread_and_expose_the_forker() {
    let mut network = start_network(7, RadioConfig::default());
    let forker = &mut network.members[0];
    forker.is_creating = false;
    let last_event = forker.last_event.clone().unwrap();
    let sides = [false, true].map(|coin| {
        let id = EventId { sequence: last_event.id().sequence + 1, ..last_event.id() };
        let body = EventBody { id, coin, parents: vec![last_event.to_ref()], ..last_event.body().clone() };
        let event = forker.gossip.encode_event(&Event::sign(&GROUP, body, &forker.key));
        Frame { event, ..Frame::default() }.encode(forker.gossip.get_epochs())
    });
    for (member, side) in network.members[1..].iter_mut().zip(sides.iter().cycle()) {
        member.gossip.handle_frame(network.now, PeerId(0), side);
    }
    network.run_for(SECOND);
    assert_convergence(&mut network, 10 * SECOND);
    for member in &network.members[1..] {
        let accused: Vec<_> = member.fork_proofs.iter().map(|proof| proof.key).collect();
        assert_eq!(accused, [network.roster.voters[0].key]);
    }
}

#[test]
fn forged_events_neither_verify_nor_displace_genuine_ones() {
    let mut network = start_network(5, RadioConfig::default());
    let last_event = network.members[0].last_event.clone().unwrap();
    let id = EventId { sequence: last_event.id().sequence + 1, ..last_event.id() };
    let body = EventBody { id, parents: vec![last_event.to_ref()], ..last_event.body().clone() };
    let forgery = Event::sign(&GROUP, body, &SecretKey::from_seed([99; 32]));
    let frame = Frame {
        event: network.members[0].gossip.encode_event(&forgery),
        sections: vec![Section::ExplicitEvent(Box::new(ExplicitEvent::new(&forgery, Detail::Hashes)))],
        ..Frame::default()
    };
    for member in &mut network.members[1..4] {
        member.gossip.handle_frame(network.now, PeerId(4), &frame.encode(member.gossip.get_epochs()));
    }
    network.run_for(SECOND);
    assert_convergence(&mut network, 3 * SECOND);
    assert_eq!(network.sum_statistic(|counters| counters.rejected_events), 6);
    assert!(network.members.iter().all(|member| member.fork_proofs.is_empty()));
}

#[test]
fn a_returning_member_continues_from_anchors_and_overheard_frames() {
    let mut network = start_network(7, RadioConfig { loss: 0.0, ..RadioConfig::default() });
    network.radio.set_fault(network.now, PeerId(0), RadioFault::Disconnect(true));
    network.run_for(5 * SECOND);
    assert!(!network.members[0].gossip.is_group_far_ahead(network.now));
    network.radio.set_fault(network.now, PeerId(0), RadioFault::Disconnect(false));
    network.members[0].gossip.set_catching_up(true);
    network.run_for(2 * SECOND);
    let frontier = network.members[1].consensus.state().frontier.clone();
    let anchors = network.members[1].gossip.export_anchors(&frontier);
    network.run_for(SECOND);

    let Member { gossip, consensus, voter, .. } = &mut network.members[0];
    assert!(gossip.is_group_far_ahead(network.now));
    gossip.restore(network.now, &network.roster, None, &frontier, &anchors);
    assert!(!gossip.is_group_far_ahead(network.now));
    let own_events = consensus.iter_live_events().filter(|event| event.id().voter == *voter);
    own_events.for_each(|event| gossip.insert_stored_event(network.now, event.clone()));
    let verified: Vec<_> = std::iter::from_fn(|| gossip.poll_event()).map(|event| event.to_ref()).collect();
    let ordered =
        network.members[1].ordered.iter().map(|(event, _)| event).filter(|event| event.id.voter != VoterId(0));
    let expected: Vec<_> = ordered.filter(|event| event.id.sequence > frontier[&event.id.voter]).collect();
    assert!(expected.len() > 100);
    let unverified: Vec<_> = expected.iter().filter(|event| !verified.contains(event)).map(|event| event.id).collect();
    assert_eq!(unverified, [], "restored from {frontier:?}");
}

#[test]
fn a_flood_of_requests_gets_bounded_service() {
    let mut network = start_network(7, RadioConfig::default());
    network.run_for(5 * SECOND);
    let before = network.radio.get_statistics(network.now);
    let first_held = network.members[1].last_event.as_ref().unwrap().id().sequence - 16;
    for sequence in first_held..first_held + 99 {
        let ranges = (1..7).map(|voter| EventId { voter: VoterId(voter), sequence });
        let ranges = ranges.map(|id| RequestedRange { first: id.into(), length: 16, detail: Detail::Hashes }).collect();
        let pull = Pull { server: (sequence % 2 == 0).then_some(VoterId(1)), ranges, summary: None };
        let frame = Frame { sections: vec![Section::Pull(pull)], ..Frame::default() };
        for member in &mut network.members {
            member.gossip.handle_frame(network.now, PeerId(99), &frame.encode(member.gossip.get_epochs()));
        }
        network.run_for(SECOND / 20);
    }
    assert_convergence(&mut network, 3 * SECOND);
    assert!(network.sum_statistic(|counters| counters.retransmitted_events) > 100);
    assert!(network.radio.get_statistics(network.now).compute_airtime_ratio(&before) < 0.85);
}

#[test]
fn an_idle_group_sends_only_summaries() {
    let mut network = start_network(20, RadioConfig::default());
    network.members.iter_mut().for_each(|member| member.is_creating = false);
    network.run_for(30 * SECOND);
    let before = network.radio.get_statistics(network.now);
    network.run_for(60 * SECOND);
    assert!(network.radio.get_statistics(network.now).compute_airtime_ratio(&before) < 0.002);
}

proptest! {
    #![proptest_config(ProptestConfig { max_shrink_time: 5000, ..ProptestConfig::with_cases(24) })]

    #[test]
    fn arbitrary_frames_do_not_stop_the_group(frames in prop::collection::vec(prop::collection::vec(prop_oneof![0..4_u8, any::<u8>()], 0..160), 300)) {
        let mut network = start_network(4, RadioConfig::default());
        for frame in &frames {
            network.members[0].gossip.handle_frame(network.now, PeerId(3), frame);
        }
        prop_assert!(network.sum_statistic(|counters| counters.malformed_frames) > 0);
        network.run_for(SECOND);
        assert_convergence(&mut network, 8 * SECOND);
    }
}
