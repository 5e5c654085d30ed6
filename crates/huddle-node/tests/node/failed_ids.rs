//! A request that has failed does not execute when its client repeats it after the store is lost.

use std::fs;

use huddle_node::Group;
use huddle_node::engine::{Engine, Phase, Request, SubmissionState, SubmissionView};

use crate::support::*;

async fn wait_for_result(group: &Group) -> SubmissionView {
    await_with_timeout(group.wait_for_submission(&"rent".parse().unwrap())).await.unwrap()
}

/// Lets a transfer fail because its payee has not joined yet. Then runs `prepare` on the closed payer, removes the payer's
/// store, and returns the result of the repeated transfer.
async fn repeat_failed_transfer(prepare: impl FnOnce(&mut Device)) -> SubmissionView {
    let mut devices = [(); 3].map(|()| Device::open(open_transport(LOOPBACK_UNICAST)));
    let groups = form_group(&devices[..2]).await;
    let [_, payer, payee] = &mut devices;
    let request = Request::Transfer { payee: payee.node.get_public_key(), amount: 5, reference: String::new() };
    groups[1].update(Engine::sleep).unwrap();
    wait_for_phase(&groups[1], Phase::Asleep).await;
    groups[1].submit("rent".parse().unwrap(), request.clone()).unwrap();
    groups[1].update(Engine::wake).unwrap();
    assert_eq!(wait_for_result(&groups[1]).await.state, SubmissionState::Failed);
    let invite = groups[0].create_invite().unwrap();
    wait_for_phase(&payee.node.join_group(&invite, "payee").unwrap(), Phase::Voting).await;

    let store_path = payer.get_store_path();
    payer.node.close();
    prepare(payer);
    fs::remove_file(store_path).unwrap();
    payer.restart_node(LOOPBACK_UNICAST);
    let group = payer.node.join_group(&invite, "member").unwrap();
    wait_for_phase(&group, Phase::Voting).await;
    group.submit("rent".parse().unwrap(), request).unwrap();
    wait_for_result(&group).await
}

fn remove_state_directory(device: &mut Device) {
    fs::remove_dir_all(device.directory.path().join("state")).unwrap();
}

#[tokio::test]
async fn failed_id_does_not_execute_after_a_wipe() {
    let view = repeat_failed_transfer(|_| ()).await;
    assert_eq!((view.state, view.reason.as_deref()), (SubmissionState::Failed, Some("store_restored")));
}

#[tokio::test]
async fn failed_id_does_not_execute_after_a_move_of_the_store_and_a_wipe() {
    let view = repeat_failed_transfer(|device| {
        remove_state_directory(device);
        device.restart_node(LOOPBACK_UNICAST);
        device.node.close();
    });
    assert_eq!(view.await.state, SubmissionState::Failed);
}

#[tokio::test]
#[should_panic(expected = "bug 134")]
async fn failed_id_does_not_execute_after_a_move_of_only_the_key() {
    assert_eq!(repeat_failed_transfer(remove_state_directory).await.state, SubmissionState::Failed, "bug 134");
}
