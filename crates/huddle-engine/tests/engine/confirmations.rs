//! Who may give up a copy of the log, and what a device that has left reports as current.

use std::time::Duration;

use huddle_catchup::Inventory;
use huddle_engine::message::{ChainMissing, Confirmation, GapReply, Message, ReplicationMessage, Signed};
use huddle_engine::{Engine, Phase, Request};
use huddle_link::{Link, LinkConfig, LinkEvent, Recipient};
use huddle_store::{Store, Table};
use huddle_types::{GroupId, Medium, PeerId, codec};

use crate::network::{Disk, Network, derive_key};

const STEP: Duration = Duration::from_millis(10);
/// The index of a key that has no account.
const OUTSIDER: usize = 99;

fn list_unconfirmed_devices(network: &Network) -> Vec<usize> {
    (0..network.devices.len()).filter(|&index| network.devices[index].engine.has_unconfirmed_copy()).collect()
}

fn submit_dissolution(network: &mut Network) {
    network.devices[0].engine.submit(network.now, "end".parse().unwrap(), Request::Dissolve {}).unwrap();
}

fn restart_device(network: &mut Network, index: usize) {
    network.replace_device(index, network.devices[index].disk.clone());
}

fn complete_leave(network: &mut Network, index: usize) {
    network.devices[index].engine.leave(network.now).unwrap();
    network.wait_for_phase(index, Phase::Left);
}

#[test]
fn every_copy_is_confirmed_if_all_members_witness_the_dissolution() {
    for member_count in [1, 2, 4, 12] {
        let mut network = Network::form_group(member_count);
        network.run_for(Duration::from_secs(30));
        submit_dissolution(&mut network);
        (0..member_count).for_each(|index| network.wait_for_phase(index, Phase::Dissolved));
        network.run_for(Duration::from_secs(1));
        assert_eq!(list_unconfirmed_devices(&network), [0; 0], "member_count = {member_count}");
        restart_device(&mut network, 0);
        assert_eq!(list_unconfirmed_devices(&network), [0; 0], "member_count = {member_count}");
    }
}

#[test]
fn oldest_member_keeps_the_log_of_a_dissolved_group_until_an_absent_member_has_it() {
    let mut network = Network::form_group(4);
    network.run_for(Duration::from_secs(30));
    submit_dissolution(&mut network);
    network.run_without_devices(&[3], 120);
    assert_eq!(list_unconfirmed_devices(&network), [0]);
    assert!(network.devices[0].engine.may_hold_last_copy(network.now));

    // The confirmations of devices 1 and 2, which never return, survive a restart.
    restart_device(&mut network, 0);
    network.run_without_devices(&[0], 1);
    assert_eq!(list_unconfirmed_devices(&network), [0]);
    network.devices.iter_mut().for_each(|device| device.engine.wake(network.now).unwrap());
    network.run_without_devices(&[1, 2], 60);
    assert_eq!(network.devices[3].engine.find_log_gap(), None);
    assert_eq!(list_unconfirmed_devices(&network), [0; 0]);
}

/// Adds transfers below a checkpoint, and ends the first epochs, in which backfill starts at once.
fn add_history(network: &mut Network) {
    for _ in 0..4 {
        let visitor = network.add_member();
        network.complete_transfers(0, visitor, 50);
        complete_leave(network, visitor);
    }
}

#[test]
fn copy_is_unconfirmed_while_a_member_of_the_dissolved_group_still_fetches_it() {
    let mut network = Network::form_group(1);
    add_history(&mut network);
    let (newcomer, now) = (network.devices.len(), network.now);
    network.start_member();
    network.wait_until(newcomer, |engine| engine.get_status(now).voter_count == 2);
    submit_dissolution(&mut network);
    network.wait_for_phase(0, Phase::Dissolved);
    assert!(network.devices[newcomer].engine.find_log_gap().is_some());
    while network.devices[newcomer].engine.find_log_gap().is_some() {
        assert!(network.devices[0].engine.has_unconfirmed_copy());
        network.run_for(STEP);
    }
    network.run_for(Duration::from_secs(3));
    assert_eq!(list_unconfirmed_devices(&network), [0; 0]);
}

#[test]
fn confirmation_of_an_earlier_leave_does_not_count_after_a_rejoin() {
    let mut network = Network::form_group(2);
    complete_leave(&mut network, 1);
    assert_eq!(list_unconfirmed_devices(&network), [0; 0]);
    let (invite, key) = (network.devices[0].engine.create_invite(network.now).unwrap(), derive_key(1).get_public_key());
    let admission =
        huddle_types::Admission::from_invite(&invite.genesis.compute_group_id(), &key, &invite.secret.unwrap());
    network.devices[1].engine.rejoin(network.now, "", admission).unwrap();
    network.wait_for_phase(1, Phase::Voting);
    network.devices[1].engine.leave(network.now).unwrap();
    network.run_without_devices(&[1], 30);
    assert_eq!(list_unconfirmed_devices(&network), [1]);
}

/// Runs device `index` for `duration_s` with one neighbor, which holds the group key and answers each message with `reply`.
fn run_with_forger(
    network: &mut Network,
    index: usize,
    duration_s: u64,
    reply: impl Fn(&GroupId, Message) -> Vec<Message>,
) {
    let engine = &mut network.devices[index].engine;
    let config = LinkConfig {
        group_key: engine.get_group_key(),
        member: (&derive_key(0).get_public_key()).into(),
        medium: Medium::Broadcast,
        max_payload_bytes: 1400,
        seed: network.now.0,
    };
    let (mut link, end) = (Link::new(config, network.now).unwrap(), network.now + Duration::from_secs(duration_s));
    while network.now < end {
        network.now += STEP;
        let now = network.now;
        engine.handle_timeout(now);
        link.handle_timeout(now);
        while let Some(transmit) = engine.poll_transmit(now) {
            link.handle_datagram(now, PeerId(index as u64), &transmit.payload);
        }
        while let Some(event) = link.poll_event() {
            let LinkEvent::Message { payload, .. } = event else { continue };
            for message in reply(&engine.get_group_id(), codec::decode(&payload).unwrap()) {
                link.send_message(now, Recipient::Neighbors, &codec::encode(&message)).unwrap();
            }
        }
        while let Some(transmit) = link.poll_transmit() {
            engine.handle_datagram(now, PeerId(OUTSIDER as u64), &transmit.payload);
        }
    }
}

/// Returns `signed` under the key of device `index`, with its signature unchanged.
fn replace_key<T>(signed: Signed<T>, index: usize) -> Box<Signed<T>> {
    Box::new(Signed { key: derive_key(index).get_public_key(), ..signed })
}

/// Answers the handover queries of device 1 for 5 s, and returns whether its copy is then confirmed. The replies have the
/// signature of `signer` and name the key of `claimed`. They have the query's salt only if `has_salt`.
fn answer_handover_queries(network: &mut Network, (signer, claimed, has_salt): (usize, usize, bool)) -> bool {
    let query_count = std::cell::Cell::new(0);
    run_with_forger(network, 1, 5, |group, message| {
        let Message::Replication(ReplicationMessage::HandoverQuery(query)) = message else { return Vec::new() };
        query_count.set(query_count.get() + 1);
        let held = Inventory { ranges: Vec::from_iter(std::iter::once(0..u64::MAX)), linked_epoch: u32::MAX };
        let salts = if has_salt { vec![query.salt] } else { vec![None, Some([0; 8])] };
        let sign_reply = |salt| Signed::sign(Confirmation { salt, held: held.clone() }, group, &derive_key(signer));
        let replies = salts.into_iter().map(|salt| replace_key(sign_reply(salt), claimed));
        replies.map(|signed| Message::Replication(ReplicationMessage::Confirmation(signed))).collect()
    });
    assert!(query_count.get() > 0, "device 1 sent no handover query");
    !network.devices[1].engine.has_unconfirmed_copy()
}

#[test]
fn only_a_fresh_signature_of_a_member_confirms_a_handover() {
    // Each case has its own group, because a leaver stops asking after 12 queries without a valid reply.
    for invalid_reply in [(OUTSIDER, 0, true), (OUTSIDER, OUTSIDER, true), (2, 2, true), (0, 0, false)] {
        let mut network = Network::form_group(3);
        complete_leave(&mut network, 2);
        network.devices[1].engine.leave(network.now).unwrap();
        let now = network.now;
        network.wait_until(1, |engine| engine.get_status(now).voter_count == 1);
        assert!(!answer_handover_queries(&mut network, invalid_reply), "invalid_reply = {invalid_reply:?}");
        assert!(answer_handover_queries(&mut network, (0, 0, true)), "invalid_reply = {invalid_reply:?}");
    }
}

#[test]
fn only_fresh_signatures_of_a_quorum_end_the_wait_for_a_restored_log() {
    let mut network = Network::form_group(2);
    network.run_for(Duration::from_secs(10));
    let backup = Disk { store: network.devices[1].disk.store.create_copy(), ..network.devices[1].disk.clone() };
    add_history(&mut network);
    network.replace_device(1, backup);
    network.wait_until(1, |engine| engine.get_balance().is_current && engine.find_log_gap().is_some());
    for (signer, has_salt) in [(OUTSIDER, true), (0, false), (0, true)] {
        run_with_forger(&mut network, 1, 200, |group, message| {
            let Message::Replication(ReplicationMessage::GapQuery(mut query)) = message else { return Vec::new() };
            query.salt[0] ^= u8::from(!has_salt);
            let signed = Signed::sign(GapReply { query, held: Vec::new() }, group, &derive_key(signer));
            vec![Message::Replication(ReplicationMessage::GapReply(replace_key(signed, 0)))]
        });
        let is_restoring = network.devices[1].engine.get_status(network.now).is_restoring_log;
        assert_eq!(is_restoring, (signer, has_salt) != (0, true), "signer = {signer}, has_salt = {has_salt}");
    }
}

#[test]
fn only_signatures_of_the_present_epoch_end_the_wait_for_the_certificate_chain() {
    let mut network = Network::form_group(3);
    complete_leave(&mut network, 0);
    network.run_for(Duration::from_secs(10));
    let disk = network.devices[1].disk.create_copy();
    let mut store = Store::open_memory(&disk.store).unwrap();
    (0..20).for_each(|epoch| store.delete_row(&Table::<u32, ()>::new("store.certificates"), &epoch));
    store.delete_row(&Table::<(), ()>::new("store.genesis_chain"), &());
    store.commit().unwrap();
    drop(store);
    network.replace_device(1, disk);
    for (signer, epoch_lag) in [(OUTSIDER, 0), (2, 1), (2, 0)] {
        let announcement_count = std::cell::Cell::new(0);
        run_with_forger(&mut network, 1, 30, |group, message| {
            let Message::ChainMissing(own) = message else { return Vec::new() };
            announcement_count.set(announcement_count.get() + 1);
            let content = ChainMissing { epoch: own.content.epoch - epoch_lag, is_waiting: false };
            vec![Message::ChainMissing(replace_key(Signed::sign(content, group, &derive_key(signer)), 2))]
        });
        let has_stopped_waiting = announcement_count.get() <= 2;
        assert_eq!(has_stopped_waiting, (signer, epoch_lag) == (2, 0), "signer = {signer}, epoch_lag = {epoch_lag}");
    }
}

#[test]
fn member_that_has_left_is_not_current_after_a_wake_beside_a_lagging_neighbor() {
    let mut network = Network::form_group(5);
    complete_leave(&mut network, 4);
    network.run_for(Duration::from_secs(10));
    network.submit_transfer(0, "missed", 1, 5);
    network.run_without_devices(&[3], 5);
    network.devices[4].engine.wake(network.now).unwrap();
    let is_current = |engine: &Engine, now| engine.get_status(now).is_current;
    for _ in 0..150 {
        network.run_with_filter(10 * STEP, |sender, receiver| (sender >= 3) == (receiver >= 3));
        assert!(!is_current(&network.devices[4].engine, network.now));
    }

    network.devices[4].engine.wake(network.now).unwrap();
    network.wait_until(4, |engine| !engine.get_balance().is_refreshing);
    assert!(is_current(&network.devices[4].engine, network.now));
    assert_eq!(network.devices[4].engine.list_members()[1].balance, 5);
}

/// Bug 3541. The fetch begins after the `Dissolve`, and before the closing certificate.
#[test]
fn member_that_has_left_fetches_until_a_dissolved_group_has_closed() {
    let mut network = Network::form_group(5);
    complete_leave(&mut network, 4);
    network.run_for(Duration::from_secs(10));
    let id: huddle_engine::SubmissionId = "close".parse().unwrap();
    network.devices[0].engine.submit(network.now, id.clone(), huddle_engine::Request::Dissolve {}).unwrap();
    network.wait_until(0, |engine| engine.get_submission(&id).unwrap().position.is_some());
    network.devices[4].engine.wake(network.now).unwrap();
    network.run_with_filter(Duration::from_secs(4), |sender, receiver| matches!((sender, receiver), (0, 4) | (4, 0)));
    network.wait_for_phase(4, Phase::Dissolved);
}

#[test]
fn member_that_has_left_shows_dissolved_only_with_the_last_entries() {
    let mut network = Network::form_group(2);
    complete_leave(&mut network, 1);
    for _ in 0..3 {
        let successors = [(); 3].map(|()| network.add_member());
        network.complete_transfers(0, successors[0], 50);
        successors[..2].iter().for_each(|&index| complete_leave(&mut network, index));
    }
    submit_dissolution(&mut network);
    network.run_for(Duration::from_secs(30));
    let expected_head = network.devices[0].engine.get_log_head();
    network.devices[1].engine.delegate_commits();
    // A client repeats its wake while each commit takes 100 ms.
    for step in 0..1000 {
        let engine = &mut network.devices[1].engine;
        if step % 10 == 0 {
            engine.handle_commit(network.now);
        }
        engine.wake(network.now).unwrap();
        if engine.get_phase() == Phase::Dissolved {
            return assert_eq!(engine.get_log_head(), expected_head);
        }
        network.run_for(STEP);
    }
    panic!("the phase is not `dissolved` after 10 s");
}

#[test]
fn returning_till_fetches_the_log_from_a_follower_of_the_highest_rank() {
    let mut network = crate::stall::open_stall();
    (1..3).for_each(|index| complete_leave(&mut network, index));
    // The first byte of a non-voter's key determines its rank as a server.
    let secret_key = (OUTSIDER..).map(derive_key).find(|key| key.get_public_key().0[0] >= 240).unwrap();
    let invite = network.devices[0].engine.create_invite(network.now).unwrap();
    network.add_device(Disk::default(), |config, store, now| {
        Engine::join(huddle_engine::Config { secret_key, ..config }, store, &invite, "", now)
    });
    network.run_for(Duration::from_secs(30));
    complete_leave(&mut network, 0);

    let invite = network.devices[3].engine.create_invite(network.now).unwrap();
    let others = network.devices.split_off(1);
    network.devices.clear();
    network.add_device(Disk::default(), |config, store, now| Engine::join(config, store, &invite, "", now));
    network.devices.extend(others);
    network.run_for(Duration::from_secs(60));
    assert_eq!(network.devices[3].engine.get_phase(), Phase::Following);
    assert_eq!(network.devices[0].engine.find_log_gap(), None);
}

#[test]
fn last_member_keeps_its_copy_while_a_leaver_still_votes_with_it() {
    let mut network = Network::form_group(2);
    network.devices[0].engine.leave(network.now).unwrap();
    network.wait_until(1, |engine| engine.list_members()[0].state == huddle_engine::MemberState::Left);
    network.devices[1].engine.leave(network.now).unwrap();
    network.run_without_devices(&[0], 30);
    assert_eq!(network.devices[1].engine.get_status(network.now).voter_count, 2);
    assert!(network.devices[1].engine.has_unconfirmed_copy());
    network.run_for(Duration::from_secs(70));
    assert_eq!(list_unconfirmed_devices(&network), [0; 0]);
}

#[test]
fn leaver_is_needed_if_the_group_may_have_admitted_it_out_of_range() {
    let (key, mut admission_count) = (derive_key(1).get_public_key(), 0);
    for delay_ms in (0..1000).step_by(10) {
        let mut network = Network::form_group(1);
        network.start_member();
        network.run_for(Duration::from_millis(delay_ms));
        network.run_with_filter(Duration::from_secs(1), |_, receiver| receiver != 1);
        network.devices[1].engine.leave(network.now).unwrap();
        network.run_without_devices(&[1], 5);
        let [host, leaver] = [0, 1].map(|index| network.devices[index].engine.get_status(network.now));
        if host.voters.contains(&key) && !leaver.voters.contains(&key) {
            admission_count += 1;
            assert!(network.devices[1].engine.is_needed_leaver(network.now), "delay_ms = {delay_ms}");
            assert!(!network.devices[1].engine.is_needed_leaver(network.now + Duration::from_secs(25 * 3600)));
        }
    }
    assert!(admission_count > 0);
}

#[test]
fn member_of_a_dissolved_group_keeps_its_copy_once_its_keeper_replies_without_it() {
    let mut network = Network::form_group(2);
    submit_dissolution(&mut network);
    network.run_for(Duration::from_secs(10));
    assert_eq!(list_unconfirmed_devices(&network), [0; 0]);
    network.devices[1].engine.request_confirmations(network.now);
    run_with_forger(&mut network, 1, 5, |group, _| {
        let signed = Signed::sign(Confirmation { salt: None, held: Inventory::default() }, group, &derive_key(0));
        vec![Message::Replication(ReplicationMessage::Confirmation(Box::new(signed)))]
    });
    assert_eq!(list_unconfirmed_devices(&network), [1]);
    network.run_for(Duration::from_secs(5));
    assert_eq!(list_unconfirmed_devices(&network), [0; 0]);
}

#[test]
fn confirmations_stay_valid_if_no_member_replies_to_a_recheck() {
    let mut network = Network::form_group(2);
    complete_leave(&mut network, 1);
    network.devices[1].engine.request_confirmations(network.now);
    assert!(network.devices[1].engine.awaits_confirmations());
    network.run_without_devices(&[1], 4);
    let engine = &network.devices[1].engine;
    assert!(!engine.has_unconfirmed_copy() && !engine.awaits_confirmations() && !engine.is_radio_on());
}
