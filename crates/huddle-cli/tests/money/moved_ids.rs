//! An id that another device of the key has used, in a group that has not caught up on this one.

use std::process::Command;

use serde_json::{Value, json};

use crate::common::{Network, Phone};
use crate::support::{Operator, start_customer};

/// Restarts `phone` after copying its data directory to that of the phone `Backup`.
async fn back_up_phone(network: &Network, mut phone: Phone) -> Phone {
    phone.process.kill().await.unwrap();
    let paths = [phone.data_directory.clone(), network.directory.path().join("Backup")];
    assert!(Command::new("cp").arg("-a").args(paths).status().unwrap().success());
    network.start_phone(phone.name).await
}

fn get_group_id(status: &Value) -> &str {
    status["group_id"].as_str().unwrap()
}

/// Returns an operator's running till, and its stall's status.
async fn open_stall(operator: &Operator, network: &Network) -> (Phone, Value) {
    let till = network.start_phone("Till").await;
    let vendor = operator.run_text("issuer vendor Tacos --key issuer.key").await;
    let status = till.run_line(format!("stall open {vendor}")).await;
    (till, status)
}

/// Starts the backup `Backup` of the stopped phone `name`, on a new device if `is_moved`.
async fn start_backup(network: &Network, name: &'static str, is_moved: bool) -> Phone {
    if !is_moved {
        let [backup, target] = ["Backup", name].map(|name| network.directory.path().join(name));
        std::fs::remove_dir_all(&target).unwrap();
        std::fs::rename(backup, target).unwrap();
    }
    network.start_phone(if is_moved { "Backup" } else { name }).await
}

#[tokio::test]
async fn id_that_a_replaced_stall_may_have_executed_on_another_device_needs_the_id_of_a_group() {
    for is_moved in [true, false] {
        let (operator, network) = (Operator::create().await, Network::start().await);
        let mut till = back_up_phone(&network, open_stall(&operator, &network).await.0).await;
        till.run_line("dissolve --id end").await;
        till.process.kill().await.unwrap();
        let till = start_backup(&network, "Till", is_moved).await;
        let replacement = till.run_line("stall reopen").await;
        assert_eq!(till.expect_rejection("dissolve --id end").await, "ambiguous_group", "{is_moved}");
        // The original device has recorded every id, so it knows that this one is new.
        let option = if is_moved { format!("--group {}", get_group_id(&replacement)) } else { String::new() };
        till.run_line(format!("dissolve --id new {option}").trim()).await;
    }
}

#[tokio::test]
async fn id_that_a_lost_stall_may_have_paid_from_another_device_is_refused_at_its_replacement() {
    let (operator, network) = (Operator::create().await, Network::start().await);
    let ((till, _), staff) = (open_stall(&operator, &network).await, network.start_phone("Sam").await);
    staff.run_line(format!("join {}", till.run_text(&["invite"]).await)).await;
    let issue_ticket = async || operator.run_text("issuer ticket 50 --key issuer.key").await;
    let (ada, code) =
        (start_customer(&network, "Ada", &issue_ticket().await).await, till.run_text(&["invite", "--stall"]).await);
    ada.run_line(format!("buy {code} 1")).await;
    let ada = back_up_phone(&network, ada).await;
    ada.run_line(format!("buy {code} 5 --id lunch")).await;
    drop((ada, till));
    staff.run_line("stall reopen").await;

    let (ada, code) = (start_backup(&network, "Ada", true).await, staff.run_text(&["invite", "--stall"]).await);
    ada.run_line(format!("ticket add {}", issue_ticket().await)).await;
    assert_eq!(ada.expect_rejection(format!("buy {code} 5 --id lunch")).await, "ambiguous_group");
    let payment = json!({ "id": "lunch", "code": code, "amount": 500 });
    let error = ada.process.client().pay_stall(&serde_json::from_value(payment).unwrap()).await.unwrap_err();
    assert_eq!(error.get_code(), "ambiguous_group");
    assert_eq!(ada.run_line(format!("buy {code} 5")).await["state"], "applied");
}
