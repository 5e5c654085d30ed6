//! Leaves, joins and votes to dissolve around absent voters, and repeated ids of splits.

use std::time::Duration;

use huddle_engine::{Participant, Phase, Request, SubmissionState};
use huddle_types::Admission;

use crate::network::{Disk, Network, derive_key};

fn form_idle_group() -> Network {
    let mut network = Network::form_group(4);
    network.run_for(Duration::from_secs(20));
    network
}

#[test]
fn leave_waits_while_the_quorum_needs_the_voter() {
    for payment_count in 0..12 {
        let mut network = form_idle_group();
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
    let mut network = form_idle_group();
    (2..4).for_each(|index| network.devices[index].engine.sleep(network.now).unwrap());
    (2..4).for_each(|index| network.wait_for_phase(index, Phase::Asleep));
    (2..4).for_each(|index| network.devices[index].engine.leave(network.now).unwrap());
    (2..4).for_each(|index| network.wait_for_phase(index, Phase::Left));
}

#[test]
fn simultaneous_leaves_keep_a_quorum_without_an_absent_voter() {
    for payment_count in 0..6 {
        let mut network = form_idle_group();
        let absent = network.add_member();
        (0..payment_count)
            .for_each(|index| network.complete_transfer(index % 5, &format!("before-{index}"), (index + 1) % 5, 1));
        network.run_for(Duration::from_secs(20));
        (2..4).for_each(|index| network.devices[index].engine.leave(network.now).unwrap());
        network.run_without_devices(&[absent], 90);
        // The ledger retains one leaver, so that three of four voters are present.
        assert_eq!(network.list_ordering_voters(1, &[absent]).len(), 4, "payment_count: {payment_count}");
        (2..4).for_each(|index| network.wait_for_phase(index, Phase::Left));
    }
}

/// Bug 874: the voter is current when it is heard again, so it has no other reason to wake the idle group.
#[test]
fn leave_completes_once_a_silent_voter_that_kept_receiving_is_heard_again() {
    for duration_s in [6, 8, 10, 12, 15] {
        let mut network = form_idle_group();
        network.devices[2].engine.leave(network.now).unwrap();
        network.run_with_filter(Duration::from_secs(duration_s), |source, _| source != 3);
        assert_eq!(network.devices[2].engine.get_phase(), Phase::Leaving);
        network.wait_for_phase(2, Phase::Left);
    }
}

#[test]
fn joiner_that_vanishes_at_any_time_does_not_stall_an_idle_group_with_a_departed_voter() {
    for (payment_count, delay_ms) in (0..4).flat_map(|count| (5..13).map(move |exponent| (count, 1 << exponent))) {
        let mut network = form_idle_group();
        (0..payment_count).for_each(|index| network.complete_transfer(3 - index, &format!("before-{index}"), index, 1));
        network.run_for(Duration::from_secs(20));
        network.start_member();
        network.run_with_filter(Duration::from_millis(delay_ms), |source, destination| source != 3 && destination != 3);
        network.run_without_devices(&[3, 4], 30);
        let voters = network.list_ordering_voters(1, &[3, 4]);
        assert!(voters.len() <= 4, "payment_count: {payment_count}, delay_ms: {delay_ms}");
    }
}

#[test]
fn joiner_gets_the_vote_with_and_without_a_departed_voter() {
    for (absent, expected_voters) in [(&[][..], &[0, 1, 2, 3, 4][..]), (&[3], &[0, 1, 2, 4])] {
        let mut network = form_idle_group();
        network.start_member();
        network.run_without_devices(absent, 10);
        assert_eq!(network.list_ordering_voters(4, absent), expected_voters);
    }
}

fn count_dissolve_votes(network: &Network) -> usize {
    network.devices[0].engine.list_members().iter().filter(|member| member.has_dissolve_vote).count()
}

#[test]
fn an_outage_only_delays_a_vote_to_dissolve() {
    for (is_ordered_first, is_restarted) in [(false, false), (false, true), (true, false), (true, true)] {
        let case = format!("is_ordered_first: {is_ordered_first}, is_restarted: {is_restarted}");
        let mut network = form_idle_group();
        let voter = network.add_member();
        network.run_for(Duration::from_secs(20));
        let engine = &mut network.devices[voter].engine;
        let id = engine.submit(network.now, "vote".parse().unwrap(), Request::Dissolve {}).unwrap().id;
        network.run_for(Duration::from_secs(if is_ordered_first { 5 } else { 0 }));
        network.run_without_devices(&[voter], 90);
        assert_eq!(network.devices[0].engine.get_status(network.now).voter_count, 4);
        if is_restarted {
            network.replace_device(voter, network.devices[voter].disk.create_copy());
        }
        network.run_for(Duration::from_secs(60));
        assert_eq!(network.devices[0].engine.get_status(network.now).voter_count, 5);
        let state = network.devices[voter].engine.get_submission(&id).unwrap().state;
        assert_eq!((count_dissolve_votes(&network), state), (1, SubmissionState::Applied), "{case}");
    }
}

#[test]
fn vote_to_dissolve_ends_with_a_leave_and_stays_one_vote_after_an_appointment() {
    for is_appointed in [false, true] {
        let mut network = form_idle_group();
        let voter = network.add_member();
        network.devices[voter].engine.submit(network.now, "vote".parse().unwrap(), Request::Dissolve {}).unwrap();
        network.run_for(Duration::from_secs(20));
        assert_eq!(count_dissolve_votes(&network), 1);
        let key = derive_key(voter).get_public_key();
        if is_appointed {
            let request = Request::AppointHost { account: key };
            network.devices[0].engine.submit(network.now, "appoint".parse().unwrap(), request).unwrap();
            network.run_without_devices(&[voter], 90);
        } else {
            network.devices[voter].engine.leave(network.now).unwrap();
            network.wait_for_phase(voter, Phase::Left);
            let invite = network.devices[0].engine.create_invite(network.now).unwrap();
            let admission = Admission::from_invite(&invite.genesis.compute_group_id(), &key, &invite.secret.unwrap());
            network.devices[voter].engine.rejoin(network.now, "", admission).unwrap();
        }
        network.run_for(Duration::from_secs(60));
        let expected = (Phase::Voting, usize::from(is_appointed));
        assert_eq!((network.devices[voter].engine.get_phase(), count_dissolve_votes(&network)), expected);
    }
}

#[test]
fn split_among_all_conflicts_with_the_id_of_a_new_split_among_some() {
    let mut network = form_idle_group();
    let participants =
        (0..2).map(|index| Participant { account: derive_key(index).get_public_key(), weight: 1 }).collect();
    let submit_split = |network: &mut Network, request| {
        network.devices[1]
            .engine
            .submit(network.now, "taxi".parse().unwrap(), request)
            .map_err(|error| error.get_code())
    };
    submit_split(&mut network, Request::Split { total: 300, participants, reference: String::new() }).unwrap();
    for _ in 0..2 {
        let result = submit_split(&mut network, Request::SplitAmongAll { total: 300, reference: String::new() });
        assert_eq!(result.err(), Some("submission_id_conflict"));
        network.wait_until(1, |engine| engine.list_pending_submissions().is_empty());
    }
}

#[test]
fn split_among_all_does_not_get_the_result_of_a_split_among_some_after_a_restore() {
    let mut network = form_idle_group();
    let store = network.devices[1].disk.store.create_copy();
    let complete_split = |network: &mut Network, request| {
        let id = network.devices[1].engine.submit(network.now, "taxi".parse().unwrap(), request).unwrap().id;
        network.wait_until(1, |engine| engine.list_pending_submissions().is_empty());
        network.devices[1].engine.get_submission(&id).unwrap().position
    };
    let participants =
        (0..2).map(|index| Participant { account: derive_key(index).get_public_key(), weight: 1 }).collect();
    let position =
        complete_split(&mut network, Request::Split { total: 300, participants, reference: String::new() }).unwrap();
    network.replace_device(1, Disk { store, counter: network.devices[1].disk.counter.create_copy() });
    let request = Request::SplitAmongAll { total: 300, reference: String::new() };
    assert_ne!(complete_split(&mut network, request), Some(position));
}

/// Bug 879: a voter holds the first `Join`, so the group admits the newcomer whatever the second invite is.
#[test]
fn used_invite_does_not_halt_a_newcomer_whose_earlier_join_is_pending() {
    let mut network = Network::form_group(2);
    let used_invite = network.devices[0].engine.create_invite(network.now).unwrap();
    network.add_device(Disk::default(), |config, store, now| {
        huddle_engine::Engine::join(config, store, &used_invite, "", now)
    });
    network.wait_for_phase(2, Phase::Voting);
    network.run_for(Duration::from_secs(5));
    network.start_member();
    network.run_without_devices(&[2], 3);
    let (group, key) = (used_invite.genesis.compute_group_id(), derive_key(3).get_public_key());
    let admission = Admission::from_invite(&group, &key, used_invite.secret.as_ref().unwrap());
    network.devices[3].engine.leave(network.now).unwrap();
    network.devices[3].engine.rejoin(network.now, "", admission).unwrap();
    network.run_for(Duration::from_secs(20));
    assert_eq!(network.devices[3].engine.get_status(network.now).fault, None);
}
