//! The end of a shard's run: waits for its groups to finish, and reads each member's final state.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use huddle_radio::Emulator;
use tokio::task::JoinSet;

use super::customer::Customer;
use super::device::Device;
use super::plan::{GroupKind, GroupPlan};
use super::result::{Completion, Completions, CustomerResult, MemberResult, SitePhase};
use super::shard::Shard;

/// A shard is idle once its nodes and emulators have had no traffic but beacons for this long.
const IDLE_INTERVAL: Duration = Duration::from_secs(5);
/// Each staff device of a closed stall sends a beacon every 4 to 8 s for good, which is up to this many per interval.
const MAX_BEACON_COUNT: u64 = 2;
const AUDIT_TIMEOUT: Duration = Duration::from_secs(90);

/// Waits until the shard is idle, for `overtime_s` at most. Until then, a member on any shard may need it.
pub(super) async fn wait_until_idle(shard: &Shard, devices: &[Device], emulators: &[Emulator]) {
    let deadline_s = shard.plan.scenario.get_end_s() + shard.plan.scenario.overtime_s;
    let is_local_stall = |group: &&GroupPlan| {
        group.kind == GroupKind::Stall
            && shard.placement.emulators.get(&group.channel).is_some_and(|each| each.shard == shard.index)
    };
    let staff_count: usize = shard.plan.groups.iter().filter(is_local_stall).map(|stall| stall.members.len()).sum();
    let mut previous_counts = None;
    while shard.read_clock_s() < deadline_s {
        let channel_count: u64 = emulators.iter().map(|each| each.get_statistics().radio.total.frame_count).sum();
        let member_count = count_member_frames(shard, devices).await;
        if previous_counts.replace((member_count, channel_count)).is_some_and(|(members, channels)| {
            member_count == members && channel_count - channels <= MAX_BEACON_COUNT * staff_count as u64
        }) {
            return;
        }
        tokio::time::sleep(IDLE_INTERVAL).await;
    }
}

/// Returns the number of frames that the nodes have sent and received in groups other than stalls.
async fn count_member_frames(shard: &Shard, devices: &[Device]) -> u64 {
    let sessions = devices.iter().flat_map(Device::create_sessions);
    let sessions = sessions.filter(|session| shard.plan.groups[session.member.group].kind != GroupKind::Stall);
    let counts = JoinSet::from_iter(sessions.map(async |session| session.count_frames().await.unwrap_or(0)));
    counts.join_all().await.into_iter().sum()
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

/// Returns when the shard's `members` finished each phase, by group.
pub(super) fn collect_completions(shard: &Shard, members: &[MemberResult]) -> Completions {
    let (mut completions, load_start_s) = (Completions::new(), shard.plan.scenario.get_load_start_s());
    for &MemberResult { group, device, ref audit, .. } in members {
        let (plan, schedule) = (&shard.plan.groups[group], &shard.groups[&group].schedule);
        let (joined_s, load, dissolved_s) = shard.journal.read_history(group, device, |history| {
            (history.joined_s, history.compute_load_completion(schedule), history.dissolved_s)
        });
        let member = plan.members.iter().find(|member| member.device == device);
        let initial = member.filter(|member| plan.load_s.start == load_start_s && member.join_s < load_start_s);
        let last = member.filter(|member| member.leave_s.is_none() && audit.is_some());
        for (phase, completion) in [
            (SitePhase::Formation, initial.map(|member| Completion::new(member.join_s, joined_s))),
            (SitePhase::Load, load),
            (SitePhase::Closing, last.map(|_| Completion::new(plan.close_s, dissolved_s))),
        ] {
            let Some(completion) = completion else { continue };
            let total = completions.entry(phase).or_default().entry(group).or_insert(completion);
            *total = total.merge_with(completion);
        }
    }
    completions
}

/// Returns the final states of the shard's customers that are running.
pub(super) async fn audit_customers(devices: &[Device]) -> Vec<CustomerResult> {
    let audit_customer =
        async |customer: Customer| tokio::time::timeout(AUDIT_TIMEOUT, customer.audit_customer()).await.ok()?.ok();
    let tasks = JoinSet::from_iter(devices.iter().filter_map(Device::create_customer).map(audit_customer));
    tasks.join_all().await.into_iter().flatten().collect()
}
