//! Tests of the creation rule and of parent selection.

use huddle_types::{EventRef, GroupVersion, VoterId};

use crate::network::{Network, build_payload};
use crate::support::{Membership, Node, build_body, build_event};

#[test]
fn one_payload_wakes_an_idle_group_of_any_size() {
    for voter_count in [1, 2, 3, 4, 7, 128] {
        let mut network = Network::new(&Membership::new(voter_count));
        for payer in [0, voter_count - 1] {
            let consensus = &network.members[payer as usize].node.consensus;
            assert!(!consensus.should_create_event(VoterId(payer), false));
            assert!(consensus.should_create_event(VoterId(payer), true));
            assert!(!consensus.should_create_event(VoterId(voter_count), true));
            network.assert_payload_is_ordered(payer as usize, |_| true);
        }
    }
}

#[test]
fn dag_stops_growing_without_a_quorum_and_ordering_resumes() {
    for exchange_count in 0..8 {
        let mut network = Network::new(&Membership::new(7));
        (0..exchange_count).for_each(|_| network.exchange_events(&[0, 1, 2, 3, 4, 5, 6]));
        let event_count_before = network.events.len();
        let mut payments = Vec::new();
        for member in (0..4).cycle().take(400) {
            if network.members[member].node.consensus.should_create_event(VoterId(member as u32), true) {
                payments.push(network.create_edited_event(member, |body| body.payload = build_payload()));
            }
            network.run_until_idle(|voter| voter < 4);
        }
        assert!(payments.len() >= 4 && network.events.len() - event_count_before <= 4 * 20);
        assert!(!payments.iter().any(|event| network.members.iter().any(|member| member.has_ordered(event))));

        network.run_until_idle(|voter| voter < 5);
        assert!(payments.iter().all(|event| network.members[..5].iter().all(|member| member.has_ordered(event))));
    }
}

#[test]
fn dag_stops_growing_when_only_an_exposed_forker_completes_the_quorum() {
    let mut network = Network::new(&Membership::new(4));
    let twin = network.fork_member(2);
    network.exchange_events(&[0, 1, 2, twin]);
    network.members.pop();
    let payment = network.create_edited_event(0, |body| body.payload = build_payload());
    for _ in 0..20 {
        network.run_until_idle(|voter| voter < 2);
        network.deliver_all(2);
        network.create_event(2);
    }
    assert!(network.events.iter().all(|event| event.id().sequence <= 100));

    network.run_until_idle(|voter| voter != 2);
    assert!(network.members[3].has_ordered(&payment));
}

/// Certification returns pipeline capacity, which hides the rule's other half unless voters spend it in isolation.
#[test]
fn election_completes_when_every_pipeline_is_full() {
    let mut network = Network::new(&Membership::new(4));
    let payment = network.create_edited_event(1, |body| body.payload = build_payload());
    for _ in 0..10 {
        for member in 1..4 {
            (0..16).for_each(|_| _ = network.create_event(member));
            assert!(!network.members[member].node.consensus.can_advance_agreement(VoterId(member as u32)));
        }
        (1..4).for_each(|member| network.deliver_all(member));
        if network.members[1].has_ordered(&payment) {
            return;
        }
        assert!(
            network.members[1..]
                .iter()
                .all(|member| member.node.consensus.should_create_event(VoterId(member.voter), false))
        );
    }
    panic!("the payment is not ordered");
}

#[test]
fn an_event_is_cited_again_once_the_voter_through_which_it_was_cited_retires() {
    let retire_voter: fn(&mut Membership, &_) = |membership, _| membership.voters.retain(|&voter| voter != 5);
    let mut network = Network::new(&Membership { change_roster: retire_voter, ..Membership::new(7) });
    let quorum = [0, 1, 2, 3, 4];
    (0..2).for_each(|_| network.exchange_events(&quorum));
    let payload_event = network.create_edited_event(6, |body| body.payload = build_payload());
    network.deliver_event(5, &payload_event);
    let intermediary = network.create_event(5);
    while network.members[1].node.membership.block_count == 0 {
        network.exchange_events(&quorum);
        if network.members[0].node.membership.block_count == 0 {
            network.deliver_event(0, &intermediary);
            assert!(!network.members[0].node.build_next_body(0).parents.contains(&payload_event.to_ref()));
        }
    }
    assert!(!network.members[0].has_ordered(&payload_event));
    network.run_until_idle(|voter| voter < 5);
    assert!(network.members[..5].iter().all(|member| member.has_ordered(&payload_event)));
    assert!(!network.members[0].has_ordered(&intermediary));
}

#[test]
fn parents_omit_events_that_another_parent_descends_from() {
    let mut network = Network::new(&Membership::new(7));
    let events = [0, 1, 2].map(|member| network.create_event(member));
    network.deliver_event(3, &events[1]);
    let descendant = network.create_event(3);
    network.deliver_all(0);
    assert_eq!(network.create_event(0).body().parents, [events[0].to_ref(), events[2].to_ref(), descendant.to_ref()]);
    assert_eq!(network.create_event(0).body().parents.len(), 1);
}

/// Runs a rotation of four voters. Voter 3 skips `skipped_turns`, and afterwards cites only its own events.
fn run_rotation_with_withholder(skipped_turns: std::ops::Range<u32>) -> Node {
    let mut node = Node::new(Membership::new(4));
    let mut tips = [None; 4];
    for (turn, voter) in (0..40).flat_map(|turn| (0..4).map(move |voter| (turn, voter))) {
        if voter < 3 || !skipped_turns.contains(&turn) {
            let first_cited = if voter == 3 && turn >= skipped_turns.end { 3 } else { 0 };
            let event = build_event(build_body(voter, tips[first_cited..].iter().flatten().copied().collect()));
            tips[voter as usize] = Some(event.to_ref());
            node.receive_event(&event);
        }
    }
    node
}

#[test]
fn a_voter_that_cites_nobody_gets_no_slot_back() {
    let node = run_rotation_with_withholder(10..16);
    let (state, withholder) = (node.consensus.state(), VoterId(3));
    assert!(state.frontier[&withholder] > 20 && !state.turn_offsets.contains_key(&withholder), "{state:?}");
}

/// Runs a rotation of 40 voters with a link delay of 12 turns, in which voter 20 lags by 16 more. Returns the offsets.
fn estimate_offsets_with_lagging_voter(version: GroupVersion) -> Vec<i16> {
    let mut node = Node::new(Membership::new(40));
    node.consensus = node.consensus.with_version(version);
    let mut events: Vec<EventRef> = Vec::new();
    for turn in 0..40 * 60_usize {
        let end = turn.saturating_sub(if turn % 40 == 20 { 28 } else { 12 });
        let self_parent = turn.checked_sub(40).map(|index| events[index]);
        let voter = (turn % 40) as u32;
        let others = events[end.saturating_sub(12)..end].iter().filter(|parent| parent.id.voter.0 != voter);
        let event = build_event(build_body(voter, others.copied().chain(self_parent).collect()));
        events.push(event.to_ref());
        node.receive_event(&event);
    }
    node.consensus.state().turn_offsets.values().copied().collect()
}

#[test]
fn old_parents_do_not_move_a_slot_ahead_of_its_candidate_from_version_5_on() {
    for (version, expected_lead) in [(GroupVersion::V4, 12..20), (GroupVersion::V5, -3..3)] {
        let offsets = estimate_offsets_with_lagging_voter(version);
        let lead_turn_count = (offsets[19] + 1024 / 40 - offsets[20]).rem_euclid(1024) / (1024 / 40);
        let lead_turn_count = (lead_turn_count + 20) % 40 - 20;
        assert!(expected_lead.contains(&lead_turn_count), "{version:?}: {lead_turn_count} turns in {offsets:?}");
    }
}

#[test]
fn an_avoided_voter_is_cited_only_if_its_latest_event_is_fresh() {
    let is_cited = |skipped_turns, is_avoided: bool| {
        let (mut node, voter) = (run_rotation_with_withholder(skipped_turns), VoterId(3));
        node.consensus.set_avoided_voters(Vec::from_iter(is_avoided.then_some(voter)));
        node.consensus.select_parents(VoterId(0), None).iter().any(|parent| parent.id.voter == voter)
    };
    assert_eq!([is_cited(10..10, false), is_cited(10..10, true), is_cited(40..40, true)], [true, false, true]);
}
