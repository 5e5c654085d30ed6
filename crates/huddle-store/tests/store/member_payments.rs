use huddle_ledger::merkle;
use huddle_ledger::testing::{FOUNDER, TestGroup, create_genesis, derive_key};
use huddle_store::testing::{Replica, certify_state, pay_accounts};
use huddle_store::{Direction, MemoryDisk, Store, Table};
use huddle_types::{AccountId, Genesis, MAX_AMOUNT};

const MEMBER_PAYMENT_CHUNKS: Table<u64, ()> = Table::new("store.log_member_payment_chunks");

#[test]
fn member_payments_stored_without_an_index_are_proven_after_reopening() {
    let issuer = derive_key(AccountId(99)).get_public_key();
    let mut group = TestGroup::with_voters(Genesis { issuer, credit_limit: MAX_AMOUNT, ..create_genesis(0) }, 3);
    let disk = MemoryDisk::new();
    let mut replica = Replica::open(&group, FOUNDER, Store::open_memory(&disk).unwrap());
    // Each count is one run of release 0.3.0. The first leaves a partial chunk without a member payment.
    for (sale_count, payment_count) in [(70, 0), (0, 1), (200, 300), (0, 5), (1000, 70)] {
        let read_index = |store: &Store| store.read_rows(&MEMBER_PAYMENT_CHUNKS, .., Direction::Ascending, usize::MAX);
        let earlier_rows = read_index(&replica.store).unwrap();
        pay_accounts(&mut group, 1, std::iter::repeat_n(0, sale_count).chain(std::iter::repeat_n(2, payment_count)));
        certify_state(&mut group);
        replica.follow_group(&group);
        for row in read_index(&replica.store).unwrap().iter().filter(|row| !earlier_rows.contains(row)) {
            replica.store.delete_row(&MEMBER_PAYMENT_CHUNKS, &row.0);
        }
        replica.store.commit().unwrap();
        replica = Replica::open(&group, FOUNDER, Store::open_memory(&disk).unwrap());

        let (length, root) = (replica.ledger.log().length(), replica.ledger.log().compute_root());
        let mut positions = Vec::new();
        for (position, record, proof) in replica.store.prove_member_payments(length).unwrap().map(Result::unwrap) {
            assert!(merkle::verify_proof(&proof, merkle::hash_record(&record), position, length, &root));
            positions.push(position);
        }
        let expected = (0..length).filter(|&position| group.log[position as usize].as_member_payment().is_some());
        assert_eq!(positions, Vec::from_iter(expected));
        assert!(positions.len() >= payment_count);
    }
}
