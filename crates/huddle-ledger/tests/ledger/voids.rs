//! A `Void` consumes a nonce, and has no other effect.

use huddle_ledger::testing::{TestGroup, create_genesis};
use huddle_types::{Genesis, GroupVersion, Operation, Rejection};

use crate::support::{ALICE, assert_every_snapshot_resumes};

const VOID: Operation = Operation::Void { reason: Rejection::Lapsed };

#[test]
fn void_of_an_open_or_closed_account_is_rejected_with_its_reason() {
    let mut group = TestGroup::with_voters(create_genesis(0), 3);
    let before = group.get_account(ALICE).clone();
    assert_eq!(group.submit_operation(ALICE, VOID), Err(Rejection::Lapsed));
    let after = group.get_account(ALICE);
    assert_eq!((after.next_nonce, after.balance), (before.next_nonce + 1, before.balance));
    group.submit_operation(ALICE, Operation::Leave).unwrap();
    assert_eq!(group.submit_operation(ALICE, VOID), Err(Rejection::Lapsed));
    group.certify_checkpoint();
    assert_every_snapshot_resumes(&group);
}

#[test]
fn void_cannot_choose_its_rejection_before_version_5() {
    let mut group = TestGroup::with_voters(Genesis { version: GroupVersion::V4, ..create_genesis(0) }, 3);
    assert_eq!(group.submit_operation(ALICE, VOID), Err(Rejection::InvalidArgument));
}

/// Bug 1140.
#[test]
fn state_records_each_entry_that_may_be_a_request_to_dissolve() {
    use huddle_types::{AccountId, Operation, Rejection};

    let mut group = crate::support::create_funded_group(4);
    let accounts = [1, 2, 3].map(AccountId);
    let void = Operation::Void { reason: Rejection::StoreRestored };
    let operations = [Operation::VoteToDissolve, void, Operation::new_transfer(AccountId(0), 1)];
    accounts
        .into_iter()
        .zip(operations)
        .for_each(|(account, operation)| _ = group.submit_operation(account, operation));
    assert_eq!(accounts.map(|account| group.ledger.may_have_dissolve_request(account)), [true, true, false]);
}
