//! A request that a device has refused does not execute when its client repeats it after the store is lost.

use std::fs;

use huddle_node::Group;
use huddle_node::engine::{Engine, Phase, Request, SubmissionState, SubmissionView};

use crate::support::*;

async fn wait_for_result(group: &Group) -> SubmissionView {
    await_with_timeout(group.wait_for_submission(&"rent".parse().unwrap())).await.unwrap()
}

/// Lets the payer refuse a transfer: by a `Void` because its payee has not joined yet, or if `is_withdrawn` because the
/// payer's invite is used. Then runs `prepare` on the closed payer, removes the payer's store, and repeats the transfer.
/// Returns both results.
async fn repeat_refused_transfer(is_withdrawn: bool, prepare: impl FnOnce(&mut Device)) -> [SubmissionView; 2] {
    let mut devices = [(); 3].map(|()| Device::open(open_transport(LOOPBACK_UNICAST)));
    let founder = form_group(&devices[..1]).await.remove(0);
    let [_, payer, payee] = &mut devices;
    let request = Request::Transfer { payee: payee.node.get_public_key(), amount: 5, reference: String::new() };
    let invites = [(); 3].map(|()| founder.create_invite().unwrap());
    let join_payee =
        async || wait_for_phase(&payee.node.join_group(&invites[0], "payee").unwrap(), Phase::Voting).await;
    if is_withdrawn {
        join_payee().await;
    }
    let sleeper = payer.node.join_group(&invites[usize::from(!is_withdrawn)], "payer").unwrap();
    if !is_withdrawn {
        wait_for_phase(&sleeper, Phase::Voting).await;
    }
    sleeper.update(Engine::sleep).unwrap();
    wait_for_phase(&sleeper, Phase::Asleep).await;
    sleeper.submit("rent".parse().unwrap(), request.clone()).unwrap();
    sleeper.update(Engine::wake).unwrap();
    let first = wait_for_result(&sleeper).await;
    assert_eq!(first.is_withdrawn, is_withdrawn);
    if !is_withdrawn {
        join_payee().await;
    }

    let store_path = payer.get_store_path();
    payer.node.close();
    prepare(payer);
    fs::remove_file(store_path).unwrap();
    payer.restart_node(LOOPBACK_UNICAST);
    let group = payer.node.join_group(&invites[2], "member").unwrap();
    wait_for_phase(&group, Phase::Voting).await;
    group.submit("rent".parse().unwrap(), request).unwrap();
    [first, wait_for_result(&group).await]
}

#[tokio::test]
async fn id_that_a_used_invite_withdrew_stays_known_after_a_valid_join() {
    let devices = [(); 3].map(|()| Device::open(open_transport(LOOPBACK_UNICAST)));
    let founder = form_group(&devices[..1]).await.remove(0);
    let used_invite = founder.create_invite().unwrap();
    wait_for_phase(&devices[1].node.join_group(&used_invite, "first").unwrap(), Phase::Voting).await;
    let newcomer = devices[2].node.join_group(&used_invite, "second").unwrap();
    newcomer.update(Engine::sleep).unwrap();
    wait_for_phase(&newcomer, Phase::Asleep).await;
    newcomer.submit("rent".parse().unwrap(), create_transfer(&founder, 5)).unwrap();
    newcomer.update(Engine::wake).unwrap();
    assert_eq!(wait_for_result(&newcomer).await.reason.as_deref(), Some("invite_used"));

    let member = devices[2].node.join_group(&founder.create_invite().unwrap(), "second").unwrap();
    assert!(wait_for_result(&member).await.is_withdrawn);
    complete_transfer(&member, &founder, 7).await;
    let view = wait_for_result(&member).await;
    assert_eq!(view.reason.as_deref(), Some("invite_used"));
    assert_eq!(founder.read(|engine, _| Ok(engine.get_balance().final_balance)).unwrap(), 7);
}

fn remove_state_directory(device: &mut Device) {
    fs::remove_dir_all(device.directory.path().join("state")).unwrap();
}

#[tokio::test]
async fn withdrawn_id_does_not_execute_after_a_wipe() {
    let [_, view] = repeat_refused_transfer(true, |_| ()).await;
    assert_eq!(view.reason.as_deref(), Some("store_restored"));
}

#[tokio::test]
async fn withdrawn_id_does_not_execute_after_a_move_of_the_store_and_a_wipe() {
    let views = repeat_refused_transfer(true, |device| {
        remove_state_directory(device);
        device.restart_node(LOOPBACK_UNICAST);
        device.node.close();
    });
    assert_eq!(views.await[1].reason.as_deref(), Some("store_restored"));
}

#[tokio::test]
async fn rejected_id_keeps_its_result_after_a_wipe() {
    let [first, repeated] = repeat_refused_transfer(false, |_| ()).await;
    assert_eq!((first.state, &repeated), (SubmissionState::Rejected, &first));
}

/// Bug 134.
#[tokio::test]
async fn rejected_id_keeps_its_result_after_a_move_of_only_the_key() {
    let [first, repeated] = repeat_refused_transfer(false, remove_state_directory).await;
    assert_eq!((first.state, first.reason.as_deref()), (SubmissionState::Rejected, Some("unknown_account")));
    assert_eq!(repeated, first);
}
