//! A device keeps each block that it has acknowledged, each stall that it has shown or attested, and each sale that no saved
//! statement holds.

use std::time::Duration;

use huddle_engine::{PageQuery, Status, SubmissionState};
use huddle_ledger::{Proof, verify_proof_file};
use huddle_node::Group;
use huddle_types::Genesis;

use crate::actions::{payments, stalls};
use crate::setup::add_user;
use crate::world::{DeviceId, GroupIndex, World};

const ANSWER_TIMEOUT: Duration = Duration::from_secs(90);

/// Records that `device` shows `status`, and checks that the quota has left the stall of its staff whole.
pub fn observe_stall(world: &mut World, device: DeviceId, group: GroupIndex, status: &Status) {
    if world.groups[group].vendor.is_none() || status.is_customer {
        return;
    }
    world.history.device_facts.known_stalls.entry(device).or_default().insert(status.group_id);
    let is_discarded = |each: &Group| each.read(|engine, _| engine.is_discard_complete());
    if world.devices[device].quota_bytes == 1 && world.query_group(device, group, is_discarded) == Some(true) {
        let message = format!("the quota of device{device} has reduced {}", world.format_group(group));
        world.report_violation("takings", message);
    }
}

/// Returns the position of the last sale or refund of `group` that `device` shows.
pub fn find_last_sale(world: &World, device: DeviceId, group: GroupIndex) -> Option<u64> {
    let query = PageQuery { cursor: 0, limit: PageQuery::MAX_LIMIT, is_descending: false };
    let page = world.query_group(device, group, |each| each.read(|engine, _| engine.read_sales(query)))?;
    Some(page.entries.last()?.position)
}

/// Checks that the staff `device`, which has deleted `group`, had saved a statement with the sale at `position`.
pub fn check_deleted_sale(world: &mut World, device: DeviceId, group: GroupIndex, position: u64) {
    world.count("checked.deleted_sales");
    let lengths = world.history.device_facts.saved_lengths.iter();
    // The record of a saved statement moves with the data directory.
    let is_own = |each: DeviceId| world.devices[each].owner == world.devices[device].owner;
    if !lengths.into_iter().any(|(key, &length)| is_own(key.0) && key.1 == group && length > position) {
        let message =
            format!("device{device} has deleted the unsaved sale {position} of {}", world.format_group(group));
        world.report_violation("takings", message);
    }
}

/// Has the staff `device` sign a statement of `group`, which must list all that the device has acknowledged or attested.
pub fn check_attestation(world: &mut World, device: DeviceId, group: GroupIndex) -> Option<()> {
    let (group_id, name) = (world.groups[group].id, world.format_group(group));
    let export = |node: &huddle_node::Node| node.export_statement(&node.get_group(group_id)?, None);
    let view = world.call_node(device, "attest_statement", &name, export)?.ok()?;
    let Ok(Proof::Statement(statement)) = verify_proof_file(view.file.as_bytes(), None, &*world.verifier) else {
        world.report_violation("attestation", format_args!("the statement of {name} on device{device} is invalid"));
        return None;
    };
    let known = statement.get_known_stalls()?;
    let (keys, facts) = (&known.get_attestation()?.blocked_tickets, &mut world.history.device_facts);
    let stall_ids = known.stalls.iter().map(Genesis::compute_group_id).chain([group_id]).collect();
    let has_keys = facts.revoked_keys.insert(device, keys.clone()).is_none_or(|earlier| earlier.is_subset(keys));
    let earlier_ids = facts.known_stalls.insert(device, stall_ids);
    let has_stalls = earlier_ids.is_none_or(|earlier| earlier.is_subset(&facts.known_stalls[&device]));
    world.count("checked.attestation");
    if !(has_keys && has_stalls) {
        let kind = if has_keys { "stall" } else { "block" };
        world.report_violation("attestation", format_args!("the statement of {name} on device{device} omits a {kind}"));
    }
    Some(())
}

/// Restarts each staff device that has acknowledged a block, and has thieves present those tickets at its next stall.
pub fn check_blocked_tickets(world: &mut World) {
    for (device, tickets) in std::mem::take(&mut world.history.device_facts.blocked_tickets) {
        let user = world.devices[device].owner;
        if world.users[user].device != device {
            continue;
        }
        world.stop_device(device);
        world.start_device(device, None);
        let Some(group) = stalls::open_stall_as(world, user).filter(|&group| world.groups[group].has_codes()) else {
            continue;
        };
        check_attestation(world, device, group);
        let Some(status) = world.query_group(device, group, Group::get_status) else { continue };
        // Another voter may never have been in range of this device.
        let Some(stall) = status.stall.filter(|_| status.voters == [status.key]) else { continue };
        for bearer in tickets {
            let (thief, index) = (add_user(world, None), world.history.submissions.len());
            world.users[thief].is_light = true;
            world.call_node(world.users[thief].device, "add_ticket", "that is blocked", |node| node.add_ticket(bearer));
            payments::send_new_id_purchase(world, thief, group, stall.till, 100);
            let find_answer = |world: &World| world.history.submissions[index].answers.get(&group).copied().flatten();
            world.wait_until(ANSWER_TIMEOUT, |world| find_answer(world).is_some());
            match find_answer(world).map(|answer| answer.state) {
                Some(SubmissionState::Applied) => {
                    let message = format!("a ticket whose block device{device} has acknowledged pays there");
                    world.report_violation("blocks", message);
                }
                Some(_) => world.count("checked.blocked_ticket"),
                None => {}
            }
        }
    }
}
