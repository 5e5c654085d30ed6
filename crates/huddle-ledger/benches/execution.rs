//! Times the execution of six hours at 150 transfers/s among 80 voters, and measures the size of the log.

use std::time::{Duration, Instant};

use huddle_ledger::testing::{TestGroup, create_genesis};
use huddle_types::{AccountId, Entries, Item, Operation, codec};

const VOTER_COUNT: u32 = 80;
const DURATION_S: u32 = 21_600;
const EVENTS_PER_S: u32 = 15;
const TRANSFERS_PER_EVENT: u32 = 10;

fn main() {
    let mut group = TestGroup::with_voters(create_genesis(0), VOTER_COUNT as usize);
    (0..VOTER_COUNT).for_each(|id| group.deposit_amount(AccountId(id), 10_000_000_000).unwrap());
    group.block_interval_ms = 10_000;
    let (mut execution_time, mut log_bytes, mut transfer_count) = (Duration::ZERO, 0, 0);
    for event_index in 0..DURATION_S * EVENTS_PER_S {
        let payer = group.get_account(AccountId(event_index % VOTER_COUNT));
        let transfer =
            Operation::new_transfer(AccountId((event_index + 1) % VOTER_COUNT), (100 + event_index % 2400).into());
        let entries = Entries::new(payer.next_nonce, payer.spent_total, vec![transfer; TRANSFERS_PER_EVENT as usize]);
        let event = group.sign_event(payer.id, vec![Item::Own(entries)]);
        let start = Instant::now();
        let records = group.ledger.execute_event(&event);
        execution_time += start.elapsed();
        log_bytes += records.iter().map(codec::get_encoded_size).sum::<usize>();
        transfer_count += records.iter().filter_map(|record| record.as_applied_transfer()).count();
        if event_index % (10 * EVENTS_PER_S) == 0 {
            group.run_block();
        }
    }
    println!("{transfer_count} transfers: {:.2?} each", execution_time / transfer_count as u32);
    println!("log: {log_bytes} bytes, {:.1} per record", log_bytes as f64 / transfer_count as f64);
    println!("last snapshot: {} bytes", group.certify_checkpoint().bytes.len());
}
