//! Joins, leaves, dissolves and deletes groups.

use huddle_engine::{Phase, Request, Status};
use huddle_node::Group;
use huddle_types::Invite;
use rand::RngExt;

use super::stalls::save_statement_of;
use crate::history::Intent;
use crate::oracles::last_copy;
use crate::storage_workload::oracles::{check_deleted_sale, find_last_sale};
use crate::world::{DeviceId, GroupIndex, UserId, World};

/// Has any current host of `group` create an invite.
pub fn create_invite(world: &mut World, group: GroupIndex) -> Option<Invite> {
    let is_current_host = |group: &Group| {
        let status = group.get_status()?;
        let members = group.read(|engine, _| Ok(engine.list_members()))?;
        Ok(status.is_current && members.iter().any(|member| member.key == status.key && member.is_host))
    };
    let mut devices = world.users.iter().map(|user| user.device);
    let device = devices.find(|&device| world.query_group(device, group, is_current_host) == Some(true))?;
    let invite = world.call_group(device, "create_invite", group, Group::create_invite)?.ok()?;
    Some(world.groups[group].invite.insert(invite).clone())
}

/// A user joins a kitty or a stall of its own vendor, which its device lacks or has left.
pub fn join_group(world: &mut World) -> Option<()> {
    let list_groups = |world: &World, user: UserId| {
        let statuses = world.list_statuses(world.users[user].device);
        let is_joined = |group| {
            statuses.iter().any(|(each, status)| {
                *each == group
                    && !matches!(status.phase, Phase::Leaving | Phase::Left | Phase::JoinWithdrawn | Phase::Halted)
            })
        };
        Vec::from_iter(
            (0..world.groups.len())
                .filter(|&group| world.groups[group].vendor == world.users[user].vendor && !is_joined(group)),
        )
    };
    let (user, _) = world.choose_user(|world, user| !list_groups(world, user).is_empty())?;
    let group = world.choose(list_groups(world, user))?;
    join_group_as(world, user, group)
}

/// Joins with a new invite, or else with the latest one, which only restores an account that is open.
pub fn join_group_as(world: &mut World, user: UserId, group: GroupIndex) -> Option<()> {
    let new_invite = create_invite(world, group);
    let (device, invite) = (world.users[user].device, world.groups[group].invite.clone()?);
    world.groups[group].members.insert(user);
    world.history.intents.remove(&(user, group));
    if new_invite.is_none() {
        // This user may take the invite of another, whose join the group then refuses without an entry.
        world.history.intents.retain(|&(_, each), &mut (intent, _)| each != group || intent != Intent::Join);
    }
    let arguments =
        format!("{} with {} invite", world.format_group(group), if new_invite.is_some() { "a new" } else { "an old" });
    world.call_node(device, "join", arguments, |node| node.join_group(&invite, &format!("user{user}")))?.ok()?;
    if new_invite.is_some() {
        world.history.intents.insert((user, group), (Intent::Join, false));
    }
    Some(())
}

pub fn leave_group(world: &mut World) -> Option<()> {
    let (user, device, group) = world.choose_membership(|_, status| !has_ended(status))?;
    // Staff also leave the stall's failover stalls.
    let is_failover = |status: &Status| {
        let origin = status.stall.as_ref().and_then(|stall| stall.failover_for);
        origin == Some(world.groups[group].id) && !status.is_customer && !has_ended(status)
    };
    let failovers = world.list_statuses(device).into_iter().filter(|(_, status)| is_failover(status));
    let failovers =
        Vec::from_iter(failovers.map(|(each, _)| (each, world.history.intents.get(&(user, each)).copied())));
    world
        .history
        .intents
        .retain(|&key, _| key != (user, group) && failovers.iter().all(|&(each, _)| key != (user, each)));
    let leave = |group: &Group| group.leave().and_then(|()| group.get_status());
    // A withdrawn join says nothing about an account that the key has opened elsewhere.
    let status = world.call_group(device, "leave", group, leave)?.ok()?;
    if status.phase != Phase::JoinWithdrawn && !status.is_visit {
        world.history.intents.insert((user, group), (Intent::Leave, false));
    }
    for (failover, earlier_intent) in failovers {
        let intent = match world.query_group(device, failover, Group::get_status).map(|status| status.phase) {
            Some(Phase::Leaving | Phase::Left) => Some((Intent::Leave, false)),
            Some(Phase::JoinWithdrawn) | None => None,
            Some(_) => earlier_intent,
        };
        world.history.intents.extend(intent.map(|intent| ((user, failover), intent)));
    }
    Some(())
}

pub fn dissolve_group(world: &mut World) -> Option<()> {
    let (_, device, group) = world.choose_membership(|_, status| !status.is_customer && !has_ended(status))?;
    request_dissolution(world, device, group)
}

/// A member that is out of range ends its part in a group, and tries to delete what may be the only copy.
pub fn depart_out_of_range(world: &mut World) -> Option<()> {
    let (user, device, _) = world.choose_membership(|_, status| status.phase == Phase::Voting)?;
    crate::faults::disconnect_temporarily(world, device);
    world.choose_plan(user, &[&[dissolve_group, delete_group, delete_group], &[leave_group, delete_group]]);
    None
}

/// Returns `None` unless the device has accepted the request.
pub fn request_dissolution(world: &mut World, device: DeviceId, group: GroupIndex) -> Option<()> {
    let id = format!("dissolve{}", world.rng.random::<u32>()).parse().expect("the id is valid");
    world.call_group(device, "dissolve", group, |group| group.submit(id, Request::Dissolve {}))?.ok().map(drop)
}

/// Staff usually save the statement first, as the operator's guide says.
pub fn delete_group(world: &mut World) -> Option<()> {
    let (user, device, group) = world.choose_membership(|_, status| has_ended(status))?;
    if world.users[user].vendor.is_some() && world.rng.random_bool(0.8) {
        save_statement_of(world, device, group);
        // The export finishes the running commit, which may dissolve the group.
        crate::observation::observe_devices(world);
    }
    let (group_id, name) = (world.groups[group].id, world.format_group(group));
    let is_member = world.groups[group].members.contains(&user);
    let positions = if is_member { last_copy::list_held_positions(world, device, group) } else { Vec::new() };
    let last_sale = world.users[user].vendor.and_then(|_| find_last_sale(world, device, group));
    let mut result = world.call_node(device, "delete", &name, |node| node.delete_group(group_id, true));
    if matches!(result, Some(Ok(()))) && is_member {
        last_copy::check_deletion(world, group, &positions);
    }
    if let (Some(Ok(())), Some(position)) = (&result, last_sale) {
        check_deleted_sale(world, device, group, position);
    }
    if matches!(result, Some(Err(huddle_node::Error::UnconfirmedCopy | huddle_node::Error::UnsavedSales)))
        && world.rng.random_bool(0.3)
    {
        world.history.groups_with_lost_copy.insert(group);
        result = world.call_node(device, "delete_last_copy", name, |node| node.delete_last_copy(group_id));
    }
    // On a full disk, the files are removed before the device store is written, and that write can still fail.
    let is_removed = world.query_node(device, |node| node.list_groups().iter().all(|each| each.get_id() != group_id));
    if !matches!(&result, Some(Err(error)) if !world.is_disk_error(device, error) || is_removed != Some(true)) {
        world.history.deletions.insert((device, group));
        world.groups[group].store_facts.record_loss(user);
        world.history.intents.remove(&(user, group));
        world.history.iter_submissions_mut(user).for_each(|each| each.has_lost_store |= each.group == group);
        world.history.observations.remove(&(device, group));
    }
    Some(())
}

fn has_ended(status: &Status) -> bool {
    matches!(status.phase, Phase::Leaving | Phase::Left | Phase::JoinWithdrawn | Phase::Dissolved | Phase::Halted)
}
