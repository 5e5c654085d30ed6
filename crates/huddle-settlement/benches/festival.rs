//! Times the settlement of 2,000 stalls, each with 100 customers who pay 5 times from one of 60,000 tickets.
//!
//! With `HUDDLE_STATEMENT_DIRECTORY` set, the statements are kept there for timing `huddle settle`.

use std::path::{Path, PathBuf};
use std::time::Instant;

use huddle_ledger::Proof;
use huddle_ledger::testing::{FOUNDER, TestGroup, create_genesis, issue_ticket};
use huddle_settlement::{Terms, read_statements, settle};
use huddle_types::Operation;
use rayon::iter::{IntoParallelIterator, ParallelIterator};

const GROUP_COUNT: u64 = 2000;
const CUSTOMERS_PER_GROUP: u64 = 100;
const PAYMENTS_PER_CUSTOMER: u64 = 5;
const TICKET_COUNT: u64 = 60_000;
const PRICE: u64 = 350;

fn write_statement(directory: &Path, group_index: u64) -> PathBuf {
    let mut genesis = create_genesis(group_index.into());
    // Voting customers give the longest certificate chains.
    genesis.extension.can_ticket_holders_vote = true;
    let mut group = TestGroup::with_voters(genesis, 4);
    let mut customers = std::collections::VecDeque::new();
    for visit in group_index * CUSTOMERS_PER_GROUP..(group_index + 1) * CUSTOMERS_PER_GROUP {
        let bearer = issue_ticket(visit % TICKET_COUNT, 10_000);
        let customer = group.join_by_ticket(&bearer).unwrap();
        group.resume_account(customer);
        let start = visit / TICKET_COUNT * PAYMENTS_PER_CUSTOMER * PRICE;
        for payment in 1..=PAYMENTS_PER_CUSTOMER {
            group.pay_from_ticket(customer, &bearer, start..start + payment * PRICE, PRICE).unwrap();
        }
        customers.push_back(customer);
        if customers.len() > 8 {
            group.submit_operation(customers.pop_front().unwrap(), Operation::Leave).unwrap();
        }
        group.run_until_idle();
    }
    group.submit_operation(FOUNDER, Operation::Dissolve).unwrap();
    group.run_until_idle();
    let path = directory.join(format!("{group_index}.json"));
    std::fs::write(&path, Proof::Statement(Box::new(group.export_statement())).to_json()).unwrap();
    path
}

fn main() {
    let temporary = tempfile::tempdir().unwrap();
    let directory = std::env::var_os("HUDDLE_STATEMENT_DIRECTORY").map_or(temporary.path().to_owned(), PathBuf::from);
    let issuer = create_genesis(0).issuer;
    let terms = Terms { issuer: Some(issuer), ..Terms::default() };
    let paths: Vec<_> = (0..GROUP_COUNT).into_par_iter().map(|index| write_statement(&directory, index)).collect();
    let byte_count: u64 = paths.iter().map(|path| path.metadata().unwrap().len()).sum();
    let payment_count = GROUP_COUNT * CUSTOMERS_PER_GROUP * PAYMENTS_PER_CUSTOMER;
    println!("{GROUP_COUNT} statements, {payment_count} payments, {byte_count} bytes, issuer {issuer}");

    let pool = rayon::ThreadPoolBuilder::new().num_threads(2).build().unwrap();
    for _ in 0..3 {
        let start = Instant::now();
        let (statements, refused) = pool.install(|| read_statements(&paths, || {}));
        let verification_time = start.elapsed();
        let settlement = settle(statements, &terms);
        println!("2 threads: {:.1?}, of which verification {verification_time:.1?}", start.elapsed());
        assert!(refused.is_empty());
        assert_eq!(settlement.currencies[0].totals.owed, i128::from(payment_count * PRICE));
    }
}
