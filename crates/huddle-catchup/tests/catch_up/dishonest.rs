use huddle_catchup::wire::{Answer, CheckpointOffer, Dictionary, Digest, Query, ReplyBody, Request, Responders};
use huddle_catchup::{Message, Output};
use huddle_ledger::testing::{TestGroup, derive_key};
use huddle_link::Recipient;
use huddle_store::testing::{create_group, pay_accounts, replace_voters};
use huddle_store::{Direction, SliceQuery};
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

/// Makes a node answer every request and query, selected or not.
fn select_all(message: &mut Message) {
    match message {
        Message::Request(request) => request.responder_count = Responders::MAX_COUNT,
        Message::Query(responders, _) => responders.count = Responders::MAX_COUNT,
        _ => {}
    }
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
        start_with_servers(&mut network, client, &forgers);
        assert!(forgers.iter().any(|&index| network.nodes[index].link.get_statistics().sent_urgent_bytes > 0));
        assert!(network.nodes[client].results.is_empty());
        network.run_until(5, |network| network.nodes[client].is_following);
        network.wait_for_backfill(client, 60);
        assert!(network.nodes[client].catch_up.get_statistics().rejected_count > 0);
    }
}

#[test]
fn omitted_own_records_are_fetched_from_other_peers() {
    for seed in 0..4 {
        let mut network = create_absence(13, seed);
        // Backfill would supply the omitted records too.
        network.nodes[RETURNER].alter_message = Box::new(|message| {
            if let Message::Query(_, Query::Page(query)) = message {
                query.range = 0..0;
            }
        });
        for index in [4, 5, 6, 7] {
            let mut original_digest = None;
            network.nodes[index].alter_message = Box::new(move |message| {
                select_all(message);
                match message {
                    Message::Query(_, query) => {
                        original_digest = Some(Digest::compute(query));
                        if let Query::Slice(SliceQuery { filter: Some((account, _)), .. })
                        | Query::History(account, _) = query
                        {
                            *account = AccountId(999);
                        }
                    }
                    Message::Reply(digest, _) => *digest = original_digest.unwrap_or(*digest),
                    _ => {}
                }
            });
        }
        start_with_servers(&mut network, RETURNER, &[4, 5, 6, 7]);
        assert_eq!(network.get_store(RETURNER).get_missing_history_count(), Some(60));
        network.wait_for_history(RETURNER, 6);
    }
}

#[test]
fn malformed_and_mismatched_answers_are_rejected() {
    let mut network = create_absence(13, 0);
    network.nodes[4].alter_message = Box::new(|message| match message {
        Message::Reply(_, body) => *body = ReplyBody::Inline(vec![0xff; 9]),
        _ => select_all(message),
    });
    network.nodes[5].alter_message = Box::new(|message| match message {
        Message::Reply(_, body) => *body = ReplyBody::Inline(Answer::EpochRuns(Vec::new()).to_bytes()),
        _ => select_all(message),
    });
    start_with_servers(&mut network, RETURNER, &[4, 5]);
    assert!(network.nodes[RETURNER].catch_up.get_statistics().rejected_count >= 2);
    network.wait_for_history(RETURNER, 6);
    network.wait_for_backfill(RETURNER, 60);
}

#[test]
fn server_that_swaps_blobs_or_withholds_signatures_only_costs_time() {
    let mut network = create_absence(13, 0);
    network.nodes[4].alter_message = Box::new(|message| match message {
        Message::Offer(offer) => {
            let swap_blobs =
                |each: CheckpointOffer| Some(CheckpointOffer { state: each.signatures?, signatures: None, ..each });
            offer.checkpoints = offer.checkpoints.map(|each| each.and_then(swap_blobs));
        }
        _ => select_all(message),
    });
    network.nodes[5].alter_message = Box::new(|message| match message {
        Message::Offer(offer) => offer.checkpoints.iter_mut().flatten().for_each(|each| each.signatures = None),
        _ => select_all(message),
    });
    start_with_servers(&mut network, RETURNER, &[4]);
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
    let responders = Responders { offset: u16::MAX, count: u8::MAX };
    for start in 0..400 {
        let request = Message::Request(Request {
            responder_count: u8::MAX,
            dictionary: Dictionary::default().compute_id(),
            progress: None,
            min_epoch: u32::MAX,
            buffered_ms: u32::MAX,
        });
        let query = Query::Slice(SliceQuery { range: start..6000, filter: Some((AccountId(1), u64::MAX)) });
        for message in [request, Message::Query(responders, query)] {
            let now = network.now;
            network.nodes[flooder]
                .link
                .send_unscheduled_message(now, Recipient::Neighbors, &codec::encode(&message))
                .unwrap();
        }
        network.run_for(0.025);
    }
    network.wait_for_history(RETURNER, 0);
    assert!(network.nodes[0].catch_up.get_statistics().rate_limited_count > 500);
    assert!(network.nodes[0].link.get_statistics().sent_count < 120);
}

#[test]
fn altered_own_records_fail_the_hash_chain_and_are_fetched_with_proofs() {
    let mut network = create_absence(13, 0);
    let gap_start = network.get_store(RETURNER).get_log_length();
    network.run_for(0.1);
    let range = gap_start..network.get_store(4).get_log_length();
    let mut page = network.get_store(4).read_history_page(AccountId(RETURNER as u32), range).unwrap().unwrap();
    page.records[7].1.elapsed_s += 1;
    let mut digest = None;
    network.nodes[RETURNER].alter_message = Box::new(move |message| match message {
        Message::Query(_, query @ Query::History(..)) => digest = Some(Digest::compute(query)),
        Message::Reply(replied, body) if Some(*replied) == digest => {
            *body = ReplyBody::Inline(Answer::History(page.clone()).to_bytes());
        }
        _ => {}
    });
    network.start_catch_up(&[RETURNER]);
    network.wait_for_history(RETURNER, 6);
    let store = network.get_store(RETURNER);
    let (position, _) = store.read_history(gap_start, Direction::Ascending, 8).unwrap().pop().unwrap();
    assert!(!store.get_log_gaps().is_empty() && store.find_proof_query(position).unwrap().is_none());
}

#[test]
fn overheard_signatures_replace_the_fetch_only_if_all_are_valid() {
    for forged_count in [0, 1] {
        let mut network = create_absence(30, 0);
        network.hide_signature_blobs(RETURNER);
        let group = *network.groups[0].ledger.group();
        network.nodes[RETURNER].find_overheard_signatures = Box::new(move |checkpoint| {
            let digests =
                std::iter::repeat_n(Hash::ZERO, forged_count).chain(std::iter::repeat(checkpoint.compute_hash(&group)));
            let voters = checkpoint.roster.voters.iter().zip(digests);
            (0..).zip(voters.map(|(voter, digest)| derive_key(voter.account).sign(&digest))).collect()
        });
        network.start_catch_up(&[RETURNER]);
        network.run_for(3.0);
        assert_eq!(network.nodes[RETURNER].is_following, forged_count == 0);
    }
}

#[test]
fn second_catch_up_avoids_the_sources_of_the_first() {
    let measure_sent_bytes = |network: &Network, earlier: &[u64]| -> Vec<u64> {
        let sent = network.nodes.iter().map(|node| node.link.get_statistics().sent_urgent_bytes);
        sent.zip(earlier.iter().chain(std::iter::repeat(&0))).map(|(now, earlier)| now - earlier).collect()
    };
    for seed in 0..4 {
        let mut network = create_absence(13, seed);
        // Only node 12 offers a checkpoint that looks fresh at once.
        (0..12).filter(|&index| index != RETURNER).for_each(|index| {
            network.nodes[index].alter_message = Box::new(|message| {
                if let Message::Offer(offer) = message {
                    offer.checkpoints.iter_mut().flatten().for_each(|each| each.required_buffer_ms += 300);
                }
            });
        });
        network.nodes[12].alter_message = Box::new(select_all);
        start_with_servers(&mut network, RETURNER, &[12]);
        network.wait_for_history(RETURNER, 6);
        network.disconnect_node(RETURNER);
        (0..40).for_each(|_| drop(network.groups[0].run_block()));
        let earlier = measure_sent_bytes(&network, &[]);
        network.start_catch_up(&[RETURNER]);
        network.run_until(5, |network| network.nodes[RETURNER].is_following);
        assert!(earlier[12] > 0 && measure_sent_bytes(&network, &earlier)[12] < 1000, "seed {seed}");
    }
}
