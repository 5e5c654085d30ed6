//! Ends every fault, and has the users do what the documentation asks of them after one.

use std::time::Duration;

use huddle_node::Node;

use crate::actions::membership::join_group_as;
use crate::faults::stop_crashed_devices;
use crate::oracles::convergence;
use crate::world::World;

const CONVERGENCE_TIMEOUT: Duration = Duration::from_secs(180);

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
            if world.groups[group].members.contains(&user) && statuses.iter().all(|(each, _)| *each != group) {
                join_group_as(world, user, group);
            }
        }
    }
    wait_for_convergence(world);
}

/// Lets time pass until every group has converged, and reports a violation at the timeout.
pub fn wait_for_convergence(world: &mut World) {
    let has_converged = |world: &mut World| {
        confirm_devices(world);
        convergence::find_divergence(world).is_none()
    };
    if !world.wait_until(CONVERGENCE_TIMEOUT, has_converged)
        && let Some(message) = convergence::find_divergence(world)
    {
        world.report_violation("convergence", message);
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
