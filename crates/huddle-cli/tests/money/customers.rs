//! Customers that pay a stall without holding its ledger, on real processes.

use std::collections::BTreeMap;
use std::process::Command;
use std::time::Duration;

use huddle_api::{PurchaseQuery, StallPayment};
use huddle_engine::PurchaseState;
use serde_json::{Value, json};

use crate::common::{Network, Phone, wait_until};
use crate::support::{Operator, get_remaining_value, start_customer};

/// A vendor's stall, and a customer with a ticket of 50.00.
struct Market {
    operator: Operator,
    network: Network,
    till: Phone,
    code: String,
    ada: Phone,
}

impl Market {
    async fn start(network: Network) -> Self {
        let (operator, till) = (Operator::create().await, network.start_phone("Till").await);
        till.run_line(format!("stall open {}", operator.run_text("issuer vendor Tacos --key issuer.key").await)).await;
        let code = till.run_text(&["invite", "--stall", "--with-ledger=false"]).await.trim().to_owned();
        let ada = start_customer(&network, "Ada", &operator.run_text("issuer ticket 50 --key issuer.key").await).await;
        Self { operator, network, till, code, ada }
    }

    fn run_script(&self, script: &str) {
        assert!(
            Command::new("sh").args(["-ec", script]).current_dir(&self.network.directory).status().unwrap().success()
        );
    }

    /// Returns the position of each applied sale by its memo, and fails if a memo has two.
    async fn list_sales(&self) -> BTreeMap<String, Value> {
        let (mut sales, page) = (BTreeMap::new(), self.till.run_line("stall sales --limit 1000").await);
        for entry in page["entries"].as_array().unwrap() {
            let memo = entry["reference"].as_str().unwrap().to_owned();
            assert_eq!(sales.insert(memo, entry["position"].clone()), None, "{entry}");
        }
        sales
    }
}

#[tokio::test]
async fn commands_of_a_member_keep_working_for_a_customer() {
    let Market { operator, network: _network, till, code, ada } = Market::start(Network::start().await).await;
    assert!(code.starts_with("huddle-stall:"));
    assert!(till.run_text(&["status"]).await.contains("Only this device holds the stall's sales"));
    let position = ada.run_line(format!("buy {code} 12,50 --id lunch --name Ada")).await["position"].take();
    assert_eq!(ada.run_line("wait lunch").await["position"], position);
    let price_code = till.run_line("stall price 4.50 --with-ledger=false").await["code"].take();
    let price_code = price_code.as_str().unwrap();
    ada.expect_error(&["buy", price_code, "4"], "invalid_argument").await;
    assert!(ada.run_text(&["buy", price_code, "4.50"]).await.contains("to the verified stall \"Tacos\""));
    assert_eq!(ada.expect_rejection(format!("buy {price_code} 4.50")).await, "price_code_paid");
    assert!(till.run_text(&["stall", "sales"]).await.contains("customer Ada"));

    till.run_line(format!("refund {position} 2.50")).await;
    let history = ada.run_line("history").await;
    assert_eq!((&history["entries"][2]["refunded_amount"], &history["is_current"]), (&json!(250), &json!(true)));
    assert!(ada.run_text(&["balance"]).await.contains("35.50 EUR"));
    assert!(ada.run_text(&["export"]).await.contains(",12.50,-10.00,EUR,applied"));
    assert!(ada.run_text(&["purchases"]).await.contains("2.50 EUR refunded"));

    let status = ada.run_line("status").await;
    let [group_id, key] = ["group_id", "key"].map(|field| status[field].as_str().unwrap());
    let top_up =
        operator.run_text(format!("issuer top-up 20 --group {group_id} --account {key} --key issuer.key")).await;
    ada.run_line(format!("top-up {top_up}")).await;
    ada.run_line(format!("buy {code} 15")).await;
    assert_eq!(
        (ada.run_line("balance").await["final"].take(), get_remaining_value(&ada).await),
        (json!(500), json!(3550))
    );

    for command in [&["statement"][..], &["history", "--all"], &["invite"]] {
        ada.expect_error(command, "customer_only").await;
    }
    for line in ["pending", "sleep", "wake", "leave", "delete"] {
        ada.run_line(line).await;
    }
    assert_eq!(ada.run_line("groups").await["groups"], json!([]));
    assert_eq!(ada.run_line(format!("buy {code} 12,50 --id lunch")).await["position"], position);
    till.wait_for_balance(2950).await;
}

#[tokio::test]
async fn visited_stall_is_not_the_default_group_of_a_member() {
    let Market { network: _network, till: _till, code, ada, .. } = Market::start(Network::start().await).await;
    ada.run_line("create Camp").await;
    ada.run_line(format!("buy {code} 1 --id first")).await;
    ada.run_line("deposit 7 --id first").await;
    assert_eq!(ada.run_line("balance").await["final"], 700);
    assert_eq!(ada.run_line("status --group Tacos").await["is_visit"], true);
}

/// The delay before each kill sweeps the exchange, which takes two round trips of 40 ms.
#[tokio::test]
async fn kills_and_restores_during_purchases_pay_each_id_once_and_conserve_the_ticket() {
    let mut market = Market::start(Network::start_with_radio_options(&["--latency-ms=20", "--loss=0.05"]).await).await;
    market.run_script("cp -a Ada backup");
    let mut interrupted_states = Vec::new();
    for index in 0..24 {
        let payment =
            json!({ "id": format!("id-{index}"), "code": market.code, "amount": 100, "reference": index.to_string() });
        let payment: StallPayment = serde_json::from_value(payment).unwrap();
        let client = market.ada.process.client().clone();
        client.pay_stall(&payment).await.unwrap();
        tokio::time::sleep(Duration::from_millis(index / 3 * 15)).await;
        interrupted_states.push(client.list_purchases(PurchaseQuery::default()).await.unwrap().purchases[0].state);
        market.ada.process.kill().await.unwrap();
        match index % 3 {
            0 => market.run_script("rm -r Ada; cp -a backup Ada"),
            1 => {
                market.till.process.kill().await.unwrap();
                market.till = market.network.start_phone("Till").await;
            }
            _ => {}
        }
        market.ada = market.network.start_phone("Ada").await;
        let line = format!("buy {} 1 --id id-{index} --memo {index}", market.code);
        let position = market.ada.run_line(line).await["position"].take();
        wait_until(async || market.list_sales().await.get(&index.to_string()) == Some(&position)).await;
        assert_eq!(get_remaining_value(&market.ada).await, 5000 - 100 * (index + 1));
    }
    assert_eq!(market.list_sales().await.len(), 24);
    for expected in [PurchaseState::Waiting, PurchaseState::Unanswered] {
        assert!(interrupted_states.contains(&expected), "{interrupted_states:?}");
    }
}
