//! Devices that change between staff and customer.

use huddle_api::NewPrice;

use crate::common::Network;
use crate::support::{Operator, start_customer};

#[tokio::test]
async fn a_device_has_the_permissions_of_the_credential_with_which_it_last_joined() {
    tokio::join!(
        change_roles("invite --stall", "join_rejected"),
        change_roles("invite --stall --with-ledger", "invalid_invite")
    );
}

async fn change_roles(code_line: &str, used_invite_code: &str) {
    let (operator, network) = (Operator::create().await, Network::start().await);
    let till = network.start_phone("Till").await;
    till.run_line(format!("stall open {}", operator.run_text("issuer vendor Tacos --key issuer.key").await)).await;
    let code = till.run_line(code_line).await["invite"].as_str().unwrap().to_owned();
    let (sue, used_invite) = (network.start_phone("Sue").await, till.run_text(&["invite"]).await);
    sue.run_line(format!("join {used_invite}")).await;
    // A standby would take a pause of the till for its loss, and open a further stall.
    drop(sue);
    let sam = start_customer(&network, "Sam", &operator.run_text("issuer ticket 50 --key issuer.key").await).await;
    let ada = start_customer(&network, "Ada", &operator.run_text("issuer ticket 50 --key issuer.key").await).await;
    let position = ada.run_line(format!("buy {code} 8")).await["position"].take();
    sam.run_line(format!("buy {code} 2")).await;
    sam.expect_error(&["join", &used_invite], used_invite_code).await;

    sam.run_line(format!("join {}", till.run_text(&["invite"]).await)).await;
    sam.connect_group().await.create_price_code(NewPrice { amount: 450, with_ledger: false }).await.unwrap();
    sam.run_line(format!("refund {position} 1")).await;
    sam.run_line("leave").await;

    sam.run_line(format!("buy {code} 5")).await;
    // Former staff keep the vendor's identity until a join as a customer replaces their credential.
    let reopen_line = code_line.ends_with("--with-ledger").then_some("stall reopen");
    for line in [&format!("refund {position} 1"), "invite", "dissolve"].into_iter().chain(reopen_line) {
        assert!(sam.expect_rejection(line).await.is_string(), "{line}");
    }
    till.wait_for_balance(1400).await;

    // This is last, because it succeeds at a failover stall if the till pauses.
    ada.run_line(format!("join {}", till.run_text(&["invite"]).await)).await;
    ada.run_line("stall price 4.50").await;
}
