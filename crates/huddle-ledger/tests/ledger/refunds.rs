//! Refunds, also from a node that skips its own checks.

use huddle_ledger::PrepareError;
use huddle_ledger::testing::{FOUNDER, TestGroup, issue_ticket};
use huddle_types::{AccountId, Amount, Memo, Operation, Position, Purpose, Rejection, Transfer};

use crate::support::{ALICE, BOB, assert_every_snapshot_resumes, create_funded_group, list_balances};

/// Has `BOB` pay `amount` to `ALICE`, and returns the position, which a checkpoint then covers.
fn pay_alice(group: &mut TestGroup, amount: Amount) -> Position {
    let position = group.log.len() as u64;
    _ = group.submit_operation(BOB, Operation::new_transfer(ALICE, amount));
    group.certify_checkpoint();
    position
}

fn prepare_refund(
    group: &TestGroup,
    refunder: AccountId,
    position: Position,
    amount: Option<Amount>,
    pending: &[Operation],
) -> Result<Transfer, PrepareError> {
    let proof = group.build_proof(position, group.ledger.get_checkpointed_length());
    let original = (position, &group.log[position as usize], proof);
    group
        .ledger
        .prepare_refund(refunder, original, amount, Memo::default(), pending)
        .map(|refund| refund.as_transfer().unwrap().clone())
}

fn submit_refund(group: &mut TestGroup, refund: &Transfer, amount: Amount) -> Result<(), Rejection> {
    group.submit_operation(ALICE, Operation::Transfer(Transfer { amount, ..refund.clone() }))
}

#[test]
fn refunds_reach_a_departed_payer_and_never_exceed_the_original() {
    let mut group = create_funded_group(3);
    let position = pay_alice(&mut group, 100);
    group.submit_operation(BOB, Operation::Leave).unwrap();
    let refund = prepare_refund(&group, ALICE, position, Some(30), &[]).unwrap();
    assert_eq!(submit_refund(&mut group, &refund, 30), Ok(()));
    let with_pending = prepare_refund(&group, ALICE, position, Some(41), &[Operation::Transfer(refund.clone())]);
    assert_eq!(with_pending, Err(PrepareError::RefundTooLarge { remaining: "0.40 EUR".into() }));
    group.certify_checkpoint();
    assert_eq!(prepare_refund(&group, ALICE, position, None, &[]).unwrap().amount, 70);
    let results = [71, 70, 1].map(|amount| submit_refund(&mut group, &refund, amount));
    assert_eq!(results, [Err(Rejection::RefundTooLarge), Ok(()), Err(Rejection::RefundTooLarge)]);
    assert_eq!(list_balances(&group), [1000; 3]);
    assert_every_snapshot_resumes(&group);
}

#[test]
fn refund_needs_an_applied_payment_from_its_payee() {
    let mut group = create_funded_group(3);
    let (rejected, position) = (pay_alice(&mut group, 5000), pay_alice(&mut group, 100));
    for (refunder, position) in [(ALICE, rejected), (FOUNDER, position), (ALICE, 0)] {
        assert_eq!(prepare_refund(&group, refunder, position, None, &[]), Err(PrepareError::NotRefundable(position)));
    }
    let edits: [fn(&mut Transfer); 5] = [
        |refund| refund.payee = FOUNDER,
        |refund| refund.details.as_mut().unwrap().original = None,
        |refund| refund.details.as_mut().unwrap().purpose = Purpose::Payment,
        |refund| refund.details.as_mut().unwrap().purpose = Purpose::Refund(0),
        |refund| refund.details.as_mut().unwrap().original.as_mut().unwrap().amount += 1,
    ];
    for edit_refund in edits {
        let mut refund = prepare_refund(&group, ALICE, position, None, &[]).unwrap();
        edit_refund(&mut refund);
        assert_eq!(submit_refund(&mut group, &refund, 1), Err(Rejection::InvalidRefund));
    }
}

#[test]
fn ticket_payment_is_refundable_once_a_checkpoint_covers_it() {
    let mut group = create_funded_group(3);
    let position = group.log.len() as u64;
    group.pay_from_ticket(BOB, &issue_ticket(0, 100), 0..60, 60).unwrap();
    assert_eq!(prepare_refund(&group, FOUNDER, position, None, &[]), Err(PrepareError::ProofNeeded(position)));
    group.certify_checkpoint();
    let refund = prepare_refund(&group, FOUNDER, position, None, &[]).unwrap();
    group.submit_operation(FOUNDER, Operation::Transfer(refund)).unwrap();
    assert_eq!((list_balances(&group), group.get_account(BOB).get_drawn_total()), (vec![1000; 3], 0));
    assert_every_snapshot_resumes(&group);
}

#[test]
fn evicted_total_and_expired_proof_allow_no_second_refund() {
    let mut group = create_funded_group(3);
    let mut refunds = Vec::new();
    for _ in 0..33 {
        let position = pay_alice(&mut group, 10);
        let refund = prepare_refund(&group, ALICE, position, None, &[]).unwrap();
        submit_refund(&mut group, &refund, 10).unwrap();
        refunds.push((position, refund));
    }
    let (position, mut refund) = refunds.swap_remove(0);
    assert_eq!(submit_refund(&mut group, &refund, 10), Err(Rejection::StaleRefund));
    let original = refund.details.as_mut().unwrap().original.as_mut().unwrap();
    original.log_length = group.ledger.get_checkpointed_length();
    original.proof = group.build_proof(position, original.log_length).unwrap();
    assert_eq!(submit_refund(&mut group, &refund, 10), Err(Rejection::LimitReached));
    assert_eq!(group.get_account(BOB).refunds.len(), 32);
}
