use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use huddle_catchup::wire::{Answer, Dictionary, Digest, Piece, Query, Request, Responders, Slot, Subject, SyncState};
use huddle_catchup::{Message, Output};
use huddle_ledger::testing::{TestGroup, derive_key};
use huddle_link::Recipient;
use huddle_store::testing::{create_group, pay_accounts, replace_voters};
use huddle_store::{Direction, SliceQuery, Store};
use huddle_types::{AccountId, Hash, codec};

use crate::honest::{RETURNER, create_absence};
use crate::network::Network;

/// Returns a history with the true genesis that is longer than the true one, and that only three keys have signed.
fn create_forged_group() -> TestGroup {
    let mut group = create_group(3);
    group.block_interval_ms = 5000;
    pay_accounts(&mut group, 0, [1, 2].repeat(5000));
    for _ in 0..30 {
        group.resume_account(AccountId(1));
        group.run_until_idle();
    }
    group
}

/// Returns the pieces of the certified checkpoint of `store`: its state, its anchors and its signatures.
fn list_checkpoint_pieces(store: &Store) -> Vec<Piece> {
    let certified = store.get_certified_state().unwrap();
    let (checkpoint, digest) = (&certified.certificate.checkpoint, Digest::compute(&certified.certificate.checkpoint));
    vec![
        Piece::State(Dictionary::default().compress_state(checkpoint, &certified.state.snapshot)),
        Piece::Anchors(digest, certified.state.anchors.clone()),
        Piece::Signatures(digest, certified.certificate.signatures.clone()),
    ]
}

fn list_pieces_with_wrong_anchors(store: &Store) -> Vec<Piece> {
    let mut pieces = list_checkpoint_pieces(store);
    pieces[1] = Piece::Anchors(Digest::compute(&store.get_certified_state().unwrap().certificate.checkpoint), vec![1]);
    pieces
}

fn has_wrong_anchors(network: &Network) -> bool {
    network.get_store(RETURNER).get_certified_state().unwrap().state.anchors == [1]
}

/// Makes node `index` serve its checkpoint honestly, and answer each query with the result of `forge_answer`.
fn forge_answers(network: &mut Network, index: usize, forge_answer: fn(&Store, &Query) -> Option<Answer>) {
    network.nodes[index].forger = Some(Box::new(move |store, subject| match subject {
        Subject::Sync(_) => list_checkpoint_pieces(store),
        Subject::Query(query) => {
            Vec::from_iter(forge_answer(store, query).map(|answer| Piece::Answer(Digest::compute(query), answer)))
        }
    }));
}

/// Lets only the nodes `first` answer for 3 s, so that the client certainly receives their data.
fn start_with_servers(network: &mut Network, client: usize, first: &[usize]) {
    let others: Vec<_> =
        (0..network.nodes.len()).filter(|index| network.nodes[*index].is_online && !first.contains(index)).collect();
    network.run_for(0.1);
    others.iter().for_each(|&index| network.nodes[index].is_online = false);
    network.start_catch_up(&[client]);
    network.run_for(3.0);
    others.iter().for_each(|&index| network.nodes[index].is_online = true);
}

#[test]
fn checkpoint_signed_only_by_its_own_roster_is_refused() {
    for seed in 0..8 {
        let mut network = create_absence(13, seed);
        let client = if seed % 2 == 0 { RETURNER } else { network.add_newcomer(AccountId(100)) };
        (0..3).for_each(|index| network.disconnect_node(index));
        let forgers = network.add_group(create_forged_group());
        assert!(network.groups[1].ledger.roster().epoch > network.groups[0].ledger.roster().epoch);
        for &index in &forgers {
            network.nodes[index].forger = Some(Box::new(|store, _| list_checkpoint_pieces(store)));
        }
        start_with_servers(&mut network, client, &forgers);
        assert!(forgers.iter().any(|&index| network.nodes[index].link.get_statistics().sent_urgent_bytes > 0));
        assert!(network.nodes[client].results.is_empty());
        network.run_until(5, |network| network.nodes[client].is_following);
        assert!(network.nodes[client].catch_up.get_statistics().rejected_count > 0);
        network.wait_for_backfill(client, 60);
    }
}

#[test]
fn omitted_own_records_are_fetched_from_other_peers() {
    for seed in 0..4 {
        let mut network = create_absence(13, seed);
        // Backfill would supply the omitted records too.
        network.hide_pages(RETURNER, 0..u64::MAX);
        for index in [4, 5, 6, 7] {
            forge_answers(&mut network, index, |store, query| match query.clone() {
                Query::History(_, range) => {
                    store.read_history_page(AccountId(999), range).unwrap().map(Answer::History)
                }
                Query::Slice(SliceQuery { range, filter: Some((_, count)) }) => {
                    let query = SliceQuery { range, filter: Some((AccountId(999), count)) };
                    store.read_slice(&query).unwrap().map(Answer::Slice)
                }
                _ => None,
            });
        }
        start_with_servers(&mut network, RETURNER, &[4, 5, 6, 7]);
        assert_eq!(network.get_store(RETURNER).get_missing_history_count(), Some(60));
        network.wait_for_history(RETURNER, 6);
    }
}

#[test]
fn missing_and_mismatched_answers_only_cost_time() {
    let mut network = create_absence(13, 0);
    forge_answers(&mut network, 4, |_, _| None);
    forge_answers(&mut network, 5, |_, _| Some(Answer::EpochRuns(Vec::new())));
    start_with_servers(&mut network, RETURNER, &[4, 5]);
    assert!(network.nodes[RETURNER].catch_up.get_statistics().rejected_count >= 2);
    network.wait_for_history(RETURNER, 6);
    network.wait_for_backfill(RETURNER, 60);
}

#[test]
fn server_that_alters_the_snapshot_or_withholds_signatures_only_costs_time() {
    let mut network = create_absence(13, 0);
    network.nodes[4].forger = Some(Box::new(|store, _| {
        let checkpoint = &store.get_certified_state().unwrap().certificate.checkpoint;
        let state = Piece::State(Dictionary::default().compress_state(checkpoint, &[1, 2, 3]));
        [&[state], &list_checkpoint_pieces(store)[1..]].concat()
    }));
    network.nodes[5].forger = Some(Box::new(|store, _| list_checkpoint_pieces(store)[..2].to_vec()));
    start_with_servers(&mut network, RETURNER, &[4]);
    network.nodes[4].is_online = false;
    network.nodes[RETURNER].catch_up.stop();
    start_with_servers(&mut network, RETURNER, &[5, RETURNER]);
    assert!(network.nodes[RETURNER].catch_up.get_statistics().rejected_count > 0);
    assert!(network.nodes[RETURNER].results.is_empty());
    network.wait_for_history(RETURNER, 8);
}

#[test]
fn conflicting_certificate_of_the_trusted_roster_is_reported() {
    let mut group = create_group(4);
    let mut other_group = group.clone();
    pay_accounts(&mut group, 0, [1; 100]);
    group.certify_checkpoint();
    replace_voters(&mut other_group, 1..2);
    (0..200).for_each(|_| drop(other_group.run_block()));
    let mut network = Network::new(group, 0);
    (0..4).for_each(|index| network.disconnect_node(index));
    network.add_group(other_group);
    network.start_catch_up(&[1]);
    network.run_until(5, |network| !network.nodes[1].results.is_empty());
    let Output::Conflict(conflict) = &network.nodes[1].results[0] else { panic!("expected a conflict") };
    assert!(conflict.verify(&huddle_types::DirectVerifier));
}

#[test]
fn flooding_peer_gets_bounded_service_and_does_not_block_others() {
    let mut network = create_absence(8, 0);
    let flooder = network.add_newcomer(AccountId(100));
    network.nodes[flooder].is_online = true;
    network.start_catch_up(&[RETURNER]);
    let responders = Responders { count: u8::MAX, ..Responders::default() };
    for start in 0..400 {
        let query = Query::Slice(SliceQuery { range: start..6000, filter: Some((AccountId(1), u64::MAX)) });
        for (slot, subject) in
            [(Slot::Sync, Subject::Sync(SyncState::default())), (Slot::History, Subject::Query(query))]
        {
            let message = Message::Request(Box::new(Request::new(slot, responders, Some(subject))));
            let now = network.now;
            network.nodes[flooder]
                .link
                .send_unscheduled_message(now, Recipient::Neighbors, &codec::encode(&message))
                .unwrap();
        }
        network.run_for(0.025);
    }
    network.wait_for_history(RETURNER, 0);
    let sent_bytes = network.nodes.iter().map(|node| node.link.get_statistics().sent_urgent_bytes);
    assert!(sent_bytes.max() < Some(600_000));
}

#[test]
fn altered_own_records_fail_the_hash_chain_and_are_fetched_with_proofs() {
    let mut network = create_absence(13, 0);
    let gap_start = network.get_store(RETURNER).get_log_length();
    network.hide_pages(RETURNER, 0..u64::MAX);
    forge_answers(&mut network, 4, |store, query| {
        let Query::History(account, range) = query.clone() else { return None };
        let mut page = store.read_history_page(account, range).unwrap()?;
        page.records[7].1.elapsed_s += 1;
        Some(Answer::History(page))
    });
    start_with_servers(&mut network, RETURNER, &[4]);
    network.wait_for_history(RETURNER, 6);
    let store = network.get_store(RETURNER);
    let (position, _) = store.read_history(gap_start, Direction::Ascending, 8).unwrap().pop().unwrap();
    assert!(!store.get_log_gaps().is_empty() && store.find_proof_query(position).unwrap().is_none());
}

#[test]
fn overheard_signatures_replace_the_fetch_only_if_all_are_valid() {
    for forged_count in [0, 1] {
        let mut network = create_absence(30, 0);
        network.nodes[4].forger = Some(Box::new(|store, _| list_checkpoint_pieces(store)[..2].to_vec()));
        let group = *network.groups[0].ledger.group();
        network.nodes[RETURNER].find_overheard_signatures = Box::new(move |checkpoint| {
            let digests =
                std::iter::repeat_n(Hash::ZERO, forged_count).chain(std::iter::repeat(checkpoint.compute_hash(&group)));
            let voters = checkpoint.roster.voters.iter().zip(digests);
            (0..).zip(voters.map(|(voter, digest)| derive_key(voter.account).sign(&digest))).collect()
        });
        start_with_servers(&mut network, RETURNER, &[4]);
        assert_eq!(network.nodes[RETURNER].is_following, forged_count == 0);
    }
}

#[test]
fn second_sync_avoids_the_source_of_anchors_that_no_block_followed() {
    for seed in 0..4 {
        let mut network = create_absence(13, seed);
        network.nodes[12].forger = Some(Box::new(|store, _| list_pieces_with_wrong_anchors(store)));
        network.nodes[RETURNER].follows_after_restore = false;
        start_with_servers(&mut network, RETURNER, &[12]);
        assert!(has_wrong_anchors(&network));
        network.nodes[RETURNER].catch_up.stop();
        network.groups[0].certify_checkpoint();
        network.nodes[RETURNER].follows_after_restore = true;
        network.start_catch_up(&[RETURNER]);
        network.run_until(5, |network| network.nodes[RETURNER].is_following);
        assert!(!has_wrong_anchors(&network), "seed {seed}");
    }
}

#[test]
fn offers_and_wrong_symbols_under_the_servers_address_cannot_stop_a_sync() {
    for seed in 0..4 {
        let mut network = create_absence(8, seed);
        (0..40).for_each(|_| _ = network.groups[0].join_by_invite());
        network.groups[0].certify_checkpoint();
        network.nodes[7].forger = Some(Box::new(|_, _| Vec::new()));
        network.nodes[RETURNER].spoils_symbols = true;
        network.start_catch_up(&[RETURNER]);
        network.run_until(30, |network| network.nodes[RETURNER].is_following);
        assert!(network.nodes[RETURNER].catch_up.get_statistics().strict_request_count > 0);
    }
}

#[test]
fn forged_streams_do_not_displace_an_honest_server() {
    for seed in 0..8 {
        let mut network = create_absence(13, seed);
        for index in network.add_group(create_forged_group()) {
            network.nodes[index].forger = Some(Box::new(|store, subject| {
                if matches!(subject, Subject::Sync(_)) { list_checkpoint_pieces(store) } else { Vec::new() }
            }));
        }
        network.start_catch_up(&[RETURNER]);
        network.run_until(3, |network| network.nodes[RETURNER].is_following);
        assert_eq!(network.nodes[RETURNER].catch_up.get_statistics().strict_request_count, 0);
    }
}

#[test]
fn a_member_leaves_forgers_that_send_each_new_checkpoint_with_wrong_anchors() {
    for seed in 0..8 {
        let mut network = create_absence(13, seed);
        network.disconnect_node(0);
        for index in [10, 11, 12] {
            network.nodes[index].forger = Some(Box::new(|store, _| list_pieces_with_wrong_anchors(store)));
        }
        network.nodes[RETURNER].follows_after_restore = false;
        network.nodes[RETURNER].alter_context = |context| context.is_stalled = true;
        network.start_catch_up(&[RETURNER]);
        network.run_until(10, |network| network.nodes[RETURNER].catch_up.get_statistics().restored_count > 0);
        assert!(has_wrong_anchors(&network));
        let has_recovered = (0..400).any(|_| {
            network.groups[0].certify_checkpoint();
            network.run_for(0.5);
            !has_wrong_anchors(&network)
        });
        assert!(has_recovered, "seed {seed}");
    }
}

#[test]
fn an_inflated_round_trip_does_not_prolong_an_attempt_among_forgers() {
    for seed in 0..8 {
        let mut network = create_absence(13, seed);
        network.disconnect_node(0);
        for index in [11, 12] {
            let answer_count = Cell::new(0_u64);
            network.nodes[index].forger = Some(Box::new(move |_, _| {
                answer_count.set(answer_count.get() + 1);
                let create_piece =
                    |part: u8| Piece::Anchors(Digest::compute(&(index, answer_count.get(), part)), vec![]);
                (0..4).map(create_piece).collect()
            }));
        }
        network.nodes[RETURNER].alter_context = |context| context.round_trip = Duration::from_secs(3);
        start_with_servers(&mut network, RETURNER, &[11, 12]);
        network.run_until(200, |network| network.nodes[RETURNER].is_following);
    }
}

#[test]
fn an_awaited_log_is_urgent_only_among_forgers() {
    for (is_restoring_log, has_forger) in [(true, true), (true, false), (false, true)] {
        let mut network = create_absence(8, 0);
        if has_forger {
            forge_answers(&mut network, 7, |_, _| Some(Answer::GenesisChain(Vec::new())));
        }
        if is_restoring_log {
            network.nodes[RETURNER].alter_context = |context| context.is_restoring_log = true;
        }
        network.start_catch_up(&[RETURNER]);
        network.wait_for_history(RETURNER, 30);
        let gaps = network.get_store(RETURNER).get_log_gaps().to_vec();
        network.run_until(60, |network| network.get_store(RETURNER).get_log_gaps() != gaps);
        let count_urgent_bytes = |network: &Network| -> u64 {
            network.nodes[..7].iter().map(|node| node.link.get_statistics().sent_urgent_bytes).sum()
        };
        let previous_bytes = count_urgent_bytes(&network);
        network.wait_for_backfill(RETURNER, 120);
        assert_eq!(count_urgent_bytes(&network) > previous_bytes, is_restoring_log && has_forger);
    }
}

/// The scripted server stands for an honest one that also serves a member that returned earlier.
#[test]
#[should_panic(expected = "bug 3402")]
fn state_that_arrived_before_an_earlier_checkpoint_is_received_again() {
    let mut network = create_absence(7, 1);
    network.run_for(1.0);
    let earlier_pieces = list_checkpoint_pieces(network.get_store(0));
    pay_accounts(&mut network.groups[0], 0, [1]);
    let later_height = network.groups[0].certify_checkpoint().checkpoint.height;
    network.run_for(1.0);
    let later_pieces = list_checkpoint_pieces(network.get_store(0));
    let answer = Rc::new(RefCell::new([&later_pieces[..1], &earlier_pieces].concat()));
    let forged_answer = answer.clone();
    network.nodes[0].forger = Some(Box::new(move |_, _| forged_answer.borrow().clone()));
    network.nodes[1..].iter_mut().for_each(|node| node.is_online = false);
    network.nodes[RETURNER].follows_after_restore = false;
    network.start_catch_up(&[RETURNER]);
    network.run_until(5, |network| !network.nodes[RETURNER].results.is_empty());
    assert!(network.nodes[RETURNER].replica.ledger.height() < later_height);

    answer.replace(later_pieces);
    network.run_until(30, |network| network.nodes[RETURNER].replica.ledger.height() == later_height);
    let strict_request_count = network.nodes[RETURNER].catch_up.get_statistics().strict_request_count;
    assert_eq!(strict_request_count, 0, "bug 3402: the later state arrived only after an attempt had failed");
}
