//! Voters that withhold their events, send them in more than one form, or corrupt symbols.

use std::sync::Arc;

use huddle_consensus::Consensus;
use huddle_gossip::wire::{CompactEvent, CompactTimestamp, Detail, ExplicitEvent, Frame, Section, Summary};
use huddle_radio::{RadioConfig, RadioFault};
use huddle_types::{Event, EventBody, EventId, OrderingState, PeerId, Roster, VoterId};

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
fn an_unrequested_event_far_beyond_its_chain_causes_no_requests() {
    let mut network = start_network(7, RadioConfig { loss: 0.0, ..RadioConfig::default() });
    network.run_for(SECOND);
    let request_count = network.sum_statistic(|counters| counters.sent_requests);
    let last_event = network.members[0].last_event.clone().unwrap();
    let mut self_parent = last_event.to_ref();
    self_parent.id.sequence = 1 << 30;
    let id = EventId { sequence: self_parent.id.sequence + 1, ..last_event.id() };
    let body = EventBody { id, parents: vec![self_parent], ..last_event.body().clone() };
    let event = ExplicitEvent::new(&Event::sign(&GROUP, body, &network.members[0].key), Detail::HashPrefixes);
    let frame = Frame { sections: vec![Section::ExplicitEvent(Box::new(event))], ..Frame::default() };
    for member in &mut network.members[1..] {
        member.gossip.handle_frame(network.now, PeerId(0), &frame.encode(member.gossip.get_epochs()));
    }
    network.run_for(2 * SECOND);
    assert_eq!(network.sum_statistic(|counters| counters.sent_requests), request_count);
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

#[test]
fn a_cited_event_of_a_flooder_is_pulled_again_after_all_pulls_were_lost() {
    let mut network = start_network_with_withholder(7);
    // The remaining 5 voters are exactly a quorum, so the group stalls without the last one.
    network.members[1].is_creating = false;
    for member in &mut network.members[1..] {
        member.gossip.set_congestion(false, &[PeerId(0)]);
        member.tamper = Some(|frame| frame.repair = None);
    }
    network.run_for(3 * SECOND);
    network.members[6].tamper = Some(|frame| frame.sections.retain(|section| !matches!(section, Section::Pull(_))));
    let frame = build_next_frame(&mut network);
    for member in &mut network.members[1..6] {
        member.gossip.handle_frame(network.now, PeerId(0), &frame);
    }
    network.run_for(20 * SECOND);
    let event = network.members[0].last_event.as_ref().unwrap().to_ref();
    let is_ordered = |network: &Network| network.members[6].ordered.iter().any(|(other, _)| *other == event);
    assert!(!is_ordered(&network));
    network.members[6].tamper = None;
    network.run_for(10 * SECOND);
    assert!(is_ordered(&network));
}

#[test]
fn an_event_is_accepted_in_its_canonical_encoding_only() {
    let mut network = start_network_with_withholder(5);
    let canonical = build_next_frame(&mut network);
    let (now, timestamp_ms) = (network.now, network.members[0].last_event.as_ref().unwrap().body().timestamp_ms);
    let gossip = &mut network.members[1].gossip;
    let mut event = CompactEvent::parse(&mut &canonical[1..], gossip.get_epochs()).unwrap();
    event.timestamp = CompactTimestamp::Absolute(timestamp_ms);
    let mut variants = vec![[&canonical[..1], &event.encode(gossip.get_epochs()).unwrap()].concat()];
    for bit_index in 8..8 * canonical.len() {
        let mut variant = canonical.clone();
        variant[bit_index / 8] ^= 1 << (bit_index % 8);
        variants.push(variant);
    }
    for variant in &variants {
        gossip.handle_frame(now, PeerId(0), variant);
        assert!(gossip.poll_event().is_none(), "{variant:?} verifies like {canonical:?}");
    }
    gossip.handle_frame(now, PeerId(0), &canonical);
    assert!(gossip.poll_event().is_some());
}

#[test]
fn a_voter_that_keeps_sending_a_second_encoding_does_not_stop_the_group() {
    let mut network = start_network_with_withholder(7);
    for index in 0..8 {
        let valid = build_next_frame(&mut network);
        let epochs = network.members[0].gossip.get_epochs();
        let mut event = CompactEvent::parse(&mut &valid[1..], epochs).unwrap();
        event.coin = !event.coin;
        let mut frames = [[&valid[..1], &event.encode(epochs).unwrap()].concat(), valid];
        frames.rotate_left(index % 2);
        for member in &mut network.members[1..] {
            frames.iter().for_each(|frame| member.gossip.handle_frame(network.now, PeerId(0), frame));
        }
        network.run_for(SECOND / 4);
    }
    assert_convergence(&mut network, 5 * SECOND);
}

#[test]
fn a_voter_stays_a_neighbor_under_its_id_of_the_previous_epoch() {
    let mut network = start_network_with_withholder(4);
    let mut next_roster = Roster { epoch: 1, ..network.roster.clone() };
    next_roster.voters[0].id = VoterId(4);
    next_roster.voters.rotate_left(1);
    let [replaced, observer, ..] = &mut network.members[..] else { unreachable!() };
    replaced.gossip.set_roster(network.now, &next_roster, Some(VoterId(4)));
    observer.gossip.add_next_roster(&next_roster);
    let id = EventId { voter: VoterId(4), sequence: 1 };
    let body = EventBody { id, parents: Vec::new(), ..replaced.last_event.as_ref().unwrap().body().clone() };
    let event = replaced.gossip.encode_event(&Event::sign(&GROUP, body, &replaced.key));
    let frame = Frame { event, ..Frame::default() }.encode(replaced.gossip.get_epochs());
    observer.gossip.handle_frame(network.now, PeerId(0), &frame);
    for voter in [0, 4].map(VoterId) {
        assert_eq!(observer.gossip.find_neighbor(voter), Some((PeerId(0), network.now)));
    }
}

#[test]
fn false_summaries_cause_few_requests() {
    let count_requests = |tamper| {
        let mut network = start_network(16, RadioConfig { loss: 0.0, bitrate_bps: 150_000, ..RadioConfig::default() });
        network.members[..5].iter_mut().for_each(|member| member.tamper = tamper);
        network.run_for(30 * SECOND);
        network.sum_statistic(|counters| counters.sent_requests)
    };
    let inflate_summaries: fn(&mut Frame) = |frame| {
        frame.sections.push(Section::Summary(Summary::new(0, &[1000; 16])));
    };
    let [honest_count, attacked_count] = [None, Some(inflate_summaries)].map(count_requests);
    assert!(attacked_count <= honest_count, "{attacked_count} > {honest_count}");
}

#[test]
fn a_citation_of_another_side_of_an_ordered_event_exposes_the_forker() {
    assert_exposure_by_citation(false);
}

#[test]
fn a_citation_of_another_side_of_a_pruned_event_exposes_the_forker() {
    assert_exposure_by_citation(true);
}

#[test]
fn a_member_that_skips_its_side_of_a_fork_by_a_checkpoint_exposes_the_forker() {
    let mut network = start_network_with_withholder(7);
    network.members[1].is_creating = false;
    network.run_for(SECOND);
    network.radio.set_fault(network.now, PeerId(1), RadioFault::Disconnect(true));
    network.run_for(SECOND / 4);
    send_next_frame(&mut network);
    let ordered = network.members[0].last_event.clone().unwrap();
    let body = EventBody { coin: !ordered.body().coin, ..ordered.body().clone() };
    let other_side = Arc::new(Event::sign(&GROUP, body, &network.members[0].key));
    network.members[1].gossip.insert_stored_event(network.now, other_side);
    network.run_for(2 * SECOND);

    let state = network.members[2].consensus.state().clone();
    let anchors = network.members[2].gossip.export_anchors(&state.frontier);
    network.radio.set_fault(network.now, PeerId(1), RadioFault::Disconnect(false));
    network.members[1].gossip.restore(network.now, &network.roster, None, &state.frontier, &anchors);
    network.run_for(10 * SECOND);
    assert_eq!(network.members[1].fork_proofs.len(), 1);
}

#[test]
fn a_fork_under_a_retired_id_whose_chain_has_a_gap_is_exposed() {
    let mut network = start_network_with_withholder(7);
    network.members.iter_mut().for_each(|member| member.is_creating = false);
    network.run_for(SECOND);
    let next_roster = Roster { epoch: 1, voters: network.roster.voters[1..].to_vec() };
    for member in &mut network.members[1..] {
        member.gossip.set_roster(network.now, &next_roster, Some(member.voter));
    }
    build_next_frame(&mut network);
    let first_side = build_next_frame(&mut network);
    let forker = &mut network.members[0];
    let mut body = forker.last_event.as_ref().unwrap().body().clone();
    body.coin = !body.coin;
    let event = forker.gossip.encode_event(&Event::sign(&GROUP, body, &forker.key));
    let second_side = Frame { event, ..Frame::default() }.encode(forker.gossip.get_epochs());
    forker.tamper = None;
    for member in &mut network.members[1..] {
        [&first_side, &second_side].iter().for_each(|frame| member.gossip.handle_frame(network.now, PeerId(0), frame));
    }
    network.run_for(3 * SECOND);
    assert!(network.members[1..].iter().any(|member| !member.fork_proofs.is_empty()));
}

/// Gives the next event of member 0 to all but member 1.
fn send_next_frame(network: &mut Network) {
    let frame = build_next_frame(network);
    network.members[2..].iter_mut().for_each(|member| member.gossip.handle_frame(network.now, PeerId(0), &frame));
}

fn assert_exposure_by_citation(is_pruned: bool) {
    let mut network = start_network_with_withholder(7);
    network.members[1].is_creating = false;
    network.run_for(SECOND);
    let ordered = network.members[0].last_event.clone().unwrap();
    let is_held = |member: &mut crate::network::Member| {
        member.gossip.redeliver_event(ordered.id());
        member.gossip.poll_event().is_some()
    };
    while is_pruned && network.members[2..].iter_mut().any(is_held) {
        send_next_frame(&mut network);
        network.run_for(SECOND / 20);
    }
    if is_pruned {
        // The citer lags: it finishes no block, and so prunes nothing.
        network.members[1].consensus = Consensus::new(GROUP, Roster::default(), VoterId(0), OrderingState::default());
    }
    assert!(network.members[2].ordered.iter().any(|&(event, _)| event == ordered.to_ref()));
    let body = EventBody { coin: !ordered.body().coin, ..ordered.body().clone() };
    let other_side = Arc::new(Event::sign(&GROUP, body, &network.members[0].key));

    let citer = &mut network.members[1];
    citer.gossip.insert_stored_event(network.now, other_side.clone());
    let self_parent = citer.last_event.clone().unwrap();
    let id = EventId { sequence: self_parent.id().sequence + 1, ..self_parent.id() };
    let body = EventBody { id, parents: vec![other_side.to_ref(), self_parent.to_ref()], ..self_parent.body().clone() };
    let event = ExplicitEvent::new(&Event::sign(&GROUP, body, &citer.key), Detail::Hashes);
    let frame = Frame { sections: vec![Section::ExplicitEvent(Box::new(event))], ..Frame::default() };
    for member in &mut network.members[2..] {
        member.gossip.handle_frame(network.now, PeerId(1), &frame.encode(member.gossip.get_epochs()));
    }
    network.run_for(5 * SECOND);
    assert!(network.members[2..].iter().any(|member| !member.fork_proofs.is_empty()));
}

#[test]
fn a_member_that_has_verified_no_event_adopts_the_suspects_of_the_group() {
    let mut network = Network::new(16, RadioConfig::default(), 1);
    network.radio.set_fault(network.now, PeerId(0), RadioFault::Disconnect(true));
    network.members[0].is_creating = false;
    for member in &mut network.members[1..5] {
        member.tamper = Some(|frame| frame.repair.iter_mut().for_each(|repair| repair.symbols[0][40] ^= 1));
    }
    network.run_for(10 * SECOND);
    network.radio.set_fault(network.now, PeerId(0), RadioFault::Disconnect(false));
    network.run_for(2 * SECOND);
    let frontier = network.members[5].consensus.state().frontier.clone();
    let anchors = network.members[5].gossip.export_anchors(&frontier);
    network.run_for(2 * SECOND);

    let gossip = &mut network.members[0].gossip;
    let before = gossip.get_statistics();
    gossip.restore(network.now, &network.roster, None, &frontier, &anchors);
    gossip.poll_event();
    let after = gossip.get_statistics();
    assert!(after.decoded_events > before.decoded_events + 20, "{before:?} {after:?}");
    assert_eq!(after.decoder_resets, before.decoder_resets);
}

/// Restores member 0 from `state`, and asserts that it reaches the present frontier.
fn assert_following_after_restore(network: &mut Network, state: OrderingState, anchors: &[u8]) {
    let next_voter_id = VoterId(network.members.len() as u32);
    let member = &mut network.members[0];
    member.gossip.restore(network.now, &network.roster, None, &state.frontier, anchors);
    member.consensus = Consensus::new(GROUP, network.roster.clone(), next_voter_id, state);
    let expected = network.members[1].consensus.state().frontier.clone();
    network.run_for(10 * SECOND);
    let frontier = &network.members[0].consensus.state().frontier;
    assert!(frontier.iter().all(|(voter, sequence)| *sequence >= expected[voter]), "{frontier:?} {expected:?}");
}

#[test]
fn a_member_that_restores_gets_the_live_events_of_an_epoch_that_it_does_not_know() {
    let mut network = start_network(7, RadioConfig::default());
    network.members[0].is_creating = false;
    network.run_for(SECOND);
    let state = network.members[1].consensus.state().clone();
    network.run_for(SECOND / 2);
    network.roster.epoch += 1;
    for member in &mut network.members {
        member.gossip.set_roster(network.now, &network.roster, Some(member.voter));
    }
    assert_following_after_restore(&mut network, state, &[]);
}

#[test]
fn a_long_chain_whose_parents_are_pruned_reaches_an_idle_group() {
    let mut network = start_network_with_withholder(7);
    for _ in 0..400 {
        network.run_for(SECOND / 10);
        network.members[0].create_event(network.now);
    }
    network.members.iter_mut().for_each(|member| member.is_creating = false);
    network.run_for(SECOND);
    let first_event = EventId { voter: network.members[2].voter, sequence: 1 };
    network.members[1].gossip.redeliver_event(first_event);
    assert_eq!(network.members[1].gossip.poll_event(), None, "old events are pruned without a checkpoint");
    network.members.iter_mut().for_each(|member| member.tamper = None);
    network.run_for(40 * SECOND);
    let last_event = network.members[0].last_event.clone().unwrap();
    network.members[1].gossip.request_event(network.now, last_event.to_ref());
    assert_eq!(network.members[1].gossip.poll_event(), Some(last_event));
}

/// Signs another side of the last event of member 0, gives member 3 the proof, and returns that side.
fn expose_fork(network: &mut Network) -> Event {
    let last_event = network.members[0].last_event.clone().unwrap();
    let body = EventBody { coin: !last_event.body().coin, ..last_event.body().clone() };
    let other_side = Event::sign(&GROUP, body, &network.members[0].key);
    let headers = [&*last_event, &other_side].map(|event| *event.signed_header());
    let proof = Frame { sections: vec![Section::Fork(Box::new(headers))], ..Frame::default() };
    let gossip = &mut network.members[3].gossip;
    gossip.handle_frame(network.now, PeerId(1), &proof.encode(gossip.get_epochs()));
    assert!(gossip.poll_fork_proof().is_some());
    other_side
}

#[test]
fn a_long_cited_chain_of_an_exposed_forker_is_fetched_at_once() {
    let mut network = start_network_with_withholder(4);
    expose_fork(&mut network);
    // The other two members do not know of the fork yet, and cite the end of the chain.
    for _ in 0..60 {
        let frame = build_next_frame(&mut network);
        network.members[1..3].iter_mut().for_each(|member| member.gossip.handle_frame(network.now, PeerId(0), &frame));
    }
    network.run_for(SECOND);
    assert_convergence(&mut network, 8 * SECOND);
}

#[test]
fn an_invalid_signature_in_a_batch_withholds_only_its_event_and_the_descendants() {
    for forged_index in [None, Some(0), Some(1), Some(2), Some(3)] {
        let mut network = start_network(5, RadioConfig { loss: 0.0, ..RadioConfig::default() });
        network.members.iter_mut().for_each(|member| member.is_creating = false);
        network.run_for(SECOND);
        // The events of members 0 to 2 are a chain, and that of member 3 cites none of them.
        let (mut events, now) = (Vec::<Arc<Event>>::new(), network.now);
        for index in 0..4 {
            let member = &mut network.members[index];
            let last_event = member.last_event.clone().unwrap();
            let cited = events.last().filter(|_| index < 3);
            let parents = Vec::from_iter(cited.into_iter().chain([&last_event]).map(|parent| parent.to_ref()));
            let id = EventId { sequence: last_event.id().sequence + 1, ..last_event.id() };
            let body = EventBody { id, parents, ..last_event.body().clone() };
            let event = Arc::new(Event::sign(&GROUP, body, &member.key));
            events.iter().for_each(|earlier| member.gossip.insert_stored_event(now, earlier.clone()));
            let mut bytes = member.gossip.encode_event(&event).unwrap();
            bytes.iter_mut().nth_back(8).into_iter().for_each(|byte| *byte ^= u8::from(forged_index == Some(index)));
            let frame = Frame { event: Some(bytes), ..Frame::default() }.encode(member.gossip.get_epochs());
            network.members[4].gossip.handle_frame(now, PeerId(index as u64), &frame);
            events.push(event);
        }
        let is_withheld = |index| forged_index.is_some_and(|forged| index == forged || (forged..3).contains(&index));
        let expected = Vec::from_iter((0..4).filter(|&index| !is_withheld(index)).map(|index| events[index].clone()));
        let actual = Vec::from_iter(std::iter::from_fn(|| network.members[4].gossip.poll_event()));
        assert_eq!(actual, expected, "forged event {forged_index:?}");
    }
}
