//! No device holds a proof against a key or against a ticket that is not cloned, and no group halts for a conflict.

use huddle_engine::{Phase, Status};
use huddle_node::Node;

use crate::world::{DeviceId, GroupIndex, World};

pub const ORACLE: &str = "accusations";

pub fn check_status(world: &mut World, device: DeviceId, group: GroupIndex, status: &Status) {
    let location = |world: &World| format!("device{device} in {}", world.format_group(group));
    let fork_proofs = world.query_group(device, group, |group| group.read(|engine, _| Ok(engine.list_fork_proofs())));
    if let Some(proof) = fork_proofs.unwrap_or_default().first() {
        world.report_violation(ORACLE, format_args!("{} has a fork proof against {}", location(world), proof.name));
    }
    if status.phase == Phase::Expelled {
        world.report_violation(ORACLE, format_args!("{} is expelled", location(world)));
    }
    if let Some(fault) =
        status.fault.as_ref().filter(|fault| !["join_rejected", "device_retired"].contains(&&*fault.code))
        // A group halts while its disk fails.
        && !(fault.code == "storage_failed" && world.has_failing_disk(device))
    {
        let oracle = if fault.code == "storage_failed" { "availability" } else { ORACLE };
        world.report_violation(oracle, format_args!("{} has halted: {}", location(world), fault.message));
    }
}

pub fn check_proofs(world: &mut World) {
    for device in 0..world.devices.len() {
        let proofs = world.query_node(device, Node::list_double_draw_proofs).unwrap_or_default();
        if let Some(proof) = proofs.iter().find(|proof| !world.history.cloned_tickets.contains(&proof.ticket.key)) {
            world.report_violation(
                ORACLE,
                format_args!("device{device} has a double-draw proof of {}", proof.ticket.key),
            );
        }
    }
}
