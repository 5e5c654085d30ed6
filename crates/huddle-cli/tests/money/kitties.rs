//! Expenses, pending entries and continuations on nodes that are killed or paused without notice.

mod commands;

use std::collections::BTreeMap;

use huddle_engine::Phase;
use serde_json::Value;

use crate::common::{Network, Phone, wait_until};
use crate::support::Operator;

async fn form_kitty<const COUNT: usize>(network: &Network, names: [&'static str; COUNT]) -> [Phone; COUNT] {
    let mut phones = vec![network.start_phone(names[0]).await];
    phones[0].run_line(format!("create Camp --name {} --credit-limit 200", names[0])).await;
    for name in &names[1..] {
        phones.push(network.start_phone(name).await);
        join_kitty(&phones[phones.len() - 1], &phones[0]).await;
    }
    for phone in &phones {
        phone.wait_for_status(|status| status.phase == Phase::Voting && status.voter_count as usize == COUNT).await;
    }
    phones.try_into().ok().unwrap()
}

async fn join_kitty(phone: &Phone, host: &Phone) {
    phone.run_json(&["join", &host.run_text(&["invite"]).await, "--name", phone.name]).await;
}

/// Returns the net positions other than zero, by name.
fn read_nets(debts: &Value) -> BTreeMap<&str, i64> {
    let positions = debts["positions"].as_array().unwrap().iter();
    let nets = positions.map(|each| (each["party"]["name"].as_str().unwrap(), each["net"].as_i64().unwrap()));
    nets.filter(|&(_, net)| net != 0).collect()
}

/// Waits until `phone` shows the `expected` positions with `provisional_count` entries that are not final.
async fn wait_for_debts(phone: &Phone, expected: &[(&str, i64)], provisional_count: usize) -> Value {
    wait_until(async || {
        let debts = phone.run_line("debts").await;
        read_nets(&debts) == BTreeMap::from_iter(expected.iter().copied())
            && debts["provisional_entries"].as_array().unwrap().len() == provisional_count
    })
    .await;
    phone.run_line("debts").await
}

/// Bug 807.
#[tokio::test]
async fn shares_of_a_killed_member_and_a_guest_count_in_the_closing_statement() {
    let (operator, network) = (Operator::create().await, Network::start().await);
    let [ann, ben, cy, mut dev] = form_kitty(&network, ["Ann", "Ben", "Cy", "Dev"]).await;
    dev.process.kill().await.unwrap();
    for _ in 0..17 {
        ann.run_line("split 4").await;
    }
    let position = ben.run_line("split 50 Ann Ben Cy Dev --guest Eve --memo Fuel").await["position"].to_string();
    wait_for_debts(&cy, &[("Ann", 4100), ("Ben", 2300), ("Cy", -2700), ("Dev", -2700), ("Eve", -1000)], 0).await;
    cy.run_line(format!("cancel-request {position}")).await;
    ann.run_line(format!("pay-request {position}")).await;
    cy.run_line("repay Ann 15").await;
    let warning = cy.run_command(&["pay", "Ann", "1"]).await.stderr;
    assert!(warning.contains("your share of their expense still counts"), "{warning}");
    let expected = [("Ann", 2700), ("Ben", 1300), ("Cy", -300), ("Dev", -2700), ("Eve", -1000)];
    wait_for_debts(&ann, &expected, 0).await;
    ann.run_line("dissolve").await;

    let text = ann.run_text(&["statement", "--output", operator.get_path("Camp.json").to_str().unwrap()]).await;
    let words = text.split_whitespace().collect::<Vec<_>>().join(" ");
    for part in ["Dev Ann 27.00 EUR", "Eve (guest) Ben 10.00 EUR", "Cy Ben 10.00 EUR declined Fuel"] {
        assert!(words.contains(part), "{part:?} is not in {text}");
    }
    let debts = operator.run_command("debts Camp.json Camp.json --json").await.expect_json(0);
    assert_eq!((read_nets(&debts), &debts["is_provisional"]), (expected.into(), &false.into()));
    operator.write_file("empty.json", "");
    assert_eq!(operator.run_command("debts empty.json --json").await.expect_json(1)["error"]["code"], "invalid_proof");
}

#[tokio::test]
async fn pairs_of_phones_pass_on_an_expense_and_a_quorum_orders_it_without_its_author() {
    let network = Network::start().await;
    let [ann, mut ben, cy, dev, mut eve] = form_kitty(&network, ["Ann", "Ben", "Cy", "Dev", "Eve"]).await;
    // The expense of a member without a vote is in no event of its own.
    eve.suspend_voter().await;
    [&ann, &cy, &dev].iter().for_each(|phone| phone.process.pause().unwrap());
    eve.run_line("wake --no-wait").await;
    eve.run_line("split 30 @0 @1 @4 --no-wait").await;
    let expected = [("Ann", -1000), ("Ben", -1000), ("Eve", 2000)];
    assert_eq!(wait_for_debts(&ben, &expected, 1).await["is_provisional"], true);
    // The entry is stored within 250 ms of its arrival.
    tokio::time::sleep(std::time::Duration::from_secs(5)).await;
    eve.process.kill().await.unwrap();
    ben.process.kill().await.unwrap();

    let mut ben = network.start_phone("Ben").await;
    cy.process.resume().unwrap();
    wait_for_debts(&cy, &expected, 1).await;
    assert!(cy.run_text(&["debts"]).await.starts_with("NOT FINAL"));
    assert_eq!(cy.run_line("statement --timeout 1").await["debts"]["payments"], serde_json::json!([]));
    tokio::time::sleep(std::time::Duration::from_secs(5)).await;
    ben.process.kill().await.unwrap();

    [&ann, &dev].iter().for_each(|phone| phone.process.resume().unwrap());
    wait_for_debts(&ann, &expected, 0).await;
    wait_until(async || ann.run_line("debts").await["is_provisional"] == false).await;
}

#[tokio::test]
async fn entries_that_are_entered_again_count_once_after_the_first_group_revives() {
    let (operator, network) = (Operator::create().await, Network::start().await);
    let [ann, ben, cy, mut dev, mut eve] = form_kitty(&network, ["Ann", "Ben", "Cy", "Dev", "Eve"]).await;
    dev.run_line("split 50 --memo Tent").await;
    wait_for_debts(&ben, &[("Ann", -1000), ("Ben", -1000), ("Cy", -1000), ("Dev", 4000), ("Eve", -1000)], 0).await;
    let old_id = ann.run_line("status").await["group_id"].as_str().unwrap().to_owned();
    dev.process.kill().await.unwrap();
    eve.process.kill().await.unwrap();
    ben.run_line("pay @0 7 --id lunch --no-wait").await;
    cy.run_line("split 9 @0 @2 @4 --no-wait").await;

    let new_id = ben.run_line("continue").await["group_id"].take();
    assert_eq!(ben.run_line("continue").await["group_id"], new_id);
    let ann_key = ann.run_line("status").await["key"].take();
    ben.expect_error(&["pay", ann_key.as_str().unwrap(), "7", "--id", "lunch"], "ambiguous_group").await;
    for phone in [&ann, &cy] {
        join_kitty(phone, &ben).await;
    }
    assert_eq!(cy.run_line("continue --group Camp").await["group_id"], new_id);
    let debts = ann.run_line("debts").await;
    let tent = debts["expenses"].as_array().unwrap().iter().find(|each| each["reference"] == "Tent").unwrap();
    ann.run_line(format!("cancel-expense {}", tent["id"].as_str().unwrap())).await;
    let warning = ben.run_command(&["pay", "Cy", "7"]).await.stderr;
    assert!(warning.contains("pending and already counts"), "{warning}");
    let expected = [("Ann", 400), ("Ben", -2400), ("Cy", 300), ("Dev", 3000), ("Eve", -1300)];
    let debts = wait_for_debts(&ann, &expected, 2).await;
    assert_eq!((debts["groups"].as_array().unwrap().len(), &debts["is_provisional"]), (2, &true.into()));
    wait_until(async || ann.run_line("debts").await["carried_entries"].as_array().unwrap().len() == 2).await;
    let save_statement = async |group: &str, name: &str| {
        ann.run_text(&["statement", "--group", group, "--output", operator.get_path(name).to_str().unwrap()]).await
    };
    save_statement(&old_id, "stuck.json").await;
    save_statement(new_id.as_str().unwrap(), "new.json").await;

    let _dev = network.start_phone("Dev").await;
    for phone in [&ann, &ben, &cy] {
        let debts = wait_for_debts(phone, &expected, 0).await;
        assert!(debts["carried_entries"].as_array().unwrap().iter().all(|entry| entry["counted"] == "original"));
    }
    save_statement(&old_id, "revived.json").await;
    let debts = operator.run_command("debts new.json --json").await.expect_json(0);
    assert_eq!((&debts["lacks_earlier_group"], &debts["is_provisional"]), (&true.into(), &true.into()));
    for files in ["stuck.json new.json", "new.json revived.json", "revived.json new.json stuck.json new.json"] {
        let debts = operator.run_command(format!("debts {files} --json")).await.expect_json(0);
        assert_eq!(read_nets(&debts), expected.into(), "{files}");
    }
}
