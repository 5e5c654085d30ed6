//! What a node does for a version-3 group, whose ledger rules cannot change.

use std::time::Duration;

use huddle_engine::{Engine, Phase, Request, SubmissionState};
use huddle_types::{Admission, BearerTicket, Currency, KeySeed};

use crate::fixture::read_fixture;
use crate::network::{Network, derive_key};

fn open_version_3_group() -> Network {
    let mut network = Network::default();
    // A device's seed depends on the time, and must differ from that of the fixture's writer.
    network.run_for(Duration::from_secs(1));
    (0..2).for_each(|index| network.add_device(read_fixture(3, index), Engine::open));
    (0..2).for_each(|index| network.wait_for_phase(index, Phase::Voting));
    network.add_member();
    network.add_member();
    network.run_for(Duration::from_secs(20));
    network
}

#[test]
fn a_voter_postpones_its_leave_while_the_quorum_needs_it() {
    for payment_count in 0..12 {
        let mut network = open_version_3_group();
        // Each count leaves other events unordered when the group becomes idle.
        (0..payment_count)
            .for_each(|index| network.complete_transfer(index % 4, &format!("before-{index}"), (index + 1) % 4, 1));
        network.run_for(Duration::from_secs(8));
        let is_delivered = |source, destination| source != 3 && destination != 3;
        network.devices[2].engine.leave(network.now).unwrap();
        network.run_with_filter(Duration::from_secs(30), is_delivered);
        let id = network.submit_transfer(0, "after-leave", 1, 1);
        network.run_with_filter(Duration::from_secs(10), is_delivered);
        assert_eq!(network.devices[0].engine.get_submission(&id).unwrap().state, SubmissionState::Applied);
        network.complete_transfer(3, "returned", 0, 1);
        network.wait_for_phase(2, Phase::Left);
    }
}

#[test]
fn two_retained_sleepers_can_leave() {
    let mut network = open_version_3_group();
    (2..4).for_each(|index| network.devices[index].engine.sleep(network.now).unwrap());
    (2..4).for_each(|index| network.wait_for_phase(index, Phase::Asleep));
    (2..4).for_each(|index| network.devices[index].engine.leave(network.now).unwrap());
    (2..4).for_each(|index| network.wait_for_phase(index, Phase::Left));
}

#[test]
fn a_former_member_cannot_return_with_a_ticket() {
    let mut network = open_version_3_group();
    network.devices[2].engine.leave(network.now).unwrap();
    network.wait_for_phase(2, Phase::Left);
    let status = network.devices[2].engine.get_status(network.now);
    let ticket = BearerTicket::issue(Currency::default(), 100, KeySeed([1; 32]), &derive_key(0));
    let admission = Admission::from_ticket(&status.group_id, &status.key, &ticket);
    let error = network.devices[2].engine.rejoin(network.now, "", admission).unwrap_err();
    assert_eq!((error.get_code(), network.devices[2].engine.get_phase()), ("invalid_invite", Phase::Left));
}

/// Adds a fifth voter, which votes to dissolve at the start of an outage. Returns whether its vote counts afterwards.
fn vote_during_outage(mut network: Network) -> bool {
    let voter = network.add_member();
    network.run_for(Duration::from_secs(20));
    network.devices[voter].engine.submit(network.now, "vote".parse().unwrap(), Request::Dissolve {}).unwrap();
    network.run_with_filter(Duration::from_secs(90), |source, destination| source != voter && destination != voter);
    assert_eq!(network.devices[0].engine.get_status(network.now).voter_count, 4);
    network.run_for(Duration::from_secs(60));
    assert_eq!(network.devices[0].engine.get_status(network.now).voter_count, 5);
    network.devices[0].engine.list_members().iter().any(|member| member.has_dissolve_vote)
}

#[test]
#[should_panic(expected = "bug 524")]
fn an_outage_only_delays_a_vote_to_dissolve_as_in_version_4() {
    assert!(vote_during_outage(Network::form_group(4)));
    assert!(vote_during_outage(open_version_3_group()), "bug 524");
}
