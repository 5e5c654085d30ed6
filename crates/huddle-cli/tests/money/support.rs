//! An operator with no node, and the steps that several tests share.

use std::collections::BTreeMap;
use std::path::PathBuf;

use huddle_api::GroupClient;
use huddle_engine::Phase;
use serde_json::Value;
use tempfile::TempDir;

use crate::common::{CommandOutput, Network, Phone, build_command, run_with_timeout, wait_until};

pub type CsvRow = BTreeMap<String, String>;

/// Splits a command line whose arguments hold no whitespace.
fn split_arguments(line: &str) -> Vec<&str> {
    line.split_whitespace().collect()
}

impl Phone {
    /// Runs the command `line`, which must succeed, with `--json`.
    pub async fn run_line(&self, line: impl AsRef<str>) -> Value {
        self.run_json(&split_arguments(line.as_ref())).await
    }

    /// Runs the command `line`, whose submission must have no effect, and returns the reason. A node that is in contact
    /// with its group refuses at once what it can predict; any other node stores the submission first.
    pub async fn expect_rejection(&self, line: impl AsRef<str>) -> Value {
        let output = self.run_command(&split_arguments(&format!("{} --json", line.as_ref()))).await;
        if output.exit_code == 1 {
            output.expect_json(1)["error"]["code"].take()
        } else {
            output.expect_json(3)["reason"].take()
        }
    }
}

/// A working directory with the file `issuer.key`.
pub struct Operator {
    directory: TempDir,
    pub issuer: String,
    /// The option `--challenge`, for tests whose statements all follow the event.
    pub challenge_option: String,
}

/// A group that accepts the operator's tickets.
pub struct Stall {
    pub vendor: Phone,
    pub group_id: String,
    pub code: String,
}

impl Operator {
    pub async fn create() -> Self {
        let mut operator =
            Self { directory: TempDir::new().unwrap(), issuer: String::new(), challenge_option: String::new() };
        operator.issuer = operator.run_text("issuer create-key issuer.key").await;
        operator.challenge_option = operator.create_challenge_option().await;
        operator
    }

    pub async fn create_challenge_option(&self) -> String {
        format!("--challenge {}", self.run_text("issuer challenge").await)
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    pub fn write_file(&self, name: &str, content: impl AsRef<[u8]>) {
        std::fs::write(self.get_path(name), content).unwrap();
    }

    pub fn read_csv(&self, name: &str) -> Vec<CsvRow> {
        csv::Reader::from_path(self.get_path(name)).unwrap().deserialize().map(Result::unwrap).collect()
    }

    pub async fn run_command(&self, line: impl AsRef<str>) -> CommandOutput {
        CommandOutput::capture(build_command(&split_arguments(line.as_ref())).current_dir(&self.directory)).await
    }

    pub async fn run_text(&self, line: impl AsRef<str>) -> String {
        self.run_command(line).await.expect_text(0).trim().to_owned()
    }

    pub async fn open_stall(&self, network: &Network, name: &'static str, vendor_name: &str) -> Stall {
        let vendor = network.start_phone(name).await;
        let status = vendor
            .run_line(format!("create {name} --name {vendor_name} --issuer {} --draw-limit 40", self.issuer))
            .await;
        let code = vendor.run_text(&["invite", "--stall"]).await;
        Stall { vendor, group_id: status["group_id"].as_str().unwrap().to_owned(), code }
    }

    /// Like [`Self::open_stall`], with a code whose payers join the stall.
    pub async fn open_stall_with_ledger(&self, network: &Network, name: &'static str, vendor_name: &str) -> Stall {
        let stall = self.open_stall(network, name, vendor_name).await;
        Stall { code: stall.vendor.run_text(&["invite", "--stall", "--with-ledger"]).await, ..stall }
    }
}

impl Stall {
    pub fn connect_member(&self, member: &Phone) -> GroupClient {
        member.process.client().select_group(self.group_id.parse().unwrap())
    }

    /// Has `customer` pay `amount`, waits until it votes and the vendor has the payment, and returns the position.
    pub async fn serve_customer(&self, customer: &Phone, amount: &str) -> u64 {
        let submission = customer.run_line(format!("buy {} {amount} --name {}", self.code, customer.name)).await;
        let position = submission["position"].as_u64().unwrap();
        let status =
            run_with_timeout(self.connect_member(customer).wait_for_status(|status| status.phase == Phase::Following))
                .await;
        let (length, vendor) = (status.unwrap().log_head.length, self.connect_member(&self.vendor));
        wait_until(async || vendor.get_status().await.unwrap().log_head.length >= length).await;
        position
    }
}

pub async fn start_customer(network: &Network, name: &'static str, ticket: &str) -> Phone {
    let phone = network.start_phone(name).await;
    phone.run_json(&["ticket", "add", ticket]).await;
    phone
}

pub async fn get_remaining_value(customer: &Phone) -> Value {
    customer.run_line("ticket list").await[0]["remaining"].take()
}

/// Converts major units with exactly two decimal digits to minor units.
pub fn parse_cents(text: &str) -> i64 {
    assert_eq!(text.rfind('.'), Some(text.len() - 3), "{text}");
    text.replace('.', "").parse().unwrap()
}
