//! Top-ups, which customers without a ledger spend at one stall from any device of their key.

use huddle_engine::Request;
use huddle_types::TopUp;
use rand::RngExt;

use super::stalls::choose_stall;
use crate::world::{GroupIndex, UserId, World};

pub fn buy_top_up(world: &mut World) -> Option<()> {
    let (user, _) = world.choose_user(|world, user| world.users[user].is_light)?;
    let vendor = world.choose(0..world.vendors.len())?;
    let group = choose_stall(world, vendor)?;
    let (amount, series) = (world.rng.random_range(100..2000), world.history.top_ups.len() as u64 + 1);
    let top_up = TopUp::issue(world.groups[group].id, world.users[user].key, amount, series, &world.issuer);
    world.history.top_ups.push((user, group, top_up.clone()));
    redeem_top_up(world, user, group, top_up)
}

pub fn redeem_top_ups_again(world: &mut World) -> Option<()> {
    let (user, _) = world.choose_user(|world, user| world.history.iter_top_ups(user).next().is_some())?;
    redeem_all_top_ups(world, user)
}

/// Submits each top-up of `user` on its present device, under the same id as before.
pub fn redeem_all_top_ups(world: &mut World, user: UserId) -> Option<()> {
    let top_ups = Vec::from_iter(world.history.iter_top_ups(user).map(|(group, top_up)| (group, top_up.clone())));
    top_ups.into_iter().try_for_each(|(group, top_up)| redeem_top_up(world, user, group, top_up))
}

fn redeem_top_up(world: &mut World, user: UserId, group: GroupIndex, top_up: TopUp) -> Option<()> {
    let (code, total) = (world.groups[group].customer_code.clone()?.into(), top_up.deposit.signed_total);
    let id = format!("top-up{}", total.series).parse().expect("the id is valid");
    let arguments = format!("{id} in {}: {}", world.format_group(group), total.total);
    let result = world.call_node(world.users[user].device, "top_up", &arguments, |node| {
        node.join_code(&code, "")?.submit(id, Request::TopUp { top_up })
    });
    if let Err(error) = result?
        && !world.is_disk_error(world.users[user].device, &error)
    {
        world.report_violation("tickets", format_args!("{arguments} is refused: {error}"));
    }
    Some(())
}
