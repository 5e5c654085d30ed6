//! Decodes and verifies the answers of catch-up, and answers its queries.

#![no_main]

use std::cell::RefCell;

use huddle_catchup::wire::{Answer, Piece, Query, Segment};
use huddle_fuzz::SAMPLE_GROUP;
use huddle_fuzz::ledger_support::{ALICE, AcceptingVerifier};
use huddle_ledger::verify_chain;
use huddle_store::testing::{Replica, generate_events};
use huddle_store::{LogPageQuery, SliceQuery, Store};
use huddle_types::{Hash, codec};

thread_local! {
    static SERVER: Store = {
        let mut replica = Replica::new(&SAMPLE_GROUP, ALICE);
        replica.follow_group(&SAMPLE_GROUP);
        replica.store
    };
    static CLIENT: RefCell<Store> = RefCell::new(create_client());
}

/// Returns a store whose log is one gap.
fn create_client() -> Store {
    let mut replica = Replica::new(&SAMPLE_GROUP, ALICE);
    SERVER.with(|server| replica.install_checkpoint(&SAMPLE_GROUP, server.get_certified_state().unwrap()));
    replica.store
}

fn list_seeds() -> Vec<Vec<u8>> {
    let chain = Piece::Chain(None, SAMPLE_GROUP.select_chain(&SAMPLE_GROUP.ledger.genesis().get_initial_roster()));
    let events = Vec::from_iter(generate_events(*SAMPLE_GROUP.ledger.group(), 4).take(12));
    let segment = Piece::Segment(Segment::encode(0, events[4..].iter().collect(), |parent| parent.id.voter.0 < 2));
    let runs = Answer::EpochRuns(Vec::from_iter(SERVER.with(|server| server.read_epoch_run(0)).unwrap()));
    let slices = [None, Some((ALICE, 3))].map(|filter| {
        let query = SliceQuery { range: create_client().get_log_gaps()[0].clone(), filter };
        let slice = SERVER.with(|server| server.read_slice(&query)).unwrap().unwrap();
        (Query::Slice(query), Answer::Slice(slice))
    });
    let others = [runs].map(|answer| (Query::EpochRuns(0..1), answer));
    let query = LogPageQuery { range: 1..4, tree_length: create_client().get_log_length() };
    let page = Answer::Page(SERVER.with(|server| server.read_page(&query)).unwrap().unwrap(), query.tree_length);
    slices
        .iter()
        .chain(&others)
        .chain([&(Query::Page(query), page)])
        .map(codec::encode)
        .chain([chain, segment].iter().map(codec::encode))
        .collect()
}

fn check_input(input: &[u8]) {
    let roster = SAMPLE_GROUP.ledger.genesis().get_initial_roster();
    Piece::parse_blob(input);
    match codec::decode(input) {
        Ok(Piece::Chain(pinned, chain)) => {
            let _ = verify_chain(
                SAMPLE_GROUP.ledger.group(),
                pinned.as_ref().unwrap_or(&roster),
                &chain,
                &AcceptingVerifier,
            );
        }
        Ok(Piece::Segment(segment)) => drop(segment.decode(SAMPLE_GROUP.ledger.group(), |_| Some(Hash::ZERO))),
        _ => {}
    }
    match codec::decode(input) {
        Ok((Query::Slice(query), Answer::Slice(slice))) => {
            SERVER.with(|server| server.read_slice(&query)).unwrap();
            if CLIENT.with_borrow_mut(|client| client.insert_slice(&query, slice.clone())).unwrap() {
                assert!(slice.records.iter().all(|(position, record)| SAMPLE_GROUP.log[*position as usize] == *record));
                CLIENT.set(create_client());
            }
        }
        Ok((Query::Page(query), Answer::Page(page, _))) => {
            SERVER.with(|server| server.read_page(&query)).unwrap();
            if CLIENT.with_borrow_mut(|client| client.insert_page(&query, page.clone())).unwrap() {
                assert!(page.records.iter().all(|(position, record)| SAMPLE_GROUP.log[*position as usize] == *record));
                CLIENT.set(create_client());
            }
        }
        Ok((Query::History(id, range), _)) => drop(SERVER.with(|server| server.read_history_page(id, range)).unwrap()),
        Ok((Query::Record(range, position), _)) => {
            SERVER.with(|server| server.read_record_slice(range, position)).unwrap();
        }
        Ok((_, Answer::EpochRuns(runs))) => runs.iter().for_each(|run| _ = run.follows_roster(&roster)),
        _ => {}
    }
}

huddle_fuzz::define_target!(list_seeds, check_input);
