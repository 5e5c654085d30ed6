//! A stall's checkpoint comes with its sales index.

use std::ops::Range;

use huddle_catchup::wire::{Answer, Digest, Piece, Query, Subject};
use huddle_catchup::{Message, Output};
use huddle_ledger::sale_testing::{TestSource, create_stall_genesis};
use huddle_ledger::testing::TestGroup;
use huddle_types::IndexEntry;

use crate::honest::RETURNER;
use crate::network::Network;

fn sell_to_customers(group: &mut TestGroup, tickets: Range<u64>) {
    tickets.for_each(|index| drop(group.sell(&TestSource::issue_ticket(index, 5000), 0..450)));
    group.certify_checkpoint();
}

/// Returns a network in which [`RETURNER`] holds 100 sales and has missed 1,200.
fn create_absence(seed: u64) -> Network {
    let mut group = TestGroup::with_voters(create_stall_genesis(0, 0), 5);
    sell_to_customers(&mut group, 0..100);
    let mut network = Network::new(group, seed);
    network.disconnect_node(RETURNER);
    sell_to_customers(&mut network.groups[0], 100..1300);
    network
}

fn wait_for_index(network: &mut Network, index: usize, timeout_s: u64) {
    let has_index = |network: &Network| network.nodes[index].replica.ledger.sales() == network.groups[0].ledger.sales();
    network.run_until(timeout_s, has_index);
    assert!(network.nodes[index].results.iter().any(|output| matches!(output, Output::Restored(..))));
}

#[test]
fn returner_fetches_only_the_missed_entries_newest_first() {
    let mut network = create_absence(0);
    let (sender, receiver) = std::sync::mpsc::channel();
    network.nodes[RETURNER].alter_message = Box::new(move |message| {
        if let Message::Request(request) = message
            && let Some(Subject::Query(Query::Sales(range))) = &request.subject
        {
            sender.send(range.clone()).unwrap();
        }
    });
    network.start_catch_up(&[RETURNER]);
    wait_for_index(&mut network, RETURNER, 4);
    let mut ranges = Vec::from_iter(receiver.try_iter());
    ranges.dedup();
    assert_eq!(ranges, [788..1300, 276..788, 100..276]);
    assert_eq!(network.get_store(RETURNER).get_certified_sales(), network.groups[0].ledger.sales());
}

#[test]
fn newcomer_fetches_the_whole_index_while_the_stall_sells() {
    for seed in 0..4 {
        let mut network = create_absence(seed);
        let account = network.groups[0].join_by_invite();
        let newcomer = network.add_newcomer(account);
        network.start_catch_up(&[newcomer]);
        for round in 0..10 {
            network.run_for(0.25);
            sell_to_customers(&mut network.groups[0], 2000 + 10 * round..2010 + 10 * round);
        }
        wait_for_index(&mut network, newcomer, 4);
    }
}

#[test]
fn altered_page_is_refused_and_another_server_answers() {
    let mut network = create_absence(0);
    network.nodes[0].forger = Some(Box::new(|store, subject| {
        let Subject::Query(query @ Query::Sales(range)) = subject else { return Vec::new() };
        let sales = store.get_certified_sales();
        let mut entries = Vec::from_iter(sales.iter_entries(range.clone()).cloned());
        if let IndexEntry::Sale(sale) = &mut entries[0] {
            sale.draws[0].amount -= 1;
        }
        vec![Piece::Answer(Digest::compute(query), Answer::Sales(sales.compute_head_at(range.start).unwrap(), entries))]
    }));
    network.start_catch_up(&[RETURNER]);
    wait_for_index(&mut network, RETURNER, 60);
    assert!(network.nodes[RETURNER].catch_up.get_statistics().rejected_count > 0);
}

#[test]
fn checkpoint_waits_while_no_server_has_the_index() {
    let mut network = create_absence(0);
    network.nodes[RETURNER].alter_message = Box::new(|message| {
        if let Message::Request(request) = message
            && let Some(Subject::Query(Query::Sales(range))) = &mut request.subject
        {
            *range = 5000..5001;
        }
    });
    network.start_catch_up(&[RETURNER]);
    network.run_for(30.0);
    assert!(network.nodes[RETURNER].results.iter().all(|output| !matches!(output, Output::Restored(..))));
    network.nodes[RETURNER].alter_message = Box::new(|_| {});
    wait_for_index(&mut network, RETURNER, 60);
}
