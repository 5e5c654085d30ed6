//! Blocks tickets, has staff attest their statements, and breaks or shrinks disks.

use huddle_engine::Status;
use huddle_node::NodeConfig;
use huddle_types::{BearerTicket, BlockList, KeySeed};
use rand::RngExt;

use super::oracles;
use crate::Step;
use crate::actions::{membership, payments, stalls};
use crate::disk_fault::{DiskFault, FileScope};
use crate::faults::{choose_fault_duration, restore_backup};
use crate::setup::get_currency;
use crate::world::{DeviceId, KnownGroup, World};

/// The calls that write the device store.
const PLANS_DURING_DISK_FAULT: &[&[Step]] = &[
    &[],
    &[block_ticket, attest_statement],
    &[block_ticket, attest_statement, restore_backup],
    &[stalls::reopen_stall, payments::buy, restore_backup],
    &[payments::buy, payments::buy],
    &[payments::pay, payments::repeat_submission],
    &[membership::join_group],
    &[membership::dissolve_group, membership::delete_group],
];

fn is_own_stall(group: &KnownGroup, status: &Status) -> bool {
    group.vendor.is_some() && !status.is_customer
}

/// The operator gives a staff device the block of a stolen ticket, and repeats the call once if it fails.
pub fn block_ticket(world: &mut World) -> Option<()> {
    let (_, device, _) = world.choose_membership(is_own_stall)?;
    let bearer = BearerTicket::issue(get_currency(), 1000, KeySeed(world.rng.random()), &world.issuer);
    let (keys, is_revocation) = ([bearer.ticket.key], world.rng.random_bool(0.5));
    let (ordered_keys, listed_keys) = keys.split_at(is_revocation.into());
    let list = BlockList::sign(ordered_keys, listed_keys, &world.issuer);
    let kind = if is_revocation { "revocation" } else { "segment" };
    let mut store_list = || world.call_node(device, "store_block_list", kind, |node| node.store_block_list(&list));
    store_list()?.ok().or_else(|| store_list()?.ok())?;
    let facts = &mut world.history.device_facts;
    facts.revoked_keys.entry(device).or_default().extend(ordered_keys);
    facts.blocked_tickets.entry(device).or_default().push(bearer);
    Some(())
}

pub fn attest_statement(world: &mut World) -> Option<()> {
    let (_, device, group) = world.choose_membership(is_own_stall)?;
    oracles::check_attestation(world, device, group)
}

/// Gives a disk a fault for some time, usually just before a call that writes the device store.
pub fn break_disk(world: &mut World) -> Option<()> {
    let (user, device) = world.choose_user(|world, user| !world.has_disk_fault(world.users[user].device))?;
    let scope = world.choose([FileScope::DeviceStore, FileScope::AllFiles])?;
    let faults = [
        ("full_disk", DiskFault::Full(scope)),
        ("failed_syncs", DiskFault::FailedSyncs(scope)),
        ("slow_syncs", DiskFault::SlowSyncs(world.choose_duration(100..2000))),
    ];
    let (name, fault) = world.choose(faults)?;
    world.count(format!("fault.{name}"));
    world.set_disk_fault(device, Some(fault));
    let duration = choose_fault_duration(world);
    world.schedule_repair(duration, move |world| {
        // A group stays halted after a failed sync, and the error tells its user to restart the node.
        let has_stopped_group = |node: &huddle_node::Node| {
            node.list_groups().iter().any(|group| group.get_status().map_or(true, |status| status.fault.is_some()))
        };
        let needs_restart = world.query_node(device, has_stopped_group).unwrap_or(true);
        world.set_disk_fault(device, None);
        if needs_restart && !matches!(fault, DiskFault::SlowSyncs(_)) {
            restart_running_device(world, device);
        }
    });
    world.choose_plan(user, PLANS_DURING_DISK_FAULT);
    // No time may pass before the plan's first step.
    None
}

/// Restarts a device beyond its quota, for some time.
pub fn shrink_quota(world: &mut World) -> Option<()> {
    let (_, device) = world.choose_user(|_, _| true)?;
    world.count("fault.small_quota");
    set_quota(world, device, 1);
    let duration = choose_fault_duration(world);
    world.schedule_repair(duration, move |world| set_quota(world, device, NodeConfig::DEFAULT_QUOTA_BYTES));
    Some(())
}

fn set_quota(world: &mut World, device: DeviceId, quota_bytes: u64) {
    world.trace(format_args!("{} has a quota of {quota_bytes} bytes", world.format_device(device)));
    world.devices[device].quota_bytes = quota_bytes;
    restart_running_device(world, device);
}

fn restart_running_device(world: &mut World, device: DeviceId) {
    if world.devices[device].node.is_some() {
        world.stop_device(device);
        world.start_device(device, None);
    }
}
