//! The data directories and files that each release wrote with `write_fixture.py`. Every later build must open them
//! whole, verify them, and settle them to the same amounts.

mod archives;
#[path = "../common/mod.rs"]
mod common;
mod golden;
mod running;

use std::collections::BTreeSet;
use std::path::Path;

use common::{CommandOutput, Network, Phone, build_command};
use huddle_ledger::{Proof, verify_proof_file};
use huddle_types::DirectVerifier;
use serde_json::{Value, json};

/// The fixtures, by format version. Release 0.4.1 wrote `v4.1`, which alone has the directory `market`.
const RELEASES: [&str; 4] = ["v2", "v3", "v4", "v4.1"];

/// An unpacked fixture, and a radio for its nodes.
struct Fixture(Network);

const CHALLENGE: huddle_types::Challenge = huddle_types::Challenge([1; 10]);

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

    /// Returns cell number `index` among those of the CSV file `name` that start with `prefix`.
    fn find_cell(&self, name: &str, index: usize, prefix: &str) -> String {
        let text = self.read_text(name);
        text.split([',', '\r', '\n']).filter(|cell| cell.starts_with(prefix)).nth(index).unwrap().to_owned()
    }

    async fn run_command(&self, line: &str) -> CommandOutput {
        let mut command = build_command(&Vec::from_iter(line.split_whitespace()));
        CommandOutput::capture(command.current_dir(&self.0.directory)).await
    }

    async fn run_json(&self, line: &str) -> Value {
        self.run_command(&format!("{line} --json")).await.expect_json(0)
    }

    /// Returns the id of the group of the statement at `path`.
    async fn read_group_id(&self, path: &str) -> String {
        self.run_json(&format!("verify {path}")).await["group_ids"][0].as_str().unwrap().to_owned()
    }

    /// Release 0.4.1 recorded no block, so this first records the one that its stall has entered. `unanswered_tills`
    /// names the tills that must be reported because they have not signed the challenge.
    async fn settle_market(&self, unanswered_tills: &[&str]) -> Value {
        let blocked_ticket = self.find_cell("market/tickets.csv", 2, "huddle-ticket:");
        self.run_json(&format!("issuer block {blocked_ticket} --key market/issuer.key --decisions decisions.csv"))
            .await;
        let (mut unclosed_ids, mut unanswered_ids) = (BTreeSet::new(), BTreeSet::new());
        for till in ["Sam", "Uma", "Vic"] {
            let id = self.read_group_id(&format!("market/statements/{till}.json")).await;
            unanswered_ids.extend(unanswered_tills.contains(&till).then(|| id.clone()));
            unclosed_ids.insert(id);
        }
        let issuer = self.read_text("market/issuer.txt");
        let lists = "--tickets market/tickets.csv --vendors market/vendors.csv --decisions decisions.csv";
        let line = format!("settle market/statements --issuer {issuer} {lists} --challenge {CHALLENGE}");
        self.settle_archives(&line, unclosed_ids, unanswered_ids).await
    }

    async fn settle_statements(&self) -> Value {
        let issuer = self.read_text("issuer.txt");
        let line = format!("settle statements --issuer {issuer} --tickets tickets.csv --stalls stalls.csv");
        let unclosed_id = self.read_group_id("statements/TiaStall.json").await;
        self.settle_archives(&line, [unclosed_id].into(), BTreeSet::new()).await
    }

    /// Runs the `settle` command `line`, which must report exactly `unclosed_ids` and `unanswered_ids`. The statement of an
    /// unclosed archive may lack sales (bug 911), so the exit status must be 3 until `--lost-stall` names each, also when no
    /// stall is unanswered. The payouts must not depend on that.
    async fn settle_archives(
        &self,
        line: &str,
        unclosed_ids: BTreeSet<String>,
        unanswered_ids: BTreeSet<String>,
    ) -> Value {
        let settle_with_lost_stalls = async |ids: &BTreeSet<String>, expected_status| {
            let options = String::from_iter(ids.iter().map(|id| format!(" --lost-stall {id}")));
            self.run_command(&format!("{line}{options} --json")).await.expect_json(expected_status)
        };
        let incomplete = settle_with_lost_stalls(&BTreeSet::new(), 3).await;
        assert_eq!(list_stale_stalls(&incomplete), [unclosed_ids.clone(), unanswered_ids.clone()]);
        let answered = settle_with_lost_stalls(&unanswered_ids, 3).await;
        assert_eq!(list_stale_stalls(&answered), [&unclosed_ids - &unanswered_ids, BTreeSet::new()]);
        assert!(answered["stale_sources"].as_array().unwrap().iter().all(|each| each.get("vendor").is_none()));
        let complete = settle_with_lost_stalls(&unclosed_ids, 0).await;
        assert_eq!([&answered["currencies"], &complete["currencies"]], [&incomplete["currencies"]; 2]);
        complete
    }

    async fn save_statement(&self, phone: &Phone) {
        let path = self.0.directory.path().join(format!("statements/{}.json", phone.name));
        phone.run_json(&["statement", "--output", path.to_str().unwrap()]).await;
    }
}

impl Phone {
    /// Like [`Phone::wait_for_balance`], in the group that a command selects by default.
    async fn wait_for_selected_balance(&self, expected_balance: i64) {
        common::wait_until(async || self.run_json(&["balance"]).await["final"] == expected_balance).await;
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

/// Returns the ids that `settlement` reports as not closed, and those that it reports as unanswered.
fn list_stale_stalls(settlement: &Value) -> [BTreeSet<String>; 2] {
    let sources = settlement["stale_sources"].as_array().unwrap().iter();
    let unanswered = sources.clone().filter_map(|each| each["unanswered_stalls"].as_array()).flatten();
    let parse_id = |id: &Value| id.as_str().unwrap().to_owned();
    [sources.filter_map(|each| each.get("stall")).map(parse_id).collect(), unanswered.map(parse_id).collect()]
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
    let fixture = Fixture::unpack(&["v4.1"]).await;
    // Sam and Vic's vendor has no closing statement, so only its stalls are reported.
    // Sam is also staff of Vic's stall, and has not signed the challenge.
    let key = fixture.read_json("market/statements/Sam.json")["proof"]["statement"]["exporter"][0].take();
    let decisions = format!("decision,id\nlost_device,{}\n", key.as_str().unwrap());
    std::fs::write(fixture.0.directory.path().join("decisions.csv"), decisions).unwrap();
    let mut settlement = fixture.settle_market(&["Uma"]).await;
    // Release 0.4.1 listed the reserved value of the blocked ticket as its leftover: bug 804.
    let book = &mut settlement["currencies"][0];
    let index = book["tickets"].as_array().unwrap().iter().position(|ticket| ticket["hold"] == "blocked").unwrap();
    let held_value = book["tickets"][index]["amounts"]["reserved"].as_i64().unwrap();
    assert!(held_value > 0);
    for path in ["/totals/tickets".to_owned(), format!("/tickets/{index}/amounts")] {
        let amounts = book.pointer_mut(&path).unwrap();
        for (name, change) in [("reserved", -held_value), ("leftover", held_value)] {
            amounts[name] = (amounts[name].as_i64().unwrap() + change).into();
        }
    }
    assert_extends(&settlement, &fixture.read_json("market/settlement/settlement.json"), "market");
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

/// The fixture holds every event that the two founders journaled, so the replay passes through each join, departure,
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
async fn confirm_upgrade_durably_enables_the_tickets_of_release_0_1() {
    let fixture = Fixture::unpack(&["v2"]).await;
    let mut ada = fixture.0.start_phone("Ada").await;
    assert_eq!(ada.run_json(&["ticket", "list"]).await[0]["is_unconfirmed"], true);
    ada.run_json(&["confirm-upgrade"]).await;
    ada.process.kill().await.unwrap();
    let ada = fixture.0.start_phone("Ada").await;
    assert_eq!(ada.run_json(&["ticket", "list"]).await[0]["is_unconfirmed"], false);
    assert_eq!(ada.run_json(&["status"]).await["phase"], "archived");
}
