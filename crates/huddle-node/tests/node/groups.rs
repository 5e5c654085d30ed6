//! The life cycle of groups on a device.

use std::fs;

use huddle_node::Feed;
use huddle_node::engine::{Engine, GroupSettings, Phase, Request};

use crate::support::*;

fn open_devices<const COUNT: usize>() -> [Device; COUNT] {
    [(); COUNT].map(|()| Device::open(open_transport(LOOPBACK_UNICAST)))
}

#[tokio::test]
async fn groups_on_one_device_keep_separate_balances() {
    let devices = open_devices::<3>();
    let (first, second) = (form_group(&devices[..2]).await, form_group(&devices[1..]).await);
    complete_transfer(&first[0], &first[1], 300).await;
    complete_transfer(&second[0], &second[1], 40).await;
    let balances = [&first[1], &second[0]].map(|group| group.read(|engine, _| Ok(engine.get_balance())).unwrap());
    assert_eq!(balances.map(|balance| balance.final_balance), [300, -40]);
}

#[tokio::test]
async fn subscription_ends_at_close_and_resumes_from_its_cursor() {
    let mut devices = open_devices::<4>();
    let groups = form_group(&devices).await;
    let cursor = complete_transfer(&groups[0], &groups[3], 1).await + 1;
    let mut subscription = groups[3].subscribe(Feed::History, cursor);
    let (result, ()) = tokio::join!(await_with_timeout(subscription.next_entry()), async { devices[3].node.close() });
    assert_eq!(result.unwrap_err().get_code(), "group_unavailable");

    let missed_position = complete_transfer(&groups[0], &groups[1], 2).await;
    devices[3].restart_node(LOOPBACK_UNICAST);
    let entry = read_next_transfer(&mut devices[3].get_group().subscribe(Feed::Log, cursor)).await;
    assert_eq!((entry.position, entry.amount), (missed_position, Some(2)));
}

#[tokio::test]
async fn background_node_is_silent_and_pays_again_in_the_foreground() {
    let devices = open_devices::<5>();
    let groups = form_group(&devices).await;
    let sleeper = &devices[4].node;
    await_with_timeout(sleeper.enter_background()).await;
    assert_eq!(groups[4].get_status().unwrap().phase, Phase::Asleep);
    let sent_count = sleeper.get_metrics().counters["sent_datagrams"];
    complete_transfer(&groups[0], &groups[1], 1).await;
    assert_eq!(sleeper.get_metrics().counters["sent_datagrams"], sent_count);

    sleeper.enter_foreground();
    complete_transfer(&groups[4], &groups[0], 2).await;
    wait_for_phase(&groups[4], Phase::Voting).await;
}

#[tokio::test]
async fn host_that_stops_right_after_a_dissolution_still_closes_the_group() {
    let devices = open_devices::<2>();
    let groups = form_group(&devices).await;
    groups[0].submit("end".parse().unwrap(), Request::Dissolve {}).unwrap();
    await_with_timeout(devices[0].node.enter_background()).await;
    assert!(!groups[0].read(|engine, _| Ok(engine.is_closing())).unwrap(), "the host still serves the group");
    wait_for_phase(&groups[1], Phase::Dissolved).await;
}

#[tokio::test]
async fn member_that_left_fetches_a_refund_and_the_dissolution_over_unicast() {
    let devices = open_devices::<3>();
    let groups = form_group(&devices).await;
    let position = complete_transfer(&groups[2], &groups[0], 25).await;
    groups[2].update(Engine::leave).unwrap();
    wait_for_phase(&groups[2], Phase::Left).await;
    let refund = Request::Refund { position, amount: None, reference: String::new() };
    for (id, request) in [("refund", refund), ("end", Request::Dissolve {})] {
        groups[0].submit(id.parse().unwrap(), request).unwrap();
    }
    wait_for_phase(&groups[0], Phase::Dissolved).await;

    devices[2].node.enter_foreground();
    wait_for_phase(&groups[2], Phase::Dissolved).await;
    assert_eq!(groups[2].read(|engine, _| Ok(engine.get_balance())).unwrap().final_balance, 0);
}

#[tokio::test]
async fn node_that_cannot_reach_its_group_gives_no_final_refusal() {
    let devices = open_devices::<3>();
    let groups = form_group(&devices[..2]).await;
    devices[0].node.close();
    let request = Request::Transfer { payee: devices[2].node.get_public_key(), amount: 1, reference: String::new() };
    let (submission, receipt) = tokio::join!(
        await_with_timeout(groups[1].submit_async("unknown".parse().unwrap(), request)),
        await_with_timeout(groups[1].update_with_barrier_async(|engine, now| engine.export_receipt(now, 1000))),
    );
    assert_eq!(submission.unwrap().state, huddle_node::engine::SubmissionState::Pending);
    assert_eq!(receipt.unwrap_err().get_code(), "not_caught_up");
}

#[tokio::test]
async fn corrupt_store_affects_one_group_and_joining_again_recovers_it() {
    let mut devices = open_devices::<4>();
    let groups = form_group(&devices).await;
    let position = complete_transfer(&groups[0], &groups[3], 1).await;
    let store_path = devices[3].get_store_path();
    let other_id = devices[3].node.create_group(GroupSettings::default()).unwrap().get_id();
    devices[3].node.close();
    fs::write(&store_path, [0xff; 10_000]).unwrap();

    devices[3].restart_node(LOOPBACK_UNICAST);
    let node = &devices[3].node;
    assert_eq!(node.get_group(groups[0].get_id()).unwrap().get_status().unwrap_err().get_code(), "group_unavailable");
    wait_for_phase(&node.get_group(other_id).unwrap(), Phase::Voting).await;

    let recovered = node.join_group(&groups[0].create_invite().unwrap(), "member").unwrap();
    assert_eq!(read_next_transfer(&mut recovered.subscribe(Feed::History, 0)).await.position, position);
    complete_transfer(&recovered, &groups[0], 2).await;
    assert_eq!(fs::read(store_path.with_extension("failed")).unwrap(), [0xff; 10_000]);
}

#[tokio::test]
async fn used_invite_is_rejected_and_a_fresh_one_then_works() {
    let [host, first, second] = open_devices();
    let host_group = host.node.create_group(GroupSettings::default()).unwrap();
    let invite = host_group.create_invite().unwrap();
    wait_for_phase(&first.node.join_group(&invite, "first").unwrap(), Phase::Voting).await;
    assert_eq!(first.node.join_group(&invite, "first").unwrap().get_status().unwrap().phase, Phase::Voting);

    let rejected = second.node.join_group(&invite, "second").unwrap();
    wait_for_phase(&rejected, Phase::Halted).await;
    assert_eq!(rejected.get_status().unwrap().fault.unwrap().code, "join_rejected");
    let accepted = second.node.join_group(&host_group.create_invite().unwrap(), "second").unwrap();
    wait_for_phase(&accepted, Phase::Voting).await;
}

#[tokio::test]
async fn entry_is_dated_by_the_wall_clock_as_it_is_at_the_submission() {
    const DAY_MS: u64 = 86_400_000;
    let device = Device::open(open_transport(LOOPBACK_UNICAST));
    let group = device.node.create_group(Default::default()).unwrap();
    let start_ms = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    for offset_days in (1..=10).rev() {
        device.node.set_clock_offset((offset_days * DAY_MS) as i64);
        let request = Request::Deposit { account: device.node.get_public_key(), amount: 1 };
        let id = group.submit(offset_days.to_string().parse().unwrap(), request).unwrap().id;
        let position = await_with_timeout(group.wait_for_submission(&id)).await.unwrap().position.unwrap();
        let entry = await_with_timeout(group.subscribe(Feed::History, position).next_entry()).await.unwrap();
        assert_eq!((entry.unix_time_ms + DAY_MS / 2 - start_ms) / DAY_MS, offset_days);
        // The next event is then created within the submission's call, not by a timer.
        tokio::time::sleep(std::time::Duration::from_millis(100 * offset_days)).await;
    }
}
