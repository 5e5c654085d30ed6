//! A node whose disk is full. Needs `unshare` and `mount`.

use std::path::PathBuf;
use std::process::Stdio;

use crate::common::{Network, Phone, build_command, run_with_timeout, wait_until};
use crate::support::{Operator, start_customer};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, BufReader};
use tokio::process::{Child, Command};

const VOLUME_BYTES: usize = 8 << 20;

/// A tmpfs in the mount namespace of a child process.
struct Volume {
    _process: Child,
    filler_path: PathBuf,
}

impl Volume {
    /// Mounts a volume as the data directory of the phone `name`.
    async fn mount(network: &Network, name: &str) -> Self {
        let mount_point = network.directory.path().display();
        let script = format!("mount -t tmpfs -o size={VOLUME_BYTES} tmpfs '{mount_point}' && echo && exec cat");
        let mut command = Command::new("unshare");
        command.args(["--user", "--map-root-user", "--mount", "sh", "-c", &script]).kill_on_drop(true);
        let mut process = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        process.stdout.as_mut().unwrap().read_u8().await.unwrap();
        let path = PathBuf::from(format!("/proc/{}/root{mount_point}", process.id().unwrap()));
        std::os::unix::fs::symlink(&path, network.directory.path().join(name)).unwrap();
        Self { _process: process, filler_path: path.join("filler") }
    }

    fn fill_space(&self) {
        let error = std::fs::write(&self.filler_path, vec![0; VOLUME_BYTES]).unwrap_err();
        assert_eq!(error.kind(), std::io::ErrorKind::StorageFull);
    }
}

/// Unlike `Phone::wait_for_status`, this continues during a fault.
async fn wait_for_phase(phone: &Phone, group_name: &str, expected: &str) {
    wait_until(async || phone.run_json(&["status", "--group", group_name]).await["phase"] == expected).await;
}

#[tokio::test]
async fn active_group_that_a_full_disk_halted_is_not_deleted() {
    let network = Network::start().await;
    let volume = Volume::mount(&network, "Ann").await;
    let [ann] = network.form_group(["Ann"]).await;
    volume.fill_space();
    wait_until(async || ann.run_command(&["deposit", "1", "--no-wait"]).await.exit_code != 0).await;
    wait_for_phase(&ann, "Camp", "halted").await;
    ann.expect_error(&["delete", "--discard-records"], "group_active").await;
    std::fs::remove_file(&volume.filler_path).unwrap();
    wait_for_phase(&ann, "Camp", "voting").await;
}

#[tokio::test]
async fn node_starts_on_a_full_disk_and_opens_its_group_once_there_is_space() {
    let network = Network::start().await;
    let volume = Volume::mount(&network, "Ann").await;
    let [mut ann] = network.form_group(["Ann"]).await;
    let status = ann.wait_for_status(|_| true).await;
    ann.process.kill().await.unwrap();
    // Opening rewrites the counter, and a sparse copy on the volume needs space for that.
    let counter_path = network.directory.path().join(format!("Ann.state/{}/{}.counter", status.key, status.group_id));
    let copy_path = ann.data_directory.join("counter");
    assert!(
        Command::new("cp").arg("--sparse=always").args([&counter_path, &copy_path]).status().await.unwrap().success()
    );
    std::fs::remove_file(&counter_path).unwrap();
    std::os::unix::fs::symlink(copy_path, counter_path).unwrap();
    volume.fill_space();

    let ann = network.start_phone("Ann").await;
    assert!(ann.expect_error(&["balance"], "group_unavailable").await.contains("the disk is full"));
    ann.expect_error(&["delete", "--discard-records", "--group", &status.group_id.to_string()], "group_unavailable")
        .await;
    std::fs::remove_file(&volume.filler_path).unwrap();
    wait_until(async || ann.run_command(&["balance"]).await.exit_code == 0).await;
    ann.run_json(&["deposit", "1"]).await;
    ann.wait_for_balance(10_100).await;
}

#[tokio::test]
async fn records_of_one_of_several_groups_are_discarded_only_by_name() {
    let network = Network::start().await;
    let volume = Volume::mount(&network, "Ann").await;
    let [ann, mut ben] = network.form_group(["Ann", "Ben"]).await;
    ann.run_json(&["create", "Ride"]).await;
    ann.run_json(&["dissolve", "--group", "Ride"]).await;
    wait_for_phase(&ann, "Ride", "dissolved").await;
    ben.process.kill().await.unwrap();
    ann.run_json(&["leave", "--no-wait"]).await;
    volume.fill_space();
    ann.expect_error(&["delete", "--discard-records"], "ambiguous_group").await;
    ann.run_json(&["delete", "--discard-records", "--group", "Ride"]).await;
    assert_eq!(ann.run_json(&["balance"]).await["final"], 10_000);
}

#[tokio::test]
async fn node_without_reserved_endpoint_files_waits_for_space() {
    let network = Network::start().await;
    let volume = Volume::mount(&network, "Ann").await;
    let [mut ann] = network.form_group(["Ann"]).await;
    ann.process.stop().await.unwrap();
    // Release 0.2 leaves no reserve.
    for file_name in ["api-token.reserved", "api-url.reserved"] {
        std::fs::remove_file(ann.data_directory.join(file_name)).unwrap();
    }
    volume.fill_space();
    let mut command = build_command(&["node", "--transport", &network.get_transport(), "--data-dir"]);
    command.arg(&ann.data_directory).arg("--state-dir").arg(network.directory.path().join("Ann.state"));
    let mut process = command.stderr(Stdio::piped()).spawn().unwrap();
    let mut log_lines = BufReader::new(process.stderr.take().unwrap()).lines();
    while !run_with_timeout(log_lines.next_line()).await.unwrap().unwrap().contains("cannot write the API token") {}
    std::fs::remove_file(&volume.filler_path).unwrap();
    wait_until(async || ann.run_command(&["deposit", "1", "--id", "cash"]).await.exit_code == 0).await;
}

#[tokio::test]
async fn till_that_a_full_disk_halted_exports_exactly_its_confirmed_sales() {
    let (operator, network) = (Operator::create().await, Network::start().await);
    let volume = Volume::mount(&network, "Tacos").await;
    let stall = operator.open_stall(&network, "Tacos", "Tia").await;
    let ada = start_customer(&network, "Ada", &operator.run_text("issuer ticket 50 --key issuer.key").await).await;
    let position = stall.serve_customer(&ada, "10").await;
    volume.fill_space();
    // The first commits may fit into space that the store has allocated.
    let buy_cent = async || ada.run_command(&["buy", &stall.code, "0.01", "--no-wait"]).await.expect_text(0);
    let has_result = async || ada.run_line("status").await["pending_count"] == 0;
    while stall.vendor.run_line("status").await["phase"] != "halted" {
        buy_cent().await;
        wait_until(async || has_result().await || stall.vendor.run_line("status").await["phase"] == "halted").await;
    }
    let confirmed_takings = stall.vendor.run_line("balance").await["final"].take();
    for (file_name, command) in
        [("statement.json", "statement".into()), ("receipt.json", format!("receipt {position}"))]
    {
        stall.vendor.run_line(format!("{command} --output {}", operator.get_path(file_name).display())).await;
    }
    let line = format!("settle statement.json receipt.json --issuer {} --json", operator.issuer);
    assert_eq!(operator.run_command(line).await.expect_json(3)["currencies"][0]["totals"]["owed"], confirmed_takings);
    std::fs::remove_file(&volume.filler_path).unwrap();
    wait_for_phase(&stall.vendor, "Tacos", "voting").await;
    wait_until(has_result).await;
    stall.serve_customer(&ada, "1").await;
}

#[tokio::test]
async fn deletion_on_a_full_disk_keeps_the_submission_ids() {
    let network = Network::start().await;
    let volume = Volume::mount(&network, "Ann").await;
    let state_directory = volume.filler_path.with_file_name("state");
    std::fs::create_dir(&state_directory).unwrap();
    std::os::unix::fs::symlink(state_directory, network.directory.path().join("Ann.state")).unwrap();
    let [ann] = network.form_group(["Ann"]).await;
    ann.run_line("dissolve --id end").await;
    wait_for_phase(&ann, "Camp", "dissolved").await;
    volume.fill_space();
    ann.run_line("delete --discard-records").await;
    std::fs::remove_file(&volume.filler_path).unwrap();
    ann.run_line("create Ride").await;
    assert_eq!(ann.expect_rejection("dissolve --id end").await, "ambiguous_group");
}

#[tokio::test]
async fn tickets_are_listed_but_not_changed_while_the_state_directory_is_full() {
    let (operator, network) = (Operator::create().await, Network::start().await);
    let volume = Volume::mount(&network, "Ada.state").await;
    let issue_ticket = async || operator.run_text("issuer ticket 50 --key issuer.key").await;
    let mut ada = start_customer(&network, "Ada", &issue_ticket().await).await;
    ada.process.kill().await.unwrap();
    volume.fill_space();

    let (ada, ticket) = (network.start_phone("Ada").await, issue_ticket().await);
    ada.expect_error(&["ticket", "add", &ticket], "storage_failed").await;
    let list_values = async || {
        let tickets = ada.run_json(&["ticket", "list"]).await;
        Vec::from_iter(tickets.as_array().unwrap().iter().map(|held| held["remaining"].as_u64().unwrap()))
    };
    assert_eq!(list_values().await, [5000]);
    std::fs::remove_file(&volume.filler_path).unwrap();
    ada.run_json(&["ticket", "add", &ticket]).await;
    assert_eq!(list_values().await, [5000, 5000]);
}

/// Bug 2139. A start on a full disk reuses their blocks, which only a sync allocates before a power loss. Needs `strace`.
#[tokio::test]
async fn endpoint_files_are_synced_before_they_are_published() {
    let network = Network::start().await;
    let [data_path, trace_path] = ["Ann", "trace"].map(|name| network.directory.path().join(name));
    let mut command = Command::new("strace");
    command.args(["-f", "-y", "--trace=fsync,/^rename", "-o"]).arg(&trace_path).arg(crate::common::PROGRAM);
    command.args(["node", "--supervised", "--transport", &network.get_transport(), "--data-dir"]).arg(&data_path);
    command.arg("--state-dir").arg(data_path.with_extension("state"));
    let mut process = command.stdin(Stdio::piped()).stdout(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    run_with_timeout(process.stdout.as_mut().unwrap().read_u8()).await.unwrap();
    assert!(run_with_timeout(process.wait_with_output()).await.unwrap().status.success());
    let trace = std::fs::read_to_string(trace_path).unwrap();
    for name in ["api-url", "api-token"] {
        let is_publication = |line: &&str| line.contains("rename") && line.contains(&format!("/{name}\""));
        let rename = trace.lines().rfind(|line| is_publication(line) && !line.contains(".reserved")).unwrap();
        let temporary_name = rename.split('"').nth(1).and_then(|path| path.rsplit('/').next()).unwrap();
        let is_sync = |line: &str| line.contains("fsync(") && line.contains(&format!("/{temporary_name}>"));
        assert!(trace.lines().take_while(|line| *line != rename).any(is_sync), "{name}:\n{trace}");
    }
}
