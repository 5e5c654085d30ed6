//! A node that lags refuses nothing for good, and its queries agree on one prefix.

use std::time::Duration;

use huddle_engine::{Engine, Error, Phase, Request, ShareState, SubmissionState, SubmissionView};
use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};

use crate::network::{Network, derive_key};
use crate::stall::open_stall;

const STEP: Duration = Duration::from_millis(10);

/// Runs until `predicate` holds, with the devices `absent` out of range.
#[track_caller]
fn run_until(network: &mut Network, absent: &[usize], predicate: impl Fn(&Network) -> bool) {
    let deadline = network.now + Duration::from_secs(60);
    while !predicate(network) {
        assert!(network.now < deadline, "timeout");
        network
            .run_with_filter(STEP, |source, destination| !absent.contains(&source) && !absent.contains(&destination));
    }
}

/// Submits `request` at `device`, and returns its result.
#[track_caller]
fn complete_request(network: &mut Network, device: usize, request: Request, absent: &[usize]) -> SubmissionView {
    let id = network.now.0.to_string().parse().unwrap();
    let id = network.devices[device].engine.submit(network.now, id, request).unwrap().id;
    let get_view = |network: &Network| network.devices[device].engine.get_submission(&id).unwrap();
    run_until(network, absent, |network| get_view(network).state != SubmissionState::Pending);
    get_view(network)
}

fn create_transfer(payee: usize, amount: u64) -> Request {
    Request::Transfer { payee: derive_key(payee).get_public_key(), amount, reference: String::new() }
}

fn create_payment_request(payer: usize) -> Request {
    Request::RequestPayment { payer: derive_key(payer).get_public_key(), amount: 7, reference: String::new() }
}

#[test]
fn requests_that_name_a_missed_entry_are_applied() {
    let mut network = Network::form_group(5);
    let appoint = |host: usize| Request::AppointHost { account: derive_key(host).get_public_key() };
    let cases: [(Request, &dyn Fn(u64) -> Request); 3] = [
        (create_payment_request(4), &|position| Request::PayRequest { position }),
        (create_transfer(4, 5), &|position| Request::Refund { position, amount: None, reference: String::new() }),
        (appoint(4), &|_| appoint(3)),
    ];
    for (missed, create_request) in cases {
        network.run_for(Duration::from_secs(10));
        let position = complete_request(&mut network, 0, missed, &[4]).position.unwrap();
        let view = complete_request(&mut network, 4, create_request(position), &[]);
        assert_eq!(view.state, SubmissionState::Applied, "{view:?}");
    }
}

#[test]
fn member_that_missed_a_join_pays_the_newcomer() {
    let mut network = Network::form_group(5);
    network.run_for(Duration::from_secs(10));
    network.start_member();
    run_until(&mut network, &[4], |network| network.devices[0].engine.list_members().len() == 6);
    assert_eq!(complete_request(&mut network, 4, create_transfer(5, 1), &[]).state, SubmissionState::Applied);
}

#[test]
fn unknown_payee_is_rejected_at_voters_and_followers_and_delays_no_later_request() {
    for mut network in [Network::form_group(3), open_stall()] {
        network.run_for(Duration::from_secs(10));
        let id = network.submit_transfer(2, "unknown", 99, 1);
        assert!(complete_request(&mut network, 2, create_transfer(0, 1), &[]).position.is_some());
        network.wait_until(2, |engine| engine.get_submission(&id).unwrap().state == SubmissionState::Rejected);
        assert_eq!(network.devices[2].engine.get_submission(&id).unwrap().reason.unwrap(), "unknown_account");
    }
}

#[test]
fn barrier_passes_only_with_every_earlier_final_entry() {
    for (seed, (mut network, device)) in (0..).zip([(Network::form_group(5), 4), (open_stall(), 2)]) {
        let (rng, mut passed_count) = (std::cell::RefCell::new(ChaCha8Rng::seed_from_u64(seed)), 0);
        for _ in 0..20 {
            network.run_for(Duration::from_secs(5));
            // The proof that this starts is too old for the next barrier.
            network.devices[device].engine.request_barrier(network.now);
            network.run_for(STEP * rng.borrow_mut().random_range(0..10));
            let position = complete_request(&mut network, 0, create_transfer(1, 1), &[device]).position.unwrap();
            let barrier = network.devices[device].engine.request_barrier(network.now);
            while matches!(network.devices[device].engine.has_passed_barrier(barrier), Ok(false)) {
                network.run_with_filter(STEP, |_, _| rng.borrow_mut().random_bool(0.8));
            }
            let engine = &network.devices[device].engine;
            if engine.has_passed_barrier(barrier).is_ok() {
                assert!(engine.get_log_head().length > position);
                passed_count += 1;
            }
        }
        assert!(passed_count >= 10, "only {passed_count} of 20 barriers passed");

        let barrier = network.devices[device].engine.request_barrier(network.now);
        network.run_with_filter(Duration::from_secs(4), |_, _| false);
        assert!(matches!(network.devices[device].engine.has_passed_barrier(barrier), Err(Error::NotCaughtUp)));
    }
}

#[test]
fn statement_and_requests_keep_the_stored_prefix_next_to_a_stale_member() {
    let (mut network, stale, restarted) = (Network::form_group(7), 5, 6);
    let position = complete_request(&mut network, restarted, create_payment_request(1), &[]).position.unwrap();
    let payment = complete_request(&mut network, 1, Request::PayRequest { position }, &[restarted]);
    run_until(&mut network, &[restarted], |network| {
        Some(network.devices[stale].engine.get_log_head().length) > payment.position
    });
    complete_request(&mut network, 0, create_transfer(restarted, 50), &[stale, restarted]);
    network.reopen_last_device();
    let stored = network.devices[restarted].engine.export_statement(network.now).unwrap();
    let count_decided_slots = |engine: &Engine| -> u64 {
        let counters = engine.get_metrics().counters;
        counters.iter().filter(|(name, _)| name.starts_with("consensus_slots")).map(|(_, count)| count).sum()
    };
    let stored_slot_count = count_decided_slots(&network.devices[restarted].engine);
    network.run_with_filter(Duration::from_secs(20), |source, destination| source >= stale && destination >= stale);

    let engine = &mut network.devices[restarted].engine;
    assert!(count_decided_slots(engine) > stored_slot_count, "the node ordered nothing from the stale member");
    let view = engine.export_statement(network.now).unwrap();
    assert_eq!((view.log_length, view.balances), (stored.log_length, stored.balances));
    assert_eq!(engine.list_payment_requests().unwrap().len(), 1);
    assert_eq!(engine.get_payment_request(position).unwrap().shares[0].state, ShareState::Unpaid);

    network.wait_for_phase(restarted, Phase::Voting);
    let engine = &mut network.devices[restarted].engine;
    assert_eq!(engine.export_statement(network.now).unwrap().balances[restarted].balance, 57);
    assert!(engine.list_payment_requests().unwrap().is_empty());
}

#[test]
fn spendable_counts_a_payment_exactly_once_at_every_step_of_a_catch_up() {
    let mut network = Network::form_group(5);
    let expected = network.devices[4].engine.get_balance().spendable - 6000;
    let id = network.submit_transfer(4, "dinner", 2, 6000);
    network.run_with_filter(Duration::from_secs(2), |_, destination| destination != 4);
    assert_eq!(network.devices[2].engine.get_balance().final_balance, 6000);
    for _ in 0..200 {
        complete_request(&mut network, 0, create_transfer(1, 1), &[4]);
    }
    network.reopen_last_device();
    network.wait_until(4, |engine: &Engine| {
        assert_eq!(engine.get_balance().spendable, expected);
        engine.get_submission(&id).unwrap().state == SubmissionState::Applied
    });
}

#[test]
fn repeated_restarts_next_to_a_stale_member_keep_the_reported_prefix() {
    // The longer log makes the node install a checkpoint.
    for payment_count in [1, 200] {
        let (mut network, stale, restarted) = (Network::form_group(7), 5, 6);
        let position = complete_request(&mut network, restarted, create_payment_request(1), &[]).position.unwrap();
        let id = network.submit_transfer(restarted, "dinner", 2, 6000);
        network.run_with_filter(Duration::from_secs(2), |_, destination| destination != restarted);
        complete_request(&mut network, 1, Request::PayRequest { position }, &[restarted]);
        for _ in 0..payment_count {
            complete_request(&mut network, 0, create_transfer(restarted, 1), &[restarted]);
        }
        network.run_with_filter(Duration::from_secs(2), |source, destination| source.max(destination) < restarted);
        complete_request(&mut network, 0, create_transfer(restarted, 1000), &[stale, restarted]);
        let read_state = |network: &mut Network| {
            let engine = &mut network.devices[restarted].engine;
            let (status, statement) = (engine.get_status(network.now), engine.export_statement(network.now).unwrap());
            (
                (status.log_head, status.voters, status.pending_count, engine.get_balance(), engine.list_members()),
                (statement.log_length, statement.balances, engine.list_payment_requests().unwrap()),
                engine.get_submission(&id).unwrap().state,
            )
        };
        network.reopen_last_device();
        let expected = read_state(&mut network);
        for _ in 0..3 {
            network.run_with_filter(Duration::from_secs(20), |source, destination| source.min(destination) >= stale);
            network.reopen_last_device();
            assert_eq!(read_state(&mut network), expected);
        }

        network.wait_for_phase(restarted, Phase::Voting);
        network.wait_until(restarted, |engine| engine.get_submission(&id).unwrap().state == SubmissionState::Applied);
        network.reopen_last_device();
        assert_eq!(network.devices[restarted].engine.get_balance().final_balance, 1007 + payment_count - 6000);
    }
}

#[test]
fn replaced_device_that_was_out_of_range_learns_of_the_dissolution() {
    for member_count in [2, 4, 7] {
        let (mut network, member, old_device) = (Network::form_group(member_count), member_count - 1, member_count);
        let old_disk = network.replace_device(member, network.devices[member].disk.store.create_copy().into());
        network.confirm_until_voting(member);
        network.run_for(Duration::from_secs(3));
        let new_device = network.devices.pop().unwrap();
        network.add_device(old_disk, Engine::open);
        network.devices.insert(member, new_device);
        network.wait_for_phase(old_device, Phase::Following);
        network.run_for(Duration::from_secs(10));

        complete_request(&mut network, 0, create_transfer(member, 100), &[old_device]);
        complete_request(&mut network, 0, Request::Dissolve {}, &[old_device]);
        network.run_with_filter(Duration::from_secs(120), |source, destination| source.max(destination) < old_device);
        network.wait_for_phase(old_device, Phase::Dissolved);
        assert_eq!(network.devices[old_device].engine.get_balance().final_balance, 100);

        network.run_for(Duration::from_secs(120));
        network.run_with_filter(Duration::from_secs(60), |source, _| panic!("device {source} still sends"));
    }
}

#[test]
fn retained_leaver_is_needed_out_of_range_and_after_a_restart_until_the_group_is_abandoned() {
    let (mut network, absent, leaver) = (Network::form_group(4), 2, 3);
    let is_needed = |network: &Network| network.devices[leaver].engine.is_needed_leaver(network.now);
    network.devices[leaver].engine.leave(network.now).unwrap();
    network.run_with_filter(Duration::from_secs(10), |source, destination| source != absent && destination != absent);
    network.run_with_filter(Duration::from_secs(60), |_, _| false);
    assert!(network.devices[leaver].engine.get_status(network.now).needed_voter_count > 0);
    assert!(is_needed(&network));
    network.reopen_last_device();
    assert!(is_needed(&network));

    network.now += Duration::from_secs(24 * 3600);
    network.reopen_last_device();
    assert!(!is_needed(&network));
}

#[test]
fn leaver_of_a_group_that_has_no_quorum_is_not_needed() {
    let mut network = Network::form_group(2);
    network.run_for(Duration::from_secs(10));
    network.devices[1].engine.leave(network.now).unwrap();
    network.run_with_filter(Duration::from_secs(10), |_, _| false);
    assert_eq!(network.devices[1].engine.get_phase(), Phase::Leaving);
    assert!(!network.devices[1].engine.is_needed_leaver(network.now));
}

#[test]
fn idle_group_reports_missing_voters_only_while_they_are_out_of_range() {
    let count_missing = |network: &Network| {
        Vec::from_iter(network.devices.iter().map(|device| device.engine.get_status(network.now).missing_voters.len()))
    };
    for (member_count, sleeper_count) in [(2, 0), (3, 0), (3, 2), (4, 0), (4, 2), (7, 0)] {
        let mut network = Network::form_group(member_count);
        for index in 0..sleeper_count {
            network.devices[index].engine.sleep(network.now).unwrap();
            network.wait_for_phase(index, Phase::Asleep);
        }
        (0..sleeper_count).for_each(|index| network.devices[index].engine.wake(network.now).unwrap());
        network.run_for(Duration::from_secs(90));
        assert_eq!(count_missing(&network), vec![0; member_count]);
        network.run_with_filter(Duration::from_secs(90), |_, _| false);
        assert_eq!(count_missing(&network), vec![member_count - 1; member_count]);
    }
}

#[test]
fn idle_voter_that_moves_to_two_hops_is_missing_only_after_it_leaves() {
    // The smaller rosters cannot suspend a voter, so no voter pings its successor there.
    for member_count in [3, 4, 5, 7] {
        let mut network = Network::form_group(member_count);
        network.complete_transfer(0, "dinner", 1, 1);
        network.complete_transfer(member_count - 1, "drinks", 1, 1);
        network.run_for(Duration::from_secs(30));
        let mover = member_count - 1;
        for second in 0..180 {
            network.run_with_filter(Duration::from_secs(1), |source, destination| {
                source.max(destination) < mover || source.min(destination) == 1
            });
            for device in &network.devices {
                let status = device.engine.get_status(network.now);
                assert_eq!(status.missing_voters, [], "member_count={member_count}, second={second}");
            }
        }
        network.run_with_filter(Duration::from_secs(90), |source, destination| source.max(destination) < mover);
        let status = network.devices[0].engine.get_status(network.now);
        assert_eq!(status.voter_count as usize - status.missing_voters.len(), mover, "member_count={member_count}");
    }
}

#[test]
fn stalled_group_reports_voters_that_have_signed_no_event() {
    let mut network = Network::form_group(3);
    network.run_for(Duration::from_secs(60));
    network.submit_transfer(0, "dinner", 1, 1);
    network.run_with_filter(Duration::from_secs(5), |source, destination| source.max(destination) < 2);
    let status = network.devices[0].engine.get_status(network.now);
    assert_eq!((status.needed_voter_count, status.missing_voters.len()), (1, 1));
}
