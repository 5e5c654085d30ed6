//! What a ticket holder can and cannot spend.

use crate::common::Network;
use crate::support::{Operator, get_remaining_value, start_customer};

#[tokio::test]
async fn honest_holder_never_signs_a_double_draw_across_restarts_and_return_visits() {
    let (operator, network) = (Operator::create().await, Network::start().await);
    let ticket = operator.run_text("issuer ticket 30 --key issuer.key").await;
    let (tacos, beer) =
        (operator.open_stall(&network, "Tacos", "Tia").await, operator.open_stall(&network, "Beer", "Bert").await);
    let mut ada = start_customer(&network, "Ada", &ticket).await;
    tokio::join!(tacos.serve_customer(&ada, "5"), beer.serve_customer(&ada, "7"));

    let interrupted = format!("buy {} 3 --id round-2", beer.code);
    ada.run_line(format!("{interrupted} --no-wait")).await;
    ada.process.kill().await.unwrap();
    let ada = start_customer(&network, "Ada", &ticket).await;
    ada.run_line(interrupted).await;
    ada.run_line("leave --group Tacos").await;
    tacos.serve_customer(&ada, "4").await;
    assert_eq!(get_remaining_value(&ada).await, 1100);

    assert_eq!(ada.expect_rejection(format!("buy {} 11.01", tacos.code)).await, "ticket_exhausted");
    beer.serve_customer(&ada, "11").await;
    tacos.vendor.wait_for_balance(900).await;
    beer.vendor.wait_for_balance(2100).await;
    assert_eq!(ada.run_line("ticket proofs").await, serde_json::json!([]));
}

#[tokio::test]
async fn stall_refuses_foreign_copied_and_over_limit_tickets_without_using_their_value() {
    let (operator, stranger, network) = (Operator::create().await, Operator::create().await, Network::start().await);
    let stall = operator.open_stall(&network, "Tacos", "Tia").await;
    let ada = start_customer(&network, "Ada", &stranger.run_text("issuer ticket 99 --key issuer.key").await).await;
    ada.expect_error(&["buy", &stall.code, "1"], "invalid_invite").await;

    let ticket = operator.run_text("issuer ticket 100 --key issuer.key").await;
    ada.expect_error(&["ticket", "add", &ticket[..ticket.len() - 4]], "invalid_argument").await;
    ada.run_json(&["ticket", "add", &ticket]).await;
    assert!(ada.expect_error(&["buy", &stall.code, "1,250"], "invalid_amount").await.contains("ambiguous"));
    stall.serve_customer(&ada, "39").await;
    assert_eq!(ada.expect_rejection(format!("buy {} 40.01", stall.code)).await, "draw_limit_exceeded");
    assert_eq!(ada.run_line("ticket list").await[1]["remaining"], 6100);

    let copier = start_customer(&network, "Copier", &ticket).await;
    assert_eq!(copier.expect_rejection(format!("buy {} 1", stall.code)).await, "ticket_used");
    assert_eq!(get_remaining_value(&copier).await, 10_000);
    assert_eq!(stall.vendor.run_line("balance").await["final"], 3900);
}

#[tokio::test]
async fn proof_from_an_interim_settlement_blocks_the_ticket() {
    let (operator, network) = (Operator::create().await, Network::start().await);
    let ticket = operator.run_text("issuer ticket 30 --key issuer.key").await;
    let mut visits = Vec::new();
    for (stall_name, customer_name) in [("Tacos", "Cy"), ("Beer", "Cy2")] {
        let stall = operator.open_stall(&network, stall_name, stall_name).await;
        let customer = start_customer(&network, customer_name, &ticket).await;
        stall.serve_customer(&customer, "20").await;
        stall.vendor.run_json(&["statement", "--output", operator.get_path(stall_name).to_str().unwrap()]).await;
        visits.push((stall, customer));
    }
    operator.run_text(format!("settle Tacos Beer --issuer {} --output interim", operator.issuer)).await;
    let proof_path = operator.get_path("interim").join(&operator.read_csv("interim/tickets.csv")[0]["proof"]);
    let (stall, customer) = &visits[0];
    for member in [&stall.vendor, customer] {
        member.run_json(&["ticket", "block", proof_path.to_str().unwrap()]).await;
    }
    assert_eq!(customer.expect_rejection(format!("buy {} 1", stall.code)).await, "ticket_blocked");
    stall.vendor.run_json(&["ticket", "proofs", "--output", operator.get_path("held").to_str().unwrap()]).await;
    operator.run_text(format!("verify held/{}", proof_path.file_name().unwrap().display())).await;
}
