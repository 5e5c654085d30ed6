//! The end of a shard's run: waits for its groups to finish, and reads each member's final state.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use huddle_radio::Emulator;
use tokio::task::JoinSet;

use super::customer::Customer;
use super::device::Device;
use super::result::{CustomerResult, MemberResult};
use super::shard::Shard;

/// A shard is idle once its nodes and emulators have had no traffic for this long.
const IDLE_INTERVAL: Duration = Duration::from_secs(5);
const AUDIT_TIMEOUT: Duration = Duration::from_secs(90);

/// Waits until the shard is idle, for `overtime_s` at most. Until then, a member on any shard may need it.
pub(super) async fn wait_until_idle(shard: &Shard, devices: &[Device], emulators: &[Emulator]) {
    let deadline_s = shard.plan.scenario.get_end_s() + shard.plan.scenario.overtime_s;
    let mut previous_count = None;
    while shard.read_clock_s() < deadline_s {
        let count = Some(count_frames(devices, emulators).await);
        if std::mem::replace(&mut previous_count, count) == count {
            return;
        }
        tokio::time::sleep(IDLE_INTERVAL).await;
    }
}

/// Returns the number of frames that the emulators have dispatched and that the nodes' groups have sent and received.
async fn count_frames(devices: &[Device], emulators: &[Emulator]) -> u64 {
    let mut counts = JoinSet::new();
    for session in devices.iter().flat_map(Device::create_sessions) {
        counts.spawn(async move { session.count_frames().await.unwrap_or(0) });
    }
    let dispatched_counts = emulators.iter().map(|emulator| emulator.get_statistics().dispatched_count);
    counts.join_all().await.into_iter().chain(dispatched_counts).sum()
}

/// Returns the results of the shard's honest members, and of each customer at each of its stalls.
pub(super) async fn audit_members(shard: &Arc<Shard>, devices: &[Device]) -> Vec<MemberResult> {
    let devices = devices.iter().filter(|device| shard.plan.devices[device.index].behavior.is_none());
    let mut tasks = JoinSet::new();
    for session in devices.clone().flat_map(Device::create_sessions) {
        tasks.spawn(async move {
            let audit = tokio::time::timeout(AUDIT_TIMEOUT, session.audit_member()).await.ok()?.ok()?;
            Some(((session.member.group, session.member.device), audit))
        });
    }
    let mut audits: BTreeMap<_, _> = tasks.join_all().await.into_iter().flatten().collect();
    let results = devices.flat_map(|device| {
        let memberships = shard.plan.list_memberships(device.index).into_iter().map(|member| member.group);
        memberships.chain(shard.list_visited_stalls(device.index)).map(|group| (group, device.index))
    });
    let results = results.map(|(group, device)| {
        let (audit, transfer_count) = (audits.remove(&(group, device)), shard.groups[&group].schedule.transfers.len());
        shard.journal.read_history(group, device, |history| history.build_result(group, device, transfer_count, audit))
    });
    results.collect()
}

/// Returns the final states of the shard's customers that are running.
pub(super) async fn audit_customers(devices: &[Device]) -> Vec<CustomerResult> {
    let audit_customer =
        async |customer: Customer| tokio::time::timeout(AUDIT_TIMEOUT, customer.audit_customer()).await.ok()?.ok();
    let tasks = JoinSet::from_iter(devices.iter().filter_map(Device::create_customer).map(audit_customer));
    tasks.join_all().await.into_iter().flatten().collect()
}
