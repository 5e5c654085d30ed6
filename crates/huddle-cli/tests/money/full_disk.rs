//! A node whose disk is full. Needs `unshare` and `mount`.

use std::path::PathBuf;
use std::process::Stdio;

use crate::common::{Network, Phone, wait_until};
use tokio::io::AsyncReadExt;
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
