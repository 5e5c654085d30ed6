//! Ends every fault, and has the users do what the documentation asks of them after one.

use std::collections::BTreeSet;
use std::time::Duration;

use huddle_engine::{Phase, Status};
use huddle_node::{Group, Node};
use rand::RngExt;

use crate::actions::membership::{join_group_as, request_dissolution};
use crate::faults::stop_crashed_devices;
use crate::oracles::convergence::{self, GroupState, get_group_state};
use crate::world::World;

const CONVERGENCE_TIMEOUT: Duration = Duration::from_secs(180);
/// A customer without a ledger stops asking a silent stall, until its user asks again.
const VISIT_INTERVAL: Duration = Duration::from_secs(30);
const DISSOLUTION_TIMEOUT: Duration = Duration::from_secs(20);

pub fn heal_world(world: &mut World) {
    world.trace("HEALING");
    loop {
        world.scheduler.lock_state().processes.iter_mut().flatten().for_each(|process| process.crash_countdown = None);
        stop_crashed_devices(world);
        let Some((_, repair)) = world.repairs.pop_first() else { break };
        repair(world);
    }
    for user in 0..world.users.len() {
        let device = world.users[user].device;
        world.query_node(device, Node::enter_foreground);
        let statuses = world.list_statuses(device);
        for group in 0..world.groups.len() {
            // The group may need this member's vote.
            if world.groups[group].members.contains(&user)
                && statuses.iter().all(|(each, status)| *each != group || status.phase == Phase::JoinWithdrawn)
            {
                join_group_as(world, user, group);
            }
        }
    }
    wait_for_convergence(world);
}

/// Lets time pass until every group has converged, and reports a violation at the timeout.
fn wait_for_convergence(world: &mut World) {
    let mut next_visit = world.scheduler.get_time() + VISIT_INTERVAL;
    let has_converged = |world: &mut World| {
        if world.scheduler.get_time() >= next_visit {
            next_visit += VISIT_INTERVAL;
            wake_visits(world, |status| status.pending_count > 0);
        }
        confirm_devices(world);
        convergence::find_divergence(world).is_none()
    };
    if !world.wait_until(CONVERGENCE_TIMEOUT, has_converged)
        && let Some(message) = convergence::find_divergence(world)
    {
        world.report_violation("convergence", message);
    }
}

/// Has each customer without a ledger ask again at the stalls whose status satisfies `is_selected`.
pub fn wake_visits(world: &mut World, is_selected: impl Fn(&Status) -> bool) {
    for device in Vec::from_iter(world.users.iter().map(|user| user.device)) {
        for (group, _) in world.list_statuses(device).into_iter().filter(|(_, each)| each.is_visit && is_selected(each))
        {
            world.call_group(device, "wake", group, Group::wake);
        }
    }
}

fn confirm_devices(world: &mut World) {
    for user in 0..world.users.len() {
        let device = world.users[user].device;
        let mut notices = world.list_statuses(device).into_iter().filter_map(|(_, status)| status.store_notice);
        if !world.history.has_reused_device && notices.any(|notice| notice.code == "device_unconfirmed") {
            world.call_node(device, "confirm_device", "", Node::confirm_device);
        }
    }
}

/// In most runs, the staff dissolve their stalls before the operator collects the statements.
pub fn close_stalls(world: &mut World) {
    if world.rng.random_bool(0.25) {
        return;
    }
    // A voter whose `Leave` is signed gets `not_member`, and the member that succeeds it dissolves the stall instead.
    let mut requests = BTreeSet::new();
    let mut find_open_stall = |world: &mut World| {
        let mut open_stall = None;
        for device in Vec::from_iter(world.users.iter().map(|user| user.device)) {
            for (group, status) in world.list_statuses(device) {
                let is_running_voter = world.groups[group].vendor.is_some()
                    && status.phase == Phase::Voting
                    && get_group_state(world, group) == GroupState::Running;
                let has_requested = requests.contains(&(device, group));
                if is_running_voter && !has_requested && request_dissolution(world, device, group).is_some() {
                    requests.insert((device, group));
                }
                if is_running_voter || has_requested && status.phase != Phase::Dissolved {
                    open_stall.get_or_insert((device, group));
                }
            }
        }
        open_stall
    };
    world.wait_until(DISSOLUTION_TIMEOUT, |world| find_open_stall(world).is_none());
    if let Some((device, group)) = find_open_stall(world) {
        let message = format!("{} has not dissolved on {}", world.format_group(group), world.format_device(device));
        world.report_violation("convergence", message);
    }
    wait_for_convergence(world);
}
