//! A vendor runs a clone of its till out of range of the original, so that two customers see different histories.

use huddle_engine::Phase;

use crate::common::{Network, Phone};
use crate::support::{Operator, Stall, start_customer};

/// Copies the data and state directories of the stopped node `name`, which it cannot notice.
fn copy_device(name: &str, source: &Network, target: &Network) {
    let paths = [name.to_owned(), format!("{name}.state")].map(|name| source.directory.path().join(name));
    let status = std::process::Command::new("cp").arg("-a").args(paths).arg(target.directory.path()).status();
    assert!(status.unwrap().success());
}

async fn save_file(operator: &Operator, phone: &Phone, command: &str, file_name: &str) {
    phone.run_line(format!("{command} --output {}", operator.get_path(file_name).display())).await;
}

#[tokio::test]
async fn till_with_two_histories_is_exposed_and_settlement_honours_both() {
    let (operator, front, back) = (Operator::create().await, Network::start().await, Network::start().await);
    operator.write_file("orders.csv", "amount\n40\n40\n");
    operator.run_text("issuer ticket --csv orders.csv --output tickets.csv --key issuer.key").await;
    let tickets = operator.read_csv("tickets.csv");
    let Stall { mut vendor, group_id, code } = operator.open_stall_with_ledger(&front, "Tacos", "Tia").await;
    operator.write_file("stalls.csv", format!("group\n{group_id}\n"));
    vendor.process.kill().await.unwrap();
    copy_device("Tacos", &front, &back);
    let (till, clone) = (front.start_phone("Tacos").await, back.start_phone("Tacos").await);

    let mut ada = start_customer(&front, "Ada", &tickets[0]["ticket"]).await;
    let position = ada.run_line(format!("buy {code} 12")).await["position"].as_u64().unwrap();
    save_file(&operator, &ada, &format!("receipt {position}"), "ada.json").await;
    ada.process.kill().await.unwrap();
    drop(till);
    let bo = start_customer(&back, "Bo", &tickets[1]["ticket"]).await;
    for amount in 1..=4 {
        bo.run_line(format!("buy {code} {amount}")).await;
    }
    save_file(&operator, &bo, "statement", "bo.json").await;
    clone.run_line("dissolve").await;
    save_file(&operator, &clone, "statement", "vendor.json").await;

    let options = format!("--issuer {} --tickets tickets.csv --stalls stalls.csv --output settlement", operator.issuer);
    let summary = operator.run_command(format!("settle ada.json bo.json vendor.json {options}")).await.expect_text(3);
    assert!(summary.contains("the stall showed different histories"), "{summary}");
    let payouts = operator.read_csv("settlement/payouts.csv");
    assert_eq!(Vec::from_iter(payouts.iter().map(|row| [&row["name"], &row["owed"]])), [["Tia", "22.00"]]);
    let rows = operator.read_csv("settlement/tickets.csv");
    let find_drawn = |key| &rows.iter().find(|row| row["ticket_key"] == key).unwrap()["drawn"];
    assert_eq!([0, 1].map(|index| find_drawn(tickets[index]["ticket_key"].as_str())), ["12.00", "10.00"]);
    let finding =
        operator.run_text(format!("verify settlement/proofs/conflict-{group_id}.json --group {group_id}")).await;
    assert!(finding.contains("conflicting histories"), "{finding}");

    copy_device("Ada", &front, &back);
    let ada = back.start_phone("Ada").await;
    ada.run_command(&["buy", &code, "1", "--no-wait"]).await;
    ada.wait_for_status(|status| status.phase == Phase::Halted).await;
    save_file(&operator, &ada, "proofs", "proofs").await;
    operator.run_text(format!("verify proofs/conflict.json --group {group_id}")).await;
}
