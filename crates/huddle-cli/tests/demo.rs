//! `huddle demo` passes its check and leaves no process or file behind.

mod common;

use std::path::Path;
use std::process::Stdio;

use common::{CommandOutput, build_command, run_with_timeout, wait_until};
use huddle_api::Client;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::Child;

/// Starts a long demo that keeps its files in `directory`. Returns once the group has formed, with a founder's client.
async fn start_demo(directory: &Path) -> (Child, Client) {
    let mut command = build_command(&["demo", "--members", "2", "--duration", "600"]);
    let mut demo = command.env("TMPDIR", directory).stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(demo.stderr.as_mut().unwrap()).lines();
    while !run_with_timeout(lines.next_line()).await.unwrap().expect("the demo exited").contains("Live page") {}
    let demo_directory = directory.read_dir().unwrap().next().unwrap().unwrap().path();
    (demo, Client::connect(&demo_directory.join("Ann")).unwrap())
}

#[tokio::test]
async fn demo_pays_and_passes_its_check() {
    let directory = TempDir::new().unwrap();
    let mut command = build_command(&["demo", "--members", "5", "--duration", "2", "--json"]);
    let report = CommandOutput::capture(command.env("TMPDIR", directory.path())).await.expect_json(0);
    assert_eq!(report["member_count"], 5);
    assert!(report["payments"]["final_count"].as_u64() > Some(0), "{report}");
    assert_eq!(directory.path().read_dir().unwrap().count(), 0);
}

#[tokio::test]
async fn interrupted_demo_checks_and_cleans_up() {
    let directory = TempDir::new().unwrap();
    let (mut demo, founder) = start_demo(directory.path()).await;
    kill(Pid::from_raw(demo.id().unwrap().cast_signed()), Signal::SIGINT).unwrap();
    assert!(run_with_timeout(demo.wait()).await.unwrap().success());
    assert!(founder.get_node_info().await.is_err());
    assert_eq!(directory.path().read_dir().unwrap().count(), 0);
}

#[tokio::test]
async fn nodes_exit_when_the_demo_is_killed() {
    let directory = TempDir::new().unwrap();
    let (mut demo, founder) = start_demo(directory.path()).await;
    founder.get_node_info().await.unwrap();
    demo.kill().await.unwrap();
    wait_until(async || founder.get_node_info().await.is_err()).await;
}

#[tokio::test]
async fn invalid_radio_setting_fails_the_demo() {
    let output = CommandOutput::capture(&mut build_command(&["demo", "--loss", "2"])).await;
    assert!(output.exit_code == 1 && output.stderr.contains("loss is 2"), "{output:?}");
}
