//! Measures what a stall's purchase, checkpoint and clone cost after 1 to 100,000 earlier customers.

use std::hint::black_box;
use std::sync::Arc;
use std::time::{Duration, Instant};

use huddle_ledger::sale_testing::{TestSource, create_stall_genesis};
use huddle_ledger::testing::{FOUNDER, TestGroup};
use huddle_ledger::{Ledger, Proof, SalesIndex, verify_proof_file};
use huddle_types::{DirectVerifier, IndexEntry, Item, codec};

const SAMPLE_COUNT: u64 = 201;

fn measure_time<T>(run: impl FnOnce() -> T) -> (Duration, T) {
    let start = Instant::now();
    let value = black_box(run());
    (start.elapsed(), value)
}

/// Returns the median times to clone `group.ledger` and to execute a new customer's purchase while that clone is held, as
/// each commit of an engine holds one.
fn measure_purchase(group: &TestGroup) -> [Duration; 2] {
    let measure_sample = |index| {
        let request = group.sign_sale(&TestSource::issue_ticket(u64::MAX - index, 5000), 0..450);
        let event = group.sign_event(FOUNDER, vec![Item::Sale(Box::new(request))]);
        let (clone_time, mut ledger) = measure_time(|| group.ledger.clone());
        let (execution_time, records) = measure_time(|| ledger.execute_event(&event));
        assert!(records[0].is_sale(ledger.genesis()));
        (clone_time, execution_time)
    };
    let (clone_times, execution_times): (Vec<_>, Vec<_>) = (0..SAMPLE_COUNT).map(measure_sample).unzip();
    [clone_times, execution_times].map(|mut times| *times.select_nth_unstable(SAMPLE_COUNT as usize / 2).1)
}

fn main() {
    let mut group = TestGroup::new(create_stall_genesis(0, 0));
    for customer_count in [1, 10_000, 100_000] {
        for index in group.log.len() as u64..customer_count {
            group.sell(&TestSource::issue_ticket(index, 5000), 0..450);
            if index % 1000 == 0 {
                group.certify_checkpoint();
            }
        }
        let [clone_time, execution_time] = measure_purchase(&group);
        let (checkpoint_time, snapshot) = measure_time(|| group.certify_checkpoint());
        println!(
            "after {customer_count} customers: purchase {execution_time:.1?}, clone {clone_time:.1?}, checkpoint \
             {checkpoint_time:.1?} with {} bytes",
            snapshot.bytes.len()
        );

        let entries: Vec<IndexEntry> = group.ledger.sales().iter_entries(0..u32::MAX).cloned().collect();
        let entry_bytes = codec::get_encoded_size(&entries);
        let (load_time, _) = measure_time(|| {
            let (genesis, verifier) = (group.ledger.genesis().clone(), Arc::new(DirectVerifier));
            let mut ledger = Ledger::from_snapshot(genesis, &snapshot.checkpoint, &snapshot.bytes, verifier).unwrap();
            ledger.attach_sales_index(SalesIndex::from_iter(entries)).map(|()| ledger).unwrap()
        });
        let file = Proof::Statement(Box::new(group.export_sales_statement(..))).to_json();
        let (verification_time, _) =
            measure_time(|| verify_proof_file(file.as_bytes(), None, &DirectVerifier).unwrap());
        println!(
            "  index: {entry_bytes} bytes, loaded in {load_time:.1?}; statement: {} bytes, verified in {verification_time:.1?}",
            file.len()
        );
    }
}
