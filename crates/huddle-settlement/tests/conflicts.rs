//! Settlements of groups whose voters made two histories final.

use huddle_ledger::testing::{FOUNDER, TestGroup, create_genesis, derive_key, issue_ticket};
use huddle_ledger::{HistoryConflict, Proof, VerifiedStatement, verify_proof_file};
use huddle_settlement::{Settlement, Terms, WithholdingReason, settle};
use huddle_types::{AccountId, DirectVerifier, Genesis, Operation};

const ADA: AccountId = AccountId(1);

fn export_statement(group: &mut TestGroup, exporter: AccountId) -> VerifiedStatement {
    group.certify_checkpoint();
    group.export_statement().sign(&derive_key(exporter)).verify(&DirectVerifier).unwrap()
}

/// Returns the settlement, which must not depend on the order of `statements`, and must expose the conflict.
fn settle_conflict(mut statements: Vec<VerifiedStatement>) -> Settlement {
    let registered_groups = [*statements[0].group()].into();
    let terms = Terms { issuer: Some(derive_key(FOUNDER).get_public_key()), registered_groups, ..Terms::default() };
    let settlement = settle(statements.clone(), &terms);
    statements.reverse();
    assert_eq!(settle(statements, &terms), settlement);
    let (WithholdingReason::Conflict(conflict) | WithholdingReason::ReconciledConflict(conflict)) =
        &settlement.withheld_groups[0].reason
    else {
        panic!("expected a conflict")
    };
    verify_proof_file(Proof::HistoryConflict(conflict.clone()).to_json().as_bytes(), None, &DirectVerifier).unwrap();
    settlement
}

fn list_payouts(settlement: &Settlement) -> Vec<u64> {
    settlement.groups[0].accounts.iter().map(|account| account.owed_by_issuer).collect()
}

#[test]
fn customer_keeps_a_repayment_and_a_top_up_that_the_vendors_longer_log_omits() {
    let mut stall = TestGroup::new(create_genesis(0));
    stall.join_by_invite();
    stall.deposit_amount(ADA, 100).unwrap();
    stall.submit_operation(ADA, Operation::new_transfer(FOUNDER, 60)).unwrap();
    let mut rewritten = stall.clone();
    stall.submit_operation(FOUNDER, Operation::new_transfer(ADA, 25)).unwrap();
    stall.deposit_amount(ADA, 7).unwrap();
    for index in 0..5 {
        let (bearer, customer) = (issue_ticket(index, 10), rewritten.get_next_account());
        rewritten.join_by_ticket(&bearer).unwrap();
        rewritten.pay_from_ticket(customer, &bearer, 0..10, 10).unwrap();
    }
    let settlement =
        settle_conflict(vec![export_statement(&mut stall, ADA), export_statement(&mut rewritten, FOUNDER)]);
    assert_eq!(list_payouts(&settlement), [60 - 25 + 50, 40 + 25 + 7, 0, 0, 0, 0, 0]);
}

#[test]
fn result_that_the_customer_saw_wins_over_the_vendors() {
    for is_applied_for_customer in [true, false] {
        let (bearer, mut applied) = (issue_ticket(0, 100), TestGroup::new(create_genesis(0)));
        applied.join_by_ticket(&bearer).unwrap();
        let mut rejected = applied.clone();
        applied.pay_from_ticket(ADA, &bearer, 0..30, 30).unwrap();
        rejected.pay_from_ticket(ADA, &bearer, 0..30, 31).unwrap_err();
        let (seen, hidden) = if is_applied_for_customer { (applied, rejected) } else { (rejected, applied) };
        let statements = [(seen, ADA), (hidden, FOUNDER)].map(|(mut group, key)| export_statement(&mut group, key));
        let totals = settle_conflict(statements.into()).currencies[0].totals;
        let expected = if is_applied_for_customer { 30 } else { 0 };
        assert_eq!((totals.owed, totals.tickets.drawn), (expected, expected));
    }
}

#[test]
fn vendor_is_paid_once_for_a_ticket_that_it_draws_in_many_histories() {
    let bearer = issue_ticket(0, 100);
    let statements = (0..4).map(|bystander_count| {
        let mut stall = TestGroup::new(create_genesis(0));
        for _ in 0..bystander_count {
            stall.join_by_invite();
        }
        let customer = stall.join_by_ticket(&bearer).unwrap();
        stall.pay_from_ticket(customer, &bearer, 0..100, 100).unwrap();
        export_statement(&mut stall, FOUNDER)
    });
    assert_eq!(settle_conflict(statements.collect()).currencies[0].totals.owed, 100);
}

#[test]
fn group_with_credit_is_withheld() {
    let mut kitty = TestGroup::with_voters(Genesis { credit_limit: 100, ..create_genesis(0) }, 3);
    let mut other = kitty.clone();
    kitty.submit_operation(ADA, Operation::new_transfer(FOUNDER, 60)).unwrap();
    for _ in 0..4 {
        other.submit_operation(FOUNDER, Operation::new_transfer(AccountId(2), 1)).unwrap();
    }
    assert_eq!(
        settle_conflict(vec![export_statement(&mut kitty, ADA), export_statement(&mut other, FOUNDER)]).groups,
        []
    );
}

#[test]
fn statements_of_one_history_prove_no_conflict() {
    let (mut stall, mut statements) = (TestGroup::new(create_genesis(0)), Vec::new());
    for index in 0..150 {
        let (bearer, customer) = (issue_ticket(index, 10), stall.get_next_account());
        stall.join_by_ticket(&bearer).unwrap();
        stall.pay_from_ticket(customer, &bearer, 0..10, 8).unwrap();
        stall.run_block();
        if index % 15 == 0 {
            stall.submit_operation(FOUNDER, Operation::new_transfer(customer, 3)).unwrap();
            statements.push(export_statement(&mut stall, customer));
        }
    }
    let earlier = stall.export_statement();
    statements.push(export_statement(&mut stall, FOUNDER));
    assert!(stall.ledger.is_archived(ADA));
    assert!(statements.iter().all(|statement| HistoryConflict::find(statement, &statements).is_none()));
    let accusation = HistoryConflict { statements: [earlier, stall.export_statement()], subtrees: None };
    assert!(accusation.verify(&DirectVerifier).is_err());
}
