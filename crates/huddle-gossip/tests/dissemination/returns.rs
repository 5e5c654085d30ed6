//! A member that starts from a checkpoint lacks context that the others have, which must not look like wrong data.

use huddle_gossip::wire::{Detail, EpochTable, Frame, Pull, RequestedRange, Section};
use huddle_radio::RadioConfig;
use huddle_types::{PeerId, Roster};

use crate::network::{Member, Network};
use crate::{SECOND, assert_convergence, start_network};

#[test]
#[should_panic(expected = "bug 3400")]
fn decoded_event_of_an_unknown_epoch_does_not_reset_the_decoder() {
    let mut network = start_network(12, RadioConfig::default());
    let [present, next] = [5, 6].map(|epoch| Roster { epoch, ..network.roster.clone() });
    // Member 1 still names epoch 0 in its events, which member 0 forgets when it learns of epoch 6.
    network.members[1].gossip.add_next_roster(&present);
    for member in network.members.iter_mut().filter(|member| member.voter.0 != 1) {
        member.gossip.set_roster(network.now, &present, Some(member.voter));
    }
    network.run_for(SECOND);
    network.members[0].gossip.add_next_roster(&next);
    network.run_for(2 * SECOND);
    let statistics = network.members[0].gossip.get_statistics();
    assert!(statistics.malformed_frames > 10, "member 0 must fail to read the turns of member 1");
    assert_eq!(statistics.decoder_resets, 0, "bug 3400: honest symbols have reset the decoder");

    network.members[1].gossip.set_roster(network.now, &present, Some(network.roster.voters[1].id));
    assert_convergence(&mut network, 10 * SECOND);
    assert_eq!(network.sum_statistic(|counters| counters.decoder_resets), 0);
}

#[test]
#[should_panic(expected = "bug 3400")]
fn anchors_make_the_turns_of_a_voter_three_epochs_behind_readable() {
    let mut network = start_network(4, RadioConfig::default());
    let roster = Roster { epoch: 3, ..network.roster.clone() };
    let server = &mut network.members[0];
    server.gossip.set_roster(network.now, &roster, Some(server.voter));
    let frontier = server.consensus.state().frontier.clone();
    let anchors = server.gossip.export_anchors(&frontier);
    let mut returner = network.create_listener();
    returner.restore(network.now, &roster, None, &frontier, &anchors);
    let count_voters = |epochs: &EpochTable| epochs.get_voters(0.into()).map(<[_]>::len);
    assert_eq!(count_voters(network.members[0].gossip.get_epochs()), Ok(4));
    assert_eq!(count_voters(returner.get_epochs()), Ok(4), "bug 3400: the anchors lack the roster of epoch 0");
}

#[test]
#[should_panic(expected = "bug 3403")]
fn voters_stay_audible_after_a_sync_of_their_events() {
    let mut network = start_network(12, RadioConfig { loss: 0.0, ..RadioConfig::default() });
    network.members.iter_mut().for_each(|member| member.is_creating = false);
    network.run_for(SECOND / 2);
    let now = network.now;
    assert!(!network.members[0].gossip.hears_few_voters());
    for index in (1..12).flat_map(|index| [index; 20]) {
        network.members[index].create_event(now);
        let event = network.members[index].last_event.clone().unwrap();
        network.members[0].gossip.insert_stored_event(now, event);
    }
    // This measures the audible fraction again.
    network.members[0].gossip.set_roster(now, &network.roster, Some(network.roster.voters[0].id));
    assert!(!network.members[0].gossip.hears_few_voters(), "bug 3403: synced events count as unheard");
}

#[test]
#[should_panic(expected = "bug 3404")]
fn synced_event_of_the_previous_epoch_is_not_served_with_other_bytes() {
    let mut network = Network::new(4, RadioConfig::default(), 1);
    let (now, roster) = (network.now, Roster { epoch: 1, ..network.roster.clone() });
    let id = network.members[1].create_event(now);
    let event = network.members[1].last_event.clone().unwrap();
    let creator_bytes = network.members[1].gossip.encode_event(&event).unwrap();
    let Member { gossip, voter, .. } = &mut network.members[0];
    gossip.set_roster(now, &roster, Some(*voter));
    gossip.insert_stored_event(now, event);
    let ranges = vec![RequestedRange { first: id.into(), length: 1, detail: Detail::Compact }];
    let sections = vec![Section::Pull(Pull { server: Some(*voter), ranges, summary: None })];
    gossip.handle_frame(now, PeerId(2), &Frame { sections, ..Frame::default() }.encode(gossip.get_epochs()));
    let answer = gossip.poll_frame(now, |_| now).unwrap();
    match &Frame::parse(&answer.bytes, gossip.get_epochs()).unwrap().sections[..] {
        [Section::CompactEvent(bytes)] => assert_eq!(*bytes, creator_bytes, "bug 3404: the encodings differ"),
        [Section::ExplicitEvent(explicit)] => assert_eq!(explicit.id, id),
        sections => panic!("expected one event, found {sections:?}"),
    }
}
