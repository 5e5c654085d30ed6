//! Over all batches no value is paid twice, and no lost file stops the payouts for good.

use huddle_types::SaleResult;

use super::*;
use crate::operator_files::get_error_message;

/// Returns a stall without a vendor identity whose founder has taken 15.00 of the top-up of account 1. stalls.csv lists it.
fn take_top_up(event: &Event) -> TestGroup {
    let mut stall = event.found_stall(1, false);
    let member = stall.join_by_invite();
    event.redeem_top_up(&mut stall, member, 2000);
    stall.submit_operation(member, Operation::new_transfer(FOUNDER, 1500)).unwrap();
    event.write_list("stalls.csv", "group", [stall.ledger.group()]);
    stall
}

/// Bug 2203.
#[tokio::test]
async fn takings_are_paid_once_whichever_batch_lists_the_stall() {
    for is_listed_first in [true, false] {
        let event = Event::create().await;
        event.close_listed_stall();
        let mut stall = take_top_up(&event);
        event.close_stall("bar", &mut stall);
        if is_listed_first {
            event.run_payout("--stalls stalls.csv").await.expect_text(0);
            assert!(get_error_message(event.run_final_payout("--json").await, "invalid_argument").contains("--stalls"));
            event.run_final_payout(&format!("--lost-stall {}", stall.ledger.group())).await.expect_text(0);
        } else {
            event.run_final_payout("").await.expect_text(0);
        }
        event.run_final_payout("--stalls stalls.csv").await.expect_text(0);
        assert_eq!(event.sum_payments(get_key(FOUNDER)), 1500);
    }
}

/// Bug 3625.
#[tokio::test]
async fn spent_takings_are_paid_once_although_their_stall_is_no_longer_listed() {
    let event = Event::create().await;
    event.close_listed_stall();
    let mut stall = take_top_up(&event);
    event.save_answer("bar", &mut stall, FOUNDER);
    event.run_payout("--stalls stalls.csv").await.expect_text(0);
    let recipient = stall.join_by_invite();
    stall.submit_operation(FOUNDER, Operation::new_transfer(recipient, 1000)).unwrap();
    event.close_stall("bar", &mut stall);
    for options in [format!("--lost-stall {}", stall.ledger.group()), String::new()] {
        assert!(event.run_final_payout(&options).await.expect_text(0).contains("NOT PAID"));
        assert_eq!((event.sum_payments(get_key(recipient)), event.sum_rows(|_| true)), (0, 12_000));
    }
}

/// Bug 2204.
#[tokio::test]
async fn takings_of_a_group_whose_ticket_holders_vote_are_paid_once_it_is_closed() {
    let event = Event::create().await;
    event.close_listed_stall();
    let (mut stall, bearer) = (event.found_stall(1, true), event.issue_ticket(1));
    let camper = stall.join_by_ticket(&bearer).unwrap();
    stall.pay_from_ticket(camper, &bearer, 0..3000, 3000).unwrap();
    event.write_list("stalls.csv", "group", [stall.ledger.group()]);
    event.save_answer("camp", &mut stall, FOUNDER);
    let text = event.run_payout("--stalls stalls.csv").await.expect_text(0);
    stall.submit_operation(FOUNDER, Operation::new_transfer(camper, 2000)).unwrap();
    event.close_stall("camp", &mut stall);
    event.run_final_payout("--stalls stalls.csv").await.expect_text(0);
    assert_eq!([FOUNDER, camper].map(|id| event.sum_payments(get_key(id))), [1000, 2000]);
    assert!(text.contains("DEFERRED"), "{text}");
}

/// Bugs 2644, 2810 and 2811.
#[tokio::test]
async fn only_the_recipient_bears_takings_that_the_founder_spends_after_a_batch() {
    let event = Event::create().await;
    event.close_listed_stall();
    let mut stall = take_top_up(&event);
    let [bystander, recipient] = [(); 2].map(|()| stall.join_by_invite());
    stall.submit_operation(AccountId(1), Operation::new_transfer(bystander, 500)).unwrap();
    let (position, _) = stall.sell(&event.get_source(1), 0..3000);
    event.save_answer("bar", &mut stall, FOUNDER);
    event.run_payout("--stalls stalls.csv").await.expect_text(0);
    stall.submit_operation(FOUNDER, Operation::new_transfer(recipient, 1000)).unwrap();
    let refund = huddle_types::SaleRefund { position, amount: 800, memo: Default::default() };
    stall.submit_operation(FOUNDER, Operation::SaleRefund(refund)).unwrap();
    event.close_stall("bar", &mut stall);
    let final_text = event.run_final_payout("--stalls stalls.csv").await.expect_text(0);
    assert_eq!([FOUNDER, bystander, recipient].map(|id| event.sum_payments(get_key(id))), [4500, 500, 0]);
    assert!(final_text.contains(&format!("({}): 10.00 EUR", get_key(recipient))), "{final_text}");
    assert!(final_text.contains("OVERPAID stall") && final_text.contains(" by 8.00 EUR"), "{final_text}");
}

/// Bug 2650.
#[tokio::test]
async fn only_the_unspent_top_up_of_a_founder_bears_no_commission() {
    for (spent, expected) in [(1, 8499), (4000, 4500)] {
        let event = Event::create().await;
        event.close_listed_stall();
        let mut stall = event.found_stall(1, false);
        let staff = stall.join_by_invite();
        event.redeem_top_up(&mut stall, FOUNDER, 4000);
        stall.submit_operation(FOUNDER, Operation::new_transfer(staff, spent)).unwrap();
        stall.sell(&event.get_source(1), 0..5000);
        event.write_list("stalls.csv", "group", [stall.ledger.group()]);
        event.close_stall("bar", &mut stall);
        event.run_final_payout("--stalls stalls.csv --commission 10").await.expect_text(0);
        assert_eq!(event.sum_payments(get_key(FOUNDER)), expected);
    }
}

/// Bug 2930.
#[tokio::test]
async fn refunds_do_not_count_as_the_founders_spending() {
    // An account lists only its latest 32 refunds, and those include the refunds of other members.
    for (refund_count, is_refunded_by_founder, spent, expected) in
        [(1, true, 0, 5900), (40, true, 0, 5900), (1, false, 3000, 2900)]
    {
        let event = Event::create().await;
        event.close_listed_stall();
        let mut stall = event.found_stall(1, false);
        let [customer, staff] = [(); 2].map(|()| stall.join_by_invite());
        let top_ups = [(FOUNDER, 5000), (customer, 9000)].map(|(id, amount)| event.issue_top_up(&stall, id, amount));
        event.write_list("top-ups.csv", "top_up", &top_ups);
        for (id, top_up) in [FOUNDER, customer].into_iter().zip(top_ups) {
            stall.submit_operation(id, Operation::Deposit(Box::new(top_up.deposit))).unwrap();
        }
        stall.submit_operation(customer, Operation::new_transfer(staff, 4000)).unwrap();
        stall.submit_operation(customer, Operation::new_transfer(FOUNDER, 1000)).unwrap();
        let refunder = if is_refunded_by_founder { FOUNDER } else { staff };
        for _ in 0..refund_count {
            let position = stall.log.len() as u64;
            stall.submit_operation(customer, Operation::new_transfer(refunder, 3000)).unwrap();
            stall.certify_checkpoint();
            let proof = stall.build_proof(position, stall.ledger.get_checkpointed_length());
            let original = (position, &stall.log[position as usize], proof);
            let refund = stall.ledger.prepare_refund(refunder, original, None, Default::default(), []).unwrap();
            stall.submit_operation(refunder, refund).unwrap();
        }
        if spent > 0 {
            stall.submit_operation(FOUNDER, Operation::new_transfer(staff, spent)).unwrap();
        }
        event.write_list("stalls.csv", "group", [stall.ledger.group()]);
        event.close_stall("bar", &mut stall);
        event.run_final_payout("--stalls stalls.csv --commission 10").await.expect_text(0);
        assert_eq!(event.sum_payments(get_key(FOUNDER)), expected, "{refund_count} refunds by {refunder:?}");
    }
}

/// Bug 2212.
#[tokio::test]
async fn strangers_group_does_not_stop_the_payouts_when_it_takes_a_ticket_or_disappears() {
    let event = Event::create().await;
    event.close_listed_stall();
    let mut stall = event.found_stall(1, false);
    stall.join_by_invite();
    event.save_answer("stranger", &mut stall, FOUNDER);
    event.run_payout("").await.expect_text(0);
    stall.sell(&event.get_source(1), 0..100);
    event.save_answer("stranger", &mut stall, FOUNDER);
    event.run_payout("").await.expect_text(0);
    std::fs::remove_file(event.operator.get_path("statements/stranger.json")).unwrap();
    event.run_payout("").await.expect_text(0);
}

/// Bug 2219.
#[tokio::test]
async fn statement_replaces_a_lost_receipt_unless_that_contradicted_it() {
    for (refunded, exit_code) in [(0, 0), (400, 1)] {
        let event = Event::create().await;
        let (mut stall, source) = (event.open_stall("Tacos", 0), event.get_source(0));
        let (position, request) = stall.sell(&source, 0..1000);
        event.close_stall("tacos", &mut stall);
        let receipt =
            stall.sign_sale_receipt(&request, SaleResult::Applied { position, refunded }).endorse(&source.key);
        event.save_file("receipt", Proof::SaleReceipt(Box::new(receipt)).to_json());
        event.run_payout("").await.expect_text(0);
        std::fs::remove_file(event.operator.get_path("statements/receipt.json")).unwrap();
        event.run_payout("").await.expect_text(exit_code);
        assert_eq!(event.sum_rows(|_| true), 1000 - refunded as i64);
        event.run_payout(&format!("--lost-stall {}", stall.ledger.group())).await.expect_text(0);
    }
}

/// Bug 2220.
#[tokio::test]
async fn paid_stall_whose_only_file_is_damaged_can_be_declared_lost() {
    let event = Event::create().await;
    let beer = event.issue_vendor("Beer");
    event.write_list("vendors.csv", "vendor", [&event.issue_vendor("Tacos"), &beer]);
    let mut stall = event.open_stall("Beer", 1);
    stall.sell(&event.get_source(1), 0..100);
    let (id, name) = (*stall.ledger.group(), format!("{:.16}-till", stall.ledger.group()));
    event.save_answer(&name, &mut stall, FOUNDER);
    event.run_payout("").await.expect_text(0);
    event.save_file(&name, "{");
    event.close_listed_stall();
    let message = get_error_message(event.run_payout("--json").await, "invalid_argument");
    assert!(message.contains(&format!("--lost-stall {id}")) && message.contains(&name), "{message}");
    event.run_payout(&format!("--lost-stall {id}")).await.expect_text(0);
    assert_eq!(event.sum_rows(|_| true), 1100);
    event.run_final_payout(&format!("--lost-vendor {}", beer.get_key())).await.expect_text(0);
    assert_eq!(event.sum_payments(event.get_ticket_key(0)), 4000);
}

#[tokio::test]
async fn leftover_that_a_final_batch_has_paid_is_not_paid_to_a_later_replacement() {
    let event = Event::create().await;
    event.close_listed_stall();
    event.run_final_payout("").await.expect_text(0);
    event.run_reissue("--accept-stale").await.expect_json(0);
    event.run_final_payout("").await.expect_text(0);
    assert_eq!(event.sum_rows(|_| true), 10_000);
}

#[tokio::test]
async fn batch_whose_csv_file_was_never_published_is_reported_as_new_once() {
    let event = Event::create().await;
    event.close_listed_stall();
    event.run_payout("").await.expect_text(0);
    // The state after an interruption between the two renames.
    let [published, pending] =
        ["batch-1.csv", ".batch-1.pending"].map(|name| event.operator.get_path(&format!("payouts/{name}")));
    std::fs::rename(published, pending).unwrap();
    assert!(event.run_payout("").await.expect_text(0).contains("pays 10.00 EUR"));
    assert!(event.run_payout("").await.expect_text(0).contains("Nothing new to pay"));
    assert_eq!(event.sum_rows(|_| true), 1000);
}

/// Bug 2203.
#[tokio::test]
async fn stall_that_was_declared_lost_earlier_must_still_be_listed() {
    let event = Event::create().await;
    event.close_listed_stall();
    let mut stall = take_top_up(&event);
    event.save_answer("bar", &mut stall, FOUNDER);
    let options = format!("--stalls stalls.csv --commission 10 --lost-stall {}", stall.ledger.group());
    event.run_payout(&options).await.expect_text(0);
    get_error_message(event.run_final_payout("--json").await, "invalid_argument");
    event.run_final_payout("--stalls stalls.csv").await.expect_text(0);
    assert_eq!(event.sum_payments(get_key(FOUNDER)), 1350);
}

/// Bug 2817.
#[tokio::test]
async fn run_without_a_new_batch_names_a_refused_file() {
    let event = Event::create().await;
    event.close_listed_stall();
    event.run_payout("").await.expect_text(0);
    event.save_file("damaged", "{");
    let text = event.run_payout("").await.expect_text(0);
    assert!(text.contains("Nothing new to pay") && text.contains("REFUSED"), "{text}");
}

/// Bug 2741. The totals are the same if the founder pays the bystander, and the customer pays the recipient.
#[tokio::test]
async fn spent_takings_are_paid_once_although_members_have_paid_each_other() {
    let event = Event::create().await;
    event.close_listed_stall();
    let mut stall = take_top_up(&event);
    event.save_answer("bar", &mut stall, FOUNDER);
    event.run_payout("--stalls stalls.csv").await.expect_text(0);
    let [bystander, recipient] = [(); 2].map(|()| stall.join_by_invite());
    stall.submit_operation(AccountId(1), Operation::new_transfer(bystander, 500)).unwrap();
    stall.submit_operation(FOUNDER, Operation::new_transfer(recipient, 500)).unwrap();
    event.close_stall("bar", &mut stall);
    assert!(event.run_final_payout("--stalls stalls.csv").await.expect_text(0).contains("NOT PAID"));
    assert_eq!(event.sum_rows(|_| true), 12_000);
    assert_eq!([FOUNDER, bystander, recipient].map(|id| event.sum_payments(get_key(id))), [1500, 500, 0]);
}

/// Bug 2741.
#[tokio::test]
async fn spent_takings_are_reserved_until_a_statement_lists_the_transfers() {
    let event = Event::create().await;
    event.close_listed_stall();
    let mut stall = take_top_up(&event);
    event.save_answer("bar", &mut stall, FOUNDER);
    event.run_payout("--stalls stalls.csv").await.expect_text(0);
    let [bystander, recipient] = [(); 2].map(|()| stall.join_by_invite());
    stall.submit_operation(AccountId(1), Operation::new_transfer(bystander, 500)).unwrap();
    stall.submit_operation(FOUNDER, Operation::new_transfer(recipient, 500)).unwrap();
    dissolve_stall(&mut stall);
    let statement = stall.export_sales_statement(..).with_founder_transfers(Vec::new());
    event.save_file("bar", event.build_answer(&stall, statement, FOUNDER));
    let list_payments = || [FOUNDER, bystander, recipient].map(|id| event.sum_payments(get_key(id)));
    let text = event.run_final_payout("--stalls stalls.csv").await.expect_text(0);
    assert_eq!(list_payments(), [1500, 0, 0]);
    for key in [bystander, recipient].map(get_key) {
        assert!(
            text.lines().any(|line| line.starts_with("RESERVED") && line.contains(&format!("{key}): 5.00"))),
            "{text}"
        );
    }
    event.save_answer("bar", &mut stall, FOUNDER);
    assert!(!event.run_final_payout("--stalls stalls.csv").await.expect_text(0).contains("RESERVED"));
    assert_eq!((list_payments(), event.sum_rows(|_| true)), ([1500, 500, 0], 12_000));
}
