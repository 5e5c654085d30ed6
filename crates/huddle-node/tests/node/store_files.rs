//! Which calls may replace, delete or compact a group's store.

use std::fs;
use std::path::PathBuf;

use huddle_node::engine::{GroupSettings, Phase};
use huddle_node::types::Invite;
use huddle_node::{Node, NodeConfig};

use crate::support::*;

/// Returns a closed device with one group, that group's invite, and the path of its store.
async fn create_closed_device() -> (Device, Invite, PathBuf) {
    let device = Device::open(open_transport(LOOPBACK_UNICAST));
    let invite = form_group(std::slice::from_ref(&device)).await[0].create_invite().unwrap();
    let store_path = device.get_store_path();
    device.node.close();
    (device, invite, store_path)
}

pub fn lock_counter(device: &Device) -> fs::File {
    let counter_name = format!("state/{}/{}.counter", device.node.get_public_key(), device.get_group().get_id());
    let counter_file = fs::File::open(device.directory.path().join(counter_name)).unwrap();
    rustix::fs::flock(&counter_file, rustix::fs::FlockOperation::LockExclusive).unwrap();
    counter_file
}

#[tokio::test]
async fn joining_again_after_a_transient_error_opens_the_same_store() {
    let (mut device, invite, store_path) = create_closed_device().await;
    let counter_file = lock_counter(&device);
    device.restart_node(LOOPBACK_UNICAST);
    assert!(device.node.join_group(&invite, "member").is_err());
    drop(counter_file);
    let group = device.node.join_group(&invite, "member").unwrap();
    assert!(!store_path.with_extension("failed").exists());
    wait_for_phase(&group, Phase::Voting).await;
}

#[tokio::test]
async fn active_group_is_not_deleted_during_or_after_a_transient_error() {
    let (mut device, _, store_path) = create_closed_device().await;
    let counter_file = lock_counter(&device);
    device.restart_node(LOOPBACK_UNICAST);
    let get_error_code = || device.node.delete_group(device.get_group().get_id(), true).unwrap_err().get_code();
    assert_eq!(get_error_code(), "group_unavailable");
    drop(counter_file);
    assert_eq!(get_error_code(), "group_active");
    assert!(store_path.exists());
}

#[tokio::test]
async fn active_group_is_not_deleted_while_the_key_file_is_missing() {
    let (mut device, _, _) = create_closed_device().await;
    let key_path = device.directory.path().join("data").join(huddle_node::KEY_FILE_NAME);
    let backup_path = key_path.with_extension("backup");
    fs::rename(&key_path, &backup_path).unwrap();
    device.restart_node(LOOPBACK_UNICAST);
    assert_eq!(
        device.node.delete_group(device.get_group().get_id(), true).unwrap_err().get_code(),
        "group_unavailable"
    );
    fs::rename(backup_path, key_path).unwrap();
    device.restart_node(LOOPBACK_UNICAST);
    wait_for_phase(&device.get_group(), Phase::Voting).await;
}

#[tokio::test]
async fn joining_again_keeps_the_store_of_a_newer_release() {
    let (mut device, invite, store_path) = create_closed_device().await;
    let mut bytes = fs::read(&store_path).unwrap();
    bytes[12] += 1;
    bytes[36] -= 1;
    fs::write(&store_path, &bytes).unwrap();
    device.restart_node(LOOPBACK_UNICAST);
    let error = device.node.join_group(&invite, "member").unwrap_err();
    assert_eq!(error.get_code(), "group_unavailable");
    assert!(error.to_string().contains("delete the group"), "{error}");
    assert!(fs::read(&store_path).unwrap() == bytes);
    device.node.delete_group(device.get_group().get_id(), true).unwrap();
    assert!(!store_path.exists());
}

#[tokio::test]
async fn joining_again_replaces_a_store_with_a_damaged_format_version() {
    for (offset, mask) in [(12, 2), (12, 5), (15, 128)] {
        let (mut device, invite, store_path) = create_closed_device().await;
        let mut bytes = fs::read(&store_path).unwrap();
        bytes[offset] ^= mask;
        fs::write(&store_path, &bytes).unwrap();
        device.restart_node(LOOPBACK_UNICAST);
        device.node.join_group(&invite, "member").unwrap();
        assert!(fs::read(store_path.with_extension("failed")).unwrap() == bytes);
    }
}

#[tokio::test]
async fn every_damaged_store_is_kept_until_its_group_is_deleted() {
    let (mut device, invite, store_path) = create_closed_device().await;
    let contents = ["the first damaged store", "the second damaged store"];
    for content in contents {
        fs::write(&store_path, content).unwrap();
        device.restart_node(LOOPBACK_UNICAST);
        device.node.join_group(&invite, "member").unwrap();
        device.node.close();
    }
    let kept =
        ["failed", "failed.2"].map(|extension| fs::read_to_string(store_path.with_extension(extension)).unwrap());
    assert_eq!(kept, contents);
    fs::write(&store_path, "the third damaged store").unwrap();
    device.restart_node(LOOPBACK_UNICAST);
    device.node.delete_group(device.get_group().get_id(), true).unwrap();
    assert_eq!(store_path.parent().unwrap().read_dir().unwrap().count(), 0);
}

#[tokio::test]
async fn restart_completes_an_interrupted_replacement_and_removes_a_partial_store() {
    let (mut device, _, store_path) = create_closed_device().await;
    let new_path = store_path.with_extension("new");
    fs::write(store_path.with_extension("failed"), "damaged").unwrap();
    fs::rename(&store_path, &new_path).unwrap();
    for _ in 0..2 {
        device.restart_node(LOOPBACK_UNICAST);
        wait_for_phase(&device.get_group(), Phase::Voting).await;
        assert!(!new_path.exists());
        fs::write(&new_path, "partial").unwrap();
    }
}

#[tokio::test]
async fn quota_compacts_a_finished_group_only_once() {
    let (mut device, _, store_path) = create_closed_device().await;
    let config = NodeConfig { quota_bytes: 1000, ..create_config(&device.directory) };
    device.node = Node::open(config, open_transport(LOOPBACK_UNICAST)).unwrap();
    let group = device.get_group();
    group.update(|engine, now| engine.leave(now)).unwrap();
    wait_for_phase(&group, Phase::Dissolved).await;
    let check_quota = || {
        assert_eq!(device.node.create_group(GroupSettings::default()).unwrap_err().get_code(), "quota_exceeded");
        fs::read(&store_path).unwrap()
    };
    // The group's own last commits may still change the file.
    assert!((0..20).any(|_| check_quota() == check_quota()));
}
