//! The data directory's lock, key and quota.

use std::fs;
use std::os::unix::fs::{MetadataExt, PermissionsExt};

use huddle_node::engine::{GroupSettings, Phase};
use huddle_node::{Feed, KEY_FILE_NAME, Node, NodeConfig};

use crate::support::*;

fn get_open_error_code(device: &Device) -> &'static str {
    Node::open(create_config(&device.directory), open_transport(LOOPBACK_UNICAST)).unwrap_err().get_code()
}

fn restart_with_quota(device: &mut Device, quota_bytes: u64) {
    device.node.close();
    let config = NodeConfig { quota_bytes, ..create_config(&device.directory) };
    device.node = Node::open(config, open_transport(LOOPBACK_UNICAST)).unwrap();
}

#[test]
fn directory_is_locked_until_the_node_closes_and_keeps_its_key() {
    let mut device = Device::open(open_transport(LOOPBACK_UNICAST));
    let key = device.node.get_public_key();
    assert_eq!(get_open_error_code(&device), "directory_in_use");
    device.restart_node(LOOPBACK_UNICAST);
    assert_eq!(device.node.get_public_key(), key);
}

#[test]
fn key_and_store_are_private() {
    let device = Device::open(open_transport(LOOPBACK_UNICAST));
    device.node.create_group(GroupSettings::default()).unwrap();
    let data_paths = [KEY_FILE_NAME, "device-export.redb"].map(|name| device.directory.path().join("data").join(name));
    for path in data_paths.into_iter().chain([device.get_store_path()]) {
        assert_eq!(fs::metadata(path).unwrap().permissions().mode() & 0o777, 0o600);
    }
}

#[test]
fn exposed_or_damaged_key_file_is_refused_and_not_replaced() {
    let device = Device::open(open_transport(LOOPBACK_UNICAST));
    device.node.close();
    let path = device.directory.path().join("data").join(KEY_FILE_NAME);
    for (contents, mode) in [(fs::read(&path).unwrap(), 0o644), (b"abc".to_vec(), 0o600)] {
        fs::write(&path, &contents).unwrap();
        fs::set_permissions(&path, fs::Permissions::from_mode(mode)).unwrap();
        assert_eq!(get_open_error_code(&device), "invalid_key_file");
        assert_eq!(fs::read(&path).unwrap(), contents);
    }
}

#[test]
fn full_quota_refuses_a_new_group_and_keeps_the_old_one() {
    let mut device = Device::open(open_transport(LOOPBACK_UNICAST));
    device.node.create_group(GroupSettings::default()).unwrap();
    restart_with_quota(&mut device, 1000);
    assert_eq!(device.node.create_group(GroupSettings::default()).unwrap_err().get_code(), "quota_exceeded");
    assert_eq!(device.get_group().get_status().unwrap().fault, None);
}

#[test]
fn quota_counts_the_disk_space_of_a_small_store_and_not_its_length() {
    let mut device = Device::open(open_transport(LOOPBACK_UNICAST));
    device.node.create_group(GroupSettings::default()).unwrap();
    let length = fs::metadata(device.get_store_path()).unwrap().len();
    restart_with_quota(&mut device, length - 1);
    device.node.create_group(GroupSettings::default()).unwrap();
}

#[tokio::test]
async fn quota_discards_only_other_members_entries_of_a_group_that_was_left() {
    let mut devices = [(); 3].map(|()| Device::open(open_transport(LOOPBACK_UNICAST)));
    let groups = form_group(&devices).await;
    let own_position = complete_transfer(&groups[2], &groups[0], 1).await;
    for batch in 0..40 {
        for index in 0..100 {
            groups[1].submit(format!("{batch}-{index}").parse().unwrap(), create_transfer(&groups[0], 9)).unwrap();
        }
        complete_transfer(&groups[1], &groups[0], 10 + batch).await;
    }
    groups[2].update(|engine, now| engine.leave(now)).unwrap();
    wait_for_phase(&groups[2], Phase::Left).await;

    let leaver = &mut devices[2];
    leaver.node.close();
    let (group_id, store_path) = (leaver.get_group().get_id(), leaver.get_store_path());
    let measure_size =
        || fs::metadata(&store_path).map(|metadata| metadata.len().min(metadata.blocks() * 512)).unwrap();
    let size_before = measure_size();
    restart_with_quota(leaver, size_before - 1);
    let group = leaver.node.get_group(group_id).unwrap();
    wait_for_phase(&group, Phase::Left).await;
    leaver.node.create_group(GroupSettings::default()).unwrap();
    assert!(measure_size() < size_before);
    let mut history = group.subscribe(Feed::History, 0);
    assert_eq!(read_next_transfer(&mut history).await.position, own_position);
}
