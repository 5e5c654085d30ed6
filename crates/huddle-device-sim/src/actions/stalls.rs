//! Opens and replaces stalls.

use huddle_engine::Engine;
use huddle_node::{Group, Node};
use rand::RngExt;

use super::membership::create_invite;
use crate::observation::register_group;
use crate::world::{DeviceId, GroupIndex, UserId, VendorId, World};

pub fn open_stall(world: &mut World) -> Option<()> {
    let (user, _) = world.choose_user(|world, user| world.users[user].vendor.is_some())?;
    open_stall_as(world, user).map(drop)
}

pub fn open_stall_as(world: &mut World, user: UserId) -> Option<GroupIndex> {
    let (device, vendor) = (world.users[user].device, world.users[user].vendor?);
    let identity = world.vendors[vendor].clone();
    publish_stall(world, device, "open_stall", format!("of vendor{vendor}"), |node| node.open_stall(&identity))
}

pub fn reopen_stall(world: &mut World) -> Option<()> {
    let (_, device, group) = world.choose_membership(|group, status| group.vendor.is_some() && !status.is_customer)?;
    let (group_id, name) = (world.groups[group].id, world.format_group(group));
    publish_stall(world, device, "reopen_stall", name, |node| node.reopen_stall(&node.get_group(group_id)?)).map(drop)
}

/// Calls `open`, and gives the code of the resulting stall to the customers.
fn publish_stall(
    world: &mut World,
    device: DeviceId,
    name: &str,
    arguments: String,
    open: impl FnOnce(&Node) -> huddle_node::Result<Group>,
) -> Option<GroupIndex> {
    let status = world.call_node(device, name, arguments, |node| open(node)?.get_status())?.ok()?;
    let group = register_group(world, &status);
    publish_codes(world, device, group)?;
    Some(group)
}

/// Gives the codes of `group` to the customers, unless they have them.
pub fn publish_codes(world: &mut World, device: DeviceId, group: GroupIndex) -> Option<()> {
    if world.groups[group].stall_code.is_none() {
        world.groups[group].stall_code =
            world.call_group(device, "create_stall_code", group, Group::create_stall_code)?.ok();
        create_customer_code(world, device, group);
        create_invite(world, group);
    }
    Some(())
}

/// Staff print the code again, so that it pins their present roster.
pub fn reprint_customer_code(world: &mut World) -> Option<()> {
    let (_, device, group) =
        world.choose_membership(|group, status| group.stall_code.is_some() && !status.is_customer)?;
    create_customer_code(world, device, group)
}

fn create_customer_code(world: &mut World, device: DeviceId, group: GroupIndex) -> Option<()> {
    let code = world.call_group(device, "create_customer_code", group, Group::create_customer_code)?.ok()?;
    world.groups[group].customer_code = Some(code);
    Some(())
}

/// Chooses a stall of `vendor` that has a code: usually the latest, but customers also keep old codes.
pub fn choose_stall(world: &mut World, vendor: VendorId) -> Option<GroupIndex> {
    let has_code = |&group: &GroupIndex| world.groups[group].vendor == Some(vendor) && world.groups[group].has_codes();
    let stalls = Vec::from_iter((0..world.groups.len()).filter(has_code));
    if world.rng.random_bool(0.55) { stalls.last().copied() } else { world.choose(stalls) }
}

pub fn export_statement(world: &mut World, device: DeviceId, group: GroupIndex) -> Option<String> {
    Some(
        world.call_group(device, "export_statement", group, |group| group.update(Engine::export_statement))?.ok()?.file,
    )
}

/// Staff or a customer save a statement, which the operator gets whatever happens to their device.
pub fn save_statement(world: &mut World) -> Option<()> {
    let (_, device, group) = world.choose_membership(|group, _| group.vendor.is_some())?;
    save_statement_of(world, device, group);
    Some(())
}

pub fn save_statement_of(world: &mut World, device: DeviceId, group: GroupIndex) {
    let export = |each: &Group| each.update(Engine::export_statement);
    let Some(Ok(view)) = world.call_group(device, "export_statement", group, export) else { return };
    let saved_length = world.history.device_facts.saved_lengths.entry((device, group)).or_default();
    *saved_length = view.log_length.max(*saved_length);
    world.history.saved_statements.push(view.file.clone());
    world.call_group(device, "record_saved_statement", group, |each| {
        Ok(()).inspect(|()| each.record_saved_statement(&view))
    });
}
