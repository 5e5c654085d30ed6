use huddle_catchup::Output;
use huddle_catchup::wire::Segment;
use huddle_ledger::testing::{Input, derive_key};
use huddle_store::Direction;
use huddle_store::testing::{create_group, generate_events, pay_accounts, replace_voters};
use huddle_types::{AccountId, Event, EventBody, Item, Operation};

use crate::network::Network;

/// The node and the account that is absent.
pub const RETURNER: usize = 3;

/// Returns a network in which [`RETURNER`] missed 6,000 transfers, 60 of them to itself, and two epochs.
pub fn create_absence(voter_count: usize, seed: u64) -> Network {
    let mut network = Network::new(create_group(voter_count), seed);
    network.disconnect_node(RETURNER);
    pay_accounts(&mut network.groups[0], 0, (0..6000).map(|index| if index % 100 == 7 { RETURNER as u32 } else { 1 }));
    replace_voters(&mut network.groups[0], 1..2);
    network
}

#[test]
fn returner_fetches_a_checkpoint_then_its_records_then_the_log_and_becomes_idle() {
    for seed in 0..8 {
        let mut network = create_absence(8, seed);
        (0..20).for_each(|_| drop(network.groups[0].run_block()));
        network.start_catch_up(&[RETURNER]);
        network.wait_for_history(RETURNER, 4);
        let store = network.get_store(RETURNER);
        assert_eq!(network.nodes[RETURNER].catch_up.get_statistics().restored_count, 1);
        assert_eq!(store.get_log_gaps().len(), 1);
        network.wait_for_backfill(RETURNER, 30);
        network.run_until(1, |network| network.nodes.iter().all(|node| node.catch_up.poll_timeout().is_none()));
        assert_eq!(network.nodes[RETURNER].catch_up.get_statistics().rejected_count, 0);
    }
}

#[test]
fn member_that_is_close_gets_the_journal_and_causes_no_checkpoint() {
    for seed in 0..8 {
        let mut network = Network::new(create_group(5), seed);
        network.disconnect_node(RETURNER);
        // A member that waits for no block ends its sync at an offer of its own height, which may overtake the symbols.
        network.nodes[RETURNER].alter_context = |context| context.is_stalled = true;
        pay_accounts(&mut network.groups[0], 0, [1, 2]);
        let Some(Input::Event(expected)) = network.groups[0].inputs.last().cloned() else {
            panic!("expected an event")
        };
        let snapshot_count = network.groups[0].snapshots.len();
        network.start_catch_up(&[RETURNER]);
        network.run_until(2, |network| !network.nodes[RETURNER].synced_events.is_empty());
        assert_eq!(network.nodes[RETURNER].synced_events[0].hash(), expected.hash());
        assert_eq!(network.groups[0].snapshots.len(), snapshot_count);
    }
}

#[test]
fn member_that_is_close_and_not_stalled_ends_its_sync_and_causes_no_checkpoint() {
    for seed in 0..8 {
        let mut network = Network::new(create_group(5), seed);
        network.disconnect_node(RETURNER);
        pay_accounts(&mut network.groups[0], 0, [1, 2]);
        let snapshot_count = network.groups[0].snapshots.len();
        network.start_catch_up(&[RETURNER]);
        network.run_until(2, |network| matches!(network.nodes[RETURNER].results[..], [Output::Close { .. }]));
        assert_eq!(network.groups[0].snapshots.len(), snapshot_count, "seed {seed}");
    }
}

#[test]
fn members_that_are_level_learn_so_and_fall_silent() {
    let mut network = Network::new(create_group(5), 0);
    network.start_catch_up(&[0, 1, 2, 3, 4]);
    network.run_until(2, |network| network.nodes.iter().all(|node| node.catch_up.poll_timeout().is_none()));
    assert!(network.nodes.iter().all(|node| matches!(node.results[..], [Output::Close { .. }])));
    assert!(network.nodes.iter().all(|node| node.link.get_statistics().sent_urgent_bytes == 0));
}

#[test]
fn stalled_group_probes_at_a_rate_that_does_not_grow_with_its_size() {
    for voter_count in [5, 30] {
        let mut network = Network::new(create_group(voter_count), 0);
        network.is_stalled = true;
        network.run_for(20.0);
        let request_count: u64 = network.nodes.iter().map(|node| node.catch_up.get_statistics().request_count).sum();
        assert!((20..160).contains(&request_count), "{voter_count} voters sent {request_count} requests");
    }
}

#[test]
fn member_out_of_range_backs_off_and_never_gives_up() {
    let mut network = create_absence(8, 0);
    network.run_for(0.1);
    network.nodes.iter_mut().for_each(|node| node.is_online = false);
    network.start_catch_up(&[RETURNER]);
    network.run_for(600.0);
    assert!(network.nodes[RETURNER].link.get_statistics().sent_count < 60);
    network.nodes.iter_mut().for_each(|node| node.is_online = true);
    network.wait_for_history(RETURNER, 20);
}

#[test]
fn newcomer_at_a_group_of_one_needs_one_request_and_a_few_kilobytes() {
    let mut single_request_count = 0;
    for seed in 0..10 {
        let mut group = create_group(1);
        (0..3).for_each(|_| _ = group.join_by_invite());
        group.certify_checkpoint();
        let mut network = Network::new(group, seed);
        let newcomer = network.add_newcomer(AccountId(100));
        network.start_catch_up(&[newcomer]);
        network.run_until(3, |network| network.nodes[newcomer].is_following);
        assert!(network.nodes[0].link.get_statistics().sent_bytes < 6000);
        single_request_count += u32::from(network.nodes[newcomer].catch_up.get_statistics().request_count == 1);
    }
    // A fifth of the requests are lost.
    assert!(single_request_count >= 6, "{single_request_count}");
}

#[test]
fn segment_is_canonical_and_keeps_the_sides_of_a_fork_apart() {
    let group = *create_group(1).ledger.group();
    let mut events = Vec::from_iter(generate_events(group, 20).take(100));
    let sign_event = |body| Event::sign(&group, body, &derive_key(AccountId(0)));
    let side = sign_event(EventBody { coin: false, ..events[60].body().clone() });
    let mut child = events[80].body().clone();
    child.parents[0] = side.to_ref();
    events.extend([side, sign_event(child)]);
    let (earlier, later) = events.split_at(40);
    let segment = Segment::encode(0, later.iter().collect(), |_| true);
    assert_eq!(segment, Segment::encode(0, later.iter().rev().collect(), |_| true));
    assert_eq!(segment.decode(&group, |_| None), None);
    let decoded = segment.decode(&group, |id| earlier.iter().find(|event| event.id() == id).map(Event::hash)).unwrap();
    assert!(decoded.len() == later.len() && later.iter().all(|event| decoded.contains(event)));
    assert_eq!(Segment::encode(0, later.iter().collect(), |_| false).decode(&group, |_| None), Some(decoded));
}

#[test]
fn simultaneous_newcomers_share_one_transfer() {
    let measure_sent_bytes = |newcomer_count: u32| {
        let mut network = Network::new(create_group(20), 0);
        let newcomers: Vec<_> = (0..newcomer_count).map(|index| network.add_newcomer(AccountId(100 + index))).collect();
        network.start_catch_up(&newcomers);
        network.run_until(3, |network| network.nodes.iter().all(|node| node.is_following));
        network.nodes.iter().map(|node| node.link.get_statistics().sent_urgent_bytes).sum::<u64>()
    };
    let (single_bytes, shared_bytes) = (measure_sent_bytes(1), measure_sent_bytes(79));
    assert!(shared_bytes < 10 * single_bytes, "79 newcomers cost {shared_bytes} bytes, and one costs {single_bytes}");
}

#[test]
fn returner_and_holder_of_an_old_invite_step_through_a_whole_turnover() {
    for seed in 0..4 {
        let mut network = Network::new(create_group(7), seed);
        replace_voters(&mut network.groups[0], 0..1);
        network.disconnect_node(RETURNER);
        let newcomer = network.add_newcomer(AccountId(100));
        replace_voters(&mut network.groups[0], 1..20);
        network.start_catch_up(&[RETURNER, newcomer]);
        network.wait_for_history(RETURNER, 15);
        network.run_until(10, |network| network.nodes[newcomer].is_following);
        network.wait_for_backfill(newcomer, 60);
    }
}

/// Bug 1301.
#[test]
fn later_newcomer_gets_no_chain_from_genesis_that_was_pinned_for_an_earlier_roster() {
    let mut network = Network::new(create_group(7), 0);
    for (account, replaced_voters) in [(100, 0..7), (101, 7..14)] {
        replace_voters(&mut network.groups[0], replaced_voters);
        network.groups[0].certify_checkpoint();
        let newcomer = network.add_newcomer(AccountId(account));
        network.start_catch_up(&[newcomer]);
        network.run_until(15, |network| {
            network.nodes[newcomer].is_following && !network.get_store(newcomer).lacks_genesis_chain()
        });
        assert_eq!(network.nodes[newcomer].catch_up.get_statistics().rejected_count, 0, "account {account}");
    }
}

#[test]
fn newcomer_gets_a_checkpoint_of_its_pinned_epoch_although_the_previous_one_is_fresh() {
    let mut network = Network::new(create_group(4), 0);
    network.groups[0].resume_account(AccountId(1));
    network.run_for(3.0);
    assert!(network.groups[0].certificates.last().unwrap().checkpoint.ends_epoch());
    let newcomer = network.add_newcomer(AccountId(100));
    network.start_catch_up(&[newcomer]);
    network.run_until(4, |network| network.nodes[newcomer].is_following);
}

#[test]
fn stalled_group_serves_its_old_checkpoint() {
    let mut network = create_absence(8, 0);
    (0..20).for_each(|_| drop(network.groups[0].run_block()));
    network.is_stalled = true;
    network.start_catch_up(&[RETURNER]);
    network.wait_for_history(RETURNER, 6);
}

#[test]
fn dissolved_group_serves_its_closing_checkpoint() {
    let mut network = create_absence(5, 0);
    network.groups[0].submit_operation(AccountId(0), Operation::Dissolve).unwrap();
    network.run_for(60.0);
    network.start_catch_up(&[RETURNER]);
    network.wait_for_history(RETURNER, 3);
    assert!(network.nodes[RETURNER].replica.ledger.is_closed());
}

#[test]
fn member_that_missed_only_the_closing_signatures_fetches_them() {
    let mut group = create_group(5);
    group.submit_operation(AccountId(0), Operation::Dissolve).unwrap();
    group.run_block();
    let mut network = Network::new(group, 0);
    network.disconnect_node(RETURNER);
    assert!(network.nodes[RETURNER].replica.ledger.get_pending_checkpoint().unwrap().is_closing);
    network.start_catch_up(&[RETURNER]);
    network.run_until(3, |network| network.nodes[RETURNER].replica.ledger.is_closed());
}

#[test]
fn transfer_continues_from_another_peer_when_its_source_vanishes() {
    let mut network = create_absence(8, 0);
    (0..100).for_each(|_| _ = network.groups[0].join_by_invite());
    network.start_catch_up(&[RETURNER]);
    let find_source =
        |network: &Network| network.nodes.iter().position(|node| node.link.get_statistics().sent_urgent_bytes > 3000);
    network.run_until(3, |network| find_source(network).is_some());
    network.disconnect_node(find_source(&network).unwrap());
    network.run_for(0.3);
    assert!(!network.nodes[RETURNER].is_following);
    network.wait_for_history(RETURNER, 5);
}

#[test]
fn archived_member_with_an_empty_disk_gets_its_history_and_revival_proofs() {
    let mut group = create_group(4);
    let accounts: Vec<_> = (0..150).map(|_| group.join_by_invite()).collect();
    pay_accounts(&mut group, 0, accounts.iter().map(|account| account.0));
    (0..100).for_each(|_| drop(group.run_block()));
    let (own, other) = (accounts[0], accounts[1]);
    assert!(group.ledger.is_archived(own) && group.ledger.is_archived(other));

    let mut network = Network::new(group, 0);
    let index = network.add_newcomer(own);
    network.start_catch_up(&[index]);
    network.wait_for_history(index, 4);
    let now = network.now;
    network.nodes[index].catch_up.request_revival_proof(now, other);
    network.run_for(2.0);
    for result in std::mem::take(&mut network.nodes[index].results) {
        if let Output::RevivalProof(archived) = result {
            network.groups[0].carry_item(Item::Revive(archived));
        }
    }
    assert!(!network.groups[0].ledger.is_archived(own) && !network.groups[0].ledger.is_archived(other));
}

#[test]
fn own_records_arrive_without_proofs_and_get_one_on_demand() {
    let mut network = create_absence(8, 0);
    network.hide_pages(RETURNER, 0..u64::MAX);
    network.start_catch_up(&[RETURNER]);
    network.wait_for_history(RETURNER, 4);
    let store = network.get_store(RETURNER);
    let (position, _) = store.read_history(3000, Direction::Ascending, 1).unwrap().remove(0);
    let (length, now) = (store.get_log_length(), network.now);
    let is_proven =
        |network: &Network| network.get_store(RETURNER).build_inclusion_proof(position, length).unwrap().is_some();
    assert!(!is_proven(&network));
    network.nodes[RETURNER].catch_up.request_inclusion_proof(now, position);
    network.run_until(2, is_proven);
}

#[test]
fn newcomers_that_arrive_at_different_times_share_their_backfill() {
    let measure_sent_bytes = |newcomer_count: u32| {
        let mut group = create_group(8);
        pay_accounts(&mut group, 0, (0..40_000).map(|index| 1 + index * index % 7));
        let mut network = Network::new(group, 0);
        let newcomers: Vec<_> = (0..newcomer_count).map(|index| network.add_newcomer(AccountId(100 + index))).collect();
        for &newcomer in &newcomers {
            pay_accounts(&mut network.groups[0], 0, [1; 20]);
            network.start_catch_up(&[newcomer]);
            network.run_until(4, |network| network.nodes[newcomer].is_following);
        }
        newcomers.iter().for_each(|&newcomer| network.wait_for_backfill(newcomer, 200));
        let statistics = network.nodes.iter().map(|node| node.link.get_statistics());
        statistics.map(|each| each.sent_bytes - each.sent_urgent_bytes).sum::<u64>()
    };
    let (single_bytes, shared_bytes) = (measure_sent_bytes(1), measure_sent_bytes(10));
    assert!(shared_bytes < 4 * single_bytes, "10 newcomers cost {shared_bytes} bytes, and one costs {single_bytes}");
}

#[test]
fn member_saves_overheard_pages_whose_requests_it_missed() {
    for seed in 0..4 {
        let mut network = create_absence(8, seed);
        let listener = network.add_newcomer(AccountId(100));
        network.hide_pages(listener, 0..u64::MAX);
        network.start_catch_up(&[listener, RETURNER]);
        network.wait_for_history(RETURNER, 30);
        network.wait_for_backfill(RETURNER, 300);
        let store = network.get_store(listener);
        let held_count = (0..6000).filter(|&position| store.get_record(position).unwrap().is_some()).count();
        assert!(held_count > 3000, "held_count is {held_count} of 6000 with seed {seed}");
    }
}

#[test]
fn backfill_passes_over_records_that_no_member_holds() {
    let mut network = create_absence(8, 0);
    let lost = network.get_store(RETURNER).get_log_length()..3000;
    let lost_start = lost.start;
    network.hide_pages(RETURNER, lost);
    network.start_catch_up(&[RETURNER]);
    network.run_until(300, |network| network.get_store(RETURNER).get_record(6000).unwrap().is_some());
    assert_eq!(network.get_store(RETURNER).get_log_gaps()[0].start, lost_start);
}

#[test]
fn attempt_outlasts_a_checkpoint_at_a_small_share_of_the_channel() {
    for seed in 0..3 {
        let mut network = Network::new(create_group(80), seed);
        (1..80).for_each(|index| network.disconnect_node(index));
        network.groups[0].carry_item(Item::RequestCheckpoint);
        let newcomer = network.add_newcomer(AccountId(80));
        network.nodes[newcomer].is_online = true;
        for step in 0.. {
            // The datagrams of 400 devices of another group.
            for (index, peer) in [0, newcomer].into_iter().flat_map(|index| (100..500).map(move |peer| (index, peer))) {
                network.nodes[index].link.handle_datagram(network.now, huddle_types::PeerId(peer), &[peer as u8; 20]);
            }
            match step {
                20 => network.nodes[newcomer].catch_up.start(network.now),
                _ if network.nodes[newcomer].has_ledger => break,
                _ => network.run_for(0.1),
            }
            assert!(step < 1200, "no checkpoint after 120 s with seed {seed}");
        }
        assert_eq!(network.nodes[newcomer].catch_up.get_statistics().strict_request_count, 0, "seed {seed}");
    }
}
