//! An open question reserves only the value that it concerns, and the final batch pays everybody else.

use huddle_types::{KeySeed, ReplacementTicket};

use super::*;

/// Bug 2213.
#[tokio::test]
async fn draw_at_a_strangers_group_is_reserved() {
    for is_closed in [true, false] {
        let event = Event::create().await;
        event.close_listed_stall();
        let mut stall = event.found_stall(1, false);
        stall.sell(&event.get_source(1), 0..1);
        if is_closed {
            event.close_stall("stranger", &mut stall);
        } else {
            event.save_answer("stranger", &mut stall, FOUNDER);
            event.run_final_payout("").await.expect_text(3);
            event.run_payout(&format!("--lost-stall {}", stall.ledger.group())).await.expect_text(0);
        }
        assert!(event.run_final_payout("").await.expect_text(0).contains("WITHHELD"));
        assert_eq!((event.list_ticket_payments(), event.sum_payments(get_key(FOUNDER))), ([4000, 4999], 0));
    }
}

/// Bug 2214.
#[tokio::test]
async fn unlisted_ticket_is_reserved_until_a_decision_explains_it() {
    let event = Event::create().await;
    let mut stall = event.open_stall("Tacos", 0);
    [2, 3].into_iter().for_each(|index| _ = stall.sell(&event.get_source(index), 0..1000));
    event.close_stall("tacos", &mut stall);
    let [sold_key, forged_key] = [2, 3].map(|index| event.get_ticket_key(index));
    assert!(event.run_final_payout("").await.expect_text(0).contains("UNLISTED"));
    assert_eq!((event.list_ticket_payments(), event.sum_payments(sold_key)), ([5000, 5000], 0));

    event.run_final_payout(&format!("--sold-ticket {sold_key}")).await.expect_text(0);
    event.operator.run_text(format!("issuer block {forged_key} --key issuer.key")).await;
    let options = format!("--tickets tickets.csv {}", event.operator.challenge_option);
    event.run_with_files("settle", &options).await.expect_text(0);
    event.run_final_payout("").await.expect_text(0);
    assert_eq!([sold_key, forged_key].map(|key| event.sum_payments(key)), [4000, 0]);
}

/// Bug 2216.
#[tokio::test]
async fn sale_without_its_signed_request_is_reserved_until_a_file_has_that() {
    let event = Event::create().await;
    let (mut stall, payee) = (event.open_stall("Tacos", 0), AccountId(7));
    let top_up = TestSource::from_top_up(&event.issue_top_up(&stall, payee, 2000), derive_key(payee));
    stall.sell(&event.get_source(0), 0..3000);
    stall.sell(&top_up, 0..500);
    let (position, _) = stall.sell(&top_up, 500..600);
    let statement = stall.export_sales_statement(position as usize..);
    event.save_file("staff", event.build_answer(&stall, statement, FOUNDER));
    let list_payments = || {
        [event.issue_vendor("Tacos").get_key(), event.get_ticket_key(0), get_key(payee)]
            .map(|key| event.sum_payments(key))
    };
    event.run_final_payout(&format!("--lost-stall {}", stall.ledger.group())).await.expect_text(0);
    assert_eq!(list_payments(), [100, 2000, 1400]);
    event.save_answer("till", &mut stall, FOUNDER);
    event.run_final_payout("").await.expect_text(0);
    assert_eq!(list_payments(), [3600, 2000, 1400]);
}

/// Bug 2217.
#[tokio::test]
async fn two_closed_histories_of_a_stall_are_paid() {
    let event = Event::create().await;
    for index in [0, 1] {
        let mut stall = event.open_stall("Tacos", 0);
        stall.sell(&event.get_source(index), 0..500);
        event.close_stall(&format!("history-{index}"), &mut stall);
    }
    assert!(event.run_final_payout("").await.expect_text(0).contains("different histories"));
    assert_eq!(event.list_ticket_payments(), [4500, 4500]);
}

/// Bug 2218.
#[tokio::test]
async fn two_replacements_are_paid_the_lost_tickets_value_once_in_either_order() {
    for order in [[0, 1], [1, 0]] {
        let event = Event::create().await;
        let mut stall = event.open_stall("Tacos", 0);
        for index in [0, 1] {
            let bearer = BearerTicket::issue(Currency::default(), TICKET_VALUE, KeySeed([index; 32]), &event.issuer);
            stall.sell(&TestSource::from(&bearer), 0..100);
            let revocation = TicketRevocation::sign(event.get_ticket_key(0), &event.issuer);
            event.write_list(&format!("copy-{index}.csv"), "ticket", [ReplacementTicket { bearer, revocation }]);
        }
        event.close_stall("tacos", &mut stall);
        let [first, second] = order.map(|index| format!("--tickets copy-{index}.csv"));
        event.run_final_payout(&first).await.expect_text(0);
        let text = event.run_final_payout(&format!("{first} {second} --json")).await.expect_text(0);
        assert!(text.contains("REISSUED MORE THAN ONCE"), "{text}");
        // The first batch could not know that the unlisted ticket's 1.00 belongs to the lost one.
        assert_eq!((event.sum_rows(|_| true), event.list_ticket_payments()), (10_100, [0, 5000]));
        let surplus_key = KeySeed([order[1]; 32]).to_secret_key().get_public_key();
        event.operator.run_text(format!("issuer block {surplus_key} --key issuer.key")).await;
        let options = format!("--tickets tickets.csv {first} {second} {}", event.operator.challenge_option);
        event.run_with_files("settle", &options).await.expect_text(0);
    }
}
