//! Runs the `huddle` binary as a user does: one emulator process and one process per node, on loopback.
#![allow(dead_code, reason = "each test binary uses a part of this module")]

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::{Duration, Instant};

use huddle_api::{GroupClient, NodeLaunch, NodeProcess};
use huddle_engine::{Phase, Status};
use serde_json::Value;
use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_huddle");
/// Bounds every wait, so that a hang fails the test. It is not a speed target.
pub const TIMEOUT: Duration = Duration::from_secs(90);
/// How long a node waits for its group before it acts as if out of range. A faster command cannot have done that.
pub const BARRIER_TIMEOUT: Duration = Duration::from_secs(3);

pub async fn run_with_timeout<T>(future: impl Future<Output = T>) -> T {
    tokio::time::timeout(TIMEOUT, future).await.expect("timed out")
}

pub async fn wait_for_value<T>(get_value: impl AsyncFn() -> Option<T>) -> T {
    run_with_timeout(async {
        loop {
            match get_value().await {
                Some(value) => break value,
                None => tokio::time::sleep(Duration::from_millis(50)).await,
            }
        }
    })
    .await
}

pub async fn wait_until(is_satisfied: impl AsyncFn() -> bool) {
    wait_for_value(async || is_satisfied().await.then_some(())).await;
}

/// Builds `huddle ARGUMENTS`, isolated from the caller's `HUDDLE_*` variables.
pub fn build_command(arguments: &[&str]) -> Command {
    let mut command = Command::new(PROGRAM);
    command.args(arguments).env_clear().stdin(Stdio::null()).kill_on_drop(true);
    command
}

#[derive(Debug)]
pub struct CommandOutput {
    pub exit_code: i32,
    pub stdout: String,
    pub stderr: String,
}

impl CommandOutput {
    pub async fn capture(command: &mut Command) -> Self {
        let output = run_with_timeout(command.output()).await.unwrap();
        let [stdout, stderr] = [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
        Self { exit_code: output.status.code().expect("killed by a signal"), stdout, stderr }
    }

    #[track_caller]
    pub fn expect_text(self, expected_exit_code: i32) -> String {
        assert_eq!(self.exit_code, expected_exit_code, "{self:#?}");
        self.stdout
    }

    #[track_caller]
    pub fn expect_json(self, expected_exit_code: i32) -> Value {
        serde_json::from_str(&self.expect_text(expected_exit_code)).unwrap()
    }
}

/// A `huddle radio` process and a directory for its nodes.
pub struct Network {
    _radio: Child,
    pub radio_address: SocketAddr,
    /// If set, nodes use this transport and not the radio.
    pub direct_transport: Option<String>,
    pub directory: TempDir,
}

impl Network {
    pub async fn start() -> Self {
        Self::start_with_radio_options(&["--latency-ms=5", "--loss=0.05"]).await
    }

    pub async fn start_with_radio_options(options: &[&str]) -> Self {
        let mut command = build_command(&[&["radio", "--json", "--listen=127.0.0.1:0"], options].concat());
        let mut radio = command.stdout(Stdio::piped()).spawn().unwrap();
        let mut lines = BufReader::new(radio.stdout.take().unwrap()).lines();
        let banner: Value = serde_json::from_str(&run_with_timeout(lines.next_line()).await.unwrap().unwrap()).unwrap();
        let radio_address = banner["address"].as_str().unwrap().parse().unwrap();
        Self { _radio: radio, radio_address, direct_transport: None, directory: TempDir::new().unwrap() }
    }

    pub fn get_transport(&self) -> String {
        self.direct_transport.clone().unwrap_or_else(|| format!("radio:{}", self.radio_address))
    }

    /// Starts, or restarts, the node whose data directory is `name`.
    pub async fn start_phone(&self, name: &'static str) -> Phone {
        let data_directory = self.directory.path().join(name);
        let launch = NodeLaunch::new(Path::new(PROGRAM), &data_directory, &self.get_transport());
        Phone { name, data_directory, process: NodeProcess::spawn(&launch).await.unwrap() }
    }

    /// Forms a group of voters. The first one is the founder, and has 100.00 EUR.
    pub async fn form_group<const COUNT: usize>(&self, names: [&'static str; COUNT]) -> [Phone; COUNT] {
        let mut phones = vec![self.start_phone(names[0]).await];
        phones[0].run_json(&["create", "Camp", "--name", names[0]]).await;
        phones[0].run_json(&["deposit", "100"]).await;
        for name in &names[1..] {
            let phone = self.start_phone(name).await;
            phone.run_json(&["join", &phones[0].run_text(&["invite"]).await, "--name", name]).await;
            phones.push(phone);
        }
        for phone in &phones {
            phone.wait_for_status(|status| status.phase == Phase::Voting && status.voter_count as usize == COUNT).await;
        }
        phones.try_into().ok().unwrap()
    }
}

/// A `huddle node` process.
pub struct Phone {
    pub name: &'static str,
    pub data_directory: PathBuf,
    pub process: NodeProcess,
}

impl Phone {
    pub async fn run_command(&self, arguments: &[&str]) -> CommandOutput {
        CommandOutput::capture(build_command(arguments).arg("--data-dir").arg(&self.data_directory)).await
    }

    /// Runs a command that must succeed, and returns its standard output.
    pub async fn run_text(&self, arguments: &[&str]) -> String {
        self.run_command(arguments).await.expect_text(0)
    }

    /// Runs a command that must succeed, with `--json`.
    pub async fn run_json(&self, arguments: &[&str]) -> Value {
        self.run_command(&[arguments, &["--json"]].concat()).await.expect_json(0)
    }

    /// Runs a command that must fail with `expected_code`, and returns the message. Repeats it if its barrier timed out,
    /// after which the node cannot refuse it at once.
    pub async fn expect_error(&self, arguments: &[&str], expected_code: &str) -> String {
        let body = run_with_timeout(async {
            loop {
                let started_at = Instant::now();
                let output = self.run_command(&[arguments, &["--json"]].concat()).await;
                let body: Value = serde_json::from_str(&output.stdout).unwrap_or_default();
                let is_deferred = body["reason"] == expected_code
                    || body["error"]["code"] == "not_caught_up" && expected_code != "not_caught_up";
                if !is_deferred || started_at.elapsed() < BARRIER_TIMEOUT {
                    break output.expect_json(1);
                }
            }
        })
        .await;
        assert_eq!(body["error"]["code"], expected_code, "{arguments:?} gave {body}");
        body["error"]["message"].as_str().unwrap().to_owned()
    }

    /// Runs `sleep`, and repeats it after a wake if the node is still a voter. On a loaded machine the suspension can exceed
    /// its timeout of 5 s, or another voter can be suspended for silence first.
    pub async fn suspend_voter(&self) {
        wait_until(async || {
            let output = self.run_command(&["sleep"]).await;
            if output.stdout.contains("asleep but still a voter") {
                self.run_text(&["wake"]).await;
                return false;
            }
            output.expect_text(0);
            true
        })
        .await;
    }

    /// Returns a client for the node's first group.
    pub async fn connect_group(&self) -> GroupClient {
        let client = self.process.client();
        client.select_group(client.list_groups().await.unwrap().groups[0].group_id)
    }

    /// Polls, because the node's stream has no status for a change of most fields, such as `log_head`.
    pub async fn wait_for_status(&self, predicate: impl Fn(&Status) -> bool) -> Status {
        let group = self.connect_group().await;
        wait_for_value(async || Some(group.get_status().await.unwrap()).filter(&predicate)).await
    }

    /// Reads only the node's stream, so it times out if the stream omits the change that satisfies `predicate`.
    pub async fn wait_for_streamed_status(&self, predicate: impl Fn(&Status) -> bool) -> Status {
        run_with_timeout(self.connect_group().await.wait_for_status(predicate)).await.unwrap()
    }

    pub async fn wait_for_balance(&self, expected_balance: i64) {
        let group = self.connect_group().await;
        wait_until(async || group.get_balance().await.unwrap().final_balance == expected_balance).await;
    }
}
