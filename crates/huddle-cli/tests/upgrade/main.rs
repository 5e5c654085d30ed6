//! The data directories and files that each release wrote with `write_fixture.py`. Every later build must open them
//! whole, verify them, settle them to the same amounts, and continue their groups.

#[path = "../common/mod.rs"]
mod common;

use std::path::Path;

use common::{CommandOutput, Network, Phone, build_command};
use huddle_ledger::{Proof, verify_proof_file};
use huddle_types::DirectVerifier;
use serde_json::{Value, json};

const RELEASES: [&str; 3] = ["v2", "v3", "v4"];

/// An unpacked archive, and a radio for its nodes.
struct Fixture(Network);

impl Fixture {
    async fn unpack(names: &[&str]) -> Self {
        let network = Network::start().await;
        for name in names {
            let path = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/upgrade/{name}.tar.xz"));
            let mut tar = std::process::Command::new("tar");
            assert!(tar.arg("-xJf").arg(path).current_dir(&network.directory).status().unwrap().success());
        }
        Self(network)
    }

    fn read_text(&self, name: &str) -> String {
        std::fs::read_to_string(self.0.directory.path().join(name)).unwrap()
    }

    fn read_json(&self, name: &str) -> Value {
        serde_json::from_str(&self.read_text(name)).unwrap()
    }

    async fn run_json(&self, line: &str) -> Value {
        let mut command = build_command(&Vec::from_iter(line.split_whitespace().chain(["--json"])));
        CommandOutput::capture(command.current_dir(&self.0.directory)).await.expect_json(0)
    }

    async fn settle_statements(&self) -> Value {
        let issuer = self.read_text("issuer.txt");
        self.run_json(&format!("settle statements --issuer {issuer} --tickets tickets.csv --stalls stalls.csv")).await
    }

    async fn save_statement(&self, phone: &Phone) {
        let path = self.0.directory.path().join(format!("statements/{}.json", phone.name));
        phone.run_json(&["statement", "--output", path.to_str().unwrap()]).await;
    }
}

/// Asserts that `actual` equals `expected`, except that its objects may have more fields.
#[track_caller]
fn assert_extends(actual: &Value, expected: &Value, path: &str) {
    match (actual, expected) {
        (Value::Object(_), Value::Object(fields)) => {
            fields.iter().for_each(|(key, field)| assert_extends(&actual[key], field, &format!("{path}.{key}")));
        }
        (Value::Array(actual), Value::Array(expected)) if actual.len() == expected.len() => {
            actual.iter().zip(expected).for_each(|(actual, expected)| assert_extends(actual, expected, path));
        }
        _ => assert_eq!(actual, expected, "{path}"),
    }
}

fn get_payout(settlement: &Value, name: &str) -> Value {
    let payouts = settlement["currencies"][0]["payouts"].as_array().unwrap();
    payouts.iter().find(|payout| payout["name"] == name).map_or(json!(0), |payout| payout["amount"].clone())
}

#[tokio::test]
async fn files_verify_and_settle_as_they_did() {
    for release in RELEASES {
        let fixture = Fixture::unpack(&[release]).await;
        for (path, group_ids) in fixture.read_json("files.json").as_object().unwrap() {
            assert_eq!(fixture.run_json(&format!("verify {path}")).await["group_ids"], *group_ids, "{path}");
        }
        assert_extends(&fixture.settle_statements().await, &fixture.read_json("settlement/settlement.json"), release);
    }
}

#[tokio::test]
async fn each_node_opens_alone_with_every_entry_ticket_and_submission() {
    for release in RELEASES {
        let fixture = Fixture::unpack(&[release]).await;
        for name in ["Ann", "Ben", "Cleo", "Dev", "Eva", "Fay", "Bea", "Tia", "Ada"] {
            let (phone, state) = (fixture.0.start_phone(name).await, fixture.read_json(&format!("{name}.json")));
            for command in ["export", "pending", "ticket list"] {
                let actual = phone.run_json(&Vec::from_iter(command.split(' '))).await;
                assert_extends(&actual, &state[command], &format!("{release} {name} {command}"));
            }
            for (command, field) in [("status", "log_head"), ("status", "voters"), ("balance", "final")] {
                assert_eq!(phone.run_json(&[command]).await[field], state[command][field], "{release} {name} {field}");
            }
            fixture.save_statement(&phone).await;
        }
        let settlement = fixture.settle_statements().await;
        assert_eq!(["Bea", "Tia", "Ada"].map(|name| get_payout(&settlement, name)), [800, 1600, 0], "{release}");
    }
}

#[tokio::test]
async fn kitty_continues_with_its_pending_payment_open_split_suspended_member_and_invite() {
    for release in RELEASES {
        let fixture = Fixture::unpack(&[release]).await;
        let mut phones = Vec::new();
        for name in ["Ann", "Ben", "Cleo", "Dev", "Eva", "Newcomer"] {
            phones.push(fixture.0.start_phone(name).await);
        }
        let [ann, ben, _, dev, eva, newcomer] = &phones[..] else { unreachable!() };
        ben.run_json(&["wait", "pending"]).await;
        dev.run_json(&["pay-request", &dev.run_json(&["requests"]).await[0]["position"].to_string()]).await;
        eva.run_json(&["pay", "Ben", "5"]).await;
        newcomer.run_json(&["join", &fixture.read_text("invite.txt"), "--name", "Newcomer"]).await;
        newcomer.run_json(&["pay", "Ben", "7"]).await;
        let balance_before = fixture.read_json("Ben.json")["balance"]["final"].as_i64().unwrap();
        ben.wait_for_balance(balance_before - 400 + 1000 + 500 + 700).await;
        ann.run_json(&["dissolve"]).await;
        assert_eq!(ann.run_json(&["statement"]).await["is_closed"], true);
    }
}

#[tokio::test]
async fn stall_continues_with_its_code_tickets_top_up_and_pending_purchase() {
    for release in RELEASES {
        let fixture = Fixture::unpack(&[release]).await;
        let (vendor, ada) = (fixture.0.start_phone("Tia").await, fixture.0.start_phone("Ada").await);
        // From version 3 a purchase lapses within a minute, so an archive cannot hold a pending one.
        let pending_amount = if release == "v2" { 100 } else { 0 };
        if pending_amount > 0 {
            ada.run_json(&["wait", "pending"]).await;
        }
        ada.run_json(&["top-up", &fixture.read_text("top-up.txt")]).await;
        let newcomer = fixture.0.start_phone("Newcomer").await;
        newcomer.run_json(&["ticket", "add", &fixture.read_text("ticket.txt")]).await;
        newcomer.run_json(&["buy", &fixture.read_text("code.txt"), "9"]).await;
        vendor.wait_for_balance(1600 + pending_amount + 900).await;
        fixture.save_statement(&vendor).await;
        let settlement = fixture.settle_statements().await;
        assert_eq!(["Tia", "Ada"].map(|name| get_payout(&settlement, name)), [2500 + pending_amount, 500], "{release}");
    }
}

/// The archive holds every event that the two founders journaled, so the replay passes through each join, departure,
/// suspension and checkpoint. A changed rule would start other checkpoints than those that the events sign.
#[tokio::test]
async fn version_2_events_replay_from_genesis_to_the_same_log() {
    let fixture = Fixture::unpack(&["v2", "v2-events"]).await;
    for name in ["Ann", "Tia"] {
        let proof =
            verify_proof_file(fixture.read_text(&format!("events/{name}.json")).as_ref(), None, &DirectVerifier);
        let Proof::Statement(statement) = proof.unwrap() else { panic!("expected a statement") };
        let head = json!({ "length": statement.log().length(), "root": statement.log().compute_root() });
        assert_eq!(head, fixture.read_json(&format!("{name}.json"))["status"]["log_head"], "{name}");
    }
}

#[tokio::test]
async fn version_2_stall_refuses_returned_value_before_a_draw_is_signed() {
    let fixture = Fixture::unpack(&["v2"]).await;
    let (vendor, ada) = (fixture.0.start_phone("Tia").await, fixture.0.start_phone("Ada").await);
    for phone in [&vendor, &ada] {
        phone.run_json(&["confirm-upgrade"]).await;
    }
    let (till, customer) = (fixture.0.start_phone("Till").await, fixture.0.start_phone("Newcomer").await);
    till.run_json(&["create", "Burgers", "--issuer", &fixture.read_text("issuer.txt")]).await;
    let value = customer.run_json(&["ticket", "add", &fixture.read_text("ticket.txt")]).await["value"].take();
    let (code, amount) = (till.run_text(&["invite", "--stall"]).await, (value.as_u64().unwrap() / 100).to_string());
    let position = customer.run_json(&["buy", code.trim(), &amount]).await["position"].to_string();
    till.run_json(&["refund", &position]).await;
    let has_whole_value = async || customer.run_json(&["ticket", "list"]).await[0]["remaining"] == value;
    common::wait_until(has_whole_value).await;
    let result = customer.run_command(&["buy", &fixture.read_text("code.txt"), "1", "--json"]).await;
    assert_eq!(result.expect_json(3)["reason"], "returned_value_refused");
    assert!(has_whole_value().await);
}

#[tokio::test]
async fn confirm_upgrade_durably_enables_a_version_2_store_and_its_tickets() {
    let fixture = Fixture::unpack(&["v2"]).await;
    let mut till = fixture.0.start_phone("Tia").await;
    common::wait_until(async || till.run_json(&["status"]).await["store_notice"]["code"] == "upgrade_unconfirmed")
        .await;
    assert_ne!(till.run_json(&["status"]).await["phase"], "voting");
    till.run_json(&["confirm-upgrade"]).await;
    assert_eq!(till.run_json(&["status"]).await["store_notice"], Value::Null);
    till.process.kill().await.unwrap();

    let till = fixture.0.start_phone("Tia").await;
    assert_eq!(till.run_json(&["status"]).await["store_notice"], Value::Null);
    let ada = fixture.0.start_phone("Ada").await;
    assert_eq!(ada.run_json(&["ticket", "list"]).await[0]["is_unconfirmed"], true);
    ada.run_json(&["confirm-upgrade"]).await;
    assert_eq!(ada.run_json(&["ticket", "list"]).await[0]["is_unconfirmed"], false);
    ada.run_json(&["wait", "pending"]).await;
    ada.run_json(&["buy", &fixture.read_text("code.txt"), "1"]).await;
    till.wait_for_balance(1600 + 100 + 100).await;
}
