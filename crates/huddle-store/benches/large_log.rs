//! Measures the cost of a commit at peak load, and of opening and querying a store of 3.24 million transfers.

use std::time::Instant;

use huddle_ledger::testing::{FOUNDER, derive_key};
use huddle_store::testing::{Replica, create_group, generate_events, pay_accounts, restore_ledger};
use huddle_store::{Direction, MemoryDisk, SliceQuery, Store};
use huddle_types::{AccountId, Event};
use rand::distr::weighted::WeightedIndex;
use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};

const VOTER_COUNT: u32 = 80;
const TRANSFER_COUNT: u64 = 6 * 3600 * 150;
const TRANSFERS_PER_COMMIT: u64 = 30;
/// The owner of the store is the first of both Zipf distributions. Each of its transfers has a 36-byte id.
const PAYER_EXPONENT: f64 = 0.8;
const PAYEE_EXPONENT: f64 = 1.2;
const TRANSFERS_PER_CHECKPOINT: u64 = 3000;

fn measure_calls<T>(name: &str, call_count: u32, mut call: impl FnMut() -> T) {
    let start = Instant::now();
    (0..call_count).for_each(|_| drop(std::hint::black_box(call())));
    println!("{name}: {:.1?}", start.elapsed() / call_count);
}

fn measure_commits() {
    const COMMIT_COUNT: u32 = 100;
    let (group, disk) = (create_group(1), MemoryDisk::new());
    let mut store = Replica::open(&group, FOUNDER, Store::open_memory(&disk).unwrap()).store;
    let events: Vec<Event> = generate_events(*group.ledger.group(), VOTER_COUNT).take(4000).collect();
    let mut batches = events.chunks(events.len() / COMMIT_COUNT as usize);
    measure_calls("commit of 40 events, in memory", COMMIT_COUNT, || {
        batches.next().unwrap().iter().for_each(|event| store.append_event(event));
        store.commit().unwrap();
    });
    println!("bytes written per commit: {}", disk.get_written_bytes() / u64::from(COMMIT_COUNT));
    measure_calls("decoding a journal of 4,000 events", 10, || store.read_journal().unwrap().count());
}

fn create_zipf(exponent: f64) -> WeightedIndex<f64> {
    WeightedIndex::new((1..=VOTER_COUNT).map(|rank| f64::from(rank).powf(-exponent))).unwrap()
}

fn build_large_store(store: Store, rng: &mut ChaCha8Rng) -> Store {
    let (payers, payees) = (create_zipf(PAYER_EXPONENT), create_zipf(PAYEE_EXPONENT));
    let mut group = create_group(VOTER_COUNT as usize);
    let mut replica = Replica::open(&group, FOUNDER, store);
    while group.ledger.log().length() < TRANSFER_COUNT {
        for _ in 0..TRANSFERS_PER_CHECKPOINT {
            let payer = rng.sample(&payers) as u32;
            let payee = rng.sample_iter(&payees).map(|payee| payee as u32).find(|&payee| payee != payer);
            if payer == FOUNDER.0 {
                let label = format!("{:036x}", rng.random::<u128>());
                replica.store.put_label(group.ledger.log().length(), &label).unwrap();
            }
            if group.ledger.log().length().is_multiple_of(TRANSFERS_PER_COMMIT) {
                replica.store.commit().unwrap();
            }
            pay_accounts(&mut group, payer, payee);
        }
        group.block_interval_ms = 20_000;
        group.certify_checkpoint();
        replica.follow_group(&group);
        replica.store.commit().unwrap();
        (group.inputs, group.log, group.snapshots, replica.next_input) = Default::default();
    }
    replica.store
}

/// Fills `store` as a member that joins at the end and backfills the whole log from `source`.
fn backfill_store(mut store: Store, source: &Store) -> Store {
    let (genesis, certified) = (source.get_identity().unwrap().0, source.get_certified_state().unwrap());
    store.initialize(genesis.clone(), derive_key(AccountId(VOTER_COUNT)).get_public_key());
    store.install_checkpoint(&restore_ledger(genesis, certified), certified).unwrap();
    while let Some(range) = store.get_log_gaps().first().cloned() {
        let query = SliceQuery { range, filter: None };
        assert!(store.insert_slice(&query, source.read_slice(&query).unwrap().unwrap()).unwrap());
        store.commit().unwrap();
    }
    store
}

fn main() {
    measure_commits();
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("store");
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let size_bytes = build_large_store(Store::open_file(&path).unwrap(), &mut rng).get_size_bytes().unwrap();
    println!("file size: {size_bytes} bytes");
    #[cfg(unix)]
    println!("allocated: {} bytes", 512 * std::os::unix::fs::MetadataExt::blocks(&path.metadata().unwrap()));
    measure_calls("opening and restoring the ledger", 3, || {
        let store = Store::open_file(&path).unwrap();
        restore_ledger(store.get_identity().unwrap().0, store.get_certified_state().unwrap())
    });

    let mut store = Store::open_file(&path).unwrap();
    let backfilled = backfill_store(Store::open_file(&directory.path().join("joiner")).unwrap(), &store);
    println!("file size of a member that backfilled everything: {} bytes", backfilled.get_size_bytes().unwrap());
    let length = store.get_log_length();
    let mut draw_position = || rng.random_range(0..length);
    measure_calls("1,000 log records", 100, || store.read_log(draw_position(), Direction::Ascending, 1000).unwrap());
    measure_calls("1,000 own records", 100, || {
        store.read_history(draw_position(), Direction::Descending, 1000).unwrap()
    });
    measure_calls("inclusion proof", 100, || store.build_inclusion_proof(draw_position(), length).unwrap().unwrap());
    measure_calls("longest scan for a peer", 20, || {
        let query = SliceQuery { range: draw_position()..length, filter: Some((AccountId(VOTER_COUNT), 1)) };
        store.read_slice(&query).unwrap().unwrap()
    });
    measure_calls("discarding foreign records", 1, || store.discard_foreign_records().unwrap());
    println!("file size after discarding: {} bytes", store.get_size_bytes().unwrap());
}
