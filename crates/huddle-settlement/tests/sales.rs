//! Settlement of purchases by customers without an account.

use huddle_ledger::sale_testing::{TestSource, create_stall_genesis, derive_operator_key, issue_operator_ticket};
use huddle_ledger::testing::{FOUNDER, TestGroup, derive_key};
use huddle_ledger::{Proof, ProofError, VerifiedSaleReceipt, VerifiedStatement, verify_proof_file};
use huddle_settlement::{MissingEvidence, Settlement, Terms, WithholdingReason, compute_remainder, settle};
use huddle_types::{
    AccountId, Amount, DirectVerifier, Item, Operation, Position, Rejection, SaleReceipt, SaleRefund, SaleRequest,
    SaleResult, SecretKey, TicketRevocation, TopUp,
};
use proptest::prelude::*;

const VALUE: Amount = 1000;

fn create_terms() -> Terms {
    Terms { issuer: Some(derive_operator_key().get_public_key()), ..Terms::default() }
}

fn open_stall(vendor_index: u64) -> TestGroup {
    TestGroup::new(create_stall_genesis(vendor_index, 0))
}

fn issue_ticket(index: u64) -> TestSource {
    TestSource::issue_ticket(index, VALUE)
}

fn read_file(proof: Proof) -> Result<VerifiedStatement, ProofError> {
    match verify_proof_file(proof.to_json().as_bytes(), None, &DirectVerifier)? {
        Proof::Statement(statement) => Ok(*statement),
        Proof::SaleReceipt(receipt) => Ok(receipt.into_statement()),
        other => panic!("unexpected proof {other}"),
    }
}

fn export_statement(stall: &mut TestGroup) -> VerifiedStatement {
    read_file(Proof::Statement(Box::new(stall.export_sales_statement(..)))).unwrap()
}

fn close_stall(stall: &mut TestGroup) -> VerifiedStatement {
    stall.submit_operation(FOUNDER, Operation::Dissolve).unwrap();
    export_statement(stall)
}

fn read_receipt(receipt: SaleReceipt) -> VerifiedStatement {
    read_file(Proof::SaleReceipt(Box::new(receipt))).unwrap()
}

/// Returns the customer's receipt of the present result of `request`.
fn export_receipt(stall: &TestGroup, request: &SaleRequest, source: &TestSource) -> VerifiedStatement {
    let result = stall.ledger.find_sale_result(&request.terms).unwrap();
    read_receipt(stall.sign_sale_receipt(request, result).endorse(&source.key))
}

fn refund_sale(stall: &mut TestGroup, position: Position, amount: Amount) -> Result<(), Rejection> {
    stall.submit_operation(FOUNDER, Operation::SaleRefund(SaleRefund { position, amount, memo: Default::default() }))
}

/// Settles `files`, and checks the sums and that their order and repetition have no effect.
fn settle_checked(files: &[&VerifiedStatement]) -> Settlement {
    let settlement = settle(files.iter().map(|&file| file.clone()).collect(), &create_terms());
    assert_eq!(
        settle(files.iter().chain(files).rev().map(|&file| file.clone()).collect(), &create_terms()),
        settlement
    );
    for totals in settlement.currencies.iter().map(|book| book.totals) {
        let tickets = totals.tickets;
        assert_eq!(totals.owed + totals.disputed, totals.deposited + tickets.drawn);
        assert_eq!(tickets.value + tickets.overdraft, tickets.drawn + tickets.reserved + tickets.leftover);
    }
    settlement
}

fn get_owed(settlement: &Settlement, vendor_index: u64) -> i128 {
    let name = format!("vendor-{vendor_index}");
    let payouts = settlement.currencies.iter().flat_map(|book| &book.payouts);
    payouts.filter(|payout| payout.is_vendor && payout.name.as_str() == name).map(|payout| payout.amount).sum()
}

fn get_leftover(settlement: &Settlement) -> i128 {
    settlement.currencies[0].totals.tickets.leftover
}

/// Verifies the one proof of contradicting results in `settlement`.
#[track_caller]
fn check_sale_conflict(settlement: &Settlement) {
    let [WithholdingReason::SaleConflict(conflict)] =
        Vec::from_iter(settlement.withheld_groups.iter().map(|each| &each.reason))[..]
    else {
        panic!("expected one conflict in {:?}", settlement.withheld_groups)
    };
    let file = Proof::SaleConflict(conflict.clone()).to_json();
    let proof = verify_proof_file(file.as_bytes(), None, &DirectVerifier).unwrap();
    assert!(proof.to_string().starts_with("conflicting results"));
}

#[test]
fn closing_statement_pays_tickets_and_top_ups_net_of_refunds() {
    let (mut stall, ticket, key) = (open_stall(0), issue_ticket(0), derive_key(AccountId(9)));
    let top_up = TopUp::issue(*stall.ledger.group(), key.get_public_key(), 500, 7, &derive_operator_key());
    let top_up = TestSource::from_top_up(&top_up, key.clone());
    stall.sell(&ticket, 0..100);
    stall.carry_sale(&stall.ledger.abridge_request(&stall.sign_sale_with(
        9,
        &[(&ticket, 100..400), (&top_up, 0..200)],
        |_| {},
    )));
    refund_sale(&mut stall, 1, 50).unwrap();
    let settlement = settle_checked(&[&close_stall(&mut stall)]);
    assert!(settlement.is_complete());
    assert_eq!((get_owed(&settlement, 0), get_leftover(&settlement)), (550, 600));
    let payout = settlement.currencies[0].payouts.iter().find(|payout| payout.key == key.get_public_key());
    assert_eq!(payout.map(|payout| payout.amount), Some(350));
    assert_eq!(settlement.groups[0].accounts.len(), 2);
}

#[test]
fn listed_top_up_is_paid_back_once_whether_it_was_unused_spent_or_redeemed() {
    let mut stall = open_stall(0);
    let member = stall.join_by_invite();
    let keys = [AccountId(8), AccountId(9), member].map(derive_key);
    let issue_top_up =
        |key: &SecretKey, issuer| TopUp::issue(*stall.ledger.group(), key.get_public_key(), 500, 7, &issuer);
    let mut top_ups = Vec::from_iter(keys.iter().map(|key| issue_top_up(key, derive_operator_key())));
    top_ups.extend([top_ups[0].clone(), issue_top_up(&derive_key(AccountId(7)), derive_key(FOUNDER))]);
    stall.submit_operation(member, Operation::Deposit(Box::new(top_ups[2].deposit.clone()))).unwrap();
    stall.sell(&TestSource::from_top_up(&top_ups[1], keys[1].clone()), 0..200);
    let complete = close_stall(&mut stall);
    let partial = read_file(Proof::Statement(Box::new(stall.export_sales_statement(..0)))).unwrap();
    for (statement, expected, expected_total) in [(complete, [500, 300, 500], 1500), (partial, [500, 300, 500], 1300)] {
        let settlement = settle(vec![statement], &Terms { issued_top_ups: top_ups.clone(), ..create_terms() });
        let book = &settlement.currencies[0];
        let find_payout = |key: &SecretKey| book.payouts.iter().find(|payout| payout.key == key.get_public_key());
        assert_eq!(keys.each_ref().map(|key| find_payout(key).map_or(0, |payout| payout.amount)), expected);
        assert_eq!((book.totals.owed, book.totals.deposited), (expected_total, expected_total));
        assert_eq!(book.sum_reserved_top_ups(), 1500 - expected_total);
    }
}

#[test]
fn receipts_pay_a_lost_till_and_extend_an_old_statement() {
    let (mut stall, tickets) = (open_stall(0), [0, 1].map(issue_ticket));
    let (position, first) = stall.sell(&tickets[0], 0..100);
    let statement = export_statement(&mut stall);
    let (_, second) = stall.sell(&tickets[1], 0..250);
    refund_sale(&mut stall, position, 30).unwrap();
    let receipts = [export_receipt(&stall, &first, &tickets[0]), export_receipt(&stall, &second, &tickets[1])];
    for (files, expected) in [
        (vec![&receipts[1]], 250),
        (vec![&receipts[0], &receipts[1]], 320),
        (vec![&statement, &receipts[1]], 350),
        (vec![&statement, &receipts[0], &receipts[1]], 320),
    ] {
        let settlement = settle_checked(&files);
        assert_eq!((get_owed(&settlement, 0), settlement.groups[0].charged_back), (expected, 0));
        assert_eq!((settlement.withheld_groups.len(), settlement.stale_sources.len()), (0, 1));
    }
}

#[test]
fn statement_without_a_request_is_incomplete_until_another_file_has_it() {
    let (mut stall, tickets) = (open_stall(0), [0, 1].map(issue_ticket));
    let (_, request) = stall.sell(&tickets[0], 0..100);
    let earlier = export_statement(&mut stall);
    // Its grant is only in the first request.
    stall.carry_sale(&stall.ledger.abridge_request(&stall.sign_sale(&tickets[0], 100..120)));
    stall.sell(&tickets[1], 0..250);
    stall.submit_operation(FOUNDER, Operation::Dissolve).unwrap();
    let partial = read_file(Proof::Statement(Box::new(stall.export_sales_statement(1..)))).unwrap();

    let settlement = settle_checked(&[&partial]);
    assert_eq!(settlement.withheld_groups[0].reason, WithholdingReason::MissingSales(2));
    assert_eq!(get_owed(&settlement, 0), 250);
    let find_remainder =
        |index| compute_remainder(vec![partial.clone()], create_terms(), &issue_operator_ticket(index, VALUE).ticket);
    assert_eq!(find_remainder(0), Err(MissingEvidence::Sale(*stall.ledger.group())));
    assert_eq!(find_remainder(1).unwrap().leftover, 750);
    for other in [earlier, export_receipt(&stall, &request, &tickets[0])] {
        let settlement = settle_checked(&[&partial, &other]);
        assert_eq!((settlement.is_complete(), get_owed(&settlement, 0)), (true, 370));
    }
}

#[test]
fn only_the_customers_receipt_charges_back_a_sale_that_the_stall_showed_as_rejected() {
    let (mut stall, mut other_stall, ticket) = (open_stall(0), open_stall(1), issue_ticket(0));
    let (position, request) = stall.sell(&ticket, 0..VALUE);
    let rejection = stall.sign_sale_receipt(&request, SaleResult::Rejected { position, reason: Rejection::Lapsed });
    other_stall.sell(&ticket, VALUE..2 * VALUE);
    let statements = [close_stall(&mut stall), close_stall(&mut other_stall)];

    let settlement =
        settle_checked(&[&statements[0], &statements[1], &read_receipt(rejection.clone().endorse(&ticket.key))]);
    assert_eq!([0, 1].map(|index| get_owed(&settlement, index)), [0, 1000]);
    assert_eq!(settlement.groups.iter().map(|group| group.charged_back).sum::<i128>(), 1000);
    let outcome = &settlement.currencies[0].tickets[0];
    assert_eq!((outcome.amounts.overdraft, &outcome.proof), (0, &None));
    check_sale_conflict(&settlement);

    let settlement = settle_checked(&[&statements[0], &read_receipt(rejection)]);
    assert_eq!(get_owed(&settlement, 0), 1000);
    check_sale_conflict(&settlement);
}

#[test]
fn voters_alone_cannot_add_a_sale_that_their_statement_rejects() {
    let (mut stall, ticket) = (open_stall(0), issue_ticket(0));
    let request = stall.sign_sale_with(0, &[(&ticket, 0..100)], |terms| terms.deadline_s += 10_000);
    stall.carry_sale(&request);
    let forged = read_receipt(stall.sign_sale_receipt(&request, SaleResult::Applied { position: 0, refunded: 0 }));
    let settlement = settle_checked(&[&export_statement(&mut stall), &forged]);
    assert_eq!(get_owed(&settlement, 0), 0);
    check_sale_conflict(&settlement);
    // With no statement, the customer's receipt decides.
    let settlement = settle_checked(&[&forged, &export_receipt(&stall, &request, &ticket)]);
    assert_eq!(get_owed(&settlement, 0), 0);
    check_sale_conflict(&settlement);
}

#[test]
fn two_receipts_for_one_position_are_a_proof_and_both_are_paid() {
    let (mut stall, tickets) = (open_stall(0), [0, 1].map(issue_ticket));
    let mut fork = stall.clone();
    let (first, second) = (stall.sell(&tickets[0], 0..100).1, fork.sell(&tickets[1], 0..250).1);
    let settlement =
        settle_checked(&[&export_receipt(&stall, &first, &tickets[0]), &export_receipt(&fork, &second, &tickets[1])]);
    assert_eq!(get_owed(&settlement, 0), 350);
    check_sale_conflict(&settlement);
}

#[test]
fn two_histories_pay_the_sales_of_both_and_reserve_a_contested_refund() {
    let (mut stall, tickets) = (open_stall(0), [0, 1, 2].map(issue_ticket));
    let member_ticket = issue_operator_ticket(3, VALUE);
    let member = stall.join_by_ticket(&member_ticket).unwrap();
    stall.pay_from_ticket(member, &member_ticket, 0..7, 7).unwrap();
    let (position, request) = stall.sell(&tickets[0], 0..100);
    let mut fork = stall.clone();
    stall.sell(&tickets[1], 0..200);
    fork.sell(&tickets[2], 0..400);
    refund_sale(&mut fork, position, 40).unwrap();
    let statements = [close_stall(&mut stall), close_stall(&mut fork)];
    let settlement = settle_checked(&[&statements[0], &statements[1]]);
    assert_eq!((get_owed(&settlement, 0), settlement.currencies[0].totals.tickets.reserved), (667, 40));
    assert!(settlement.withheld_groups[0].reason.get_conflict().is_some());
    let settlement = settle_checked(&[&statements[0], &statements[1], &export_receipt(&fork, &request, &tickets[0])]);
    assert_eq!((get_owed(&settlement, 0), settlement.currencies[0].totals.tickets.reserved), (667, 0));
}

#[test]
fn double_draw_is_proven_across_stalls_and_kinds_and_one_vendor_is_paid_once() {
    let bearer = issue_operator_ticket(0, VALUE);
    let (mut stall, mut other_vendor) = (open_stall(0), open_stall(1));
    let mut same_vendor = TestGroup::new(create_stall_genesis(0, 1));
    stall.sell(&TestSource::from(&bearer), 0..600);
    same_vendor.sell(&TestSource::from(&bearer), 500..700);
    let account = other_vendor.join_by_ticket(&bearer).unwrap();
    other_vendor.pay_from_ticket(account, &bearer, 0..600, 600).unwrap();
    let [first, same, other] = [stall, same_vendor, other_vendor].map(|mut each| close_stall(&mut each));
    for (second, expected_owed, expected_overdraft) in [(same, [700, 0], 0), (other, [600, 600], 200)] {
        let settlement = settle_checked(&[&first, &second]);
        assert_eq!([0, 1].map(|index| get_owed(&settlement, index)), expected_owed);
        let outcome = &settlement.currencies[0].tickets[0];
        assert!(outcome.proof.as_ref().is_some_and(|proof| proof.verify(&DirectVerifier)));
        assert_eq!(outcome.amounts.overdraft, expected_overdraft);
    }
}

#[test]
fn reissue_counts_sales_up_to_the_block() {
    let (mut stall, bearer) = (open_stall(0), issue_operator_ticket(0, VALUE));
    stall.sell(&TestSource::from(&bearer), 0..300);
    let revocation = TicketRevocation::sign(bearer.ticket.key, &derive_operator_key());
    stall.carry_item(Item::RevokeTicket(Box::new(revocation)));
    stall.carry_sale(&stall.sign_sale(&TestSource::from(&bearer), 300..900));
    let remainder = compute_remainder(vec![export_statement(&mut stall)], create_terms(), &bearer.ticket).unwrap();
    assert_eq!((remainder.leftover, remainder.reserved, remainder.stale_sources.len()), (700, 0, 0));
}

#[test]
fn receipt_needs_a_quorum_of_distinct_voters_of_a_roster_that_descends_from_genesis() {
    let (mut stall, ticket) = (TestGroup::with_voters(create_stall_genesis(0, 0), 4), issue_ticket(0));
    let (position, request) = stall.sell(&ticket, 0..100);
    let mut receipt = stall.sign_sale_receipt(&request, SaleResult::Applied { position, refunded: 0 });
    receipt.shares.truncate(3);
    assert_eq!(VerifiedSaleReceipt::verify(receipt.clone(), &DirectVerifier).unwrap().list_signers().len(), 3);
    let changes: [fn(&mut SaleReceipt); 7] = [
        |receipt| receipt.shares.truncate(2),
        |receipt| receipt.shares[2] = receipt.shares[1].clone(),
        |receipt| receipt.shares[0].clock_s += 1,
        |receipt| receipt.chain.clear(),
        |receipt| receipt.chain.iter_mut().for_each(|certificate| certificate.signatures.clear()),
        |receipt| receipt.request = receipt.request.omit_grants(|_| true),
        |receipt| *receipt = receipt.clone().endorse(&derive_key(FOUNDER)),
    ];
    for (index, change) in changes.into_iter().enumerate() {
        let mut altered = receipt.clone();
        change(&mut altered);
        assert!(read_file(Proof::SaleReceipt(Box::new(altered))).is_err(), "change {index}");
    }
}

/// A stall, a ticket, an amount, whether it lapses, the amount to refund, and whether to export a statement before.
type Purchase = (usize, usize, Amount, bool, Amount, bool);

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]

    /// Honest customers spend returned value again. The vendors are owed the tally with the closing statements and any
    /// other files, and with every receipt and any older statements.
    #[test]
    fn honest_files_settle_to_the_tally(
        purchases in prop::collection::vec((0..2usize, 0..3usize, 1..400u64, prop::bool::weighted(0.2), 0..600u64, prop::bool::weighted(0.2)), 1..20),
        selection in any::<u64>(),
    ) {
        let (mut stalls, tickets) = ([0, 1].map(open_stall), [0, 1, 2].map(issue_ticket));
        let (mut offsets, mut spent, mut expected) = ([0; 3], [0; 3], [0; 2]);
        let (mut optional_files, mut receipts) = (Vec::new(), Vec::new());
        let purchases: Vec<Purchase> = purchases;
        for (stall_index, ticket_index, amount, is_lapsed, refund, is_exported) in purchases {
            let (stall, ticket, start) = (&mut stalls[stall_index], &tickets[ticket_index], offsets[ticket_index]);
            if spent[ticket_index] + amount > VALUE || start + amount > 4 * VALUE {
                continue;
            }
            offsets[ticket_index] += amount;
            let request = stall.sign_sale_with(stall.log.len() as u64, &[(ticket, start..start + amount)], |terms| {
                terms.deadline_s += if is_lapsed { 10_000 } else { 0 };
            });
            let result = stall.carry_sale(&stall.ledger.abridge_request(&request));
            optional_files.push(export_receipt(stall, &request, ticket));
            optional_files.extend(is_exported.then(|| export_statement(stall)));
            if let Some(SaleResult::Applied { position, .. }) = result {
                let paid = amount - if refund_sale(stall, position, refund).is_ok() { refund } else { 0 };
                (spent[ticket_index], expected[stall_index]) = (spent[ticket_index] + paid, expected[stall_index] + i128::from(paid));
            }
            receipts.push(export_receipt(stall, &request, ticket));
        }
        let closings = stalls.map(|mut stall| close_stall(&mut stall));
        let selected = optional_files.iter().enumerate().filter(|(index, _)| selection >> index & 1 == 1).map(|(_, file)| file);
        for required in [&closings[..], &receipts] {
            let settlement = settle_checked(&Vec::from_iter(selected.clone().chain(required)));
            prop_assert_eq!([0, 1].map(|index| get_owed(&settlement, index)), expected);
            prop_assert_eq!(&settlement.withheld_groups, &[]);
            prop_assert!(settlement.groups.iter().all(|group| group.charged_back == 0));
            for ticket in settlement.currencies.iter().flat_map(|book| &book.tickets) {
                let index = tickets.iter().position(|each| *each.source.get_key() == ticket.key).unwrap();
                prop_assert_eq!((ticket.amounts.leftover, &ticket.proof), (i128::from(VALUE - spent[index]), &None));
            }
        }
    }
}
