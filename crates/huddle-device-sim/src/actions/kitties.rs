//! Expenses, their shares, and the continuation of a kitty.

use huddle_engine::{Guest, Participant, Request, Status};
use rand::RngExt;

use super::membership::{create_invite, join_group_as};
use super::payments::{pay, send_new_submission};
use crate::observation::register_group;
use crate::oracles::debts;
use crate::world::{DeviceId, GroupIndex, KnownGroup, World};

fn is_kitty(group: &KnownGroup, _: &Status) -> bool {
    group.vendor.is_none()
}

/// Splits an expense into equal shares without a remainder, at times with a guest.
pub fn split_expense(world: &mut World) -> Option<()> {
    let (user, _, group) = world.choose_membership(is_kitty)?;
    let members = Vec::from_iter(world.groups[group].members.iter().map(|&member| world.users[member].key));
    let accounts = members.into_iter().filter(|_| world.rng.random_bool(0.8));
    let participants = Vec::from_iter(accounts.map(|account| Participant { account, weight: 1 }));
    let guests = Vec::from_iter(world.rng.random_bool(0.3).then(|| Guest { name: "guest".to_owned(), weight: 1 }));
    let total = world.rng.random_range(1..500) * (participants.len() + guests.len()).max(1) as u64;
    send_new_submission(world, user, group, |reference| match guests.is_empty() {
        true => Request::Split { total, participants, reference },
        false => Request::SplitWithGuests { total, participants, guests, reference },
    })
}

/// Pays or declines a share, or withdraws an expense.
pub fn answer_expense(world: &mut World) -> Option<()> {
    let (_, device, group) = world.choose_membership(is_kitty)?;
    let is_continuation = |(each, status): &(GroupIndex, Status)| *each == group && status.continuation.is_some();
    if world.list_statuses(device).iter().any(is_continuation) && world.rng.random_bool(0.5) {
        return cancel_expense(world, device, group);
    }
    let requests = world.query_group(device, group, |each| each.read(|engine, _| engine.list_payment_requests()))?;
    let position = world.choose(requests)?.position;
    let request = world.choose([Request::PayRequest { position }, Request::CancelRequest { position }])?;
    let id = format!("answer{}", world.rng.random::<u64>()).parse().expect("the id is valid");
    world.call_group(device, "answer_expense", group, |each| each.submit(id, request)).map(drop)
}

/// Declines a share or withdraws an expense of any group that the view of `group` sums.
fn cancel_expense(world: &mut World, device: DeviceId, group: GroupIndex) -> Option<()> {
    let group_id = world.groups[group].id;
    let view = world.query_node(device, |node| node.get_debts(&node.get_group(group_id)?))?.ok()?;
    let request = world.choose(Vec::from_iter(view.expenses.into_iter().filter_map(|each| each.cancel_request)))?;
    let id = format!("cancel{}", world.rng.random::<u64>()).parse().expect("the id is valid");
    world.call_group(device, "cancel_expense", group, |each| each.submit(id, request)).map(drop)
}

/// Submits an expense or a payment, often just after a member of a kitty has gone away without notice.
fn submit_pending_entry(world: &mut World) -> Option<()> {
    let (user, device, _) = world.choose_membership(is_kitty)?;
    if world.rng.random_bool(0.5) {
        world.trace(format_args!("FAULT {} is killed for a while", world.format_device(device)));
        world.stop_device(device);
        let duration = world.choose_duration(3000..20_000);
        world.schedule_repair(duration, move |world| {
            // Only `reuse_device` runs two devices of one key, because their joins and leaves have no order.
            if world.users[user].device == device {
                world.start_device(device, None);
            }
        });
    }
    if world.rng.random_bool(0.5) { split_expense(world) } else { pay(world) }
}

/// Reads who owes whom, soon after an entry that may still be pending.
pub fn read_debts(world: &mut World) -> Option<()> {
    submit_pending_entry(world)?;
    let duration = world.choose_duration(0..6000);
    world.advance_time(duration);
    debts::check_views(world);
    Some(())
}

/// Continues a kitty in which the user has a pending entry, and invites some of its members.
pub fn continue_kitty(world: &mut World) -> Option<()> {
    submit_pending_entry(world)?;
    let has_pending_entry = |group: &KnownGroup, status: &Status| is_kitty(group, status) && status.pending_count > 0;
    let (user, device, group) = world.choose_membership(has_pending_entry)?;
    let (group_id, name) = (world.groups[group].id, world.format_group(group));
    let result =
        world.call_node(device, "continue", name, |node| node.continue_group(&node.get_group(group_id)?)?.get_status());
    let continuation = register_group(world, &result?.ok()?);
    create_invite(world, continuation)?;
    for member in &world.groups[group].members - &world.groups[continuation].members {
        if member != user && world.rng.random_bool(0.6) {
            join_group_as(world, member, continuation);
        }
    }
    Some(())
}
