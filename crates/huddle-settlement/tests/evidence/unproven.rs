//! Value whose owner the files leave open is paid to nobody, and its group is named.

use huddle_settlement::Payment;

use super::*;

fn create_kitty() -> TestGroup {
    TestGroup::new(Genesis { credit_limit: 100, ..create_genesis(0) })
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
    let mut stall = open_old_stall(0);
    let payee = stall.join_by_ticket(&issue_ticket(0, 1)).unwrap();
    let payer = spend_ticket(&mut stall, &issue_ticket(1, 30), payee);
    archive_dormant_accounts(&mut stall);
    revive_account(&mut stall, payer);
    let statements = [export_receipt(&mut stall, payer), close_group(&mut open_old_stall(0), FOUNDER)];
    assert_eq!(summarize_settlement(&statements), (0, 0, 30, true));
}

#[test]
fn payment_with_another_payee_in_each_history_needs_the_customers_own_file() {
    let (mut stall, bearer) = (open_old_stall(0), issue_ticket(1, 50));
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
