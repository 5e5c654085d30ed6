//! More evidence never loses a proven sale, and nobody's file moves another's money.

mod balance_tally;
mod double_draws;
mod holds;
mod missing_statements;
mod tally;
mod unproven;

use std::ops::Range;

use huddle_ledger::testing::{FOUNDER, TestGroup, create_genesis, derive_key, derive_seed};
use huddle_ledger::{Statement, VerifiedStatement};
use huddle_settlement::{Settlement, Terms, Vendor, WithholdingReason, compute_remainder, settle};
use huddle_types::{
    AccountId, Admission, Amount, BearerTicket, Currency, DirectVerifier, Genesis, GroupVersion, InviteSecret, Item,
    Join, Memo, Operation, Position, TopUp, Transfer, TransferDetails,
};

use crate::{create_terms, derive_operator_key, issue_identity, list_payouts};

fn open_stall_with_rules(index: u64, (version, can_ticket_holders_vote): (GroupVersion, bool)) -> TestGroup {
    let mut genesis = Genesis { version, ..create_genesis(index.into()) };
    genesis.created_ms += index;
    genesis.extension.can_ticket_holders_vote = can_ticket_holders_vote;
    TestGroup::new(issue_identity("Tacos").sign_stall(genesis, None))
}

fn open_stall(index: u64) -> TestGroup {
    open_stall_with_rules(index, (GroupVersion::V5, false))
}

/// Opens a stall in which a draw can pay a customer.
fn open_old_stall(index: u64) -> TestGroup {
    open_stall_with_rules(index, (GroupVersion::V4, false))
}

fn transfer_amount(group: &mut TestGroup, [payer, payee]: [AccountId; 2], amount: Amount) {
    group.submit_operation(payer, Operation::new_transfer(payee, amount)).unwrap();
}

fn issue_ticket(index: u64, value: Amount) -> BearerTicket {
    BearerTicket::issue(Currency::default(), value, derive_seed("ticket", index), &derive_operator_key())
}

/// Has `payer` draw `range` and pay `amount` to `payee`, and returns the position.
fn pay_account(
    stall: &mut TestGroup,
    [payer, payee]: [AccountId; 2],
    bearer: &BearerTicket,
    range: Range<Amount>,
    amount: Amount,
) -> Position {
    let draw = Some(bearer.sign_draw(stall.ledger.group(), &stall.get_account(payer).key, range));
    let (position, details) = (stall.log.len() as Position, TransferDetails { draw, ..Default::default() });
    stall.submit_operation(payer, Operation::Transfer(Transfer::new(payee, amount, details))).unwrap();
    position
}

/// Has a new customer pay the whole value of `bearer` to `payee`.
fn spend_ticket(stall: &mut TestGroup, bearer: &BearerTicket, payee: AccountId) -> AccountId {
    let customer = stall.join_by_ticket(bearer).unwrap();
    pay_account(stall, [customer, payee], bearer, 0..bearer.ticket.value, bearer.ticket.value);
    customer
}

fn join_with_top_up(stall: &mut TestGroup, bearer: &BearerTicket, amount: Amount) -> AccountId {
    let account = stall.join_by_ticket(bearer).unwrap();
    let top_up = TopUp::issue(*stall.ledger.group(), stall.get_account(account).key, amount, 1, &derive_operator_key());
    stall.submit_operation(account, Operation::Deposit(Box::new(top_up.deposit))).unwrap();
    account
}

/// Runs one sweep. A customer is archived by the second sweep after its last record.
fn sweep_customers(stall: &mut TestGroup) {
    let interval_ms = std::mem::replace(&mut stall.block_interval_ms, 31_000);
    stall.run_block();
    stall.block_interval_ms = interval_ms;
    stall.certify_checkpoint();
}

/// Adds so many members that the first 32 dormant accounts are archived.
fn archive_dormant_accounts(group: &mut TestGroup) {
    group.run_block();
    for index in 1000..1112 {
        if group.ledger.genesis().extension.vendor.is_some() {
            group.join_by_ticket(&issue_ticket(index, 1)).unwrap();
        } else {
            group.join_by_invite();
        }
    }
    (0..33).for_each(|_| drop(group.run_block()));
    group.certify_checkpoint();
}

fn revive_account(group: &mut TestGroup, account: AccountId) {
    if group.ledger.is_archived(account) {
        let archived = group.list_archived_accounts().into_iter().rfind(|each| each.account.id == account);
        group.carry_item(Item::Revive(archived.unwrap().into()));
    }
}

fn refund_sale(group: &mut TestGroup, position: Position) {
    let (_, &Transfer { payee, .. }) = group.log[position as usize].as_applied_transfer().unwrap();
    refund_payment_as(group, payee, position);
}

fn refund_payment_as(group: &mut TestGroup, refunder: AccountId, position: Position) {
    group.certify_checkpoint();
    let (payer, _) = group.log[position as usize].as_applied_transfer().unwrap();
    revive_account(group, payer);
    let proof = group.build_proof(position, group.ledger.get_checkpointed_length());
    let sale = (position, &group.log[position as usize], proof);
    let refund = group.ledger.prepare_refund(refunder, sale, None, Memo::default(), []).unwrap();
    group.submit_operation(refunder, refund).unwrap();
}

fn export_statement(group: &mut TestGroup, exporter: AccountId) -> VerifiedStatement {
    if !group.ledger.is_dissolved() {
        group.certify_checkpoint();
    }
    let (statement, genesis) = (group.export_statement().sign(&derive_key(exporter)), group.ledger.genesis());
    let is_customer = group.ledger.get_account(exporter).is_none_or(|account| account.extension.is_customer);
    let has_vendor_key = genesis.is_v5() && genesis.extension.vendor.is_some() && !is_customer;
    let vendor_key = issue_identity("Tacos").seed.to_secret_key();
    let statement = if has_vendor_key { statement.sign_known_stalls(&[], 0, &vendor_key) } else { statement };
    statement.verify(&DirectVerifier).unwrap()
}

/// Returns the statement at the last checkpoint from a staff device that knows `stalls`.
fn export_vendor_statement(stall: &TestGroup, stalls: &[Genesis], exported_at_ms: u64) -> VerifiedStatement {
    let vendor_key = issue_identity("Tacos").seed.to_secret_key();
    stall.export_statement().sign_known_stalls(stalls, exported_at_ms, &vendor_key).verify(&DirectVerifier).unwrap()
}

/// Returns the statement in a receipt of the active account `exporter`, which holds no archived account.
fn export_receipt(stall: &mut TestGroup, exporter: AccountId) -> VerifiedStatement {
    let (snapshot, genesis) = (stall.certify_checkpoint(), stall.ledger.genesis().clone());
    let chain = stall.select_chain(&genesis.get_initial_roster());
    Statement::new(genesis, chain, &snapshot.bytes, &[])
        .unwrap()
        .sign(&derive_key(exporter))
        .verify(&DirectVerifier)
        .unwrap()
}

fn close_group(group: &mut TestGroup, exporter: AccountId) -> VerifiedStatement {
    group.submit_operation(FOUNDER, Operation::Dissolve).unwrap();
    group.run_until_idle();
    export_statement(group, exporter)
}

/// Returns the settlement, which must reconcile and must not depend on the order or repetition of `statements`.
fn settle_checked(statements: &[VerifiedStatement]) -> Settlement {
    let settlement = settle(statements.to_vec(), &create_terms());
    assert!(settle(statements.iter().rev().chain(statements).cloned().collect(), &create_terms()) == settlement);
    let totals = settlement.currencies[0].totals;
    assert_eq!(totals.owed + totals.disputed, totals.deposited + totals.tickets.drawn);
    settlement
}

fn sum_payouts(settlement: &Settlement, is_vendor: bool) -> i128 {
    settlement.currencies[0].payouts.iter().filter(|each| each.is_vendor == is_vendor).map(|each| each.amount).sum()
}

/// Returns a statement with 20 sales of 10, and the receipt of a later sale of 4, which lacks the first customers.
fn export_statement_and_later_receipt() -> [VerifiedStatement; 2] {
    let mut stall = open_stall(0);
    for index in 0..20 {
        spend_ticket(&mut stall, &issue_ticket(index, 10), FOUNDER);
    }
    let statement = export_statement(&mut stall, FOUNDER);
    let (bearer, customer) = (issue_ticket(20, 10), stall.get_next_account());
    stall.join_by_ticket(&bearer).unwrap();
    for end in 1..=4 {
        pay_account(&mut stall, [customer, FOUNDER], &bearer, 0..end, 1);
        sweep_customers(&mut stall);
    }
    assert!(stall.ledger.is_archived(AccountId(1)));
    [statement, export_receipt(&mut stall, customer)]
}

#[test]
fn later_receipt_keeps_the_sales_of_an_earlier_statement() {
    assert_eq!(list_payouts(&settle_checked(&export_statement_and_later_receipt())), [("Tacos", 204, 0)]);
}

#[test]
fn remainder_is_refused_exactly_for_the_tickets_of_missing_accounts() {
    let [_, receipt] = export_statement_and_later_receipt();
    let remainders = [0, 20, 21]
        .map(|index| compute_remainder(vec![receipt.clone()], create_terms(), &issue_ticket(index, 10).ticket).ok());
    assert_eq!(remainders.map(|remainder| Some(remainder?.leftover)), [None, Some(6), Some(10)]);
}

#[test]
fn accomplice_of_a_double_spender_is_not_paid_in_whichever_old_stall_it_received_the_value() {
    for (pays_accomplice, expected) in [([true, true], (50, 0)), ([true, false], (100, 0)), ([false, true], (100, 0))] {
        let statements = [0, 1].map(|index| {
            let mut stall = open_old_stall(index);
            let accomplice = spend_ticket(&mut stall, &issue_ticket(index, 50), FOUNDER);
            let payee = if pays_accomplice[index as usize] { accomplice } else { FOUNDER };
            spend_ticket(&mut stall, &issue_ticket(9, 50), payee);
            close_group(&mut stall, FOUNDER)
        });
        let settlement = settle_checked(&statements);
        assert_eq!((sum_payouts(&settlement, true), sum_payouts(&settlement, false)), expected);
        assert!(!settlement.is_complete());
    }
}

#[test]
fn disputed_value_does_not_displace_a_later_sale_from_the_same_ticket() {
    let statements = [(0, 0..600), (1, 0..600), (2, 600..1000)]
        .map(|(index, range)| crate::run_stall(open_stall(index).ledger.genesis().clone(), range));
    assert_eq!(list_payouts(&settle_checked(&statements)), [("Tacos", 1000, 600)]);
}

#[test]
fn old_copy_of_the_till_cancels_no_sale() {
    let (mut stall, bearer) = (open_stall(0), issue_ticket(0, 30));
    let mut empty_copy = stall.clone();
    let customer = stall.join_by_ticket(&bearer).unwrap();
    let mut rejecting_copy = stall.clone();
    stall.pay_from_ticket(customer, &bearer, 0..30, 30).unwrap();
    spend_ticket(&mut stall, &issue_ticket(1, 60), FOUNDER);
    for _ in 0..10 {
        rejecting_copy.pay_from_ticket(customer, &bearer, 0..30, 31).unwrap_err();
    }
    let statement = close_group(&mut stall, FOUNDER);
    for copy in [&mut empty_copy, &mut rejecting_copy] {
        let settlement = settle_checked(&[statement.clone(), close_group(copy, FOUNDER)]);
        assert_eq!(list_payouts(&settlement), [("Tacos", 90, 0)]);
        assert!(matches!(settlement.withheld_groups[0].reason, WithholdingReason::ReconciledConflict(_)));
    }
}

#[test]
fn second_history_with_more_entries_keeps_a_payment_from_a_top_up() {
    let mut stall = open_stall(0);
    let customer = join_with_top_up(&mut stall, &issue_ticket(0, 30), 100);
    let mut copy = stall.clone();
    stall.submit_operation(customer, Operation::new_transfer(FOUNDER, 60)).unwrap();
    (0..2).for_each(|_| copy.submit_operation(customer, Operation::new_transfer(FOUNDER, 1)).unwrap());
    let settlement = settle_checked(&[close_group(&mut stall, FOUNDER), close_group(&mut copy, FOUNDER)]);
    assert_eq!((sum_payouts(&settlement, true), sum_payouts(&settlement, false)), (60, 40));
}

#[test]
fn receipt_of_a_second_history_that_archived_the_differing_accounts_cancels_no_sale() {
    let (mut stall, mut copy) = (open_stall(0), open_stall(0));
    spend_ticket(&mut stall, &issue_ticket(0, 90), FOUNDER);
    for index in 100..120 {
        let (key, bearer) = (derive_key(AccountId(index)).get_public_key(), issue_ticket(index.into(), 10));
        let join =
            Join { name: Default::default(), admission: Admission::from_ticket(copy.ledger.group(), &key, &bearer) };
        copy.carry_item(copy.sign_entries(AccountId(index), vec![Operation::Join(Box::new(join))]));
    }
    spend_ticket(&mut copy, &issue_ticket(1, 5), FOUNDER);
    let customer = spend_ticket(&mut copy, &issue_ticket(2, 90), FOUNDER);
    (0..3).for_each(|_| sweep_customers(&mut copy));
    assert!(copy.ledger.is_archived(AccountId(1)));
    let settlement = settle_checked(&[export_statement(&mut stall, FOUNDER), export_receipt(&mut copy, customer)]);
    assert_eq!(list_payouts(&settlement), [("Tacos", 185, 0)]);
}

#[test]
fn charge_backs_do_not_let_a_vendor_collect_a_ticket_in_each_stall() {
    let (tickets, mut statements) = ([0, 1].map(|index| issue_ticket(index, 50)), Vec::new());
    for index in 0..10 {
        let mut stall = open_old_stall(index);
        let mut copy = stall.clone();
        let [first, second] = tickets.each_ref().map(|bearer| stall.join_by_ticket(bearer).unwrap());
        pay_account(&mut stall, [first, second], &tickets[0], 0..50, 50);
        pay_account(&mut stall, [second, first], &tickets[1], 0..50, 100);
        statements.extend([export_statement(&mut stall, second), close_group(&mut copy, first)]);
    }
    let totals = settle_checked(&statements).currencies[0].totals;
    assert_eq!((totals.owed, totals.disputed, totals.tickets.leftover), (0, 500, 50));
}

#[test]
fn charge_back_leaves_the_holder_its_top_up() {
    let (mut stall, bearer) = (open_stall(0), issue_ticket(0, 30));
    let customer = join_with_top_up(&mut stall, &bearer, 20);
    let mut rewritten = stall.clone();
    rewritten.pay_from_ticket(customer, &bearer, 0..30, 30).unwrap();
    let settlement = settle_checked(&[close_group(&mut stall, customer), close_group(&mut rewritten, FOUNDER)]);
    assert_eq!((sum_payouts(&settlement, true), sum_payouts(&settlement, false)), (0, 20));
}

#[test]
fn impostor_is_withheld_without_any_vendors_statement() {
    let tacos = issue_identity("Tacos");
    let statement = crate::run_stall(Genesis { issuer: tacos.issuer, ..create_genesis(0) }, 0..50);
    let vendors = vec![Vendor { key: tacos.get_key(), name: tacos.name }];
    let totals = settle(vec![statement], &Terms { vendors, ..create_terms() }).currencies[0].totals;
    assert_eq!((totals.owed, totals.tickets.reserved), (0, 50));
}

#[test]
fn vendors_payout_keeps_the_signed_name_when_its_till_joins_again() {
    let mut stall = open_stall(0);
    let staff = stall.join_by_invite();
    spend_ticket(&mut stall, &issue_ticket(0, 30), FOUNDER);
    stall.submit_operation(FOUNDER, Operation::Leave).unwrap();
    stall.resume_account(staff);
    stall.run_until_idle();
    let group = *stall.ledger.group();
    let secret = InviteSecret::issue(&group, staff, &derive_key(staff), derive_seed("invite", 9));
    let admission = Admission::from_invite(&group, &stall.get_account(FOUNDER).key, &secret);
    stall
        .submit_operation(FOUNDER, Operation::Join(Box::new(Join { name: "Burgers".parse().unwrap(), admission })))
        .unwrap();
    assert_eq!(list_payouts(&settle_checked(&[export_statement(&mut stall, staff)])), [("Tacos", 30, 0)]);
}

/// Returns the amounts that the members of a kitty pay, if its founder also closes a copy with `copy_voter_count` voters.
fn settle_kitty_with_second_history(copy_voter_count: usize) -> Vec<Amount> {
    let genesis = Genesis { credit_limit: 100, ..create_genesis(0) };
    let (mut kitty, mut copy) = (TestGroup::new(genesis.clone()), TestGroup::with_voters(genesis, copy_voter_count));
    // The copy's second voter has the key of account 1, which signs nothing in the kitty.
    let [_, payer, payee] = [(); 3].map(|()| kitty.join_by_invite());
    [payer, payee].into_iter().for_each(|account| kitty.resume_account(account));
    kitty.run_until_idle();
    kitty.submit_operation(payer, Operation::new_transfer(payee, 60)).unwrap();
    kitty.submit_operation(FOUNDER, Operation::Leave).unwrap();
    let settlement =
        settle(vec![export_statement(&mut kitty, payee), close_group(&mut copy, FOUNDER)], &Terms::default());
    assert_eq!(settlement.withheld_groups.len(), 1);
    settlement.groups.iter().flat_map(|group| &group.payments).map(|payment| payment.amount).collect()
}

#[test]
fn history_that_only_the_founders_key_signed_does_not_withhold_a_kitty() {
    assert_eq!(settle_kitty_with_second_history(1), [60]);
}

#[test]
#[should_panic(expected = "bug 316")]
fn history_with_members_that_the_founder_invented_does_not_withhold_a_kitty() {
    assert_eq!(settle_kitty_with_second_history(2), [60], "bug 316: the kitty is withheld");
}

#[test]
fn top_up_of_the_takings_account_is_paid_to_its_device_and_not_to_the_vendor() {
    let mut stall = open_stall(0);
    spend_ticket(&mut stall, &issue_ticket(0, 7), FOUNDER);
    let device_key = stall.get_account(FOUNDER).key;
    let top_up = TopUp::issue(*stall.ledger.group(), device_key, 20, 1, &derive_operator_key());
    stall.submit_operation(FOUNDER, Operation::Deposit(Box::new(top_up.deposit))).unwrap();
    let mut payouts = settle_checked(&[close_group(&mut stall, FOUNDER)]).currencies.remove(0).payouts;
    payouts.sort_by_key(|payout| payout.is_vendor);
    let rows = Vec::from_iter(payouts.iter().map(|payout| (payout.key, payout.is_vendor, payout.amount)));
    assert_eq!(rows, [(device_key, false, 20), (issue_identity("Tacos").get_key(), true, 7)]);
}
