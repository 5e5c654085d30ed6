//! Data directories that are restored, wiped or moved to another device.

use huddle_node::Node;
use rand::RngExt;

use super::choose_fault_duration;
use super::network::disconnect_temporarily;
use super::process::restart_device;
use crate::actions::PLANS_AFTER_STORE_LOSS;
use crate::disk;
use crate::oracles::requests::{SentRequests, list_held_requests};
use crate::store_facts::StoreFacts;
use crate::world::{DeviceId, UserId, World};

pub fn save_backup(world: &mut World) -> Option<()> {
    let (user, device) = world.choose_user(|_, _| true)?;
    world.history.intents.range_mut((user, 0)..(user + 1, 0)).for_each(|(_, (_, is_in_backup))| *is_in_backup = true);
    world.trace(format_args!("{} saves a backup", world.format_device(device)));
    disk::save_backup(&world.devices[device].directory);
    let requests = list_held_requests(world, device);
    world.history.sent_requests.backup_requests.insert(device, requests);
    Some(())
}

pub fn restore_backup(world: &mut World) -> Option<()> {
    let (user, device) =
        world.choose_user(|world, user| disk::has_backup(&world.devices[world.users[user].device].directory))?;
    let directory = world.devices[device].directory.clone();
    world.stop_device(device);
    disk::restore_backup(&directory, &directory);
    retain_backup_intents(world, user);
    update_store_facts(world, |facts| facts.record_overwrite(user));
    start_after_store_loss(world, user, device, "restore")
}

fn retain_backup_intents(world: &mut World, user: UserId) {
    world.history.intents.retain(|&(each, _), &mut (_, is_in_backup)| each != user || is_in_backup);
}

/// Removes everything but the key from a data directory.
pub fn wipe_device(world: &mut World) -> Option<()> {
    let (user, device) = world.choose_user(|_, _| true)?;
    world.stop_device(device);
    let directory = &world.devices[device].directory;
    disk::copy_key(directory, directory);
    world.history.forget_intents(user);
    update_store_facts(world, |facts| facts.record_overwrite(user));
    start_after_store_loss(world, user, device, "wipe")
}

/// Retires a device, and moves its data directory to a new one.
pub fn move_data_directory(world: &mut World) -> Option<()> {
    let (user, old_device) = world.choose_user(|_, _| true)?;
    // The device may give up its votes and then crash, so that its user stays on it.
    update_store_facts(world, |facts| facts.record_retirement(user, old_device));
    record_store_loss(world, user);
    world.devices[old_device].is_retired = true;
    world.call_node(old_device, "retire_device", "", Node::retire_device)?.ok()?;
    world.stop_device(old_device);
    let device = world.add_device(user);
    disk::copy_data_directory(&world.devices[old_device].directory, &world.devices[device].directory);
    let requests = list_held_requests(world, old_device);
    world.history.sent_requests.held_requests.insert(device, requests);
    update_store_facts(world, |facts| facts.record_move(user, old_device, device));
    start_after_store_loss(world, user, device, "move")
}

/// Loses a device. Its user continues on a new one, with the backup or with only the key.
pub fn replace_device(world: &mut World) -> Option<()> {
    let (user, old_device) = world.choose_user(|_, _| true)?;
    world.stop_device(old_device);
    world.history.iter_submissions_mut(user).for_each(|submission| submission.has_lost_device = true);
    let device = world.add_device(user);
    let [old_directory, directory] = [old_device, device].map(|each| world.devices[each].directory.clone());
    if disk::has_backup(&old_directory) && world.rng.random_bool(0.5) {
        disk::restore_backup(&old_directory, &directory);
        let SentRequests { held_requests, backup_requests, .. } = &mut world.history.sent_requests;
        held_requests.insert(device, backup_requests[&old_device].clone());
        retain_backup_intents(world, user);
        return start_after_store_loss(world, user, device, "replace_from_backup");
    }
    disk::copy_key(&old_directory, &directory);
    world.history.forget_intents(user);
    start_after_store_loss(world, user, device, "replace_from_key")
}

/// Switches an earlier device of a user on again, whether or not it was retired. Either the user has lost the present
/// device and returns to that one, or both run for a while.
pub fn reuse_device(world: &mut World) -> Option<()> {
    let is_unused = |&device: &DeviceId| {
        world.devices[device].node.is_none() && world.users[world.devices[device].owner].device != device
    };
    let device = world.choose(Vec::from_iter((0..world.devices.len()).filter(is_unused)))?;
    let user = world.devices[device].owner;
    world.history.has_reused_device = true;
    if world.rng.random_bool(0.5) {
        world.stop_device(world.users[user].device);
        world.history.iter_submissions_mut(user).for_each(|submission| submission.has_lost_device = true);
        world.history.forget_intents(user);
        return start_after_store_loss(world, user, device, "return_to_old_device");
    }
    world.count("fault.second_device");
    // The old device may have a pending join or leave of its own.
    world.history.forget_intents(user);
    update_store_facts(world, |facts| facts.record_loss(user));
    world.start_device(device, None);
    let duration = choose_fault_duration(world);
    world.schedule_repair(duration, move |world| {
        world.history.forget_intents(user);
        if world.users[user].device != device {
            world.stop_device(device);
            // It may have opened a failover stall, of which it held the only vote. A group that only the other device holds loses nothing.
            let present_device = world.users[user].device;
            for group in &mut world.groups {
                if group.member_devices.contains(&device) || !group.member_devices.contains(&present_device) {
                    group.store_facts.record_loss(user);
                }
            }
        }
    });
    Some(())
}

fn record_store_loss(world: &mut World, user: UserId) {
    world.users[user].has_lost_store = true;
    world.history.unobserved_losses.insert(user);
    update_store_facts(world, |facts| facts.record_loss(user));
}

fn update_store_facts(world: &mut World, update: impl Fn(&mut StoreFacts)) {
    world.groups.iter_mut().for_each(|group| update(&mut group.store_facts));
}

/// Makes `device` that of `user`, and starts it, often out of range.
fn start_after_store_loss(world: &mut World, user: UserId, device: DeviceId, fault_name: &str) -> Option<()> {
    world.count(format!("fault.{fault_name}"));
    world.trace(format_args!("{} FAULT {fault_name}", world.format_device(device)));
    world.users[user].device = device;
    record_store_loss(world, user);
    world.history.iter_submissions_mut(user).for_each(|submission| submission.has_lost_store = true);
    world.history.observations.retain(|&(each, _), _| each != device);
    if world.rng.random_bool(0.4) {
        disconnect_temporarily(world, device);
    }
    restart_device(world, device);
    world.choose_plan(user, PLANS_AFTER_STORE_LOSS);
    Some(())
}
