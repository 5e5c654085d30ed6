//! A batch pays what the operator decides of the value that the files cannot attribute, and no later batch pays it again.

use huddle_types::{Transfer, TransferDetails};

use super::*;
use crate::operator_files::get_error_message;

/// Bug 3720.
#[tokio::test]
async fn decided_reserve_is_not_paid_again_when_a_statement_lists_the_transfers() {
    let event = Event::create().await;
    event.close_listed_stall();
    let mut stall = event.found_stall(1, false);
    let [customer, bystander, recipient] = [(); 3].map(|()| stall.join_by_invite());
    event.redeem_top_up(&mut stall, customer, 2000);
    stall.submit_operation(customer, Operation::new_transfer(FOUNDER, 1500)).unwrap();
    let group_id = *stall.ledger.group();
    event.write_list("stalls.csv", "group", [group_id]);
    event.save_answer("bar", &mut stall, FOUNDER);
    event.run_payout("--stalls stalls.csv").await.expect_text(0);
    stall.submit_operation(customer, Operation::new_transfer(bystander, 500)).unwrap();
    stall.submit_operation(FOUNDER, Operation::new_transfer(recipient, 500)).unwrap();
    dissolve_stall(&mut stall);
    let statement = stall.export_sales_statement(..).with_founder_transfers(Vec::new());
    event.save_file("bar", event.build_answer(&stall, statement, FOUNDER));
    let list_payments = || [FOUNDER, bystander, recipient].map(|id| event.sum_payments(get_key(id)));
    let option = format!("--reserve-limit {group_id}:{}", get_key(bystander));
    let text = event.run_final_payout("--stalls stalls.csv").await.expect_text(0);
    assert!(text.contains(&format!("{option}=AMOUNT")), "{text}");

    let unknown_account = format!("--reserve-limit {group_id}:{group_id}=0");
    for options in [option.clone(), format!("{option}=-1"), format!("{option}=1 {option}=2"), unknown_account] {
        let output = event.run_final_payout(&format!("--stalls stalls.csv --json {options}")).await;
        assert!(get_error_message(output, "invalid_argument").contains("--reserve-limit"));
    }
    for (limit, expected) in [("3", 200), ("3", 200), ("0", 500)] {
        event.run_final_payout(&format!("--stalls stalls.csv {option}={limit}")).await.expect_text(0);
        assert!(event.run_final_payout("--stalls stalls.csv").await.expect_text(0).contains("Nothing new to pay"));
        assert_eq!(list_payments(), [1500, expected, 0]);
    }
    event.save_answer("bar", &mut stall, FOUNDER);
    let text = event.run_final_payout("--stalls stalls.csv").await.expect_text(0);
    assert!(!text.contains("OVERPAID") && !text.contains("RESERVED"), "{text}");
    assert_eq!((list_payments(), event.sum_rows(|_| true)), ([1500, 500, 0], 12_000));
}

/// Bug 3720. Two stalls of one vendor draw the same 10.00, which is withheld from the takings and from a member of the second.
#[tokio::test]
async fn batch_pays_the_account_that_does_not_bear_a_double_draw() {
    for (is_borne_by_takings, expected) in [(true, [1620, 1200]), (false, [2520, 200])] {
        let event = Event::create().await;
        event.close_listed_stall();
        let (vendor, bearer) = (event.issue_vendor("Camp"), event.issue_ticket(1));
        let [mut first, mut second] = [(1, 1000), (2, 1800)].map(|(index, amount)| {
            let mut genesis = create_genesis(index);
            genesis.extension.can_ticket_holders_vote = true;
            genesis.created_ms += index as u64;
            let mut stall = TestGroup::new(vendor.sign_stall(genesis, None));
            let camper = stall.join_by_ticket(&bearer).unwrap();
            stall.pay_from_ticket(camper, &bearer, 0..amount, amount).unwrap();
            stall
        });
        let [payer, member] = [0, 2].map(|index| second.join_by_ticket(&event.issue_ticket(index)).unwrap());
        let draw = event.issue_ticket(0).sign_draw(second.ledger.group(), &get_key(payer), 1000..2200);
        let transfer = Transfer::new(member, 1200, TransferDetails { draw: Some(draw), ..Default::default() });
        second.submit_operation(payer, Operation::Transfer(transfer)).unwrap();
        event.close_stall("first", &mut first);
        event.close_stall("second", &mut second);
        let list_payments = || [vendor.get_key(), get_key(member)].map(|key| event.sum_payments(key));
        let text = event.run_final_payout("--commission 10").await.expect_text(0);
        assert!(text.contains("--reserve-limit"), "{text}");
        assert_eq!(list_payments(), [1620, 200]);

        let key = get_key(if is_borne_by_takings { member } else { FOUNDER });
        let option = format!("--reserve-limit {}:{key}=0", second.ledger.group());
        event.run_final_payout(&option).await.expect_text(0);
        assert!(event.run_final_payout(&option).await.expect_text(0).contains("Nothing new to pay"));
        for output in [event.run_payout("").await, event.run_final_payout("").await] {
            let text = output.expect_text(0);
            assert!(!text.contains("OVERPAID"), "{text}");
        }
        assert_eq!(list_payments(), expected);
    }
}
