//! Transfers, nonces, deposits and the limits of a payload.

use huddle_ledger::PrepareError;
use huddle_ledger::testing::{FOUNDER, TestGroup, create_genesis, derive_key};
use huddle_types::{
    AccountId, Entries, Genesis, Item, LogRecord, MAX_AMOUNT, Operation, Payload, Rejection, TopUp, codec,
};

use crate::support::{ALICE, BOB, CAROL, create_funded_group, list_balances};

fn execute_entries(group: &mut TestGroup, entries: Entries) -> Vec<(u64, Option<Rejection>)> {
    let records = group.execute_event(group.sign_event(ALICE, vec![Item::Own(entries)]));
    records.iter().filter_map(LogRecord::as_entry).map(|entry| (entry.nonce, entry.rejection)).collect()
}

#[test]
fn rejected_transfers_consume_the_nonce_and_move_nothing() {
    let mut group = create_funded_group(4);
    group.submit_operation(CAROL, Operation::Leave).unwrap();
    group.deposit_amount(FOUNDER, MAX_AMOUNT - 1000).unwrap();
    for (payee, amount, expected) in [
        (BOB, 0, Rejection::InvalidAmount),
        (BOB, u64::MAX, Rejection::InvalidAmount),
        (BOB, 1001, Rejection::InsufficientFunds),
        (AccountId(99), 1, Rejection::UnknownAccount),
        (ALICE, 1, Rejection::SelfPayment),
        (CAROL, 1, Rejection::RecipientClosed),
        (FOUNDER, 1, Rejection::Overflow),
    ] {
        let nonce = group.get_account(ALICE).next_nonce;
        assert_eq!(group.submit_operation(ALICE, Operation::new_transfer(payee, amount)), Err(expected));
        assert_eq!(group.get_account(ALICE).next_nonce, nonce + 1);
    }
    group.submit_operation(ALICE, Operation::new_transfer(BOB, 1000)).unwrap();
    assert_eq!(list_balances(&group), [MAX_AMOUNT as i64, 0, 2000, 1000]);
}

#[test]
fn applies_only_the_first_of_conflicting_spends() {
    let mut group = create_funded_group(4);
    let spend = |nonce, payee| Entries::new(nonce, 0, vec![Operation::new_transfer(payee, 1000)]);
    assert_eq!(execute_entries(&mut group, spend(2, BOB)), [(2, None)]);
    assert_eq!(execute_entries(&mut group, spend(2, CAROL)), []);
    assert_eq!(execute_entries(&mut group, spend(3, CAROL)), [(3, Some(Rejection::InsufficientFunds))]);
    assert_eq!(list_balances(&group), [1000, 0, 2000, 1000]);
}

#[test]
fn resubmitted_run_executes_only_its_new_entries() {
    let mut group = create_funded_group(3);
    let run = |nonce, count| Entries::new(nonce, 0, vec![Operation::new_transfer(BOB, 10); count]);
    assert_eq!(execute_entries(&mut group, run(3, 2)), []);
    assert_eq!(execute_entries(&mut group, run(u64::MAX, 2)), []);
    assert_eq!(execute_entries(&mut group, run(2, 2)), [(2, None), (3, None)]);
    assert_eq!(execute_entries(&mut group, run(2, 3)), [(4, None)]);
    assert_eq!(group.get_account(ALICE).spent_total, 30);
}

#[test]
fn rejects_debits_beyond_the_signed_spent_total() {
    let mut group = create_funded_group(3);
    let entries = Entries { spent_total: 19, ..Entries::new(2, 0, vec![Operation::new_transfer(BOB, 10); 2]) };
    assert_eq!(execute_entries(&mut group, entries), [(2, None), (3, Some(Rejection::SpentTotalExceeded))]);
}

#[test]
fn carried_entries_execute_once_unaltered_and_in_their_own_group() {
    let mut group = create_funded_group(3);
    let item = group.sign_entries(ALICE, vec![Operation::new_transfer(BOB, 10)]);
    let Item::Carried(mut altered) = item.clone() else { unreachable!() };
    altered.entries.operations = vec![Operation::new_transfer(FOUNDER, 10)];
    assert_eq!(group.carry_item(Item::Carried(altered)), []);
    assert_eq!(TestGroup::with_voters(create_genesis(1), 3).carry_item(item.clone()), []);
    assert_eq!(group.carry_item(item.clone()).len(), 1);
    assert_eq!(group.carry_item(item), []);
    assert_eq!(list_balances(&group), [1000, 990, 1010]);
}

#[test]
fn balance_goes_negative_down_to_the_credit_limit() {
    let mut group = TestGroup::with_voters(Genesis { credit_limit: 500, ..create_genesis(0) }, 2);
    group.submit_operation(ALICE, Operation::new_transfer(FOUNDER, 500)).unwrap();
    assert_eq!(group.submit_operation(ALICE, Operation::new_transfer(FOUNDER, 1)), Err(Rejection::InsufficientFunds));
    assert_eq!(list_balances(&group), [500, -500]);
}

#[test]
fn pending_deposits_form_one_series_that_only_the_issuer_submits() {
    let mut group = create_funded_group(2);
    let (issuer, payee) = (derive_key(FOUNDER), group.get_account(ALICE).key);
    assert_eq!(group.ledger.prepare_deposit(&derive_key(ALICE), payee, 5, []), Err(PrepareError::NotIssuer));
    let first = group.ledger.prepare_deposit(&issuer, payee, 5, []).unwrap();
    let second = group.ledger.prepare_deposit(&issuer, payee, 7, [&first]).unwrap();
    assert_eq!(group.submit_operation(ALICE, first.clone()), Err(Rejection::InvalidDeposit));
    let results = [&first, &second, &first, &second].map(|deposit| group.submit_operation(FOUNDER, deposit.clone()));
    assert_eq!(results, [Ok(()), Ok(()), Err(Rejection::DepositUsed), Err(Rejection::DepositUsed)]);
    assert_eq!((group.get_account(ALICE).balance, group.get_account(ALICE).deposits.len()), (1012, 1));
}

#[test]
fn top_up_credits_one_account_of_one_group_once() {
    let mut group = create_funded_group(3);
    let deposit =
        TopUp::issue(*group.ledger.group(), group.get_account(ALICE).key, 50, 9, &derive_key(FOUNDER)).deposit;
    let redirected = huddle_types::Deposit { payee: group.get_account(BOB).key, ..deposit.clone() };
    let [top_up, redirected] = [deposit, redirected].map(|deposit| Operation::Deposit(Box::new(deposit)));
    let mut other_group = TestGroup::with_voters(create_genesis(1), 3);
    assert_eq!(other_group.submit_operation(ALICE, top_up.clone()), Err(Rejection::InvalidDeposit));
    assert_eq!(group.submit_operation(BOB, redirected), Err(Rejection::InvalidDeposit));
    assert_eq!(group.submit_operation(ALICE, top_up.clone()), Ok(()));
    assert_eq!(group.submit_operation(BOB, top_up), Err(Rejection::DepositUsed));
    assert_eq!(list_balances(&group), [1000, 1050, 1000]);
}

#[test]
fn payload_beyond_the_entry_limit_has_no_effect() {
    let mut group = create_funded_group(3);
    let run = |count| Entries::new(2, 0, vec![Operation::new_transfer(BOB, 1); count]);
    assert!(Payload::default().try_push(Item::Own(run(Payload::MAX_ENTRIES + 1))).is_err());
    assert_eq!(execute_entries(&mut group, run(Payload::MAX_ENTRIES + 1)), []);
    assert_eq!(execute_entries(&mut group, run(Payload::MAX_ENTRIES)).len(), Payload::MAX_ENTRIES);
}

#[test]
fn encodings_stay_within_their_budgets() {
    let mut group = create_funded_group(80);
    let transfer = Operation::new_transfer(FOUNDER, 900);
    (1..80).for_each(|id| group.submit_operation(AccountId(id), transfer.clone()).unwrap());
    assert_eq!(codec::get_encoded_size(&Payload::default()), 1);
    assert_eq!(codec::get_encoded_size(&transfer), 5);
    assert_eq!(codec::get_encoded_size(group.log.last().unwrap()), 16);
    let snapshot_size = group.certify_checkpoint().bytes.len();
    let certificate_size = codec::get_encoded_size(group.certificates.last().unwrap());
    println!("80 voters: snapshot {snapshot_size} bytes, certificate {certificate_size} bytes");
    assert!(snapshot_size < 22_600 && certificate_size < 8100);
}
