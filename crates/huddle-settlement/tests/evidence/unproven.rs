//! Value whose owner the files leave open is paid to nobody, and its group is named.

use huddle_ledger::{Proof, verify_proof_file};
use huddle_settlement::Payment;
use huddle_types::{Hash, Purchase, PurchaseTerms};

use super::*;

fn create_kitty() -> TestGroup {
    TestGroup::new(Genesis { credit_limit: 100, ..create_genesis(0) })
}

fn transfer_amount(group: &mut TestGroup, [payer, payee]: [AccountId; 2], amount: Amount) {
    group.submit_operation(payer, Operation::new_transfer(payee, amount)).unwrap();
}

/// Returns the payouts to vendors and to members, the disputed total, and whether a group is named.
fn summarize_settlement(statements: &[VerifiedStatement]) -> (i128, i128, i128, bool) {
    let settlement = settle_checked(statements);
    let (disputed, is_named) = (settlement.currencies[0].totals.disputed, !settlement.withheld_groups.is_empty());
    (sum_payouts(&settlement, true), sum_payouts(&settlement, false), disputed, is_named)
}

#[test]
fn members_second_history_does_not_replace_the_founders() {
    let mut kitty = create_kitty();
    let member = kitty.join_by_invite();
    kitty.resume_account(member);
    kitty.run_until_idle();
    let mut copy = kitty.clone();
    transfer_amount(&mut kitty, [member, FOUNDER], 40);
    kitty.submit_operation(member, Operation::Leave).unwrap();
    kitty.run_until_idle();
    let settlement = settle(vec![close_group(&mut kitty, FOUNDER), close_group(&mut copy, member)], &Terms::default());
    assert_eq!(settlement.groups, []);
    assert!(matches!(settlement.withheld_groups[0].reason, WithholdingReason::Conflict(_)));
}

#[test]
fn founders_copy_from_after_a_join_does_not_withhold_a_kitty() {
    let mut kitty = create_kitty();
    let member = kitty.join_by_invite();
    let copy = close_group(&mut kitty.clone(), FOUNDER);
    transfer_amount(&mut kitty, [FOUNDER, member], 40);
    let settlement = settle(vec![copy, close_group(&mut kitty, member)], &Terms::default());
    assert_eq!(settlement.groups[0].payments, [Payment { payer: FOUNDER, payee: member, amount: 40 }]);
    assert!(matches!(settlement.withheld_groups[0].reason, WithholdingReason::FounderConflict(_)));
}

#[test]
fn founders_history_is_not_left_out_while_one_of_its_members_has_signed_no_other() {
    let mut kitty = create_kitty();
    let [creditor, accomplice] = [(); 2].map(|()| kitty.join_by_invite());
    let mut copy = kitty.clone();
    let common_prefix = export_statement(&mut kitty.clone(), creditor);
    transfer_amount(&mut kitty, [FOUNDER, creditor], 40);
    let statements = vec![common_prefix, close_group(&mut kitty, FOUNDER), close_group(&mut copy, accomplice)];
    assert_eq!(settle(statements, &Terms::default()).groups, []);
}

/// Either member can be the one whose key the founder generated, so a preference for either history lists a false debt.
#[test]
fn symmetric_histories_of_a_real_and_an_invented_member_list_no_debt() {
    let mut kitty = create_kitty();
    let members = [(); 2].map(|()| kitty.join_by_invite());
    let statements = members.map(|member| {
        let mut branch = kitty.clone();
        branch.resume_account(member);
        branch.run_until_idle();
        transfer_amount(&mut branch, [FOUNDER, member], 40);
        close_group(&mut branch, member)
    });
    assert_eq!(settle(statements.to_vec(), &Terms::default()).groups, []);
}

#[test]
fn stale_balance_is_paid_to_nobody() {
    let mut stall = open_stall(0);
    let customer = join_with_top_up(&mut stall, &issue_ticket(0, 1), 100);
    transfer_amount(&mut stall, [customer, FOUNDER], 10);
    let earlier_files = [export_receipt(&mut stall, customer), close_group(&mut stall.clone(), FOUNDER)];
    transfer_amount(&mut stall, [customer, FOUNDER], 90);
    archive_dormant_accounts(&mut stall);
    for earlier in earlier_files {
        assert_eq!(summarize_settlement(&[earlier, export_receipt(&mut stall, FOUNDER)]), (10, 0, 90, true));
    }
}

#[test]
fn stale_top_up_does_not_cover_a_double_draw() {
    let (mut first, mut second, bearer) = (open_stall(0), open_stall(1), issue_ticket(1, 50));
    let customer = join_with_top_up(&mut first, &issue_ticket(0, 1), 100);
    let mut statements = vec![export_receipt(&mut first, customer)];
    archive_dormant_accounts(&mut first);
    for stall in [&mut first, &mut second] {
        spend_ticket(stall, &bearer, FOUNDER);
        statements.push(export_receipt(stall, FOUNDER));
    }
    assert_eq!(summarize_settlement(&statements), (50, 0, 150, true));
}

#[test]
fn repaid_debt_of_a_missing_account_is_not_listed() {
    let mut kitty = create_kitty();
    let [debtor, creditor] = [(); 2].map(|()| kitty.join_by_invite());
    transfer_amount(&mut kitty, [debtor, creditor], 40);
    let earlier = export_statement(&mut kitty, creditor);
    transfer_amount(&mut kitty, [creditor, debtor], 30);
    archive_dormant_accounts(&mut kitty);
    let list_payments = |latest| settle(vec![earlier.clone(), latest], &Terms::default()).groups.remove(0).payments;
    assert_eq!(list_payments(export_receipt(&mut kitty, FOUNDER)), []);
    assert_eq!(
        list_payments(export_statement(&mut kitty, FOUNDER)),
        [Payment { payer: debtor, payee: creditor, amount: 10 }]
    );
}

#[test]
fn second_history_does_not_give_the_vendor_a_missing_accounts_credit() {
    let mut stall = open_stall(0);
    let payee = stall.join_by_ticket(&issue_ticket(0, 1)).unwrap();
    let payer = spend_ticket(&mut stall, &issue_ticket(1, 30), payee);
    archive_dormant_accounts(&mut stall);
    revive_account(&mut stall, payer);
    let statements = [export_receipt(&mut stall, payer), close_group(&mut open_stall(0), FOUNDER)];
    assert_eq!(summarize_settlement(&statements), (0, 0, 30, true));
}

#[test]
fn payment_with_another_payee_in_each_history_needs_the_customers_own_file() {
    let (mut stall, bearer) = (open_stall(0), issue_ticket(1, 50));
    let payee = spend_ticket(&mut stall, &issue_ticket(0, 20), FOUNDER);
    spend_ticket(&mut stall, &issue_ticket(2, 7), payee);
    let mut copy = stall.clone();
    spend_ticket(&mut stall, &bearer, FOUNDER);
    spend_ticket(&mut copy, &bearer, payee);
    let mut statements = vec![close_group(&mut stall, FOUNDER), close_group(&mut copy, FOUNDER)];
    assert_eq!(summarize_settlement(&statements), (20, 7, 50, true));
    statements.push(export_statement(&mut copy, payee));
    assert_eq!(summarize_settlement(&statements), (20, 57, 0, true));
}

#[test]
fn refund_in_one_history_is_reserved_until_the_holders_file_shows_it() {
    let (mut stall, bearer) = (open_stall(0), issue_ticket(0, 30));
    let customer = stall.join_by_ticket(&bearer).unwrap();
    let position = pay_account(&mut stall, [customer, FOUNDER], &bearer, 0..30, 30);
    let mut copy = stall.clone();
    refund_sale(&mut copy, position);
    let statements =
        [close_group(&mut stall, FOUNDER), close_group(&mut copy, FOUNDER), export_statement(&mut copy, customer)];
    let amounts = [2, 3].map(|file_count| settle_checked(&statements[..file_count]).currencies[0].totals.tickets);
    assert_eq!(amounts.map(|each| (each.drawn, each.reserved, each.leftover)), [(0, 30, 0), (0, 0, 30)]);
}

/// Returns the statement file that a node with the whole log saves at the latest checkpoint.
fn export_with_member_payments(stall: &TestGroup) -> String {
    let length = stall.ledger.get_checkpointed_length();
    let records = (0..length).zip(&stall.log).filter(|(_, record)| record.as_member_payment().is_some());
    let payments =
        records.map(|(position, record)| (position, record.clone(), stall.build_proof(position, length).unwrap()));
    Proof::Statement(Box::new(stall.export_statement().with_member_payments(payments.collect()))).to_json()
}

fn close_with_member_payments(stall: &mut TestGroup) -> VerifiedStatement {
    close_group(stall, FOUNDER);
    match verify_proof_file(export_with_member_payments(stall).as_bytes(), None, &DirectVerifier).unwrap() {
        Proof::Statement(statement) => *statement,
        other => panic!("expected a statement, got {other}"),
    }
}

/// Which file shows the payment between two customers.
#[derive(Clone, Copy, PartialEq)]
enum Evidence {
    None,
    Receipt,
    Statement,
}

/// Settles two stalls that are paid 50 from the same ticket value. In the second, a customer also pays 30 to another,
/// from a ticket that the first stall has drawn too if `is_payer_cheating`.
fn settle_payment_beside_double_draw(evidence: Evidence, is_payer_cheating: bool) -> (i128, i128, i128, bool) {
    let (mut stalls, bearer) = ([0, 1].map(open_stall), issue_ticket(1, 30));
    if is_payer_cheating {
        spend_ticket(&mut stalls[0], &bearer, FOUNDER);
    }
    let parties = [&bearer, &issue_ticket(2, 1)].map(|bearer| stalls[1].join_by_ticket(bearer).unwrap());
    let position = pay_account(&mut stalls[1], parties, &bearer, 0..30, 30);
    let mut statements = Vec::new();
    for stall in &mut stalls {
        spend_ticket(stall, &issue_ticket(0, 50), FOUNDER);
        let has_payments = evidence == Evidence::Statement;
        statements.push(if has_payments { close_with_member_payments(stall) } else { close_group(stall, FOUNDER) });
    }
    if evidence == Evidence::Receipt {
        statements.extend(stalls[1].export_receipt(position).verify(&DirectVerifier).unwrap().into_statement());
    }
    summarize_settlement(&statements)
}

#[test]
fn receipt_exempts_a_payment_from_a_dispute_unless_its_payer_drew_twice() {
    assert_eq!(settle_payment_beside_double_draw(Evidence::Receipt, false), (50, 30, 50, false));
    assert_eq!(settle_payment_beside_double_draw(Evidence::Receipt, true), (80, 0, 80, true));
}

#[test]
fn dispute_that_a_customer_bears_names_the_stall() {
    let (.., is_named) = settle_payment_beside_double_draw(Evidence::None, false);
    assert!(is_named);
}

#[test]
fn payment_between_honest_customers_bears_no_dispute_without_its_receipt() {
    assert_eq!(settle_payment_beside_double_draw(Evidence::Statement, false), (50, 30, 50, false));
    assert_eq!(settle_payment_beside_double_draw(Evidence::Statement, true), (80, 0, 80, true));
}

#[test]
#[should_panic(expected = "bug 217")]
fn payment_that_the_statement_omits_bears_no_dispute_without_its_receipt() {
    let (_, member_total, ..) = settle_payment_beside_double_draw(Evidence::None, false);
    assert_eq!(member_total, 30, "bug 217: the payment is withheld before the takings");
}

#[test]
fn statement_with_an_altered_member_payment_is_refused() {
    let mut stall = open_stall(0);
    let payee = stall.join_by_ticket(&issue_ticket(0, 1)).unwrap();
    spend_ticket(&mut stall, &issue_ticket(1, 30), payee);
    stall.certify_checkpoint();
    let mut file: serde_json::Value = serde_json::from_str(&export_with_member_payments(&stall)).unwrap();
    file["member_payments"][0][0] = 0.into();
    assert!(verify_proof_file(file.to_string().as_bytes(), None, &DirectVerifier).is_err());
}

/// Customers pay each other at random, from tickets and from what they received, and one of them draws twice.
#[test]
fn customer_that_no_double_drawn_value_can_reach_is_paid_in_full() {
    let mut exempt_total = 0;
    for seed in 0..40 {
        let mut stalls = [0, 1].map(open_stall);
        let bearers = Vec::from_iter((0..6).map(|index| issue_ticket(index, 60)));
        spend_ticket(&mut stalls[0], &bearers[0], FOUNDER);
        let stall = &mut stalls[1];
        let customers = Vec::from_iter(bearers.iter().map(|bearer| stall.join_by_ticket(bearer).unwrap()));
        let mut payments = Vec::new();
        for (&payer, bearer) in customers.iter().zip(&bearers) {
            let [payee_byte, amount_byte] = Hash::compute("test/payment", &(seed, payer)).truncate();
            let payee = AccountId((payer.0 + 1 + u32::from(payee_byte) % 6) % 7);
            let amount = 60 + Amount::from(amount_byte) % (stall.get_account(payer).balance as Amount + 1);
            pay_account(stall, [payer, payee], bearer, 0..60, amount);
            payments.push((payer, payee));
        }
        let mut reachable = vec![customers[0]];
        for _ in 0..payments.len() {
            let next = payments.iter().find(|(payer, payee)| reachable.contains(payer) && !reachable.contains(payee));
            reachable.extend(next.map(|(_, payee)| *payee));
        }
        let settlement = settle_checked(&stalls.each_mut().map(close_with_member_payments));
        assert_eq!(settlement.currencies[0].totals.disputed, 60, "seed {seed}");
        let group = settlement.groups.iter().find(|group| group.group == *stalls[1].ledger.group()).unwrap();
        for account in group.accounts[1..].iter().filter(|account| !reachable.contains(&account.account)) {
            assert_eq!(account.owed_by_issuer as i64, account.balance, "seed {seed}");
            exempt_total += account.balance;
        }
    }
    assert!(exempt_total > 0);
}

/// Has a cheat pay a ticket of 30, which an earlier stall has drawn, to the last of five customers with top-ups of 100.
/// Then runs `add_payments`, and returns what each customer bears. The takings must bear nothing.
fn list_disputed_amounts(add_payments: impl Fn(&mut TestGroup, [AccountId; 5])) -> [Amount; 5] {
    let (mut stalls, bearer) = ([0, 1].map(open_stall), issue_ticket(0, 30));
    spend_ticket(&mut stalls[0], &bearer, FOUNDER);
    let customers = [1, 2, 3, 4, 5].map(|index| join_with_top_up(&mut stalls[1], &issue_ticket(index, 1), 100));
    spend_ticket(&mut stalls[1], &issue_ticket(6, 50), FOUNDER);
    spend_ticket(&mut stalls[1], &bearer, customers[4]);
    add_payments(&mut stalls[1], customers);
    let settlement = settle_checked(&stalls.each_mut().map(close_with_member_payments));
    assert_eq!(settlement.currencies[0].totals.disputed, 30);
    let group = settlement.groups.iter().find(|group| group.group == *stalls[1].ledger.group()).unwrap();
    assert_eq!(group.accounts[0].disputed, 0);
    customers.map(|id| group.find_account(id).unwrap().disputed)
}

#[test]
fn refunds_to_a_balance_expose_no_later_payment_to_a_dispute() {
    // An account lists only its latest 32 refunds.
    for refund_count in [1, 34] {
        let amounts = list_disputed_amounts(|stall, [payee, payer, ..]| {
            for _ in 0..refund_count {
                let position = stall.log.len() as Position;
                transfer_amount(stall, [payer, FOUNDER], 30);
                refund_sale(stall, position);
            }
            transfer_amount(stall, [payer, payee], 30);
        });
        assert_eq!(amounts, [0, 0, 0, 0, 30], "refund_count {refund_count}");
    }
}

#[test]
fn customers_bear_no_more_than_an_accomplice_paid_them_despite_parallel_paths_and_cycles() {
    let amounts = list_disputed_amounts(|stall, [payee, left, right, payer, accomplice]| {
        transfer_amount(stall, [accomplice, payer], 1);
        transfer_amount(stall, [payee, payer], 99);
        for intermediary in [left, right] {
            transfer_amount(stall, [payer, intermediary], 100);
            transfer_amount(stall, [intermediary, payee], 200);
        }
    });
    assert_eq!(amounts, [0, 0, 0, 0, 30]);
    let amounts = list_disputed_amounts(|stall, [payee, intermediary, payer, holder, accomplice]| {
        transfer_amount(stall, [accomplice, payer], 1);
        transfer_amount(stall, [accomplice, holder], 29);
        transfer_amount(stall, [accomplice, FOUNDER], 100);
        transfer_amount(stall, [payee, payer], 99);
        transfer_amount(stall, [payer, intermediary], 200);
        transfer_amount(stall, [intermediary, payee], 300);
    });
    assert_eq!(amounts, [1, 0, 0, 29, 0]);
}

#[test]
fn payment_that_is_refunded_or_paid_back_exposes_no_other_to_a_dispute() {
    for is_refund in [false, true] {
        let amounts = list_disputed_amounts(|stall, [payee, payer, holder, intermediary, accomplice]| {
            let position = stall.log.len() as Position;
            transfer_amount(stall, [accomplice, payer], 30);
            if is_refund {
                refund_sale(stall, position);
            } else {
                transfer_amount(stall, [payer, accomplice], 30);
            }
            transfer_amount(stall, [payer, payee], 100);
            transfer_amount(stall, [accomplice, intermediary], 130);
            transfer_amount(stall, [intermediary, holder], 230);
        });
        assert_eq!(amounts, [0, 0, 30, 0, 0], "is_refund {is_refund}");
    }
}

#[test]
fn top_up_of_a_customer_that_refunded_a_payment_bears_no_dispute() {
    let amounts = list_disputed_amounts(|stall, [refunder, payer, ..]| {
        let position = stall.log.len() as Position;
        transfer_amount(stall, [payer, refunder], 20);
        refund_sale(stall, position);
        transfer_amount(stall, [payer, refunder], 5);
    });
    assert_eq!(amounts, [0, 0, 0, 0, 30]);
}

/// Settles a stall in which a cheat pays a customer 30 from a ticket that an earlier stall has drawn, and the customer pays
/// the cheat 30, which the cheat spends. Returns the result of [`summarize_settlement`].
fn settle_opposite_payments(is_draw_first: bool) -> (i128, i128, i128, bool) {
    let (mut stalls, bearer) = ([0, 1].map(open_stall), issue_ticket(0, 30));
    spend_ticket(&mut stalls[0], &bearer, FOUNDER);
    let stall = &mut stalls[1];
    let (cheat, customer) = (stall.join_by_ticket(&bearer).unwrap(), join_with_top_up(stall, &issue_ticket(1, 1), 100));
    for is_draw in [is_draw_first, !is_draw_first] {
        if is_draw {
            let draws = vec![bearer.sign_draw(stall.ledger.group(), &stall.get_account(cheat).key, 0..30)];
            let terms = PurchaseTerms { draws, deadline_s: PurchaseTerms::MAX_TIMEOUT_S };
            let transfer = Transfer::new(customer, 30, TransferDetails::default());
            stall.submit_operation(cheat, Operation::Purchase(Box::new(Purchase { transfer, terms }))).unwrap();
        } else {
            transfer_amount(stall, [customer, cheat], 30);
            transfer_amount(stall, [cheat, FOUNDER], 30);
        }
    }
    summarize_settlement(&stalls.each_mut().map(close_with_member_payments))
}

#[test]
fn only_a_later_opposite_payment_cancels_a_payment_with_a_double_draw() {
    assert_eq!(settle_opposite_payments(true), (30, 100, 30, false));
    assert_eq!(settle_opposite_payments(false), (60, 70, 30, true));
}

#[test]
fn top_up_of_staff_that_refunded_a_sale_bears_no_dispute() {
    let (mut stalls, bearer) = ([0, 1].map(open_stall), issue_ticket(0, 30));
    spend_ticket(&mut stalls[0], &bearer, FOUNDER);
    let stall = &mut stalls[1];
    let staff = stall.join_by_invite();
    let top_up = TopUp::issue(*stall.ledger.group(), stall.get_account(staff).key, 30, 1, &derive_operator_key());
    stall.submit_operation(staff, Operation::Deposit(Box::new(top_up.deposit))).unwrap();
    let [customer, accomplice] = [1, 2].map(|index| join_with_top_up(stall, &issue_ticket(index, 1), 100));
    spend_ticket(stall, &bearer, accomplice);
    let position = stall.log.len() as Position;
    transfer_amount(stall, [customer, FOUNDER], 30);
    refund_payment_as(stall, staff, position);
    let settlement = settle_checked(&stalls.each_mut().map(close_with_member_payments));
    let group = settlement.groups.iter().find(|group| group.group == *stalls[1].ledger.group()).unwrap();
    assert_eq!([staff, accomplice].map(|id| group.find_account(id).unwrap().disputed), [0, 30]);
}

#[test]
fn refund_that_an_account_no_longer_lists_bears_no_dispute() {
    for refund_count in [32, 33, 40] {
        let amounts = list_disputed_amounts(|stall, [payer, payee, ..]| {
            for _ in 0..refund_count {
                let position = stall.log.len() as Position;
                transfer_amount(stall, [payer, payee], 30);
                refund_sale(stall, position);
            }
        });
        assert_eq!(amounts, [0, 0, 0, 0, 30], "refund_count {refund_count}");
    }
}

#[test]
fn payee_of_the_double_drawn_ticket_bears_the_dispute_before_the_cheats_other_payees() {
    for has_loan in [false, true] {
        let amounts = list_disputed_amounts(|stall, [payee, ..]| {
            let (cheat, _) = stall.log.iter().rev().find_map(|record| record.as_member_payment()).unwrap();
            if has_loan {
                transfer_amount(stall, [payee, cheat], 30);
                transfer_amount(stall, [cheat, FOUNDER], 30);
            }
            pay_account(stall, [cheat, payee], &issue_ticket(7, 30), 0..30, 30);
        });
        assert_eq!(amounts, [0, 0, 0, 0, 30], "has_loan {has_loan}");
    }
}

#[test]
#[should_panic(expected = "bug 277")]
fn double_draw_that_a_third_account_repays_to_a_lender_does_not_reduce_the_takings() {
    let (mut stalls, bearer) = ([0, 1].map(open_stall), issue_ticket(0, 30));
    spend_ticket(&mut stalls[0], &bearer, FOUNDER);
    let stall = &mut stalls[1];
    let lender = join_with_top_up(stall, &issue_ticket(1, 1), 30);
    let borrower = stall.join_by_ticket(&issue_ticket(2, 1)).unwrap();
    transfer_amount(stall, [lender, borrower], 30);
    transfer_amount(stall, [borrower, FOUNDER], 30);
    spend_ticket(stall, &bearer, borrower);
    transfer_amount(stall, [borrower, lender], 30);
    let (vendor_total, ..) = summarize_settlement(&stalls.each_mut().map(close_with_member_payments));
    assert_eq!(vendor_total, 60, "bug 277: the takings bear the dispute");
}

#[test]
fn payee_of_a_valid_ticket_does_not_bear_the_payers_purchase_with_a_copied_one() {
    let (mut stalls, bearer) = ([0, 1].map(open_stall), issue_ticket(0, 30));
    let [_, cheat] = stalls.each_mut().map(|stall| spend_ticket(stall, &bearer, FOUNDER));
    let payee = stalls[1].join_by_ticket(&issue_ticket(1, 1)).unwrap();
    pay_account(&mut stalls[1], [cheat, payee], &issue_ticket(2, 30), 0..30, 30);
    assert_eq!(summarize_settlement(&stalls.each_mut().map(close_with_member_payments)), (30, 30, 30, false));
}

#[test]
fn payee_of_a_valid_balance_does_not_bear_the_payers_later_double_draw() {
    for (is_top_up, is_direct_purchase) in [(true, true), (true, false), (false, true), (false, false)] {
        let (mut stalls, bearer) = ([0, 1].map(open_stall), issue_ticket(0, 30));
        spend_ticket(&mut stalls[0], &bearer, FOUNDER);
        let stall = &mut stalls[1];
        let [payee, accomplice] = [1, 2].map(|index| stall.join_by_ticket(&issue_ticket(index, 1)).unwrap());
        let cheat = join_with_top_up(stall, &bearer, if is_top_up { 20 } else { 1 });
        if !is_top_up {
            spend_ticket(stall, &issue_ticket(3, 19), cheat);
        }
        transfer_amount(stall, [cheat, payee], 20);
        pay_account(stall, [cheat, if is_direct_purchase { FOUNDER } else { accomplice }], &bearer, 0..30, 30);
        if !is_direct_purchase {
            transfer_amount(stall, [accomplice, FOUNDER], 30);
        }
        let summary = summarize_settlement(&stalls.each_mut().map(close_with_member_payments));
        assert_eq!(summary, (30, 20, 30, false), "is_top_up {is_top_up}, is_direct_purchase {is_direct_purchase}");
    }
}

/// Colluding customers with top-ups pay each other and the stall at random. Two of them draw from copied tickets, also more
/// than they pay.
#[test]
fn takings_bear_no_more_than_the_colluding_customers_bought() {
    for seed in 0..200 {
        let (mut stalls, mut random) = ([0, 1].map(open_stall), super::tally::Random(Hash::compute("seed", &seed)));
        let bearers = [0, 1, 2, 3].map(|index| issue_ticket(index, 6));
        for bearer in &bearers[..2] {
            spend_ticket(&mut stalls[0], bearer, FOUNDER);
        }
        let stall = &mut stalls[1];
        spend_ticket(stall, &issue_ticket(9, 50), FOUNDER);
        let customers = bearers.each_ref().map(|bearer| join_with_top_up(stall, bearer, 1 + random.pick_below(4)));
        let (mut drawn_ends, mut sale_total) = ([0; 4], 0);
        for _ in 0..12 {
            let [payer_index, payee_index] = [(); 2].map(|()| random.pick_below(4) as usize);
            let payer = customers[payer_index];
            let payee = if payer_index == payee_index { FOUNDER } else { customers[payee_index] };
            let drawn = if payer_index < 2 { random.pick_below(7 - drawn_ends[payer_index]) } else { 0 };
            let funds = stall.get_account(payer).balance as Amount + drawn;
            let amount = funds.min(1 + random.pick_below(if payee == FOUNDER { 2 } else { 12 }));
            if drawn > 0 {
                drawn_ends[payer_index] += drawn;
                pay_account(stall, [payer, payee], &bearers[payer_index], 0..drawn_ends[payer_index], amount);
            } else if amount > 0 {
                transfer_amount(stall, [payer, payee], amount);
            }
            sale_total += if payee == FOUNDER { amount } else { 0 };
        }
        let settlement = settle(stalls.each_mut().map(close_with_member_payments).into(), &create_terms());
        assert_eq!(settlement.currencies[0].totals.disputed, drawn_ends.iter().sum::<Amount>().into(), "seed {seed}");
        let disputed: Amount = settlement.groups.iter().map(|group| group.accounts[0].disputed).sum();
        assert!(disputed <= sale_total, "seed {seed}: the takings bear {disputed}, above sale_total {sale_total}");
    }
}

#[test]
fn takings_of_a_valid_purchase_do_not_bear_a_double_draw_that_was_paid_back() {
    let (mut stalls, bearer) = ([0, 1].map(open_stall), issue_ticket(0, 30));
    spend_ticket(&mut stalls[0], &bearer, FOUNDER);
    let stall = &mut stalls[1];
    let [intermediary, payee] = [1, 2].map(|index| stall.join_by_ticket(&issue_ticket(index, 1)).unwrap());
    let cheat = spend_ticket(stall, &issue_ticket(3, 20), FOUNDER);
    pay_account(stall, [cheat, intermediary], &bearer, 0..30, 30);
    transfer_amount(stall, [intermediary, cheat], 30);
    transfer_amount(stall, [cheat, payee], 30);
    assert_eq!(summarize_settlement(&stalls.each_mut().map(close_with_member_payments)), (50, 0, 30, true));
}

#[test]
#[should_panic(expected = "bug 712")]
fn payee_of_a_valid_balance_does_not_bear_a_later_double_draw_that_was_paid_back_and_spent() {
    let (mut stalls, bearer) = ([0, 1].map(open_stall), issue_ticket(0, 30));
    spend_ticket(&mut stalls[0], &bearer, FOUNDER);
    let stall = &mut stalls[1];
    let [intermediary, payee, cheat] = [1, 2, 3].map(|index| stall.join_by_ticket(&issue_ticket(index, 1)).unwrap());
    spend_ticket(stall, &issue_ticket(4, 30), cheat);
    transfer_amount(stall, [cheat, payee], 30);
    pay_account(stall, [cheat, intermediary], &bearer, 0..30, 30);
    transfer_amount(stall, [intermediary, cheat], 30);
    transfer_amount(stall, [cheat, FOUNDER], 30);
    let (_, customer_total, ..) = summarize_settlement(&stalls.each_mut().map(close_with_member_payments));
    assert_eq!(customer_total, 30, "bug 712");
}
