//! Which stall a vendor's new stall names as its `previous_group`.

use std::fs;

use huddle_node::Group;
use huddle_node::engine::{Phase, Request};
use huddle_node::types::GroupId;

use crate::support::*;
use crate::tickets::{complete_purchase, issue_vendor_identity, open_vendor_stall};

fn get_previous_group(group: &Group) -> Option<GroupId> {
    group.get_status().unwrap().stall.unwrap().previous_group
}

fn open_stall(till: &Device) -> Group {
    till.node.open_stall(&issue_vendor_identity()).unwrap()
}

/// Restarts `device` with `content` as the store of `group_id`, or without that store.
fn replace_store(device: &mut Device, group_id: GroupId, content: Option<&[u8]>) {
    device.node.close();
    let path = device.directory.path().join(format!("data/groups/{group_id}.redb"));
    content.map_or_else(|| fs::remove_file(&path), |content| fs::write(&path, content)).unwrap();
    device.restart_node(LOOPBACK_UNICAST);
}

async fn dissolve_and_delete_group(device: &Device, group: &Group) {
    group.submit("end".parse().unwrap(), Request::Dissolve {}).unwrap();
    wait_for_phase(group, Phase::Dissolved).await;
    device.node.delete_group(group.get_id(), true).unwrap();
}

#[tokio::test]
async fn new_stall_names_the_latest_one_whose_store_is_damaged_or_absent() {
    let (mut till, ..) = open_vendor_stall();
    let first = till.get_group();
    let mut latest_id = till.node.reopen_stall(&first).unwrap().get_id();
    for should_reopen in [false, true] {
        for content in [Some(&b"damaged"[..]), None] {
            replace_store(&mut till, latest_id, content);
            let open_next = || match should_reopen {
                true => till.node.reopen_stall(&till.node.get_group(first.get_id()).unwrap()).unwrap(),
                false => open_stall(&till),
            };
            let next = open_next();
            assert_eq!(get_previous_group(&next), Some(latest_id), "{should_reopen}, {content:?}");
            assert_eq!(open_next().get_id(), next.get_id());
            latest_id = next.get_id();
        }
    }
}

#[tokio::test]
async fn new_stall_names_a_deleted_one_only_if_that_had_sales() {
    let (till, code, customer) = open_vendor_stall();
    complete_purchase(&customer, &code, "order").await;
    let mut stall = till.get_group();
    for _ in 0..2 {
        dissolve_and_delete_group(&till, &stall).await;
        stall = open_stall(&till);
        assert_eq!(get_previous_group(&stall), Some(code.genesis.compute_group_id()));
    }
}

#[tokio::test]
async fn stall_whose_store_is_temporarily_inaccessible_is_not_replaced() {
    let (mut till, code, _) = open_vendor_stall();
    till.node.close();
    let counter_file = crate::store_files::lock_counter(&till);
    till.restart_node(LOOPBACK_UNICAST);
    assert_eq!(till.node.open_stall(&issue_vendor_identity()).unwrap_err().get_code(), "group_unavailable");
    drop(counter_file);
    assert_eq!(open_stall(&till).get_id(), code.genesis.compute_group_id());
}

#[tokio::test]
async fn stall_of_a_restored_sole_till_is_not_reported_as_open() {
    let (mut till, code, _) = open_vendor_stall();
    let group_id = code.genesis.compute_group_id();
    till.node.close();
    let backup = fs::read(till.get_store_path()).unwrap();
    till.restart_node(LOOPBACK_UNICAST);
    dissolve_and_delete_group(&till, &open_stall(&till)).await;
    replace_store(&mut till, group_id, Some(&backup));
    let error = till.node.open_stall(&issue_vendor_identity()).unwrap_err();
    assert!(error.to_string().contains("reopen it"), "{error}");
    let replacement = till.node.reopen_stall(&till.get_group()).unwrap();
    assert_eq!(open_stall(&till).get_id(), replacement.get_id());
}
