//! Without `delete_last_copy`, no deletion removes the last copy of an entry that a member lacks.

use huddle_engine::{MemberState, PageQuery, Phase};
use huddle_node::Group;

use crate::world::{DeviceId, GroupIndex, World};

/// Returns the positions that `device` holds.
pub fn list_held_positions(world: &World, device: DeviceId, group: GroupIndex) -> Vec<u64> {
    let list_positions = |each: &Group| {
        each.read(|engine, _| {
            let is_held = |&cursor: &u64| engine.read_log(PageQuery { cursor, limit: 1, is_descending: false }).is_ok();
            Ok((0..engine.get_log_head().length).filter(is_held).collect())
        })
    };
    world.query_group(device, group, list_positions).unwrap_or_default()
}

/// Checks the deletion of a member's copy with `positions`, unless a fault or an earlier deletion explains a loss.
pub fn check_deletion(world: &mut World, group: GroupIndex, positions: &[u64]) {
    let members = Vec::from_iter(world.groups[group].members.iter().map(|&user| &world.users[user]));
    let is_intact = members.iter().all(|user| !user.has_lost_store && world.is_responsive(user.device));
    if !is_intact || world.history.groups_with_lost_copy.contains(&group) {
        return;
    }
    let devices = Vec::from_iter(members.iter().map(|user| user.device));
    // A device can fetch a dissolved group's log without an account.
    let is_member = |each: &Group| {
        let (status, members) = (each.get_status()?, each.read(|engine, _| Ok(engine.list_members()))?);
        let has_open_account = members.iter().any(|member| {
            member.key == status.key && matches!(member.state, MemberState::Voter | MemberState::Suspended)
        });
        Ok(has_open_account && !matches!(status.phase, Phase::Joining | Phase::Leaving | Phase::Left))
    };
    // A member that has deleted the group and joined it again gave up its own copy.
    let has_member = devices.iter().any(|&device| {
        !world.history.deletions.contains(&(device, group)) && world.query_group(device, group, is_member) == Some(true)
    });
    if !has_member {
        return;
    }
    world.count("checked.deletion");
    let held = Vec::from_iter(devices.iter().flat_map(|&device| list_held_positions(world, device, group)));
    if let Some(position) = positions.iter().find(|position| !held.contains(position)) {
        let message = format!("no device holds position {position} of {}", world.format_group(group));
        world.report_violation("last_copy", message);
    }
}
