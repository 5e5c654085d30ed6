//! A customer's file is paid, and does not hide that the staff's statement is missing.

use huddle_ledger::{Proof, mark_ticket_evidence, verify_proof_file};
use huddle_settlement::MissingEvidence;
use huddle_types::{Admission, Join};

use super::*;

fn create_vendor_terms() -> Terms {
    let tacos = issue_identity("Tacos");
    Terms { vendors: vec![Vendor { key: tacos.get_key(), name: tacos.name }], ..create_terms() }
}

/// Returns the leftover of ticket 0, whose value is 50.
fn compute_leftover(files: &[&VerifiedStatement], terms: &Terms) -> Result<Amount, MissingEvidence> {
    let statements = files.iter().copied().cloned().collect();
    compute_remainder(statements, terms.clone(), &issue_ticket(0, 50).ticket).map(|remainder| remainder.leftover)
}

/// Returns a customer's statement and the receipt of its purchase of 5. Ticket 0 then pays 40.
fn export_early_files(stall: &mut TestGroup) -> [VerifiedStatement; 2] {
    let bearers = [0, 1].map(|index| issue_ticket(index, 50));
    let [holder, customer] = bearers.each_ref().map(|bearer| stall.join_by_ticket(bearer).unwrap());
    let position = pay_account(stall, [customer, FOUNDER], &bearers[1], 0..5, 5);
    let statement = export_statement(stall, customer);
    let receipt = stall.export_receipt(position).verify(&DirectVerifier).unwrap().into_statement().unwrap();
    pay_account(stall, [holder, FOUNDER], &bearers[0], 0..40, 40);
    [statement, receipt]
}

#[test]
fn customer_file_is_paid_and_its_vendor_is_reported_as_missing() {
    let (mut stall, terms) = (open_stall(0), create_vendor_terms());
    let staff = stall.join_by_invite();
    for file in export_early_files(&mut stall) {
        let settlement = settle(vec![file.clone()], &terms);
        assert_eq!((list_payouts(&settlement), &settlement.missing_vendors), (vec![("Tacos", 5, 0)], &terms.vendors));
        assert_eq!(compute_leftover(&[&file], &terms), Err(MissingEvidence::StaffStatement(*file.group())));
        for exporter in [FOUNDER, staff] {
            assert_eq!(compute_leftover(&[&file, &export_statement(&mut stall, exporter)], &terms), Ok(10));
        }
    }
}

#[test]
fn customer_file_does_not_replace_the_statement_of_a_reopened_parallel_or_registered_stall() {
    let mut stall = open_stall(0);
    let ([file, _], group) = (export_early_files(&mut stall), *stall.ledger.group());
    let closing_file = close_group(&mut stall, AccountId(2));
    let registered_terms = Terms { registered_groups: [group].into(), ..create_terms() };
    for (previous_group, terms) in
        [(Some(group), create_terms()), (None, create_vendor_terms()), (None, registered_terms)]
    {
        let genesis = issue_identity("Tacos").sign_stall(create_genesis(1), previous_group);
        let other = export_statement(&mut TestGroup::new(genesis), FOUNDER);
        assert_eq!(compute_leftover(&[&other, &file], &terms), Err(MissingEvidence::StaffStatement(group)));
        assert_eq!(compute_leftover(&[&other, &closing_file], &terms), Ok(10));
    }
}

#[test]
fn closing_statement_of_a_customer_does_not_hide_a_vendor_that_may_have_a_later_stall() {
    let (mut stall, terms) = (open_stall(0), create_vendor_terms());
    let customer = spend_ticket(&mut stall, &issue_ticket(1, 5), FOUNDER);
    assert_eq!(settle(vec![close_group(&mut stall, customer)], &terms).missing_vendors, terms.vendors);
}

#[test]
fn customer_file_counts_as_the_statement_of_a_lost_stall() {
    let mut stall = open_stall(0);
    export_early_files(&mut stall);
    let terms = Terms { lost_groups: [*stall.ledger.group()].into(), ..create_vendor_terms() };
    assert_eq!(compute_leftover(&[&export_statement(&mut stall, AccountId(2))], &terms), Ok(10));
}

#[test]
fn ticket_evidence_of_staff_counts_as_the_statement_only_if_it_is_closed() {
    let (mut stall, terms) = (open_stall(0), create_vendor_terms());
    let (staff, group) = (stall.join_by_invite(), *stall.ledger.group());
    let export_evidence = |stall: &TestGroup| {
        let file = Proof::Statement(Box::new(stall.export_statement().sign(&derive_key(staff)))).to_json();
        let file = mark_ticket_evidence(&file).unwrap();
        verify_proof_file(file.as_bytes(), None, &DirectVerifier).unwrap()
    };
    stall.certify_checkpoint();
    let open_evidence = export_evidence(&stall);
    export_early_files(&mut stall);
    close_group(&mut stall, staff);
    for (proof, expected) in
        [(open_evidence, Err(MissingEvidence::StaffStatement(group))), (export_evidence(&stall), Ok(10))]
    {
        let Proof::Statement(file) = proof else { panic!("expected a statement, got {proof}") };
        assert_eq!(compute_leftover(&[&file], &terms), expected);
    }
}

/// A fix needs the account's earlier role, which the state does not hold.
#[test]
#[should_panic(expected = "bug 701")]
fn closing_statement_of_former_staff_that_is_a_customer_counts_as_the_vendors() {
    let (mut stall, terms) = (open_stall(0), create_vendor_terms());
    let staff = stall.join_by_invite();
    stall.submit_operation(staff, Operation::Leave).unwrap();
    stall.run_until_idle();
    let admission = Admission::from_ticket(stall.ledger.group(), &stall.get_account(staff).key, &issue_ticket(0, 5));
    stall
        .submit_operation(staff, Operation::Join(Box::new(Join { name: "staff".parse().unwrap(), admission })))
        .unwrap();
    let settlement = settle(vec![close_group(&mut stall, staff)], &terms);
    assert_eq!(settlement.missing_vendors, [], "bug 701: the statement counts as a customer's file");
}
